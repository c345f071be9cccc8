//! Makes GETs over connections that take little memory, so that a replay can afford a thousand.
//!
//! reqwest lets a connection's buffer grow to 408 KiB, keeps it while idle, and has no setting for that.
//! This is the library beneath it, with the same trust and timeouts. It follows no redirect, and
//! knows no proxy, so it is not used behind one.

use std::collections::VecDeque;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::task::{Context, Poll};
use std::time::Duration;

use futures::future::BoxFuture;
use hyper::header::{self, HeaderMap, HeaderValue};
use hyper::{Request, Uri};
use hyper_rustls::{HttpsConnector, HttpsConnectorBuilder};
use hyper_util::client::legacy::Client;
use hyper_util::client::legacy::connect::{CaptureConnection, HttpConnector, capture_connection};
use hyper_util::client::proxy::matcher::Matcher;
use hyper_util::rt::{TokioExecutor, TokioTimer};
use reqwest::{Body, Response};
use rustls::ClientConfig;
use rustls::crypto::CryptoProvider;
use rustls_platform_verifier::Verifier;
use socket2::SockRef;
use tokio::time::Instant;
use tower_service::Service;
use weir_index::BucketError;

use super::config::{BucketConfig, Variables, misconfigured};
use super::credentials::root_cause;
use super::http::{CONNECT_TIMEOUT, USER_AGENT};
use super::resolver::Resolver;
use crate::client::downlink::CONNECTION_WINDOW;

/// It stays in the processor's cache on its way from the socket to the block.
const READ_BUFFER_BYTES: usize = 32 << 10;
/// With what it takes to write a request, and for TLS.
const CONNECTION_BYTES: u64 = 64 << 10;
const CONNECTION_BYTES_OF_REQWEST: u64 = 512 << 10;
const PROBE_EVERY: Duration = Duration::from_secs(15);
const PROBES: u32 = 3;
/// Within this round trip, a connection's window still lets it carry 13 MB/s.
const NEAR: Duration = Duration::from_millis(5);
const HANDSHAKES_KEPT: usize = 8;

pub(super) struct LeanClient(Client<HttpsConnector<Connector>, String>, Handshakes);

impl LeanClient {
    /// `None` if the way to `url` leads through a proxy.
    pub fn new(url: &str, resolver: Resolver) -> Result<Option<Self>, BucketError> {
        if !is_direct(url) {
            return Ok(None);
        }
        let handshakes = Handshakes::default();
        let connector = Connector { tcp: tcp_connector(resolver), handshakes: handshakes.clone() };
        let client = Client::builder(TokioExecutor::new())
            .pool_timer(TokioTimer::new())
            .http1_read_buf_exact_size(READ_BUFFER_BYTES)
            .build(with_tls(connector)?);
        Ok(Some(Self(client, handshakes)))
    }

    /// To the bucket's servers, without their time to answer.
    pub fn round_trip(&self) -> Duration {
        self.1.quickest()
    }

    /// Returns once the head of the answer has come.
    pub async fn get(&self, uri: Uri, mut headers: HeaderMap) -> Result<Response, BucketError> {
        headers.insert(header::USER_AGENT, HeaderValue::from_static(USER_AGENT));
        let mut request = Request::new(String::new());
        (*request.uri_mut(), *request.headers_mut()) = (uri, headers);
        let connection = capture_connection(&mut request);
        answered(self.0.request(request).await, connection)
    }
}

type Tcp = HttpConnector<Resolver>;

/// Fixes each connection's receive buffer, since the kernel would let one answer fill the link's queue.
/// A distant bucket needs that growth, so there only the number of answers at once is bounded.
#[derive(Clone)]
struct Connector {
    tcp: Tcp,
    handshakes: Handshakes,
}

/// How long the last few connections took to open. Clones share it.
#[derive(Clone, Default)]
struct Handshakes(Arc<Mutex<VecDeque<Duration>>>);

impl Handshakes {
    fn note(&self, took: Duration) {
        let mut times = self.times();
        times.push_front(took);
        times.truncate(HANDSHAKES_KEPT);
    }

    fn quickest(&self) -> Duration {
        self.times().iter().copied().min().unwrap_or_default()
    }

    fn times(&self) -> MutexGuard<'_, VecDeque<Duration>> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl Service<Uri> for Connector {
    type Response = <Tcp as Service<Uri>>::Response;
    type Error = <Tcp as Service<Uri>>::Error;
    type Future = BoxFuture<'static, Result<Self::Response, Self::Error>>;

    fn poll_ready(&mut self, context: &mut Context) -> Poll<Result<(), Self::Error>> {
        self.tcp.poll_ready(context)
    }

    fn call(&mut self, uri: Uri) -> Self::Future {
        let (began, connecting, handshakes) =
            (Instant::now(), self.tcp.call(uri), self.handshakes.clone());
        Box::pin(async move {
            let stream = connecting.await?;
            handshakes.note(began.elapsed());
            if handshakes.quickest() < NEAR {
                // Linux doubles it. If it is refused, the connection works as any other does.
                let _ = SockRef::from(stream.inner())
                    .set_recv_buffer_size(CONNECTION_WINDOW as usize / 2);
            }
            Ok(stream)
        })
    }
}

pub(super) fn tcp_connector(resolver: Resolver) -> HttpConnector<Resolver> {
    let mut tcp = HttpConnector::new_with_resolver(resolver);
    tcp.enforce_http(false);
    tcp.set_nodelay(true);
    tcp.set_connect_timeout(Some(CONNECT_TIMEOUT));
    tcp.set_keepalive(Some(PROBE_EVERY));
    tcp.set_keepalive_interval(Some(PROBE_EVERY));
    tcp.set_keepalive_retries(Some(PROBES));
    tcp
}

pub(super) fn with_tls<C>(tcp: C) -> Result<HttpsConnector<C>, BucketError> {
    let cryptography = CryptoProvider::get_default().expect("Http has installed one");
    let verifier = Verifier::new(cryptography.clone()).map_err(misconfigured)?;
    let tls = ClientConfig::builder_with_provider(cryptography.clone());
    let tls = tls.with_safe_default_protocol_versions().map_err(misconfigured)?;
    // It is the system's own verifier, though rustls calls any but its own dangerous.
    let tls = tls.dangerous().with_custom_certificate_verifier(Arc::new(verifier));
    let connector = HttpsConnectorBuilder::new().with_tls_config(tls.with_no_client_auth());
    Ok(connector.https_or_http().enable_http1().wrap_connector(tcp))
}

/// The response has its connection among its extensions.
pub(super) fn answered(
    outcome: Result<hyper::Response<hyper::body::Incoming>, hyper_util::client::legacy::Error>,
    connection: CaptureConnection,
) -> Result<Response, BucketError> {
    let mut response = outcome.map_err(|error| {
        BucketError::Unavailable(format!("error sending request: {}", root_cause(&error)))
    })?;
    response.extensions_mut().insert(connection);
    Ok(response.map(Body::wrap).into())
}

impl BucketConfig {
    /// The memory that a connection for GETs may come to take.
    pub fn bytes_of_a_connection(&self) -> u64 {
        let target = self.target(&Variables::of_this_process());
        match target.is_ok_and(|it| is_direct(&it.url)) {
            true => CONNECTION_BYTES,
            false => CONNECTION_BYTES_OF_REQWEST,
        }
    }
}

/// By the same rules as reqwest's.
pub(super) fn is_direct(url: &str) -> bool {
    url.parse().is_ok_and(|uri| Matcher::from_system().intercept(&uri).is_none())
}
