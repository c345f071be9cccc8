//! Sealing, with deletion, the archive, its pruning and a restore, as `weir-catalog` does them.
//!
//! Leaders are not in the state. Whatever maintenance decides is a *deed*, which is carried out any
//! time later or never: that covers a deposed leader, a pause and a late PUT alike. A range may be
//! uploaded by two leaders, and an upload may land again after it was deleted. The old cluster keeps
//! running through a restore. Left out: folds, and checkpoints as objects of their own.

mod archive;
mod world;

use stateright::{Model, Property};

use archive::{ArchiveSegment, Generation, Object, Version};
use world::World;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Rule {
    /// A `Seal` must start where the recorded history ends.
    From,
    /// A range leaves the log only once its `Seal` is archived.
    TruncateAfterArchive,
    /// Only an archived catalog proves that an object may go.
    DeleteAfterArchive,
    /// An object that the catalog does not name is left alone while it may yet be recorded.
    SpareThePending,
    /// Segments are create-only.
    CreateOnly,
    /// A leader whose segment was taken goes on from what that holds.
    ReadTheSegment,
    /// `Archived` is believed only of the next segment.
    NextSegmentOnly,
    /// A generation prunes only the segments after its claim.
    KeepTheClaim,
    /// A restore checks that its claim did not land in a segment that had been pruned.
    CheckTheClaim,
}

impl Rule {
    pub const ALL: [Self; 9] = [
        Self::From,
        Self::TruncateAfterArchive,
        Self::DeleteAfterArchive,
        Self::SpareThePending,
        Self::CreateOnly,
        Self::ReadTheSegment,
        Self::NextSegmentOnly,
        Self::KeepTheClaim,
        Self::CheckTheClaim,
    ];
}

#[derive(Clone, Debug)]
pub struct Sealing {
    pub ranges: u8,
    /// Seals and raised log starts, in one catalog.
    pub commands: usize,
    /// How many may be under way at once.
    pub deeds: usize,
    pub restores: bool,
    pub without: Vec<Rule>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Deed {
    Fill { by: Generation, number: u8, segment: ArchiveSegment },
    Report { number: u8, through: Version },
    Snapshot { number: u8, version: Version },
    DeleteSnapshot(u8),
    DeleteSegment(u8),
    Delete(Object),
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Step {
    Upload(Object),
    Record(Object),
    RaiseStart(Generation),
    Decide(Deed),
    Do(Deed),
    Abandon(Deed),
    Restore,
}

impl Sealing {
    fn keeps(&self, rule: Rule) -> bool {
        !self.without.contains(&rule)
    }
}

impl Model for Sealing {
    type State = World;
    type Action = Step;

    fn init_states(&self) -> Vec<World> {
        vec![World::new()]
    }

    fn actions(&self, world: &World, steps: &mut Vec<Step>) {
        world.steps(self, steps);
    }

    fn next_state(&self, before: &World, step: Step) -> Option<World> {
        let mut after = before.clone();
        after.take(self, step)?;
        (after != *before).then_some(after)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always("ranges follow one another (P3)", |_, w: &World| w.is_dense()),
            Property::always("what left a log is archived (P2)", Self::archives_all),
            Property::always("no live object is deleted (I8)", |_, w: &World| w.is_readable()),
            Property::sometimes("all is sealed, and pruned", |model: &Self, world: &World| {
                world.has_done_all(model)
            }),
        ]
    }
}
