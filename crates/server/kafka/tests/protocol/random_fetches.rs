//! Fetches with every mix of limits, over a slow bucket and beside live partitions, never skip or repeat (P4).

use std::time::Duration;

use kafka_protocol::messages::FetchResponse;
use rand::prelude::*;
use tokio::time::sleep;
use weir_kafka::{Backend, Wire, WireConfig};
use weir_node::{Reply, Request};
use weir_types::batches;

use crate::client::{Client, fetch};
use crate::fake::{FOUND, Fake, batch, cold, tail};

const BYTES: [i32; 6] = [0, 1, 3000, 5000, 6000, 1 << 20];

/// Answers for the node and the bucket, each time after a while, with a few batches of some size.
async fn serve_at_random(fake: &Fake, random: &mut StdRng) {
    loop {
        sleep(Duration::from_millis(random.random_range(1..100))).await;
        let mut some_batches = |fewest| {
            let size = *[100, 1000, 3000].choose(random).unwrap();
            vec![batch(size); random.random_range(fewest..3)]
        };
        let sealed = some_batches(1);
        for (request, reply) in fake.asked.take() {
            let Request::Fetch(asked) = request else { panic!("{request:?}") };
            let answers = asked.partitions.iter().map(|it| match it.offset < FOUND.sealed_end {
                true => cold(),
                false if some_batches(0).is_empty() => tail(&some_batches(1)),
                false => tail(&[]),
            });
            // A cold read may have ended that round.
            drop(reply.send(Reply::Fetched(answers.collect())));
        }
        let latency = *[0, 30, 200, 2000].choose(random).unwrap();
        fake.cold_read.replace((Duration::from_millis(latency), Some(sealed)));
    }
}

#[tokio::test(flavor = "local", start_paused = true)]
async fn every_response_continues_the_offsets_that_were_asked_for_and_none_has_to_be_withheld() {
    let (fake, config) = (Fake::by_hand(), WireConfig::default());
    let (meters, mut served) = (config.meters.clone(), 0);
    let mut client = Client::on(&Wire::new(fake.clone(), config));
    for seed in 0..3000 {
        let random = &mut StdRng::seed_from_u64(seed);
        sleep(Duration::from_secs(*[0, 0, 1, 12].choose(random).unwrap())).await;
        let positions = [0, 1, 2].map(|index| (index, *[10, 60].choose(random).unwrap()));
        let mut request = fetch(&positions)
            .with_min_bytes(*BYTES.choose(random).unwrap())
            .with_max_bytes(*BYTES.choose(random).unwrap())
            .with_max_wait_ms(random.random_range(0..2000));
        for asked in &mut request.topics[0].partitions {
            asked.partition_max_bytes = *BYTES.choose(random).unwrap();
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
    assert!(served > 3000);
}
