//! What is released goes, and nothing else does (I8).

use std::collections::BTreeSet;

use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use weir_bucket::*;
use weir_index::*;
use weir_types::format::Format;
use weir_types::*;

use crate::world::*;

#[tokio::test]
async fn short_retention_frees_objects_deep_under_a_root_that_long_retention_keeps() {
    let mut world = World::new(0);
    world.fill(16, &[1, 2]).await;
    let index = Uncached(&world.bucket);
    let keep = Keep { since: Some(Timestamp(5)), bytes: None };
    let front = find_front(&world.history, &index, partition(1), Offset(0), keep).await;
    assert_eq!(front.unwrap().start, Offset(10));
    world.starts.insert(partition(1), Offset(11));
    world.sweep_all().await;
    assert_eq!(world.data_keys().len(), 32 - 5);
    assert_eq!(world.audit().await.problems, []);

    let gets = world.bucket.counts().gets;
    world.sweep_all().await;
    assert_eq!(world.bucket.counts().gets, gets, "an idle sweep reads nothing");
    let stale = locate(&world.history, &Uncached(&world.bucket), partition(1), Offset(0)).await;
    assert_eq!(stale, Err(ReadFailure::Released(partition(1), Offset(0))));
}

#[tokio::test]
async fn deleted_topics_leave_only_the_newest_checkpoint_even_when_sealed_late() {
    let mut world = World::new(0);
    world.fill(21, &[1, 2]).await;
    world.deleted.extend([partition(1), partition(2)]);
    world.sweep_all().await;
    world.fill(3, &[1]).await;
    world.sweep_all().await;
    assert_eq!(world.keys(), [world.history.checkpoint(SHARD).unwrap().key]);
    let stored = world.history.to_proto();
    let shards = Vec::from_iter(stored.shards.into_values());
    assert_eq!(shards.len(), 1);
    assert!(shards[0].roots.is_empty() && shards[0].superseded_checkpoints.is_empty());
    assert_eq!(stored.holdings, History::default().to_proto().holdings);
}

#[tokio::test]
async fn a_lost_index_object_dooms_nothing() {
    let mut world = World::new(0);
    world.fill(8, &[1, 2]).await;
    let lost = world.keys().into_iter().filter(|key| key.kind == Kind::Index(1)).min().unwrap();
    world.delete([&lost]);
    world.deleted.insert(partition(1));
    assert_eq!(world.next_sweep(SHARD).await.unwrap_err(), ReadFailure::Missing(lost));
    assert_eq!(world.status(&world.sealed[0].object).await, Err(ReadFailure::Missing(lost)));
}

#[tokio::test]
async fn a_lost_or_damaged_index_object_holds_up_only_the_partitions_in_it() {
    for damaged in [None, Some(vec![7; 4000].into())] {
        let mut world = World::new(0);
        world.fill(6, &[1, 2]).await;
        let lost = world.keys().into_iter().filter(|key| key.kind == Kind::Index(1)).min().unwrap();
        let (older, sound) = (world.data_keys(), world.bucket.peek(&lost.to_string()));
        world.fill(10, &[3]).await;
        world.bucket.replace(&lost.to_string(), damaged);
        world.deleted.extend([partition(1), partition(3)]);
        while let Ok(sweep) = world.next_sweep(SHARD).await {
            let sweep = sweep.expect("the object is named for as long as it is in the way");
            world.delete(sweep.doomed.iter().flatten());
            world.history.forget(&sweep.swept);
        }
        assert_eq!(world.data_keys(), older);

        world.bucket.replace(&lost.to_string(), sound);
        world.sweep_all().await;
        let live = world.live(partition(2)).into_iter().map(|it| it.object);
        assert_eq!(world.data_keys(), live.collect());
        assert!(world.audit().await.problems.is_empty());
    }
}

#[tokio::test]
async fn an_orphan_is_one_that_can_never_be_recorded() {
    let mut world = World::new(0);
    world.fill(8, &[1]).await;
    let named = world.sealed[0].object;
    assert_eq!(world.status(&named).await, Ok(ObjectStatus::Named));
    let rival = ObjectKey { attempt: Attempt(999), ..named };
    assert_eq!(world.status(&rival).await, Ok(ObjectStatus::Orphan));

    let next = world.next_range(SHARD);
    for (range, status) in [
        (next, ObjectStatus::Pending),
        (RangeName { shard: ShardId(7), ..named.range }, ObjectStatus::Pending),
        (RangeName { generation: NOW.next(), ..named.range }, ObjectStatus::Pending),
        (RangeName { cluster: CLUSTER.next(), ..named.range }, ObjectStatus::Foreign),
        (RangeName { generation: Generation(0), ..next }, ObjectStatus::Orphan),
        (RangeName { incarnation: Incarnation(0), ..next }, ObjectStatus::Orphan),
    ] {
        assert_eq!(world.status(&ObjectKey { range, ..rival }).await, Ok(status), "{range:?}");
    }
    let mut restored = Judge::new(&world.bucket, &world.history, CLUSTER, NOW.next());
    assert_eq!(restored.status(&named, Incarnation(2)).await, Ok(ObjectStatus::Named));
    world.history = History::default();
    assert_eq!(world.status(&named).await, Ok(ObjectStatus::Pending));
}

const TOPICS: u32 = 6;

/// A command that was worked out, and reaches the catalog later or never.
enum Late {
    Fold(Fold),
    Swept(Swept),
}

/// Rival leaders, partitions that move, folds and releases that cross, sweeps that die halfway.
#[tokio::test(start_paused = true)]
async fn through_any_interleaving_live_records_stay_and_all_else_goes() {
    for seed in 0..150 {
        let (mut world, rng) = (World::new(seed), &mut StdRng::seed_from_u64(seed));
        world.bucket.set_faults(Faults {
            error_rate: 0.05,
            lost_reply_rate: 0.05,
            late_put_rate: 0.05,
            corrupt_get_rate: 0.002,
            ..Faults::default()
        });
        let mut late = Vec::new();
        for _ in 0..500 {
            step(&mut world, &mut late, rng).await;
        }
        world.bucket.set_faults(Faults::default());
        for topic in 0..TOPICS {
            check_lookups(&world, partition(topic), rng).await;
        }
        world.bucket.land_late_puts();
        world.sweep_all().await;
        delete_orphans(&world).await;
        assert_eq!(world.audit().await.problems, [], "seed {seed}");

        let live = (0..TOPICS).flat_map(|topic| world.live(partition(topic)));
        let live: BTreeSet<_> = live.map(|extent| extent.object).collect();
        assert_eq!(world.data_keys(), live, "seed {seed}");

        world.deleted.extend((0..TOPICS).map(partition));
        world.sweep_all().await;
        delete_orphans(&world).await;
        assert_eq!(world.keys().len(), world.history.shards().count(), "seed {seed}");
        assert_eq!((world.history.partitions().count(), world.bucket.overwrites()), (0, 0));
    }
}

async fn step(world: &mut World, late: &mut Vec<Late>, rng: &mut StdRng) {
    let shard = ShardId(rng.random_range(0..2));
    let some_partition = partition(rng.random_range(0..TOPICS));
    match rng.random_range(0..100) {
        0..25 => {
            // Topic 0 moves back and forth between the shards.
            let is_here = |topic: &u32| *topic == 0 || topic / 3 == u32::from(shard.0);
            let mut records = Vec::new();
            for topic in (0..TOPICS).filter(is_here) {
                let time = world.sealed.len() as i64 + rng.random_range(-40..40);
                records.extend(rng.random_bool(0.7).then_some((topic, time)));
            }
            if rng.random_bool(0.2) {
                world.upload(shard, &records).await;
            }
            let seal = world.upload(shard, &records).await;
            world.record(seal).unwrap();
        }
        25..50 => late.extend(world.next_fold(shard).await.map(Late::Fold)),
        50..85 if !late.is_empty() => match late.swap_remove(rng.random_range(0..late.len())) {
            Late::Fold(fold) => drop(world.history.fold(fold)),
            Late::Swept(swept) => world.history.forget(&swept),
        },
        85..91 => {
            let start = world.starts.entry(some_partition).or_default();
            *start = *start + rng.random_range(0..24);
        }
        91..97 => {
            let Some(sweep) = world.next_sweep(shard).await.unwrap() else { return };
            let doomed = sweep.doomed.concat();
            if rng.random_bool(0.3) {
                return world.delete(&doomed[..rng.random_range(0..=doomed.len())]);
            }
            world.delete(&doomed);
            late.push(Late::Swept(sweep.swept));
        }
        97 if rng.random_bool(0.3) => drop(world.deleted.insert(some_partition)),
        98 => delete_orphans(world).await,
        _ => {}
    }
}

async fn delete_orphans(world: &World) {
    let mut judge = Judge::new(&world.bucket, &world.history, CLUSTER, NOW);
    for key in world.keys() {
        if judge.status(&key, Incarnation(1)).await == Ok(ObjectStatus::Orphan) {
            world.delete([&key]);
        }
    }
}

async fn check_lookups(world: &World, partition: PartitionId, rng: &mut StdRng) {
    let Some(start) = world.start(partition) else { return };
    let (history, index, live) = (&world.history, Uncached(&world.bucket), world.live(partition));
    let end = world.end(partition);
    assert_eq!(locate(history, &index, partition, end.max(start)).await, Ok(vec![]));
    for from in (start.0..end.0).map(Offset) {
        let rest = &live[live.partition_point(|extent| extent.end <= from)..];
        let found = locate(history, &index, partition, from).await.unwrap();
        assert!(!found.is_empty() && rest.starts_with(&found));

        let time = Timestamp(rng.random_range(0..world.sealed.len() as i64));
        let first = rest.iter().find(|extent| extent.max_timestamp >= time).copied();
        assert_eq!(
            find_time(history, &index, partition, from, weir_types::Since::Dated(time)).await,
            Ok(first)
        );

        let newest = find_newest(history, &index, partition, from..Offset(u64::MAX)).await.unwrap();
        let whole = &rest[usize::from(rest[0].base < from)..];
        for candidates in [rest, whole] {
            let best = candidates.iter().rev().max_by_key(|extent| extent.max_timestamp);
            assert!(newest.len() <= 2 && best.is_none_or(|best| newest.contains(best)));
        }

        let keep = rng.random_range(1..4000);
        let keeps_enough = |at: &usize| rest[*at..].iter().map(|e| e.bytes).sum::<u64>() >= keep;
        let expected = (0..rest.len()).rfind(keeps_enough).map_or(from, |at| rest[at].base);
        let found = start_for_size(history, &index, partition, from, keep).await;
        assert_eq!(found.unwrap().start, expected.max(from));
    }
}
