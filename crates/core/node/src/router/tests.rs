//! Plays the shards by hand.

use std::time::Duration;

use weir_catalog::{BrokerInfo, Command, Founding};
use weir_types::{BatchBuilder, BrokerId, ClusterId, ClusterVersion, Offset, Timestamp};

use super::*;
use crate::{Appended, FetchPace, FetchPartition, Fetched, Records};

const NOW: Moment = Moment::START;

struct Stage {
    router: Router<&'static str>,
    catalog: Catalog,
    /// Two on each shard, in turn.
    partitions: [PartitionId; 4],
}

impl Stage {
    fn new() -> Self {
        let (cluster, version) = (ClusterId(1), ClusterVersion::NEWEST);
        let mut catalog =
            Catalog::found(Founding { cluster, brokers: 1, shards: 2, replicas: 1, version });
        let (name, settings) = ("scans".into(), Vec::new());
        catalog
            .apply(Command::Register { broker: BrokerId(0), info: BrokerInfo::default() })
            .unwrap();
        catalog
            .apply(Command::CreateTopic { name, partitions: 4, settings, validate_only: false })
            .unwrap();
        let on = |shard| {
            let all = catalog.topic("scans").unwrap().partitions();
            Vec::from_iter(all.filter(|&it| catalog.shard_of(it) == Some(ShardId(shard))))
        };
        let partitions = [on(0)[0], on(1)[0], on(0)[1], on(1)[1]];
        Self { router: Router::new(RouterId(3)), catalog, partitions }
    }

    fn produce(&mut self, name: &'static str, places: &[usize]) {
        let batches = places.iter().map(|&place| (self.partitions[place], batch())).collect();
        self.router.route(NOW, &self.catalog, Request::Produce(batches), name);
    }

    /// Of the first two partitions.
    fn of_two(&self, min_bytes: usize, max_bytes: usize) -> Fetch {
        let wanted = |&partition| FetchPartition { partition, offset: Offset(0), max_bytes };
        let partitions = self.partitions[..2].iter().map(wanted).collect();
        let max_wait = Duration::from_secs(1);
        Fetch { partitions, min_bytes, max_bytes, max_wait, ..Fetch::default() }
    }

    fn fetch(&mut self, min_bytes: usize, max_bytes: usize) -> RequestKey {
        let fetch = Request::Fetch(self.of_two(min_bytes, max_bytes));
        self.router.route(NOW, &self.catalog, fetch, "fetch")
    }

    fn mail(&mut self) -> Vec<ShardEvent> {
        let event = |envelope| match envelope {
            Envelope::Shard(_, event) => event,
            Envelope::Node(_) => panic!("nothing here is for the node"),
        };
        self.router.take_mail().map(event).collect()
    }

    /// The ticket and `min_bytes` of each part that was asked.
    fn asked(&mut self) -> Vec<(Ticket, usize)> {
        let part = |event| match event {
            ShardEvent::Read(ticket, Query::Fetch(fetch, _)) => Some((ticket, fetch.min_bytes)),
            _ => None,
        };
        self.mail().into_iter().filter_map(part).collect()
    }

    fn answer(&mut self, ticket: Ticket, batches: usize) {
        let records = Records::Tail(vec![batch().bytes().clone(); batches].into());
        let fetched =
            Fetched { start: Offset(0), end: Offset(batches as u64), records, isolation: None };
        let replies = vec![(ticket, Reply::Fetched(vec![Ok(fetched)]))];
        self.router.receive(NOW, Answers { replies, ..Answers::default() });
    }

    /// How many batches each partition has in the reply, if there is one.
    fn fetched(&mut self) -> Option<Vec<usize>> {
        let (_, Reply::Fetched(results)) = self.router.take_replies().next()? else { panic!() };
        let batches = |result: Result<Fetched, _>| match result.unwrap().records {
            Records::Tail(slices) => slices.len(),
            Records::Cold | Records::AtLeader => panic!("all were in memory"),
        };
        Some(results.into_iter().map(batches).collect())
    }
}

fn batch() -> Batch {
    BatchBuilder::default().record(Timestamp(1), &[0; 100]).build()
}

#[test]
fn each_batch_gets_its_own_result_whichever_shard_answers_first() {
    let mut stage = Stage::new();
    stage.produce("wide", &[0, 1, 2]);
    stage.produce("narrow", &[3]);
    let mut replies = Vec::new();
    for (shard, event) in stage.mail().into_iter().enumerate().rev() {
        let ShardEvent::Produce(Produce { batches, .. }) = event else { panic!() };
        let at = |place| {
            Ok(Appended {
                base: Offset(10 * shard as u64 + place),
                start: Offset(0),
                earlier_by: 0,
            })
        };
        let batches = batches.into_iter().zip(0..).map(|((.., slot), place)| (slot.0, at(place)));
        stage.router.receive(NOW, Answers { batches: batches.collect(), ..Answers::default() });
        for (name, reply) in stage.router.take_replies() {
            let Reply::Produced(results) = reply else { panic!() };
            replies.push((name, Vec::from_iter(results.iter().map(|it| it.unwrap().base.0))));
        }
    }
    assert_eq!(replies, [("narrow", vec![11]), ("wide", vec![0, 10, 1])]);
    assert_eq!(stage.router.requesters().count(), 0);
}

#[test]
fn a_router_compresses_only_for_a_shard_that_asks_and_while_it_has_the_time() {
    let mut stage = Stage::new();
    for (shard, asks, is_short_of_time, frames) in
        [(1, true, false, 0), (0, true, false, 1), (0, true, true, 0), (0, false, false, 0)]
    {
        let wants_frames = Some((ShardId(shard), asks));
        stage.router.receive(NOW, Answers { wants_frames, ..Answers::default() });
        stage.router.is_short_of_time = is_short_of_time;
        stage.produce("large", &[0; 200]);
        let [ShardEvent::Produce(produce)] = &stage.mail()[..] else { panic!() };
        assert_eq!(produce.frames.len(), frames);
    }
}

#[test]
fn records_on_one_shard_end_the_wait_on_the_other() {
    let mut stage = Stage::new();
    stage.fetch(1, 1 << 20);
    let [(first, 1), (second, 1)] = stage.asked()[..] else { panic!() };
    stage.answer(second, 2);
    assert!(matches!(stage.mail()[..], [ShardEvent::EndWait(ticket)] if ticket == first));
    assert_eq!(stage.fetched(), None);
    stage.answer(first, 0);
    assert_eq!(stage.fetched(), Some(vec![0, 2]));
}

#[test]
fn a_busy_consumers_split_fetch_ends_at_its_tick_and_waits_on_only_if_no_shard_had_records() {
    for had in [[0, 2], [0, 0]] {
        let mut stage = Stage::new();
        let pace = FetchPace { tick: Duration::from_millis(2), ticks: 4, ticks_in_use: 4 };
        let fetch =
            Fetch { pace, keeps_up: true, expects_records: true, ..stage.of_two(1, 1 << 20) };
        stage.router.route(NOW, &stage.catalog, Request::Fetch(fetch), "fetch");
        let [(first, 0), (second, 0)] = stage.asked()[..] else { panic!() };
        stage.answer(second, had[1]);
        assert!(stage.mail().is_empty());
        stage.answer(first, had[0]);
        if had == [0, 0] {
            let [(first, 1), (second, 1)] = stage.asked()[..] else { panic!() };
            stage.answer(second, 2);
            assert!(matches!(stage.mail()[..], [ShardEvent::EndWait(ticket)] if ticket == first));
            stage.answer(first, 0);
        }
        assert_eq!(stage.fetched(), Some(vec![0, 2]));
    }
}

#[test]
fn a_split_fetch_waits_until_its_shards_have_min_bytes_between_them() {
    let (mut stage, size) = (Stage::new(), batch().bytes().len());
    stage.fetch(4 * size, 1 << 20);
    let round = stage.asked();
    assert_eq!([round[0].1, round[1].1], [2 * size; 2]);
    stage.answer(round[0].0, 2);
    stage.answer(round[1].0, 0);
    assert_eq!(stage.fetched(), None);

    let round = stage.asked();
    assert_eq!([round[0].1, round[1].1], [3 * size, size]);
    stage.answer(round[1].0, 1);
    stage.answer(round[0].0, 3);
    assert_eq!(stage.fetched(), Some(vec![3, 1]));
}

#[test]
fn a_split_fetch_keeps_to_max_bytes_but_gives_one_batch_whatever_its_size() {
    let size = batch().bytes().len();
    for (max_bytes, had, given) in
        [(3 * size + 5, [2, 2], [2, 1]), (1, [1, 1], [1, 0]), (1, [0, 1], [0, 1])]
    {
        let mut stage = Stage::new();
        stage.fetch(1, max_bytes);
        stage.asked().into_iter().zip(had).for_each(|((ticket, _), had)| stage.answer(ticket, had));
        assert_eq!(stage.fetched(), Some(given.into()));
    }
}

#[test]
fn an_abandoned_fetch_stops_waiting_and_is_not_asked_again() {
    let mut stage = Stage::new();
    let key = stage.fetch(1 << 20, 1 << 20);
    let round = stage.asked();
    stage.router.abandon(key);
    assert!(matches!(stage.mail()[..], [ShardEvent::EndWait(_), ShardEvent::EndWait(_)]));
    round.into_iter().for_each(|(ticket, _)| stage.answer(ticket, 1));
    assert!(stage.asked().is_empty() && stage.fetched().is_some());
}

#[test]
fn a_very_wide_fetch_reaches_no_shard_in_one_piece_and_is_answered_in_order() {
    let mut stage = Stage::new();
    let (name, settings) = ("wide".into(), Vec::new());
    let create = Command::CreateTopic { name, partitions: 10_000, settings, validate_only: false };
    stage.catalog.apply(create).unwrap();
    let all = stage.catalog.topic("wide").unwrap().partitions();
    let wanted = |partition| FetchPartition { partition, offset: Offset(0), max_bytes: 1 };
    let fetch = Fetch { partitions: all.map(wanted).collect(), ..Fetch::default() };
    stage.router.route(NOW, &stage.catalog, Request::Fetch(fetch), "fetch");
    for event in stage.mail() {
        let ShardEvent::Read(ticket, Query::Fetch(part, _)) = event else { panic!() };
        assert!(part.partitions.len() <= WORK_IN_A_TURN);
        let own_index = |it: &FetchPartition| Offset(it.partition.index.into());
        let fetched = |it| {
            Ok(Fetched {
                start: own_index(it),
                end: own_index(it),
                records: Records::Cold,
                isolation: None,
            })
        };
        let replies = vec![(ticket, Reply::Fetched(part.partitions.iter().map(fetched).collect()))];
        stage.router.receive(NOW, Answers { replies, ..Answers::default() });
    }
    let Some((_, Reply::Fetched(results))) = stage.router.take_replies().next() else { panic!() };
    assert!(results.into_iter().map(|it| it.unwrap().end.0).eq(0..10_000));
}

#[test]
fn only_a_large_produce_keeps_the_memory_that_it_came_in() {
    let mut stage = Stage::new();
    for (size, count, is_copied) in [(100, 1000, true), (50_000, 4, true), (50_000, 6, false)] {
        let sent = BatchBuilder::default().record(Timestamp(0), &vec![7; size]).build();
        let mut batches = vec![(stage.partitions[0], sent.clone()); count];
        stage.router.produce(&stage.catalog, &mut batches, Vec::new(), "a produce");
        let [ShardEvent::Produce(produce)] = &stage.mail()[..] else { panic!("one message") };
        assert!(produce.batches.iter().map(|it| &it.1).eq(vec![&sent; count]));
        assert_eq!(sent.bytes().is_unique(), is_copied, "{count} batches of {size} bytes");
    }
}
