//! How commands and brokers call an admin port.
//!
//! Invariant: once a broker has proved the cluster's secret by TLS, no later call is plain.

use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use reqwest::header::{AUTHORIZATION, HeaderValue, WWW_AUTHENTICATE};
use reqwest::{Client, IntoUrl, Request, RequestBuilder, Response, Result, StatusCode};
use weir_access::Secret;

use super::login::Call;
use super::tls;

#[derive(Clone)]
pub struct AdminCaller {
    /// For plain HTTP, and for a certificate that this machine trusts, such as a proxy's.
    usual: Client,
    by_secret: Option<Client>,
    secret: Option<Secret>,
    only_tls: Arc<AtomicBool>,
}

impl AdminCaller {
    pub fn new(secret: Option<Secret>, timeout: Duration) -> Result<Self> {
        let builder = || Client::builder().no_proxy().timeout(timeout);
        let by_secret = |it| builder().tls_backend_preconfigured(tls::by_secret(it).0).build();
        let by_secret = secret.as_ref().map(by_secret).transpose()?;
        Ok(Self { usual: builder().build()?, by_secret, secret, only_tls: Arc::default() })
    }

    pub(crate) fn with_only_tls(self, only_tls: bool) -> Self {
        Self { only_tls: Arc::new(only_tls.into()), ..self }
    }

    pub fn uses_only_tls(&self) -> bool {
        self.only_tls.load(Relaxed)
    }

    pub fn get(&self, url: impl IntoUrl) -> RequestBuilder {
        self.usual.get(url)
    }

    pub fn post(&self, url: impl IntoUrl) -> RequestBuilder {
        self.usual.post(url)
    }

    /// Sends the request again over TLS if the port demands that, and again signed if it meets a
    /// challenge. While the secret is being changed, a broker that refuses the new one is given the old.
    pub async fn send(&self, request: RequestBuilder) -> Result<Response> {
        let mut request = request.build()?;
        let use_tls = |it: &mut Request| it.url_mut().set_scheme("https").unwrap_or_default();
        if self.only_tls.load(Relaxed) {
            use_tls(&mut request);
        }
        let mut response = self.send_once(&request).await?;
        if response.status() == StatusCode::UPGRADE_REQUIRED {
            use_tls(&mut request);
            response = self.send_once(&request).await?;
        }
        for secret in self.secret.iter().flat_map(Secret::and_old) {
            let challenge = response.headers().get(WWW_AUTHENTICATE);
            let Some(challenge) = challenge.and_then(|it| it.to_str().ok()) else { break };
            let (url, body) = (request.url(), request.body().and_then(|body| body.as_bytes()));
            let call = Call {
                method: request.method(),
                path: url.path(),
                query: url.query(),
                body: body.unwrap_or_default(),
            };
            let signature = HeaderValue::try_from(call.signed(secret, challenge));
            request.headers_mut().insert(AUTHORIZATION, signature.expect("it is ASCII"));
            response = self.send_once(&request).await?;
        }
        Ok(response)
    }

    async fn send_once(&self, request: &Request) -> Result<Response> {
        let copy = || request.try_clone().expect("its body is in memory");
        if let Some(client) = self.by_secret.as_ref().filter(|_| request.url().scheme() == "https")
        {
            match client.execute(copy()).await {
                // The request has not been sent.
                Err(error) if error.is_connect() => {}
                sent => return sent.inspect(|_| self.only_tls.store(true, Relaxed)),
            }
        }
        self.usual.execute(copy()).await
    }
}
