//! How much heavy users may have in flight, so that a light batch finds little ahead of it.
//!
//! Past the proposal queue everything is first come, first served: the links, the log's thread and the
//! disks. The time to commit shows all of those queues at once. So the window follows that time, as LEDBAT
//! does (RFC 6817): it keeps a commit within a millisecond or two of one that has nothing ahead of it. That is enough
//! to keep the slowest stage busy, whichever it is.

mod steady_rate;

use std::time::Duration;

use weir_types::Moment;

use self::steady_rate::SteadyRate;

const SLACK: Duration = Duration::from_micros(700);
/// A long pipeline's entries leave on ticks, so it needs this much slack to stay full.
const TWO_TICKS: Duration = Duration::from_millis(2);
/// If a commit takes longer, a whole window that went at once after a probe would make too long a queue.
const UNPACED_UP_TO: Duration = Duration::from_millis(2);
const LEAST: f64 = (96 << 10) as f64;
/// The least while the shard keeps up, when a slow commit is more likely a stall than a flood.
const AMPLE: f64 = (1 << 20) as f64;
/// A queue is a flood's only if it stands for this long, as in CoDel (RFC 8289).
const QUEUE_STANDS_AFTER: Duration = Duration::from_millis(100);
/// A steady load's commits are slower than a lone entry's, however narrow the window is. With a flood's slack, one
/// that has met a hiccup would be narrowed below its own rate, and its queue would stand for good. So for a while
/// it has more.
const CATCH_UP_SLACK: Duration = Duration::from_millis(4);
const CATCHES_UP_WITHIN: Duration = Duration::from_secs(3);
const MOST: f64 = (16 << 20) as f64;
/// Entries of this part of the window keep every stage at work on one.
const ENTRIES_IN_A_WINDOW: f64 = 3.0;
/// An entry of up to this weight, or of one batch, shows what a commit takes at the least.
const PROBE: usize = 32 << 10;
/// If no entry has gone alone for this long, some are made to.
const PROBE_EVERY: Duration = Duration::from_secs(1);
/// The first still waits while the leader applies what came before it, and the second while the followers do.
const PROBES_IN_A_ROW: u32 = 3;
/// Slow commits are probed less often, so that probes take no more than a few percent of the time.
const COMMITS_BETWEEN_PROBES: u32 = 100;
const RISE_IN_A_SECOND: f64 = 0.125;

/// It counts only the weight of batches that give way.
pub struct Window {
    size: f64,
    in_flight: usize,
    /// The time to commit an entry that goes alone. It falls at once and rises slowly, since a flood slows
    /// even such an entry, and would then be allowed to slow it more.
    base: Option<Duration>,
    probe_at: Moment,
    /// How many have committed since then.
    probes: u32,
    keeps_up_until: Moment,
    steady_rate: SteadyRate,
}

/// One entry's place in the window.
#[derive(Clone, Copy)]
pub struct WindowShare {
    weight: usize,
    is_probe: bool,
}

impl Default for Window {
    fn default() -> Self {
        Self {
            size: AMPLE,
            in_flight: 0,
            base: None,
            probe_at: Moment::START,
            probes: 0,
            keeps_up_until: Moment::START,
            steady_rate: SteadyRate::default(),
        }
    }
}

impl Window {
    /// The weight that the next entry may have. Unless that is 0, it may take one batch of any weight.
    pub fn room(&self, now: Moment) -> usize {
        match now >= self.probe_at {
            true if self.in_flight == 0 => PROBE,
            false if (self.in_flight as f64) < self.size => {
                (self.size / ENTRIES_IN_A_WINDOW) as usize
            }
            _ => 0,
        }
    }

    pub fn is_in_use(&self) -> bool {
        self.in_flight > 0
    }

    /// Whether it is in use, and a queue stands behind it.
    pub fn holds_a_flood(&self, now: Moment) -> bool {
        self.is_in_use() && now >= self.keeps_up_until
    }

    /// Whether an entry that takes all the [`room`](Self::room) goes before the shard's next tick. Otherwise
    /// each must hold a whole tick's work for the slowest stage, and a light batch waits for that at every stage.
    pub fn is_unpaced(&self) -> bool {
        self.base.is_none_or(|base| base <= UNPACED_UP_TO)
    }

    /// Of an entry of `bytes`, of which `weight` gives way.
    pub fn proposed(&mut self, now: Moment, bytes: usize, weight: usize) -> WindowShare {
        let is_small = bytes.max(weight) <= PROBE;
        let is_probe = self.in_flight == 0 && (is_small || (weight > 0 && now >= self.probe_at));
        self.in_flight += weight;
        WindowShare { weight, is_probe }
    }

    /// An entry took the last batch that gives way. A load that leaves no queue is neither stopped for
    /// probes nor narrowed, because that would only make one.
    pub fn caught_up(&mut self, now: Moment) {
        self.keeps_up_until = now + QUEUE_STANDS_AFTER;
        self.size = self.size.max(AMPLE);
        (self.probe_at, self.probes) = (self.probe_at.max(self.keeps_up_until), 0);
    }

    pub fn lost(&mut self, share: WindowShare) {
        self.in_flight -= share.weight;
    }

    pub fn committed(&mut self, now: Moment, share: WindowShare, took: Duration) {
        self.in_flight -= share.weight;
        self.steady_rate.committed(now, share.weight, self.keeps_up_until);
        let Some(base) = self.base.or(share.is_probe.then_some(took)) else { return };
        // One with others behind it may have been sent and written together with them.
        if share.is_probe && self.in_flight == 0 {
            self.probed(now, base, took);
        }
        let part = share.weight as f64 / self.size;
        // An entry that was far from full has neither made a queue, nor shown that a full one would not.
        if part >= 1.0 / ENTRIES_IN_A_WINDOW / 3.0 {
            let slack = match now < self.keeps_up_until + CATCHES_UP_WITHIN {
                true => CATCH_UP_SLACK,
                false => (base * 2 / 3).clamp(SLACK, TWO_TICKS),
            };
            let target = base + slack.max(base / 4);
            let off_target = target.div_duration_f64(took.clamp(target / 2, target * 4)) - 1.0;
            self.size *= 1.0 + off_target * part.min(1.0) / 2.0;
            let least = if now < self.keeps_up_until { AMPLE } else { LEAST };
            self.size = self.size.clamp(self.steady_rate.needs(took).clamp(least, AMPLE), MOST);
        }
    }

    fn probed(&mut self, now: Moment, base: Duration, took: Duration) {
        // `probe_at` is at least one period after the last probe.
        let passed = (now + PROBE_EVERY - self.probe_at).min(PROBE_EVERY);
        let rise = (base + SLACK).mul_f64(passed.as_secs_f64() * RISE_IN_A_SECOND);
        let (most, is_due) =
            (if self.probes == 0 { base + rise } else { base }, now >= self.probe_at);
        // One that went alone by chance, and was slow, must not stand in for a row of them.
        if !is_due && took > most {
            return;
        }
        self.base = Some(took.min(most));
        self.probes = (self.probes + u32::from(is_due)) % PROBES_IN_A_ROW;
        if self.probes == 0 {
            self.probe_at = now + PROBE_EVERY.max(took.min(most) * COMMITS_BETWEEN_PROBES);
        }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::VecDeque;

    use super::*;

    /// Floods a link of `rate` bytes a second that has a round trip of `trip`. Returns the share of that
    /// rate which is used, and the longest wait at the link, both once the window has settled.
    fn flood(rate: f64, trip: Duration) -> (f64, Duration) {
        let (mut window, mut flying) = (Window::default(), VecDeque::new());
        let (settled, end) = (Duration::from_secs(5), Duration::from_secs(15));
        let (mut now, mut free_at) = (Moment::START, Moment::START);
        let (mut sent, mut longest) = (0, Duration::ZERO);
        while now < Moment::START + end {
            while let Some((share, proposed, committed)) =
                flying.pop_front_if(|it: &mut (_, _, _)| it.2 <= now)
            {
                window.committed(now, share, committed - proposed);
            }
            let mut is_tick = (now - Moment::START).as_micros().is_multiple_of(1000);
            while let weight @ 1.. = window.room(now)
                && (std::mem::take(&mut is_tick) || window.is_unpaced())
            {
                free_at = free_at.max(now) + Duration::from_secs_f64(weight as f64 / rate);
                flying.push_back((window.proposed(now, weight, weight), now, free_at + trip));
                if now > Moment::START + settled {
                    (sent, longest) = (sent + weight, longest.max(free_at - now));
                }
            }
            now = now + Duration::from_micros(100);
        }
        (sent as f64 / (end - settled).as_secs_f64() / rate, longest)
    }

    #[test]
    fn probes_that_wait_for_earlier_entries_to_be_applied_do_not_raise_the_least_time() {
        let (mut window, mut now) = (Window::default(), Moment::START);
        for _ in 0..20 {
            for took in [3000, 2000, 200].map(Duration::from_micros) {
                assert_eq!(window.room(now), PROBE);
                let share = window.proposed(now, PROBE, PROBE);
                now = now + took;
                window.committed(now, share, took);
            }
            let light = window.proposed(now + PROBE_EVERY / 2, 200, 0);
            window.committed(now + PROBE_EVERY / 2, light, Duration::from_millis(3));
            assert!(window.room(now) > PROBE && window.base == Some(Duration::from_micros(200)));
            now = now + PROBE_EVERY;
        }
    }

    #[test]
    fn slow_commits_hold_back_a_load_only_once_its_queue_stands() {
        let (mut window, mut now) = (Window::default(), Moment::START);
        let probe = window.proposed(now, PROBE, PROBE);
        window.committed(now, probe, Duration::from_micros(200));
        window.caught_up(now);
        let (ample, slow) = (window.room(now), Duration::from_millis(10));
        assert!(ample > 256 << 10);
        for keeps_up in [true, false] {
            for _ in 0..350 {
                assert!(!keeps_up || window.room(now) == ample);
                let share = window.proposed(now, window.room(now), window.room(now));
                if keeps_up {
                    window.caught_up(now);
                }
                now = now + slow;
                window.committed(now, share, slow);
            }
        }
        assert!(window.size <= LEAST);
    }

    /// A load of `rate` a millisecond, whose commits soon take `usual` ms whatever the window is, since other shards
    /// keep the same threads busy. It meets a hiccup after `calm` ms. Returns what still waits at the `end`.
    fn after_a_hiccup(rate: usize, usual: u64, calm: u64, end: u64) -> usize {
        let (mut window, mut flying) = (Window::default(), VecDeque::new());
        let (ms, start) = (Duration::from_millis, Moment::START + Duration::from_secs(10));
        let probe = window.proposed(start, PROBE, PROBE);
        window.committed(start, probe, Duration::from_micros(300));
        let (mut waiting, hiccup) = (0, start + ms(calm)..start + ms(calm + 300));
        for now in (0..end).map(|it| start + ms(it)) {
            while let Some((share, proposed)) = flying.pop_front_if(|it: &mut (_, Moment)| {
                let usual = if now < start + ms(100) { 2 } else { usual };
                now - it.1 >= ms(if hiccup.contains(&now) { 30 } else { usual })
            }) {
                window.committed(now, share, now - proposed);
            }
            waiting += rate;
            while let weight @ 1.. = window.room(now).min(waiting) {
                flying.push_back((window.proposed(now, weight, weight), now));
                waiting -= weight;
            }
            if waiting == 0 {
                window.caught_up(now);
            }
        }
        waiting
    }

    #[test]
    fn a_steady_load_catches_up_after_a_hiccup_though_an_idle_shards_commits_were_much_quicker() {
        assert_eq!(after_a_hiccup(150_000, 2, 1000, 2000), 0);
        for usual in [5, 6, 8] {
            assert_eq!(after_a_hiccup(95_000, usual, 2000, 5000), 0, "commits of {usual} ms");
        }
    }

    /// A known issue, so it is expected to fail. The nearer follower has died, and the other is 40 ms away.
    #[test]
    #[should_panic(expected = "it has fallen behind")]
    fn a_shard_keeps_its_rate_when_its_commits_come_to_take_longer() {
        let seconds_behind = after_a_hiccup(40_000, 40, 2000, 25_000) / 40_000_000;
        assert_eq!(seconds_behind, 0, "it has fallen behind");
    }

    /// A load of 100 MB/s comes in a `burst` at a time, and its link slows to `slow` bytes a second. Returns the longest
    /// wait at the link in each of the next 20 seconds.
    fn waits_at_a_slowed_link(burst: usize, slow: f64) -> [Duration; 20] {
        let (mut window, mut flying) = (Window::default(), VecDeque::new());
        let (mut free_at, mut waiting, mut longest) = (Moment::START, 0, [Duration::ZERO; 20]);
        for micros in (0..25_000_000).step_by(100) {
            let now = Moment::START + Duration::from_micros(micros as u64);
            while let Some((share, proposed, committed)) =
                flying.pop_front_if(|it: &mut (_, _, _)| it.2 <= now)
            {
                window.committed(now, share, committed - proposed);
            }
            waiting += if micros % (burst / 100) == 0 { burst } else { 0 };
            let slow_second = (micros / 1_000_000).checked_sub(5);
            while let weight @ 1.. = window.room(now).min(waiting) {
                let rate = if slow_second.is_some() { slow } else { 1e9 };
                free_at = free_at.max(now) + Duration::from_secs_f64(weight as f64 / rate);
                let committed = free_at + Duration::from_millis(1);
                flying.push_back((window.proposed(now, weight, weight), now, committed));
                waiting -= weight;
                if waiting == 0 {
                    window.caught_up(now);
                }
                slow_second.inspect(|&it| longest[it] = longest[it].max(free_at - now));
            }
        }
        longest
    }

    #[test]
    fn a_load_that_its_link_can_no_longer_carry_is_narrowed_like_a_flood() {
        for (burst, slow, millis) in
            [(20_000, 95e6, 5), (20_000, 60e6, 5), (1_000_000, 60e6, 5), (1_000_000, 12.5e6, 15)]
        {
            let waits = waits_at_a_slowed_link(burst, slow);
            let longest = *waits[4..].iter().max().unwrap();
            assert!(longest < Duration::from_millis(millis), "{burst} at {slow}: {waits:?}");
        }
    }

    #[test]
    fn a_steady_load_that_becomes_a_flood_is_narrowed() {
        let (mut window, mut now) = (Window::default(), Moment::START);
        let (link, ms) = (100e6, Duration::from_millis(1));
        for _ in 0..3000 {
            let share = window.proposed(now, PROBE, PROBE);
            window.caught_up(now);
            now = now + ms;
            window.committed(now, share, ms);
        }
        let end = now + CATCHES_UP_WITHIN + Duration::from_secs(1);
        while now < end {
            let (weight, queued) = (window.room(now), window.size / link);
            let share = window.proposed(now, weight, weight);
            now = now + Duration::from_secs_f64(weight as f64 / link);
            window.committed(now, share, ms.max(Duration::from_secs_f64(queued)));
        }
        assert!(window.size / link < 0.003, "{} bytes", window.size);
    }

    #[test]
    fn a_flood_fills_any_link_and_queues_only_a_few_milliseconds_at_it() {
        for (rate, micros) in [(100e6, 1000), (200e6, 200), (200e6, 3000), (2e9, 300), (2e9, 2000)]
        {
            let (used, wait) = flood(rate, Duration::from_micros(micros));
            assert!(used > 0.9, "{rate} B/s, {micros} us: {used}");
            assert!(wait < Duration::from_millis(5), "{rate} B/s, {micros} us: {wait:?}");
        }
    }
}
