//! Bounds the bytes that a broker's GETs have on its incoming link, which produces and appends also take.
//!
//! A queue is no longer than what was put into it, so the bound needs to know neither the link's rate nor
//! whether it is full. It is [`LEAST_WINDOW`], and what has arrived in the last [`QUEUE_TIME`].
//!
//! A GET counts from its request to its last byte. But most of that time it usually waits for the bucket,
//! and has nothing on the link. Three facts tell that apart from a wait in the link's queue:
//!
//! - The queue keeps its order. So a GET stops counting once a later one is answered, until its own answer comes.
//! - A queue delivers. So after [`SILENCE`] without a byte, none counts.
//! - A bucket that is slow for all needs as many GETs waiting as are answered in that time (Little's law).
//!   So a GET that ends lends its place to another, for as long as it had to wait, unless the window is full.
//!
//! Invariant: the window never stays shut, whatever becomes of the GETs in it.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BinaryHeap};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use tokio::sync::Notify;
use tokio::time::{Instant, timeout_at};

/// The most that a connection has on its way, however long its answer is. Its receive buffer sees to that.
pub(super) const CONNECTION_WINDOW: u64 = 256 << 10;
const LEAST_WINDOW: u64 = 4 * CONNECTION_WINDOW;
const QUEUE_TIME: Duration = Duration::from_millis(20);
const SILENCE: Duration = Duration::from_millis(100);
/// Of a GET's wait, at most so many times the quickest is put down to the bucket. If all of it were, the
/// link's queue would earn a wider window.
const BUCKETS_SPREAD: u32 = 2;

/// A broker has one, and clones are handles on it.
#[derive(Clone, Debug, Default)]
pub struct Downlink(Arc<Shared>);

#[derive(Debug, Default)]
struct Shared {
    window: Mutex<Window>,
    has_room: Notify,
}

/// One client's GETs wait here in order. The first of each line competes for room, so no client waits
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
        loop {
            let has_room = self.link.0.has_room.notified();
            let admitted = self.link.window().admit(Instant::now());
            match admitted {
                Ok(get) => return Turn(Some((self.link.clone(), get))),
                Err(silent_at) => drop(timeout_at(silent_at, has_room).await),
            }
        }
    }
}

impl Downlink {
    fn window(&self) -> MutexGuard<'_, Window> {
        self.0.window.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl Turn {
    /// Until this is known, it counts as a long one.
    pub fn asks_for(&mut self, bytes: u64) {
        self.tell(|window, _, get| window.resize(get, bytes));
    }

    /// The head of the answer has come.
    pub(super) fn is_answered(&mut self, body_bytes: u64) {
        self.tell(|window, now, get| window.answer(now, get, body_bytes));
    }

    pub(super) fn has_received(&mut self, bytes: u64) {
        self.tell(|window, now, get| window.receive(now, get, bytes));
    }

    fn tell(&mut self, event: impl FnOnce(&mut Window, Instant, &mut Get)) {
        let Some((link, get)) = &mut self.0 else { return };
        let (now, mut window) = (Instant::now(), link.window());
        event(&mut window, now, get);
        if window.has_room(now) {
            link.0.has_room.notify_waiters();
        }
    }
}

impl Drop for Turn {
    fn drop(&mut self) {
        self.tell(|window, now, get| window.end(now, get));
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
    /// When bytes last arrived or a silence was last noted, and the bytes that were recent then.
    heard: Option<(Instant, f64)>,
    /// The shortest wait for an answer since the last silence.
    quickest: Option<Duration>,
    admitted: u64,
}

#[derive(Debug)]
struct Get {
    /// In the order of the requests.
    number: u64,
    asked_at: Instant,
    /// What it counted as while it waited.
    place: u64,
    /// For how long it waited, and the bytes that are still to come.
    answer: Option<(Duration, u64)>,
}

impl Window {
    /// If there is no room, gives the time at which a silence would make some.
    fn admit(&mut self, now: Instant) -> Result<Get, Instant> {
        let silent_at = self.heard.map_or(now, |(at, _)| at + SILENCE);
        if silent_at <= now {
            (self.asked, self.arriving, self.quickest) = Default::default();
            self.hear(now, 0);
        } else if !self.has_room(now) {
            return Err(silent_at);
        }
        self.admitted += 1;
        self.asked.set(self.admitted, CONNECTION_WINDOW);
        Ok(Get { number: self.admitted, asked_at: now, place: CONNECTION_WINDOW, answer: None })
    }

    fn has_room(&mut self, now: Instant) -> bool {
        while let Some(&Reverse((until, place))) = self.loans.peek()
            && until <= now
        {
            self.loans.pop();
            self.lent -= place;
        }
        let waiting_in_the_queue = self.asked.bytes.saturating_sub(self.lent);
        self.arriving.bytes + waiting_in_the_queue < self.bound(now)
    }

    fn bound(&self, now: Instant) -> u64 {
        LEAST_WINDOW + self.recent_bytes(now) as u64
    }

    fn resize(&mut self, get: &mut Get, bytes: u64) {
        get.place = bytes.min(CONNECTION_WINDOW);
        if self.asked.of.contains_key(&get.number) {
            self.asked.set(get.number, get.place);
        }
    }

    fn answer(&mut self, now: Instant, get: &mut Get, body_bytes: u64) {
        let waited = now - get.asked_at;
        self.quickest = Some(self.quickest.map_or(waited, |it| it.min(waited)));
        self.asked.remove_through(get.number);
        get.answer = Some((waited, body_bytes));
        self.receive(now, get, 0);
    }

    fn receive(&mut self, now: Instant, get: &mut Get, bytes: u64) {
        let (_, left) = get.answer.as_mut().expect("a body follows its head");
        *left = left.saturating_sub(bytes);
        self.arriving.set(get.number, CONNECTION_WINDOW.min(*left));
        self.hear(now, bytes);
    }

    fn end(&mut self, now: Instant, get: &Get) {
        self.asked.remove(get.number);
        self.arriving.remove(get.number);
        if let (Some((waited, _)), Some(quickest)) = (get.answer, self.quickest)
            && self.arriving.bytes + get.place < self.bound(now)
        {
            self.loans.push(Reverse((now + waited.min(BUCKETS_SPREAD * quickest), get.place)));
            self.lent += get.place;
        }
    }

    fn hear(&mut self, now: Instant, bytes: u64) {
        self.heard = Some((now, self.recent_bytes(now) + bytes as f64));
    }

    fn recent_bytes(&self, now: Instant) -> f64 {
        self.heard.map_or(0.0, |(at, bytes)| bytes / (now - at).div_duration_f64(QUEUE_TIME).exp())
    }
}

/// The bytes that some GETs count as.
#[derive(Debug, Default)]
struct Tally {
    of: BTreeMap<u64, u64>,
    bytes: u64,
}

impl Tally {
    fn set(&mut self, number: u64, bytes: u64) {
        self.bytes = self.bytes + bytes - self.of.insert(number, bytes).unwrap_or(0);
    }

    fn remove(&mut self, number: u64) {
        self.bytes -= self.of.remove(&number).unwrap_or(0);
    }

    fn remove_through(&mut self, number: u64) {
        while let Some(first) = self.of.first_entry().filter(|it| *it.key() <= number) {
            self.bytes -= first.remove();
        }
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
                        turn.is_answered(size);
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
            assert!(mb_per_s > 19.0 && queue_ms < 200, "{size}: {mb_per_s} MB/s, {queue_ms} ms");
        }
    }

    #[tokio::test(start_paused = true)]
    async fn the_wait_for_the_bucket_does_not_leave_a_fast_link_empty() {
        for (latency, size) in
            [QUICK, USUAL, UNEVEN, DISTANT].into_iter().flat_map(|it| SIZES.map(|size| (it, size)))
        {
            let (mb_per_s, _) = download(300.0, size, latency).await;
            assert!(
                mb_per_s > if size < 100_000 { 100.0 } else { 250.0 },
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
                turn.is_answered(1 << 30);
            }
            hung.push(turn);
        }
        assert_eq!(start.elapsed(), 9 * SILENCE);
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
            timeout(2 * SILENCE, other.turn()).await
        };
        tokio::select! {
            _ = join_all((0..1000).map(hang)) => {}
            turn = waiting => assert!(turn.is_ok()),
        }
    }
}
