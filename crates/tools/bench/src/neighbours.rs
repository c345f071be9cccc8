//! `weir bench neighbours`: what a heavy user costs a light one, and what the light one costs it.
//!
//! Each is a run of `weir bench` in a process of its own, under a client id of its own. Both are measured
//! alone, and then together. Their topics have partitions on every shard of a small cluster.

use std::io::{BufRead, BufReader, Read};
use std::process::{Child, Command, Stdio};
use std::time::Duration;

use anstream::{eprintln, println};
use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};

use crate::Args;
use crate::observe::{ClusterFile, Observer};
use crate::report::Phase;
use crate::tally::Percentiles;
use crate::workload::Workload;

const HEAVY_USERS: [&str; 5] = ["backfill", "flood", "tiny", "replays", "fan-out"];
/// The light user's run must lie within the heavy user's, which is therefore this much longer.
const LIGHTS_START: Duration = Duration::from_secs(4);

/// The part of a run's report that matters here.
#[derive(Clone, Copy, Serialize, Deserialize)]
struct Figures {
    acked_mb_per_s: f64,
    read_mb_per_s: f64,
    replay: Option<Replay>,
    ack_ms: Option<Percentiles>,
    end_to_end_ms: Option<Percentiles>,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
struct Replay {
    mb_per_s: f64,
}

#[derive(Serialize)]
struct Comparison {
    heavy_user: String,
    light_alone: Figures,
    light_beside: Figures,
    heavy_alone: Figures,
    heavy_beside: Figures,
}

pub fn run(args: &Args) -> Result<()> {
    let mut names = Vec::from_iter(args.files.iter().map(|it| it.to_string_lossy().into_owned()));
    if names.is_empty() {
        names.extend(HEAVY_USERS.map(String::from));
    }
    let is_known = |name: &String| HEAVY_USERS.contains(&name.as_str());
    ensure!(names.iter().all(is_known), "the heavy users are {}", HEAVY_USERS.join(", "));
    let duration = args.duration.unwrap_or(Workload::load("neighbours/light", &[])?.duration);
    let light = || Run::start(args, "light", duration)?.finish();
    let light_alone = light()?;
    for name in names {
        let heavy = || Run::start(args, &name, duration + LIGHTS_START);
        let heavy_alone = with_its_bucket(args, &name, || heavy()?.finish())?;
        let (light_beside, heavy_beside) = with_its_bucket(args, &name, || {
            let heavy = heavy()?;
            Ok((light()?, heavy.finish()?))
        })?;
        let it =
            Comparison { heavy_user: name, light_alone, light_beside, heavy_alone, heavy_beside };
        println!("{}", if args.json { serde_json::to_string(&it)? } else { it.in_words() });
    }
    Ok(())
}

/// For `flood`, the local bucket takes half of what is offered.
fn with_its_bucket<T>(args: &Args, name: &str, work: impl FnOnce() -> Result<T>) -> Result<T> {
    if name != "flood" {
        return work();
    }
    let workload = Workload::load("neighbours/flood", &args.set)?;
    let bytes = workload.producers.values().map(|it| it.records_per_s * f64::from(it.record_bytes));
    let limit = bytes.sum::<f64>() * args.scale / 2e6;
    let cluster = args.cluster.as_deref().map(ClusterFile::read).transpose()?.unwrap_or_default();
    let observer = Observer::new(cluster, &[], Vec::new(), args.bucket.clone())?;
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let set_limit = |limit| runtime.block_on(observer.limit_puts(limit));
    let before = set_limit(limit.into())?;
    let result = work();
    set_limit(before)?;
    result
}

/// It is killed if it is dropped.
struct Run {
    name: String,
    child: Child,
}

impl Run {
    /// Returns once its warm-up is over.
    fn start(args: &Args, name: &str, duration: Duration) -> Result<Self> {
        let mut command = Command::new(std::env::current_exe()?);
        command.args(["bench", &format!("neighbours/{name}"), "--client-id", name, "--json"]);
        command.arg(format!("--duration={}", duration.as_secs()));
        command.arg(format!("--drain={}ms", args.drain.as_millis()));
        command.args(args.bootstrap.iter().map(|it| format!("--bootstrap={it}")));
        command.args(args.cluster.iter().map(|it| format!("--cluster={}", it.display())));
        if name != "light" {
            command.arg(format!("--scale={}", args.scale));
            command.args(args.warmup.map(|it| format!("--warmup={}", it.as_secs())));
            command.args(args.set.iter().map(|it| format!("--set={it}")));
            command.args(args.no_read.then_some("--no-read"));
        }
        let child = command.stdout(Stdio::piped()).stderr(Stdio::piped()).spawn()?;
        let mut run = Self { name: name.to_owned(), child };
        let progress = BufReader::new(run.child.stderr.take().expect("it is piped"));
        let name = run.name.clone();
        let mut lines =
            progress.lines().map_while(Result::ok).inspect(move |it| eprintln!("{name:<9}{it}"));
        lines.find(|line| line.split_whitespace().nth(1) == Some(Phase::Run.name()));
        std::thread::spawn(move || lines.for_each(drop));
        Ok(run)
    }

    fn finish(mut self) -> Result<Figures> {
        let mut report = Vec::new();
        self.child.stdout.take().expect("it is piped").read_to_end(&mut report)?;
        ensure!(self.child.wait()?.success(), "the run of {} failed", self.name);
        serde_json::from_slice(&report).with_context(|| format!("reading {}'s report", self.name))
    }
}

impl Drop for Run {
    fn drop(&mut self) {
        // Either fails only if it has ended already.
        let _ = (self.child.kill(), self.child.wait());
    }
}

impl Comparison {
    fn in_words(&self) -> String {
        let p99 = |pick: fn(&Figures) -> Option<Percentiles>| {
            let [alone, beside] = [&self.light_alone, &self.light_beside]
                .map(|it| pick(it).map_or("?".into(), |ms| format!("{:.2}", ms.p99)));
            format!("{beside} ms ({alone} alone)")
        };
        let [alone, beside] = [&self.heavy_alone, &self.heavy_beside].map(Figures::mb_per_s);
        format!(
            "{:<9} light ack p99 {}, end to end {}; heavy {beside:.1} MB/s ({alone:.1} alone)",
            self.heavy_user,
            p99(|it| it.ack_ms),
            p99(|it| it.end_to_end_ms),
        )
    }
}

impl Figures {
    /// What it writes or what it reads, whichever is more.
    fn mb_per_s(&self) -> f64 {
        self.acked_mb_per_s.max(self.read_mb_per_s).max(self.replay.map_or(0.0, |it| it.mb_per_s))
    }
}
