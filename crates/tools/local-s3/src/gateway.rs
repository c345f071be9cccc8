//! Makes several local buckets look like one, for a load that one machine cannot take in.
//!
//! Each key belongs to one *store*, by its hash. The gateway keeps nothing, so any number of them may
//! run. With one on each broker's machine, every byte crosses the network once. Requests are passed on
//! as they came, so the stores check their signatures.
//!
//! Invariant: an answer that needs every store fails if any of them does.

use std::convert::Infallible;
use std::net::SocketAddr;
use std::sync::Arc;

use anstream::println;
use anyhow::{Context, Result};
use bytes::Bytes;
use crc_fast::{CrcAlgorithm, checksum};
use futures::future::try_join_all;
use hyper::body::Incoming;
use hyper::header::CONTENT_LENGTH;
use hyper::http::request::Parts;
use hyper::http::uri::{Authority, Scheme};
use hyper::server::conn::http1;
use hyper::service::service_fn;
use hyper::{Method, Request, Response, StatusCode, Uri};
use hyper_util::client::legacy::Client;
use hyper_util::client::legacy::connect::HttpConnector;
use hyper_util::rt::{TokioExecutor, TokioIo};
use s3s::Body;
use serde_json::{Map, Value};
use tokio::net::TcpListener;

use crate::merged_listing::merge_listings;

/// Of a request that goes to every store, and of each answer: a thousand of the longest keys.
const MOST_BUFFERED_BYTES: usize = 8 << 20;

/// Serves several local buckets as one S3 endpoint.
#[derive(Debug, Clone, clap::Args)]
pub struct GatewayArgs {
    /// The local buckets. Give every gateway the same, in the same order, for as long as they hold objects
    #[arg(long, required = true, value_delimiter = ',', value_name = "HOST:PORT,...")]
    pub stores: Vec<Authority>,
    /// The address to serve on
    #[arg(long, value_name = "ADDR", default_value = "127.0.0.1:9000")]
    pub listen: SocketAddr,
}

pub struct Gateway {
    stores: Vec<Authority>,
    client: Client<HttpConnector, Body>,
}

/// Serves until it is killed. Call it outside any async runtime.
pub fn run_gateway(GatewayArgs { stores, listen }: GatewayArgs) -> Result<()> {
    weir_process::allow_many_files();
    tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(async {
        let advice = || format!("cannot listen on {listen}; choose another --listen");
        let listener = TcpListener::bind(listen).await.with_context(advice)?;
        println!("serving {} buckets as one at http://{listen}", stores.len());
        Gateway::new(stores).serve(listener).await
    })
}

impl Gateway {
    pub fn new(stores: Vec<Authority>) -> Self {
        let mut connector = HttpConnector::new();
        connector.set_nodelay(true);
        Self { stores, client: Client::builder(TokioExecutor::new()).build(connector) }
    }

    pub async fn serve(self, listener: TcpListener) -> Result<()> {
        let gateway = Arc::new(self);
        loop {
            let (socket, _) = listener.accept().await?;
            socket.set_nodelay(true)?;
            let gateway = gateway.clone();
            let service = service_fn(move |request| gateway.clone().answer(request));
            // A broken connection is the client's to report and retry.
            tokio::spawn(http1::Builder::new().serve_connection(TokioIo::new(socket), service));
        }
    }

    async fn answer(
        self: Arc<Self>,
        request: Request<Incoming>,
    ) -> Result<Response<Body>, Infallible> {
        let (head, body) = request.map(Body::from).into_parts();
        let answer = match self.store_of(head.uri.path()) {
            Some(store) => self.ask(store, head, body).await,
            None => self.ask_all(head, body).await,
        };
        Ok(answer.unwrap_or_else(|error| {
            let mut response = Response::new(Body::from(format!("{error:#}\n")));
            *response.status_mut() = StatusCode::SERVICE_UNAVAILABLE;
            response
        }))
    }

    /// `None` unless the path names an object.
    fn store_of(&self, path: &str) -> Option<&Authority> {
        let (bucket, key) = path.strip_prefix('/')?.split_once('/')?;
        let hash = checksum(CrcAlgorithm::Crc32Iscsi, key.as_bytes()) as usize;
        (bucket != "_weir" && !key.is_empty()).then(|| &self.stores[hash % self.stores.len()])
    }

    async fn ask(&self, store: &Authority, mut head: Parts, body: Body) -> Result<Response<Body>> {
        let mut uri = head.uri.into_parts();
        (uri.scheme, uri.authority) = (Some(Scheme::HTTP), Some(store.clone()));
        head.uri = Uri::from_parts(uri)?;
        let response = self.client.request(Request::from_parts(head, body)).await;
        Ok(response
            .with_context(|| format!("the store at {store} did not answer"))?
            .map(Body::from))
    }

    /// Listings and counts are put together. To all else the stores give the same answer, since
    /// deleting a key that is not there succeeds.
    async fn ask_all(&self, head: Parts, body: Body) -> Result<Response<Body>> {
        let body = buffer(body).await?;
        let ask = async |store| {
            let (head, body) =
                self.ask(store, head.clone(), body.clone().into()).await?.into_parts();
            anyhow::Ok(Response::from_parts(head, buffer(body).await?))
        };
        let mut answers = try_join_all(self.stores.iter().map(ask)).await?;
        let is_failure = |it: &Response<Bytes>| !it.status().is_success() || contains_an_error(it);
        if let Some(failure) = answers.iter().position(is_failure) {
            return Ok(answers.swap_remove(failure).map(Body::from));
        }
        let bodies = answers.iter().map(|answer| &answer.body()[..]);
        let is_listing = head.uri.query().is_some_and(|query| query.contains("list-type=2"));
        let merged = match (&head.method, head.uri.path()) {
            (&Method::GET, "/_weir/stats") => add_up(bodies)?,
            (&Method::GET, _) if is_listing => merge_listings(bodies)?,
            _ => return Ok(answers.swap_remove(0).map(Body::from)),
        };
        let mut answer = answers.swap_remove(0).map(|_| Body::from(merged));
        answer.headers_mut().remove(CONTENT_LENGTH);
        Ok(answer)
    }
}

async fn buffer(mut body: Body) -> Result<Bytes> {
    body.store_all_limited(MOST_BUFFERED_BYTES).await.map_err(anyhow::Error::from_boxed)
}

/// A deletion of many keys succeeds, and lists those that failed.
fn contains_an_error(answer: &Response<Bytes>) -> bool {
    answer.body().windows(b"<Error>".len()).any(|text| text == b"<Error>")
}

fn add_up<'a>(stats: impl Iterator<Item = &'a [u8]>) -> Result<Vec<u8>> {
    let mut sums = Map::new();
    for stats in stats {
        for (name, count) in serde_json::from_slice::<Map<String, Value>>(stats)? {
            let before = sums.get(&name).and_then(Value::as_u64).unwrap_or(0);
            sums.insert(name, (before + count.as_u64().context("a count")?).into());
        }
    }
    Ok(serde_json::to_vec(&sums)?)
}
