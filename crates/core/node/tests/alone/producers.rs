//! How many producers a shard remembers.

use std::ops::Range;
use std::time::Duration;

use weir_catalog::Command;
use weir_node::{Refusal, Reply, Request};
use weir_types::*;

use crate::broker::*;

/// Each writes its first batch.
async fn arrive(broker: &mut Broker, producers: Range<u64>) {
    arrive_at(broker, producers.map(|id| (id, SCANS))).await;
}

async fn arrive_at(broker: &mut Broker, pairs: impl Iterator<Item = (u64, PartitionId)>) {
    let first_batch = |(id, partition)| {
        let sequence = Sequence { producer: ProducerId(id), epoch: 0, first: 0 };
        (partition, BatchBuilder::default().sequence(sequence).record(Timestamp(1), b"").build())
    };
    let reply = broker.ask(Request::Produce(pairs.map(first_batch).collect())).await;
    assert!(matches!(reply, Reply::Produced(results) if results.iter().all(Result::is_ok)));
}

fn first_batches(user: &str, producers: Range<u64>) -> Request {
    let first_batch = |id| {
        let sequence = Sequence { producer: ProducerId(id), epoch: 0, first: 0 };
        let batch = BatchBuilder::default().sequence(sequence).record(Timestamp(1), b"").build();
        (SCANS, batch.sent_by(UserKey::of(user.as_bytes())))
    };
    Request::Produce(producers.map(first_batch).collect())
}

/// Returns how many of them had their first batch acknowledged.
async fn admitted(broker: &mut Broker, user: &str, producers: Range<u64>) -> usize {
    let reply = broker.ask(first_batches(user, producers)).await;
    let Reply::Produced(results) = reply else { panic!("{reply:?}") };
    assert!(results.iter().all(|it| matches!(it, Ok(_) | Err(Refusal::TooManyProducers))));
    results.iter().flatten().count()
}

/// So small a log has the smallest table, of 16,384 rows. One user has taken all that it may.
async fn flooded() -> Broker {
    let mut broker = Broker::found_with(8 * CAPACITY).await;
    broker.jobs_hang = true;
    assert!((12_000..12_600).contains(&admitted(&mut broker, "flood", 0..20_000).await));
    broker
}

async fn pass(broker: &mut Broker, seconds: u64) {
    for _ in 0..seconds * 100 {
        broker.turn().await;
    }
}

#[tokio::test]
async fn a_retry_is_stored_once_however_many_producers_came_since_its_batch() {
    let mut broker = flooded().await;
    for minute in 1..=9 {
        pass(&mut broker, 50).await;
        assert_eq!(admitted(&mut broker, "flood", minute << 20..(minute << 20) + 5_000).await, 0);
        assert_eq!(broker.produce_as(0, 0, 0).await, Ok(Offset(0)), "after {minute} minutes");
    }
    pass(&mut broker, 90).await;
    assert_eq!(admitted(&mut broker, "flood", 20_000..30_000).await, 10_000, "rows leave by age");
}

#[tokio::test]
async fn a_full_table_holds_up_only_the_new_producers_of_the_user_who_filled_it() {
    let mut broker = flooded().await;
    let held = broker.turns_to_answer(first_batches("flood", 30_000..30_001)).await;
    assert!((300..320).contains(&held), "it is held for three seconds, not for {held} turns");
    let again = broker.turns_to_answer(first_batches("flood", 30_000..30_001)).await;
    assert!((10..30).contains(&again), "its retry stops its connection only briefly: {again}");
    broker.tell(first_batches("flood", 30_000..40_000));
    assert!(broker.turns_to_answer(first_batches("vans", 50_000..51_000)).await < 10);
    assert_eq!(admitted(&mut broker, "vans", 50_000..51_000).await, 1_000);
    assert!(broker.produce_as(0, 0, 1).await.is_ok() && broker.produce().await.is_ok());
}

#[tokio::test(start_paused = true)]
async fn a_full_table_forgets_no_leaders_batches_and_its_heaviest_user_waits_before_it_outgrows_the_log()
 {
    let write = async |broker: &mut Broker, user: &str, producers: Range<u64>, first| {
        let batch = |id| {
            let sequence = Sequence { producer: ProducerId(id), epoch: 0, first };
            let batch =
                BatchBuilder::default().sequence(sequence).record(Timestamp(1), b"").build();
            (SCANS, batch.sent_by(UserKey::of(user.as_bytes())))
        };
        let reply = broker.ask(Request::Produce(producers.map(batch).collect())).await;
        let Reply::Produced(results) = reply else { panic!("{reply:?}") };
        results.into_iter().try_for_each(|it| it.map(drop))
    };
    let mut broker = Broker::found_with(8 * CAPACITY).await;
    let mut leaders = 0;
    while write(&mut broker, "flood", 0..12_000, leaders).await.is_ok() {
        assert_eq!(write(&mut broker, "vans", 20_000..20_010, leaders).await, Ok(()));
        leaders += 1;
        assert!(leaders < 16, "the table grows without a bound");
        broker = broker.restart_with(8 * CAPACITY, BootId(2 + leaders as u64)).await;
        assert_eq!(broker.produce_as(0, 0, 0).await, Ok(Offset(0)), "after {leaders} leaders");
    }
    assert!(leaders >= 10, "{leaders}");
    for first in [leaders, leaders + 1] {
        assert_eq!(
            write(&mut broker, "flood", 11_999..12_000, first).await,
            Err(Refusal::TooManyProducers)
        );
    }
    assert_eq!(write(&mut broker, "vans", 20_000..20_010, leaders).await, Ok(()));
    assert_eq!(broker.produce_as(11_999, 0, 0).await, Ok(Offset(11_999)));
    pass(&mut broker, 640).await;
    assert_eq!(admitted(&mut broker, "flood", 30_000..31_000).await, 1000);
    let _may_be_told_to_retry = write(&mut broker, "flood", 11_999..12_000, leaders).await;
    assert_eq!(write(&mut broker, "flood", 11_999..12_000, leaders).await, Ok(()));
}

/// A known issue, so it is expected to fail. Each leader makes every busy row larger.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "known producers wait")]
async fn known_producers_go_on_however_often_the_leader_changes() {
    let mut broker = Broker::found_with(8 * CAPACITY).await;
    assert_eq!(admitted(&mut broker, "flood", 0..12_000).await, 12_000);
    for first in 1..16 {
        broker = broker.restart_with(8 * CAPACITY, BootId(2 + first as u64)).await;
        assert_eq!(broker.produce_as(0, 0, 0).await, Ok(Offset(0)));
        let batch = |id| {
            let sequence = Sequence { producer: ProducerId(id), epoch: 0, first };
            let batch =
                BatchBuilder::default().sequence(sequence).record(Timestamp(1), b"").build();
            (SCANS, batch.sent_by(UserKey::of(b"flood")))
        };
        let reply = broker.ask(Request::Produce((0..12_000).map(batch).collect())).await;
        let Reply::Produced(results) = reply else { panic!("{reply:?}") };
        let waits = results.contains(&Err(Refusal::TooManyProducers));
        assert!(!waits, "known producers wait after {first} changes of leader");
    }
}

#[tokio::test]
async fn a_late_retry_is_known_while_there_is_room_and_an_idle_shard_writes_nothing_for_that() {
    let mut broker = Broker::found().await;
    broker.jobs_hang = true;
    arrive(&mut broker, 0..5_000).await;
    let written = broker.written.len();
    pass(&mut broker, 1200).await;
    assert!(broker.written[written..].iter().all(|(log, _)| *log == LogId::Catalog));
    arrive(&mut broker, 5_000..8_000).await;
    assert_eq!(broker.produce_as(0, 0, 0).await, Ok(Offset(0)));
}

#[tokio::test(start_paused = true)]
async fn small_ranges_do_not_each_write_a_large_table_to_the_disk() {
    let mut broker = Broker::found_with(8 * CAPACITY).await;
    arrive(&mut broker, 0..5_000).await;
    broker.run_and_archive().await;
    pass(&mut broker, 610).await;

    let before = broker.written.len();
    let truncations = |broker: &Broker| {
        let of_shard = broker.written[before..].iter().filter(|it| it.0 != LogId::Catalog);
        of_shard.filter(|it| matches!(it.1, weir_log::Change::Truncate(_))).count()
    };
    for id in 5_000..5_010 {
        arrive(&mut broker, id..id + 1).await;
        broker.run_and_archive().await;
    }
    assert_eq!(truncations(&broker), 0);
    pass(&mut broker, 600).await;
    assert_eq!(truncations(&broker), 1, "one drops them all in the end");
}

#[tokio::test]
async fn time_in_which_a_shard_takes_no_writes_ages_no_row() {
    let mut broker = flooded().await;
    let large = BatchBuilder::default().record(Timestamp(1), &sample::noise(1, 100_000)).build();
    while broker.send(large.clone()).await.is_ok() {}
    pass(&mut broker, 700).await;
    broker.now = broker.now + Duration::from_secs(3600);
    assert_eq!(broker.produce_as(0, 0, 0).await, Ok(Offset(0)));
}

#[tokio::test(start_paused = true)]
async fn on_a_short_disk_a_hand_over_of_many_producers_gets_into_the_catalogs_log() {
    let (disk, target) = (founded_disk(), ShardId(1));
    disk.set_size(CAPACITY / 2);
    let mut broker = Broker::start(disk, BootId(2)).await;
    broker.create("scans", 1).await;
    broker.ask(Request::Catalog(Command::AddShards { total: 2, among: [ME].into() })).await;
    for hundred in 0..15 {
        broker.run_and_archive().await;
        arrive(&mut broker, hundred * 100..(hundred + 1) * 100).await;
    }
    broker.ask(Request::Catalog(Command::Move { partitions: vec![SCANS], to: target })).await;
    broker.run_and_archive().await;
    assert_eq!(broker.view.as_ref().unwrap().catalog.shard_of(SCANS), Some(target));
    assert_eq!(broker.produce_as(0, 0, 1).await, Ok(Offset(1500)));
}

/// Moves the partition with so many producers, and returns the shard on which it then takes a record.
async fn move_with(producers: u64, shards: u16, disk_size: u64) -> ShardId {
    let (disk, to) = (founded_disk(), ShardId(1));
    disk.set_size(disk_size);
    let mut broker = Broker::start(disk, BootId(2)).await;
    broker.create("scans", 1).await;
    broker.ask(Request::Catalog(Command::AddShards { total: shards, among: [ME].into() })).await;
    // Beyond half of the table, they must all come within the retry window.
    let at_once = if producers > 8192 { 400 } else { 100 };
    for first in (0..producers).step_by(at_once as usize) {
        broker.run_and_archive().await;
        arrive(&mut broker, first..first + at_once).await;
    }
    broker.ask(Request::Catalog(Command::Move { partitions: vec![SCANS], to })).await;
    broker.run_and_archive().await;
    broker.run_and_archive().await;
    assert_eq!(broker.produce_as(0, 0, 0).await, Ok(Offset(0)), "a retry is still a duplicate");
    assert_eq!(broker.produce_as(0, 0, 1).await, Ok(Offset(producers)));
    broker.view.unwrap().catalog.shard_of(SCANS).unwrap()
}

#[tokio::test(start_paused = true)]
async fn a_move_whose_hand_over_the_catalog_has_no_room_for_is_called_off() {
    assert_eq!(move_with(8000, 2, CAPACITY * 4).await, ShardId(1), "these fit, in parts");
    assert_eq!(move_with(12_000, 2, CAPACITY * 4).await, SHARD);
}

#[tokio::test(start_paused = true)]
async fn a_move_whose_producers_the_target_has_no_room_for_is_called_off() {
    assert_eq!(move_with(2000, 24, CAPACITY * 4).await, SHARD, "its share is small");
    assert_eq!(move_with(6000, 2, CAPACITY / 2).await, SHARD, "its disk is short");
}

#[tokio::test(start_paused = true)]
async fn a_partition_outlasts_a_target_whose_disk_fills_just_after_the_hand_over() {
    // Whether they still fit turns on one segment of the log, so any one number may get by.
    for hundreds in [60, 62, 65, 70] {
        fill_the_disk_after_a_hand_over_of(hundreds, 2).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_partition_outlasts_a_target_whose_whole_share_shrinks_below_its_producers() {
    fill_the_disk_after_a_hand_over_of(58, 4).await;
}

async fn fill_the_disk_after_a_hand_over_of(hundreds: u64, shards: u16) {
    let (disk, to) = (founded_disk(), ShardId(1));
    disk.set_size(CAPACITY * 4);
    let mut broker = Broker::start(disk.clone(), BootId(2)).await;
    broker.create("scans", 1).await;
    broker.ask(Request::Catalog(Command::AddShards { total: shards, among: [ME].into() })).await;
    for hundred in 0..hundreds {
        broker.run_and_archive().await;
        arrive(&mut broker, hundred * 100..(hundred + 1) * 100).await;
    }
    broker.run_and_archive().await;
    broker.ask(Request::Catalog(Command::Move { partitions: vec![SCANS], to })).await;
    let catalog = |broker: &Broker| broker.view.as_ref().unwrap().catalog.clone();
    while let catalog = catalog(&broker)
        && catalog.shard_of(SCANS) != Some(to)
    {
        assert!(!catalog.moves().is_empty(), "the move was called off");
        let (segment, through) = (catalog.archive_end().next_segment, catalog.version());
        broker.tell(Request::Catalog(Command::Archived { segment, through }));
        for _ in 0..10 {
            broker.turn().await;
        }
    }
    disk.set_size(CAPACITY / 4);
    for _ in 0..20 {
        broker.run().await;
    }
    broker.run_and_archive().await;
    broker.run_and_archive().await;
    let while_short = broker.produce_as(0, 0, 1).await;

    disk.set_size(CAPACITY * 4);
    for _ in 0..5 {
        broker.run_and_archive().await;
    }
    assert_eq!(broker.produce_as(0, 0, 1).await, Ok(Offset(hundreds * 100)), "room ends it");
    assert!(while_short.is_ok(), "the partition is down: {while_short:?}");
}

/// `SCANS` has 12,000 of the 16,384 rows of its shard. Returns a partition that has so many of the other shard's.
async fn two_tables(rows_of_the_other: u64) -> (Broker, PartitionId) {
    let mut broker = Broker::found_with(16 * CAPACITY).await;
    broker.ask(Request::Catalog(Command::AddShards { total: 2, among: [ME].into() })).await;
    broker.run_and_archive().await;
    broker.create("routes", 1).await;
    let catalog = broker.view.as_ref().unwrap().catalog.clone();
    let routes = PartitionId::new(catalog.topic("routes").unwrap().id, 0);
    broker.ask(Request::Catalog(Command::Move { partitions: vec![routes], to: ShardId(1) })).await;
    broker.run_and_archive().await;
    arrive(&mut broker, 0..12_000).await;
    arrive_at(&mut broker, (0..rows_of_the_other).map(|id| (id, routes))).await;
    broker.run_and_archive().await;
    (broker, routes)
}

#[tokio::test(start_paused = true)]
async fn a_table_that_a_move_has_overfilled_still_admits_a_user_who_has_few_rows() {
    let (mut broker, _) = two_tables(9_000).await;
    broker.ask(Request::Catalog(Command::Move { partitions: vec![SCANS], to: ShardId(1) })).await;
    broker.run_and_archive().await;
    broker.run_and_archive().await;
    assert_eq!(broker.view.as_ref().unwrap().catalog.shard_of(SCANS), Some(ShardId(1)));
    assert_eq!(admitted(&mut broker, "vans", 50_000..50_200).await, 200);

    let mut all = 200;
    for user in 1..=40 {
        all +=
            admitted(&mut broker, &format!("flood {user}"), user << 20..(user << 20) + 500).await;
    }
    assert!((1_900..=2_100).contains(&all), "together they get the last eighth: {all}");
}

#[tokio::test(start_paused = true)]
async fn a_table_that_small_users_have_overfilled_admits_smaller_ones_within_a_bound() {
    // A smaller log then shrinks the table to 16,384 rows.
    let mut broker = Broker::found_with(64 * CAPACITY).await;
    let rows_of = |user: u64, count| user << 20..(user << 20) + count;
    for user in 0..100 {
        broker.turns_to_answer(first_batches(&format!("team {user}"), rows_of(user, 200))).await;
    }
    let mut all = 0;
    for leader in 1..4 {
        broker = broker.restart_with(8 * CAPACITY, BootId(2 + leader)).await;
        assert_eq!(admitted(&mut broker, "team 0", 200..210).await, 0);
        assert_eq!(admitted(&mut broker, "vans", 500..550).await, 50);
        for user in leader * 100..leader * 100 + 25 {
            all += admitted(&mut broker, &format!("flood {user}"), rows_of(user, 300)).await;
        }
    }
    assert!(all < 16_384 / 16, "{all}");
}

/// A known issue, so it is expected to fail. Users share the counters of their rows.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "a newcomer waits")]
async fn a_table_that_thousands_of_small_users_have_overfilled_admits_every_newcomer() {
    // A smaller log then shrinks the table to 16,384 rows.
    let mut broker = Broker::found_with(64 * CAPACITY).await;
    for user in 0..3_000 {
        let batches = first_batches(&format!("team {user}"), user * 8..user * 8 + 8);
        broker.turns_to_answer(batches).await;
    }
    broker = broker.restart_with(8 * CAPACITY, BootId(3)).await;
    for id in 50_000..50_020 {
        let taken = admitted(&mut broker, &format!("newcomer {id}"), id..id + 1).await;
        assert_eq!(taken, 1, "a newcomer waits: {id}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_move_that_the_targets_table_cannot_hold_is_refused_before_its_partition_pauses() {
    let (mut broker, _) = two_tables(11_000).await;
    let (to, view) = (ShardId(1), broker.view.clone().unwrap());
    let refusal = weir_node::moves::check_reported(&view, SCANS, to).unwrap_err().to_string();
    assert!(
        refusal.starts_with("it has 12000 producers, and the table of shard 1 has room for 5384")
    );

    // A partition is frozen only after an upload.
    broker.held_uploads = Some(Default::default());
    broker.ask(Request::Catalog(Command::Move { partitions: vec![SCANS], to })).await;
    broker.run_and_archive().await;
    let catalog = broker.view.as_ref().unwrap().catalog.clone();
    assert!(catalog.moves().is_empty() && catalog.shard_of(SCANS) == Some(SHARD));
    assert_eq!(broker.produce_as(0, 0, 1).await, Ok(Offset(12_000)));
}

#[tokio::test(start_paused = true)]
async fn a_large_checkpoint_is_decoded_by_a_job_and_what_follows_it_is_applied_in_order() {
    let mut broker = Broker::found().await;
    for hundred in 0..20 {
        arrive(&mut broker, hundred * 100..(hundred + 1) * 100).await;
        broker.run_and_archive().await;
    }
    pass(&mut broker, 610).await;
    arrive(&mut broker, 2_000..2_010).await;

    let disk = broker.disk.clone();
    drop(broker);
    let mut broker = Broker::new(disk, BootId(3));
    (broker.held_decodings, broker.trusts_its_bucket) = (Some(Vec::new()), true);
    broker.run().await;
    assert_eq!(broker.held_decodings.as_ref().unwrap().len(), 1);
    assert!(broker.produce_as(0, 0, 0).await.is_err(), "it judges no batch without its producers");
    broker.release_decodings();
    broker.run().await;
    assert_eq!(broker.produce_as(0, 0, 0).await, Ok(Offset(0)));
    assert_eq!(broker.produce_as(2_005, 0, 0).await, Ok(Offset(2_005)));
    assert_eq!(broker.produce_as(0, 0, 1).await, Ok(Offset(2_010)));
}
