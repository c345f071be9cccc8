//! Which answers go through the broker's send window, and what a reader hears while it has no turn.

use std::sync::{Arc, Mutex};

use bytes::Bytes;
use kafka_protocol::messages::FetchResponse;
use tokio::sync::oneshot;
use tokio::time::Instant;
use weir_kafka::{Backend, Lag, LagKind, Listener, SendWindow, Wire, WireConfig, log_in};
use weir_node::Reply;
use weir_types::{BatchBuilder, Timestamp};

use crate::client::{Client, fetch};
use crate::fake::{FOUND, Fake, WALL, tail};
use crate::fetch::said;

const SIZE: usize = 10_000;

#[derive(Default)]
struct Window(Mutex<Seen>);

#[derive(Default)]
struct Seen {
    is_full: bool,
    waiting: Vec<(Lag, oneshot::Sender<()>)>,
    held: Vec<Lag>,
}

impl SendWindow for Window {
    fn turn(&self, lag: Lag) -> Option<oneshot::Receiver<()>> {
        let (mut seen, (sender, turn)) = (self.0.lock().unwrap(), oneshot::channel());
        seen.waiting.push((lag, sender));
        seen.is_full.then_some(turn)
    }

    fn largest_answer(&self, _: Lag) -> usize {
        usize::MAX
    }

    fn hold(&self, lag: Lag, bytes: usize) {
        assert!(bytes > SIZE);
        self.0.lock().unwrap().held.push(lag);
    }
}

fn connect(fake: &Fake) -> (Client, Arc<Window>) {
    let (window, fake) = (Arc::new(Window::default()), fake.clone());
    let its = window.clone();
    let client = Client::served_by(async move |stream, id, peer| {
        let wire = Wire::new(fake.clone(), WireConfig::default());
        let mut arrival =
            log_in(None, || fake.view(), &|| (), stream, id, peer, Listener::default()).await?;
        arrival.send_through(its);
        arrival.serve(wire, &|_| true).await.map(drop)
    });
    (client, window)
}

fn aged(seconds: i64) -> Bytes {
    let time = Timestamp(WALL.0 - seconds * 1000);
    BatchBuilder::default().record(time, &[0; SIZE]).build().bytes().clone()
}

async fn read(fake: &Fake, client: &mut Client, offset: i64, age_s: i64) -> FetchResponse {
    client.send(&fetch(&[(0, offset)]), 12).await;
    fake.answer(Reply::Fetched(vec![tail(&[aged(age_s)])])).await;
    client.receive().await
}

#[tokio::test(flavor = "local", start_paused = true)]
async fn only_old_records_go_through_the_window_and_not_those_of_a_reader_that_keeps_up() {
    let fake = Fake::by_hand();
    let (mut client, window) = connect(&fake);
    for age_s in [500, 30, 0, 30] {
        read(&fake, &mut client, 60, age_s).await;
    }
    read(&fake, &mut client, FOUND.end.0 as i64, 900).await;
    let expected = [LagKind::Replays, LagKind::StartedLate, LagKind::FellBehind];
    assert_eq!(Vec::from_iter(window.0.lock().unwrap().held.iter().map(|it| it.kind)), expected);
}

#[tokio::test(flavor = "local", start_paused = true)]
async fn one_answer_without_its_busy_partition_does_not_make_a_reader_seem_quick() {
    let fake = Fake::by_hand();
    let (mut client, window) = connect(&fake);
    for span_s in [3, 100, 2] {
        let [first, last] = [500, 500 - span_s].map(|age_s| Timestamp(WALL.0 - age_s * 1000));
        let batch = BatchBuilder::default().record(first, &[0; SIZE]).record(last, &[]).build();
        client.send(&fetch(&[(0, 60)]), 12).await;
        fake.answer(Reply::Fetched(vec![tail(&[batch.bytes().clone()])])).await;
        let _: FetchResponse = client.receive().await;
    }
    let held = &window.0.lock().unwrap().held;
    assert_eq!(Vec::from_iter(held.iter().map(|it| it.progress.as_secs())), [3, 6, 2]);
}

#[tokio::test(flavor = "local", start_paused = true)]
async fn a_reader_without_a_turn_is_told_of_no_partition_within_a_second_and_keeps_its_place() {
    let fake = Fake::by_hand();
    let (mut client, window) = connect(&fake);
    window.0.lock().unwrap().is_full = true;
    let first = read(&fake, &mut client, 60, 500).await;
    let began = Instant::now();
    let second = client.call(&fetch(&[(0, 60)]), 12).await;
    assert_eq!(began.elapsed().as_secs(), 1);
    for response in [first, second] {
        assert!(response.responses.is_empty() && response.throttle_time_ms > 0);
    }

    client.send(&fetch(&[(0, 60)]), 12).await;
    client.assert_silence().await;
    let waiting = std::mem::take(&mut window.0.lock().unwrap().waiting);
    assert!(waiting.iter().all(|(lag, _)| lag.served_at == waiting[0].0.served_at));
    waiting.into_iter().next_back().unwrap().1.send(()).unwrap();
    fake.answer(Reply::Fetched(vec![tail(&[aged(500)])])).await;
    assert_eq!(said(&client.receive().await)[0].3, aged(500));
}
