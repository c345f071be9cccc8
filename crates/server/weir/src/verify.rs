//! `weir verify`: audits a bucket, and prints what it holds and what is wrong with it.

use std::path::PathBuf;

use anstream::println;
use anyhow::{Result, ensure};
use bytesize::ByteSize;
use indicatif::ProgressBar;
use weir_archive::Report;
use weir_bucket::S3Bucket;
use weir_local_s3::LocalS3;

use crate::config::ConfigArgs;
use crate::dev::Layout;

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    config: ConfigArgs,
    /// Without --config or --set: the folder of a `weir dev`, running or not
    #[arg(long, default_value = ".weir")]
    dir: PathBuf,
    #[arg(long)]
    json: bool,
}

pub async fn run(args: Args) -> Result<()> {
    let mut config = args.config.settings()?.bucket;
    let _serving: Option<LocalS3> = match config.name.is_empty() {
        true => Layout::reach_bucket(&args.dir, &mut config)?,
        false => None,
    };
    let progress = ProgressBar::new_spinner();
    let show = |so_far: &Report| progress.set_message(format!("checked {}", totals(so_far)));
    let report = weir_archive::verify(&S3Bucket::new(&config)?, show).await;
    progress.finish_and_clear();

    if args.json {
        println!("{}", serde_json::to_string_pretty(&report)?);
    } else {
        println!("Checked {}.", totals(&report));
        let orphans = ByteSize(report.orphan_bytes).display().si();
        println!("{} orphans ({orphans}) hold no data, and will be deleted.", report.orphans);
        report.problems.iter().for_each(|problem| println!("! {problem}"));
    }
    ensure!(report.is_sound(), "the bucket is not sound; the report names what is wrong");
    Ok(())
}

fn totals(Report { topics, objects, records, bytes, batch_bytes, .. }: &Report) -> String {
    let [bytes, batches] = [bytes, batch_bytes].map(|&it| ByteSize(it).display().si());
    format!("{records} records ({batches}) of {topics} topics in {objects} objects ({bytes})")
}
