//! Responses on their way to the socket. All that are ready leave in one write.
//!
//! Invariant (I5): a client that is slow to read keeps alive only the bytes that it is counted for.

use std::collections::VecDeque;
use std::io::{self, IoSlice};
use std::pin::Pin;
use std::task::{Context, Poll};
use std::time::Duration;

use bytes::{Buf, Bytes};
use futures::FutureExt;
use smallvec::SmallVec;
use tokio::io::AsyncWrite;
use tokio::time::{Sleep, sleep};

use weir_types::prefetch;

use crate::Backend;
use crate::client::awaited::{End, Wait};
use crate::response::{Response, size};

/// The most memory that an idle connection keeps for its next response.
const KEPT_BYTES: usize = 1 << 10;

/// The most pieces in one vectored write.
const PIECES: usize = 256;
/// And the most bytes. A socket takes megabytes, and no other connection is served while they are copied.
const BYTES_IN_A_WRITE: usize = 256 << 10;

/// A piece may be a slice of something far larger, such as a slab of the tail, so that a megabyte of
/// response can keep a whole range in memory. Pieces that wait this long are copied.
const LONGEST_LOAN: Duration = Duration::from_secs(1);

/// What a [`Hold`] takes of memory, besides its other response.
const HOLD_BYTES: usize = 256;
const LOOK_AT_A_HOLD_EVERY: Duration = Duration::from_millis(10);

#[derive(Default)]
pub struct ResponseQueue {
    pieces: VecDeque<Bytes>,
    piece_bytes: usize,
    /// Follows the pieces. Responses to produces are written straight into it.
    open: Vec<u8>,
    /// The stream may be holding bytes back, as TLS does.
    unflushed: bool,
    loan: Loan,
    /// How many bytes of pieces have left.
    position: u64,
    holds: VecDeque<Hold>,
    hold_bytes: usize,
    next_look: Option<Pin<Box<Sleep>>>,
    ahead: Ahead,
}

/// The first bytes of the next response to leave, which `liveness` may want sent before the rest is known.
/// They are taken to be zeros of its size.
#[derive(Default)]
struct Ahead {
    sent: usize,
    wants_one_more: bool,
}

/// Nothing leaves from this `position` on, until the bucket has what the response there confirms.
struct Hold {
    position: u64,
    /// Of that response.
    size: usize,
    wait: Box<Wait>,
}

impl Hold {
    fn bytes(&self) -> usize {
        HOLD_BYTES + size(&self.wait.timed_out)
    }
}

/// Whether the pieces may be slices of another's memory.
#[derive(Default)]
enum Loan {
    #[default]
    None,
    Fresh,
    /// The stream has made them wait.
    Until(Pin<Box<Sleep>>),
}

impl ResponseQueue {
    #[inline]
    pub fn bytes(&self) -> usize {
        self.piece_bytes + self.open.len() + self.hold_bytes
    }

    pub fn is_flushed(&self) -> bool {
        !self.unflushed
    }

    #[inline]
    pub fn warm_up(&mut self) {
        prefetch(self.open.spare_capacity_mut());
    }

    pub fn open(&mut self) -> &mut Vec<u8> {
        &mut self.open
    }

    /// Only a response with records `borrows` memory.
    pub fn push(&mut self, response: Response, borrows: bool, wait: Option<Box<Wait>>) {
        self.close_open();
        if let Some(wait) = wait {
            let position = self.position + self.piece_bytes as u64;
            let hold = Hold { position, size: size(&response), wait };
            self.hold_bytes += hold.bytes();
            self.holds.push_back(hold);
        }
        self.piece_bytes += size(&response);
        self.pieces.extend(response.into_iter().filter(|piece| !piece.is_empty()));
        if borrows && let Loan::None = self.loan {
            self.loan = Loan::Fresh;
        }
    }

    pub fn is_held(&self) -> bool {
        !self.holds.is_empty()
    }

    /// Ends the holds that are over.
    #[inline]
    pub fn release(&mut self, cx: &mut Context, backend: &impl Backend) {
        while let Some(hold) = self.holds.front() {
            if let Some(end) = hold.wait.awaited.end(&backend.view()) {
                let hold = self.holds.pop_front().expect("it was just seen");
                self.hold_bytes -= hold.bytes();
                if end == End::TimedOut {
                    self.time_out(hold);
                }
                self.next_look = None;
            } else if self.next_look.as_mut().is_some_and(|it| it.poll_unpin(cx).is_pending()) {
                return;
            } else {
                self.next_look = Some(Box::pin(sleep(LOOK_AT_A_HOLD_EVERY)));
            }
        }
    }

    /// Puts the hold's other response in the place of the one that it has held.
    fn time_out(&mut self, Hold { position, size: old, wait }: Hold) {
        let (start, new) = ((position - self.position) as usize, size(&wait.timed_out));
        let (mut at, mut instead) = (0, Some(wait.timed_out));
        for piece in std::mem::take(&mut self.pieces) {
            let is_held = (start..start + old).contains(&at);
            at += piece.len();
            match is_held {
                true => self.pieces.extend(instead.take().into_iter().flatten()),
                false => self.pieces.push_back(piece),
            }
        }
        assert!(instead.is_none(), "no byte of a held response has left");
        self.piece_bytes = self.piece_bytes - old + new;
        self.holds.iter_mut().for_each(|it| it.position = it.position - old as u64 + new as u64);
    }

    fn bytes_free_to_leave(&self) -> usize {
        self.holds.front().map_or(self.bytes(), |it| (it.position - self.position) as usize)
    }

    /// Whether the kernel has all that is free to leave.
    pub fn has_sent_all_that_may_leave(&self) -> bool {
        self.bytes_free_to_leave() == 0 && !self.ahead.wants_one_more && !self.unflushed
    }

    /// False if the `most` that may go ahead have gone already.
    pub fn send_a_byte_ahead(&mut self, most: usize) -> bool {
        assert!(self.has_sent_all_that_may_leave(), "the stream is between two responses");
        self.ahead.wants_one_more = self.ahead.sent < most;
        self.ahead.wants_one_more
    }

    fn skip_the_bytes_ahead(&mut self) -> io::Result<()> {
        self.close_open();
        let sent = std::mem::take(&mut self.ahead).sent;
        if self.pieces.iter().flatten().take(sent).any(|&byte| byte != 0) {
            return Err(io::Error::other("a response is too large to follow a probe"));
        }
        self.forget(sent);
        Ok(())
    }

    /// Writes once. True if the stream took anything.
    pub fn send(
        &mut self,
        cx: &mut Context,
        mut stream: Pin<&mut impl AsyncWrite>,
    ) -> io::Result<bool> {
        let mut sent = false;
        if self.ahead.sent > 0 && self.bytes_free_to_leave() > 0 {
            self.skip_the_bytes_ahead()?;
        }
        if (self.ahead.wants_one_more || self.bytes_free_to_leave() > 0)
            && let Poll::Ready(count) = self.write(cx, stream.as_mut())?
        {
            if count == 0 {
                return Err(io::ErrorKind::WriteZero.into());
            }
            match std::mem::take(&mut self.ahead.wants_one_more) {
                true => self.ahead.sent += 1,
                false => self.forget(count),
            }
            sent = true;
            self.unflushed = true;
        }
        if self.unflushed && self.bytes_free_to_leave() == 0 {
            self.unflushed = stream.poll_flush(cx)?.is_pending();
        }
        if self.pieces.is_empty() {
            self.loan = Loan::None;
        } else if !sent {
            self.end_a_long_loan(cx);
        }
        Ok(sent)
    }

    fn end_a_long_loan(&mut self, cx: &mut Context) {
        if let Loan::Fresh = self.loan {
            self.loan = Loan::Until(Box::pin(sleep(LONGEST_LOAN)));
        }
        if let Loan::Until(end) = &mut self.loan
            && end.poll_unpin(cx).is_ready()
        {
            self.pieces.iter_mut().for_each(|piece| *piece = Bytes::copy_from_slice(piece));
            self.loan = Loan::None;
        }
    }

    fn write(
        &mut self,
        cx: &mut Context,
        stream: Pin<&mut impl AsyncWrite>,
    ) -> Poll<io::Result<usize>> {
        if self.ahead.wants_one_more {
            return stream.poll_write(cx, &[0]);
        } else if self.pieces.is_empty() {
            return stream.poll_write(cx, &self.open);
        }
        self.close_open();
        let most = BYTES_IN_A_WRITE.min(self.bytes_free_to_leave());
        let pieces = self.pieces.iter().take(PIECES).scan(most, |left, piece| {
            let size = piece.len().min(*left);
            *left -= size;
            (size > 0).then(|| IoSlice::new(&piece[..size]))
        });
        stream.poll_write_vectored(cx, &pieces.collect::<SmallVec<[_; 16]>>())
    }

    /// Drops the first `count` bytes, which the stream has taken.
    fn forget(&mut self, mut count: usize) {
        if self.pieces.is_empty() && count == self.open.len() {
            self.open.clear();
            self.open.shrink_to(KEPT_BYTES);
            return;
        }
        self.close_open();
        self.piece_bytes -= count;
        self.position += count as u64;
        while let Some(piece) = self.pieces.pop_front_if(|piece| piece.len() <= count) {
            count -= piece.len();
        }
        match self.pieces.front_mut() {
            Some(piece) => piece.advance(count),
            None => {
                self.pieces.shrink_to(8);
                self.holds.shrink_to_fit();
            }
        }
    }

    /// Makes a piece of what is in `open`, so that others can follow it.
    fn close_open(&mut self) {
        if !self.open.is_empty() {
            self.piece_bytes += self.open.len();
            self.pieces.push_back(std::mem::take(&mut self.open).into());
        }
    }
}
