//! Tells what a script of commands does to three real brokers. The scripts are in `tests/transcripts/`.
//!
//! The commands of one block follow each other within moments. Then the cluster comes to rest, and
//! the narrator says what has changed.
//!
//! Invariant: a transcript holds nothing that depends on the seed. So it names no time, term or
//! entry, and a change to the core rewrites it only if it changes what happens.

mod client;
mod command;
mod narrator;
mod stage;

use std::error::Error;
use std::rc::Rc;
use std::time::Duration;

use goldenscript::{Block, Context, Runner};
use weir_node::{ExpiryRules, PlanRules, SealRules, ShardMemory};

use self::command::Command;
use self::stage::Stage;
use crate::plan::Plan;
use crate::run::Simulation;

/// Runs one script, for `goldenscript`.
pub struct Transcriber {
    simulation: Simulation,
    stage: Rc<Stage>,
}

impl Transcriber {
    pub fn new(seed: u64) -> Self {
        let (simulation, world) = Simulation::new(plan(seed), false);
        Self { simulation, stage: Rc::new(Stage::new(world)) }
    }
}

impl Runner for Transcriber {
    type Command = Command;

    fn run(&mut self, command: &Command, _: &Context) -> Result<String, Box<dyn Error>> {
        self.simulation.play(self.stage.clone().perform(command.clone()))?;
        Ok(String::new())
    }

    fn end_block(&mut self, _: &Block) -> Result<String, Box<dyn Error>> {
        Ok(self.simulation.play(self.stage.clone().tell_the_rest())?)
    }
}

/// The seed is left with what a story must not depend on.
fn plan(seed: u64) -> Plan {
    let drawn = Plan::of(seed);
    Plan {
        brokers: 3,
        log_capacity: 4 << 20,
        disk_percent: 200,
        memory: ShardMemory(1 << 30),
        scrub_rate: 0,
        seal: SealRules { size: 64 << 10, interval: Duration::from_secs(1) },
        planner: PlanRules::default(),
        group_expiry: ExpiryRules::default(),
        fanout: 64,
        max_producers: None,
        forgets_producers: false,
        // A machine limps only beside quicker ones.
        longest_fsync_ms: drawn.longest_fsync_ms.min(4),
        ..drawn
    }
}
