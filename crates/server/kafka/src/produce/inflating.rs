//! Decides where a batch is validated: on its connection's thread, or on another.
//!
//! Six kilobytes can inflate to 64 MiB, and nothing says so beforehand. So every batch is first tried
//! here, with an effort in proportion to its size, and one that needs more starts again elsewhere.
//!
//! Invariant: no batch keeps a client thread for more than a few milliseconds.

use std::cell::OnceCell;
use std::ops::Range;
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use futures::FutureExt;
use futures::future::LocalBoxFuture;
use weir_types::{BadBatch, Batch, BatchRules, Effort, Reuse, Timestamp};

use crate::Fairness;
use crate::client::Client;

/// A little more than stock clients put in one batch by default.
const LARGEST_HERE: usize = 5 << 18;
/// Text and JSON shrink by five to twenty times.
const USUAL_RATIO: usize = 32;
const ALWAYS_HERE: usize = 16 << 10;
const LONGEST_HERE: Duration = Duration::from_millis(2);

pub type Validating = LocalBoxFuture<'static, Result<Batch, Refused>>;

pub struct Refused {
    pub why: BadBatch,
    /// The places of the records that are to blame, unless the batch as a whole is.
    pub records: Vec<u32>,
}

impl Refused {
    #[cold]
    fn new(why: BadBatch, batch: &[u8], rules: BatchRules, wall: Timestamp) -> Self {
        Self { why, records: rules.bad_records(batch, why, wall) }
    }
}

/// `None` if the batch is too much for this thread.
#[inline]
pub fn validate_here(
    frame: &Bytes,
    batch: Range<usize>,
    rules: BatchRules,
    wall: Timestamp,
) -> Option<Result<Batch, Refused>> {
    let bytes = &frame[batch.clone()];
    if bytes.len() > LARGEST_HERE && bytes.len() <= rules.max_bytes {
        return None;
    }
    // The clock starts at the first look, so that a small batch never reads it.
    let began = OnceCell::new();
    let effort = Effort {
        inflated_bytes: (ALWAYS_HERE + USUAL_RATIO * bytes.len()).min(LARGEST_HERE),
        is_out_of_time: &|| began.get_or_init(Instant::now).elapsed() > LONGEST_HERE,
    };
    match Batch::validate_within(effort, frame.slice(batch), rules, wall) {
        Err(BadBatch::InflatesTooFar) => None,
        validity => Some(validity.map_err(|why| Refused::new(why, bytes, rules, wall))),
    }
}

/// Where nobody logs in, any producer id is taken as it comes.
#[inline]
pub fn in_name_of(owner: Option<&str>, has_an_old_id: bool, batch: Batch) -> Batch {
    match owner {
        Some(owner) => batch.in_name_of(owner, has_an_old_id),
        None => batch,
    }
}

#[cold]
pub fn validate_elsewhere(
    fairness: Arc<Fairness>,
    client: &Client,
    reuse: Option<Reuse>,
    has_an_old_id: bool,
    bytes: Bytes,
    rules: BatchRules,
    wall: Timestamp,
) -> Validating {
    let (user, owner) = (client.user(), client.owner().map(String::from));
    let key = client.user_key();
    let validate = move || match Batch::validate(bytes.clone(), rules, wall) {
        Ok(batch) => {
            Ok(in_name_of(owner.as_deref(), has_an_old_id, batch).noting(reuse).sent_by(key))
        }
        Err(why) => Err(Refused::new(why, &bytes, rules, wall)),
    };
    async move { fairness.inflate(&user, validate).await }.boxed_local()
}
