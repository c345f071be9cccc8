//! `weir verify`: audits a bucket, and prints what it holds and what is wrong with it.

use std::fs::File;
use std::io::ErrorKind;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};

use anstream::println;
use anyhow::{Context, Result, ensure};
use bytesize::ByteSize;
use serde::{Deserialize, Serialize};
use tokio::task::JoinSet;
use weir_archive::{Plan, Report, Round, Stage, Strays, Verification};
use weir_bucket::{Counts, S3Bucket, Scope};
use weir_local_s3::LocalS3;

use crate::config::ConfigArgs;
use crate::dev::Layout;
use crate::progress::Progress;
use crate::table::{counted, print_json};
use crate::time;

pub const EXAMPLES: &str = "\
Examples:
  weir verify --config broker.toml --index-only
  weir verify --config broker.toml --sample 0.01% --topic scans --since 7d
  weir verify --config broker.toml --progress-file verify.json     (every byte)";

const LOOK_EVERY: Duration = Duration::from_millis(250);
const SAVE_EVERY: Duration = Duration::from_secs(10);

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    config: ConfigArgs,
    /// Without --config or --set: the folder of a `weir dev`, running or not
    #[arg(long, default_value = ".weir")]
    dir: PathBuf,
    #[command(flatten)]
    wanted: Wanted,
    /// Requests at once. Each download may take 32 MiB of memory
    #[arg(long, default_value_t = 64, value_parser = clap::value_parser!(u16).range(1..))]
    parallel: u16,
    /// Keep the progress here, and go on from there. It is removed once all is found sound
    #[arg(long, value_name = "FILE")]
    progress_file: Option<PathBuf>,
    #[arg(long)]
    json: bool,
    /// Where the flags say that it is.
    #[arg(skip)]
    bucket: String,
}

/// As it was written, since `--since 7d` means another time tomorrow.
#[derive(Clone, PartialEq, clap::Args, Serialize, Deserialize)]
struct Wanted {
    /// Read the index, and see that each object is listed with its size. Read no record
    #[arg(long)]
    index_only: bool,
    /// Likewise, but read this share of the objects, which are drawn at random
    #[arg(long, value_name = "PERCENT%", conflicts_with = "index_only", value_parser = percent)]
    sample: Option<f64>,
    /// Only these topics
    #[arg(long, value_delimiter = ',')]
    topic: Vec<String>,
    /// Only records from this time on, such as 2027-01-31T08:00:00Z, or 7d for so long ago
    #[arg(long, value_name = "TIME")]
    since: Option<String>,
    /// Only records up to this time
    #[arg(long, value_name = "TIME")]
    until: Option<String>,
}

#[derive(Serialize, Deserialize)]
struct ProgressFile {
    /// A copy of a bucket has the same cluster and keys, and may lack any object.
    bucket: String,
    wanted: Wanted,
    plan: Plan,
}

pub fn run(mut args: Args) -> Result<()> {
    let mut config = args.config.settings()?.bucket;
    let _serving: Option<LocalS3>;
    (args.bucket, _serving) = match config.name.is_empty() {
        true => (args.dir.display().to_string(), Layout::reach_bucket(&args.dir, &mut config)?),
        false => (config.place(), None),
    };
    let runtime = tokio::runtime::Runtime::new()?;
    let report = runtime.block_on(async { verify(&args, S3Bucket::new(&config)?.into()).await })?;
    if args.json {
        print_json(&report)?;
    } else {
        print(&report);
    }
    ensure!(report.is_sound(), "the check did not pass; the report says why");
    Ok(args.progress_file.map_or(Ok(()), std::fs::remove_file)?)
}

async fn verify(args: &Args, bucket: Arc<S3Bucket>) -> Result<Report> {
    let verification = Verification::new(args.plan()?, args.parallel.into());
    let work = |round: Arc<Round>| {
        let worker = |_| {
            let (round, bucket) = (round.clone(), bucket.clone());
            async move { round.work(&*bucket).await }
        };
        let workers = JoinSet::from_iter((0..args.parallel).map(worker));
        async { drop(workers.join_all().await) }
    };
    let told_to_stop = weir_process::told_to_stop()?;
    let report = tokio::select! {
        report = verification.run(&*bucket, work) => Some(report),
        failure = args.watch(&verification) => return failure,
        () = told_to_stop => None,
    };
    args.save(&verification)?;
    report.context("interrupted; with --progress-file, the same command goes on from here")
}

impl Args {
    fn plan(&self) -> Result<Plan> {
        if let Some(file) = &self.progress_file
            && let Some(saved) = ProgressFile::read(file)?
        {
            let advice = format!("{} is of a check with other flags; remove it", file.display());
            ensure!(saved.wanted == self.wanted, advice);
            let advice = format!("{} is of another bucket; name another file", file.display());
            ensure!(saved.bucket == self.bucket, advice);
            return Ok(saved.plan);
        }
        let Wanted { index_only, sample, topic, since, until } = &self.wanted;
        let [since, until] = [since, until].map(|it| it.as_deref().map(time::parse).transpose());
        let (since, until) =
            (since.map_err(anyhow::Error::msg)?, until.map_err(anyhow::Error::msg)?);
        ensure!(until.is_none() || since <= until, "give --since a time before that of --until");
        let share_read = if *index_only { 0.0 } else { sample.map_or(1.0, |it| it / 100.0) };
        let scope = Scope { share_read, seed: rand::random(), since, until, ..Scope::default() };
        Ok(Plan::new(scope, topic.clone()))
    }

    /// It ends only if the progress cannot be saved.
    async fn watch<T>(&self, verification: &Verification) -> Result<T> {
        let (mut progress, mut save_at, mut first) = (Progress::new(), Instant::now(), None);
        loop {
            progress.say(match verification.stage() {
                Stage::ReadingTheArchive => "reading the archive".into(),
                Stage::LookingForOrphans => "looking for orphans".into(),
                Stage::Checking(counts, expected) => {
                    let share = (counts.batch_bytes as f64 / expected.max(1) as f64).min(1.0);
                    let (began, before) = *first.get_or_insert((Instant::now(), share));
                    let left = began.elapsed().as_secs_f64() * (1.0 - share) / (share - before);
                    let left =
                        Duration::try_from_secs_f64(left.ceil()).map(weir_input::duration::show);
                    let left = left.map_or(String::new(), |left| format!(", about {left} to go"));
                    format!("{:.1}%{left}: checked {}", share * 100.0, totals(&counts))
                }
            });
            if Instant::now() >= save_at {
                self.save(verification)?;
                save_at = Instant::now() + SAVE_EVERY;
            }
            tokio::time::sleep(LOOK_EVERY).await;
        }
    }

    fn save(&self, verification: &Verification) -> Result<()> {
        let Some(file) = &self.progress_file else { return Ok(()) };
        let (bucket, wanted) = (self.bucket.clone(), self.wanted.clone());
        let written = ProgressFile { bucket, wanted, plan: verification.saved() }.write(file);
        written.with_context(|| format!("cannot write {}; check --progress-file", file.display()))
    }
}

impl ProgressFile {
    fn read(file: &Path) -> Result<Option<Self>> {
        let advice = || format!("{} holds no progress; name another file", file.display());
        match std::fs::read(file) {
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
            bytes => serde_json::from_slice(&bytes.with_context(advice)?).with_context(advice),
        }
    }

    /// Synced, or a power cut could leave an empty file in place of weeks of work.
    fn write(&self, file: &Path) -> Result<()> {
        let draft = file.with_added_extension("draft");
        std::fs::write(&draft, serde_json::to_vec(self)?)?;
        File::open(&draft)?.sync_all()?;
        Ok(std::fs::rename(draft, file)?)
    }
}

fn percent(text: &str) -> Result<f64, &'static str> {
    let percent = text.strip_suffix('%').and_then(|number| number.parse().ok());
    percent.filter(|it| (0.0..=100.0).contains(it)).ok_or("give a percentage, such as 0.1%")
}

fn print(report: &Report) {
    let Counts { objects, objects_read, bytes_read, .. } = report.counts;
    println!("Checked {}, of {}.", totals(&report.counts), counted(report.topics, "topic"));
    if report.deleted_topics > 0 {
        let deleted = counted(report.deleted_topics, "deleted topic");
        println!("Those records include any of {deleted} that can still be brought back.");
    }
    if objects_read < objects {
        let size = size(bytes_read);
        println!("Read {objects_read} of those ({size}). The others are listed, with their sizes.");
    }
    if let Some(Strays { orphans: orphans @ 1.., orphan_bytes, .. }) = report.strays {
        let (orphans, size) = (counted(orphans, "orphan"), size(orphan_bytes));
        println!("Found {orphans} ({size}). Orphans hold no data, and the cluster deletes them.");
    }
    report.skipped.iter().for_each(|skipped| println!("Since a restore, {skipped}."));
    if report.lacks_its_spare {
        println!(
            "The archive's spare snapshot, or a segment after it, is missing. A restore needs those \
             only if the newest snapshot is damaged. The cluster's next snapshot makes up for them."
        );
    }
    report.problems.iter().for_each(|problem| println!("! {problem}"));
    if report.unnamed_problems > 0 {
        println!("! and {} more problems", report.unnamed_problems);
    }
    if report.is_cut_short {
        println!("It stopped there. Mend that, and run it again.");
    } else if report.is_sound() {
        let other = if report.lacks_its_spare { " else" } else { "" };
        println!("Nothing{other} is wrong in what was checked.");
    }
}

fn totals(&Counts { objects, records, bytes, batch_bytes, .. }: &Counts) -> String {
    let (records, objects) = (counted(records, "record"), counted(objects, "object"));
    format!("{records} ({}) in {objects} ({})", size(batch_bytes), size(bytes))
}

fn size(bytes: u64) -> String {
    ByteSize(bytes).display().si().to_string()
}
