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
use weir_bucket::knobs::*;

/// The kernel wakes nobody for an acknowledgement.
pub(super) const LOOK_EVERY: Duration = Duration::from_millis(1);
/// A receiver that has stopped is looked at ever less often.
const LOOK_AT_LEAST_EVERY: Duration = Duration::from_millis(100);
/// A receiver delays its acknowledgement of a single segment.
const FEWEST_SEGMENTS: u64 = 2;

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
    /// The part of it that is of far flights.
    far: u64,
    pub size: Size,
    /// The queue of this broker's link is no longer than that.
    pub link_delay: Duration,
    /// When room was last shared out and what was then used, if that left somebody in line.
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
        let Some(flight) = self.flights.get_mut(&id) else { return };
        let acknowledged = flight.unacknowledged.saturating_sub(socket.unacknowledged);
        let lost = (socket.lost as i64 - flight.socket.lost as i64) * socket.segment as i64;
        let (lost, took) = (lost.min(flight.unacknowledged as i64), now - flight.looked_at);
        self.size.note_acknowledged(now, took, acknowledged, lost);
        if acknowledged > 0 {
            flight.moved_at = now;
        }
        flight.unacknowledged -= acknowledged;
        (flight.socket, flight.looked_at) = (socket, now);
        if let Some(wish) = &flight.wish
            && !flight.is_in_line
            && flight.room(self.size.bytes(now)) >= flight.least_grant()
        {
            flight.is_in_line = true;
            self.lines[wish.class.0].push_back(id);
        }
        self.change(now, id, |_| {});
    }

    /// Shares out the window's room, and returns whom to wake.
    pub fn grant(&mut self, now: Instant) -> Vec<Waker> {
        if let Some((since, near)) = self.full_at {
            self.size.note_full(now, now - since, near);
        }
        let mut woken = Vec::new();
        while let window = self.size.bytes(now)
            && self.used < window
            && let Some(id) = self.next_in_line()
        {
            let room = window - self.used;
            self.size.least_grant = self.flights[&id].least_grant();
            self.change(now, id, |it| {
                let wish = it.wish.take().expect("it was in line");
                it.granted = room.min(it.room(window)).max(it.least_grant()).min(wish.bytes);
                it.fresh += it.granted;
                (it.is_in_line, it.granted_at) = (false, now);
                woken.push(wish.waker);
            });
            self.size.note_granted(now, self.granted(id), self.used, self.used - self.far);
        }
        self.full_at = self.lines.iter().any(|it| !it.is_empty()).then_some((now, self.used - self.far));
        woken
    }

    pub fn show(&self, now: Instant) {
        self.size.show(now);
        see("s_window_kb", self.size.bytes(now) as f64 / 1e3);
        see("s_far_kb", self.far as f64 / 1e3);
        see("s_used_kb", self.used as f64 / 1e3);
        see("s_delay_ms", self.link_delay.as_secs_f64() * 1e3);
        see("s_line", self.lines.iter().map(|it| it.len()).sum::<usize>() as f64);
        see("s_full", f64::from(u8::from(self.lines.iter().any(|it| !it.is_empty()))));
        let all = || self.flights.values();
        see("s_own", all().filter(|it| it.wish.is_some() && !it.is_in_line).count() as f64);
        see("s_unacked_kb", all().filter(|it| it.weight > 0).map(|it| it.unacknowledged).sum::<u64>() as f64 / 1e3);
        see("s_unsent_kb", all().filter(|it| it.weight > 0).map(|it| it.socket.unsent).sum::<u64>() as f64 / 1e3);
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
            self.far -= flight.far_weight();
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
        self.far -= flight.far_weight();
        // Time passes first, so that it takes nothing off what is new.
        flight.fade(now, self.link_delay, self.size.queue(now));
        change(flight);
        flight.weigh();
        self.used += flight.weight;
        self.far += flight.far_weight();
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
        self.is_far = takes > link_delay.mul_f64(knob("farx", 2.0)) + QUEUE.mul_f64(knob("far", 1.5));
        if self.is_far {
            let here = link_delay + queue.mul_f64(knob("here", 0.75));
            self.fresh = (self.fresh as f64 / passed.div_duration_f64(here).exp()) as u64;
        }
    }

    /// Nothing leaves for a receiver that has no room.
    fn weigh(&mut self) {
        self.fresh = self.fresh.min(self.granted + self.unacknowledged);
        self.weight = self.fresh.min(self.socket.receiver_room.map_or(u64::MAX, |it| it + self.granted));
    }

    fn far_weight(&self) -> u64 {
        if self.is_far { self.weight } else { 0 }
    }

    /// How much more it may write. TCP knows what its path and its receiver take, so it only keeps the socket supplied.
    fn room(&self, window: u64) -> u64 {
        (window / knob("share", 2.0) as u64).max(2 * self.least_grant()).saturating_sub(self.socket.unsent)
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
