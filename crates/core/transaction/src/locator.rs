//! Finds out how far each log must be kept for the transactions of cluster version 5, whose markers did not say.
//!
//! Invariant: every answer is to a question that was asked after the last such marker came.

use std::time::Duration;

use weir_types::{Decision, Incarnation, LogIndex, Moment, ShardId, Term};

use crate::{Change, Fallbacks, Marker, Note, Outbox, Outputs, QuestionId, Routes};

const ASK_EVERY: Duration = Duration::from_millis(200);

pub struct Locator {
    question: QuestionId,
    found: Outputs,
    /// What markers have said themselves. The ledger drops that for a group whose earlier outputs it lacks.
    proven: Outputs,
    /// `NEVER` once there is nothing more to find.
    ask_at: Moment,
}

impl Locator {
    pub fn new(term: Term) -> Self {
        let question = QuestionId { term, serial: 0 };
        Self {
            question,
            found: Outputs::default(),
            proven: Outputs::default(),
            ask_at: Moment::START,
        }
    }

    pub fn start_again(&mut self) {
        self.question.serial += 1;
        (self.found, self.ask_at) = (Outputs::default(), Moment::START);
    }

    /// Call before the marker is proposed.
    pub fn marker_came(&mut self, marker: &Marker) {
        match &marker.proof {
            Some(proof) => {
                proof.outputs.0.iter().for_each(|(&to, &last)| self.proven.add(to, last))
            }
            None if marker.decision == Decision::Commit => self.start_again(),
            None => {}
        }
    }

    pub fn answered(&mut self, from: ShardId, question: QuestionId, last: (Incarnation, LogIndex)) {
        if question == self.question {
            self.found.add(from, last);
        }
    }

    /// Only from version 6. It needs no wake of its own, since the [`crate::Settler`] has one while there are fallbacks.
    pub fn poll(
        &mut self,
        now: Moment,
        fallbacks: &Fallbacks,
        routes: &dyn Routes,
        out: &mut Outbox,
    ) -> Option<Change> {
        if now < self.ask_at || !fallbacks.lack_outputs() {
            return None;
        }
        let mut silent = routes.shards();
        silent.retain(|it| !self.found.0.contains_key(it));
        out.notes.extend(silent.iter().map(|&it| (it, Note::AskLastWrite(self.question))));
        self.ask_at = if silent.is_empty() { Moment::NEVER } else { now + ASK_EVERY };
        silent.is_empty().then(|| {
            let mut all = self.proven.clone();
            self.found.0.iter().for_each(|(&to, &last)| all.add(to, last));
            Change::Locate(all)
        })
    }
}
