//! A broker process: the threads, sockets, disk and bucket around one [`weir_node::Node`].
//!
//! ```text
//! clients (n pairs of threads) ──► node (1 thread, with the peers' sockets) ──► log (1 thread)
//!    │                                │
//!    ├► cold reads                    └► background: uploads, log reads, keeper
//!    └► admin requests, inflating
//! ```
//!
//! Start with [`run`], which starts every thread, and then `node_thread`.
//!
//! | subject | modules |
//! |---|---|
//! | before it runs, and at its end | `settings`, `founding`, `stopping` |
//! | a client's way to the node | `accepting`, `client_threads`, `desk` |
//! | the node, and where its outbox goes | `node_thread`, `peers`, `log_thread`, `keeper` |
//! | the admin port | `admin_port`, `admin`, `status`, `observe` |
//! | who gets in, and how many | `security`, `descriptors`, `seats` |
//! | what threads are made of | `threads`, `socket`, `mailbox`, `nap`, `clock` |
//!
//! Nothing here decides anything that a promise depends on. It only carries events to the node and
//! does what the node's outbox says.

mod accepting;
mod admin;
mod admin_port;
mod broker;
mod client_threads;
mod clock;
mod descriptors;
mod desk;
mod founding;
mod keeper;
mod log_thread;
mod mailbox;
mod nap;
mod node_thread;
mod observe;
mod peers;
mod seats;
mod security;
mod settings;
mod socket;
mod status;
pub mod still_running;
mod stopping;
mod threads;

pub use admin::{AddShards, Drain, MovePartition, Revive, Upgrade, Vouch};
pub use admin_port::send_signed;
pub use broker::run;
pub use founding::{IfRunning, found, holds_log, restore};
pub use security::read_secret;
pub use settings::{Overrides, Settings, settings_reference};
pub use status::{BrokerStatus, CopyStatus, LogStatus, MoveStatus, ShardStatus, Status, Survivors};
