//! `weir read-out`: the records on a stopped broker's disk, for when too few disks are left to serve them.

use std::io::{BufWriter, Write, stdout};

use anstream::eprintln;
use anyhow::{Context, Result, ensure};
use weir_broker::BatchFate;
use weir_catalog::Catalog;
use weir_client::{Partition, records_in};
use weir_types::TopicId;

use crate::config::ConfigArgs;
use crate::kafka::json_record::JsonRecord;
use crate::table::counted;

#[derive(clap::Args)]
pub struct Args {
    /// [default: all]
    topic: Option<String>,
    /// [default: all]
    #[arg(long, short, value_delimiter = ',')]
    partition: Vec<u32>,
    /// Leave out the records before this offset
    #[arg(long, value_name = "OFFSET", default_value_t = 0)]
    from: u64,
    /// Also print the records of transactions that are open, or were aborted
    #[arg(long)]
    uncommitted: bool,
    #[command(flatten)]
    config: ConfigArgs,
}

pub fn run(args: Args) -> Result<()> {
    let (_log, disk) = weir_broker::open_to_read_out(&args.config.settings()?)?;
    let catalog = disk.catalog();
    if let Some(name) = args.topic.as_ref().filter(|name| !name.starts_with('#')) {
        let is_known = catalog.as_ref().is_some_and(|catalog| catalog.topic(name).is_some());
        ensure!(is_known, "this disk knows no topic {name}; name none, to see all that it holds");
    }
    let (mut out, mut undecided) = (BufWriter::new(stdout().lock()), 0);
    let damaged = disk.read(|id, batch, fate| {
        let topic = name_of(catalog.as_ref(), id.topic);
        let is_wanted = args.topic.as_ref().is_none_or(|wanted| *wanted == topic)
            && (args.partition.is_empty() || args.partition.contains(&id.index));
        if !is_wanted {
            return Ok(());
        }
        let start = catalog.as_ref().and_then(|catalog| catalog.start(id)).unwrap_or_default();
        let mut records = records_in(batch.bytes()).context("a batch cannot be decoded")?;
        records.retain(|(offset, _)| offset.cast_unsigned() >= args.from.max(start.0));
        if fate == BatchFate::Committed || args.uncommitted {
            for (offset, record) in records {
                let partition = Partition { topic: topic.clone(), index: id.index.cast_signed() };
                serde_json::to_writer(&mut out, &JsonRecord::new(partition, offset, record))?;
                out.write_all(b"\n")?;
            }
        } else if fate == BatchFate::Open {
            undecided += records.len();
        }
        anyhow::Ok(())
    })?;
    out.flush()?;
    if undecided > 0 {
        let records = counted(undecided, "record");
        eprintln!("weir: left out {records} of open transactions, which --uncommitted prints");
    }
    let damaged = Vec::from_iter(damaged.iter().map(ToString::to_string)).join(", ");
    ensure!(
        damaged.is_empty(),
        "this disk is damaged in {damaged}, so records may be missing or misnamed"
    );
    ensure!(
        !disk.may_lack_its_end,
        "this disk's last writes are torn, damaged or gone, so its newest records may be missing; \
         read out another disk too, if one is left"
    );
    Ok(())
}

/// A topic that is deleted, or that this disk's catalog lacks, goes by its id.
fn name_of(catalog: Option<&Catalog>, id: TopicId) -> String {
    let topic = catalog.and_then(|catalog| catalog.topic_by_id(id));
    topic.map_or_else(|| format!("#{id}"), |topic| topic.name.to_string())
}
