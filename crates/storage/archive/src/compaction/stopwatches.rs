//! Ages tombstones by the time in which readers could get them, so that neither an outage nor a wrong time of
//! day shortens their life.
//!
//! Invariant: a tombstone is taken to be as old as its prefix says, plus the time for which this broker has
//! known that revision to be recorded and seen its partition served. A restart loses only what no revision has stored.

use std::collections::BTreeMap;
use std::time::Duration;

use tokio::time::Instant;
use weir_catalog::Catalog;
use weir_cleaner::Tombstones;
use weir_types::{Generation, Incarnation, PartitionId};

/// The ages of an idle partition's tombstones cost a command this often.
const STORE_AGES_EVERY: Duration = Duration::from_secs(3600);
/// They are also stored this long after a start, and each time that the uptime has doubled. A broker that
/// never runs for an hour would otherwise keep them for ever.
const STORE_AGES_FIRST: Duration = Duration::from_secs(300);

/// A restore or a revival may give a revision's number out again.
type Era = (Generation, Incarnation);

pub(super) struct Stopwatches {
    started: Instant,
    /// A longer time between two looks means that this broker was paused, and cannot say what readers got.
    longest_lap: Duration,
    watches: BTreeMap<(Era, PartitionId, u64), Stopwatch>,
}

#[derive(Clone, Copy)]
struct Stopwatch {
    counted: Duration,
    /// When its partition was last seen served, unless it has been seen otherwise since.
    runs_since: Option<Instant>,
}

impl Stopwatch {
    fn read(self, longest_lap: Duration) -> Duration {
        let lap = self.runs_since.map(|since| since.elapsed()).filter(|&it| it <= longest_lap);
        self.counted + lap.unwrap_or_default()
    }
}

impl Stopwatches {
    /// [`Self::look`] must be called once in each `interval`.
    pub fn new(interval: Duration) -> Self {
        // A round may compute for seconds on the same thread.
        let longest_lap = interval + Duration::from_secs(5);
        Self { started: Instant::now(), longest_lap, watches: BTreeMap::new() }
    }

    /// The revision must have been recorded. Returns for how long this broker has seen it served.
    pub fn watch(&mut self, catalog: &Catalog, partition: PartitionId, revision: u64) -> Duration {
        let new = Stopwatch { counted: Duration::ZERO, runs_since: Some(Instant::now()) };
        self.watches
            .entry((era(catalog), partition, revision))
            .or_insert(new)
            .read(self.longest_lap)
    }

    /// Counts the time since the last look for the partitions that were served at both.
    pub fn look(&mut self, catalog: &Catalog, is_served: impl Fn(PartitionId) -> bool) {
        self.watches.retain(|&(of, partition, revision), _| {
            of == era(catalog)
                && catalog.start(partition).is_some()
                && revision >= catalog.history().revision(partition)
        });
        for (&(_, partition, _), watch) in &mut self.watches {
            match catalog.topic_by_id(partition.topic).is_some() && is_served(partition) {
                true => {
                    (watch.counted, watch.runs_since) =
                        (watch.read(self.longest_lap), Some(Instant::now()))
                }
                false => watch.runs_since = None,
            }
        }
    }

    /// The partition's tombstones, with the ages that they have now.
    pub fn tombstones(&mut self, catalog: &Catalog, partition: PartitionId) -> Tombstones {
        let stored = catalog.history().prefix(partition).map(|it| it.tombstones.clone());
        let mut tombstones = Tombstones(stored.unwrap_or_default());
        tombstones.age_by(self.unstored(catalog, partition));
        tombstones
    }

    pub fn should_store(&mut self, catalog: &Catalog, partition: PartitionId) -> bool {
        let period = (self.started.elapsed() / 2).clamp(STORE_AGES_FIRST, STORE_AGES_EVERY);
        self.unstored(catalog, partition) >= period
    }

    fn unstored(&mut self, catalog: &Catalog, partition: PartitionId) -> Duration {
        // A linked topic's readers are still at its source, so their time begins with the promotion.
        if catalog.stored_topic(partition.topic).is_some_and(|it| it.settings.is_linked) {
            let revision = catalog.history().revision(partition);
            self.watches.remove(&(era(catalog), partition, revision));
            return Duration::ZERO;
        }
        let prefix = catalog.history().prefix(partition).filter(|it| !it.tombstones.is_empty());
        prefix.map_or(Duration::ZERO, |it| self.watch(catalog, partition, it.revision))
    }
}

fn era(catalog: &Catalog) -> Era {
    (catalog.generation(), catalog.incarnation())
}
