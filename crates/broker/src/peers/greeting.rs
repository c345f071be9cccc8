//! What two brokers say first: who they are, and whom else they know.

use std::io;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use socket2::{SockRef, TcpKeepalive};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use weir_records::{BrokerId, encoding};

use super::lineage::Lineage;
use super::socket::Socket;

const MAGIC: [u8; 4] = *b"WEIR";
const LARGEST: u32 = 1 << 20;
const PATIENCE: Duration = Duration::from_secs(1);
/// TCP backs off for minutes across a partition. A fresh connection is back as soon as it heals.
const UNACKNOWLEDGED_FOR: Duration = Duration::from_secs(3);

#[derive(Serialize, Deserialize)]
pub(super) struct Greeting {
    /// `None` from a broker with an empty disk that has met nobody yet.
    pub lineage: Option<Lineage>,
    pub broker: BrokerId,
    pub address: String,
    pub others: Vec<(BrokerId, String)>,
}

pub(super) async fn in_time<T>(step: impl Future<Output = io::Result<T>>) -> io::Result<T> {
    tokio::time::timeout(PATIENCE, step).await?
}

pub(super) fn tune(stream: &TcpStream) -> io::Result<()> {
    stream.set_nodelay(true)?;
    let socket = SockRef::from(stream);
    socket.set_tcp_keepalive(&TcpKeepalive::new().with_time(UNACKNOWLEDGED_FOR))?;
    #[cfg(target_os = "linux")]
    socket.set_tcp_user_timeout(Some(UNACKNOWLEDGED_FOR))?;
    Ok(())
}

pub(super) async fn exchange(stream: &mut Socket, ours: &Greeting) -> io::Result<Greeting> {
    let body = encoding::encode(ours);
    stream.write_all(&[&MAGIC[..], &(body.len() as u32).to_be_bytes(), &body].concat()).await?;
    stream.flush().await?;
    in_time(read(stream)).await
}

async fn read(stream: &mut Socket) -> io::Result<Greeting> {
    let (magic, size) = (stream.read_u32().await?, stream.read_u32().await?);
    if magic.to_be_bytes() != MAGIC || size > LARGEST {
        return Err(io::ErrorKind::InvalidData.into());
    }
    let mut body = vec![0; size as usize];
    stream.read_exact(&mut body).await?;
    let greeting = encoding::decode(&body);
    let peer = stream.peer_addr()?;
    greeting
        .inspect_err(|why| tracing::warn!(%peer, "a greeting is {why}"))
        .map_err(io::Error::other)
}
