//! Carries out what a shard's sealer decides: its cuts go to the log, its uploads to the bucket, and
//! its seals to the catalog.

use std::time::Duration;

use weir_catalog::{Catalog, Command as CatalogCommand};
use weir_records::{Incarnation, LogIndex, Moment, ShardId, Term};
use weir_replica::Replica;
use weir_shard::{SealStep, Sealer, Shard, Tail};
use weir_tier::{Attempt, BucketError, RangeName, Seal};

use crate::catalog_copy::proposals::Purpose;
use crate::context::Context;
use crate::interface::job::Transfer;

pub(super) struct Sealing {
    pub sealer: Sealer,
    term: Term,
    /// How many uploads this term has begun.
    uploads: u64,
    /// Why the last upload failed, and the cut that ends its range.
    failure: Option<(LogIndex, BucketError)>,
}

impl Sealing {
    pub fn new(cx: &Context, term: Term, shard: &Shard) -> Self {
        Self { sealer: Sealer::new(cx.now, cx.config.seal, shard), term, uploads: 0, failure: None }
    }

    pub fn cut_if_due(&mut self, now: Moment, shard: &Shard, replica: &mut Replica) {
        if replica.takes_proposals()
            && let Some(cut) = self.sealer.cut_if_due(now, shard, replica.smallest_wanted_quota())
            && replica.propose(cut.encode()).is_err()
        {
            self.sealer.cut_refused();
        }
    }

    pub fn upload_and_record(
        &mut self,
        cx: &mut Context,
        id: ShardId,
        incarnation: Incarnation,
        shard: &Shard,
        tail: &mut Tail,
    ) {
        let Some(oldest) = shard.unsealed().front() else { return };
        // A catalog that lags behind the shard's own brief would hold up the next record.
        let recorded = cx.catalog.recorded_end(id).max(oldest.from);
        let class = |topic| cx.catalog.retention_class(topic);
        while let Some(step) = self.sealer.poll(cx.now, shard, tail, recorded, class) {
            match step {
                SealStep::Upload(range, runs, pace) => cx.out.transfer(Transfer::Upload {
                    term: self.term,
                    name: range_name(cx.catalog, id, incarnation, range.from, range.to.index),
                    attempt: self.next_attempt(),
                    runs,
                    age: range.age,
                    checkpoint: range.after.clone(),
                    pace,
                }),
                SealStep::Record(seal) => {
                    cx.proposals.propose(cx.now, CatalogCommand::Seal(seal), Purpose::Unwatched);
                }
            }
        }
    }

    pub fn uploaded(&mut self, now: Moment, to: LogIndex, seal: Result<Seal, BucketError>) {
        self.failure = seal.as_ref().err().map(|error| (to, error.clone()));
        self.sealer.uploaded(now, to, seal.ok());
    }

    /// Why the last upload failed, if that still matters. An earlier leader's upload may have sealed
    /// the range, and then no retry would clear the error.
    pub fn failure(&self, shard: &Shard) -> Option<&BucketError> {
        let (to, error) = self.failure.as_ref()?;
        shard.range(*to).map(|_| error)
    }

    pub fn unsealed_for(&self, now: Moment) -> Duration {
        self.sealer.unsealed_since().map_or(Duration::ZERO, |since| now - since)
    }

    /// A term has one leader, so no one else can ever use this attempt's names.
    fn next_attempt(&mut self) -> Attempt {
        self.uploads += 1;
        Attempt(self.term.0 << 32 | self.uploads)
    }
}

/// The term of the leader that made the attempt.
pub(crate) fn term_of(attempt: Attempt) -> Term {
    Term(attempt.0 >> 32)
}

pub(crate) fn range_name(
    catalog: &Catalog,
    shard: ShardId,
    incarnation: Incarnation,
    from: LogIndex,
    to: LogIndex,
) -> RangeName {
    RangeName { generation: catalog.generation(), shard, incarnation, from, to }
}
