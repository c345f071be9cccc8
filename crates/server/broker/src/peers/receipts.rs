//! Shows a dialler that what it writes arrives.
//!
//! TCP shows that only as far as the next proxy, which may acknowledge what it cannot deliver. So the
//! dialler writes an empty frame every second, and the receiver writes a byte back while it reads any.
//!
//! Invariant: bytes earn a receipt, and not whole frames, so a link that is merely slow is never given up.
//! That takes a length which can be trusted (`frame`).

use std::io;
use std::time::Duration;

use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::time::{Instant, timeout};

const PING_EVERY: Duration = Duration::from_secs(1);
/// Counted in pings, and not by the clock, so that a pause of this process is not held against its peers.
const MOST_UNANSWERED: u32 = 10;

/// The receiver's side.
pub(super) struct Receipts {
    due: Instant,
}

impl Receipts {
    pub fn new() -> Self {
        Self { due: Instant::now() }
    }

    pub async fn note_bytes(&mut self, stream: &mut (impl AsyncWrite + Unpin)) {
        let now = Instant::now();
        if now >= self.due {
            self.due = now + PING_EVERY / 2;
            // What a dialler wrote before it closed is still to be read. The read will find the end.
            let _ = stream.write_u8(0).await.and(stream.flush().await);
        }
    }
}

/// The dialler's side. It ends with the socket, or when the receipts have stopped.
pub(super) async fn watch(mut reader: impl AsyncRead + Unpin, ping: impl Fn()) -> io::Error {
    let mut unanswered = 0;
    while unanswered <= MOST_UNANSWERED {
        match timeout(PING_EVERY, reader.read_u8()).await {
            Ok(Ok(_)) => unanswered = 0,
            Ok(Err(error)) => return error,
            Err(_) => {
                unanswered += 1;
                ping();
            }
        }
    }
    io::Error::new(io::ErrorKind::TimedOut, "nothing that was sent has arrived for seconds")
}

#[cfg(test)]
mod tests {
    use bytes::Bytes;
    use tokio::time::sleep;

    use super::*;
    use crate::peers::frame::{self, FrameReader};

    #[tokio::test(start_paused = true)]
    async fn a_connection_is_given_up_when_it_is_stuck_and_not_while_it_crawls() {
        let (dialler, mut receiver) = tokio::io::duplex(1024);
        let (reader, mut writer) = tokio::io::split(dialler);
        let (body, began) = (Bytes::from_static(&[7; 30]), Instant::now());
        let frames =
            [frame::header_of(&[]), frame::header_of(std::slice::from_ref(&body)), body.clone()];
        let crawl = async {
            for byte in frames.concat() {
                sleep(5 * PING_EVERY).await;
                writer.write_u8(byte).await.unwrap();
            }
            began.elapsed()
        };
        let given_up = async { (watch(reader, || ()).await.kind(), began.elapsed()) };
        let mut frames = FrameReader::new();
        let (crawled, (why, after), read) =
            tokio::join!(crawl, given_up, frames.next(&mut receiver));
        assert_eq!((read.unwrap().checked(&[]).unwrap(), why), (body, io::ErrorKind::TimedOut));
        assert_eq!(after - crawled, PING_EVERY * (MOST_UNANSWERED + 1));
    }
}
