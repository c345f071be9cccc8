//! Sets and lists client quotas (KIP-546).

use std::collections::BTreeMap;

use kafka_protocol::messages::alter_client_quotas_request::EntryData as Alteration;
use kafka_protocol::messages::describe_client_quotas_request::ComponentData;
use kafka_protocol::messages::{
    AlterClientQuotasRequest, AlterClientQuotasResponse, DescribeClientQuotasRequest,
    DescribeClientQuotasResponse, alter_client_quotas_response as altered,
    describe_client_quotas_response as described,
};
use tokio::time::Instant;
use weir_access::{Operation, Resource};
use weir_catalog::{Command, EntityName, QuotaEntity, QuotaKind, is_quota_rate};

use super::submit::submit;
use super::{Failure, LONGEST_WAIT, authorize, code_and_message, each, wait_until_spread};
use crate::Backend;
use crate::call::{Call, ITEM_BYTES, text};
use crate::codes::Code;
use crate::frame::LONGEST_CLIENT_ID;

const USER: &str = "user";
const CLIENT_ID: &str = "client-id";
/// Kafka's quotas on connections go by this. Tools ask for them along with the rest.
const ADDRESS: &str = "ip";

pub async fn alter<B: Backend>(
    call: &Call<'_, B>,
    request: AlterClientQuotasRequest,
) -> AlterClientQuotasResponse {
    let deadline = Instant::now() + LONGEST_WAIT;
    let results = request.entries.into_iter().map(async |entry| {
        let result = match request.validate_only {
            true => change(call, &entry).map(drop),
            false => submit(call, deadline, || change(call, &entry)).await.map(drop),
        };
        let (code, message) = code_and_message(&result);
        let entity = entry.entity.into_iter().map(|it| {
            let part = altered::EntityData::default().with_entity_type(it.entity_type);
            part.with_entity_name(it.entity_name)
        });
        altered::EntryData::default()
            .with_entity(entity.collect())
            .with_error_code(code)
            .with_error_message(message)
    });
    let entries = each(results).await;
    wait_until_spread(call, call.view().catalog.version()).await;
    // Every broker applies its catalog's quotas as it settles.
    tokio::time::sleep(crate::Accounts::SETTLE_EVERY * 2).await;
    AlterClientQuotasResponse::default().with_entries(entries)
}

fn change<B: Backend>(call: &Call<'_, B>, entry: &Alteration) -> Result<Command, Failure> {
    authorize(call, Operation::AlterConfigs, Resource::Cluster)?;
    let mut entity = QuotaEntity { user: None, client_id: None };
    for part in &entry.entity {
        let place = match part.entity_type.as_str() {
            USER => &mut entity.user,
            CLIENT_ID => &mut entity.client_id,
            other => {
                return Err(invalid(format!("quotas go by user or client-id, not by {other:?}")));
            }
        };
        let name = match part.entity_name.as_deref() {
            None => EntityName::Default,
            Some(name) if name.len() <= LONGEST_CLIENT_ID => EntityName::Named(name.into()),
            Some(_) => {
                return Err(invalid(format!("a name has at most {LONGEST_CLIENT_ID} bytes")));
            }
        };
        if place.replace(name).is_some() {
            return Err(invalid(format!("name the {} only once", part.entity_type)));
        }
    }
    if entry.entity.is_empty() {
        return Err(invalid("name a user, a client-id or both"));
    }
    let mut changes = BTreeMap::new();
    for op in &entry.ops {
        let Some(kind) = QuotaKind::ALL.into_iter().find(|it| it.name() == op.key.as_str()) else {
            let known = QuotaKind::ALL.map(QuotaKind::name).join(", ");
            return Err(invalid(format!("there is no quota {:?}; use {known}", op.key.as_str())));
        };
        if !op.remove && !is_quota_rate(op.value) {
            return Err(invalid(format!("{} must be above 0, not {}", op.key, op.value)));
        }
        if changes.insert(kind, (!op.remove).then_some(op.value)).is_some() {
            return Err(invalid(format!("alter {} only once", op.key)));
        }
    }
    Ok(Command::AlterQuotas { entity, changes })
}

pub async fn describe<B: Backend>(
    call: &Call<'_, B>,
    request: DescribeClientQuotasRequest,
) -> DescribeClientQuotasResponse {
    let allowed = authorize(call, Operation::DescribeConfigs, Resource::Cluster);
    let checked = allowed.and_then(|()| check_filter(&request.components));
    let (code, message) = code_and_message(&checked);
    let response = DescribeClientQuotasResponse::default().with_error_code(code);
    if checked.is_err() {
        return response.with_error_message(message).with_entries(None);
    }
    let quotas = call.view().catalog.client_quotas().clone();
    let found = Vec::from_iter(quotas.iter().filter(|(entity, _)| is_asked_for(&request, entity)));
    call.account.reserve(found.len() * 4 * ITEM_BYTES).await;
    let entries = found.into_iter().map(|(entity, rates)| {
        let parts = parts(entity).map(|(kind, name)| {
            let name = if let EntityName::Named(name) = name { Some(text(name)) } else { None };
            described::EntityData::default().with_entity_type(kind.into()).with_entity_name(name)
        });
        let values = rates.iter().map(|(kind, &rate)| {
            described::ValueData::default().with_key(kind.name().into()).with_value(rate)
        });
        described::EntryData::default().with_entity(parts.collect()).with_values(values.collect())
    });
    response.with_error_message(None).with_entries(Some(entries.collect()))
}

fn check_filter(components: &[ComponentData]) -> Result<(), Failure> {
    for (place, component) in components.iter().enumerate() {
        let kind = component.entity_type.as_str();
        if ![USER, CLIENT_ID, ADDRESS].contains(&kind) {
            let why = format!("quotas go by user or client-id, not by {kind:?}");
            return Err(Failure::new(Code::UnsupportedVersion, why));
        } else if components[..place].iter().any(|it| it.entity_type == component.entity_type) {
            return Err(invalid(format!("filter by {kind} only once")));
        } else if !matches!((component.match_type, &component._match), (0, Some(_)) | (1 | 2, _)) {
            return Err(invalid("match a name (0), the default (1) or any (2)"));
        }
    }
    Ok(())
}

fn is_asked_for(request: &DescribeClientQuotasRequest, entity: &QuotaEntity) -> bool {
    let is_matched = |component: &ComponentData| {
        let part = parts(entity).find(|(kind, _)| *kind == component.entity_type.as_str());
        part.is_some_and(|(_, name)| match (component.match_type, name) {
            (0, EntityName::Named(name)) => component._match.as_deref() == Some(name),
            (1, EntityName::Default) | (2, _) => true,
            _ => false,
        })
    };
    request.components.iter().all(is_matched)
        && (!request.strict || parts(entity).count() == request.components.len())
}

fn parts(entity: &QuotaEntity) -> impl Iterator<Item = (&'static str, &EntityName)> {
    let parts = [(USER, &entity.user), (CLIENT_ID, &entity.client_id)];
    parts.into_iter().filter_map(|(kind, name)| Some((kind, name.as_ref()?)))
}

fn invalid(why: impl ToString) -> Failure {
    Failure::new(Code::InvalidRequest, why)
}
