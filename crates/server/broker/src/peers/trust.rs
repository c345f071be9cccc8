//! Two brokers prove to each other that they hold the cluster's secret, before they say anything else.
//!
//! The proof is TLS's, so it is bound to the keys of that one connection. Whoever passes it on between
//! two brokers can neither read nor add a byte.
//!
//! Invariant: where there is a secret, an unauthenticated caller on the peer port never reaches the
//! shards' threads.

use std::io;
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use tokio::net::{TcpListener, TcpStream};
use tokio::runtime::Handle;
use tokio::sync::mpsc;
use tokio::task::JoinHandle;
use weir_access::Secret;
use weir_kafka::audit;

use super::Socket;
use super::encryption::Encryption;
use super::greeting::{self, in_time};
use crate::connections::descriptors::accept_unauthenticated;
use crate::socket::Tcp;

const COMPLAIN_EVERY: Duration = Duration::from_secs(10);

/// Empty on an open cluster.
pub(crate) struct Trust(Option<Arc<Secured>>);

struct Secured {
    encryption: Encryption,
    handshakes: Handle,
    complained: Mutex<Option<Instant>>,
}

#[derive(Clone, Copy, PartialEq)]
pub(super) enum Side {
    Dialling,
    Answering,
}

impl Trust {
    /// Those who dial this broker prove themselves on `handshakes`.
    pub fn new(secret: Option<Secret>, handshakes: Handle) -> Self {
        Self(secret.map(|secret| {
            let encryption = Encryption::new(&secret);
            Arc::new(Secured { encryption, handshakes, complained: Mutex::default() })
        }))
    }

    pub(super) async fn dialled(&self, stream: TcpStream) -> io::Result<Socket> {
        match &self.0 {
            Some(secured) => secured.shake_hands(stream, Side::Dialling).await,
            None => Ok(plain(stream)),
        }
    }

    /// Accepts for ever. `answer` spawns the task that owns a connection which may be a peer's.
    pub(super) async fn accept<T>(
        &self,
        listener: TcpListener,
        answer: impl Fn(Socket) -> JoinHandle<T>,
    ) -> io::Result<()> {
        let Some(secured) = self.0.clone() else {
            accept_unauthenticated(listener, |stream| answer(plain(stream))).await;
            return Ok(());
        };
        let (listener, (proved, mut peers)) = (listener.into_std()?, mpsc::channel(16));
        secured.handshakes.clone().spawn(async move {
            let listener = TcpListener::from_std(listener).expect("this thread has a reactor");
            let start = |stream| tokio::spawn(secured.clone().pass_on(stream, proved.clone()));
            accept_unauthenticated(listener, start).await;
        });
        while let Some(socket) = peers.recv().await {
            answer(socket);
        }
        Ok(())
    }
}

impl Secured {
    async fn pass_on(
        self: Arc<Self>,
        stream: TcpStream,
        to: mpsc::Sender<Socket>,
    ) -> io::Result<()> {
        let socket = self.shake_hands(stream, Side::Answering).await?;
        to.send(socket).await.map_err(|_| io::ErrorKind::BrokenPipe.into())
    }

    async fn shake_hands(&self, stream: TcpStream, side: Side) -> io::Result<Socket> {
        greeting::tune(&stream)?;
        let address = stream.peer_addr()?;
        let outcome = in_time(side, self.encryption.start(stream, side)).await;
        if outcome.as_ref().is_err_and(is_of_another_secret) {
            if matches!(side, Side::Answering) {
                let who = audit::Who { user: None, from: address };
                audit::failed_login(who, "peer", "it does not hold the cluster's secret");
            }
            let mut complained = self.complained.lock().expect("nothing panics while it is locked");
            if complained.is_none_or(|at| at.elapsed() > COMPLAIN_EVERY) {
                *complained = Some(Instant::now());
                tracing::warn!(
                    "{address} does not hold this cluster's secret; if it is one of its \
                     brokers, give it the same auth.secret_file"
                );
            }
        }
        outcome
    }
}

/// That is how rustls's own errors come, unlike the socket's.
pub(super) fn is_of_another_secret(handshake: &io::Error) -> bool {
    handshake.kind() == io::ErrorKind::InvalidData
}

fn plain(stream: TcpStream) -> Socket {
    // This fails only if the socket has, and then so does the greeting.
    let _ = greeting::tune(&stream);
    Socket::Plain(Tcp::new(stream))
}
