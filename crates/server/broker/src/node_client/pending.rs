//! Where a node client's requests wait for their replies. A produce's reply is put together from the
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

#[cfg(test)]
mod tests {
    use weir_node::Appended;
    use weir_types::Offset;

    use super::*;

    fn produce(pending: &mut Pending, batches: usize) -> u32 {
        let key = pending.vacant_key();
        pending.await_produce(batches);
        key as u32
    }

    fn appended(bases: &[u64]) -> Reply {
        let at = |&base| Ok(Appended { base: Offset(base), start: Offset(0) });
        Reply::Produced(bases.iter().map(at).collect())
    }

    fn bases(pending: &mut Pending, produce: u32) -> Option<Vec<u64>> {
        let Poll::Ready(reply) = pending.poll(produce as usize, Waker::noop()) else { return None };
        let Reply::Produced(results) = reply else { panic!("{reply:?}") };
        Some(results.into_iter().map(|result| result.unwrap().base.0).collect())
    }

    #[test]
    fn each_batch_gets_its_own_result_whichever_bundle_is_answered_first() {
        let mut pending = Pending::default();
        let (wide, narrow) = (produce(&mut pending, 3), produce(&mut pending, 1));
        let of = |produce, batch| Origin { produce, batch };
        let first = pending.await_bundle(vec![of(wide, 0), of(wide, 2)]);
        let second = pending.await_bundle(vec![of(wide, 1), of(narrow, 0)]);

        pending.deliver(second, appended(&[11, 20]));
        assert_eq!(bases(&mut pending, wide), None);
        assert_eq!(bases(&mut pending, narrow), Some(vec![20]));
        pending.deliver(first, appended(&[10, 12]));
        assert_eq!(bases(&mut pending, wide), Some(vec![10, 11, 12]));
        assert!(pending.places.is_empty());
    }

    #[test]
    fn a_late_result_does_not_reach_the_produce_that_came_after_an_abandoned_one() {
        let mut pending = Pending::default();
        let abandoned = produce(&mut pending, 1);
        let bundle = pending.await_bundle(vec![Origin { produce: abandoned, batch: 0 }]);
        pending.abandon(abandoned as usize);
        let next = produce(&mut pending, 1);

        pending.deliver(bundle, appended(&[7]));
        assert_eq!(bases(&mut pending, next), None);
        assert_eq!(pending.places.len(), 1);
    }
}
