//! Client quotas, in the catalog, in its commands and between brokers.

use std::collections::BTreeMap;

use weir_proto::catalog as proto;
use weir_types::format::{Decoded, Format, live, required};
use weir_types::format_as_enum;

use super::require;
use crate::{ClientQuotas, EntityName, QuotaEntity, QuotaKey, QuotaKind, is_quota_rate};

format_as_enum! {
    QuotaKind,
    proto::QuotaKind,
    [ProducerByteRate, ConsumerByteRate, RequestPercentage, ControllerMutationRate]
}

type Changes = BTreeMap<QuotaKind, Option<f64>>;

pub(super) fn pack_quotas(entity: &QuotaEntity, changes: &Changes) -> proto::EntityQuotas {
    let rate = |(kind, &rate): (&QuotaKind, _)| proto::QuotaRate { kind: kind.to_proto(), rate };
    proto::EntityQuotas {
        entity: Some(entity.to_proto()),
        rates: changes.iter().map(rate).collect(),
    }
}

pub(super) fn unpack_quotas(proto: proto::EntityQuotas) -> Decoded<(QuotaEntity, Changes)> {
    let rate = |proto::QuotaRate { kind, rate }| {
        require(rate.is_none_or(is_quota_rate))?;
        Ok((live(kind)?, rate))
    };
    Ok((required(proto.entity)?, proto.rates.into_iter().map(rate).collect::<Decoded<_>>()?))
}

impl Format for ClientQuotas {
    type Proto = Vec<proto::EntityQuotas>;

    fn to_proto(&self) -> Self::Proto {
        let as_changes =
            |rates: &BTreeMap<_, _>| rates.iter().map(|(&k, &v)| (k, Some(v))).collect();
        self.iter().map(|(entity, rates)| pack_quotas(entity, &as_changes(rates))).collect()
    }

    fn from_proto(proto: Self::Proto) -> Decoded<Self> {
        let entities = proto.into_iter().map(|it| {
            let (entity, changes) = unpack_quotas(it)?;
            require(!changes.is_empty() && changes.values().all(Option::is_some))?;
            Ok((
                entity,
                changes.into_iter().filter_map(|(kind, rate)| Some((kind, rate?))).collect(),
            ))
        });
        entities.collect::<Decoded<_>>().map(Self)
    }
}

impl Format for QuotaEntity {
    type Proto = proto::QuotaEntity;

    fn to_proto(&self) -> Self::Proto {
        let pack = |name: &EntityName| proto::EntityName {
            name: if let EntityName::Named(name) = name { Some(name.clone()) } else { None },
        };
        let Self { user, client_id } = self;
        proto::QuotaEntity {
            user: user.as_ref().map(pack),
            client_id: client_id.as_ref().map(pack),
        }
    }

    fn from_proto(proto::QuotaEntity { user, client_id }: Self::Proto) -> Decoded<Self> {
        require(user.is_some() || client_id.is_some())?;
        let unpack = |it: proto::EntityName| it.name.map_or(EntityName::Default, EntityName::Named);
        Ok(Self { user: user.map(unpack), client_id: client_id.map(unpack) })
    }
}

impl Format for QuotaKey {
    type Proto = proto::QuotaKey;

    fn to_proto(&self) -> Self::Proto {
        let Self { kind, user, client_id } = self.clone();
        proto::QuotaKey { kind: kind.to_proto(), user, client_id }
    }

    fn from_proto(proto::QuotaKey { kind, user, client_id }: Self::Proto) -> Decoded<Self> {
        Ok(Self { kind: live(kind)?, user, client_id })
    }
}
