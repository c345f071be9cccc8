//! The command line of `weir bench`.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Result, ensure};

use crate::client::security::SecurityArgs;
use crate::part::Part;
use crate::workload::Workload;

const EXAMPLES: &str = "\
Examples:
  weir bench peak --cluster .weir --scale 0.1 --plot peak.svg
  weir bench bulk --bootstrap 127.0.0.1:9092 --pids $(scripts/kafka pids /tmp/kafka)
  weir bench peak --cluster .weir --set data=events     (JSON in place of random bytes)
  weir bench peak --cluster .weir --set 'producers.*.compression=lz4' --set random_share=0.3
  weir bench neighbours backfill --cluster .weir        (a light producer beside a heavy one)
  weir bench transactions --cluster .weir --set producers=16
  weir bench counts --cluster .weir --set topics=100000  (or partitions_each, users, classic_members, consumer_members)

On two machines, whose clocks must agree for end-to-end latency to mean anything:
  weir bench peak --bootstrap LIST --run-id a1 --part 0/2 --save 0.json
  weir bench peak --bootstrap LIST --run-id a1 --part 1/2 --save 1.json
  weir bench merge 0.json 1.json";

/// Runs a workload against any Kafka-compatible cluster, and checks every answer
#[derive(Debug, clap::Args)]
#[command(after_help = EXAMPLES)]
pub struct Args {
    /// peak, production, bulk, replay, fleet, lone or the path of a TOML file; or `neighbours`, `transactions`, `counts` or `merge`
    pub workload: String,
    /// After `merge`: the files that the parts of a run saved. After `neighbours`: some of backfill, flood,
    /// tiny, replays and fan-out [default: all]
    pub files: Vec<PathBuf>,

    /// Brokers to start from
    #[arg(long, value_name = "HOST:PORT,...")]
    pub bootstrap: Option<String>,
    /// The cluster.json of `weir dev`, or its directory: gives the brokers, and what to watch
    #[arg(long, value_name = "PATH")]
    pub cluster: Option<PathBuf>,
    /// Broker processes on this machine, to report their CPU and memory
    #[arg(long, value_delimiter = ',', value_name = "PID,...")]
    pub pids: Vec<u32>,
    /// Brokers' admin ports, to report sealing lag
    #[arg(long, value_delimiter = ',', value_name = "URL,...")]
    pub admin: Vec<String>,
    /// The local bucket, to report its requests
    #[arg(long, value_name = "URL")]
    pub bucket: Option<String>,
    #[command(flatten)]
    pub security: SecurityArgs,
    /// Where nobody logs in, quotas and fair shares go by this
    #[arg(long, default_value = crate::client::DEFAULT_CLIENT_ID)]
    pub client_id: String,

    /// Multiplies the workload's rates
    #[arg(long, default_value_t = 1.0)]
    pub scale: f64,
    /// How long to measure, such as 60s [default: the workload's]
    #[arg(long, value_parser = span)]
    pub duration: Option<Duration>,
    /// How long to offer load before measuring [default: the workload's]
    #[arg(long, value_parser = span)]
    pub warmup: Option<Duration>,
    /// The longest to wait for the last acknowledgements, and again for the last reads
    #[arg(long, value_parser = span, default_value = "60s")]
    pub drain: Duration,
    /// Changes the workload, as in topics.config.retention.ms=60000 or producers.*.linger=1ms
    #[arg(long, value_name = "KEY=VALUE")]
    pub set: Vec<String>,
    /// Only produces, so that nothing is read back or checked; for `weir null-broker`
    #[arg(long)]
    pub no_read: bool,
    /// Deletes the run's topics if it passes. Weir keeps their bytes for a day, unless they are purged
    #[arg(long, conflicts_with = "part")]
    pub delete_topics: bool,

    /// Threads that produce [default: from the load]
    #[arg(long, value_parser = clap::value_parser!(u16).range(1..))]
    pub threads: Option<u16>,
    /// Threads that read the tail, and as many again for replay [default: from the load]
    #[arg(long, value_parser = clap::value_parser!(u16).range(1..))]
    pub reader_threads: Option<u16>,
    /// Runs one share of the producers and consumers, counting from 0
    #[arg(long, value_name = "I/N", requires_all = ["run_id", "save"])]
    pub part: Option<Part>,
    /// Names the run's topics and groups; never use one twice [default: random]
    #[arg(long)]
    pub run_id: Option<String>,

    /// Saves all that was measured and seen, for `weir bench merge`
    #[arg(long, value_name = "FILE")]
    pub save: Option<PathBuf>,
    /// Prints the report as JSON
    #[arg(long)]
    pub json: bool,
    /// Draws latency over time
    #[arg(long, value_name = "FILE.svg")]
    pub plot: Option<PathBuf>,
}

impl Args {
    pub(crate) fn load_workload(&self) -> Result<Workload> {
        ensure!(self.scale > 0.0 && self.scale.is_finite(), "set --scale above 0");
        let mut workload = Workload::load(&self.workload, &self.set)?;
        workload.producers.values_mut().for_each(|class| class.records_per_s *= self.scale);
        workload.warmup = self.warmup.unwrap_or(workload.warmup);
        workload.duration = self.duration.unwrap_or(workload.duration);
        ensure!(
            workload.duration.as_secs() > 0
                && workload.duration.subsec_nanos() + workload.warmup.subsec_nanos() == 0,
            "give the warm-up and the duration in whole seconds, and measure for at least one"
        );
        if self.no_read {
            workload.consumers.clear();
        }
        Ok(workload)
    }
}

/// A bare number is seconds.
fn span(text: &str) -> Result<Duration, weir_input::BadInput> {
    text.parse().map(Duration::from_secs).or_else(|_| weir_input::duration::parse(text))
}
