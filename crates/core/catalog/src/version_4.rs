//! The rules of cluster version 4, where they differ from today's.
//!
//! At version 4 a cluster could have any number of brokers, and change that number while it ran.

use std::sync::Arc;

use weir_types::{BootId, CatalogVersion};

use crate::broker::ForkEvidence;
use crate::command::Accepted;
use crate::{Catalog, REPLICAS, Rejection};

pub(crate) fn is_single(catalog: &Catalog) -> bool {
    match catalog.shards.is_empty() {
        true => catalog.founding.brokers == 1,
        false => catalog.brokers.len() == 1,
    }
}

pub(crate) fn note_growth_in(catalog: &mut Catalog, boot: BootId) -> Accepted {
    match Arc::make_mut(&mut catalog.roles).fork_evidence.grown_in.replace(boot) == Some(boot) {
        true => Accepted::Unchanged,
        false => Accepted::DONE,
    }
}

pub(crate) fn note_retirement(catalog: &mut Catalog, at: CatalogVersion) {
    if !catalog.cluster_version.demands_three_voters() {
        let shrunk_at = catalog.may_rest_on_one_broker().then_some(at);
        Arc::make_mut(&mut catalog.roles).fork_evidence.shrunk_at = shrunk_at;
    }
}

/// At the upgrade, the brokers that a cluster has then decide for good whether it is a single one.
pub(crate) fn settle_size(catalog: &mut Catalog) -> Result<(), Rejection> {
    catalog.founding.brokers = match catalog.staying().count() {
        _ if is_single(catalog) => 1,
        // One that has just been restored has no shards yet, and waits for its brokers.
        staying @ ..REPLICAS if !catalog.shards.is_empty() => {
            return Err(Rejection::TooSmallToUpgrade { staying });
        }
        _ => catalog.founding.brokers.max(REPLICAS as u16),
    };
    Arc::make_mut(&mut catalog.roles).fork_evidence = ForkEvidence::default();
    Ok(())
}
