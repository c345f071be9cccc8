//! Reads the topics out of a consumer's subscription and assignment: all that a coordinator opens.
//!
//! Every version of either starts with a version number and a list of topics.

use std::collections::BTreeSet;

/// The protocol type whose metadata is a subscription.
pub(crate) const CONSUMER: &str = "consumer";

/// `None` if these bytes are no subscription.
pub(crate) fn topics(metadata: &[u8]) -> Option<BTreeSet<&[u8]>> {
    let mut rest = metadata.get(2..)?;
    (0..count(&mut rest)?).map(|_| name(&mut rest)).collect()
}

/// `None` if these bytes are no assignment.
pub(crate) fn assigned_topics(assignment: &[u8]) -> Option<Vec<&str>> {
    let mut rest = assignment.get(2..)?;
    let topics = (0..count(&mut rest)?).map(|_| {
        let topic = name(&mut rest)?;
        let partitions = count(&mut rest)?;
        rest.split_off(..partitions.checked_mul(size_of::<i32>())?)?;
        str::from_utf8(topic).ok()
    });
    topics.collect()
}

fn count(bytes: &mut &[u8]) -> Option<usize> {
    u32::from_be_bytes(*bytes.split_off(..4)?.first_chunk()?).try_into().ok()
}

fn name<'a>(bytes: &mut &'a [u8]) -> Option<&'a [u8]> {
    let length = u16::from_be_bytes(*bytes.split_off(..2)?.first_chunk()?);
    bytes.split_off(..usize::from(length))
}
