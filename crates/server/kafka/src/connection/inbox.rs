//! Cuts the bytes of a socket into frames.
//!
//! Whole produces are served where they were read, in the thread's buffer. Only what has to wait is
//! copied out.
//!
//! Invariant: memory follows the bytes that have arrived, not the size that a frame claims. An
//! inbox with nothing in it holds none. Between turns, nothing refers to the thread's buffer.

use std::cell::Cell;
use std::io;
use std::pin::Pin;
use std::task::{Context, Poll, ready};

use bytes::{Bytes, BytesMut};
use tokio::io::{AsyncRead, ReadBuf};
use weir_node::LARGEST_COPIED_PRODUCE;

use crate::Closed;
use crate::api::Api;
use crate::frame::Frame;

/// A buffer that grows is copied, and that holds up the thread. So beyond this it grows to the whole
/// frame at once.
const LARGEST_MOVED: usize = 4 << 20;

/// Every connection of a thread reads into this, so it stays in the processor's cache.
#[derive(Default)]
pub struct ReadBuffer(Cell<Bytes>);

impl ReadBuffer {
    const BYTES: usize = LARGEST_COPIED_PRODUCE;

    /// It is a new one only at first, or if a backend has kept a batch.
    fn take(&self) -> BytesMut {
        let used = self.0.take().try_into_mut().ok().filter(|it| it.len() == Self::BYTES);
        // Once it has been split, it has a reference count, and slicing it allocates none.
        used.unwrap_or_else(|| BytesMut::zeroed(Self::BYTES + 1).split_to(Self::BYTES))
    }
}

#[derive(Default)]
pub struct Inbox {
    /// A part of the thread's buffer. It is empty unless `own` is.
    borrowed: Bytes,
    own: BytesMut,
    /// The size of the buffer of which `own` is the end, and which it keeps alive. Of a very
    /// large one, the pages far beyond what has arrived are untouched, and do not count.
    allocated: usize,
}

impl Inbox {
    #[inline]
    pub fn bytes(&self) -> usize {
        self.allocated + self.borrowed.len()
    }

    #[inline]
    pub fn is_empty(&self) -> bool {
        self.unread().is_empty()
    }

    /// Of the next request, once enough of it is here.
    #[inline]
    pub fn api(&self) -> Option<Api> {
        let (api, _) = self.front().ok()??;
        Some(api)
    }

    #[inline]
    pub fn has_frame(&self) -> Result<bool, Closed> {
        Ok(self.front()?.is_some_and(|(_, size)| size <= self.unread().len()))
    }

    /// Whether the client has begun a frame and not finished it.
    #[inline]
    pub fn is_partial(&self) -> bool {
        !self.is_empty() && matches!(self.has_frame(), Ok(false))
    }

    /// What has yet to come of the first frame, as far as is known.
    #[inline]
    pub fn missing(&self) -> usize {
        self.front_size().saturating_sub(self.unread().len())
    }

    pub fn next(&mut self) -> Result<Option<Frame>, Closed> {
        let Some((api, size)) = self.front()?.filter(|&(_, size)| size <= self.unread().len())
        else {
            return Ok(None);
        };
        let is_borrowed = self.own.is_empty();
        // Only a produce is sure to be done with soon, and so may keep more alive than it counts for.
        let is_copied =
            (is_borrowed || size < self.allocated) && !is_served_in_place(api, self.unread());
        let mut bytes = match (is_borrowed, size == self.unread().len()) {
            (true, true) => std::mem::take(&mut self.borrowed),
            (true, false) => self.borrowed.split_to(size),
            (false, true) => std::mem::take(self).own.freeze(),
            (false, false) => self.own.split_to(size).freeze(),
        };
        if is_copied {
            bytes = Bytes::copy_from_slice(&bytes);
        }
        let mut frame =
            Frame::parse(api, bytes).map_err(|_| Closed::Malformed { api: api.key() })?;
        frame.is_borrowed = is_borrowed && !is_copied;
        Ok(Some(frame))
    }

    /// Gives the thread's buffer back. Call it before any other connection has a turn.
    #[inline]
    pub fn keep(&mut self) {
        if !self.borrowed.is_empty() {
            let (frame_size, rest) = (self.front_size(), std::mem::take(&mut self.borrowed));
            self.append(&rest, frame_size);
        }
    }

    /// Reads once, at most `limit` bytes.
    pub fn receive(
        &mut self,
        cx: &mut Context,
        stream: Pin<&mut impl AsyncRead>,
        shared: &ReadBuffer,
        limit: usize,
    ) -> Poll<io::Result<usize>> {
        self.keep();
        let mut limit = limit.min(ReadBuffer::BYTES);
        if self.own.len() >= ReadBuffer::BYTES && self.missing() > 0 {
            // Reading past the end of a large frame would make us move all of it.
            limit = limit.min(self.missing());
        }
        let mut buffer = shared.take();
        let mut read = ReadBuf::new(&mut buffer[..limit]);
        let outcome = stream.poll_read(cx, &mut read);
        let (count, buffer) = (read.filled().len(), buffer.freeze());
        if self.own.is_empty() {
            self.borrowed = buffer.slice(..count);
        } else {
            self.append(&buffer[..count], self.front_size());
        }
        shared.0.set(buffer);
        ready!(outcome)?;
        Poll::Ready(Ok(count))
    }

    fn append(&mut self, bytes: &[u8], frame_size: usize) {
        let needed = self.own.len() + bytes.len();
        if needed > self.own.capacity() {
            let most = if 4 * needed > LARGEST_MOVED { usize::MAX } else { 4 * needed };
            let mut larger = BytesMut::with_capacity(frame_size.clamp(needed, most));
            larger.extend_from_slice(&self.own);
            (self.allocated, self.own) = (0, larger);
        }
        self.own.extend_from_slice(bytes);
        self.allocated = self.allocated.max(self.own.capacity().min(4 * needed));
    }

    #[inline]
    fn unread(&self) -> &[u8] {
        if self.own.is_empty() { &self.borrowed } else { &self.own }
    }

    /// Zero until the first frame has said.
    #[inline]
    fn front_size(&self) -> usize {
        self.front().ok().flatten().map_or(0, |(_, size)| size)
    }

    /// The first frame's API and size, once it has said.
    #[inline]
    fn front(&self) -> Result<Option<(Api, usize)>, Closed> {
        if self.is_empty() { Ok(None) } else { Api::of_frame(self.unread()) }
    }
}

/// A produce in an old format waits for its turn to be refused, like any other request.
fn is_served_in_place(api: Api, frame: &[u8]) -> bool {
    api == Api::Produce && api.serves(i16::from_be_bytes([frame[6], frame[7]]))
}

#[cfg(test)]
mod tests {
    use std::task::Waker;

    use rand::rngs::StdRng;
    use rand::{Rng, SeedableRng};

    use super::*;

    /// Of a Produce or a Metadata, with an empty client id.
    fn frame(dice: &mut StdRng) -> Vec<u8> {
        let (key, most) = if dice.random() { (0, 600_000) } else { (3, 3000) };
        let most = [300, most][dice.random_range(0..2)];
        let size = dice.random_range(10..most);
        let mut frame =
            [&(size as u32).to_be_bytes()[..], &[0, key, 0, 3, 0, 0, 0, 7, 0, 0]].concat();
        frame.resize(4 + size, dice.random());
        frame
    }

    #[test]
    fn frames_come_out_whole_however_they_are_read_and_the_threads_buffer_is_used_again() {
        let mut dice = StdRng::seed_from_u64(1);
        let sent = Vec::from_iter((0..400).map(|_| frame(&mut dice)));
        let all = sent.concat();
        let (mut inbox, buffer, mut stream) = (Inbox::default(), ReadBuffer::default(), &all[..]);
        let (mut expected, mut kept, mut addresses) = (sent.iter(), Vec::new(), Vec::new());
        while expected.len() > 0 {
            let limit = [1, 11, 700, 20_000, usize::MAX][dice.random_range(0..5)];
            let cx = &mut Context::from_waker(Waker::noop());
            assert!(inbox.receive(cx, Pin::new(&mut stream), &buffer, limit).is_ready());
            while dice.random_ratio(9, 10)
                && let Some(frame) = inbox.next().unwrap()
            {
                assert!(frame.bytes == expected.next().unwrap());
                assert!(!frame.is_borrowed || frame.api == Api::Produce);
                kept.extend((!frame.is_borrowed).then_some(frame));
            }
            inbox.keep();
            let whole = buffer.0.take();
            assert!(whole.is_unique(), "something still refers to the thread's buffer");
            addresses.push(whole.as_ptr());
            buffer.0.set(whole);
        }
        assert!(kept.len() < sent.len() && addresses.iter().all(|&it| it == addresses[0]));
        assert_eq!(inbox.bytes(), 0);
    }
}
