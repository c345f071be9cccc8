//! Sends a consumer that names its rack to the replica there, and back again (KIP-392).
//!
//! Invariant: a consumer makes progress although its follower does not serve it. One that returns
//! at the offset at which it was sent away is served by the leader for a while.

use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use tokio::time::{Instant, sleep_until};
use weir_node::{Lookup, View};
use weir_types::{BrokerId, Offset, PartitionId, ShardId};

use super::{Part, served};
use crate::Backend;
use crate::call::Call;
use crate::codes::Code;
use crate::fetcher::Positions;
use crate::leaders::stands_in;
use crate::names::locate_at;

/// franz-go goes wherever it is sent without a pause, and would spin while no replica has a leader.
const PAUSE_WITHOUT_A_LEADER: Duration = Duration::from_millis(100);

/// Enough for a slow page of the index and a slow extent. A GET that gets no answer fails much later.
const LONGEST_WAIT_AT_A_FOLLOWER: Duration = Duration::from_secs(5);

/// Where a consumer is, seen from this broker.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ReaderRack {
    Same,
    Other,
    /// The consumer or the broker names none.
    Unknown,
}

impl ReaderRack {
    pub(super) fn of(view: &View, me: BrokerId, rack: Option<&str>) -> Self {
        match rack.and_then(|rack| Some(rack == view.rack(me)?)) {
            Some(true) => Self::Same,
            Some(false) => Self::Other,
            None => Self::Unknown,
        }
    }
}

/// The bytes of records that a broker has served, by where their readers are.
#[derive(Clone, Debug, Default)]
pub struct BytesByRack(Arc<[AtomicU64; 3]>);

impl BytesByRack {
    pub fn to(&self, rack: ReaderRack) -> u64 {
        self.0[rack as usize].load(Relaxed)
    }

    pub(super) fn add(&self, rack: ReaderRack, bytes: usize) {
        self.0[rack as usize].fetch_add(bytes as u64, Relaxed);
    }
}

/// Names a follower in `rack` for each position that this broker leads, if there is one.
///
/// Such an answer has no records, but it has bounds, so the leader is confirmed first (P6). An offset
/// that is out of them stays here, since only a leader says so.
pub(super) async fn send_to_followers<B: Backend>(
    call: &Call<'_, B>,
    positions: &mut Positions<'_>,
    rack: &str,
) {
    let (view, now) = (call.view(), Instant::now());
    let mut leaving = Vec::new();
    for position in positions.all.iter_mut() {
        let Ok((partition, offset)) = position.located else { continue };
        if let Some(follower) = follower_for(call, &view, partition, rack)
            && !call.client.fetcher.redirects.borrow_mut().should_stay(now, partition, offset)
        {
            leaving.push((partition, offset, &mut position.redirect, follower));
        }
    }
    if leaving.is_empty() {
        return;
    }
    let lookups = leaving.iter().map(|&(partition, ..)| (partition, Lookup::Bounds));
    let bounds = call.ask_lookup(lookups.collect()).await;
    let redirects = &mut *call.client.fetcher.redirects.borrow_mut();
    redirects.forget_old(now);
    for ((partition, offset, redirect, follower), found) in leaving.into_iter().zip(bounds) {
        let Ok(found) = found else { continue };
        if (found.start..=found.end).contains(&offset) {
            *redirect = Some(Box::new((follower, found)));
            redirects.note(now, partition, offset);
        }
    }
    let sent = positions.all.iter_mut().enumerate().filter(|(_, it)| it.redirect.is_some());
    sent.for_each(|(place, position)| positions.quiet.activate(place, position));
}

/// Where the part stands, if it waits for the bucket at a follower.
pub(super) fn unserved<B: Backend>(call: &Call<B>, part: &Part) -> Option<(PartitionId, Offset)> {
    let it = part.outcome.as_ref().ok().filter(|it| it.is_cold && it.records.is_empty())?;
    leader_elsewhere(call, it.asked.partition).map(|_| (it.asked.partition, it.asked.offset))
}

/// Whether one part has been [`unserved`] for too long, over however many fetches. The trouble may be this
/// broker's alone.
pub(super) fn is_long_unserved<B: Backend>(call: &Call<B>, parts: &[Part], began: Instant) -> bool {
    // If the bucket has served one, the others only lack room or time.
    let has_failed = served(parts).all(|it| it.cold_bytes == 0 || it.records.is_empty());
    let waiting = || parts.iter().filter_map(|it| unserved(call, it)).filter(|_| has_failed);
    let watched = &call.client.fetcher.unserved;
    let still = watched.get().filter(|&(id, offset, _)| waiting().any(|it| it == (id, offset)));
    watched.set(still.or_else(|| waiting().next().map(|(id, offset)| (id, offset, began))));
    watched.get().is_some_and(|(.., since)| since.elapsed() >= LONGEST_WAIT_AT_A_FOLLOWER)
}

/// Names another replica, if the part was refused here for not being the leader. Returns whether that is a guess.
///
/// The error alone sends Java, librdkafka and sarama back to the leader. franz-go would only fetch
/// metadata, find the same leader in it, and stay for half an hour.
pub(super) fn send_back<B: Backend>(call: &Call<B>, part: &mut Part) -> bool {
    if !matches!(part.outcome, Err(Code::NotLeaderOrFollower)) {
        return false;
    }
    let view = call.view();
    // If the epoch has moved on, the hint of the new leader serves the client better.
    let current = locate_at(&view, part.topic.find(&view), part.wanted.index, part.wanted.epoch);
    let shard = current.ok().and_then(|it| view.catalog.shard_of(it));
    let Some(shard) = shard.filter(|&it| !passes_for_the_leader(call, &view, it)) else {
        return false;
    };
    let leader = view.leader(shard).map(|leader| leader.broker);
    part.preferred = leader.or_else(|| next_replica(&view, shard, call.wire.config.me));
    leader.is_none()
}

pub(super) async fn pause_without_a_leader(by: Instant) {
    sleep_until(by.min(Instant::now() + PAUSE_WITHOUT_A_LEADER)).await;
}

/// `None` if this broker leads the partition, stands in for its leader, or knows no leader.
pub(super) fn leader_elsewhere<B: Backend>(
    call: &Call<B>,
    partition: PartitionId,
) -> Option<BrokerId> {
    let view = call.view();
    let shard =
        view.catalog.shard_of(partition).filter(|&it| !passes_for_the_leader(call, &view, it))?;
    Some(view.leader(shard)?.broker)
}

/// Whether Metadata names this broker to the client. To send it elsewhere would be in vain, or for good: it
/// forgets a preferred replica only when Metadata names another leader.
fn passes_for_the_leader<B: Backend>(call: &Call<B>, view: &View, shard: ShardId) -> bool {
    leads(call, view, shard) || stands_in(call.wire, call.client, view, shard)
}

/// Metadata may not list it, if the topic has asked for fewer replicas than it has. Java does not go there then,
/// and so is served like any reader that returns.
fn follower_for<B: Backend>(
    call: &Call<B>,
    view: &View,
    partition: PartitionId,
    rack: &str,
) -> Option<BrokerId> {
    let shard = view.catalog.shard_of(partition).filter(|&shard| leads(call, view, shard))?;
    view.read_replica(shard, rack).filter(|&it| call.client.listener.reaches(view, it))
}

fn leads<B: Backend>(call: &Call<B>, view: &View, shard: ShardId) -> bool {
    view.leader(shard).is_some_and(|leader| leader.broker == call.wire.config.me)
}

/// A broker that is cut off knows no leader. Any other replica does, and will send the reader on.
fn next_replica(view: &View, shard: ShardId, me: BrokerId) -> Option<BrokerId> {
    let others = view.replicas(shard).iter().copied().filter(|&it| it != me);
    others.min_by_key(|&it| (!view.is_up(it), it < me, it))
}
