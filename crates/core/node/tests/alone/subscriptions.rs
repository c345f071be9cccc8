//! A fetch with subscriptions hears what it would hear if it named every partition.

use std::collections::BTreeMap;
use std::time::Duration;

use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use weir_catalog::Command;
use weir_node::*;
use weir_types::*;

use crate::broker::*;
use crate::transactions::{PARCELS, Producer, move_to, two_shards};

const OTHERS: TopicId = TopicId(2);
const ALL: [PartitionId; 4] =
    [SCANS, PARCELS, PartitionId::new(OTHERS, 0), PartitionId::new(OTHERS, 1)];

/// The start, the last stable offset and the end, and the bytes of records.
type Heard = Result<([Offset; 3], usize), Refusal>;

struct Reader {
    committed_only: bool,
    offsets: [Offset; ALL.len()],
    /// By place, with its shard and what was last heard of it.
    quiet: BTreeMap<usize, (ShardId, Heard)>,
    subscriptions: BTreeMap<ShardId, Subscription>,
}

impl Reader {
    fn naming(&self, places: impl Iterator<Item = usize>) -> Fetch {
        let wanted = |place: usize| FetchPartition {
            partition: ALL[place],
            offset: self.offsets[place],
            max_bytes: 1 << 20,
        };
        let (partitions, committed_only) = (places.map(wanted).collect(), self.committed_only);
        Fetch { partitions, committed_only, min_bytes: 1, max_bytes: 1 << 20, ..Fetch::default() }
    }

    fn active(&self) -> impl Iterator<Item = usize> {
        (0..ALL.len()).filter(|it| !self.quiet.contains_key(it))
    }

    fn fetch(&self, max_wait: Duration) -> Request {
        let subscriptions = self.subscriptions.values().cloned().collect();
        Request::Fetch(Fetch { subscriptions, max_wait, ..self.naming(self.active()) })
    }

    /// Compares its fetch with a full one, and goes to the ends. Returns how many quiet partitions had news.
    async fn catch_up(&mut self, broker: &mut Broker, dice: &mut StdRng) -> usize {
        let heard = |result: Result<Fetched, Refusal>| -> Heard {
            result.map(|it| ([it.start, it.stable(), it.end], it.tail_bytes()))
        };
        let full = broker.ask(Request::Fetch(self.naming(0..ALL.len()))).await;
        let Reply::Fetched(full) = full else { panic!("{full:?}") };
        let full = Vec::from_iter(full.into_iter().map(heard));
        let (results, news) = match broker.ask(self.fetch(Duration::ZERO)).await {
            Reply::FetchedWithNews(results, news) => (results, news),
            Reply::Fetched(results) if self.subscriptions.is_empty() => (results, Vec::new()),
            other => panic!("{other:?}"),
        };
        let places = self.active().chain(news.iter().copied());
        let is_news =
            |(place, now): &(usize, Heard)| self.quiet.get(place).is_none_or(|it| it.1 != *now);
        assert_eq!(
            BTreeMap::from_iter(places.zip(results.into_iter().map(heard))),
            BTreeMap::from_iter(full.iter().copied().enumerate().filter(is_news))
        );

        self.subscriptions.values_mut().for_each(Subscription::advance);
        for place in &news {
            let (shard, _) = self.quiet.remove(place).unwrap();
            self.subscriptions.get_mut(&shard).unwrap().removed.push(ALL[*place]);
        }
        for place in Vec::from_iter(self.active()) {
            let Ok((bounds @ [start, stable, end], _)) = full[place] else { continue };
            self.offsets[place] = if self.committed_only { stable } else { end };
            if stable == end && dice.random_bool(0.8) {
                let shard = broker.view.as_ref().unwrap().catalog.shard_of(ALL[place]).unwrap();
                let wanted = self.naming([place].into_iter()).partitions[0];
                let subscription =
                    self.subscriptions.entry(shard).or_insert(Subscription::new(shard));
                if dice.random_bool(0.7) {
                    // It is moved where it is.
                    subscription.removed.retain(|&it| it != ALL[place]);
                }
                subscription.added.push(QuietPartition { wanted, start, place });
                self.quiet.insert(place, (shard, Ok((bounds, 0))));
            }
        }
        news.len()
    }
}

async fn turns(broker: &mut Broker, count: usize) {
    for _ in 0..count {
        broker.turn().await;
    }
}

/// Nobody reads the fetch's reply, as when a client's other request interrupts it.
async fn a_record_ends_the_wait(broker: &mut Broker, reader: &Reader, to: PartitionId) {
    broker.unheard_reply();
    broker.tell(reader.fetch(Duration::from_secs(20)));
    turns(broker, 20).await;
    assert!(broker.unheard_reply().is_none(), "it has nothing to hear yet");
    let batch = BatchBuilder::default().record(Timestamp(1), b"scan").build();
    broker.turns_to_answer(Request::Produce(vec![(to, batch)])).await;
    turns(broker, 20).await;
    assert!(broker.unheard_reply().is_some(), "it still waits");
}

#[tokio::test(start_paused = true)]
async fn a_subscriber_hears_what_a_full_fetch_does_through_transactions_trims_moves_restarts_and_a_deletion()
 {
    let mut news = 0;
    for seed in 0..6 {
        let (mut broker, dice) = (two_shards().await, &mut StdRng::seed_from_u64(seed));
        let broker = &mut broker;
        broker.create("others", 2).await;
        broker.run_and_archive().await;
        let (offsets, quiet, subscriptions) = Default::default();
        let mut reader = Reader { committed_only: seed % 2 == 0, offsets, quiet, subscriptions };
        for step in 0..25 {
            news += reader.catch_up(broker, dice).await;
            let place = dice.random_range(0..ALL.len());
            match dice.random_range(0..8) {
                0 => move_to(broker, ALL[place], ShardId(dice.random_range(0..2))).await,
                1 | 2 => {
                    let starts = vec![(ALL[place], reader.offsets[place])];
                    broker.ask(Request::Catalog(Command::RaiseStart(starts))).await;
                    broker.run_and_archive().await;
                }
                3 => {
                    let mut producer =
                        Producer::start(broker, "biller", TransactionProtocol::Classic).await;
                    producer.write(broker, ALL[place % 2]).await;
                    news += reader.catch_up(broker, dice).await;
                    let decision = if dice.random() { Decision::Commit } else { Decision::Abort };
                    producer.end(broker, decision).await.unwrap();
                }
                4 if reader.subscriptions.values().any(|it| it.epoch > 1) => {
                    let bucket = broker.bucket.take();
                    *broker = Broker::new(broker.disk.clone(), BootId(10 + step));
                    (broker.bucket, broker.trusts_its_bucket) = (bucket, true);
                    broker.run().await;
                    broker.run_and_archive().await;
                    let reply = broker.ask(reader.fetch(Duration::from_secs(20))).await;
                    assert!(matches!(reply, Reply::Fetched(_)), "it has lapsed: {reply:?}");
                    (reader.quiet, reader.subscriptions) = Default::default();
                }
                _ => a_record_ends_the_wait(broker, &reader, ALL[place]).await,
            }
            news += forget_the_moved(broker, &mut reader).await;
        }
        reader.catch_up(broker, dice).await;
        reader.catch_up(broker, dice).await;
        broker.ask(Request::Catalog(Command::DeleteTopicById(OTHERS))).await;
        news += reader.catch_up(broker, dice).await;
        assert!(reader.quiet.keys().all(|&place| ALL[place].topic != OTHERS));
    }
    assert!(news > 50, "{news}");
}

#[tokio::test(start_paused = true)]
async fn a_subscriber_that_waits_for_more_bytes_is_answered_as_soon_as_one_partition_has_them() {
    let mut broker = two_shards().await;
    let shard = broker.view.as_ref().unwrap().catalog.shard_of(SCANS).unwrap();
    let wanted = FetchPartition { partition: SCANS, offset: Offset(0), max_bytes: 1 << 20 };
    let added = vec![QuietPartition { wanted, start: Offset(0), place: 0 }];
    broker.unheard_reply();
    broker.tell(Request::Fetch(Fetch {
        subscriptions: vec![Subscription { added, ..Subscription::new(shard) }],
        min_bytes: 2500,
        max_bytes: 1 << 20,
        max_wait: Duration::from_secs(20),
        ..Fetch::default()
    }));
    for has_enough in [false, false, true] {
        let batch = BatchBuilder::default().record(Timestamp(1), &[7; 1000]).build();
        broker.turns_to_answer(Request::Produce(vec![(SCANS, batch)])).await;
        turns(&mut broker, 20).await;
        assert_eq!(broker.unheard_reply().is_some(), has_enough);
    }
}

/// A shard refuses the partitions that have left it. Returns how many those are.
async fn forget_the_moved(broker: &mut Broker, reader: &mut Reader) -> usize {
    let catalog = broker.view.as_ref().unwrap().catalog.clone();
    let has_moved = |(place, (shard, _)): &(&usize, &(ShardId, Heard))| {
        catalog.shard_of(ALL[**place]) != Some(*shard)
    };
    let Some((&place, &(shard, _))) = reader.quiet.iter().find(has_moved) else { return 0 };
    let reply = broker.ask(reader.fetch(Duration::from_secs(20))).await;
    let Reply::FetchedWithNews(results, news) = reply else { panic!("{reply:?}") };
    assert_eq!(news, [place]);
    assert!(matches!(results.last(), Some(Err(Refusal::NotLeader))));
    reader.quiet.remove(&place);
    reader.subscriptions.values_mut().for_each(Subscription::advance);
    reader.subscriptions.get_mut(&shard).unwrap().removed.push(ALL[place]);
    1
}

#[tokio::test(start_paused = true)]
async fn a_shard_holds_a_subscriptions_charge_until_it_has_freed_the_subscription() {
    let (mut broker, charge) = (two_shards().await, std::sync::Arc::new(()));
    let subscription =
        Subscription { charge: Some(charge.clone()), ..Subscription::new(ShardId(0)) };
    let token = subscription.token.clone();
    broker
        .ask(Request::Fetch(Fetch { subscriptions: vec![subscription], ..Fetch::default() }))
        .await;
    broker.run().await;
    assert_eq!(std::sync::Arc::strong_count(&charge), 2);
    drop(token);
    broker.run().await;
    assert_eq!(std::sync::Arc::strong_count(&charge), 1);
}
