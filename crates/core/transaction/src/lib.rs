//! Transactions: their coordinator, and what their participants keep.
//!
//! Every shard plays both roles. Nothing here does I/O or reads a clock.
//!
//! | role | on every replica, changed only by the log | only on the leader |
//! |---|---|---|
//! | coordinator | [`TransactionalIds`], each with its `id_state` | [`Coordinator`] |
//! | participant | [`Parts`] | [`Gate`] |
//! | either, for disasters | [`Fallbacks`], with each commit's `proof` | [`Settler`], [`Inquests`], [`Locator`], [`Trims`] |
//! | an input's shard, for trims | [`Readers`] | |
//!
//! The first column together is the ledger's `state`. A client sends a `request`. Leaders send each other a `note`, and put a `change` in their own log.
//! All three leave through the `outbox`.
//!
//! An id's *coordinator* is the shard that it hashes to, as a group's is. A *participant* is a partition or a
//! group that a transaction has added, and its own shard keeps a *part* for it from the first write until the
//! marker. Every part and marker bears its transaction's number, so a marker that comes twice ends nothing
//! else. Notes may be lost, so whoever waits for an answer asks again.
//!
//! 1. InitProducerId raises the id's epoch, which fences earlier instances and aborts their open transaction.
//! 2. A shard's *gate* holds the first write to each participant, and asks the coordinator to *enlist* it.
//!    Under KIP-890 the coordinator logs that. In the classic protocol the producer has added the participant
//!    already, and a quorum only confirms the coordinator's lead. The gate then logs the part, and the write
//!    directly behind it. An offset below the committed one *dooms* its transaction, which can then only abort.
//! 3. The coordinator logs its *decision*, and answers EndTxn. Under KIP-890 the same entry raises the epoch.
//! 4. It sends markers until every participant has answered, and those of a commit go to the partitions before
//!    the groups. Under KIP-890 the next transaction may open meanwhile, and in the classic protocol it waits.
//!
//! Only the coordinator judges epochs, and it refuses an id that it does not know. So there is no table of
//! fenced producers that could forget one. A partition that moves takes its parts along with its last chunk of
//! producers. A shard therefore answers a marker only for the participants that no other shard can have.
//!
//! A disaster cuts logs off. The catalog lists where each ends, and every ledger learns of that once, from its
//! seed or from an entry. It then aborts its open transactions, and a log that starts again fences all its
//! producers. Parts that have lost their marker get one decision (`inquest`), and groups go back to before any
//! output that is lost (`fallback`). A consumer keeps its position until it starts again, so the ids that commit
//! offsets are fenced, and a transaction that commits for a member from before the disaster puts that member
//! out. One that names no member puts out all of them. That still misses a consumer that is no member, or that
//! keeps its position as it joins again, so the catalog also holds such commits until the operator ends that.

#![deny(clippy::disallowed_methods, clippy::disallowed_types)]

mod aborts;
mod change;
mod coordinator;
mod fallback;
mod format;
mod gate;
mod id_state;
mod ids;
mod inquest;
mod key;
pub mod limits;
mod locator;
mod note;
mod outbox;
mod parts;
mod proof;
mod readers;
mod request;
mod state;
mod trims;

pub use change::{Change, Changes, Outcome};
pub use coordinator::{Asker, Coordinator, Read};
pub use fallback::{Fallbacks, Settler};
pub use gate::{Gate, Leaving, Ledger};
pub use ids::TransactionalIds;
pub use inquest::Inquests;
pub use key::TransactionKey;
pub use locator::Locator;
pub use note::{Enlistment, Marker, Note, Notes, QuestionId};
pub use outbox::{Outbox, Route, Routes};
pub use parts::{AbortedByPartition, MovedParts, Part, Parts};
pub use proof::{Outputs, Proof};
pub use readers::Readers;
pub use request::*;
pub use state::{Partitions, Transactions};
pub use trims::Trims;
