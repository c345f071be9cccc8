//! Finds the brokers of the cluster that a restore would end.
//!
//! The roll call goes through the bucket, so it misses a cluster that has lost its way there: just
//! the one that has most unsealed, and that an operator is most tempted to restore. So the brokers
//! are also asked at their admin ports. One that does reach its bucket, and did not answer the roll
//! call, has another bucket: what is being restored from is a copy.

use std::time::Duration;

use anyhow::Result;
use futures::future::join_all;
use weir_catalog::{ArchiveError, archived_catalog, check_not_running};
use weir_tier::Bucket;

use crate::{Settings, Status, send_signed};

const ANSWERS_WITHIN: Duration = Duration::from_secs(3);

pub(crate) async fn check_none_is(settings: &Settings, bucket: &dyn Bucket) -> Result<()> {
    check_not_running(bucket).await?;

    let (catalog, secret) = (archived_catalog(bucket).await?, settings.secret()?);
    let client = reqwest::Client::builder().no_proxy().timeout(ANSWERS_WITHIN).build()?;
    let status = async |url: String| -> Option<Status> {
        send_signed(client.get(url), secret.as_ref()).await.ok()?.json().await.ok()
    };
    let urls = catalog.brokers().values().map(|info| format!("http://{}/v1/status", info.admin));
    let is_cut_off = |status: &Status| {
        (status.cluster, status.generation) == (catalog.cluster(), catalog.generation())
            && status.broker(status.me).is_some_and(|own| !own.reaches_bucket)
    };
    match join_all(urls.map(status)).await.into_iter().flatten().find(is_cut_off) {
        Some(status) => Err(ArchiveError::StillRunning { broker: status.me }.into()),
        None => Ok(()),
    }
}
