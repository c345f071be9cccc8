//! One reader's pass through one partition, checked as it goes.
//!
//! Invariant: every offset of its stretch was fetched once, in order, and held a whole record of
//! this run that was sent to this partition, later than its producer's previous one.

use rustc_hash::FxHashMap;

use super::evidence::Sums;
use super::{BlockSize, Offset, Stretch, Violation, Wrong};
use crate::batch::{self, Batch};
use crate::clock::Time;
use crate::layout::{GroupNo, Partition, ProducerNo};
use crate::primitives::Input;
use crate::record::{Payloads, Stamp};

pub struct Reading {
    pub stretch: Stretch,
    block: BlockSize,
    payloads: Payloads,
    latest: FxHashMap<ProducerNo, Time>,
    /// The time that was sought, until the first record is held against it.
    sought: Option<Time>,
}

impl Reading {
    pub fn new(
        group: GroupNo,
        partition: Partition,
        start: Offset,
        block: BlockSize,
        payloads: Payloads,
    ) -> Reading {
        let stretch = Stretch { group, partition, start, end: start, sums: Sums::default() };
        Reading { stretch, block, payloads, latest: FxHashMap::default(), sought: None }
    }

    pub fn after_seeking(self, time: Time) -> Reading {
        Reading { sought: Some(time), ..self }
    }

    /// Checks what a fetch from the stretch's end returned, and passes on each new record.
    pub fn read(
        &mut self,
        fetched: &[u8],
        scratch: &mut Vec<u8>,
        mut deliver: impl FnMut(Offset, &Stamp),
    ) -> Result<(), Violation> {
        let mut input = Input(fetched);
        let mut is_first = true;
        while let Some((base, body)) = batch::split(&mut input) {
            let mut batch = Batch::open(body, scratch).ok_or(self.violation(Wrong::Damaged))?;
            // Only the first batch may begin before the offset asked for, and it must hold it.
            let seen = (self.stretch.end.0 as i64).saturating_sub(base);
            let holds_it = is_first && (0..batch.count.into()).contains(&seen);
            let is_in_place = base >= 0 && (seen == 0 || holds_it);
            if !is_in_place {
                return Err(self.violation(Wrong::NotDense(base)));
            }
            is_first = false;
            for index in 0..batch.count.into() {
                let record = batch.next_record().filter(|record| record.index == index);
                let record = record.ok_or(self.violation(Wrong::Damaged))?;
                if index >= seen {
                    let stamp = self.accept(&record).map_err(|wrong| self.violation(wrong))?;
                    deliver(self.stretch.end, &stamp);
                    self.stretch.sums.add(self.block, self.stretch.end, &stamp);
                    self.stretch.end.0 += 1;
                }
            }
        }
        Ok(())
    }

    fn accept(&mut self, record: &batch::Record) -> Result<Stamp, Wrong> {
        let stamp = self.payloads.recognise(record.key, record.value).ok_or(Wrong::Altered)?;
        let retimed = record.millis.is_some_and(|millis| millis != stamp.due.millis());
        if retimed || stamp.partition != self.stretch.partition {
            return Err(Wrong::Altered);
        }
        if let Some(sought) = self.sought.take()
            && record.millis.is_some_and(|millis| millis < sought.millis())
        {
            return Err(Wrong::SoughtTooEarly);
        }
        match self.latest.insert(stamp.producer, stamp.due) {
            Some(latest) if latest == stamp.due => Err(Wrong::Duplicate),
            Some(latest) if latest > stamp.due => Err(Wrong::OutOfOrder),
            _ => Ok(stamp),
        }
    }

    pub fn violation(&self, wrong: Wrong) -> Violation {
        Violation { partition: self.stretch.partition, offset: self.stretch.end, wrong }
    }
}
