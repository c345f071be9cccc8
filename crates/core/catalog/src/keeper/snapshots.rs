//! Snapshots the catalog into the archive, so that a restore is quick and old slots can go.
//!
//! Two snapshots are kept, with every slot since the older: either is enough for a restore.
//! A generation prunes only its own slots. A survivor of the one before may not have heard that its
//! last slot was written, and must find that slot, and the claim after it, still there.

use super::{Keeper, Trouble};
use crate::{Catalog, SlotNumber};

pub(super) async fn run(keeper: &Keeper<'_>) {
    let mut newest = None;
    loop {
        let result = snapshot_if_due(keeper, &mut newest).await;
        keeper.rest("snapshot", result, keeper.config.chore_interval).await;
    }
}

async fn snapshot_if_due(
    keeper: &Keeper<'_>,
    newest: &mut Option<SlotNumber>,
) -> Result<(), Trouble> {
    let archive = keeper.archive();
    let last = match *newest {
        Some(last) => last,
        None => *newest.insert(archive.snapshots().await?.pop().unwrap_or_default()),
    };
    let since = keeper.seat.catalog().archive.next_slot.0.saturating_sub(last.0);
    if since < keeper.config.slots_per_snapshot {
        return Ok(());
    }
    let catalog = keeper.archived_catalog().await;
    keeper.check_standing().await?;
    archive.write_snapshot(&catalog).await?;
    *newest = Some(catalog.archive.next_slot);
    prune(keeper, &catalog).await
}

async fn prune(keeper: &Keeper<'_>, catalog: &Catalog) -> Result<(), Trouble> {
    let archive = keeper.archive();
    let mut snapshots = archive.snapshots().await?;
    // Later ones are a successor's, perhaps of a generation whose claim this one has not seen.
    snapshots.retain(|&snapshot| snapshot <= catalog.archive.next_slot);
    let [stale @ .., older, _newer] = snapshots.as_slice() else { return Ok(()) };
    archive.delete_snapshots(stale).await?;
    let mut slots = archive.slots(catalog.archive.claim.next()).await?;
    slots.retain(|slot| slot < older);
    Ok(archive.delete_slots(&slots).await?)
}
