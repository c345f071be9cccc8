//! Readers that wait for a quorum to confirm that this broker still leads (I4).
//!
//! The commit of any entry that is proposed after a reader arrived is such a confirmation. So a
//! reader waits a moment for the next entry, and only an idle shard spends a round of heartbeats.
//!
//! In a flood the next entry is behind a whole window of others. A consumer would then wait for two
//! commits, its record's and its fetch's. So the few that have no pace get a round of heartbeats at once.
//! So does one that gets all that its limit allows, since it would otherwise get that only once in each commit.

use std::collections::VecDeque;
use std::time::Duration;

use weir_group::GroupCall;
use weir_machine::interface::message::EndsRequest;
use weir_raft::{PromptRead, ReadRound, Replica};
use weir_types::{BrokerId, Moment, Ticket};

const WAIT_FOR_AN_ENTRY: Duration = Duration::from_millis(3);

pub(crate) enum Reader {
    /// A fetch or a lookup.
    Records(Ticket),
    Group(Ticket, Box<GroupCall>),
    /// A broker that has commits to check.
    Ends(BrokerId, Box<EndsRequest>),
}

pub(crate) struct ReadIndexQueue {
    /// Those for whom no round has been started, and when one must be.
    unasked: Vec<Reader>,
    ask_at: Moment,
    asked: VecDeque<(ReadRound, Vec<Reader>)>,
    /// Likewise, for those who wait for no entry.
    unasked_promptly: Vec<Reader>,
    asked_promptly: VecDeque<(PromptRead, Vec<Reader>)>,
    /// Some of those have been confirmed, and should be answered in this same turn.
    pub has_let_in_promptly: bool,
}

impl ReadIndexQueue {
    pub fn new() -> Self {
        Self {
            unasked: Vec::new(),
            ask_at: Moment::NEVER,
            asked: VecDeque::new(),
            unasked_promptly: Vec::new(),
            asked_promptly: VecDeque::new(),
            has_let_in_promptly: false,
        }
    }

    /// A reader `may_wait` if the shard is likely to propose an entry soon, or if it is in no hurry
    /// and can share its round with those who come next.
    pub fn wait(&mut self, now: Moment, may_wait: bool, reader: Reader) {
        let ask_by = if may_wait { now + WAIT_FOR_AN_ENTRY } else { now };
        self.ask_at = self.ask_at.min(ask_by);
        self.unasked.push(reader);
    }

    pub fn wait_for_no_entry(&mut self, reader: Reader) {
        self.unasked_promptly.push(reader);
    }

    /// Call in each turn before it proposes, so that the heartbeats go ahead of its entries.
    pub fn ask_promptly(&mut self, replica: &mut Replica) {
        if !self.unasked_promptly.is_empty()
            && let Some(read) = replica.start_prompt_read()
        {
            self.asked_promptly.push_back((read, std::mem::take(&mut self.unasked_promptly)));
        }
    }

    pub fn ask_at(&self) -> Moment {
        self.ask_at
    }

    /// Starts a round for all who have arrived.
    pub fn ask(&mut self, replica: &mut Replica) {
        if !self.unasked.is_empty() {
            self.asked.push_back((replica.request_read_index(), std::mem::take(&mut self.unasked)));
            self.ask_at = Moment::NEVER;
        }
    }

    pub fn has_confirmed(&self, replica: &Replica) -> bool {
        self.asked.front().is_some_and(|(round, _)| *round <= replica.confirmed())
            || self.asked_promptly.front().is_some_and(|(read, _)| replica.may_answer(*read))
    }

    pub fn take_confirmed(&mut self, replica: &Replica) -> impl Iterator<Item = Reader> {
        let confirmed = replica.confirmed();
        let next = move || match self.asked_promptly.pop_front_if(|it| replica.may_answer(it.0)) {
            Some((_, readers)) => {
                self.has_let_in_promptly = true;
                Some(readers)
            }
            None => Some(self.asked.pop_front_if(|(round, _)| *round <= confirmed)?.1),
        };
        std::iter::from_fn(next).flatten()
    }

    /// All who are still waiting.
    pub fn abdicate(self) -> impl Iterator<Item = Reader> {
        let prompt = self.asked_promptly.into_iter().flat_map(|(_, readers)| readers);
        let others = self.asked.into_iter().flat_map(|(_, readers)| readers);
        others.chain(self.unasked).chain(prompt).chain(self.unasked_promptly)
    }
}
