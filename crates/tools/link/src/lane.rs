//! Copies some partitions, in rounds. Each round fetches from the source while Weir takes what the last one fetched.
//!
//! Invariant: after any failure, all that is known of that partition is dropped, and it is surveyed anew.

use std::collections::BTreeMap;
use std::time::{Duration, SystemTime};

use anyhow::{Error, Result};
use bytes::Bytes;
use futures::future::LocalBoxFuture;
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use tokio::time::{Instant, sleep};
use uuid::Uuid;
use weir_client::Partition;

use crate::assurance::Assurance;
use crate::cluster::{Clusters, Leader};
use crate::copier::{Copier, Taken};
use crate::deleted_keys;
use crate::linked::{Linked, LinkedTopic};
use crate::records::{self, PARTITION_BYTES};
use crate::standing::{PartitionStatus, Stop};
use crate::survey::{Surveyed, is_lasting, survey};

/// A round lasts until every leader has answered, so an idle one must not wait long.
const IDLE_WAIT_MS: i32 = 100;
const RETRY_AFTER: Duration = Duration::from_millis(250);
/// Of a partition that has stopped. What stopped it may have been a broker's stale answer.
const LOOK_AGAIN_AFTER: Duration = Duration::from_secs(5);
/// Each holds the digests of one partition's keys.
const COMPARED_AT_ONCE: usize = 2;
/// A partition that a comparison has stopped rests this many times as long as that took. The source may yet write
/// those keys again.
const RESTS_FOR: u32 = 100;

#[derive(Default)]
pub struct Lane<'a> {
    partitions: BTreeMap<Partition, Tracked>,
    /// They run beside the rounds, so that no other partition waits for them.
    comparisons: FuturesUnordered<LocalBoxFuture<'a, Compared>>,
    crosses_every_gap: bool,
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
    assurance: Option<Assurance>,
}

enum State {
    SurveyAt(Instant),
    Copying(Box<Copying>),
    /// No assurance covers the next gap. Weir's copy ends at this offset.
    AtAGap(i64),
    Comparing,
}

struct Compared {
    partition: Partition,
    copy: Uuid,
    took: Duration,
    outcome: Result<Result<Assurance, Stop>>,
}

struct Copying {
    copier: Copier,
    from: Leader,
    to: Leader,
    unsent: Vec<Bytes>,
}

impl<'a> Lane<'a> {
    pub fn new(accepts_deleted_keys: bool) -> Self {
        Self { crosses_every_gap: accepts_deleted_keys, ..Self::default() }
    }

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
                assurance: None,
            });
            self.partitions.insert(partition, tracked);
        }
    }

    pub fn statuses(&self) -> impl Iterator<Item = &PartitionStatus> {
        self.partitions.values().map(|it| &it.status)
    }

    pub fn is_comparing(&self) -> bool {
        !self.comparisons.is_empty()
    }

    pub async fn round(&mut self, clusters: &'a Clusters, linked: &Linked) {
        let (mut comparisons, mut ended) = (std::mem::take(&mut self.comparisons), Vec::new());
        let compare = async {
            while let Some(compared) = comparisons.next().await {
                ended.push(compared);
            }
            std::future::pending().await
        };
        tokio::select! {
            () = self.copy(clusters, linked) => {}
            () = compare => {}
        }
        self.comparisons = comparisons;
        for Compared { partition, copy, took, outcome } in ended {
            let is_awaited =
                |it: &&mut Tracked| it.copy == copy && matches!(it.state, State::Comparing);
            if let Some(tracked) = self.partitions.get_mut(&partition).filter(is_awaited) {
                tracked.compared(outcome, took);
            }
        }
        self.begin_comparisons(clusters, linked);
    }

    fn begin_comparisons(&mut self, clusters: &'a Clusters, linked: &Linked) {
        for (partition, tracked) in &mut self.partitions {
            if let State::AtAGap(end) = tracked.state
                && self.comparisons.len() < COMPARED_AT_ONCE
            {
                tracked.state = State::Comparing;
                let (partition, topic) = (partition.clone(), linked[&partition.topic].clone());
                let comparison = async move {
                    let began = Instant::now();
                    let outcome =
                        deleted_keys::compare(clusters, &partition, &topic, Some(end)).await;
                    Compared { partition, copy: topic.id, took: began.elapsed(), outcome }
                };
                self.comparisons.push(comparison.boxed_local());
            }
        }
    }

    async fn copy(&mut self, clusters: &Clusters, linked: &Linked) {
        self.survey_those_due(clusters, linked).await;
        let mut copying =
            Vec::from_iter(self.partitions.iter().filter_map(|(id, it)| match &it.state {
                State::Copying(copying) => Some((id, copying)),
                State::SurveyAt(_) | State::AtAGap(_) | State::Comparing => None,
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
        let asked_at = SystemTime::now();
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
            let mut fetched = match fetched {
                Ok(fetched) => fetched,
                Err(error) => {
                    tracked.fail(error.context("at the source"));
                    continue;
                }
            };
            tracked.status.source_end = Some(fetched.stable_end);
            let (topic, next) = (&linked[&partition.topic], copying.copier.next);
            let (now, retention) = (SystemTime::now(), topic.keeping.delete_retention);
            let may_cross =
                |gap| tracked.assurance.as_ref().is_some_and(|it| it.covers(gap, now, retention));
            let is_cut = match self.crosses_every_gap {
                true => Ok(false),
                false => fetched.cut_at_a_gap(next, may_cross),
            };
            match is_cut.and_then(|is_cut| Ok((is_cut, copying.copier.take(&fetched)?))) {
                Ok((true, Taken::Batches(batches))) if batches.is_empty() => {
                    tracked.state = State::AtAGap(copying.copier.end);
                    let why = "its keys are being compared, since the source has a gap among its uncopied records";
                    tracked.status.waiting = tracked.status.stopped.is_none().then(|| why.into());
                }
                Ok((_, Taken::Batches(batches))) => {
                    if copying.copier.next >= fetched.stable_end {
                        tracked.assurance = Some(Assurance::of_nothing_owed(
                            fetched.stable_end,
                            asked_at,
                            retention,
                        ));
                    }
                    // A batch that Weir refuses for good is offered again, and the reason must stay meanwhile.
                    if batches.is_empty() || tracked.status.copied != tracked.failed_at {
                        (tracked.status.stopped, tracked.status.waiting) = (None, None);
                    }
                    copying.unsent = batches;
                }
                Ok((_, Taken::NewLeader(epoch))) => {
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
            self.partitions
                .get_mut(&partition)
                .expect("it is due")
                .surveyed(outcome, &linked[&partition.topic]);
        }
    }
}

impl Tracked {
    fn surveyed(&mut self, outcome: Result<Surveyed>, topic: &LinkedTopic) {
        let Surveyed { source, weir, next, from, to } = match outcome {
            Ok(surveyed) => surveyed,
            Err(error) => return self.fail(error),
        };
        (self.status.source_end, self.status.copied) = (Some(source.end), Some(weir.end));
        if weir.is_empty() && self.assurance.is_none() {
            self.assurance = Some(Assurance::of_nothing_owed(
                0,
                SystemTime::now(),
                topic.keeping.delete_retention,
            ));
        }
        match next {
            Ok(next) => {
                let copier = Copier { end: weir.end, next, epoch: from.epoch.max(self.epoch) };
                self.state =
                    State::Copying(Box::new(Copying { copier, from, to, unsent: Vec::new() }));
            }
            Err(stop) => self.stop(stop.to_string()),
        }
    }

    fn compared(&mut self, outcome: Result<Result<Assurance, Stop>>, took: Duration) {
        match outcome {
            Ok(Ok(assurance)) => {
                (self.assurance, self.state) = (Some(assurance), State::SurveyAt(Instant::now()));
            }
            Ok(Err(stop)) => {
                self.stop(stop.to_string());
                self.state =
                    State::SurveyAt(Instant::now() + LOOK_AGAIN_AFTER.max(took * RESTS_FOR));
            }
            Err(error) => self.fail(error.context("its keys cannot be compared")),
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
