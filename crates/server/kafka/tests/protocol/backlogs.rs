//! A slow consumer has a busy partition, and another whose records are read back from the log.

use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use kafka_protocol::messages::FetchResponse;
use tokio::time::{Instant, sleep};
use weir_kafka::{Wire, WireConfig};
use weir_node::{Fetched, Refusal, Reply, Request};
use weir_types::{LeaderEpoch, Offset, stamp};

use crate::client::{Client, fetch};
use crate::fake::{Fake, batch, settle, tail};

const AWAY: Duration = Duration::from_secs(1);
const THREAD_BYTES: usize = 1 << 20;

fn batch_at(offset: u64, size: usize) -> Bytes {
    let mut batch = batch(size).to_vec();
    stamp(&mut batch, Offset(offset), LeaderEpoch(1));
    batch.into()
}

/// Returns the error and the records that it gets for the lagging partition.
async fn poll(
    fake: &Fake,
    client: &mut Client,
    offset: i64,
    lagging: Result<Fetched, Refusal>,
) -> (i16, Bytes) {
    let began = Instant::now();
    client.send(&fetch(&[(0, 89), (1, offset)]), 12).await;
    fake.answer(Reply::Fetched(vec![tail(&[batch_at(89, 1)]), lagging])).await;
    let response: FetchResponse = client.receive().await;
    assert!(began.elapsed() < Duration::from_millis(10), "the fetch was held");
    let said = &response.responses[0].partitions[1];
    (said.error_code, said.records.clone().unwrap())
}

/// Is passed over at offset 60 twice. Then the range arrives, with these `records`.
async fn passed_over(wire: &Rc<Wire<Fake>>, fake: &Fake, records: &Bytes) -> Client {
    let mut client = Client::on(wire);
    for _ in 0..2 {
        assert_eq!(poll(fake, &mut client, 60, tail(&[])).await, (0, Bytes::new()));
        sleep(AWAY).await;
    }
    let asked = fake.answer(Reply::Fetched(vec![tail(std::slice::from_ref(records))])).await;
    assert!(matches!(asked, Request::Fetch(it) if it.partitions[0].offset == Offset(60)));
    settle().await;
    client
}

fn tight() -> (Rc<Wire<Fake>>, Fake) {
    let fake = Fake::by_hand();
    let config = WireConfig { thread_bytes: THREAD_BYTES, ..WireConfig::default() };
    (Wire::new(fake.clone(), config), fake)
}

#[tokio::test(flavor = "local", start_paused = true)]
async fn it_gets_a_copy_of_what_was_read_back_while_it_was_away() {
    let ((wire, fake), records) = (tight(), batch_at(60, 1000));
    let mut client = passed_over(&wire, &fake, &records).await;
    assert!(records.is_unique(), "the range is kept in memory");
    sleep(100 * AWAY).await;
    assert_eq!(poll(&fake, &mut client, 60, tail(&[])).await, (0, records));
    let (next, _) = fake.next().await;
    assert!(matches!(next, Request::Fetch(it) if it.partitions[0].offset == Offset(61)));
}

#[tokio::test(flavor = "local", start_paused = true)]
async fn it_gets_none_after_a_seek_or_once_the_records_are_deleted() {
    for (offset, answer, code) in [(59, tail(&[]), 0), (60, Err(Refusal::OutOfRange), 1)] {
        let (wire, fake) = tight();
        let mut client = passed_over(&wire, &fake, &batch_at(60, 1000)).await;
        assert_eq!(poll(&fake, &mut client, offset, answer).await, (code, Bytes::new()));
    }
}

#[tokio::test(flavor = "local", start_paused = true)]
async fn copies_take_a_third_of_the_budget_at_most_and_go_with_their_connections() {
    let ((wire, fake), records) = (tight(), batch_at(60, THREAD_BYTES / 32));
    for _ in 0..2 {
        let (mut clients, mut served) = (Vec::new(), 0);
        for _ in 0..20 {
            clients.push(passed_over(&wire, &fake, &records).await);
        }
        // The first keeps its copy until it hangs up.
        for client in clients[1..].iter_mut().rev() {
            served += usize::from(!poll(&fake, client, 60, tail(&[])).await.1.is_empty());
            fake.answer(Reply::Fetched(vec![tail(&[])])).await;
        }
        assert_eq!(served, 9);
        drop(clients);
        settle().await;
    }
}
