//! A fetch that waits for records while a FindCoordinator is queued behind it.

use std::time::Duration;

use bytes::Bytes;
use kafka_protocol::messages::{
    ApiVersionsRequest, FetchResponse, FindCoordinatorRequest, FindCoordinatorResponse,
};
use tokio::time::{sleep, timeout};
use weir_node::{Reply, Request};

use crate::client::{Client, fetch};
use crate::fake::{Fake, cold, settle, tail};
use crate::fetch::{batch_at, said};

const SECOND: Duration = Duration::from_secs(1);

#[tokio::test(flavor = "local", start_paused = true)]
async fn a_fetch_stops_waiting_for_a_client_that_asks_for_its_coordinator() {
    let fake = Fake::by_hand();
    let mut client = Client::of(&fake);
    let wait_of = |request| match request {
        Request::Fetch(asked) => asked.max_wait,
        other => panic!("{other:?}"),
    };
    let patient = fetch(&[(0, 90)]).with_max_wait_ms(20_000).with_min_bytes(1);
    // The second time shows that a question ends no wait once it has been answered.
    for _ in 0..2 {
        client.send(&patient, 12).await;
        let (asked, waiting) = fake.next().await;
        assert!(wait_of(asked) > Duration::from_secs(19));

        client.send(&FindCoordinatorRequest::default().with_key("billing".into()), 2).await;
        let asked_again = fake.answer(Reply::Fetched(vec![tail(&[])])).await;
        assert!(waiting.is_closed() && wait_of(asked_again).is_zero());
        assert_eq!(said(&client.receive().await), [(0, 0, 90, Bytes::new())]);
        assert_eq!(client.receive::<FindCoordinatorResponse>().await.error_code, 0);
    }
}

/// The one batch that the partition has.
fn few() -> Bytes {
    batch_at(89, 100)
}

/// Answers as a node would that holds a fetch only at the end of the partition. Returns what it holds.
async fn serve(fake: &Fake) -> Vec<impl Sized + use<>> {
    let mut held = Vec::new();
    loop {
        settle().await;
        let Some((request, reply)) = fake.asked.borrow_mut().pop_front() else { return held };
        let Request::Fetch(asked) = request else { panic!("{request:?}") };
        let records = Vec::from_iter((asked.partitions[0].offset.0 == 89).then(few));
        if records.is_empty() && !asked.max_wait.is_zero() {
            held.push(reply);
        } else {
            reply.send(Reply::Fetched(vec![tail(&records)])).expect("nobody waits for the reply");
        }
    }
}

/// Sends a fetch that may wait 20 s, and a question behind it. Returns the records, if it is answered at once.
async fn interrupt(fake: &Fake, client: &mut Client, min_bytes: usize) -> Option<Bytes> {
    let patient = fetch(&[(0, 89)]).with_max_wait_ms(20_000).with_min_bytes(min_bytes as i32);
    client.send(&patient, 12).await;
    let _waiting = serve(fake).await;
    client.send(&FindCoordinatorRequest::default().with_key("billing".into()), 2).await;
    let _waiting_again = serve(fake).await;
    let response = timeout(SECOND, client.receive::<FetchResponse>()).await.ok()?;
    assert_eq!(client.receive::<FindCoordinatorResponse>().await.error_code, 0);
    match &said(&response)[..] {
        [] => Some(Bytes::new()),
        [(0, 0, 90, records)] if !records.is_empty() => Some(records.clone()),
        _ => panic!("{response:?}"),
    }
}

#[tokio::test(flavor = "local", start_paused = true)]
async fn a_question_for_the_coordinator_releases_the_records_that_a_fetch_has() {
    for min_bytes in [few().len(), few().len() + 1, 50_000] {
        let fake = Fake::by_hand();
        assert_eq!(interrupt(&fake, &mut Client::of(&fake), min_bytes).await, Some(few()));
    }
}

#[tokio::test(flavor = "local", start_paused = true)]
async fn a_question_for_the_coordinator_does_not_wait_for_the_bucket() {
    let fake = Fake::by_hand();
    let mut client = Client::of(&fake);
    fake.cold_read.replace((5 * SECOND, Some(vec![few()])));
    client.send(&fetch(&[(0, 89)]).with_max_wait_ms(20_000), 12).await;
    fake.answer(Reply::Fetched(vec![cold()])).await;
    client.send(&FindCoordinatorRequest::default().with_key("billing".into()), 2).await;
    let response = timeout(SECOND, client.receive()).await.expect("it still waits");
    assert_eq!(said(&response), [(0, 6, -1, Bytes::new())]);
    assert_eq!(client.receive::<FindCoordinatorResponse>().await.error_code, 0);
}

#[tokio::test(flavor = "local", start_paused = true)]
async fn two_consumers_get_their_records_on_a_connection_that_keeps_asking_for_a_coordinator() {
    let fake = Fake::by_hand();
    let mut client = Client::of(&fake);
    for _ in 0..3 {
        assert_eq!(interrupt(&fake, &mut client, 50_000).await, Some(few()));
        client.send(&fetch(&[(1, 89)]), 12).await;
        serve(&fake).await;
        assert_eq!(said(&client.receive().await), [(1, 0, 90, few())]);
        sleep(7 * SECOND).await;
    }
}

#[tokio::test(flavor = "local", start_paused = true)]
async fn librdkafka_that_keeps_asking_gets_a_few_records_only_when_its_first_wait_is_over() {
    let fake = Fake::by_hand();
    let mut client = Client::of(&fake);
    client
        .call(&ApiVersionsRequest::default().with_client_software_name("librdkafka".into()), 3)
        .await;
    assert_eq!(interrupt(&fake, &mut client, few().len()).await, Some(few()));
    // The second time shows that the next records wait as long.
    for min_bytes in [50_000, few().len() + 1] {
        for _ in 0..3 {
            assert_eq!(interrupt(&fake, &mut client, min_bytes).await, Some(Bytes::new()));
            sleep(7 * SECOND).await;
        }
        assert_eq!(interrupt(&fake, &mut client, min_bytes).await, Some(few()));
    }
}
