//! Makes sure that the caller of an order is still there, as the Kafka port does (journal/late-requests.md).
//!
//! Every response begins with the `H` of `HTTP`. That byte is sent ahead, and a closed socket does not acknowledge it.
//!
//! Invariant: no request that may change something is read before its caller's kernel has acknowledged new data.

use std::io::{self, IoSlice};
use std::os::fd::RawFd;
use std::pin::Pin;
use std::task::{Context, Poll};
use std::time::Duration;

use tokio::io::{AsyncBufReadExt, AsyncRead, AsyncWrite, AsyncWriteExt, BufReader, ReadBuf};
use weir_process::sockets;

const LOOK_EVERY: Duration = Duration::from_millis(5);

/// A connection for one request.
pub(super) struct Probed<S> {
    stream: BufReader<S>,
    has_sent_ahead: bool,
}

impl<S: AsyncRead + AsyncWrite + Unpin> Probed<S> {
    /// `socket` is what lies under `stream`. It waits for as long as a silent caller's kernel does.
    pub async fn new(stream: S, socket: RawFd) -> io::Result<Self> {
        let mut stream = BufReader::new(stream);
        // The port changes things only by POST.
        let is_an_order = stream.fill_buf().await?.starts_with(b"P");
        if is_an_order {
            stream.write_all(b"H").await?;
            stream.flush().await?;
            while cfg!(target_os = "linux") {
                let is_acknowledged = sockets::unacknowledged_bytes(socket) == 0;
                if sockets::has_ended_in_order(socket).is_some() {
                    return Err(io::ErrorKind::ConnectionAborted.into());
                } else if is_acknowledged {
                    break;
                }
                tokio::time::sleep(LOOK_EVERY).await;
            }
        }
        Ok(Self { stream, has_sent_ahead: is_an_order })
    }
}

impl<S: AsyncRead + Unpin> AsyncRead for Probed<S> {
    fn poll_read(
        mut self: Pin<&mut Self>,
        cx: &mut Context,
        into: &mut ReadBuf,
    ) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_read(cx, into)
    }
}

impl<S: AsyncRead + AsyncWrite + Unpin> AsyncWrite for Probed<S> {
    fn poll_write(self: Pin<&mut Self>, cx: &mut Context, bytes: &[u8]) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(cx, &[IoSlice::new(bytes)])
    }

    /// Otherwise hyper would copy a page that many connections share, for each of them.
    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        cx: &mut Context,
        slices: &[IoSlice],
    ) -> Poll<io::Result<usize>> {
        if slices.iter().any(|it| !it.is_empty()) && std::mem::take(&mut self.has_sent_ahead) {
            return Poll::Ready(Ok(1));
        }
        Pin::new(&mut self.stream).poll_write_vectored(cx, slices)
    }

    fn poll_flush(mut self: Pin<&mut Self>, cx: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_flush(cx)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, cx: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_shutdown(cx)
    }
}
