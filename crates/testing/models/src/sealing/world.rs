//! One shard, its catalog and the bucket, and the same again after a restore.

use super::archive::{
    ArchiveSegment, Bucket, Generation, MOST_SEGMENTS, Object, Objects, Replay, Version,
};
use super::{Deed, Rule, Sealing, Step};

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct World {
    bucket: Bucket,
    /// Each has been in the bucket at some time, so its leader may record it.
    uploaded: Objects,
    /// By generation.
    catalogs: Vec<Catalog>,
    /// Sorted.
    deeds: Vec<Deed>,
    restore: Restore,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct Catalog {
    commands: Vec<Command>,
    archived: u8,
    next_segment: u8,
    /// The first that it may prune.
    own_segments: u8,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Command {
    Seal(Object),
    /// By one range.
    RaiseStart,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Restore {
    Unstarted,
    Reading { replay: Replay, snapshot: Option<u8> },
    Claiming { replay: Replay, first_tried: u8 },
    Checking { replay: Replay, first_tried: u8 },
    Done,
}

fn sealed(commands: &[Command]) -> impl Iterator<Item = Object> {
    commands.iter().filter_map(|command| match command {
        Command::Seal(object) => Some(*object),
        Command::RaiseStart => None,
    })
}

fn live(commands: &[Command]) -> impl Iterator<Item = Object> {
    sealed(commands).skip(commands.iter().filter(|c| **c == Command::RaiseStart).count())
}

impl Catalog {
    /// All of its commands, or only the archived ones.
    fn seen(&self, waits_for_the_archive: bool) -> &[Command] {
        if waits_for_the_archive { &self.commands[..self.archived.into()] } else { &self.commands }
    }
}

impl Sealing {
    /// A shard truncates as soon as it may. A restore must find all of that, and so must the one
    /// that has happened, whatever the old cluster went on to do.
    pub(super) fn archives_all(&self, world: &World) -> bool {
        let Some(found) = world.bucket.replay() else { return false };
        let newest = &world.catalogs[world.catalogs.len() - 1].commands;
        world.catalogs.iter().all(|catalog| {
            sealed(catalog.seen(self.keeps(Rule::TruncateAfterArchive))).all(|dropped| {
                let is_in = |commands| sealed(commands).any(|object| object == dropped);
                is_in(world.commands(found)) && is_in(newest)
            })
        })
    }
}

impl World {
    pub(super) fn new() -> Self {
        Self {
            bucket: Bucket::default(),
            uploaded: Objects::default(),
            catalogs: vec![Catalog::default()],
            deeds: Vec::new(),
            restore: Restore::Unstarted,
        }
    }

    pub(super) fn is_dense(&self) -> bool {
        let is_dense = |c: &Catalog| sealed(&c.commands).zip(0..).all(|(o, at)| o.range == at);
        self.catalogs.iter().all(is_dense)
    }

    /// For the newest cluster, and for one that would be restored now.
    pub(super) fn is_readable(&self) -> bool {
        let newest = &self.catalogs[self.catalogs.len() - 1].commands;
        let found = self.bucket.replay().map_or(&[][..], |found| self.commands(found));
        live(newest).chain(live(found)).all(|object| self.bucket.objects.has(object))
    }

    pub(super) fn has_done_all(&self, model: &Sealing) -> bool {
        let newest = &self.catalogs[self.catalogs.len() - 1];
        usize::from(newest.archived) == model.commands
            && self.bucket.segment(0).is_none()
            && (self.restore == Restore::Done) == model.restores
    }

    fn commands(&self, version: Version) -> &[Command] {
        &self.catalogs[version.generation as usize].commands[..version.commands.into()]
    }

    pub(super) fn steps(&self, model: &Sealing, steps: &mut Vec<Step>) {
        for (generation, catalog) in [Generation::Old, Generation::New].iter().zip(&self.catalogs) {
            let recorded = sealed(&catalog.commands).count() as u8;
            let has_room = catalog.commands.len() < model.commands;
            // The next range may go up before the last one is recorded.
            for object in objects(model).filter(|o| o.generation == *generation) {
                steps.extend((object.range <= recorded + 1).then_some(Step::Upload(object)));
                let follows = object.range == recorded || !model.keeps(Rule::From);
                if has_room && follows && self.uploaded.has(object) {
                    steps.push(Step::Record(object));
                }
            }
            if has_room && live(&catalog.commands).next().is_some() {
                steps.push(Step::RaiseStart(*generation));
            }
            if self.deeds.len() < model.deeds {
                self.decisions(model, *generation, &mut |deed| steps.push(Step::Decide(deed)));
            }
        }
        steps.extend(self.deeds.iter().flat_map(|&deed| [Step::Do(deed), Step::Abandon(deed)]));
        steps.extend(model.restores.then_some(Step::Restore));
    }

    /// What a leader that sees the catalog as it is now may set out to do.
    fn decisions(&self, model: &Sealing, generation: Generation, decide: &mut dyn FnMut(Deed)) {
        let catalog = &self.catalogs[generation as usize];
        let (number, after) = (catalog.next_segment, catalog.archived);
        let version = Version { generation, commands: catalog.commands.len() as u8 };
        if after < version.commands && usize::from(number) + 1 < MOST_SEGMENTS {
            let segment = ArchiveSegment::Commands { after, through: version };
            decide(Deed::Fill { by: generation, number, segment });
        }
        if number > 0 && self.bucket.snapshots[usize::from(number)].is_none() {
            decide(Deed::Snapshot { number, version: Version { generation, commands: after } });
        }

        let mut older = self.bucket.snapshot_numbers().filter(|&n| n <= number).skip(1);
        let first = if model.keeps(Rule::KeepTheClaim) { catalog.own_segments } else { 0 };
        let covered =
            (first..older.next().unwrap_or(0)).filter(|&n| self.bucket.segment(n).is_some());
        covered
            .map(Deed::DeleteSegment)
            .chain(older.map(Deed::DeleteSnapshot))
            .for_each(&mut *decide);

        let proof = catalog.seen(model.keeps(Rule::DeleteAfterArchive));
        for object in objects(model).filter(|&object| self.bucket.objects.has(object)) {
            let is_ahead = usize::from(object.range) >= sealed(proof).count();
            let is_pending =
                object.generation > generation || (object.generation == generation && is_ahead);
            let is_spared = is_pending && model.keeps(Rule::SpareThePending);
            if !is_spared && live(proof).all(|named| named != object) {
                decide(Deed::Delete(object));
            }
        }
    }

    pub(super) fn take(&mut self, model: &Sealing, step: Step) -> Option<()> {
        match step {
            Step::Upload(object) => {
                self.uploaded.set(object, true);
                self.bucket.objects.set(object, true);
            }
            Step::Record(object) => {
                self.catalogs[object.generation as usize].commands.push(Command::Seal(object));
            }
            Step::RaiseStart(by) => self.catalogs[by as usize].commands.push(Command::RaiseStart),
            Step::Decide(deed) => self.begin(deed),
            Step::Do(deed) | Step::Abandon(deed) => {
                self.deeds.retain(|other| *other != deed);
                if step == Step::Do(deed) {
                    self.carry_out(model, deed);
                }
            }
            Step::Restore => self.restore = self.restore_further(model)?,
        }
        Some(())
    }

    fn begin(&mut self, deed: Deed) {
        if let Err(at) = self.deeds.binary_search(&deed) {
            self.deeds.insert(at, deed);
        }
    }

    fn carry_out(&mut self, model: &Sealing, deed: Deed) {
        match deed {
            Deed::Fill { by, number, segment } => {
                if !model.keeps(Rule::CreateOnly) {
                    self.bucket.segments[usize::from(number)] = None;
                }
                let held = self.bucket.fill(number, segment);
                let believed = if model.keeps(Rule::ReadTheSegment) { held } else { segment };
                if let ArchiveSegment::Commands { through, .. } = believed
                    && through.generation == by
                {
                    self.begin(Deed::Report { number, through });
                }
            }
            Deed::Report { number, through } => {
                let catalog = &mut self.catalogs[through.generation as usize];
                if number == catalog.next_segment || !model.keeps(Rule::NextSegmentOnly) {
                    (catalog.next_segment, catalog.archived) = (number + 1, through.commands);
                }
            }
            Deed::Snapshot { number, version } => {
                self.bucket.snapshots[usize::from(number)].get_or_insert(version);
            }
            Deed::DeleteSnapshot(number) => self.bucket.snapshots[usize::from(number)] = None,
            Deed::DeleteSegment(number) => self.bucket.segments[usize::from(number)] = None,
            Deed::Delete(object) => self.bucket.objects.set(object, false),
        }
    }

    /// One request to the bucket. `None` if the restore is over, or gives up.
    fn restore_further(&mut self, model: &Sealing) -> Option<Restore> {
        let newest = self.bucket.snapshot_numbers().next();
        Some(match self.restore {
            Restore::Unstarted => {
                Restore::Reading { replay: self.bucket.begin_replay(), snapshot: newest }
            }
            Restore::Reading { replay, snapshot } => match self.bucket.segment(replay.next) {
                Some(segment) => Restore::Reading { replay: replay.then(segment)?, snapshot },
                None if snapshot != newest => Restore::Unstarted,
                None => Restore::Claiming { replay, first_tried: replay.next },
            },
            Restore::Claiming { replay, .. } if usize::from(replay.next) + 2 >= MOST_SEGMENTS => {
                None?
            }
            Restore::Claiming { replay, first_tried } => {
                let held = self.bucket.fill(replay.next, ArchiveSegment::Claim);
                let replay = replay.then(held)?;
                match held {
                    ArchiveSegment::Claim => Restore::Checking { replay, first_tried },
                    ArchiveSegment::Commands { .. } => Restore::Claiming { replay, first_tried },
                }
            }
            Restore::Checking { first_tried, .. }
                if newest > Some(first_tried) && model.keeps(Rule::CheckTheClaim) =>
            {
                Restore::Unstarted
            }
            Restore::Checking { replay: Replay { next, version }, .. } => {
                let (commands, archived) = (self.commands(version).to_vec(), version.commands);
                self.catalogs.push(Catalog {
                    commands,
                    archived,
                    next_segment: next,
                    own_segments: next,
                });
                Restore::Done
            }
            Restore::Done => None?,
        })
    }
}

/// The old cluster's first range has two leaders. More would add states and no new kind of race.
fn objects(model: &Sealing) -> impl Iterator<Item = Object> {
    let of = |generation, range, attempt| Object { generation, range, attempt };
    let firsts = (0..model.ranges)
        .flat_map(move |range| [of(Generation::Old, range, 0), of(Generation::New, range, 0)]);
    firsts.chain([of(Generation::Old, 0, 1)])
}
