//! What the parts of a shard are given for one turn. All of it is the shard's own, or never changes.

use weir_catalog::Catalog;
use weir_types::{ClusterVersion, Moment};

use crate::output::Output;
use crate::quotas::Grant;
use crate::{NodeConfig, View};

pub(crate) struct Turn<'a> {
    pub now: Moment,
    pub config: &'a NodeConfig,
    /// The last that the node published.
    pub view: &'a View,
    /// The view's.
    pub catalog: &'a Catalog,
    /// The last that the node made.
    pub grant: &'a Grant,
    pub out: &'a mut Output,
}

impl Turn<'_> {
    /// A revived catalog has lost the upgrade that changed a new partition's leader epochs. One that
    /// was given back before that is repeated would get lower ones than it has had.
    pub fn awaits_lost_upgrade(&self) -> bool {
        self.catalog.cluster_version() < ClusterVersion::THIRD
            && self.out.version >= ClusterVersion::THIRD
    }
}
