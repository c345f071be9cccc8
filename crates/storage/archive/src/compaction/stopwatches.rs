//! Ages tombstones by time that has really passed, so that no wrong time of day shortens their life.
//!
//! Invariant: a tombstone is taken to be as old as its prefix says, plus the time for which this broker has
//! known that revision to be recorded. That is never too old. A restart loses only what no revision has stored.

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
    known_since: BTreeMap<(Era, PartitionId, u64), Instant>,
}

impl Default for Stopwatches {
    fn default() -> Self {
        Self { started: Instant::now(), known_since: BTreeMap::new() }
    }
}

impl Stopwatches {
    /// The revision must have been recorded. Returns for how long this broker has known that.
    pub fn watch(&mut self, catalog: &Catalog, partition: PartitionId, revision: u64) -> Duration {
        let key = (era(catalog), partition, revision);
        self.known_since.entry(key).or_insert_with(Instant::now).elapsed()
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

    pub fn forget_gone(&mut self, catalog: &Catalog) {
        self.known_since.retain(|&(of, partition, revision), _| {
            of == era(catalog)
                && catalog.start(partition).is_some()
                && revision >= catalog.history().revision(partition)
        });
    }

    fn unstored(&mut self, catalog: &Catalog, partition: PartitionId) -> Duration {
        // A linked topic's readers are still at its source, so their time begins with the promotion.
        if catalog.stored_topic(partition.topic).is_some_and(|it| it.settings.is_linked) {
            let revision = catalog.history().revision(partition);
            self.known_since.remove(&(era(catalog), partition, revision));
            return Duration::ZERO;
        }
        let prefix = catalog.history().prefix(partition).filter(|it| !it.tombstones.is_empty());
        prefix.map_or(Duration::ZERO, |it| self.watch(catalog, partition, it.revision))
    }
}

fn era(catalog: &Catalog) -> Era {
    (catalog.generation(), catalog.incarnation())
}
