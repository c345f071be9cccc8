//! One member of a group: joins, reads what it is assigned, commits, and joins again when told.
//!
//! Invariant: it never commits below an offset that it was told is committed, so any step back
//! that it sees is the coordinator's.

use std::cell::RefCell;
use std::convert::Infallible;
use std::rc::Rc;
use std::time::Duration;

use anyhow::Result;
use kafka_protocol::ResponseError;
use tokio::time::{sleep, timeout};

use super::coordinator::Coordinator;
use super::cursor::{Cursor, Pace};
use super::fetcher::{Cursors, fetch_all};
use super::{Progress, Reader, Seat};
use crate::admin;
use crate::check::{Commits, Offset};
use crate::client::REQUEST_TIMEOUT;
use crate::clock::Time;
use crate::layout::Partition;
use crate::tally::cause;

const HEARTBEAT_EVERY: Duration = Duration::from_secs(3);
/// How often it reads its commits back. A stock client does so only after a rebalance.
const AUDIT_EVERY: Duration = Duration::from_secs(5);
const TICK: Duration = Duration::from_millis(100);
const FAREWELL_TIMEOUT: Duration = Duration::from_secs(5);

pub struct Member {
    reader: Rc<Reader>,
    seat: Seat,
    coordinator: Coordinator,
    commits: Commits,
    cursors: Cursors,
    pace: Option<Pace>,
}

impl Member {
    pub fn new(reader: Rc<Reader>, seat: Seat) -> Member {
        let coordinator = Coordinator::new(reader.bench.clone(), seat.group);
        Member {
            reader,
            seat,
            coordinator,
            commits: Commits::default(),
            cursors: Cursors::new(),
            pace: None,
        }
    }

    pub async fn run(mut self) {
        let reader = self.reader.clone();
        let group = reader.bench.group(self.seat.group);
        if group.class.replay.is_some() {
            let Some(schedule) = reader.schedule().await else { return };
            self.pace = Pace::of(group, schedule);
            // Its pace is judged at the end of its time, and it has no need to read on from there.
            let ends = self.pace.map_or(schedule.stop, |pace| pace.ends);
            let _ = timeout(ends - Time::now(), self.take_part()).await;
            self.report_pace(ends);
        } else {
            tokio::select! {
                _ = self.take_part() => {}
                () = reader.stopped() => {}
            }
        }

        // By now the run's result does not hang on the coordinator being there.
        let _ = timeout(FAREWELL_TIMEOUT, async {
            let _ = self.commit().await;
            let _ = self.audit(&self.partitions()).await;
            self.coordinator.leave().await
        })
        .await;
        self.release(|_| true);
    }

    async fn take_part(&mut self) -> Infallible {
        if let Some(pace) = self.pace {
            pace.begins.reached().await;
        }
        loop {
            self.seat.progress.send_replace(Progress::Joining);
            match self.join().await {
                Ok(group_is_full) => {
                    let (reader, cursors) = (self.reader.clone(), self.cursors.clone());
                    let Seat { group, place, .. } = self.seat;
                    tokio::select! {
                        _ = fetch_all(&reader, group, place, self.pace, &cursors) => {}
                        () = self.stay(group_is_full) => {}
                    }
                    // Often refused, if the generation has moved on; the next owner then rereads.
                    let _ = self.commit().await;
                }
                Err(error) => {
                    self.note("join", &error);
                    sleep(TICK).await;
                }
            }
        }
    }

    /// Joins, and sets a cursor in each assigned partition. Returns whether the group is full.
    async fn join(&mut self) -> Result<bool> {
        let assignment = self.coordinator.join().await?;
        let partitions = &assignment.partitions;
        let committed = self.audit(partitions).await?;
        // A cursor stays only if its partition does, and nobody else has committed past it.
        self.release(|cursor| {
            let at = partitions.binary_search(&cursor.reading.stretch.partition);
            !at.is_ok_and(|at| committed[at] <= Some(cursor.next()))
        });

        let (bench, group) = (self.reader.bench.clone(), self.seat.group);
        let mut to_seek = Vec::new();
        for (&partition, committed) in partitions.iter().zip(committed) {
            if self.cursors.contains_key(&partition) {
                continue;
            }
            if committed.is_none() && self.pace.is_some() {
                to_seek.push(partition);
                continue;
            }
            // The checker compares whole blocks, so a new owner goes back to the start of one.
            let fresh_from = committed.unwrap_or_default();
            let reading = bench.reading(group, partition, bench.block.start_of(fresh_from));
            self.hold(Cursor::new(reading, fresh_from));
        }

        if let Some(pace) = self.pace {
            self.seek(&to_seek, pace.seek).await?;
        }
        Ok(assignment.group_is_full)
    }

    /// Sets a cursor in each partition at its first record from `time` on, or else at its end.
    async fn seek(&mut self, partitions: &[Partition], time: Time) -> Result<()> {
        let (bench, group) = (self.reader.bench.clone(), self.seat.group);
        // The ends are asked for first: where no record is late enough, none before them is.
        let ends = admin::list_offsets(&bench, partitions, admin::LATEST, REQUEST_TIMEOUT).await?;
        let found = admin::list_offsets(&bench, partitions, time.millis(), REQUEST_TIMEOUT).await?;
        for (partition, end) in ends {
            let reading = match found.get(&partition) {
                Some(&start) => bench.reading(group, partition, start).after_seeking(time),
                None => bench.reading(group, partition, end),
            };
            self.hold(Cursor::new(reading, Offset(0)));
        }
        Ok(())
    }

    /// Heartbeats and commits until the member has to join again.
    async fn stay(&mut self, group_is_full: bool) {
        let commit_every = self.reader.bench.group(self.seat.group).class.commit_every;
        // While members are still arriving, hearing of it sooner shortens the start of the run.
        let heartbeat_every = if group_is_full { HEARTBEAT_EVERY } else { TICK };
        let now = Time::now();
        // Members that joined together would otherwise commit in the same millisecond for ever.
        let mut commit_at = now + commit_every.mul_f64(rand::random());
        let (mut heartbeat_at, mut audit_at) = (now + heartbeat_every, commit_at + AUDIT_EVERY);
        loop {
            self.report_progress(group_is_full);
            commit_at.min(Time::now() + TICK).reached().await;
            let now = Time::now();
            let (request, outcome) = if now >= heartbeat_at {
                heartbeat_at = now + heartbeat_every;
                ("heartbeat", self.coordinator.heartbeat().await)
            } else if now >= audit_at {
                audit_at = now + AUDIT_EVERY;
                ("offset fetch", self.audit(&self.partitions()).await.map(drop))
            } else if now >= commit_at {
                commit_at = now + commit_every;
                ("commit", self.commit().await)
            } else {
                continue;
            };
            if let Err(error) = outcome {
                self.note(request, &error);
                if error.downcast_ref().is_some_and(calls_for_joining) {
                    return;
                }
                heartbeat_at = Time::now() + TICK;
            }
        }
    }

    async fn commit(&mut self) -> Result<()> {
        let positions = self.cursors.iter().map(|(&partition, cursor)| {
            let floor = self.commits.highest(partition).unwrap_or_default();
            (partition, cursor.borrow().next().max(floor))
        });
        let offsets: Vec<_> = positions.collect();
        if !offsets.is_empty() {
            self.coordinator.commit(&offsets).await?;
        }
        offsets.into_iter().for_each(|(partition, at)| self.commits.acknowledged(partition, at));
        Ok(())
    }

    async fn audit(&mut self, partitions: &[Partition]) -> Result<Vec<Option<Offset>>> {
        let offsets = self.coordinator.committed(partitions).await?;
        for (&partition, &offset) in partitions.iter().zip(&offsets) {
            if let Err(violation) = self.commits.fetched(partition, offset) {
                self.reader.bench.accuse(violation);
            }
        }
        Ok(offsets)
    }

    fn partitions(&self) -> Vec<Partition> {
        self.cursors.keys().copied().collect()
    }

    fn hold(&mut self, cursor: Cursor) {
        self.cursors.insert(cursor.reading.stretch.partition, Rc::new(RefCell::new(cursor)));
    }

    /// Gives up cursors, and keeps what they saw as evidence.
    fn release(&mut self, which: impl Fn(&Cursor) -> bool) {
        let released = self.cursors.extract_if(.., |_, cursor| which(&cursor.borrow()));
        let stretches = released.map(|(_, cursor)| cursor.borrow().reading.stretch.clone());
        let findings = &mut self.reader.findings.borrow_mut();
        findings.evidence.stretches.extend(stretches.filter(|read| read.start < read.end));
    }

    fn report_progress(&self, group_is_full: bool) {
        let progress = match &self.reader.orders.borrow().ends {
            Some(ends) => {
                let is_drained = self.cursors.iter().all(|(partition, cursor)| {
                    cursor.borrow().is_stuck || ends.get(partition) <= Some(&cursor.borrow().next())
                });
                if is_drained { Progress::Drained } else { Progress::Reading }
            }
            None if group_is_full => Progress::Reading,
            None => Progress::Joining,
        };
        self.seat.progress.send_replace(progress);
    }

    fn report_pace(&self, now: Time) {
        let Some(pace) = self.pace else { return };
        let (mut kept, mut all) = (0.0, f64::MIN_POSITIVE);
        for (partition, cursor) in &self.cursors {
            let share = self.reader.bench.layout.shares[partition.slot()];
            kept += share * pace.kept(&cursor.borrow(), now);
            all += share;
        }
        self.reader.findings.borrow_mut().paces.push(kept / all);
    }

    fn note(&self, request: &str, error: &anyhow::Error) {
        let mut tally = self.reader.tally.borrow_mut();
        // Forming a group takes refusals and rebalances, which are no trouble of the run's.
        let has_started = self.reader.orders.borrow().schedule.is_some();
        match error.downcast_ref::<ResponseError>() {
            Some(code) if !code.is_retriable() && !calls_for_joining(code) => {
                tally.error(&cause(request, *code), 1);
            }
            Some(code) if has_started => tally.retry(&cause(request, *code)),
            None if has_started => tally.retry(&format!("{request}: connection lost")),
            _ => {}
        }
    }
}

fn calls_for_joining(code: &ResponseError) -> bool {
    use ResponseError::{IllegalGeneration, RebalanceInProgress, UnknownMemberId};
    matches!(code, RebalanceInProgress | IllegalGeneration | UnknownMemberId)
}
