//! What a new leader tells a producer whose batches arrive out of order (P3).

use weir_node::*;
use weir_types::*;

use crate::broker::*;

#[tokio::test(start_paused = true)]
async fn a_batch_that_overtakes_one_sent_to_the_old_leader_is_asked_to_retry() {
    let mut broker = Broker::found().await;
    assert_eq!(broker.produce_as(7, 0, 0).await, Ok(Offset(0)));
    assert_eq!(broker.produce_as(7, 0, 2).await, Err(Refusal::OutOfOrder));

    let mut broker = Broker::start(broker.disk, BootId(3)).await;
    assert_eq!(broker.produce_as(7, 0, 2).await, Err(Refusal::Overtaking));
    assert_eq!(broker.produce_as(7, 0, 1).await, Ok(Offset(1)));
    assert_eq!(broker.produce_as(7, 0, 2).await, Ok(Offset(2)));
}

#[tokio::test(start_paused = true)]
async fn a_batch_that_overtakes_the_first_of_its_producer_or_epoch_is_asked_to_retry() {
    let mut broker = Broker::found().await;
    assert_eq!(broker.produce_as(7, 0, 0).await, Ok(Offset(0)));
    assert_eq!(broker.produce_as(8, 0, 1).await, Err(Refusal::UnknownProducer));

    let mut broker = Broker::start(broker.disk, BootId(3)).await;
    for (producer, epoch, refusal) in
        [(8, 0, Refusal::UnknownProducer), (7, 1, Refusal::Overtaking)]
    {
        assert_eq!(broker.produce_as(producer, epoch, 1).await, Err(refusal));
        assert_eq!(broker.produce_as(producer, epoch, 1).await, Err(refusal));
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

    let mut broker = Broker::start(broker.disk, BootId(3)).await;
    for written in 0..=5 {
        let producer = written as u64;
        for first in 5..5 + written {
            broker.produce_as(producer, 0, first).await.unwrap();
        }
        let at_first = if written < 5 { Refusal::Overtaking } else { Refusal::OutOfOrder };
        for refusal in [at_first, at_first, Refusal::OutOfOrder] {
            assert_eq!(broker.produce_as(producer, 0, 6 + written).await, Err(refusal));
        }
    }
}
