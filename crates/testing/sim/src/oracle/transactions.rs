//! A transaction is read wholly or not at all, once, and only if it was committed.
//!
//! The oracle first learns a transaction's *outcome* from whoever shows it first: the answer to EndTxn,
//! a reader of any of its writes, or a fetch of its offset. All that is shown later must agree.
//! A disaster may lose records of a transaction, or its commit. What is left of it is still read wholly or
//! not at all. A group may then repeat input, but may skip none whose output is lost.

use std::collections::{BTreeMap, BTreeSet};

use weir_catalog::Catalog;
use weir_types::{
    Batch, BatchBuilder, BatchView, Decision, Offset, PartitionId, ProducerId, Sequence, Timestamp,
    batches,
};

use super::records::stretch;
use super::{Era, Padding, STAMPED};

/// Its offset may fall, and it takes input twice. But it too may skip none whose output is lost.
pub const REPLAYING_GROUP: &str = "replays";

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct TransactionId(pub usize);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct WriteId(usize);

#[derive(Default)]
pub struct Transactions {
    era: Era,
    transactions: Vec<Transaction>,
    writes: Vec<Write>,
    /// The highest last stable offset that has been shown in this era.
    stable: BTreeMap<PartitionId, Offset>,
    /// The committed transaction that took each group on from each position in this era.
    consumers: BTreeMap<(&'static str, Offset), TransactionId>,
    /// The highest offset that each group is known to have committed in this era.
    positions: BTreeMap<&'static str, Offset>,
    /// The last transaction whose offset each group has acknowledged.
    pending: BTreeMap<&'static str, TransactionId>,
    /// The offsets that readers were led past in this era.
    jumps: BTreeSet<(PartitionId, Offset, Offset)>,
}

struct Transaction {
    era: Era,
    is_commit_asked: bool,
    outcome: Option<Decision>,
    consumes: Option<Consumption>,
    /// What has been shown of it in this era, if it is of an earlier one.
    remains: Option<Decision>,
    /// Its group has gone on from its offset.
    is_consumed: bool,
}

/// A transaction's producer has read its group's input from one offset, and commits another.
#[derive(Clone, Copy)]
pub struct Consumption {
    pub group: &'static str,
    pub from: Offset,
    pub to: Offset,
    /// The transaction that committed `from`.
    pub after: Option<TransactionId>,
}

struct Write {
    /// `None` for a plain producer's, among the transactions'.
    of: Option<TransactionId>,
    partition: PartitionId,
    batch: Batch,
    seen_at: Option<Offset>,
    is_acknowledged: bool,
    is_read: bool,
}

/// What a fetch at `read_committed` said of one partition.
pub struct CommittedRead<'a> {
    pub partition: PartitionId,
    pub era: Era,
    /// What [`Transactions::stable`] was when the fetch was sent.
    pub stable_before: Offset,
    pub offset: Offset,
    pub stable: Offset,
    pub end: Offset,
    pub records: &'a [u8],
    /// Each with its first offset, and sorted by that.
    pub aborted: Vec<(Offset, ProducerId)>,
    /// The list is in the order of a Fetch response. A node gives it in any.
    pub is_from_the_wire: bool,
}

impl Transactions {
    pub fn begin(&mut self, era: Era) -> TransactionId {
        let transaction = Transaction {
            era,
            is_commit_asked: false,
            outcome: None,
            consumes: None,
            remains: None,
            is_consumed: false,
        };
        self.transactions.push(transaction);
        TransactionId(self.transactions.len() - 1)
    }

    /// Makes a batch of one record.
    pub fn compose(
        &mut self,
        of: Option<(TransactionId, Sequence)>,
        partition: PartitionId,
        time: Timestamp,
        padding: Padding,
    ) -> (WriteId, Batch) {
        let id = self.writes.len();
        let value = [&padding.of(id, 0)[..], &(id as u64).to_be_bytes()].concat();
        let builder = match of {
            Some((_, sequence)) => BatchBuilder::default().sequence(sequence).transactional(),
            None => BatchBuilder::default(),
        };
        let (of, batch) = (of.map(|it| it.0), builder.record(time, &value).build());
        let (seen_at, is_acknowledged, is_read) = (None, false, false);
        let write =
            Write { of, partition, batch: batch.clone(), seen_at, is_acknowledged, is_read };
        self.writes.push(write);
        (WriteId(id), batch)
    }

    pub fn acknowledged(&mut self, id: WriteId, base: Offset) {
        self.see(id, base);
        self.writes[id.0].is_acknowledged = true;
    }

    pub fn consumes(&mut self, id: TransactionId, consumption: Consumption) {
        self.transactions[id.0].consumes = Some(consumption);
    }

    pub fn offset_acknowledged(&mut self, id: TransactionId, group: &'static str) {
        self.pending.extend((group != REPLAYING_GROUP).then_some((group, id)));
    }

    /// What a fetch of the group's stable offset that is sent now must not fall short of.
    pub fn expect_offset(&self, group: &str) -> (Offset, Option<TransactionId>) {
        (self.position(group), self.pending.get(group).copied())
    }

    /// Its producer has had every write and offset acknowledged.
    pub fn ask_to_commit(&mut self, id: TransactionId) {
        self.transactions[id.0].is_commit_asked = true;
    }

    pub fn ended(&mut self, id: TransactionId, decision: Decision) {
        self.learn(id, decision, "its producer was told");
    }

    /// The furthest that any acknowledged write reaches. No group's offset may exceed a partition's end.
    pub fn reached(&self, partition: PartitionId) -> Offset {
        let is_kept =
            |it: &&Write| it.of.is_some_and(|of| self.is_current(of)) && it.is_acknowledged;
        let last = self.writes.iter().rev().filter(is_kept).find(|it| it.partition == partition);
        last.and_then(|it| it.seen_at).map_or(Offset(0), Offset::next)
    }

    pub fn stable(&self, partition: PartitionId) -> Offset {
        self.stable.get(&partition).copied().unwrap_or_default()
    }

    fn position(&self, group: &str) -> Offset {
        self.positions.get(group).copied().unwrap_or_default()
    }

    /// A fetch of stable offsets found what this transaction committed, if any.
    pub fn fetched_offset(
        &mut self,
        (least, pending): (Offset, Option<TransactionId>),
        found: Option<(Offset, TransactionId)>,
    ) {
        let offset = found.map_or(Offset(0), |it| it.0);
        assert!(
            offset >= least,
            "lost offset: a transaction committed {least}, and it is {found:?}"
        );
        let is_beyond =
            |id: &TransactionId| self.transactions[id.0].consumes.is_some_and(|it| it.to > offset);
        if let Some(pending) = pending.filter(is_beyond) {
            self.learn(pending, Decision::Abort, "a stable offset that lacks its own means");
        }
        if let Some((_, id)) = found {
            let sent = self.transactions[id.0].consumes.map(|it| it.to);
            assert_eq!(sent, Some(offset), "{id:?} never committed that offset");
            self.learn(id, Decision::Commit, "its offset was fetched");
        }
    }

    /// Filters the batches as stock consumers do. Returns where the next read should begin.
    pub fn read(&mut self, read: CommittedRead) -> Offset {
        let CommittedRead { partition, era, stable_before, mut offset, stable, end, .. } = read;
        if era != self.era {
            return offset;
        }
        assert!(stable <= end, "{partition} is stable up to {stable}, and ends at {end}");
        assert!(
            stable >= stable_before,
            "{partition} was stable up to {stable_before}, now {stable}"
        );
        // Each is listed by the time that a reader meets it, though KafkaJS takes only one for each batch.
        let mut listed = read.aborted.clone().into_iter().peekable();
        let (mut sorted, mut heard_of) = (read.aborted, Vec::new());
        sorted.sort_unstable();
        self.stable.insert(partition, stable.max(self.stable(partition)));
        let (mut upcoming, mut aborting) = (sorted.into_iter().peekable(), Vec::new());
        for batch in batches(read.records) {
            let base = batch.base_offset();
            assert!(
                base == offset || (base > offset && (era != Era::default() || stretch(base) > 0)),
                "a read of {partition} went from {offset} to {base}"
            );
            self.jumps.extend((base > offset).then_some((partition, offset, base)));
            assert!(base < stable, "open read: {base} of {partition} is not below {stable}");
            offset = base.next();
            while let Some((_, producer)) = upcoming.next_if(|it| it.0 <= base) {
                aborting.push(producer);
            }
            heard_of.extend(listed.next_if(|it| it.0 <= base).map(|it| it.1));
            let producer = batch.sequence().map(|it| it.producer);
            if batch.is_marker() {
                if decision_of(batch) == Decision::Abort {
                    aborting.retain(|&it| Some(it) != producer);
                    heard_of.retain(|&it| Some(it) != producer);
                }
            } else if batch.record_count() > 0 {
                let is_aborted = producer.is_some_and(|it| aborting.contains(&it));
                let in_listed_order = producer.is_some_and(|it| heard_of.contains(&it));
                if read.is_from_the_wire {
                    assert_eq!(in_listed_order, is_aborted, "aborts are out of order at {base}");
                }
                self.read_write(partition, batch, is_aborted);
            }
        }
        offset
    }

    /// Call once every partition has been read from its start to its end.
    pub fn check_nothing_is_lost(&mut self, catalog: &Catalog) {
        for &(partition, from, to) in &self.jumps {
            let kept = catalog.past_holes(partition, from);
            assert!(kept >= to, "a read of {partition} went from {from} to {to}, past {kept}");
        }
        for (id, write) in self.writes.iter().enumerate() {
            let Some(of) = write.of else { continue };
            let Transaction { outcome, is_consumed, .. } = self.transactions[of.0];
            let is_owed = is_consumed || (self.is_current(of) && outcome == Some(Decision::Commit));
            let (partition, at) = (write.partition, write.seen_at);
            assert!(
                write.is_read || !is_owed,
                "lost write: {id} of {of:?}, at {at:?} of {partition}"
            );
        }
    }

    /// Before the last reads, so that what was read from memory must be read again.
    pub fn forget_reads(&mut self) {
        self.writes.iter_mut().for_each(|write| write.is_read = false);
    }

    /// For a cluster at peace, whose group is at this transaction's offset: no input before that lacks its output.
    pub fn owe_all_output_up_to(&mut self, mut last: Option<TransactionId>) {
        while let Some(id) = last {
            self.transactions[id.0].is_consumed = true;
            last = self.transactions[id.0].consumes.and_then(|it| it.after);
        }
    }

    pub(super) fn begin_era(&mut self, era: Era) {
        self.era = era;
        (self.stable, self.positions, self.consumers, self.pending, self.jumps) =
            Default::default();
        self.transactions.iter_mut().for_each(|it| (it.remains, it.is_consumed) = (None, false));
    }

    fn read_write(&mut self, partition: PartitionId, batch: BatchView, is_aborted: bool) {
        let (bytes, base) = (batch.bytes(), batch.base_offset());
        let id = super::BatchId::in_records(bytes).0;
        let is_intact = self.writes.get(id).is_some_and(|write| {
            write.partition == partition && write.batch.bytes()[STAMPED..] == bytes[STAMPED..]
        });
        assert!(is_intact, "P1: nobody sent the batch at {base} of {partition}");
        self.see(WriteId(id), base);
        self.writes[id].is_read = !is_aborted;
        if let Some(of) = self.writes[id].of {
            let outcome = if is_aborted { Decision::Abort } else { Decision::Commit };
            self.learn(of, outcome, &format!("a reader found at {base} of {partition}"));
        }
    }

    fn see(&mut self, id: WriteId, base: Offset) {
        let write = &mut self.writes[id.0];
        // A revival may move a record beyond its hole.
        let before = write.seen_at.replace(base).filter(|&at| stretch(at) == stretch(base));
        assert!(before.is_none_or(|at| at == base), "repeated: {id:?} is at {before:?} and {base}");
    }

    fn learn(&mut self, id: TransactionId, outcome: Decision, source: &str) {
        let transaction = &mut self.transactions[id.0];
        let is_allowed = outcome == Decision::Abort || transaction.is_commit_asked;
        assert!(is_allowed, "aborted read: nobody committed {id:?}, and {source} that it was");
        if transaction.era != self.era {
            let before = transaction.remains.replace(outcome);
            let before = before.or(transaction.outcome.filter(|it| *it == Decision::Abort));
            assert!(
                before.is_none_or(|it| it == outcome),
                "torn by a disaster: {id:?} had {before:?}, and {source} {outcome:?}"
            );
            return;
        }
        let before = transaction.outcome.replace(outcome);
        assert!(
            before.is_none_or(|it| it == outcome),
            "torn: {id:?} had {before:?}, and {source} {outcome:?}"
        );
        if let (Decision::Commit, Some(Consumption { group, from, to, .. })) =
            (outcome, transaction.consumes)
            && group != REPLAYING_GROUP
        {
            let first = *self.consumers.entry((group, from)).or_insert(id);
            assert_eq!(first, id, "repeated: two transactions took {group} on from {from}");
            self.positions.insert(group, to.max(self.position(group)));
        }
    }

    fn is_current(&self, id: TransactionId) -> bool {
        self.transactions[id.0].era == self.era
    }
}

/// A marker's one record has a key of four bytes, whose last is 1 for a commit. Its value takes seven
/// bytes with its length, and it has no headers.
fn decision_of(marker: BatchView) -> Decision {
    assert!(marker.checksum_holds() && marker.is_transactional() && marker.record_count() == 1);
    match marker.bytes()[marker.bytes().len() - 12..][..4] {
        [0, 0, 0, 0] => Decision::Abort,
        [0, 0, 0, 1] => Decision::Commit,
        _ => panic!("no client could read the marker {:?}", marker.bytes()),
    }
}
