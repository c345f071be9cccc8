//! What one client can take from the others is bounded.

use std::rc::Rc;
use std::time::Duration;

use futures::future::join_all;
use kafka_protocol::messages::{FetchResponse, ProduceResponse};
use tokio::io::AsyncWriteExt;
use tokio::time::{sleep, timeout};
use weir_kafka::{Closed, Wire, WireConfig};
use weir_node::Reply;
use weir_types::{BatchBuilder, Compression, Timestamp};

use crate::client::{Client, fetch, frame, produce};
use crate::fake::{Fake, batch, cold, settle, tail};

const MIB: usize = 1 << 20;

fn tight(fake: &Fake) -> Rc<Wire<Fake>> {
    let config =
        WireConfig { connection_bytes: MIB / 2, thread_bytes: MIB, ..WireConfig::default() };
    Wire::new(fake.clone(), config)
}

/// Sends 10 kB produces until the broker stops reading.
async fn flood(client: &mut Client) {
    let request = frame(&produce(&[("scans", 0, batch(10_000))]), 9, 0);
    for _ in 0..1000 {
        if timeout(Duration::from_millis(5), client.stream.write_all(&request)).await.is_err() {
            return;
        }
    }
    panic!("the broker never stopped reading");
}

#[tokio::test(flavor = "local", start_paused = true)]
async fn floods_are_held_to_the_limits_and_small_requests_still_get_through() {
    let fake = Fake::by_hand();
    let (wire, mut floods) = (tight(&fake), Vec::new());
    let bytes_at_node = || fake.asked.borrow().len() * 10_000;
    for _ in 0..10 {
        let (mut client, before) = (Client::on(&wire), bytes_at_node());
        flood(&mut client).await;
        assert!(bytes_at_node() - before <= MIB / 2);
        floods.push(client);
    }
    assert!(bytes_at_node() < MIB * 3 / 2);

    fake.by_hand.set(false);
    Client::on(&wire).call(&produce(&[("scans", 0, batch(100))]), 9).await;
    assert_eq!(fake.batches_taken.get(), 1);
}

#[tokio::test(flavor = "local", start_paused = true)]
async fn large_requests_that_together_exceed_the_limit_do_not_wait_for_each_other() {
    let fake = Fake::new();
    let (wire, request) = (tight(&fake), produce(&[("scans", 0, batch(1_000_000))]));
    join_all((0..20).map(async |_| Client::on(&wire).call(&request, 9).await)).await;
    assert_eq!(fake.batches_taken.get(), 20);
}

#[tokio::test(flavor = "local", start_paused = true)]
async fn a_client_that_never_reads_is_built_one_response_at_a_time() {
    let fake = Fake::by_hand();
    let mut client = Client::of(&fake);
    for _ in 0..100 {
        client.send(&fetch(&[(0, 60)]), 12).await;
    }
    fake.answer(Reply::Fetched(vec![tail(&[batch(MIB)])])).await;
    sleep(Duration::from_secs(30)).await;
    assert!(fake.asked.borrow().is_empty());

    // With memory to spare, it may take its time.
    client.receive::<FetchResponse>().await;
    settle().await;
    assert_eq!(fake.asked.borrow().len(), 1);
}

#[tokio::test(flavor = "local", start_paused = true)]
async fn clients_that_sit_on_the_memory_are_cut_off_for_one_that_needs_it() {
    let fake = Fake::by_hand();
    let wire = tight(&fake);
    let (mut deaf, mut mute) = (Client::on(&wire), Client::on(&wire));
    deaf.send(&fetch(&[(0, 60)]), 12).await;
    fake.answer(Reply::Fetched(vec![tail(&[batch(2 * MIB)])])).await;
    fake.by_hand.set(false);
    settle().await;
    mute.write(&frame(&produce(&[("scans", 0, batch(3 * MIB))]), 9, 0)[..2 * MIB]).await;
    settle().await;

    Client::on(&wire).call(&produce(&[("scans", 0, batch(500_000))]), 9).await;
    assert_eq!(fake.batches_taken.get(), 1);
    assert!(matches!(deaf.closed().await, Closed::Stalled));
    assert!(matches!(mute.closed().await, Closed::Stalled));
}

#[tokio::test(flavor = "local", start_paused = true)]
async fn a_produce_that_takes_long_to_inflate_lets_others_go_first() {
    let fake = Fake::new();
    let wire = Wire::new(fake.clone(), WireConfig::default());
    let heavy = BatchBuilder::default()
        .compression(Compression::Zstd)
        .record(Timestamp(0), &vec![0; 32 * MIB]);
    let (mut hog, mut other) = (Client::on(&wire), Client::on(&wire));
    hog.send(&produce(&vec![("scans", 0, heavy.build().bytes().clone()); 20]), 9).await;
    other.send(&produce(&[("scans", 1, batch(1))]), 9).await;
    let first: ProduceResponse = other.receive().await;
    assert_eq!(first.responses[0].partition_responses[0].base_offset, 0);
    hog.receive::<ProduceResponse>().await;
    assert_eq!(fake.batches_taken.get(), 21);
}

#[tokio::test(flavor = "local", start_paused = true)]
async fn many_readers_of_history_leave_room_for_a_producer() {
    let fake = Fake::by_hand();
    fake.cold_read.replace((Duration::from_millis(200), Some(vec![batch(10_000); 100])));
    // One producer measures the thread's room, so its own limit must be out of the way.
    let config =
        WireConfig { thread_bytes: 16 * MIB, connection_bytes: 8 * MIB, ..WireConfig::default() };
    let wire = Wire::new(fake.clone(), config);
    let mut readers: Vec<_> = (0..40).map(|_| Client::on(&wire)).collect();
    for reader in &mut readers {
        reader.send(&fetch(&[(0, 20)]), 12).await;
        fake.answer(Reply::Fetched(vec![cold()])).await;
    }
    sleep(Duration::from_millis(300)).await;

    let mut producer = Client::on(&wire);
    flood(&mut producer).await;
    assert!(fake.asked.borrow().len() * 10_000 > 4 * MIB);
}

#[tokio::test(flavor = "local", start_paused = true)]
async fn a_byte_that_keeps_a_large_read_alive_counts_as_all_of_it() {
    let fake = Fake::new();
    let wire = tight(&fake);
    let mut said = frame(&produce(&[("scans", 0, batch(60_000))]), 9, 0);
    said.push(0);
    let mut clients: Vec<_> = (0..100).map(|_| Client::on(&wire)).collect();
    for client in &mut clients {
        client.write(&said).await;
        settle().await;
    }
    sleep(Duration::from_secs(4)).await;
    assert!(clients.iter().any(|client| client.server.is_finished()));
}
