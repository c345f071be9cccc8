//! Gets the topics that a shard's groups read within transactions into the catalog, or else into the inputs' own logs.
//!
//! | the leader of | does |
//! |---|---|
//! | the group's shard | It proposes the listing. If that takes long, it asks each partition's shard to note it. |
//! | the input's shard | It logs the reader, proposes the same listing, and forgets the reader once it sees that. |
//!
//! Invariant: a note counts only until the next disaster of any log, which may take it or its listing. That
//! disaster makes every trim ask the group's shard, until this has listed all that it has taken.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use weir_catalog::{Catalog, Command};
use weir_group::{KnownTopics, limits};
use weir_machine::interface::shard_event::Purpose;
use weir_shard::Shard;
use weir_transaction::{Change, Note, Outbox, Readers};
use weir_types::{Incarnation, Moment, PartitionId, ShardId, TopicId, assert_ascending, timing};

use super::first_commits::LONGEST_WAIT;
use crate::turn::Turn;

const LOOK_EVERY: Duration = Duration::from_millis(200);
/// A catalog that only elects a leader costs no notes, and they add nothing to a first commit's longest wait.
const ASK_THE_INPUTS_AFTER: Duration = Duration::from_secs(1);
assert_ascending!(timing::ELECTION_MAX, ASK_THE_INPUTS_AFTER, LONGEST_WAIT);

pub(crate) struct UnlistedInputs {
    here: ShardId,
    /// The catalog's incarnation, and how many ends of logs it lists.
    disasters: (Incarnation, usize),
    /// Where commits have had offsets that the catalog does not list yet.
    inputs: BTreeMap<PartitionId, Input>,
    look_at: Moment,
}

struct Input {
    ask_at: Moment,
    is_noted: bool,
}

impl UnlistedInputs {
    pub fn new(here: ShardId) -> Self {
        let (disasters, inputs) = Default::default();
        Self { here, disasters, inputs, look_at: Moment::START }
    }

    pub fn notice_disasters(&mut self, catalog: &Catalog) {
        let disasters = (catalog.incarnation(), catalog.log_ends().len());
        if std::mem::replace(&mut self.disasters, disasters) != disasters {
            self.inputs.values_mut().for_each(|it| it.is_noted = false);
        }
    }

    /// Whether no trim of these partitions can pass this shard by. If not, it sees to that.
    pub fn are_guarded(
        &mut self,
        now: Moment,
        catalog: &Catalog,
        partitions: impl Iterator<Item = PartitionId>,
    ) -> bool {
        self.notice_disasters(catalog);
        let mut are_guarded = true;
        for id in partitions.filter(|it| needs_a_listing(catalog, (it.topic, self.here))) {
            let new = Input { ask_at: now + ASK_THE_INPUTS_AFTER, is_noted: false };
            are_guarded &= self.inputs.entry(id).or_insert(new).is_noted;
        }
        are_guarded
    }

    /// Their shard knows of the same ends of logs.
    pub fn noted(&mut self, catalog: Incarnation, partitions: &[PartitionId]) {
        for id in partitions.iter().filter(|_| catalog == self.disasters.0) {
            self.inputs.entry(*id).and_modify(|it| it.is_noted = true);
        }
    }

    pub fn poll(&mut self, turn: &mut Turn, shard: &Shard, out: &mut Outbox) -> Option<Change> {
        if turn.now < self.next_wake(shard) {
            return None;
        }
        self.look_at = turn.now + LOOK_EVERY;
        self.announce_own_inputs(turn, out);
        pass_readers_on(turn, &shard.transactions().readers)
    }

    pub fn next_wake(&self, shard: &Shard) -> Moment {
        let is_idle = self.inputs.is_empty() && shard.transactions().readers.is_empty();
        if is_idle { Moment::NEVER } else { self.look_at }
    }

    fn announce_own_inputs(&mut self, turn: &mut Turn, out: &mut Outbox) {
        let (now, catalog) = (turn.now, turn.catalog);
        self.inputs.retain(|id, _| needs_a_listing(catalog, (id.topic, self.here)));
        list(turn, self.here, self.inputs.keys().map(|it| it.topic).collect());

        let mut by_shard = BTreeMap::<_, Vec<_>>::new();
        for (&id, input) in self.inputs.iter().filter(|(_, it)| !it.is_noted && now >= it.ask_at) {
            let Some(to) = catalog.stored_shard_of(id) else { continue };
            by_shard.entry(to).or_default().push(id);
            if now >= input.ask_at + ASK_THE_INPUTS_AFTER && !out.overdue.contains(&to) {
                out.overdue.push(to);
            }
        }
        for (to, mut partitions) in by_shard {
            partitions.truncate(limits::PARTITIONS_AT_ONCE);
            out.notes.push((to, Note::Reads(catalog.incarnation(), partitions)));
        }
    }
}

/// Tells the reader of the partitions that are guarded already, and returns the change that guards the rest.
/// The reader asks for those again.
pub(super) fn answer_a_reader(
    (reader, its_catalog): (ShardId, Incarnation),
    mut partitions: Vec<PartitionId>,
    (shard, catalog): (&Shard, &Catalog),
    out: &mut Outbox,
) -> Option<Change> {
    // One that has left, or may have, would take no note along.
    partitions.retain(|&id| shard.placement_epoch(id).is_some());
    let (guarded, rest): (Vec<_>, Vec<_>) = partitions.into_iter().partition(|id| {
        shard.transactions().readers.keeps((id.topic, reader), its_catalog)
            || is_known(catalog, (id.topic, reader), its_catalog)
    });
    out.notes.extend((!guarded.is_empty()).then_some((reader, Note::Noted(its_catalog, guarded))));
    let all = BTreeSet::from_iter(rest.iter().map(|id| (id.topic, reader)));
    (!all.is_empty()).then_some(Change::NoteReaders(Readers { catalog: its_catalog, all }))
}

/// Proposes one reader's listing, and returns the change that forgets those which the catalog knows.
fn pass_readers_on(turn: &mut Turn, readers: &Readers) -> Option<Change> {
    let (all, unknown): (BTreeSet<_>, _) =
        readers.all.iter().partition(|&&it| is_known(turn.catalog, it, readers.catalog));
    if let Some(&(_, reader)) = unknown.first() {
        list(turn, reader, unknown.iter().filter(|it| it.1 == reader).map(|it| it.0).collect());
    }
    (!all.is_empty()).then_some(Change::ForgetReaders(Readers { catalog: readers.catalog, all }))
}

fn list(turn: &mut Turn, shard: ShardId, topics: BTreeSet<TopicId>) {
    if !topics.is_empty() {
        let list = Command::ListTransactionalInputs { shard, topics, completes: None };
        turn.out.propose(list, Purpose::Unwatched);
    }
}

fn needs_a_listing(catalog: &Catalog, (topic, reader): (TopicId, ShardId)) -> bool {
    catalog.cluster_version().holds_after_disasters() && !is_listed(catalog, (topic, reader))
}

fn is_listed(catalog: &Catalog, (topic, reader): (TopicId, ShardId)) -> bool {
    catalog.lists_transactional_input(topic, reader) || catalog.is_purged(topic)
}

/// Whether trims learn of a reader from the catalog. One that was revived after the reader's has asked it anew.
fn is_known(catalog: &Catalog, reader: (TopicId, ShardId), its_catalog: Incarnation) -> bool {
    catalog.incarnation() > its_catalog
        || (catalog.incarnation() == its_catalog && is_listed(catalog, reader))
}

#[cfg(test)]
mod tests {
    use weir_catalog::Founding;
    use weir_types::{BootId, ClusterId, ClusterVersion};

    use super::*;

    const ORDERS: PartitionId = PartitionId::new(TopicId(u32::MAX), 0);

    fn founded() -> Catalog {
        let (cluster, version) = (ClusterId(1), ClusterVersion::NEWEST);
        Catalog::found(Founding { cluster, brokers: 1, shards: 2, replicas: 1, version })
    }

    #[test]
    fn a_note_guards_only_its_own_partition_and_only_until_the_next_disaster() {
        let (catalog, inputs) = (&mut founded(), &mut UnlistedInputs::new(ShardId(0)));
        let guards = |inputs: &mut UnlistedInputs, catalog: &Catalog, id| {
            inputs.are_guarded(Moment::START, catalog, [id].into_iter())
        };
        assert!(!guards(inputs, catalog, ORDERS));
        inputs.noted(catalog.incarnation().next(), &[ORDERS]);
        assert!(!guards(inputs, catalog, ORDERS), "it answers another catalog's question");
        inputs.noted(catalog.incarnation(), &[ORDERS]);
        assert!(guards(inputs, catalog, ORDERS));
        assert!(!guards(inputs, catalog, PartitionId::new(ORDERS.topic, 1)));

        catalog.begin_generation(1, BootId(1));
        assert!(!guards(inputs, catalog, ORDERS));
    }

    #[test]
    fn a_catalog_that_is_older_than_the_readers_does_not_vouch_for_it() {
        let (mut catalog, shard) = (founded(), ShardId(1));
        let (reader, own) = ((ORDERS.topic, shard), catalog.incarnation());
        assert!(!is_known(&catalog, reader, own));
        let topics = [ORDERS.topic].into();
        catalog.apply(Command::ListTransactionalInputs { shard, topics, completes: None }).unwrap();
        assert!(is_known(&catalog, reader, own));
        assert!(!is_known(&catalog, reader, own.next()));
    }
}
