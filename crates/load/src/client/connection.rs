//! A connection that carries one request at a time, at the best version both sides know.
//!
//! Invariant: after a call fails or is cancelled the connection is dropped, never used again.

use anyhow::{Context, Result, ensure};
use bytes::{BufMut, Bytes};
use kafka_protocol::messages::api_versions_response::ApiVersion;
use kafka_protocol::messages::{ApiKey, ApiVersionsRequest, RequestHeader, ResponseHeader};
use kafka_protocol::protocol::{Decodable, Encodable, HeaderVersion, Request, StrBytes};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt, BufReader};
use tokio::net::TcpStream;
use tokio::sync::{Semaphore, SemaphorePermit};
use tokio_rustls::TlsConnector;

use super::security::{Security, is_welcome};
use super::{Address, CLIENT_ID};
use crate::primitives::put_frame;

/// Large responses share this many bytes. Replay has 1,800 fetches of 10 MB out at once; those
/// that do not fit wait in their sockets.
const LARGE_RESPONSES_BYTES: usize = 1 << 30;
const LARGE_BYTES: usize = 256 << 10;
static LARGE_RESPONSES: Semaphore = Semaphore::const_new(LARGE_RESPONSES_BYTES);

trait Socket: AsyncRead + AsyncWrite + Unpin + Send + Sync {}
impl<T: AsyncRead + AsyncWrite + Unpin + Send + Sync> Socket for T {}

pub struct Connection {
    socket: BufReader<Box<dyn Socket>>,
    served: Vec<ApiVersion>,
    correlation: i32,
    out: Vec<u8>,
}

impl Connection {
    pub async fn open(address: &Address) -> Result<Connection> {
        let socket = TcpStream::connect(address.socket).await;
        let socket = socket.with_context(|| format!("connecting to {address}"))?;
        socket.set_nodelay(true)?;
        let socket: Box<dyn Socket> = match Security::get() {
            Some(Security { tls, .. }) => {
                let socket = BufReader::with_capacity(64 << 10, socket);
                let name = address.certified_name()?;
                Box::new(TlsConnector::from(tls.clone()).connect(name, socket).await?)
            }
            None => Box::new(socket),
        };
        let socket = BufReader::with_capacity(16 << 10, socket);
        let mut connection = Connection { socket, served: vec![], correlation: 0, out: vec![] };
        if let Some(Security { login, .. }) = Security::get() {
            connection.socket.write_all(&login.requests).await?;
            connection.socket.flush().await?;
            for _ in 0..login.responses {
                let (response, _) = connection.receive().await?;
                ensure!(is_welcome(&response), "{address} refused --user and --password-file");
            }
        }
        connection.served = connection.call_at(&ApiVersionsRequest::default(), 0).await?.api_keys;
        Ok(connection)
    }

    pub fn version<R: Request>(&self) -> Result<i16> {
        let key = ApiKey::try_from(R::KEY).ok().context("unknown API")?;
        // Later versions name topics by id or batch their keys, which would need other fields.
        let ours = match key {
            ApiKey::Produce | ApiKey::Fetch | ApiKey::Metadata => 12,
            ApiKey::OffsetCommit => 8,
            ApiKey::OffsetFetch | ApiKey::ListOffsets => 7,
            ApiKey::DeleteTopics => 5,
            ApiKey::InitProducerId => 4,
            ApiKey::FindCoordinator => 3,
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

    async fn call_at<R: Request>(&mut self, request: &R, version: i16) -> Result<R::Response> {
        self.correlation = self.correlation.wrapping_add(1);
        let header = RequestHeader::default()
            .with_request_api_key(R::KEY)
            .with_request_api_version(version)
            .with_correlation_id(self.correlation)
            .with_client_id(Some(StrBytes::from_static_str(CLIENT_ID)));
        self.out.clear();
        put_frame(&mut self.out, |out| {
            header.encode(out, R::header_version(version))?;
            request.encode(out, version)
        })?;
        self.socket.write_all(&self.out).await?;
        self.socket.flush().await?;

        let (mut frame, _room) = self.receive().await?;
        let header = ResponseHeader::decode(&mut frame, R::Response::header_version(version))?;
        ensure!(header.correlation_id == self.correlation, "a response came out of turn");
        R::Response::decode(&mut frame, version)
    }

    async fn receive(&mut self) -> Result<(Bytes, Option<SemaphorePermit<'static>>)> {
        let length = self.socket.read_u32().await? as usize;
        ensure!(length <= LARGE_RESPONSES_BYTES, "that port does not speak Kafka's protocol");
        let room = match length {
            ..LARGE_BYTES => None,
            _ => Some(LARGE_RESPONSES.acquire_many(length as u32).await?),
        };
        let mut frame = Vec::with_capacity(length).limit(length);
        while frame.has_remaining_mut() {
            ensure!(self.socket.read_buf(&mut frame).await? > 0, "the broker hung up");
        }
        Ok((frame.into_inner().into(), room))
    }
}
