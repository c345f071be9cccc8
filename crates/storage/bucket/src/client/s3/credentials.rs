//! The credentials that requests are signed with. `object_store` finds and renews them.
//!
//! That library renews a token five minutes before it expires, and gives none while the renewal
//! fails or hangs. Invariant: the last token is used until there is a new one, and the bucket alone
//! says when it has expired.

use std::error::Error;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use object_store::aws::{AmazonS3Builder, AwsCredential, AwsCredentialProvider};
use object_store::{ClientOptions, RetryConfig, StaticCredentialProvider};
use tokio::time::{Instant, timeout};
use weir_index::BucketError;
use weir_types::assert_ascending;

use super::config::{BucketConfig, Variables, misconfigured};
use super::resolver::Resolver;
use crate::client::answer::plain;

/// The library renews a token when it has this long to live.
const VALID_FOR: Duration = Duration::from_secs(300);
const RENEWAL_TIMEOUT: Duration = Duration::from_secs(15);
/// Longer than a renewal may take, so that only one request waits for it.
const ASK_EVERY: Duration = Duration::from_secs(20);
assert_ascending!(RENEWAL_TIMEOUT, ASK_EVERY, VALID_FOR);

pub(super) struct Credentials {
    provider: AwsCredentialProvider,
    last: Mutex<Option<Last>>,
}

struct Last {
    credential: Arc<AwsCredential>,
    given_at: Instant,
    asked_at: Instant,
    /// Why the provider has given none since.
    failure: Option<String>,
}

impl Credentials {
    pub fn new(
        config: &BucketConfig,
        variables: &Variables,
        region: &str,
        resolver: Arc<Resolver>,
    ) -> Result<Self, BucketError> {
        let provider: AwsCredentialProvider =
            match (config.access_key.clone(), config.secret_key.clone()) {
                // A session token in the variables would not fit these keys.
                (Some(key_id), Some(secret_key)) => {
                    let credential = AwsCredential { key_id, secret_key, token: None };
                    Arc::new(StaticCredentialProvider::new(credential))
                }
                (None, None) => of_the_machine(variables, region, resolver)?,
                _ => {
                    let why = "give both the access key and the secret key, or neither";
                    return Err(misconfigured(why));
                }
            };
        Ok(Self { provider, last: Mutex::default() })
    }

    pub async fn get(&self) -> Result<Arc<AwsCredential>, BucketError> {
        let asked_at = Instant::now();
        if let Some(last) = &mut *self.last() {
            // After an idle time the token may have expired, and all wait for the new one.
            let is_the_best = last.failure.is_some() || last.given_at.elapsed() < VALID_FOR;
            if is_the_best && last.asked_at.elapsed() < ASK_EVERY {
                return Ok(last.credential.clone());
            }
            last.asked_at = asked_at;
        }
        let why = match timeout(RENEWAL_TIMEOUT, self.provider.get_credential()).await {
            Ok(Ok(new)) => {
                let (credential, given_at) = (new.clone(), Instant::now());
                *self.last() = Some(Last { credential, given_at, asked_at, failure: None });
                return Ok(new);
            }
            // The outer errors have the request's URL, which may hold a web identity token.
            Ok(Err(error)) => root_cause(&error),
            Err(_) => "their source is silent".into(),
        };
        let mut last = self.last();
        let none = || BucketError::Unavailable(format!("no credentials were found: {why}"));
        let last = last.as_mut().ok_or_else(none)?;
        last.failure = Some(why);
        Ok(last.credential.clone())
    }

    /// Adds the likely cause to a denial.
    pub fn explain(&self, error: BucketError) -> BucketError {
        match (error, self.last().as_ref().and_then(|it| it.failure.as_ref())) {
            (BucketError::Denied(said), Some(why)) => {
                BucketError::Denied(format!("{said}; the credentials could not be renewed: {why}"))
            }
            (error, _) => error,
        }
    }

    fn last(&self) -> MutexGuard<'_, Option<Last>> {
        self.last.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

/// The library lends its providers only from a whole client, which is never used.
fn of_the_machine(
    variables: &Variables,
    region: &str,
    resolver: Arc<Resolver>,
) -> Result<AwsCredentialProvider, BucketError> {
    let options = ClientOptions::new().with_dns_resolver(resolver);
    let mut builder = AmazonS3Builder::new().with_client_options(options);
    for (name, value) in &variables.0 {
        if let Ok(key) = name.to_ascii_lowercase().parse() {
            builder = builder.with_config(key, value);
        }
    }
    // The request that needs them is tried again, and says why it failed.
    let once = RetryConfig { max_retries: 0, ..RetryConfig::default() };
    let client = builder.with_region(region).with_bucket_name("unused").with_retry(once).build();
    Ok(client.map_err(misconfigured)?.credentials().clone())
}

pub(super) fn root_cause(error: &dyn Error) -> String {
    error.source().map_or_else(|| plain(&error.to_string()), root_cause)
}

#[cfg(test)]
mod tests {
    use async_trait::async_trait;
    use object_store::CredentialProvider;
    use tokio::time::sleep;

    use super::*;

    /// Gives a key that is named after the minute, except from the second minute to the fifth.
    #[derive(Debug)]
    struct Outage {
        began: Instant,
        hangs: bool,
    }

    #[async_trait]
    impl CredentialProvider for Outage {
        type Credential = AwsCredential;

        async fn get_credential(&self) -> object_store::Result<Arc<AwsCredential>> {
            match self.began.elapsed().as_secs() / 60 {
                1..5 if self.hangs => std::future::pending().await,
                1..5 => Err(object_store::Error::Generic { store: "S3", source: "down".into() }),
                minute => {
                    let (key_id, secret_key) = (minute.to_string(), String::new());
                    Ok(Arc::new(AwsCredential { key_id, secret_key, token: None }))
                }
            }
        }
    }

    #[tokio::test(start_paused = true)]
    async fn the_last_token_serves_while_its_renewal_fails_or_hangs() {
        for hangs in [false, true] {
            let provider = Arc::new(Outage { began: Instant::now(), hangs });
            let credentials = &Credentials { provider, last: Mutex::default() };
            let key_at = async |second| {
                sleep(Duration::from_secs(second)).await;
                let asked = Instant::now();
                (credentials.get().await.unwrap().key_id.clone(), asked.elapsed())
            };
            let keys = futures::future::join_all((0..280).map(key_at)).await;
            assert!(keys.iter().all(|(key, _)| key == "0"));
            assert!(keys.iter().filter(|(_, wait)| !wait.is_zero()).count() <= 11);
            let denial = credentials.explain(BucketError::Denied("expired".into()));
            assert!(denial.to_string().contains("could not be renewed"));
            assert_eq!(key_at(60).await.0, "5");
        }
    }
}
