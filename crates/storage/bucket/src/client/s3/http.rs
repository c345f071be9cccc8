//! Signs a request, sends it and takes in the answer, without judging that.
//!
//! Invariant: the answer is to the request that was sent. No redirect is followed, since a PUT
//! would go on as a GET of some page, and that page's 200 would be taken for the PUT's.

use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use hyper_util::client::legacy::connect::CaptureConnection;
use object_store::aws::AwsAuthorizer;
use object_store::client::{HttpRequest, HttpRequestBody};
use reqwest::redirect::Policy;
use reqwest::{Body, Client, Method, Response, Url};
use tokio::time::timeout;
use weir_index::BucketError;

use super::config::{BucketConfig, Variables, misconfigured};
use super::credentials::{Credentials, root_cause};
use super::lean_client::LeanClient;
use super::put_client::{PutClient, PutWriters};
use super::request::{Request, Target};
use super::resolver::Resolver;
use crate::client::answer::Answer;
use crate::client::downlink::Turn;
use crate::client::silence::{LONGEST_SILENCE, no_answer};

/// Left to itself the system waits up to a minute between tries to connect, and would be that late
/// to notice that a bucket is back.
pub(super) const CONNECT_TIMEOUT: Duration = Duration::from_secs(5);
pub(super) const USER_AGENT: &str = concat!("weir/", env!("CARGO_PKG_VERSION"));
/// Memory for a longer body is taken as it arrives, and not on the word of a header.
const MOST_RESERVED_BYTES: u64 = 64 << 20;

pub(super) struct Http {
    pub target: Target,
    pub credentials: Credentials,
    pooled: Mutex<Client>,
    /// `None` behind a proxy.
    for_gets: Option<LeanClient>,
    for_puts: Option<PutClient>,
    unpooled: Client,
    resolver: Resolver,
}

#[derive(Clone, Copy)]
pub(super) enum Connection {
    Any,
    /// If one connection has died in silence, the idle ones may have too.
    New,
}

impl Http {
    pub fn new(config: &BucketConfig) -> Result<Self, BucketError> {
        // This fails only if a provider is already installed, which serves as well.
        #[allow(deprecated, reason = "ring lacks post-quantum key exchange, but builds anywhere")]
        let _ = rustls::crypto::ring::default_provider().install_default();
        let (variables, resolver) = (Variables::of_this_process(), Arc::new(Resolver::default()));
        let target = config.target(&variables)?;
        Ok(Self {
            pooled: Mutex::new(client(&resolver, usize::MAX)?),
            for_gets: LeanClient::new(&target.url, (*resolver).clone())?,
            for_puts: None,
            unpooled: client(&resolver, 0)?,
            resolver: (*resolver).clone(),
            credentials: Credentials::new(config, &variables, &target.region, resolver)?,
            target,
        })
    }

    pub fn write_puts_by(&mut self, writers: PutWriters) -> Result<(), BucketError> {
        self.for_puts = PutClient::new(&self.target.url, self.resolver.clone(), writers)?;
        Ok(())
    }

    /// Returns once the head of the answer has come. The caller limits the time.
    pub async fn send(
        &self,
        connection: Connection,
        request: &Request,
        body: Body,
    ) -> Result<Response, BucketError> {
        let url = Url::parse(&request.url).map_err(misconfigured)?;
        let mut signed = HttpRequest::new(HttpRequestBody::empty());
        *signed.method_mut() = request.method.clone();
        *signed.uri_mut() = url.as_str().parse().map_err(misconfigured)?;
        *signed.headers_mut() = request.headers.clone();
        let credential = self.credentials.get().await?;
        AwsAuthorizer::new(&credential, "s3", &self.target.region)
            .with_sign_payload(false)
            .with_request_payer(self.target.requester_pays)
            .try_authorize(&mut signed, None)
            .map_err(|error| misconfigured(format!("cannot sign: {}", root_cause(&error))))?;
        let (head, _) = signed.into_parts();
        if let (Connection::Any, &Method::PUT, Some(client)) =
            (connection, &head.method, &self.for_puts)
        {
            return client.put(head.uri, head.headers, body).await;
        }
        let client = match (connection, &self.for_gets) {
            (Connection::Any, Some(lean)) if request.range.is_some() => {
                return lean.get(head.uri, head.headers).await;
            }
            (Connection::Any, _) => self.pooled().clone(),
            (Connection::New, _) => self.unpooled.clone(),
        };
        let request = client.request(head.method, url).headers(head.headers);
        request.body(body).send().await.map_err(broken)
    }

    pub async fn receive(
        &self,
        request: &Request,
        response: Response,
    ) -> Result<Answer, BucketError> {
        self.receive_in_turn(Turn::default(), request, response).await
    }

    pub async fn receive_in_turn(
        &self,
        mut turn: Turn,
        request: &Request,
        mut response: Response,
    ) -> Result<Answer, BucketError> {
        let (status, headers) = (response.status(), std::mem::take(response.headers_mut()));
        let head =
            Answer { status, headers, bucket: self.target.name.clone(), ..Answer::default() };
        let longest = head.longest_body(request.range.as_ref());
        let expected = response.content_length().unwrap_or(0).min(longest);
        let round_trip = self.for_gets.as_ref().map(LeanClient::round_trip).unwrap_or_default();
        turn.is_answered(response.content_length().unwrap_or(longest), round_trip);
        // A copy, since a slice of the connection's buffer would keep all of that alive.
        let mut body = Vec::with_capacity(expected.min(MOST_RESERVED_BYTES) as usize);
        let read = async {
            while let Some(chunk) = response.chunk().await.map_err(broken)? {
                if (body.len() + chunk.len()) as u64 > longest {
                    return Err(head.refusal("its body has an end"));
                }
                turn.has_received(chunk.len() as u64);
                body.extend_from_slice(&chunk);
            }
            Ok(())
        };
        timeout(LONGEST_SILENCE, read).await.map_err(|_| no_answer())??;
        body.shrink_to_fit();
        let answer = Answer { body: body.into(), ..head };
        if answer.is_from_a_sick_server() {
            self.retire_connection_of(&response)?;
        }
        Ok(answer)
    }

    /// The next request then looks the name up again, which may lead to another server.
    fn retire_connection_of(&self, response: &Response) -> Result<(), BucketError> {
        match response.extensions().get::<CaptureConnection>() {
            Some(captured) => captured.connection_metadata().iter().for_each(|it| it.poison()),
            // reqwest does not say which it was, so all its idle ones go.
            None => {
                let renewed = client(&self.resolver, usize::MAX)?;
                *self.pooled() = renewed;
            }
        }
        Ok(())
    }

    fn pooled(&self) -> MutexGuard<'_, Client> {
        self.pooled.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

fn client(resolver: &Resolver, idle_connections: usize) -> Result<Client, BucketError> {
    Client::builder()
        .http1_only()
        .redirect(Policy::none())
        .user_agent(USER_AGENT)
        .dns_resolver(Arc::new(resolver.clone()))
        .connect_timeout(CONNECT_TIMEOUT)
        .pool_max_idle_per_host(idle_connections)
        .build()
        .map_err(|error| misconfigured(root_cause(&error)))
}

fn broken(error: reqwest::Error) -> BucketError {
    let error = error.without_url();
    BucketError::Unavailable(format!("{error}: {}", root_cause(&error)))
}
