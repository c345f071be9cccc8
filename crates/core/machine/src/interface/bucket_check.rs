//! What the check of a broker's bucket asks of the bucket and of other brokers, and what comes of it.

use std::sync::Arc;
use std::time::Duration;

use weir_catalog::{ArchiveError, ArchiveSegmentNumber, Catalog, Claim, Founding};
use weir_index::BucketError;
use weir_types::{BootId, BrokerId, CatalogVersion, ClusterId, Generation, Timestamp};

pub enum CheckJob {
    /// Looks for the archive's end, and then writes the marker if there is one to write.
    Own(Arc<Catalog>, Option<Marker>),
    /// Looks for another broker's marker.
    Peer(Question),
    DeleteEarlierMarkers(Arc<Catalog>, Marker),
    /// Puts an object of this size beside the marker, and deletes it.
    Trial(Marker, u64),
    DeleteTrials(Marker),
    LookForAClaim(Arc<Catalog>),
    /// Looks for what the catalog's leader has just written.
    Segment(Founding, SegmentEnd),
    AnswerRollCall {
        cluster: ClusterId,
        generation: Generation,
        me: BrokerId,
        /// To be written again, which shows that the bucket takes this broker's PUTs.
        marker: Option<Marker>,
        within: Duration,
    },
    Heartbeat {
        cluster: ClusterId,
        generation: Generation,
        me: BrokerId,
        may_delete: bool,
    },
}

pub enum Checked {
    Own(Result<(), ArchiveError>),
    /// `None` if the bucket gave no answer.
    Peer(Question, Option<bool>),
    MarkersDeleted,
    Trial(Result<(), BucketError>),
    TrialsDeleted {
        is_done: bool,
    },
    /// With the claim that began the catalog for which it looked.
    Claim(ArchiveSegmentNumber, Result<Option<Claim>, ArchiveError>),
    /// With whether it was found.
    Segment(SegmentEnd, bool),
    /// With a time that the bucket's clock has passed, if it has shown one.
    RollCall(Result<Option<Timestamp>, BucketError>),
    Heartbeat {
        is_written: bool,
    },
}

/// The small object by which one process shows the others which bucket it writes to.
///
/// Its key is new with each process, and whenever that has lost its confirmation, so no copy of a bucket has it unless that process put it there.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Marker {
    pub cluster: ClusterId,
    pub broker: BrokerId,
    pub boot_id: BootId,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum BucketStanding {
    /// The process has only just started.
    Checking,
    /// The bucket is down, or the others have not answered. The broker leads as usual.
    #[default]
    Unconfirmed,
    Confirmed,
    /// It leads a log only if no other broker can.
    Wrong,
}

/// What a broker announces of its check, and of the others'.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct BucketReport {
    pub standing: BucketStanding,
    /// It would have heard a roll call.
    pub is_in_reach: bool,
    /// It stands once the broker is confirmed, for the processes that start later.
    pub question: Option<Question>,
    /// Whether this broker found each marker that is asked about.
    pub answers: Vec<(Question, bool)>,
    /// Its last one, while it makes any. Since cluster version 4.
    pub trial: Option<TrialReport>,
    /// In its bucket, a later generation has the archive. Since cluster version 6.
    pub has_found_a_restore: bool,
    /// The last that it has put into the archive, or has found there for the catalog's leader. Likewise.
    pub segment: Option<SegmentEnd>,
}

/// A segment of the archive. Two leaders may have put different numbers of commands into it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct SegmentEnd {
    pub number: ArchiveSegmentNumber,
    pub through: CatalogVersion,
}

/// How a PUT fared that was as large as one which failed in some broker's upload.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct TrialReport {
    pub bytes: u64,
    /// Zero if the last one failed.
    pub landed_in_a_row: u32,
    /// The others are to try that size too.
    pub asks: bool,
}

impl BucketReport {
    pub fn answer(&self, question: Question) -> Option<bool> {
        self.answers.iter().find(|(asked, _)| *asked == question).map(|&(_, found)| found)
    }
}

/// Is this marker in your bucket? It is asked only after the try to write it has ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Question {
    pub marker: Marker,
    /// Counts the tries, so that an answer about an earlier one is not taken for this one's.
    pub round: u32,
}
