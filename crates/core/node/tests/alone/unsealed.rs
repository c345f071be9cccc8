//! An operator waits for "nothing is unsealed" and then destroys the disks, so it must be true.

use std::collections::VecDeque;

use weir_node::*;
use weir_types::*;

use crate::broker::*;

fn unsealed_bytes(broker: &Broker) -> u64 {
    broker.view.as_ref().unwrap().shard(SHARD).unwrap().unsealed_bytes
}

#[tokio::test(start_paused = true)]
async fn records_count_as_unsealed_from_before_they_are_acknowledged_until_they_are_archived() {
    let mut broker = Broker::found().await;
    broker.held_uploads = Some(VecDeque::new());
    assert_eq!(unsealed_bytes(&broker), 0);

    let batch = BatchBuilder::default().record(Timestamp(1), b"scan").build();
    broker.tell(Request::Produce(vec![(SCANS, batch)]));
    broker.turn().await;
    assert!(unsealed_bytes(&broker) > 0, "in flight");
    for _ in 0..30 {
        broker.turn().await;
    }
    assert!(unsealed_bytes(&broker) > 0, "in the open range");
    broker.run().await;
    assert!(unsealed_bytes(&broker) > 0, "in a range that waits for the bucket");

    broker.seal_one_by_one().await;
    assert_eq!(unsealed_bytes(&broker), 0);
}

#[tokio::test(start_paused = true)]
async fn a_broker_that_prepares_to_leave_seals_early_and_goes_on_serving() {
    let mut broker = Broker::found().await;
    broker.held_uploads = Some(VecDeque::new());
    // A fifth of a range, and half of the time after which it would be cut anyway.
    let batch = BatchBuilder::default().record(Timestamp(1), &[7; 200_000]).build();
    broker.tell(Request::Produce(vec![(SCANS, batch)]));
    for (prepares, uploads) in [(false, 0), (true, 1)] {
        if prepares {
            broker.notify(Event::PrepareToLeave);
        }
        for _ in 0..20 {
            broker.turn().await;
        }
        assert_eq!(broker.held_uploads.as_ref().unwrap().len(), uploads);
    }
    assert_eq!(broker.produce().await, Ok(Offset(1)));
}
