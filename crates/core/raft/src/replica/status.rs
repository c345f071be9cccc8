//! What the node can ask a replica. None of it changes anything.

use std::collections::BTreeSet;

use weir_log::Membership;
use weir_types::{BrokerId, LogIndex, Moment, Position, Term};

use super::{Replica, Role};
use crate::{Memory, ReadRound, Trouble, Usage};

/// A share of the quota.
const KEEPS_ENTRIES_BELOW: f64 = 0.8;

impl Replica {
    pub fn term(&self) -> Term {
        self.raft.term()
    }

    pub fn leader(&self) -> Option<BrokerId> {
        self.raft.raft_rs.leader()
    }

    pub fn leading(&self) -> Option<Term> {
        self.as_leader().map(|_| self.term())
    }

    /// It leads, is not transferring leadership, and its disk is not swamped.
    pub fn takes_proposals(&self) -> bool {
        self.as_leader().is_some_and(|leader| leader.takes_proposals(&self.raft))
    }

    pub fn confirmed(&self) -> ReadRound {
        self.raft.read_index.confirmed()
    }

    pub fn confirmed_by_leader(&self) -> ReadRound {
        self.follower_reads.confirmed()
    }

    /// It has a voice and a leader, and is neither damaged nor applying from its disk. So it can
    /// expect a prompt answer to `ask_leader_for_read_index`.
    pub fn is_a_sound_follower(&self) -> bool {
        matches!(self.role, Role::Follower)
            && self.leader().is_some()
            && self.damage().is_empty()
            && !self.raft.is_applying_from_disk()
    }

    /// The disk holds the log this far. A follower may have applied more.
    pub fn persisted(&self) -> LogIndex {
        self.raft.writes.persisted()
    }

    /// On a leader, the voters that are keeping up and not shutting down, and itself.
    pub fn in_sync(&self, now: Moment) -> Vec<BrokerId> {
        self.as_leader().map_or(Vec::new(), |leader| leader.in_sync(&self.raft, now))
    }

    /// On a leader, whether a leadership transfer to this voter would be brief, and last.
    pub fn is_fit_to_lead(&self, voter: BrokerId, now: Moment) -> bool {
        self.as_leader().is_some_and(|leader| leader.is_fit_to_lead(&self.raft, voter, now))
    }

    /// On a leader, whether this voter has so much less disk that it should lead only if it must.
    pub fn has_a_shorter_disk(&self, voter: BrokerId) -> bool {
        self.as_leader().is_some_and(|leader| leader.has_a_shorter_disk(&self.raft, voter))
    }

    /// On a leader, whether some member would be spared work if the log were truncated now: it lacks
    /// so many `bytes`, or is about to stop, and will then read what it holds.
    pub fn wants_a_short_log(&self, bytes: u64) -> bool {
        self.as_leader().is_some_and(|leader| leader.wants_a_short_log(&self.raft, bytes))
    }

    pub fn applied(&self) -> LogIndex {
        self.raft.applied()
    }

    /// An entry that is in memory. It need not be committed, so another may yet take its index.
    pub fn cached_entry(&self, index: LogIndex) -> Option<&weir_log::Entry> {
        self.raft.cached_entry(index)
    }

    /// It has much to apply, as after a restart.
    pub fn is_applying_from_disk(&self) -> bool {
        self.raft.is_applying_from_disk()
    }

    pub fn memory(&self) -> Memory {
        self.raft.config.memory
    }

    /// The membership as of the last entry applied.
    pub fn membership(&self) -> &Membership {
        self.raft.applied_membership()
    }

    /// Those that it would ask after a power cut. They follow a change within one write.
    pub fn voters_on_disk(&self) -> &BTreeSet<BrokerId> {
        self.raft.voters_on_disk()
    }

    /// The last one in its log, committed or not.
    pub fn latest_membership(&self) -> &Membership {
        self.raft.store().membership()
    }

    /// In this boot it has applied all that some leader had committed (P9), or its disk was
    /// current and it has applied as far as that knew to be committed.
    pub fn caught_up(&self) -> bool {
        self.goal.is_some_and(|goal| self.applied() >= goal) && !self.damage().checkpoint
    }

    /// Whether a voter has had the chance to tell it that it is superseded, or there is no other.
    pub fn has_met_a_voter(&self) -> bool {
        let is_alone = self.raft.is_voter() && self.raft.store().voters().len() == 1;
        self.raft.has_met_a_voter || is_alone
    }

    pub fn is_mute(&self) -> bool {
        matches!(self.role, Role::Mute(_))
    }

    /// It is neither mute nor on probation, so it may campaign if its log says that it is a voter.
    pub fn has_rejoined(&self) -> bool {
        matches!(self.role, Role::Follower | Role::Leader(_))
    }

    /// The voters without whose answers this replica cannot rejoin, or whose votes a log that has
    /// long had no leader may need.
    pub fn awaited(&self) -> Vec<BrokerId> {
        match &self.role {
            Role::Mute(rejoin) => rejoin.awaited(),
            _ if self.is_leaderless() => self.voters(),
            _ => Vec::new(),
        }
    }

    /// A confirmed leader has said that this replica is not a member: not any more, or not yet.
    ///
    /// If the log has grown beyond what that leader had committed, the word is old: the replica may
    /// have been taken back since, and a tombstone would not cover what it holds.
    pub fn is_dismissed(&self) -> bool {
        self.is_non_member && self.raft.store().last <= self.dismissed_at()
    }

    /// How far the log was committed at its last dismissal. Whoever drops the log must keep this.
    pub fn dismissed_at(&self) -> Position {
        self.raft.dismissed_at
    }

    /// What the log may grow to: its own available quota, or on a leader what its voters allow.
    pub fn smallest_quota(&self) -> u64 {
        let own = self.raft.store().space.quota.available;
        self.as_leader().map_or(own, |leader| leader.quota_for_the_log(&self.raft))
    }

    /// The smallest share of `log.capacity` among the voters, and the learners that are to vote.
    /// A full disk does not change it, so it is what to bound a state machine by.
    pub fn smallest_wanted_quota(&self) -> u64 {
        let own = self.raft.config.quota;
        self.as_leader().map_or(own, |leader| leader.smallest_configured_quota(&self.raft))
    }

    /// The size to keep the log well under, so that every replica that is to vote can hold it.
    pub fn quota_for_ranges(&self) -> u64 {
        let own = self.raft.store().space.quota.available;
        self.as_leader().map_or(own, |leader| leader.quota_for_ranges(&self.raft))
    }

    /// Likewise, but a short disk counts only if a majority needs it.
    pub fn quota_for_ranges_in_a_backlog(&self) -> u64 {
        let configured = self.as_leader().map(|it| it.smallest_configured_quota(&self.raft));
        self.smallest_quota().min(configured.unwrap_or(u64::MAX))
    }

    /// The share of `smallest_quota` that is in use, or that counts as in use.
    pub fn fullness(&self) -> f64 {
        let on_disk = self.raft.store().space.used() as f64 / self.smallest_quota().max(1) as f64;
        on_disk.max(self.least_fullness)
    }

    /// The log counts as this full at least, because of what its state machine keeps for its entries.
    pub fn set_least_fullness(&mut self, fullness: f64) {
        self.least_fullness = fullness;
    }

    /// The state machine is so far beyond its own memory. Entries that it has applied make way, and a
    /// follower that lags is sent those from the disk.
    pub fn lend_memory(&mut self, bytes: u64) {
        self.raft.orders.lent_memory = bytes;
    }

    pub fn usage(&self) -> Usage {
        let raft = &self.raft;
        Usage {
            used: raft.store().space.used(),
            unwritten: raft.writes.backlog(),
            lacks: raft.lacks,
        }
    }

    /// A peer is downloading this replica's checkpoint and will want the entries after it, and there is
    /// room to keep those. If they were dropped sooner than a download takes, it would never catch up.
    pub fn keeps_entries_for_a_peer(&self) -> bool {
        let (raft, quota) = (&self.raft, self.smallest_quota());
        raft.has_open_offers()
            && self.fullness() < KEEPS_ENTRIES_BELOW
            && raft.store().space.room_for_proposals() >= quota / 32
            && !self.as_leader().is_some_and(|leader| leader.has_a_full_voter(raft))
    }

    /// It had no room for the last entries that it was sent.
    pub fn is_full(&self) -> bool {
        self.raft.is_full
    }

    pub fn trouble(&self) -> Option<Trouble> {
        let raft = &self.raft;
        let delay = raft.writes.delay(raft.now);
        if delay >= raft.config.timing.stall {
            Some(Trouble::DiskStalled { millis: delay.as_millis() as u64 })
        } else if let Some(so_long) = raft.orders.reads_hang_for {
            Some(Trouble::ReadsHang { millis: so_long.as_millis() as u64 })
        } else if let Some(damaged) = self.repair.trouble(raft) {
            Some(damaged)
        } else if raft.is_full {
            Some(Trouble::Full)
        } else if let Role::Mute(rejoin) = &self.role {
            Some(rejoin.trouble(raft))
        } else if self.is_leaderless() && !self.is_non_member {
            Some(Trouble::NoLeader(self.voters()))
        } else {
            None
        }
    }

    fn is_leaderless(&self) -> bool {
        self.leader().is_none() && self.election.timer.has_long_heard_no_leader(self.raft.now)
    }

    fn voters(&self) -> Vec<BrokerId> {
        self.raft.store().voters().iter().copied().collect()
    }
}
