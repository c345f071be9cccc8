//! Times the longest step that groups take on their shard's thread, at the largest sizes allowed.
//!
//!     cargo run --release -p weir-group --example longest_steps

use std::collections::{BTreeMap, VecDeque};
use std::time::{Duration, Instant};

use weir_group::*;
use weir_types::format::{decode, encode};
use weir_types::{CatalogVersion, Moment, PartitionId, Term, Ticket, TopicId};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const RUNS: usize = 5;

/// Each is named by its number.
struct Topics {
    count: u32,
    partitions: u32,
    are_deleted: bool,
}

/// A coordinator and its log, with a stopwatch.
struct Shard {
    groups: Groups,
    topics: Topics,
    coordinator: Coordinator,
    now: Moment,
    effects: VecDeque<GroupEffect>,
    replies: BTreeMap<Ticket, GroupReply>,
    tickets: u64,
    longest: Duration,
    longest_job: Duration,
    results: Vec<(String, Duration)>,
}

fn main() {
    let stories: [fn() -> Shard; 9] = [
        || offsets(1, 200_000),
        || offsets(260, 4000),
        || offsets(29_000, 20),
        || classic(1, 4096, 2),
        || classic(1, 512, 16),
        || classic(800, 40, 1),
        || consumers(4096, 20, 10_000),
        || consumers(700, 40, 5000),
        || consumers(1, 10_000, 20),
    ];
    println!("the longest step, in ms: the best, the median and the worst of {RUNS} runs");
    for story in stories {
        let runs = Vec::from_iter((0..RUNS).map(|_| story().results));
        for (row, (what, _)) in runs[0].iter().enumerate() {
            let mut times = Vec::from_iter(runs.iter().map(|run| run[row].1.as_secs_f64() * 1e3));
            times.sort_by(f64::total_cmp);
            println!("{:7.2} {:7.2} {:7.2}  {what}", times[0], times[RUNS / 2], times[RUNS - 1]);
        }
        println!();
    }
}

fn offsets(groups: u32, each: u32) -> Shard {
    let mut shard = Shard::new(100, 10_000);
    let commit = |group: u32, indexes: std::ops::Range<u32>| {
        let id = |it| PartitionId::new(TopicId(it / 10_000), it % 10_000);
        let offsets = indexes.map(|it| (id(it), Committed::default())).collect();
        GroupRequest::Commit(Commit { group: group.to_string(), offsets, ..Commit::default() })
    };
    for (group, first) in (0..groups).flat_map(|it| (0..each).step_by(4000).map(move |at| (it, at)))
    {
        shard.ask(commit(group, first..each.min(first + 4000)));
    }
    shard.note(format!("{groups} groups commit {each} offsets each"));
    let checkpoint = shard.timed(|it| it.groups.clone());
    shard.note("a cut");
    shard.ask(commit(0, 0..1));
    shard.note("the first commit after it");
    drop(checkpoint);
    shard.wait(Duration::from_secs(40));
    shard.note("a search for offsets that have expired");
    shard.coordinator.set_version(weir_types::ClusterVersion::NEWEST);
    shard.ask(GroupRequest::Delete { group: "0".into(), once: None });
    shard.note("one group is deleted");
    shard.ask(GroupRequest::Undelete { group: "0".into(), id: DeletionId(1) });
    shard.note("it is brought back");
    shard.groups.set_topics_aside(|topic| topic == TopicId(0));
    shard.timed(|it| it.groups.undelete_topic(TopicId(0)));
    shard.note("a topic that they all read is brought back");
    shard.groups.apply(&GroupChange::KeepDeletedTopics);
    shard.topics.are_deleted = true;
    shard.timed(|it| it.groups.retain_topics(|_| false));
    shard.wait(Duration::from_secs(40));
    assert_eq!(shard.groups.weight(), 0);
    shard.note("their topics are deleted");
    shard
}

fn classic(groups: usize, members: usize, protocols: usize) -> Shard {
    let mut shard = Shard::new(1, 1);
    let metadata = vec![0; 520 / protocols - 30];
    let protocol = |it: usize| Protocol { name: it.to_string(), metadata: metadata.clone().into() };
    let mut leaves = Vec::new();
    for group in (0..groups).map(|it| it.to_string()) {
        let join = |member| Join {
            group: group.clone(),
            member,
            session_timeout: Duration::from_secs(1800),
            rebalance_timeout: Duration::from_secs(1800),
            protocol_type: "consumer".into(),
            protocols: (0..protocols).map(protocol).collect(),
            ..Join::default()
        };
        // The others gather while the first keeps them waiting.
        let GroupReply::Joined(first) = shard.ask(GroupRequest::Join(join(None))) else { panic!() };
        (1..members).for_each(|_| _ = shard.send(GroupRequest::Join(join(None))));
        let again = GroupRequest::Join(join(Some(first.member)));
        let GroupReply::Joined(Joined { member, generation, members: all, .. }) = shard.ask(again)
        else {
            panic!("the leader was not let in")
        };
        assert_eq!(all.len(), members);
        let assignments = all.iter().map(|it| (it.member.clone(), vec![0; 80].into())).collect();
        let caller = Caller { member, instance: None, generation };
        let sync = SyncGroup { group: group.clone(), caller, assignments, ..SyncGroup::default() };
        assert!(matches!(shard.ask(GroupRequest::Sync(sync)), GroupReply::Synced(_)));
        let members = all.into_iter().map(|it| Leaver { member: Some(it.member), instance: None });
        leaves.push(Leave { group, members: members.collect() });
    }
    shard
        .note(format!("{groups} classic groups of {members} with {protocols} protocols rebalance"));
    shard.inspect_and_fail_over();
    shard.ask(GroupRequest::Leave(leaves.swap_remove(0)));
    shard.note("all members of a group leave at once");
    shard.wait(Duration::from_secs(4000));
    shard.note("all sessions end");
    shard
}

fn consumers(members: usize, topics: u32, partitions: u32) -> Shard {
    let mut shard = Shard::new(topics, partitions);
    let name = |topic| format!("{topic:0width$}", width = if members == 1 { 249 } else { 4 });
    let member = |number: usize| {
        // So many can have only a few topics each.
        let own = (0..topics).filter(|it| members < 4096 || *it as usize % 4 == number % 4);
        ConsumerHeartbeat {
            group: "0".into(),
            member: number.to_string(),
            rebalance_timeout: Some(Duration::from_secs(1800)),
            topics: Some(own.map(name).collect()),
            ..ConsumerHeartbeat::default()
        }
    };
    let mut all = Vec::from_iter((0..members).map(member));
    // One member has all that it can when the others come.
    for present in [1; 4].into_iter().chain([members; 6]) {
        for heartbeat in &mut all[..present] {
            match shard.ask(GroupRequest::ConsumerHeartbeat(heartbeat.clone().into())) {
                GroupReply::Heartbeat(it) => {
                    (heartbeat.epoch, heartbeat.owned) = (it.epoch, it.assignment)
                }
                other => assert_eq!(other, GroupReply::Refused(GroupRefusal::Busy)),
            }
        }
        shard.wait(Duration::from_secs(1));
    }
    let owned = all.iter().flat_map(|it| &it.owned).map(PartitionSet::count).sum::<usize>();
    assert_eq!(owned as u32, topics * partitions);
    let weight = shard.groups.weight() >> 10;
    shard
        .note(format!("{members} consumers of {weight} KiB share {topics} topics of {partitions}"));
    shard.results.push(("their longest job, on another thread".into(), shard.longest_job));
    shard.inspect_and_fail_over();
    shard.wait(Duration::from_secs(4000));
    shard.note("all sessions end");
    shard
}

impl Shard {
    fn new(count: u32, partitions: u32) -> Self {
        let (groups, now) = (Groups::default(), Moment::START);
        let (effects, replies, tickets, longest, longest_job, results) = Default::default();
        let topics = Topics { count, partitions, are_deleted: false };
        let coordinator = coordinator(&groups, now);
        Self {
            groups,
            topics,
            coordinator,
            now,
            effects,
            replies,
            tickets,
            longest,
            longest_job,
            results,
        }
    }

    fn inspect_and_fail_over(&mut self) {
        self.ask(GroupRequest::Describe { group: "0".into() });
        self.ask(GroupRequest::List { after: None });
        let partitions =
            Vec::from_iter((0..4096).map(|it| (it.to_string(), PartitionId::default())));
        self.ask(GroupRequest::DeleteOffsets { group: "0".into(), partitions, once: None });
        self.note("tools describe, list, and delete offsets");
        self.timed(|it| it.coordinator.unanswered());
        self.coordinator = self.timed(|it| coordinator(&it.groups, it.now));
        self.wait(Duration::from_secs(5));
        self.note("a new coordinator takes over");
    }

    fn timed<T>(&mut self, step: impl FnOnce(&mut Self) -> T) -> T {
        let began = Instant::now();
        let result = step(self);
        self.longest = self.longest.max(began.elapsed());
        result
    }

    fn step(&mut self, step: impl FnOnce(&mut Self, &mut Vec<GroupEffect>)) {
        let mut effects = Vec::new();
        self.timed(|it| step(it, &mut effects));
        self.effects.extend(effects);
    }

    fn note(&mut self, what: impl Into<String>) {
        self.results.push((what.into(), std::mem::take(&mut self.longest)));
    }

    fn send(&mut self, request: GroupRequest) -> Ticket {
        self.tickets += 1;
        let ticket = Ticket(self.tickets);
        self.step(|it, out| {
            it.coordinator.request(it.now, &it.groups, &it.topics, ticket, request.into(), out)
        });
        self.wait(Duration::from_micros(10));
        ticket
    }

    fn ask(&mut self, request: GroupRequest) -> GroupReply {
        let ticket = self.send(request);
        while !self.replies.contains_key(&ticket) {
            self.wait(Duration::from_millis(1));
        }
        self.replies.remove(&ticket).expect("it has come")
    }

    fn wait(&mut self, time: Duration) {
        let end = self.now + time;
        loop {
            while let Some(effect) = self.effects.pop_front() {
                self.perform(effect);
            }
            if self.coordinator.next_wake() > end {
                return self.now = end;
            }
            self.now = self.now.max(self.coordinator.next_wake());
            self.step(|it, out| it.coordinator.poll(it.now, &it.groups, &it.topics, out));
        }
    }

    fn perform(&mut self, effect: GroupEffect) {
        match effect {
            GroupEffect::Reply(ticket, reply) => _ = self.replies.insert(ticket, reply),
            GroupEffect::Propose(id, change) => {
                let is_a_job = self.timed(|_| change.is_large());
                let entry =
                    if is_a_job { encode(&change) } else { self.timed(|_| encode(&{ change })) };
                self.step(|it, out| {
                    let outcome = it.groups.apply(&decode(&entry).expect("it was just encoded"));
                    it.coordinator.applied(it.now, id, Some(outcome), out);
                });
            }
            GroupEffect::Assign(job) => {
                let began = Instant::now();
                let targets = job.run(&self.topics);
                self.longest_job = self.longest_job.max(began.elapsed());
                self.now = self.now + Duration::from_millis(20);
                self.step(|it, out| it.coordinator.assigned(it.now, &{ targets }, out));
            }
        }
    }
}

fn coordinator(groups: &Groups, now: Moment) -> Coordinator {
    let rules = ExpiryRules { session_timeout: Duration::from_secs(1800), ..Default::default() };
    let mut coordinator = Coordinator::new(groups, Term(1), rules, now);
    coordinator.set_quota(u64::MAX);
    coordinator
}

impl KnownTopics for Topics {
    fn named(&self, name: &str) -> Option<TopicId> {
        name.parse().ok().map(TopicId)
    }

    fn partition_count(&self, _: TopicId) -> Option<u32> {
        Some(self.partitions)
    }

    fn topics_version(&self) -> CatalogVersion {
        CatalogVersion(1)
    }

    fn is_purged(&self, _: TopicId) -> bool {
        self.are_deleted
    }

    fn next_id(&self) -> TopicId {
        TopicId(self.count)
    }
}
