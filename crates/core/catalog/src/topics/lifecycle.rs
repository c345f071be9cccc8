//! Whether a topic is live or deleted, and since when.

use weir_types::{CatalogVersion, Timestamp, TopicId};

/// The last thing that happened to a topic's name.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub enum Lifecycle {
    #[default]
    Created,
    Deleted {
        version: CatalogVersion,
        /// The user who asked. Empty where nobody logs in.
        by: String,
        /// The catalog has no clock, so its leader adds this a moment later.
        at: Option<Timestamp>,
    },
    Undeleted {
        version: CatalogVersion,
        /// The id that a topic would have got, had it been created then. No topic has it.
        as_new_as: TopicId,
    },
}

/// Names one deletion, so that a command which comes late does nothing to a later one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct TopicDeletion {
    pub version: CatalogVersion,
    pub topic: TopicId,
}

impl Lifecycle {
    /// Of the last deletion or undeletion, or else 0.
    pub fn version(&self) -> CatalogVersion {
        match *self {
            Self::Created => CatalogVersion(0),
            Self::Deleted { version, .. } | Self::Undeleted { version, .. } => version,
        }
    }

    pub fn deleted_at(&self) -> Option<Timestamp> {
        if let Self::Deleted { at, .. } = *self { at } else { None }
    }

    pub(crate) fn deleted(version: CatalogVersion) -> Self {
        Self::Deleted { version, by: String::new(), at: None }
    }
}
