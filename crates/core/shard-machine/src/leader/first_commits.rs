//! Has the catalog list a group's first transactional commit in a partition, until a seal holds it.
//!
//! | a listing is | if | and then |
//! |---|---|---|
//! | open | this leader made it, and may still need it | It lets commits through, once it is archived or overdue. |
//! | lost | a log that is given up made it | Its group gets a start wherever it has no offset. |
//! | closed | it is neither, or has those starts | It is forgotten after the next seal. |
//!
//! Invariant: no commit rests on a listing that is not open, and none opens again. So a late command to
//! forget one does no harm.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use weir_catalog::{Catalog, Command, FirstCommit, FirstCommitId};
use weir_group::{Commit, KnownTopics, Shares};
use weir_machine::interface::shard_event::Purpose;
use weir_shard::Shard;
use weir_types::{Incarnation, LogIndex, Moment, PartitionId, ShardId, Term, Ticket};

use crate::turn::Turn;

/// What one shard's listings may weigh. A user's share of that holds about 49,000 partitions.
const MOST_WEIGHT: usize = 512 << 10;
const LOOK_EVERY: Duration = Duration::from_millis(200);
const CLOSE_IF_UNUSED_FOR: Duration = Duration::from_secs(30);
/// Well within Kafka Streams' transaction timeout. A timeout makes it reset every partition in which its
/// group has no offset, so a longer wait would skip input without any disaster.
pub(super) const LONGEST_WAIT: Duration = Duration::from_secs(4);

pub(super) struct FirstCommits {
    shard: ShardId,
    incarnation: Incarnation,
    next_id: FirstCommitId,
    /// By group.
    open: BTreeMap<String, Vec<Open>>,
    /// Of the open listings, and of the others that the catalog had at the last look.
    weights: Shares,
    /// The users whose last listing found no room, and when their commits go through without one.
    without_room: BTreeMap<String, Moment>,
    /// The commits that were let through, and may not be in the ledger yet, with their groups, and whether
    /// the catalog listed them.
    unanswered: BTreeMap<Ticket, (String, bool)>,
    /// The lost listings that have their starts. Offsets that are deleted after that stay deleted.
    started: BTreeSet<FirstCommitId>,
    /// Closed listings, and how far the log must be sealed before they are forgotten.
    closed: Option<(Vec<FirstCommitId>, LogIndex)>,
    unproposed: Vec<FirstCommit>,
    look_at: Moment,
    /// A commit has found no room, which only a seal gives back. Or it has no listing, and so no trace but a seal.
    pub wants_a_seal: bool,
}

struct Open {
    listing: FirstCommit,
    used_at: Moment,
    overdue_at: Moment,
}

impl FirstCommits {
    pub fn new(turn: &Turn, (shard, incarnation): (ShardId, Incarnation), term: Term) -> Self {
        let (open, without_room, unanswered, started, unproposed) = Default::default();
        Self {
            shard,
            incarnation,
            next_id: FirstCommitId(term, 0),
            open,
            weights: weigh(turn.catalog.first_commits(shard)),
            without_room,
            unanswered,
            started,
            closed: None,
            unproposed,
            look_at: turn.now,
            wants_a_seal: false,
        }
    }

    /// If not, the client must repeat its commit. Call [`Self::answered`] in either case.
    pub fn admits(
        &mut self,
        turn: &Turn,
        shard: &Shard,
        (ticket, commit): (Ticket, &Commit),
    ) -> bool {
        let (Commit { group, user, offsets, .. }, catalog) = (commit, turn.catalog);
        let partitions = offsets.iter().map(|(id, _)| *id);
        let mut unlisted = BTreeSet::from_iter(
            partitions.filter(|&id| shard.may_lose_place(group, id) && exists(catalog, id)),
        );
        if unlisted.is_empty() || !catalog.cluster_version().holds_after_disasters() {
            return true;
        }
        let (mut has_waited, mut is_listed) = (true, true);
        for open in self.open.get_mut(group).into_iter().flatten() {
            if unlisted.extract_if(.., |it| open.listing.partitions.contains(it)).count() > 0 {
                open.used_at = turn.now;
                let is_archived = catalog.is_first_commit_archived(self.shard, open.listing.id);
                has_waited &= turn.now >= open.overdue_at || is_archived == Some(true);
                is_listed &= is_archived.is_some();
            }
        }
        if !unlisted.is_empty() {
            let (id, group, user) = (self.next_id, group.clone(), user.clone());
            let listing = FirstCommit { id, group, user, partitions: unlisted };
            has_waited &= turn.now >= self.open_if_it_fits(turn.now, listing);
            is_listed = false;
        }
        if has_waited {
            self.unanswered.insert(ticket, (group.clone(), is_listed));
        }
        has_waited
    }

    pub fn answered(&mut self, ticket: Ticket) {
        self.wants_a_seal |=
            self.unanswered.remove(&ticket).is_some_and(|(_, is_listed)| !is_listed);
    }

    /// Call as its offsets are deleted, so that no later commit rests on a listing from before that.
    pub fn close(&mut self, group: &str) {
        self.open.remove(group);
    }

    /// Whether the group must not be asked for its offsets yet.
    pub fn owes_starts(&self, catalog: &Catalog, shard: &Shard, group: &str) -> bool {
        let mut own = self.lost(catalog).filter(|it| it.group == group);
        own.any(|it| self.lacking(it, catalog, shard).is_some())
    }

    /// Returns the partitions in which groups are to be given starts.
    pub fn poll(&mut self, turn: &mut Turn, shard: &Shard) -> Vec<FirstCommit> {
        let (mut starts, mut forgotten) = (Vec::new(), Vec::new());
        if turn.now >= self.look_at {
            self.look_at = turn.now + LOOK_EVERY;
            self.look_at_the_open(turn, shard);
            for listing in Vec::from_iter(self.lost(turn.catalog)) {
                match self.lacking(listing, turn.catalog, shard) {
                    Some(lacking) => starts.push(lacking),
                    None => _ = self.started.insert(listing.id),
                }
            }
            forgotten = self.look_at_the_closed(turn.catalog, shard);
        }
        let listed = std::mem::take(&mut self.unproposed);
        if !listed.is_empty() || !forgotten.is_empty() {
            let change = Command::ChangeFirstCommits { shard: self.shard, listed, forgotten };
            turn.out.propose(change, Purpose::Unwatched);
        }
        starts
    }

    /// Returns when its commit is overdue, whether it fits or not.
    fn open_if_it_fits(&mut self, now: Moment, listing: FirstCommit) -> Moment {
        let (user, overdue_at) = (Arc::from(&*listing.user), now + LONGEST_WAIT);
        let share = self.weights.sparing_share(&user, MOST_WEIGHT);
        if self.weights.held(&user) + listing.weight() > share {
            self.wants_a_seal = true;
            return *self.without_room.entry(listing.user).or_insert(overdue_at);
        }
        self.without_room.remove(&listing.user);
        self.next_id.1 += 1;
        self.weights.replace(&user, 0, listing.weight());
        self.unproposed.push(listing.clone());
        let open = Open { listing, used_at: now, overdue_at };
        self.open.entry(open.listing.group.clone()).or_default().push(open);
        overdue_at
    }

    /// Those that may yet need starts.
    fn lost<'a>(&self, catalog: &'a Catalog) -> impl Iterator<Item = &'a FirstCommit> {
        let all = catalog.first_commits(self.shard);
        let lost = all.take_while(|it| it.id.0 < self.incarnation.first_term());
        lost.filter(|it| !self.started.contains(&it.id))
    }

    /// The listing, with only those partitions in which its group has no offset. `None` if there are none.
    /// An offset that a client has deleted since the listing was made was not lost.
    fn lacking(
        &self,
        listing: &FirstCommit,
        catalog: &Catalog,
        shard: &Shard,
    ) -> Option<FirstCommit> {
        let (mut lacking, groups) = (listing.clone(), shard.groups());
        let listed_at = catalog.first_commit_listed_at(self.shard, listing.id)?;
        lacking.partitions.retain(|&id| {
            groups.position(&listing.group, id).is_none()
                && exists(catalog, id)
                && !groups.was_deleted_since(&listing.group, id, listed_at)
        });
        (!lacking.partitions.is_empty() && groups.split().holds(&listing.group)).then_some(lacking)
    }

    fn look_at_the_open(&mut self, turn: &Turn, shard: &Shard) {
        let in_flight = BTreeSet::from_iter(self.unanswered.values().map(|it| &it.0));
        self.open.retain(|group, all| {
            all.retain(|Open { listing, used_at, .. }| {
                in_flight.contains(group)
                    || turn.now - *used_at < CLOSE_IF_UNUSED_FOR
                        && listing.partitions.iter().any(|&id| shard.may_lose_place(group, id))
            });
            !all.is_empty()
        });
        let open = self.open.values().flatten().map(|it| &it.listing);
        let unlisted =
            open.filter(|it| turn.catalog.is_first_commit_archived(self.shard, it.id).is_none());
        self.unproposed = unlisted.cloned().collect();
    }

    /// Returns those that the catalog may forget.
    fn look_at_the_closed(&mut self, catalog: &Catalog, shard: &Shard) -> Vec<FirstCommitId> {
        let open = self.open.values().flatten().map(|it| &it.listing);
        let open = BTreeMap::from_iter(open.map(|it| (it.id, it)));
        let others = || catalog.first_commits(self.shard).filter(|it| !open.contains_key(&it.id));
        self.weights = weigh(others().chain(open.values().copied()));
        if self.closed.is_none() {
            let lost = BTreeSet::from_iter(self.lost(catalog).map(|it| it.id));
            // A deposed leader must leave its successor's alone.
            let ids =
                others().map(|it| it.id).filter(|it| *it < self.next_id && !lost.contains(it));
            let ids = Vec::from_iter(ids);
            self.closed = (!ids.is_empty()).then(|| (ids, shard.seal_of_the_present()));
        }
        let sealed = catalog.sealed_through(self.shard, self.incarnation);
        let due = self.closed.take_if(|(_, through)| sealed >= Some(*through));
        due.map_or_else(Vec::new, |(ids, _)| ids)
    }
}

fn weigh<'a>(listings: impl Iterator<Item = &'a FirstCommit>) -> Shares {
    let mut weights = Shares::default();
    listings.for_each(|it| weights.replace(&Arc::from(&*it.user), 0, it.weight()));
    weights
}

fn exists(catalog: &Catalog, partition: PartitionId) -> bool {
    !catalog.is_purged(partition.topic)
}
