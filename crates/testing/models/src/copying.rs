//! Copies of the bucket and restores from them, as `weir-archive` does them.
//!
//! A copy takes each key as it is at some moment while the copy lasts. The cluster goes on meanwhile
//! and afterwards, through revivals too. It may be lost at any time, and more than once, and what it
//! wrote may reach the copy after the restore. Each segment names one checkpoint and gives out one
//! offset. Left out: snapshots, and all that `sealing` has.

use std::collections::{BTreeMap, BTreeSet};

use stateright::{Model, Property};

/// Each era has this many offsets and segments.
const BAND: u8 = 4;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Rule {
    /// Nothing is deleted that was needed when a copy began, until that ends.
    BackupWindow,
    /// The era comes from the operator's records, and not from the copy.
    OperatorsEra,
    /// No revival skips into the next era's offsets.
    StayInTheBand,
    /// A new era's archive begins at its own first segment.
    OwnSegments,
}

impl Rule {
    pub const ALL: [Self; 4] =
        [Self::BackupWindow, Self::OperatorsEra, Self::StayInTheBand, Self::OwnSegments];
}

#[derive(Clone, Debug)]
pub struct Copying {
    /// In all eras together.
    pub seals: usize,
    pub restores: u8,
    pub without: Vec<Rule>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Key {
    Segment(u8),
    Checkpoint(Seal),
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Seal {
    era: u8,
    segment: u8,
    offset: u8,
}

type Bucket = BTreeMap<Key, Seal>;

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct World {
    bucket: Bucket,
    last: Seal,
    copy: Bucket,
    /// While the copy is made: the last seal when it began, and the keys that it has yet to look at.
    copying: Option<(Seal, BTreeSet<Key>)>,
    /// What lost clusters wrote.
    late: Bucket,
    restores: u8,
    offsets: Vec<u8>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Step {
    Seal { revivals: u8 },
    Delete(Key),
    BeginCopy,
    Copy(Key),
    EndCopy,
    Restore,
    Arrive(Key),
}

fn newest_segment(bucket: &Bucket) -> Option<Seal> {
    bucket.iter().rfind(|(key, _)| matches!(key, Key::Segment(_))).map(|(_, &seal)| seal)
}

impl World {
    fn seal(&mut self, seal: Seal) {
        self.bucket.insert(Key::Checkpoint(seal), seal);
        self.bucket.entry(Key::Segment(seal.segment)).or_insert(seal);
        self.offsets.push(seal.offset);
        self.last = seal;
    }

    fn has_copy(&self) -> bool {
        self.copying.is_none() && !self.copy.is_empty()
    }
}

impl Model for Copying {
    type State = World;
    type Action = Step;

    fn init_states(&self) -> Vec<World> {
        let mut world = World::default();
        world.seal(Seal::default());
        vec![world]
    }

    fn actions(&self, world: &World, steps: &mut Vec<Step>) {
        if world.offsets.len() < self.seals {
            steps.extend([0, BAND - 2].map(|revivals| Step::Seal { revivals }));
            steps.extend(
                (world.has_copy() && world.restores < self.restores).then_some(Step::Restore),
            );
        }
        steps.extend(world.bucket.keys().copied().map(Step::Delete));
        steps.extend(world.late.keys().copied().map(Step::Arrive));
        match &world.copying {
            None => steps.extend(world.copy.is_empty().then_some(Step::BeginCopy)),
            Some((_, listed)) => {
                steps.extend(listed.iter().chain(world.bucket.keys()).copied().map(Step::Copy));
                steps.extend(listed.is_empty().then_some(Step::EndCopy));
            }
        }
    }

    fn next_state(&self, before: &World, step: Step) -> Option<World> {
        let (mut world, last) = (before.clone(), before.last);
        let keeps = |rule| !self.without.contains(&rule);
        match step {
            Step::Seal { revivals } => {
                let offset = last.offset + 1 + revivals;
                if offset / BAND == last.era || !keeps(Rule::StayInTheBand) {
                    world.seal(Seal { segment: last.segment + 1, offset, ..last });
                }
            }
            Step::Delete(key) => {
                let copying = before.copying.as_ref().filter(|_| keeps(Rule::BackupWindow));
                let horizon = copying.map_or(last, |&(began, _)| began);
                if matches!(key, Key::Checkpoint(seal) if seal < horizon) {
                    world.bucket.remove(&key);
                }
            }
            Step::BeginCopy => {
                world.copying = Some((last, before.bucket.keys().copied().collect()))
            }
            Step::Copy(key) => {
                world.copying.as_mut()?.1.remove(&key);
                world.copy.extend(before.bucket.get_key_value(&key));
            }
            Step::EndCopy => world.copying = None,
            Step::Restore => {
                let shown = newest_segment(&before.copy)?;
                world.late.extend(std::mem::replace(&mut world.bucket, before.copy.clone()));
                world.late.retain(|key, _| matches!(key, Key::Segment(_)));
                world.restores += 1;
                let era = if keeps(Rule::OperatorsEra) { world.restores } else { shown.era + 1 };
                let segment = if keeps(Rule::OwnSegments) { era * BAND } else { shown.segment + 1 };
                world.seal(Seal { era, segment, offset: era * BAND });
            }
            Step::Arrive(key) => drop(world.bucket.insert(key, before.late[&key])),
        }
        (world != *before).then_some(world)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always("offsets rise (P3)", |_, w: &World| {
                w.offsets.is_sorted_by(|a, b| a < b)
            }),
            Property::always("a copy has a checkpoint (P2)", |_, w: &World| {
                !w.has_copy() || w.copy.keys().any(|key| matches!(key, Key::Checkpoint(_)))
            }),
            Property::always(
                "the archive ends with the cluster's own seal (P2)",
                |_, w: &World| newest_segment(&w.bucket) == Some(w.last),
            ),
            Property::sometimes("every restore is made", |model: &Self, w: &World| {
                w.restores == model.restores
            }),
        ]
    }
}
