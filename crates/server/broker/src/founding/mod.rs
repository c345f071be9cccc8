//! The two acts that begin a cluster. Each writes a first catalog to one broker's empty log, and
//! the other brokers then join that one.
//!
//! Starting a broker never does this. An empty disk alone cannot tell a new cluster from a lost one.

pub mod still_running;
pub mod too_old;

use std::collections::BTreeMap;
use std::fs::File;
use std::io::ErrorKind;
use std::path::PathBuf;
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};
use weir_archive::{
    Arrived, archived_catalog, bare_claim, check_not_running, check_unused, claim_unused,
    is_claimed, prepare_claim, restore_if_unchanged, restore_what_has_arrived,
};
use weir_bucket::S3Bucket;
use weir_catalog::{
    ArchiveError, Catalog, Founding, REPLICAS, check_broker_count, check_shard_count,
};
use weir_jobs::DiskReader;
use weir_jobs::GrowthError;
use weir_log::Recovered;
use weir_types::{BootId, BrokerId, ClusterId, LogId};
use weir_wal::{FileDisk, Log, LogConfig};

use crate::Settings;

pub enum Founded {
    Now(Box<Catalog>),
    /// This disk has been through it before.
    Before,
    /// The bucket is some cluster's, and this disk knows nothing of that. It may have been emptied.
    Elsewhere(ArchiveError),
}

/// Founds a cluster that places its shards once `brokers` have started, unless there is one.
///
/// The bucket decides: only one claim to it can succeed. The disk is told of the claim beforehand,
/// since after a crash it could not tell its own from that of a cluster which has run without it.
pub async fn found(settings: &Settings, brokers: u16, shards: u16) -> Result<Founded> {
    ensure!(brokers > 0 && shards > 0, "a cluster needs at least one broker and one shard");
    settings.check()?;
    // Before all else: the log takes minutes to open, and a broker must start with the bucket down.
    let cluster = match FoundingNote::read(settings)? {
        Some(FoundingNote::Done) => return Ok(Founded::Before),
        Some(FoundingNote::Claiming(_)) if holds_log(settings)? => {
            return FoundingNote::Done.write(settings).map(|()| Founded::Before);
        }
        Some(FoundingNote::Claiming(cluster)) => cluster,
        None => ClusterId(rand::random::<u64>().max(1)),
    };
    let bucket = S3Bucket::new(&settings.bucket)?;
    let mut log = None;
    let claimed = match check_unused(&bucket).await {
        Ok(()) => {
            check_broker_count(brokers).map_err(anyhow::Error::msg)?;
            check_shard_count(shards, brokers.into()).map_err(anyhow::Error::msg)?;
            log = Some(open_empty_log(settings)?);
            let (replicas, version) =
                (REPLICAS.min(brokers.into()) as u8, settings.newest_version());
            let catalog = Catalog::found(Founding { cluster, brokers, shards, replicas, version });
            FoundingNote::Claiming(cluster).write(settings)?;
            claim_unused(&bucket, &catalog).await
        }
        Err(error) => Err(error),
    };
    let own = match claimed {
        // It may have become so only just now, by a rival's claim or by an earlier try's.
        Err(taken @ (ArchiveError::InUse { .. } | ArchiveError::Foreign { .. })) => {
            match bare_claim(&bucket, cluster).await? {
                Some(own) => own,
                None if is_claimed(&bucket).await? => return Ok(Founded::Elsewhere(taken)),
                None => return Err(taken.into()),
            }
        }
        claimed => claimed?,
    };
    let log = log.map_or_else(|| open_empty_log(settings), Ok)?;
    let founded = Founded::Now(begin(settings, log, own)?.into());
    FoundingNote::Done.write(settings)?;
    Ok(founded)
}

/// Has [`found`] answer at once from now on, for a disk that is to join the bucket's cluster.
pub fn note_as_founded(settings: &Settings) -> Result<()> {
    FoundingNote::Done.write(settings)
}

/// A file beside the log that says how far a founding has come, and in which bucket.
#[derive(Clone, Copy, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
enum FoundingNote {
    Claiming(ClusterId),
    Done,
}

impl FoundingNote {
    const FILE: &str = "founding.json";

    /// One about another bucket does not count.
    fn read(settings: &Settings) -> Result<Option<Self>> {
        let file = settings.data_dir.join(Self::FILE);
        let bytes = match std::fs::read(&file) {
            Err(error) if error.kind() == ErrorKind::NotFound => return Ok(None),
            bytes => bytes.with_context(|| format!("cannot read {}", file.display()))?,
        };
        let note: Option<(Self, String)> = serde_json::from_slice(&bytes).ok();
        Ok(note.filter(|(_, bucket)| *bucket == settings.bucket.place()).map(|(note, _)| note))
    }

    fn write(self, settings: &Settings) -> Result<()> {
        let (dir, bytes) =
            (&settings.data_dir, serde_json::to_vec(&(self, settings.bucket.place()))?);
        let write = || {
            std::fs::create_dir_all(dir)?;
            let draft = dir.join(Self::FILE).with_extension("draft");
            std::fs::write(&draft, bytes)?;
            File::open(&draft)?.sync_all()?;
            std::fs::rename(draft, dir.join(Self::FILE))?;
            File::open(dir)?.sync_all()
        };
        write().with_context(|| format!("cannot write to {}; check data_dir", dir.display()))
    }
}

/// What a restore does about a cluster that still uses the bucket.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum IfRunning {
    Refuse,
    /// Also if it has stopped, but only lately.
    RefuseIfItLatelyWas,
    EndIt,
}

/// Begins the next generation of the cluster whose archive is in the bucket.
pub async fn restore(settings: &Settings, brokers: u16, if_running: IfRunning) -> Result<Catalog> {
    check_broker_count(brokers).map_err(anyhow::Error::msg)?;
    let log = open_empty_log(settings)?;
    let bucket = S3Bucket::new(&settings.bucket)?;
    let by = BootId(rand::random());
    let catalog = if if_running == IfRunning::EndIt {
        weir_archive::restore(&bucket, brokers, by).await?
    } else {
        let check_heartbeats = async || match if_running {
            IfRunning::RefuseIfItLatelyWas => still_running::check_none_lately_was(&bucket).await,
            IfRunning::Refuse | IfRunning::EndIt => Ok(()),
        };
        check_heartbeats().await?;
        // First, so that no question is left in a bucket that this build is too old for.
        let checked = archived_catalog(&bucket).await?;
        check_not_running(&bucket).await?;
        still_running::check_none_is_cut_off(settings, &checked).await?;
        prepare_claim(&bucket, &checked).await?;
        // A cluster that has started since the roll call may have nothing to archive for a minute.
        check_heartbeats().await?;
        restore_if_unchanged(&bucket, checked, brokers, by).await?
    };
    let catalog = begin(settings, log, catalog)?;
    note_as_founded(settings)?;
    Ok(catalog)
}

/// Likewise, from a copy of the bucket. It ends a cluster that is running.
pub async fn restore_arrived(
    settings: &Settings,
    brokers: u16,
    arrived: &Arrived,
    era: weir_catalog::Era,
) -> Result<Catalog> {
    check_broker_count(brokers).map_err(anyhow::Error::msg)?;
    let (log, bucket) = (open_empty_log(settings)?, S3Bucket::new(&settings.bucket)?);
    let catalog =
        restore_what_has_arrived(&bucket, arrived, era, brokers, BootId(rand::random())).await?;
    let catalog = begin(settings, log, catalog)?;
    note_as_founded(settings)?;
    Ok(catalog)
}

/// Makes a stopped single broker the first of `brokers`. The inner error says why it cannot be.
pub async fn grow(settings: &Settings, brokers: u16) -> Result<Result<Catalog, GrowthError>> {
    if !settings.data_dir.exists() {
        return Ok(Err(GrowthError::NoCluster));
    }
    let (mut log, recovered) = open_log(settings, BootId(rand::random()))?;
    let bucket = S3Bucket::new(&settings.bucket)?;
    let (me, note) = (BrokerId(settings.id), GrowthNote::of(settings));
    let grown = weir_jobs::grow(&bucket, me, &mut log, &recovered, brokers, || note.write()).await;
    Ok(grown.inspect(|_| note.remove()))
}

/// A file beside the log that says that a growth's claim may be in the archive. If the single broker
/// went on, that claim would end it, and the growth could not be finished either.
#[derive(Clone)]
pub(crate) struct GrowthNote(pub PathBuf);

impl GrowthNote {
    pub fn of(settings: &Settings) -> Self {
        Self(settings.data_dir.join("growing"))
    }

    fn write(&self) -> std::io::Result<()> {
        File::create(&self.0)?.sync_all()?;
        File::open(self.0.parent().expect("it is in data_dir"))?.sync_all()
    }

    /// The next start tries again.
    pub fn remove(&self) {
        let _ = std::fs::remove_file(&self.0);
    }
}

/// Whether the broker's `data_dir` holds any replica. Files alone do not say so: a founding that was
/// refused leaves some, and so does a broker that started and found no cluster.
pub fn holds_log(settings: &Settings) -> Result<bool> {
    if !settings.data_dir.exists() {
        return Ok(false);
    }
    let (_, recovered) = open_log(settings, BootId(rand::random()))?;
    Ok(!recovered.is_empty())
}

/// It writes nothing. No broker can start on the disk for as long as that is kept.
pub fn open_to_read_out(settings: &Settings) -> Result<(FileDisk, DiskReader)> {
    let is_empty = "data_dir holds no cluster; give the old broker's own settings";
    ensure!(settings.data_dir.exists(), is_empty);
    let disk = FileDisk::open(&settings.data_dir, settings.log.mark_dir.as_deref())?;
    let disk = disk.of_cluster(settings.bucket.place());
    let config = log_config(settings, BootId(rand::random()));
    let (reader, logs, may_lack_its_end) = Log::open_read_only(&disk, config)?;
    ensure!(!logs.is_empty(), is_empty);
    Ok((disk, DiskReader { reader, logs, may_lack_its_end }))
}

pub(crate) fn open_log(
    settings: &Settings,
    boot_id: BootId,
) -> Result<(Log, BTreeMap<LogId, Recovered>)> {
    settings.check()?;
    let disk = FileDisk::open(&settings.data_dir, settings.log.mark_dir.as_deref())?;
    if let Some(Ok(mark_dir)) = settings.log.mark_dir.as_ref().map(|it| it.canonicalize()) {
        ensure!(
            !mark_dir.starts_with(settings.data_dir.canonicalize()?),
            "log.mark_dir is inside data_dir, so an old copy of that would pass for current; leave \
             the setting out, or name a folder in memory"
        );
    }
    // The cluster's id is not known before the log is read.
    let disk = disk.of_cluster(settings.bucket.place());
    let disk = disk.with_most_segments(crate::connections::descriptors::most_for_log());
    let config = log_config(settings, boot_id);
    Log::open_if(Arc::new(disk), config, |logs| {
        crate::founding::too_old::check_disk(&settings.data_dir, logs)
    })
}

fn log_config(settings: &Settings, boot_id: BootId) -> LogConfig {
    LogConfig {
        broker: BrokerId(settings.id),
        capacity: settings.log.capacity.0,
        boot_id,
        knows: settings.newest_version(),
        memory: settings.log_memory(),
    }
}

fn open_empty_log(settings: &Settings) -> Result<Log> {
    let (log, recovered) = open_log(settings, BootId(rand::random()))?;
    let dir = settings.data_dir.display();
    ensure!(recovered.is_empty(), "{dir} already belongs to a cluster; just run `weir broker`");
    Ok(log)
}

fn begin(settings: &Settings, mut log: Log, catalog: Catalog) -> Result<Catalog> {
    let changes = weir_node::first_changes(BrokerId(settings.id), &catalog);
    log.write(&changes).context("cannot write the first catalog")?;
    Ok(catalog)
}
