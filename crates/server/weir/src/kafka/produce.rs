//! `weir produce`: a record for each line of standard input.

use std::io::{self, IsTerminal, stdin};

use anstream::{eprintln, println};
use anyhow::{Context, Result, ensure};
use serde_json::json;
use tokio::sync::mpsc;
use weir_client::compression::Compression;
use weir_client::{Partition, Producer, Record, Topic, partition_of_key};

use super::assignment;
use super::connecting::ClientArgs;
use super::json_record::JsonRecord;
use crate::table::counted;
use crate::time;

/// Half of the default `max.message.bytes`.
const BYTES_AT_ONCE: usize = 512 << 10;
const LINES_AHEAD: usize = 8192;

#[derive(clap::Args)]
pub struct Args {
    topic: String,
    /// The key of every record
    #[arg(long, short)]
    key: Option<String>,
    /// What comes before this in a line is its key
    #[arg(long, value_name = "TEXT", conflicts_with = "key", value_parser = clap::builder::NonEmptyStringValueParser::new())]
    key_separator: Option<String>,
    /// A header of every record
    #[arg(long, short = 'H', value_name = "NAME=VALUE", value_parser = assignment)]
    header: Vec<(String, String)>,
    /// Each line is as `weir consume --json` writes it, or has some of those fields
    #[arg(long, conflicts_with_all = ["key", "key_separator", "header"])]
    from_json: bool,
    /// [default: by the key, as Java chooses; or else any]
    #[arg(long, short)]
    partition: Option<i32>,
    #[arg(long, default_value = "none")]
    compression: Compression,
    /// Print each record's partition and offset once it is acknowledged, as a line of JSON
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    client: ClientArgs,
}

pub async fn run(args: Args) -> Result<()> {
    let client = args.client.connect().await?;
    let topic = client.topic_to_write(&args.topic).await?;
    topic.select(args.partition.as_slice())?;
    let mut producer =
        Producer::new(&client, args.compression).await?.compressing_to_fit(args.from_json);
    if stdin().is_terminal() {
        eprintln!("Type a record on each line. Ctrl-D ends.");
    }
    let (mut lines, mut written) = (read_lines(), 0);
    let mut partitioner = Partitioner { topic: &topic, unkeyed_bytes: 0, first: rand::random() };
    let (mut waiting, mut waiting_bytes) = (Vec::new(), 0);
    loop {
        let is_at_hand = waiting.is_empty() || !lines.is_empty();
        let next = match if is_at_hand { lines.recv().await } else { None } {
            Some(line) => {
                let number = written + waiting.len() + 1;
                let record = args.parse(line?).and_then(|(index, it)| partitioner.place(index, it));
                let fate = || format!("line {number} is wrong; the first {written} are written");
                Some(record.with_context(fate)?)
            }
            None if waiting.is_empty() => break,
            None => None,
        };
        let size = next.as_ref().map(|(_, record)| record.size());
        if !waiting.is_empty() && size.is_none_or(|size| waiting_bytes + size > BYTES_AT_ONCE) {
            let count = waiting.len();
            let fate =
                || format!("the first {written} lines are written, and the next {count} may be");
            let offsets = producer.send(&waiting).await.with_context(fate)?;
            for ((Partition { topic, index }, _), offset) in waiting.drain(..).zip(offsets) {
                if args.json {
                    println!("{}", json!({"topic": topic, "partition": index, "offset": offset}));
                }
            }
            (written, waiting_bytes) = (written + count, 0);
        }
        waiting_bytes += size.unwrap_or(0);
        waiting.extend(next);
    }
    if !args.json {
        println!("Wrote {} to {}.", counted(written, "record"), topic.name);
    }
    Ok(())
}

impl Args {
    /// With its partition, if that is given.
    fn parse(&self, mut line: Vec<u8>) -> Result<(Option<i32>, Record)> {
        if self.from_json {
            ensure!(!line.trim_ascii().is_empty(), "it is empty, where a record in JSON belongs");
            // serde would take an array for the fields in their order.
            ensure!(
                !line.trim_ascii().starts_with(b"["),
                "it is an array, where an object belongs"
            );
            let record: JsonRecord = serde_json::from_slice(&line)?;
            return Ok((self.partition.or(record.partition), record.into_record()?));
        }
        let mut key = self.key.clone().map(Vec::from);
        if let Some(separator) = &self.key_separator {
            let at = line.windows(separator.len()).position(|it| it == separator.as_bytes());
            let at = at.with_context(|| format!("it has no {separator:?} after its key"))?;
            key = Some(line.drain(..at + separator.len()).take(at).collect());
        }
        let headers = self.header.iter().cloned().map(|(name, value)| (name, Some(value.into())));
        let (timestamp, headers) = (time::now().0, headers.collect());
        Ok((self.partition, Record { timestamp, key, value: Some(line), headers }))
    }
}

struct Partitioner<'a> {
    topic: &'a Topic,
    first: u32,
    unkeyed_bytes: usize,
}

impl Partitioner<'_> {
    fn place(&mut self, index: Option<i32>, record: Record) -> Result<(Partition, Record)> {
        let count = self.topic.partitions.len();
        let index = index.unwrap_or_else(|| match &record.key {
            Some(key) => partition_of_key(key, count) as i32,
            // A partition is kept for a while, so that a few lines come back in their order.
            None => {
                self.unkeyed_bytes += record.size();
                ((self.first as usize + self.unkeyed_bytes / BYTES_AT_ONCE) % count) as i32
            }
        });
        Ok((self.topic.select(&[index])?.remove(0), record))
    }
}

/// On a thread of its own, so that what has come is sent while the next line is awaited.
fn read_lines() -> mpsc::Receiver<io::Result<Vec<u8>>> {
    let (sender, receiver) = mpsc::channel(LINES_AHEAD);
    std::thread::spawn(move || {
        weir_input::text::lines(stdin()).try_for_each(|line| sender.blocking_send(line))
    });
    receiver
}
