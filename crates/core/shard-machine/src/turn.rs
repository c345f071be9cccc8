//! What the parts of a shard are given for one turn. All of it is the shard's own, or never changes.

use weir_catalog::Catalog;
use weir_machine::output::Output;
use weir_machine::quotas::Grant;
use weir_machine::{NodeConfig, View};
use weir_types::Moment;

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
