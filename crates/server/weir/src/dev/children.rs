//! The processes that `weir dev` has started.

use std::fs::OpenOptions;
use std::path::{Path, PathBuf};
use std::process::Stdio;
use std::time::Duration;

use anyhow::{Context, Result, bail};
use rustix::process::{Pid, Signal, kill_process};
use tokio::time::{Instant, timeout_at};

const STOP_WITHIN: Duration = Duration::from_secs(3);

#[derive(Default)]
pub struct Children(Vec<Child>);

struct Child {
    name: String,
    log: PathBuf,
    process: tokio::process::Child,
}

impl Children {
    /// Returns its pid.
    pub fn start(&mut self, name: &str, command: &[String], log: &Path) -> Result<u32> {
        let output = OpenOptions::new().create(true).append(true).open(log)?;
        let mut process = tokio::process::Command::new(&command[0]);
        process.args(&command[1..]).stdin(Stdio::null()).stdout(output.try_clone()?).stderr(output);
        let process = process.spawn().with_context(|| format!("cannot start {name}"))?;
        let pid = process.id().expect("nobody has waited for it yet");
        self.0.push(Child { name: name.into(), log: log.into(), process });
        Ok(pid)
    }

    /// Fails once for each child that has ended.
    pub fn expect_alive(&mut self) -> Result<()> {
        for place in 0..self.0.len() {
            if let Some(how) = self.0[place].process.try_wait()? {
                let Child { name, log, .. } = self.0.remove(place);
                let said = std::fs::read_to_string(&log).unwrap_or_default();
                let last = said.lines().last().unwrap_or_default();
                bail!("{name} has ended ({how}). The last line of {}:\n  {last}", log.display());
            }
        }
        Ok(())
    }

    /// The first, which is the bucket, goes last: the brokers leave their proofs of a clean stop there.
    pub async fn stop(mut self) {
        Self(self.0.split_off(self.0.len().min(1))).stop_at_once().await;
        self.stop_at_once().await;
    }

    async fn stop_at_once(self) {
        for pid in self.0.iter().filter_map(|child| Pid::from_raw(child.process.id()? as i32)) {
            // It may have ended by itself just now.
            let _ = kill_process(pid, Signal::TERM);
        }
        let deadline = Instant::now() + STOP_WITHIN;
        for Child { mut process, .. } in self.0 {
            if timeout_at(deadline, process.wait()).await.is_err() {
                let _ = process.kill().await;
            }
        }
    }
}
