//! Fetches the keys of the OpenID Connect provider: now and then, and when a token fits none of them.
//!
//! Invariant: only the settings and the provider say where keys come from, and never a token.
//!
//! Invariant: a key is in use until the provider gives a set without it, or has given none for a day. Whatever clients send, there is
//! at most one fetch a second.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use reqwest::{Certificate, Client, Url};
use rustls::pki_types::CertificateDer;
use tokio::time::{Instant, sleep_until, timeout};
use weir_identity::{BadKeys, Keys};
use weir_input::text::read_bytes;
use weir_kafka::Tokens;
use weir_node::Event;

use super::pem;
use crate::node_handle::NodeHandle;
use crate::settings::{KeySource, Oauth, secure_url};

const ANSWERS_WITHIN: Duration = Duration::from_secs(5);
const LEAST_BETWEEN_FETCHES: Duration = Duration::from_secs(1);
const RETRY_AFTER: Duration = Duration::from_secs(5);
const LARGEST_ANSWER: usize = 1 << 20;

pub(crate) struct Provider {
    client: Client,
    source: KeySource,
    issuer: String,
    refresh: Duration,
}

impl Provider {
    pub fn new(settings: &Oauth) -> Result<Self> {
        let source = settings.key_source()?;
        // A redirect could lead out of TLS.
        let mut client = Client::builder()
            .timeout(ANSWERS_WITHIN)
            .redirect(reqwest::redirect::Policy::none())
            .user_agent("weir");
        if matches!(&source, KeySource::Discovery(url) | KeySource::Url(url) if url.scheme() == "http")
        {
            client = client.no_proxy();
        }
        if let Some(file) = &settings.ca {
            let named =
                || format!("give oauth.ca a PEM file of certificates, unlike {}", file.display());
            let all = pem::read_whole::<CertificateDer>(&read_bytes(file).with_context(named)?);
            let all = all.with_context(named)?.into_iter().map(|it| Certificate::from_der(&it));
            client = client.tls_certs_only(all.collect::<Result<Vec<_>, _>>().with_context(named)?);
        }
        let client =
            client.build().context("cannot load the authorities to trust; check oauth.ca")?;
        Ok(Self { client, source, issuer: settings.rules()?.issuer, refresh: settings.refresh })
    }

    pub async fn follow(self, tokens: Arc<Tokens>, node: NodeHandle) {
        let (mut raised, mut has_keys) = (None, false);
        loop {
            let began = Instant::now();
            let keys = self.fetch().await;
            let why = keys.as_ref().err().and_then(|it| it.downcast_ref());
            let are_withdrawn = matches!(why, Some(BadKeys::NoneUsable));
            has_keys = keys.is_ok() || (has_keys && !are_withdrawn);
            let effect = if has_keys {
                "still using the old ones for a day"
            } else {
                "no token is accepted"
            };
            let trouble =
                keys.as_ref().err().map(|why| format!("cannot get its keys, so {effect}: {why:#}"));
            let pause = if keys.is_ok() { self.refresh } else { self.refresh.min(RETRY_AFTER) };
            tokens.note_fetch(began, keys.ok().or(are_withdrawn.then(Keys::default)));
            if trouble != raised {
                raised = trouble.clone();
                node.tell(Event::Alarm("identity provider", trouble));
            }
            let _ = timeout(pause, tokens.keys_are_wanted()).await;
            sleep_until(began + LEAST_BETWEEN_FETCHES).await;
        }
    }

    async fn fetch(&self) -> Result<Keys> {
        let url = match &self.source {
            KeySource::File(file) => {
                let path = file.clone();
                let json = tokio::task::spawn_blocking(move || {
                    let size = path.metadata()?.len();
                    ensure!(size <= LARGEST_ANSWER as u64, "it has over {LARGEST_ANSWER} bytes");
                    Ok(read_bytes(&path)?)
                });
                let keys = json.await?.and_then(|it| Ok(Keys::parse(&it)?));
                return keys.with_context(|| file.display().to_string());
            }
            KeySource::Url(url) => url.clone(),
            KeySource::Discovery(url) => {
                self.discover(url).await.with_context(|| url.to_string())?
            }
        };
        let keys = self.get(&url).await.and_then(|json| Ok(Keys::parse(&json)?));
        keys.with_context(|| url.to_string())
    }

    /// OpenID Connect Discovery §4.
    async fn discover(&self, url: &Url) -> Result<Url> {
        #[derive(serde::Deserialize)]
        struct Metadata {
            issuer: String,
            jwks_uri: String,
        }
        let Metadata { issuer, jwks_uri } = serde_json::from_slice(&self.get(url).await?).context(
            "it does not describe a provider; check oauth.issuer, or set oauth.jwks_url",
        )?;
        ensure!(issuer == self.issuer, "the provider calls itself {issuer:?}; check oauth.issuer");
        let keys = secure_url(&jwks_uri).context("in its jwks_uri")?;
        ensure!([url.scheme(), "https"].contains(&keys.scheme()), "its jwks_uri is not https://");
        Ok(keys)
    }

    async fn get(&self, url: &Url) -> Result<Vec<u8>> {
        let sent = self.client.get(url.clone()).send().await;
        let mut response = sent.map_err(reqwest::Error::without_url)?;
        ensure!(response.status().is_success(), "it answers {}", response.status());
        let mut body = Vec::new();
        while let Some(chunk) = response.chunk().await? {
            body.extend(chunk);
            ensure!(body.len() <= LARGEST_ANSWER, "it answers with over {LARGEST_ANSWER} bytes");
        }
        Ok(body)
    }
}
