//! Bad input gets an error or a closed connection, and nothing of it is written.

use bytes::Bytes;
use kafka_protocol::messages::{ApiVersionsRequest, MetadataRequest};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use weir_kafka::{Closed, Wire, WireConfig};
use weir_types::{BatchBuilder, Compression, Timestamp, crc32c};

use crate::client::{Client, fetch, frame, produce, sized};
use crate::fake::{Fake, batch};
use crate::produce::partitions;
use crate::versions::Tour;

/// Why the connection that sends this is closed.
async fn fate(bytes: &[u8]) -> Closed {
    let fake = Fake::by_hand();
    let mut client = Client::of(&fake);
    client.write(bytes).await;
    let closed = client.closed().await;
    assert!(fake.asked.borrow().is_empty());
    closed
}

/// A frame of a version that is not flexible, with no client id.
fn raw(key: i16, version: i16, body: &[&[u8]]) -> Vec<u8> {
    sized(
        &[&key.to_be_bytes()[..], &version.to_be_bytes(), &[0; 4], &[0xff; 2], &body.concat()]
            .concat(),
    )
}

#[tokio::test(flavor = "local", start_paused = true)]
async fn a_frame_that_cannot_be_served_is_refused_by_its_first_bytes() {
    for opening in [&[0, 0, 0, 0][..], &[0, 0, 0, 9], &[0xff; 4], b"GET / HTTP/1.1"] {
        assert!(matches!(fate(opening).await, Closed::ImpossibleSize { .. }));
    }
    assert!(matches!(fate(&[0, 0x30, 0, 0, 0, 3, 0, 1]).await, Closed::TooLarge { .. }));
    assert!(matches!(fate(&raw(27, 0, &[])).await, Closed::UnknownApi { key: 27 }));
    for (key, version) in [(0, -1), (0, 14), (1, 18), (3, -1)] {
        assert!(matches!(fate(&raw(key, version, &[])).await, Closed::UnsupportedVersion { .. }));
    }
}

#[tokio::test(flavor = "local", start_paused = true)]
async fn no_part_of_a_request_that_is_cut_short_takes_effect() {
    let two_batches = produce(&[("scans", 0, batch(5)), ("scans", 1, batch(5))]);
    for whole in
        [frame(&two_batches, 7, 0), frame(&two_batches, 9, 0), frame(&fetch(&[(0, 0)]), 12, 0)]
    {
        for end in 14..whole.len() {
            assert!(matches!(fate(&sized(&whole[4..end])).await, Closed::Malformed { .. }));
        }
    }
}

#[tokio::test(flavor = "local", start_paused = true)]
async fn a_count_is_held_to_its_frame_and_to_a_limit() {
    let before_topics: [(i16, i16, &[u8]); 3] =
        [(0, 7, &[0xff, 0xff, 0, 1, 0, 0, 0, 0]), (1, 4, &[0; 17]), (3, 1, &[])];
    for (key, version, fields) in before_topics {
        // Zeros are valid topics with no name, so only the limit stops the last of these.
        for (count, padding) in [(i32::MAX, 100), (50, 10), (70_000, 6 * 70_000)] {
            let frame = raw(key, version, &[fields, &count.to_be_bytes(), &vec![0; padding]]);
            assert!(matches!(fate(&frame).await, Closed::Malformed { .. }), "API {key}: {count}");
        }
    }
    let repeated = MetadataRequest::default().with_topics(Some(vec![Default::default(); 60_000]));
    assert_eq!(Client::of(&Fake::new()).call(&repeated, 1).await.topics.len(), 1);
}

/// Alters a batch, and gives it the checksum that it then needs.
fn forged(alter: impl FnOnce(&mut [u8])) -> Bytes {
    let mut bytes = batch(5).to_vec();
    alter(&mut bytes);
    let checksum = crc32c(&bytes[21..]);
    bytes[17..21].copy_from_slice(&checksum.to_be_bytes());
    bytes.into()
}

#[tokio::test(flavor = "local", start_paused = true)]
async fn a_bad_batch_gets_its_error_and_never_reaches_the_node() {
    let mut flipped = batch(5).to_vec();
    flipped[68] ^= 1;
    let bomb = BatchBuilder::default()
        .compression(Compression::Zstd)
        .record(Timestamp(0), &vec![0; 65 << 20]);
    let fake = Fake::by_hand();
    let mut client = Client::of(&fake);
    for (batch, code) in [
        (flipped.into(), 2),
        (forged(|bytes| (bytes[26], bytes[60]) = (1, 2)), 87), // Claims two records.
        (forged(|bytes| bytes[16] = 1), 43),                   // An older format.
        (forged(|bytes| bytes[22] = 7), 76),                   // No such codec.
        (forged(|bytes| bytes[22] = 1), 87),                   // Is not gzip.
        (Bytes::new(), 87),
        (batch(5).repeat(2).into(), 87),
        (batch(2 << 20), 10),
        (bomb.build().bytes().clone(), 10),
    ] {
        let response = client.call(&produce(&[("scans", 0, batch)]), 9).await;
        assert_eq!(
            (partitions(&response)[0].error_code, partitions(&response)[0].base_offset),
            (code, -1)
        );
    }
    let response = client.call(&produce(&[("scans", 0, batch(5))]).with_acks(2), 9).await;
    assert_eq!(partitions(&response)[0].error_code, 21);
    assert!(fake.asked.borrow().is_empty());
}

#[tokio::test(flavor = "local", start_paused = true)]
async fn a_mutated_request_is_answered_or_refused_but_never_breaks_the_broker() {
    let mut random = StdRng::seed_from_u64(1);
    let wire = Wire::new(Fake::new(), WireConfig::default());
    for valid in Tour::take().await.frames {
        for _ in 0..200 {
            let mut mutated = valid.clone();
            for _ in 0..random.random_range(1..4) {
                let place = random.random_range(5..mutated.len());
                mutated[place] =
                    [0, 1, 0x7f, 0x80, 0xff, random.random()][random.random_range(0..6)];
            }
            // The second request draws a response even if the first has come to say acks=0.
            mutated.extend(frame(&ApiVersionsRequest::default(), 0, 0));
            let mut client = Client::on(&wire);
            client.write(&mutated).await;
            if client.read_frame().await.is_err() {
                let closed = client.closed().await;
                assert!(!matches!(closed, Closed::Unencodable { .. }), "{closed}");
            }
        }
    }
}
