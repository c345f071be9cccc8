//! Copies some partitions, in rounds. Each round fetches from the source while Weir takes what the last one fetched.
//!
//! Invariant: after any failure, all that is known of that partition is dropped, and it is surveyed anew.

use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::{Error, Result};
use bytes::Bytes;
use tokio::time::{Instant, sleep};
use uuid::Uuid;
use weir_client::Partition;

use crate::cluster::{Clusters, Leader};
use crate::copier::{Copier, Taken};
use crate::records::{self, PARTITION_BYTES};
use crate::status::PartitionStatus;
use crate::survey::{Surveyed, is_lasting, survey};
use crate::topics::Linked;

/// A round lasts until every leader has answered, so an idle one must not wait long.
const IDLE_WAIT_MS: i32 = 100;
const RETRY_AFTER: Duration = Duration::from_millis(250);
/// Of a partition that has stopped. What stopped it may have been a broker's stale answer.
const LOOK_AGAIN_AFTER: Duration = Duration::from_secs(5);

#[derive(Default)]
pub struct Lane {
    partitions: BTreeMap<Partition, Tracked>,
    /// So that each partition is at times the first of its fetch.
    rounds: usize,
    pub bytes_copied: u64,
}

struct Tracked {
    /// Of Weir's topic.
    copy: Uuid,
    state: State,
    status: PartitionStatus,
    /// The highest leader epoch that its batches have had at the source.
    epoch: i32,
    /// Where Weir's copy ended at the last failure.
    failed_at: Option<i64>,
}

enum State {
    SurveyAt(Instant),
    Copying(Box<Copying>),
}

struct Copying {
    copier: Copier,
    from: Leader,
    to: Leader,
    unsent: Vec<Bytes>,
}

impl Lane {
    /// Those that it has already carry on, unless their copy has been deleted and made anew.
    pub fn assign(&mut self, linked: &Linked, partitions: impl Iterator<Item = Partition>) {
        let mut old = std::mem::take(&mut self.partitions);
        for partition in partitions {
            let copy = linked[&partition.topic].id;
            let known = old.remove(&partition).filter(|it| it.copy == copy);
            let tracked = known.unwrap_or_else(|| Tracked {
                copy,
                state: State::SurveyAt(Instant::now()),
                status: PartitionStatus::unknown(
                    &partition,
                    "it has not been looked at yet".into(),
                ),
                epoch: -1,
                failed_at: None,
            });
            self.partitions.insert(partition, tracked);
        }
    }

    pub fn statuses(&self) -> impl Iterator<Item = &PartitionStatus> {
        self.partitions.values().map(|it| &it.status)
    }

    pub async fn round(&mut self, clusters: &Clusters, linked: &Linked) {
        self.survey_those_due(clusters, linked).await;
        let mut copying =
            Vec::from_iter(self.partitions.iter().filter_map(|(id, it)| match &it.state {
                State::Copying(copying) => Some((id, copying)),
                State::SurveyAt(_) => None,
            }));
        if copying.is_empty() {
            return sleep(RETRY_AFTER / 2).await;
        }
        self.rounds = self.rounds.wrapping_add(1);
        let first = self.rounds.wrapping_mul(7919) % copying.len();
        copying.rotate_left(first);

        let unsent = || copying.iter().filter(|it| !it.1.unsent.is_empty());
        let is_behind = |it: &Tracked| it.status.lag().is_some_and(|lag| lag > 0);
        let wait_ms =
            if unsent().any(|it| is_behind(&self.partitions[it.0])) { 0 } else { IDLE_WAIT_MS };
        let wanted = copying.iter().map(|(id, it)| (*id, &it.from, it.copier.next));
        let (mut appended, fetched) = tokio::join!(
            records::append(&clusters.weir, unsent().map(|(id, it)| (*id, &it.to, &it.unsent[..]))),
            records::fetch(&clusters.source, wanted, PARTITION_BYTES, wait_ms),
        );

        for (partition, fetched) in fetched {
            let tracked = self.partitions.get_mut(&partition).expect("it was asked");
            let State::Copying(copying) = &mut tracked.state else { unreachable!("it was asked") };
            if let Some(Err(error)) = appended.remove(&partition) {
                tracked.fail(error.context("in Weir"));
                continue;
            }
            self.bytes_copied += copying.unsent.drain(..).map(|it| it.len() as u64).sum::<u64>();
            tracked.status.copied = Some(copying.copier.end);
            let fetched = match fetched {
                Ok(fetched) => fetched,
                Err(error) => {
                    tracked.fail(error.context("at the source"));
                    continue;
                }
            };
            tracked.status.source_end = Some(fetched.stable_end);
            match copying.copier.take(&fetched) {
                Ok(Taken::Batches(batches)) => {
                    // A batch that Weir refuses for good is offered again, and the reason must stay meanwhile.
                    if batches.is_empty() || tracked.status.copied != tracked.failed_at {
                        (tracked.status.stopped, tracked.status.waiting) = (None, None);
                    }
                    copying.unsent = batches;
                }
                Ok(Taken::NewLeader(epoch)) => {
                    (tracked.epoch, tracked.state) = (epoch, State::SurveyAt(Instant::now()));
                }
                Err(error) => tracked.stop(format!("at the source: {error:#}")),
            }
        }
    }

    async fn survey_those_due(&mut self, clusters: &Clusters, linked: &Linked) {
        let now = Instant::now();
        let is_due = |it: &Tracked| matches!(it.state, State::SurveyAt(at) if at <= now);
        let due =
            Vec::from_iter(self.partitions.iter().filter(|it| is_due(it.1)).map(|it| it.0.clone()));
        if due.is_empty() {
            return;
        }
        let mut outcomes = survey(clusters, linked, &due).await;
        for partition in due {
            let outcome = match &mut outcomes {
                Ok(all) => all.remove(&partition).expect("it was asked"),
                Err(error) => Err(anyhow::anyhow!("{error:#}")),
            };
            self.partitions.get_mut(&partition).expect("it is due").surveyed(outcome);
        }
    }
}

impl Tracked {
    fn surveyed(&mut self, outcome: Result<Surveyed>) {
        let Surveyed { source, weir, next, from, to } = match outcome {
            Ok(surveyed) => surveyed,
            Err(error) => return self.fail(error),
        };
        (self.status.source_end, self.status.copied) = (Some(source.end), Some(weir.end));
        match next {
            Ok(next) => {
                let copier = Copier { end: weir.end, next, epoch: from.epoch.max(self.epoch) };
                self.state =
                    State::Copying(Box::new(Copying { copier, from, to, unsent: Vec::new() }));
            }
            Err(stop) => self.stop(stop.to_string()),
        }
    }

    fn fail(&mut self, error: Error) {
        if is_lasting(&error) {
            return self.stop(format!("{error:#}"));
        }
        self.status.waiting = Some(format!("{error:#}"));
        (self.state, self.failed_at) =
            (State::SurveyAt(Instant::now() + RETRY_AFTER), self.status.copied);
    }

    fn stop(&mut self, why: String) {
        (self.status.stopped, self.status.waiting) = (Some(why), None);
        (self.state, self.failed_at) =
            (State::SurveyAt(Instant::now() + LOOK_AGAIN_AFTER), self.status.copied);
    }
}
