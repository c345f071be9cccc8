//! Copies another cluster's topics into Weir at their own offsets, with groups' offsets, ACLs and quotas.
//!
//! Invariant: a link keeps nothing that matters. Which topics are linked, how far each is copied and why one
//! has stopped all follow from the two clusters. So it may be killed at any time, and several may run.
//!
//! | subject | modules |
//! |---|---|
//! | reaching a cluster | `properties`, `key_stores`, `cluster`, `records`, `reading`, `settings` |
//! | decisions, without I/O | `batch`, `copier`, `standing`, `assurance` |
//! | copying | `survey`, `lane`, `deleted_keys`, `linked`, `topics`, `trims`, `groups`, `rights` |
//! | the commands | `run`, `metrics`, `status`, `promote` |
//! | what the status and a promotion both check | `differences`, `overtaken`, `rehearsal` |

mod assurance;
mod batch;
mod cluster;
mod copier;
mod deleted_keys;
mod differences;
mod groups;
mod key_stores;
mod lane;
mod linked;
mod metrics;
mod overtaken;
mod promote;
mod properties;
mod reading;
mod records;
mod rehearsal;
mod rights;
mod run;
mod settings;
mod standing;
mod status;
mod survey;
mod topics;
mod trims;
mod whole;

pub use cluster::Endpoint;
pub use copier::{Copier, Fetched, Taken};
pub use differences::Accepted;
pub use promote::{PromoteOptions, Promotion, promote, promote_without_source};
pub use run::{RunOptions, run};
pub use standing::PartitionStatus;
pub use status::{Status, status};
pub use topics::Selection;

/// What the operator should know: whatever a link cannot carry, or could not just now.
pub type Notes = std::collections::BTreeSet<String>;
