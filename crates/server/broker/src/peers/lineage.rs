//! Which brokers may talk to each other: those of one cluster, and of one generation of it.
//!
//! A restore keeps the cluster's id and the brokers' ids, and starts the catalog's log afresh. So
//! to Raft a survivor of the old generation looks like a member with a better log, and if it were
//! let in it would replace the restored catalog with its own.
//!
//! A broker with an empty disk takes the lineage of a peer, and cannot give it back. So it asks the
//! bucket first, and goes by the peer's word alone only if that does not answer (I3). Only a single
//! broker's lineage can be given up for a later one, since a single broker sends no log.

use std::cell::Cell;
use std::sync::Arc;
use std::time::{Duration, Instant};

use tokio::sync::Mutex;
use weir_archive::Owner;
use weir_bucket::S3Bucket;
use weir_log::Lineage;

const ANSWER_LASTS: Duration = Duration::from_secs(1);
/// If only another cluster's or a later generation's brokers call for this long, the mistake may be in the bucket's settings.
/// The broker then joins them, and its check of the bucket tells the operator.
const WAITS_FOR_THE_BUCKETS_CLUSTER: Duration = Duration::from_secs(5);

/// What the bucket has to say about the peers of a broker with an empty disk.
pub(super) struct Referee {
    bucket: Arc<S3Bucket>,
    first_answered: Cell<Option<Instant>>,
    answer: Mutex<Option<(Instant, Option<Owner>)>>,
}

impl Referee {
    pub fn new(bucket: Arc<S3Bucket>) -> Self {
        Self { bucket, first_answered: Cell::default(), answer: Mutex::default() }
    }

    /// Why this broker should not take the lineage.
    pub async fn objection(&self, theirs: Lineage) -> Option<&'static str> {
        let Owner { cluster, generation, restored_by } = self.owner().await?;
        let first_answered = self.first_answered.get().unwrap_or_else(Instant::now);
        self.first_answered.set(Some(first_answered));
        // A bucket that is a copy may lack a later generation.
        let is_unknown = cluster != theirs.cluster || generation < theirs.generation;
        if is_unknown && first_answered.elapsed() > WAITS_FOR_THE_BUCKETS_CLUSTER {
            return None;
        }
        let ours = Lineage { cluster, generation, restored_by: restored_by.or(theirs.restored_by) };
        if is_succeeded(ours, theirs) {
            return Some(
                "is of a restore that this broker's bucket does not show; stop it if that is a rehearsal, and otherwise correct the bucket's settings here",
            );
        }
        complaint(ours, theirs)
    }

    async fn owner(&self) -> Option<Owner> {
        let mut answer = self.answer.lock().await;
        if answer.is_none_or(|(at, _)| at.elapsed() > ANSWER_LASTS) {
            let owner = weir_archive::owner_unless_down(&*self.bucket).await;
            let known = answer.and_then(|(_, known)| known);
            // An answer that was cut short says nothing new.
            let owner = owner
                .filter(|&it| known.is_none_or(|known| it != Owner { restored_by: None, ..known }));
            *answer = Some((Instant::now(), owner.or(known)));
        }
        answer.and_then(|(_, owner)| owner)
    }
}

pub(super) fn is_succeeded(ours: Lineage, by: Lineage) -> bool {
    ours.cluster == by.cluster && ours.generation < by.generation
}

/// Why a broker of `ours` will not talk to one of `theirs`.
pub(super) fn complaint(ours: Lineage, theirs: Lineage) -> Option<&'static str> {
    if ours.cluster != theirs.cluster {
        Some("belongs to another cluster; correct its `join` or its data_dir")
    } else if ours.generation < theirs.generation {
        Some(
            "is of a restored cluster, or of one that has grown from a single broker; unless that is a rehearsal on a copy of the bucket, stop this broker, and move its old data_dir away, but keep that: it has what was never sealed",
        )
    } else if ours.generation > theirs.generation {
        Some(
            "is from before this cluster was restored or grown; stop it, and move its data_dir away, but keep that: it has what was never sealed",
        )
    } else if ours.restored_by != theirs.restored_by {
        Some(
            "is of another restore of this cluster, such as one from a copy of the bucket; stop whichever is not wanted, and move its data_dir away",
        )
    } else {
        None
    }
}
