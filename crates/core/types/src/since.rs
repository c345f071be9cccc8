//! What a search by time looks for.

use crate::{ArrivalTime, BatchView, Offset, RecordTime, Timestamp};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Since {
    /// A record with this timestamp or a later one, as in Kafka.
    Dated(Timestamp),
    /// One that ages from this time or later, as retention counts it. That may be from its arrival.
    Aging(Timestamp),
}

impl Since {
    /// Whether such a record may be among batches whose highest timestamp and latest arrival are these.
    pub fn may_be_among(self, newest: Timestamp, arrival: Option<ArrivalTime>) -> bool {
        let (Self::Dated(time) | Self::Aging(time)) = self;
        newest >= time || self.young_arrival(arrival).is_some()
    }

    pub fn young_arrival(self, arrival: Option<ArrivalTime>) -> Option<Timestamp> {
        let Self::Aging(time) = self else { return None };
        arrival.map(ArrivalTime::timestamp).filter(|&arrival| arrival >= time)
    }

    /// The first such record at or after offset `from`, in a batch that had come by `arrival`.
    pub fn find_in(
        self,
        batch: BatchView,
        from: Offset,
        arrival: Option<ArrivalTime>,
    ) -> Option<RecordTime> {
        let dated = match self {
            Self::Dated(time) => batch.find_time(from, time),
            Self::Aging(time) => batch.find_young(from, time),
        };
        let arrived = self.young_arrival(arrival).and_then(|timestamp| {
            let offset = batch.find_aging_from_arrival(from)?;
            Some(RecordTime { offset, timestamp, epoch: batch.leader_epoch() })
        });
        dated.into_iter().chain(arrived).min_by_key(|record| record.offset)
    }
}
