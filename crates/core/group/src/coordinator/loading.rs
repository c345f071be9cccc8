//! Brings to life the groups whose members a new coordinator finds in the log.
//!
//! All at once that would take tens of milliseconds. So a group is loaded by its first request, or by a
//! walk that goes on whenever the `queue` has time to spare. Its members' sessions begin then, or go on
//! from an earlier `roll_call`.
//!
//! Invariant: no request acts on a group that has members in the log and is not live.

use std::ops::Bound;
use std::sync::Arc;

use weir_types::Moment;

use super::Coordinator;
use crate::classic::ClassicGroup;
use crate::consumer::ConsumerGroup;
use crate::groups::stored_group::Group;
use crate::live::LiveGroup;
use crate::stored_consumers::Consumers;
use crate::{GroupMetadata, Groups, limits};

/// A step of the walk ends with the group that brings it to this many members, and one for each group.
const MEMBERS_IN_A_STEP: usize = 512;

impl Coordinator {
    pub(super) fn unloaded<'a>(&self, groups: &'a Groups, name: &str) -> Option<&'a Group> {
        self.load_from.as_ref()?;
        groups.get(name).filter(|it| it.member_count() > 0 && self.live.get(name).is_none())
    }

    /// Does nothing unless the group has yet to be loaded.
    pub(super) fn load(&mut self, now: Moment, groups: &Groups, name: &str) {
        let Some(stored) = self.unloaded(groups, name) else { return };
        let mut group = match stored.consumer_count() {
            0 => LiveGroup::Classic(classic_group(now, groups, name, "")),
            _ => LiveGroup::Consumer(self.consumer_group(now, groups, name, "")),
        };
        self.roll_calls.begin(now, name, stored, &mut group);
        self.file(now, group);
        let (members, weight) = self.live.size(name);
        self.queue.charge_for_reading(now, members + weight / limits::RUN_WEIGHT / 4, 0);
    }

    pub(super) fn load_some(&mut self, now: Moment, groups: &Groups) {
        let Some(from) = self.load_from.clone().filter(|_| now >= self.next_load()) else { return };
        let mut members = 0;
        for (name, group) in groups.from(Bound::Included(&from)) {
            if members >= MEMBERS_IN_A_STEP || !self.queue.has_credit(now) {
                self.load_from = Some(name.to_owned());
                return;
            }
            members += 1 + group.member_count();
            self.load(now, groups, name);
        }
        self.load_from = None;
    }

    pub(super) fn next_load(&self) -> Moment {
        if self.load_from.is_some() { self.queue.paid_at() } else { Moment::NEVER }
    }

    /// As the log has it. If it has no such group, `founder` owns this one.
    pub(super) fn consumer_group(
        &self,
        now: Moment,
        groups: &Groups,
        name: &str,
        founder: &str,
    ) -> Box<ConsumerGroup> {
        let (owner, none) = (owner_of(groups, name, founder), Consumers::default());
        let stored = groups.get(name).and_then(|it| it.consumers.as_ref()).unwrap_or(&none);
        Box::new(ConsumerGroup::new(name.into(), owner, stored, self.session_timeout, now))
    }
}

/// Likewise.
pub(super) fn classic_group(
    now: Moment,
    groups: &Groups,
    name: &str,
    founder: &str,
) -> Box<ClassicGroup> {
    let (owner, none) = (owner_of(groups, name, founder), GroupMetadata::default());
    let stored = groups.get(name).map_or(&none, |group| &*group.group_metadata);
    Box::new(ClassicGroup::new(name.into(), owner, stored, now))
}

fn owner_of(groups: &Groups, name: &str, founder: &str) -> Arc<str> {
    groups.get(name).map_or_else(|| founder.into(), |group| group.owner.clone())
}
