//! Decides whether a partition may be copied on, from what the two clusters say of it.
//!
//! Invariant: it goes on only if Weir's copy is still a beginning of the source's partition.

use std::ops::Range;

use serde::Serialize;
use weir_client::Partition;

use crate::batch::WIDEST;
use crate::copier::Found;

/// Where the offsets of a Weir go on after a restore from a copy. A link would take years to cross that gap.
const FIRST_OF_A_LATER_ERA: i64 = 1 << 52;

pub struct Facts {
    /// Up to the first open transaction.
    pub source: Range<i64>,
    /// Those that disasters have left there, if it is a Weir.
    pub source_holes: Vec<Range<i64>>,
    pub weir: Range<i64>,
    /// The first that a disaster has left in Weir's partition.
    pub hole: Option<Range<i64>>,
    /// What lies at Weir's last offset, here and at the source.
    pub last_copied: Found,
    pub original: Found,
    /// It is known to have had every record when it was linked. It is needed only if the source is ahead.
    pub was_whole: bool,
    /// Of the source's groups that have an offset in the partition. It is needed only after a loss.
    pub lowest_group: Option<(i64, String)>,
}

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum Stop {
    #[error("the source's topic has been deleted")]
    Deleted,
    #[error("the source's topic has been deleted and created again")]
    Recreated,
    #[error("Weir has skipped the offsets {} to {} in a restore or a revival", .0.start, .0.end - 1)]
    Hole(Range<i64>),
    #[error(
        "the source has truncated the partition to offset {to}, but Weir's copy ends at {copied}"
    )]
    Truncated { to: i64, copied: i64 },
    #[error(
        "the source has truncated the partition, and has another record at offset {0} than Weir"
    )]
    Diverged(i64),
    #[error("the source has deleted the offsets {} to {} before they were copied, and {unread_by} had read them", .offsets.start, .offsets.end - 1)]
    Lost { offsets: Range<i64>, unread_by: String },
    #[error(
        "keys that the source has deleted live on in Weir, since their tombstones expired before they were copied \
         ({count}, the first at offset {first}); delete Weir's topic and run the link with --reuse-names, or keep \
         those keys with `promote --accept-deleted-keys`"
    )]
    DeletedKeys { count: usize, first: i64 },
    #[error(
        "the source's offsets are beyond a link's reach, as after a restore from a copy; move this topic with MirrorMaker"
    )]
    OutOfReach,
}

#[derive(Clone, Serialize)]
pub struct PartitionStatus {
    #[serde(flatten)]
    pub partition: Partition,
    /// Where the source's committed records end.
    pub source_end: Option<i64>,
    /// Where Weir's copy ends.
    pub copied: Option<i64>,
    /// Why it cannot be copied on.
    pub stopped: Option<String>,
    /// Why it could not just now.
    pub waiting: Option<String>,
}

impl PartitionStatus {
    pub(crate) fn known(partition: &Partition, source_end: i64, copied: i64) -> Self {
        let (source_end, copied) = (Some(source_end), Some(copied));
        Self { partition: partition.clone(), source_end, copied, stopped: None, waiting: None }
    }

    pub(crate) fn unknown(partition: &Partition, why: String) -> Self {
        Self {
            partition: partition.clone(),
            source_end: None,
            copied: None,
            stopped: None,
            waiting: Some(why),
        }
    }

    pub(crate) fn ensure_it_goes_on(&self) -> anyhow::Result<()> {
        let Some(why) = &self.stopped else { return Ok(()) };
        anyhow::bail!(
            "{} has stopped: {why}. Leave its topic out with --topics, or see --accept-data-loss",
            self.partition
        )
    }

    /// In offsets.
    pub fn lag(&self) -> Option<i64> {
        Some((self.source_end? - self.copied?).max(0))
    }
}

impl Facts {
    /// Whether records have left the source uncopied. A link begins wherever the source did when it was linked.
    pub fn has_a_loss(&self) -> bool {
        let has_no_record_yet = self.weir.end % WIDEST == 0 && self.last_copied == Found::Nothing;
        self.source.start > self.weir.end && (self.was_whole || !has_no_record_yet)
    }

    /// The offset to fetch from.
    pub fn judge(&self) -> Result<i64, Stop> {
        let (source, end) = (&self.source, self.weir.end);
        if let Some(hole) = &self.hole {
            return Err(Stop::Hole(hole.clone()));
        }
        if source.end >= FIRST_OF_A_LATER_ERA {
            return Err(Stop::OutOfReach);
        }
        if source.end < end {
            return Err(Stop::Truncated { to: source.end, copied: end });
        }
        if self.has_a_loss() {
            let unread_by = match &self.lowest_group {
                Some((offset, _)) if *offset >= source.start => return Ok(source.start),
                Some((_, group)) => format!("before the group {group}"),
                None => "no group".into(),
            };
            return Err(Stop::Lost { offsets: end..source.start, unread_by });
        }
        let is_in_both = source.start < end && !self.weir.is_empty();
        let agrees = match (&self.last_copied, &self.original) {
            // Compaction took it, whatever the topic's policy is by now, unless a disaster did.
            (Found::Record(_), Found::Nothing) => {
                !self.source_holes.iter().any(|it| it.contains(&(end - 1)))
            }
            (Found::Marker(_) | Found::Nothing, Found::Nothing | Found::Aborted)
            | (Found::Nothing, Found::Marker(_)) => true,
            (copy, original) => copy == original,
        };
        if is_in_both && !agrees {
            return Err(Stop::Diverged(end - 1));
        }
        Ok(end.max(source.start))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::batch::Record;

    fn record(time: i64) -> Found {
        Found::Record(Record { offset: 49, time, body: Default::default() })
    }

    fn copied_to_50(source: Range<i64>) -> Facts {
        let original = if source.contains(&49) { record(1) } else { Found::Nothing };
        let (last_copied, hole, lowest_group) = (record(1), None, None);
        Facts {
            source_holes: Vec::new(),
            source,
            weir: 0..50,
            hole,
            last_copied,
            original,
            was_whole: false,
            lowest_group,
        }
    }

    #[test]
    fn a_link_begins_where_the_source_does_even_after_a_crash_in_a_wide_gap() {
        for end in [0, 2 * WIDEST] {
            let facts = Facts {
                weir: 0..end,
                last_copied: Found::Nothing,
                ..copied_to_50(1 << 40..1 << 41)
            };
            assert_eq!(facts.judge(), Ok(1 << 40));
        }
    }

    #[test]
    fn a_source_that_was_restored_from_a_copy_stops_its_partition() {
        assert_eq!(copied_to_50(0..1 << 52).judge(), Err(Stop::OutOfReach));
    }

    #[test]
    fn uncopied_records_may_be_gone_only_if_every_group_has_passed_them() {
        let after = |group: Option<i64>| {
            Facts { lowest_group: group.map(|it| (it, "g".into())), ..copied_to_50(60..90) }.judge()
        };
        assert_eq!(after(Some(60)), Ok(60));
        assert!(matches!(
            [after(Some(59)), after(None)],
            [Err(Stop::Lost { .. }), Err(Stop::Lost { .. })]
        ));
        assert_eq!(copied_to_50(50..90).judge(), Ok(50));
    }

    #[test]
    fn a_truncated_source_stops_its_partition_even_if_it_has_grown_again() {
        assert_eq!(copied_to_50(0..40).judge(), Err(Stop::Truncated { to: 40, copied: 50 }));
        let with = |original, hole: Option<Range<i64>>| {
            Facts { original, source_holes: Vec::from_iter(hole), ..copied_to_50(0..90) }.judge()
        };
        assert_eq!([with(record(1), None), with(Found::Nothing, Some(10..49))], [Ok(50), Ok(50)]);
        for outcome in
            [with(record(2), None), with(Found::Aborted, None), with(Found::Nothing, Some(40..80))]
        {
            assert_eq!(outcome, Err(Stop::Diverged(49)));
        }
    }

    #[test]
    fn another_marker_at_the_last_offset_shows_a_truncation_too() {
        let with =
            |last_copied, original| Facts { last_copied, original, ..copied_to_50(0..90) }.judge();
        for original in [Found::Marker(1), Found::Nothing] {
            assert_eq!(with(Found::Marker(1), original), Ok(50));
        }
        for last_copied in [Found::Marker(1), record(2)] {
            assert_eq!(with(last_copied, Found::Marker(2)), Err(Stop::Diverged(49)));
        }
    }
}
