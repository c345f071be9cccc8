//! A broker process: the threads, sockets, disk and bucket around the machines of [`weir_node`].
//!
//! ```text
//! clients (2 to 2n threads) ─────► shards (1 to m threads) ──► log (1 thread)
//!    │                                │   with the peers' sockets; the first also has the node
//!    ├► cold reads                    └► background: uploads, log reads, maintenance
//!    └► admin requests, inflating
//! ```
//!
//! Start with [`run`], which starts every thread, and then `driver`.
//!
//! | subject | modules |
//! |---|---|
//! | before it runs, and at its end | `settings`, `founding`, `stopping` |
//! | a client's way to a shard | `accepting`, `client_threads`, `node_client` |
//! | when a request came | `dating`, `versions` |
//! | the machines, and how they are reached | `driver`, `node_handle` |
//! | where their outboxes go | `peers`, `log_thread`, `quick_writes`, `maintenance` |
//! | what is nearly used up, or stuck | `alarms`, `congestion`, `link_watch`, `stalls` |
//! | the bound on uploads and lagging readers | `send_window` |
//! | the admin port | `admin_port`, `admin`, `status`, `observe` |
//! | who gets in, and how many | `security`, `connections` |
//! | what threads are made of | `threads`, `socket`, `read_ahead`, `mailbox`, `clock` |
//!
//! Nothing here decides anything that a promise depends on. It only carries events to the node and
//! does what the node's outbox says.

mod accepting;
mod accounting;
mod admin;
mod admin_port;
mod alarms;
mod broker;
mod client_threads;
mod clock;
mod congestion;
mod connections;
mod costly_sum;
mod dating;
mod driver;
mod founding;
mod last_heard;
mod link_watch;
mod log_thread;
mod mailbox;
mod maintenance;
mod node_client;
mod node_handle;
mod observe;
mod peers;
mod quick_writes;
mod read_ahead;
mod security;
mod send_window;
mod settings;
mod socket;
mod stalls;
mod status;
mod stopping;
mod threads;
mod time_reached;
mod versions;

pub use admin::{AddShards, Drain, MovePartition, ResumeTransactions, Revive, Upgrade, Vouch};
pub use admin_port::send_signed;
pub use broker::run;
pub use founding::{
    Founded, IfRunning, found, grow, holds_log, note_as_founded, open_to_read_out, restore,
    restore_arrived, still_running,
};
pub use observe::{Busiest, Slowdown, Top, TopicUse, Use};
pub use security::{client_verifier, read_secret};
pub use settings::{Overrides, Settings, settings_reference};
pub use status::{
    BrokerStatus, CopyStatus, Holds, LogStatus, MoveStatus, ShardStatus, Status, Survivors,
};
pub use weir_jobs::BatchFate;
pub use weir_jobs::GrowthError;
pub use weir_kafka::audit::TARGET as AUDIT;
