//! The catalog's other voters look for each segment that its leader has put into the archive.
//!
//! Nothing in a whole copy of the bucket tells a leader that its endpoint has led there.

use weir_catalog::Catalog;
use weir_machine::interface::bucket_check::{CheckJob, SegmentEnd};
use weir_machine::interface::job::BucketJob;
use weir_machine::output::Output;
use weir_types::{LogId, Moment};

use super::{BucketCheck, RETRY_AFTER};
use crate::peer_table::PeerTable;

#[derive(Default)]
pub(super) struct Seconding {
    /// The last that this broker has written or found.
    pub segment: Option<SegmentEnd>,
    /// The one that it looks for, and when. That is `NEVER` while a look is under way.
    wanted: Option<(SegmentEnd, Moment)>,
}

impl BucketCheck {
    /// Call in every turn, since a seal waits for it.
    pub fn second(&mut self, now: Moment, catalog: &Catalog, peers: &PeerTable, out: &mut Output) {
        let leader = peers.leader(LogId::Catalog).filter(|it| it.broker != self.me);
        if let Some(end) = leader.and_then(|it| peers.brokers.get(&it.broker)?.bucket.segment)
            && self.seconding.segment != Some(end)
            && end.number >= catalog.archive_end().next_segment
            && self.seconding.wanted.is_none_or(|(wanted, due)| wanted != end || now >= due)
            && catalog.voters().contains(&self.me)
        {
            self.seconding.wanted = Some((end, Moment::NEVER));
            out.transfer(BucketJob::Check(CheckJob::Segment(catalog.founding(), end)));
        }
    }

    pub fn has_segment(&mut self, end: SegmentEnd) {
        self.has_news |= self.seconding.segment.replace(end) != Some(end);
        self.seconding.wanted = None;
    }

    pub(super) fn looked_for_segment(&mut self, now: Moment, end: SegmentEnd, is_found: bool) {
        match self.seconding.wanted {
            Some((wanted, _)) if wanted == end && is_found => self.has_segment(end),
            Some((wanted, _)) if wanted == end => {
                self.seconding.wanted = Some((end, now + RETRY_AFTER));
            }
            _ => {}
        }
    }
}
