//! How many producers a shard remembers.

use weir_node::{Refusal, Reply, Request};
use weir_records::{BatchBuilder, ProducerId, Sequence, Timestamp};

use crate::broker::{Broker, SCANS};

/// Each writes its first batch.
async fn arrive(broker: &mut Broker, producers: std::ops::Range<u64>) {
    let first_batch = |id| {
        let sequence = Sequence { producer: ProducerId(id), epoch: 0, first: 0 };
        (SCANS, BatchBuilder::default().sequence(sequence).record(Timestamp(1), b"").build())
    };
    let reply = broker.ask(Request::Produce(producers.map(first_batch).collect())).await;
    assert!(matches!(reply, Reply::Produced(results) if results.iter().all(Result::is_ok)));
}

#[tokio::test]
async fn a_flood_of_producers_pushes_out_only_the_oldest_and_only_beyond_the_bound() {
    let mut broker = Broker::found().await;
    broker.jobs_hang = true;
    let is_forgotten = |result| matches!(result, Err(Refusal::UnknownProducer { .. }));

    // So small a log has the least bound, of 10,000.
    arrive(&mut broker, 0..10_000).await;
    assert!(broker.produce_as(0, 0, 1).await.is_ok());

    arrive(&mut broker, 10_000..10_500).await;
    assert!(is_forgotten(broker.produce_as(1, 0, 1).await));
    assert!(broker.produce_as(5_000, 0, 1).await.is_ok());

    arrive(&mut broker, 10_500..15_000).await;
    assert!(is_forgotten(broker.produce_as(4_000, 0, 1).await));
    assert!(broker.produce_as(14_999, 0, 1).await.is_ok());
}
