//! Cuts the bytes of a socket into frames.
//!
//! Invariant: memory follows the bytes that have arrived, not the size that a frame claims. An
//! inbox with nothing in it holds none.

use std::cell::RefCell;
use std::io;
use std::pin::Pin;
use std::task::{Context, Poll, ready};

use bytes::BytesMut;
use tokio::io::{AsyncRead, ReadBuf};

use crate::Closed;
use crate::api::Api;
use crate::frame::Frame;

/// A buffer that grows is copied, and that holds up the thread. So beyond this it grows to the whole
/// frame at once.
const LARGEST_MOVED: usize = 4 << 20;

/// Every connection of a thread reads into this, and copies out exactly what it got. Frames cut
/// from a shared buffer would save that copy, but one slow produce would pin all of it.
pub struct ReadBuffer(RefCell<Box<[u8]>>);

impl Default for ReadBuffer {
    fn default() -> Self {
        Self(RefCell::new(vec![0; 256 << 10].into()))
    }
}

#[derive(Default)]
pub struct Inbox {
    unread: BytesMut,
    /// The size of the buffer of which `unread` is the end, and which it keeps alive. Of a very
    /// large one, the pages far beyond what has arrived are untouched, and do not count.
    allocated: usize,
}

impl Inbox {
    pub fn bytes(&self) -> usize {
        self.allocated
    }

    pub fn is_empty(&self) -> bool {
        self.unread.is_empty()
    }

    /// Of the next request, once enough of it is here.
    pub fn api(&self) -> Option<Api> {
        let (api, _) = self.front().ok()??;
        Some(api)
    }

    pub fn has_frame(&self) -> Result<bool, Closed> {
        Ok(self.front()?.is_some_and(|(_, size)| size <= self.unread.len()))
    }

    /// Whether the client has begun a frame and not finished it.
    pub fn is_partial(&self) -> bool {
        !self.is_empty() && matches!(self.has_frame(), Ok(false))
    }

    /// What has yet to come of the first frame, as far as is known.
    pub fn missing(&self) -> usize {
        self.front_size().saturating_sub(self.unread.len())
    }

    pub fn next(&mut self) -> Result<Option<Frame>, Closed> {
        let Some((api, size)) = self.front()?.filter(|&(_, size)| size <= self.unread.len()) else {
            return Ok(None);
        };
        // Only a produce is sure to be answered soon, and so may keep more alive than it counts for.
        let is_copied = api != Api::Produce && size < self.allocated;
        let mut bytes = match size == self.unread.len() {
            true => std::mem::take(self).unread,
            false => self.unread.split_to(size),
        };
        if is_copied {
            bytes = bytes[..].into();
        }
        let frame = Frame::parse(api, bytes.freeze());
        frame.map(Some).map_err(|_| Closed::Malformed { api: api.key() })
    }

    /// Reads once, at most `limit` bytes.
    pub fn receive(
        &mut self,
        cx: &mut Context,
        stream: Pin<&mut impl AsyncRead>,
        buffer: &ReadBuffer,
        limit: usize,
    ) -> Poll<io::Result<usize>> {
        let mut buffer = buffer.0.borrow_mut();
        let mut limit = limit.min(buffer.len());
        if self.unread.len() >= buffer.len() && self.front_size() > self.unread.len() {
            // Reading past the end of a large frame would make us move all of it.
            limit = limit.min(self.front_size() - self.unread.len());
        }
        let mut read = ReadBuf::new(&mut buffer[..limit]);
        ready!(stream.poll_read(cx, &mut read))?;
        self.append(read.filled());
        Poll::Ready(Ok(read.filled().len()))
    }

    fn append(&mut self, bytes: &[u8]) {
        let needed = self.unread.len() + bytes.len();
        if needed > self.unread.capacity() {
            let most = if 4 * needed > LARGEST_MOVED { usize::MAX } else { 4 * needed };
            let mut larger = BytesMut::with_capacity(self.front_size().clamp(needed, most));
            larger.extend_from_slice(&self.unread);
            *self = Self { allocated: 0, unread: larger };
        }
        self.unread.extend_from_slice(bytes);
        self.allocated = self.allocated.max(self.unread.capacity().min(4 * needed));
    }

    /// Zero until the first frame has said.
    fn front_size(&self) -> usize {
        self.front().ok().flatten().map_or(0, |(_, size)| size)
    }

    /// The first frame's API and size, once it has said.
    fn front(&self) -> Result<Option<(Api, usize)>, Closed> {
        Api::of_frame(&self.unread)
    }
}
