//! By when each classic producer had last aborted, on this leader's clock.
//!
//! Such a producer keeps its epoch, so a write that it gave up before an abort looks like one of its next transaction.
//! Its coordinator names the last abort whenever it enlists a write. So a leader that is new, or has just been given
//! the partition, or has forgotten, hears of it again before it lets any write of that transaction pass.
//!
//! Invariant: a producer's time here is never before the abort that it stands for.

use std::collections::BTreeMap;

use weir_types::{
    Moment, ProducerEpoch, ProducerId, TransactionNumber, TransactionProtocol, Transactor,
};

use crate::limits;

#[derive(Default)]
pub(crate) struct Aborts {
    last: BTreeMap<ProducerId, Abort>,
    forget_at: Moment,
}

struct Abort {
    epoch: i16,
    number: TransactionNumber,
    first_named: Moment,
    last_named: Moment,
}

impl Aborts {
    /// A marker or an enlistment has named this abort. The marker comes sooner, and so spares newer connections.
    pub fn note(
        &mut self,
        now: Moment,
        ProducerEpoch { producer, epoch }: ProducerEpoch,
        number: TransactionNumber,
    ) {
        // By then every transaction whose enlistment named it has timed out.
        let kept_for = *limits::TIMEOUT.end();
        if now >= self.forget_at {
            self.forget_at = now + kept_for;
            self.last.retain(|_, it| now - it.last_named < kept_for);
        }
        match self.last.get_mut(&producer) {
            Some(known) if known.number >= number => known.last_named = now,
            _ => {
                _ = self
                    .last
                    .insert(producer, Abort { epoch, number, first_named: now, last_named: now })
            }
        }
    }

    /// Whether a write that was sent at any time `since` may belong to an aborted transaction.
    /// A commit leaves no write behind, since a producer commits only once all its writes are answered.
    pub fn may_follow(&self, of: &Transactor, since: Option<Moment>) -> bool {
        let last = self.last.get(&of.instance.producer).filter(|it| it.epoch == of.instance.epoch);
        of.protocol == TransactionProtocol::Classic
            && since.zip(last).is_some_and(|(since, abort)| since < abort.first_named)
    }
}
