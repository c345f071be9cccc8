//! Kafka's client quotas.

use std::collections::BTreeMap;

use anyhow::Result;
use kafka_protocol::messages::alter_client_quotas_request::{EntityData, EntryData, OpData};
use kafka_protocol::messages::{AlterClientQuotasRequest, DescribeClientQuotasRequest};
use serde::Serialize;

use crate::Client;
use crate::refusal::check_explained;

/// Names by their type, which is `user` or `client-id`. `None` is the default.
pub type QuotaEntity = BTreeMap<String, Option<String>>;

#[derive(Serialize)]
pub struct Quotas {
    pub entity: QuotaEntity,
    pub rates: BTreeMap<String, f64>,
}

impl Client {
    pub async fn quotas(&self) -> Result<Vec<Quotas>> {
        let response = self.persist(async |_| {
            let response = self.call_any(&DescribeClientQuotasRequest::default()).await?;
            check_explained(response.error_code, &response.error_message)?;
            Ok(response)
        });
        let all = response.await?.entries.into_iter().flatten().map(|entry| {
            let parts = entry.entity.into_iter().map(|part| {
                (part.entity_type.to_string(), part.entity_name.map(|it| it.to_string()))
            });
            let rates = entry.values.into_iter().map(|it| (it.key.to_string(), it.value));
            Quotas { entity: parts.collect(), rates: rates.collect() }
        });
        Ok(all.collect())
    }

    /// A rate of `None` removes that quota.
    pub async fn alter_quotas(
        &self,
        entity: &QuotaEntity,
        changes: &[(String, Option<f64>)],
    ) -> Result<()> {
        let parts = entity.iter().map(|(kind, name)| {
            let part = EntityData::default().with_entity_type(kind.clone().into());
            part.with_entity_name(name.clone().map(Into::into))
        });
        let ops = changes.iter().map(|(key, rate)| {
            let op = OpData::default().with_key(key.clone().into());
            op.with_value(rate.unwrap_or(0.0)).with_remove(rate.is_none())
        });
        let entry = EntryData::default().with_entity(parts.collect()).with_ops(ops.collect());
        let request = AlterClientQuotasRequest::default().with_entries(vec![entry]);
        let attempt = async |_| {
            let result = self.call_any(&request).await?.entries.pop().unwrap_or_default();
            Ok(check_explained(result.error_code, &result.error_message)?)
        };
        let is_done = async || {
            let now = self.quotas().await?.into_iter().find(|it| it.entity == *entity);
            let rate = |key| now.as_ref().and_then(|it| it.rates.get(key).copied());
            Ok(changes.iter().all(|(key, wanted)| rate(key) == *wanted))
        };
        self.change(attempt, is_done).await
    }
}
