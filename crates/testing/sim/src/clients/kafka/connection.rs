//! A client's end of a connection. It checks that responses come in order, and decode to the last byte.

use std::collections::VecDeque;
use std::fmt::Debug;
use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use kafka_protocol::messages::{RequestHeader, ResponseHeader};
use kafka_protocol::protocol::{Decodable, Encodable, HeaderVersion, Request};
use tokio::io::{AsyncReadExt, AsyncWriteExt, DuplexStream};
use tokio::time::timeout;
use weir_types::BrokerId;

use crate::world::{Process, World, connect};

const REQUEST_TIMEOUT: Duration = Duration::from_secs(7);

pub struct Connection {
    world: Rc<World>,
    broker: BrokerId,
    client_id: String,
    socket: DuplexStream,
    last_correlation: i32,
    /// The correlation id and version of each request that awaits its response.
    in_flight: VecDeque<(i32, i16)>,
}

impl Connection {
    pub fn open(world: &Rc<World>, to: &Rc<Process>, zone: Option<&str>) -> Self {
        let client_id = zone.map(|it| format!("zone={it}")).unwrap_or_default();
        let (socket, in_flight) = (connect(world, to), VecDeque::new());
        Self {
            world: world.clone(),
            broker: to.id,
            client_id,
            socket,
            last_correlation: 0,
            in_flight,
        }
    }

    pub async fn ask<R>(&mut self, version: i16, request: &R) -> Option<R::Response>
    where
        R: Request<Response: Debug> + Debug,
    {
        self.send(version, request).await?;
        self.receive::<R>().await
    }

    /// `None` if the connection has ended.
    pub async fn send<R: Request + Debug>(&mut self, version: i16, request: &R) -> Option<()> {
        self.world.note(format_args!("{} is sent v{version} of {request:?}", self.broker));
        self.last_correlation += 1;
        self.in_flight.push_back((self.last_correlation, version));
        let header = RequestHeader::default()
            .with_request_api_key(R::KEY)
            .with_request_api_version(version)
            .with_client_id(Some(self.client_id.clone().into()))
            .with_correlation_id(self.last_correlation);
        let mut frame = Vec::new();
        header.encode(&mut frame, R::header_version(version)).expect("a header fits its version");
        request.encode(&mut frame, version).expect("a request fits its version");
        self.socket.write_u32(frame.len() as u32).await.ok()?;
        self.socket.write_all(&frame).await.ok()
    }

    /// `None` if the connection has ended or timed out. The caller must then drop it.
    pub async fn receive<R: Request<Response: Debug>>(&mut self) -> Option<R::Response> {
        let (correlation, version) = self.in_flight.pop_front().expect("a request was sent");
        let frame = timeout(REQUEST_TIMEOUT, async {
            let mut frame = vec![0; self.socket.read_u32().await? as usize];
            self.socket.read_exact(&mut frame).await.map(|_| Bytes::from(frame))
        });
        let mut frame = frame.await.ok()?.ok()?;
        let header = ResponseHeader::decode(&mut frame, R::Response::header_version(version));
        let header = header.expect("a response has a header");
        assert_eq!(header.correlation_id, correlation, "a response has overtaken another");
        let response = R::Response::decode(&mut frame, version).expect("a response decodes");
        assert!(frame.is_empty(), "bytes follow {response:?}");
        self.world.note(format_args!("{} responds {response:?}", self.broker));
        Some(response)
    }
}
