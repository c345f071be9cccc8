//! When a replica that does not lead serves fetches.
//!
//! It has a [`ShardFollower`] from its first reader until a while after its last. So a follower that
//! nobody reads from keeps no records, and asks its leader nothing.

use weir_machine::interface::query::Query;
use weir_shard::FollowerTail;
use weir_types::Ticket;

use super::ShardReplica;
use crate::follower::ShardFollower;
use crate::turn::Turn;

impl ShardReplica {
    pub(super) fn read_as_follower(&mut self, turn: &mut Turn, ticket: Ticket, query: Query) {
        if !query.may_follow() || !self.can_serve_as_follower(turn) {
            return turn.out.refuse_query(ticket, query);
        }
        let follower = self.follower.get_or_insert_with(|| ShardFollower::new(turn, &self.raft));
        follower.fetch(turn, ticket, query);
    }

    pub(super) fn serve_as_follower(&mut self, turn: &mut Turn) {
        let Some(follower) = &self.follower else { return };
        if !follower.tail.has_readers(turn.now) {
            self.stop_following(turn);
            return;
        }
        let (log, can_serve) = (self.log(), self.can_serve_as_follower(turn));
        let follower = self.follower.as_mut().expect("it has readers");
        // Its tail outlasts an election, which this replica may win.
        if !can_serve {
            follower.refuse_all(turn);
        }
        follower.poll(turn, self.id, log, &self.shard, &self.recent, &self.raft);
    }

    pub(super) fn stop_following(&mut self, turn: &mut Turn) -> Option<FollowerTail> {
        let mut follower = self.follower.take()?;
        follower.refuse_all(turn);
        Some(follower.tail)
    }

    /// A log that ends before what is sealed is far behind, or it and its leader's are old copies.
    fn can_serve_as_follower(&self, turn: &Turn) -> bool {
        self.raft.is_a_sound_follower()
            && turn.catalog.recorded_end(self.id) <= self.shard.last_cut()
    }
}
