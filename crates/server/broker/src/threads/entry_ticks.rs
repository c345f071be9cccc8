//! Makes the producers' threads and the shards share one beat (journal/one-beat-for-requests-and-entries.md).
//!
//! A busy shard proposes once in each tick, so a request gains nothing by being read before that. The busy
//! producers' threads therefore sleep until the tick, and then read their sockets. The last of them to
//! have posted what it found tells the shards, which would otherwise wait half a tick more.
//!
//! Busy shard threads get a slower pace. Entries that cost them less then make up for the longer wait.
//!
//! Invariant: this changes only when an entry is proposed. No shard waits for a thread beyond its own timer.

use std::sync::{Mutex, MutexGuard};
use std::time::Duration;

use weir_types::Moment;

/// Shares of one thread's time.
const SLOWER_ABOVE: f64 = 0.6;
const QUICKER_BELOW: f64 = 0.45;
const AVERAGED_OVER: Duration = Duration::from_millis(100);

pub(crate) struct EntryTicks {
    configured: Duration,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    pace: Duration,
    /// Until then, some shard counts as paced.
    paced_until: Moment,
    /// The promised look that some shard took last.
    shards_looked: Moment,
    /// For each producers' thread, the tick at which it is to read its sockets, or `NEVER`.
    looks: Vec<Moment>,
    /// When the load was last worked out, and how long the shard threads had been awake by then.
    measured: (Moment, Duration),
}

/// What a client thread is to do, now that it has posted all that it has read.
#[derive(Debug, PartialEq)]
pub(crate) struct Next {
    /// Of a tick of this pace.
    pub tells_the_shards: Option<Duration>,
    pub looks_at: Option<Moment>,
}

impl EntryTicks {
    pub fn new(pace: Duration) -> Self {
        Self { configured: pace, state: Mutex::new(State { pace, ..State::default() }) }
    }

    /// `awake` says for how long the shard threads have been awake in all.
    pub fn note_paced_shard(&self, now: Moment, until: Moment, awake: impl FnOnce() -> Duration) {
        let mut state = self.lock();
        state.paced_until = until + state.pace;
        let (then, before) = state.measured;
        if now >= then + AVERAGED_OVER {
            state.measured = (now, awake());
            match state.measured.1.saturating_sub(before).div_duration_f64(now - then) {
                SLOWER_ABOVE.. => state.pace = self.configured * 3 / 2,
                ..QUICKER_BELOW => state.pace = self.configured,
                _ => {}
            }
        }
    }

    /// Whether no other shard has taken the look that it had `promised` for that moment.
    pub fn is_first_to_look(&self, promised: Moment) -> bool {
        std::mem::replace(&mut self.lock().shards_looked, promised) != promised
    }

    /// The thread last `looked` at its sockets then. Nobody waits for one that is not busy.
    pub fn for_producers(&self, thread: usize, now: Moment, looked: Moment, is_busy: bool) -> Next {
        let State { pace, paced_until, looks, .. } = &mut *self.lock();
        looks.resize(looks.len().max(thread + 1), Moment::NEVER);
        let (tick, has_looked) = (looks[thread], looks[thread] <= looked);
        looks[thread] = match is_busy && now < *paced_until {
            true if has_looked || tick == Moment::NEVER => now.next_tick(*pace),
            true => tick,
            false => Moment::NEVER,
        };
        let is_last = has_looked && looks.iter().all(|&other| other > tick);
        Next {
            tells_the_shards: is_last.then_some(*pace),
            looks_at: Some(looks[thread]).filter(|&it| it != Moment::NEVER),
        }
    }

    /// No entry waits for a fetch (I10). So this thread looks a little earlier, and the entry then
    /// confirms what it found.
    pub fn for_consumers(&self, now: Moment, looked: Moment) -> Next {
        let State { pace, paced_until, .. } = *self.lock();
        let ahead = looked + pace / 8;
        let looks_at = (now < paced_until).then(|| looked + (ahead.next_tick(pace) - ahead));
        Next { tells_the_shards: None, looks_at }
    }

    fn lock(&self) -> MutexGuard<'_, State> {
        self.state.lock().expect("a panic ends the process")
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn at(micros: u64) -> Moment {
        Moment::START + Duration::from_micros(micros)
    }

    #[test]
    fn the_last_thread_to_look_after_a_tick_tells_the_shards_and_only_while_one_is_paced() {
        let ticks = EntryTicks::new(Duration::from_millis(1));
        let check = |thread, now, looked, tells: bool, looks_at: Option<u64>| {
            let tells_the_shards = tells.then_some(Duration::from_millis(1));
            let expected = Next { tells_the_shards, looks_at: looks_at.map(at) };
            assert_eq!(
                ticks.for_producers(thread, at(now), at(looked), true),
                expected,
                "at {now}"
            );
        };
        check(0, 100, 50, false, None);
        ticks.note_paced_shard(at(200), at(1500), Duration::default);
        check(0, 300, 250, false, Some(1000));
        check(1, 400, 350, false, Some(1000));
        check(1, 1050, 950, false, Some(1000));
        check(0, 1100, 1020, false, Some(2000));
        check(1, 1200, 1060, true, Some(2000));
        check(1, 1700, 1600, false, Some(2000));
        check(0, 2600, 2010, false, None);
    }

    #[test]
    fn the_pace_is_slower_while_the_shard_threads_are_busy() {
        let (ticks, mut now, mut awake) =
            (EntryTicks::new(Duration::from_micros(1200)), at(0), Duration::ZERO);
        let paces = [50, 70, 50, 40].map(|percent| {
            (now, awake) = (now + AVERAGED_OVER, awake + AVERAGED_OVER * percent / 100);
            ticks.note_paced_shard(now, now, || awake);
            ticks.lock().pace.as_micros()
        });
        assert_eq!(paces, [1200, 1800, 1800, 1200]);
    }
}
