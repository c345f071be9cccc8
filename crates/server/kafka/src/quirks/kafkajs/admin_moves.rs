//! `admin.setOffsets` and `admin.resetOffsets`, which must not resolve if a move was refused.
//!
//! They describe the group, join it, and seek. There is one fetcher for each broker, which commits its
//! own partitions and then asks for the offsets of all. The call resolves when *any* fetcher gets its
//! answer, and one with nothing to commit asks first. So nobody is answered in the first generation:
//! told to rebalance, KafkaJS lets every fetcher finish and joins again. By then all commits are known.
//!
//! An ordinary consumer may describe its group too, and a join would lose its seeks if it does not
//! commit them. So until a commit comes it is only told to ask again, which also ends the round.

use std::collections::HashMap;
use std::hash::BuildHasher;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use tokio::time::Instant;
use weir_group::GroupRefusal;

use crate::budget::hash_table_bytes;

/// KafkaJS stops at these. Kafka had DescribeGroups v3 by the time it had JoinGroup v5.
const DESCRIBE_VERSION: i16 = 2;
const JOIN_VERSION: i16 = 5;
const KEPT: usize = 1024;
/// The call sends its first commit together with its first question. KafkaJS asks again for ten seconds.
const COMMITS_WITHIN: Duration = Duration::from_secs(1);

/// The calls that are under way on one connection, by a hash of their group. Clones share them,
/// since another thread answers DescribeGroups.
#[derive(Clone, Default)]
pub struct AdminMoves(Arc<Mutex<HashMap<u64, Move>>>);

#[derive(Clone, Copy)]
struct Move {
    stage: Stage,
    has_failed: bool,
}

#[derive(Clone, Copy)]
enum Stage {
    Described,
    Joined,
    /// It has asked, and has not committed.
    Asking {
        since: Instant,
        questions: usize,
    },
    Committing,
    ToldToRejoin,
    Rejoined,
}

impl AdminMoves {
    /// The call goes on only with a group that has no members.
    pub fn described_as_empty(&self, group: &str, version: i16) {
        if version != DESCRIBE_VERSION {
            return;
        }
        let mut moves = self.moves();
        // A monitor describes groups, and joins none.
        if moves.len() >= KEPT {
            moves.retain(|_, it| !matches!(it.stage, Stage::Described));
        }
        if moves.len() < KEPT {
            let key = moves.hasher().hash_one(group);
            moves.insert(key, Move { stage: Stage::Described, has_failed: false });
        }
    }

    pub fn joins(&self, group: &str, version: i16) {
        self.with(group, |it| match it.stage {
            Stage::Described if version == JOIN_VERSION => it.stage = Stage::Joined,
            Stage::ToldToRejoin => it.stage = Stage::Rejoined,
            _ => {}
        });
    }

    pub fn commits(&self, group: &str) {
        self.with(group, |it| {
            if let Stage::Joined | Stage::Asking { .. } = it.stage {
                it.stage = Stage::Committing;
            }
        });
    }

    /// KafkaJS does not repeat a seek, whatever the error.
    pub fn commit_failed(&self, group: &str) {
        self.with(group, |it| {
            it.has_failed |= matches!(it.stage, Stage::Committing | Stage::ToldToRejoin);
        });
    }

    /// What an OffsetFetch gets in place of its answer.
    pub fn refusal(&self, group: &str, brokers: usize) -> Option<GroupRefusal> {
        self.with(group, |it| match it.stage {
            Stage::Described => None,
            Stage::Joined => {
                it.stage = Stage::Asking { since: Instant::now(), questions: 1 };
                Some(GroupRefusal::Busy)
            }
            Stage::Asking { since, questions } => {
                // Time alone shows nothing, since this broker may have stalled. But a round has one
                // question for each broker, and the next begins only after its commits.
                let may_commit = questions < brokers || since.elapsed() < COMMITS_WITHIN;
                let asking = Stage::Asking { since, questions: questions + 1 };
                it.stage = if may_commit { asking } else { Stage::Rejoined };
                may_commit.then_some(GroupRefusal::Busy)
            }
            Stage::Committing | Stage::ToldToRejoin => {
                it.stage = Stage::ToldToRejoin;
                Some(GroupRefusal::RebalanceInProgress)
            }
            Stage::Rejoined => it.has_failed.then_some(GroupRefusal::Backward),
        })?
    }

    pub fn leaves(&self, group: &str) {
        let mut moves = self.moves();
        let key = moves.hasher().hash_one(group);
        moves.remove(&key);
    }

    pub fn bytes(&self) -> usize {
        hash_table_bytes::<(u64, Move)>(self.moves().capacity())
    }

    fn moves(&self) -> MutexGuard<'_, HashMap<u64, Move>> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }

    fn with<T>(&self, group: &str, change: impl FnOnce(&mut Move) -> T) -> Option<T> {
        let mut moves = self.moves();
        let key = moves.hasher().hash_one(group);
        moves.get_mut(&key).map(change)
    }
}
