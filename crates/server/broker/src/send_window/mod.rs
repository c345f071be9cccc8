//! One window for all that a broker sends and that can wait: its uploads, and its answers to lagging readers.
//!
//! A link's queue is no longer than the bytes that were put into it. So if those are bounded, replication and
//! the readers of the tail pass a short queue, and acknowledgements let the rest use what the link has to spare.
//! Nobody needs to know its speed, or whether it is full (`journal/one-send-window.md`).
//!
//! `size` says how large it is, `flights` who may write, and `turns` who may begin a fetch.
//! This is their driver. It works beneath TLS.
//!
//! Invariant: any other write takes no lock, and never waits here.

mod fading;
mod flights;
mod size;
#[cfg(test)]
mod tests;
mod turns;
pub mod uploads;

use std::io::{self, IoSlice};
use std::os::fd::RawFd;
use std::pin::Pin;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize};
use std::sync::{Arc, Condvar, Mutex, MutexGuard};
use std::task::{Context, Poll, Waker, ready};
use std::time::{Duration, Instant};

use tokio::io::AsyncWrite;
use tokio::sync::oneshot;
use weir_kafka::Lag;
use weir_process::sockets::sending;

use self::flights::{Class, Flights, LOOK_EVERY};
use self::turns::Turns;

/// While others wait, an answer has what the window sends in this time, or else the usual limit of a partition.
const TURN: Duration = Duration::from_millis(50);
const LEAST_TURN_BYTES: usize = 1 << 20;
/// Heartbeats, acknowledgements and the heads of requests are smaller.
const SMALL_WRITE: usize = 4 << 10;

#[derive(Default)]
pub(crate) struct SendWindow {
    state: Mutex<State>,
    /// Wakes the thread that looks at the sockets.
    has_a_waiter: Condvar,
    /// By all its connections, within the window or not. Small writes are left out.
    sent_bytes: AtomicU64,
    link_delay: LinkDelay,
}

/// The most that the queue of this broker's link can add, by the node's probes of its peers. Clones share it.
#[derive(Clone, Default)]
pub(crate) struct LinkDelay(Arc<AtomicU64>);

impl LinkDelay {
    pub fn set(&self, delay: Duration) {
        self.0.store(delay.as_micros() as u64, Relaxed);
    }

    fn get(&self) -> Duration {
        Duration::from_micros(self.0.load(Relaxed))
    }
}

#[derive(Default)]
struct State {
    flights: Flights,
    turns: [Turns; Class::OF_READERS],
    /// The thread will look again within a millisecond.
    looks_soon: bool,
}

/// One connection's part in the window. Its socket must [close](Self::close) it.
pub(crate) struct Outlet {
    window: Arc<SendWindow>,
    socket: RawFd,
    /// So many of the next bytes go through the window.
    held_bytes: AtomicU64,
    class: AtomicUsize,
    has_flown: AtomicBool,
}

impl SendWindow {
    pub fn start(link_delay: LinkDelay) -> io::Result<Arc<Self>> {
        let window = Arc::new(Self { link_delay, ..Self::default() });
        let its = window.clone();
        std::thread::Builder::new().name("send-window".into()).spawn(move || its.watch())?;
        Ok(window)
    }

    pub fn outlet(self: &Arc<Self>, socket: RawFd) -> Outlet {
        let (held_bytes, class, has_flown) = Default::default();
        Outlet { window: self.clone(), socket, held_bytes, class, has_flown }
    }

    pub fn sent_bytes(&self) -> u64 {
        self.sent_bytes.load(Relaxed)
    }

    /// Looks for acknowledgements, while anybody waits for them.
    fn watch(&self) -> ! {
        const IDLE: Duration = Duration::from_secs(3600);
        loop {
            let (mut state, now) = (self.state(), Instant::now());
            for socket in state.flights.due(now) {
                state.flights.look(now, socket, sending(socket));
            }
            state.give_turns(now);
            let woken = self.grant(&mut state, now);
            if !woken.is_empty() {
                drop(state);
                woken.into_iter().for_each(Waker::wake);
                state = self.state();
            }
            let rest = match state.turns.iter().all(Turns::is_empty) {
                true => state.flights.next_look(now).map_or(IDLE, |at| LOOK_EVERY.max(at - now)),
                false => LOOK_EVERY,
            };
            state.looks_soon = rest == LOOK_EVERY;
            drop(self.has_a_waiter.wait_timeout(state, rest));
        }
    }

    fn grant(&self, state: &mut State, now: Instant) -> Vec<Waker> {
        state.flights.link_delay = self.link_delay.get();
        state.flights.grant(now)
    }

    fn look_soon(&self, state: &mut State) {
        if !std::mem::replace(&mut state.looks_soon, true) {
            self.has_a_waiter.notify_one();
        }
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.state.lock().expect("a panic ends the process")
    }
}

impl Outlet {
    /// Writes to a client.
    #[inline]
    pub fn poll_write(
        &self,
        cx: &mut Context,
        stream: Pin<&mut impl AsyncWrite>,
        slices: &[IoSlice],
    ) -> Poll<io::Result<usize>> {
        let held = self.held_bytes.load(Relaxed);
        if held == 0 {
            let written = ready!(match slices {
                [only] => stream.poll_write(cx, only),
                _ => stream.poll_write_vectored(cx, slices),
            })?;
            if written >= SMALL_WRITE {
                self.window.sent_bytes.fetch_add(written as u64, Relaxed);
            }
            return Poll::Ready(Ok(written));
        }
        let class = Class(self.class.load(Relaxed));
        let written = ready!(self.poll_write_within(cx, stream, slices, class, held))?;
        self.held_bytes.fetch_sub(written as u64, Relaxed);
        Poll::Ready(Ok(written))
    }

    /// `wish` is all that it has to write, which may be more than the slices hold.
    fn poll_write_within(
        &self,
        cx: &mut Context,
        stream: Pin<&mut impl AsyncWrite>,
        slices: &[IoSlice],
        class: Class,
        wish: u64,
    ) -> Poll<io::Result<usize>> {
        let granted = ready!(self.poll_grant(cx, class, wish)).min(wish);
        let outcome = stream.poll_write_vectored(cx, &first_bytes(slices, granted as usize));
        let written = if let Poll::Ready(Ok(count)) = outcome { count as u64 } else { 0 };
        let goes_on = written > 0 && written < wish;
        let (mut state, now) = (self.window.state(), Instant::now());
        state.flights.wrote(now, self.socket, written, goes_on);
        if written == wish
            && let Some(turns) = state.turns.get_mut(class.0)
        {
            turns.sent(now);
        }
        self.window.sent_bytes.fetch_add(written, Relaxed);
        outcome
    }

    fn poll_grant(&self, cx: &mut Context, class: Class, wish: u64) -> Poll<u64> {
        self.has_flown.store(true, Relaxed);
        let (mut state, now) = (self.window.state(), Instant::now());
        if let granted @ 1.. = state.flights.granted(self.socket) {
            return Poll::Ready(granted);
        }
        state.turns.iter_mut().for_each(|it| it.built(self.socket));
        state.flights.ask(now, self.socket, class, wish, cx.waker().clone());
        state.flights.look(now, self.socket, sending(self.socket));
        let mut woken = self.window.grant(&mut state, now);
        let granted = state.flights.granted(self.socket);
        match granted {
            0 => self.window.look_soon(&mut state),
            _ => woken.retain(|it| !it.will_wake(cx.waker())),
        }
        drop(state);
        woken.into_iter().for_each(Waker::wake);
        if granted > 0 { Poll::Ready(granted) } else { Poll::Pending }
    }

    /// Call it before the socket's number is free.
    pub fn close(&self) {
        if self.has_flown.load(Relaxed) {
            let mut state = self.window.state();
            state.flights.forget(self.socket);
            self.window.look_soon(&mut state);
        }
    }
}

impl weir_kafka::SendWindow for Outlet {
    fn turn(&self, lag: Lag) -> Option<oneshot::Receiver<()>> {
        let (class, mut state) = (Class::of(lag.kind), self.window.state());
        if !state.is_contended(class) {
            return None;
        }
        let turn = state.turns[class.0].join(self.socket, lag.served_at.into_std(), lag.progress);
        state.give_turns(Instant::now());
        self.window.look_soon(&mut state);
        Some(turn)
    }

    fn largest_answer(&self, lag: Lag) -> usize {
        let state = self.window.state();
        if !state.is_contended(Class::of(lag.kind)) {
            return usize::MAX;
        }
        LEAST_TURN_BYTES.max(state.flights.size.sent_in(Instant::now(), TURN) as usize)
    }

    fn hold(&self, lag: Lag, bytes: usize) {
        self.class.store(Class::of(lag.kind).0, Relaxed);
        self.held_bytes.fetch_add(bytes as u64, Relaxed);
    }
}

impl State {
    fn is_contended(&self, class: Class) -> bool {
        self.flights.in_line(class) > 0 || !self.turns[class.0].is_empty()
    }

    fn give_turns(&mut self, now: Instant) {
        for class in (0..Class::OF_READERS).map(Class) {
            self.turns[class.0].give(now, self.flights.in_line(class));
        }
    }
}

fn first_bytes<'a>(slices: &'a [IoSlice], mut room: usize) -> Vec<IoSlice<'a>> {
    let take = |slice: &'a IoSlice| {
        let (has_room, taken) = (room > 0, slice.len().min(room));
        room -= taken;
        has_room.then(|| IoSlice::new(&slice[..taken]))
    };
    slices.iter().map_while(take).collect()
}
