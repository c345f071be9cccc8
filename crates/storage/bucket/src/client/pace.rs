//! Spreads an upload evenly over a given time.
//!
//! Sent as fast as the link allows, a range fills the queue that replication and acknowledgements
//! also pass through, for a second or more. Invariant: a pace only delays. It holds nothing back
//! beyond its time, which hurrying it shortens.

use std::ops::Range;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use futures::{Stream, StreamExt, stream};
use tokio::time::{Instant, sleep_until};
use weir_index::{BucketError, Pace};

use super::{Bucket, Listed};

/// What an acknowledgement may find ahead of it: half a millisecond of a gigabit link.
const PIECE_BYTES: usize = 64 << 10;
/// Each turn costs a wake-up. A faster upload has a faster link, so it takes several pieces in a turn.
const LEAST_TURN: Duration = Duration::from_millis(4);
const MOST_PIECES_IN_A_TURN: u64 = 4;
/// Timers ring late, and at a high rate several pieces fall due meanwhile.
pub(super) const TIMER_SLACK: Duration = Duration::from_millis(2);

/// Keeps an upload to its [`Pace`]. Shared by all the PUTs of that upload, and by whoever may
/// want to hurry it.
#[derive(Clone, Debug)]
pub struct Pacer(Arc<Mutex<Timetable>>);

#[derive(Debug)]
struct Timetable {
    bytes_left: u64,
    time_left: Duration,
    /// When the next piece may go, once the first has gone.
    next: Option<Instant>,
}

impl Timetable {
    fn bytes_in_a_turn(&self) -> u64 {
        let at_this_rate = self.bytes_left as f64 * LEAST_TURN.div_duration_f64(self.time_left);
        (at_this_rate as u64).clamp(PIECE_BYTES as u64, MOST_PIECES_IN_A_TURN * PIECE_BYTES as u64)
    }

    /// When a piece of this size may go.
    fn book(&mut self, now: Instant, bytes: u64) -> Instant {
        let due = self.next.unwrap_or(now);
        let turn = due + (now - due).saturating_sub(TIMER_SLACK);
        // Time lost to a slow bucket is made up over all that is left, and not in a burst.
        self.time_left = self.time_left.saturating_sub(turn - due);
        let share = self.time_left.mul_f64(bytes as f64 / self.bytes_left.max(bytes).max(1) as f64);
        self.bytes_left = self.bytes_left.saturating_sub(bytes);
        self.time_left = self.time_left.saturating_sub(share);
        self.next = Some(turn + share);
        turn
    }
}

impl Pacer {
    /// The time runs from the first byte.
    pub fn new(Pace { bytes, over }: Pace) -> Self {
        Self(Arc::new(Mutex::new(Timetable { bytes_left: bytes, time_left: over, next: None })))
    }

    /// Before the first byte: packing the range took that long, and left only so many to send.
    pub fn after_packing(&self, took: Duration, bytes: u64) {
        let mut timetable = self.timetable();
        (timetable.bytes_left, timetable.time_left) =
            (bytes, timetable.time_left.saturating_sub(took));
    }

    /// Lets the rest go within this time, if it would have taken longer.
    pub fn hurry(&self, within: Duration) {
        let mut timetable = self.timetable();
        timetable.time_left = timetable.time_left.min(within);
    }

    pub fn time_left(&self) -> Duration {
        self.timetable().time_left
    }

    /// `bucket`, with everything that is created in it sent at this pace.
    pub fn govern<'a>(&'a self, bucket: &'a dyn Bucket) -> impl Bucket + 'a {
        Paced { bucket, pace: self }
    }

    /// The same bytes, in small pieces, each when its turn comes.
    pub(super) fn dole_out(self, parts: Vec<Bytes>) -> impl Stream<Item = Bytes> + Send {
        let slices = parts.into_iter().flat_map(|part| {
            let starts = (0..part.len()).step_by(PIECE_BYTES);
            starts.map(move |start| part.slice(start..part.len().min(start + PIECE_BYTES)))
        });
        // Small parts share a turn, so that each does not cost a wake-up and a packet.
        let mut booked = 0;
        stream::iter(slices).then(move |slice| {
            let turn = (booked < slice.len()).then(|| {
                let mut timetable = self.timetable();
                let bytes = timetable.bytes_in_a_turn();
                booked += bytes as usize;
                timetable.book(Instant::now(), bytes)
            });
            booked -= slice.len();
            async move {
                if let Some(turn) = turn.filter(|&turn| turn > Instant::now()) {
                    sleep_until(turn).await;
                }
                slice
            }
        })
    }

    fn timetable(&self) -> MutexGuard<'_, Timetable> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

struct Paced<'a> {
    bucket: &'a dyn Bucket,
    pace: &'a Pacer,
}

#[async_trait]
impl Bucket for Paced<'_> {
    async fn create(&self, key: &str, parts: Vec<Bytes>) -> Result<(), BucketError> {
        self.bucket.create_at(self.pace.clone(), key, parts).await
    }

    async fn get(&self, key: &str, range: Option<Range<u64>>) -> Result<Bytes, BucketError> {
        self.bucket.get(key, range).await
    }

    async fn list(&self, prefix: &str, after: Option<&str>) -> Result<Vec<Listed>, BucketError> {
        self.bucket.list(prefix, after).await
    }

    async fn delete(&self, keys: &[String]) -> Result<(), BucketError> {
        self.bucket.delete(keys).await
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MIB: usize = 1 << 20;

    /// When each slice of four objects of 1 MiB left, in milliseconds, and its size.
    async fn send(pace: &Pacer) -> Vec<(u128, usize)> {
        let start = Instant::now();
        let object = || pace.clone().dole_out(vec![Bytes::from(vec![0; MIB / 2]); 2]).boxed();
        let all = stream::select_all([object(), object(), object(), object()]);
        all.map(|slice| (start.elapsed().as_millis(), slice.len())).collect().await
    }

    #[tokio::test(start_paused = true)]
    async fn objects_that_share_a_pace_take_its_time_between_them_evenly() {
        let sent =
            send(&Pacer::new(Pace { bytes: 4 * MIB as u64, over: Duration::from_secs(4) })).await;
        for second in 0..4 {
            let within = sent.iter().filter(|(ms, _)| ms / 1000 == second);
            assert_eq!(within.map(|(_, bytes)| bytes).sum::<usize>(), MIB);
        }
        assert!(sent.windows(2).all(|pair| pair[1].0 - pair[0].0 >= 60));
    }

    #[tokio::test(start_paused = true)]
    async fn a_hurried_upload_waits_only_for_the_turns_that_it_had_booked() {
        let pace = Pacer::new(Pace { bytes: 4 * MIB as u64, over: Duration::from_secs(4) });
        let hurry = async {
            tokio::time::sleep(Duration::from_secs(1)).await;
            pace.hurry(Duration::ZERO);
        };
        let (sent, ()) = futures::join!(send(&pace), hurry);
        assert!((1000..1400).contains(&sent.last().unwrap().0));
    }

    #[test]
    fn time_that_the_bucket_took_is_made_up_without_a_burst() {
        let (start, second) = (Instant::now(), Duration::from_secs(1));
        let mut timetable = Timetable { bytes_left: 5, time_left: 10 * second, next: None };
        assert_eq!(timetable.book(start, 1), start);
        let late = start + 6 * second;
        let turns = [0, 1, 2, 3].map(|_| timetable.book(late + TIMER_SLACK, 1));
        assert_eq!(turns, [0, 1, 2, 3].map(|n| late + n * second));
    }
}
