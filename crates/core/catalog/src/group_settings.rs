//! Which groups take lower commits. As in Kafka, a setting belongs to the name: it may come before its
//! group, and outlasts it. A name without one goes by the cluster's default.

use std::collections::BTreeMap;
use std::sync::Arc;

/// The name under which the cluster's default is kept. No group has it.
pub const EVERY_GROUP: &str = "";

pub(crate) type GroupSettings = BTreeMap<Arc<str>, GroupSetting>;

#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct GroupSetting {
    pub allows_rewind: bool,
    /// Whose share it takes. Empty for a super user, and where nobody logs in.
    pub user: Arc<str>,
}
