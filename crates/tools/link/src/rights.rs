//! Copies ACLs and quotas, and lists the users whose passwords cannot be.
//!
//! Invariant: it only adds, so what the operator has given on Weir stays. No allowance is added while a denial
//! is missing that Weir could have.

use std::collections::BTreeSet;

use anyhow::{Context, Result};
use kafka_protocol::ResponseError;
use weir_client::{Acl, Operation, Refusal, Resource};

use crate::Notes;
use crate::cluster::Clusters;

/// What fails is noted, and holds up nothing else.
pub async fn sync(clusters: &Clusters, may_change: bool, notes: &mut Notes) {
    let outcomes = [
        ("ACLs are not copied", acls(clusters, may_change, notes).await),
        ("quotas are not copied", quotas(clusters, may_change, notes).await),
        ("users cannot be compared", users(clusters, notes).await),
    ];
    for (what, outcome) in outcomes {
        notes.extend(outcome.err().map(|error| format!("{what}: {error:#}")));
    }
}

async fn acls(
    Clusters { source, weir }: &Clusters,
    may_change: bool,
    notes: &mut Notes,
) -> Result<()> {
    let (mut wanted, foreign) = match source.acls_and_foreign(None).await {
        Err(error) if has_no_security(&error) => return Ok(()),
        listed => listed.context("at the source")?,
    };
    notes.extend(
        foreign.iter().map(|it| format!("an ACL is not copied, since Weir has none like it: {it}")),
    );
    // At the source that is a right of its brokers, and here it would let them link topics.
    for acl in wanted.extract_if(.., |it| it.allow && it.operation == Operation::ClusterAction) {
        notes.insert(format!(
            "an ACL is not copied, since on Weir it allows linking: {}",
            shown(&acl)
        ));
    }
    if wanted.is_empty() {
        return Ok(());
    }
    let had = BTreeSet::from_iter(weir.acls(None).await.context("in Weir")?);
    wanted.retain(|it| !had.contains(it));
    wanted.sort_by_key(|it| it.allow);
    for acl in &wanted {
        if !may_change {
            notes.insert(format!("an ACL is not copied so far: {}", shown(acl)));
        } else if let Err(error) = weir.create_acl(acl).await {
            let error = error.context(shown(acl));
            if !acl.allow {
                return Err(error);
            }
            notes.insert(format!("an ACL is not copied: {error:#}"));
        }
    }
    Ok(())
}

/// A rate that Weir has already is kept, since there it counts for the whole cluster and may have been raised.
async fn quotas(
    Clusters { source, weir }: &Clusters,
    may_change: bool,
    notes: &mut Notes,
) -> Result<()> {
    let wanted = source.quotas().await.context("at the source")?;
    if wanted.is_empty() {
        return Ok(());
    }
    notes.insert("quotas are copied as they are, but Kafka's count for each broker, and Weir's for the whole cluster".into());
    let had = weir.quotas().await.context("in Weir")?;
    for quotas in wanted {
        let names = quotas
            .entity
            .iter()
            .map(|(kind, name)| format!("{kind} {}", name.as_deref().unwrap_or("(default)")));
        let whose = Vec::from_iter(names).join(", ");
        let here = had.iter().find(|it| it.entity == quotas.entity);
        for (key, rate) in quotas.rates {
            let why = match here.and_then(|it| it.rates.get(&key)) {
                Some(&own) if own == rate => continue,
                Some(own) => format!("Weir has {own}"),
                None if !may_change => "`weir link run` has not set it".into(),
                None => match weir.alter_quotas(&quotas.entity, &[(key.clone(), Some(rate))]).await
                {
                    Ok(()) => continue,
                    Err(error) => format!("{error:#}"),
                },
            };
            notes.insert(format!("the quota {key}={rate} of {whose} is not copied: {why}"));
        }
    }
    Ok(())
}

async fn users(Clusters { source, weir }: &Clusters, notes: &mut Notes) -> Result<()> {
    let wanted = source.scram_users(None).await;
    let wanted = match wanted {
        Err(error) if has_no_security(&error) => return Ok(()),
        listed => listed.context("at the source")?,
    };
    let had = if wanted.is_empty() {
        Vec::new()
    } else {
        weir.scram_users(None).await.unwrap_or_default()
    };
    let had = BTreeSet::from_iter(had.into_iter().map(|it| it.name));
    let missing = wanted.iter().filter(|it| !had.contains(&it.name));
    notes.extend(missing.map(|it| {
        format!("the password of {0} cannot be copied; run `weir user create {0}`", it.name)
    }));
    Ok(())
}

fn has_no_security(error: &anyhow::Error) -> bool {
    error.downcast_ref().is_some_and(|it: &Refusal| it.code == ResponseError::SecurityDisabled)
}

fn shown(Acl { user, resource, prefixed, operation, allow, host }: &Acl) -> String {
    let (verb, prefix) =
        (if *allow { "allow" } else { "deny" }, if *prefixed { "prefix " } else { "" });
    let on = match resource {
        Resource::Topic(name) => format!("topic {prefix}{name}"),
        Resource::Group(name) => format!("group {prefix}{name}"),
        Resource::TransactionalId(name) => format!("transactional id {prefix}{name}"),
        Resource::Cluster => "the cluster".into(),
    };
    format!("{verb} {user} {operation:?} on {on} from {host}")
}
