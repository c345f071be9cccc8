//! Readers that wait for a quorum to confirm that this broker still leads (I4).
//!
//! The commit of any entry that is proposed after a reader arrived is such a confirmation. So a
//! reader waits a moment for the next entry, and only an idle shard spends a round of heartbeats.

use std::collections::VecDeque;
use std::time::Duration;

use weir_group::GroupCall;
use weir_machine::interface::message::EndsRequest;
use weir_raft::{ReadRound, Replica};
use weir_types::{BrokerId, Moment, Ticket};

const WAIT_FOR_AN_ENTRY: Duration = Duration::from_millis(2);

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
}

impl ReadIndexQueue {
    pub fn new() -> Self {
        Self { unasked: Vec::new(), ask_at: Moment::NEVER, asked: VecDeque::new() }
    }

    /// A reader `may_wait` if the shard is likely to propose an entry soon, or if it is in no hurry
    /// and can share its round with those who come next.
    pub fn wait(&mut self, now: Moment, may_wait: bool, reader: Reader) {
        let ask_by = if may_wait { now + WAIT_FOR_AN_ENTRY } else { now };
        self.ask_at = self.ask_at.min(ask_by);
        self.unasked.push(reader);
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
    }

    pub fn take_confirmed(&mut self, replica: &Replica) -> impl Iterator<Item = Reader> {
        let confirmed = replica.confirmed();
        let next = move || self.asked.pop_front_if(|(round, _)| *round <= confirmed);
        std::iter::from_fn(next).flat_map(|(_, readers)| readers)
    }

    /// All who are still waiting.
    pub fn abdicate(self) -> impl Iterator<Item = Reader> {
        self.asked.into_iter().flat_map(|(_, readers)| readers).chain(self.unasked)
    }
}
