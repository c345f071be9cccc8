//! Faults of the network between the brokers.

use tokio::time::Instant;
use weir_node::Event;
use weir_types::{BrokerId, LogId};

use super::Strike;
use crate::plan::LONGEST_FAULT;
use crate::world::{Cut, Weather};

impl Strike<'_> {
    pub fn brokers(&self) -> impl Iterator<Item = BrokerId> {
        self.cluster.machines.iter().map(|machine| machine.id)
    }

    /// Cuts `side` off from the rest, in one direction or both.
    pub(super) fn split(&self, side: &[BrokerId]) {
        let (is_mute, is_deaf) =
            self.world.dice.pick(&[(true, true), (true, true), (true, false), (false, true)]);
        self.cut(|from, to| match (side.contains(&from), side.contains(&to)) {
            (true, false) => is_mute,
            (false, true) => is_deaf,
            _ => false,
        });
    }

    pub fn cut(&self, is_cut: impl Fn(BrokerId, BrokerId) -> bool) {
        let until = Instant::now() + self.lasts;
        let cut = Cut { until, holds_messages: self.world.dice.chance(0.3) };
        let links = self.brokers().flat_map(|from| self.brokers().map(move |to| (from, to)));
        for (from, to) in links.filter(|&(from, to)| from != to && is_cut(from, to)) {
            self.world.note(format_args!("{from} is cut from {to}"));
            self.cluster.network.cuts.borrow_mut().insert((from, to), cut);
        }
    }

    /// Nothing is delivered when it ends: no socket keeps messages for so long.
    pub fn sever(&self, is_cut: impl Fn(BrokerId, BrokerId) -> bool) {
        self.cut(is_cut);
        let mut cuts = self.cluster.network.cuts.borrow_mut();
        cuts.values_mut().for_each(|cut| cut.holds_messages = false);
    }

    pub(super) fn deafen_learners(self) {
        let Some(catalog) = self.cluster.catalog() else { return };
        let leader = self.cluster.report(LogId::Catalog).and_then(|report| report.leader);
        let strike = Self { lasts: LONGEST_FAULT, ..self };
        strike.cut(|from, to| Some(from) == leader && !catalog.voters().contains(&to));
    }

    pub(super) fn bad_weather(self) {
        let dice = &self.world.dice;
        let rate = || dice.pick(&[0.0, 0.02, 0.1, 0.4]);
        let longest_delay_ms = dice.pick(&[20, 300, 3000]);
        let weather = Weather { loss: rate(), repeat: rate(), delay: rate(), longest_delay_ms };
        self.cluster.network.weather.set(weather);
        self.world
            .after(self.lasts * 2, move |_| self.cluster.network.weather.set(Weather::default()));
    }

    pub(super) fn reset_sockets(self) {
        let peers = self.cluster.processes().filter(|peer| peer.id != self.machine.id);
        for peer in peers.filter(|_| self.world.dice.chance(0.7)) {
            peer.node_client.tell(Event::PeerClosed(self.machine.id));
            peer.node_client.tell(Event::PeerUp(self.machine.id));
        }
    }
}
