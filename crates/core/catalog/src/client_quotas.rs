//! Kafka's client quotas: the rates to which an operator holds users and client ids.
//!
//! Invariant: every rate is finite and above zero, and an entity without a rate is not kept.

use std::collections::BTreeMap;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum QuotaKind {
    ProducerByteRate,
    ConsumerByteRate,
    RequestPercentage,
    ControllerMutationRate,
}

/// Whom a quota is for. At least one of its parts is present.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct QuotaEntity {
    pub user: Option<EntityName>,
    pub client_id: Option<EntityName>,
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum EntityName {
    /// Each one that has no quota of its own.
    Default,
    Named(String),
}

/// One rate, and the clients who share it: those with this user and this client id, where given.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct QuotaKey {
    pub kind: QuotaKind,
    pub user: Option<String>,
    pub client_id: Option<String>,
}

#[derive(Clone, Debug, Default, PartialEq)]
pub struct ClientQuotas(pub(crate) BTreeMap<QuotaEntity, BTreeMap<QuotaKind, f64>>);

impl QuotaKind {
    pub const ALL: [Self; 4] = [
        Self::ProducerByteRate,
        Self::ConsumerByteRate,
        Self::RequestPercentage,
        Self::ControllerMutationRate,
    ];

    pub fn name(self) -> &'static str {
        match self {
            Self::ProducerByteRate => "producer_byte_rate",
            Self::ConsumerByteRate => "consumer_byte_rate",
            Self::RequestPercentage => "request_percentage",
            Self::ControllerMutationRate => "controller_mutation_rate",
        }
    }
}

pub fn is_quota_rate(rate: f64) -> bool {
    rate.is_finite() && rate > 0.0
}

impl ClientQuotas {
    pub fn iter(&self) -> impl Iterator<Item = (&QuotaEntity, &BTreeMap<QuotaKind, f64>)> {
        self.0.iter()
    }

    /// The most specific quota of this kind that a client has, in Kafka's order.
    pub fn find(&self, kind: QuotaKind, user: &str, client_id: &str) -> Option<(QuotaKey, f64)> {
        if self.0.is_empty() {
            return None;
        }
        let parts =
            |name: &str| [Some(EntityName::Named(name.into())), Some(EntityName::Default), None];
        let entities = parts(user).into_iter().flat_map(|user| {
            parts(client_id).map(|client_id| QuotaEntity { user: user.clone(), client_id })
        });
        let (entity, rate) = entities
            .into_iter()
            .find_map(|it| self.0.get(&it)?.get(&kind).map(|&rate| (it, rate)))?;
        let (user, client_id) =
            (entity.user.map(|_| user.into()), entity.client_id.map(|_| client_id.into()));
        Some((QuotaKey { kind, user, client_id }, rate))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_most_specific_quota_of_each_kind_applies_in_kafkas_order() {
        let named = |name: &str| Some(EntityName::Named(name.into()));
        let default = || Some(EntityName::Default);
        let in_order = [
            (named("ops"), named("van")),
            (named("ops"), default()),
            (named("ops"), None),
            (default(), named("van")),
            (default(), default()),
            (default(), None),
            (None, named("van")),
            (None, default()),
        ];
        let (kind, mut quotas) = (QuotaKind::ProducerByteRate, ClientQuotas::default());
        for ((user, client_id), rate) in in_order.into_iter().rev().zip(1..) {
            let (by_user, by_id) = (user.is_some(), client_id.is_some());
            quotas.0.insert(QuotaEntity { user, client_id }, [(kind, f64::from(rate))].into());
            let (user, client_id) = (by_user.then(|| "ops".into()), by_id.then(|| "van".into()));
            let expected = (QuotaKey { kind, user, client_id }, f64::from(rate));
            assert_eq!(quotas.find(kind, "ops", "van"), Some(expected));
            assert_eq!(quotas.find(QuotaKind::ConsumerByteRate, "ops", "van"), None);
        }
    }
}
