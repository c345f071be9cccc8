//! A connection on its way to a thread: from its login to a producers' thread, and if it has come to
//! consume, on from there.
//!
//! Fetches are long and produces are short, so on one thread acknowledgements would wait behind
//! replays (I10). Which of the two a client has come for shows only after its first few requests.
//!
//! Invariant: only a login makes one, so no request is served without a pass where one is needed.

use std::net::SocketAddr;
use std::rc::Rc;

use tokio::io::{AsyncRead, AsyncWrite};

use super::Connection;
use super::inbox::Inbox;
use crate::api::Api;
use crate::call::{Client, user_of};
use crate::pass::Pass;
use crate::{Backend, Closed, ConnectionId, Listener, Wire};

/// Nothing of it is in flight. Its next request may be in `inbox`.
pub struct Arrival<S> {
    pub stream: S,
    connection: ConnectionId,
    peer: SocketAddr,
    listener: Listener,
    pass: Option<Box<Pass>>,
    inbox: Inbox,
}

impl Api {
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
    ) -> Self {
        Self { stream, connection, peer, listener, pass, inbox: Inbox::default() }
    }

    pub fn user(&self) -> String {
        user_of(self.pass.as_deref(), self.peer)
    }

    /// Serves it until it hangs up (`None`) or has to be cut off. One that has come to consume is
    /// given back, for another thread to [serve](Self::serve).
    pub async fn serve_unless_consumer<B: Backend>(
        self,
        wire: Rc<Wire<B>>,
    ) -> Result<Option<Self>, Closed> {
        self.run(wire, true).await
    }

    /// Serves it until it hangs up (`Ok`) or has to be cut off.
    pub async fn serve<B: Backend>(self, wire: Rc<Wire<B>>) -> Result<(), Closed> {
        self.run(wire, false).await.map(drop)
    }

    async fn run<B: Backend>(
        self,
        wire: Rc<Wire<B>>,
        may_move: bool,
    ) -> Result<Option<Self>, Closed> {
        let Self { stream, connection, peer, listener, pass, inbox } = self;
        let client = Client { pass, ..Client::new(connection, peer, listener) };
        let moving = Connection::new(&wire, &client, stream, inbox, may_move).run().await?;
        Ok(moving.map(|(stream, inbox)| Self {
            stream,
            connection,
            peer,
            listener: client.listener,
            pass: client.pass,
            inbox,
        }))
    }
}
