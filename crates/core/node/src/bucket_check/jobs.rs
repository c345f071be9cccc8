//! The requests that the check makes of the bucket, and what comes of them.

use std::sync::Arc;

use weir_catalog::{ArchiveError, BucketHeartbeat, Catalog, RollCall, check_holds_archive};
use weir_index::Bucket;
use weir_types::{BrokerId, Timestamp};

use super::Question;
use super::marker::Marker;

pub(crate) enum CheckJob {
    /// Looks for the archive's end, and then writes the marker if there is one to write.
    Own(Arc<Catalog>, Option<Marker>),
    /// Looks for another broker's marker.
    Peer(Question),
    DeleteEarlierMarkers(Marker),
    AnswerRollCall(RollCall, BrokerId),
    Heartbeat {
        of: RollCall,
        me: BrokerId,
        may_delete: bool,
    },
}

pub(crate) enum Checked {
    Own(Result<(), ArchiveError>),
    /// `None` if the bucket gave no answer.
    Peer(Question, Option<bool>),
    MarkersDeleted,
    RollCall {
        is_in_reach: bool,
    },
    Heartbeat {
        is_written: bool,
    },
}

impl CheckJob {
    pub async fn run(self, bucket: &dyn Bucket, wall: Timestamp) -> Checked {
        match self {
            Self::Own(catalog, marker) => Checked::Own(check_own(bucket, &catalog, marker).await),
            Self::Peer(question) => {
                Checked::Peer(question, question.marker.is_in(bucket).await.ok())
            }
            Self::DeleteEarlierMarkers(marker) => {
                // The next process tries again.
                let _ = marker.delete_earlier(bucket).await;
                Checked::MarkersDeleted
            }
            Self::AnswerRollCall(roll_call, me) => {
                Checked::RollCall { is_in_reach: roll_call.answer(bucket, me).await.is_ok() }
            }
            Self::Heartbeat { of: RollCall(cluster, generation), me, may_delete } => {
                let heartbeat = BucketHeartbeat { cluster, generation, broker: me, at: wall };
                let is_written = heartbeat.write(bucket).await.is_ok();
                if is_written && may_delete {
                    // The next heartbeat tries again.
                    let _ = heartbeat.delete_expired(bucket).await;
                }
                Checked::Heartbeat { is_written }
            }
        }
    }
}

/// In this order, so that nothing is written to a bucket that is plainly not the cluster's.
async fn check_own(
    bucket: &dyn Bucket,
    catalog: &Catalog,
    marker: Option<Marker>,
) -> Result<(), ArchiveError> {
    check_holds_archive(bucket, catalog).await?;
    if let Some(marker) = marker {
        marker.write(bucket).await?;
    }
    Ok(())
}
