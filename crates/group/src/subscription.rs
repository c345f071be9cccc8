//! Reads the topics out of a consumer's join metadata, the only part that a coordinator opens.

use std::collections::BTreeSet;

/// The protocol type whose metadata is a subscription.
pub(crate) const CONSUMER: &str = "consumer";

/// Every version starts with a version number and the topics. `None` if these bytes do not.
pub(crate) fn topics(metadata: &[u8]) -> Option<BTreeSet<&[u8]>> {
    let (_version, rest) = metadata.split_first_chunk::<2>()?;
    let (count, mut rest) = rest.split_first_chunk()?;
    let mut topics = BTreeSet::new();
    for _ in 0..u32::from_be_bytes(*count) {
        let (length, after) = rest.split_first_chunk()?;
        let (topic, after) = after.split_at_checked(u16::from_be_bytes(*length).into())?;
        topics.insert(topic);
        rest = after;
    }
    Some(topics)
}
