//! Passes on together the appends that a leader's shards sent together.
//!
//! They leave in one write, but arrive in pieces. A follower that began to write the first at once would
//! need a second sync and a second acknowledgement for the others, and a produce waits for all of them.
//!
//! Invariant: messages keep their order, and none is held for a frame that has not begun to arrive.

use weir_node::{Envelope, Lane, PeerMessage};
use weir_types::BrokerId;

/// Beyond this, a sync costs little beside the bytes, and a slow link would hold the first for long.
const LARGEST: usize = 256 << 10;

#[derive(Default)]
pub(super) struct Burst {
    held: Vec<Envelope>,
    bytes: usize,
    /// A shard's second append is of a later tick.
    is_closed: bool,
}

impl Burst {
    pub fn push(&mut self, from: BrokerId, message: PeerMessage, bytes: usize) {
        let is_append = message.lane() == Lane::Data;
        self.push_envelope(Envelope::message(from, message), is_append, bytes);
    }

    fn push_envelope(&mut self, envelope: Envelope, is_append: bool, bytes: usize) {
        let shard_of = |it: &Envelope| match it {
            Envelope::Shard(shard, _) => Some(*shard),
            Envelope::Node(_) => None,
        };
        self.is_closed |=
            !is_append || self.held.iter().any(|it| shard_of(it) == shard_of(&envelope));
        self.held.push(envelope);
        self.bytes += bytes;
    }

    /// What should wait no longer. `arriving` is the size of the next frame, if that has begun to arrive.
    pub fn take_due(&mut self, arriving: Option<usize>) -> impl Iterator<Item = Envelope> {
        if !self.is_closed && arriving.is_some_and(|size| self.bytes + size <= LARGEST) {
            return self.held.drain(..0);
        }
        (self.bytes, self.is_closed) = (0, false);
        self.held.drain(..)
    }
}

#[cfg(test)]
mod tests {
    use weir_node::ShardEvent;
    use weir_types::ShardId;

    use super::*;

    /// Frames arrive without a gap, each with its shard, its KiB and whether it is an append.
    /// Returns how many messages are passed on after each.
    fn passed_on(frames: &[(u16, usize, bool)]) -> Vec<usize> {
        let mut burst = Burst::default();
        let arrive = |(place, &(shard, kib, is_append)): (usize, &(u16, usize, bool))| {
            let envelope = ShardEvent::TransferToPreferred.to(ShardId(shard));
            burst.push_envelope(envelope, is_append, kib << 10);
            burst.take_due(frames.get(place + 1).map(|next| next.1 << 10)).count()
        };
        frames.iter().enumerate().map(arrive).collect()
    }

    #[test]
    fn the_appends_of_one_tick_are_passed_on_together() {
        assert_eq!(passed_on(&[(0, 50, true), (3, 50, true), (6, 50, true)]), [0, 0, 3]);
    }

    #[test]
    fn a_link_that_is_never_idle_holds_a_message_for_about_one_tick_of_entries() {
        assert_eq!(passed_on(&[(0, 1, true); 5]), [0, 2, 0, 2, 1]);
        assert_eq!(passed_on(&[(0, 100, true), (1, 100, true), (2, 100, true)]), [0, 2, 1]);
    }

    #[test]
    fn heartbeats_and_votes_are_never_held() {
        assert_eq!(passed_on(&[(0, 1, false), (1, 1, false), (2, 1, false)]), [1, 1, 1]);
    }
}
