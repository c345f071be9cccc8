//! What a node does about revivals and restores, whoever began them.
//!
//! Invariant (P1): once a broker can know that a log has been given up, or is about to be, it
//! acknowledges nothing there. It learns that from its catalog, from a peer whose catalog is later, or
//! from a claim in the archive. And whatever stops a log in this way ends by itself if its revival does.

use std::time::Duration;

use weir_catalog::{Claim, Command};
use weir_log::Change;
use weir_machine::interface::message::BrokerHeartbeat;
use weir_machine::interface::shard_event::Purpose;
use weir_machine::interface::view::GivenUp;
use weir_machine::revival_plan::TRY_AGAIN_AFTER;
use weir_types::{
    CatalogVersion, Generation, Incarnation, LogId, Moment, assert_ascending, timing,
};

use super::Node;
use crate::catalog_copy::incarnations;
use crate::{BucketStanding, FlushId};

/// Longer than a heartbeat counts for, so that each broker has spoken since.
const ABANDONED_AFTER: Duration = Duration::from_secs(2);
assert_ascending!(timing::BROKER_DOWN_AFTER, ABANDONED_AFTER);

#[derive(Default)]
pub(super) struct Chores {
    propose_at: Moment,
    /// This broker's latest closure of a shard, and the write after which a restart would apply it.
    closure: Option<(CatalogVersion, FlushId)>,
    abandoned_since: Option<Moment>,
}

impl Node {
    pub(super) fn mind_revivals(&mut self, now: Moment) {
        self.copy.holds_changes = self.peer_table.is_anybody_reviving(LogId::Catalog);
        self.write_down_closures();
        self.take_up_abandoned_revival(now);
        if self.provenance.lineage.is_some() {
            self.copy.borrow_if_needed(now, &self.peer_table, &mut self.out);
        }
        self.revival.poll(now, &self.copy, &self.bucket_check, &self.peer_table, &mut self.out);
        if now >= self.revivals.propose_at {
            for command in self.reopenings().into_iter().chain(self.answer_to_a_claim()) {
                self.revivals.propose_at = now + TRY_AGAIN_AFTER;
                self.copy.proposals.propose(now, command, Purpose::Unwatched);
            }
        }
    }

    pub(super) fn given_up(&self) -> GivenUp {
        let (catalog, (heard_of, heard)) = (&self.copy.catalog, &self.peer_table.open_incarnations);
        let mut below = catalog.open_incarnations();
        for (&shard, &first) in heard.iter().filter(|_| *heard_of > catalog.version()) {
            below.entry(shard).and_modify(|own| *own = first.max(*own)).or_insert(first);
        }
        GivenUp {
            below,
            are_closures_durable: self
                .revivals
                .closure
                .is_none_or(|(_, it)| self.out.is_flushed(it)),
            are_closures_unread: self.copy.is_replaying(),
        }
    }

    /// The catalog was revived out of this broker's sight.
    pub(super) fn is_catalog_revived(&self) -> bool {
        let (catalog, (heard_of, _)) = (&self.copy.catalog, &self.peer_table.open_incarnations);
        (catalog.is_superseded() || self.bucket_check.claim(catalog) == Some(&Claim::Revived))
            && !catalog.is_revived_by(*heard_of)
    }

    /// The later generation that has the archive. An old disk may be too far behind to find its claim.
    pub(super) fn succeeded_by(&self) -> Option<Generation> {
        match self.bucket_check.claim(&self.copy.catalog) {
            Some(&Claim::Restored(by)) => Some(by),
            _ => self.copy.witness.succeeded_by().filter(|_| !self.bucket_check.is_mistaken()),
        }
    }

    pub(super) fn follow_catalog(&mut self, now: Moment, heard_of: Incarnation) {
        if heard_of > self.copy.incarnation() {
            self.copy.follow(now, &self.config, heard_of, &mut self.out);
            self.copy.replica.set_contacts(self.peers.clone());
        }
    }

    /// A log whose checkpoint is damaged may be the very one that the peer has, and needed for its
    /// majority. It is, if cluster version 3 restored that log, whose indexes then show no incarnation.
    pub(super) fn hear_of_incarnation(&mut self, now: Moment, heartbeat: &BrokerHeartbeat) {
        let (later, theirs) = (heartbeat.incarnation, &heartbeat.broker.holdings);
        if later <= self.copy.incarnation() || !self.copy.doubts_its_incarnation() {
            return self.follow_catalog(now, later);
        }
        // A peer without a log shows nothing, and has no vote that waits for this broker's answer.
        let Some(last) = theirs.get(&LogId::Catalog).and_then(|it| it.remains.last) else { return };
        let was_restored = incarnations::of_index(last.index) < later;
        // A disk that knows its lineage is turned away by any other generation.
        if was_restored && self.provenance.lineage.is_some() {
            self.copy.correct_incarnation(later);
        } else {
            self.follow_catalog(now, later);
        }
    }

    /// An earlier build still says that it leads such a catalog, which would rule out its revival.
    pub(super) fn doubt_a_superseded_leader(&self, heartbeat: &mut BrokerHeartbeat) {
        let catalog = &self.copy.catalog;
        if catalog.is_superseded() && heartbeat.incarnation == catalog.incarnation() {
            heartbeat.leading.remove(&LogId::Catalog);
        }
    }

    pub(super) fn revival_troubles(&self) -> Vec<String> {
        let (given_up, catalog) = (&self.own_state.given_up, &self.copy.catalog);
        let silent = self.shard_replicas().map(|it| it.log).filter(|&log| given_up.includes(log));
        let mut troubles = Vec::from_iter(silent.map(|log| {
            format!(
                "{log}: a revival has closed it, so this replica waits for word from the catalog"
            )
        }));
        if self.own_state.fitness.is_catalog_revived {
            let what = "the catalog was revived without this broker, which takes no records";
            troubles.push(format!("{what}; start or reconnect the brokers that are missing"));
        }
        if let Some(by) = self.succeeded_by()
            && catalog.fenced_by().is_none()
            && !self.copy.witness.shows_an_unfinished_growth()
        {
            troubles.push(weir_catalog::Rejection::Fenced { by }.to_string());
        }
        troubles
    }

    /// A `Revive` that has left outlives this process, so the silence of its replica must too.
    fn write_down_closures(&mut self) {
        let closures = self.copy.catalog.shards().values().filter_map(|info| info.closed);
        let latest = closures.filter(|it| it.by == self.config.me).map(|it| it.at).max();
        if let Some(at) = latest.filter(|&at| Some(at) > self.revivals.closure.map(|it| it.0))
            && self.copy.catalog.incarnation() == self.copy.incarnation()
            && !self.copy.borrowing.is_borrowed
            && self.copy.replica.remains().last.is_some()
        {
            self.out.write(LogId::Catalog, Change::Commit(self.copy.applied()));
            // That is only a hint, which goes with the next write. This one changes nothing.
            let flush = self.out.write(LogId::Catalog, Change::Upgrade(self.out.version));
            self.revivals.closure = Some((at, flush));
        }
    }

    /// To reopen a shard is always safe. A broker that is still reviving it closes it again.
    fn reopenings(&self) -> Vec<Command> {
        let shards = self.copy.catalog.shards().iter().filter(|_| self.copy.leading.is_some());
        let reopenings = shards.filter_map(|(&shard, info)| {
            let (closure, log) = (info.closed?, LogId::Shard(shard, info.incarnation));
            let reopen = Command::ReopenShard { shard, closed_at: closure.at };
            (!self.peer_table.is_reviving(closure.by, log)).then_some(reopen)
        });
        reopenings.collect()
    }

    /// Maintenance would find the claim only when it next has something to archive. Both commands
    /// are for good, so a broker whose bucket may be a copy gives neither.
    fn answer_to_a_claim(&self) -> Option<Command> {
        let catalog = &self.copy.catalog;
        if catalog.is_superseded()
            || catalog.fenced_by().is_some()
            || self.peer_table.leader(LogId::Catalog).is_none()
        {
            return None;
        }
        let supersede = Command::Supersede { incarnation: catalog.incarnation() };
        if self.revival.claimed().is_some_and(|own| own > self.copy.incarnation()) {
            return Some(supersede);
        }
        match self
            .bucket_check
            .claim(catalog)
            .filter(|_| self.bucket_check.is(BucketStanding::Confirmed))?
        {
            &Claim::Restored(by) => Some(Command::Fence { by }),
            Claim::Revived | Claim::Unused { .. } => Some(supersede),
        }
    }

    /// A claim has ended this catalog, and begun no other: nothing has been archived since, and every
    /// broker that could have begun one still follows this. Short of that, only the operator can say.
    fn take_up_abandoned_revival(&mut self, now: Moment) {
        let (catalog, heard) = (&self.copy.catalog, &self.peer_table);
        let is_abandoned = catalog.is_superseded()
            && self.copy.replica.leading().is_some()
            && catalog.incarnation() == self.copy.incarnation()
            && !heard.is_anybody_reviving(LogId::Catalog)
            && matches!(self.bucket_check.claim(catalog), Some(Claim::Unused { up }) if up.iter().all(|it| heard.brokers.contains_key(it)));
        let since = self.revivals.abandoned_since.unwrap_or(now);
        self.revivals.abandoned_since = is_abandoned.then_some(since);
        if is_abandoned && now - since >= ABANDONED_AFTER {
            self.revival.ask();
            self.announce_at = now;
        }
    }
}
