//! `weir null-broker`: a cluster that acknowledges every produce at once and keeps nothing.
//!
//! It is the floor. The latency that `weir bench --no-read` sees against it is linger, the network
//! and the generator; its CPU is what reading and answering a request costs before any real work.
//! Each broker is one thread.

use std::collections::BTreeMap;
use std::net::{IpAddr, SocketAddr};
use std::sync::{Arc, RwLock};

use anstream::println;
use anyhow::{Context, Result, bail, ensure};
use bytes::{Bytes, BytesMut};
use kafka_protocol::messages::api_versions_response::ApiVersion;
use kafka_protocol::messages::create_topics_response::CreatableTopicResult;
use kafka_protocol::messages::metadata_response::{
    MetadataResponseBroker, MetadataResponsePartition, MetadataResponseTopic,
};
use kafka_protocol::messages::produce_response::{PartitionProduceResponse, TopicProduceResponse};
use kafka_protocol::messages::{
    ApiKey, ApiVersionsResponse, BrokerId, CreateTopicsRequest, CreateTopicsResponse,
    InitProducerIdResponse, MetadataResponse, ProduceRequest, ProduceResponse, RequestHeader,
    ResponseHeader, TopicName,
};
use kafka_protocol::protocol::{
    Decodable, Encodable, HeaderVersion, decode_request_header_from_buffer,
};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpSocket, TcpStream};

use crate::batch::HEADER_BYTES;
use crate::primitives::{Input, put_frame};

const MAX_REQUEST_BYTES: usize = 16 << 20;
const MAX_PARTITIONS: i32 = 100_000;
const SERVED: [(ApiKey, i16, i16); 5] = [
    (ApiKey::Produce, 3, 12),
    (ApiKey::Metadata, 1, 12),
    (ApiKey::ApiVersions, 0, 4),
    (ApiKey::CreateTopics, 2, 7),
    (ApiKey::InitProducerId, 0, 4),
];

/// Acknowledges every produce at once and keeps nothing: the floor for a benchmark
#[derive(Debug, clap::Args)]
#[command(after_help = "Example:
  weir null-broker --brokers 9 &
  weir bench peak --bootstrap 127.0.0.1:9092 --no-read --pids $!")]
pub struct Args {
    /// How many brokers to pose as
    #[arg(long, default_value_t = 3, value_parser = clap::value_parser!(u16).range(1..))]
    pub brokers: u16,
    /// The address to listen on and to advertise
    #[arg(long, default_value = "127.0.0.1")]
    pub host: IpAddr,
    /// Broker i listens on this port plus i; 0 takes any free ports
    #[arg(long, default_value_t = 9092)]
    pub port: u16,
}

/// Prints the bootstrap list, and serves until the process ends.
pub fn run(args: Args) -> Result<()> {
    weir_process::allow_many_files();
    let addresses: Vec<_> = start(&args)?.iter().map(SocketAddr::to_string).collect();
    println!("{}", addresses.join(","));
    loop {
        std::thread::park();
    }
}

/// Starts the brokers' threads, and returns where they listen.
pub fn start(args: &Args) -> Result<Vec<SocketAddr>> {
    let (mut brokers, mut addresses) = (Vec::new(), Vec::new());
    for index in 0..args.brokers {
        let port = if args.port == 0 { 0 } else { args.port.saturating_add(index) };
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        let listener = runtime.block_on(async { listen(SocketAddr::new(args.host, port)) });
        let listener = listener.with_context(|| format!("port {port}; choose another --port"))?;
        addresses.push(listener.local_addr()?);
        brokers.push((runtime, listener));
    }
    let cluster = Arc::new(Cluster { addresses: addresses.clone(), topics: RwLock::default() });
    for (runtime, listener) in brokers {
        let cluster = cluster.clone();
        std::thread::spawn(move || {
            runtime.block_on(async {
                // Offsets need only rise for each producer, even one that reconnects. So each
                // connection counts for itself, from above where any earlier one will get.
                let mut first_offset = 0;
                while let Ok((socket, _)) = listener.accept().await {
                    tokio::spawn(serve(cluster.clone(), socket, first_offset));
                    first_offset += 1 << 36;
                }
            });
        });
    }
    Ok(addresses)
}

fn listen(address: SocketAddr) -> std::io::Result<TcpListener> {
    let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
    socket.set_reuseaddr(true)?;
    socket.bind(address)?;
    socket.listen(4096)
}

struct Cluster {
    addresses: Vec<SocketAddr>,
    /// Each topic's number of partitions.
    topics: RwLock<BTreeMap<TopicName, i32>>,
}

async fn serve(cluster: Arc<Cluster>, mut socket: TcpStream, mut next_offset: i64) -> Result<()> {
    socket.set_nodelay(true)?;
    let (mut received, mut out) = (BytesMut::new(), Vec::new());
    loop {
        received.reserve(16 << 10);
        ensure!(socket.read_buf(&mut received).await? > 0 && received.len() < MAX_REQUEST_BYTES);
        while let Some(length) = Input(&received).frame().map(<[u8]>::len) {
            ensure!(length >= 4, "too short for a header");
            let frame = received.split_to(4 + length).freeze().slice(4..);
            cluster.answer(frame, &mut next_offset, &mut out)?;
        }
        socket.write_all(&out).await?;
        out.clear();
    }
}

impl Cluster {
    fn answer(&self, mut frame: Bytes, next_offset: &mut i64, out: &mut Vec<u8>) -> Result<()> {
        let header = decode_request_header_from_buffer(&mut frame)?;
        let version = header.request_api_version;
        match ApiKey::try_from(header.request_api_key) {
            Ok(ApiKey::Produce) => {
                let request = ProduceRequest::decode(&mut frame, version)?;
                reply(out, &header, &acknowledge(request, next_offset))
            }
            Ok(ApiKey::ApiVersions) => {
                let served = SERVED.map(|(key, min, max)| {
                    let api = ApiVersion::default().with_api_key(key as i16);
                    api.with_min_version(min).with_max_version(max)
                });
                reply(out, &header, &ApiVersionsResponse::default().with_api_keys(served.into()))
            }
            Ok(ApiKey::Metadata) => reply(out, &header, &self.metadata()),
            Ok(ApiKey::CreateTopics) => {
                reply(out, &header, &self.create(CreateTopicsRequest::decode(&mut frame, version)?))
            }
            Ok(ApiKey::InitProducerId) => {
                reply(out, &header, &InitProducerIdResponse::default().with_producer_id(1.into()))
            }
            _ => bail!("API {} is not served", header.request_api_key),
        }
    }

    /// A run's topics replace the last run's, so that Metadata does not grow from run to run.
    fn create(&self, request: CreateTopicsRequest) -> CreateTopicsResponse {
        let mut topics = self.topics.write().expect("no holder panics");
        let run_of = |name: &TopicName| name.rsplit_once('-').map(|(run, _)| run.to_owned());
        let created = request.topics.into_iter().map(|topic| {
            topics.retain(|name, _| run_of(name) == run_of(&topic.name));
            topics.insert(topic.name.clone(), topic.num_partitions.clamp(1, MAX_PARTITIONS));
            CreatableTopicResult::default().with_name(topic.name)
        });
        CreateTopicsResponse::default().with_topics(created.collect())
    }

    fn metadata(&self) -> MetadataResponse {
        let brokers = (0..).zip(&self.addresses).map(|(id, address)| {
            MetadataResponseBroker::default()
                .with_node_id(BrokerId(id))
                .with_host(address.ip().to_string().into())
                .with_port(address.port().into())
        });
        let mut leaders = (0..self.addresses.len() as i32).map(BrokerId).cycle();
        let topics = self.topics.read().expect("no holder panics");
        let topics = topics.iter().map(|(name, &partitions)| {
            let partitions = (0..partitions).zip(&mut leaders).map(|(index, leader)| {
                MetadataResponsePartition::default()
                    .with_partition_index(index)
                    .with_leader_id(leader)
            });
            let topic = MetadataResponseTopic::default().with_name(Some(name.clone()));
            topic.with_partitions(partitions.collect())
        });
        MetadataResponse::default().with_brokers(brokers.collect()).with_topics(topics.collect())
    }
}

fn acknowledge(request: ProduceRequest, next_offset: &mut i64) -> ProduceResponse {
    let topics = request.topic_data.into_iter().map(|topic| {
        let partitions = topic.partition_data.iter().map(|data| {
            let base = *next_offset;
            // A batch's header ends with its count of records.
            let count =
                data.records.as_ref().and_then(|batch| batch.get(HEADER_BYTES as usize - 4..));
            *next_offset += i64::from(count.and_then(|bytes| Input(bytes).i32()).unwrap_or(0));
            PartitionProduceResponse::default().with_index(data.index).with_base_offset(base)
        });
        let partitions = partitions.collect();
        TopicProduceResponse::default().with_name(topic.name).with_partition_responses(partitions)
    });
    ProduceResponse::default().with_responses(topics.collect())
}

fn reply<R: Encodable + HeaderVersion>(
    out: &mut Vec<u8>,
    to: &RequestHeader,
    body: &R,
) -> Result<()> {
    let header = ResponseHeader::default().with_correlation_id(to.correlation_id);
    put_frame(out, |out| {
        header.encode(out, R::header_version(to.request_api_version))?;
        body.encode(out, to.request_api_version)
    })
}
