//! Fetches with every mix of limits, over a slow bucket and beside live partitions, never skip or repeat (P4).

use std::time::Duration;

use bytes::Bytes;
use kafka_protocol::messages::FetchResponse;
use rand::prelude::*;
use tokio::time::sleep;
use weir_kafka::{Backend, Wire, WireConfig};
use weir_node::{FetchPartition, Reply, Request};
use weir_types::batches;

use crate::client::{Client, fetch};
use crate::fake::{FOUND, Fake, batch, cold, tail};

const BYTES: [i32; 7] = [0, 1, 3000, 5000, 6000, 8000, 1 << 20];

/// Half of these are large, so that the response's own limit is often the one that counts.
fn often_large(random: &mut StdRng) -> i32 {
    if random.random() { 1 << 20 } else { *BYTES.choose(random).unwrap() }
}

fn some_batches(random: &mut StdRng) -> Vec<Bytes> {
    let (size, most) =
        *[(100, 20), (100, 20), (500, 4), (2000, 1), (2000, 1), (7000, 1)].choose(random).unwrap();
    vec![batch(size); random.random_range(1..=most)]
}

/// Answers for the node and the bucket. Like a node, it mostly holds a question for which it has no news.
async fn serve_at_random(fake: &Fake, random: &mut StdRng) {
    loop {
        sleep(Duration::from_millis(random.random_range(1..100))).await;
        for (request, reply) in fake.asked.take() {
            let Request::Fetch(asked) = &request else { panic!("{request:?}") };
            let answer = |it: &FetchPartition| match it.offset < FOUND.sealed_end {
                true => Some(cold()),
                false => random.random_bool(0.1).then(|| tail(&some_batches(random))),
            };
            let news = Vec::from_iter(asked.partitions.iter().map(answer));
            if news.iter().all(Option::is_none) && random.random_bool(0.95) {
                fake.asked.borrow_mut().push_back((request, reply));
            } else {
                // A cold read may have ended that round.
                let answers = news.into_iter().map(|it| it.unwrap_or(tail(&[])));
                drop(reply.send(Reply::Fetched(answers.collect())));
            }
        }
        let latency = *[0, 30, 200, 2000].choose(random).unwrap();
        fake.cold_read.replace((Duration::from_millis(latency), Some(some_batches(random))));
    }
}

#[tokio::test(flavor = "local", start_paused = true)]
async fn every_response_continues_the_offsets_that_were_asked_for_and_none_has_to_be_withheld() {
    let (fake, config) = (Fake::by_hand(), WireConfig::default());
    let (meters, mut served) = (config.meters.clone(), 0);
    let mut client = Client::on(&Wire::new(fake.clone(), config));
    for seed in 0..30_000 {
        let random = &mut StdRng::seed_from_u64(seed);
        sleep(Duration::from_secs(*[0, 0, 1, 12].choose(random).unwrap())).await;
        let positions = [0, 1, 2].map(|index| (index, *[10, 60].choose(random).unwrap()));
        let mut request = fetch(&positions)
            .with_min_bytes(often_large(random))
            .with_max_bytes(*BYTES.choose(random).unwrap())
            .with_max_wait_ms(random.random_range(0..2000));
        for asked in &mut request.topics[0].partitions {
            asked.partition_max_bytes = often_large(random);
        }
        client.send(&request, 12).await;
        let response: FetchResponse = tokio::select! {
            biased;
            response = client.receive() => response,
            () = serve_at_random(&fake, random) => unreachable!(),
        };
        for (part, (_, from)) in response.responses[0].partitions.iter().zip(positions) {
            for (batch, due) in batches(part.records.as_ref().unwrap()).zip(from as u64..) {
                assert_eq!(batch.base_offset().0, due, "seed {seed}");
                served += 1;
            }
        }
        assert_eq!(meters.totals(&fake.view().catalog).mismatches, 0, "seed {seed}");
    }
    assert!(served > 30_000);
}
