//! Bounds the bytes that a broker's GETs have on its incoming link, which produces and appends also take.
//!
//! A queue is no longer than what was put into it, so the bound needs to know neither the link's rate nor
//! whether it is full. It is what the link has lately been seen to deliver in [`QUEUE_TIME`] and a bare round trip,
//! and at least [`LEAST_WINDOW`].
//!
//! A GET counts from its request to its last byte. But most of that time it usually waits for the bucket,
//! and has nothing on the link. Three facts tell that apart from a wait in the link's queue:
//!
//! - The queue keeps its order. So a GET stops counting once a later one is answered, until its own answer comes.
//! - A queue delivers. So after [`SILENCE`] without a byte, none of those that wait counts.
//! - A bucket that is slow for all needs as many GETs waiting as are answered in that time (Little's law).
//!   So a GET that is answered lends its place to another, for as long as it had to wait, unless the window is full.
//!
//! Invariant: the window never stays shut, whatever becomes of the GETs in it.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BinaryHeap, VecDeque};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use tokio::sync::oneshot;
use tokio::time::{Instant, timeout_at};

/// The most that a connection has on its way, however long its answer is. Its receive buffer sees to that.
pub(super) const CONNECTION_WINDOW: u64 = 64 << 10;
const LEAST_WINDOW: u64 = 2 * CONNECTION_WINDOW;
/// A shallow queue holds no more. Beyond it packets are lost, which costs replication far more than a wait.
const QUEUE_TIME: Duration = Duration::from_millis(5);
/// The link carries at least the best rate that it has had over the first time, within the second.
const RATE_OVER: Duration = Duration::from_millis(50);
const BEST_RATE_FADES_IN: Duration = Duration::from_secs(5);
const SILENCE: Duration = Duration::from_millis(10);
/// An answer that takes so long over one window hangs or trickles. It counts again once it has got through that.
const OVERDUE_AFTER: Duration = Duration::from_millis(250);
/// Of a GET's wait, at most so many times the quickest is put down to the bucket. If all of it were, the
/// link's queue would earn a wider window.
const BUCKETS_SPREAD: u32 = 2;

/// A broker has one, and clones are handles on it.
#[derive(Clone, Debug, Default)]
pub struct Downlink(Arc<Mutex<Shared>>);

#[derive(Debug, Default)]
struct Shared {
    window: Window,
    /// The first of each line.
    waiting: VecDeque<oneshot::Sender<Turn>>,
}

/// One client's GETs wait here in order. The lines take turns, so no client waits
/// behind another's backlog, or for another's threads.
#[derive(Debug)]
pub(super) struct Line {
    link: Downlink,
    order: tokio::sync::Mutex<()>,
}

/// Leave for one GET, until it is dropped. The default is for a client that has no bound.
#[derive(Debug, Default)]
pub struct Turn(Option<(Downlink, Get)>);

impl Line {
    pub fn new(link: &Downlink) -> Self {
        Self { link: link.clone(), order: Default::default() }
    }

    pub async fn turn(&self) -> Turn {
        let _first = self.order.lock().await;
        let (sender, mut turn) = oneshot::channel();
        self.link.shared().waiting.push_back(sender);
        loop {
            self.link.hand_out_turns();
            // Time alone can make room.
            let (now, silent_at) = (Instant::now(), self.link.shared().window.silent_at());
            let look_at = silent_at.filter(|&at| at > now).unwrap_or(now + SILENCE);
            if let Ok(turn) = timeout_at(look_at, &mut turn).await {
                return turn.expect("a waiter is dropped only once it has given up");
            }
        }
    }
}

impl Downlink {
    fn hand_out_turns(&self) {
        loop {
            let mut shared = self.shared();
            shared.waiting.retain(|it| !it.is_closed());
            if shared.waiting.is_empty() {
                return;
            }
            let Some(get) = shared.window.admit(Instant::now()) else { return };
            let first = shared.waiting.pop_front().expect("one waits");
            // A turn that is not taken after all is dropped, which needs the lock.
            drop(shared);
            drop(first.send(Turn(Some((self.clone(), get)))));
        }
    }

    fn shared(&self) -> MutexGuard<'_, Shared> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl Turn {
    /// Until this is known, it counts as a long one.
    pub fn asks_for(&mut self, bytes: u64) {
        self.tell(|window, _, get| window.resize(get, bytes));
    }

    /// The head of the answer has come, from a bucket that is this far away.
    pub(super) fn is_answered(&mut self, body_bytes: u64, round_trip: Duration) {
        self.tell(|window, now, get| window.answer(now, get, body_bytes, round_trip));
    }

    pub(super) fn has_received(&mut self, bytes: u64) {
        self.tell(|window, now, get| window.receive(now, get, bytes));
    }

    fn tell(&mut self, event: impl FnOnce(&mut Window, Instant, &mut Get)) {
        let Some((link, get)) = &mut self.0 else { return };
        {
            let window = &mut link.shared().window;
            event(window, Instant::now(), get);
        }
        link.hand_out_turns();
    }
}

impl Drop for Turn {
    fn drop(&mut self) {
        self.tell(|window, _, get| window.end(get));
    }
}

#[derive(Debug, Default)]
struct Window {
    /// The GETs that count, before and after the heads of their answers.
    asked: Tally,
    arriving: Tally,
    /// Places, and until when they are lent.
    loans: BinaryHeap<Reverse<(Instant, u64)>>,
    lent: u64,
    heard: Option<Heard>,
    /// The shortest wait for an answer since the last silence.
    quickest: Option<Duration>,
    round_trip: Duration,
    admitted: u64,
}

/// When bytes last arrived or a silence was last noted, and the bytes a second then.
#[derive(Clone, Copy, Debug)]
struct Heard {
    at: Instant,
    rate: f64,
    best_rate: f64,
}

#[derive(Debug)]
struct Get {
    /// In the order of the requests.
    number: u64,
    asked_at: Instant,
    bytes_to_come: u64,
}

impl Window {
    /// `None` if there is no room.
    fn admit(&mut self, now: Instant) -> Option<Get> {
        self.arriving.remove_overdue(now);
        if self.arriving.of.is_empty() && self.silent_at().is_none_or(|at| at <= now) {
            (self.asked, self.quickest) = Default::default();
            self.hear(now, 0);
        } else if !self.has_room(now) {
            return None;
        }
        self.admitted += 1;
        let get = Get { number: self.admitted, asked_at: now, bytes_to_come: u64::MAX };
        self.asked.begin(now, &get);
        Some(get)
    }

    fn silent_at(&self) -> Option<Instant> {
        self.heard.map(|it| it.at + SILENCE)
    }

    fn has_room(&mut self, now: Instant) -> bool {
        while let Some(&Reverse((until, place))) = self.loans.peek()
            && until <= now
        {
            self.loans.pop();
            self.lent -= place;
        }
        let waiting_in_the_queue = self.asked.bytes.saturating_sub(self.lent);
        self.fits_beside(self.arriving.bytes + waiting_in_the_queue)
    }

    /// Whether one more GET does.
    fn fits_beside(&self, bytes: u64) -> bool {
        let best_rate = self.heard.map_or(0.0, |it| it.best_rate);
        let window = best_rate * (QUEUE_TIME + self.round_trip).as_secs_f64();
        bytes + CONNECTION_WINDOW <= LEAST_WINDOW.max(window as u64)
    }

    fn resize(&mut self, get: &mut Get, bytes: u64) {
        get.bytes_to_come = bytes;
        self.asked.resize(get);
    }

    fn answer(&mut self, now: Instant, get: &mut Get, body_bytes: u64, round_trip: Duration) {
        let waited = now - get.asked_at;
        let quickest = *self.quickest.insert(self.quickest.map_or(waited, |it| it.min(waited)));
        self.round_trip = round_trip.min(quickest);
        if self.fits_beside(self.arriving.bytes) {
            let place = CONNECTION_WINDOW.min(get.bytes_to_come);
            self.loans.push(Reverse((now + waited.min(BUCKETS_SPREAD * quickest), place)));
            self.lent += place;
        }
        self.asked.remove_through(get.number);
        get.bytes_to_come = body_bytes;
        self.arriving.begin(now, get);
        self.hear(now, 0);
    }

    fn receive(&mut self, now: Instant, get: &mut Get, bytes: u64) {
        let windows_to_come = get.bytes_to_come / CONNECTION_WINDOW;
        get.bytes_to_come = get.bytes_to_come.saturating_sub(bytes);
        if get.bytes_to_come / CONNECTION_WINDOW < windows_to_come {
            self.arriving.begin(now, get);
        }
        if self.arriving.resize(get) {
            self.hear(now, bytes);
        }
    }

    fn end(&mut self, get: &Get) {
        self.asked.remove(get.number);
        self.arriving.remove(get.number);
    }

    fn hear(&mut self, now: Instant, bytes: u64) {
        let last = self.heard.unwrap_or(Heard { at: now, rate: 0.0, best_rate: 0.0 });
        let faded = |rate: f64, time| rate / (now - last.at).div_duration_f64(time).exp();
        let rate = faded(last.rate, RATE_OVER) + bytes as f64 / RATE_OVER.as_secs_f64();
        let best_rate = rate.max(faded(last.best_rate, BEST_RATE_FADES_IN));
        self.heard = Some(Heard { at: now, rate, best_rate });
    }
}

/// The bytes that some GETs count as.
#[derive(Debug, Default)]
struct Tally {
    /// Each with the time from which it has counted.
    of: BTreeMap<u64, (Instant, u64)>,
    bytes: u64,
}

impl Tally {
    fn begin(&mut self, now: Instant, get: &Get) {
        self.of.entry(get.number).or_insert((now, 0)).0 = now;
        self.resize(get);
    }

    /// False if it does not count.
    fn resize(&mut self, get: &Get) -> bool {
        let Some((_, bytes)) = self.of.get_mut(&get.number) else { return false };
        self.bytes -= std::mem::replace(bytes, CONNECTION_WINDOW.min(get.bytes_to_come));
        self.bytes += *bytes;
        true
    }

    fn remove(&mut self, number: u64) {
        self.bytes -= self.of.remove(&number).map_or(0, |(_, bytes)| bytes);
    }

    fn remove_through(&mut self, number: u64) {
        self.bytes -= self.of.extract_if(..=number, |_, _| true).map(|(_, it)| it.1).sum::<u64>();
    }

    fn remove_overdue(&mut self, now: Instant) {
        let overdue = self.of.extract_if(.., |_, (since, _)| *since + OVERDUE_AFTER <= now);
        self.bytes -= overdue.map(|(_, it)| it.1).sum::<u64>();
    }
}

#[cfg(test)]
mod tests {
    use std::cell::{Cell, RefCell};
    use std::future::pending;

    use futures::future::join_all;
    use rand::rngs::StdRng;
    use rand::{Rng, SeedableRng};
    use tokio::time::{sleep, sleep_until, timeout};

    use super::*;

    const MS: Duration = Duration::from_millis(1);
    const SIZES: [u64; 3] = [30_000, 200_000, 2_000_000];
    const WARM_UP: Duration = Duration::from_secs(10);
    const MEASURED: Duration = Duration::from_secs(10);

    /// A bucket's time to the first byte, for a draw from the standard normal distribution.
    type Latency = fn(f64) -> Duration;

    const QUICK: Latency = |_| MS;
    const USUAL: Latency = |z| (30 * MS).mul_f64((0.4 * z).exp());
    /// A median of 50 ms, and a p99 of 2 s.
    const UNEVEN: Latency = |z| (50 * MS).mul_f64((1.586 * z).exp());
    const DISTANT: Latency = |z| (200 * MS).mul_f64((0.2 * z).exp());
    const STEADILY_SLOW: Latency = |_| 2000 * MS;

    /// A thousand readers make GETs of this size, over a link with an endless queue. Gives the MB/s that they
    /// get, and the p99 of that queue in ms.
    async fn download(mb_per_s: f64, size: u64, latency: Latency) -> (f64, u128) {
        let (line, start) = (Line::new(&Downlink::default()), Instant::now());
        let (free_at, received, mut queues) = (Cell::new(start), Cell::new(0), Vec::new());
        let dice = RefCell::new(StdRng::seed_from_u64(1));
        let normal = || (0..12).map(|_| dice.borrow_mut().random::<f64>()).sum::<f64>() - 6.0;
        let send = |bytes: u64| {
            let takes = Duration::from_secs_f64(bytes as f64 / 1e6 / mb_per_s);
            free_at.set(free_at.get().max(Instant::now()) + takes);
            free_at.get()
        };
        let read = async |_| {
            loop {
                let mut turn = line.turn().await;
                turn.asks_for(size);
                sleep(latency(normal())).await;
                for sent in (0..size).step_by(CONNECTION_WINDOW as usize) {
                    let bytes = CONNECTION_WINDOW.min(size - sent);
                    let (first, last) = (send(0), send(bytes));
                    if sent == 0 {
                        sleep_until(first).await;
                        turn.is_answered(size, Duration::ZERO);
                    }
                    sleep_until(last).await;
                    turn.has_received(bytes);
                    received.update(|it| it + bytes);
                }
            }
        };
        let measure = async {
            sleep(WARM_UP).await;
            received.set(0);
            while start.elapsed() < WARM_UP + MEASURED {
                sleep(10 * MS).await;
                queues.push((free_at.get() - Instant::now()).as_millis());
            }
        };
        tokio::select! {
            _ = join_all((0..1000).map(read)) => {}
            () = measure => {}
        }
        queues.sort_unstable();
        (received.get() as f64 / 1e6 / MEASURED.as_secs_f64(), queues[queues.len() * 99 / 100])
    }

    #[tokio::test(start_paused = true)]
    async fn gets_of_any_size_fill_a_narrow_link_and_keep_its_queue_short() {
        for (latency, size) in
            [QUICK, USUAL, UNEVEN].into_iter().flat_map(|it| SIZES.map(|size| (it, size)))
        {
            let (mb_per_s, queue_ms) = download(20.0, size, latency).await;
            assert!(mb_per_s > 12.0 && queue_ms < 40, "{size}: {mb_per_s} MB/s, {queue_ms} ms");
        }
    }

    #[tokio::test(start_paused = true)]
    async fn the_wait_for_the_bucket_does_not_leave_a_fast_link_empty() {
        for (latency, size) in
            [QUICK, USUAL, UNEVEN, DISTANT].into_iter().flat_map(|it| SIZES.map(|size| (it, size)))
        {
            let (mb_per_s, _) = download(300.0, size, latency).await;
            assert!(
                mb_per_s > if size < 100_000 { 20.0 } else { 150.0 },
                "{size}: {mb_per_s} MB/s"
            );
        }
        assert!(download(300.0, 2_000_000, STEADILY_SLOW).await.0 > 200.0);
    }

    #[tokio::test(start_paused = true)]
    async fn gets_that_hang_before_or_within_their_answers_hold_nobody_up() {
        let (line, start, mut hung) = (Line::new(&Downlink::default()), Instant::now(), Vec::new());
        for number in 0..40 {
            let mut turn = line.turn().await;
            if number < 20 {
                turn.is_answered(1 << 30, Duration::ZERO);
            }
            hung.push(turn);
        }
        assert!(start.elapsed() <= 10 * (OVERDUE_AFTER + 2 * SILENCE));
    }

    #[tokio::test(start_paused = true)]
    async fn nor_do_answers_that_trickle() {
        let line = Line::new(&Downlink::default());
        let trickle = async |_| {
            let mut turn = line.turn().await;
            turn.is_answered((1 << 30) - 1, Duration::ZERO);
            loop {
                sleep(5 * MS).await;
                turn.has_received(100);
            }
        };
        tokio::select! {
            biased;
            _ = join_all((0..4).map(trickle)) => {}
            turn = timeout(3 * OVERDUE_AFTER, line.turn()) => assert!(turn.is_ok()),
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_client_does_not_wait_behind_the_backlog_of_another() {
        let link = Downlink::default();
        let (busy, other) = (Line::new(&link), Line::new(&link));
        let hang = async |_| {
            let _turn = busy.turn().await;
            pending::<()>().await;
        };
        let waiting = async {
            sleep(MS).await;
            timeout(3 * SILENCE, other.turn()).await
        };
        tokio::select! {
            _ = join_all((0..1000).map(hang)) => {}
            turn = waiting => assert!(turn.is_ok()),
        }
    }
}
