//! A client that insists on responses being, byte for byte, what `kafka-protocol` would write.

use std::collections::VecDeque;
use std::net::SocketAddr;
use std::rc::Rc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use kafka_protocol::messages::fetch_request::{FetchPartition, FetchTopic};
use kafka_protocol::messages::produce_request::{PartitionProduceData, TopicProduceData};
use kafka_protocol::messages::*;
use kafka_protocol::protocol::{Decodable, Encodable, HeaderVersion, Request, StrBytes};
use tokio::io::{AsyncReadExt, AsyncWriteExt, DuplexStream, duplex};
use tokio::task::{JoinHandle, spawn_local};
use tokio::time::timeout;
use uuid::Uuid;
use weir_kafka::{Closed, ConnectionId, Listener, Wire, WireConfig};

use crate::fake::{Fake, settle};

const WAIT_FOR_THE_SERVER: Duration = Duration::from_secs(60);

pub struct Client {
    pub stream: DuplexStream,
    pub server: JoinHandle<Result<(), Closed>>,
    /// The correlation id and version of each request that awaits its response.
    awaited: VecDeque<(i32, i16)>,
    sent: i32,
    id: &'static str,
}

impl Client {
    pub fn of(fake: &Fake) -> Self {
        Self::on(&Wire::new(fake.clone(), WireConfig::default()))
    }

    pub fn on(wire: &Rc<Wire<Fake>>) -> Self {
        Self::through(Listener::default(), wire)
    }

    pub fn through(listener: Listener, wire: &Rc<Wire<Fake>>) -> Self {
        Self::served_by(|stream, id, peer| wire.clone().serve_alone(stream, id, peer, listener))
    }

    pub fn served_by<F: Future<Output = Result<(), Closed>> + 'static>(
        serve: impl FnOnce(DuplexStream, ConnectionId, SocketAddr) -> F,
    ) -> Self {
        static CONNECTIONS: AtomicU64 = AtomicU64::new(0);
        let id = ConnectionId(CONNECTIONS.fetch_add(1, Ordering::Relaxed));
        let (stream, theirs) = duplex(64 << 10);
        let server = spawn_local(serve(theirs, id, ([10, 0, 0, 9], 5000).into()));
        Self { stream, server, awaited: VecDeque::new(), sent: 0, id: "van" }
    }

    pub fn named(self, id: &'static str) -> Self {
        Self { id, ..self }
    }

    pub async fn write(&mut self, bytes: &[u8]) {
        timeout(WAIT_FOR_THE_SERVER, self.stream.write_all(bytes))
            .await
            .expect("nobody reads")
            .unwrap();
    }

    pub async fn send<R: Request>(&mut self, request: &R, version: i16) {
        self.sent += 1;
        self.awaited.push_back((self.sent, version));
        self.write(&frame_of(self.id, request, version, self.sent)).await;
    }

    pub async fn read_frame(&mut self) -> std::io::Result<Bytes> {
        let read = async {
            let mut frame = vec![0; self.stream.read_u32().await? as usize];
            self.stream.read_exact(&mut frame).await.map(|_| frame.into())
        };
        timeout(WAIT_FOR_THE_SERVER, read).await.expect("no response came")
    }

    pub async fn receive<T: Decodable + Encodable + HeaderVersion>(&mut self) -> T {
        let (correlation, version) = self.awaited.pop_front().unwrap();
        let mut frame = self.read_frame().await.expect("the connection was closed");
        let header = ResponseHeader::decode(&mut frame, T::header_version(version)).unwrap();
        assert_eq!(header.correlation_id, correlation);
        let response = T::decode(&mut frame.clone(), version).unwrap();
        let mut again = Vec::new();
        response.encode(&mut again, version).unwrap();
        assert!(frame == again, "{} v{version} is not canonical", std::any::type_name::<T>());
        response
    }

    pub async fn call<R: Request>(&mut self, request: &R, version: i16) -> R::Response {
        self.send(request, version).await;
        self.receive().await
    }

    pub async fn assert_silence(&mut self) {
        settle().await;
        assert!(self.stream.read_u8().now_or_never().is_none(), "the broker spoke, or hung up");
    }

    pub async fn closed(self) -> Closed {
        let ended =
            timeout(WAIT_FOR_THE_SERVER, self.server).await.expect("the connection stayed open");
        ended.unwrap().unwrap_err()
    }
}

pub fn frame<R: Request>(request: &R, version: i16, correlation: i32) -> Vec<u8> {
    frame_of("van", request, version, correlation)
}

fn frame_of<R: Request>(id: &'static str, request: &R, version: i16, correlation: i32) -> Vec<u8> {
    let header = RequestHeader::default()
        .with_request_api_key(R::KEY)
        .with_request_api_version(version)
        .with_correlation_id(correlation)
        .with_client_id(Some(id.into()))
        .with_unknown_tagged_field(99, "from the future".into());
    let mut bytes = Vec::new();
    header.encode(&mut bytes, R::header_version(version)).unwrap();
    request.encode(&mut bytes, version).unwrap();
    sized(&bytes)
}

pub fn sized(body: &[u8]) -> Vec<u8> {
    [&(body.len() as u32).to_be_bytes(), body].concat()
}

pub fn name<T: From<StrBytes>>(name: &str) -> T {
    StrBytes::from_string(name.to_owned()).into()
}

pub fn produce(parts: &[(&str, i32, Bytes)]) -> ProduceRequest {
    let topics = parts.chunk_by(|a, b| a.0 == b.0).map(|parts| {
        let partitions = parts.iter().map(|(_, index, batch)| {
            PartitionProduceData::default().with_index(*index).with_records(Some(batch.clone()))
        });
        TopicProduceData::default()
            .with_name(name(parts[0].0))
            .with_topic_id(if parts[0].0 == "scans" { SCANS } else { Uuid::nil() })
            .with_partition_data(partitions.collect())
    });
    ProduceRequest::default().with_acks(-1).with_topic_data(topics.collect())
}

/// The id of the first topic of a fake's cluster.
pub const SCANS: Uuid = Uuid::from_u64_pair(0xabc, 1 << 63);

/// Of partitions of `scans`, each at an offset. Waits for 500 ms.
pub fn fetch(positions: &[(i32, i64)]) -> FetchRequest {
    let partitions = positions.iter().map(|&(index, offset)| {
        FetchPartition::default()
            .with_partition(index)
            .with_fetch_offset(offset)
            .with_partition_max_bytes(1 << 20)
    });
    let topic = FetchTopic::default()
        .with_topic(name("scans"))
        .with_topic_id(SCANS)
        .with_partitions(partitions.collect());
    FetchRequest::default().with_max_wait_ms(500).with_min_bytes(1).with_topics(vec![topic])
}
