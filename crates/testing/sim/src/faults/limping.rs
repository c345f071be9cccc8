//! Faults that make a machine slow.

use std::rc::Rc;
use std::time::Duration;

use tokio::time::Instant;

use super::Strike;
use crate::plan::Limp;
use crate::world::{Limping, Machine, World};

impl Strike<'_> {
    pub fn limp(self, limp: Limp) {
        self.world.note(format_args!("{} limps: {limp:?}", self.machine.id));
        let now = Instant::now();
        self.machine.limping.set(Some(Limping {
            limp,
            until: now + self.lasts,
            link_is_free_at: now,
        }));
        if limp == Limp::Stops {
            self.stutter(80, 20);
        }
    }

    pub fn stutter(self, stops_ms: u64, runs_ms: u64) {
        let rhythm = [stops_ms, runs_ms].map(Duration::from_millis);
        stutter_until(self.world, self.machine, rhythm, Instant::now() + self.lasts);
    }
}

fn stutter_until(world: &Rc<World>, machine: Rc<Machine>, rhythm: [Duration; 2], end: Instant) {
    let Some(process) = machine.process().filter(|_| Instant::now() < end) else { return };
    let [stops, runs] = rhythm;
    process.pause();
    world.after(stops, move |world| {
        process.resume();
        world.after(runs, move |world| stutter_until(world, machine, rhythm, end));
    });
}
