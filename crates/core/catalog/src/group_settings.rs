//! Which groups take lower commits. As in Kafka, the setting belongs to the name: it may come before
//! its group, and outlasts it.

use std::sync::Arc;

use crate::command::Accepted;
use crate::limits::MAX_REWINDABLE_GROUPS;
use crate::{Catalog, Rejection};

impl Catalog {
    /// In order.
    pub fn rewindable_groups(&self) -> impl Iterator<Item = &str> {
        self.rewindable_groups.iter().map(|name| &**name)
    }

    pub(crate) fn alter_group(
        &mut self,
        name: &str,
        allows_rewind: bool,
    ) -> Result<Accepted, Rejection> {
        if self.rewindable_groups.contains(name) == allows_rewind {
            return Ok(Accepted::Unchanged);
        }
        if allows_rewind && self.rewindable_groups.len() >= MAX_REWINDABLE_GROUPS {
            return Err(Rejection::TooManyRewindableGroups);
        }
        let names = Arc::make_mut(&mut self.rewindable_groups);
        match allows_rewind {
            true => names.insert(name.into()),
            false => names.remove(name),
        };
        Ok(Accepted::DONE)
    }
}
