//! The faults that take from a disk something that it had made durable.
//!
//! Invariant: these stay within what P1 promises. Only one broker at a time has a disk that has
//! lost something, and another's turn comes only when every log is whole again. Damage on several
//! disks at once is in `rot`.

use std::rc::Rc;
use std::time::Duration;

use super::Strike;
use crate::world::{Machine, Victim};

/// By then, what leaders say of a broker is about its present boot.
const REPORTS_ARE_FRESH_AFTER: Duration = Duration::from_millis(700);

impl Strike<'_> {
    pub fn harm_disk(self, is_rot: bool, harm: impl FnOnce(&Self)) {
        let is_fresh = |machine: &Rc<Machine>| {
            let since = machine.process().map(|process| process.running_since.get());
            let since = since.map(|since| since.max(machine.stalled_until.get()));
            since.is_some_and(|since| since.elapsed() > REPORTS_ARE_FRESH_AFTER)
        };
        let is_whole = self.cluster.is_whole() && self.cluster.machines.iter().all(is_fresh);
        let victim = match self.cluster.victim.get() {
            Some(victim) if victim.has_rot || !is_whole => victim,
            _ if is_whole => Victim { broker: self.machine.id, has_rot: false },
            _ => return,
        };
        self.cluster.victim.set(Some(Victim { has_rot: victim.has_rot || is_rot, ..victim }));
        self.world.note(format_args!("{} is the victim", victim.broker));
        self.world.counts.borrow_mut().disks_harmed += 1;
        self.world.victims.borrow_mut().insert(victim.broker);
        self.cluster.machine(victim.broker).has_lost_files.set(true);
        harm(&Self { machine: self.cluster.machine(victim.broker).clone(), ..self });
    }

    /// With a reboot, the mark is gone too.
    fn kill_and_perhaps_reboot(&self) {
        self.machine.is_losing_power.set(self.world.dice.chance(0.5));
        self.kill();
    }

    pub fn wipe(&self) {
        self.kill_and_perhaps_reboot();
        self.machine.disk.wipe();
    }

    pub fn roll_back(&self) {
        self.kill_and_perhaps_reboot();
        let backups = self.machine.backups.borrow();
        if !backups.is_empty() {
            self.machine.disk.roll_back(&backups[self.world.dice.within(0..backups.len())]);
        }
    }

    pub fn ambush(&self) {
        let backup = self.machine.disk.image();
        self.ambush_with(move |strike| {
            strike.kill_and_perhaps_reboot();
            strike.machine.disk.roll_back(&backup);
        });
    }

    /// One broker lags. Then another goes down, just as the victim is made to `forget`.
    pub fn ambush_with(&self, forget: impl FnOnce(&Strike) + 'static) {
        let (cluster, victim, dice) =
            (self.cluster.clone(), self.machine.clone(), &self.world.dice);
        let others = dice.shuffled(self.brokers().filter(|&broker| broker != victim.id));
        let (laggard, witness) = (others[0], cluster.machine(others[1]).clone());
        let lasts = dice.millis(200..=1200);
        let cut = Strike { cluster: cluster.clone(), machine: victim.clone(), lasts, ..*self };
        cut.cut(|from, to| from == laggard || to == laggard);
        self.world.after(lasts, move |world| {
            if cluster.is_victim(victim.id) {
                let strike =
                    |machine, lasts| Strike { world, cluster: cluster.clone(), machine, lasts };
                strike(witness, Duration::from_millis(1500)).kill();
                victim.has_lost_files.set(true);
                forget(&strike(victim, Duration::from_millis(10)));
            }
        });
    }

    pub fn flip_bits(&self) {
        let (disk, dice) = (&self.machine.disk, &self.world.dice);
        for (name, size) in dice.shuffled(disk.files()).into_iter().take(dice.within(1..=8)) {
            disk.flip_bit(&name, dice.within(0..=size));
        }
        if dice.chance(0.5) {
            self.kill_and_perhaps_reboot();
        }
    }

    pub fn spoil_sectors(&self) {
        let (disk, dice) = (&self.machine.disk, &self.world.dice);
        let segments = disk.files().into_iter().filter(|(name, _)| name.starts_with("segment"));
        for (name, size) in dice.shuffled(segments).into_iter().take(dice.within(1..=8)) {
            let at = dice.within(0..=size);
            (0..dice.within(1..=4)).for_each(|next| disk.spoil_sector(&name, at + next * 512));
        }
        if dice.chance(0.5) {
            self.kill_and_perhaps_reboot();
        }
    }

    pub fn lose_file(&self) {
        let (disk, dice) = (&self.machine.disk, &self.world.dice);
        if dice.chance(0.7) {
            self.kill_and_perhaps_reboot();
        }
        match dice.shuffled(disk.files()).pop() {
            Some((name, size)) if dice.chance(0.5) => {
                disk.truncate_file(&name, dice.within(0..=size))
            }
            Some((name, _)) => {
                disk.remove_file(&name);
                self.machine.has_a_deleted_file.set(true);
            }
            None => {}
        }
    }
}
