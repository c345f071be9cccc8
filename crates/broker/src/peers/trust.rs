//! Two brokers prove to each other that they hold the cluster's secret, before they say anything else.
//!
//! Each sends an opening with a nonce, and signs both openings. The dialler signs first, so a
//! stranger who dials learns nothing; and the two sides sign with different keys, so no signature can
//! be reflected, or relayed from one broker's port to another's.

use std::cell::Cell;
use std::io;
use std::time::{Duration, Instant};

use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use weir_access::{Purpose, Secret};

use super::encryption::Encryption;
use super::greeting::{self, in_time};
use super::socket::Socket;

const MAGIC: [u8; 4] = *b"WEIS";
const COMPLAIN_EVERY: Duration = Duration::from_secs(10);

pub(crate) struct Trust {
    /// `None` on an open cluster.
    keys: Option<(Secret, Encryption)>,
    wants_encryption: bool,
    complained: Cell<Option<Instant>>,
}

#[derive(Clone, Copy, PartialEq)]
pub(super) enum Side {
    Dialling,
    Answering,
}

impl Trust {
    pub fn new(secret: Option<Secret>, wants_encryption: bool) -> Self {
        let keys = secret.map(|secret| (secret.clone(), Encryption::new(&secret)));
        Self { keys, wants_encryption, complained: Cell::new(None) }
    }

    pub(super) async fn establish(&self, mut stream: TcpStream, side: Side) -> io::Result<Socket> {
        greeting::tune(&stream)?;
        let Some((secret, encryption)) = &self.keys else { return Ok(Socket::Plain(stream)) };
        let address = stream.peer_addr()?;
        match in_time(side, self.prove(secret, &mut stream, side)).await {
            Ok(true) => in_time(side, encryption.start(stream, side)).await,
            Ok(false) => Ok(Socket::Plain(stream)),
            Err(error) => {
                let is_due = self.complained.get().is_none_or(|at| at.elapsed() > COMPLAIN_EVERY);
                if error.kind() == io::ErrorKind::PermissionDenied && is_due {
                    self.complained.set(Some(Instant::now()));
                    tracing::warn!(
                        "{address} does not hold this cluster's secret; if it is one of its \
                         brokers, give it the same auth.secret_file"
                    );
                }
                Err(error)
            }
        }
    }

    /// True if either side wants encryption, so that it can be turned on one broker at a time.
    async fn prove(&self, secret: &Secret, stream: &mut TcpStream, side: Side) -> io::Result<bool> {
        let nonce: [u8; 32] = rand::random();
        let ours = [&MAGIC[..], &[self.wants_encryption.into()], &nonce].concat();
        stream.write_all(&ours).await?;
        let mut theirs = vec![0; ours.len()];
        stream.read_exact(&mut theirs[..MAGIC.len()]).await?;
        require(theirs.starts_with(&MAGIC))?;
        stream.read_exact(&mut theirs[MAGIC.len()..]).await?;
        let is_encrypted = self.wants_encryption || theirs[MAGIC.len()] != 0;

        let mut signature = [0; 32];
        if side == Side::Dialling {
            let openings = [ours, theirs].concat();
            stream.write_all(&secret.sign(Purpose::DiallingPeer, &openings)).await?;
            stream.read_exact(&mut signature).await?;
            require(secret.has_signed(Purpose::AnsweringPeer, &openings, &signature))?;
        } else {
            let openings = [theirs, ours].concat();
            stream.read_exact(&mut signature).await?;
            require(secret.has_signed(Purpose::DiallingPeer, &openings, &signature))?;
            stream.write_all(&secret.sign(Purpose::AnsweringPeer, &openings)).await?;
        }
        Ok(is_encrypted)
    }
}

fn require(holds: bool) -> io::Result<()> {
    holds.then_some(()).ok_or(io::ErrorKind::PermissionDenied.into())
}
