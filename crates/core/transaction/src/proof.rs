//! What every shard of a committed transaction remembers of it, until no disaster can ask any more.
//!
//! Invariant: a shard that has ended a part with a commit knows so, until its coordinator's decision is
//! sealed. The coordinator knows so until every marker is sealed.

use std::collections::BTreeMap;
use std::sync::Arc;

use weir_types::{Incarnation, LogEnd, LogIndex, ProducerId, ShardId, TransactionNumber};

use crate::TransactionKey;

/// Since cluster version 6, a commit's marker bears this.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Proof {
    /// The producer has committed every transaction from this one to the marker's.
    pub run_from: TransactionNumber,
    /// Only for groups.
    pub outputs: Outputs,
}

/// How far each shard's log must be kept, for some transactions to have all their records.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Outputs(pub BTreeMap<ShardId, (Incarnation, LogIndex)>);

impl Outputs {
    /// An earlier incarnation gives way, for it was judged when it ended.
    pub fn add(&mut self, shard: ShardId, through: (Incarnation, LogIndex)) {
        let noted = self.0.entry(shard).or_insert(through);
        *noted = through.max(*noted);
    }

    pub fn are_lost(&self, ends: &[LogEnd]) -> bool {
        self.fates(ends).any(|is_kept| is_kept == Some(false))
    }

    /// Every one of their logs has ended, and none too early.
    pub fn are_safe(&self, ends: &[LogEnd]) -> bool {
        self.fates(ends).all(|is_kept| is_kept == Some(true))
    }

    fn fates(&self, ends: &[LogEnd]) -> impl Iterator<Item = Option<bool>> {
        self.0.iter().map(move |(&shard, &(incarnation, through))| {
            let end = ends.iter().find(|it| (it.shard, it.incarnation) == (shard, incarnation));
            end.map(|it| it.kept >= through)
        })
    }
}

/// By id, the last number of each unbroken run of commits, under its producer and its first number.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(crate) struct Runs(
    pub BTreeMap<Arc<str>, BTreeMap<(ProducerId, TransactionNumber), TransactionNumber>>,
);

impl Runs {
    pub fn note(&mut self, key: &TransactionKey, from: TransactionNumber) {
        let runs = self.0.entry(key.id.clone()).or_default();
        let last = runs.entry((key.instance.producer, from)).or_default();
        *last = key.number.max(*last);
    }

    pub fn has(&self, key: &TransactionKey) -> bool {
        let producer = key.instance.producer;
        let earlier = (producer, TransactionNumber(0))..=(producer, key.number);
        let runs = self.0.get(&key.id);
        runs.is_some_and(|runs| runs.range(earlier).rev().any(|(_, &last)| last >= key.number))
    }

    pub fn count_of(&self, id: &str) -> usize {
        self.0.get(id).map_or(0, BTreeMap::len)
    }

    pub fn count(&self) -> usize {
        self.0.values().map(BTreeMap::len).sum()
    }
}
