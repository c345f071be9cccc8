//! Copies another cluster's topics into Weir at their own offsets, with groups' offsets, ACLs and quotas.
//!
//! Invariant: a link keeps nothing that matters. Which topics are linked, how far each is copied and why one
//! has stopped all follow from the two clusters. So it may be killed at any time, and several may run.
//!
//! | subject | modules |
//! |---|---|
//! | reaching a cluster | `properties`, `key_stores`, `cluster`, `records` |
//! | decisions, without I/O | `batch`, `copier`, `standing`, `assurance` |
//! | copying | `survey`, `lane`, `deleted_keys`, `topics`, `groups`, `rights` |
//! | the commands | `run`, `metrics`, `status`, `promote`, `differences` |

mod assurance;
mod batch;
mod cluster;
mod copier;
mod deleted_keys;
mod differences;
mod groups;
mod key_stores;
mod lane;
mod metrics;
mod promote;
mod properties;
mod records;
mod rights;
mod run;
mod standing;
mod status;
mod survey;
mod topics;

pub use cluster::Endpoint;
pub use copier::{Copier, Fetched, Taken};
pub use promote::{PromoteOptions, Promotion, promote, promote_without_source};
pub use run::{RunOptions, run};
pub use status::{PartitionStatus, Status, status};
pub use topics::Selection;

/// What the operator should know: whatever a link cannot carry, or could not just now.
pub type Notes = std::collections::BTreeSet<String>;
