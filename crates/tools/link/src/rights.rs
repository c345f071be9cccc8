//! Copies ACLs and quotas, and lists the users whose passwords cannot be.
//!
//! Invariant: it takes away only what it has seen the source lose, so what the operator has given on Weir stays.
//! An allowance that the operator has removed on Weir stays away: Weir refuses it from a link, and the link asks only once.
//! No allowance is added while a denial is missing that Weir could have.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Context, Result};
use kafka_protocol::ResponseError;
use uuid::Uuid;
use weir_client::{Acl, Operation, QuotaEntity, Quotas, Refusal, Resource};

use crate::Notes;
use crate::cluster::Clusters;
use crate::linked::change;

/// What the source had at the last look.
#[derive(Default)]
pub struct Rights {
    acls: BTreeSet<Acl>,
    rates: Rates,
    /// Those of them that Weir has had.
    delivered: BTreeSet<Acl>,
    delivered_rates: BTreeSet<(QuotaEntity, String)>,
    /// ACLs on Weir that the source lacks. Either it has lost them unseen, or the operator has given them.
    pub surplus: Vec<String>,
    /// Why ACLs could not be compared or copied.
    pub failures: Vec<String>,
}

type Rates = BTreeMap<(QuotaEntity, String), f64>;

impl Rights {
    /// It changes Weir only for as long as the topic `while_linked` is, and not at all without one. What fails is noted,
    /// and holds up nothing else.
    pub async fn sync(
        &mut self,
        clusters: &Clusters,
        while_linked: Option<Uuid>,
        notes: &mut Notes,
    ) {
        self.failures.clear();
        if let Err(error) = self.acls(clusters, while_linked, notes).await {
            self.failures.push(format!("ACLs are not copied: {error:#}"));
        }
        notes.extend(self.failures.iter().cloned());
        let outcomes = [
            ("quotas are not copied", self.quotas(clusters, while_linked, notes).await),
            ("users cannot be compared", users(clusters, notes).await),
        ];
        for (what, outcome) in outcomes {
            notes.extend(outcome.err().map(|error| format!("{what}: {error:#}")));
        }
    }

    async fn acls(
        &mut self,
        Clusters { source, weir, .. }: &Clusters,
        while_linked: Option<Uuid>,
        notes: &mut Notes,
    ) -> Result<()> {
        let (mut wanted, foreign) = match source.acls_and_foreign(None).await {
            Err(error) if has_no_security(&error) => return Ok(()),
            listed => listed.context("at the source")?,
        };
        notes.extend(
            foreign
                .iter()
                .map(|it| format!("an ACL is not copied, since Weir has none like it: {it}")),
        );
        // At the source that is a right of its brokers, and here it would let them link topics.
        let allows_linking = |it: &Acl| it.allow && it.operation == Operation::ClusterAction;
        for acl in wanted.extract_if(.., |it| allows_linking(it)) {
            notes.insert(format!(
                "an ACL is not copied, since on Weir it allows linking: {}",
                shown(&acl)
            ));
        }
        let wanted = BTreeSet::from_iter(wanted);
        let had = match weir.acls(None).await {
            Err(error) if has_no_security(&error) && wanted.is_empty() => return Ok(()),
            listed => BTreeSet::from_iter(listed.context("in Weir")?),
        };

        // The link's own user needs other rights here than there.
        let linkers =
            BTreeSet::from_iter(had.iter().filter(|it| allows_linking(it)).map(|it| &it.user));
        let others = had.difference(&wanted).filter(|it| !linkers.contains(&it.user));
        let (lost, unknown): (Vec<_>, Vec<_>) = others.partition(|it| self.acls.contains(it));
        self.surplus = unknown.into_iter().map(shown).collect();
        notes.extend(
            self.surplus.iter().map(|it| format!("Weir has an ACL that the source has not: {it}")),
        );

        // Whatever narrows a right comes before whatever widens one.
        let mut changes = Vec::from_iter(lost.into_iter().map(|it| (it, false)));
        changes.extend(wanted.difference(&had).map(|it| (it, true)));
        changes.sort_by_key(|&(acl, is_added)| acl.allow == is_added);
        self.acls.extend(wanted.iter().cloned());
        self.delivered.retain(|it| wanted.contains(it));
        self.delivered.extend(wanted.intersection(&had).cloned());
        for (acl, is_added) in changes {
            let Some(topic) = while_linked else {
                notes.insert(format!("an ACL is not copied so far: {}", shown(acl)));
                continue;
            };
            if !is_added {
                let deleted = change(weir, &[topic], async || weir.delete_acl(acl).await).await;
                deleted.with_context(|| format!("removing {}", shown(acl)))?;
                continue;
            }
            let was_removed = (acl.allow && self.delivered.contains(acl))
                || match change(weir, &[topic], async || weir.create_acl(acl).await).await {
                    Ok(()) => false,
                    Err(error) if is_refused_as(&error, ResponseError::DuplicateResource) => true,
                    Err(error) if acl.allow => {
                        self.failures
                            .push(format!("an ACL is not copied: {}: {error:#}", shown(acl)));
                        continue;
                    }
                    Err(error) => return Err(error.context(shown(acl))),
                };
            self.delivered.insert(acl.clone());
            notes.extend(was_removed.then(|| {
                format!(
                    "an ACL is not copied again, since it seems to have been removed on Weir: {}",
                    shown(acl)
                )
            }));
        }
        self.acls = wanted;
        Ok(())
    }

    /// A rate of Weir's own is kept, since there it counts for the whole cluster and may have been raised.
    async fn quotas(
        &mut self,
        Clusters { source, weir, .. }: &Clusters,
        while_linked: Option<Uuid>,
        notes: &mut Notes,
    ) -> Result<()> {
        let wanted = rates(source.quotas().await.context("at the source")?);
        if wanted.is_empty() && self.rates.is_empty() {
            return Ok(());
        }
        notes.insert("quotas are copied as they are, but Kafka's count for each broker, and Weir's for the whole cluster".into());
        let had = rates(weir.quotas().await.context("in Weir")?);
        let set = async |topic, (entity, key): &(QuotaEntity, String), rate| {
            change(weir, &[topic], async || weir.alter_quotas(entity, &[(key.clone(), rate)]).await)
                .await
        };
        for (id, before) in &self.rates {
            if let Some(topic) = while_linked
                && had.get(id) == Some(before)
                && wanted.get(id) != Some(before)
            {
                set(topic, id, wanted.get(id).copied()).await?;
            }
        }
        self.delivered_rates.retain(|id| wanted.contains_key(id));
        self.delivered_rates.extend(had.keys().filter(|it| wanted.contains_key(it)).cloned());
        for (id @ (entity, key), &rate) in &wanted {
            let why = match (had.get(id), while_linked) {
                (Some(own), _) if *own == rate || Some(own) == self.rates.get(id) => continue,
                (Some(own), _) => format!("Weir has {own}"),
                (None, _) if self.delivered_rates.contains(id) => "it was removed on Weir".into(),
                (None, None) => "`weir link run` has not set it".into(),
                (None, Some(topic)) => match set(topic, id, Some(rate)).await {
                    Ok(()) => {
                        self.delivered_rates.insert(id.clone());
                        continue;
                    }
                    Err(error) => format!("{error:#}"),
                },
            };
            let names = entity
                .iter()
                .map(|(kind, name)| format!("{kind} {}", name.as_deref().unwrap_or("(default)")));
            let whose = Vec::from_iter(names).join(", ");
            notes.insert(format!("the quota {key}={rate} of {whose} is not copied: {why}"));
        }
        self.rates = wanted;
        Ok(())
    }
}

fn rates(all: Vec<Quotas>) -> Rates {
    let each = |Quotas { entity, rates }| {
        rates.into_iter().map(move |(key, rate)| ((entity.clone(), key), rate))
    };
    all.into_iter().flat_map(each).collect()
}

async fn users(Clusters { source, weir, .. }: &Clusters, notes: &mut Notes) -> Result<()> {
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
    is_refused_as(error, ResponseError::SecurityDisabled)
}

fn is_refused_as(error: &anyhow::Error, code: ResponseError) -> bool {
    error.downcast_ref().is_some_and(|it: &Refusal| it.code == code)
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
