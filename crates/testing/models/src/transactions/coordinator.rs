//! What the coordinator's ledger has of one transactional id. `None` is a refusal, or a wait.

use super::{Decision, Rule, Set, Transactions, has};

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Coordinator {
    epoch: u8,
    /// The participants of the open transaction.
    open: Set,
    /// By number. The real one forgets each once it is marked, but its markers may still arrive.
    pub decided: Vec<Decided>,
    /// The EndTxn whose repeat succeeds.
    last_end: Option<(u8, Decision)>,
    is_starting: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Decided {
    pub decision: Decision,
    pub participants: Set,
    pub unmarked: Set,
}

impl Coordinator {
    /// It first aborts what is open, and answers once that has ended everywhere.
    pub fn init(&mut self) -> Option<u8> {
        if self.is_ending() {
            return None;
        }
        if !std::mem::replace(&mut self.is_starting, self.open != 0) {
            (self.epoch, self.last_end) = (self.epoch + 1, None);
        }
        if self.open != 0 {
            self.decide(Decision::Abort);
            return None;
        }
        Some(self.epoch)
    }

    pub fn add(&mut self, model: &Transactions, epoch: u8, participant: usize) -> Option<u8> {
        let waits = model.is_classic() && model.keeps(Rule::AddAfterMarkers) && self.is_ending();
        (epoch == self.epoch && !waits).then_some(())?;
        self.open |= 1 << participant;
        self.number_with(epoch, participant)
    }

    pub fn number_with(&self, epoch: u8, participant: usize) -> Option<u8> {
        (epoch == self.epoch && has(self.open, participant)).then_some(self.decided.len() as u8)
    }

    /// Returns the producer's next epoch.
    pub fn end(&mut self, model: &Transactions, epoch: u8, decision: Decision) -> Option<u8> {
        let looks_repeated = match model.keeps(Rule::RepeatOnlyOwnEnd) {
            true => self.last_end == Some((epoch, decision)),
            false => {
                epoch + u8::from(!model.is_classic()) == self.epoch
                    && self.decided.last().is_some_and(|it| it.decision == decision)
            }
        };
        if looks_repeated && self.open == 0 {
            return Some(self.epoch);
        }
        // Under KIP-890 a producer cannot know whether its writes have opened one, so it may always abort.
        let may_end = self.open != 0 || (!model.is_classic() && decision == Decision::Abort);
        (epoch == self.epoch && may_end && !self.is_ending()).then_some(())?;
        self.decide(decision);
        self.epoch += u8::from(!model.is_classic() && model.keeps(Rule::EndsFence));
        self.last_end = Some((epoch, decision));
        Some(self.epoch)
    }

    pub fn time_out(&mut self, model: &Transactions) -> Option<()> {
        (self.open != 0 && !self.is_ending()).then_some(())?;
        self.decide(Decision::Abort);
        self.epoch += u8::from(model.keeps(Rule::TimeoutsFence));
        self.last_end = None;
        Some(())
    }

    /// Whether it will yet send this participant a marker with this number.
    pub fn owns(&self, number: u8, participant: usize) -> bool {
        has(self.decided.get(usize::from(number)).map_or(self.open, |it| it.unmarked), participant)
    }

    fn is_ending(&self) -> bool {
        self.decided.iter().any(|it| it.unmarked != 0)
    }

    fn decide(&mut self, decision: Decision) {
        let participants = std::mem::take(&mut self.open);
        self.decided.push(Decided { decision, participants, unmarked: participants });
    }
}
