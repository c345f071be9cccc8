//! A fault that waits for its moment.

use std::rc::Rc;

use super::{Cluster, Machine, World};

/// Waits for the next broker that has finished an upload, and has yet to record it.
#[derive(Clone, Copy)]
pub enum Trap {
    Pause,
    Kill,
    /// It pauses the broker until a script wakes it.
    Hold,
}

impl Cluster {
    pub fn spring_trap(self: &Rc<Self>, world: &Rc<World>, machine: &Rc<Machine>) {
        let Some(trap) = self.trap.take() else { return };
        world.counts.borrow_mut().uploads_interrupted += 1;
        // Long enough for a successor to seal the same range.
        let lasts = world.dice.millis(1000..=3000);
        match trap {
            Trap::Pause => machine.pause_for(world, lasts),
            Trap::Kill => machine.kill_for(world, self, lasts),
            Trap::Hold => machine.process().iter().for_each(|process| process.pause()),
        }
    }
}
