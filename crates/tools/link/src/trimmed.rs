//! Remembers, in a setting of the copy, which partitions had already lost records at the source when it was linked.
//!
//! An empty copy may begin above offset 0 only in those. In any other, the source has deleted records that the link
//! should have copied.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use anyhow::Result;
use weir_client::{Client, Partition};

use crate::cluster::Layout;
use crate::records::{self, Bound};
use crate::settings::{self, LINK_TRIMMED};

/// Of the value of a setting.
const LONGEST: usize = 64;

/// It may have too many partitions, but never too few.
#[derive(Debug, PartialEq)]
pub struct Trimmed(Vec<RangeInclusive<i32>>);

impl Trimmed {
    /// As the source has the topic now. A partition that does not answer counts as trimmed.
    pub async fn find(source: &Client, there: &Layout, topic: &str) -> Self {
        let count = there.topics[topic].leaders.len() as i32;
        let all = Vec::from_iter((0..count).map(|index| Partition::new(topic, index)));
        let asked = Vec::from_iter(all.iter().filter_map(|it| Some((it, there.leader(it).ok()?))));
        let starts = records::list(source, &asked, Bound::Start).await;
        let is_whole = |it| matches!(starts.get(it), Some(Ok(start)) if start.offset == 0);
        Self::of(all.iter().filter(|it| !is_whole(it)).map(|it| it.index))
    }

    /// Of those of these copies that were linked at cluster version 8 or later.
    pub async fn read(weir: &Client, topics: &[&str]) -> Result<BTreeMap<String, Self>> {
        let values = settings::by_name(weir, topics, LINK_TRIMMED).await?;
        Ok(values.into_iter().map(|(topic, value)| (topic, Self::parse(&value))).collect())
    }

    pub fn has(&self, index: i32) -> bool {
        self.0.iter().any(|it| it.contains(&index))
    }

    /// Such as `[0-3,7-7]`. If that is too long, it spans them all.
    pub fn to_setting(&self) -> String {
        let each = Vec::from_iter(self.0.iter().map(|it| format!("{}-{}", it.start(), it.end())));
        match (format!("[{}]", each.join(",")), &self.0[..]) {
            (all, [first, .., last]) if all.len() > LONGEST => {
                format!("[{}-{}]", first.start(), last.end())
            }
            (all, _) => all,
        }
    }

    fn of(rising: impl IntoIterator<Item = i32>) -> Self {
        let indexes = Vec::from_iter(rising);
        Self(indexes.chunk_by(|a, b| a + 1 == *b).map(|it| it[0]..=it[it.len() - 1]).collect())
    }

    fn parse(setting: &str) -> Self {
        let range = |it: &str| {
            let (first, last) = it.split_once('-')?;
            Some(first.parse().ok()?..=last.parse().ok()?)
        };
        Self(setting.trim_matches(['[', ']']).split(',').filter_map(range).collect())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_trimmed_partition_is_remembered_within_the_length_of_a_setting() {
        let stored = |trimmed: Trimmed| Trimmed::parse(&trimmed.to_setting());
        assert_eq!(stored(Trimmed::of([])), Trimmed(vec![]));
        assert_eq!(stored(Trimmed::of([0, 1, 2, 7])), Trimmed(vec![0..=2, 7..=7]));
        assert_eq!(stored(Trimmed::of((5..1000).step_by(2))), Trimmed(vec![5..=999]));
    }
}
