//! What the audit log says of each change that a Kafka client can ask for.
//!
//! Invariant: nothing that is derived from a password is among the details.

use weir_access::{AccessChange, Acl};
use weir_catalog::{Catalog, Command, EntityName, Outcome, Rejection};
use weir_group::{GroupReply, GroupRequest};
use weir_node::Refusal;
use weir_types::PartitionId;

use super::{Change, Who};

/// `None` for a dry run, and for a broker's own bookkeeping.
pub(crate) fn of_command(who: Who, catalog: &Catalog, command: &Command) -> Option<Change> {
    let topic = |name: &str, details: String| vec![(format!("topic:{name}"), details)];
    let deleted = |deletion| {
        let found = catalog.deleted_topics().find(|(it, _)| it == deletion);
        found.map_or("", |(_, topic)| &topic.name)
    };
    let (action, parts) = match command {
        Command::CreateTopic { validate_only: true, .. }
        | Command::GrowTopic { validate_only: true, .. }
        | Command::AlterTopic { validate_only: true, .. } => return None,
        // Such as `Command::BARRIER`.
        Command::FreeNames { .. } => return None,
        Command::CreateTopic { name, partitions, settings, .. } => {
            let settings = settings.iter().map(|(name, value)| format!(" {name}={value}"));
            let details = format!("partitions={partitions}{}", String::from_iter(settings));
            ("CreateTopic", topic(name, details))
        }
        Command::GrowTopic { name, partitions, .. } => {
            ("CreatePartitions", topic(name, format!("partitions={partitions}")))
        }
        Command::AlterTopic { name, changes, replace, .. } => {
            let changes = changes.iter().map(|(name, value)| assignment(name, value.as_ref()));
            (if *replace { "ReplaceConfigs" } else { "AlterConfigs" }, topic(name, list(changes)))
        }
        Command::DeleteTopic { name } | Command::DeleteTopicOnce { name, .. } => {
            ("DeleteTopic", topic(name, String::new()))
        }
        Command::UndeleteTopic { deletion, name } => {
            ("UndeleteTopic", topic(deleted(deletion), format!("as={name}")))
        }
        Command::PurgeTopic(deletion) => ("PurgeTopic", topic(deleted(deletion), String::new())),
        Command::RaiseStart(starts) => {
            let by_topic = starts.chunk_by(|(one, _), (next, _)| one.topic == next.topic);
            let parts = by_topic.flat_map(|starts| {
                let each = starts.iter().map(|(id, start)| format!("{}={}", id.index, start.0));
                topic(topic_of(catalog, starts[0].0), list(each))
            });
            ("DeleteRecords", parts.collect())
        }
        Command::Access(change) => of_access(change)?,
        Command::AlterQuotas { entity, changes } => {
            let parts = [("user", &entity.user), ("client-id", &entity.client_id)];
            let names = parts.into_iter().filter_map(|(kind, name)| match name.as_ref()? {
                EntityName::Default => Some(format!("default-{kind}")),
                EntityName::Named(name) => Some(format!("{kind}:{name}")),
            });
            let changes = changes.iter().map(|(kind, rate)| assignment(kind.name(), *rate));
            ("AlterQuotas", vec![(list(names), list(changes))])
        }
        Command::AlterGroup { name, allows_rewind, .. } => {
            let details = assignment("allow.rewind", *allows_rewind);
            ("AlterConfigs", vec![(format!("group:{name}"), details)])
        }
        other => ("AlterCluster", vec![("cluster".into(), format!("{other:?}"))]),
    };
    Some(Change::new(who, action, parts))
}

fn of_access(change: &AccessChange) -> Option<(&'static str, Vec<(String, String)>)> {
    let (action, user, details) = match change {
        AccessChange::Passwords { user, credentials } => {
            let each = credentials.iter();
            let each =
                each.map(|(it, new)| assignment(&format!("{it:?}"), new.as_ref().map(|_| "(new)")));
            ("AlterPasswords", &**user, list(each))
        }
        AccessChange::AddAcl(acl) => return Some(("CreateAcl", vec![of_acl(acl)])),
        AccessChange::RemoveAcls(filter) => {
            ("DeleteAcls", filter.user.as_deref().unwrap_or("*"), format!("{filter:?}"))
        }
        AccessChange::Relock(_) => return None,
    };
    Some((action, vec![(format!("user:{user}"), details)]))
}

fn of_acl(acl: &Acl) -> (String, String) {
    let Acl { kind, pattern, name, user, host, operation, permission } = acl;
    let host = host.map_or("*".into(), |it| it.to_string());
    let details =
        format!("{permission:?} {operation:?} from {host} on {pattern:?} {kind:?} {name}");
    (format!("user:{user}"), details)
}

/// `None` for what consumers do in the ordinary way, such as committing.
pub(crate) fn of_group_request(
    who: Who,
    catalog: &Catalog,
    request: &GroupRequest,
) -> Option<Change> {
    let (action, details) = match request {
        GroupRequest::Delete { .. } => ("DeleteGroup", String::new()),
        GroupRequest::DeleteOffsets { partitions, .. } => {
            let each = partitions.iter().map(|(topic, id)| format!("{topic}/{}", id.index));
            ("DeleteOffsets", list(each))
        }
        GroupRequest::Commit(commit) if commit.rewinds_from.is_some() => {
            let each = commit.offsets.iter();
            let each = each
                .map(|(id, to)| format!("{}/{}={}", topic_of(catalog, *id), id.index, to.offset.0));
            ("RewindGroup", list(each))
        }
        GroupRequest::Undelete { id, .. } => ("UndeleteGroup", format!("id={}", id.0)),
        GroupRequest::Purge { id, .. } => ("PurgeGroup", format!("id={}", id.0)),
        _ => return None,
    };
    Some(Change::new(who, action, vec![(format!("group:{}", request.group()?), details)]))
}

impl Change {
    pub(crate) fn settle_command(mut self, reply: &Result<Result<Outcome, Rejection>, Refusal>) {
        match reply {
            // They say more than the filter that found them.
            Ok(Ok(Outcome::AccessChanged(removed))) if !removed.is_empty() => {
                self.parts = removed.iter().map(of_acl).collect();
                self.done();
            }
            Ok(Ok(_)) => self.done(),
            Ok(Err(rejection)) => self.refused(rejection),
            Err(refusal) => self.settle_refusal(*refusal),
        }
    }

    pub(crate) fn settle_group_request(mut self, reply: &Result<GroupReply, Refusal>) {
        match reply {
            Ok(GroupReply::Refused(why)) => self.refused(why),
            Ok(GroupReply::Each(all)) if let Some(Err(why)) = all.iter().find(|it| it.is_err()) => {
                match all.iter().any(Result::is_ok) {
                    true => self.write(&format!("done in part: {why}")),
                    false => self.refused(why),
                }
            }
            Ok(_) => self.done(),
            Err(refusal) => self.settle_refusal(*refusal),
        }
    }

    fn settle_refusal(self, refusal: Refusal) {
        if refusal != Refusal::FateUnknown {
            self.refused(format_args!("{refusal:?}"));
        }
    }
}

fn topic_of(catalog: &Catalog, partition: PartitionId) -> &str {
    catalog.stored_topic(partition.topic).map_or("", |topic| &topic.name)
}

fn assignment(name: &str, value: Option<impl std::fmt::Display>) -> String {
    value.map_or(format!("{name}=(deleted)"), |value| format!("{name}={value}"))
}

fn list(items: impl Iterator<Item = String>) -> String {
    Vec::from_iter(items).join(" ")
}
