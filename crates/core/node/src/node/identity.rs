//! Gathers the evidence of whether this disk and this process still speak for their broker (I12), for
//! [`weir_machine::disk_standing`] to weigh.

use std::collections::BTreeSet;
use std::time::Duration;

use weir_index::BucketError;
use weir_log::CleanStop;
use weir_machine::disk_standing::{Doubt, Evidence};
use weir_machine::duties::Stopping;
use weir_raft::Trouble;
use weir_types::{BrokerId, LogId, Moment};

use super::Node;
use crate::clean_stop::{CLAIM_AWAITED_FOR, CLAIM_EXPECTED_WITHIN};
use crate::{AccessRules, Proofs, ShardEvent};

/// Brokers that joined after a disk was copied are unknown to it. They dial it well within this.
const LISTENS_FOR_STRANGERS: Duration = Duration::from_secs(2);

impl Node {
    /// The only way in which the disk's standing changes. The shards and the peers hear of it at once.
    pub(super) fn weigh(&mut self, now: Moment, evidence: Evidence) {
        let after = self.disk.after(evidence);
        if std::mem::replace(&mut self.disk, after) != after {
            (self.copy.has_news, self.announce_at) = (true, now);
        }
    }

    /// Call after each poll of the catalog.
    pub(super) fn notice_catching_up(&mut self, now: Moment) {
        self.hold_a_caller_against_the_archive(now);
        self.weigh(now, Evidence::BehindTheArchive(self.copy.is_behind_the_archive()));
        // A disk that has been replaced still has its mark, and only a voter can tell it otherwise.
        if !self.disk.has_caught_up()
            && !self.copy.catalog.shards().is_empty()
            && self.copy.caught_up()
            && !self.awaits_the_archive(now)
            && (self.copy.replica.has_met_a_voter()
                || self.shard_replicas().any(|it| it.has_met_a_voter))
            // Clients are sent to a shard's leader, so that never waits for the catalog.
            && (self.shard_replicas().any(|it| it.report.is_some()) || !self.copy.contact.delays_serving(now, self.copy.catalog.version()))
        {
            self.weigh(now, Evidence::CaughtUp);
        }
    }

    /// If any replica was superseded then so was the whole disk, with its copy of the catalog (P9).
    pub(super) fn was_superseded(&mut self, now: Moment) {
        self.weigh(now, Evidence::Superseded);
        self.copy.replica.catch_up_again();
    }

    /// Asks the archive, and keeps a sole voter of the catalog mute while anybody may yet tell it better.
    pub(super) fn hear_witnesses(&mut self, now: Moment) {
        self.copy.witness.poll(now, &self.copy.catalog, &mut self.out);
        if self.bucket_check.is_in_reach(now) {
            self.copy.witness.expect_an_answer(now);
        }
        if self.copy.witness.objects() && self.copy.may_only_lag {
            let is_led = self.copy.replica.leader().is_some();
            self.copy.sealed_ends.poll(now, is_led, &mut self.out);
        }
        let doubts = now - self.started_at < LISTENS_FOR_STRANGERS
            || self.copy.witness.is_unheard()
            || self.copy.is_old_copy()
            || self.copy.witness.succeeded_by().is_some()
            || self.disk.has(Doubt::Outgrown);
        self.copy.replica.doubt_being_alone(doubts);
    }

    pub(super) fn awaited_learners(&self) -> BTreeSet<BrokerId> {
        match self.copy.replica.is_mute() && self.is_sole_voter() {
            true => self.copy.replica.latest_membership().learners.clone(),
            false => BTreeSet::new(),
        }
    }

    /// After a power cut, a single broker's disk looks just like a copy from before its cluster grew.
    pub(super) fn trouble_with_the_only_witness(&self, now: Moment) -> Option<String> {
        let witness = &self.copy.witness;
        // A broker that is missing comes first, since it may know that the disk is old.
        let is_alone = matches!(self.copy.replica.trouble(), Some(Trouble::Alone))
            && self.awaited_learners().iter().all(|it| self.peer_table.brokers.contains_key(it));
        let trouble = match (witness.succeeded_by(), self.copy.catalog.is_single()) {
            _ if witness.shows_an_unfinished_growth() => {
                "`weir grow` was interrupted; stop this broker, keep its disk, and run `weir grow` again"
            }
            (Some(_), true) => {
                "old disk: a later generation has gone on without it; start this broker on its newer \
                 disk or an empty one. To read what this disk holds, run `weir vouch`"
            }
            _ if !witness.is_unheard() || witness.is_awaited(now) => return None,
            (_, true) => {
                "catalog: it cannot prove its disk current, and only the bucket can tell; it starts \
                 once that answers. To go on without it, run `weir vouch`, but only if this disk was \
                 neither replaced nor rolled back"
            }
            (_, false) => "catalog: it cannot prove its disk current until the bucket answers",
        };
        is_alone.then(|| trouble.into())
    }

    /// Whether no voter of the catalog has a disk that is as new as the archive. A sole voter's old disk
    /// speaks only for itself if the catalog has had other voters since, so it listens for those first.
    pub(super) fn are_all_voters_old(&self, now: Moment) -> bool {
        let has_grown = self.peer_table.brokers.values().any(|peer| {
            let copy = peer.holdings.get(&LogId::Catalog);
            peer.catalog_version > self.copy.catalog.version()
                && copy.is_some_and(|it| it.remains.voters.iter().any(|&id| id != self.config.me))
        });
        let has_listened = now - self.started_at >= LISTENS_FOR_STRANGERS;
        self.copy.is_old_copy()
            && (self.copy.elected_in().is_some() || (has_listened && !has_grown))
    }

    /// A broker that is drained while it is away gets no entry that says so.
    pub(super) fn notice_being_left_behind(&mut self, now: Moment) {
        let (me, report) = (self.config.me, self.peer_table.logs.get(&LogId::Catalog));
        let is_left_out = self.copy.catalog.brokers().contains_key(&me)
            && report.is_some_and(|it| !it.members.contains(&me));
        let has_long_lagged = self.copy.contact.has_long_lagged(now);
        self.weigh(now, Evidence::Membership { is_left_out, has_long_lagged });
    }

    /// A leader that serves clients has had its own wait for the bucket.
    pub(super) fn awaits_the_archive(&self, now: Moment) -> bool {
        let leader = self.peer_table.leader(LogId::Catalog);
        let is_led = leader.is_some_and(|it| self.peer_table.is_ready(it.broker));
        self.copy.is_behind_the_archive() || (self.copy.witness.is_awaited(now) && !is_led)
    }

    /// Also once every replica has rejoined: a log with one voter has no peer to shut a copy out.
    pub(super) fn claim_clean_stop(&mut self, now: Moment) {
        let Some(claim) = &mut self.clean_stop else { return };
        // A copy of the bucket has the proof too, and would grant a second claim.
        if self.bucket_check.is_shared(&self.peer_table)
            && let Some(proofs) = Proofs::of(&self.copy.catalog, self.config.me)
        {
            // A broker that is stopping leaves the proof to its next start.
            if self.stopping < Stopping::Soon {
                claim.try_if_due(now, proofs, &mut self.out);
            }
        } else if self.bucket_check.trouble().is_some() {
            claim.failure = Some("no other broker is known to have the same bucket".into());
            let stop = claim.stop;
            return self.expect_claim_until(stop, now);
        }
        let is_nearly_due = claim.expected_until < now + CLAIM_EXPECTED_WITHIN / 2;
        if is_nearly_due
            && now - self.started_at < CLAIM_AWAITED_FOR
            && claim.failure.is_none()
            && self.bucket_check.is_in_reach(now)
        {
            let stop = claim.stop;
            self.expect_claim_until(stop, now + CLAIM_EXPECTED_WITHIN);
        }
    }

    pub(super) fn clean_stop_claimed(&mut self, now: Moment, claimed: Result<bool, BucketError>) {
        let mut claim = self.clean_stop.take().expect("one claim is under way at a time");
        let stop = claim.stop;
        match claimed {
            Ok(true) => {
                if self.copy.replica.awaits_claim_of(stop) {
                    self.copy.witness.stop_waiting();
                    self.copy.may_only_lag = true;
                }
                self.copy.replica.claimed(stop);
                self.tell_shards(|| ShardEvent::Claimed(stop));
            }
            Ok(false) => tracing::warn!(
                "the proof of this disk's clean stop is spent, or is in another bucket; it rejoins"
            ),
            Err(why) => {
                claim.failed(now, why);
                self.clean_stop = Some(claim);
            }
        }
        self.expect_claim_until(stop, now);
        self.announce_at = now;
    }

    pub(super) fn expect_claim_until(&mut self, stop: CleanStop, due: Moment) {
        if let Some(claim) = &mut self.clean_stop {
            claim.expected_until = due;
        }
        self.copy.replica.expect_claim_until(due);
        self.tell_shards(|| ShardEvent::ExpectClaim(stop, due));
    }

    pub(super) fn awaits_clean_stop(&self) -> bool {
        let Some(claim) = &self.clean_stop else { return false };
        self.copy.replica.awaits_claim_of(claim.stop)
            || self.shard_replicas().any(|it| it.awaits_clean_stop)
    }

    pub(super) fn identity_troubles(&self, now: Moment) -> impl Iterator<Item = String> {
        let superseded = self.disk.has(Doubt::Superseded).then(|| {
            let what = "another disk or process has rejoined under this broker's id";
            format!("superseded: {what}, so this one serves no client until it has rejoined")
        });
        let claim = self.clean_stop.as_ref().filter(|_| self.awaits_clean_stop());
        let lacks_rules = self.copy.contact.has_long_lagged(now)
            && self.copy.contact.access_rules(&self.copy.catalog) != AccessRules::Current;
        let behind = match self.disk.has(Doubt::LeftBehind) {
            true => Some("behind: the catalog goes on without it, so it serves no client; it was probably retired"),
            false => lacks_rules.then_some("behind: other brokers have newer users or ACLs, so nobody can log in here until it has them"),
        };
        superseded
            .into_iter()
            .chain(behind.map(String::from))
            .chain(claim.and_then(|claim| claim.trouble()))
    }
}
