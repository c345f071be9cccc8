//! Where a desk's requests wait for their replies. A produce's reply is put together from the
//! results of the bundles that its batches went in.
//!
//! Invariant: a place is freed only when its reply has come, so a ticket is never in use twice.

use std::task::{Poll, Waker};

use slab::Slab;
use weir_node::{Refusal, Reply};

use super::bundles::{Origin, Results};

#[derive(Default)]
pub(super) struct Pending {
    places: Slab<Place>,
    /// The weight of the requests that the node still holds, though nobody waits for them.
    pub abandoned: usize,
}

enum Place {
    Request(Awaited),
    Bundle(Vec<Origin>),
}

#[derive(Default)]
struct Awaited {
    /// A produce's is here from the start, and is filled in as its bundles come back.
    reply: Option<Reply>,
    /// The parts that have yet to come: one for each batch of a produce, or else the whole reply.
    missing: usize,
    waker: Option<Waker>,
    weight: usize,
    is_abandoned: bool,
}

impl Pending {
    /// The key of the next place to be taken.
    pub fn vacant_key(&self) -> usize {
        self.places.vacant_key()
    }

    pub fn await_reply(&mut self, weight: usize) {
        self.places.insert(Place::Request(Awaited { missing: 1, weight, ..Awaited::default() }));
    }

    pub fn await_produce(&mut self, batches: usize) {
        let reply = Some(Reply::Produced(vec![Err(Refusal::FateUnknown); batches]));
        self.places.insert(Place::Request(Awaited {
            reply,
            missing: batches,
            ..Awaited::default()
        }));
    }

    pub fn await_bundle(&mut self, origins: Vec<Origin>) -> usize {
        self.places.insert(Place::Bundle(origins))
    }

    pub fn deliver(&mut self, key: usize, reply: Reply) {
        match (&mut self.places[key], reply) {
            (Place::Bundle(origins), Reply::Produced(results)) => {
                let origins = std::mem::take(origins);
                self.places.remove(key);
                self.unbundle(origins, results);
            }
            (_, reply) => self.add_part(key, |whole| *whole = Some(reply)),
        }
    }

    /// Frees the place once it is ready.
    pub fn poll(&mut self, key: usize, waker: &Waker) -> Poll<Reply> {
        let awaited = self.awaited(key);
        if awaited.missing > 0 {
            if !awaited.waker.as_ref().is_some_and(|known| known.will_wake(waker)) {
                awaited.waker = Some(waker.clone());
            }
            return Poll::Pending;
        }
        let reply = awaited.reply.take().expect("nothing is missing");
        self.places.remove(key);
        Poll::Ready(reply)
    }

    pub fn abandon(&mut self, key: usize) {
        let awaited = self.awaited(key);
        awaited.is_abandoned = true;
        if awaited.missing == 0 {
            self.places.remove(key);
        } else {
            self.abandoned += awaited.weight;
        }
    }

    fn unbundle(&mut self, origins: Vec<Origin>, results: Results) {
        assert_eq!(origins.len(), results.len(), "one result for each batch");
        for (origin, result) in origins.into_iter().zip(results) {
            self.add_part(origin.produce as usize, |reply| {
                let Some(Reply::Produced(results)) = reply else {
                    unreachable!("a batch's origin is a produce that still waits for it");
                };
                results[origin.batch as usize] = result;
            });
        }
    }

    fn add_part(&mut self, key: usize, add: impl FnOnce(&mut Option<Reply>)) {
        let awaited = self.awaited(key);
        add(&mut awaited.reply);
        awaited.missing -= 1;
        if awaited.missing > 0 {
            return;
        }
        if awaited.is_abandoned {
            self.abandoned -= awaited.weight;
            self.places.remove(key);
        } else if let Some(waker) = awaited.waker.take() {
            waker.wake();
        }
    }

    fn awaited(&mut self, key: usize) -> &mut Awaited {
        match &mut self.places[key] {
            Place::Request(awaited) => awaited,
            Place::Bundle(_) => unreachable!("a bundle is answered as the produce that it is"),
        }
    }
}
