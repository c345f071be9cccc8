//! Crashes that are aimed at rare writes, which crashes at random times hardly ever hit.

use std::cell::Cell;
use std::rc::Rc;

use tokio::time::sleep;
use weir_log::{Change, EntryKind};
use weir_types::LogId;

use super::{Cluster, Machine, World};
use crate::dice::Dice;
use crate::plan::Act;

const KINDS: u16 = 13;
/// Votes and truncations, which would otherwise take most of the shots.
const COMMON_KINDS: u16 = 2;

/// The kinds of change that it waits for, as bits.
#[derive(Default)]
pub struct Sniper(Cell<u16>);

impl Sniper {
    pub fn aim(&self, dice: &Dice) {
        let kinds =
            (0..KINDS).filter(|&kind| dice.chance(if kind < COMMON_KINDS { 0.1 } else { 0.35 }));
        self.0.set(kinds.fold(self.0.get(), |bits, kind| bits | 1 << kind));
    }

    pub fn stand_down(&self) {
        self.0.set(0);
    }
}

/// May hold a write up, and kill its broker before it or in it. Returns whether that dies after it.
pub async fn before_write(
    world: &Rc<World>,
    cluster: &Rc<Cluster>,
    machine: &Rc<Machine>,
    changes: &[(LogId, Change)],
) -> bool {
    let (dice, aimed, calms) = (&world.dice, &world.sniper.0, world.calms());
    let hit = changes.iter().fold(0, |bits, (_, it)| bits | bit_of(it)) & aimed.get();
    let is_spared = || world.spared.borrow().contains(&machine.id) || calms != world.calms();
    if hit == 0 || is_spared() || !dice.chance(0.6) {
        return false;
    }
    aimed.set(aimed.get() & !hit);
    world.note(format_args!("SNIPED {} at {hit:b}", machine.id));
    sleep(dice.millis_of_any_scale(1000)).await;
    match dice.within(0..5) {
        _ if is_spared() => {}
        0 | 1 => kill(world, cluster, machine).await,
        2 => machine.disk.crash_after(dice.within(0..2)),
        3 => return true,
        _ => {}
    }
    false
}

/// Now and then the others go down with it. It never returns.
pub async fn kill(world: &Rc<World>, cluster: &Rc<Cluster>, machine: &Rc<Machine>) {
    let dice = &world.dice;
    // A broker that has lost power waits for every voter, and so for one that is ill for good.
    let may_lose_power = !world.plan.acts.iter().any(|it| matches!(it, Act::EndureInAStorm(_)));
    let is_everywhere = may_lose_power && dice.chance(0.2) && world.spared.borrow().is_empty();
    for other in cluster.machines.iter().filter(|it| is_everywhere && it.id != machine.id) {
        other.is_losing_power.set(dice.chance(0.7));
        other.kill_for(world, cluster, dice.millis_of_any_scale(1500));
    }
    machine.is_losing_power.set(may_lose_power && dice.chance(0.4));
    machine.kill_for(world, cluster, dice.millis_of_any_scale(1500));
    std::future::pending().await
}

fn bit_of(change: &Change) -> u16 {
    use Change::*;
    1 << match change {
        Vote(_) => 0,
        Truncate(_) => 1,
        Append(entries) if entries.iter().any(|it| it.kind == EntryKind::Membership) => 2,
        Repair(_) => 3,
        Discard(_) | Doubt => 4,
        CheckpointPart { .. } => 5,
        Reset(_) => 6,
        Prove => 7,
        Dismiss(_) => 8,
        Register(..) => 9,
        Identify(_) => 10,
        Upgrade(_) => 11,
        Remove => 12,
        _ => KINDS,
    }
}
