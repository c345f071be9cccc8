//! Reads the topics out of a consumer's subscription and assignment: all that a coordinator opens.
//!
//! Every version of either starts with a version number and a list of topics.

use crate::limits::TOPIC_WEIGHT;

/// The protocol type whose metadata is a subscription.
pub(crate) const CONSUMER: &str = "consumer";

/// Each is big-endian.
type Indexes = [[u8; 4]];

/// `None` if these bytes are no subscription.
pub(crate) fn topics(metadata: &[u8]) -> Option<Vec<&[u8]>> {
    let (count, mut rest) = list(metadata)?;
    (0..count).map(|_| name(&mut rest)).collect()
}

/// `None` if these bytes are no assignment.
pub(crate) fn assigned_topics(assignment: &[u8]) -> Option<Vec<&str>> {
    Some(assigned(assignment)?.into_iter().map(|(topic, _)| topic).collect())
}

/// Likewise, each with the indexes of its partitions that are assigned.
pub(crate) fn assigned(assignment: &[u8]) -> Option<Vec<(&str, &Indexes)>> {
    let (topics, mut rest) = list(assignment)?;
    let topics = (0..topics).map(|_| {
        let topic = name(&mut rest)?;
        let partitions = count(&mut rest)?;
        let indexes = rest.split_off(..partitions.checked_mul(size_of::<i32>())?)?;
        Some((str::from_utf8(topic).ok()?, indexes.as_chunks().0))
    });
    topics.collect()
}

/// The assignment with only some of its partitions. `None` if it has data of its assignor's own, which may name them.
pub(crate) fn trimmed(assignment: &[u8], keeps: impl Fn(&str, u32) -> bool) -> Option<Vec<u8>> {
    let all = assigned(assignment)?;
    let listed: usize = all.iter().map(|(name, it)| 6 + name.len() + size_of_val(*it)).sum();
    let user_data = &assignment[6 + listed..];
    let (mut topics, mut list) = (0_u32, Vec::new());
    for (name, indexes) in all {
        let kept = Vec::from_iter(
            indexes.iter().copied().filter(|&it| keeps(name, u32::from_be_bytes(it))),
        );
        if !kept.is_empty() {
            topics += 1;
            list.extend((name.len() as u16).to_be_bytes());
            list.extend(name.as_bytes());
            list.extend((kept.len() as u32).to_be_bytes());
            list.extend(kept.as_flattened());
        }
    }
    matches!(user_data, [] | [0, 0, 0, 0] | [255, 255, 255, 255])
        .then(|| [&assignment[..2], &topics.to_be_bytes(), &list, user_data].concat())
}

/// Of a subscription or an assignment: its size, or more if it is slow to read for that size.
pub(crate) fn weight(bytes: &[u8]) -> usize {
    bytes.len().max(list(bytes).map_or(0, |(topics, _)| topics * TOPIC_WEIGHT))
}

/// How many topics there are, and the bytes from the first on.
fn list(bytes: &[u8]) -> Option<(usize, &[u8])> {
    let mut rest = bytes.get(2..)?;
    let topics = count(&mut rest)?;
    (topics <= rest.len() / size_of::<u16>()).then_some((topics, rest))
}

fn count(bytes: &mut &[u8]) -> Option<usize> {
    u32::from_be_bytes(*bytes.split_off(..4)?.first_chunk()?).try_into().ok()
}

fn name<'a>(bytes: &mut &'a [u8]) -> Option<&'a [u8]> {
    let length = u16::from_be_bytes(*bytes.split_off(..2)?.first_chunk()?);
    bytes.split_off(..usize::from(length))
}
