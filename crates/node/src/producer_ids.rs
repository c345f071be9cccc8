//! Hands out producer ids from blocks that the catalog has reserved for this life of the broker.
//!
//! The next block is reserved well ahead, so producers can start while the catalog is down.

use std::collections::VecDeque;
use std::ops::Range;

use weir_records::{ProducerId, Ticket};

use crate::outbox::Output;
use crate::{Refusal, Reply};

#[derive(Default)]
pub(crate) struct ProducerIds {
    blocks: VecDeque<Range<u64>>,
    reserving: bool,
    waiting: VecDeque<Ticket>,
}

impl ProducerIds {
    pub fn ask(&mut self, ticket: Ticket, out: &mut Output) {
        self.waiting.push_back(ticket);
        self.hand_out(out);
    }

    /// True if the caller must now propose to reserve a block.
    pub fn start_reserving(&mut self) -> bool {
        let starts = !self.reserving && self.blocks.len() < 2;
        self.reserving |= starts;
        starts
    }

    /// `None` if the catalog did not answer, or had no room. Either way the client should retry.
    pub fn reserved(&mut self, block: Option<Range<u64>>, out: &mut Output) {
        self.reserving = false;
        match block {
            Some(block) => self.blocks.push_back(block),
            None => self.refuse(out),
        }
        self.hand_out(out);
    }

    fn refuse(&mut self, out: &mut Output) {
        for ticket in self.waiting.drain(..) {
            out.reply(ticket, Reply::ProducerId(Err(Refusal::NoMajority)));
        }
    }

    fn hand_out(&mut self, out: &mut Output) {
        while let (Some(&ticket), Some(block)) = (self.waiting.front(), self.blocks.front_mut()) {
            match block.next() {
                Some(id) => {
                    self.waiting.pop_front();
                    out.reply(ticket, Reply::ProducerId(Ok(ProducerId(id))));
                }
                None => drop(self.blocks.pop_front()),
            }
        }
    }
}
