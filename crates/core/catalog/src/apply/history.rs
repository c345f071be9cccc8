//! The commands that change the history: a seal adds to it, a fold moves its oldest roots into the
//! bucket, a sweep takes out what has been deleted, and a step of erasure replaces a root.
//!
//! The history itself checks that nothing is skipped or repeated. What is checked here is that new
//! objects are of the present generation, and a seal's of its shard's present incarnation.

use std::sync::Arc;

use weir_index::{ErasureStep, Fold, Seal, Swept};
use weir_types::{Generation, format};

use crate::backlog::Reveals;
use crate::command::Accepted;
use crate::{Catalog, Command, Outcome, Rejection};

impl Catalog {
    /// Those that are recorded, and wait for the archive.
    pub fn unarchived_seals(&self) -> impl Iterator<Item = Seal> {
        let seals = self.backlog.entries().filter(|it| matches!(it.reveals, Reveals::Sealed(..)));
        seals.filter_map(|it| match format::decode(&it.applied.command) {
            Ok(Command::Seal(seal)) => Some(seal),
            _ => None,
        })
    }

    /// The shard hears of it, and drops the range, only once this is archived.
    pub(crate) fn record_seal(&mut self, seal: Seal) -> Result<Accepted, Rejection> {
        let (shard, to, cut_at) = (seal.range.shard, seal.range.to, seal.cut_at);
        self.check_generation(seal.range.generation)?;
        self.check_incarnation(shard, seal.range.incarnation)?;
        let is_awaited = |id| self.may_be_recovered(id) || self.may_have_arrived(id, shard);
        if self.revival.is_some() && seal.extents().any(|it| is_awaited(it.partition)) {
            return Err(Rejection::AwaitsShards);
        }
        let (topics, version) = (&self.topics, self.version);
        Arc::make_mut(&mut self.history).record(seal, |partition, sealed_end| {
            Some(topics.numbering(partition)?.past_holes(sealed_end, version))
        })?;
        if let Some(progress) = self.progress_mut(shard) {
            progress.recorded_until = cut_at.or(progress.recorded_until);
        }
        Ok(Accepted::Changed(Outcome::Done, Reveals::Sealed(shard, to)))
    }

    pub(crate) fn record_fold(&mut self, fold: Fold) -> Result<Accepted, Rejection> {
        self.check_generation(fold.generation())?;
        Arc::make_mut(&mut self.history).fold(fold)?;
        Ok(Accepted::DONE)
    }

    pub(crate) fn record_sweep(&mut self, swept: &Swept) -> Accepted {
        let history = Arc::make_mut(&mut self.history);
        history.forget(swept);
        // It was made before cluster version 6.
        if swept.left.is_none() {
            history.plan_erasure_everywhere(swept.shard);
        }
        Accepted::DONE
    }

    pub(crate) fn record_erasure(&mut self, step: ErasureStep) -> Result<Accepted, Rejection> {
        self.check_generation(step.generation)?;
        Arc::make_mut(&mut self.history).erase(step)?;
        Ok(Accepted::DONE)
    }

    pub(crate) fn check_generation(&self, generation: Generation) -> Result<(), Rejection> {
        let current = self.generation;
        if generation != current {
            return Err(Rejection::WrongGeneration { current });
        }
        Ok(())
    }
}
