//! How many threads and sockets a share of a workload needs. Senders are sized from the floor in
//! journal/load-generator.md, and the report's lag shows whether they were enough. Readers are an
//! estimate: too few show as end-to-end latency well above the ack's.

use anyhow::{Result, ensure};

use crate::bench::Bench;
use crate::layout::Group;
use crate::part::Part;

/// About 0.4 of a core. A thread that needs more than half is late whenever it shares one.
const REQUESTS_A_SENDER: f64 = 30_000.0;
const BYTES_A_SENDER: f64 = 200e6;
const RECORDS_A_TAIL_READER: f64 = 500_000.0;
/// With the next, about half a core. A replay that starts late must be able to catch up.
const RECORDS_A_REPLAYER: f64 = 2_500_000.0;
const BYTES_A_READER: f64 = 500e6;
/// For Metadata, admin requests, event loops and files.
const SPARE_SOCKETS: usize = 200;

pub fn senders(bench: &Bench, part: Part) -> usize {
    let brokers = bench.leaders.brokers().len();
    let load = part.share(&bench.layout.producers).map(|producer| {
        let records: f64 = producer.streams.iter().map(|(_, rate)| rate).sum();
        let links = producer.streams.len().min(brokers) as f64;
        // A link waits for a record, lingers, and sends.
        let requests = links / (links / records + producer.class.linger.as_secs_f64());
        let bytes = records * f64::from(producer.class.record_bytes);
        requests / REQUESTS_A_SENDER + bytes / BYTES_A_SENDER
    });
    threads(load.sum())
}

/// `members` names each member's group.
pub fn readers(bench: &Bench, members: &[&Group]) -> usize {
    let classes = bench.workload.producers.values();
    let bytes: f64 = classes.map(|c| c.records_per_s * f64::from(c.record_bytes)).sum();
    let load = members.iter().map(|group| {
        let share: f64 =
            bench.layout.partitions_of(group).map(|p| bench.layout.shares[p.slot()]).sum();
        let whole = match group.class.replay {
            Some(replay) => {
                replay.pace
                    * (bench.workload.records_per_s() / RECORDS_A_REPLAYER + bytes / BYTES_A_READER)
            }
            None => bench.workload.records_per_s() / RECORDS_A_TAIL_READER + bytes / BYTES_A_READER,
        };
        whole * share / f64::from(group.class.members)
    });
    threads(load.sum())
}

fn threads(load: f64) -> usize {
    let cores = std::thread::available_parallelism().map_or(1, usize::from);
    (load.ceil() as usize).clamp(1, cores.div_ceil(2))
}

/// Raises the limit on open files, and says at the start if even that will not do.
pub fn allow_connections(bench: &Bench, part: Part) -> Result<()> {
    let allowed = weir_process::allow_many_files();
    let (layout, brokers) = (&bench.layout, bench.leaders.brokers().len());
    let producing = layout.producers.iter().map(|producer| producer.streams.len().min(brokers));
    let consuming = layout.groups.iter().map(|group| {
        let members = group.class.members as usize;
        members * (1 + layout.partitions_of(group).count().div_ceil(members).min(brokers))
    });
    let needed = producing.chain(consuming).sum::<usize>() / part.of + SPARE_SOCKETS;
    ensure!(
        needed as u64 <= allowed,
        "this needs about {needed} connections, but a process may open {allowed} files; raise \
         `ulimit -n`, spread the run with --part, or lower a count with --set"
    );
    Ok(())
}
