//! A cluster of one broker, for what needs no second one to go wrong.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use weir_catalog::{Catalog, Command, Founding};
use weir_log::{Change, Log, LogConfig, MemoryDisk};
use weir_node::*;
use weir_records::*;
use weir_tier::MemoryBucket;

const ME: BrokerId = BrokerId(0);
const CAPACITY: u64 = 1 << 20;
const SHARD: ShardId = ShardId(0);
const SCANS: PartitionId = PartitionId::new(TopicId(0), 0);

struct Broker {
    disk: MemoryDisk,
    log: Log,
    node: Node,
    now: Moment,
    view: Option<Arc<View>>,
    written: Vec<(LogId, Change)>,
    replies: BTreeMap<Ticket, Reply>,
    /// No upload ends, and no read of the log.
    jobs_hang: bool,
}

fn open(disk: &MemoryDisk, life: Life) -> (Log, BTreeMap<LogId, weir_log::Recovered>) {
    Log::open(Arc::new(disk.clone()), LogConfig { broker: ME, capacity: CAPACITY, life }).unwrap()
}

fn founded_disk() -> MemoryDisk {
    let founding = Founding { cluster: ClusterId(1), brokers: 1, shards: 1, replicas: 1 };
    let disk = MemoryDisk::new(1);
    open(&disk, Life(1)).0.write(&first_changes(ME, &Catalog::found(founding))).unwrap();
    disk
}

impl Broker {
    async fn found() -> Self {
        let mut broker = Self::start(founded_disk(), Life(2)).await;
        broker.create("scans", 1).await;
        broker
    }

    async fn start(disk: MemoryDisk, life: Life) -> Self {
        let (log, recovered) = open(&disk, life);
        let config = NodeConfig {
            me: ME,
            info: Default::default(),
            life,
            log_capacity: CAPACITY,
            seal: SealRules { size: 1 << 20, interval: Duration::from_secs(1) },
            timing: Timing::default(),
            plan: weir_node::PlanRules::default(),
            entry_pace: Duration::ZERO,
            fetch_pace: Duration::ZERO,
        };
        let (now, written, replies) = (Moment::START, Vec::new(), BTreeMap::new());
        let node = Node::new(now, config, recovered);
        let mut broker =
            Self { disk, log, node, now, view: None, written, replies, jobs_hang: false };
        broker.run().await;
        broker
    }

    /// For long enough that every request is answered, and every range recorded.
    async fn run(&mut self) {
        for _ in 0..500 {
            self.now = self.now + Duration::from_millis(10);
            let outbox = std::mem::take(self.node.poll(self.now));
            self.view = outbox.view.or(self.view.take());
            self.replies.extend(outbox.replies);
            if let Some(flush) = outbox.flush {
                self.log.write(&flush.changes).unwrap();
                self.written.extend(flush.changes);
                self.node.handle(self.now, Event::Flushed(flush.id));
            }
            if self.jobs_hang {
                continue;
            }
            for job in outbox.blocking_jobs {
                self.node.handle(self.now, Event::Done(job.run(&self.log.reader())));
            }
            for job in outbox.bucket_jobs {
                self.node.handle(self.now, Event::Done(job.run(&MemoryBucket::new(1)).await));
            }
        }
    }

    async fn ask(&mut self, request: Request) -> Reply {
        self.node.handle(self.now, Event::Request(Ticket(0), request));
        self.run().await;
        self.replies.remove(&Ticket(0)).expect("every request is answered")
    }

    async fn create(&mut self, name: &str, partitions: u32) {
        let (name, settings) = (name.into(), Vec::new());
        let create = Command::CreateTopic { name, partitions, settings, validate_only: false };
        assert!(matches!(self.ask(Request::Catalog(create)).await, Reply::Catalog(Ok(Ok(_)))));
    }

    async fn produce(&mut self) -> Result<Offset, Refusal> {
        self.send(BatchBuilder::default().record(Timestamp(1), b"scan").build()).await
    }

    async fn produce_as(&mut self, id: u64, epoch: i16, first: i32) -> Result<Offset, Refusal> {
        let sequence = Sequence { producer: ProducerId(id), epoch, first };
        self.send(BatchBuilder::default().sequence(sequence).record(Timestamp(1), b"").build())
            .await
    }

    async fn send(&mut self, batch: Batch) -> Result<Offset, Refusal> {
        match self.ask(Request::Produce(vec![(SCANS, batch)])).await {
            Reply::Produced(results) => results[0].map(|appended| appended.base),
            other => panic!("{other:?}"),
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_shard_whose_every_log_ends_before_its_recorded_history_stops() {
    let mut broker = Broker::found().await;
    let old_log = broker.written.iter().filter(|(log, _)| *log != LogId::Catalog);
    let old_log: Vec<_> = old_log.cloned().collect();
    assert_eq!(broker.produce().await, Ok(Offset(0)));
    assert_eq!(broker.produce().await, Ok(Offset(1)));
    assert!(broker.view.as_ref().unwrap().catalog.recorded_end(SHARD) > LogIndex(0));

    broker.log.write(&old_log).unwrap();
    let mut broker = Broker::start(broker.disk, Life(3)).await;
    assert_eq!(broker.produce().await, Err(Refusal::NoMajority));
    let bounds = broker.ask(Request::Lookup(vec![(SCANS, Lookup::Bounds)])).await;
    assert!(matches!(&bounds, Reply::Found(found) if found[0].is_err()), "{bounds:?}");
    assert!(broker.view.unwrap().brokers[&ME].troubles.concat().contains("revive"));
}

#[tokio::test(start_paused = true)]
async fn a_fresh_seed_does_not_pass_for_a_log_that_was_lost() {
    let written = Broker::found().await.written;
    let catalog: Vec<_> = written.into_iter().filter(|(log, _)| *log == LogId::Catalog).collect();
    // The hint of what is committed may be lost, and the catalog then shows the seed as unclaimed.
    for hint in (1..10).map(LogIndex) {
        let disk = founded_disk();
        let is_hint = |(_, change): &(LogId, Change)| matches!(change, Change::Commit(_));
        let entries = catalog.iter().filter(|change| !is_hint(change)).cloned();
        let changes = Vec::from_iter(entries.chain([(LogId::Catalog, Change::Commit(hint))]));
        open(&disk, Life(3)).0.write(&changes).unwrap();
        let mut broker = Broker::start(disk, Life(4)).await;
        assert!(broker.produce().await.is_err(), "with the catalog committed to {hint}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_range_that_is_being_uploaded_is_served_without_reading_the_log() {
    let mut broker = Broker::found().await;
    broker.jobs_hang = true;
    assert_eq!(broker.produce().await, Ok(Offset(0)));
    broker.run().await;

    let partitions = vec![FetchPartition { partition: SCANS, offset: Offset(0), max_bytes: 1000 }];
    let max_wait = Duration::ZERO;
    let fetch = Fetch { partitions, min_bytes: 1, max_bytes: 1000, max_wait, keeps_up: false };
    let Reply::Fetched(fetched) = broker.ask(Request::Fetch(fetch)).await else { panic!() };
    let records = &fetched[0].as_ref().unwrap().records;
    assert!(matches!(records, Records::Tail(slices) if !slices.is_empty()), "{records:?}");
}

#[tokio::test(start_paused = true)]
async fn a_brief_that_does_not_fit_in_the_log_stops_nothing_else() {
    let mut broker = Broker::found().await;
    for topic in 0..8 {
        broker.create(&format!("wide-{topic}"), 10_000).await;
    }
    assert_eq!(broker.produce().await, Ok(Offset(0)));
}

#[tokio::test(start_paused = true)]
async fn a_batch_that_could_never_fit_in_the_log_is_refused_for_good_and_holds_up_no_other() {
    let mut broker = Broker::found().await;
    let batch = |size| BatchBuilder::default().record(Timestamp(1), &vec![0; size]).build();
    let batches = [700_000, 590_000].map(|size| (SCANS, batch(size)));
    let Reply::Produced(results) = broker.ask(Request::Produce(batches.into())).await else {
        panic!("a produce got another kind of reply")
    };
    assert!(matches!(results[..], [Err(Refusal::TooLarge), Ok(_)]), "{results:?}");
}

#[tokio::test(start_paused = true)]
async fn a_batch_that_overtakes_one_sent_to_the_old_leader_is_asked_to_retry() {
    let mut broker = Broker::found().await;
    assert_eq!(broker.produce_as(7, 0, 0).await, Ok(Offset(0)));
    assert_eq!(broker.produce_as(7, 0, 2).await, Err(Refusal::OutOfOrder));

    let mut broker = Broker::start(broker.disk, Life(3)).await;
    assert_eq!(broker.produce_as(7, 0, 2).await, Err(Refusal::Overtaking));
    assert_eq!(broker.produce_as(7, 0, 1).await, Ok(Offset(1)));
    assert_eq!(broker.produce_as(7, 0, 2).await, Ok(Offset(2)));
}

#[tokio::test(start_paused = true)]
async fn so_is_one_that_overtakes_the_first_of_its_producer_or_epoch_but_only_once() {
    let mut broker = Broker::found().await;
    assert_eq!(broker.produce_as(7, 0, 0).await, Ok(Offset(0)));
    assert_eq!(broker.produce_as(8, 0, 1).await, Err(Refusal::OutOfOrder));

    let mut broker = Broker::start(broker.disk, Life(3)).await;
    for (producer, epoch) in [(8, 0), (7, 1)] {
        assert_eq!(broker.produce_as(producer, epoch, 1).await, Err(Refusal::Overtaking));
        assert_eq!(broker.produce_as(producer, epoch, 1).await, Err(Refusal::OutOfOrder));
        assert!(broker.produce_as(producer, epoch, 0).await.is_ok());
        assert!(broker.produce_as(producer, epoch, 1).await.is_ok());
    }
}

#[tokio::test(start_paused = true)]
async fn a_gap_is_excused_only_among_the_batches_that_may_have_been_in_flight() {
    let mut broker = Broker::found().await;
    for (producer, first) in (0..=5).flat_map(|producer| (0..5).map(move |n| (producer, n))) {
        broker.produce_as(producer, 0, first).await.unwrap();
    }

    let mut broker = Broker::start(broker.disk, Life(3)).await;
    for written in 0..=5 {
        let producer = written as u64;
        for first in 5..5 + written {
            broker.produce_as(producer, 0, first).await.unwrap();
        }
        let at_first = if written < 5 { Refusal::Overtaking } else { Refusal::OutOfOrder };
        assert_eq!(broker.produce_as(producer, 0, 6 + written).await, Err(at_first));
        assert_eq!(broker.produce_as(producer, 0, 6 + written).await, Err(Refusal::OutOfOrder));
    }
}
