//! Says from the index how much of a partition waits to be compacted, and whether that is due.
//!
//! It is asked about every compacted partition on every turn. So a pointer is opened only if it lies across
//! an end of what may be compacted, and what it holds is remembered for as long as that stays true.

use std::collections::BTreeMap;
use std::sync::{Mutex, MutexGuard};

use futures::future::join_all;
use weir_bucket::{IndexSource, top_extents};
use weir_catalog::Catalog;
use weir_cleaner::{Backlog, Policy};
use weir_index::{Extent, ReadFailure};
use weir_types::{Offset, PartitionId, Timestamp};

use super::context::Context;
use super::unread::Readers;

/// Fewer dirty bytes count toward the ratio only once in so many turns. A tiny table would otherwise
/// cost a PUT and a command at every seal. `max.compaction.lag.ms` holds all the same.
const TRICKLE_BYTES: u64 = 16 << 10;
const TURNS_PER_TRICKLE: u32 = 30;

pub(super) struct Standing {
    pub backlog: Backlog,
    pub is_due: bool,
    /// A round leaves the records from here on alone, for somebody who has yet to read them.
    pub spared_from: Option<Offset>,
}

#[derive(Default)]
pub(super) struct Backlogs(Mutex<Known>);

#[derive(Default)]
struct Known {
    /// What each pointer holds after an offset, and whether that has been asked lately.
    opened: BTreeMap<(Extent, Offset), (Dirt, bool)>,
    /// The bucket is not asked again on this turn, since each try would take seconds.
    outage: Option<ReadFailure>,
}

/// Sealed extents in a row that are old enough.
#[derive(Clone, Copy, Default)]
struct Dirt {
    bytes: u64,
    oldest: Option<Timestamp>,
    newest: Option<Timestamp>,
    /// The time of the extent that ends the row, if one does.
    too_young: Option<Timestamp>,
}

impl Backlogs {
    /// Of one job's partitions, side by side, since each may wait for the bucket.
    pub async fn standings(
        &self,
        context: &Context<'_>,
        catalog: &Catalog,
        partitions: &[PartitionId],
        now: Timestamp,
    ) -> Vec<(PartitionId, Result<Standing, ReadFailure>)> {
        let look = |&it| async move { (it, self.standing(context, catalog, it, now).await) };
        join_all(Vec::from_iter(partitions.iter().map(look))).await
    }

    async fn standing(
        &self,
        context: &Context<'_>,
        catalog: &Catalog,
        partition: PartitionId,
        now: Timestamp,
    ) -> Result<Standing, ReadFailure> {
        let (pages, config) = (&context.pages, &context.config);
        let (prefix, start) = (catalog.history().prefix(partition), catalog.start(partition));
        let policy = policy_of(catalog, partition);
        let mut backlog =
            Backlog { clean_bytes: prefix.map_or(0, |it| it.bytes()), ..Backlog::default() };
        // A time that a wrong clock has put far ahead would hold erasure up for that long.
        let trickle_rest = config.interval * TURNS_PER_TRICKLE;
        let since = prefix.map(|it| it.written_at).filter(|&at| at <= now + trickle_rest);
        let since = since.unwrap_or(Timestamp(0));
        let mut is_due = prefix.is_some_and(|prefix| {
            let trim_after =
                policy.map_or(config.trim_after, |it| it.max_lag.min(config.trim_after));
            let has_released = Some(prefix.base()) < start.min(Some(prefix.end));
            let is_worth_it = start >= Some(prefix.end) || since + trim_after <= now;
            has_released && is_worth_it || catalog.history().is_left_behind(prefix)
        });
        let Some(policy) = policy else {
            return Ok(Standing { backlog, is_due, spared_from: None });
        };
        let from = catalog.uncompacted_start(partition).unwrap_or_default();
        let tops = Vec::from_iter(top_extents(catalog.history(), partition));
        let dirt_from =
            |offset: Offset| self.sum_up(pages, tops.clone(), offset.max(from), policy, now);
        let dirt = dirt_from(from).await?;
        let tombstones = context.stopwatches().tombstones(catalog, partition);
        let clean = backlog;
        let with = |cleanable_bytes| Backlog {
            cleanable_bytes,
            // The index dates many records by one, which may be from the future. But each may have come just
            // after the last round, so no producer's clock can put off the erasure of what they supersede.
            oldest_cleanable: (dirt.oldest.filter(|_| cleanable_bytes > 0))
                .map(|it| policy.earliest_arrival(it).min(since)),
            ..clean
        };
        let is_due_with = |bytes| {
            let is_a_trickle = bytes < TRICKLE_BYTES && now < since + trickle_rest;
            let cleanable_bytes = if is_a_trickle { 0 } else { bytes };
            policy.is_due(&Backlog { cleanable_bytes, ..with(bytes) }, &tombstones, now)
        };
        let readers = context.unread.readers(partition);
        let spared = first_spared(&readers, policy, now, dirt_from).await?;
        backlog = with(dirt.bytes);
        is_due |= is_due_with(dirt.bytes.saturating_sub(spared.map_or(0, |it| it.1.bytes)))
            || context.stopwatches().should_store(catalog, partition);
        if spared.is_some()
            && dirt.bytes > 0
            && is_due_with(dirt.bytes)
            && let Some(outage) = context.unread.look_again().filter(|_| !is_due)
        {
            return Err(outage);
        }
        Ok(Standing { backlog, is_due, spared_from: spared.map(|(offset, _)| offset) })
    }

    /// Call it after each turn.
    pub fn forget_unused(&self) {
        let known = &mut *self.known();
        known.opened.retain(|_, (_, was_used)| std::mem::take(was_used));
        known.outage = None;
    }

    fn known(&self) -> MutexGuard<'_, Known> {
        self.0.lock().expect("no holder panics")
    }

    async fn sum_up(
        &self,
        pages: &dyn IndexSource,
        mut extents: Vec<Extent>,
        from: Offset,
        policy: Policy,
        now: Timestamp,
    ) -> Result<Dirt, ReadFailure> {
        extents.retain(|it| it.end > from);
        extents.sort_by_key(|it| it.base);
        let mut sum = Dirt::default();
        for extent in extents {
            let arrival = extent.arrival.map(|it| it.timestamp());
            let newest = arrival.map_or(extent.max_timestamp, |it| it.max(extent.max_timestamp));
            let is_old_enough = policy.is_old_enough(newest, now);
            let dirt = if extent.is_pointer() && (extent.base < from || !is_old_enough) {
                Box::pin(self.open(pages, extent, from, policy, now)).await?
            } else if is_old_enough {
                let oldest = arrival.or(Some(extent.first_timestamp));
                Dirt { bytes: extent.bytes, oldest, newest: Some(newest), too_young: None }
            } else {
                Dirt { too_young: Some(newest), ..Dirt::default() }
            };
            let oldest = sum.oldest.into_iter().chain(dirt.oldest).min();
            let newest = sum.newest.max(dirt.newest);
            sum = Dirt { bytes: sum.bytes + dirt.bytes, oldest, newest, ..dirt };
            if sum.too_young.is_some() {
                break;
            }
        }
        Ok(sum)
    }

    async fn open(
        &self,
        pages: &dyn IndexSource,
        pointer: Extent,
        from: Offset,
        policy: Policy,
        now: Timestamp,
    ) -> Result<Dirt, ReadFailure> {
        if let Some((dirt, was_used)) = self.known().opened.get_mut(&(pointer, from))
            && dirt.too_young.is_none_or(|it| !policy.is_old_enough(it, now))
        {
            *was_used = true;
            return Ok(*dirt);
        }
        self.known().outage.clone().map_or(Ok(()), Err)?;
        let page = pages.page(&pointer).await;
        if let Err(outage @ ReadFailure::Bucket(..)) = &page {
            self.known().outage = Some(outage.clone());
        }
        let dirt = self.sum_up(pages, page?.to_vec(), from, policy, now).await?;
        self.known().opened.insert((pointer, from), (dirt, true));
        Ok(dirt)
    }
}

/// The lowest offset that the policy lets a round stop at for a reader, with what lies beyond it.
async fn first_spared<Sum: Future<Output = Result<Dirt, ReadFailure>>>(
    readers: &Readers,
    policy: Policy,
    now: Timestamp,
    dirt_from: impl Fn(Offset) -> Sum,
) -> Result<Option<(Offset, Dirt)>, ReadFailure> {
    if !policy.may_spare() {
        return Ok(None);
    }
    let mut first = Some((readers.known_below, dirt_from(readers.known_below).await?));
    // Whatever holds for one reader holds for those ahead of it.
    let mut undecided = &readers.offsets[..];
    while let (behind, [offset, ahead @ ..]) = undecided.split_at(undecided.len() / 2) {
        let unread = dirt_from(*offset).await?;
        let dates = unread.oldest.zip(unread.newest);
        if dates
            .is_none_or(|it| policy.can_wait(it, now) && policy.fits_a_segment(unread.bytes, it))
        {
            (first, undecided) = (Some((*offset, unread)), behind);
        } else {
            undecided = ahead;
        }
    }
    Ok(first)
}

pub(super) fn policy_of(catalog: &Catalog, partition: PartitionId) -> Option<Policy> {
    catalog.stored_topic(partition.topic)?.settings.cleaning()
}
