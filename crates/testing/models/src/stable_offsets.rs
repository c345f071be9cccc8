//! A partition passes from one member of a group to another, while the first has a transaction open.
//!
//! Each member reads the one input record unless the group's offset is past it, and commits the offset
//! with its output. The two have different transactional ids, as in Kafka Streams, so only the group
//! can fence the first (KIP-447). Left out: all that `transactions` has.

use stateright::{Model, Property};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Rule {
    /// The member is checked when its offset is proposed, and so after the group has been enlisted.
    CheckAfterEnlisting,
    /// An offset is unstable from when it is proposed.
    CountProposedOffsets,
    /// OffsetFetch asks which offsets are unstable before it reads them.
    AskUnstableFirst,
}

impl Rule {
    pub const ALL: [Self; 3] =
        [Self::CheckAfterEnlisting, Self::CountProposedOffsets, Self::AskUnstableFirst];
}

#[derive(Clone, Debug)]
pub struct StableOffsets {
    pub without: Vec<Rule>,
}

/// How far the first member's offset has come.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
enum Commit {
    #[default]
    Sent,
    Enlisting,
    Proposed,
    Pending,
    Decided,
    Published,
    Dropped,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct World {
    commit: Commit,
    is_rebalanced: bool,
    /// What the second member's OffsetFetch has found so far.
    is_stable: bool,
    is_consumed: Option<bool>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Step {
    Advance,
    Abort,
    Rebalance,
    AskUnstable,
    ReadOffset,
}

impl Model for StableOffsets {
    type State = World;
    type Action = Step;

    fn init_states(&self) -> Vec<World> {
        vec![World::default()]
    }

    fn actions(&self, world: &World, steps: &mut Vec<Step>) {
        steps.extend([Step::Advance, Step::Abort, Step::Rebalance]);
        if world.is_rebalanced {
            steps.extend([Step::AskUnstable, Step::ReadOffset]);
        }
    }

    fn next_state(&self, before: &World, step: Step) -> Option<World> {
        use Commit::*;
        let (mut world, keeps) = (*before, |rule| !self.without.contains(&rule));
        match (step, world.commit) {
            (Step::Advance, Sent) if world.is_rebalanced => world.commit = Dropped,
            (Step::Advance, Enlisting)
                if world.is_rebalanced && keeps(Rule::CheckAfterEnlisting) =>
            {
                world.commit = Dropped
            }
            (Step::Advance, Sent) => world.commit = Enlisting,
            (Step::Advance, Enlisting) => world.commit = Proposed,
            (Step::Advance, Proposed) => world.commit = Pending,
            (Step::Advance, Pending) => world.commit = Decided,
            (Step::Advance, Decided) => world.commit = Published,
            (Step::Abort, Pending) => world.commit = Dropped,
            (Step::Advance | Step::Abort, _) => {}
            (Step::Rebalance, _) => world.is_rebalanced = true,
            (Step::AskUnstable, Pending | Decided) => {}
            (Step::AskUnstable, Proposed) if keeps(Rule::CountProposedOffsets) => {}
            (Step::AskUnstable, _) => world.is_stable = true,
            (Step::ReadOffset, _) if !world.is_stable && keeps(Rule::AskUnstableFirst) => {}
            (Step::ReadOffset, commit) => {
                world.is_consumed = world.is_consumed.or(Some(commit == Published))
            }
        }
        (world != *before).then_some(world)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        fn begins_again(world: &World) -> bool {
            world.is_stable && world.is_consumed == Some(false)
        }
        vec![
            Property::always("no input is processed twice", |_, w: &World| {
                !(begins_again(w) && w.commit == Commit::Published)
            }),
            Property::sometimes("the second member takes over", |_, w: &World| begins_again(w)),
            Property::sometimes("the first finishes", |_, w: &World| w.is_consumed == Some(true)),
        ]
    }
}
