//! Damage is an error: never wrong data, a skipped offset or a panic (I9).

use bytes::Bytes;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use weir_bucket::*;
use weir_index::*;
use weir_types::format::{decode, encode};
use weir_types::*;

use crate::world::*;

/// Each offset's batch must be right, or refused.
async fn refusals(world: &World) -> usize {
    let mut refused = 0;
    for Extent { partition, base, max_timestamp, .. } in world.sealed.iter().copied() {
        let read = match locate(&world.history, &Uncached(&world.bucket), partition, base).await {
            Ok(extents) => read_extent(&world.bucket, &extents[0]).await,
            Err(failure) => Err(failure),
        };
        match read {
            Ok(bytes) => assert_eq!(bytes, chunk(partition, base, max_timestamp.0).bytes),
            Err(_) => refused += 1,
        }
    }
    refused
}

#[tokio::test]
async fn a_flipped_bit_in_any_byte_of_any_object_is_noticed() {
    let mut world = World::new(0);
    world.fill(9, &[1, 3]).await;
    world.sweep_all().await;
    assert_eq!(world.audit().await.problems, []);
    for key in world.keys() {
        let name = key.to_string();
        let sound = world.bucket.peek(&name).unwrap();
        for at in 0..sound.len() {
            let mut damaged = sound.to_vec();
            damaged[at] ^= 1 << (at % 8);
            world.bucket.replace(&name, Some(damaged.into()));
            refusals(&world).await;
            let problems = world.audit().await.problems;
            assert!(problems.contains(&ReadFailure::Corrupt(key).into()), "{key} at {at}");
        }
        world.bucket.replace(&name, Some(sound));
    }
}

#[tokio::test]
async fn a_lost_shortened_or_swapped_object_is_an_error_and_not_an_absence() {
    let mut world = World::new(0);
    world.fill(8, &[1, 2]).await;
    let mut keys = world.keys();
    keys.retain(|key| key.kind != Kind::Checkpoint);
    for key in &keys {
        let name = key.to_string();
        let sound = world.bucket.peek(&name).unwrap();
        let others = keys.iter().filter(|other| *other != key);
        let swapped = others.map(|other| world.bucket.peek(&other.to_string()));
        let ruins = [None, Some(Bytes::new()), Some(sound.slice(..20))];
        for ruin in ruins.into_iter().chain(swapped.collect::<Vec<_>>()) {
            world.bucket.replace(&name, ruin);
            assert!(refusals(&world).await > 0, "{key}");
        }
        world.bucket.replace(&name, Some(sound));
    }
}

#[tokio::test]
async fn an_audit_does_not_take_the_writers_word() {
    let mut world = World::new(0);
    let lie = Chunk { end: Offset(3), ..chunk(partition(1), Offset(0), 0) };
    let run = FinishedRun {
        partition: partition(1),
        retention_class: Default::default(),
        chunks: vec![lie],
        aborted: Vec::new(),
    };
    let seal = upload(
        &world.bucket,
        world.next_range(SHARD),
        Attempt(1),
        Layout::new(vec![run], None),
        Bytes::new(),
    );
    world.record(seal.await.unwrap()).unwrap();
    assert!(matches!(world.audit().await.problems[0], Problem::Mismatch { .. }));
}

fn mutate(bytes: &[u8], rng: &mut StdRng) -> Vec<u8> {
    let mut bytes = bytes.to_vec();
    for _ in 0..rng.random_range(1..4) {
        let at = rng.random_range(0..bytes.len());
        match rng.random_range(0..4) {
            0 => drop(bytes.remove(at)),
            1 => drop(bytes.splice(at..at, [0xff; 8])),
            _ => bytes[at] = rng.random(),
        }
    }
    bytes
}

#[tokio::test]
async fn mutated_histories_seals_and_keys_cause_no_panic() {
    let mut world = World::new(0);
    world.fill(11, &[1, 2]).await;
    let seal = world.upload(SHARD, &[(1, 0), (2, 0)]).await;
    let key = seal.checkpoint.key.to_string();
    let (history, seal) = (encode(&world.history), encode(&seal));
    assert_eq!(decode(&history), Ok(world.history.clone()));

    let (rng, index) = (&mut StdRng::seed_from_u64(0), Uncached(&world.bucket));
    for _ in 0..10_000 {
        if let Ok(history) = decode::<History>(&mutate(&history, rng)) {
            let _ = locate(&history, &index, partition(1), Offset(3)).await;
            let _ = find_newest(&history, &index, partition(1), Offset(3)..Offset(u64::MAX)).await;
            let _ = start_for_size(&history, &index, partition(1), Offset(3), 500).await;
            let _ = sweep(
                &world.bucket,
                &history,
                SHARD,
                &|_| Some(Offset(9)),
                history.recorded_end(SHARD),
                9,
            )
            .await;
        }
        if let Ok(seal) = decode(&mutate(&seal, rng)) {
            let _ = world.history.clone().record(seal, |_, end| Some(end));
        }
        let text = String::from_utf8_lossy(&mutate(key.as_bytes(), rng)).into_owned();
        assert!(ObjectKey::parse(&text).is_none_or(|key| key.to_string() == text));
    }
}
