//! A shard's side of sharing the log's space: it asks the node for credit, and keeps within it.
//!
//! One request is open at a time, and until its answer comes the last grant holds. So the node always
//! knows which grants may be in use (`quotas`).
//!
//! Invariant (I11): but for a few new leaders' first entries, the replica appends no more than it was
//! granted.

use weir_machine::ShardNews;
use weir_machine::output::Output;
use weir_machine::quotas::{Grant, SpaceRequest};
use weir_raft::{Quota, Replica};

pub(super) struct Credit {
    pub grant: Grant,
    /// The replica has yet to be told of `grant`.
    is_fresh: bool,
    last_request: SpaceRequest,
    is_asking: bool,
}

impl Credit {
    pub fn new(grant: Grant) -> Self {
        Self { grant, is_fresh: true, last_request: SpaceRequest::default(), is_asking: false }
    }

    pub fn granted(&mut self, grant: Grant) {
        debug_assert!(self.is_asking, "I11: a grant answers the one open request");
        (self.grant, self.is_fresh, self.is_asking) = (grant, true, false);
    }

    pub fn replica_started(&mut self) {
        self.is_fresh = true;
    }

    /// Call when all that the replica has written is in `out`. Returns whether it may have more room.
    pub fn enforce(&mut self, raft: &mut Replica, out: &Output) -> bool {
        let room = self.grant.room(out.appended_bytes);
        let is_fresh = std::mem::take(&mut self.is_fresh);
        if is_fresh {
            raft.set_quota(Quota { limit: raft.usage().used + room, ..self.grant.quota });
        }
        // What a truncation frees is the log's again, and not this replica's.
        raft.limit_room(room);
        is_fresh
    }

    /// Asks again if that `is_due`, and sooner if the credit is running out.
    pub fn renew(&mut self, is_due: bool, raft: Option<&mut Replica>, out: &mut Output) {
        let (last, appended) = (self.last_request, out.appended_bytes);
        let usage = raft.as_ref().map(|raft| raft.usage()).unwrap_or_default();
        let credit = self.grant.ceiling.saturating_sub(last.appended);
        let is_running_out = appended - last.appended > credit / 4;
        // While the log is full, asking at every lack would never end.
        let is_urgent = is_running_out || (usage.lacks > 0 && last.usage.lacks == 0);
        if self.is_asking || !(is_due || is_urgent) {
            return;
        }
        let is_busy = is_running_out || usage.lacks > 0;
        let has_replica = raft.map(Replica::forget_lack).is_some();
        if !has_replica {
            self.grant.ceiling = appended;
        }
        self.last_request = SpaceRequest { usage, appended, is_busy, has_replica };
        self.is_asking = true;
        out.tell_node(ShardNews::NeedsSpace(self.last_request));
    }

    /// The node still counts a replica that is gone.
    pub fn is_held(&self) -> bool {
        self.last_request.has_replica
    }
}
