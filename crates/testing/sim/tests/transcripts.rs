//! Runs each script in `transcripts/`, and compares what happens with what the script says.
//!
//! `UPDATE_GOLDENFILES=1` writes what happens into the scripts instead, for you to review.

use std::fs;
use std::path::Path;

use libtest_mimic::{Arguments, Failed, Trial};
use weir_sim::Transcriber;

/// Each draws other delays, clocks and orders of turns, and all must give the same transcript.
/// `WEIR_TELLINGS=200` tries more.
const TELLINGS: u64 = 4;

fn main() {
    let scripts = fs::read_dir("tests/transcripts").unwrap().map(|entry| entry.unwrap().path());
    let trials =
        scripts.filter(|path| path.extension().is_some_and(|it| it == "txt")).map(|path| {
            let name = path.file_stem().unwrap().to_string_lossy().into_owned();
            Trial::test(name, move || tell(&path))
        });
    libtest_mimic::run(&Arguments::from_args(), trials.collect()).exit();
}

fn tell(path: &Path) -> Result<(), Failed> {
    goldenscript::run(&mut Transcriber::new(0), path)?;
    let script = fs::read_to_string(path)?;
    let tellings = std::env::var("WEIR_TELLINGS").map_or(Ok(TELLINGS), |it| it.parse())?;
    for seed in 1..tellings {
        let told = goldenscript::generate(&mut Transcriber::new(seed), &script)
            .map_err(|error| format!("seed {seed}: {error}"))?;
        if told != script {
            let same = script.lines().zip(told.lines()).take_while(|(a, b)| a == b).count();
            let rest = Vec::from_iter(told.lines().skip(same).take(8)).join("\n");
            return Err(format!("with seed {seed}, line {} goes on:\n{rest}", same + 1).into());
        }
    }
    Ok(())
}
