//! Leaves librdkafka's records out of the guard against writes from before an abort.

use weir_catalog::Catalog;

use crate::quirks::profile::ClientProfile;

/// At version 6 librdkafka keeps its epoch after an abort, and to refuse its next write can make its next abort hang.
pub fn are_spared(catalog: &Catalog, profile: ClientProfile) -> bool {
    !catalog.cluster_version().fences_aborted_writes() && profile.may_hang_at_a_refused_write()
}
