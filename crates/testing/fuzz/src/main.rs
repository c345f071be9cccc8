//! Long runs: `cargo run -p weir-fuzz -- TARGET INPUTS [FIRST_ROUND]`.
//!
//! Not with `--release`, which checks no overflow and cannot catch a panic.

use std::process::ExitCode;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use weir_fuzz::{ROUND_UNDER_WAY, TARGETS, fuzz};

fn main() -> ExitCode {
    let words: Vec<String> = std::env::args().collect();
    let number = |at: usize| words.get(at)?.parse().ok();
    let target = TARGETS.iter().find(|(name, _)| words.get(1).is_some_and(|word| word == name));
    let (Some((name, start)), Some(inputs)) = (target, number(2)) else {
        let names = TARGETS.map(|(name, _)| name).join("|");
        eprintln!("usage: weir-fuzz {names} INPUTS [FIRST_ROUND]");
        return ExitCode::FAILURE;
    };
    std::thread::spawn(watch_for_a_hang);
    let tally = fuzz(*start, number(3).unwrap_or(0), inputs);
    println!("{name}: {tally:?}");
    if tally.failures.is_empty() { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}

/// A round takes well under a second.
fn watch_for_a_hang() {
    loop {
        let round = ROUND_UNDER_WAY.load(Relaxed);
        std::thread::sleep(Duration::from_secs(60));
        if round == ROUND_UNDER_WAY.load(Relaxed) {
            eprintln!("round {round} hangs");
            std::process::exit(1);
        }
    }
}
