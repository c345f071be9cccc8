//! A second process under one broker's id, and which of the two each message reaches.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::rc::Rc;

use tokio::time::Instant;
use weir_types::BrokerId;

use super::{Cluster, Machine, World};

/// A second process under one broker's id, on a disk of its own.
pub struct Duplicate {
    pub machine: Rc<Machine>,
    /// The brokers that take it for that broker. The others keep to the first process.
    pub side: RefCell<BTreeSet<BrokerId>>,
    /// Every broker hears both processes, which real sockets would not allow.
    pub is_heard_by_all: bool,
}

impl Cluster {
    /// The machine that a message reaches, if any.
    pub fn route(&self, from: &Rc<Machine>, to: BrokerId) -> Option<Rc<Machine>> {
        let first = self.machine(to).clone();
        let Some(duplicate) = &*self.duplicate.borrow() else { return Some(first) };
        let side = duplicate.side.borrow();
        if to == duplicate.machine.id {
            return Some(if side.contains(&from.id) { duplicate.machine.clone() } else { first });
        }
        let is_heard = from.id != duplicate.machine.id
            || duplicate.is_heard_by_all
            || side.contains(&to) == Rc::ptr_eq(from, &duplicate.machine);
        is_heard.then_some(first)
    }

    /// One of the two processes is stopped for good. The broker goes on with either disk.
    pub fn end_duplicate(&self, world: &World) {
        let Some(Duplicate { machine: second, .. }) = self.duplicate.take() else { return };
        second.is_scrapped.set(true);
        second.kill(world, self);
        let first = self.machine(second.id);
        if world.dice.chance(0.5) {
            world.note(format_args!("{} goes on with its second disk", first.id));
            first.kill(world, self);
            first.disk.swap_files(&second.disk);
            first.disk.swap_marks(&second.disk);
        }
        // What leaders say of this broker may still be about the other process.
        first.stalled_until.set(first.stalled_until.get().max(Instant::now()));
    }
}
