//! Finds the brokers of the cluster that a restore would end.
//!
//! | way | finds a cluster that |
//! |---|---|
//! | heartbeats in the bucket | was running lately, though it is stopped or paused now |
//! | a roll call through the bucket | is running now, whatever any clock says |
//! | the brokers' admin ports | has lost its way to the bucket |
//!
//! The last has most that is unsealed, and an operator is most tempted to restore it. A broker that
//! does reach its bucket, and did not answer the roll call, has another: this one is a copy.

use std::time::Duration;

use anyhow::Result;
use futures::future::join_all;
use weir_archive::{archived_catalog, check_not_lately_running};
use weir_bucket::Bucket;
use weir_catalog::{ArchiveError, Catalog};

use crate::{Settings, Status, clock, send_signed};

const ANSWERS_WITHIN: Duration = Duration::from_secs(3);

/// Only reads.
pub async fn check_none_lately_was(bucket: &dyn Bucket) -> Result<(), ArchiveError> {
    check_not_lately_running(bucket, clock::wall()).await
}

pub(crate) async fn check_none_is_cut_off(settings: &Settings, catalog: &Catalog) -> Result<()> {
    let is_cut_off =
        |status: &&Status| status.broker(status.me).is_some_and(|own| !own.reaches_bucket);
    match statuses(settings, catalog).await?.iter().find(is_cut_off) {
        Some(status) => Err(ArchiveError::StillRunning { broker: status.me }.into()),
        None => Ok(()),
    }
}

/// What the archived cluster says that it has not sealed, if any of its brokers answers. That is
/// `Some(None)` if none of those knows it of every shard. Only reads.
pub async fn unsealed_bytes(
    settings: &Settings,
    bucket: &dyn Bucket,
) -> Result<Option<Option<u64>>> {
    let unsealed = |status: &Status| {
        let shards = status.shards.iter().map(|shard| shard.unsealed_bytes);
        // A broker that has yet to get the catalog knows of no shard.
        shards.sum::<Option<u64>>().filter(|_| !status.shards.is_empty())
    };
    let catalog = archived_catalog(bucket).await?;
    Ok(statuses(settings, &catalog).await?.iter().map(unsealed).max())
}

/// Of those brokers of the archive's present generation that answer.
async fn statuses(settings: &Settings, catalog: &Catalog) -> Result<Vec<Status>> {
    let secret = settings.secret()?;
    let client = reqwest::Client::builder().no_proxy().timeout(ANSWERS_WITHIN).build()?;
    let status = async |url: String| -> Option<Status> {
        send_signed(client.get(url), secret.as_ref()).await.ok()?.json().await.ok()
    };
    let urls = catalog.brokers().values().map(|info| format!("http://{}/v1/status", info.admin));
    let is_archived = |status: &Status| {
        (status.cluster, status.generation) == (catalog.cluster(), catalog.generation())
    };
    Ok(join_all(urls.map(status)).await.into_iter().flatten().filter(is_archived).collect())
}
