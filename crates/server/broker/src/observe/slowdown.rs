//! Says when this broker's acknowledgements are slow or its logs are filling, and why.
//!
//! These are no troubles. Nothing has failed, so they hold up no restart and fail no check.

use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use bytesize::ByteSize;
use serde::{Deserialize, Serialize};
use weir_kafka::{Accounts, Meters};
use weir_node::NodeMetrics;
use weir_types::Histogram;

use super::busiest::{Busiest, Use};
use crate::Status;
use crate::node_handle::NodeHandle;

const LOOK_EVERY: Duration = Duration::from_secs(3);
/// For each kind of slowdown, while it lasts.
const LOG_EVERY: Duration = Duration::from_secs(30);
/// Acknowledgements are slow if one in a hundred takes longer.
const SLOW_MILLIS: u64 = 100;
const FEWEST_JUDGED: u64 = 100;
/// Sealing keeps a log well below this for as long as it keeps up.
const FILLING: f64 = 0.6;
/// Whoever writes less than this many bytes a second is not what keeps a shard busy.
const LEAST_FLOOD: f64 = 5e6;
/// Whoever writes less is light, and so is not slowed first.
const LEAST_HEAVY: f64 = 1e6;
const MOST_NAMED: usize = 3;

#[derive(Clone, Serialize, Deserialize)]
pub struct Slowdown {
    pub words: String,
    /// It is the doing of the users whom it names.
    pub is_flood: bool,
}

/// Those of the last few seconds.
#[derive(Clone, Default)]
pub(super) struct Slowdowns(Arc<Mutex<Vec<Slowdown>>>);

impl Slowdowns {
    pub fn now(&self) -> Vec<Slowdown> {
        self.0.lock().expect("a panic ends the process").clone()
    }

    pub async fn watch(self, node: NodeHandle, accounts: Accounts, meters: Meters) {
        let (mut before, mut acks_before) = (NodeMetrics::default(), Histogram::default());
        let mut logged_at = [None; 2];
        loop {
            tokio::time::sleep(LOOK_EVERY).await;
            let now = node.sample().await.metrics;
            let writers = |least| heaviest_writers(Busiest::here(&accounts).users, least);
            let acks = meters.totals(&node.view().catalog).acks;
            let slow = slow_acks(&before, &now, || writers(LEAST_FLOOD))
                .or_else(|| slow_outside_the_shards(&acks_before, &acks));
            let found = [slow, filling(&node, || writers(LEAST_HEAVY))];
            let here = |it: Slowdown| Slowdown {
                words: format!("at broker {}, {}", node.me, it.words),
                ..it
            };
            for (it, logged_at) in found.iter().zip(&mut logged_at) {
                if let Some(it) = it
                    && logged_at.is_none_or(|at: Instant| at.elapsed() >= LOG_EVERY)
                {
                    tracing::warn!(cause = it.words.as_str(), "producers are slowed");
                    *logged_at = Some(Instant::now());
                }
            }
            let found = found.into_iter().flatten().map(here).collect();
            *self.0.lock().expect("a panic ends the process") = found;
            (before, acks_before) = (now, acks);
        }
    }
}

fn slow_acks(
    before: &NodeMetrics,
    now: &NodeMetrics,
    writers: impl Fn() -> Option<String>,
) -> Option<Slowdown> {
    let share = slow_share(&before.ack, &now.ack)?;
    let mean_millis = |of: fn(&NodeMetrics) -> &Histogram| {
        let count = of(now).count().saturating_sub(of(before).count());
        (of(now).seconds - of(before).seconds) * 1e3 / count.max(1) as f64
    };
    let (turn, commit, write) = (
        mean_millis(|it| &it.intake),
        mean_millis(|it| &it.commit),
        mean_millis(|it| &it.log_write),
    );
    let flood = (turn > commit).then(writers).flatten();
    let why = match &flood {
        Some(who) => format!("more is sent than it can take, and the heaviest writers wait: {who}"),
        None if turn > commit => format!("a batch waits {turn:.0} ms for its turn"),
        None if write > commit / 2.0 => format!("its disk takes {write:.0} ms for a write"),
        None => format!("its followers, or the links to them, take {commit:.0} ms"),
    };
    let words = format!("{share}% of acknowledgements take over {SLOW_MILLIS} ms, because {why}");
    Some(Slowdown { words, is_flood: flood.is_some() })
}

/// For acknowledgements as the sockets see them, while the shards commit in good time.
fn slow_outside_the_shards(before: &Histogram, now: &Histogram) -> Option<Slowdown> {
    let share = slow_share(before, now)?;
    let words = format!(
        "{share}% of acknowledgements take over {SLOW_MILLIS} ms, because requests wait to be read \
         or answered; it may be short of processors"
    );
    Some(Slowdown { words, is_flood: false })
}

/// In percent, if too many of the acknowledgements between the two readings were slow.
fn slow_share(before: &Histogram, now: &Histogram) -> Option<u64> {
    let count = |from: usize| {
        let sum = |it: &Histogram| it.counts[from..].iter().sum::<u64>();
        sum(now).saturating_sub(sum(before))
    };
    let first_slow = Histogram::BOUNDS_US.partition_point(|&it| it <= SLOW_MILLIS * 1000);
    let (all, slow) = (count(0), count(first_slow));
    (all >= FEWEST_JUDGED && slow * 100 > all).then(|| slow * 100 / all)
}

fn filling(node: &NodeHandle, writers: impl Fn() -> Option<String>) -> Option<Slowdown> {
    let status = Status::of(node.me, &node.view());
    let led = status.shards.iter().filter(|it| it.log.leader == Some(node.me));
    let (shard, fullness) =
        led.map(|it| (it.id, f64::from(it.log.fullness))).max_by(|a, b| a.1.total_cmp(&b.1))?;
    let who = (fullness > FILLING).then(writers).flatten()?;
    let words = format!(
        "the log of shard {shard} is {:.0}% full, because more is written than the bucket takes; the \
         heaviest writers are slowed first: {who}",
        fullness * 100.0
    );
    Some(Slowdown { words, is_flood: true })
}

fn heaviest_writers(mut users: Vec<Use<String>>, least: f64) -> Option<String> {
    users.sort_by(|a, b| b.per_second.bytes_in.total_cmp(&a.per_second.bytes_in));
    let least = least.max(users.first()?.per_second.bytes_in / 4.0);
    let floods = users.iter().take_while(|it| it.per_second.bytes_in >= least).take(MOST_NAMED);
    let named = floods.map(|Use { name, per_second, .. }| {
        format!("{name:?} ({}/s)", ByteSize(per_second.bytes_in as u64).display().si())
    });
    Some(Vec::from_iter(named).join(", ")).filter(|it| !it.is_empty())
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Of a thousand batches that each waited so many milliseconds for a turn, a commit and the disk.
    fn cause(turn: u64, commit: u64, write: u64) -> Option<String> {
        let mut now = NodeMetrics::default();
        now.ack.record(Duration::from_millis(turn + commit), 1000);
        now.intake.record(Duration::from_millis(turn), 1000);
        now.commit.record(Duration::from_millis(commit), 1000);
        now.log_write.record(Duration::from_millis(write), 1000);
        let found = slow_acks(&NodeMetrics::default(), &now, || Some("backfill".into()))?;
        Some(found.words.split_once("because ").unwrap().1.into())
    }

    #[test]
    fn slow_acknowledgements_are_put_down_to_the_stage_that_takes_longest() {
        assert_eq!(cause(40, 50, 1), None);
        assert!(cause(400, 5, 1).unwrap().ends_with("backfill"));
        assert_eq!(cause(5, 200, 150).unwrap(), "its disk takes 150 ms for a write");
        assert!(cause(5, 200, 1).unwrap().starts_with("its followers"));
    }
}
