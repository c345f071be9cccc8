//! A connection on its way to a thread: from its login to a producers' thread, and on from there if it
//! has come to consume, or if that thread is no longer its own.
//!
//! Fetches are long and produces are short, so on one thread acknowledgements would wait behind
//! replays (I10). Which of the two a client has come for shows only after its first few requests.
//!
//! Invariant: only a login makes one, so no request is served without a pass where one is needed.

use std::net::SocketAddr;
use std::rc::Rc;
use std::sync::Arc;

use tokio::io::{AsyncRead, AsyncWrite};
use weir_access::Principal;

use super::Connection;
use super::inbox::Inbox;
use super::liveness::Liveness;
use crate::accounts::Direction;
use crate::api::Api;
use crate::client::Client;
use crate::client::last_heard::LastHeard;
use crate::pass::Pass;
use crate::quirks::profile::ClientProfile;
use crate::{Backend, Closed, ConnectionId, Kernel, Listener, SendWindow, Wire};

/// Nothing of it is in flight. Its next request may be in `inbox`.
pub struct Arrival<S> {
    pub stream: S,
    client: Box<Client>,
    inbox: Inbox,
    liveness: Liveness,
    /// `None` until a request has shown it.
    role: Option<Role>,
    goes_apart: bool,
}

/// What kind of thread a connection should be on.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ThreadWish {
    pub role: Role,
    /// Its user is light beside a heavy one, so it should have a thread that is otherwise unused.
    pub goes_apart: bool,
}

/// What a connection has come for. Its first produce or consumer's request settles that for good.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Role {
    Producer,
    Consumer,
    /// A consumer, for as long as it reads in bulk from the bucket.
    Replayer,
}

impl Role {
    /// What a connection that has come for this is doing now.
    pub(super) fn at_present(self, client: &Client) -> Self {
        if self == Self::Consumer && client.fetcher.is_replaying.get() {
            Self::Replayer
        } else {
            self
        }
    }
}

impl Api {
    pub(super) fn role(self) -> Option<Role> {
        match self {
            Api::Produce => Some(Role::Producer),
            _ => self.marks_a_consumer().then_some(Role::Consumer),
        }
    }

    /// It could undo or delete something, if it were carried out after its client has gone.
    pub(crate) fn changes_something(self) -> bool {
        use Api::*;
        matches!(
            self,
            CreateTopics
                | DeleteTopics
                | CreatePartitions
                | DeleteRecords
                | AlterConfigs
                | IncrementalAlterConfigs
                | CreateAcls
                | DeleteAcls
                | AlterUserScramCredentials
                | AlterClientQuotas
                | DeleteGroups
                | OffsetDelete
        )
    }

    /// It must do nothing once its client has gone. A batch has its sequence instead, and a classic
    /// heartbeat only renews a session.
    pub(super) fn needs_a_live_client(self) -> bool {
        use Api::*;
        self.changes_something()
            || matches!(
                self,
                OffsetCommit
                    | JoinGroup
                    | SyncGroup
                    | LeaveGroup
                    | ConsumerGroupHeartbeat
                    | InitProducerId
                    | AddPartitionsToTxn
                    | AddOffsetsToTxn
                    | TxnOffsetCommit
                    | EndTxn
            )
    }

    /// A connection that sends this has come to consume.
    pub(crate) fn marks_a_consumer(self) -> bool {
        use Api::*;
        matches!(
            self,
            Fetch
                | ListOffsets
                | JoinGroup
                | SyncGroup
                | Heartbeat
                | ConsumerGroupHeartbeat
                | OffsetCommit
                | OffsetFetch
        )
    }
}

impl<S: AsyncRead + AsyncWrite + Unpin> Arrival<S> {
    pub(crate) fn new(
        stream: S,
        connection: ConnectionId,
        peer: SocketAddr,
        listener: Listener,
        pass: Option<Box<Pass>>,
        profile: ClientProfile,
        last_heard: LastHeard,
    ) -> Self {
        let mut client = Box::new(Client::new(connection, peer, listener, pass, profile));
        let mut liveness = Liveness::default();
        // Its login has been answered.
        if client.pass.as_ref().is_some_and(|it| !it.is_anonymous()) {
            liveness.note_written(last_heard.at().into_std());
        }
        client.producer.last_heard = last_heard;
        Self { stream, client, inbox: Inbox::default(), liveness, role: None, goes_apart: false }
    }

    pub fn id(&self) -> ConnectionId {
        self.client.connection
    }

    /// So none of its requests has waited through a pause that was over by then.
    pub fn note_connected_after(&mut self, time: tokio::time::Instant) {
        self.client.dating.connected_after = Some(time);
    }

    /// It is asked only while the socket is open.
    pub fn consult(&mut self, kernel: impl Kernel + 'static) {
        self.client.dating.kernel = Some(Box::new(kernel));
    }

    /// Call it before the first request is served.
    pub fn send_through(&mut self, window: Arc<dyn SendWindow>) {
        self.client.fetcher.window = Some(window);
    }

    pub fn user(&self) -> String {
        self.client.user()
    }

    /// `None` where nobody logs in.
    pub fn identity(&self) -> Option<Principal> {
        self.client.pass.as_ref().map(|pass| pass.identity().clone())
    }

    /// One that has yet to show it counts as a producer.
    pub fn role(&self) -> Role {
        self.role.unwrap_or(Role::Producer).at_present(&self.client)
    }

    pub fn wish(&self) -> ThreadWish {
        ThreadWish { role: self.role(), goes_apart: self.goes_apart }
    }

    /// Serves it until it hangs up (`None`) or has to be cut off. Before each request it asks whether it
    /// `belongs_here`. If not, it is given back once the earlier ones are answered, for another thread.
    pub async fn serve<B: Backend>(
        self,
        wire: Rc<Wire<B>>,
        belongs_here: &dyn Fn(ThreadWish) -> bool,
    ) -> Result<Option<Self>, Closed> {
        let Self { stream, client, inbox, liveness, role, .. } = self;
        let mut connection =
            Connection::new(&wire, &client, stream, inbox, liveness, role, belongs_here);
        if !connection.run().await? {
            return Ok(None);
        }
        let (stream, inbox, liveness, role) = connection.leave();
        let goes_apart = goes_apart(&wire, &client, role);
        Ok(Some(Self { stream, client, inbox, liveness, role, goes_apart }))
    }
}

#[inline]
pub(super) fn goes_apart<B>(wire: &Wire<B>, client: &Client, role: Option<Role>) -> bool {
    let direction = match role {
        Some(Role::Producer) => Direction::Writing,
        Some(Role::Consumer | Role::Replayer) => Direction::Reading,
        None => return false,
    };
    client.last_account().is_some_and(|it| wire.config.accounts.goes_apart(&it, direction))
}
