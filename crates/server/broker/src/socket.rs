//! A connection to a client or a peer, encrypted or not, that can move from thread to thread.
//!
//! A connection proves itself on a thread that does not acknowledge, and only then goes to one that
//! does. Whoever writes must flush before waiting.
//!
//! Invariant: only the thread that last used a socket watches it, so no other is woken for its bytes.

use std::io::{self, IoSlice};
use std::os::fd::{AsRawFd, RawFd};
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::task::{Context, Poll, ready};
use std::time::Duration;

use rustls::pki_types::CertificateDer;
use tokio::io::{AsyncRead, AsyncWrite, BufReader, Interest, ReadBuf};
use tokio::net::TcpStream;
use tokio::runtime::{self, Handle};
use tokio_rustls::TlsStream;
use weir_process::sockets;

use crate::last_heard::LastHeard;
use crate::read_ahead::ReadAhead;
use crate::send_window::Outlet;
use crate::versions::LastRead;

/// A link with a wrong MTU loses only what is larger: QUIC relies on the same (RFC 9000 §14).
const SMALL_PACKET: usize = 1200;

thread_local! {
    /// No thread works for two runtimes.
    static RUNTIME: runtime::Id = Handle::current().id();
}

/// `T` is what lies under TLS: a [`Tcp`], perhaps with a buffer.
pub(crate) enum Socket<T = Tcp> {
    Plain(Tcp),
    Encrypted(Box<TlsStream<T>>),
}

pub(crate) struct Tcp {
    /// `None` if it could not be moved.
    stream: Option<TcpStream>,
    watcher: runtime::Id,
    pub last_heard: Option<LastHeard>,
    pub must_reset: Option<Arc<AtomicBool>>,
    pub last_read: Option<LastRead>,
    /// Only a client that has logged in has one.
    pub outlet: Option<Arc<Outlet>>,
    ahead: ReadAhead,
}

pub(crate) trait UnderTls: AsyncRead + AsyncWrite + Unpin {
    /// `None` if it has a buffer of its own.
    fn read_ahead(&mut self) -> Option<&mut ReadAhead>;
}

impl UnderTls for Tcp {
    fn read_ahead(&mut self) -> Option<&mut ReadAhead> {
        Some(&mut self.ahead)
    }
}

impl UnderTls for BufReader<Tcp> {
    fn read_ahead(&mut self) -> Option<&mut ReadAhead> {
        None
    }
}

impl Socket {
    /// The other end's chain, its own first. Empty unless TLS asked for one and has verified it.
    pub fn peer_certificates(&self) -> &[CertificateDer<'static>] {
        let Self::Encrypted(tls) = self else { return &[] };
        tls.get_ref().1.peer_certificates().unwrap_or_default()
    }

    pub fn tcp(&mut self) -> &mut Tcp {
        match self {
            Self::Plain(tcp) => tcp,
            Self::Encrypted(tls) => tls.get_mut().0,
        }
    }
}

impl Tcp {
    pub fn new(stream: TcpStream) -> Self {
        let watcher = Handle::current().id();
        let (last_heard, must_reset, last_read, outlet, ahead) = Default::default();
        Self { stream: Some(stream), watcher, last_heard, must_reset, last_read, outlet, ahead }
    }

    pub fn descriptor(&self) -> Option<RawFd> {
        self.stream.as_ref().map(AsRawFd::as_raw_fd)
    }

    /// As a stream that the caller's runtime watches.
    #[inline]
    pub fn stream(&mut self) -> io::Result<Pin<&mut TcpStream>> {
        let here = RUNTIME.with(|it| *it);
        if std::mem::replace(&mut self.watcher, here) != here {
            let moved = self.stream.take().map(|it| it.into_std().and_then(TcpStream::from_std));
            self.stream = moved.transpose()?;
        }
        self.stream.as_mut().map(Pin::new).ok_or_else(|| io::ErrorKind::NotConnected.into())
    }

    fn poll_socket(&mut self, cx: &mut Context, into: &mut ReadBuf) -> Poll<io::Result<()>> {
        let read = match self.last_read.is_some() {
            true => self.poll_dated_read(cx, into),
            false => self.stream()?.poll_read(cx, into),
        };
        if let (Poll::Ready(_), Some(last_heard)) = (&read, &self.last_heard) {
            last_heard.is_now();
        }
        read
    }

    fn poll_dated_read(&mut self, cx: &mut Context, into: &mut ReadBuf) -> Poll<io::Result<()>> {
        let (stream, buffer) = (self.stream()?, into.initialize_unfilled());
        let (count, came) = loop {
            ready!(stream.poll_read_ready(cx))?;
            let mut received = None;
            let tried = stream.try_io(Interest::READABLE, || {
                let (count, _) = *received.insert(sockets::receive(stream.as_raw_fd(), buffer)?);
                // A short read has emptied the socket. Saying so spares a call that would find nothing.
                let is_empty = (1..buffer.len()).contains(&count);
                if is_empty { Err(io::ErrorKind::WouldBlock.into()) } else { Ok(()) }
            });
            match (received, tried) {
                (Some(received), _) => break received,
                (None, Err(it)) if it.kind() != io::ErrorKind::WouldBlock => {
                    return Poll::Ready(Err(it));
                }
                (None, _) => {}
            }
        };
        into.advance(count);
        if let Some(last_read) = &self.last_read {
            last_read.came_at(came);
        }
        Poll::Ready(Ok(()))
    }
}

impl Drop for Tcp {
    fn drop(&mut self) {
        self.outlet.iter().for_each(|it| it.close());
        if self.must_reset.as_ref().is_some_and(|it| it.load(Ordering::Relaxed))
            && let Some(stream) = &self.stream
        {
            // A reset is sent only once, on a link that may lose it. The end of the stream is sent
            // until it arrives, but behind whatever is stuck.
            let fd = stream.as_raw_fd();
            if sockets::unacknowledged_bytes(fd) <= SMALL_PACKET && sockets::reset_after_its_end(fd)
            {
                return;
            }
            // The end goes first even so, as a second chance. If these fail the socket is closed in
            // the usual way.
            let socket = socket2::SockRef::from(stream);
            let _ = socket.shutdown(std::net::Shutdown::Write);
            let _ = socket.set_linger(Some(Duration::ZERO));
        }
    }
}

impl AsyncRead for Tcp {
    fn poll_read(
        mut self: Pin<&mut Self>,
        cx: &mut Context,
        into: &mut ReadBuf,
    ) -> Poll<io::Result<()>> {
        let mut ahead = std::mem::take(&mut self.ahead);
        let read = ahead.poll_read(into, |into| self.poll_socket(cx, into));
        self.ahead = ahead;
        read
    }
}

impl<T: UnderTls> AsyncRead for Socket<T> {
    fn poll_read(
        self: Pin<&mut Self>,
        cx: &mut Context,
        into: &mut ReadBuf,
    ) -> Poll<io::Result<()>> {
        match self.get_mut() {
            Self::Plain(tcp) => tcp.poll_socket(cx, into),
            Self::Encrypted(tls) => {
                if let Some(ahead) = tls.get_mut().0.read_ahead() {
                    ahead.begin(into.remaining());
                }
                let read = Pin::new(&mut *tls).poll_read(cx, into);
                if let Some(ahead) = tls.get_mut().0.read_ahead() {
                    ahead.end();
                }
                read
            }
        }
    }
}

impl AsyncWrite for Tcp {
    fn poll_write(self: Pin<&mut Self>, cx: &mut Context, bytes: &[u8]) -> Poll<io::Result<usize>> {
        match self.outlet {
            Some(_) => self.poll_write_vectored(cx, &[IoSlice::new(bytes)]),
            None => self.get_mut().stream()?.poll_write(cx, bytes),
        }
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        cx: &mut Context,
        slices: &[IoSlice],
    ) -> Poll<io::Result<usize>> {
        self.stream()?;
        let Self { stream, outlet, .. } = self.get_mut();
        let stream = Pin::new(stream.as_mut().expect("it has just been found"));
        match outlet {
            Some(outlet) => outlet.poll_write(cx, stream, slices),
            None => stream.poll_write_vectored(cx, slices),
        }
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(self: Pin<&mut Self>, cx: &mut Context) -> Poll<io::Result<()>> {
        self.get_mut().stream()?.poll_flush(cx)
    }

    fn poll_shutdown(self: Pin<&mut Self>, cx: &mut Context) -> Poll<io::Result<()>> {
        self.get_mut().stream()?.poll_shutdown(cx)
    }
}

macro_rules! to_either {
    ($socket:ident.$method:ident($($argument:expr),*)) => {
        match $socket.get_mut() {
            Socket::Plain(tcp) => Pin::new(tcp).$method($($argument),*),
            Socket::Encrypted(tls) => Pin::new(tls).$method($($argument),*),
        }
    };
}

impl<T: AsyncRead + AsyncWrite + Unpin> AsyncWrite for Socket<T> {
    fn poll_write(self: Pin<&mut Self>, cx: &mut Context, bytes: &[u8]) -> Poll<io::Result<usize>> {
        to_either!(self.poll_write(cx, bytes))
    }

    fn poll_write_vectored(
        self: Pin<&mut Self>,
        cx: &mut Context,
        slices: &[IoSlice],
    ) -> Poll<io::Result<usize>> {
        to_either!(self.poll_write_vectored(cx, slices))
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(self: Pin<&mut Self>, cx: &mut Context) -> Poll<io::Result<()>> {
        to_either!(self.poll_flush(cx))
    }

    fn poll_shutdown(self: Pin<&mut Self>, cx: &mut Context) -> Poll<io::Result<()>> {
        to_either!(self.poll_shutdown(cx))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn a_client_that_is_hung_up_on_is_told_twice() {
        use std::io::{Read, Write};

        let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
        let mut client = std::net::TcpStream::connect(listener.local_addr().unwrap()).unwrap();
        let mut served = Tcp::new(listener.accept().await.unwrap().0);
        served.must_reset = Some(Arc::new(true.into()));
        drop(served);
        assert_eq!(client.read(&mut [0]).unwrap(), 0, "the end of the stream");
        while client.take_error().unwrap().is_none() {
            std::thread::yield_now();
        }
        assert!(client.write(&[0]).is_err(), "the reset");
    }

    /// Whether a client that sends nothing more is reset once its link is mended. The broker had this much
    /// on its way to it, and had not read its last request.
    #[cfg(target_os = "linux")]
    async fn is_reset_after_a_loss(answers: usize) -> bool {
        use std::io::Write;

        use tokio::io::AsyncWriteExt;

        const KEEP_NOTHING: socket2::SockFilter = socket2::SockFilter::new(6, 0, 0, 0);
        let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
        let mut client = std::net::TcpStream::connect(listener.local_addr().unwrap()).unwrap();
        let mut served = Tcp::new(listener.accept().await.unwrap().0);
        client.write_all(b"a request").unwrap();
        while sockets::unacknowledged_bytes(client.as_raw_fd()) > 0 {
            std::thread::yield_now();
        }
        socket2::SockRef::from(&client).attach_filter(&[KEEP_NOTHING]).unwrap();
        served.write_all(&vec![0; answers]).await.unwrap();
        served.must_reset = Some(Arc::new(true.into()));
        drop(served);
        tokio::time::sleep(Duration::from_millis(100)).await;
        socket2::SockRef::from(&client).detach_filter().unwrap();
        (0..500).any(|_| {
            std::thread::sleep(Duration::from_millis(10));
            client.take_error().unwrap().is_some()
        })
    }

    #[cfg(target_os = "linux")]
    #[tokio::test]
    async fn a_hang_up_that_a_link_has_lost_is_sent_again() {
        assert!(is_reset_after_a_loss(0).await);
        assert!(is_reset_after_a_loss(SMALL_PACKET).await);
    }

    /// A known issue, so it is expected to fail.
    #[cfg(target_os = "linux")]
    #[tokio::test]
    #[should_panic(expected = "the client waits")]
    async fn a_hang_up_behind_a_large_answer_is_sent_again() {
        assert!(is_reset_after_a_loss(8000).await, "the client waits");
    }
}
