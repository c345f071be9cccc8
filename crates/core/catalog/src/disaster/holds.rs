//! What waits for the operator after a disaster, since no broker can tell whether it is safe.
//!
//! | after | what waits | why |
//! |---|---|---|
//! | a restore, or a shard's revival | transactional offset commits, and trims to an offset | An application that ran through it is past output that is lost, and sends what a new one would. |
//! | the catalog's revival | expiry, compaction and purges | It may have lost a change that lengthened a retention. |
//!
//! Invariant: a hold begins in the same step as its disaster, so whoever knows of the one knows of the other.

use weir_types::CatalogVersion;

use crate::backlog::Reveals;
use crate::command::Accepted;
use crate::holds::Holds;
use crate::{Catalog, Outcome};

impl Catalog {
    /// The disaster since which transactional offset commits and trims to an offset are refused.
    pub fn transactions_held_since(&self) -> Option<CatalogVersion> {
        let is_over =
            self.holds.transactions_resumed_at.is_some_and(|at| at <= self.archive.through);
        self.holds.transactions_since.filter(|_| !is_over)
    }

    /// Whether retention, compaction and the undelete window remove nothing.
    pub fn holds_expiry(&self) -> bool {
        self.holds.expiry
    }

    pub(crate) fn hold_transactions(&mut self) {
        if self.cluster_version.holds_after_disasters() {
            self.holds.transactions_since = Some(self.version);
            self.holds.transactions_resumed_at = None;
        }
    }

    pub(crate) fn hold_expiry(&mut self) {
        self.holds.expiry = self.cluster_version.holds_after_disasters();
    }

    /// The operator's word is about one disaster, so a late command ends no later hold.
    pub(crate) fn resume_transactions(
        &mut self,
        held_since: CatalogVersion,
        version: CatalogVersion,
    ) -> Accepted {
        let Holds { transactions_since, transactions_resumed_at, .. } = &mut self.holds;
        if *transactions_since != Some(held_since) || transactions_resumed_at.is_some() {
            return Accepted::Unchanged;
        }
        *transactions_resumed_at = Some(version);
        Accepted::Changed(Outcome::Done, Reveals::Nothing)
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use weir_types::{BootId, ClusterId, ClusterVersion, ShardId, TopicId};

    use super::*;
    use crate::{Command, Era, Founding};

    const SHARD: ShardId = ShardId(0);
    const ORDERS: TopicId = TopicId(u32::MAX);

    fn founded(version: ClusterVersion) -> Catalog {
        Catalog::found(Founding {
            cluster: ClusterId(1),
            brokers: 1,
            shards: 2,
            replicas: 1,
            version,
        })
    }

    fn archive(catalog: &mut Catalog) {
        let (segment, through) = (catalog.archive.next_segment, catalog.version);
        catalog.apply(Command::Archived { segment, through }).unwrap();
    }

    fn list(catalog: &mut Catalog, shard: ShardId, topics: &[TopicId]) {
        let completes = catalog.transactional_inputs_incomplete_since(shard);
        let topics = topics.iter().copied().collect();
        catalog.apply(Command::ListTransactionalInputs { shard, topics, completes }).unwrap();
    }

    fn restore(catalog: &mut Catalog) -> Option<CatalogVersion> {
        archive(catalog);
        catalog.begin_generation(1, BootId(1));
        catalog.transactions_held_since()
    }

    #[test]
    fn a_listing_admits_commits_before_it_is_archived_so_every_restore_holds_transactions() {
        let catalog = &mut founded(ClusterVersion::NEWEST);
        assert!(restore(&mut catalog.clone()).is_some());
        let admits = |it: &Catalog, shard| it.lists_transactional_input(ORDERS, shard);
        assert!(!admits(catalog, SHARD));
        archive(catalog);
        let mut revived = catalog.clone();
        list(catalog, SHARD, &[ORDERS]);
        assert!(admits(catalog, SHARD) && !admits(catalog, ShardId(1)));

        revived.begin_incarnation(&BTreeSet::new());
        assert!(revived.may_be_transactional_input(ORDERS, SHARD), "it has lost the first listing");

        let copy = &mut founded(ClusterVersion::NEWEST);
        copy.begin_era(Era(1), 1, BootId(1));
        assert!(copy.transactions_held_since().is_some());
    }

    #[test]
    fn only_the_archived_word_about_the_latest_disaster_ends_the_hold() {
        let catalog = &mut founded(ClusterVersion::NEWEST);
        list(catalog, SHARD, &[ORDERS]);
        let [earlier, latest] = [(); 2].map(|()| restore(catalog).unwrap());
        for command in [Command::Resume, Command::ResumeTransactions { held_since: earlier }] {
            catalog.apply(command).unwrap();
        }
        archive(catalog);
        catalog.begin_incarnation(&BTreeSet::new());
        catalog.apply(Command::ResumeTransactions { held_since: latest }).unwrap();
        assert_eq!(catalog.transactions_held_since(), Some(latest));
        archive(catalog);
        assert_eq!(catalog.transactions_held_since(), None);
    }

    #[test]
    fn after_the_upgrade_and_the_catalogs_revival_a_trim_asks_each_shard_until_it_has_listed_its_inputs()
     {
        let catalog = &mut founded(ClusterVersion::SIXTH);
        catalog.apply(Command::Upgrade { to: ClusterVersion::SEVENTH }).unwrap();
        let asked =
            |it: &Catalog| [0, 1].map(|id| it.may_be_transactional_input(ORDERS, ShardId(id)));
        for _ in 0..2 {
            assert!(restore(&mut catalog.clone()).is_some());
            list(catalog, SHARD, &[ORDERS]);
            assert_eq!(asked(catalog), [true, true]);
            list(catalog, ShardId(1), &[]);
            assert_eq!(asked(catalog), [true, false]);
            archive(catalog);
            catalog.begin_incarnation(&BTreeSet::new());
        }
    }

    fn revive(catalog: &mut Catalog) {
        let broker = weir_types::BrokerId(0);
        let info = crate::BrokerInfo { knows: ClusterVersion::NEWEST, ..Default::default() };
        catalog.apply(Command::Register { broker, info }).unwrap();
        archive(catalog);
        let (incarnation, among) = (catalog.shard_incarnation(SHARD), [broker].into());
        let salvage = Box::default();
        catalog.apply(Command::Revive { shard: SHARD, incarnation, among, salvage }).unwrap();
    }

    #[test]
    fn a_shards_revival_may_lose_the_only_note_of_a_reader_so_it_holds_and_asks_every_shard() {
        let (catalog, other) = (&mut founded(ClusterVersion::NEWEST), ShardId(1));
        revive(catalog);
        assert!(catalog.transactions_held_since().is_some());
        assert!(catalog.may_be_transactional_input(ORDERS, other));
        let since = catalog.transactional_inputs_incomplete_since(other);
        assert_eq!(
            since,
            Some(catalog.assignment_version(other)),
            "it could never complete its list"
        );
        list(catalog, other, &[]);
        assert!(!catalog.may_be_transactional_input(ORDERS, other));
    }

    #[test]
    fn a_restore_at_version_6_holds_transactions_if_the_upgrade_comes_before_it_is_resumed() {
        for is_resumed in [false, true] {
            let catalog = &mut founded(ClusterVersion::SIXTH);
            assert_eq!(restore(catalog), None);
            if is_resumed {
                catalog.apply(Command::Resume).unwrap();
            }
            catalog.apply(Command::Upgrade { to: ClusterVersion::SEVENTH }).unwrap();
            assert_eq!(catalog.transactions_held_since().is_none(), is_resumed);
        }
    }

    #[test]
    fn a_revival_at_version_6_holds_transactions_if_the_upgrade_comes_before_it_is_archived() {
        for is_archived in [false, true] {
            let catalog = &mut founded(ClusterVersion::SIXTH);
            revive(catalog);
            if is_archived {
                archive(catalog);
            }
            catalog.apply(Command::Upgrade { to: ClusterVersion::SEVENTH }).unwrap();
            assert_eq!(catalog.transactions_held_since().is_none(), is_archived);
        }
    }

    #[test]
    fn a_catalog_that_is_revived_at_version_7_holds_expiry_until_it_is_resumed() {
        for (version, holds) in [(ClusterVersion::SIXTH, false), (ClusterVersion::SEVENTH, true)] {
            let catalog = &mut founded(version);
            catalog.begin_incarnation(&BTreeSet::new());
            assert_eq!(catalog.holds_expiry(), holds);
            catalog.apply(Command::Resume).unwrap();
            assert!(!catalog.holds_expiry());
        }
    }
}
