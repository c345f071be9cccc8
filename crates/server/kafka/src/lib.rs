//! Kafka's protocol: frames in, questions to a [`Backend`], frames out.
//!
//! This is the only crate that speaks Kafka's types. Names become ids here, `-1` becomes `None`,
//! and refusals become error codes. Nothing that it remembers outlives the process.
//!
//! Start at [`log_in`], and then `connection`. A produce goes from there to `produce`; any other request
//! goes through `dispatch::routing` to a thread, and through `dispatch` to the module that answers it.
//!
//! | subject | modules |
//! |---|---|
//! | one client's socket | `listener`, `connection`, `closed` |
//! | who the client is | `login`, `security`, `pass` |
//! | what is remembered of a client | `client`, `received` |
//! | bounds on memory | `budget` |
//! | one request | `api`, `frame`, `codec`, `response`, `call`, `dispatch` |
//! | records | `produce`, `producer_id`, `fetcher`, `fetch`, `offsets` |
//! | the other requests | `api_versions`, `metadata`, `groups`, `transactions`, `admin`, `undelete` |
//! | who uses what, and whose turn it is | `accounts` |
//! | slow work | `fairness` |
//! | Kafka's words for Weir's | `names`, `leaders`, `codes` |
//! | what some clients need | `quirks` |
//! | what the operator sees | `meters`, `audit` |
//! | the rest of the broker | `backend` |

mod accounts;
mod admin;
mod api;
mod api_versions;
pub mod audit;
mod backend;
mod budget;
mod call;
mod client;
mod closed;
mod codec;
mod codes;
mod connection;
mod current_view;
mod dispatch;
mod fairness;
mod fetch;
mod fetcher;
mod frame;
mod groups;
mod leaders;
mod listener;
mod login;
mod metadata;
mod meters;
mod names;
mod offsets;
mod pass;
mod produce;
mod producer_id;
mod quirks;
mod received;
mod response;
mod security;
mod transactions;
mod undelete;
mod version_6;
mod zones;

use std::net::SocketAddr;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use tokio::io::{AsyncRead, AsyncWrite};
use weir_types::BrokerId;

pub use accounts::{Accounts, Name, Usage};
pub use backend::{Backend, ConnectionId, Kernel, Lag, LagKind, Probed, SendWindow};
pub use closed::Closed;
pub use connection::{Arrival, Role, ThreadWish};
pub use dispatch::routing::{Forwarded, Routes};
pub use fairness::{COLD_COPIES_PART, Fairness};
pub use fetch::{BytesByRack, ReaderRack};
pub use fetcher::Crowd;
pub use groups::assignment::assigned_partitions;
pub use listener::{Listener, Methods};
pub use login::{log_in, log_in_by_certificate};
pub use meters::{ClientTotals, MOST_TOPICS, Meters, TopicTotals};
pub use pass::tokens::{TimeOfDay, Tokens};
pub use quirks::hang_ups::HangUps;
pub use quirks::kafkajs::RecentRewinds;
pub use quirks::stale_metadata::StaleMetadata;
pub use received::Received;
pub use security::Security;

use budget::Budget;
use connection::ReadBuffer;
use fetcher::Sessions;
use groups::pattern::RecentPatterns;
use meters::ThreadMeters;
pub use produce::WaitingUsers;
use produce::{RecentTopics, SpareLists};
use quirks::gaps::Gaps;
pub use transactions::newest_connections::NewestConnections;

#[derive(Clone, Debug)]
pub struct WireConfig {
    pub me: BrokerId,
    pub auto_create_topics: bool,
    /// A topic that is created again begins at 0.
    pub reuse_offsets: bool,
    /// For a topic whose creator does not say.
    pub default_partitions: u32,
    /// A connection is not read while its unanswered requests and unsent responses exceed this.
    pub connection_bytes: usize,
    /// The same for all of a thread's connections together, beyond a small allowance for each.
    pub thread_bytes: usize,
    /// While a user has used up its share of that, a client of its that sits on some for this long is cut off.
    pub patience: Duration,
    /// How long a connection may keep the processor before the others get a turn.
    pub turn: Duration,
    /// The most records in one response to a fetch, whatever the client allows.
    pub fetch_bytes: usize,
    /// For all of a thread's fetch sessions. Clients that get none send full requests instead.
    pub session_bytes: usize,
    /// For the tables that a thread's connections keep between requests, beyond a small allowance for each.
    pub table_bytes: usize,
    /// `None` lets anybody do anything.
    pub security: Option<Arc<Security>>,
    pub hang_ups: HangUps,
    pub rewinds: RecentRewinds,
    pub accounts: Accounts,
    pub gaps: Arc<Gaps>,
    pub newest_connections: NewestConnections,
    pub fairness: Arc<Fairness>,
    pub crowd: Arc<Crowd>,
    pub routes: Routes,
    pub bytes_by_rack: BytesByRack,
    pub meters: Meters,
    pub stale_metadata: StaleMetadata,
    pub waiting_users: WaitingUsers,
}

impl Default for WireConfig {
    fn default() -> Self {
        Self {
            me: BrokerId(0),
            auto_create_topics: false,
            reuse_offsets: false,
            default_partitions: 1,
            connection_bytes: 2 << 20,
            thread_bytes: 256 << 20,
            patience: Duration::from_secs(3),
            turn: Duration::from_micros(300),
            fetch_bytes: 16 << 20,
            session_bytes: 64 << 20,
            table_bytes: 64 << 20,
            security: None,
            hang_ups: HangUps::default(),
            rewinds: RecentRewinds::default(),
            gaps: Arc::new(Gaps::new()),
            newest_connections: NewestConnections::default(),
            accounts: Accounts::default(),
            fairness: Fairness::new(None, 1 << 30),
            crowd: Arc::new(Crowd::new(Duration::from_millis(8))),
            routes: Routes::default(),
            bytes_by_rack: BytesByRack::default(),
            meters: Meters::default(),
            stale_metadata: StaleMetadata::default(),
            waiting_users: WaitingUsers::default(),
        }
    }
}

/// What the connections of one thread share.
pub struct Wire<B> {
    backend: B,
    config: WireConfig,
    budget: Budget,
    tables: Budget,
    read_buffer: ReadBuffer,
    spare_lists: SpareLists,
    recent_topics: RecentTopics,
    sessions: Sessions,
    patterns: RecentPatterns,
    meters: ThreadMeters,
    /// What it counts under in every account.
    thread: usize,
    /// Connections that have used up a turn wait here for their next, and one goes between two looks at the
    /// sockets. So any other connection waits for one such turn, and not for one of each.
    line_for_turns: tokio::sync::Mutex<()>,
    batches_under_way: std::cell::Cell<usize>,
}

impl<B: Backend> Wire<B> {
    pub fn backend(&self) -> &B {
        &self.backend
    }

    /// Logs a client in and serves it, all on this thread, as no broker does.
    pub async fn serve_alone(
        self: Rc<Self>,
        stream: impl AsyncRead + AsyncWrite + Unpin,
        connection: ConnectionId,
        peer: SocketAddr,
        listener: Listener,
    ) -> Result<(), Closed> {
        let (security, view) = (self.config.security.as_deref(), || self.backend.view());
        let arrival = log_in(security, view, &|| (), stream, connection, peer, listener).await?;
        // It moves once if it comes to consume, as it would in a broker.
        let Some(consumer) =
            arrival.serve(self.clone(), &|wish| wish.role == Role::Producer).await?
        else {
            return Ok(());
        };
        consumer.serve(self, &|_| true).await.map(drop)
    }

    pub fn new(backend: B, config: WireConfig) -> Rc<Self> {
        Rc::new(Self {
            backend,
            budget: Budget::new(config.thread_bytes),
            tables: Budget::new(config.table_bytes),
            read_buffer: ReadBuffer::default(),
            spare_lists: SpareLists::default(),
            recent_topics: RecentTopics::default(),
            sessions: Sessions::new(config.session_bytes),
            patterns: RecentPatterns::default(),
            meters: config.meters.for_a_thread(),
            thread: config.accounts.next_thread(),
            line_for_turns: Default::default(),
            batches_under_way: Default::default(),
            config,
        })
    }
}
