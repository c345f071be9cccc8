//! A connection that carries one request at a time, at the best version both sides know.
//!
//! Invariant: after a call fails or is cancelled the connection is dropped, never used again.

use std::io;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use bytes::{Buf, Bytes, BytesMut};
use kafka_protocol::messages::api_versions_response::ApiVersion;
use kafka_protocol::messages::{ApiKey, ApiVersionsRequest, RequestHeader, ResponseHeader};
use kafka_protocol::protocol::{Decodable, Encodable, HeaderVersion, Request, StrBytes};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::sync::Semaphore;

use crate::primitives::put_frame;

/// Large responses share this many bytes. Replay has 1,800 fetches of 10 MB out at once; those
/// that do not fit wait in their sockets.
const LARGE_RESPONSES_BYTES: usize = 1 << 30;
const LARGE_BYTES: usize = 256 << 10;
static LARGE_RESPONSES: Semaphore = Semaphore::const_new(LARGE_RESPONSES_BYTES);
/// Responses up to this size all land in one buffer, and are used where they lie.
const KEPT_BYTES: usize = 16 << 10;
/// Weir's own field in both headers. See `changes`.
const CATALOG_VERSION_TAG: i32 = 119;
/// Another, of requests. See [`Client::while_linked`](crate::Client::while_linked).
const LINKED_TOPICS_TAG: i32 = 125;
/// How the answer to a greeting begins at a port that wants TLS.
const TLS_ALERT: [u8; 2] = [21, 3];

pub(crate) trait Socket: AsyncRead + AsyncWrite + Unpin + Send + Sync {}
impl<T: AsyncRead + AsyncWrite + Unpin + Send + Sync> Socket for T {}

pub struct Connection {
    socket: Box<dyn Socket>,
    client_id: &'static str,
    served: Vec<ApiVersion>,
    correlation: i32,
    out: Vec<u8>,
    received: BytesMut,
    /// If it is set, a request says this version, if any, and the response's takes its place.
    pub(crate) catalog_version: Option<Option<u64>>,
    pub(crate) linked_topics: Bytes,
    /// A call fails with [`Silence`] if no byte moves for so long.
    pub(crate) longest_silence: Option<Duration>,
}

#[derive(Debug, thiserror::Error)]
#[error("the broker does not answer")]
pub(crate) struct Silence;

impl Connection {
    pub(crate) async fn greet(socket: Box<dyn Socket>, client_id: &'static str) -> Result<Self> {
        let (served, correlation, out, received) = Default::default();
        let mut connection = Connection {
            socket,
            client_id,
            served,
            correlation,
            out,
            received,
            catalog_version: None,
            linked_topics: Bytes::new(),
            longest_silence: None,
        };
        connection.served = connection.call_at(&ApiVersionsRequest::default(), 0).await?.api_keys;
        Ok(connection)
    }

    /// For the requests from now on.
    pub fn set_client_id(&mut self, client_id: &'static str) {
        self.client_id = client_id;
    }

    pub fn serves<R: Request>(&self, version: i16) -> bool {
        let mut served = self.served.iter().filter(|api| api.api_key == R::KEY);
        served.any(|api| (api.min_version..=api.max_version).contains(&version))
    }

    pub fn version<R: Request>(&self) -> Result<i16> {
        let key = ApiKey::try_from(R::KEY).ok().context("unknown API")?;
        // Later versions name topics by id or batch their keys, which would need other fields.
        let ours = match key {
            ApiKey::Produce | ApiKey::Fetch | ApiKey::Metadata => 12,
            ApiKey::OffsetCommit => 8,
            ApiKey::OffsetFetch | ApiKey::ListOffsets => 7,
            ApiKey::DeleteTopics => 6,
            ApiKey::InitProducerId => 4,
            ApiKey::FindCoordinator => 3,
            ApiKey::DescribeGroups => 5,
            ApiKey::LeaveGroup => 2,
            _ => R::VERSIONS.max,
        };
        let mut served = self.served.iter().filter(|api| api.api_key == R::KEY);
        let shared = served.find_map(|api| {
            let version = api.max_version.min(ours);
            (version >= api.min_version.max(R::VERSIONS.min)).then_some(version)
        });
        shared.with_context(|| format!("the broker serves no version of {key:?} that we know"))
    }

    pub async fn call<R: Request>(&mut self, request: &R) -> Result<R::Response> {
        self.call_at(request, self.version::<R>()?).await
    }

    pub(crate) async fn call_at<R: Request>(
        &mut self,
        request: &R,
        version: i16,
    ) -> Result<R::Response> {
        let mut body = self.exchange::<R>(version, |out| request.encode(out, version)).await?;
        R::Response::decode(&mut body, version)
    }

    /// Sees to the headers, and leaves both bodies to the caller.
    pub async fn exchange<R: Request>(
        &mut self,
        version: i16,
        write_body: impl FnOnce(&mut Vec<u8>) -> Result<()>,
    ) -> Result<Bytes> {
        self.correlation = self.correlation.wrapping_add(1);
        let mut header = RequestHeader::default()
            .with_request_api_key(R::KEY)
            .with_request_api_version(version)
            .with_correlation_id(self.correlation)
            .with_client_id(Some(StrBytes::from_static_str(self.client_id)));
        if let Some(seen) = self.catalog_version {
            let field = seen.map(|it| Bytes::copy_from_slice(&it.to_be_bytes()));
            header.unknown_tagged_fields.insert(CATALOG_VERSION_TAG, field.unwrap_or_default());
        }
        if !self.linked_topics.is_empty() {
            header.unknown_tagged_fields.insert(LINKED_TOPICS_TAG, self.linked_topics.clone());
        }
        self.out.clear();
        put_frame(&mut self.out, |out| {
            header.encode(out, R::header_version(version))?;
            write_body(out)
        })?;
        for part in self.out.chunks(LARGE_BYTES) {
            within(self.longest_silence, self.socket.write_all(part)).await??;
        }
        within(self.longest_silence, self.socket.flush()).await??;

        let mut frame = self.receive().await?;
        let header = ResponseHeader::decode(&mut frame, R::Response::header_version(version))?;
        ensure!(header.correlation_id == self.correlation, "a response came out of turn");
        if let Some(seen) = &mut self.catalog_version {
            let field = header.unknown_tagged_fields.get(&CATALOG_VERSION_TAG);
            *seen = field.and_then(|it| it[..].try_into().ok()).map(u64::from_be_bytes);
        }
        Ok(frame)
    }

    async fn receive(&mut self) -> Result<Bytes> {
        self.received.reserve(KEPT_BYTES.saturating_sub(self.received.len()));
        self.fill(4).await?;
        let is_an_alert = self.served.is_empty() && self.received.starts_with(&TLS_ALERT);
        ensure!(!is_an_alert, "the broker hung up, since that port speaks TLS");
        let length = self.received.get_u32() as usize;
        ensure!(length <= LARGE_RESPONSES_BYTES, "that port does not speak Kafka's protocol");
        let _room = match length {
            ..LARGE_BYTES => None,
            _ => Some(LARGE_RESPONSES.acquire_many(length as u32).await?),
        };
        self.received.reserve(length.saturating_sub(self.received.len()));
        self.fill(length).await?;
        let frame = self.received.split_to(length).freeze();
        if length > KEPT_BYTES {
            // The grown buffer leaves with the frame, or each connection would keep its largest.
            self.received = BytesMut::from(&self.received[..]);
        }
        Ok(frame)
    }

    async fn fill(&mut self, bytes: usize) -> Result<()> {
        while self.received.len() < bytes {
            let read = self.socket.read_buf(&mut self.received);
            let read = match within(self.longest_silence, read).await? {
                // That is how TLS reports an end without a farewell. Frames show if one is cut short.
                Err(error) if error.kind() == io::ErrorKind::UnexpectedEof => 0,
                read => read?,
            };
            ensure!(read > 0, io::Error::new(io::ErrorKind::UnexpectedEof, "the broker hung up"));
        }
        Ok(())
    }
}

async fn within<T>(limit: Option<Duration>, io: impl Future<Output = T>) -> Result<T, Silence> {
    match limit {
        Some(limit) => tokio::time::timeout(limit, io).await.map_err(|_| Silence),
        None => Ok(io.await),
    }
}
