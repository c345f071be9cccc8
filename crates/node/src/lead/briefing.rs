//! Copies the catalog's briefs into a shard's log.
//!
//! Only a brief can empty the log, and yet each brief takes room in it. Invariant (I11): a brief goes
//! in only if it frees as much as it takes, or leaves room for another that does.

use std::time::Duration;

use weir_catalog::{Brief, Catalog};
use weir_log::footprint;
use weir_records::{CatalogVersion, Moment, ShardId};
use weir_replica::Replica;
use weir_shard::{Command, Room, Shard};

/// To build a brief of many partitions is slow, so one that did not fit is not built at every turn.
const TRY_AGAIN_AFTER: Duration = Duration::from_millis(50);

pub(super) struct Briefing {
    proposed: CatalogVersion,
    /// The last brief had no room in the log.
    withheld: Option<Withheld>,
}

struct Withheld {
    bytes: u64,
    retry_at: Moment,
}

impl Briefing {
    pub fn new(shard: &Shard) -> Self {
        Self { proposed: shard.adopted(), withheld: None }
    }

    /// The catalog's brief, if the log lacks it and it is time to offer it.
    pub fn due(&self, now: Moment, catalog: &Catalog, id: ShardId) -> Option<Brief> {
        let is_new = catalog.brief_version(id) > self.proposed;
        let may_try = self.withheld.as_ref().is_none_or(|withheld| now >= withheld.retry_at);
        (is_new && may_try).then(|| catalog.brief(id))
    }

    pub fn offer(&mut self, now: Moment, brief: Brief, shard: &Shard, replica: &mut Replica) {
        let (version, frees) = (brief.version, shard.footprint_through(brief.sealed));
        let entry = Command::Adopt(brief).encode();
        let bytes = footprint(entry.len());
        let room = Room::Briefs.bytes_left(replica.fullness(), replica.smallest_quota());
        if (frees >= bytes || 2 * bytes <= room) && replica.propose(entry).is_ok() {
            *self = Self { proposed: version, withheld: None };
        } else {
            self.withheld = Some(Withheld { bytes, retry_at: now + TRY_AGAIN_AFTER });
        }
    }

    /// The size of the brief that the log has no room for, if there is one.
    pub fn withheld_bytes(&self) -> Option<u64> {
        self.withheld.as_ref().map(|withheld| withheld.bytes)
    }
}
