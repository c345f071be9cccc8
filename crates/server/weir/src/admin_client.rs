//! A client of a broker's admin port.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use reqwest::{RequestBuilder, Response, StatusCode};
use serde::Serialize;
use serde::de::DeserializeOwned;
use weir_access::Secret;
use weir_broker::{Settings, Slowdown, Status, Top, read_secret, send_signed};
use weir_types::ShardId;

use crate::dev::ClusterFile;

#[derive(clap::Args)]
pub struct AdminArgs {
    /// Any broker's admin port [default: those of `weir dev` in --dir, or http://127.0.0.1:9142]
    #[arg(long, value_name = "URL")]
    admin: Option<String>,
    /// The folder of a running `weir dev`
    #[arg(long, default_value = ".weir")]
    dir: PathBuf,
    /// The cluster's secret, if it is secured [default: that of `weir dev` in --dir]
    #[arg(long, value_name = "FILE", env = "WEIR_AUTH_SECRET_FILE")]
    secret_file: Option<PathBuf>,
}

#[derive(Clone)]
pub struct Admin {
    url: String,
    client: reqwest::Client,
    secret: Option<Secret>,
    secret_file: Option<PathBuf>,
}

/// Asking again would not help.
#[derive(Debug, thiserror::Error)]
#[error("{1}")]
pub struct NotAdmitted(StatusCode, String);

impl AdminArgs {
    /// The first broker that has caught up, or else the last that was tried, and what it says.
    pub async fn reach(&self) -> Result<(Admin, Status)> {
        let dev = ClusterFile::read(&self.dir).filter(|dev| {
            let is_its = |url: &String| dev.brokers.iter().any(|broker| broker.admin == *url);
            self.admin.as_ref().is_none_or(is_its)
        });
        let of_dev = dev.as_ref().and_then(|dev| dev.secret_file.clone());
        let secret_file = self.secret_file.clone().or(of_dev);
        let urls = match (&self.admin, dev) {
            (Some(url), _) => vec![url.clone()],
            (None, Some(dev)) => dev.brokers.into_iter().map(|broker| broker.admin).collect(),
            (None, None) => vec![format!("127.0.0.1:{}", Settings::ADMIN_PORT)],
        };
        let secret = secret_file.as_deref().map(read_secret).transpose()?;
        let mut outcome = Err(anyhow::anyhow!("no broker is known; give --admin"));
        for url in urls {
            let admin =
                Admin { secret_file: secret_file.clone(), ..Admin::new(&url, secret.clone())? };
            outcome = admin.status().await.map(|status| (admin, status));
            if outcome.as_ref().is_ok_and(|(_, status)| status.caught_up) {
                break;
            }
        }
        if let (Err(error), Some(file)) = (&mut outcome, secret_file)
            && let Some(NotAdmitted(StatusCode::UNAUTHORIZED, reason)) = error.downcast_mut()
        {
            *reason = format!(
                "the secret in {} is not this cluster's; give --secret-file the brokers' file",
                file.display()
            );
        }
        outcome
    }
}

pub fn has_not_caught_up(status: &Status) -> String {
    let me = status.me;
    format!("broker {me} has not caught up with the cluster; wait, or give --admin one that has")
}

impl Admin {
    pub fn new(url: &str, secret: Option<Secret>) -> Result<Self> {
        let scheme = if url.contains("://") { "" } else { "http://" };
        let client =
            reqwest::Client::builder().no_proxy().timeout(Duration::from_secs(5)).build()?;
        Ok(Self {
            url: format!("{scheme}{}", url.trim_end_matches('/')),
            client,
            secret,
            secret_file: None,
        })
    }

    /// Another broker of the same cluster.
    pub fn at(self, url: &str) -> Result<Self> {
        Self::new(url, self.secret)
    }

    /// The flags that take another command to this broker, quoted for a shell.
    pub fn flags(&self) -> Result<String> {
        let secret_file = self.secret_file.as_ref().map(|it| it.to_string_lossy());
        let secret = secret_file.iter().flat_map(|file| ["--secret-file", file]);
        Ok(shlex::try_join(["--admin", &self.url].into_iter().chain(secret))?)
    }

    pub async fn status(&self) -> Result<Status> {
        self.get("status").await
    }

    /// One that shows every change made before this call. Any other may be old or empty, and behind
    /// a load balancer each may come from another broker. So only this one proves that a change is done.
    pub async fn current_status(&self) -> Result<Status> {
        let status: Status = self.get("status?current").await?;
        // An earlier build does not know that question.
        ensure!(status.is_current || status.caught_up, "{}", has_not_caught_up(&status));
        Ok(status)
    }

    pub async fn top(&self) -> Result<Top> {
        self.get("top").await
    }

    /// None if the broker cannot say, as one of an earlier build cannot.
    pub async fn slowdowns(&self) -> Vec<Slowdown> {
        self.get("slowdowns").await.unwrap_or_default()
    }

    /// What `/readyz` says.
    pub async fn is_ready(&self) -> bool {
        let response = self.client.get(format!("{}/readyz", self.url)).send().await;
        response.is_ok_and(|response| response.status().is_success())
    }

    /// The shard of each of the topic's partitions, in order.
    pub async fn shards_of(&self, topic: &str) -> Result<Vec<ShardId>> {
        self.get(&format!("topics/{topic}/shards?current")).await
    }

    /// The broker asks the bucket, which may be slow.
    pub async fn transactions_in_doubt(
        &self,
        within: Duration,
    ) -> Result<weir_archive::TransactionsInDoubt> {
        let request = self.client.get(format!("{}/v1/transactions/in-doubt", self.url));
        Ok(self.send(request.timeout(within)).await?.json().await?)
    }

    /// The broker may ask the bucket, so this waits for as long as an admin port allows.
    pub async fn upgrade(&self, order: &impl Serialize) -> Result<()> {
        let request = self.client.post(format!("{}/v1/upgrade", self.url)).json(order);
        self.send(request.timeout(Duration::from_secs(20))).await.map(drop)
    }

    pub async fn unsealed_transactions(&self) -> Result<weir_archive::TransactionsInDoubt> {
        self.get("transactions/unsealed").await
    }

    async fn get<T: DeserializeOwned>(&self, path: &str) -> Result<T> {
        let response = self.send(self.client.get(format!("{}/v1/{path}", self.url))).await?;
        response.json().await.with_context(|| self.advice())
    }

    pub async fn post(&self, action: &str, body: &impl Serialize) -> Result<()> {
        self.send(self.client.post(format!("{}/v1/{action}", self.url)).json(body)).await.map(drop)
    }

    async fn send(&self, request: RequestBuilder) -> Result<Response> {
        let sent = send_signed(request, self.secret.as_ref()).await;
        let response = sent.with_context(|| self.advice())?;
        let status = response.status();
        if status.is_success() {
            return Ok(response);
        }
        let reason = response.text().await?;
        match status {
            StatusCode::UNAUTHORIZED | StatusCode::FORBIDDEN => {
                Err(NotAdmitted(status, reason).into())
            }
            // Some other server, or a broker that has no such topic.
            _ if reason.is_empty() || reason.starts_with('<') => bail!("{}", self.advice()),
            _ => bail!("{reason}"),
        }
    }

    fn advice(&self) -> String {
        format!("no broker answers at {}; give --admin the admin port of a running one", self.url)
    }
}
