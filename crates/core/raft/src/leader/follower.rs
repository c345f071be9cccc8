//! What a leader knows of one boot of one follower, beside the `Progress` of raft-rs.

use std::time::Duration;

use weir_types::{LogIndex, Moment};

use super::inflights::Inflights;
use crate::ReadRound;
use crate::message::FollowerReport;

const RESTART_TAKES_AT_MOST: Duration = Duration::from_secs(60);

pub(super) struct Follower {
    /// What it said of itself in its last answer to a heartbeat.
    pub report: FollowerReport,
    /// The latest round of ReadIndex that it has answered.
    pub round: ReadRound,
    /// The highest commit index that it has been sent.
    pub told_commit: LogIndex,
    /// The earliest that it may be sent the checkpoint again.
    pub snapshot_at: Moment,
    pub inflights: Inflights,
    enrolled_at: Moment,
    heard_at: Option<Moment>,
    kept_up_at: Option<Moment>,
}

impl Follower {
    pub fn new(now: Moment) -> Self {
        Self {
            // Until it has said, only what the catalog knows of its quota holds anybody back.
            report: FollowerReport {
                quota: u64::MAX,
                available: u64::MAX,
                ..FollowerReport::default()
            },
            round: ReadRound::default(),
            told_commit: LogIndex(0),
            snapshot_at: now,
            inflights: Inflights::new(now),
            enrolled_at: now,
            heard_at: None,
            kept_up_at: None,
        }
    }

    /// To keep up is both to hold the recent entries and to be ready to serve them.
    pub fn heard(&mut self, now: Moment, holds_recent: bool) {
        self.heard_at = Some(now);
        if holds_recent && self.is_ready() {
            self.kept_up_at = Some(now);
        }
    }

    pub fn closed(&mut self) {
        self.kept_up_at = None;
    }

    /// If it were elected now, it could serve at once.
    pub fn is_ready(&self) -> bool {
        !self.report.is_applying_from_disk && !self.report.is_damaged
    }

    pub fn was_heard_within(&self, time: Duration, now: Moment) -> bool {
        self.heard_at.is_some_and(|at| now - at < time)
    }

    /// It is here, or has been away no longer than a restart takes.
    pub fn is_expected(&self, now: Moment) -> bool {
        now - self.heard_at.unwrap_or(self.enrolled_at) < RESTART_TAKES_AT_MOST
    }

    /// Or has just started. Only for so long does its catching up wait for another log's.
    pub fn has_just_fallen_behind(&self, now: Moment) -> bool {
        now - self.kept_up_at.unwrap_or(self.enrolled_at) < RESTART_TAKES_AT_MOST
    }

    pub fn kept_up_within(&self, time: Duration, now: Moment) -> bool {
        self.kept_up_at.is_some_and(|at| now - at <= time)
    }
}
