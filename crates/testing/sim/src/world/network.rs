//! The network between one cluster's brokers.
//!
//! It is as dumb as the node allows: it drops, delays, repeats and reorders, and will hand a
//! message to a later boot of its receiver.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use bytes::Bytes;
use tokio::time::Instant;
use weir_node::PeerMessage;
use weir_types::{BrokerId, crc32c};

use super::{Machine, World};

#[derive(Default)]
pub struct Network {
    pub weather: Cell<Weather>,
    /// By sender and receiver.
    pub cuts: RefCell<BTreeMap<(BrokerId, BrokerId), Cut>>,
    /// The proposals that this broker forwards now arrive only then. All else passes.
    pub held_proposals: Cell<Option<(BrokerId, Instant)>>,
    /// These get nothing of the catalog's log. All else passes.
    pub deaf_to_the_catalog: RefCell<BTreeSet<BrokerId>>,
    sent: Cell<u64>,
}

/// The chances for each message.
#[derive(Clone, Copy, Debug, Default)]
pub struct Weather {
    pub loss: f64,
    pub repeat: f64,
    pub delay: f64,
    pub longest_delay_ms: u64,
}

#[derive(Clone, Copy, Debug)]
pub struct Cut {
    pub until: Instant,
    /// As TCP does, it delivers everything once the cut is over.
    pub holds_messages: bool,
}

/// The messages on their way to one machine, by when they arrive.
#[derive(Default)]
pub struct Inbound(BTreeMap<(Instant, u64), (BrokerId, Bytes)>);

impl Network {
    pub fn send(&self, world: &World, sender: &Machine, to: &Machine, message: PeerMessage) {
        let (from, lane) = (sender.id, message.lane());
        world.note(format_args!("{from} > {} {message:?}", to.id));
        if message.is_of_the_catalog() && self.deaf_to_the_catalog.borrow().contains(&to.id) {
            return;
        }
        let held = self.held_proposals.get().filter(|it| it.0 == from && message.is_proposal());
        let mut parts = Vec::new();
        message.encode(&mut parts);
        let bytes = Bytes::from(parts.concat());
        world.witness((from, to.id, crc32c(&bytes)));

        let (now, weather, dice) = (Instant::now(), self.weather.get(), &world.dice);
        let leaves = match self.cuts.borrow().get(&(from, to.id)).filter(|cut| cut.until > now) {
            Some(cut) if cut.holds_messages => cut.until,
            Some(_) => return,
            None => held.map_or(now, |(_, until)| until),
        };
        let Some(limp) = sender.delay_to(world, to, lane, bytes.len()) else { return };
        let copies =
            if dice.chance(weather.loss) { 0 } else { 1 + u8::from(dice.chance(weather.repeat)) };
        for copy in 0..copies {
            let delay = match copy > 0 || dice.chance(weather.delay) {
                true => dice.millis_of_any_scale(weather.longest_delay_ms),
                false => Duration::ZERO,
            };
            self.sent.update(|sent| sent + 1);
            let place = (leaves + world.plan.network_latency + limp + delay, self.sent.get());
            to.inbound.borrow_mut().0.insert(place, (from, bytes.clone()));
        }
        to.process().inspect(|process| process.node_client.work.notify_one());
    }
}

impl Inbound {
    pub fn next_arrival(&self) -> Option<Instant> {
        self.0.keys().next().map(|&(arrival, _)| arrival)
    }

    pub fn take_arrived(&mut self, now: Instant) -> Option<(BrokerId, PeerMessage)> {
        let (from, bytes) = self.0.first_entry().filter(|first| first.key().0 <= now)?.remove();
        Some((from, PeerMessage::decode(bytes).expect("a message decodes as it was encoded")))
    }

    /// Nobody was listening.
    pub fn drop_arrived(&mut self, now: Instant) {
        self.0.retain(|&(arrival, _), _| arrival >= now);
    }
}
