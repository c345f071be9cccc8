//! Writers and readers of a compacted topic, which no other client touches.

mod reader;
mod writer;

use std::rc::Rc;

use futures::future::join_all;
use rustc_hash::FxHashSet;
use tokio::task::{JoinHandle, spawn_local};
use weir_catalog::Command;
use weir_types::{Offset, PartitionId};

use self::writer::Writer;
use crate::clients::admin::{COMPACTED_TOPIC, command, create};
use crate::clients::next_turn;
use crate::clients::undelete::change;
use crate::oracle::{Replay, TOMBSTONES_LAST};
use crate::world::World;

/// By their transactional ids.
const WRITERS: [Option<&str>; 4] = [None, None, Some("depot"), Some("van")];

/// Ends once nothing more is written.
pub fn start(world: &Rc<World>) -> JoinHandle<()> {
    spawn_local(keep_the_topic(world.clone()));
    for _ in 0..3 {
        spawn_local(reader::run(world.clone()));
    }
    let running = join_all(WRITERS.map(|name| writer::run(world.clone(), name)));
    spawn_local(async { drop(running.await) })
}

/// For a cluster at peace: only the latest values are left, for readers and in the bucket.
pub async fn audit(world: &Rc<World>) {
    let partitions =
        world.eventually("the topic exists", async || find_or_create(world).await).await;
    for name in WRITERS {
        world
            .eventually("open transactions are aborted", async || Writer::start(world, name).await)
            .await;
    }
    for partition in partitions {
        let goal = format!("{partition} has been read");
        world.eventually(&goal, async || reader::replay(world, partition).await).await;
        // Like retention, `min.compaction.lag.ms` then ends late by as much as the clocks are wrong.
        if world.oracle.borrow().records.skews.has_one_been_far_off() && has_min_lag(world) {
            continue;
        }
        let goal = format!("{partition} is wholly compacted");
        world.eventually(&goal, async || replay_if_clean(world, partition).await).await;
        // Deletion may have a backlog, so each step of progress has its own time.
        let (goal, mut left) =
            (format!("no object holds an erased value of {partition}"), usize::MAX);
        while left > 0 {
            let fewer =
                async || objects_with_erased_values(world, partition).await.filter(|&it| it < left);
            left = world.eventually(&goal, fewer).await;
        }
    }
}

/// The partition is read again each time, since a write that was given up may still arrive.
async fn objects_with_erased_values(world: &Rc<World>, partition: PartitionId) -> Option<usize> {
    let (replay, store) = (replay_if_clean(world, partition).await?, &world.bucket.store);
    let erased = FxHashSet::from_iter(world.oracle.borrow().tables.erased(&replay));
    let mut keys = store.keys();
    keys.retain(|key| {
        store.peek(key).is_some_and(|it| it.windows(8).any(|it| erased.contains(it)))
    });
    if !keys.is_empty() {
        world.note(format_args!("erased values of {partition} are in {keys:?}"));
        world.rest(1000..=1000).await;
    }
    Some(keys.len())
}

async fn replay_if_clean(world: &Rc<World>, partition: PartitionId) -> Option<Replay> {
    world.rest(200..=200).await;
    let (replay, catalog) = (reader::replay(world, partition).await?, world.cluster().catalog()?);
    let is_done = catalog.uncompacted_start(partition)? >= catalog.history().sealed_end(partition);
    let end = catalog.history().compacted_end(partition);
    (is_done && world.oracle.borrow().tables.is_clean(&replay, end)).then_some(replay)
}

async fn keep_the_topic(world: Rc<World>) {
    while next_turn(&world).await {
        if let Some(all) = find_or_create(&world).await
            && let Some(catalog) = world.cluster().catalog().filter(|_| world.dice.chance(0.02))
        {
            let start = Offset(
                catalog.history().sealed_end(all[0]).0.saturating_sub(world.dice.within(0..40)),
            );
            world.oracle.borrow_mut().tables.may_start_at(all[0], start);
            command(&world, &world.cluster(), Command::RaiseStart(vec![(all[0], start)])).await;
        }
        if world.plan.undeletes && !world.is_closing.get() && world.dice.chance(0.05) {
            change(&world, Command::DeleteTopic { name: COMPACTED_TOPIC.into() }).await;
            world.rest(0..=2000).await;
        }
    }
}

pub async fn find_or_create(world: &Rc<World>) -> Option<Vec<PartitionId>> {
    let catalog = world.cluster().catalog()?;
    if let Some((deletion, _)) = catalog.deleted_topics().find(|it| it.1.name == COMPACTED_TOPIC) {
        change(world, Command::UndeleteTopic { deletion, name: COMPACTED_TOPIC.into() }).await?;
        world.counts.borrow_mut().tables_undeleted += 1;
    } else if partitions(world).is_none() {
        let settings = [
            ("cleanup.policy", "compact"),
            ("delete.retention.ms", &TOMBSTONES_LAST.as_millis().to_string()),
            ("min.compaction.lag.ms", world.dice.pick(&["0", "0", "1000"])),
            ("max.compaction.lag.ms", world.dice.pick(&["1000", "4000"])),
            ("min.cleanable.dirty.ratio", world.dice.pick(&["0", "0.5"])),
        ];
        let settings = settings.map(|(name, value)| (name.into(), value.into())).into();
        create(world, COMPACTED_TOPIC.into(), world.plan.partitions.clamp(2, 3), settings).await;
    }
    partitions(world)
}

fn has_min_lag(world: &World) -> bool {
    let policy = || world.cluster().catalog()?.topic(COMPACTED_TOPIC)?.settings.cleaning();
    policy().is_none_or(|it| !it.min_lag.is_zero())
}

fn partitions(world: &World) -> Option<Vec<PartitionId>> {
    Some(world.cluster().catalog()?.topic(COMPACTED_TOPIC)?.partitions().collect())
}
