//! Decides which connection may write how much. It has no I/O: it is told what the kernel says of a socket.
//!
//! Invariant: nothing is granted while the bytes in flight fill the window. Only those count that may be in this
//! broker's link, so no distant, stopped or dead receiver keeps the others waiting.

use std::collections::{BTreeMap, VecDeque};
use std::os::fd::RawFd;
use std::task::Waker;
use std::time::{Duration, Instant};

use weir_kafka::LagKind;
use weir_process::sockets::Sending;

use super::size::{QUEUE, Size};

/// The kernel wakes nobody for an acknowledgement.
pub(super) const LOOK_EVERY: Duration = Duration::from_millis(1);
/// A receiver that has stopped is looked at ever less often.
const LOOK_AT_LEAST_EVERY: Duration = Duration::from_millis(100);
/// A receiver delays its acknowledgement of a single segment.
const FEWEST_SEGMENTS: u64 = 2;
/// So few make next to no queue of their own, as in BBR's ProbeRTT. To grow past them takes some round trips, in
/// which the kernel's average comes to show the path's.
const FEW_SEGMENTS: u64 = 32;
/// Room is spread over so many sockets at most. More would only make the writes small.
const MOST_SHARES: usize = 16;

/// The classes take turns, so each has a quarter of the window at least, however many connections the others have.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) struct Class(pub usize);

impl Class {
    /// Each kind of lagging reader has one.
    pub const OF_READERS: usize = 3;
    pub const UPLOADS: Self = Self(Self::OF_READERS);

    pub const fn of(kind: LagKind) -> Self {
        Self(kind as usize)
    }
}

const CLASSES: usize = Class::OF_READERS + 1;

#[derive(Default)]
pub(super) struct Flights {
    flights: BTreeMap<RawFd, Flight>,
    /// For each class, those that wait for the window alone. They take turns too.
    lines: [VecDeque<RawFd>; CLASSES],
    next_line: usize,
    /// The sum of the flights' weights.
    used: u64,
    /// The part of it that is of flights that are not far.
    near: u64,
    pub size: Size,
    /// The queue of this broker's link is no longer than that.
    pub link_delay: Duration,
    /// When room was last shared out, and `near` as it was then, if that left somebody in line.
    full_at: Option<(Instant, u64)>,
}

/// What one connection has on its way.
struct Flight {
    /// It may write so many bytes.
    granted: u64,
    unacknowledged: u64,
    /// The newest of both, which may still be in this link.
    fresh: u64,
    /// What it takes of the window.
    weight: u64,
    /// Its bytes take far longer than this link can explain: its receiver is distant, slow or dead.
    is_far: bool,
    wish: Option<Wish>,
    is_in_line: bool,
    socket: Sending,
    /// The shortest since it last had next to nothing on its way. The kernel remembers its own shortest for five
    /// minutes, though the path may have become longer.
    recent_round_trip: Duration,
    granted_at: Instant,
    looked_at: Instant,
    faded_at: Instant,
    /// When bytes were last acknowledged, or it had none on their way.
    moved_at: Instant,
}

/// What a connection waits to write.
struct Wish {
    class: Class,
    bytes: u64,
    waker: Waker,
}

impl Flights {
    /// Asks to write `bytes`. The waker is returned by [`Self::grant`].
    pub fn ask(&mut self, now: Instant, id: RawFd, class: Class, bytes: u64, waker: Waker) {
        let flight = self.flights.entry(id).or_insert_with(|| Flight::new(now));
        flight.wish = Some(Wish { class, bytes, waker });
    }

    pub fn granted(&self, id: RawFd) -> u64 {
        self.flights.get(&id).map_or(0, |it| it.granted)
    }

    /// It has written `bytes` of its grant. Unless it `goes_on` at once, it gives up the rest.
    pub fn wrote(&mut self, now: Instant, id: RawFd, bytes: u64, goes_on: bool) {
        self.change(now, id, |it| {
            it.granted = if goes_on { it.granted.saturating_sub(bytes) } else { 0 };
            it.unacknowledged += bytes;
        });
    }

    /// Takes in what the kernel says of the socket.
    pub fn look(&mut self, now: Instant, id: RawFd, socket: Sending) {
        let (mut acknowledged, mut lost, mut took) = (0, 0, Duration::ZERO);
        let link_delay = self.link_delay;
        self.change(now, id, |it| {
            acknowledged = it.unacknowledged.saturating_sub(socket.unacknowledged);
            lost = (socket.lost as i64 - it.socket.lost as i64) * socket.segment as i64;
            (lost, took) = (lost.min(it.unacknowledged as i64), now - it.looked_at);
            if acknowledged > 0 {
                it.moved_at = now;
            }
            it.unacknowledged -= acknowledged;
            (it.socket, it.looked_at) = (socket, now);
            it.recent_round_trip = match it.path_bytes(link_delay) <= FEW_SEGMENTS * socket.segment
            {
                true => socket.smoothed_round_trip,
                false => socket.smoothed_round_trip.min(it.recent_round_trip),
            };
        });
        self.size.note_acknowledged(now, took, acknowledged, lost);
        let share = self.share(now);
        if let Some(flight) = self.flights.get_mut(&id)
            && let Some(wish) = &flight.wish
            && !flight.is_in_line
            && flight.room(share, link_delay) >= flight.least_grant()
        {
            flight.is_in_line = true;
            self.lines[wish.class.0].push_back(id);
        }
    }

    /// Shares out the window's room, and returns whom to wake.
    pub fn grant(&mut self, now: Instant) -> Vec<Waker> {
        if let Some((since, near)) = self.full_at {
            self.size.note_full(now, now - since, near);
        }
        let (share, link_delay, mut woken) = (self.share(now), self.link_delay, Vec::new());
        while let room @ 1.. = self.size.bytes(now).saturating_sub(self.used)
            && let Some(id) = self.next_in_line()
        {
            self.size.least_grant = self.flights[&id].least_grant();
            self.change(now, id, |it| {
                let wish = it.wish.take().expect("it was in line");
                it.granted =
                    room.min(it.room(share, link_delay)).max(it.least_grant()).min(wish.bytes);
                it.fresh += it.granted;
                (it.is_in_line, it.granted_at) = (false, now);
                woken.push(wish.waker);
            });
            self.size.note_granted(now, self.granted(id), self.used, self.near);
        }
        self.full_at = self.lines.iter().any(|it| !it.is_empty()).then_some((now, self.near));
        woken
    }

    /// What one socket may hold that TCP has not sent. A burst to one receiver would delay all else that goes there.
    fn share(&self, now: Instant) -> u64 {
        let in_line: usize = self.lines.iter().map(VecDeque::len).sum();
        self.size.bytes(now) / 2 / in_line.clamp(1, MOST_SHARES) as u64
    }

    fn next_in_line(&mut self) -> Option<RawFd> {
        (0..CLASSES).find_map(|_| {
            self.next_line = (self.next_line + 1) % CLASSES;
            self.lines[self.next_line].pop_front()
        })
    }

    /// Its socket is about to be closed.
    pub fn forget(&mut self, id: RawFd) {
        if let Some(flight) = self.flights.remove(&id) {
            self.used -= flight.weight;
            self.near -= flight.near_weight();
        }
        self.lines.iter_mut().for_each(|line| line.retain(|&it| it != id));
    }

    /// The sockets that should be looked at now.
    pub fn due(&self, now: Instant) -> Vec<RawFd> {
        let due = self.flights.iter().filter(|(_, it)| it.next_look().is_some_and(|at| at <= now));
        due.map(|(&id, _)| id).collect()
    }

    /// `None` while nobody waits.
    pub fn next_look(&self, now: Instant) -> Option<Instant> {
        if self.full_at.is_some() {
            return Some(now + LOOK_EVERY);
        }
        self.flights.values().filter(|it| it.wish.is_some()).filter_map(Flight::next_look).min()
    }

    /// How many connections wait for the window alone.
    pub fn in_line(&self, class: Class) -> usize {
        self.lines[class.0].len()
    }

    fn change(&mut self, now: Instant, id: RawFd, change: impl FnOnce(&mut Flight)) {
        let Some(flight) = self.flights.get_mut(&id) else { return };
        self.used -= flight.weight;
        self.near -= flight.near_weight();
        // Time passes first, so that it takes nothing off what is new.
        flight.fade(now, self.link_delay, self.size.queue(now));
        change(flight);
        flight.weigh();
        self.used += flight.weight;
        self.near += flight.near_weight();
    }
}

impl Flight {
    fn new(now: Instant) -> Self {
        Self {
            granted: 0,
            unacknowledged: 0,
            fresh: 0,
            weight: 0,
            is_far: false,
            wish: None,
            is_in_line: false,
            socket: Sending::default(),
            recent_round_trip: Duration::ZERO,
            granted_at: now,
            looked_at: now,
            faded_at: now,
            moved_at: now,
        }
    }

    /// A far flight's bytes leave this link long before they are acknowledged. They count for a little less time than
    /// they earn, which lets it speed up until the link has a queue.
    fn fade(&mut self, now: Instant, link_delay: Duration, queue: Duration) {
        let passed = now - std::mem::replace(&mut self.faded_at, now);
        if self.granted + self.unacknowledged == 0 {
            self.moved_at = now;
        }
        let takes = self.socket.smoothed_round_trip.max(now - self.moved_at);
        self.is_far = takes > 2 * link_delay + QUEUE * 3 / 2;
        if self.is_far {
            let here = link_delay + queue * 3 / 4;
            self.fresh = (self.fresh as f64 / passed.div_duration_f64(here).exp()) as u64;
        }
    }

    /// Nothing leaves for a receiver that has no room.
    fn weigh(&mut self) {
        self.fresh = self.fresh.min(self.granted + self.unacknowledged);
        self.weight =
            self.fresh.min(self.socket.receiver_room.map_or(u64::MAX, |it| it + self.granted));
    }

    fn near_weight(&self) -> u64 {
        if self.is_far { 0 } else { self.weight }
    }

    /// What its own path takes. As in BBR, twice what it has carried in a round trip lets it speed up.
    /// More would wait in that path, where a far flight's bytes do not count.
    fn path_bytes(&self, link_delay: Duration) -> u64 {
        let round_trip =
            self.recent_round_trip.max(self.socket.round_trip + link_delay) + QUEUE / 4;
        (2.0 * self.socket.delivery_rate as f64 * round_trip.as_secs_f64()) as u64
    }

    /// How much more it may write.
    fn room(&self, share: u64, link_delay: Duration) -> u64 {
        let left = |most: u64, taken| most.max(2 * self.least_grant()).saturating_sub(taken);
        left(share, self.socket.unsent)
            .min(left(self.path_bytes(link_delay), self.socket.unacknowledged))
    }

    fn least_grant(&self) -> u64 {
        FEWEST_SEGMENTS * self.socket.segment
    }

    fn next_look(&self) -> Option<Instant> {
        let idle_for = self.looked_at.duration_since(self.granted_at);
        match self.weight {
            0 if self.wish.is_none() || self.is_in_line => None,
            0 => Some(self.looked_at + (idle_for / 8).clamp(LOOK_EVERY, LOOK_AT_LEAST_EVERY)),
            _ => Some(self.looked_at + LOOK_EVERY),
        }
    }
}
