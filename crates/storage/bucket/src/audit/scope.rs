//! How much of a history an audit looks at, and how closely.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use weir_index::{Extent, ObjectKey};
use weir_types::{Timestamp, TopicId, crc32c};

/// The default is everything, to its last byte.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Scope {
    /// Of the data objects, from 0 to 1. The others are only looked for in listings.
    pub share_read: f64,
    /// Picks the objects that are read.
    pub seed: u32,
    /// All, if there are none.
    pub topics: BTreeSet<TopicId>,
    pub since: Option<Timestamp>,
    pub until: Option<Timestamp>,
}

impl Default for Scope {
    fn default() -> Self {
        Self { share_read: 1.0, seed: 0, topics: BTreeSet::new(), since: None, until: None }
    }
}

impl Scope {
    pub fn is_everything(&self) -> bool {
        self.share_read >= 1.0 && self.topics.is_empty() && !self.is_a_span()
    }

    pub(super) fn is_a_span(&self) -> bool {
        self.since.is_some() || self.until.is_some()
    }

    pub(super) fn has_topic(&self, topic: TopicId) -> bool {
        self.topics.is_empty() || self.topics.contains(&topic)
    }

    /// The index knows an extent's first and newest times, but not its oldest.
    pub(super) fn has_time_of(&self, extent: &Extent) -> bool {
        self.since.is_none_or(|since| since <= extent.max_timestamp)
            && self.until.is_none_or(|until| extent.first_timestamp <= until)
    }

    /// A pointer's first time says nothing of the later extents below it, whose records may have
    /// come late. If it were passed over, spans that together cover all time could each miss those.
    pub(super) fn may_lead_into_span(&self, extent: &Extent) -> bool {
        match extent.is_pointer() {
            true => self.since.is_none_or(|since| since <= extent.max_timestamp),
            false => self.has_time_of(extent),
        }
    }

    pub(super) fn reads(&self, key: ObjectKey) -> bool {
        // A checksum is linear, so without the product neighbours would be drawn together.
        let drawn = || (crc32c(key.to_string().as_bytes()) ^ self.seed).wrapping_mul(0x9E37_79B1);
        self.share_read >= 1.0
            || self.share_read > 0.0 && f64::from(drawn()) < self.share_read * 2f64.powi(32)
    }
}
