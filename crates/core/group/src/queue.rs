//! The requests that wait for their turn because they are costly.
//!
//! A request of a hundred bytes can make a coordinator walk a group of thousands, or put its whole
//! metadata in the log. That is the thread that acknowledges records, and the log that holds them.
//!
//! Invariant: however many such requests arrive, they get a bounded share of the time, in slices of
//! one request or about a millisecond. Those who wait are served in rotation, one request each.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use weir_types::{Moment, Ticket};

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
    /// By the groups' owner, or where nobody logs in by the group. None is empty.
    lines: BTreeMap<Arc<str>, Line>,
    rotation: VecDeque<Arc<str>>,
    bytes: usize,
    /// What has been served is paid for by then.
    paid_at: Moment,
}

#[derive(Default)]
struct Line {
    requests: VecDeque<(Ticket, GroupRequest, usize)>,
    bytes: usize,
}

impl Queue {
    /// Whether a request may be served without waiting.
    pub fn is_open(&self, now: Moment) -> bool {
        self.rotation.is_empty() && self.has_credit(now)
    }

    /// False if too much is waiting.
    pub fn push(&mut self, key: &str, ticket: Ticket, request: GroupRequest) -> bool {
        let bytes = request.bytes();
        let is_full = |line: &Line| {
            line.requests.len() >= LONGEST_LINE || line.bytes + bytes > BYTES_IN_A_LINE
        };
        if self.lines.get(key).is_some_and(is_full) || self.bytes + bytes > BYTES_IN_ALL {
            return false;
        }
        let line = self.lines.entry(key.into()).or_insert_with_key(|key| {
            self.rotation.push_back(key.clone());
            Line::default()
        });
        line.requests.push_back((ticket, request, bytes));
        line.bytes += bytes;
        self.bytes += bytes;
        true
    }

    pub fn pop(&mut self, now: Moment) -> Option<(Ticket, GroupRequest)> {
        if !self.has_credit(now) {
            return None;
        }
        let key = self.rotation.pop_front()?;
        let line = self.lines.get_mut(&key).expect("every key in rotation has a line");
        let (ticket, request, bytes) = line.requests.pop_front().expect("no line is empty");
        line.bytes -= bytes;
        self.bytes -= bytes;
        if line.requests.is_empty() {
            self.lines.remove(&key);
        } else {
            self.rotation.push_back(key);
        }
        Some((ticket, request))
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
        self.lines.values().flat_map(|line| &line.requests).map(|(ticket, ..)| *ticket)
    }

    fn has_credit(&self, now: Moment) -> bool {
        self.paid_at <= now + BURST
    }
}
