//! A partition, and the two leaders that it may have: of two shards, or of two terms of one.

use super::{Decision, Rule, Set, Transactions, has};

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Participant {
    pub part: Option<Part>,
    /// The transactions whose writes are read at `read_committed`, and those whose writes never will be.
    pub committed: Set,
    pub aborted: Set,
    leader: usize,
    /// By leader.
    pub asking: [Option<Enlistment>; 2],
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Part {
    epoch: u8,
    pub number: u8,
    writes: Set,
}

/// A write that a leader holds.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Enlistment {
    of: usize,
    pub epoch: u8,
    /// The coordinator's answer, which is on its way.
    pub number: Option<u8>,
    /// The highest marker that this leader has had since it asked.
    marked: Option<u8>,
}

impl Participant {
    /// Returns whether the write is stored, now or since earlier.
    pub fn write(&mut self, model: &Transactions, of: usize, epoch: u8) -> bool {
        let is_repeated = has(self.committed | self.aborted, of);
        match &mut self.part {
            Some(part) if part.epoch == epoch || !model.keeps(Rule::JoinOnlyOwnEpoch) => {
                part.writes |= u8::from(!is_repeated) << of;
                true
            }
            _ => {
                self.asking[self.leader] =
                    Some(Enlistment { of, epoch, number: None, marked: None });
                false
            }
        }
    }

    /// `None` while it waits for the answer, or for the marker of the part before.
    pub fn take_answer(&mut self, model: &Transactions) -> Option<()> {
        let Enlistment { of, epoch, number, marked } = self.asking[self.leader].take()?;
        let number = number.filter(|_| self.part.is_none())?;
        if marked < Some(number) || !model.keeps(Rule::DropOvertakenAnswers) {
            self.part = Some(Part { epoch, number, writes: 0 });
            self.write(model, of, epoch);
        }
        Some(())
    }

    pub fn mark(&mut self, model: &Transactions, number: u8, decision: Decision) {
        if let Some(asking) = &mut self.asking[self.leader] {
            asking.marked = asking.marked.max(Some(number));
        }
        let is_meant =
            |it: &mut Part| it.number == number || !model.keeps(Rule::MatchMarkersByNumber);
        let writes = self.part.take_if(is_meant).map_or(0, |it| it.writes);
        match decision {
            Decision::Commit => self.committed |= writes,
            Decision::Abort => self.aborted |= writes,
        }
    }

    /// Its part goes along.
    pub fn change_leader(&mut self, model: &Transactions) {
        self.asking[self.leader].take_if(|_| model.keeps(Rule::DropAnswersAfterAnAbsence));
        self.leader = 1 - self.leader;
    }
}
