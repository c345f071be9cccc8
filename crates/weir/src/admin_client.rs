//! A client of a broker's admin port.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use reqwest::header::{AUTHORIZATION, CONTENT_TYPE, WWW_AUTHENTICATE};
use serde::Serialize;
use serde::de::DeserializeOwned;
use weir_access::Secret;
use weir_broker::{Settings, Status, answer_challenge, read_secret};
use weir_records::ShardId;

use crate::dev::ClusterFile;

#[derive(clap::Args)]
pub struct AdminArgs {
    /// Any broker's admin port [default: those of `weir dev` in --dir, or http://127.0.0.1:9142]
    #[arg(long, value_name = "URL")]
    admin: Option<String>,
    /// The folder of a running `weir dev`
    #[arg(long, default_value = ".weir")]
    dir: PathBuf,
    /// The cluster's secret, which a secured cluster asks for before it changes anything
    #[arg(long, value_name = "FILE", env = "WEIR_AUTH_SECRET_FILE")]
    secret_file: Option<PathBuf>,
}

#[derive(Clone)]
pub struct Admin {
    url: String,
    client: reqwest::Client,
    secret: Option<Secret>,
}

impl AdminArgs {
    /// The first broker that has caught up, or else the last that was tried, and what it says.
    pub async fn reach(&self) -> Result<(Admin, Status)> {
        let urls = match (&self.admin, ClusterFile::read(&self.dir)) {
            (Some(url), _) => vec![url.clone()],
            (None, Some(dev)) => dev.brokers.into_iter().map(|broker| broker.admin).collect(),
            (None, None) => vec![format!("127.0.0.1:{}", Settings::ADMIN_PORT)],
        };
        let secret = self.secret_file.as_deref().map(read_secret).transpose()?;
        let mut outcome = Err(anyhow::anyhow!("no broker is known; give --admin"));
        for url in urls {
            let admin = Admin { secret: secret.clone(), ..Admin::new(&url)? };
            outcome = admin.status().await.map(|status| (admin, status));
            if outcome.as_ref().is_ok_and(|(_, status)| status.caught_up) {
                break;
            }
        }
        outcome
    }
}

impl Admin {
    pub fn new(url: &str) -> Result<Self> {
        let scheme = if url.contains("://") { "" } else { "http://" };
        let client =
            reqwest::Client::builder().no_proxy().timeout(Duration::from_secs(5)).build()?;
        Ok(Self { url: format!("{scheme}{}", url.trim_end_matches('/')), client, secret: None })
    }

    /// Another broker of the same cluster.
    pub fn at(self, url: &str) -> Result<Self> {
        Ok(Self { secret: self.secret, ..Self::new(url)? })
    }

    pub async fn status(&self) -> Result<Status> {
        self.get("status").await
    }

    /// What `/readyz` says.
    pub async fn is_ready(&self) -> bool {
        let response = self.client.get(format!("{}/readyz", self.url)).send().await;
        response.is_ok_and(|response| response.status().is_success())
    }

    /// The shard of each of the topic's partitions, in order.
    pub async fn shards_of(&self, topic: &str) -> Result<Vec<ShardId>> {
        self.get(&format!("topics/{topic}/shards")).await
    }

    async fn get<T: DeserializeOwned>(&self, path: &str) -> Result<T> {
        let get =
            async { self.client.get(format!("{}/v1/{path}", self.url)).send().await?.json().await };
        get.await.with_context(|| self.advice())
    }

    pub async fn post(&self, action: &str, body: &impl Serialize) -> Result<()> {
        let (path, body) = (format!("/v1/{action}"), serde_json::to_vec(body)?);
        let request = || {
            let request = self.client.post(format!("{}{path}", self.url));
            request.header(CONTENT_TYPE, "application/json").body(body.clone())
        };
        let mut response = request().send().await.with_context(|| self.advice())?;
        if let (Some(secret), Some(challenge)) =
            (&self.secret, response.headers().get(WWW_AUTHENTICATE))
        {
            let signed = request()
                .header(AUTHORIZATION, answer_challenge(secret, challenge.to_str()?, &path, &body));
            response = signed.send().await.with_context(|| self.advice())?;
        }
        ensure!(response.status().is_success(), "{}", response.text().await?);
        Ok(())
    }

    fn advice(&self) -> String {
        format!("no broker answers at {}; give --admin the admin port of a running one", self.url)
    }
}
