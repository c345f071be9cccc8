//! The client for S3 and its look-alikes.

use std::error::Error as _;
use std::fmt;
use std::ops::Range;
use std::sync::{Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use documented::DocumentedFields;
use futures::{StreamExt, TryStreamExt, stream};
use object_store::aws::{AmazonS3, AmazonS3Builder, AmazonS3ConfigKey, Checksum};
use object_store::list::{PaginatedListOptions, PaginatedListStore};
use object_store::path::Path;
use object_store::{
    ClientConfigKey, GetOptions, ObjectStore, PutMode, PutOptions, PutPayload, RetryConfig,
};
use serde::{Deserialize, Serialize};
use tokio::time::Instant;
use weir_index::Pace;
use weir_types::Histogram;

use super::paced_http::{PacedBody, PacingConnector};
use super::silence::{LONGEST_SILENCE, SHORTEST_SILENCE, SentAt, unless_silent};
use super::{Bucket, BucketCounts, BucketError, KEYS_PER_DELETE, LISTING_PAGE, Listed, Pacer};

/// A smaller body fits in the sockets' buffers at once, so there is no progress to see.
const WATCHED_FROM_BYTES: u64 = 1 << 20;

/// What is left out is taken from the `AWS_*` variables and the machine's own credentials.
#[derive(Clone, Default, PartialEq, Eq, Serialize, Deserialize, DocumentedFields)]
#[serde(default, deny_unknown_fields)]
pub struct BucketConfig {
    /// For a store other than Amazon's, such as `http://127.0.0.1:9000`.
    pub endpoint: Option<String>,
    /// The bucket must exist already.
    pub name: String,
    /// By default `AWS_REGION`, or else `us-east-1`.
    pub region: String,
    /// A directory to keep everything in, so that clusters can share a bucket.
    pub prefix: String,
    /// By default the credentials come from the `AWS_*` variables or the machine's role.
    pub access_key: Option<String>,
    /// Goes with the access key.
    pub secret_key: Option<String>,
}

impl BucketConfig {
    /// No two clusters share one.
    pub fn place(&self) -> String {
        format!("{}/{}/{}", self.endpoint.as_deref().unwrap_or(""), self.name, self.prefix)
    }
}

impl fmt::Debug for BucketConfig {
    /// Leaves the keys out, so that they reach no log.
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("BucketConfig")
            .field("endpoint", &self.endpoint)
            .field("name", &self.name)
            .field("region", &self.region)
            .field("prefix", &self.prefix)
            .finish_non_exhaustive()
    }
}

/// Each has connections of its own, so that uploads need not queue behind cold reads (I10).
pub struct S3Bucket {
    store: AmazonS3,
    name: String,
    /// Empty, or ending in a slash.
    prefix: String,
    counts: Mutex<BucketCounts>,
    latencies: Mutex<BucketLatencies>,
}

/// Of the requests that have ended, well or not. A PUT that Weir paces is timed from its last byte.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct BucketLatencies {
    pub put: Histogram,
    /// Until the first byte, so that it does not depend on the size.
    pub get: Histogram,
    pub list: Histogram,
    pub delete: Histogram,
}

type Operation = fn(&mut BucketLatencies) -> &mut Histogram;

impl S3Bucket {
    /// Sends no request: a broker must start while the bucket is down.
    pub fn new(config: &BucketConfig) -> Result<Self, BucketError> {
        if config.name.is_empty() {
            return Err(BucketError::Misconfigured("set bucket.name".into()));
        }
        // This fails only if a provider is already installed, which serves as well.
        #[allow(deprecated, reason = "ring lacks post-quantum key exchange, but builds anywhere")]
        let _ = rustls::crypto::ring::default_provider().install_default();
        let store = builder(config)?.build().map_err(misconfigured)?;
        let prefix = match Path::parse(&config.prefix).map_err(misconfigured)?.as_ref() {
            "" => String::new(),
            directory => format!("{directory}/"),
        };
        let (counts, latencies) = Default::default();
        Ok(Self { store, name: config.name.clone(), prefix, counts, latencies })
    }

    pub fn counts(&self) -> BucketCounts {
        *self.count()
    }

    pub fn latencies(&self) -> BucketLatencies {
        self.latencies.lock().unwrap_or_else(PoisonError::into_inner).clone()
    }

    fn time(&self, operation: Operation, since: Instant) {
        let mut latencies = self.latencies.lock().unwrap_or_else(PoisonError::into_inner);
        operation(&mut latencies).record(since.elapsed(), 1);
    }

    fn count(&self) -> MutexGuard<'_, BucketCounts> {
        self.counts.lock().unwrap_or_else(PoisonError::into_inner)
    }

    fn path(&self, key: &str) -> Result<Path, BucketError> {
        Path::parse(format!("{}{key}", self.prefix)).map_err(misconfigured)
    }

    async fn put(
        &self,
        key: &str,
        parts: Vec<Bytes>,
        pace: Option<Pacer>,
    ) -> Result<(), BucketError> {
        self.count().puts += 1;
        let (path, payload) = (self.path(key)?, PutPayload::from_iter(parts.clone()));
        let (size, began, is_paced) =
            (payload.content_length() as u64, Instant::now(), pace.is_some());
        let (mut how, sent_at) = (PutOptions::from(PutMode::Create), SentAt::now());
        let at_once = || Pacer::new(Pace { bytes: size, over: Duration::ZERO });
        if let Some(pace) = pace.or_else(|| (size >= WATCHED_FROM_BYTES).then(at_once)) {
            how.extensions.insert(PacedBody { pace, parts, sent_at: sent_at.clone() });
        }
        let outcome = unless_silent(size, &sent_at, self.store.put_opts(&path, payload, how)).await;
        self.time(|it| &mut it.put, if is_paced { sent_at.get() } else { began });
        outcome.ok_or_else(|| self.no_answer())?.map_err(|error| self.failure(&error))?;
        self.count().put_bytes += size;
        Ok(())
    }

    async fn promptly<T>(
        &self,
        operation: Operation,
        request: impl Future<Output = object_store::Result<T>>,
    ) -> Result<T, BucketError> {
        let began = Instant::now();
        let outcome = tokio::time::timeout(SHORTEST_SILENCE, request).await;
        self.time(operation, began);
        outcome.map_err(|_| self.no_answer())?.map_err(|error| self.failure(&error))
    }

    fn no_answer(&self) -> BucketError {
        self.count().errors += 1;
        BucketError::Unavailable("no answer in time".into())
    }

    fn failure(&self, error: &object_store::Error) -> BucketError {
        let failure = classify(error, &self.name);
        if !failure.is_an_answer() {
            self.count().errors += 1;
        }
        failure
    }
}

fn builder(config: &BucketConfig) -> Result<AmazonS3Builder, BucketError> {
    let mut builder = match (&config.access_key, &config.secret_key) {
        (Some(access), Some(secret)) => with_region_of(&AmazonS3Builder::from_env())
            .with_access_key_id(access)
            .with_secret_access_key(secret),
        (None, None) => AmazonS3Builder::from_env(),
        _ => return Err(misconfigured("give both the access key and the secret key, or neither")),
    };
    if let Some(endpoint) = &config.endpoint {
        if !endpoint.starts_with("http://") && !endpoint.starts_with("https://") {
            return Err(misconfigured("the endpoint must start with http:// or https://"));
        }
        builder = builder.with_endpoint(endpoint).with_allow_http(true);
    }
    if !config.region.is_empty() {
        builder = builder.with_region(&config.region);
    }
    let timeout = format!("{}s", LONGEST_SILENCE.as_secs());
    Ok(builder
        .with_bucket_name(&config.name)
        // The library's own retries would hide throttling for minutes.
        .with_retry(RetryConfig { max_retries: 0, ..RetryConfig::default() })
        // Signing a payload means SHA-256 over all of it, which more than doubles a PUT's cost.
        .with_unsigned_payload(true)
        .with_checksum_algorithm(Checksum::CRC64NVME)
        .with_http_connector(PacingConnector)
        .with_config(AmazonS3ConfigKey::Client(ClientConfigKey::Timeout), timeout))
}

/// Takes nothing else from the environment: a session token found there would not fit other keys.
fn with_region_of(environment: &AmazonS3Builder) -> AmazonS3Builder {
    match environment.get_config_value(&AmazonS3ConfigKey::Region) {
        Some(region) => AmazonS3Builder::new().with_region(region),
        None => AmazonS3Builder::new(),
    }
}

fn misconfigured(reason: impl ToString) -> BucketError {
    BucketError::Misconfigured(reason.to_string())
}

/// The library keeps HTTP statuses and S3's error codes private, so most are found in its text.
fn classify(error: &object_store::Error, bucket: &str) -> BucketError {
    use object_store::Error;

    let text = with_root_cause(error);
    let says = |phrases: &[&str]| phrases.iter().any(|phrase| text.contains(phrase));
    match error {
        _ if says(&["NoSuchBucket"]) => BucketError::NoSuchBucket(bucket.into()),
        Error::NotFound { .. } => BucketError::NotFound,
        // A failed precondition arrives wrapped. A bare 409 gets the same name from the library,
        // but it means that two writes collided and perhaps neither was stored.
        Error::AlreadyExists { source, .. } if source.is::<Error>() => BucketError::AlreadyExists,
        Error::PermissionDenied { .. } | Error::Unauthenticated { .. } => {
            BucketError::Denied(for_operator(&text))
        }
        _ if says(&["403 Forbidden", "401 Unauthorized"]) => {
            BucketError::Denied(for_operator(&text))
        }
        _ if says(&["SlowDown", "429 Too Many Requests"]) => BucketError::Throttled,
        _ if says(&["AuthorizationHeaderMalformed", "redirect", "501 Not Implemented"]) => {
            BucketError::Misconfigured(for_operator(&text))
        }
        _ => BucketError::Unavailable(for_operator(&text)),
    }
}

fn with_root_cause(error: &object_store::Error) -> String {
    let text = error.to_string();
    let root_cause = std::iter::successors(error.source(), |&cause| cause.source()).last();
    match root_cause.map(ToString::to_string) {
        Some(cause) if !text.contains(&cause) => format!("{text}: {cause}"),
        _ => text,
    }
}

/// An operator reads this, so the library's preamble, the object's URL and the XML are left out.
fn for_operator(text: &str) -> String {
    let Some((_, answer)) = text.split_once("non-2xx status code: ") else {
        return text.split_once("HTTP error: ").map_or(text, |(_, cause)| cause).into();
    };
    let (status, body) = answer.split_once(": ").unwrap_or((answer, ""));
    let message = body.split_once("<Message>").and_then(|(_, rest)| rest.split_once("</Message>"));
    let message: String = message.map_or(body, |(message, _)| message).chars().take(300).collect();
    format!("{status}: {message}")
}

#[async_trait]
impl Bucket for S3Bucket {
    async fn create(&self, key: &str, parts: Vec<Bytes>) -> Result<(), BucketError> {
        self.put(key, parts, None).await
    }

    async fn create_at(
        &self,
        pace: Pacer,
        key: &str,
        parts: Vec<Bytes>,
    ) -> Result<(), BucketError> {
        self.put(key, parts, Some(pace)).await
    }

    async fn get(&self, key: &str, range: Option<Range<u64>>) -> Result<Bytes, BucketError> {
        self.count().gets += 1;
        let path = self.path(key)?;
        let options = GetOptions::new().with_range(range);
        let response = match self
            .promptly(|it| &mut it.get, self.store.get_opts(&path, options))
            .await
        {
            // The object is shorter than it should be. Its reader will notice; waiting won't help.
            Err(BucketError::Unavailable(text)) if text.contains("416 Range Not Satisfiable") => {
                return Ok(Bytes::new());
            }
            response => response?,
        };
        let bytes = response.bytes().await.map_err(|error| self.failure(&error))?;
        self.count().get_bytes += bytes.len() as u64;
        // A short body is a slice of the connection's buffer, and would keep all of that alive.
        let mut own = Vec::from(bytes);
        own.shrink_to_fit();
        Ok(own.into())
    }

    async fn list(&self, prefix: &str, after: Option<&str>) -> Result<Vec<Listed>, BucketError> {
        let prefix = format!("{}{prefix}", self.prefix);
        let mut options = PaginatedListOptions {
            offset: after.map(|key| format!("{}{key}", self.prefix)),
            max_keys: Some(LISTING_PAGE),
            ..PaginatedListOptions::default()
        };
        let mut listed = Vec::new();
        loop {
            self.count().lists += 1;
            let request = self.store.list_paginated(Some(&prefix), options.clone());
            let page = self.promptly(|it| &mut it.list, request).await?;
            listed.extend(page.result.objects.iter().filter_map(|object| {
                let key = object.location.as_ref().strip_prefix(&self.prefix)?;
                Some(Listed { key: key.into(), size: object.size })
            }));
            // S3 may give a short or empty page that is not the last, after many deletions.
            if listed.len() >= LISTING_PAGE || page.page_token.is_none() {
                listed.truncate(LISTING_PAGE);
                return Ok(listed);
            }
            options.page_token = page.page_token;
        }
    }

    async fn delete(&self, keys: &[String]) -> Result<(), BucketError> {
        for batch in keys.chunks(KEYS_PER_DELETE) {
            self.count().deletes += 1;
            let paths = batch.iter().map(|key| self.path(key)).collect::<Result<Vec<_>, _>>()?;
            let deleted = self.store.delete_stream(stream::iter(paths).map(Ok).boxed());
            self.promptly(|it| &mut it.delete, deleted.try_collect::<Vec<_>>()).await?;
        }
        Ok(())
    }
}
