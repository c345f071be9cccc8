//! What one client can take from the others is bounded.

use std::rc::Rc;
use std::time::Duration;

use futures::future::join_all;
use kafka_protocol::messages::{FetchRequest, FetchResponse, ProduceResponse};
use tokio::io::AsyncWriteExt;
use tokio::time::{Instant, sleep, timeout};
use weir_kafka::{Closed, Listener, Wire, WireConfig};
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
async fn a_thread_has_few_tiny_produces_under_way_and_a_newcomers_are_among_them() {
    let fake = Fake::by_hand();
    let wire = Wire::new(fake.clone(), WireConfig::default());
    let tiny = frame(&produce(&[("scans", 0, batch(1))]), 9, 0);
    let mut floods = Vec::from_iter((0..100).map(|_| Client::on(&wire)));
    for client in &mut floods {
        client.write(&tiny.repeat(400)).await;
    }
    sleep(Duration::from_secs(1)).await;
    let under_way = fake.asked.borrow().len();
    assert!((15_000..18_000).contains(&under_way), "{under_way}");

    let mut newcomer = Client::on(&wire);
    newcomer.write(&tiny.repeat(5)).await;
    sleep(Duration::from_secs(1)).await;
    assert_eq!(fake.asked.borrow().len(), under_way + 5);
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

pub fn from(address: u8, wire: &Rc<Wire<Fake>>) -> Client {
    let peer = ([10, 0, 0, address], 5000).into();
    Client::served_by(|stream, id, _| {
        wire.clone().serve_alone(stream, id, peer, Listener::default())
    })
}

/// Waits for 2 s, and is as long as `padding` makes it.
fn fetch_of_nothing(padding: usize) -> FetchRequest {
    let request = FetchRequest::default().with_max_wait_ms(2000).with_min_bytes(1);
    request.with_unknown_tagged_field(99, vec![0; padding].into())
}

#[tokio::test(flavor = "local", start_paused = true)]
async fn short_waits_in_a_row_hold_up_no_other_user_and_their_own_not_for_long() {
    for (address, most_delay) in [(2, Duration::from_millis(100)), (1, Duration::from_secs(7))] {
        let fake = Fake::new();
        let (wire, mut thieves) = (tight(&fake), Vec::new());
        let mut requests = frame(&fetch_of_nothing(0), 12, 0).repeat(15);
        requests.extend(frame(&fetch_of_nothing(100_000), 12, 0));
        let overdraft = [frame(&fetch_of_nothing(20_000), 12, 0), requests.clone()].concat();
        for requests in [&requests; 14].into_iter().chain([&overdraft]) {
            let mut thief = from(1, &wire);
            let _ = timeout(Duration::from_millis(5), thief.stream.write_all(requests)).await;
            thieves.push(thief);
        }
        let began = Instant::now();
        // As stock clients do, it comes back if it is cut off.
        while fake.batches_taken.get() == 0 {
            let mut hub = from(address, &wire);
            hub.send(&produce(&[("scans", 0, batch(50_000))]), 9).await;
            let _ = hub.read_frame().await;
        }
        assert!(began.elapsed() < most_delay, "{:?}", began.elapsed());
    }
}

#[tokio::test(flavor = "local", start_paused = true)]
async fn fetches_that_began_while_there_was_room_are_answered_within_what_is_left() {
    let fake = Fake::by_hand();
    let wire =
        Wire::new(fake.clone(), WireConfig { thread_bytes: 16 * MIB, ..WireConfig::default() });
    let mut readers: Vec<_> = (0..200).map(|_| Client::on(&wire)).collect();
    for reader in &mut readers {
        reader.send(&fetch(&[(0, 60)]), 12).await;
    }
    for _ in &readers {
        fake.answer(Reply::Fetched(vec![tail(&vec![batch(200_000); 5])])).await;
    }
    sleep(Duration::from_millis(500)).await;
    let mut bytes = 0;
    for reader in &mut readers {
        bytes += reader.read_frame().await.unwrap().len();
    }
    // The pipes hold 64 KiB each, and the allowances 16.
    assert!((8 * MIB..24 * MIB).contains(&bytes), "{bytes}");
}

#[tokio::test(flavor = "local", start_paused = true)]
async fn wide_fetches_that_together_exceed_the_share_are_all_answered() {
    let fake = Fake::new();
    let (wire, wide) = (tight(&fake), fetch(&Vec::from_iter((0..2000).map(|index| (index, 60)))));
    join_all((0..50).map(async |_| Client::on(&wire).call(&wide, 12).await)).await;
}

/// A thread with room for 24 fetches of all 2,000 partitions to wait.
fn for_wide_fetches(fake: &Fake) -> Rc<Wire<Fake>> {
    let (name, partitions) = ("scans".to_owned(), 2000);
    fake.apply(weir_catalog::Command::GrowTopic { name, partitions, validate_only: false })
        .unwrap();
    Wire::new(fake.clone(), WireConfig { thread_bytes: 16 * MIB, ..WireConfig::default() })
}

fn wide(offset: i64) -> FetchRequest {
    fetch(&Vec::from_iter((0..2000).map(|index| (index, offset))))
}

/// Only offset 60 has records. Looking takes as long as given.
async fn answer_wide_fetches(fake: &Fake, looking_takes: Duration) {
    loop {
        sleep(looking_takes).await;
        for (request, sender) in fake.asked.take() {
            let weir_node::Request::Fetch(asked) = request else { unreachable!() };
            let mut fetched = Vec::from_iter(asked.partitions.iter().map(|_| tail(&[])));
            let mut wait = asked.max_wait;
            if asked.partitions[0].offset.0 == 60 {
                (fetched[0], wait) = (tail(&[batch(100_000)]), Duration::ZERO);
            }
            tokio::task::spawn_local(async move {
                sleep(wait).await;
                drop(sender.send(Reply::Fetched(fetched)));
            });
        }
    }
}

#[tokio::test(flavor = "local", start_paused = true)]
async fn wide_fetches_that_wait_beyond_their_users_share_starve_none_that_has_records() {
    let fake = Fake::by_hand();
    let (wire, node) =
        (for_wide_fetches(&fake), answer_wide_fetches(&fake, Duration::from_millis(5)));
    let idle = join_all((0..40).map(async |_| {
        let (mut client, request) = (Client::on(&wire), wide(90).with_max_wait_ms(10_000));
        loop {
            client.call(&request, 12).await;
        }
    }));
    let busy = async {
        sleep(Duration::from_secs(1)).await;
        let (mut client, began) = (Client::on(&wire), Instant::now());
        for _ in 0..12 {
            let answer = client.call(&wide(60), 12).await;
            assert!(answer.responses[0].partitions[0].records.as_ref().unwrap().len() > 100_000);
        }
        assert!(began.elapsed() < Duration::from_secs(4));
    };
    tokio::select! {
        () = busy => {}
        () = node => {}
        _ = idle => {}
    }
}

#[tokio::test(flavor = "local", start_paused = true)]
async fn one_users_sessions_leave_room_for_those_of_another() {
    let config = WireConfig { session_bytes: 10_000, ..WireConfig::default() };
    let (wire, request) = (Wire::new(Fake::new(), config), fetch(&[(0, 60)]).with_session_epoch(0));
    let mut greedy = Vec::from_iter((0..100).map(|_| from(1, &wire)));
    for client in &mut greedy {
        client.call(&request, 12).await;
    }
    assert_ne!(from(2, &wire).call(&request, 12).await.session_id, 0);
}

#[tokio::test(flavor = "local", start_paused = true)]
async fn none_that_was_let_wait_is_cut_off_because_the_others_look() {
    let fake = Fake::by_hand();
    let wire = for_wide_fetches(&fake);
    let idle = join_all((0..40).map(async |_| {
        let (mut client, request) = (Client::on(&wire), wide(90).with_max_wait_ms(5000));
        loop {
            client.call(&request, 12).await;
        }
    }));
    tokio::select! {
        () = sleep(Duration::from_secs(20)) => {}
        () = answer_wide_fetches(&fake, Duration::from_millis(110)) => {}
        _ = idle => {}
    }
}

#[tokio::test(flavor = "local", start_paused = true)]
async fn one_user_has_few_questions_about_transactions_at_the_node_at_a_time() {
    use kafka_protocol::messages::DescribeTransactionsRequest;
    let fake = Fake::by_hand();
    let listener = weir_kafka::Listener { has_transactions: true, ..Default::default() };
    let mut client = Client::through(listener, &Wire::new(fake.clone(), WireConfig::default()));
    let ids = (0..40).map(|it| crate::client::name(&it.to_string())).collect();
    client.send(&DescribeTransactionsRequest::default().with_transactional_ids(ids), 0).await;
    settle().await;
    assert_eq!(fake.asked.borrow().len(), 2);
}

#[tokio::test(flavor = "local", start_paused = true)]
async fn a_stable_fetch_asks_only_about_the_partitions_that_it_names() {
    let fake = Fake::by_hand();
    let mut client =
        Client::through(Default::default(), &Wire::new(fake.clone(), WireConfig::default()));
    client.send(&crate::groups::offset_fetch("scans").with_require_stable(true), 7).await;
    let (weir_node::Request::Group(_, call), _) = fake.next().await else { panic!() };
    assert!(matches!(call.request, weir_group::GroupRequest::Unstable { partitions: Some(_), .. }));
}
