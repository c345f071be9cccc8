//! Turns a stopped single broker's disk into the first disk of a larger cluster.
//!
//! The catalog begins a new generation, which fences every old copy of the disk. The shards keep their
//! logs, and the new brokers copy those.
//!
//! Invariant (P1, P3): only the disk that claims the proof of the broker's last clean stop grows. It
//! has every record that was acknowledged, so no offset needs to be skipped.

use std::collections::BTreeMap;
use std::io;

use weir_bucket::{Bucket, retry};
use weir_catalog::{ArchiveError, Catalog, REPLICAS};
use weir_index::BucketError;
use weir_log::{Change, Recovered, Standing};
use weir_node::{Proofs, apply_to_catalog, first_changes};
use weir_types::{BootId, BrokerId, LogId};
use weir_wal::{Log, LogError};

use crate::clean_stop::claim_proof;

const READ_AT_ONCE: usize = 1 << 20;

#[derive(Debug, thiserror::Error)]
pub enum GrowthError {
    #[error("a single broker grows to {REPLICAS} brokers or more; correct --brokers")]
    TooFewBrokers,
    #[error("data_dir holds no cluster; give the single broker's own settings")]
    NoCluster,
    #[error("this cluster is not a single broker, so it grows by starting more brokers")]
    NotSingle,
    #[error(
        "nothing proves that this disk has every record; start the broker, wait until it serves, and \
         stop it with SIGTERM while the bucket is up. If it cannot start, `weir restore` goes on \
         from what is sealed"
    )]
    NoProof,
    #[error("the log of {0} is damaged; start the broker, and follow `weir status`")]
    Damaged(LogId),
    #[error("cannot write to data_dir: {0}")]
    Note(io::Error),
    #[error(transparent)]
    Bucket(#[from] BucketError),
    #[error(transparent)]
    Archive(#[from] ArchiveError),
    #[error(transparent)]
    Log(#[from] LogError),
}

/// `recovered` is what `log` holds. If this is interrupted, a second call finishes it.
pub async fn grow(
    bucket: &dyn Bucket,
    me: BrokerId,
    log: &mut Log,
    recovered: &BTreeMap<LogId, Recovered>,
    brokers: u16,
    before_the_claim: impl FnOnce() -> io::Result<()>,
) -> Result<Catalog, GrowthError> {
    let of_catalog = recovered.get(&LogId::Catalog).ok_or(GrowthError::NoCluster)?;
    let own = match read_catalog(log, of_catalog) {
        Some(own) if own.is_single() && own.brokers().keys().all(|&it| it == me) => own,
        None if of_catalog.provenance.is_single => {
            return Err(GrowthError::Damaged(LogId::Catalog));
        }
        _ => return Err(GrowthError::NotSingle),
    };
    if usize::from(brokers) < REPLICAS {
        return Err(GrowthError::TooFewBrokers);
    }
    if let Some((&id, _)) = recovered.iter().find(|(_, it)| !it.damage.is_empty()) {
        return Err(GrowthError::Damaged(id));
    }
    let is_whole = |it: &Recovered| {
        it.standing == Standing::Unproven && it.clean_stop == of_catalog.clean_stop
    };
    let stop = of_catalog.clean_stop.filter(|_| recovered.values().all(is_whole));
    let (stop, proofs) = stop.zip(Proofs::of(&own, me)).ok_or(GrowthError::NoProof)?;
    // Not drawn at random, so that a second call knows the first one's claims for its own.
    let by = BootId(!stop.boot_id.0);
    if !retry(|| claim_proof(bucket, &proofs, stop, by)).await? {
        return Err(GrowthError::NoProof);
    }

    before_the_claim().map_err(GrowthError::Note)?;
    let grown = weir_archive::grow(bucket, &own, brokers, by).await?;
    let mut changes = first_changes(me, &grown);
    // Just before the `Reset`, so that no crash leaves the disk with neither catalog.
    let reset = changes.iter().position(|(_, it)| matches!(it, Change::Reset(_)));
    changes.insert(reset.expect("a log begins with one"), (LogId::Catalog, Change::Remove));
    changes.extend(recovered.keys().map(|&id| (id, Change::Prove)));
    log.write(&changes)?;
    Ok(grown)
}

/// A sole voter commits every entry that its disk holds.
fn read_catalog(log: &Log, recovered: &Recovered) -> Option<Catalog> {
    let mut catalog = Catalog::decode(&recovered.checkpoint.state).ok()?;
    let (mut at, last) = (recovered.checkpoint.position.index, recovered.last.index);
    while at < last {
        for entry in log.reader().read(LogId::Catalog, at.next(), last, READ_AT_ONCE).ok()? {
            apply_to_catalog(&mut catalog, &entry).ok()?;
            at = entry.position.index;
        }
    }
    Some(catalog)
}
