//! The commands of clients and operators, which say on which version of the catalog they were decided.
//!
//! A command can be held up for any time: on a link, in a paused broker or in a log without a
//! majority. Its client may meanwhile give up, have it done elsewhere, and undo it.
//!
//! Invariant: such a command is applied only if nothing that it assumes has changed since that
//! version. So it never undoes a change that its broker had not seen. And it is applied only if the
//! users and ACLs of that moment allow it.

use std::sync::Arc;

use weir_access::{AccessChange, EVERY, Operation, Requester, Resource};
use weir_types::{CatalogVersion, ShardId};

use crate::command::Accepted;
use crate::recent_changes::RecentChanges;
use crate::{Catalog, Command, LINK_SOURCE, Rejection, Subject};

impl Catalog {
    /// What to propose for a client who decided on `command` when the catalog had version `seen`.
    pub fn requested(&self, command: Command, seen: CatalogVersion) -> Command {
        self.requested_by(None, command, seen)
    }

    /// Likewise, for one who may have logged in.
    pub fn requested_by(
        &self,
        by: Option<Requester>,
        command: Command,
        seen: CatalogVersion,
    ) -> Command {
        Command::Requested {
            seen,
            command: Box::new(command),
            by: by.map(Box::new),
            avoid: Vec::new(),
            reuses_offsets: false,
            linked: Vec::new(),
        }
    }

    /// Lets a requested creation or undeletion reuse the offsets of its name, as Kafka would.
    pub fn reusing_offsets(&self, mut requested: Command) -> Command {
        if let Command::Requested { reuses_offsets, .. } = &mut requested {
            *reuses_offsets = self.cluster_version.continues_offsets_of_names();
        }
        requested
    }

    /// Its broker has allowed the command, but perhaps by rules that no longer hold.
    pub fn allows(&self, by: &Requester, command: &Command) -> bool {
        let may = |operation, on| by.may(&self.access, operation, on);
        let may_create = |name| {
            may(Operation::Create, Resource::Cluster)
                || may(Operation::Create, Resource::Topic(name))
        };
        let may_delete = |id| {
            let topic = self.topics.get(id);
            topic
                .is_none_or(|it| by.may(&self.access, Operation::Delete, Resource::Topic(&it.name)))
        };
        if self.links_or_promotes(command) && !may(Operation::ClusterAction, Resource::Cluster) {
            return false;
        }
        match command {
            Command::CreateTopic { name, .. } => may_create(name),
            Command::DeleteTopic { name } | Command::DeleteTopicOnce { name, .. } => {
                may(Operation::Delete, Resource::Topic(name))
            }
            Command::DeleteTopicById(id) => may_delete(*id),
            Command::PurgeTopic(deletion) => may_delete(deletion.topic),
            Command::UndeleteTopic { deletion, name } => {
                // ACLs go by name, so another name must not open records to one who could not read them.
                let old = self.topics.get(deletion.topic).map_or(name, |it| &it.name);
                may_delete(deletion.topic)
                    && may_create(name)
                    && (old == name || may(Operation::Read, Resource::Topic(old)))
            }
            Command::GrowTopic { name, .. } => may(Operation::Alter, Resource::Topic(name)),
            Command::AlterTopic { name, .. } => may(Operation::AlterConfigs, Resource::Topic(name)),
            Command::RaiseStart(starts) => {
                let mut by_topic = starts.chunk_by(|(a, _), (b, _)| a.topic == b.topic);
                by_topic.all(|starts| may_delete(starts[0].0.topic))
            }
            Command::AlterGroup { name, .. } if name != crate::EVERY_GROUP => {
                may(Operation::AlterConfigs, Resource::Group(name))
            }
            Command::AlterGroup { .. } | Command::AlterQuotas { .. } => {
                may(Operation::AlterConfigs, Resource::Cluster)
            }
            Command::FreeNames { through: CatalogVersion(0) } => true, // The barrier.
            _ => may(Operation::Alter, Resource::Cluster),
        }
    }

    /// That takes a right of its own.
    pub fn links_or_promotes(&self, command: &Command) -> bool {
        self.cluster_version.has_links()
            && match command {
                Command::CreateTopic { settings, .. } => {
                    settings.iter().any(|it| it.0 == LINK_SOURCE)
                }
                Command::AlterTopic { changes, .. } => changes.iter().any(|it| it.0 == LINK_SOURCE),
                _ => false,
            }
    }

    /// Whether the user's ACLs are known to be what they were at that version. A removal counts as a
    /// change, since it may have been of a denial.
    pub fn has_same_rights_as_at(&self, user: &str, version: CatalogVersion) -> bool {
        let subjects = [user, EVERY].map(|it| [Subject::acls_added(it), Subject::acls_removed(it)]);
        !self.recent_access_changes.any_since(version, subjects.as_flattened())
    }

    /// The deletions of topics that have been made, and that their clients may still send again.
    pub fn unanswered(&self) -> &weir_group::Unanswered {
        &self.unanswered
    }

    pub fn remembers_changes_since(&self, seen: CatalogVersion) -> bool {
        [&self.recent_changes, &self.recent_access_changes]
            .iter()
            .all(|it| seen >= it.forgotten_through)
    }

    /// Whether records could go because of the command, if it were applied now.
    pub fn would_delete(&self, command: &Command) -> bool {
        match command {
            Command::DeleteTopic { name } | Command::DeleteTopicOnce { name, .. } => {
                self.topic(name).is_some()
            }
            Command::DeleteTopicById(_) | Command::RaiseStart(_) => true,
            Command::AlterTopic { name, changes, replace, validate_only: false } => {
                self.topic(name).is_some_and(|topic| {
                    let now = &topic.settings;
                    let base = if *replace { &now.reset() } else { now };
                    base.altered(changes, self.cluster_version).is_ok_and(|new| {
                        is_tighter(new.retention, now.retention)
                            || is_tighter(new.retention_bytes, now.retention_bytes)
                            || new.cleaning().is_some_and(|it| Some(it) != now.cleaning())
                    })
                })
            }
            _ => false,
        }
    }

    /// What the command takes to be as its client last knew it.
    pub fn assumes(&self, command: &Command) -> Vec<Subject> {
        match command.bare() {
            Command::CreateTopic { name, .. }
            | Command::DeleteTopic { name }
            | Command::DeleteTopicOnce { name, .. }
            | Command::UndeleteTopic { name, .. }
            | Command::GrowTopic { name, .. } => vec![Subject::topic(name)],
            Command::AlterTopic { name, .. } => vec![Subject::topic(name), Subject::settings(name)],
            // The client named these topics, and its broker may have looked the names up late.
            Command::RaiseStart(starts) => {
                let by_topic = starts.chunk_by(|(a, _), (b, _)| a.topic == b.topic);
                let topics = by_topic.filter_map(|starts| self.topics.get(starts[0].0.topic));
                topics.map(|topic| Subject::topic(&topic.name)).collect()
            }
            Command::Access(AccessChange::AddAcl(acl)) => vec![Subject::acls_removed(&acl.user)],
            Command::Access(AccessChange::RemoveAcls(filter)) => {
                filter.user.iter().map(|user| Subject::acls_added(user)).collect()
            }
            Command::Move { partitions, .. } => {
                let topics = partitions.iter().filter_map(|it| self.topics.get(it.topic));
                let names = topics.map(|topic| Subject::topic(&topic.name));
                names.chain(self.changes(command)).collect()
            }
            Command::Access(AccessChange::Passwords { .. })
            | Command::AlterQuotas { .. }
            | Command::AlterGroup { .. }
            | Command::Drain(_)
            | Command::Undrain(_) => self.changes(command),
            Command::Retire(broker) => vec![Subject::role(*broker)],
            // The rest name what they mean by an id, or only ever raise something.
            _ => Vec::new(),
        }
    }

    /// What the command has the last word on, even if it finds that to be so already.
    pub fn changes(&self, command: &Command) -> Vec<Subject> {
        match command.bare() {
            Command::CreateTopic { name, validate_only: false, .. }
            | Command::UndeleteTopic { name, .. }
            | Command::DeleteTopic { name }
            | Command::DeleteTopicOnce { name, .. } => vec![Subject::topic(name)],
            Command::DeleteTopicById(id) => {
                self.topics.get(*id).iter().map(|topic| Subject::topic(&topic.name)).collect()
            }
            Command::AlterTopic { name, validate_only: false, .. } => vec![Subject::settings(name)],
            Command::Access(AccessChange::Passwords { user, .. }) => vec![Subject::user(user)],
            Command::Access(AccessChange::AddAcl(acl)) => vec![Subject::acls_added(&acl.user)],
            Command::Access(AccessChange::RemoveAcls(filter)) => {
                filter.user.iter().map(|user| Subject::acls_removed(user)).collect()
            }
            Command::AlterQuotas { entity, .. } => vec![Subject::quotas(entity)],
            Command::AlterGroup { name, .. } => vec![Subject::group(name)],
            Command::Drain(broker) | Command::Undrain(broker) => vec![Subject::role(*broker)],
            Command::Move { partitions, .. } => {
                partitions.iter().copied().map(Subject::placement).collect()
            }
            Command::CancelMove { partition, .. } => vec![Subject::placement(*partition)],
            _ => Vec::new(),
        }
    }

    pub(crate) fn execute_requested(
        &mut self,
        seen: CatalogVersion,
        by: Option<&Requester>,
        command: Command,
        avoid: &[ShardId],
        reuses_offsets: bool,
        version: CatalogVersion,
    ) -> Result<Accepted, Rejection> {
        let (mut assumed, mut subjects) = (self.assumes(&command), self.changes(&command));
        // Or a user could keep its deletion outdated, by changing its password without end.
        if let Command::Access(change @ AccessChange::Passwords { user, .. }) = &command {
            let is_own = by.is_some_and(|by| by.principal.user == *user);
            if is_own {
                subjects = vec![Subject::own_password(user)];
            }
            if is_own || change.revoked_user().is_none() {
                assumed.push(Subject::own_password(user));
            }
        }
        // Or a user could keep a lockout outdated, by removing ACLs for `User:*` without end.
        if by.is_none_or(|by| by.principal.is_super) {
            if matches!(&command, Command::Access(AccessChange::AddAcl(acl)) if acl.is_lockout()) {
                assumed = vec![Subject::lockout_removed()];
            } else if subjects == [Subject::acls_removed(EVERY)] {
                subjects.push(Subject::lockout_removed());
            }
        }
        let is_access = matches!(command, Command::Access(_));
        // Only a catalog that has since been lost can have had a later version than this one.
        if seen >= version || self.recent(is_access).any_since(seen, &assumed) {
            return Err(Rejection::Outdated);
        }
        if !reuses_offsets {
            self.check_offsets_stay_unique(&command)?;
        }
        let accepted = self.execute_avoiding(command, avoid, reuses_offsets, version)?;
        if let Some(by) = by {
            self.note_deleter(&by.principal.user, version);
        }
        if subjects.is_empty() {
            return Ok(accepted);
        }
        let recent = Arc::make_mut(self.recent(is_access));
        subjects.into_iter().for_each(|subject| recent.push(version, subject));
        // Otherwise a late `Drain` would pass after an `Undrain` that found nothing to undo.
        Ok(if matches!(accepted, Accepted::Unchanged) { Accepted::DONE } else { accepted })
    }

    fn recent(&mut self, is_access: bool) -> &mut Arc<RecentChanges> {
        if is_access { &mut self.recent_access_changes } else { &mut self.recent_changes }
    }

    /// For when no change was lost. Who may bring back a deleted topic goes by those of users and ACLs.
    pub(crate) fn forget_changes_but_of_access(&mut self, version: CatalogVersion) {
        let of_access = self.recent_access_changes.clone();
        self.forget_changes(version);
        self.recent_access_changes = of_access;
    }

    /// For when changes up to `version` may have been lost, or were not noted.
    pub(crate) fn forget_changes(&mut self, version: CatalogVersion) {
        self.recent_changes = Arc::new(RecentChanges::starting_after(version));
        self.recent_access_changes = self.recent_changes.clone();
        self.revocations.0 = self.recent_changes.clone();
    }
}

/// `None` is no limit.
fn is_tighter<T: Ord>(new: Option<T>, old: Option<T>) -> bool {
    new.is_some_and(|new| old.is_none_or(|old| new < old))
}

impl Command {
    /// Changes nothing. Once it is answered, its broker's copy has all that was committed before.
    pub const BARRIER: Self = Self::FreeNames { through: CatalogVersion(0) };

    /// Without its envelope, if it has one.
    pub fn bare(&self) -> &Self {
        match self {
            Self::Requested { command, .. } => command,
            bare => bare,
        }
    }
}
