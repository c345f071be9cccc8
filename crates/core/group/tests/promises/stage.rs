//! A coordinator, its replicated state, a clock, and the log between them.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use bytes::Bytes;
use weir_group::*;
use weir_types::format::{decode, encode};
use weir_types::{CatalogVersion, Moment, Offset, PartitionId, Term, Ticket, TopicId};

pub const GROUP: &str = "billing";
pub const SCANS: PartitionId = PartitionId::new(TopicId(1), 0);
pub const ROUTES: PartitionId = PartitionId::new(TopicId(2), 0);
pub const SESSION: Duration = Duration::from_secs(10);
pub const REBALANCE: Duration = Duration::from_secs(6);
pub const LULL: Duration = Duration::from_millis(300);

/// Every topic that there has been, by id. A name means the last that took it.
#[derive(Clone, Default)]
pub struct Created {
    /// With their numbers of partitions, which is 0 once they are deleted.
    topics: Vec<(&'static str, u32)>,
    version: CatalogVersion,
    /// The id that each topic used up as it was brought back.
    undeleted: BTreeMap<TopicId, TopicId>,
    pub allows_rewind: bool,
    /// Deleted, and not yet purged.
    pub kept: Option<TopicId>,
    pub start: Offset,
    /// A topic that is created again begins at `start`, above all earlier positions.
    pub continues_names: bool,
}

impl Created {
    /// Returns the new topic's first partition.
    pub fn create(&mut self, name: &'static str) -> PartitionId {
        let id = self.next_id();
        self.named(name).into_iter().for_each(|earlier| self.resize(earlier, 0));
        self.topics.push((name, 0));
        self.resize(id, 1);
        PartitionId::new(id, 0)
    }

    /// Deletes whichever topic has its name, and brings this one back.
    pub fn undelete(&mut self, topic: TopicId) {
        let unused = self.create(self.topics[topic.0 as usize].0).topic;
        self.resize(unused, 0);
        self.resize(topic, 1);
        self.undeleted.insert(topic, unused);
    }

    pub fn resize(&mut self, topic: TopicId, partitions: u32) {
        self.topics[topic.0 as usize].1 = partitions;
        self.version = self.version.next();
    }
}

impl KnownTopics for Created {
    fn named(&self, name: &str) -> Option<TopicId> {
        self.topics.iter().rposition(|it| it.0 == name && it.1 > 0).map(|id| TopicId(id as u32))
    }

    fn name_of(&self, topic: TopicId) -> Option<&str> {
        Some(self.topics.get(topic.0 as usize)?.0)
    }

    fn partition_count(&self, topic: TopicId) -> Option<u32> {
        self.topics.get(topic.0 as usize).map(|it| it.1).filter(|&count| count > 0)
    }

    fn topics_version(&self) -> CatalogVersion {
        self.version
    }

    fn is_purged(&self, topic: TopicId) -> bool {
        topic < self.next_id() && self.partition_count(topic).is_none() && self.kept != Some(topic)
    }

    fn can_be_undeleted(&self, topic: TopicId) -> bool {
        self.kept == Some(topic) && self.partition_count(topic).is_none()
    }

    fn each_deleted(&self, visit: &mut dyn FnMut(&str, TopicId, u32)) {
        if let Some(id) = self.kept.filter(|&it| self.can_be_undeleted(it)) {
            visit(self.topics[id.0 as usize].0, id, u32::MAX);
        }
    }

    fn as_new_as(&self, topic: TopicId) -> TopicId {
        self.undeleted.get(&topic).copied().unwrap_or(topic)
    }

    fn continues_from(&self, topic: TopicId) -> Option<Offset> {
        let (earlier, name) = (self.topics.get(..topic.0 as usize)?, self.name_of(topic)?);
        (self.continues_names && earlier.iter().any(|it| it.0 == name)).then_some(self.start)
    }

    fn log_start(&self, _: PartitionId) -> Offset {
        self.start
    }

    fn allows_rewind(&self, _: &str) -> bool {
        self.allows_rewind
    }

    fn next_id(&self) -> TopicId {
        TopicId(self.topics.len() as u32)
    }
}

pub struct Stage {
    unrest: weir_group::Unrest,
    pub groups: Groups,
    pub topics: Created,
    pub replies: BTreeMap<Ticket, GroupReply>,
    pub log: VecDeque<(ChangeId, GroupChange)>,
    pub job: Option<AssignmentJob>,
    /// Proposals wait in `log`, and a job in `job`, until the story takes them up.
    pub is_slow: bool,
    pub tickets: u64,
    pub coordinator: Coordinator,
    expiry: ExpiryRules,
    now: Moment,
    term: Term,
}

impl Stage {
    pub fn new() -> Self {
        Self::with(ExpiryRules::default())
    }

    pub fn with(expiry: ExpiryRules) -> Self {
        let (groups, term, now) = (Groups::default(), Term(1), Moment::START);
        let mut coordinator = Coordinator::new(&groups, term, expiry, now);
        coordinator.set_quota(u64::MAX);
        let (replies, log) = Default::default();
        Self {
            groups,
            topics: Created {
                topics: vec![("", 1), ("scans", 1), ("routes", 1)],
                ..Created::default()
            },
            replies,
            log,
            job: None,
            unrest: Default::default(),
            is_slow: false,
            tickets: 0,
            coordinator,
            expiry,
            now,
            term,
        }
    }

    pub fn send(&mut self, request: GroupRequest) -> Ticket {
        self.call(request.into())
    }

    pub fn call(&mut self, call: GroupCall) -> Ticket {
        self.tickets += 1;
        let (ticket, mut out) = (Ticket(self.tickets), Vec::new());
        self.coordinator.request(self.now, &self.groups, &self.topics, ticket, call, &mut out);
        self.perform(out);
        ticket
    }

    #[track_caller]
    pub fn ask(&mut self, request: GroupRequest) -> GroupReply {
        let ticket = self.send(request);
        self.replies.get(&ticket).expect("an answer at once").clone()
    }

    /// Waits for the request's turn, if it has to.
    #[track_caller]
    pub fn ask_in_turn(&mut self, request: GroupRequest) -> GroupReply {
        let ticket = self.send(request);
        for _ in 0..1000 {
            if let Some(reply) = self.replies.get(&ticket) {
                return reply.clone();
            }
            self.wait(Duration::from_millis(1));
        }
        panic!("no answer within a second");
    }

    pub fn wait(&mut self, time: Duration) {
        let end = self.now + time;
        while self.coordinator.next_wake() <= end {
            self.now = self.now.max(self.coordinator.next_wake());
            let mut out = Vec::new();
            self.coordinator.poll(self.now, &self.groups, &self.topics, &mut out);
            self.perform(out);
        }
        self.now = end;
    }

    /// Applies the oldest proposal, or refuses it as a full log would.
    pub fn decide(&mut self, is_accepted: bool) {
        let Some((id, change)) = self.log.pop_front() else { return };
        let outcome = is_accepted.then(|| self.groups.apply(&decode(&encode(&change)).unwrap()));
        // Decoding adds up the weights afresh. With thousands of groups, only now and then.
        if id.0 % (1 + self.groups.count() as u64 / 8) == 0 {
            assert!(decode::<Groups>(&encode(&self.groups)).unwrap() == self.groups);
        }
        let mut out = Vec::new();
        self.coordinator.applied(self.now, id, outcome, &mut out);
        self.perform(out);
    }

    pub fn finish_the_job(&mut self) {
        let Some(job) = self.job.take() else { return };
        let mut out = Vec::new();
        self.coordinator.assigned(self.now, &job.run(&self.topics), &mut out);
        self.perform(out);
    }

    /// The leader dies with its proposals, and the next starts from a checkpoint.
    pub fn fail_over(&mut self) {
        self.log.clear();
        self.job = None;
        self.groups = decode(&encode(&self.groups)).unwrap();
        self.term = self.term.next();
        let mut next = Coordinator::new(&self.groups, self.term, self.expiry, self.now);
        next.set_quota(u64::MAX);
        self.unrest.note_new_coordinator(self.now);
        next.follow(&self.unrest);
        let tickets = std::mem::replace(&mut self.coordinator, next).unanswered();
        let refuse = |ticket| GroupEffect::Reply(ticket, refused(GroupRefusal::Unavailable));
        self.perform(tickets.into_iter().map(refuse).collect());
    }

    fn perform(&mut self, effects: Vec<GroupEffect>) {
        for effect in effects {
            match effect {
                GroupEffect::Reply(ticket, reply) => {
                    assert_eq!(self.replies.insert(ticket, reply), None, "answered twice");
                }
                GroupEffect::Propose(id, change) => self.log.push_back((id, change)),
                GroupEffect::Assign(job) => assert_eq!(self.job.replace(job), None, "two jobs"),
            }
        }
        while !self.is_slow && !self.log.is_empty() {
            self.decide(true);
        }
        if !self.is_slow {
            self.finish_the_job();
        }
    }

    #[track_caller]
    pub fn joined(&self, ticket: Ticket) -> Joined {
        match self.replies.get(&ticket) {
            Some(GroupReply::Joined(joined)) => joined.clone(),
            other => panic!("not joined: {other:?}"),
        }
    }

    /// Makes a stable group of these. Each is assigned its own member id.
    pub fn settle<const N: usize>(&mut self, joins: [Join; N]) -> [Caller; N] {
        let tickets = joins.clone().map(|join| self.send(GroupRequest::Join(join)));
        self.wait(LULL);
        std::array::from_fn(|i| {
            let joined = self.joined(tickets[i]);
            self.send(sync(&joined));
            Caller { instance: joins[i].instance.clone(), ..caller(&joined) }
        })
    }

    pub fn heartbeat(&mut self, caller: &Caller) -> GroupReply {
        self.ask(GroupRequest::Heartbeat(Heartbeat { group: GROUP.into(), caller: caller.clone() }))
    }

    pub fn describe(&mut self) -> Description {
        match self.ask(GroupRequest::Describe { group: GROUP.into() }) {
            GroupReply::Described(description) => description,
            other => panic!("not described: {other:?}"),
        }
    }

    pub fn committed(&self, partition: PartitionId) -> Option<u64> {
        self.groups.committed(GROUP, partition).map(|committed| committed.offset.0)
    }
}

pub fn offering(assignors: &[&str], topic: &str) -> Vec<Protocol> {
    let subscription = [&[0, 0, 0, 0, 0, 1, 0, topic.len() as u8], topic.as_bytes()].concat();
    let metadata = Bytes::from(subscription);
    assignors
        .iter()
        .map(|&name| Protocol { name: name.into(), metadata: metadata.clone() })
        .collect()
}

pub fn newcomer() -> Join {
    Join {
        group: GROUP.into(),
        client_id: "app".into(),
        session_timeout: SESSION,
        rebalance_timeout: REBALANCE,
        protocol_type: "consumer".into(),
        protocols: offering(&["range"], "scans"),
        ..Join::default()
    }
}

pub fn instance(name: &str) -> Join {
    Join { instance: Some(name.into()), member_id_required: true, ..newcomer() }
}

pub fn again(caller: &Caller) -> Join {
    Join { member: Some(caller.member.clone()), instance: caller.instance.clone(), ..newcomer() }
}

pub fn caller(joined: &Joined) -> Caller {
    Caller { member: joined.member.clone(), instance: None, generation: joined.generation }
}

pub fn sync(joined: &Joined) -> GroupRequest {
    let assignments = joined.members.iter().map(|m| (m.member.clone(), m.member.clone().into()));
    GroupRequest::Sync(SyncGroup {
        group: GROUP.into(),
        caller: caller(joined),
        assignments: assignments.collect(),
        ..SyncGroup::default()
    })
}

pub fn assigned(member: &str) -> GroupReply {
    let assignment = member.to_owned().into();
    GroupReply::Synced(Synced {
        protocol_type: "consumer".into(),
        protocol: "range".into(),
        assignment,
    })
}

pub fn leave(caller: &Caller) -> GroupRequest {
    let members = vec![Leaver { member: Some(caller.member.clone()), instance: None }];
    GroupRequest::Leave(Leave { group: GROUP.into(), members })
}

pub fn at(offset: u64) -> Committed {
    Committed { offset: Offset(offset), ..Committed::default() }
}

pub fn commit(caller: Option<&Caller>, offsets: &[(PartitionId, u64)]) -> GroupRequest {
    let offsets = offsets.iter().map(|&(partition, offset)| (partition, at(offset))).collect();
    GroupRequest::Commit(Commit {
        group: GROUP.into(),
        caller: caller.cloned(),
        offsets,
        ..Commit::default()
    })
}

pub fn accepted() -> GroupReply {
    GroupReply::Each(vec![Ok(())])
}

pub fn refused(refusal: GroupRefusal) -> GroupReply {
    GroupReply::Refused(refusal)
}
