//! The requests that wait for their turn because they are costly.
//!
//! A request of a hundred bytes can make a coordinator walk a group of thousands, or put its whole
//! metadata in the log. That is the thread that acknowledges records, and the log that holds them.
//!
//! Invariant: however many such requests arrive, they get a bounded share of the time, in slices of
//! one request or about a millisecond. Those who wait are served in rotation, one request each.

use std::time::Duration;

use weir_types::{Moment, Ticket};

use crate::coordinator::rotation::Rotation;
use crate::{GroupRequest, limits};

// A cost is about four times what the work takes.
const COST_OF_A_REQUEST: Duration = Duration::from_micros(10);
const COST_OF_AN_ITEM: Duration = Duration::from_nanos(800);
const COST_OF_A_BYTE_READ: Duration = Duration::from_nanos(2);
/// This holds all users' metadata writes together to 30 MB a second.
const COST_OF_A_BYTE_LOGGED: Duration = Duration::from_nanos(32);
/// So much may be spent at once.
const BURST: Duration = Duration::from_millis(4);

/// For one line: enough for every member of the largest group to join at once.
const LONGEST_LINE: usize = limits::MEMBERS;
const BYTES_IN_A_LINE: usize = 4 * limits::GROUP_METADATA_BYTES;
const BYTES_IN_ALL: usize = 4 * BYTES_IN_A_LINE;

#[derive(Default)]
pub(crate) struct Queue {
    rotation: Rotation<(Ticket, GroupRequest)>,
    /// What has been served is paid for by then.
    paid_at: Moment,
}

impl Queue {
    /// Whether a request may be served without waiting.
    pub fn is_open(&self, now: Moment) -> bool {
        self.rotation.is_empty() && self.has_credit(now)
    }

    /// False if too much is waiting.
    pub fn push(&mut self, line: &str, ticket: Ticket, request: GroupRequest) -> bool {
        let (bytes, (waiting, bytes_in_line)) = (request.bytes(), self.rotation.size_of(line));
        let fits = waiting < LONGEST_LINE
            && bytes_in_line + bytes <= BYTES_IN_A_LINE
            && self.rotation.bytes() + bytes <= BYTES_IN_ALL;
        if fits {
            self.rotation.push(line, (ticket, request), bytes);
        }
        fits
    }

    pub fn pop(&mut self, now: Moment) -> Option<(Ticket, GroupRequest)> {
        self.has_credit(now).then(|| self.rotation.pop())?
    }

    /// A request has looked at so many members or offsets, of so many bytes.
    pub fn charge_for_reading(&mut self, now: Moment, items: usize, bytes: usize) {
        let size = COST_OF_AN_ITEM * items as u32 + COST_OF_A_BYTE_READ * bytes as u32;
        self.paid_at = self.paid_at.max(now) + COST_OF_A_REQUEST + size;
    }

    pub fn charge_for_logging(&mut self, now: Moment, bytes: usize) {
        self.paid_at = self.paid_at.max(now) + COST_OF_A_BYTE_LOGGED * bytes as u32;
    }

    pub fn next_wake(&self) -> Moment {
        if self.rotation.is_empty() { Moment::NEVER } else { self.paid_at }
    }

    pub fn tickets(&self) -> impl Iterator<Item = Ticket> {
        self.rotation.iter().map(|(ticket, _)| *ticket)
    }

    /// When all that has been served is paid for.
    pub fn paid_at(&self) -> Moment {
        self.paid_at
    }

    pub fn has_credit(&self, now: Moment) -> bool {
        self.paid_at <= now + BURST
    }
}
