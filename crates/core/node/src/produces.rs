//! Produce requests that wait for their batches, which may have gone to several shards.

use slab::Slab;
use weir_types::Ticket;

use crate::output::Output;
use crate::{Appended, Refusal, Reply};

#[derive(Default)]
pub(crate) struct Produces(Slab<Produce>);

struct Produce {
    ticket: Ticket,
    results: Vec<Result<Appended, Refusal>>,
    missing: usize,
}

/// The place of one batch's result. It is not `Clone`, so each is settled once.
#[derive(Debug)]
pub(crate) struct ReplySlot {
    produce: u32,
    batch: u32,
}

impl Produces {
    /// `batches` must not be zero.
    pub fn open(
        &mut self,
        ticket: Ticket,
        batches: usize,
    ) -> impl Iterator<Item = ReplySlot> + use<> {
        let results = vec![Err(Refusal::FateUnknown); batches];
        let produce = self.0.insert(Produce { ticket, results, missing: batches }) as u32;
        (0..batches as u32).map(move |batch| ReplySlot { produce, batch })
    }

    #[inline]
    pub fn settle(&mut self, slot: ReplySlot, result: Result<Appended, Refusal>, out: &mut Output) {
        if let Err(why) = result {
            out.metrics.refused(why);
        }
        let produce = &mut self.0[slot.produce as usize];
        produce.results[slot.batch as usize] = result;
        produce.missing -= 1;
        if produce.missing == 0 {
            let Produce { ticket, results, .. } = self.0.remove(slot.produce as usize);
            out.reply(ticket, Reply::Produced(results));
        }
    }

    pub fn refuse(
        &mut self,
        slots: impl IntoIterator<Item = ReplySlot>,
        why: Refusal,
        out: &mut Output,
    ) {
        for slot in slots {
            self.settle(slot, Err(why), out);
        }
    }
}
