//! The command that changes client quotas.

use std::collections::BTreeMap;
use std::sync::Arc;

use crate::command::Accepted;
use crate::limits::MAX_QUOTA_ENTITIES;
use crate::{Catalog, ClientQuotas, QuotaEntity, QuotaKind, Rejection};

impl Catalog {
    pub fn client_quotas(&self) -> &Arc<ClientQuotas> {
        &self.client_quotas
    }

    pub(crate) fn alter_quotas(
        &mut self,
        entity: QuotaEntity,
        changes: &BTreeMap<QuotaKind, Option<f64>>,
    ) -> Result<Accepted, Rejection> {
        let before = self.client_quotas.0.get(&entity).cloned().unwrap_or_default();
        let mut rates = before.clone();
        rates.retain(|kind, _| !changes.contains_key(kind));
        rates.extend(changes.iter().filter_map(|(&kind, &rate)| Some((kind, rate?))));
        if rates == before {
            return Ok(Accepted::Unchanged);
        }
        if before.is_empty() && self.client_quotas.0.len() >= MAX_QUOTA_ENTITIES {
            return Err(Rejection::TooManyQuotas);
        }
        let ClientQuotas(all) = Arc::make_mut(&mut self.client_quotas);
        match rates.is_empty() {
            true => all.remove(&entity),
            false => all.insert(entity, rates),
        };
        Ok(Accepted::DONE)
    }
}
