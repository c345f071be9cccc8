//! Hands out producer ids from blocks that the catalog has reserved for this boot of the broker.
//!
//! The next block is reserved well ahead, so producers can start while the catalog is down.

use std::collections::VecDeque;
use std::ops::Range;
use std::time::Duration;

use weir_machine::output::Output;
use weir_types::{Moment, ProducerId, Ticket};

use crate::{Refusal, Reply};

/// A rejection is an entry in the catalog's log too, so asking again at once would flood it.
const RESERVE_AGAIN_AFTER: Duration = Duration::from_millis(500);

#[derive(Default)]
pub(crate) struct ProducerIds {
    blocks: VecDeque<Range<u64>>,
    /// `NEVER` while a block is being reserved.
    reserve_at: Moment,
    waiting: VecDeque<Ticket>,
}

impl ProducerIds {
    pub fn ask(&mut self, ticket: Ticket, out: &mut Output) {
        self.waiting.push_back(ticket);
        self.hand_out(out);
    }

    /// True if the caller must now propose to reserve a block.
    pub fn start_reserving(&mut self, now: Moment) -> bool {
        let starts = now >= self.reserve_at && self.blocks.len() < 2;
        if starts {
            self.reserve_at = Moment::NEVER;
        }
        starts
    }

    /// `None` if the catalog did not answer, or had no room. Either way the client should retry.
    pub fn reserved(&mut self, now: Moment, block: Option<Range<u64>>, out: &mut Output) {
        match block {
            Some(block) => {
                self.reserve_at = now;
                self.blocks.push_back(block);
                self.hand_out(out);
            }
            None => {
                self.reserve_at = now + RESERVE_AGAIN_AFTER;
                self.refuse(out);
            }
        }
    }

    pub fn refuse(&mut self, out: &mut Output) {
        for ticket in self.waiting.drain(..) {
            out.reply(ticket, Reply::ProducerId(Err(Refusal::NoMajority)));
        }
    }

    fn hand_out(&mut self, out: &mut Output) {
        while let (Some(&ticket), Some(block)) = (self.waiting.front(), self.blocks.front_mut()) {
            if let Some(id) = block.next() {
                self.waiting.pop_front();
                out.reply(ticket, Reply::ProducerId(Ok(ProducerId(id))));
            } else {
                self.blocks.pop_front();
            }
        }
    }
}
