//! Chooses each fetch's pace, by how many busy consumers the broker has and whose they are.
//!
//! A fetch costs about the same whatever it carries, so a thousand consumers that keep up would take all of
//! a broker's processors. A few cost little, and are answered at once. By Little's law, fetches come at the
//! rate of those that wait divided by their pace. So a pace in proportion to their number bounds that rate.
//!
//! Each tick on which fetches are answered costs wake-ups, and a round to confirm each shard's leader. So fetches use
//! only as many ticks of their pace as they fill (journal/one-tick-for-a-brokers-fetches.md). Just after such a tick
//! few of them wait, and so the crowd is measured by the most that have lately waited together.
//!
//! Each user has an equal share of the rate, so a user with few consumers is not paced for another's many.
//!
//! Invariant: a pace is at most [`LONGEST`] times the configured one.

use std::sync::{Mutex, MutexGuard};
use std::time::Duration;

use tokio::time::Instant;
use weir_node::FetchPace;
use weir_types::{KeyedMap, UserKey};

/// How many ticks the configured pace has.
const TICKS: usize = 4;
/// With the default pace, this keeps a record's whole way to its consumer under 50 ms.
const LONGEST: usize = 4;
/// Up to the configured pace. With the default, that is 4,000 fetches a second.
const CONSUMERS_FOR_A_TICK: usize = 8;
/// Beyond it. That is 25,000 a second, which take about half a core.
const CONSUMERS_FOR_A_FURTHER_TICK: usize = 50;
/// The last of a tick's fetches waits for the others' answers to be written. For so many, that takes about a tick.
const FETCHES_ON_ONE_TICK: usize = 20;
/// To look at so many partitions costs as much as one more fetch.
const PARTITIONS_FOR_A_CONSUMER: usize = 32;

/// One for all the threads of a broker.
#[derive(Debug)]
pub struct Crowd {
    tick: Duration,
    waiting: Mutex<Waiting>,
}

/// The fetches of busy consumers that have yet to be answered.
#[derive(Debug, Default)]
struct Waiting {
    all: Size,
    /// Only of the users who have lately had any.
    by_user: KeyedMap<u32, Size>,
    /// A *spell* lasts for the longest pace, so each consumer that keeps up waits in it.
    spell_began: Option<Instant>,
}

#[derive(Clone, Copy, Debug, Default)]
struct Size {
    consumers: Count,
    /// In which a wide fetch counts as several consumers.
    load: Count,
}

#[derive(Clone, Copy, Debug, Default)]
struct Count {
    now: usize,
    most_in_this_spell: usize,
    most_in_the_last: usize,
}

/// A fetch counts until this is dropped.
pub struct InCrowd<'a> {
    crowd: &'a Crowd,
    user: UserKey,
    load: usize,
}

impl Crowd {
    /// `pace` is that of a few dozen consumers.
    pub fn new(pace: Duration) -> Self {
        Self { tick: pace / TICKS as u32, waiting: Mutex::default() }
    }

    /// A consumer is busy if it had to wait no longer than this for its last records.
    pub fn busy_within(&self) -> Duration {
        2 * self.longest_pace()
    }

    /// The pace of a fetch of so many partitions, which is counted if its consumer `is_busy`.
    pub fn join(
        &self,
        now: Instant,
        user: UserKey,
        partitions: usize,
        is_busy: bool,
    ) -> (FetchPace, Option<InCrowd<'_>>) {
        if self.tick.is_zero() {
            return (FetchPace::default(), None);
        }
        let (mut waiting, width) = (self.lock(), partitions / PARTITIONS_FOR_A_CONSUMER);
        waiting.end_spells(now, self.longest_pace());
        if is_busy {
            waiting.all.add(1 + width);
            waiting.by_user.entry(user.bits()).or_default().add(1 + width);
        }
        let own = waiting.by_user.get(&user.bits()).copied().unwrap_or_default();
        let (all, users) = (waiting.all, waiting.by_user.len());
        drop(waiting);

        // As many as there would be if every user had as many as this one.
        let share = |all: Count, own: Count| all.lately().min(own.lately() * users);
        let load = share(all.load, own.load) + if is_busy { 0 } else { width };
        let ticks = rounded(load, CONSUMERS_FOR_A_TICK).min(TICKS);
        let stretched = rounded(share(all.consumers, own.consumers), CONSUMERS_FOR_A_FURTHER_TICK);
        let ticks = ticks.max(stretched.min(TICKS * LONGEST));
        let in_use = rounded(all.consumers.lately(), FETCHES_ON_ONE_TICK)
            .max(rounded(all.load.lately(), CONSUMERS_FOR_A_FURTHER_TICK))
            .clamp(1, ticks.max(1));
        let pace = FetchPace { tick: self.tick, ticks: ticks as u32, ticks_in_use: in_use as u32 };
        (pace, is_busy.then(|| InCrowd { crowd: self, user, load: 1 + width }))
    }

    fn longest_pace(&self) -> Duration {
        self.tick * (TICKS * LONGEST) as u32
    }

    fn lock(&self) -> MutexGuard<'_, Waiting> {
        self.waiting.lock().expect("nothing panics while it is locked")
    }
}

impl Waiting {
    fn end_spells(&mut self, now: Instant, spell: Duration) {
        let lasted = now - *self.spell_began.get_or_insert(now);
        for _ in [spell, 2 * spell].into_iter().filter(|&it| it <= lasted) {
            self.spell_began = Some(now);
            self.all.end_spell();
            self.by_user.retain(|_, own| {
                own.end_spell();
                own.consumers.lately() > 0
            });
        }
    }
}

impl Size {
    fn add(&mut self, load: usize) {
        for (count, more) in [(&mut self.consumers, 1), (&mut self.load, load)] {
            count.now += more;
            count.most_in_this_spell = count.most_in_this_spell.max(count.now);
        }
    }

    fn remove(&mut self, load: usize) {
        self.consumers.now -= 1;
        self.load.now -= load;
    }

    fn end_spell(&mut self) {
        for count in [&mut self.consumers, &mut self.load] {
            count.most_in_the_last = std::mem::replace(&mut count.most_in_this_spell, count.now);
        }
    }
}

impl Count {
    fn lately(self) -> usize {
        self.most_in_this_spell.max(self.most_in_the_last)
    }
}

impl Drop for InCrowd<'_> {
    fn drop(&mut self) {
        let mut waiting = self.crowd.lock();
        waiting.all.remove(self.load);
        waiting.by_user.get_mut(&self.user.bits()).expect("it was counted").remove(self.load);
    }
}

fn rounded(dividend: usize, divisor: usize) -> usize {
    (dividend + divisor / 2) / divisor
}

#[cfg(test)]
mod tests {
    use super::*;

    const PACE: Duration = Duration::from_millis(8);

    /// The paces of fetches of so many partitions, one for each of `users`, that come and are answered together.
    fn paces(
        crowd: &Crowd,
        now: Instant,
        users: impl IntoIterator<Item = u32>,
        partitions: usize,
    ) -> Vec<FetchPace> {
        let join = |user| crowd.join(now, UserKey::from_bits(user), partitions, true);
        let waiting = Vec::from_iter(users.into_iter().map(join));
        waiting.iter().map(|it| it.0).collect()
    }

    fn last_ms(paces: Vec<FetchPace>) -> u128 {
        paces.last().unwrap().period().as_millis()
    }

    #[test]
    fn the_pace_follows_the_number_of_consumers_within_its_bounds() {
        let (crowd, mut now) = (Crowd::new(PACE), Instant::now());
        for (consumers, millis) in [(1, 0), (3, 0), (8, 2), (40, 8), (300, 12), (5000, 32), (1, 0)]
        {
            for users in [consumers, 1] {
                now += crowd.busy_within();
                let of_users = (0..consumers).map(|it| it % users);
                assert_eq!(last_ms(paces(&crowd, now, of_users, 1)), millis);
            }
        }
        assert_eq!(crowd.lock().by_user.len(), 1);
    }

    #[test]
    fn a_user_with_one_consumer_is_not_paced_for_another_users_thousands() {
        let (crowd, now) = (Crowd::new(PACE), Instant::now());
        let ms = |user| last_ms(paces(&crowd, now, [1; 5000].into_iter().chain([user]), 1));
        assert_eq!((ms(0), ms(1)), (0, 32));
    }

    #[test]
    fn a_lone_consumer_of_many_partitions_is_paced_but_never_beyond_the_configured_pace() {
        let ms = |partitions| last_ms(paces(&Crowd::new(PACE), Instant::now(), [0], partitions));
        assert_eq!([10, 100, 1000, 60_000].map(ms), [0, 2, 8, 8]);
    }

    /// The first to come back finds nobody waiting.
    #[test]
    fn consumers_that_are_answered_together_keep_one_pace_on_as_few_ticks_as_they_fill() {
        for (consumers, partitions, ticks, ticks_in_use) in
            [(12, 1, 2, 1), (21, 63, 4, 1), (40, 1, 4, 2), (9, 1500, 4, 4), (400, 1, 8, 8)]
        {
            let (crowd, mut now) = (Crowd::new(PACE), Instant::now());
            let pace = FetchPace { tick: PACE / 4, ticks, ticks_in_use };
            for round in 0..30 {
                let paces = paces(&crowd, now, vec![0; consumers], partitions);
                assert!(round == 0 || paces.iter().all(|&it| it == pace), "{round}: {paces:?}");
                now += pace.period();
            }
        }
    }

    #[test]
    fn a_crowd_that_has_left_is_soon_forgotten_although_one_consumer_goes_on() {
        let (crowd, began) = (Crowd::new(PACE), Instant::now());
        paces(&crowd, began, [0; 5000], 1);
        let ms =
            Vec::from_iter((1..=8).map(|it| last_ms(paces(&crowd, began + it * PACE, [0], 1))));
        assert_eq!(ms, [32, 32, 32, 32, 32, 32, 32, 0]);
    }
}
