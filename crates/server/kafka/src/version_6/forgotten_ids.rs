//! Keeps aiokafka from committing its old positions under the id that it gets when it is let in again.
//!
//! Until then, `quirks::last_commits` keeps it from committing them as an outsider.

use std::cell::Cell;

/// A member that was put out comes back as a newcomer, whose fence admits every topic. A commit that
/// it sends behind its join or its sync has the new id, but the old positions.
#[derive(Default)]
pub struct Readmission(Cell<Stage>);

#[derive(Clone, Copy, Default, PartialEq, Eq)]
enum Stage {
    #[default]
    Over,
    Joining,
    Assigned,
}

impl Readmission {
    pub fn begin(&self) {
        self.0.set(Stage::Joining);
    }

    pub fn note_assignment(&self) {
        self.step(Stage::Joining, Stage::Assigned);
    }

    /// It asks for the group's offsets, or joins again, only once it has dropped its old positions.
    pub fn end_if_assigned(&self) {
        self.step(Stage::Assigned, Stage::Over);
    }

    /// Told of a rebalance, it joins again, so this never lasts.
    pub fn refuses_commits(&self) -> bool {
        self.0.get() != Stage::Over
    }

    fn step(&self, from: Stage, to: Stage) {
        if self.0.get() == from {
            self.0.set(to);
        }
    }
}
