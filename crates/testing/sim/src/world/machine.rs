//! One broker's machine: a disk and a wall clock, on which one process runs after another.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::rc::Rc;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use tokio::time::Instant;
use weir_log::Recovered;
use weir_node::Event;
use weir_types::{BootId, BrokerId, ClusterVersion, LogId};
use weir_wal::{DiskImage, Log, LogConfig, LogError, MemoryDisk};

use super::network::Inbound;
use super::way_to_the_bucket::{Obstacle, WayToTheBucket};
use super::{Cluster, Limping, Process, WatchedBucket, World};

const RESTART_AFTER_AN_ERROR_MS: u64 = 1000;

type Opened = (Log, BTreeMap<LogId, Recovered>);

pub struct Machine {
    pub id: BrokerId,
    pub disk: MemoryDisk,
    /// The disk and the marks of another machine, which the broker may be moved to.
    pub spare: MemoryDisk,
    /// No process starts here again.
    pub is_scrapped: Cell<bool>,
    /// What a rollback goes back to.
    pub backups: RefCell<Vec<DiskImage>>,
    pub stalled_until: Cell<Instant>,
    /// Its followers get nothing back from the log for their readers, though writes go on.
    pub followers_reads_hang: Cell<bool>,
    pub limping: Cell<Option<Limping>>,
    /// The write at which the process dies is cut short by a power loss.
    pub is_losing_power: Cell<bool>,
    /// Or has yet to have any. Only such a log may fail for want of space.
    pub has_lost_files: Cell<bool>,
    /// Since it last started. The log must read that one to put it back.
    pub has_a_deleted_file: Cell<bool>,
    /// All of them, for a while. A few bad sectors are no reason to stop.
    pub has_failed_reads: Cell<bool>,
    pub wall_skew_ms: Cell<i64>,
    /// What its settings lead to, if that is not the cluster's bucket.
    pub wrong_bucket: RefCell<Option<Arc<WatchedBucket>>>,
    pub obstacle_to_the_bucket: Arc<Mutex<Option<Obstacle>>>,
    pub inbound: RefCell<Inbound>,
    process: RefCell<Option<Rc<Process>>>,
}

impl Machine {
    pub fn new(world: &World, id: BrokerId) -> Rc<Self> {
        let disk = MemoryDisk::new(world.dice.number());
        disk.set_size(world.plan.disk_size_of(id));
        Rc::new(Self {
            id,
            disk,
            has_lost_files: Cell::new(true),
            has_a_deleted_file: Cell::new(false),
            spare: MemoryDisk::new(0),
            is_scrapped: Cell::new(false),
            backups: RefCell::default(),
            stalled_until: Cell::new(Instant::now()),
            followers_reads_hang: Cell::new(false),
            limping: Cell::default(),
            is_losing_power: Cell::new(false),
            has_failed_reads: Cell::new(false),
            wall_skew_ms: Cell::default(),
            wrong_bucket: RefCell::default(),
            obstacle_to_the_bucket: Arc::default(),
            inbound: RefCell::default(),
            process: RefCell::default(),
        })
    }

    pub fn process(&self) -> Option<Rc<Process>> {
        self.process.borrow().clone()
    }

    /// For the process that runs, which is ended whenever this changes.
    pub fn bucket(&self, world: &World) -> Arc<WayToTheBucket> {
        let bucket = self.wrong_bucket.borrow().as_ref().unwrap_or(&world.bucket).clone();
        Arc::new(WayToTheBucket { bucket, obstacle: self.obstacle_to_the_bucket.clone() })
    }

    pub fn open_log(&self, world: &World) -> Result<Opened, LogError> {
        Log::open(Arc::new(self.disk.clone()), self.log_config(world, BootId(world.dice.number())))
    }

    /// What its disk holds, found without the broker's help or notice.
    pub fn open_a_copy(&self, world: &World) -> Result<Opened, LogError> {
        let disk = MemoryDisk::new(0);
        disk.roll_back(&self.disk.image());
        Log::open(Arc::new(disk), self.log_config(world, BootId(0)))
    }

    pub fn log_config(&self, world: &World, boot_id: BootId) -> LogConfig {
        let (capacity, memory) = (world.plan.log_capacity_of(self.id), world.plan.log_memory());
        LogConfig { broker: self.id, capacity, boot_id, knows: ClusterVersion::NEWEST, memory }
    }

    /// Starts a process, unless one runs.
    pub fn start(self: &Rc<Self>, world: &Rc<World>, cluster: &Rc<Cluster>) {
        if self.process().is_some() || cluster.is_destroyed.get() || self.is_scrapped.get() {
            return;
        }
        let (log, recovered) = match self.open_log(world) {
            Ok(opened) => opened,
            // A log that has lost files needs space to be made again.
            Err(LogError::DiskFull { .. })
                if self.has_lost_files.get() || self.disk.files().len() < 3 =>
            {
                return self.start_after(world, cluster, world.dice.millis(100..=1000));
            }
            Err(error) => return self.fail(world, cluster, &error),
        };
        for (log, Recovered { standing, vote, checkpoint, commit, last, .. }) in &recovered {
            let (from, members) = (checkpoint.position, &checkpoint.membership);
            let entries = format_args!("{from:?} to {last:?}, committed to {commit}");
            world.note(format_args!(
                "{} has {log}: {standing:?} {vote:?} {entries} {members:?}",
                self.id
            ));
        }
        world.note(format_args!("{} starts", self.id));
        self.has_lost_files.set(false);
        self.has_a_deleted_file.set(false);
        self.inbound.borrow_mut().drop_arrived(Instant::now());
        let process = Process::start(world, cluster, self, log, recovered);
        for peer in cluster.processes().filter(|peer| peer.id != self.id) {
            peer.node_client.tell(Event::PeerUp(self.id));
            process.node_client.tell(Event::PeerUp(peer.id));
        }
        self.process.replace(Some(process));
    }

    pub fn start_after(self: &Rc<Self>, world: &Rc<World>, cluster: &Rc<Cluster>, wait: Duration) {
        let (machine, cluster) = (self.clone(), cluster.clone());
        world.after(wait, move |world| machine.start(world, &cluster));
    }

    /// Ends the process. Peers see its sockets close, unless the whole machine went.
    pub fn kill(&self, world: &World, cluster: &Cluster) {
        let loses_power = self.is_losing_power.take();
        world.note(format_args!(
            "{} {}",
            self.id,
            if loses_power { "loses power" } else { "ends" }
        ));
        if loses_power {
            self.disk.power_loss()
        } else {
            self.disk.restart()
        }
        let Some(process) = self.process.take() else { return };
        process.end();
        for peer in cluster.processes().filter(|peer| !loses_power && peer.id != self.id) {
            peer.node_client.tell(Event::PeerClosed(self.id));
        }
    }

    pub fn kill_for(self: &Rc<Self>, world: &Rc<World>, cluster: &Rc<Cluster>, lasts: Duration) {
        self.kill(world, cluster);
        self.start_after(world, cluster, lasts);
    }

    pub fn pause_for(&self, world: &Rc<World>, lasts: Duration) {
        let Some(process) = self.process() else { return };
        process.pause();
        world.after(lasts, move |_| process.resume());
    }

    /// The log has ended the process, which only a faulty disk may make it do.
    pub fn fail(self: &Rc<Self>, world: &Rc<World>, cluster: &Rc<Cluster>, error: &LogError) {
        world.note(format_args!("{} fails: {error}", self.id));
        let is_the_disk = self.disk.has_crashed()
            || matches!(error, LogError::SyncFailed { .. })
            || (matches!(error, LogError::Unreadable { .. }) && self.has_failed_reads.get())
            || (matches!(error, LogError::Io { .. }) && self.disk.reads_fail())
            // A deleted file has a bad sector. The real disk would be waited for, until a restart.
            || (matches!(error, LogError::Unreadable { .. }) && self.has_a_deleted_file.get())
            || (matches!(error, LogError::DiskFull { .. }) && self.has_lost_files.get());
        assert!(is_the_disk, "I11: broker {} stops on a sound disk: {error}", self.id);
        self.kill(world, cluster);
        self.start_after(world, cluster, world.dice.millis_of_any_scale(RESTART_AFTER_AN_ERROR_MS));
    }
}
