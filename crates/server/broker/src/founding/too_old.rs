//! Refuses a cluster that has yet to go through the previous release (docs/upgrades.md).
//!
//! A log is applied to its checkpoint, and this build lacks the rules of earlier versions. So every
//! log, and the archive, must start from a version at which it runs. `weir_shard` and `weir_node`
//! stop at what gets past these checks, such as a peer's checkpoint.
//!
//! Invariant: nothing is written to a disk that is refused, and no upgrade is finished while only the
//! previous release could restore the bucket.

use std::collections::BTreeMap;
use std::path::Path;

use anyhow::{Context, Result};
use weir_archive::check_starting_point;
use weir_bucket::S3Bucket;
use weir_catalog::{ArchiveError, Catalog, CatalogHeader};
use weir_log::Recovered;
use weir_types::format::Undecodable;
use weir_types::{ClusterVersion, LogId, format};

pub(crate) fn check_disk(dir: &Path, logs: &BTreeMap<LogId, Recovered>) -> Result<()> {
    let dir = dir.display();
    let of_disk = logs.values().map(|log| log.cluster_version).max().unwrap_or_default();
    of_disk.check_runs().with_context(|| format!("cannot use {dir}"))?;
    for (id, log) in logs {
        if let LogId::Shard(shard, _) = id
            && !log.damage.checkpoint
            && weir_shard::is_too_old(&log.checkpoint.state, &log.newest_entries)
        {
            anyhow::bail!("cannot use shard {shard}'s log in {dir}: it is {}", Undecodable::TooOld);
        }
    }
    let header = checkpoint(logs).and_then(|state| format::decode(state).ok());
    let Some(CatalogHeader(version)) = header else { return Ok(()) };
    version.check_runs().with_context(|| format!("cannot use the catalog's snapshot in {dir}"))
}

/// Only a cluster that was founded at an earlier version, and is being upgraded, asks its bucket.
pub(crate) async fn check_archive(
    bucket: &S3Bucket,
    catalog: &Catalog,
) -> Result<(), ArchiveError> {
    if catalog.founding().version < ClusterVersion::OLDEST
        && catalog.cluster_version() == ClusterVersion::OLDEST
    {
        check_starting_point(bucket, catalog).await?;
    }
    Ok(())
}

fn checkpoint(logs: &BTreeMap<LogId, Recovered>) -> Option<&[u8]> {
    let log = logs.get(&LogId::Catalog).filter(|log| !log.damage.checkpoint)?;
    Some(&log.checkpoint.state)
}
