//! A bucket in memory that misbehaves on request, for tests and the simulator.
//!
//! Invariant: on a paused clock, the same seed and the same requests give the same faults.

use std::collections::BTreeMap;
use std::ops::{Bound, Range};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use tokio::time::{Instant, sleep};

use super::answer::{Answer, Ending, ODD_ANSWERS, Receipt, WHOLE};
use super::{Bucket, BucketCounts, BucketError, LISTING_PAGE, Listed};

/// The default is a bucket with no faults. Rates are chances per request, from 0 to 1.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Faults {
    pub latency_p50: Duration,
    pub latency_p99: Duration,
    /// Shared by all PUTs.
    pub put_bytes_per_s: Option<u64>,
    /// Requests beyond this are throttled.
    pub requests_per_s: Option<u32>,
    pub error_rate: f64,
    /// Those errors come as the [`ODD_ANSWERS`] in turn, and the caller gets what the real client makes of each.
    pub odd_answers: bool,
    /// The work is done and the answer is an error.
    pub lost_reply_rate: f64,
    /// The PUT fails, and lands up to `late_put_delay` later (ten seconds if not given).
    pub late_put_rate: f64,
    pub late_put_delay: Option<Duration>,
    /// One bit of the answer is flipped; the object is unharmed.
    pub corrupt_get_rate: f64,
    /// Listings are well formed and empty, as if they lagged far behind the writes.
    pub lists_nothing: bool,
    pub fails_listings: bool,
    pub down: bool,
    pub denied: bool,
    pub ignores_create_only: bool,
}

/// Clones are handles on the same bucket.
#[derive(Clone)]
pub struct MemoryBucket(Arc<Mutex<State>>);

struct State {
    objects: BTreeMap<String, Bytes>,
    late_puts: Vec<LatePut>,
    faults: Faults,
    rng: StdRng,
    counts: BucketCounts,
    overwrites: u64,
    odd_answers_given: usize,
    /// When the PUTs admitted so far will have been sent.
    busy_until: Option<Instant>,
    /// The start of the current second, and the requests in it.
    second: Option<(Instant, u32)>,
}

struct LatePut {
    lands: Instant,
    key: String,
    bytes: Bytes,
}

impl MemoryBucket {
    pub fn new(seed: u64) -> Self {
        Self(Arc::new(Mutex::new(State {
            objects: BTreeMap::new(),
            late_puts: Vec::new(),
            faults: Faults::default(),
            rng: StdRng::seed_from_u64(seed),
            counts: BucketCounts::default(),
            overwrites: 0,
            odd_answers_given: 0,
            busy_until: None,
            second: None,
        })))
    }

    pub fn set_faults(&self, faults: Faults) {
        self.state().faults = faults;
    }

    pub fn keys(&self) -> Vec<String> {
        self.state().objects.keys().cloned().collect()
    }

    /// Reads an object without faults, uncounted.
    pub fn peek(&self, key: &str) -> Option<Bytes> {
        self.state().objects.get(key).cloned()
    }

    /// Damages, plants or (with `None`) loses an object behind Weir's back.
    pub fn replace(&self, key: &str, bytes: Option<Bytes>) {
        match bytes {
            Some(bytes) => self.state().objects.insert(key.into(), bytes),
            None => self.state().objects.remove(key),
        };
    }

    /// Lands every late PUT now, instead of in its own time.
    pub fn land_late_puts(&self) {
        self.state().land(|_| true);
    }

    pub fn stored_bytes(&self) -> u64 {
        self.state().objects.values().map(|bytes| bytes.len() as u64).sum()
    }

    /// PUTs that replaced an object.
    pub fn overwrites(&self) -> u64 {
        self.state().overwrites
    }

    pub fn counts(&self) -> BucketCounts {
        self.state().counts
    }

    fn state(&self) -> MutexGuard<'_, State> {
        let mut state = self.0.lock().unwrap_or_else(PoisonError::into_inner);
        state.land(|put| put.lands <= Instant::now());
        state
    }

    /// The work happens halfway, so a caller that gives up may or may not have had an effect.
    async fn serve<T>(
        &self,
        upload_bytes: usize,
        judge: impl FnOnce(Answer, &State) -> Result<T, BucketError>,
        work: impl FnOnce(&mut State) -> Result<T, BucketError>,
    ) -> Result<T, BucketError> {
        let (sending, latency) = {
            let mut state = self.state();
            (state.sending_time(upload_bytes), state.latency())
        };
        pause(sending + latency / 2).await;
        let outcome = self.state().perform(judge, work);
        pause(latency / 2).await;
        outcome
    }
}

async fn pause(wait: Duration) {
    if !wait.is_zero() {
        sleep(wait).await;
    }
}

impl State {
    fn perform<T>(
        &mut self,
        judge: impl FnOnce(Answer, &Self) -> Result<T, BucketError>,
        work: impl FnOnce(&mut Self) -> Result<T, BucketError>,
    ) -> Result<T, BucketError> {
        let fails = self.faults.down || self.happens(self.faults.error_rate);
        let mut outcome = match fails {
            true if self.faults.odd_answers => judge(self.next_odd_answer(), self),
            true => Err(BucketError::Unavailable("an injected fault".into())),
            false => self.admit().and_then(|()| work(self)),
        };
        if self.happens(self.faults.lost_reply_rate) {
            outcome = Err(BucketError::Unavailable("the reply was lost".into()));
        }
        if outcome.as_ref().is_err_and(|error| !error.is_an_answer()) {
            self.counts.errors += 1;
        }
        outcome
    }

    fn next_odd_answer(&mut self) -> Answer {
        self.odd_answers_given += 1;
        let text = ODD_ANSWERS[self.odd_answers_given % ODD_ANSWERS.len()];
        Answer::from_text(text.as_bytes()).expect("each has a head")
    }

    fn read(&self, key: &str, range: &Range<u64>) -> Result<Bytes, BucketError> {
        let bytes = self.objects.get(key).ok_or(BucketError::NotFound)?;
        let end = range.end.min(bytes.len() as u64);
        Ok(bytes.slice(range.start.min(end) as usize..end as usize))
    }

    fn admit(&mut self) -> Result<(), BucketError> {
        if self.faults.denied {
            return Err(BucketError::Denied("an injected fault".into()));
        }
        let Some(limit) = self.faults.requests_per_s else { return Ok(()) };
        self.second.take_if(|(start, _)| start.elapsed() >= Duration::from_secs(1));
        let (_, requests) = self.second.get_or_insert((Instant::now(), 0));
        *requests += 1;
        if *requests > limit { Err(BucketError::Throttled) } else { Ok(()) }
    }

    fn happens(&mut self, rate: f64) -> bool {
        rate > 0.0 && self.rng.random::<f64>() < rate
    }

    /// Straight lines through the given percentiles, up to twice the 99th.
    fn latency(&mut self) -> Duration {
        let p50 = self.faults.latency_p50;
        let p99 = self.faults.latency_p99.max(p50);
        let (low, high) = match self.rng.random_range(0..100) {
            0..50 => (p50 / 2, p50),
            50..90 => (p50, p99.min(p50 * 2)),
            90..99 => (p99.min(p50 * 2), p99),
            _ => (p99, p99 * 2),
        };
        low + (high - low).mul_f64(self.rng.random())
    }

    fn sending_time(&mut self, bytes: usize) -> Duration {
        let Some(rate) = self.faults.put_bytes_per_s.filter(|_| bytes > 0) else {
            return Duration::ZERO;
        };
        let now = Instant::now();
        let start = self.busy_until.map_or(now, |busy| busy.max(now));
        let end = start + Duration::from_secs_f64(bytes as f64 / rate.max(1) as f64);
        self.busy_until = Some(end);
        end - now
    }

    fn land(&mut self, is_due: impl Fn(&LatePut) -> bool) {
        let due: Vec<LatePut> = self.late_puts.extract_if(.., |put| is_due(put)).collect();
        for put in due {
            // Nobody is left to hear that the key was taken.
            let _ = self.store(put.key, put.bytes);
        }
    }

    fn store(&mut self, key: String, bytes: Bytes) -> Result<(), BucketError> {
        if self.objects.contains_key(&key) {
            if !self.faults.ignores_create_only {
                return Err(BucketError::AlreadyExists);
            }
            self.overwrites += 1;
        }
        self.counts.put_bytes += bytes.len() as u64;
        self.objects.insert(key, bytes);
        Ok(())
    }
}

#[async_trait]
impl Bucket for MemoryBucket {
    async fn create(&self, key: &str, parts: Vec<Bytes>) -> Result<(), BucketError> {
        self.state().counts.puts += 1;
        let bytes = Bytes::from(parts.concat());
        let judge = |answer: Answer, state: &State| match answer.to_put("the right checksum")? {
            Receipt::Stored => Ok(()),
            Receipt::Unproven => {
                let ending = Ending::of(&parts);
                ending.settle(state.read(key, &ending.range))
            }
        };
        self.serve(bytes.len(), judge, |state| {
            if !state.happens(state.faults.late_put_rate) {
                return state.store(key.into(), bytes);
            }
            let longest = state.faults.late_put_delay.unwrap_or(Duration::from_secs(10));
            let lands = Instant::now() + longest.mul_f64(state.rng.random());
            state.late_puts.push(LatePut { lands, key: key.into(), bytes });
            Err(BucketError::Unavailable("the PUT is still on its way".into()))
        })
        .await
    }

    async fn get(&self, key: &str, range: Option<Range<u64>>) -> Result<Bytes, BucketError> {
        self.state().counts.gets += 1;
        let range = range.unwrap_or(WHOLE);
        let judge = |answer: Answer, _: &State| answer.to_get(&range);
        self.serve(0, judge, |state| {
            let mut bytes = state.read(key, &range)?;
            if !bytes.is_empty() && state.happens(state.faults.corrupt_get_rate) {
                let mut damaged = bytes.to_vec();
                damaged[state.rng.random_range(0..bytes.len())] ^=
                    1 << state.rng.random_range(0..8);
                bytes = damaged.into();
            }
            state.counts.get_bytes += bytes.len() as u64;
            Ok(bytes)
        })
        .await
    }

    async fn list(&self, prefix: &str, after: Option<&str>) -> Result<Vec<Listed>, BucketError> {
        self.state().counts.lists += 1;
        if self.state().faults.fails_listings {
            return Err(BucketError::Throttled);
        }
        let from =
            after.filter(|key| *key >= prefix).map_or(Bound::Included(prefix), Bound::Excluded);
        let judge =
            |answer: Answer, _: &State| Ok(answer.to_list(prefix, after.unwrap_or(""))?.objects);
        self.serve(0, judge, |state| {
            Ok((state.objects.range::<str, _>((from, Bound::Unbounded)))
                .take_while(|(key, _)| key.starts_with(prefix) && !state.faults.lists_nothing)
                .take(LISTING_PAGE)
                .map(|(key, bytes)| Listed { key: key.clone(), size: bytes.len() as u64 })
                .collect())
        })
        .await
    }

    async fn delete(&self, keys: &[String]) -> Result<(), BucketError> {
        self.state().counts.deletes += 1;
        let judge = |answer: Answer, _: &State| answer.to_delete(keys);
        self.serve(0, judge, |state| {
            for key in keys {
                state.objects.remove(key);
            }
            Ok(())
        })
        .await
    }
}
