//! For the benchmarks whose rates are low enough for the `weir` command's own client.

use std::time::Duration;

use anyhow::{Context, Result};
use weir_client::Client;

use crate::Args;
use crate::client::security::dialer;
use crate::observe::ClusterFile;

pub const PATIENCE: Duration = Duration::from_secs(60);

pub fn bootstrap(args: &Args) -> Result<String> {
    if let Some(bootstrap) = &args.bootstrap {
        return Ok(bootstrap.clone());
    }
    Ok(ClusterFile::read(args.cluster.as_ref().context("give --bootstrap or --cluster")?)?
        .bootstrap)
}

pub async fn connect(bootstrap: &str) -> Result<Client> {
    Client::connect(dialer(), bootstrap, PATIENCE).await
}

pub fn block_on<T>(work: impl Future<Output = Result<T>>) -> Result<T> {
    tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(work)
}
