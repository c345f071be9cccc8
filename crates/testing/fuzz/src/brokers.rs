//! Real nodes on perfect disks and a perfect network, for hostile input to be fed to.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use weir_catalog::{Catalog, Command, Founding};
use weir_jobs::run_blocking;
use weir_node::*;
use weir_types::*;
use weir_wal::{Log, LogConfig, MemoryDisk};

const CAPACITY: u64 = 8 << 20;
pub const SCANS: PartitionId = PartitionId::new(TopicId(0), 0);

pub struct Brokers {
    pub now: Moment,
    brokers: Vec<(Lockstep<Ticket>, Log)>,
    /// Broker 0's.
    pub view: Option<Arc<View>>,
    /// Each message's sender, receiver and bytes.
    pub said: Vec<(usize, usize, Vec<u8>)>,
    /// From now on nothing is written or delivered: lies can make replicas disagree.
    pub is_sealed_off: bool,
    replies: BTreeMap<Ticket, Reply>,
    ticket: Ticket,
}

impl Brokers {
    /// With one shard, and the topic `scans`.
    pub fn found(count: u16, seed: u64) -> Self {
        let founding = Founding {
            cluster: ClusterId(1),
            brokers: count,
            shards: 1,
            replicas: count as u8,
            version: ClusterVersion::NEWEST,
        };
        let start = |me| start(BrokerId(me), BootId(seed << 8 | u64::from(me)), Some(founding));
        let mut brokers = Self {
            now: Moment::START,
            brokers: (0..count).map(start).collect(),
            view: None,
            said: Vec::new(),
            is_sealed_off: false,
            replies: BTreeMap::new(),
            ticket: Ticket(0),
        };
        brokers.connect();
        brokers.run(200);
        let (name, settings) = ("scans".into(), Vec::new());
        let create = Command::CreateTopic { name, partitions: 2, settings, validate_only: false };
        brokers.ask(Request::Catalog(create)).expect("the cluster has started");
        brokers.run(10);
        brokers
    }

    pub fn wipe(&mut self, at: usize, boot_id: BootId) {
        self.brokers[at] = start(BrokerId(at as u16), boot_id, None);
        self.connect();
        // A request is routed by a view, and the first turn brings one.
        self.poll(at);
    }

    /// Of broker 0. `None` if it takes more than a moment.
    pub fn ask(&mut self, request: Request) -> Option<Reply> {
        self.ticket = self.ticket.next();
        self.brokers[0].0.ask(self.now, request, self.ticket);
        (0..12).find_map(|_| {
            self.run(1);
            self.replies.remove(&self.ticket)
        })
    }

    /// Nobody waits for the reply.
    pub fn tell(&mut self, at: usize, request: Request) {
        self.ticket = self.ticket.next();
        self.brokers[at].0.ask(self.now, request, self.ticket);
    }

    pub fn handle(&mut self, at: usize, event: impl Into<Envelope>) {
        self.brokers[at].0.post(self.now, event);
    }

    pub fn run(&mut self, turns: u64) {
        for _ in 0..turns {
            (0..self.brokers.len()).for_each(|at| self.poll(at));
        }
    }

    pub fn poll(&mut self, at: usize) {
        self.now = self.now + Duration::from_millis(3);
        let (node, log) = &mut self.brokers[at];
        let round = node.round(self.now);
        self.view = node.view.clone().filter(|_| at == 0).or(self.view.take());
        self.replies.extend(round.replies);
        if !self.is_sealed_off && !round.changes.is_empty() {
            log.write(&round.changes).expect("the disk is perfect");
        }
        node.post(self.now, Event::Space(log.space()));
        round.flushed.into_iter().for_each(|flushed| node.post(self.now, flushed));
        for (owner, job) in round.blocking_jobs {
            node.post(self.now, owner.done(run_blocking(job, &log.reader())));
        }
        for (to, message) in round.messages {
            let mut parts = Vec::new();
            message.clone().encode(&mut parts);
            self.said.push((at, to.0.into(), parts.concat()));
            if !self.is_sealed_off {
                self.handle(to.0.into(), Envelope::message(BrokerId(at as u16), message));
            }
        }
    }

    fn connect(&mut self) {
        for at in 0..self.brokers.len() {
            for peer in (0..self.brokers.len()).filter(|&peer| peer != at) {
                self.handle(at, Event::PeerUp(BrokerId(peer as u16)));
            }
        }
    }
}

fn start(me: BrokerId, boot_id: BootId, founding: Option<Founding>) -> (Lockstep<Ticket>, Log) {
    let (disk, config) = (
        MemoryDisk::new(0),
        LogConfig {
            broker: me,
            capacity: CAPACITY,
            boot_id,
            knows: ClusterVersion::NEWEST,
            memory: weir_wal::LogMemory::default(),
        },
    );
    let open = || Log::open(Arc::new(disk.clone()), config).expect("the disk is perfect");
    if let Some(founding) = founding.filter(|_| me == BrokerId(0)) {
        open().0.write(&first_changes(me, &Catalog::found(founding))).expect("the disk is perfect");
    }
    let (log, recovered) = open();
    let config = NodeConfig {
        me,
        info: Default::default(),
        boot_id,
        log_capacity: CAPACITY,
        seal: SealRules { size: 1 << 20, interval: Duration::from_secs(1) },
        timing: Timing::default(),
        tolerated_delay: Duration::from_millis(25),
        plan: PlanRules::default(),
        group_expiry: weir_node::ExpiryRules::default(),
        undelete_window: Duration::from_secs(86_400),
        entry_pace: Duration::ZERO,
        max_producers: Some(100),
        retry_window: weir_node::RETRY_WINDOW,
        memory: weir_node::ShardMemory(1 << 20),
        scrub_rate: 0,
        compresses_log: None,
    };
    (Lockstep::new(Moment::START, config, recovered), log)
}
