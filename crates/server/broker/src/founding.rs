//! The two acts that begin a cluster. Each writes a first catalog to one broker's empty log, and
//! the other brokers then join that one.
//!
//! Starting a broker never does this. An empty disk alone cannot tell a new cluster from a lost one.

use std::collections::BTreeMap;
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use weir_archive::claim_unused;
use weir_bucket::{BucketConfig, S3Bucket};
use weir_catalog::{Catalog, Founding};
use weir_log::Recovered;
use weir_types::{BootId, BrokerId, ClusterId, LogId};
use weir_wal::{FileDisk, Log, LogConfig};

use crate::{Settings, still_running};

const REPLICAS: u16 = 3;

/// Founds a cluster that places its shards once `brokers` have started.
pub async fn found(settings: &Settings, brokers: u16, shards: u16) -> Result<Catalog> {
    ensure!(brokers > 0 && shards > 0, "a cluster needs at least one broker and one shard");
    let log = open_empty_log(settings)?;
    let bucket = S3Bucket::new(&settings.bucket)?;
    let cluster = ClusterId(rand::random::<u64>().max(1));
    let replicas = REPLICAS.min(brokers) as u8;
    let version = settings.newest_version();
    let catalog = Catalog::found(Founding { cluster, brokers, shards, replicas, version });
    claim_unused(&bucket, &catalog).await?;
    begin(settings, log, catalog)
}

/// What a restore does about a cluster that still uses the bucket.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum IfRunning {
    Refuse,
    /// Also if it has stopped, but only lately.
    RefuseIfItLatelyWas,
    EndIt,
}

/// Begins the next generation of the cluster whose archive is in the bucket.
pub async fn restore(settings: &Settings, brokers: u16, if_running: IfRunning) -> Result<Catalog> {
    ensure!(brokers > 0, "a cluster needs at least one broker");
    let log = open_empty_log(settings)?;
    let bucket = S3Bucket::new(&settings.bucket)?;
    if if_running == IfRunning::RefuseIfItLatelyWas {
        still_running::check_none_lately_was(&bucket).await?;
    }
    if if_running != IfRunning::EndIt {
        still_running::check_none_is(settings, &bucket).await?;
    }
    begin(settings, log, weir_archive::restore(&bucket, brokers, BootId(rand::random())).await?)
}

/// Whether the broker's `data_dir` holds any replica. Files alone do not say so: a founding that was
/// refused leaves some, and so does a broker that started and found no cluster.
pub fn holds_log(settings: &Settings) -> Result<bool> {
    if !settings.data_dir.exists() {
        return Ok(false);
    }
    let (_, recovered) = open_log(settings, BootId(rand::random()))?;
    Ok(!recovered.is_empty())
}

pub(crate) fn open_log(
    settings: &Settings,
    boot_id: BootId,
) -> Result<(Log, BTreeMap<LogId, Recovered>)> {
    settings.check()?;
    let disk = FileDisk::open(&settings.data_dir, settings.log.mark_dir.as_deref())?;
    // The cluster's id is not known before the log is read, but no two clusters share a place.
    let BucketConfig { endpoint, name, prefix, .. } = &settings.bucket;
    let disk = disk.of_cluster(format!("{}/{name}/{prefix}", endpoint.as_deref().unwrap_or("")));
    let config = LogConfig {
        broker: BrokerId(settings.id),
        capacity: settings.log.capacity.0,
        boot_id,
        knows: settings.newest_version(),
        memory: settings.log_memory(),
    };
    Ok(Log::open(Arc::new(disk), config)?)
}

fn open_empty_log(settings: &Settings) -> Result<Log> {
    let (log, recovered) = open_log(settings, BootId(rand::random()))?;
    let dir = settings.data_dir.display();
    ensure!(recovered.is_empty(), "{dir} already belongs to a cluster; just run `weir broker`");
    Ok(log)
}

fn begin(settings: &Settings, mut log: Log, catalog: Catalog) -> Result<Catalog> {
    let changes = weir_node::first_changes(BrokerId(settings.id), &catalog);
    log.write(&changes).context("cannot write the first catalog")?;
    Ok(catalog)
}
