//! A node with its log and a bucket, turned by hand. It runs no maintenance: a test archives if it
//! needs to.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use weir_bucket::{Faults, MemoryBucket};
use weir_catalog::{ArchiveSegmentNumber, BrokerInfo, Catalog, Command, Founding, Rejection};
use weir_group::{Commit, Committed, GroupReply, GroupRequest};
use weir_jobs::{AdmittedJob, BucketJobs, run_blocking};
use weir_log::{Change, Space};
use weir_node::*;
use weir_types::*;
use weir_wal::{Log, LogConfig, MemoryDisk};

pub const ME: BrokerId = BrokerId(0);
pub const CAPACITY: u64 = 1 << 20;
const MEMORY: ShardMemory = ShardMemory(64 << 20);
pub const SHARD: ShardId = ShardId(0);
pub const SCANS: PartitionId = PartitionId::new(TopicId(0), 0);

pub struct Broker {
    pub disk: MemoryDisk,
    pub log: Log,
    pub node: Lockstep<Ticket>,
    bucket_jobs: BucketJobs,
    pub now: Moment,
    pub view: Option<Arc<View>>,
    pub written: Vec<(LogId, Change)>,
    pub sent: Vec<(BrokerId, PeerMessage)>,
    replies: BTreeMap<Ticket, Reply>,
    pub has_a_clock: bool,
    /// No upload ends, and no read of the log.
    pub jobs_hang: bool,
    /// The results of decoding shards' checkpoints wait here.
    pub held_decodings: Option<Vec<Envelope>>,
    /// A shard's log gives back one entry in a turn.
    pub reads_slowly: bool,
    /// The claim of a clean stop gets no answer, but the test's.
    pub claims_hang: bool,
    /// It goes to the bucket in place of every checkpoint.
    pub checkpoint_to_upload: Option<bytes::Bytes>,
    /// A flush ends so long after it began, whatever its size.
    pub flushes_take: Duration,
    flushing: VecDeque<(Moment, Envelope)>,
    /// No flush ends from the first that writes to this log.
    pub flushes_hang_at: Option<LogId>,
    /// The catalog commits nothing: the node's flushes end only once they are taken from here.
    pub held_catalog_flushes: Option<Vec<Envelope>>,
    /// Without one, each job finds an empty bucket.
    pub bucket: Option<Arc<MemoryBucket>>,
    has_archived: bool,
    /// Its bucket passes the check, though it lacks the archive that its catalog knows of.
    pub trusts_its_bucket: bool,
    /// What the node is told in place of the log's own word.
    pub pretended_space: Option<Space>,
    /// While this is `Some`, the bucket is down, and uploads wait here.
    pub held_uploads: Option<VecDeque<(Address, AdmittedJob)>>,
    /// Its uploads are never held.
    pub spared: Option<Address>,
}

pub fn open(disk: &MemoryDisk, boot_id: BootId) -> (Log, BTreeMap<LogId, weir_log::Recovered>) {
    open_with(ME, CAPACITY, disk, boot_id)
}

fn open_with(
    me: BrokerId,
    capacity: u64,
    disk: &MemoryDisk,
    boot_id: BootId,
) -> (Log, BTreeMap<LogId, weir_log::Recovered>) {
    Log::open(
        Arc::new(disk.clone()),
        LogConfig {
            broker: me,
            capacity,
            boot_id,
            knows: ClusterVersion::NEWEST,
            memory: weir_wal::LogMemory::default(),
        },
    )
    .unwrap()
}

pub fn founding() -> Vec<(LogId, Change)> {
    first_changes(ME, &founded_catalog())
}

fn founded_catalog() -> Catalog {
    Catalog::found(Founding {
        cluster: ClusterId(1),
        brokers: 1,
        shards: 1,
        replicas: 1,
        version: ClusterVersion::NEWEST,
    })
}

pub fn founded_disk() -> MemoryDisk {
    let disk = MemoryDisk::new(1);
    open(&disk, BootId(1)).0.write(&founding()).unwrap();
    disk
}

pub fn creation(name: &str, partitions: u32) -> Request {
    let (name, settings) = (name.into(), Vec::new());
    Request::Catalog(Command::CreateTopic { name, partitions, settings, validate_only: false })
}

impl Broker {
    pub async fn found() -> Self {
        Self::found_with(CAPACITY).await
    }

    /// A single broker whose catalog knows another, as cluster version 4 could leave it. `then` follows
    /// the other's registration.
    pub async fn found_beside(other: BrokerId, then: &[Command]) -> Self {
        use weir_types::format::Format;
        let register = |broker| Command::Register { broker, info: BrokerInfo::default() };
        let mut catalog = founded_catalog();
        catalog.apply(register(ME)).unwrap();
        let mut stored = catalog.to_proto();
        stored.generation_broker_count = 2;
        let mut catalog = Catalog::from_proto(stored).unwrap();
        catalog.apply(register(other)).unwrap();
        let mut stored = catalog.to_proto();
        stored.generation_broker_count = 1;
        // No drain of so small a cluster is accepted any more.
        let (drains, then): (Vec<_>, Vec<_>) =
            then.iter().partition(|it| matches!(it, Command::Drain(_)));
        for drain in drains {
            let Command::Drain(broker) = drain else { unreachable!() };
            stored.roles.as_mut().unwrap().draining.push(broker.to_proto());
        }
        let mut catalog = Catalog::from_proto(stored).unwrap();
        for command in then {
            catalog.apply(command.clone()).unwrap();
        }
        let disk = MemoryDisk::new(1);
        open(&disk, BootId(1)).0.write(&first_changes(ME, &catalog)).unwrap();
        let mut broker = Self::start(disk, BootId(2)).await;
        broker.create("scans", 1).await;
        broker
    }

    pub async fn found_with(capacity: u64) -> Self {
        Self::found_within(capacity, MEMORY).await
    }

    pub async fn found_within(capacity: u64, memory: ShardMemory) -> Self {
        let disk = MemoryDisk::new(1);
        open_with(ME, capacity, &disk, BootId(1)).0.write(&founding()).unwrap();
        let mut broker =
            Self::configured(ME, capacity, memory, ClusterVersion::NEWEST, disk, BootId(2));
        broker.run().await;
        broker.create("scans", 1).await;
        broker
    }

    pub async fn start(disk: MemoryDisk, boot_id: BootId) -> Self {
        let mut broker = Self::new(disk, boot_id);
        broker.run().await;
        broker
    }

    /// For one that was founded with that capacity.
    pub async fn restart_with(self, capacity: u64, boot_id: BootId) -> Self {
        let mut broker = Self::new_with(capacity, self.disk, boot_id);
        broker.run().await;
        broker
    }

    /// Likewise, but it has not run yet.
    pub fn new_with(capacity: u64, disk: MemoryDisk, boot_id: BootId) -> Self {
        Self::configured(ME, capacity, MEMORY, ClusterVersion::NEWEST, disk, boot_id)
    }

    /// It has not run yet.
    pub fn new(disk: MemoryDisk, boot_id: BootId) -> Self {
        Self::knowing(ClusterVersion::NEWEST, disk, boot_id)
    }

    /// Likewise, of a build that knows no later cluster version.
    pub fn knowing(knows: ClusterVersion, disk: MemoryDisk, boot_id: BootId) -> Self {
        Self::configured(ME, CAPACITY, MEMORY, knows, disk, boot_id)
    }

    /// Another broker, on an empty disk.
    pub fn newcomer(me: BrokerId) -> Self {
        let (disk, boot_id) = (MemoryDisk::new(2), BootId(100));
        Self::configured(me, CAPACITY, MEMORY, ClusterVersion::NEWEST, disk, boot_id)
    }

    fn configured(
        me: BrokerId,
        capacity: u64,
        memory: ShardMemory,
        knows: ClusterVersion,
        disk: MemoryDisk,
        boot_id: BootId,
    ) -> Self {
        let (log, recovered) = open_with(me, capacity, &disk, boot_id);
        let config = NodeConfig {
            me,
            info: BrokerInfo { knows, log_capacity: capacity, ..BrokerInfo::default() },
            boot_id,
            log_capacity: capacity,
            memory,
            seal: SealRules { size: 1 << 20, interval: Duration::from_secs(1) },
            timing: Timing::default(),
            tolerated_delay: Duration::from_millis(25),
            plan: weir_node::PlanRules::default(),
            group_expiry: ExpiryRules::default(),
            undelete_window: Duration::from_secs(86_400),
            entry_pace: Duration::ZERO,
            max_producers: None,
            retry_window: weir_node::RETRY_WINDOW,
            scrub_rate: 0,
            compresses_log: None,
        };
        Self {
            disk,
            log,
            node: Lockstep::new(Moment::START, config, recovered),
            bucket_jobs: BucketJobs::default(),
            now: Moment::START,
            view: None,
            written: Vec::new(),
            sent: Vec::new(),
            replies: BTreeMap::new(),
            has_a_clock: false,
            jobs_hang: false,
            held_decodings: None,
            reads_slowly: false,
            claims_hang: false,
            checkpoint_to_upload: None,
            flushes_take: Duration::ZERO,
            flushing: VecDeque::new(),
            flushes_hang_at: None,
            held_catalog_flushes: None,
            bucket: None,
            has_archived: false,
            trusts_its_bucket: false,
            pretended_space: None,
            held_uploads: None,
            spared: None,
        }
    }

    /// For long enough that every request is answered, and every range recorded.
    pub async fn run(&mut self) {
        for _ in 0..500 {
            self.turn().await;
        }
    }

    fn wall(&self) -> Timestamp {
        Timestamp(1 << 40) + (self.now - Moment::START)
    }

    pub async fn turn(&mut self) {
        self.now = self.now + Duration::from_millis(10);
        if self.has_a_clock {
            self.node.set_wall(self.now, self.wall());
        }
        let round = self.node.round(self.now);
        self.view = self.node.view.clone();
        self.replies.extend(round.replies);
        self.sent.extend(round.messages);
        if !round.changes.is_empty() {
            self.log.write(&round.changes).unwrap();
            self.written.extend(round.changes);
        }
        if (self.now - Moment::START).as_millis().is_multiple_of(250) {
            self.log.look_at_disk().unwrap();
        }
        while self.log.tidy().unwrap() {}
        self.node.post(self.now, Event::Space(self.pretended_space.unwrap_or(self.log.space())));
        if self.flushes_hang_at.is_none_or(|at| self.written.iter().all(|it| it.0 != at)) {
            self.flushing.extend(round.flushed.into_iter().map(|it| (self.now, it)));
            while let Some((_, flushed)) =
                self.flushing.pop_front_if(|(began, _)| self.now - *began >= self.flushes_take)
            {
                match (&flushed, &mut self.held_catalog_flushes) {
                    (Envelope::Node(_), Some(held)) => held.push(flushed),
                    _ => self.node.post(self.now, flushed),
                }
            }
        }
        if self.jobs_hang {
            return;
        }
        for (owner, mut job) in round.blocking_jobs {
            if let job::BlockingJob::Entries { log: LogId::Shard(..), from, through, .. } = &mut job
                && self.reads_slowly
            {
                *through = *from;
            }
            let decodes = matches!(job, job::BlockingJob::DecodeCheckpoint { .. });
            let done = owner.done(run_blocking(job, &self.log.reader()));
            match self.held_decodings.as_mut().filter(|_| decodes) {
                Some(held) => held.push(done),
                None => self.node.post(self.now, done),
            }
        }
        for (owner, mut job) in round.bucket_jobs {
            if self.claims_hang && matches!(job, job::BucketJob::ClaimCleanStop { .. }) {
                continue;
            }
            if let (job::BucketJob::Upload { contents, .. }, Some(other)) =
                (&mut job, &self.checkpoint_to_upload)
            {
                contents.checkpoint = other.clone();
            }
            let is_download = matches!(
                job,
                job::BucketJob::DownloadCheckpoint { .. } | job::BucketJob::DownloadSeed { .. }
            );
            if let job::BucketJob::Check(job::CheckJob::Own(catalog, _)) = &mut job
                && self.trusts_its_bucket
            {
                *catalog = founded_catalog().into();
            }
            let Some(job) = self.bucket_jobs.admit(job) else { continue };
            if let Some(bucket) = self.bucket.as_ref().filter(|_| is_download) {
                bucket.set_faults(Faults::default());
                self.node.post(self.now, owner.done(job.run(&**bucket, Timestamp(0)).await));
                continue;
            }
            match &mut self.held_uploads {
                Some(held) if job.is_upload() && self.spared != Some(owner) => {
                    held.push_back((owner, job));
                }
                _ => self.upload(owner, job).await,
            }
        }
    }

    async fn upload(&mut self, owner: Address, job: AdmittedJob) {
        // An archive that is only pretended must not be looked for.
        let denied = self.has_archived && !self.trusts_its_bucket && !job.is_upload();
        let bucket = self.bucket.clone().unwrap_or_else(|| Arc::new(MemoryBucket::new(1)));
        bucket.set_faults(Faults { denied, ..Faults::default() });
        let wall = if self.has_a_clock { self.wall() } else { Timestamp(0) };
        self.node.post(self.now, owner.done(job.run(&*bucket, wall).await));
    }

    /// The oldest that is held.
    pub async fn finish_an_upload(&mut self) {
        let (owner, job) =
            self.held_uploads.as_mut().and_then(VecDeque::pop_front).expect("one is held");
        self.upload(owner, job).await;
        self.run().await;
    }

    /// Likewise, into this bucket. False if none is held.
    pub async fn run_an_upload_into(&mut self, bucket: &dyn weir_bucket::Bucket) -> bool {
        let held = self.held_uploads.as_mut().and_then(VecDeque::pop_front);
        let Some((owner, job)) = held else { return false };
        self.node.post(self.now, owner.done(job.run(bucket, Timestamp(0)).await));
        self.run().await;
        true
    }

    pub fn release_the_catalog(&mut self) {
        for flushed in self.held_catalog_flushes.take().expect("it is held") {
            self.node.post(self.now, flushed);
        }
    }

    pub fn pause_for(&mut self, time: Duration) {
        self.now = self.now + time;
    }

    pub async fn revive(&mut self, log: LogId) {
        self.node.post(self.now, Event::Revive(log));
        self.run().await;
    }

    /// The bucket comes back, and so slowly that each range is archived before the next is recorded.
    pub async fn seal_one_by_one(&mut self) {
        while self.held_uploads.as_ref().is_some_and(|held| !held.is_empty()) {
            self.finish_an_upload().await;
            self.archive().await;
        }
    }

    /// Like `run`, with maintenance that archives at once.
    pub async fn run_and_archive(&mut self) {
        self.has_archived = true;
        let mut segment = ArchiveSegmentNumber(0);
        for _ in 0..100 {
            let through = self.view.as_ref().unwrap().catalog.version();
            self.tell(Request::Catalog(Command::Archived { segment, through }));
            for _ in 0..10 {
                self.turn().await;
            }
            let reply = self.replies.remove(&Ticket(1));
            if let Some(Reply::Catalog(Ok(Err(Rejection::WrongSegment { next })))) = reply {
                segment = next;
            }
        }
    }

    pub async fn archive(&mut self) {
        self.has_archived = true;
        let through = self.view.as_ref().unwrap().catalog.version();
        let archived = |segment| Request::Catalog(Command::Archived { segment, through });
        let reply = self.ask(archived(ArchiveSegmentNumber(0))).await;
        if let Reply::Catalog(Ok(Err(Rejection::WrongSegment { next }))) = reply {
            self.ask(archived(next)).await;
        }
    }

    /// What it would tell a peer now.
    pub async fn heartbeat(mut self) -> PeerMessage {
        self.notify(Event::PeerUp(BrokerId(1)));
        self.run().await;
        let mut sent = self.sent.into_iter().map(|(_, message)| message);
        sent.rfind(|it| format!("{it:?}").contains("body: Heartbeat(")).expect("it sends some")
    }

    pub fn hear(&mut self, from: BrokerId, message: PeerMessage) {
        self.node.post(self.now, Envelope::message(from, message));
    }

    pub fn release_decodings(&mut self) {
        self.held_decodings
            .take()
            .into_iter()
            .flatten()
            .for_each(|it| self.node.post(self.now, it));
    }

    pub fn notify(&mut self, event: Event) {
        self.node.post(self.now, event);
    }

    /// Nobody waits for the reply.
    pub fn tell(&mut self, request: Request) {
        self.node.ask(self.now, request, Ticket(1));
    }

    /// Its client hangs up after one turn.
    pub async fn give_up(&mut self, request: Request) {
        let key = self.node.ask(self.now, request, Ticket(1));
        self.turn().await;
        self.node.abandon(self.now, key);
    }

    /// To the last request that nobody waited for.
    pub fn unheard_reply(&mut self) -> Option<Reply> {
        self.replies.remove(&Ticket(1))
    }

    pub async fn turns_to_answer(&mut self, request: Request) -> usize {
        self.node.ask(self.now, request, Ticket(0));
        let mut turns = 0;
        while self.replies.remove(&Ticket(0)).is_none() {
            self.turn().await;
            turns += 1;
        }
        turns
    }

    pub async fn ask(&mut self, request: Request) -> Reply {
        self.node.ask(self.now, request, Ticket(0));
        self.run().await;
        self.replies.remove(&Ticket(0)).expect("every request is answered")
    }

    /// Runs only until it is answered, and a few turns more.
    pub async fn ask_briefly(&mut self, request: Request) -> Reply {
        self.node.ask(self.now, request, Ticket(0));
        for _ in 0..500 {
            let reply = self.replies.remove(&Ticket(0));
            for _ in 0..if reply.is_some() { 30 } else { 1 } {
                self.turn().await;
            }
            if let Some(reply) = reply {
                return reply;
            }
        }
        panic!("every request is answered")
    }

    pub async fn create(&mut self, name: &str, partitions: u32) {
        assert!(matches!(self.ask(creation(name, partitions)).await, Reply::Catalog(Ok(Ok(_)))));
    }

    /// Whether an outsider's commit is stored. Each partition has so many bytes of metadata.
    pub async fn commit(&mut self, partitions: &[PartitionId], metadata: usize) -> bool {
        let committed = Committed { metadata: "m".repeat(metadata), ..Committed::default() };
        let offsets = partitions.iter().map(|&id| (id, committed.clone())).collect();
        let commit =
            GroupRequest::Commit(Commit { group: "readers".into(), offsets, ..Commit::default() });
        let reply = self.ask(Request::Group(SHARD, commit.into())).await;
        matches!(reply, Reply::Group(Ok(GroupReply::Each(each))) if each.iter().all(Result::is_ok))
    }

    pub async fn produce(&mut self) -> Result<Offset, Refusal> {
        self.send(BatchBuilder::default().record(Timestamp(1), b"scan").build()).await
    }

    pub async fn produce_as(&mut self, id: u64, epoch: i16, first: i32) -> Result<Offset, Refusal> {
        let sequence = Sequence { producer: ProducerId(id), epoch, first };
        self.send(BatchBuilder::default().sequence(sequence).record(Timestamp(1), b"").build())
            .await
    }

    pub async fn send(&mut self, batch: Batch) -> Result<Offset, Refusal> {
        match self.ask(Request::Produce(vec![(SCANS, batch)])).await {
            Reply::Produced(results) => results[0].map(|appended| appended.base),
            other => panic!("{other:?}"),
        }
    }
}
