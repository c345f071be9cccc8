//! The names of deleted topics, which are held back until every shard has logged the deletion.
//!
//! Clients produce by name, and a leader whose copy of the catalog lags takes a name for the deleted
//! topic. Invariant: by the time that a name is used again, no shard's ledger takes its old id for live, so
//! such a leader can only refuse.

use std::sync::Arc;

use weir_types::{CatalogVersion, LogId, ShardId, TopicId};

use crate::command::Accepted;
use crate::limits::MAX_NAMES_HELD_BACK;
use crate::{Catalog, Command, Rejection};

impl Catalog {
    /// The command that frees some names, if any can be. `adopted` gives the version of an
    /// assignment that the log is known to have committed.
    pub fn names_to_free(&self, adopted: impl Fn(LogId) -> CatalogVersion) -> Option<Command> {
        let deleted_at = self.deleted_names.into_iter().map(|(_, &at)| at);
        let oldest = deleted_at.chain(self.revived_at()).min()?;
        // A shard that waits for the bucket has no log yet, and no catalog up to this one lets it take
        // a record. But a revival of the catalog ends only on the word of every shard.
        let has_a_say = |shard| self.revival.is_some() || !self.awaits_bucket(ShardId(shard));
        let logs = (0..).zip(self.progress.iter()).filter(|&(shard, _)| has_a_say(shard));
        let logs = logs.map(|(shard, progress)| LogId::Shard(ShardId(shard), progress.incarnation));
        // This copy may not know of every shard that there was at a later deletion.
        let through = logs.map(adopted).fold(self.version, Ord::min);
        let mut awaited = self.topics.used_names.awaited.into_iter();
        let awaited = awaited.find(|(_, shards)| shards.iter().any(|it| has_a_say(it.0)));
        let through =
            awaited.map_or(through, |(it, _)| through.min(CatalogVersion(it.version.0 - 1)));
        (oldest <= through).then_some(Command::FreeNames { through })
    }

    pub(crate) fn hold_back_name(&mut self, id: TopicId, version: CatalogVersion) {
        if let Some(name) = self.topic_by_id(id).map(|topic| topic.name.clone()) {
            let namesakes = self.topics.deleted_like(&name).filter(|it| it.name == name);
            let namesakes = namesakes.map(|it| it.id).collect();
            Arc::make_mut(&mut self.topics).note_namesakes(namesakes);
            self.deleted_names.insert_cow(name.into(), version);
        }
    }

    pub(crate) fn free_names(&mut self, through: CatalogVersion) -> Accepted {
        // A shard logs a revived catalog's assignment only once it has given back what that had lost.
        let ends_revival = self.revival.take_if(|revival| revival.latest <= through).is_some();
        let free = self.deleted_names.into_iter().filter(|&(_, &deleted)| deleted <= through);
        let free = Vec::from_iter(free.map(|(name, _)| name.clone()));
        if !ends_revival && free.is_empty() {
            return Accepted::Unchanged;
        }
        self.assume_ends(|it| it.version <= through);
        self.deleted_names = self.deleted_names.remove_many(free);
        Accepted::DONE
    }

    /// A deletion is never refused, so it is by refusing creations that the names stay bounded.
    pub(crate) fn check_name_is_free(&self, name: &str) -> Result<(), Rejection> {
        if self.deleted_names.get(name).is_some() {
            return Err(Rejection::NameHeldBack(name.to_owned()));
        }
        if self.deleted_names.len() >= MAX_NAMES_HELD_BACK {
            return Err(Rejection::TooManyNamesHeldBack);
        }
        Ok(())
    }
}
