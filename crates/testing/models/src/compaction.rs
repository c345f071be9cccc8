//! One partition's compacted prefix, as `weir-archive` writes, records and deletes it.
//!
//! Two workers race, and either may pause or crash at any step. The catalog may lose all that is not
//! archived, after which the log goes on with other records. One reader goes from the start to the end.
//! Each extent has one record. Left out: transactions, log starts, generations and the backup window.

use std::collections::{BTreeMap, BTreeSet};

use stateright::{Model, Property};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Rule {
    /// A prefix is recorded only on top of the revision that it was made from.
    NextRevisionOnly,
    /// A worker reads only what is archived.
    ArchivedInput,
    /// Deletion goes by an archived catalog.
    ArchivedProof,
    /// An object of a later revision stays, since it may yet be recorded.
    SparePending,
    /// A tombstone's time is taken after its prefix is recorded.
    DateAfterwards,
}

impl Rule {
    pub const ALL: [Self; 5] = [
        Self::NextRevisionOnly,
        Self::ArchivedInput,
        Self::ArchivedProof,
        Self::SparePending,
        Self::DateAfterwards,
    ];
}

#[derive(Clone, Debug)]
pub struct Compaction {
    pub records: u8,
    pub attempts: u8,
    pub without: Vec<Rule>,
}

/// All records have one key. By offset, whether each is a tombstone.
type Records = BTreeMap<u8, bool>;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Key {
    Extent { offset: u8 },
    Prefix { revision: u8, attempt: u8 },
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct Prefix {
    revision: u8,
    end: u8,
    object: Option<Key>,
    /// Each tombstone's time, once it has one.
    tombstones: BTreeMap<u8, Option<u8>>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct Catalog {
    sealed: Records,
    prefix: Prefix,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct World {
    bucket: BTreeMap<Key, Records>,
    catalog: Catalog,
    archived: Catalog,
    /// What each has uploaded, and may yet propose.
    workers: [Option<Prefix>; 2],
    /// Its next offset, and that of its value. One tick is `delete.retention.ms`, so it begins again at each.
    reader: (u8, Option<u8>),
    now: u8,
    offsets: u8,
    attempts: u8,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Step {
    Seal { is_tombstone: bool },
    Archive,
    LoseTheUnarchived,
    Upload(usize),
    Record(usize),
    Date,
    Delete(Key),
    Read,
    Tick,
}

impl Catalog {
    fn needs(&self) -> BTreeSet<Key> {
        let extents =
            self.sealed.range(self.prefix.end..).map(|(&offset, _)| Key::Extent { offset });
        extents.chain(self.prefix.object).collect()
    }
}

impl World {
    /// `None` if an object is missing.
    fn records(&self, catalog: &Catalog) -> Option<Records> {
        let objects: Option<Vec<_>> =
            catalog.needs().iter().map(|key| self.bucket.get(key).cloned()).collect();
        Some(objects?.into_iter().flatten().collect())
    }
}

fn value(records: &Records) -> Option<u8> {
    records.last_key_value().filter(|(_, is_tombstone)| !**is_tombstone).map(|(&offset, _)| offset)
}

impl Model for Compaction {
    type State = World;
    type Action = Step;

    fn init_states(&self) -> Vec<World> {
        vec![World::default()]
    }

    fn actions(&self, world: &World, steps: &mut Vec<Step>) {
        if world.offsets < self.records {
            steps.extend([false, true].map(|is_tombstone| Step::Seal { is_tombstone }));
        }
        if world.attempts < self.attempts {
            steps.extend([0, 1].map(Step::Upload));
        }
        steps.extend([
            Step::Archive,
            Step::LoseTheUnarchived,
            Step::Record(0),
            Step::Record(1),
            Step::Date,
            Step::Read,
        ]);
        steps.extend((world.now == 0).then_some(Step::Tick));
        steps.extend(world.bucket.keys().copied().map(Step::Delete));
    }

    fn next_state(&self, before: &World, step: Step) -> Option<World> {
        let (mut world, now) = (before.clone(), before.now);
        let keeps = |rule| !self.without.contains(&rule);
        let archived_if = |rule| if keeps(rule) { &before.archived } else { &before.catalog };
        match step {
            Step::Seal { is_tombstone } => {
                let offset = before.offsets;
                world.bucket.insert(Key::Extent { offset }, [(offset, is_tombstone)].into());
                world.catalog.sealed.insert(offset, is_tombstone);
                world.offsets += 1;
            }
            Step::Archive => world.archived = before.catalog.clone(),
            Step::LoseTheUnarchived => {
                (world.catalog, world.reader) = (before.archived.clone(), (0, None))
            }
            Step::Upload(worker) => {
                let input = archived_if(Rule::ArchivedInput);
                let (&offset, &is_tombstone) = before.records(input)?.last_key_value()?;
                let early_time = (!keeps(Rule::DateAfterwards)).then_some(now);
                let since = input.prefix.tombstones.get(&offset).copied().unwrap_or(early_time);
                let kept = (since.is_none_or(|it| it == now)).then_some((offset, is_tombstone));
                let (revision, end) = (input.prefix.revision + 1, offset + 1);
                let key = Key::Prefix { revision, attempt: before.attempts };
                world.bucket.insert(key, kept.into_iter().collect());
                let tombstones =
                    kept.filter(|_| is_tombstone).map(|_| (offset, since)).into_iter().collect();
                world.workers[worker] =
                    Some(Prefix { revision, end, object: Some(key), tombstones });
                world.attempts += 1;
            }
            Step::Record(worker) => {
                let prefix = world.workers[worker].take()?;
                if prefix.revision == before.catalog.prefix.revision + 1
                    || !keeps(Rule::NextRevisionOnly)
                {
                    world.catalog.prefix = prefix;
                }
            }
            Step::Date => {
                let prefix = &mut world.catalog.prefix;
                *prefix.tombstones.values_mut().find(|it| it.is_none())? = Some(now);
                prefix.revision += 1;
            }
            Step::Delete(key) => {
                let proof = archived_if(Rule::ArchivedProof);
                let is_pending = match key {
                    Key::Extent { offset } => offset >= proof.prefix.end,
                    Key::Prefix { revision, .. } => {
                        revision > proof.prefix.revision && keeps(Rule::SparePending)
                    }
                };
                if !is_pending && !proof.needs().contains(&key) {
                    world.bucket.remove(&key);
                }
            }
            Step::Read => {
                let (next, held) = before.reader;
                world.reader = match before.records(&before.catalog)?.range(next..).next() {
                    Some((&offset, &is_tombstone)) => {
                        (offset + 1, (!is_tombstone).then_some(offset))
                    }
                    None => (next.max(before.catalog.prefix.end), held),
                };
            }
            Step::Tick => (world.now, world.reader) = (now + 1, (0, None)),
        }
        (world != *before).then_some(world)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(
                "the cluster, and a restore, has the latest value (P1, P2)",
                |_, w: &World| {
                    [&w.catalog, &w.archived]
                        .iter()
                        .all(|it| w.records(it).is_some_and(|has| value(&has) == value(&it.sealed)))
                },
            ),
            Property::always("a reader at the end has the latest value", |_, w: &World| {
                let (next, held) = w.reader;
                w.catalog.sealed.range(next..).next().is_some() || held == value(&w.catalog.sealed)
            }),
            Property::sometimes("a value and its tombstone are both erased", |_, w: &World| {
                w.archived.sealed.len() > 1 && w.bucket.values().all(Records::is_empty)
            }),
        ]
    }
}
