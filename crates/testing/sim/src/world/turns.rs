//! Gives a broker's machines their turns, as its threads would: in any order, and now and then late.
//!
//! A thread can lose its processor in the middle of a turn. So a machine that is *held up* has made
//! its decisions, and its outbox is carried out only later, after the others have gone on.

use std::collections::BTreeMap;
use std::sync::Arc;

use weir_node::{Address, AnyMachine, Event, Node, Outbox, ShardEvent, View};
use weir_types::{Moment, ShardId, Timestamp};

use super::World;
use super::node_client::NodeClient;
use crate::dice::Dice;

/// A broker whose threads wait this long limps, so like any other fault that ends with the storm.
const LONGEST_HOLD_UP_IN_A_STORM_MS: u64 = 300;
const LONGEST_HOLD_UP_MS: u64 = 3;

pub struct Turns {
    node: Running<Event>,
    shards: BTreeMap<ShardId, Running<ShardEvent>>,
    /// How likely each turn is to be held up.
    hold_ups: f64,
}

struct Running<E> {
    machine: AnyMachine<E>,
    wake: Moment,
    has_new_view: bool,
    /// It is carried out at `wake`.
    held_up: Option<Outbox>,
}

impl Turns {
    pub fn new(node: Node, dice: &Dice) -> Self {
        let hold_ups = dice.pick(&[0.0, 0.001, 0.01]);
        Self { node: Running::new(Box::new(node)), shards: BTreeMap::new(), hold_ups }
    }

    /// Draws one of the machines that have something to do, and gives it a turn. Returns `None` if
    /// there is none, and otherwise what is to be carried out now.
    pub fn next(
        &mut self,
        now: Moment,
        wall: Timestamp,
        client: &NodeClient,
        world: &World,
    ) -> Option<(Address, Outbox)> {
        let dice = &world.dice;
        let ready = client.with_mailboxes(|mail| {
            let node = self.node.is_ready(now, &mail.node).then_some(Address::Node);
            let shards = self.shards.iter().filter(|(id, it)| it.is_ready(now, &mail.shards[id]));
            Vec::from_iter(shards.map(|(&id, _)| Address::Shard(id)).chain(node))
        });
        let address = (!ready.is_empty()).then(|| dice.pick(&ready))?;
        let longest =
            if world.is_stormy.get() { LONGEST_HOLD_UP_IN_A_STORM_MS } else { LONGEST_HOLD_UP_MS };
        let hold_up = dice.chance(self.hold_ups).then(|| now + dice.millis_of_any_scale(longest));
        let mut outbox = match address {
            Address::Node => {
                let events = || client.with_mailboxes(|mail| std::mem::take(&mut mail.node));
                self.node.machine.set_wall(now, wall);
                self.node.turn(now, events, || client.view(), hold_up)
            }
            Address::Shard(id) => {
                let events = || client.with_mailboxes(|mail| mail.shards.insert(id, Vec::new()));
                let shard = self.shards.get_mut(&id).expect("it is ready");
                shard.turn(now, || events().expect("it has a mailbox"), || client.view(), hold_up)
            }
        };
        for (id, shard) in outbox.new_shards.drain(..) {
            client.with_mailboxes(|mail| _ = mail.shards.entry(id).or_default());
            self.shards.insert(id, Running::new(shard));
        }
        if outbox.view.is_some() {
            self.shards.values_mut().for_each(|shard| shard.has_new_view = true);
        }
        Some((address, outbox))
    }

    pub fn next_wake(&self) -> Moment {
        self.shards.values().map(|shard| shard.wake).fold(self.node.wake, Ord::min)
    }
}

impl<E> Running<E> {
    fn new(machine: AnyMachine<E>) -> Self {
        Self { machine, wake: Moment::START, has_new_view: false, held_up: None }
    }

    fn is_ready(&self, now: Moment, events: &[E]) -> bool {
        self.wake <= now || (self.held_up.is_none() && (self.has_new_view || !events.is_empty()))
    }

    fn turn(
        &mut self,
        now: Moment,
        events: impl FnOnce() -> Vec<E>,
        view: impl FnOnce() -> Arc<View>,
        hold_up_until: Option<Moment>,
    ) -> Outbox {
        if let Some(outbox) = self.held_up.take() {
            self.wake = now;
            return outbox;
        }
        if std::mem::take(&mut self.has_new_view) {
            self.machine.see(view());
        }
        events().into_iter().for_each(|event| self.machine.handle(now, event));
        let outbox = std::mem::take(self.machine.poll(now));
        self.wake = hold_up_until.unwrap_or_else(|| self.machine.next_wake(now));
        if hold_up_until.is_some() {
            self.held_up = Some(outbox);
            return Outbox::default();
        }
        outbox
    }
}
