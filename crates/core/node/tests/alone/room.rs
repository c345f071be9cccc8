//! Whatever fills a log, there is room for the entries that empty it (I11).

use std::collections::VecDeque;
use std::time::Duration;

use weir_access::{Gate, Mechanism, Requester, Secret};
use weir_catalog::{Catalog, Command, Founding};
use weir_group::{Commit, Committed, GroupRequest};
use weir_log::Space;
use weir_node::*;
use weir_types::sample::noise;
use weir_types::*;

use crate::broker::*;

const WIDE: TopicId = TopicId(1);

const VERSIONS: [ClusterVersion; 2] = [ClusterVersion::OLDEST, ClusterVersion::NEWEST];

/// The bucket is down, and a whole assignment takes between 5% and 6% of the shard's quota.
async fn with_large_assignments_and_no_bucket(version: ClusterVersion) -> Broker {
    let disk = weir_wal::MemoryDisk::new(1);
    let founding = Founding { cluster: ClusterId(1), brokers: 1, shards: 1, replicas: 1, version };
    open(&disk, BootId(1)).0.write(&first_changes(ME, &Catalog::found(founding))).unwrap();
    let mut broker = Broker::start(disk, BootId(2)).await;
    broker.create("scans", 1).await;
    broker.create("wide", 10_000).await;
    broker.held_uploads = Some(VecDeque::new());
    broker
}

fn batch_of(value: &[u8]) -> Batch {
    BatchBuilder::default().record(Timestamp(1), value).build()
}

pub fn batch(size: usize) -> Batch {
    batch_of(&noise(1, size))
}

pub async fn fill_with(broker: &mut Broker, large: Batch) {
    for batch in [large, batch(2000)] {
        while broker.send(batch.clone()).await.is_ok() {}
    }
}

async fn assert_that_it_drains(mut broker: Broker) {
    broker.seal_one_by_one().await;
    let sent = broker.send(batch(300_000)).await;
    assert!(sent.is_ok(), "{sent:?}");
}

#[tokio::test(start_paused = true)]
async fn topics_that_are_created_while_the_bucket_is_down_do_not_fill_the_log_for_good() {
    let mut broker = Broker::found().await;
    broker.create("wide", 10_000).await;
    broker.held_uploads = Some(VecDeque::new());
    for topic in 0..20 {
        broker.create(&format!("small-{topic}"), 1).await;
    }
    assert!(broker.commit(&[PartitionId::new(WIDE + 20, 0)], 0).await, "small ones filled it");
    fill_with(&mut broker, batch(50_000)).await;
    broker.create("more", 4000).await;
    let newest = [PartitionId::new(WIDE + 21, 0)];
    assert!(!broker.commit(&newest, 0).await, "it would be ahead of its topic's assignment");
    assert_that_it_drains(broker).await;
}

#[tokio::test(start_paused = true)]
async fn assignments_that_free_less_than_they_take_do_not_fill_the_log_for_good() {
    // The smaller entries leave just room for the first checkpoint, which is not the largest.
    let batches = [batch(50_000), batch(3000), batch_of(&[0; 50_000])];
    for (large, version) in batches.iter().flat_map(|it| VERSIONS.map(|at| (it.clone(), at))) {
        let mut broker = with_large_assignments_and_no_bucket(version).await;
        // Each new leader cuts a small range.
        for boot_id in 3..8 {
            broker.produce().await.unwrap();
            broker = Broker::new(broker.disk, BootId(boot_id));
            broker.held_uploads = Some(VecDeque::new());
            broker.run().await;
        }
        fill_with(&mut broker, large).await;
        assert_that_it_drains(broker).await;
    }
}

#[tokio::test(start_paused = true)]
async fn one_large_commit_does_not_fill_the_log_for_good() {
    for version in VERSIONS {
        let mut broker = with_large_assignments_and_no_bucket(version).await;
        fill_with(&mut broker, batch(50_000)).await;
        let partitions: Vec<_> = (0..12).map(|index| PartitionId::new(WIDE, index)).collect();
        broker.commit(&partitions, 4000).await;
        assert!(broker.commit(&partitions[..1], 0).await, "a small one still has room");
        assert_that_it_drains(broker).await;
    }
}

#[tokio::test(start_paused = true)]
async fn an_assignment_that_does_not_fit_in_the_log_stops_nothing_else() {
    let mut broker = Broker::found().await;
    for topic in 0..16 {
        broker.create(&format!("wide-{topic}"), 10_000).await;
    }
    assert!(
        !broker.commit(&[PartitionId::new(WIDE + 15, 0)], 0).await,
        "its assignment has fitted"
    );
    assert_eq!(broker.produce().await, Ok(Offset(0)));
}

#[tokio::test(start_paused = true)]
async fn a_batch_that_could_never_fit_in_the_log_is_refused_for_good_and_holds_up_no_other() {
    let mut broker = Broker::found().await;
    let batches = [700_000, 590_000].map(|size| (SCANS, batch(size)));
    let Reply::Produced(results) = broker.ask(Request::Produce(batches.into())).await else {
        panic!("a produce got another kind of reply")
    };
    assert!(matches!(results[..], [Err(Refusal::TooLarge), Ok(_)]), "{results:?}");
}

/// Each segment that is removed or made costs the log's thread a sync or two, while producers wait.
#[tokio::test(start_paused = true)]
async fn an_idle_broker_on_a_short_disk_neither_gives_up_segments_nor_makes_them_again() {
    let disk = founded_disk();
    disk.set_size(CAPACITY);
    let mut broker = Broker::start(disk, BootId(2)).await;
    assert!(broker.log.space().short_at.is_some());
    let settled = broker.log.space();
    for _ in 0..1000 {
        broker.turn().await;
        assert_eq!(broker.log.space(), settled);
    }
}

#[tokio::test(start_paused = true)]
async fn no_partition_is_added_while_checkpoints_crowd_the_log() {
    let mut broker = Broker::found().await;
    let space = broker.log.space();
    let grow = Command::GrowTopic { name: "scans".into(), partitions: 2, validate_only: false };
    let Request::Catalog(create) = creation("more", 1) else { unreachable!() };
    for command in [create, grow] {
        broker.pretended_space = Some(Space { checkpoints: CAPACITY / 3, ..space });
        broker.run().await;
        let reply = broker.ask(Request::Catalog(command.clone())).await;
        assert!(matches!(reply, Reply::Catalog(Err(Refusal::LogFull))), "{reply:?}");
        let troubles = &broker.view.as_ref().unwrap().brokers[&ME].troubles;
        assert!(troubles.iter().any(|it| it.starts_with("disk: checkpoints take")), "{troubles:?}");
        assert!(broker.produce().await.is_ok());

        broker.pretended_space = None;
        broker.run().await;
        assert!(matches!(broker.ask(Request::Catalog(command)).await, Reply::Catalog(Ok(Ok(_)))));
    }
}

#[tokio::test(start_paused = true)]
async fn users_changes_that_wait_for_the_archive_do_not_keep_it_from_catching_up() {
    let mut broker = Broker::found().await;
    let alter = |number: usize| Command::AlterTopic {
        name: "scans".into(),
        changes: vec![("flush.ms".into(), Some(format!("{number:3900}")))],
        replace: false,
        validate_only: false,
    };
    for number in 0..10 {
        broker.ask(Request::Catalog(alter(number))).await;
    }
    let (catalog, gate) = (
        broker.view.as_ref().unwrap().catalog.clone(),
        Gate::new(Secret::new(&"s".repeat(32)).unwrap(), None, &[]),
    );
    // A user has 32 on their way at most.
    for user in (0..1024).map(|number| format!("accomplice-{}", number / 32)) {
        let (principal, _) = gate.claim(catalog.access(), &user, &Mechanism::ALL);
        let by = Requester { principal, host: [127, 0, 0, 1].into() };
        let change = catalog.requested_by(Some(by), alter(0), catalog.version());
        broker.tell(Request::Change(change, Duration::from_secs(25)));
    }
    broker.archive().await;
    let left = broker.view.unwrap().catalog.unarchived_bytes();
    assert!(left < 3900, "{left} bytes still wait for the archive");
}

#[tokio::test(start_paused = true)]
async fn a_move_into_a_log_that_is_filling_ends_though_the_shard_is_idle_once_it_has_drained() {
    let (mut broker, source) = (Broker::found().await, ShardId(1));
    broker.ask(Request::Catalog(Command::AddShards { total: 2, among: [ME].into() })).await;
    broker.create("routes", 1).await;
    broker.run_and_archive().await;
    let routes = PartitionId::new(TopicId(1), 0);
    let move_to = |to| Request::Catalog(Command::Move { partitions: vec![routes], to });
    broker.ask(move_to(source)).await;
    broker.run_and_archive().await;
    let catalog = |broker: &Broker| broker.view.as_ref().unwrap().catalog.clone();
    assert_eq!(catalog(&broker).shard_of(routes), Some(source));

    (broker.held_uploads, broker.spared) = (Some(VecDeque::new()), Some(Address::Shard(source)));
    // Each is cut at once, so nothing is left for a later cut.
    while broker.send(batch(40_000)).await.is_ok() {}
    broker.ask(move_to(SHARD)).await;
    broker.run_and_archive().await;
    assert_eq!(catalog(&broker).shard_of(routes), Some(SHARD));
    assert!(!catalog(&broker).moves().is_empty(), "its producers are in no sealed checkpoint");

    broker.seal_one_by_one().await;
    broker.run_and_archive().await;
    assert!(catalog(&broker).moves().is_empty());
}

#[tokio::test(start_paused = true)]
async fn a_batch_that_waits_for_room_goes_when_its_client_does_and_no_other() {
    let mut broker = Broker::found().await;
    broker.held_uploads = Some(VecDeque::new());
    fill_with(&mut broker, batch(50_000)).await;
    let produce = |count| Request::Produce(vec![(SCANS, batch(50_000)); count]);
    broker.tell(produce(1));
    broker.give_up(produce(2)).await;
    broker.turn().await;
    let Some(Reply::Produced(withdrawn)) = broker.unheard_reply() else { panic!("they wait on") };
    assert_eq!(withdrawn, [Err(Refusal::QueueFull); 2]);
    broker.run().await;
    let Some(Reply::Produced(other)) = broker.unheard_reply() else { panic!("it was withdrawn") };
    assert_eq!(other, [Err(Refusal::LogFull)]);
}

#[tokio::test(start_paused = true)]
async fn a_log_that_stays_full_keeps_no_batch_of_a_pipelining_producer_waiting() {
    let mut broker = Broker::found().await;
    broker.held_uploads = Some(VecDeque::new());
    fill_with(&mut broker, batch(50_000)).await;
    let sequence = Sequence { producer: ProducerId(7), epoch: 0, first: 0 };
    let batch = BatchBuilder::default().sequence(sequence).record(Timestamp(1), &noise(1, 50_000));
    broker.tell(Request::Produce(vec![(SCANS, batch.build())]));
    broker.turn().await;
    broker.turn().await;
    let Some(Reply::Produced(results)) = broker.unheard_reply() else { panic!("it waits") };
    assert_eq!(results, [Err(Refusal::LogFull)]);
}

#[tokio::test(start_paused = true)]
async fn a_flood_of_commits_leaves_producers_their_room_for_seconds() {
    let mut broker = Broker::found_with(16 << 20).await;
    broker.held_uploads = Some(VecDeque::new());
    let fullness = |broker: &Broker| {
        broker.view.as_ref().unwrap().logs[&LogId::Shard(SHARD, Incarnation(0))].fullness
    };
    while fullness(&broker) < 0.75 {
        broker.send(batch(400_000)).await.unwrap();
    }
    let until = broker.now + Duration::from_secs(5);
    while broker.now < until {
        for letter in ["a", "b"] {
            let committed = Committed { metadata: letter.repeat(4000), ..Committed::default() };
            let commit = Commit {
                group: "readers".into(),
                offsets: vec![(SCANS, committed)],
                ..Commit::default()
            };
            broker.tell(Request::Group(SHARD, GroupRequest::Commit(commit).into()));
        }
        broker.turn().await;
    }
    assert!((0.8..0.87).contains(&fullness(&broker)), "{}", fullness(&broker));
}

#[tokio::test(start_paused = true)]
async fn a_backlog_that_has_used_its_part_of_the_memory_stops_records_as_a_full_log_does() {
    // Each batch fills a range.
    let mut broker = Broker::found_within(CAPACITY, ShardMemory(1024)).await;
    broker.held_uploads = Some(VecDeque::new());
    let mut ranges = 0;
    while broker.produce().await.is_ok() {
        ranges += 1;
        assert!(ranges < 500, "nothing bounds the backlog's memory");
    }
    assert!(ranges > 100, "only {ranges} ranges");
    assert_eq!(broker.produce().await, Err(Refusal::LogFull));
    assert!(broker.commit(&[SCANS], 0).await, "consumers go on");
    let troubles = broker.view.as_ref().unwrap().brokers[&ME].troubles.concat();
    assert!(
        troubles.contains("the part of `memory` that indexes its log is 88% full"),
        "{troubles}"
    );
    assert_that_it_drains(broker).await;
}
