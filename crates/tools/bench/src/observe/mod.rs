//! Watches the cluster from outside: processes through /proc, sealing and the bucket over HTTP.
//!
//! Invariant: a figure that could not be had is absent from the report, never zero.

mod process;

use std::collections::BTreeMap;
use std::fs;
use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result};
use serde::Deserialize;
use serde_json::Value;

use process::Process;

/// Short, so that a paused broker does not hold up the second's figures.
const HTTP_TIMEOUT: Duration = Duration::from_millis(400);

/// The parts of `weir dev`'s cluster.json that the bench uses.
#[derive(Default, Deserialize)]
pub struct ClusterFile {
    pub bootstrap: String,
    bucket: Option<BucketEntry>,
    brokers: Vec<BrokerEntry>,
}

#[derive(Deserialize)]
struct BucketEntry {
    pid: u32,
    url: String,
}

#[derive(Deserialize)]
struct BrokerEntry {
    pid: u32,
    admin: String,
    #[serde(default)]
    command: Vec<String>,
}

impl ClusterFile {
    pub fn read(path: &Path) -> Result<ClusterFile> {
        let path = if path.is_dir() { path.join("cluster.json") } else { path.to_owned() };
        let hint =
            || format!("reading {}, which `weir dev` writes once it is ready", path.display());
        serde_json::from_slice(&fs::read(&path).with_context(hint)?).with_context(hint)
    }
}

/// Running totals and levels at one moment.
#[derive(Clone, Default)]
pub struct Sample {
    pub broker_cpu_s: Option<f64>,
    /// Of the largest broker.
    pub broker_rss_bytes: Option<u64>,
    pub bucket_cpu_s: Option<f64>,
    pub own_cpu_s: Option<f64>,
    pub own_rss_bytes: Option<u64>,
    pub unsealed_bytes: Option<u64>,
    pub bucket: Option<BTreeMap<String, u64>>,
}

pub struct Observer {
    brokers: Vec<Process>,
    bucket: Option<Process>,
    own: Process,
    admin_urls: Vec<String>,
    bucket_url: Option<String>,
    http: reqwest::Client,
}

impl Observer {
    pub fn new(
        cluster: ClusterFile,
        pids: &[u32],
        mut admin_urls: Vec<String>,
        bucket_url: Option<String>,
    ) -> Result<Observer> {
        let mut brokers: Vec<_> = pids.iter().map(|&pid| Process::new(pid, &[])).collect();
        if brokers.is_empty() {
            brokers.extend(cluster.brokers.iter().map(|b| Process::new(b.pid, &b.command)));
        }
        admin_urls.extend(cluster.brokers.into_iter().map(|broker| broker.admin));
        // An error only means that the process has chosen its provider already.
        #[allow(deprecated, reason = "reqwest insists on a provider, which plain HTTP never uses")]
        let _ = rustls::crypto::ring::default_provider().install_default();
        let http = reqwest::Client::builder().no_proxy().tls_certs_only([]).timeout(HTTP_TIMEOUT);
        Ok(Observer {
            brokers,
            bucket: cluster.bucket.as_ref().map(|bucket| Process::new(bucket.pid, &[])),
            own: Process::new(std::process::id(), &[]),
            admin_urls,
            bucket_url: bucket_url.or(cluster.bucket.map(|bucket| bucket.url)),
            http: http.build()?,
        })
    }

    pub async fn sample(&mut self) -> Sample {
        let everyone = self.brokers.iter_mut().chain(&mut self.bucket).chain([&mut self.own]);
        everyone.for_each(Process::update);
        let (unsealed_bytes, bucket) = tokio::join!(self.unsealed_bytes(), self.bucket_stats());
        if unsealed_bytes.is_none() && !self.admin_urls.is_empty() {
            self.admin_urls.rotate_left(1);
        }
        Sample {
            broker_cpu_s: self.broker_cpu_s(),
            broker_rss_bytes: self.brokers.iter().filter_map(|broker| broker.rss_bytes).max(),
            bucket_cpu_s: self.bucket.as_ref().and_then(|bucket| bucket.cpu_s),
            own_cpu_s: self.own.cpu_s,
            own_rss_bytes: self.own.rss_bytes,
            unsealed_bytes,
            bucket,
        }
    }

    /// `None` unless it is known of every broker.
    fn broker_cpu_s(&self) -> Option<f64> {
        if self.brokers.is_empty() {
            return None;
        }
        self.brokers.iter().map(|broker| broker.cpu_s).sum()
    }

    async fn unsealed_bytes(&self) -> Option<u64> {
        let Some(status) = self.get(self.admin_urls.first()?, "/v1/status").await else {
            let each = self.admin_urls.iter().map(|url| self.unsealed_bytes_led_by(url));
            return futures::future::join_all(each).await.into_iter().sum();
        };
        status["shards"].as_array()?.iter().map(|shard| shard["unsealed_bytes"].as_u64()).sum()
    }

    /// A secured cluster shows nothing but its metrics without a login.
    async fn unsealed_bytes_led_by(&self, admin: &str) -> Option<u64> {
        let url = format!("{}/metrics", admin.trim_end_matches('/'));
        let metrics = self.http.get(url).send().await.ok()?.text().await.ok()?;
        let shards = metrics.lines().filter(|line| line.starts_with("weir_shard_unsealed_bytes{"));
        shards.map(|line| line.rsplit(' ').next()?.parse::<u64>().ok()).sum()
    }

    async fn bucket_stats(&self) -> Option<BTreeMap<String, u64>> {
        let stats = self.get(self.bucket_url.as_ref()?, "/_weir/stats").await?;
        let counters = ["puts", "gets", "put_bytes", "get_bytes"].into_iter();
        counters.map(|name| Some((name.to_owned(), stats[name].as_u64()?))).collect()
    }

    /// Sets the local bucket's `put_mb_per_s`, and returns what it was.
    pub async fn limit_puts(&self, limit: Value) -> Result<Value> {
        let base = self.bucket_url.as_ref().context("this needs --cluster or --bucket")?;
        let faults = self.get(base, "/_weir/faults").await.filter(Value::is_object);
        let mut faults = faults.with_context(|| format!("{base} is not Weir's local bucket"))?;
        let before = std::mem::replace(&mut faults["put_mb_per_s"], limit);
        let url = format!("{}/_weir/faults", base.trim_end_matches('/'));
        self.http.put(url).json(&faults).send().await?.error_for_status()?;
        Ok(before)
    }

    async fn get(&self, base: &str, path: &str) -> Option<Value> {
        let url = format!("{}{path}", base.trim_end_matches('/'));
        self.http.get(url).send().await.ok()?.json().await.ok()
    }
}
