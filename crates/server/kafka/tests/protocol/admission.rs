//! Heavy producers take turns, so that light ones find little ahead of them.

use std::time::Duration;

use kafka_protocol::messages::ProduceResponse;
use tokio::time::sleep;
use weir_kafka::{Wire, WireConfig};
use weir_node::{Appended, Reply, Request};
use weir_types::Offset;

use crate::client::{Client, produce};
use crate::fake::{Fake, batch, settle};

const LARGE: usize = 900_000;

/// A light producer has been served, and `count` others have each sent a large record since, to
/// partitions 0, 1 and 2 in turn. They are on separate threads of one broker.
async fn crowd(count: i32) -> (Fake, Client, Vec<Client>) {
    let (fake, config) = (Fake::new(), WireConfig::default());
    let client = || Client::on(&Wire::new(fake.clone(), config.clone()));
    let (mut light, mut heavy) = (client(), Vec::new());
    light.call(&produce(&[("scans", 3, batch(100))]), 9).await;
    fake.by_hand.set(true);
    for partition in 0..count {
        heavy.push(client());
        send(heavy.last_mut().unwrap(), partition % 3, LARGE).await;
    }
    (fake, light, heavy)
}

async fn send(client: &mut Client, partition: i32, size: usize) {
    client.send(&produce(&[("scans", partition, batch(size))]), 9).await;
    settle().await;
}

/// The partitions of the produces that the node has not answered.
fn at_node(fake: &Fake) -> Vec<u32> {
    let partition = |request: &Request| match request {
        Request::Produce(batches) => batches[0].0.index,
        _ => panic!("only produces were sent"),
    };
    fake.asked.borrow().iter().map(|(request, _)| partition(request)).collect()
}

async fn acknowledge_one(fake: &Fake) {
    fake.answer(Reply::Produced(vec![Ok(Appended {
        base: Offset(0),
        start: Offset(0),
        earlier_by: 0,
    })]))
    .await;
    settle().await;
}

#[tokio::test(flavor = "local", start_paused = true)]
async fn a_light_producer_finds_one_large_request_ahead_however_many_wait() {
    let (fake, mut light, _heavy) = crowd(3).await;
    send(&mut light, 3, 100).await;
    assert_eq!(at_node(&fake), [0, 3]);
}

#[tokio::test(flavor = "local", start_paused = true)]
async fn heavy_producers_go_in_the_order_in_which_they_asked() {
    let (fake, _light, mut heavy) = crowd(3).await;
    send(&mut heavy[0], 0, LARGE).await;
    for partition in [0, 1, 2, 0] {
        assert_eq!(at_node(&fake), [partition]);
        acknowledge_one(&fake).await;
    }
    heavy[0].receive::<ProduceResponse>().await;
    heavy[0].receive::<ProduceResponse>().await;
}

#[tokio::test(flavor = "local", start_paused = true)]
async fn a_small_request_does_not_overtake_a_large_one_of_its_connection() {
    let (fake, _light, mut heavy) = crowd(2).await;
    send(&mut heavy[1], 2, 100).await;
    assert_eq!(at_node(&fake), [0]);
    acknowledge_one(&fake).await;
    assert_eq!(at_node(&fake), [1, 2]);
}

#[tokio::test(flavor = "local", start_paused = true)]
async fn a_stuck_shard_or_a_hang_up_does_not_keep_the_turn() {
    let (fake, _light, mut heavy) = crowd(3).await;
    sleep(Duration::from_millis(110)).await;
    assert_eq!(at_node(&fake), [0, 1]);
    drop(heavy.remove(1));
    settle().await;
    assert_eq!(at_node(&fake), [0, 1, 2]);
}

#[tokio::test(flavor = "local", start_paused = true)]
async fn the_wait_behind_stuck_producers_does_not_grow_with_their_number() {
    let (fake, _light, _heavy) = crowd(20).await;
    assert_eq!(at_node(&fake).len(), 1);
    sleep(Duration::from_millis(510)).await;
    assert_eq!(at_node(&fake).len(), 20);
}

#[tokio::test(flavor = "local", start_paused = true)]
async fn with_no_light_producer_to_protect_nobody_is_held() {
    let (fake, _light, mut heavy) = crowd(3).await;
    sleep(Duration::from_secs(2)).await;
    for (client, partition) in heavy.iter_mut().zip(0..) {
        send(client, partition, LARGE).await;
    }
    assert_eq!(at_node(&fake), [0, 1, 2, 0, 1, 2]);
}

#[tokio::test(flavor = "local", start_paused = true)]
async fn a_light_producer_that_turns_heavy_is_protected_no_longer() {
    let (fake, mut was_light, mut heavy) = crowd(1).await;
    send(&mut was_light, 3, LARGE).await;
    send(&mut heavy[0], 0, LARGE).await;
    assert_eq!(at_node(&fake), [0, 3, 0]);
}
