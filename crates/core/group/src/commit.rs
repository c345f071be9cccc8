//! A commit of offsets, and which of them may go to the log.
//!
//! By default no commit lowers an offset (P7), so one that is beyond its partition's end would make the
//! group skip every record up to it.
//!
//! Invariant: no such offset is proposed, and an offset is refused for good only against an end that
//! its partition's leader gave after the commit arrived.

use std::collections::{BTreeMap, BTreeSet};

use weir_types::{Moment, Offset, PartitionId, Transactor};

use crate::{Caller, ChangeCount, Committed, GroupRefusal, KnownTopics, limits};

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Commit {
    pub group: String,
    /// Who has logged in, if anybody.
    pub user: String,
    /// `None` from outside the group (generation -1): a tool, or a consumer that assigns itself.
    pub caller: Option<Caller>,
    /// If there is one, the offsets are pending until its transaction ends.
    pub transactor: Option<Transactor>,
    /// That transaction has had an offset refused, and so may only abort.
    pub dooms: bool,
    /// When a transaction's producer sent it, at the earliest.
    pub sent_since: Option<Moment>,
    /// Makes it a rewind of the group as it was at this, its last change.
    pub rewinds_from: Option<ChangeCount>,
    pub offsets: Vec<(PartitionId, Committed)>,
    /// Their results follow those of `offsets`.
    pub resets: Vec<(PartitionId, Reset)>,
    /// Its member may have reached these positions in an earlier topic of the same name, whatever its fence says.
    pub stale: BTreeSet<PartitionId>,
    /// Filled in by the node. A partition is left out if its end was known to be high enough.
    pub ends: BTreeMap<PartitionId, End>,
}

/// A commit of wherever the partition starts or ends.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Reset {
    Earliest,
    Latest,
}

/// What was learned of a partition after a commit arrived.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum End {
    /// Its leader did not answer in time.
    Unknown,
    /// From a leader that a quorum has confirmed. One that `is_read_only` is about to skip a hole,
    /// and a consumer may have read the lost records in it.
    Confirmed { start: Offset, end: Offset, is_read_only: bool },
}

pub(crate) struct Screened {
    /// One for each offset and reset. `offsets` begins with those that are still `Ok`.
    pub results: Vec<Result<(), GroupRefusal>>,
    pub offsets: Vec<(PartitionId, Committed)>,
    /// Some were for a topic that is beyond the member's fence.
    pub has_recreated_topics: bool,
}

impl Commit {
    /// A position in an earlier topic of the name leads to the first record. As it is, it would be a step
    /// back from the start that its group is given, which fails a transaction or a member of KafkaJS.
    pub(crate) fn lift_old_positions(&mut self, topics: &dyn KnownTopics) {
        for of_topic in self.offsets.chunk_by_mut(|a, b| a.0.topic == b.0.topic) {
            let Some(first) = topics.continues_from(of_topic[0].0.topic) else { continue };
            for (_, old) in of_topic.iter_mut().filter(|(_, it)| it.offset < first) {
                (old.offset, old.leader_epoch) = (first, None);
            }
        }
    }

    /// Takes the offsets and resets out of it.
    pub(crate) fn screen(
        &mut self,
        topics: &dyn KnownTopics,
        is_a_members: bool,
        is_fenced: impl Fn(PartitionId) -> bool,
        given_up: &BTreeSet<PartitionId>,
    ) -> Screened {
        let ends = &self.ends;
        let given = self.offsets.drain(..).map(|(id, it)| (id, check(it, ends.get(&id))));
        let resets = self.resets.drain(..).map(|(id, to)| (id, resolve(to, ends.get(&id))));

        let (mut results, mut offsets, mut in_doubt) = (Vec::new(), Vec::new(), Vec::new());
        for (partition, checked) in given.chain(resets) {
            if given_up.contains(&partition) {
                results.push(Err(GroupRefusal::UnknownMember));
            } else if is_fenced(partition) {
                in_doubt.push(partition);
                results.push(Err(GroupRefusal::UnknownMember));
            } else {
                results.push(checked.map(|committed| offsets.push((partition, committed))));
            }
        }
        let has_recreated_topics = is_a_members && !in_doubt.is_empty();
        if has_recreated_topics {
            // Its transaction must abort, which would take the following along.
            if self.transactor.take().is_some() {
                results.fill(Err(GroupRefusal::UnknownMember));
                offsets.clear();
            }
            // Told "nowhere", or an offset that is out of range, it might start at the end, past
            // records that it has not read.
            let start = |it| Committed::log_start_from(topics.log_start(it));
            offsets.extend(in_doubt.into_iter().map(|partition| (partition, start(partition))));
        }
        Screened { results, offsets, has_recreated_topics }
    }
}

fn check(committed: Committed, end: Option<&End>) -> Result<Committed, GroupRefusal> {
    if committed.metadata.len() > limits::OFFSET_METADATA_BYTES {
        return Err(GroupRefusal::MetadataTooLarge);
    }
    match end {
        None => Ok(committed),
        Some(End::Confirmed { end, .. }) if committed.offset <= *end => Ok(committed),
        Some(End::Confirmed { is_read_only: false, .. }) => Err(GroupRefusal::BeyondEnd),
        Some(End::Confirmed { .. } | End::Unknown) => Err(GroupRefusal::EndUnknown),
    }
}

fn resolve(reset: Reset, end: Option<&End>) -> Result<Committed, GroupRefusal> {
    let Some(&End::Confirmed { start, end, .. }) = end else {
        return Err(GroupRefusal::EndUnknown);
    };
    let offset = match reset {
        Reset::Earliest => start,
        Reset::Latest => end,
    };
    Ok(Committed::log_start_from(offset))
}
