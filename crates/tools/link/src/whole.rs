//! Remembers, in a setting of the copy, which partitions began at offset 0 at the source when it was linked.
//!
//! If an empty copy of one of those would begin higher, the source has deleted records that the link should have
//! copied. Of any other partition that is not known: at a Weir, even one that is added may begin higher.

use std::collections::BTreeMap;

use anyhow::Result;
use weir_client::{Client, Partition};

use crate::cluster::Layout;
use crate::records::{self, Bound};
use crate::settings::{self, LINK_WHOLE};

/// They take a quarter of the room that a topic has for its settings.
const MOST_PARTITIONS: usize = 2048;

/// A hexadecimal digit for every four partitions, with the first of them in its lowest bit.
pub struct Whole(pub String);

impl Whole {
    /// As the source has the topic now. A partition that does not answer is left out.
    pub async fn find(source: &Client, there: &Layout, topic: &str) -> Self {
        let count = there.topics[topic].leaders.len().min(MOST_PARTITIONS) as i32;
        let all = Vec::from_iter((0..count).map(|index| Partition::new(topic, index)));
        let asked = Vec::from_iter(all.iter().filter_map(|it| Some((it, there.leader(it).ok()?))));
        let starts = records::list(source, &asked, Bound::Start).await;
        let is_whole = |it| matches!(starts.get(it), Some(Ok(start)) if start.offset == 0);
        Self::of(&Vec::from_iter(all.iter().map(is_whole)))
    }

    /// Of those of these copies that were linked at cluster version 8 or later.
    pub async fn read(weir: &Client, topics: &[&str]) -> Result<BTreeMap<String, Self>> {
        let values = settings::by_name(weir, topics, LINK_WHOLE).await?;
        Ok(values.into_iter().map(|(topic, value)| (topic, Self(value))).collect())
    }

    pub fn has(&self, index: i32) -> bool {
        let digit = self.0.chars().nth(index as usize / 4).and_then(|it| it.to_digit(16));
        digit.is_some_and(|it| it >> (index % 4) & 1 == 1)
    }

    fn of(each: &[bool]) -> Self {
        let bits = |four: &[bool]| four.iter().rfold(0, |sum, &it| 2 * sum + u32::from(it));
        Self(each.chunks(4).filter_map(|four| char::from_digit(bits(four), 16)).collect())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn just_the_partitions_that_were_whole_are_remembered_and_no_later_one() {
        let each = Vec::from_iter((0..1001).map(|it| it % 3 != 0));
        let whole = Whole::of(&each);
        assert_eq!(Vec::from_iter((0..1001).map(|it| whole.has(it))), each);
        assert!(!(1001..1010).any(|it| whole.has(it)));
    }
}
