//! The archive as a witness against old disks.
//!
//! Voters that all went back in time agree with each other, and a sole voter has nobody to ask. But
//! whatever is archived was once committed. So a broker that starts reads the archive's newest segment,
//! once. A proof is no excuse: it shows only that the disk is as this broker left it.
//!
//! Invariant (P9): from when the bucket has answered, a broker serves no client and leads no catalog
//! until its copy has that segment. With a proof it does not wait for the answer, and without one only
//! so long (I3). A sole voter of the catalog then waits for good, or a single broker until a vouch.
//! A disk with a proof may only lag, so it serves until it has caught up with a leader. Meanwhile
//! its shards are held against the archive's own catalog, by [`SealedEnds`].

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use weir_catalog::{ArchiveError, ArchiveSegment, Body, Catalog, Command};
use weir_machine::interface::job::BucketJob;
use weir_machine::output::Output;
use weir_types::{BrokerId, ClusterId, Generation, Incarnation, LogIndex, Moment, ShardId, format};

const WAITS_FOR_THE_BUCKET: Duration = Duration::from_secs(5);
/// From its first answer to anything. The question takes three requests in a row, and any may be hedged.
const WAITS_FOR_A_SLOW_BUCKET: Duration = Duration::from_secs(20);
const RETRY_AFTER: Duration = Duration::from_millis(500);

pub(crate) enum ArchiveWitness {
    Unheard {
        ask_at: Moment,
        /// `None` until it has first been asked.
        awaited_until: Option<Moment>,
        has_failed: bool,
        was_in_reach: bool,
    },
    /// The archive ends with this segment, which the catalog's copy lacks.
    Objects(Box<ArchiveSegment>),
    /// A later generation of the cluster has the archive.
    Succeeded {
        by: Generation,
        /// The archive ends with the claim of `weir grow`, which may not have reached this disk.
        is_growing: bool,
    },
    Satisfied,
}

impl ArchiveWitness {
    pub fn new(has_proof: bool) -> Self {
        Self::Unheard {
            ask_at: Moment::START,
            awaited_until: has_proof.then_some(Moment::START),
            has_failed: false,
            was_in_reach: false,
        }
    }

    /// The disk has been proved, so nothing waits for the answer any more.
    pub fn stop_waiting(&mut self) {
        if let Self::Unheard { awaited_until, .. } = self {
            *awaited_until = Some(Moment::START);
        }
    }

    /// The bucket answers. A wait that has ended does not begin again.
    pub fn expect_an_answer(&mut self, now: Moment) {
        if let Self::Unheard { awaited_until: Some(until), was_in_reach, .. } = self
            && now < *until
            && !std::mem::replace(was_in_reach, true)
        {
            *until = now + WAITS_FOR_A_SLOW_BUCKET;
        }
    }

    pub fn poll(&mut self, now: Moment, catalog: &Arc<Catalog>, out: &mut Output) {
        // A broker with an empty disk does not know yet whose archive to look for.
        if let Self::Unheard { ask_at, awaited_until, .. } = self
            && now >= *ask_at
            && catalog.cluster() != ClusterId(0)
        {
            *ask_at = Moment::NEVER;
            awaited_until.get_or_insert(now + WAITS_FOR_THE_BUCKET);
            out.transfer(BucketJob::ReadArchiveEnd(catalog.clone()));
        }
    }

    pub fn heard(
        &mut self,
        now: Moment,
        newest: Result<Option<Box<ArchiveSegment>>, ArchiveError>,
    ) {
        let Self::Unheard { ask_at, awaited_until, has_failed, .. } = self else { return };
        *has_failed = newest.is_err();
        match newest {
            Ok(newest) => *self = newest.map_or(Self::Satisfied, Self::Objects),
            Err(ArchiveError::Bucket(error)) if !error.is_transient() => {
                (*ask_at, *awaited_until) = (now + WAITS_FOR_THE_BUCKET, Some(now));
            }
            Err(_) => *ask_at = now + RETRY_AFTER,
        }
    }

    /// Call whenever the catalog or the witness may have changed.
    pub fn compare(&mut self, catalog: &Catalog) {
        let Self::Objects(newest) = self else { return };
        if newest.generation > catalog.generation() {
            let is_growing = matches!(newest.body, Body::Growth { .. });
            *self = Self::Succeeded { by: newest.generation, is_growing };
        } else if has(catalog, newest) {
            *self = Self::Satisfied;
        }
    }

    pub fn succeeded_by(&self) -> Option<Generation> {
        if let Self::Succeeded { by, .. } = *self { Some(by) } else { None }
    }

    pub fn shows_an_unfinished_growth(&self) -> bool {
        matches!(self, Self::Succeeded { is_growing: true, .. })
    }

    pub fn is_awaited(&self, now: Moment) -> bool {
        matches!(self, Self::Unheard { awaited_until, .. } if awaited_until.is_none_or(|it| now < it))
    }

    pub fn is_unheard(&self) -> bool {
        matches!(self, Self::Unheard { .. })
    }

    /// It has no objection, or its first answer is still on its way.
    pub fn may_be_satisfied(&self) -> bool {
        matches!(self, Self::Satisfied | Self::Unheard { has_failed: false, .. })
    }

    pub fn objects(&self) -> bool {
        matches!(self, Self::Objects(_))
    }

    /// Whether the catalog lacks more than the newest segment. A current disk never does: that segment
    /// followed a write which said that the commands before it were committed.
    pub fn objects_to_more_than_one_segment(&self, catalog: &Catalog) -> bool {
        matches!(self, Self::Objects(newest) if newest.after > catalog.version())
    }

    /// The brokers that join in the segment which the catalog lacks.
    pub fn newcomers(&self) -> impl Iterator<Item = BrokerId> {
        let body = if let Self::Objects(newest) = self { Some(&newest.body) } else { None };
        let commands = if let Some(Body::Commands(commands)) = body { &commands[..] } else { &[] };
        commands.iter().filter_map(|it| {
            match *format::decode::<Command>(&it.command).ok()?.bare() {
                Command::Register { broker, .. } | Command::Undrain(broker) => Some(broker),
                _ => None,
            }
        })
    }

    /// Whether it would still object after so many more entries. Each archives one segment at most.
    pub fn objects_beyond(&self, catalog: &Catalog, entries: u64) -> bool {
        let reach = catalog.archive_end().next_segment.0 + entries;
        matches!(self, Self::Objects(newest) if newest.number.0 > reach)
    }
}

/// Where the archive says that each shard's history ends, for a broker whose catalog cannot tell it.
#[derive(Default)]
pub(crate) struct SealedEnds {
    pub ends: BTreeMap<ShardId, (Incarnation, LogIndex)>,
    /// `NEVER` while the archive is being read, and afterwards.
    ask_at: Moment,
    has_lagged_since: Option<Moment>,
}

impl SealedEnds {
    /// Call while the witness objects. A leader usually brings the catalog up to date sooner.
    pub fn poll(&mut self, now: Moment, is_led: bool, out: &mut Output) {
        let has_lagged_for = now - *self.has_lagged_since.get_or_insert(now);
        if now >= self.ask_at && (!is_led || has_lagged_for >= RETRY_AFTER) {
            self.ask_at = Moment::NEVER;
            out.transfer(BucketJob::ReadSealedEnds);
        }
    }

    pub fn heard(
        &mut self,
        now: Moment,
        own: &Catalog,
        archived: Result<Box<Catalog>, ArchiveError>,
    ) {
        match archived {
            Ok(it) if (it.cluster(), it.generation()) == (own.cluster(), own.generation()) => {
                let shards = it.shards().iter();
                self.ends = shards
                    .map(|(&id, info)| (id, (info.incarnation, it.recorded_end(id))))
                    .collect();
            }
            Ok(_) => {}
            Err(ArchiveError::Bucket(error)) if error.is_transient() => {
                self.ask_at = now + RETRY_AFTER;
            }
            Err(_) => self.ask_at = now + WAITS_FOR_THE_BUCKET,
        }
    }
}

/// A segment is written before the catalog commits that it is archived. And the claim of a revival
/// that takes nothing from this catalog is no sign of an old disk.
fn has(catalog: &Catalog, segment: &ArchiveSegment) -> bool {
    let next = catalog.archive_end().next_segment;
    match segment.body {
        _ if segment.number < next => true,
        Body::Revival { .. } | Body::Claim { .. } | Body::Growth { .. } => {
            segment.after <= catalog.version()
        }
        // `weir grow` archives a single broker's backlog, and its log does not hear of that.
        Body::Commands(_) if segment.number > next => {
            catalog.is_single() && catalog.would_write_later(segment)
        }
        Body::Founding | Body::Commands(_) | Body::CarriedOver { .. } => {
            segment.number == next && catalog.would_write(segment)
        }
    }
}

#[cfg(test)]
mod tests {
    use weir_catalog::Founding;
    use weir_types::ClusterVersion;

    use super::*;

    #[test]
    fn a_single_broker_has_all_that_an_interrupted_growth_archived_for_it() {
        let (cluster, version) = (ClusterId(1), ClusterVersion::NEWEST);
        let mut own =
            Catalog::found(Founding { cluster, brokers: 1, shards: 1, replicas: 1, version });
        own.replay(own.first_segment()).unwrap();
        let mut archived = own.clone();
        own.apply(Command::Register { broker: BrokerId(0), info: Default::default() }).unwrap();
        archived.replay(own.segment_to_write().unwrap()).unwrap();
        let old = own.clone();
        own.apply(Command::ReserveProducerIds).unwrap();

        let rest = archived.next_segment(own.unarchived_beyond(archived.archive_end()).unwrap());
        assert!(has(&own, &rest));
        assert!(!has(&old, &rest));
    }
}
