//! What the records of a run hold, and the sizes that follow from that.

use serde::{Deserialize, Serialize};

use crate::event;

pub const KEY_BYTES: usize = 8;
pub const STAMP_BYTES: usize = KEY_BYTES + 8;

/// The mean size of a record that holds an event.
pub const EVENT_RECORD_BYTES: u32 = (STAMP_BYTES + event::MEAN_BYTES) as u32;

/// What follows the stamp.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Data {
    #[default]
    Random,
    /// One [`Event`](event::Event) a record.
    Events,
}
