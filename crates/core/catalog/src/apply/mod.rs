//! Applies a committed command, and keeps it until it is archived.
//!
//! Invariant: a command either changes nothing or joins the backlog, so replaying the archive
//! rebuilds the catalog. The three that speak of the archive itself are the exceptions.

pub mod access;
pub mod brokers;
pub mod clock_steps;
pub mod compaction;
pub mod group_splits;
pub mod groups;
pub mod history;
pub mod links;
pub mod moves;
pub mod quotas;
pub mod requested;
pub mod shards;
pub mod topics;
pub mod undelete;
pub mod upgrade;

use std::sync::Arc;

use weir_access::AccessChange;
use weir_group::NotNow;
use weir_types::{CatalogVersion, Offset, ShardId, format};

use crate::backlog::{Applied, ORDINARY_BYTES, PRODUCERS, Reveals, Share, Urgency, charge};
use crate::catalog::Writes;
use crate::command::{Accepted, PRODUCER_ID_BLOCK};
use crate::limits::MAX_UNANSWERED;
use crate::{ArchiveSegmentNumber, Catalog, Command, Move, Outcome, Rejection, TopicOutline};

/// Whether it joins the backlog, and so is replayed.
fn is_kept(command: &Command) -> bool {
    !matches!(command, Command::Archived { .. } | Command::Fence { .. } | Command::Supersede { .. })
}

impl Catalog {
    pub fn apply(&mut self, command: Command) -> Result<Outcome, Rejection> {
        // A fenced cluster's brokers may still restart, to be read from.
        if let Some(by) = self.fenced_by()
            && !matches!(command, Command::Register { .. })
        {
            return Err(Rejection::Fenced { by });
        }
        if self.is_superseded {
            return Err(Rejection::Superseded);
        }
        let encoded = format::encode(&command);
        let is_kept = is_kept(&command);
        let user = command.limited_user().map(str::to_owned);
        if is_kept
            && !self.backlog.has_room(
                self.cluster_version,
                &encoded,
                self.urgency(&command),
                user.as_deref(),
            )
        {
            return Err(Rejection::BacklogFull);
        }
        let is_for_producers = matches!(command.urgency(), Urgency::StartsProducers);
        let user = if is_for_producers { Some(PRODUCERS.to_owned()) } else { user };
        let topic = command.outlined_topic().map(str::to_owned);
        let version = self.version.next();
        let replaces_rows = self.replaces_rows(&command);
        let Accepted::Changed(outcome, reveals) = self.execute(command, version)? else {
            return Ok(Outcome::Done);
        };
        let reveals = if replaces_rows { Reveals::Rows } else { reveals };
        self.version = version;
        if is_kept {
            let share = user.map(|user| {
                let outlined = match (topic, &reveals) {
                    (Some(name), _) => self.topic(&name),
                    (None, Reveals::Deletion { id, .. }) => self.stored_topic(*id),
                    (None, _) => None,
                };
                let outline = outlined.map(TopicOutline::of);
                let logged = outline.map_or(0, |outline| format::encode(&outline).len());
                Share { user, bytes: charge(&encoded) + logged }
            });
            let applied = Applied { version, command: encoded };
            Arc::make_mut(&mut self.backlog).push(applied, reveals, share);
        }
        Ok(outcome)
    }

    /// Whether a user's change must wait, in a log that can hold only `room` bytes of those that wait
    /// for the archive. The rules are those of `apply`, which cannot know how large the logs are.
    pub fn outgrows(&self, room: usize, command: &Command) -> bool {
        let Some(user) = command.limited_user() else { return false };
        room < ORDINARY_BYTES
            && matches!(self.urgency(command), Urgency::Ordinary)
            && !matches!(command.bare(), Command::FreeNames { .. })
            && !self.backlog.has_room_within(room, 0, Some(user))
    }

    fn revokes(&self, command: &Command) -> bool {
        match command.bare() {
            // A new password shuts out whoever has stolen the old one.
            Command::Access(AccessChange::Passwords { user, .. }) => {
                self.access.user(user).is_some()
            }
            Command::Access(change) => change.revoked_user().is_some(),
            _ => false,
        }
    }

    /// Whether records or rights would come back, if a disaster undid the command. Any change of a topic's
    /// settings counts, since a copy that lags cannot tell whether it shortens a retention.
    pub fn takes_away(&self, command: &Command) -> bool {
        use Command::{DeleteTopic, DeleteTopicById, DeleteTopicOnce, PurgeTopic, RaiseStart};
        self.revokes(command)
            // Its user may be gone already, by an earlier try.
            || matches!(command.bare(), Command::Access(it) if it.revoked_user().is_some())
            || matches!(
                command.bare(),
                DeleteTopic { .. }
                    | DeleteTopicById(_)
                    | DeleteTopicOnce { .. }
                    | PurgeTopic(_)
                    | RaiseStart(_)
                    | Command::AlterTopic { validate_only: false, .. }
                    | Command::AlterGroup { .. }
            )
    }

    /// Whether it carries a root of the index, and takes the room that is kept for rows.
    fn replaces_rows(&self, command: &Command) -> bool {
        matches!(command, Command::Fold(_) | Command::Erase(_))
            && self.cluster_version.has_wide_folds()
    }

    fn urgency(&self, command: &Command) -> Urgency {
        match command.limited_user() {
            _ if self.replaces_rows(command) => Urgency::Seals,
            _ if !self.revokes(command) => command.urgency(),
            Some(_) => Urgency::Revokes,
            None => Urgency::RevokesAsSuperUser,
        }
    }

    /// `version` is the one that the catalog will have if the command changes it.
    pub(crate) fn execute(
        &mut self,
        command: Command,
        version: CatalogVersion,
    ) -> Result<Accepted, Rejection> {
        let is_kept = is_kept(&command);
        let accepted = self.execute_avoiding(command, &[], false, version)?;
        if is_kept && matches!(accepted, Accepted::Changed(..)) {
            self.begin_queued_moves(version);
        }
        Ok(accepted)
    }

    pub(crate) fn execute_avoiding(
        &mut self,
        command: Command,
        avoid: &[ShardId],
        reuses_offsets: bool,
        version: CatalogVersion,
    ) -> Result<Accepted, Rejection> {
        self.check_size_after(&command)?;
        match command {
            Command::Register { broker, info } => self.register(broker, info, version),
            Command::ClaimSeed { shard, incarnation, broker, seeded_by } => {
                self.claim_seed(shard, incarnation, broker, seeded_by)
            }
            Command::Place { shard, replicas } => self.place(shard, replicas),
            Command::CreateTopic { name, partitions, settings, validate_only } => {
                self.check_room_for_ids()?;
                let floor =
                    if reuses_offsets { Offset(0) } else { self.topics.used_names.floor(&name) };
                self.check_room_for_offsets(floor)?;
                self.create_topic(
                    (&name, floor),
                    partitions,
                    &settings,
                    validate_only,
                    avoid,
                    version,
                )
            }
            Command::DeleteTopic { name } => {
                Ok(self.delete_topic(self.topics.existing(&name)?.id, version))
            }
            Command::DeleteTopicById(id) => Ok(self.delete_topic(id, version)),
            Command::DeleteTopicOnce { name, deletion } => {
                let id = self.topics.existing(&name)?.id;
                match self.unanswered.admit(deletion, MAX_UNANSWERED) {
                    Ok(()) => Ok(self.delete_topic(id, version)),
                    Err(NotNow::MayRepeat(_)) => Err(Rejection::MayBeRepeated(name)),
                    Err(NotNow::NoRoom) => Err(Rejection::TooManyUnanswered),
                }
            }
            Command::UndeleteTopic { deletion, name } => {
                self.undelete_topic(deletion, &name, version)
            }
            Command::PurgeTopic(deletion) => self.purge_topic(deletion, version),
            Command::NoteClockStepBack(step) => Ok(self.note_clock_step_back(step)),
            Command::DateDeletions { through, at } => Ok(self.date_deletions(through, at)),
            Command::DeletionsAnswered(deletions) => match self.unanswered.answered(&deletions) {
                true => Ok(Accepted::DONE),
                false => Ok(Accepted::Unchanged),
            },
            Command::GrowsIn(_) => Ok(Accepted::Unchanged),
            Command::FreeNames { through } => Ok(self.free_names(through)),
            Command::NoteEnds { shard, ends } => Ok(self.note_ends(shard, &ends)),
            Command::GrowTopic { name, partitions, validate_only } => {
                self.grow_topic(&name, partitions, validate_only, avoid, version)
            }
            Command::AlterTopic { name, changes, replace, validate_only } => {
                self.alter_topic(&name, &changes, replace, validate_only)
            }
            Command::RaiseStart(starts) => self.raise_starts(starts, version),
            Command::Expire(starts) => self.expire(starts, version),
            Command::ReserveProducerIds => {
                self.check_room_for_ids().map(|()| self.reserve_producer_ids())
            }
            Command::Seal(seal) => {
                let shard = seal.range.shard;
                self.record_seal(seal).inspect(|_| self.tell_source_of_seal(shard, version))
            }
            Command::Resume => Ok(self.resume(version)),
            Command::ResumeTransactions { held_since } => {
                Ok(self.resume_transactions(held_since, version))
            }
            Command::ListTransactionalInputs { shard, topics, completes } => {
                Ok(self.list_transactional_inputs(shard, topics, completes))
            }
            Command::ChangeFirstCommits { shard, listed, forgotten } => {
                Ok(self.change_first_commits(shard, listed, forgotten, version))
            }
            Command::Revive { shard, incarnation, among, salvage } => {
                self.revive(shard, incarnation, &among, salvage, version)
            }
            Command::CloseShard { shard, incarnation, by } => {
                self.close_shard(shard, incarnation, by, version)
            }
            Command::ReopenShard { shard, closed_at } => self.reopen_shard(shard, closed_at),
            Command::RecoverTopic { id, outline, as_of } => {
                self.recover_topic(id, outline, as_of, version)
            }
            Command::Supersede { incarnation } if incarnation != self.incarnation => {
                Ok(Accepted::Unchanged)
            }
            Command::Supersede { .. } => {
                self.is_superseded = true;
                Ok(Accepted::DONE)
            }
            Command::Archived { segment, through } => self.archived(segment, through, version),
            Command::Fence { by } => {
                self.writes = Writes::Fenced { by };
                self.assignments_version = version;
                Ok(Accepted::DONE)
            }
            Command::Fold(fold) => self.record_fold(fold),
            Command::Access(change) => self.change_access(change, version),
            Command::AlterQuotas { entity, changes } => self.alter_quotas(entity, &changes),
            Command::AlterGroup { name, allows_rewind, user } => {
                self.alter_group(&name, allows_rewind, &user)
            }
            Command::Compact(compaction) => self.compact(*compaction),
            Command::Erase(step) => self.record_erasure(step),
            Command::Swept(swept) => Ok(self.record_sweep(&swept)),
            Command::SearchedForOrphans { position } => {
                self.orphan_search = position;
                Ok(Accepted::DONE)
            }
            Command::ChooseVoters(voters) => self.choose_voters(voters),
            Command::Drain(broker) => self.drain(broker),
            Command::Undrain(broker) => self.undrain(broker, version),
            Command::Upgrade { to } => self.upgrade(to, version),
            Command::Retire(broker) => self.retire(broker),
            Command::AddShards { total, among } => self.add_shards(total, &among, version),
            Command::SplitGroups { incarnation, split } => {
                self.record_group_split(incarnation, split)
            }
            Command::Move { partitions, to } => self.begin_moves(partitions, to, version),
            Command::CancelMove { partition, id } => self.cancel_move(partition, id, version),
            Command::CarryProducers { partition, id, after, chunks } => {
                self.carry_producers(partition, id, after, chunks)
            }
            Command::HandOver(hand_over) => self.hand_over(hand_over, version),
            Command::SettleMove { partition, id, arrival } => {
                self.settle_move(partition, id, arrival, version)
            }
            Command::Arrived { partition, id } => Ok(self.arrived(partition, id)),
            Command::Requested { command, by: Some(by), .. } if !self.allows(&by, &command) => {
                Err(Rejection::Outdated)
            }
            Command::Requested { seen, command, by, avoid, reuses_offsets, linked } => {
                self.check_link(&linked, &command)?;
                self.execute_requested(
                    seen,
                    by.as_deref(),
                    *command,
                    &avoid,
                    reuses_offsets,
                    version,
                )
                .inspect(|accepted| self.note_removed_acls(&linked, accepted, version))
            }
        }
    }

    fn reserve_producer_ids(&mut self) -> Accepted {
        let first = self.next_producer;
        self.next_producer = first + PRODUCER_ID_BLOCK;
        Accepted::Changed(Outcome::ProducerIds(first.0..self.next_producer.0), Reveals::Nothing)
    }

    /// Empties the backlog up to `through`, and changes the assignments that were waiting for that.
    fn archived(
        &mut self,
        segment: ArchiveSegmentNumber,
        through: CatalogVersion,
        version: CatalogVersion,
    ) -> Result<Accepted, Rejection> {
        // This is what makes a paused leader harmless. It may wake and fill a segment that has been
        // pruned since, but segments are pruned only below `next_segment`, so it is never believed.
        if segment != self.archive.next_segment {
            return Err(Rejection::WrongSegment { next: self.archive.next_segment });
        }
        self.archive.next_segment = segment.next();
        // Any command may have begun a move that was queued.
        let is_news = |it: &Move| self.archive.through < it.id.0 && it.id.0 <= through;
        if self.cluster_version.queues_chained_moves() && self.moves.values().any(is_news) {
            self.reveal_moves(version);
        }
        self.archive.through = through;
        while let Some(reveals) = Arc::make_mut(&mut self.backlog).pop_through(through) {
            match reveals {
                Reveals::Nothing | Reveals::Rows | Reveals::Topic(_) | Reveals::Deletion { .. } => {
                }
                Reveals::Writable => self.assignments_version = version,
                Reveals::Moves => self.reveal_moves(version),
                Reveals::Sealed(shard, to) => {
                    if let Some(progress) = self.progress_mut(shard) {
                        progress.sealed = to;
                        progress.assignment_version = version;
                    }
                }
            }
        }
        Ok(Accepted::DONE)
    }
}
