//! Joins a shard's group coordinator to its log: proposes its changes, and reports what they did.

use std::collections::VecDeque;
use std::time::Duration;

use weir_catalog::{Catalog, Command as CatalogCommand};
use weir_group::{
    ChangeId, Coordinator, GroupChange, GroupEffect, GroupOutcome, GroupRequest, KnownTopics,
};
use weir_log::footprint;
use weir_raft::Replica;
use weir_shard::{Room, Shard, ShardCommand};
use weir_types::{Incarnation, LogId, Moment, Offset, PartitionId, ShardId, Term, Ticket, TopicId};

use crate::catalog_copy::proposals::Purpose;
use crate::output::Output;
use crate::shard::turn::Turn;
use crate::{Refusal, Reply};

const LOOK_AT_THE_SPLIT_EVERY: Duration = Duration::from_millis(100);

pub(crate) struct Coordination {
    coordinator: Coordinator,
    /// Carried out at the next poll.
    effects: Vec<GroupEffect>,
    /// Not yet applied, in the log's order.
    proposed: VecDeque<ChangeId>,
    look_at_the_split_at: Moment,
}

impl Coordination {
    pub fn new(turn: &Turn, term: Term, shard: &Shard) -> Self {
        let coordinator =
            Coordinator::new(shard.groups(), term, turn.config.group_expiry, turn.now);
        Self {
            coordinator,
            effects: Vec::new(),
            proposed: VecDeque::new(),
            look_at_the_split_at: turn.now,
        }
    }

    pub fn follow_quota(&mut self, replica: &Replica) {
        self.coordinator.set_quota(replica.smallest_wanted_quota());
    }

    pub fn request(
        &mut self,
        now: Moment,
        catalog: &Catalog,
        shard: &Shard,
        ticket: Ticket,
        request: GroupRequest,
    ) {
        self.coordinator.request(
            now,
            shard.groups(),
            &TopicsOf(catalog),
            ticket,
            request,
            &mut self.effects,
        );
    }

    pub fn applied(&mut self, now: Moment, shard: &Shard, outcome: GroupOutcome) {
        let change = self.proposed.pop_front().expect("a term has one proposer");
        self.coordinator.applied(now, shard.groups(), change, Some(outcome), &mut self.effects);
    }

    /// Once shards have been added, splits this one's groups: in its log, and then in the catalog.
    pub fn split(&mut self, turn: &mut Turn, id: ShardId, incarnation: Incarnation, shard: &Shard) {
        if turn.now < self.look_at_the_split_at {
            return;
        }
        self.look_at_the_split_at = turn.now + LOOK_AT_THE_SPLIT_EVERY;
        let (logged, recorded) = (shard.groups().split(), turn.catalog.group_split(id));
        if logged.shards > recorded.map_or(0, |it| it.shards) {
            let record = CatalogCommand::SplitGroups { incarnation, split: logged.clone() };
            turn.out.propose(record, Purpose::Unwatched);
            self.look_at_the_split_at = turn.now + 5 * LOOK_AT_THE_SPLIT_EVERY;
        } else if let Some(recorded) = recorded.filter(|it| *it != logged) {
            self.coordinator.propose(GroupChange::AdoptSplit(recorded.clone()), &mut self.effects);
        } else if let Some(shards) = turn.catalog.shards_to_split_for(id)
            && shards > logged.shards
            && turn.view.leader_of(LogId::Catalog).is_some()
        {
            // Until the catalog has the split too, nobody serves the names that it passes on.
            self.coordinator.propose(GroupChange::Split { shard: id, shards }, &mut self.effects);
        }
    }

    /// Changes are refused unless the log `is_assigned` as far as the catalog here can tell.
    pub fn poll(
        &mut self,
        turn: &mut Turn,
        is_assigned: bool,
        shard: &Shard,
        replica: &mut Replica,
    ) {
        self.follow_quota(replica);
        self.coordinator.poll(turn.now, shard.groups(), &TopicsOf(turn.catalog), &mut self.effects);
        for effect in std::mem::take(&mut self.effects) {
            match effect {
                GroupEffect::Reply(ticket, reply) => {
                    turn.out.reply(ticket, Reply::Group(Ok(reply)))
                }
                GroupEffect::Propose(id, change) => {
                    let entry = ShardCommand::Group(change).encode();
                    let room =
                        Room::Groups.bytes_left(replica.fullness(), replica.smallest_quota());
                    let fits = footprint(entry.len()) <= room;
                    if is_assigned && fits && replica.propose(entry).is_ok() {
                        self.proposed.push_back(id);
                    } else {
                        let effects = &mut self.effects;
                        self.coordinator.applied(turn.now, shard.groups(), id, None, effects);
                    }
                }
            }
        }
    }

    pub fn next_wake(&self) -> Moment {
        if self.effects.is_empty() { self.coordinator.next_wake() } else { Moment::START }
    }

    pub fn trouble(&self, shard: &Shard) -> Option<String> {
        self.coordinator.trouble(shard.groups())
    }

    /// Answers everyone who was waiting.
    pub fn abdicate(self, out: &mut Output) {
        for effect in self.effects {
            if let GroupEffect::Reply(ticket, reply) = effect {
                out.reply(ticket, Reply::Group(Ok(reply)));
            }
        }
        for ticket in self.coordinator.abdicate() {
            out.reply(ticket, Reply::Group(Err(Refusal::NotLeader)));
        }
    }
}

struct TopicsOf<'a>(&'a Catalog);

impl KnownTopics for TopicsOf<'_> {
    fn named(&self, name: &str) -> Option<TopicId> {
        Some(self.0.topic(name)?.id)
    }

    fn next_id(&self) -> TopicId {
        self.0.next_topic_id()
    }

    fn start(&self, partition: PartitionId) -> Option<Offset> {
        self.0.start(partition)
    }
}
