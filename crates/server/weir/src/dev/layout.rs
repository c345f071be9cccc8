//! Where `weir dev` puts each process's files and ports.

use std::collections::BTreeSet;
use std::fs::{File, TryLockError};
use std::net::{SocketAddr, TcpListener};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use weir_broker::{Overrides, Settings};
use weir_bucket::BucketConfig;
use weir_local_s3::{ACCESS_KEY, BUCKET, LocalS3, SECRET_KEY};

use super::ClusterFile;

pub struct Layout {
    pub dir: PathBuf,
    pub brokers: u16,
    port: u16,
}

/// Ports come in four blocks of equal size.
#[derive(Clone, Copy)]
enum Block {
    Kafka,
    Peer,
    Admin,
    Bucket,
}

impl Layout {
    pub fn new(dir: &Path, brokers: Option<u16>, port: u16) -> Result<Self> {
        std::fs::create_dir_all(dir).with_context(|| format!("cannot create {}", dir.display()))?;
        let mut layout = Self { dir: dir.canonicalize()?, brokers: 0, port };
        let had = (0..).take_while(|&id| layout.config(id).exists()).count() as u16;
        layout.brokers = brokers.unwrap_or(if had > 0 { had } else { 3 });
        if layout.brokers > had {
            weir_catalog::check_broker_count(layout.brokers).map_err(anyhow::Error::msg)?;
        }
        ensure!(port.checked_add(4 * layout.block_size()).is_some(), "give a lower --port");
        Ok(layout)
    }

    /// Points `config` at the bucket of a `weir dev` folder. If that is not running, this process
    /// serves it for as long as the result is kept.
    pub fn reach_bucket(dir: &Path, config: &mut BucketConfig) -> Result<Option<LocalS3>> {
        let objects = dir.join("bucket");
        ensure!(objects.is_dir(), "there is no {}; give --config or --dir", objects.display());
        // The folder's lock is the proof that its bucket runs. An open port may be someone else's.
        let (endpoint, served) = match LocalS3::start(&objects) {
            Ok(served) => (served.url().to_string(), Some(served)),
            Err(locked) => (ClusterFile::read(dir).ok_or(locked)?.bucket.url, None),
        };
        *config = BucketConfig {
            endpoint: Some(endpoint),
            name: BUCKET.into(),
            access_key: Some(ACCESS_KEY.into()),
            secret_key: Some(SECRET_KEY.into()),
            ..config.clone()
        };
        Ok(served)
    }

    /// Holds the folder for as long as the result is kept. A second `weir dev` there would rewrite the
    /// files by which the first one's brokers are found and started again.
    pub fn lock(&self) -> Result<File> {
        let (folder, dir) = (File::open(&self.dir)?, self.dir.display());
        if let Err(TryLockError::WouldBlock) = folder.try_lock() {
            bail!("`weir dev` already runs in {dir}; stop it, or give another --dir and --port");
        }
        Ok(folder)
    }

    pub fn check_ports(&self) -> Result<()> {
        let blocks = [Block::Kafka, Block::Peer, Block::Admin];
        let of_brokers =
            (0..self.brokers).flat_map(|id| blocks.map(|block| self.address(block, id)));
        for address in of_brokers.chain([self.bucket_address()]) {
            let advice =
                || format!("{address} is taken; stop what uses it, or give another --port");
            TcpListener::bind(address).with_context(advice)?;
        }
        Ok(())
    }

    /// What an earlier run was told with `--set` stays in force.
    pub fn write_configs(
        &self,
        assignments: &[String],
        racks: Option<u16>,
    ) -> Result<Vec<Settings>> {
        let racks = racks.or_else(|| self.racks_so_far());
        // An earlier release could leave the file empty.
        let mut shared = match self.config(0).metadata().is_ok_and(|it| it.len() > 0) {
            true => Overrides::read(&self.config(0))?,
            false => with_short_backup_window(self.defaults()?, assignments)?,
        };
        shared.set("bucket.endpoint", self.bucket_url())?;
        shared.apply_assignments(assignments)?;
        // A broker's command must work from any directory.
        let Settings { auth, tls, .. } = shared.settings()?;
        for (key, file) in [
            ("auth.secret_file", auth.secret_file),
            ("auth.admin_password_file", auth.admin_password_file),
            ("tls.certificate", tls.certificate),
            ("tls.key", tls.key),
        ] {
            if let Some(file) = file {
                let file = std::path::absolute(file).with_context(|| format!("check {key}"))?;
                shared.set(key, text(&file)?)?;
            }
        }
        let peers = (0..self.brokers.min(5)).map(|id| self.address(Block::Peer, id).to_string());
        shared.set("join", peers.collect::<Vec<_>>())?;

        let write = |id: u16| {
            let mut own = shared.clone();
            own.set("id", i64::from(id))?;
            if let Some(racks) = racks {
                own.set("rack", format!("rack-{}", id % racks))?;
            }
            own.set("data_dir", text(&self.dir.join(format!("broker-{id}")))?)?;
            own.set("kafka.listen", self.address(Block::Kafka, id).to_string())?;
            own.set("peer.listen", self.address(Block::Peer, id).to_string())?;
            own.set("admin.listen", self.address(Block::Admin, id).to_string())?;
            let settings = own.settings()?;
            settings.check()?;
            write_durably(&self.config(id), &own.to_toml())?;
            Ok(settings)
        };
        (0..self.brokers).map(write).collect()
    }

    /// So that the next start does not take the folder for a larger cluster's.
    pub fn forget_all_but_the_first(&self) -> std::io::Result<()> {
        (1..self.brokers).try_for_each(|id| std::fs::remove_file(self.config(id)))
    }

    /// How many racks an earlier run dealt the brokers to, if that was several.
    fn racks_so_far(&self) -> Option<u16> {
        let rack = |id| Overrides::read(&self.config(id)).ok()?.settings().ok()?.rack;
        let racks: BTreeSet<_> = (0..).map_while(rack).collect();
        (racks.len() > 1).then_some(racks.len() as u16)
    }

    fn defaults(&self) -> Result<Overrides> {
        let cores = std::thread::available_parallelism().map_or(1, usize::from);
        // The brokers share this machine with each other, the bucket and the clients.
        // From six on, a third of them lead, and the others leave most of their threads asleep.
        let busy = if self.brokers < 6 { self.brokers } else { self.brokers.div_ceil(3).max(3) };
        let cores_each = cores / usize::from(busy);
        let client_threads = if cores_each < 3 { 1 } else { cores_each.div_ceil(3).clamp(2, 8) };
        let mut defaults = Overrides::default();
        defaults.set("log.capacity", "4GB")?;
        defaults.set("seal.interval", "5s")?;
        defaults.set("topics.auto_create", true)?;
        defaults.set("tuning.client_threads", client_threads as i64)?;
        defaults.set("tuning.shard_threads", (cores_each / 2).clamp(1, 8) as i64)?;
        defaults.set("bucket.name", BUCKET)?;
        defaults.set("bucket.access_key", ACCESS_KEY)?;
        defaults.set("bucket.secret_key", SECRET_KEY)?;
        Ok(defaults)
    }

    pub fn bucket_command(&self) -> Result<Vec<String>> {
        let (dir, listen) = (text(&self.bucket_dir())?, self.bucket_address().to_string());
        weir(&["bucket", "--dir", &dir, "--listen", &listen])
    }

    pub fn broker_command(&self, id: u16) -> Result<Vec<String>> {
        weir(&["broker", "--config", &text(&self.config(id))?])
    }

    pub fn bucket_dir(&self) -> PathBuf {
        self.dir.join("bucket")
    }

    pub fn bucket_address(&self) -> SocketAddr {
        self.address(Block::Bucket, 0)
    }

    pub fn bucket_url(&self) -> String {
        format!("http://{}", self.bucket_address())
    }

    pub fn log(&self, process: &str) -> PathBuf {
        self.dir.join(format!("{process}.log"))
    }

    fn config(&self, id: u16) -> PathBuf {
        self.dir.join(format!("broker-{id}.toml"))
    }

    fn address(&self, block: Block, id: u16) -> SocketAddr {
        ([127, 0, 0, 1], self.port + block as u16 * self.block_size() + id).into()
    }

    fn block_size(&self) -> u16 {
        self.brokers.max(Settings::PEER_PORT - Settings::KAFKA_PORT)
    }
}

/// A laptop should get its disk back soon: after five minutes, unless the chores are set to be quicker.
fn with_short_backup_window(mut defaults: Overrides, assignments: &[String]) -> Result<Overrides> {
    const CHORES_PER_WINDOW: u128 = 30;
    defaults.apply_assignments(assignments)?;
    let Settings { tuning, backup, .. } = defaults.settings()?;
    let window =
        (tuning.chore_interval.as_millis() * CHORES_PER_WINDOW).min(backup.window.as_millis());
    defaults.set("backup.window", format!("{window}ms"))?;
    Ok(defaults)
}

fn weir(arguments: &[&str]) -> Result<Vec<String>> {
    let program = text(&std::env::current_exe()?)?;
    Ok([program].into_iter().chain(arguments.iter().map(|&argument| argument.into())).collect())
}

fn text(path: &Path) -> Result<String> {
    path.to_str().map(String::from).with_context(|| format!("{} is not UTF-8", path.display()))
}

/// After a power cut the file is the old one or the new, and never an empty one.
fn write_durably(path: &Path, text: &str) -> std::io::Result<()> {
    let draft = path.with_extension("draft");
    std::fs::write(&draft, text)?;
    File::open(&draft)?.sync_all()?;
    std::fs::rename(draft, path)?;
    File::open(path.parent().expect("it lies in the cluster's folder"))?.sync_all()
}
