//! An experiment: with `tuning.log_per_shard`, each shard's replica has a log of its own, in a
//! folder of `data_dir`, with its own thread, fsync and mark. The catalog keeps the broker's log.
//!
//! No replica waits for another's write. Quotas are as before, and bound the logs together.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::mpsc::Sender;

use anyhow::{Result, ensure};
use weir_log::{FileDisk, Log, LogConfig, LogReader, Recovered};
use weir_node::Flush;
use weir_records::{BrokerId, Life, LogId, ShardId};

use crate::node_thread::NodeHandle;
use crate::{Settings, log_thread};

type Found = BTreeMap<LogId, Recovered>;

pub(crate) struct Logs {
    settings: Settings,
    life: Life,
    node: NodeHandle,
    /// The broker's log is under the catalog's name.
    running: BTreeMap<LogId, (Sender<Flush>, LogReader)>,
}

impl Logs {
    pub fn start(
        settings: &Settings,
        life: Life,
        node: NodeHandle,
        of_broker: Log,
        of_shards: Vec<(LogId, Log)>,
    ) -> Result<Self> {
        let mut logs = Self { settings: settings.clone(), life, node, running: BTreeMap::new() };
        logs.run(LogId::Catalog, of_broker)?;
        of_shards.into_iter().try_for_each(|(id, log)| logs.run(id, log))?;
        Ok(logs)
    }

    pub fn write(&mut self, Flush { id, mut changes }: Flush) {
        if !self.settings.tuning.log_per_shard {
            return self.send(LogId::Catalog, Flush { id, changes });
        }
        while let Some(&(log, _)) = changes.first() {
            let changes = changes.extract_if(.., |change| change.0 == log).collect();
            self.send(log, Flush { id, changes });
        }
    }

    pub fn reader(&self, log: LogId) -> LogReader {
        self.running.get(&log).unwrap_or(&self.running[&LogId::Catalog]).1.clone()
    }

    fn send(&mut self, id: LogId, flush: Flush) {
        if let LogId::Shard(shard, _) = id
            && !self.running.contains_key(&id)
        {
            // This holds up the node, but only when a replica is placed here.
            let opened = open(&self.settings, self.life, shard);
            if let Err(error) = opened.and_then(|(log, _)| self.run(id, log)) {
                tracing::error!("{error}");
                std::process::exit(1);
            }
        }
        self.running[&id].0.send(flush).expect("a log's thread ends only with the process");
    }

    fn run(&mut self, id: LogId, log: Log) -> Result<()> {
        let (reader, only) = (log.reader(), self.settings.tuning.log_per_shard.then_some(id));
        self.running.insert(id, (log_thread::spawn(log, only, self.node.clone())?, reader));
        Ok(())
    }
}

/// Opens the shards' logs, and adds what they hold to what the broker's log does.
pub(crate) fn recover(
    settings: &Settings,
    life: Life,
    all: &mut Found,
) -> Result<Vec<(LogId, Log)>> {
    let (is_on, advice) = (settings.tuning.log_per_shard, "set tuning.log_per_shard as it was");
    ensure!(!is_on || all.keys().all(|&id| id == LogId::Catalog), advice);
    let mut logs = Vec::new();
    for entry in std::fs::read_dir(&settings.data_dir)? {
        let name = entry?.file_name();
        let shard = name.to_str().and_then(|name| name.strip_prefix("shard-")?.parse().ok());
        let Some(shard) = shard.map(ShardId) else { continue };
        ensure!(is_on, advice);
        let (log, found) = open(settings, life, shard)?;
        logs.extend(found.keys().next().map(|&id| (id, log)));
        all.extend(found);
    }
    Ok(logs)
}

/// One folder serves one incarnation: the experiment does not go as far as reviving a shard.
fn open(settings: &Settings, life: Life, shard: ShardId) -> Result<(Log, Found)> {
    let dir = settings.data_dir.join(format!("shard-{}", shard.0));
    let disk = Arc::new(FileDisk::open(&dir, settings.log.mark_dir.as_deref())?);
    let config = |capacity| LogConfig { broker: BrokerId(settings.id), capacity, life };
    // The first capacity fixes the size of the segments. Small ones are used again sooner.
    if std::fs::read_dir(&dir)?.next().is_none() {
        Log::open(disk.clone(), config(settings.log.capacity.0 / 4))?;
    }
    Ok(Log::open(disk, config(settings.log.capacity.0))?)
}
