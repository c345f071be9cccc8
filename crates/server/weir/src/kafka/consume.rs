//! `weir consume`: a line of standard output for each record.
//!
//! Invariant: with a group, an offset is committed only after its record has been written out.

use std::io::{ErrorKind, Write, stdout};
use std::time::{Duration, Instant};

use anstream::eprintln;
use anyhow::{Result, ensure};
use weir_client::{Client, Consumer, Offsets, Partition, Position, Record, Topic};

use super::connecting::ClientArgs;
use super::json_record::JsonRecord;
use super::position;
use crate::table::counted;

const LOOK_FOR_PARTITIONS_EVERY: Duration = Duration::from_secs(2);

#[derive(clap::Args)]
pub struct Args {
    topic: String,
    /// `start`, `end`, an offset, -N for each partition's last N, a time such as 2027-01-31T08:00:00Z, or an age such as 2h
    #[arg(long, value_name = "WHERE", default_value = "start", value_parser = position, allow_negative_numbers = true)]
    from: Position,
    /// Stop before this, which is written likewise
    #[arg(long, value_name = "WHERE", default_value = "end", value_parser = position, allow_negative_numbers = true)]
    until: Position,
    /// Do not stop at the end, but wait for more, also in partitions that are added
    #[arg(long, short, conflicts_with = "until")]
    follow: bool,
    /// Stop after so many records
    #[arg(long, short = 'n')]
    count: Option<usize>,
    /// [default: all]
    #[arg(long, short, value_delimiter = ',')]
    partition: Vec<i32>,
    /// Go on from this group's offsets where it has any, and commit. It must have no members
    #[arg(long, short)]
    group: Option<String>,
    /// Also print the records of transactions that are open, or were aborted
    #[arg(long)]
    uncommitted: bool,
    /// Print each key, and this between it and its value
    #[arg(long, value_name = "TEXT")]
    key_separator: Option<String>,
    /// Print all of each record, as a line of JSON
    #[arg(long, conflicts_with = "key_separator")]
    json: bool,
    #[command(flatten)]
    client: ClientArgs,
}

pub async fn run(args: Args) -> Result<()> {
    let client = args.client.connect().await?.reading_committed(!args.uncommitted);
    let topic = client.topic(&args.topic).await?;
    let mut consumer = args.consumer(&client, &topic).await?;
    let mut left = args.count.unwrap_or(usize::MAX);
    let (follows_all, mut looked_at) = (args.follow && args.partition.is_empty(), Instant::now());
    while left > 0
        && let Some(mut records) = consumer.poll().await?
    {
        if consumer.missed > 0 {
            let missed = counted(std::mem::take(&mut consumer.missed), "offset");
            eprintln!("weir: skipped {missed}, whose records have been deleted");
        }
        records.truncate(left);
        left -= records.len();
        let (mut lines, mut read) = (Vec::new(), Offsets::new());
        for (partition, offset, record) in records {
            read.insert(partition.clone(), offset + 1);
            args.format(&mut lines, partition, offset, record)?;
        }
        // Not through `anstream`, which would take escape sequences out of the records.
        match stdout().write_all(&lines) {
            Err(error) if error.kind() == ErrorKind::BrokenPipe => return Ok(()),
            outcome => outcome?,
        }
        if let Some(group) = args.group.as_ref().filter(|_| !read.is_empty()) {
            client.commit(group, std::slice::from_ref(&topic), &read).await?;
        }
        if follows_all && looked_at.elapsed() >= LOOK_FOR_PARTITIONS_EVERY {
            consumer.add_new_partitions().await?;
            looked_at = Instant::now();
        }
    }
    for partition in &consumer.overtaken {
        eprintln!(
            "weir: {partition} has gaps before --until. If it is compacted, some keys may have only later records"
        );
    }
    Ok(())
}

impl Args {
    async fn consumer<'a>(&self, client: &'a Client, topic: &'a Topic) -> Result<Consumer<'a>> {
        let partitions = topic.select(&self.partition)?;
        let mut starts = client.offsets(&partitions, self.from).await?;
        if let Some(name) = &self.group {
            let is_idle = client.group(name).await?.is_none_or(|group| group.members.is_empty());
            ensure!(is_idle, "{name} has members; stop them, or read without --group");
            let mut committed = client.committed(name).await?;
            committed.retain(|partition, _| starts.contains_key(partition));
            // Such a place moves on, so the next run would skip what had come to a quiet partition.
            starts.retain(|partition, _| !committed.contains_key(partition));
            if !starts.is_empty() && !matches!(self.from, Position::Start | Position::Offset(_)) {
                client.place(name, std::slice::from_ref(topic), &starts).await?;
            }
            starts.extend(committed);
        }
        if self.follow {
            return Ok(Consumer::new(client, topic, starts, Offsets::new()));
        }
        let mut ends = client.offsets(&partitions, Position::End).await?;
        if self.until == Position::End {
            return Ok(Consumer::new(client, topic, starts, ends).following_compaction());
        }
        let until = client.offsets(&partitions, self.until).await?;
        ends.values_mut().zip(until.values()).for_each(|(end, &until)| *end = until.min(*end));
        Ok(Consumer::new(client, topic, starts, ends))
    }

    fn format(
        &self,
        out: &mut Vec<u8>,
        partition: Partition,
        offset: i64,
        record: Record,
    ) -> Result<()> {
        if self.json {
            serde_json::to_writer(&mut *out, &JsonRecord::new(partition, offset, record))?;
        } else {
            if let Some(separator) = &self.key_separator {
                out.extend(record.key.unwrap_or_default());
                out.extend(separator.as_bytes());
            }
            out.extend(record.value.unwrap_or_default());
        }
        out.push(b'\n');
        Ok(())
    }
}
