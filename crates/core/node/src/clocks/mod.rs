//! Works out the time of day from this broker's clock and those in the others' heartbeats.
//!
//! Invariant (P1): one wrong clock dates nothing and expires nothing, and no step back of any number of
//! clocks makes a record expire early.
//!
//! There are two times, and the monotonic clock carries each on.
//!
//! - Records are dated by the *agreed* time, which most clocks show. While they disagree, a broker keeps
//!   the last agreed time, and one that has just started takes a peer's.
//! - They expire by the highest time *reached*, less the catalog's largest step back from it. That follows
//!   a step forward only after an hour, since a bad time server moves every clock at once. The monotonic
//!   clock does not outlive the process, so a stop counts as such a step.
//!
//! A stop hides a step back, unless the bucket has a clock of its own. So to be behind that counts as a step too.
//!
//! Each broker has one *vote*. S3 refuses a request that is signed 15 minutes off, so the bucket is a witness:
//!
//! | the bucket | the broker votes for |
//! |---|---|
//! | accepts its clock | that clock |
//! | refuses it | the last accepted time, carried on, or nothing if the clock has not stepped since |
//! | has not answered | the later of its clock and the last accepted time |
//!
//! If most votes lie within a minute of the middle one, that is the agreed time. A broker must hear one peer at
//! least, unless it is the only one. Without an agreed time, producers' own dates are judged by the broker's
//! clock, and a refusal is retriable. The time reached is noted once a second in the file `time`.
//!
//! Expiry goes by the earlier of the middle vote and the time reached, less the step back. No record is dated
//! before the time reached, less that step. The catalog keeps the largest step for good, since nobody can tell a
//! correction from a mistake. At cluster version 6 it notes none, and dates follow a step back after an hour.

mod own;
#[cfg(test)]
mod random_tests;
#[cfg(test)]
mod tests;

use std::collections::BTreeMap;
use std::time::Duration;

use weir_machine::RunningTime;
use weir_machine::interface::message::{ClockOpinion, ClockReading};
use weir_types::{BrokerId, Moment, Timestamp};

pub(crate) use self::own::Witness;
use self::own::{LEAST_STEP, OwnClock};
use crate::ClusterTime;

/// A step forward may be a correction, so in the end it is believed.
const DOUBT_A_STEP_FOR: Duration = Duration::from_secs(3600);
/// After a pause, the first heartbeats that are read are old ones.
const HEARTBEATS_ARE_FRESH_AFTER: Duration = Duration::from_secs(5);
/// S3 accepts no clock that is further from its own. It bounds what a bucket's wrong clock can cost.
const FURTHEST_BEHIND_THE_BUCKET: Duration = Duration::from_secs(15 * 60);

/// What the catalog says.
#[derive(Clone, Copy, Default)]
pub(crate) struct Terms {
    /// No other broker could tell this one the time.
    pub is_alone: bool,
    /// The largest step back that it has noted. `None` at a version that notes none.
    pub step_back: Option<Duration>,
}

#[derive(Default)]
pub(crate) struct Clocks {
    terms: Terms,
    own: Option<OwnClock>,
    /// Of the brokers that are up.
    peers: BTreeMap<BrokerId, Heard>,
    agreed: Option<RunningTime>,
    /// Since when most clocks have shown an earlier time than that, and the latest that they have shown.
    earlier: Option<(Moment, RunningTime)>,
    reached: Option<RunningTime>,
    /// Since when most clocks have shown another time than that, and the earliest that they have shown.
    doubted: Option<(Moment, RunningTime)>,
    /// Since when its own has been far from the others, and how far from the middle one of those.
    apart: Option<(Moment, i64)>,
    /// How far the time by which it dates records was behind the bucket's last answer.
    behind_the_bucket: Duration,
}

#[derive(Clone, Copy)]
struct Heard {
    at: Moment,
    wall: RunningTime,
    vote: Option<RunningTime>,
    agreed: Option<RunningTime>,
    reached: Option<RunningTime>,
}

impl Clocks {
    /// `reached` is the last [`ClusterTime::reached_here`] of the process before this one.
    pub fn resume(&mut self, now: Moment, reached: Timestamp) {
        self.reached = Some(RunningTime::new(now, reached));
    }

    pub fn read(&mut self, now: Moment, wall: Timestamp, bucket: Witness) {
        self.own = Some(OwnClock::read(self.own, now, wall, bucket));
    }

    pub fn hear(&mut self, now: Moment, from: BrokerId, reading: Option<ClockReading>) {
        let Some(ClockReading { wall, without_jump, opinion }) = reading else {
            self.peers.remove(&from);
            return;
        };
        let of_version_6 =
            ClockOpinion { vote: Some(wall), agreed: None, reached: Some(without_jump) };
        let ClockOpinion { vote, agreed, reached } = opinion.unwrap_or(of_version_6);
        let running = |time| RunningTime::new(now, time);
        let [vote, agreed, reached] = [vote, agreed, reached].map(|it| it.map(running));
        self.peers.insert(from, Heard { at: now, wall: running(wall), vote, agreed, reached });
    }

    /// The bucket's clock has `passed` that time. So a late answer never makes a right clock seem behind.
    pub fn hear_the_bucket(&mut self, now: Moment, passed: Timestamp) {
        let (time, bucket) = (self.time(), RunningTime::new(now, passed));
        let behind = time.clock.filter(|_| !time.is_unknown).map(|it| bucket.ahead_of(it));
        self.behind_the_bucket = behind.unwrap_or_default().min(FURTHEST_BEHIND_THE_BUCKET);
    }

    /// For the peers.
    pub fn own(&self) -> Option<ClockReading> {
        let Heard { at, wall, vote, agreed, reached } = self.own_word()?;
        let [vote, agreed, reached] = [vote, agreed, reached].map(|it| Some(it?.at(at)));
        Some(ClockReading {
            wall: wall.at(at),
            without_jump: reached.unwrap_or(wall.at(at)),
            opinion: self.terms.step_back.map(|_| ClockOpinion { vote, agreed, reached }),
        })
    }

    /// Forgets the brokers that are down, and compares the clocks of the rest.
    pub fn compare(&mut self, now: Moment, terms: Terms, is_up: impl Fn(BrokerId) -> bool) {
        self.terms = terms;
        self.peers.retain(|&broker, _| is_up(broker));
        let Some(own) = self.own else { return };
        let majority = self.majority();
        self.agree(now, own, majority.map(|(_, later)| later));
        self.reach(now, majority.filter(|_| own.is_accepted()).map(|(earlier, _)| earlier));

        let others = sorted(self.peers.values().map(|it| it.wall));
        let far = others.iter().filter(|it| !it.is_near(own.wall)).count();
        let since = self.apart.map_or(now, |(since, _)| since);
        self.apart = (2 * far > others.len()).then(|| {
            (since, own.wall.at(now).0.saturating_sub(others[others.len() / 2].at(now).0))
        });
    }

    fn agree(&mut self, now: Moment, own: OwnClock, majority: Option<RunningTime>) {
        let earlier = self.earlier.take();
        match majority {
            _ if self.is_alone() => self.agreed = None,
            None => {
                let of_peers = || self.peers.values().filter_map(|it| it.agreed).max();
                let kept = self.agreed.or_else(of_peers);
                self.agreed = kept.filter(|it| !(own.is_refused() && it.is_near(own.wall)));
            }
            Some(shown) if self.agreed <= majority => self.agreed = Some(shown),
            Some(shown) => {
                let (since, latest) = earlier.map_or((now, shown), |(at, it)| (at, it.max(shown)));
                if now - since >= HEARTBEATS_ARE_FRESH_AFTER {
                    self.agreed = Some(latest);
                } else {
                    self.earlier = Some((since, latest));
                }
            }
        }
    }

    /// `shown` is what most clocks show, if the bucket accepts this broker's.
    fn reach(&mut self, now: Moment, shown: Option<RunningTime>) {
        let Some(reached) = self.reached.or(shown) else { return };
        // So a rolling restart delays nothing.
        let mut reached =
            self.most_have_reached().min(self.agreed).map_or(reached, |it| it.max(reached));
        if let Some(shown) = shown {
            let (since, earliest) = self.doubted.unwrap_or((now, shown));
            let earliest = earliest.min(shown);
            // Version 6 cannot note a step back, so it doubts that for the same hour.
            let differs = earliest > reached
                || (self.terms.step_back.is_none() && reached.ahead_of(shown) >= LEAST_STEP);
            let has_stood = differs && now - since >= DOUBT_A_STEP_FOR;
            reached = if has_stood { earliest } else { reached };
            self.doubted = (differs && !has_stood).then_some((since, earliest));
        }
        self.reached = Some(reached);
    }

    pub fn has_agreed(&self) -> bool {
        self.agreed.is_some()
    }

    pub fn time(&self) -> ClusterTime {
        let Some(own) = self.own else { return ClusterTime::default() };
        let (now, vote) = (own.read_at, self.own_word().and_then(|it| it.vote));
        let known = if self.is_alone() { vote } else { self.agreed };
        let latest_vote = || self.heard().filter_map(|it| it.vote).max();
        let guess = || if own.is_accepted() { vote } else { latest_vote() };
        let step_back = self.terms.step_back.unwrap_or_default();
        let reached = self.most_have_reached();
        // A monotonic clock may run fast, so neither it nor a vote that it carries on counts by itself.
        let shown = middle(self.heard().filter_map(|it| Some(it.vote?.min(it.wall).at(it.at))));
        // Nothing expires by a later time than it would be dated by, and the agreed time can be slow.
        let shown = shown.zip(known).map(|((shown, _), known)| shown.min(known.at(now)));
        let expiry = shown
            .filter(|_| self.hears_enough() && !own.is_refused())
            .map(|shown| reached.map_or(shown, |it| shown.min(it.at(now))) - step_back);
        let earliest_date = reached.map(|it| it.back_by(step_back));
        let time = ClusterTime {
            clock: known.or_else(guess).or(Some(own.wall)),
            earliest_date,
            expiry,
            latest: None,
            reached_here: self.reached.map(|it| it.at(now)),
            has_a_witness: !self.is_alone() || own.is_accepted(),
            follows_own_clock: self.is_alone() && !own.is_refused(),
            is_unknown: known.is_none(),
        };
        ClusterTime { latest: known.map(|_| time.for_records(now, own.wall.at(now))), ..time }
    }

    /// How far most clocks have stepped back, if that is further than the catalog has noted.
    pub fn step_back_to_note(&self) -> Option<Duration> {
        // Each broker's two times were read together, so an old heartbeat shows no step.
        let steps = self.heard().map(|it| {
            it.reached.zip(it.vote).map_or(Duration::ZERO, |(reached, vote)| reached.ahead_of(vote))
        });
        let (step, _) = middle(steps).filter(|_| self.hears_enough())?;
        let step = step.max(self.behind_the_bucket);
        (step >= self.terms.step_back? + LEAST_STEP).then_some(step)
    }

    pub fn trouble(&self, now: Moment) -> Option<String> {
        let (_, ahead_ms) =
            self.apart.filter(|&(since, _)| now - since >= HEARTBEATS_ARE_FRESH_AFTER)?;
        let minutes = ahead_ms.unsigned_abs().saturating_add(30_000) / 60_000;
        let way = if ahead_ms > 0 { "ahead of" } else { "behind" };
        Some(format!(
            "clock: its time of day is {minutes} min {way} the other brokers'; set the clock that is wrong"
        ))
    }

    /// The earlier and the later of the middle votes, if most votes are near those.
    fn majority(&self) -> Option<(RunningTime, RunningTime)> {
        let votes = || self.heard().filter_map(|it| it.vote);
        let (earlier, later) = middle(votes()).filter(|_| self.hears_enough())?;
        let near = votes().filter(|it| it.is_near(later)).count();
        (2 * near > votes().count()).then_some((earlier, later))
    }

    fn most_have_reached(&self) -> Option<RunningTime> {
        let own = self.reached.or(self.agreed).or(self.own.map(|it| it.wall));
        let peers = || self.peers.values().filter_map(|it| it.reached);
        let is_any_known = self.reached.is_some() || peers().next().is_some();
        middle(peers().chain(own)).filter(|_| is_any_known).map(|(earlier, _)| earlier)
    }

    fn is_alone(&self) -> bool {
        self.terms.is_alone && self.peers.is_empty()
    }

    fn hears_enough(&self) -> bool {
        self.terms.is_alone || !self.peers.is_empty()
    }

    fn heard(&self) -> impl Iterator<Item = Heard> {
        self.peers.values().copied().chain(self.own_word())
    }

    fn own_word(&self) -> Option<Heard> {
        let (own, Self { agreed, reached, terms, .. }) = (self.own?, self);
        let vote = own.vote(reached.map(|it| it.back_by(terms.step_back.unwrap_or_default())));
        Some(Heard { at: own.read_at, wall: own.wall, vote, agreed: *agreed, reached: *reached })
    }
}

/// The lower and the upper median.
fn middle<T: Ord + Copy>(values: impl Iterator<Item = T>) -> Option<(T, T)> {
    let values = sorted(values);
    Some((values[values.len().checked_sub(1)? / 2], values[values.len() / 2]))
}

fn sorted<T: Ord>(values: impl Iterator<Item = T>) -> Vec<T> {
    let mut values = Vec::from_iter(values);
    values.sort_unstable();
    values
}
