//! The groups that wait for new targets.
//!
//! Invariant: a shard has one job under way at most, and rests as long as each took. So its groups
//! cost half a processor at most, and a user whose groups never settle delays another's by one job.

use std::collections::BTreeSet;
use std::sync::Arc;

use weir_types::Moment;

use crate::assignor::AssignmentJob;
use crate::coordinator::rotation::{Rotation, line_of};
use crate::live::LiveGroups;
use crate::{Groups, KnownTopics};

#[derive(Default)]
pub(crate) struct Schedule {
    rotation: Rotation<Arc<str>>,
    /// The names in that.
    waiting: BTreeSet<Arc<str>>,
    /// When the job that is under way began.
    began: Option<Moment>,
    rested_at: Moment,
}

impl Schedule {
    pub fn add(&mut self, owner: &str, group: &Arc<str>) {
        if self.waiting.insert(group.clone()) {
            self.rotation.push(line_of(owner, group), group.clone(), 0);
        }
    }

    /// A group whose topics this catalog has yet to hear of is dropped. Its next heartbeat adds it again.
    pub fn next_job(
        &mut self,
        now: Moment,
        live: &LiveGroups,
        groups: &Groups,
        topics: &dyn KnownTopics,
    ) -> Option<AssignmentJob> {
        if now < self.next_wake() {
            return None;
        }
        let group = self.rotation.pop()?;
        self.waiting.remove(&group);
        let basis = live.consumer(&group)?.wants_targets();
        let change = basis.filter(|basis| basis.topics <= topics.topics_version())?.change;
        let consumers = groups.get(&group)?.consumers.clone()?;
        debug_assert!(self.began.is_none(), "a shard has one job under way at most");
        self.began = Some(now);
        Some(AssignmentJob { group, change, consumers })
    }

    pub fn finished(&mut self, now: Moment) {
        let began = self.began.take().expect("a job has one result");
        self.rested_at = now + (now - began);
    }

    pub fn next_wake(&self) -> Moment {
        if self.began.is_some() || self.rotation.is_empty() {
            Moment::NEVER
        } else {
            self.rested_at
        }
    }
}
