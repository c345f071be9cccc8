//! Faults that part a broker's id from its disk, its machine or its process (I12).
//!
//! Each machine has a spare beside it, with a disk and a memory for marks of its own. A fault that
//! leaves a broker with a disk that has lost something takes its turn in `harm`.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::rc::Rc;
use std::time::Duration;

use tokio::task::spawn_local;
use tokio::time::timeout;
use weir_bucket::Faults;
use weir_jobs::publish_proof;
use weir_log::CleanStop;
use weir_node::{Event, Proofs};
use weir_types::BootId;

use super::Strike;
use crate::world::{Duplicate, Machine, Process, World, healthy};

const PUBLISH_WITHIN: Duration = Duration::from_secs(2);

impl Strike<'_> {
    /// The disk goes to the other machine, whose mark is missing, older or another disk's.
    pub fn change_machine(&self) {
        self.kill();
        self.machine.disk.swap_marks(&self.machine.spare);
    }

    /// The broker is started on its other disk, which is empty at first and later has its mark.
    pub fn change_disk(&self) {
        self.change_machine();
        self.machine.disk.swap_files(&self.machine.spare);
    }

    /// The old disk comes back just when the one that replaced it is one of two that hold a commit.
    pub fn ambush_with_the_old_disk(&self) {
        let strike = self.briefly();
        strike.change_disk();
        strike.later(1000..=1500, |strike| strike.ambush_with(|strike| strike.change_disk()));
    }

    /// Likewise a copy that was taken during a clean stop. The original may not have claimed the
    /// proof, for want of the bucket.
    pub fn ambush_with_a_stopped_copy(&self) {
        self.briefly().stop_cleanly(|strike| {
            let (world, copy) = (strike.world, strike.machine.disk.image());
            let has_bucket = world.dice.chance(0.5);
            if !has_bucket {
                world.bucket.store.set_faults(Faults { down: true, ..healthy() });
                world.after(Duration::from_secs(3), |world| world.bucket.heal());
            }
            strike.later(0..=1000, move |strike| {
                strike.ambush_with(move |strike| {
                    strike.machine.is_losing_power.set(true);
                    strike.kill();
                    strike.machine.disk.roll_back(&copy);
                    if !has_bucket {
                        strike.world.bucket.heal();
                    }
                });
            });
        });
    }

    /// A second process starts, on an empty disk or a copy. At first it is the one that all hear.
    pub fn duplicate(&self) {
        let (world, cluster, first) = (self.world, &self.cluster, &self.machine);
        if cluster.duplicate.borrow().is_some() {
            return;
        }
        let second = Machine::new(world, first.id);
        if world.dice.chance(0.3) {
            second.disk.roll_back(&first.disk.image());
        }
        cluster.duplicate.replace(Some(Duplicate {
            machine: second.clone(),
            side: RefCell::new(self.brokers().collect()),
            is_heard_by_all: world.dice.chance(0.2),
        }));
        second.start(world, cluster);
        world.counts.borrow_mut().duplicates += 1;
        self.change_sides(world.dice.within(1..=3));
    }

    fn change_sides(&self, times: u32) {
        self.later(0..=2500, move |strike| {
            let Strike { world, cluster, machine, .. } = &strike;
            if times == 0 {
                cluster.end_duplicate(world);
                return machine.start(world, cluster);
            }
            let others = strike.brokers().filter(|&other| other != machine.id);
            let side: BTreeSet<_> = others.filter(|_| world.dice.chance(0.5)).collect();
            world.note(format_args!("{side:?} hear the second process of {}", machine.id));
            if world.dice.chance(0.7) {
                let apart = Strike { lasts: world.dice.millis(500..=2500), ..strike.briefly() };
                let is_other = |broker| broker != machine.id;
                apart.cut(|a, b| {
                    is_other(a) && is_other(b) && side.contains(&a) != side.contains(&b)
                });
            }
            cluster.duplicate.borrow().as_ref().map(|duplicate| duplicate.side.replace(side));
            strike.change_sides(times - 1);
        });
    }

    /// As SIGTERM does, and mostly with a reboot. A backup may be taken meanwhile.
    pub fn reboot_cleanly(&self) {
        self.stop_cleanly(|strike| {
            strike.machine.backups.borrow_mut().push(strike.machine.disk.image())
        });
    }

    fn stop_cleanly(&self, while_stopped: impl FnOnce(&Strike) + 'static) {
        let Some(process) = self.machine.process() else { return };
        process.is_leaving.set(true);
        process.node_client.tell(Event::Leave);
        let (world, cluster) = (self.world.clone(), self.cluster.clone());
        let (machine, lasts) = (self.machine.clone(), self.lasts);
        spawn_local(async move {
            let stop = publish(&world, &machine, &process).await;
            world.rest(0..=300).await;
            if !machine.process().is_some_and(|now| Rc::ptr_eq(&now, &process)) {
                return;
            }
            let strike = Strike { world: &world, cluster, machine, lasts };
            strike.kill();
            let (machine, disk) = (&strike.machine, &strike.machine.disk);
            if let Some(stop) = stop
                && machine.open_log(&world).and_then(|(log, _)| log.close(stop)).is_ok()
            {
                world.note(format_args!("{} has stopped cleanly: {stop:?}", machine.id));
                world.counts.borrow_mut().clean_stops += 1;
            }
            if world.dice.chance(0.7) {
                disk.power_loss()
            } else {
                disk.restart()
            }
            while_stopped(&strike);
        });
    }

    /// The same machine, which is started again at once.
    fn briefly(&self) -> Self {
        let (cluster, machine) = (self.cluster.clone(), self.machine.clone());
        Self { world: self.world, cluster, machine, lasts: Duration::from_millis(10) }
    }

    /// Goes on with a fault that harms a disk, unless it has become another broker's turn.
    fn later(&self, millis: std::ops::RangeInclusive<u64>, then: impl FnOnce(Strike) + 'static) {
        let Self { cluster, machine, lasts, .. } = self.briefly();
        self.world.after(self.world.dice.millis(millis), move |world| {
            if cluster.is_victim(machine.id) {
                then(Strike { world, cluster, machine, lasts });
            }
        });
    }
}

pub async fn publish(world: &World, machine: &Machine, process: &Process) -> Option<CleanStop> {
    let proofs = Proofs::for_stop(&process.node_client.view(), process.id).ok()?;
    let boot_id = BootId(world.dice.number());
    let bucket = machine.bucket(world);
    timeout(PUBLISH_WITHIN, publish_proof(&*bucket, &proofs, boot_id)).await.ok()?.ok()
}
