//! Writes the backlog to the archive's next slot, and tells the catalog how far that got.
//!
//! No timer is involved: a command is archived as soon as the PUT before it has ended, together
//! with whatever else arrived meanwhile. An idle cluster writes no slot.

use std::time::Duration;

use tokio::time::sleep;
use weir_index::probe;

use super::Keeper;
use crate::archive::{Archive, Slot};
use crate::{ArchiveError, Catalog, Command, SlotNumber};

pub(super) const CHORE: &str = "archive";

const RETRY_AFTER: Duration = Duration::from_millis(500);
const PROPOSE_AGAIN_AFTER: Duration = Duration::from_millis(50);
/// A restore that has given notice loses at most this many more slots to a busy keeper.
const SLOTS_PER_LOOK_FOR_NOTICE: u64 = 16;

/// Returns once the bucket is known to be this catalog's, and to honour create-only PUTs. Without
/// those, two leaders could both believe that they had filled a slot.
pub(super) async fn wait_for_usable_bucket(keeper: &Keeper<'_>) {
    let check = async || {
        keeper.check_standing().await?;
        probe(keeper.bucket).await.map_err(ArchiveError::from)
    };
    while let Err(error) = check().await {
        keeper.rest(CHORE, Err(error.into()), RETRY_AFTER).await;
    }
    keeper.seat.alarm(CHORE, None);
}

/// Writes the first slot again if it is lost. Nothing waits for that.
pub(super) async fn keep_first_slot(keeper: &Keeper<'_>) {
    let mend = async || {
        let (archive, catalog) = (keeper.archive(), keeper.seat.catalog());
        let was_written = catalog.archive.next_slot > SlotNumber::FIRST;
        if was_written && archive.slot(SlotNumber::FIRST).await?.is_none() {
            keeper.check_standing().await?;
            archive.fill(catalog.first_slot()).await?;
        }
        Ok::<_, ArchiveError>(())
    };
    loop {
        let result = mend().await.map_err(|error| match error {
            ArchiveError::Corrupt { key } => {
                format!("{key} fails its checksum; delete it, and it is written again").into()
            }
            error => error.into(),
        });
        keeper.rest("first slot", result, keeper.config.orphan_interval).await;
    }
}

pub(super) async fn run(keeper: &Keeper<'_>) {
    // Whether this keeper's last write went in at the very end of the archive.
    let mut at_head = false;
    loop {
        let catalog = keeper.seat.catalog();
        let Some(slot) = catalog.slot_to_write() else {
            keeper.seat.alarm(CHORE, None);
            keeper.seat.changed(catalog.version()).await;
            continue;
        };
        match write(keeper, &catalog, slot, at_head).await {
            Ok(archived) => {
                at_head = true;
                keeper.seat.alarm(CHORE, None);
                if !matches!(keeper.seat.propose(archived).await, Some(Ok(_))) {
                    sleep(PROPOSE_AGAIN_AFTER).await;
                }
            }
            Err(error) => {
                at_head = false;
                keeper.rest(CHORE, Err(error.into()), RETRY_AFTER).await;
            }
        }
    }
}

/// Returns the `Archived` that is true afterwards.
async fn write(
    keeper: &Keeper<'_>,
    catalog: &Catalog,
    slot: Slot,
    at_head: bool,
) -> Result<Command, ArchiveError> {
    let held = fill_or_give_way(keeper.archive(), catalog, slot).await?;
    keeper.check_own(catalog, &held).await?;
    // If every disk is an old copy, the slot may have been free only because it was pruned, and
    // the catalog would accept it all the same. Once this keeper has written at the archive's head,
    // only its own successors prune, and the catalog rejects a slot that they have passed.
    if !at_head {
        keeper.archive().check_never_pruned(held.number).await?;
    }
    Ok(Command::Archived { slot: held.number, through: held.through() })
}

/// Returns what the slot holds. Once a restore has given notice, the slot is left free for its
/// claim, and is only read.
async fn fill_or_give_way(
    archive: Archive<'_>,
    catalog: &Catalog,
    slot: Slot,
) -> Result<Slot, ArchiveError> {
    if slot.number.0.is_multiple_of(SLOTS_PER_LOOK_FOR_NOTICE)
        && archive.has_notice(catalog.archive.claim).await?
    {
        return archive.slot(slot.number).await?.ok_or(ArchiveError::GivingWay);
    }
    archive.fill(slot).await
}
