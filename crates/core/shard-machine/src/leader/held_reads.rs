//! Reads of a group's offsets that wait for transactions which are committed, but whose markers have yet to come.
//!
//! The stored offset would be older than an acknowledged commit. In a group with many producers some transaction is
//! nearly always in that state, so a read waits only for those that were when its leader was confirmed.

use weir_group::GroupCall;
use weir_shard::Shard;
use weir_transaction::{Participant, TransactionKey};
use weir_types::{Moment, Ticket};

use crate::commits::LONGEST_WAIT;

#[derive(Default)]
pub(super) struct HeldReads {
    /// Oldest first.
    all: Vec<HeldRead>,
    /// Some transaction may have ended since the last look.
    has_news: bool,
}

pub(super) struct HeldRead {
    pub ticket: Ticket,
    pub call: GroupCall,
    /// Empty once it may be answered.
    pub awaited: Vec<TransactionKey>,
    until: Moment,
}

impl HeldReads {
    pub fn hold(
        &mut self,
        now: Moment,
        ticket: Ticket,
        call: GroupCall,
        awaited: Vec<TransactionKey>,
    ) {
        self.all.push(HeldRead { ticket, call, awaited, until: now + LONGEST_WAIT });
    }

    pub fn transactions_changed(&mut self) {
        self.has_news = !self.all.is_empty();
    }

    pub fn next_wake(&self) -> Moment {
        if self.has_news {
            Moment::START
        } else {
            self.all.first().map_or(Moment::NEVER, |it| it.until)
        }
    }

    /// Those that may be answered, or have waited long enough.
    pub fn take_due(&mut self, now: Moment, shard: &Shard) -> Vec<HeldRead> {
        if now < self.next_wake() {
            return Vec::new();
        }
        self.has_news = false;
        let due = self.all.extract_if(.., |read| {
            let group = read.call.request.group().expect("a read of offsets names its group");
            let (group, parts) = (Participant::Group(group.into()), &shard.transactions().parts);
            read.awaited.retain(|key| {
                parts.get(&group, key.instance.producer).is_some_and(|it| it.key == *key)
            });
            read.awaited.is_empty() || now >= read.until
        });
        due.collect()
    }

    pub fn into_tickets(self) -> impl Iterator<Item = Ticket> {
        self.all.into_iter().map(|it| it.ticket)
    }
}
