//! The rewriting of shared objects by topic, as `journal/rewriting-history-by-topic.md` designs it. It is not built.
//!
//! One root has two ranges, each of which is an object with an extent of two topics. Two workers race, and either
//! may pause or crash at any step. Each regroups the root by topic, or erases from one object as a revision does.
//! One topic may be released and swept meanwhile, and the catalog may lose all that is not archived.
//! Left out: copies of the bucket, generations, moves and the backup window.

use std::collections::{BTreeMap, BTreeSet};

use stateright::{Model, Property};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Rule {
    /// A root is replaced only by one that was made from it.
    SameRootOnly,
    /// A worker reads only what is archived.
    ArchivedInput,
    /// Deletion goes by an archived catalog.
    ArchivedProof,
    /// An object that was made from the present root or a later one stays, since it may yet be recorded.
    SparePending,
    /// If a sweep has ended since the worker read its input, the new root is swept again.
    SweepAgain,
}

impl Rule {
    pub const ALL: [Self; 5] = [
        Self::SameRootOnly,
        Self::ArchivedInput,
        Self::ArchivedProof,
        Self::SparePending,
        Self::SweepAgain,
    ];
}

#[derive(Clone, Debug)]
pub struct Regrouping {
    pub attempts: u8,
    pub without: Vec<Rule>,
}

/// The topic that may be released.
const DOOMED: u8 = 0;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Extent {
    topic: u8,
    range: u8,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Key {
    Sealed { range: u8 },
    Rewritten { from_revision: u8, attempt: u8, part: u8 },
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct Root {
    revision: u8,
    places: BTreeMap<Extent, Key>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct Catalog {
    root: Root,
    is_released: bool,
    is_swept: bool,
    /// A sweep has left released extents in the bucket, and no pass has yet found them all gone.
    wants_erasure: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct Proposal {
    root: Root,
    input_was_swept: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct World {
    bucket: BTreeMap<Key, BTreeSet<Extent>>,
    catalog: Catalog,
    archived: Catalog,
    workers: [Option<Proposal>; 2],
    attempts: u8,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Step {
    Release,
    Sweep,
    EndErasure,
    Archive,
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
        !(self.is_released && extent.topic == DOOMED)
    }

    fn names(&self, key: Key) -> bool {
        self.root.places.values().any(|&it| it == key)
    }
}

impl World {
    fn has(&self, catalog: &Catalog, extent: &Extent) -> bool {
        let object = catalog.root.places.get(extent).and_then(|key| self.bucket.get(key));
        object.is_some_and(|it| it.contains(extent))
    }

    /// Whether an object that the catalog names, and that is therefore no orphan, has the doomed topic's records.
    fn keeps_the_doomed(&self) -> bool {
        let mut named = self.bucket.iter().filter(|(key, _)| self.catalog.names(**key));
        named.any(|(_, extents)| extents.iter().any(|it| it.topic == DOOMED))
    }

    /// Copies the needed extents of the chosen objects, each into the part that is given. `None` if one is missing.
    fn rewrite(
        &mut self,
        input: &Catalog,
        is_chosen: impl Fn(Key) -> bool,
        part_of: impl Fn(Extent) -> u8,
    ) -> Option<Proposal> {
        let (from_revision, attempt) = (input.root.revision, self.attempts);
        let mut root = Root { revision: from_revision + 1, ..input.root.clone() };
        for (&extent, _) in input.root.places.iter().filter(|(_, key)| is_chosen(**key)) {
            root.places.remove(&extent);
            if input.needs(&extent) {
                self.has(input, &extent).then_some(())?;
                let key = Key::Rewritten { from_revision, attempt, part: part_of(extent) };
                self.bucket.entry(key).or_default().insert(extent);
                root.places.insert(extent, key);
            }
        }
        self.attempts += 1;
        Some(Proposal { root, input_was_swept: input.is_swept })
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
        vec![World { archived: world.catalog.clone(), ..world }]
    }

    fn actions(&self, world: &World, steps: &mut Vec<Step>) {
        use Step::*;
        steps.extend([
            Release,
            Sweep,
            EndErasure,
            Archive,
            LoseTheUnarchived,
            Record(0),
            Record(1),
        ]);
        steps.extend(world.bucket.keys().copied().map(DeleteOrphan));
        for worker in (0..2).filter(|_| world.attempts < self.attempts) {
            steps.push(Regroup(worker));
            steps.extend(world.bucket.keys().map(|&key| Erase(worker, key)));
        }
    }

    fn next_state(&self, before: &World, step: Step) -> Option<World> {
        let mut world = before.clone();
        let keeps = |rule| !self.without.contains(&rule);
        let archived_if = |rule| if keeps(rule) { &before.archived } else { &before.catalog };
        let (input, proof) = (archived_if(Rule::ArchivedInput), archived_if(Rule::ArchivedProof));
        match step {
            Step::Release => world.catalog.is_released = true,
            Step::Sweep => {
                (proof.is_released && !before.catalog.is_swept).then_some(())?;
                world
                    .bucket
                    .retain(|key, it| !proof.names(*key) || it.iter().any(|it| proof.needs(it)));
                world.catalog.is_swept = true;
                world.catalog.wants_erasure = world.keeps_the_doomed();
            }
            Step::EndErasure => world.catalog.wants_erasure &= before.keeps_the_doomed(),
            Step::Archive => world.archived = before.catalog.clone(),
            Step::LoseTheUnarchived => world.catalog = before.archived.clone(),
            Step::Regroup(worker) => {
                world.workers[worker] = Some(world.rewrite(input, |_| true, |it| it.topic)?);
            }
            Step::Erase(worker, key) => {
                (input.wants_erasure && input.names(key)).then_some(())?;
                world.workers[worker] = Some(world.rewrite(input, |it| it == key, |_| 0)?);
            }
            Step::Record(worker) => {
                let Proposal { root, input_was_swept } = world.workers[worker].take()?;
                if root.revision == before.catalog.root.revision + 1 || !keeps(Rule::SameRootOnly) {
                    world.catalog.root = root;
                    world.catalog.is_swept &= input_was_swept || !keeps(Rule::SweepAgain);
                }
            }
            Step::DeleteOrphan(key) => {
                let is_pending = matches!(key, Key::Rewritten { from_revision, .. }
                    if from_revision >= proof.root.revision && keeps(Rule::SparePending));
                if !is_pending && !proof.names(key) {
                    world.bucket.remove(&key);
                }
            }
        }
        (world != *before).then_some(world)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(
                "the cluster, and a restore, has every record (P1, P2)",
                |_, w: &World| {
                    let is_whole =
                        |it: &Catalog| all_extents().all(|e| !it.needs(&e) || w.has(it, &e));
                    is_whole(&w.catalog) && is_whole(&w.archived)
                },
            ),
            Property::always(
                "what is released is gone, or something is to remove it",
                |_, w: &World| {
                    !w.catalog.is_swept || w.catalog.wants_erasure || !w.keeps_the_doomed()
                },
            ),
            Property::sometimes("only one topic's own object is left", |_, w: &World| {
                w.bucket.len() == 1
            }),
        ]
    }
}
