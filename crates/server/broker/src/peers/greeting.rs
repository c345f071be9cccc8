//! What two brokers say first: who they are, and whom else they know.

use std::collections::BTreeMap;
use std::io;
use std::net::SocketAddr;
use std::time::Duration;

use socket2::{SockRef, TcpKeepalive};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpStream, lookup_host};
use tokio::time::timeout;
use weir_log::Lineage;
use weir_types::{BrokerId, ClusterVersion, assert_ascending};

use super::Socket;
use super::duplicates::Process;
use super::trust::Side;

const MAGIC: [u8; 4] = *b"WEIR";
const LARGEST: u32 = 1 << 20;
/// Short, so that unauthenticated callers cannot hold many sockets, and a lost SYN is soon sent
/// again.
const ROUND_TRIP_WITHIN: Duration = Duration::from_secs(1);
/// A dialler that gave up on a slow proxy or peer would only rejoin the back of its queue, and make
/// that longer. Then no connection would ever be made.
const WAIT_FOR_AN_ANSWER: Duration = Duration::from_secs(10);
/// TCP backs off for minutes across a partition. A fresh connection is back as soon as it heals.
const UNACKNOWLEDGED_FOR: Duration = Duration::from_secs(3);
assert_ascending!(ROUND_TRIP_WITHIN, UNACKNOWLEDGED_FOR);

pub(super) struct Greeting {
    /// `None` from a broker with an empty disk that has met nobody yet.
    pub lineage: Option<Lineage>,
    pub broker: BrokerId,
    pub process: Process,
    pub others: BTreeMap<BrokerId, String>,
    /// The process that it hears under each other id. From these both ends can tell a duplicate.
    pub incumbents: BTreeMap<BrokerId, Process>,
    /// `None` from the earliest builds.
    pub build: Option<String>,
    /// The newest cluster version of its build. `None` from the previous release, and before that.
    pub knows: Option<ClusterVersion>,
}

pub(super) async fn connect(address: &str) -> io::Result<TcpStream> {
    connect_to_any(timeout(WAIT_FOR_AN_ANSWER, lookup_host(address)).await??).await
}

/// Each has its own time. If they shared it, a silent first one would hide the others for good.
async fn connect_to_any(addresses: impl Iterator<Item = SocketAddr>) -> io::Result<TcpStream> {
    for address in addresses {
        if let Ok(Ok(stream)) = timeout(ROUND_TRIP_WITHIN, TcpStream::connect(address)).await {
            return Ok(stream);
        }
    }
    Err(io::ErrorKind::HostUnreachable.into())
}

pub(super) async fn in_time<T>(
    side: Side,
    step: impl Future<Output = io::Result<T>>,
) -> io::Result<T> {
    let patience = match side {
        Side::Dialling => WAIT_FOR_AN_ANSWER,
        Side::Answering => ROUND_TRIP_WITHIN,
    };
    timeout(patience, step).await?
}

pub(super) fn tune(stream: &TcpStream) -> io::Result<()> {
    stream.set_nodelay(true)?;
    let socket = SockRef::from(stream);
    // An idle socket is given up only when a probe falls due, and by default the second does after 75 s.
    socket.set_tcp_keepalive(
        &TcpKeepalive::new().with_time(ROUND_TRIP_WITHIN).with_interval(ROUND_TRIP_WITHIN),
    )?;
    #[cfg(target_os = "linux")]
    socket.set_tcp_user_timeout(Some(UNACKNOWLEDGED_FOR))?;
    Ok(())
}

pub(super) async fn exchange(
    stream: &mut Socket,
    side: Side,
    ours: &Greeting,
) -> io::Result<Greeting> {
    let body = ours.encode();
    stream.write_all(&[&MAGIC[..], &(body.len() as u32).to_be_bytes(), &body].concat()).await?;
    stream.flush().await?;
    in_time(side, read(stream)).await
}

async fn read(stream: &mut Socket) -> io::Result<Greeting> {
    let (magic, size) = (stream.read_u32().await?, stream.read_u32().await?);
    if magic.to_be_bytes() != MAGIC || size > LARGEST {
        return Err(io::ErrorKind::InvalidData.into());
    }
    let mut body = vec![0; size as usize];
    stream.read_exact(&mut body).await?;
    let peer = super::tcp(stream).stream()?.peer_addr()?;
    Greeting::decode(&body)
        .inspect_err(|why| tracing::warn!(%peer, "a greeting is {why}"))
        .map_err(io::Error::other)
}

#[cfg(test)]
mod tests {
    use tokio::net::{TcpListener, TcpSocket};

    use super::*;
    use crate::socket::Tcp;

    #[tokio::test]
    async fn a_name_whose_first_address_is_silent_is_reached_at_its_second() {
        let socket = TcpSocket::new_v4().unwrap();
        socket.bind("127.0.0.1:0".parse().unwrap()).unwrap();
        // A listener whose queue is full answers no more.
        let (silent, mut queued) = (socket.listen(1).unwrap(), Vec::new());
        let first = silent.local_addr().unwrap();
        while let Ok(stream) = connect_to_any([first].into_iter()).await {
            queued.push(stream);
        }
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let second = listener.local_addr().unwrap();
        let stream = connect_to_any([first, second].into_iter()).await.unwrap();
        assert_eq!(stream.peer_addr().unwrap(), second);
    }

    #[tokio::test]
    async fn a_peer_that_is_slow_to_answer_is_still_met() {
        let of = |id| Greeting {
            lineage: None,
            broker: BrokerId(id),
            process: Process {
                boot_id: Default::default(),
                address: String::new(),
                is_ready: true,
            },
            others: BTreeMap::new(),
            incumbents: BTreeMap::new(),
            build: None,
            knows: None,
        };
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let stream = connect(&listener.local_addr().unwrap().to_string()).await.unwrap();
        let dial =
            async { exchange(&mut Socket::Plain(Tcp::new(stream)), Side::Dialling, &of(0)).await };
        let answer = async {
            tokio::time::sleep(ROUND_TRIP_WITHIN * 3 / 2).await;
            exchange(
                &mut Socket::Plain(Tcp::new(listener.accept().await?.0)),
                Side::Answering,
                &of(1),
            )
            .await
        };
        assert_eq!(tokio::join!(dial, answer).0.unwrap().broker, BrokerId(1));
    }
}
