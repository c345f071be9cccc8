//! Hands a member's request to its group, if that speaks the same protocol.
//!
//! Invariant: a group changes protocol only once the log has the leaving of its last member.

use weir_types::{Moment, Ticket};

use super::Coordinator;
use super::loading::classic_group;
use crate::classic::ClassicGroup;
use crate::live::LiveGroup;
use crate::{
    ConsumerHeartbeat, GroupRefusal, GroupReply, Groups, Heartbeat, Join, KnownTopics, Leave,
    Leaver, MemberEpoch, SyncGroup, limits,
};

impl Coordinator {
    pub(super) fn join(
        &mut self,
        now: Moment,
        groups: &Groups,
        topics: &dyn KnownTopics,
        ticket: Ticket,
        join: &Join,
    ) -> Result<(), GroupRefusal> {
        if join.group.is_empty() {
            return Err(GroupRefusal::InvalidGroupId);
        } else if !limits::SESSION_TIMEOUT.contains(&join.session_timeout) {
            return Err(GroupRefusal::InvalidSessionTimeout);
        } else if !groups.admits_by(self.rules(), &join.group, &join.user, self.outbox.limit) {
            return Err(GroupRefusal::Full);
        }
        let joined = self.with_classic(now, groups, &join.group, &join.user, |group, this| {
            let room = this.live.room_for(&group.owner);
            group.note_known_topics(topics);
            group.join(now, ticket, join, &mut this.ids, room, &mut this.outbox)
        });
        joined.unwrap_or_else(|| match self.live.get_mut(&join.group) {
            Some(LiveGroup::Consumer(group)) => {
                Err(group.make_way(join.instance.as_deref(), &mut self.outbox))
            }
            _ => unreachable!("only a consumer group is not classic"),
        })
    }

    pub(super) fn sync(
        &mut self,
        now: Moment,
        groups: &Groups,
        topics: &dyn KnownTopics,
        ticket: Ticket,
        sync: &SyncGroup,
    ) -> Result<(), GroupRefusal> {
        let synced = self.with_classic(now, groups, &sync.group, "", |group, this| {
            let room = this.live.room_for(&group.owner);
            let trimmed = group.trim(sync, groups, topics);
            group.sync(
                now,
                ticket,
                trimmed.as_ref().unwrap_or(sync),
                topics,
                room,
                &mut this.outbox,
            )
        });
        synced.unwrap_or(Err(GroupRefusal::UnknownMember))
    }

    pub(super) fn heartbeat(
        &mut self,
        now: Moment,
        groups: &Groups,
        topics: &dyn KnownTopics,
        Heartbeat { group, caller }: &Heartbeat,
    ) -> Result<GroupReply, GroupRefusal> {
        // A heartbeat waits for no turn, so this is left to a later one while others wait for theirs.
        if let Some(LiveGroup::Classic(live)) = self.live.get(group)
            && live.has_topics_to_notice(&caller.member, topics)
            && self.queue.is_open(now)
        {
            let (members, weight) = self.live.size(group);
            self.queue.charge_for_reading(now, members, weight);
            self.with_live(now, group, |live, out| {
                if let LiveGroup::Classic(live) = live {
                    live.notice_unread_partitions(now, topics, out);
                }
            });
        }
        if let Some(LiveGroup::Classic(live)) = self.live.get(group)
            && live.bytes_left_out.is_some()
            && live.agreement.leader == caller.member
            && self.queue.is_open(now)
        {
            let room = groups.room_for(self.rules(), group, &live.owner, self.outbox.limit, 0);
            self.queue.charge_for_reading(now, self.live.size(group).0, 0);
            self.with_live(now, group, |live, out| {
                if let LiveGroup::Classic(live) = live {
                    live.look_for_room(now, room, out);
                }
            });
        }
        let Some(LiveGroup::Classic(live)) = self.live.get_mut(group) else {
            return Err(GroupRefusal::UnknownMember);
        };
        let result = live.heartbeat(now, caller);
        let is_heard = matches!(result, Ok(()) | Err(GroupRefusal::RebalanceInProgress));
        let must_act = is_heard && live.awaits(&caller.member);
        if is_heard && live.note_answer(now, &caller.member) {
            self.with_live(now, group, |_, _| ());
        }
        if must_act {
            self.roll_calls.watch_delays(now, group);
        }
        result.map(|()| GroupReply::Done)
    }

    pub(super) fn leave(
        &mut self,
        now: Moment,
        groups: &Groups,
        ticket: Ticket,
        leave: &Leave,
    ) -> Result<Option<GroupReply>, GroupRefusal> {
        let (members_before, _) = self.live.size(&leave.group);
        let left = self.with_classic(now, groups, &leave.group, "", |group, this| {
            let results = leave.members.iter().map(|leaver| match &leaver.member {
                // It was offered an id, and leaves without ever having joined.
                Some(id) if this.ids.claim(&leave.group, id) => Ok(()),
                _ => group.leave(now, leaver, &mut this.outbox),
            });
            GroupReply::Each(results.collect())
        });
        if let Some(LiveGroup::Consumer(group)) = self.live.get_mut(&leave.group) {
            group.dismiss(ticket, &leave.members, &mut self.outbox)?;
        }
        match left {
            Some(reply) if self.live.size(&leave.group).0 < members_before => {
                self.bid_farewell(now, groups, &leave.group, (ticket, reply));
                Ok(None)
            }
            left => Ok(left),
        }
    }

    pub(super) fn consumer_heartbeat(
        &mut self,
        now: Moment,
        groups: &Groups,
        topics: &dyn KnownTopics,
        ticket: Ticket,
        heartbeat: ConsumerHeartbeat,
    ) -> Result<(), GroupRefusal> {
        let ConsumerHeartbeat { group: name, user, epoch, .. } = &heartbeat;
        match self.live.get(name) {
            Some(LiveGroup::Consumer(_)) => {}
            _ if *epoch != MemberEpoch::JOIN => return Err(GroupRefusal::UnknownMember),
            Some(classic) if classic.has_members() => {
                return Err(self.make_way(now, groups, &heartbeat));
            }
            Some(_) => return Err(GroupRefusal::Busy),
            None if groups.admits_by(self.rules(), name, user, self.outbox.limit) => {}
            None => return Err(GroupRefusal::Full),
        }
        let mut group = match self.live.take(name) {
            Some(LiveGroup::Consumer(group)) => group,
            _ => self.consumer_group(now, groups, name, user),
        };
        let room = self.live.room_for(&group.owner);
        let member = heartbeat.member.clone();
        let result = group.heartbeat(now, ticket, heartbeat, topics, room, &mut self.outbox);
        if group.delay(&member).is_some_and(|it| it.told_at.is_some()) {
            self.roll_calls.watch_delays(now, &group.name);
        }
        self.file(now, LiveGroup::Consumer(group));
        result
    }

    /// A static member does not leave when it stops. So its successor takes it out, whichever protocol
    /// that speaks, and then waits for the other static members to go likewise.
    fn make_way(&mut self, now: Moment, groups: &Groups, join: &ConsumerHeartbeat) -> GroupRefusal {
        let may_wait = self.with_classic(now, groups, &join.group, "", |group, this| {
            let predecessor = Leaver { member: None, instance: join.instance.clone() };
            let are_static = group.members.values().all(|it| it.profile.instance.is_some());
            if are_static {
                _ = group.leave(now, &predecessor, &mut this.outbox);
            }
            are_static
        });
        if may_wait == Some(true) { GroupRefusal::Busy } else { GroupRefusal::HasClassicMembers }
    }

    /// Lets `event` and then the time act on a classic group. If there is no such group, `founder`
    /// owns what the event makes of it. `None` if it is a consumer group.
    fn with_classic<T>(
        &mut self,
        now: Moment,
        groups: &Groups,
        name: &str,
        founder: &str,
        event: impl FnOnce(&mut ClassicGroup, &mut Self) -> T,
    ) -> Option<T> {
        if self.live.consumer(name).is_some() {
            return None;
        }
        let mut group = match self.live.take(name) {
            Some(LiveGroup::Classic(group)) => group,
            _ => classic_group(now, groups, name, founder),
        };
        group.members.take_walked();
        let result = event(&mut group, self);
        self.file(now, LiveGroup::Classic(group));
        // Few requests walk the group, and that cannot be told beforehand.
        if let Some(LiveGroup::Classic(group)) = self.live.get(name)
            && group.members.take_walked()
        {
            // A walk also looks at each member's protocols, of which a heavy one may have many.
            let (members, weight) = self.live.size(name);
            self.queue.charge_for_reading(now, (weight / 512).clamp(members, 4 * members), 0);
        }
        Some(result)
    }
}
