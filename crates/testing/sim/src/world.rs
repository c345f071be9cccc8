//! All that one run consists of.

use std::cell::{Cell, RefCell};
use std::fmt::Arguments;
use std::hash::{Hash, Hasher};
use std::ops::{AddAssign, RangeInclusive};
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use rustc_hash::FxHasher;
use tokio::task::spawn_local;
use tokio::time::{Instant, sleep, timeout};
use weir_types::Timestamp;

use crate::Plan;
use crate::bucket::WatchedBucket;
use crate::cluster::Cluster;
use crate::dice::Dice;
use crate::oracle::Oracle;
use crate::reshaping::Drains;

/// How long a cluster that is left in peace may take over any one step of its recovery.
pub const PATIENCE: Duration = Duration::from_secs(60);

pub struct World {
    /// Faults are striking at random.
    pub is_stormy: Cell<bool>,
    pub plan: Plan,
    pub dice: Dice,
    pub began: Instant,
    pub bucket: Arc<WatchedBucket>,
    pub oracle: RefCell<Oracle>,
    /// The first cluster, and each that was restored after it.
    pub clusters: RefCell<Vec<Rc<Cluster>>>,
    pub counts: RefCell<Counts>,
    pub drains: Rc<RefCell<Drains>>,
    /// Clients finish what they are doing, and start nothing new.
    pub is_closing: Cell<bool>,
    /// How often all faults have been called off. A fault that ends later undoes nothing.
    calms: Cell<u64>,
    hash: RefCell<FxHasher>,
    is_traced: bool,
}

/// How much happened, to show that runs do not pass by doing nothing.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Counts {
    pub simulated: Duration,
    pub faults: u64,
    pub uploads_interrupted: u64,
    pub disks_harmed: u64,
    pub logs_damaged_on_several_disks: u64,
    pub wrong_buckets: u64,
    pub clean_stops: u64,
    /// Second processes under a broker's id.
    pub duplicates: u64,
    /// Topics that were created under the name of a deleted one.
    pub recreated_topics: u64,
    pub disasters: u64,
    pub upgrades: u64,
    /// How often the operator followed advice to revive a log, and to vouch for disks.
    pub revivals: u64,
    pub vouches: u64,
    pub partitions_moved: u64,
    pub brokers_replaced: u64,
    pub illnesses_endured: u64,
    pub limps_outlasted: u64,
    pub acknowledged: u64,
    pub refused_as_full: u64,
    /// Batches that were acknowledged only after five later ones of the same producer.
    pub late_retries: u64,
    pub evictions: u64,
    pub tail_reads: u64,
    /// Those of them that a broker answered which knew of another leader.
    pub follower_reads: u64,
    pub readers_sent_to_leaders: u64,
    pub cold_reads: u64,
    pub searches: u64,
    pub commits: u64,
    pub commits_beyond_the_end: u64,
    pub offsets_expired: u64,
    /// Partitions that a consumer group gave to a member.
    pub partitions_granted: u64,
    pub groups_on_added_shards: u64,
}

impl World {
    pub fn new(plan: Plan, is_traced: bool) -> Rc<Self> {
        let dice = Dice::new(plan.seed);
        Rc::new(Self {
            bucket: Arc::new(WatchedBucket::new(dice.number())),
            plan,
            dice,
            began: Instant::now(),
            oracle: RefCell::default(),
            clusters: RefCell::default(),
            counts: RefCell::default(),
            drains: Rc::default(),
            is_closing: Cell::new(false),
            calms: Cell::new(0),
            hash: RefCell::default(),
            is_traced,
            is_stormy: Cell::new(false),
        })
    }

    /// The one that clients talk to.
    pub fn cluster(&self) -> Rc<Cluster> {
        self.clusters.borrow().last().expect("a run begins by founding one").clone()
    }

    /// What a clock that is right would say.
    pub fn wall(&self) -> Timestamp {
        wall(self.began)
    }

    /// Adds a line to the trace.
    pub fn note(&self, what: Arguments) {
        if self.is_traced {
            println!(
                "{:8.3} {what:.400}",
                self.began.elapsed().as_secs_f64(),
                what = what.to_string()
            );
        }
    }

    /// Makes the run's fingerprint depend on this, and on when it happened.
    pub fn witness(&self, what: impl Hash) {
        (self.began.elapsed(), what).hash(&mut *self.hash.borrow_mut());
    }

    pub fn fingerprint(&self) -> u64 {
        self.hash.borrow().finish()
    }

    pub async fn rest(&self, millis: RangeInclusive<u64>) {
        sleep(self.dice.millis(millis)).await;
    }

    /// Does `then` after a while, unless all faults have been called off by then.
    pub fn after(self: &Rc<Self>, wait: Duration, then: impl FnOnce(&Rc<Self>) + 'static) {
        let (world, calms) = (self.clone(), self.calms.get());
        spawn_local(async move {
            sleep(wait).await;
            if world.calms.get() == calms {
                then(&world);
            }
        });
    }

    /// How many times faults have been called off.
    pub fn calms(&self) -> u64 {
        self.calms.get()
    }

    pub fn call_off_faults(&self) {
        self.calms.update(|calms| calms + 1);
    }

    /// Tries until `attempt` succeeds. A cluster without faults that is not there in time is stuck.
    pub async fn eventually<T>(
        &self,
        goal: &str,
        mut attempt: impl AsyncFnMut() -> Option<T>,
    ) -> T {
        let tries = async {
            loop {
                if let Some(success) = attempt().await {
                    return success;
                }
                sleep(Duration::from_millis(50)).await;
            }
        };
        let success = timeout(PATIENCE, tries).await;
        success.unwrap_or_else(|_| panic!("stuck before {goal}:{}", self.cluster().describe()))
    }
}

pub fn wall(began: Instant) -> Timestamp {
    Timestamp(1_800_000_000_000 + began.elapsed().as_millis() as i64)
}

impl AddAssign for Counts {
    fn add_assign(&mut self, more: Self) {
        self.simulated += more.simulated;
        self.faults += more.faults;
        self.uploads_interrupted += more.uploads_interrupted;
        self.logs_damaged_on_several_disks += more.logs_damaged_on_several_disks;
        self.disks_harmed += more.disks_harmed;
        self.wrong_buckets += more.wrong_buckets;
        self.clean_stops += more.clean_stops;
        self.duplicates += more.duplicates;
        self.recreated_topics += more.recreated_topics;
        self.disasters += more.disasters;
        self.upgrades += more.upgrades;
        self.revivals += more.revivals;
        self.vouches += more.vouches;
        self.partitions_moved += more.partitions_moved;
        self.brokers_replaced += more.brokers_replaced;
        self.illnesses_endured += more.illnesses_endured;
        self.limps_outlasted += more.limps_outlasted;
        self.acknowledged += more.acknowledged;
        self.refused_as_full += more.refused_as_full;
        self.late_retries += more.late_retries;
        self.evictions += more.evictions;
        self.tail_reads += more.tail_reads;
        self.follower_reads += more.follower_reads;
        self.readers_sent_to_leaders += more.readers_sent_to_leaders;
        self.cold_reads += more.cold_reads;
        self.searches += more.searches;
        self.commits += more.commits;
        self.commits_beyond_the_end += more.commits_beyond_the_end;
        self.offsets_expired += more.offsets_expired;
        self.partitions_granted += more.partitions_granted;
        self.groups_on_added_shards += more.groups_on_added_shards;
    }
}
