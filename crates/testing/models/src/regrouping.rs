//! The rewriting of shared objects by topic, beside erasure, sweeps and a copy of the bucket that lags.
//!
//! One root has two ranges, each of which is an object with an extent of two topics. Two workers race, and either
//! may pause or crash at any step. Each regroups the root by topic, or erases from one object as a revision does.
//! A topic or a range is released and swept meanwhile, and the catalog may lose all that is not archived. A copy
//! of the bucket may lack whatever was written since the horizon, and has every deletion.
//! Left out: generations, moves, folds and compaction.

use std::collections::{BTreeMap, BTreeSet};

use stateright::{Model, Property};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Rule {
    /// A step is recorded only on top of the one that it was made from.
    NextStepOnly,
    /// A worker reads only what is archived.
    ReadArchived,
    /// Deletion goes by the horizon.
    HorizonsProof,
    /// An object that may yet be recorded stays.
    SparePending,
    /// If a sweep has been into the root, what regrouping records gets a pass of erasure.
    EraseAfterASweep,
    /// So it does if a sweep that began before it is recorded after it.
    EraseAfterALateSweep,
    /// A restore that lacks a regrouped object takes an earlier revision of the index.
    RestoreGoesBack,
}

impl Rule {
    pub const ALL: [Self; 7] = [
        Self::NextStepOnly,
        Self::ReadArchived,
        Self::HorizonsProof,
        Self::SparePending,
        Self::EraseAfterASweep,
        Self::EraseAfterALateSweep,
        Self::RestoreGoesBack,
    ];
}

#[derive(Clone, Debug)]
pub struct Regrouping {
    pub attempts: u8,
    pub without: Vec<Rule>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Extent {
    topic: u8,
    range: u8,
}

/// What is released: the first topic, as by a purge, or the first range, as by retention.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Release {
    Topic,
    Range,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Key {
    Sealed {
        range: u8,
    },
    /// It is named after what it holds, so that tries share it.
    Regrouped {
        topic: u8,
        extents: usize,
    },
    Revised {
        step: u8,
        attempt: u8,
    },
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct Root {
    steps: u8,
    is_regrouped: bool,
    places: BTreeMap<Extent, Key>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct Catalog {
    root: Root,
    released: Option<Release>,
    is_swept: bool,
    /// No pass has found the swept extents gone since one was planned.
    wants_erasure: bool,
}

/// A sweep that has deleted, and is yet to be recorded.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Swept {
    has_left_some: bool,
    saw_regrouped: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct World {
    bucket: BTreeMap<Key, BTreeSet<Extent>>,
    /// Those that were written since the horizon.
    young: BTreeSet<Key>,
    catalog: Catalog,
    archived: Catalog,
    horizon: Catalog,
    workers: [Option<Root>; 2],
    sweep: Option<Swept>,
    attempts: u8,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Step {
    Release(Release),
    Sweep,
    RecordSweep,
    EndErasure,
    Archive,
    PassAWindow,
    LoseTheUnarchived,
    Regroup(usize),
    Erase(usize, Key),
    Record(usize),
    DeleteOrphan(Key),
}

fn all_extents() -> impl Iterator<Item = Extent> {
    (0..4).map(|n| Extent { topic: n % 2, range: n / 2 })
}

impl Catalog {
    fn needs(&self, extent: &Extent) -> bool {
        match self.released {
            Some(Release::Topic) => extent.topic > 0,
            Some(Release::Range) => extent.range > 0,
            None => true,
        }
    }

    fn is_unswept(&self, extent: &Extent) -> bool {
        !self.is_swept || self.needs(extent)
    }

    /// An object in which all has been swept is an orphan, though the index lists it.
    fn names(&self, key: Key) -> bool {
        self.root.places.iter().any(|(extent, &it)| it == key && self.is_unswept(extent))
    }

    fn may_record(&self, key: Key) -> bool {
        match key {
            Key::Sealed { .. } => false,
            Key::Regrouped { .. } => !self.root.is_regrouped,
            Key::Revised { step, .. } => step > self.root.steps,
        }
    }
}

impl World {
    fn has(&self, root: &Root, extent: &Extent) -> bool {
        let object = root.places.get(extent).and_then(|key| self.bucket.get(key));
        object.is_some_and(|it| it.contains(extent))
    }

    /// Whether a copy that lacks all that is young has what the archive needs, by way of this root.
    fn copy_is_whole(&self, root: &Root) -> bool {
        let mut needed = all_extents().filter(|it| self.archived.needs(it));
        needed.all(|it| self.has(root, &it) && !self.young.contains(&root.places[&it]))
    }

    /// Whether an object that the catalog names has records that are released.
    fn keeps_the_released(&self, catalog: &Catalog) -> bool {
        let mut named = self.bucket.iter().filter(|(key, _)| catalog.names(**key));
        named.any(|(_, extents)| extents.iter().any(|it| !catalog.needs(it)))
    }

    /// Copies the unswept extents of the chosen objects. `None` if one is missing.
    fn rewrite(
        &mut self,
        input: &Catalog,
        is_chosen: impl Fn(Key) -> bool,
        into: impl Fn(Extent) -> Key,
    ) -> Option<Root> {
        let mut root = Root { steps: input.root.steps + 1, ..input.root.clone() };
        let before = self.clone();
        for (&extent, _) in input.root.places.iter().filter(|(_, key)| is_chosen(**key)) {
            root.places.remove(&extent);
            if input.is_unswept(&extent) {
                let key = into(extent);
                if !before.bucket.contains_key(&key) {
                    before.has(&input.root, &extent).then_some(())?;
                    self.bucket.entry(key).or_default().insert(extent);
                    self.young.insert(key);
                }
                root.places.insert(extent, key);
            }
        }
        self.attempts += 1;
        Some(root)
    }
}

impl Model for Regrouping {
    type State = World;
    type Action = Step;

    fn init_states(&self) -> Vec<World> {
        let mut world = World::default();
        for extent in all_extents() {
            let key = Key::Sealed { range: extent.range };
            world.bucket.entry(key).or_default().insert(extent);
            world.catalog.root.places.insert(extent, key);
        }
        vec![World { archived: world.catalog.clone(), horizon: world.catalog.clone(), ..world }]
    }

    fn actions(&self, world: &World, steps: &mut Vec<Step>) {
        use Step::*;
        steps.extend([self::Release::Topic, self::Release::Range].map(Release));
        steps.extend([Sweep, RecordSweep, EndErasure, Archive, PassAWindow, LoseTheUnarchived]);
        steps.extend([Record(0), Record(1)]);
        steps.extend(world.bucket.keys().copied().map(DeleteOrphan));
        for worker in (0..2).filter(|_| world.attempts < self.attempts) {
            steps.push(Regroup(worker));
            steps.extend(world.bucket.keys().map(|&key| Erase(worker, key)));
        }
    }

    fn next_state(&self, before: &World, step: Step) -> Option<World> {
        let mut world = before.clone();
        let keeps = |rule| !self.without.contains(&rule);
        let World { catalog, archived, .. } = before;
        let proof = if keeps(Rule::HorizonsProof) { &before.horizon } else { archived };
        let read = if keeps(Rule::ReadArchived) { archived } else { catalog };
        match step {
            Step::Release(what) => _ = world.catalog.released.get_or_insert(what),
            Step::Sweep => {
                (proof.released.is_some() && !archived.is_swept).then_some(())?;
                world
                    .bucket
                    .retain(|key, it| !archived.names(*key) || it.iter().any(|it| proof.needs(it)));
                let has_left_some = world.keeps_the_released(archived);
                world.sweep =
                    Some(Swept { has_left_some, saw_regrouped: archived.root.is_regrouped });
            }
            Step::RecordSweep => {
                let Swept { has_left_some, saw_regrouped } = world.sweep.take()?;
                let is_late = catalog.root.is_regrouped && !saw_regrouped;
                world.catalog.is_swept = true;
                world.catalog.wants_erasure |=
                    has_left_some || is_late && keeps(Rule::EraseAfterALateSweep);
            }
            Step::EndErasure => world.catalog.wants_erasure &= before.keeps_the_released(catalog),
            Step::Archive => world.archived = catalog.clone(),
            Step::PassAWindow => (world.horizon, world.young) = (archived.clone(), BTreeSet::new()),
            Step::LoseTheUnarchived => world.catalog = archived.clone(),
            Step::Regroup(worker) => {
                (!read.root.is_regrouped).then_some(())?;
                let count = |topic| {
                    all_extents().filter(|it| it.topic == topic && read.is_unswept(it)).count()
                };
                let into = |Extent { topic, .. }| Key::Regrouped { topic, extents: count(topic) };
                world.workers[worker] =
                    Some(Root { is_regrouped: true, ..world.rewrite(read, |_| true, into)? });
            }
            Step::Erase(worker, key) => {
                (read.wants_erasure && read.names(key)).then_some(())?;
                let revised = Key::Revised { step: read.root.steps + 1, attempt: before.attempts };
                world.workers[worker] = Some(world.rewrite(read, |it| it == key, |_| revised)?);
            }
            Step::Record(worker) => {
                let root = world.workers[worker].take()?;
                if root.steps == catalog.root.steps + 1 || !keeps(Rule::NextStepOnly) {
                    let regroups = root.is_regrouped && !catalog.root.is_regrouped;
                    world.catalog.wants_erasure |=
                        regroups && catalog.is_swept && keeps(Rule::EraseAfterASweep);
                    world.catalog.root = root;
                }
            }
            Step::DeleteOrphan(key) => {
                let stays =
                    |it: &Catalog| it.names(key) || it.may_record(key) && keeps(Rule::SparePending);
                if !stays(archived) && !stays(proof) {
                    world.bucket.remove(&key);
                }
            }
        }
        let World { young, bucket, .. } = &mut world;
        young.retain(|key| bucket.contains_key(key));
        (world != *before).then_some(world)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(
                "the cluster, and a restore, has every record (P1, P2)",
                |_, w: &World| {
                    let is_whole =
                        |it: &Catalog| all_extents().all(|e| !it.needs(&e) || w.has(&it.root, &e));
                    is_whole(&w.catalog) && is_whole(&w.archived)
                },
            ),
            Property::always(
                "so has a restore from a copy that lags (P2)",
                |model: &Self, w: &World| {
                    let goes_back = !model.without.contains(&Rule::RestoreGoesBack);
                    w.copy_is_whole(&w.archived.root)
                        || goes_back && w.copy_is_whole(&w.horizon.root)
                },
            ),
            Property::always(
                "what is released is gone, or something is to remove it",
                |_, w: &World| {
                    !w.catalog.is_swept
                        || w.catalog.wants_erasure
                        || !w.keeps_the_released(&w.catalog)
                },
            ),
            Property::sometimes("only one topic's own object is left", |_, w: &World| {
                matches!(Vec::from_iter(w.bucket.keys())[..], [Key::Regrouped { .. }])
            }),
        ]
    }
}
