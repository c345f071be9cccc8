//! kafka-go takes the response to a fetch that got no turn under a quota for an error, and connects again.
//!
//! It has a connection for each partition, and asks for the same offset on the next. So it is known by those.

use std::hash::{DefaultHasher, Hash, Hasher};

use super::profile::ClientProfile;
use crate::accounts::Reconnecting;
use crate::fetcher::FetchRequest;
use crate::frame::Frame;

/// More than a fetch of one partition takes. A larger one is decoded only within its user's budget.
const LARGEST_REQUEST: usize = 2 << 10;

pub fn recognise(profile: ClientProfile, fetch: &Frame) -> Option<Reconnecting> {
    let is_small = fetch.bytes.len() <= LARGEST_REQUEST;
    if !is_small || !profile.hangs_up_at_a_response_without_topics(fetch.version) {
        return None;
    }
    let request = FetchRequest::decode(fetch).ok()?;
    let [(topic, wanted)] = &request.wanted[..] else { return None };
    let mut hasher = DefaultHasher::new();
    (topic, wanted.index, wanted.offset).hash(&mut hasher);
    Some(Reconnecting { reader: hasher.finish(), patience: request.max_wait })
}
