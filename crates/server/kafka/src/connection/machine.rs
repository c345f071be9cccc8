//! What one connection may do next: read, begin a request, build a response, move or close.
//!
//! It has no socket, clock or waker. Its driver tells it what has happened, and asks it before each step.
//! Two of its parts have files of their own: `memory` for the budget, and `flow` for heavy users.
//!
//! Invariant: requests are answered in the order in which they were begun, and `in_flight` counts every
//! byte that the connection holds between its inbox and its socket.

use std::collections::VecDeque;
use std::time::Instant;

use weir_types::{Flow, UserKey};

use super::Role;
use super::flow::FlowChoice;
use super::memory::Memory;
use crate::api::Api;
use crate::budget::{ALLOWANCE, Claim, Grant, Wish};

/// What a request costs in flight, here and in the node, besides its own bytes.
const REQUEST_OVERHEAD: usize = 512;

/// The next response is not built while this much is unsent.
const UNSENT_LIMIT: usize = 64 << 10;

/// Requests other than Produce are answered one at a time, so reading far ahead would only take memory.
const MOST_OTHERS_QUEUED: usize = 16;
pub const READ_AHEAD_OF_OTHERS: usize = 4 << 10;

/// `R` is whatever the driver keeps of a request that is under way.
pub struct ConnectionMachine<R> {
    queue: VecDeque<Begun<R>>,
    queued_bytes: usize,
    queued_others: usize,
    /// The size of a produce that is being validated, or waits for its turn. Nothing overtakes it.
    held: Option<usize>,
    unsent_bytes: usize,
    is_flushed: bool,
    most_in_flight: usize,
    /// Its last request was a produce.
    is_producing: bool,
    role: Option<Role>,
    ending: Option<Ending>,
    memory: Memory,
    flow: FlowChoice,
}

struct Begun<R> {
    kind: Kind,
    bytes: usize,
    request: R,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Kind {
    /// It is at the node already.
    Produce,
    /// It starts once all before it are answered. So does the refusal of a produce in an old format.
    InTurn(Api),
}

impl Kind {
    #[inline]
    pub fn api(self) -> Api {
        if let Self::InTurn(api) = self { api } else { Api::Produce }
    }
}

/// What becomes of the connection once all that has begun is answered.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Ending {
    /// Its next request is for another thread.
    Move,
    Close,
}

impl<R> ConnectionMachine<R> {
    pub fn new(most_in_flight: usize, role: Option<Role>) -> Self {
        Self {
            queue: VecDeque::new(),
            queued_bytes: 0,
            queued_others: 0,
            held: None,
            unsent_bytes: 0,
            is_flushed: true,
            most_in_flight,
            is_producing: false,
            role,
            ending: None,
            memory: Memory::default(),
            flow: FlowChoice::default(),
        }
    }

    /// `None` until a request has shown it.
    pub fn role(&self) -> Option<Role> {
        self.role
    }

    /// What to book with the budget, while its inbox holds `unread` bytes.
    pub fn claim(&mut self, unread: usize) -> Claim {
        self.memory.hold(unread, self.in_flight())
    }

    fn in_flight(&self) -> usize {
        self.held.unwrap_or(0) + self.queued_bytes + self.unsent_bytes
    }

    /// Whether it may read on, and begin another request.
    pub fn takes_more(&self) -> bool {
        self.held.is_none()
            && self.in_flight() < self.most_in_flight
            && self.queued_others < MOST_OTHERS_QUEUED
            && self.ending != Some(Ending::Close)
    }

    /// The most to read at once, while `missing` bytes of the `next` request have yet to come. `None` if
    /// it must not read. It may have to `ask` the budget, with which its latest claim must be booked.
    pub fn most_to_read(
        &mut self,
        next: impl FnOnce() -> Option<Api>,
        missing: usize,
        ask: impl FnOnce(Wish) -> Option<Grant>,
    ) -> Option<usize> {
        debug_assert!(self.takes_more());
        let room = self.memory.room(missing, ask)?;
        Some(match self.is_producing || next() == Some(Api::Produce) {
            true => room,
            false => room.min(missing.max(READ_AHEAD_OF_OTHERS)),
        })
    }

    pub fn has_read(&mut self, bytes: usize) {
        self.memory.has_read(bytes);
    }

    pub fn frame_is_whole(&mut self) {
        self.memory.frame_is_whole();
    }

    /// A request has begun to arrive. Says whether this thread is to serve it.
    pub fn stays_for(&mut self, api: Api, belongs_here: impl FnOnce(Role) -> bool) -> bool {
        debug_assert!(self.takes_more());
        self.role = self.role.or(api.role());
        let stays = belongs_here(self.role.unwrap_or(Role::Producer));
        self.ending = (!stays).then_some(Ending::Move);
        stays
    }

    /// A produce cannot begin yet.
    pub fn hold(&mut self, bytes: usize) {
        self.held = Some(bytes);
    }

    /// For the next produce, by whether its user is a heavy writer. If there is none yet, the produce
    /// must be held for as long as it [`waits_for_a_flow`](Self::waits_for_a_flow).
    pub fn choose_flow(&mut self, now: Instant, user: UserKey, is_heavy: bool) -> Option<Flow> {
        self.flow.choose(now, user, is_heavy, self.queued_bytes)
    }

    pub fn waits_for_a_flow(&self) -> bool {
        self.flow.waits(self.queued_bytes)
    }

    /// While a produce is held, this must be that produce.
    pub fn begin(&mut self, kind: Kind, bytes: usize, request: R) {
        self.is_producing = kind == Kind::Produce;
        assert!(self.held.take().is_none() || self.is_producing, "{kind:?} overtakes a produce");
        self.queued_others += usize::from(!self.is_producing);
        self.queued_bytes += bytes + REQUEST_OVERHEAD;
        self.queue.push_back(Begun { kind, bytes: bytes + REQUEST_OVERHEAD, request });
    }

    pub fn oldest(&self) -> Option<&R> {
        self.queue.front().map(|it| &it.request)
    }

    /// The oldest request, if there is room for its response. Responses that `are_held` for the bucket
    /// do not show that the client is slow to read, so they may take more.
    pub fn next_to_answer(
        &mut self,
        are_held: bool,
        user_has_room: impl FnOnce() -> bool,
    ) -> Option<(Api, &mut R)> {
        let unsent = self.unsent_bytes;
        let limit = if are_held { self.most_in_flight } else { UNSENT_LIMIT };
        let Begun { kind, request, .. } = self.queue.front_mut()?;
        (unsent < ALLOWANCE || (unsent < limit && user_has_room())).then_some((kind.api(), request))
    }

    /// The oldest request's response is among the `unsent_bytes`.
    pub fn answered(&mut self, unsent_bytes: usize) {
        let Begun { kind, bytes, .. } = self.queue.pop_front().expect("a request was begun");
        self.queued_others -= usize::from(kind != Kind::Produce);
        self.queued_bytes -= bytes;
        self.unsent_bytes = unsent_bytes;
        if self.queue.is_empty() {
            assert_eq!((self.queued_bytes, self.queued_others), (0, 0));
            self.queue.shrink_to(8);
            // The next then takes the first place again, which is likelier to be in the cache.
            self.queue.clear();
        }
    }

    pub fn sent(&mut self, unsent_bytes: usize, is_flushed: bool) {
        (self.unsent_bytes, self.is_flushed) = (unsent_bytes, is_flushed);
    }

    /// No further request is begun.
    pub fn close_when_answered(&mut self) {
        self.ending = Some(Ending::Close);
    }

    /// `None` while it goes on here.
    pub fn ending(&self) -> Option<Ending> {
        self.ending.filter(|_| self.in_flight() == 0 && self.is_flushed)
    }

    pub fn is_all_sent(&self) -> bool {
        self.unsent_bytes == 0 && self.is_flushed
    }

    pub fn has_only_produces(&self) -> bool {
        self.queued_others == 0
    }

    pub fn has_unanswered_change(&self) -> bool {
        self.queue.iter().any(|it| it.kind.api().changes_something())
    }

    /// Whether it holds memory for as long as its client likes: half a frame, an unread response, or a
    /// fetch or a join that waits. Only a produce at the node is sure to end soon.
    pub fn waits_on_its_client(&self, has_half_a_frame: bool) -> bool {
        (has_half_a_frame && self.in_flight() == 0)
            || self.unsent_bytes > 0
            || self.queue.front().is_some_and(|it| it.kind != Kind::Produce)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn machine() -> ConnectionMachine<u32> {
        ConnectionMachine::new(1 << 20, None)
    }

    #[test]
    fn a_connection_stops_reading_at_its_limit_until_responses_have_left() {
        let mut it = machine();
        it.begin(Kind::Produce, 1 << 20, 1);
        assert!(!it.takes_more());
        it.answered(1 << 20);
        assert!(!it.takes_more());
        it.sent(0, true);
        assert!(it.takes_more());
    }

    #[test]
    fn no_request_is_begun_behind_a_produce_that_is_held() {
        let mut it = machine();
        it.hold(10);
        assert!(!it.takes_more());
        it.begin(Kind::Produce, 10, 1);
        assert!(it.takes_more());
    }

    #[test]
    fn the_next_response_waits_while_much_is_unsent() {
        let mut it = machine();
        (1..=2).for_each(|request| it.begin(Kind::InTurn(Api::Fetch), 10, request));
        it.answered(UNSENT_LIMIT);
        assert_eq!(it.next_to_answer(false, || true), None);
        assert!(it.next_to_answer(true, || true).is_some());
        it.sent(ALLOWANCE, false);
        assert_eq!(it.next_to_answer(false, || false), None);
        assert_eq!(it.next_to_answer(false, || true), Some((Api::Fetch, &mut 2)));
    }

    #[test]
    fn a_connection_moves_to_another_thread_only_once_every_response_is_flushed() {
        let mut it = machine();
        it.begin(Kind::InTurn(Api::Metadata), 10, 1);
        assert!(!it.stays_for(Api::Fetch, |role| role == Role::Producer));
        assert_eq!(it.ending(), None);
        it.answered(10);
        it.sent(0, false);
        assert_eq!(it.ending(), None);
        it.sent(0, true);
        assert_eq!(it.ending(), Some(Ending::Move));
    }
}
