//! Lets tasks wait for a router's replies. A broker's client threads and the simulator both use it.
//!
//! A reply waits in a slot of its thread's, so no request needs a channel of its own.
//!
//! Invariant: a slot is free again once its reply has come, and has been taken or given up.

use std::task::{Context, Poll, Waker};

use slab::Slab;

use super::{RequestKey, Router};
use crate::Reply;

/// `T` is what the driver notes of each request.
pub struct Requests<T = ()> {
    /// It knows each request by its place in `slots`.
    pub router: Router<(usize, T)>,
    slots: Slab<Slot>,
}

enum Slot {
    Asked(Option<Waker>),
    Replied(Reply),
    Abandoned,
}

/// The right to one reply. Whoever does not wait for that must [give it up](Requests::give_up).
pub struct Claim {
    /// `None` if the request stands though nobody waits for it.
    key: Option<RequestKey>,
    /// In `slots`, until the reply has been taken.
    place: Option<usize>,
}

impl Claim {
    pub fn never_withdraw(&mut self) {
        self.key = None;
    }

    pub fn is_open(&self) -> bool {
        self.place.is_some()
    }
}

impl<T> Requests<T> {
    pub fn new(router: Router<(usize, T)>) -> Self {
        Self { router, slots: Slab::new() }
    }

    /// `route` gives the router a request, with its second argument for the requester.
    pub fn ask(
        &mut self,
        note: T,
        route: impl FnOnce(&mut Router<(usize, T)>, (usize, T)) -> RequestKey,
    ) -> Claim {
        let place = self.slots.insert(Slot::Asked(None));
        Claim { key: Some(route(&mut self.router, (place, note))), place: Some(place) }
    }

    /// Call this after anything that may have given the router a reply.
    pub fn hand_out_replies(&mut self) {
        for ((place, _), reply) in self.router.take_replies() {
            match std::mem::replace(&mut self.slots[place], Slot::Replied(reply)) {
                Slot::Asked(waker) => waker.into_iter().for_each(Waker::wake),
                Slot::Abandoned => drop(self.slots.remove(place)),
                Slot::Replied(_) => unreachable!("a request gets one reply"),
            }
        }
    }

    pub fn poll(&mut self, claim: &mut Claim, context: &mut Context) -> Poll<Reply> {
        let place = claim.place.expect("it is not polled once it is ready");
        if let Slot::Asked(waker) = &mut self.slots[place] {
            waker.get_or_insert_with(|| context.waker().clone()).clone_from(context.waker());
            return Poll::Pending;
        }
        let Slot::Replied(reply) = self.slots.remove(place) else { unreachable!("it is claimed") };
        claim.place = None;
        Poll::Ready(reply)
    }

    /// Withdraws what it can of the request.
    pub fn give_up(&mut self, claim: &mut Claim) {
        let Some(place) = claim.place.take() else { return };
        match std::mem::replace(&mut self.slots[place], Slot::Abandoned) {
            Slot::Asked(_) => claim.key.into_iter().for_each(|key| self.router.abandon(key)),
            _ => drop(self.slots.remove(place)),
        }
    }

    /// For a driver that has ended, and has no reply for them.
    pub fn wake_those_who_wait(&self) {
        for &(place, _) in self.router.requesters() {
            if let Slot::Asked(Some(waker)) = &self.slots[place] {
                waker.wake_by_ref();
            }
        }
    }
}
