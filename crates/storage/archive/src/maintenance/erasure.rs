//! Erases the records that a sweep had to leave, because they share an object with live ones.
//!
//! Invariant: a step is made from an archived catalog. So no revival takes back the work that called for
//! it, some step of its number is recorded in the end, and the objects of the others become orphans.
//!
//! A step copies the extents that have not been swept into a new *revision* of their object, and revises each index
//! object above it. After one more segment of the archive, it finds all that it wrote in the bucket, and proposes
//! `Erase`, which replaces one root. An object that it cannot read or write is left to the next pass.
//!
//! If replication goes on after a restore, the lost cluster's revisions arrive a backup window before its deletions
//! of what they replace. So once the restored cluster is resumed, it copies each such object under a key of its own
//! generation, which the lost cluster never deletes.

use std::sync::Mutex;

use futures::{StreamExt, stream};
use rand::rngs::StdRng;
use rand::{RngCore, SeedableRng};
use weir_bucket::erase;
use weir_catalog::Command;
use weir_types::ShardId;

use super::{Maintenance, Trouble};

const TASK: &str = "erasure";
/// Each holds a path down its index in memory.
const SHARDS_AT_ONCE: usize = 4;

pub(super) async fn run(maintenance: &Maintenance<'_>) {
    let Maintenance { broker, config, .. } = maintenance;
    let seed = !config.seed ^ broker.wall().unwrap_or_default().0 as u64;
    let eraser = Eraser { maintenance, random: StdRng::seed_from_u64(seed).into() };
    loop {
        let result = eraser.erase_all().await;
        let wait = if result.is_ok() { config.chore_interval } else { config.orphan_interval };
        maintenance.rest(TASK, result, wait).await;
    }
}

struct Eraser<'a> {
    maintenance: &'a Maintenance<'a>,
    random: Mutex<StdRng>,
}

impl Eraser<'_> {
    /// Goes round the shards a step at a time, for as long as one is in the middle of a pass.
    async fn erase_all(&self) -> Result<(), Trouble> {
        loop {
            let catalog = self.maintenance.broker.catalog();
            let has_work = |&shard: &ShardId| !catalog.history().erasure(shard).pass.is_empty();
            let shards = Vec::from_iter(catalog.history().shards().filter(has_work));
            drop(catalog);
            let steps = stream::iter(shards).map(|shard| self.step(shard));
            let steps: Vec<_> = steps.buffer_unordered(SHARDS_AT_ONCE).collect().await;
            let has_more = steps.iter().any(|step| matches!(step, Ok(true)));
            let result = steps.into_iter().try_for_each(|step| step.map(drop));
            if !has_more {
                return result;
            }
            // A pass can take hours, and the alarm must neither wait nor last for that long.
            let trouble = self.maintenance.explain(result).await.err();
            self.maintenance.broker.alarm(TASK, trouble.map(|it| it.to_string()));
        }
    }

    /// Returns whether the next step is due at once: its pass goes on, or a rival took its number.
    async fn step(&self, shard: ShardId) -> Result<bool, Trouble> {
        let Maintenance { bucket, broker, erasure, replacing_roots, .. } = self.maintenance;
        let archived = self.maintenance.archived_catalog().await;
        let (history, generation) = (archived.history(), archived.generation());
        if history.erasure(shard).pass.is_empty() {
            return Ok(false);
        }
        // A leader that is cut off sees the same step due for ever, and would upload it every turn.
        self.maintenance.check_standing().await?;
        let starts = |partition| archived.uncompacted_start(partition);
        let random = self.random.lock().expect("no holder panics").next_u64();
        let trim = |trim| broker.trim(trim);
        let trimmer = archived.cluster_version().trims_extents().then_some(&trim as _);
        let erased =
            erase(*bucket, erasure, history, shard, &starts, trimmer, (generation, random)).await;
        let number = erased.step.number;
        let is_overtaken = || broker.catalog().history().erasure(shard).steps >= number;
        match self.maintenance.find(erased.uploaded).await {
            Ok(true) => {}
            // What a rival's step does not name may have been deleted already.
            Err(why) if !is_overtaken() => return Err(why),
            Ok(false) | Err(_) => return Ok(is_overtaken()),
        }

        let goes_on = erased.step.through < history.recorded_end(shard);
        let turn = replacing_roots.lock().await;
        let answer = broker.propose(Command::Erase(erased.step)).await;
        drop(turn);
        match (erased.damage, answer) {
            (Some(damage), _) => Err(damage.into()),
            (None, Some(Ok(_))) => Ok(goes_on),
            (None, _) => Ok(is_overtaken()),
        }
    }
}
