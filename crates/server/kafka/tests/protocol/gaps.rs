use std::time::Duration;

use weir_node::Refusal::{self, *};
use weir_node::{Appended, Reply, Request};
use weir_types::{BatchBuilder, Offset, Pipelining, ProducerId, Sequence, Timestamp};

use crate::client::{Client, produce};
use crate::fake::Fake;
use crate::produce::partitions;

const RETRY: i16 = 19;
const OUT_OF_ORDER: i16 = 45;

/// Sends batches of two records.
struct Producer {
    fake: Fake,
    client: Client,
    id: ProducerId,
    topic: &'static str,
    index: i32,
}

impl Producer {
    fn new() -> Self {
        let fake = Fake::by_hand();
        Self { client: Client::of(&fake), fake, id: ProducerId(7), topic: "scans", index: 0 }
    }

    async fn send(&mut self, first: i32) {
        let batch = BatchBuilder::default()
            .sequence(Sequence { producer: self.id, epoch: 0, first })
            .record(Timestamp(1), b"a")
            .record(Timestamp(1), b"b")
            .build();
        self.client.send(&produce(&[(self.topic, self.index, batch.bytes().clone())]), 9).await;
    }

    async fn code(&mut self) -> i16 {
        partitions(&self.client.receive().await)[0].error_code
    }

    /// What the client hears when the node refuses the batch that starts at `first`.
    async fn hears(&mut self, first: i32, refusal: Refusal) -> i16 {
        self.send(first).await;
        self.fake.answer(Reply::Produced(vec![Err(refusal)])).await;
        self.code().await
    }

    /// The next answer asks for a retry, though the node has given none.
    async fn is_held_back(&mut self) -> bool {
        tokio::time::timeout(Duration::from_secs(1), self.code()).await == Ok(RETRY)
    }
}

#[tokio::test(flavor = "local", start_paused = true)]
async fn a_batch_is_a_first_attempt_until_its_connection_has_heard_that_its_producer_is_unknown() {
    for pipelining in [Pipelining::Several, Pipelining::ReusesSequences] {
        let mut producer =
            Producer { id: ProducerId(7).issue(pipelining, None), ..Producer::new() };
        for (reconnects, expected) in [(false, true), (false, false), (true, true), (false, false)]
        {
            if reconnects {
                producer.client = Client::of(&producer.fake);
            }
            producer.send(6).await;
            let (Request::Produce(batches), answer) = producer.fake.next().await else { panic!() };
            assert_eq!(batches[0].1.is_first_attempt(), expected);
            _ = answer.send(Reply::Produced(vec![Err(UnknownProducer)]));
            producer.code().await;
        }
    }
}

/// The ledger would take the second attempt at the later batch for proof that no earlier one is left.
#[tokio::test(flavor = "local", start_paused = true)]
async fn no_batch_of_an_unknown_producer_passes_a_refused_one_twice_whoever_refused_that() {
    for refusal in [NotLeader, UnknownPartition, LogFull, FateUnknown, UnknownProducer] {
        let mut producer = Producer::new();
        producer.hears(0, refusal).await;
        if refusal != UnknownProducer {
            producer.hears(2, UnknownProducer).await;
        }
        for _ in 0..3 {
            for first in [0, 2, 4, 6, 8] {
                producer.send(first).await;
            }
            producer.fake.answer(Reply::Produced(vec![Err(refusal)])).await;
            producer.code().await;
            for _ in 0..4 {
                assert!(producer.is_held_back().await, "after {refusal:?}");
            }
        }
        for first in [0, 2] {
            producer.send(first).await;
        }
        for base in [0, 2].map(Offset) {
            let stored = Appended { base, start: Offset(0), earlier_by: 0 };
            producer.fake.answer(Reply::Produced(vec![Ok(stored)])).await;
            assert_eq!(producer.code().await, 0);
        }
    }
}

#[tokio::test(flavor = "local", start_paused = true)]
async fn a_refusal_holds_back_every_later_batch_beside_thousands_of_other_refusals() {
    for (others, first) in [(0, 4), (5000, 2)] {
        let mut producer = Producer { topic: "late", ..Producer::new() };
        for index in 0..=others {
            producer.index = index;
            producer.send(0).await;
            assert_eq!(producer.code().await, 3);
        }
        producer.fake.create("late", &[]);
        producer.index = 0;
        producer.send(first).await;
        assert!(producer.is_held_back().await, "{first} beside {others}");
    }
}

#[tokio::test(flavor = "local", start_paused = true)]
async fn batches_behind_a_refused_one_are_asked_to_retry() {
    let of_leaders = [NotLeader, NoMajority, CatchingUp, FateUnknown, Overtaking];
    for refusal in of_leaders.into_iter().chain([LogFull, QueueFull, ReadOnly]) {
        let mut producer = Producer::new();
        producer.hears(0, refusal).await;
        for first in [2, 4, 6, 8] {
            assert_eq!(producer.hears(first, OutOfOrder).await, RETRY, "after {refusal:?}");
        }
    }
}

#[tokio::test(flavor = "local", start_paused = true)]
async fn a_batch_that_came_before_its_topic_excuses_the_next() {
    let mut producer = Producer { topic: "late", ..Producer::new() };
    producer.send(0).await;
    assert_eq!(producer.code().await, 3);
    producer.fake.create("late", &[]);
    // Its shard would not know that these are not the oldest.
    for first in [2, 4] {
        producer.send(first).await;
        let code = tokio::time::timeout(Duration::from_secs(1), producer.code()).await;
        assert_eq!(code, Ok(RETRY), "it has reached the node");
    }
    assert_eq!(producer.hears(0, StaleSequence).await, OUT_OF_ORDER);
    assert_eq!(producer.hears(6, StaleSequence).await, OUT_OF_ORDER);
}

#[tokio::test(flavor = "local", start_paused = true)]
async fn a_producer_that_gives_up_the_refused_batch_learns_of_the_gap() {
    let mut producer = Producer::new();
    producer.hears(0, LogFull).await;
    assert_eq!(producer.hears(2, OutOfOrder).await, RETRY);
    assert_eq!(producer.hears(2, OutOfOrder).await, OUT_OF_ORDER);
}

#[tokio::test(flavor = "local", start_paused = true)]
async fn a_gap_that_no_refusal_made_is_out_of_order() {
    let mut producer = Producer::new();
    assert_eq!(producer.hears(10, OutOfOrder).await, OUT_OF_ORDER);
    assert_eq!(producer.hears(12, OutOfOrder).await, OUT_OF_ORDER);

    producer.hears(20, NotLeader).await;
    assert_eq!(producer.hears(20, OutOfOrder).await, OUT_OF_ORDER, "the refused batch itself");
    assert_eq!(producer.hears(24, OutOfOrder).await, OUT_OF_ORDER, "a wider gap");
    assert_eq!(producer.hears(22, StaleSequence).await, OUT_OF_ORDER, "an old repeat");
    producer.index = 1;
    assert_eq!(producer.hears(22, OutOfOrder).await, OUT_OF_ORDER, "another partition");
    (producer.index, producer.id) = (0, ProducerId(8));
    assert_eq!(producer.hears(22, OutOfOrder).await, OUT_OF_ORDER, "another producer");
}

#[tokio::test(flavor = "local", start_paused = true)]
async fn an_old_refusal_does_not_hide_a_gap() {
    let mut producer = Producer::new();
    producer.hears(0, NotLeader).await;
    tokio::time::sleep(Duration::from_secs(90)).await;
    assert_eq!(producer.hears(2, OutOfOrder).await, OUT_OF_ORDER);
}
