//! Lets a PUT's body leave at a [`Pacer`].
//!
//! The S3 library signs a request and hands it over with its whole body, and its own HTTP client
//! takes no other kind. So a request that carries a [`PacedBody`] is sent by a client of ours.
//! That also shows whether the body is getting on, so it has no limit on the whole request.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use futures::StreamExt;
use object_store::client::{
    HttpClient, HttpConnector, HttpError, HttpErrorKind, HttpRequest, HttpResponse, HttpService,
    ReqwestConnector,
};
use object_store::{ClientConfigKey, ClientOptions};

use super::Pacer;
use super::resolver::Resolver;
use super::silence::SentAt;

/// The same as the library's. Left to itself the system waits up to a minute between tries to
/// connect, and would be that late to notice that a bucket is back.
const CONNECT_TIMEOUT: Duration = Duration::from_secs(5);

/// Travels with a request, and holds the same bytes as its body.
#[derive(Clone)]
pub(super) struct PacedBody {
    pub pace: Pacer,
    pub parts: Vec<Bytes>,
    pub sent_at: SentAt,
}

#[derive(Debug)]
pub(super) struct PacingConnector;

impl HttpConnector for PacingConnector {
    fn connect(&self, options: &ClientOptions) -> object_store::Result<HttpClient> {
        let resolver = Arc::new(Resolver::default());
        let usual = ReqwestConnector::default()
            .connect(&options.clone().with_dns_resolver(resolver.clone()))?;
        let option = |key| options.get_config_value(&key);
        // Our client follows `HTTPS_PROXY`, but none of the library's own ways to reach a bucket.
        let is_special = option(ClientConfigKey::ProxyUrl).is_some()
            || option(ClientConfigKey::AllowInvalidCertificates).is_some_and(|is| is != "false");
        let ours = reqwest::Client::builder().http1_only().dns_resolver(resolver);
        let ours = ours.connect_timeout(CONNECT_TIMEOUT);
        Ok(match ours.build() {
            Ok(ours) if !is_special => HttpClient::new(Pacing { usual, ours }),
            _ => usual,
        })
    }
}

#[derive(Debug)]
struct Pacing {
    usual: HttpClient,
    ours: reqwest::Client,
}

#[async_trait]
impl HttpService for Pacing {
    async fn call(&self, mut request: HttpRequest) -> Result<HttpResponse, HttpError> {
        let Some(PacedBody { pace, parts, sent_at }) = request.extensions_mut().remove() else {
            return self.usual.execute(request).await;
        };
        let failed = |error| HttpError::new(HttpErrorKind::Request, error);
        let (head, _) = request.into_parts();
        let pieces = pace.dole_out(parts).inspect(move |_| sent_at.renew());
        let body = reqwest::Body::wrap_stream(pieces.map(Ok::<_, Infallible>));
        let request = self.ours.request(head.method, head.uri.to_string()).headers(head.headers);
        let answer = request.body(body).send().await.map_err(failed)?;

        let (status, headers) = (answer.status(), answer.headers().clone());
        let mut response = HttpResponse::new(answer.bytes().await.map_err(failed)?.into());
        (*response.status_mut(), *response.headers_mut()) = (status, headers);
        Ok(response)
    }
}
