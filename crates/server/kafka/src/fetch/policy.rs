//! What a fetch may do for its client, worked out once from the request, the connection and the client's library.

use std::time::Duration;

use tokio::time::Instant;
use weir_node::{FetchPace, View};
use weir_types::timing;

use super::unready::{self, IfUnready};
use super::{Limits, ReaderRack};
use crate::Backend;
use crate::call::Call;
use crate::fetcher::FetchRequest;

/// A consumer that is back sooner loses little by a short response.
const LEAST_SLOW_ABSENCE: Duration = Duration::from_millis(100);
/// One that is back sooner may care for latency, so it is not held beyond its own wait.
const LEAST_LONG_ABSENCE: Duration = Duration::from_secs(2);

pub(super) struct Policy {
    pub limits: Limits,
    /// The consumer's `client.rack`.
    pub rack: Option<String>,
    /// The replica in that rack is to serve it, and not this one.
    pub sends_to_followers: bool,
    /// What its bytes are counted under.
    pub counts_as: ReaderRack,
    pub if_unready: IfUnready,
    /// It is given a marker to get it out of a hole.
    pub leads_out_of_holes: bool,
    /// It cannot be trusted to pass over aborted records.
    pub withholds_aborted: bool,
}

impl Policy {
    /// `held_since` is when it began to wait for its quota, and `began` is when that wait ended.
    pub fn of<B: Backend>(
        call: &Call<B>,
        view: &View,
        request: &mut FetchRequest,
        held_since: Option<Instant>,
        began: Instant,
    ) -> Self {
        let (profile, version, epoch) =
            (call.client.profile.get(), call.version(), request.session_epoch);
        let if_unready = IfUnready::of(epoch, profile, version);
        let (me, rack) = (call.wire.config.me, request.rack.take());
        let reader_rack = ReaderRack::of(view, me, rack.as_deref());
        let is_in_this_zone = call.client.is_in_this_zone(call.wire);
        let counts_as = if is_in_this_zone { ReaderRack::Same } else { reader_rack };

        let max_wait =
            if request.only_ends_a_session() { Duration::ZERO } else { request.max_wait };
        // A client may allow its fetch little more than that, so a quota's hold is part of it.
        let max_wait = held_since.map_or(max_wait, |since| max_wait.saturating_sub(began - since));
        let deadline = began + max_wait.min(timing::LONGEST_FETCH_WAIT);
        let fills_until = began + patience(call.client.fetcher.answered.get(), began, max_wait);
        let room = call.account.for_response().min(call.client.account().largest_fetch());
        let room = room.min(super::lagging::largest_answer(call));
        let max_bytes = request.max_bytes.min(call.wire.config.fetch_bytes).min(room);
        Self {
            limits: Limits {
                min_bytes: request.min_bytes.min(max_bytes),
                max_bytes,
                deadline,
                held_until: fills_until.max(deadline + if_unready.hold()),
                fills_until,
                may_follow: counts_as == ReaderRack::Same && view.may_serve_as_follower(me),
                takes_it_for_the_leader: is_in_this_zone,
                committed_only: request.committed_only,
                pace: FetchPace::default(),
            },
            rack,
            sends_to_followers: reader_rack != ReaderRack::Same
                && !profile.keeps_to_a_follower_that_refuses(version, epoch),
            counts_as,
            if_unready,
            // Clients that stop at the oldest version may not know markers. kafka-python 2.0 shows one as a record.
            leads_out_of_holes: version > 4 && !profile.may_mistake_a_lone_marker(version),
            withholds_aborted: profile.may_show_aborted_records(version, epoch),
        }
    }
}

/// How long a fetch that has its `min_bytes` may wait for the other records that exist.
///
/// Kafka fills every response, and a consumer that fetches rarely keeps up only by that. A wait in proportion to
/// its absence slows it by a fifth at most, even while the bucket is down.
fn patience(last_answered: Option<Instant>, now: Instant, max_wait: Duration) -> Duration {
    let absence = last_answered.map(|at| now - at).filter(|&it| it >= LEAST_SLOW_ABSENCE);
    let most = |absence| if absence < LEAST_LONG_ABSENCE { max_wait } else { unready::HOLD };
    absence.map_or(Duration::ZERO, |it| (it / 4).min(most(it)))
}
