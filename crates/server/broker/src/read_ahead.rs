//! Reads a socket in large pieces on behalf of TLS, which asks for only 4 KiB at a time.
//!
//! Invariant (I5): it reads no more than the reader above TLS has room for. So TLS nearly always takes
//! all of it in the same call, and the buffer goes back to the thread.

use std::cell::Cell;
use std::io;
use std::ops::Range;
use std::task::Poll;

use tokio::io::ReadBuf;

const BUFFER_BYTES: usize = 64 << 10;

thread_local! {
    static SPARE: Cell<Option<Box<[u8]>>> = const { Cell::new(None) };
}

#[derive(Default)]
pub(crate) struct ReadAhead {
    /// What the reader above TLS still has room for.
    room: usize,
    buffer: Option<Box<[u8]>>,
    unread: Range<usize>,
}

impl ReadAhead {
    /// A read above TLS begins.
    pub fn begin(&mut self, room: usize) {
        self.room = room.saturating_sub(self.unread.len());
    }

    /// That read has ended. What it has left keeps no more memory than it needs.
    pub fn end(&mut self) {
        self.room = 0;
        if let Some(buffer) = self.buffer.take_if(|it| it.len() == BUFFER_BYTES) {
            self.buffer = Some(buffer[self.unread.clone()].into());
            self.unread = 0..self.unread.len();
            SPARE.set(Some(buffer));
        }
    }

    #[inline]
    pub fn poll_read(
        &mut self,
        into: &mut ReadBuf,
        read_socket: impl FnOnce(&mut ReadBuf) -> Poll<io::Result<()>>,
    ) -> Poll<io::Result<()>> {
        let buffer = match &mut self.buffer {
            Some(buffer) => buffer,
            None if self.room <= into.remaining() => return read_socket(into),
            none => {
                let mut buffer = SPARE.take().unwrap_or_else(|| vec![0; BUFFER_BYTES].into());
                let mut read = ReadBuf::new(&mut buffer[..self.room.min(BUFFER_BYTES)]);
                let outcome = read_socket(&mut read);
                self.unread = 0..read.filled().len();
                if self.unread.is_empty() {
                    SPARE.set(Some(buffer));
                    return outcome;
                }
                self.room -= self.unread.len();
                none.insert(buffer)
            }
        };
        let count = self.unread.len().min(into.remaining());
        into.put_slice(&buffer[self.unread.start..][..count]);
        self.unread.start += count;
        if self.unread.is_empty()
            && let Some(buffer) = self.buffer.take().filter(|it| it.len() == BUFFER_BYTES)
        {
            SPARE.set(Some(buffer));
        }
        Poll::Ready(Ok(()))
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::{Rng, SeedableRng};

    use super::*;

    #[test]
    fn tls_gets_every_byte_in_order_and_no_more_is_kept_than_its_reader_had_room_for() {
        let mut dice = StdRng::seed_from_u64(1);
        let sent = Vec::from_iter((0..3_000_000).map(|_| dice.random::<u8>()));
        let (mut ahead, mut socket, mut got) = (ReadAhead::default(), &sent[..], Vec::new());
        let (mut reads_of_the_socket, mut reads_by_tls) = (0, 0);
        while got.len() < sent.len() {
            let (room, kept) = (dice.random_range(1..100_000), ahead.unread.len());
            ahead.begin(room);
            for _ in 0..dice.random_range(1..20) {
                let mut bytes = [0; 4096];
                let mut into = ReadBuf::new(&mut bytes);
                let _ = ahead.poll_read(&mut into, |into| {
                    reads_of_the_socket += 1;
                    if dice.random_ratio(1, 10) {
                        return Poll::Pending;
                    }
                    let count = into.remaining().min(socket.len());
                    into.put_slice(socket.split_off(..count).unwrap());
                    Poll::Ready(Ok(()))
                });
                reads_by_tls += 1;
                got.extend_from_slice(into.filled());
            }
            ahead.end();
            assert!(ahead.buffer.as_ref().is_none_or(|it| it.len() < BUFFER_BYTES));
            assert!(ahead.unread.len() <= room.max(kept));
        }
        assert!(got == sent);
        assert!(reads_of_the_socket * 2 < reads_by_tls);
    }
}
