//! The catalog going on from one broker's copy, after a majority of its voters' disks are lost.
//!
//! The shards keep their logs, and those may hold assignments from commands that neither the
//! survivor nor the archive has. Invariant: no such assignment costs a record, or makes an offset
//! be used twice.
//!
//! | what a lost command may have done | what is done about it |
//! |---|---|
//! | raised the version, or given out ids | They skip ahead, as at a restore. |
//! | created, grown, deleted, brought back or purged a topic | Assignments carry such changes until they are archived, and each shard gives them back. |
//! | raised a log start | The shard that logged it gives that back too. |
//! | handed a partition over | The target gives that back, or was not told (`doubted_moves`). |
//! | cancelled a move | Every move that is not handed over is cancelled, or in doubt. |
//! | granted a seed | No seed that was outstanding is granted. |
//! | closed or reopened a shard | Every shard is reopened, which voids any `Revive` on its way. |
//! | lengthened a retention | Nothing expires until the operator resumes the cluster (`disaster::holds`). |
//! | listed a transaction's input | Every shard lists its own again. |
//! | recorded a seal | No shard has dropped that range, so it is recorded again. |

use std::collections::BTreeSet;
use std::sync::Arc;

use weir_types::{
    BrokerId, CatalogVersion, Incarnation, Offset, PartitionId, ShardId, TopicId,
    UNSEALED_OFFSET_LIMIT, format,
};

use crate::backlog::{Applied, MAX_UNARCHIVED_COMMANDS, Reveals};
use crate::catalog::ArchiveEnd;
use crate::command::{Accepted, PRODUCER_ID_BLOCK};
use crate::limits::MAX_NAME_LENGTH;
use crate::unarchived::Revival;
use crate::{Catalog, Command, Lifecycle, Outcome, Rejection, placement};
use crate::{Topic, TopicOutline, UnarchivedTopics};

/// Far more than the lost catalog can have gone beyond the archive, since its backlog is bounded.
pub(crate) const VERSIONS_SKIPPED: u64 = 1 << 32;

impl Catalog {
    /// How many times the catalog's log has been started anew from a survivor.
    pub fn incarnation(&self) -> Incarnation {
        self.incarnation
    }

    /// A later incarnation has claimed the archive, so this one takes no command.
    pub fn is_superseded(&self) -> bool {
        self.is_superseded
    }

    /// Whether a catalog of that version is of a later incarnation.
    pub fn is_revived_by(&self, version: CatalogVersion) -> bool {
        version >= self.archive.through + VERSIONS_SKIPPED
    }

    /// Whether the catalog has been revived since the shard's log began, and so may have lost a command
    /// about that log.
    pub fn is_revived_since_start_of(&self, shard: ShardId) -> bool {
        self.incarnation > Incarnation(0)
            && self.version >= self.progress(shard).began + VERSIONS_SKIPPED
    }

    /// Makes the changes again that clients and operators made to `old` after `archived`. This catalog
    /// must be what claims alone have made of the archive since then, so that it has no later ones.
    /// The shards give back or repeat the rest.
    pub fn carry_over(&mut self, old: &Self, archived: CatalogVersion) {
        if old.version <= archived {
            return;
        }
        for applied in old.backlog.iter().filter(|applied| applied.version > archived) {
            if let Ok(command) = format::decode::<Command>(&applied.command)
                && is_repeated(command.bare())
            {
                let _ = self.apply(command.bare().clone());
            }
        }
        // Topics go by what they are now, since a command may name one that has been replaced.
        for topic in old.stored_topics().filter(|it| !it.is_live()) {
            self.carry_over_settings(topic, old.version);
        }
        let topics = old.outlines_of(old.backlog.changed_topics());
        while self.lost_change(&topics, old.version).is_some_and(|lost| self.apply(lost).is_ok()) {}
        for topic in old.stored_topics() {
            self.carry_over_settings(topic, old.version);
            let starts = topic.partitions().filter_map(|id| Some((id, old.start(id)?)));
            let _ = self.apply(Command::RaiseStart(starts.collect()));
        }
    }

    /// Makes the changes of settings, users, ACLs and quotas again that `uncertain` would have made to
    /// `survivor`, after version `through` and after what is `archived`. The shards give back the rest.
    pub fn repeat_uncertain(
        &mut self,
        survivor: &Self,
        uncertain: Vec<Command>,
        archived: &[Applied],
        through: CatalogVersion,
    ) {
        let (mut old, mut made) = (survivor.clone(), Vec::new());
        for command in uncertain {
            let before = old.version;
            let _ = old.apply(command.clone());
            let is_setting = match command.bare() {
                Command::AlterTopic { name, .. } => {
                    self.topic(name).map(|it| it.id) == old.topic(name).map(|it| it.id)
                }
                other => other.is_client_write() && is_repeated(other),
            };
            made.extend((old.version > before).then_some((old.version, command, is_setting)));
        }
        // Otherwise another leader has replaced those entries, or the archive has them all.
        let is_among_them = |applied: &Applied| {
            let place = made.binary_search_by_key(&applied.version, |it| it.0);
            place.is_ok_and(|place| format::encode(&made[place].1) == applied.command)
        };
        if !archived.iter().filter(|it| it.version > survivor.version).all(is_among_them) {
            return;
        }
        let through = archived.last().map_or(through, |it| it.version.max(through));
        for (_, command, _) in made.iter().filter(|it| it.0 > through && it.2) {
            let _ = self.apply(command.bare().clone());
        }
    }

    /// Only a live topic can be altered. So one that is yet to be deleted again comes back first, as it once did.
    fn carry_over_settings(&mut self, topic: &Topic, as_of: CatalogVersion) {
        let (id, since) = (topic.id, topic.lifecycle.version());
        let Some(own) = self.topics.get(id).filter(|it| it.settings != topic.settings) else {
            return;
        };
        if !own.is_live() && own.lifecycle.version() < since {
            let lifecycle =
                Lifecycle::Undeleted { version: CatalogVersion(since.0 - 1), as_new_as: id };
            let outline = Some(TopicOutline { lifecycle, ..TopicOutline::of(topic) });
            let _ = self.apply(Command::RecoverTopic { id, outline, as_of: Some(as_of) });
        }
        if let Some(own) = self.topic_by_id(id) {
            let (name, mut changes) = (own.name.clone(), topic.settings.as_changes());
            if own.settings.is_linked && !topic.settings.is_linked {
                changes.push((crate::LINK_SOURCE.into(), None));
            }
            let _ = self.apply(Command::AlterTopic {
                name,
                changes,
                replace: true,
                validate_only: false,
            });
        }
    }

    /// The version of the last revival, while some shard may still have a topic to give back.
    pub fn revived_at(&self) -> Option<CatalogVersion> {
        self.revival.as_ref().map(|revival| revival.latest)
    }

    /// The next command that gives back a change which a shard has logged, and this catalog lost.
    /// They come in order of id, and undeletions last, so a name is freed before its next topic takes it.
    /// `as_of` is the version of the assignment that had them.
    pub fn lost_change(&self, logged: &UnarchivedTopics, as_of: CatalogVersion) -> Option<Command> {
        self.revival.as_ref()?;
        let lost = logged.iter().filter(|&(&id, outline)| self.lacks(id, outline));
        let (&id, outline) = lost.min_by_key(|&(&id, outline)| {
            matches!(outline, Some(TopicOutline { lifecycle: Lifecycle::Undeleted { .. }, .. }))
                && self.topic_by_id(id).is_none()
        })?;
        let outline = outline.clone();
        Some(Command::RecoverTopic { id, outline, as_of: Some(as_of) })
    }

    /// Turns a wholly archived catalog into the next incarnation's, whose claim has the next segment.
    pub(crate) fn begin_incarnation(&mut self, up: &BTreeSet<BrokerId>) {
        let (claim, version) = (self.archive.next_segment, self.archive.through + VERSIONS_SKIPPED);
        self.archive = ArchiveEnd { next_segment: claim.next(), through: version, claim };
        (self.version, self.assignments_version) = (version, version);
        self.forget_changes(version);
        (self.incarnation, self.is_superseded) = (self.incarnation.next(), false);

        Arc::make_mut(&mut self.access).skip_versions(VERSIONS_SKIPPED);

        let mut candidates = (*self.brokers).clone();
        candidates.retain(|&broker, _| up.contains(&broker));
        Arc::make_mut(&mut self.roles).voters = placement::voters(&candidates);
        Arc::make_mut(&mut self.shards).values_mut().for_each(|info| {
            info.unseeded.clear();
            info.closed = None;
        });
        self.doubt_moves(version);
        self.hold_expiry();
        if self.cluster_version.holds_after_disasters() {
            self.ask_for_transactional_inputs(version);
        }

        let first_lost = self.topics.next_id;
        let deleted = BTreeSet::new();
        let new = Revival { earliest: version, latest: version, first_lost, deleted };
        let revival = self.revival.take().map_or(new, Arc::unwrap_or_clone);
        self.revival = Some(Arc::new(Revival { latest: version, ..revival }));
        self.skip_unarchived_ids();
    }

    /// Skips the topic ids, the producer ids and the added partitions' offsets that commands
    /// which were never archived may have used.
    pub(crate) fn skip_unarchived_ids(&mut self) {
        self.next_producer =
            self.next_producer + u64::from(MAX_UNARCHIVED_COMMANDS) * PRODUCER_ID_BLOCK;
        self.skip_offsets_of_lost_namesakes();
        let skip = self.skip_for_added_partitions();
        let topics = Arc::make_mut(&mut self.topics);
        topics.next_id = topics.next_id + MAX_UNARCHIVED_COMMANDS;
        topics.note_namesakes(topics.deletions().into_iter().map(|it| it.topic).collect());
        for id in topics.ids() {
            let topic = topics.get_mut(id).expect("its id is listed");
            topic.fresh_start = topic.fresh_start + skip;
        }
    }

    /// A partition that only a lost shard knew of may be added again on a shard of a lower incarnation.
    /// Its leader epoch must not fall, so it skips one more hole for each (`PlacementEpoch::first`).
    pub(crate) fn skip_for_added_partitions(&self) -> u64 {
        let lowest = self.progress.iter().map(|it| it.incarnation).min().unwrap_or_default();
        let spread = u64::from(self.highest_incarnation().0 - lowest.0);
        (1 + spread) * UNSEALED_OFFSET_LIMIT
    }

    pub(crate) fn outlines_of(&self, topics: impl Iterator<Item = TopicId>) -> UnarchivedTopics {
        let outline = |id| (id, self.topics.get(id).map(TopicOutline::with_shifts));
        BTreeSet::from_iter(topics).into_iter().map(outline).collect()
    }

    /// Whether the partition is unknown, but a shard may yet give it back. To record its extents
    /// now would be to take them for a deleted topic's, and a sweep would remove them.
    pub(crate) fn may_be_recovered(&self, partition: PartitionId) -> bool {
        match self.topics.get(partition.topic) {
            Some(_) => self.revival.is_some() && self.stored_shard_of(partition).is_none(),
            None => self.may_be_lost(partition.topic),
        }
    }

    pub(crate) fn recover_topic(
        &mut self,
        id: TopicId,
        outline: Option<TopicOutline>,
        as_of: Option<CatalogVersion>,
        version: CatalogVersion,
    ) -> Result<Accepted, Rejection> {
        if !self.lacks(id, &outline) {
            return Ok(Accepted::Unchanged);
        }
        match outline {
            Some(mut outline) => {
                if as_of.is_some_and(|it| self.name_may_have_gone_on(id, &outline.name, it)) {
                    let other = names_for(&outline.name, id).nth(1);
                    outline.name = other.expect("there are more names than topics");
                    outline.renamed_at = Some(Arc::make_mut(&mut self.topics).take_id());
                }
                self.recover_partitions(id, outline.clone(), as_of)?;
                self.recover_lifecycle(id, outline, version);
            }
            None => self.remove_topic(id, version),
        }
        self.assignments_version = version;
        Ok(Accepted::Changed(Outcome::Done, Reveals::Topic(id)))
    }

    /// Whether another topic may have taken records under the name since a shard logged this one, at
    /// offsets that this one would use again. No used name is known before cluster version 7.
    fn name_may_have_gone_on(&self, id: TopicId, name: &str, as_of: CatalogVersion) -> bool {
        let used = self.topics.used_names.get(name).filter(|it| it.deleted_at > as_of);
        let Some(used) = used.filter(|it| it.holder != Some(id)) else { return false };
        let holder = used.holder.and_then(|it| self.topics.get(it));
        // Every log had an earlier holder's deletion, so only one that began since can have served it.
        // Of a shard that was revived more than once, only the last beginning is known.
        let may_have_served = |shard: &ShardId| {
            let log = self.progress(*shard);
            log.began > as_of
                && (log.began < used.deleted_at || log.incarnation > Incarnation(1))
                && holder.is_none_or(|it| it.shards.contains(shard))
        };
        // A holder that was created after the revival needed no such log.
        let last_lost =
            self.revival.as_ref().map(|it| it.first_lost + (MAX_UNARCHIVED_COMMANDS - 1));
        used.holder > last_lost.max(Some(id)) || self.shards.keys().any(may_have_served)
    }

    pub(crate) fn note_deletion(&mut self, id: TopicId) {
        if let Some(revival) = self.revival.as_mut().filter(|revival| id >= revival.first_lost) {
            Arc::make_mut(revival).deleted.insert(id);
        }
    }

    fn recover_lifecycle(&mut self, id: TopicId, outline: TopicOutline, version: CatalogVersion) {
        let TopicOutline { name, renamed_at, lifecycle: logged, .. } = outline;
        let name_as_logged = |it: &mut Topic| (it.name, it.renamed_at) = (name.clone(), renamed_at);
        let since = logged.version();
        let Some(topic) = self.topics.get(id).filter(|it| it.lifecycle.version() < since) else {
            return;
        };
        match logged {
            Lifecycle::Created => {}
            Lifecycle::Deleted { .. } => {
                self.mark_deleted(id, logged, version);
                let topics = Arc::make_mut(&mut self.topics);
                topics.change(id, name_as_logged);
                topics.note_namesakes(vec![id]);
                self.note_used_name(id, version);
            }
            // Its deletion was lost too. That comes first, since another topic may have taken its name.
            Lifecycle::Undeleted { .. } if topic.is_live() => {
                self.mark_deleted(id, Lifecycle::deleted(CatalogVersion(since.0 - 1)), version);
            }
            Lifecycle::Undeleted { .. } => {
                let topics = Arc::make_mut(&mut self.topics);
                topics.change(id, name_as_logged);
                topics.note_namesakes(vec![id]);
                let free = names_for(&name, id).find(|name| self.topic(name).is_none());
                self.mark_undeleted(
                    id,
                    &free.expect("there are more names than topics"),
                    since,
                    version,
                );
            }
        }
    }

    fn recover_partitions(
        &mut self,
        id: TopicId,
        outline: TopicOutline,
        as_of: Option<CatalogVersion>,
    ) -> Result<(), Rejection> {
        let TopicOutline { name, renamed_at, settings, name_floor, mut partitions, shifts, .. } =
            outline;
        // Earlier versions guessed, and took a shard that was revived before a second revival of
        // the catalog for one that had lost the partition.
        let guess = || self.revival.as_ref().map_or(self.version, |revival| revival.earliest);
        let as_of = as_of.unwrap_or_else(guess);
        let mut fresh_start = Offset(0);
        for (shard, first) in &mut partitions {
            self.shards.get(shard).ok_or(Rejection::UnknownShard(*shard))?;
            // A shard that has been revived meanwhile got no hole for this partition.
            if self.progress(*shard).began > as_of {
                *first = *first + UNSEALED_OFFSET_LIMIT;
            }
            fresh_start = fresh_start.max(*first + self.skip_for_added_partitions());
        }
        let topics = Arc::make_mut(&mut self.topics);
        if topics.get(id).is_none() {
            let free = names_for(&name, id).find(|name| topics.named(name).is_none());
            let free = free.expect("there are more names than topics");
            topics.create_as(id, &free, settings);
            let is_renamed = free != name;
            let renamed_at = is_renamed.then(|| topics.take_id()).or(renamed_at);
            let topic = topics.get_mut(id).expect("it was just created");
            (topic.renamed_at, topic.name_floor) = (renamed_at, name_floor);
        }
        let known = topics.get(id).map_or(0, |it| it.shards.len());
        topics.extend(id, &partitions, fresh_start);
        topics.raise_shifts(id, known, shifts.into_iter());
        Ok(())
    }

    fn lacks(&self, id: TopicId, logged: &Option<TopicOutline>) -> bool {
        match (self.topics.get(id), logged) {
            _ if self.revival.is_none() => false,
            (Some(topic), Some(outline)) => {
                topic.shards.len() < outline.partitions.len()
                    || topic.lifecycle.version() < outline.lifecycle.version()
            }
            (Some(_), None) => true,
            (None, _) => self.may_be_lost(id),
        }
    }

    fn may_be_lost(&self, id: TopicId) -> bool {
        self.revival.as_ref().is_some_and(|revival| {
            (revival.first_lost..self.topics.next_id).contains(&id)
                && !revival.deleted.contains(&id)
        })
    }
}

/// Whether [`Catalog::carry_over`] applies the command again as it is.
fn is_repeated(command: &Command) -> bool {
    use Command::*;
    match command {
        Access(_)
        | AlterQuotas { .. }
        | AlterGroup { .. }
        | Register { .. }
        | Drain(_)
        | Undrain(_)
        | Upgrade { .. }
        | NoteClockStepBack(_)
        | Resume
        | ResumeTransactions { .. }
        | AddShards { .. } => true,
        // Their results are carried over.
        CreateTopic { .. }
        | DeleteTopic { .. }
        | DeleteTopicById(_)
        | DeleteTopicOnce { .. }
        | UndeleteTopic { .. }
        | PurgeTopic(_)
        | GrowTopic { .. }
        | AlterTopic { .. }
        | RaiseStart(_)
        | Expire(_)
        | RecoverTopic { .. } => false,
        // A revival voids these.
        ClaimSeed { .. }
        | Revive { .. }
        | CloseShard { .. }
        | ReopenShard { .. }
        | Move { .. }
        | CancelMove { .. }
        | HandOver(_)
        | CarryProducers { .. }
        | SettleMove { .. }
        | ReserveProducerIds
        | Archived { .. }
        | Fence { .. }
        | Supersede { .. }
        | GrowsIn(_) => false,
        // Brokers propose these again if they are still due.
        Place { .. }
        | Seal(_)
        | Fold(_)
        | Swept(_)
        | Erase(_)
        | Compact(_)
        | ChooseVoters(_)
        | Retire(_)
        | Arrived { .. }
        | DateDeletions { .. }
        | DeletionsAnswered(_)
        | FreeNames { .. }
        | NoteEnds { .. }
        | SearchedForOrphans { .. }
        | ListTransactionalInputs { .. }
        | ChangeFirstCommits { .. }
        | SplitGroups { .. } => false,
        Requested { .. } => false,
    }
}

/// Its own comes first, but that may have been given to another before a shard gave the topic back.
fn names_for(name: &str, id: TopicId) -> impl Iterator<Item = String> {
    let suffixes = [String::new(), format!(".recovered-{id}")].into_iter();
    suffixes.chain((2..).map(move |number| format!(".recovered-{id}-{number}"))).map(|suffix| {
        name.chars().take(MAX_NAME_LENGTH - suffix.len()).chain(suffix.chars()).collect()
    })
}

#[cfg(test)]
mod tests {
    use weir_types::{ClusterId, ClusterVersion};

    use super::*;
    use crate::Founding;

    #[test]
    fn only_a_log_that_is_older_than_the_last_revival_may_have_lost_a_placement() {
        let (cluster, version, broker) = (ClusterId(1), ClusterVersion::NEWEST, BrokerId(0));
        let mut catalog =
            Catalog::found(Founding { cluster, brokers: 1, shards: 1, replicas: 1, version });
        catalog.apply(Command::Register { broker, info: Default::default() }).unwrap();
        let revive = |catalog: &mut Catalog| {
            catalog.archive.through = catalog.version;
            catalog.begin_incarnation(&[broker].into());
        };
        let doubts = |it: &Catalog| [0, 1].map(|id| it.is_revived_since_start_of(ShardId(id)));
        assert!(!catalog.is_revived_since_start_of(ShardId(0)));

        revive(&mut catalog);
        catalog.apply(Command::AddShards { total: 2, among: BTreeSet::new() }).unwrap();
        assert_eq!(doubts(&catalog), [true, false]);
        revive(&mut catalog);
        assert_eq!(doubts(&catalog), [true, true]);
    }

    /// A revived catalog that has lost the deletion of `old` and the creation of `new`, both as "scans".
    struct Recreation {
        catalog: Catalog,
        lost: Catalog,
        old: PartitionId,
        new: PartitionId,
    }

    fn create(catalog: &mut Catalog) -> PartitionId {
        let (name, settings) = ("scans".into(), Vec::new());
        let create = Command::CreateTopic { name, partitions: 1, settings, validate_only: false };
        catalog.apply(create).unwrap();
        PartitionId::new(catalog.topic("scans").unwrap().id, 0)
    }

    fn delete(catalog: &mut Catalog) {
        let shard = catalog.topic("scans").unwrap().shards[0];
        catalog.apply(Command::DeleteTopic { name: "scans".into() }).unwrap();
        if let Some(ends) = catalog.ends_to_report(shard, catalog.version, |_| Some(Offset(9))) {
            catalog.apply(ends).unwrap();
        }
    }

    impl Recreation {
        fn at(version: ClusterVersion) -> Self {
            let (cluster, broker) = (ClusterId(1), BrokerId(0));
            let mut lost =
                Catalog::found(Founding { cluster, brokers: 1, shards: 2, replicas: 1, version });
            lost.apply(Command::Register { broker, info: Default::default() }).unwrap();
            let old = create(&mut lost);
            let (segment, through) = (lost.archive.next_segment, lost.version);
            lost.apply(Command::Archived { segment, through }).unwrap();
            let mut catalog = lost.clone();
            catalog.begin_incarnation(&[broker].into());

            delete(&mut lost);
            lost.apply(Command::FreeNames { through: lost.version }).unwrap();
            let new = create(&mut lost);
            Self { catalog, lost, old, new }
        }

        fn old_shard(&self) -> ShardId {
            self.lost.stored_shard_of(self.new).expect("it took its namesake's place")
        }

        fn revive(&mut self, shard: ShardId) {
            let (incarnation, among) =
                (self.catalog.shard_incarnation(shard), [BrokerId(0)].into());
            let revive = Command::Revive { shard, incarnation, among, salvage: Box::default() };
            self.catalog.apply(revive).unwrap();
        }

        fn give_back(&mut self, changed: &[PartitionId]) {
            let logged = self.lost.outlines_of(changed.iter().map(|it| it.topic));
            while let Some(change) = self.catalog.lost_change(&logged, self.lost.version) {
                self.catalog.apply(change).unwrap();
            }
        }

        /// Gives both changes back, and returns whether the new topic has its own name or the other.
        fn keeps_the_name(&mut self) -> bool {
            self.give_back(&[self.old, self.new]);
            let name = &self.catalog.topic_by_id(self.new.topic).unwrap().name;
            assert!(name == "scans" || *name == format!("scans.recovered-{}", self.new.topic));
            name == "scans"
        }
    }

    #[test]
    fn a_topic_that_a_shard_gives_back_late_begins_above_its_namesakes_new_offsets() {
        let mut it = Recreation::at(ClusterVersion::NEWEST);
        // Only the other shard has logged the changes, and it is down.
        it.revive(it.old_shard());
        let shown = it.catalog.sealed_end_past_holes(it.old) + 100;
        let has_the_name = it.keeps_the_name();
        let next = it.catalog.sealed_end_past_holes(it.new);
        assert!(!has_the_name || next >= shown, "the name reuses offsets: {next} follows {shown}");
        assert!(it.catalog.floor_of_name("scans") >= shown);
    }

    #[test]
    fn a_recreated_topic_keeps_its_name_if_the_old_one_cannot_have_taken_a_record() {
        let mut both_first = Recreation::at(ClusterVersion::NEWEST);
        assert!(both_first.keeps_the_name());
        both_first.revive(both_first.old_shard());
        assert!(both_first.keeps_the_name());

        let mut deletion_first = Recreation::at(ClusterVersion::NEWEST);
        deletion_first.give_back(&[deletion_first.old]);
        deletion_first.revive(deletion_first.old_shard());
        assert!(deletion_first.keeps_the_name());

        let mut elsewhere = Recreation::at(ClusterVersion::NEWEST);
        elsewhere.revive(ShardId(1 - elsewhere.old_shard().0));
        assert!(elsewhere.keeps_the_name());
    }

    #[test]
    fn a_late_topic_gets_another_name_if_a_namesake_has_come_and_gone_since_the_revival() {
        let Recreation { mut lost, .. } = Recreation::at(ClusterVersion::NEWEST);
        let (segment, through) = (lost.archive.next_segment, lost.version);
        lost.apply(Command::Archived { segment, through }).unwrap();
        let mut catalog = lost.clone();
        catalog.begin_incarnation(&[BrokerId(0)].into());
        let (name, settings) = (String::from("parcels"), Vec::new());
        let create = Command::CreateTopic {
            name: name.clone(),
            partitions: 1,
            settings,
            validate_only: false,
        };
        lost.apply(create.clone()).unwrap();
        let id = lost.topic(&name).unwrap().id;

        catalog.apply(create).unwrap();
        catalog.apply(Command::DeleteTopic { name }).unwrap();
        let logged = lost.outlines_of([id].into_iter());
        catalog.apply(catalog.lost_change(&logged, lost.version).unwrap()).unwrap();
        assert_eq!(catalog.topic_by_id(id).unwrap().name, format!("parcels.recovered-{id}"));
    }

    #[test]
    fn a_second_revival_of_the_shard_does_not_hide_that_it_served_the_old_topic() {
        let mut it = Recreation::at(ClusterVersion::NEWEST);
        it.revive(it.old_shard());
        it.give_back(&[it.old]);
        it.revive(it.old_shard());
        assert!(!it.keeps_the_name());
    }

    #[test]
    fn a_topic_that_is_given_back_late_keeps_its_name_at_version_6() {
        let mut it = Recreation::at(ClusterVersion::SIXTH);
        it.revive(it.old_shard());
        assert!(it.keeps_the_name());
    }

    #[test]
    fn a_late_topic_gets_another_name_also_after_a_purge_or_an_undeletion() {
        for is_purged in [false, true] {
            let mut it = Recreation::at(ClusterVersion::NEWEST);
            it.revive(it.old_shard());
            if !is_purged {
                delete(&mut it.lost);
                it.lost.apply(Command::FreeNames { through: it.lost.version }).unwrap();
            }
            let (deletion, _) = it.lost.deleted_topics().next_back().unwrap();
            let command = match is_purged {
                true => Command::PurgeTopic(deletion),
                false => Command::UndeleteTopic { deletion, name: "scans".into() },
            };
            it.lost.apply(command).unwrap();
            assert!(!it.keeps_the_name(), "purged: {is_purged}");
        }
    }
}
