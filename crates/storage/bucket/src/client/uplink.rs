//! Has a broker's paced uploads, or its fetches, give way to replication while their link is full.
//!
//! Each PUT has a connection of its own, so TCP would give a dozen of them most of the link. An upload
//! can wait in the log, and an acknowledgement cannot. As in CUBIC, each sign of a full link lowers
//! their rate, which then rises slowly at first, and ever faster.
//!
//! Invariant: they never stop, and the limit is gone some seconds after the last sign.

use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use bytes::Bytes;
use tokio::time::{Instant, sleep_until};

use super::pace::TIMER_SLACK;

/// In bytes a second.
const LOWEST_RATE: f64 = 2e6;
const FALLS_TO: f64 = 0.7;
/// The queue needs so long to show a lower rate. The rate is also averaged over that time.
const SETTLES_IN: Duration = Duration::from_millis(100);
/// By then the limit is the rate that was too much.
const RECOVERS_IN: Duration = Duration::from_secs(2);
const FORGOTTEN_AFTER: Duration = Duration::from_secs(8);
/// Senders learn of a limit only after a write, which may have filled a socket's buffer. Hundreds of
/// those would otherwise keep everybody waiting for long after the link has emptied.
const LONGEST_WAIT: Duration = Duration::from_secs(1);

/// Clones are handles on the same link.
#[derive(Clone, Debug, Default)]
pub struct Uplink(Arc<Mutex<State>>);

#[derive(Debug, Default)]
struct State {
    /// When a piece last left, and the rate then.
    sent: Option<(Instant, f64)>,
    /// When the limit last fell, and to what.
    fell: Option<(Instant, f64)>,
    is_at_its_floor: bool,
    /// When the next piece may go.
    next: Option<Instant>,
}

impl Uplink {
    pub fn is_in_use(&self) -> bool {
        self.state().sent.is_some_and(|(at, _)| at.elapsed() < SETTLES_IN)
    }

    /// In bytes a second, just now.
    pub fn rate(&self) -> f64 {
        self.state().rate(Instant::now())
    }

    /// Call it for as long as the link is full. False if it was already down to `floor` bytes a second.
    pub fn give_way(&self, floor: f64) -> bool {
        let (now, floor, mut state) = (Instant::now(), LOWEST_RATE.max(floor), self.state());
        if state.fell.is_none_or(|(at, _)| now - at >= SETTLES_IN) {
            let rate = state.rate(now).min(state.limit(now).unwrap_or(f64::MAX));
            state.fell = Some((now, floor.max(rate * FALLS_TO)));
            state.is_at_its_floor = rate * FALLS_TO <= floor;
        }
        !state.is_at_its_floor
    }

    /// For bytes that have just left. Under a limit, returns when their sender may go on.
    pub fn has_sent(&self, bytes: usize) -> Option<Instant> {
        let (now, mut state) = (Instant::now(), self.state());
        state.count(now, bytes);
        state.book(now, bytes)?;
        state.next = state.next.min(Some(now + LONGEST_WAIT));
        state.next
    }

    pub fn lift_limit(&self) {
        self.state().fell = None;
    }

    /// Returns the piece once it may go. One that may not wait is only counted.
    pub(super) async fn pass(self, piece: Bytes, may_wait: bool) -> Bytes {
        let turn = may_wait.then(|| self.state().book(Instant::now(), piece.len())).flatten();
        if let Some(turn) = turn.filter(|&turn| turn > Instant::now()) {
            sleep_until(turn).await;
        }
        self.state().count(Instant::now(), piece.len());
        piece
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl State {
    fn rate(&self, now: Instant) -> f64 {
        self.sent.map_or(0.0, |(at, rate)| rate / (now - at).div_duration_f64(SETTLES_IN).exp())
    }

    fn count(&mut self, now: Instant, bytes: usize) {
        self.sent = Some((now, self.rate(now) + bytes as f64 / SETTLES_IN.as_secs_f64()));
    }

    fn limit(&self, now: Instant) -> Option<f64> {
        let (at, rate) = self.fell.filter(|&(at, _)| now - at < FORGOTTEN_AFTER)?;
        Some(rate / FALLS_TO.powf((now - at).div_duration_f64(RECOVERS_IN).powi(2)))
    }

    fn book(&mut self, now: Instant, bytes: usize) -> Option<Instant> {
        let (limit, due) = (self.limit(now)?, self.next.unwrap_or(now));
        let turn = due + (now - due).saturating_sub(TIMER_SLACK);
        self.next = Some(turn + Duration::from_secs_f64(bytes as f64 / limit));
        Some(turn)
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::sleep;

    use super::*;

    /// The MB in each second of an upload of 25 MB/s, on a link that has `spare(second)` MB/s for it.
    async fn sent<const N: usize>(spare: impl Fn(usize) -> f64) -> [f64; N] {
        let (uplink, start, piece) = (Uplink::default(), Instant::now(), vec![0; 50_000]);
        let (mut sent, mut queue) = ([0.0; N], 0.0_f64);
        loop {
            let before = Instant::now();
            tokio::join!(
                uplink.clone().pass(piece.clone().into(), true),
                sleep(Duration::from_millis(2))
            );
            let second = start.elapsed().as_secs() as usize;
            let Some(total) = sent.get_mut(second) else { return sent };
            *total += 0.05;
            queue = (queue + 0.05 - spare(second) * before.elapsed().as_secs_f64()).max(0.0);
            if queue > 0.3 {
                uplink.give_way(0.0);
            }
        }
    }

    #[tokio::test(start_paused = true)]
    async fn uploads_take_most_of_what_the_link_has_to_spare_and_no_more() {
        let mean = sent::<20>(|_| 12.0).await.iter().sum::<f64>() / 20.0;
        assert!((8.0..12.0).contains(&mean), "{mean}");
    }

    #[tokio::test(start_paused = true)]
    async fn uploads_go_on_over_a_link_that_stays_full_and_recover_once_it_is_not() {
        let sent = sent::<12>(|second| if second < 4 { 0.0 } else { 1000.0 }).await;
        assert_eq!([sent[2].round(), sent[11].round()], [2.0, 25.0]);
    }
}
