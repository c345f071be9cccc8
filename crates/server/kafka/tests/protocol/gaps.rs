use std::time::Duration;

use weir_node::Refusal::{self, *};
use weir_node::Reply;
use weir_types::{BatchBuilder, ProducerId, Sequence, Timestamp};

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
}

#[tokio::test(flavor = "local", start_paused = true)]
async fn batches_behind_a_refused_one_are_asked_to_retry() {
    let of_leaders = [NotLeader, NoMajority, CatchingUp, FateUnknown, Overtaking];
    for refusal in of_leaders.into_iter().chain([LogFull, QueueFull, ReadOnly, UnknownProducer]) {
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
