//! A consumer's connection, on its way from one thread to another.
//!
//! Fetches are long and produces are short, so on one thread acknowledgements would wait behind
//! replays (I10). Which of the two a client has come for shows only after its first few requests.

use std::net::SocketAddr;
use std::rc::Rc;

use tokio::io::{AsyncRead, AsyncWrite};

use super::Connection;
use super::inbox::Inbox;
use crate::api::Api;
use crate::call::Client;
use crate::security::Pass;
use crate::{Backend, Closed, ConnectionId, Wire};

/// Nothing of it is in flight. Its next request is in `inbox`.
pub struct Consumer<S> {
    pub(super) stream: S,
    pub(super) connection: ConnectionId,
    pub(super) peer: SocketAddr,
    pub(super) pass: Option<Box<Pass>>,
    pub(super) inbox: Inbox,
}

impl Api {
    /// A connection that sends this has come to consume.
    pub(super) fn marks_a_consumer(self) -> bool {
        use Api::*;
        matches!(
            self,
            Fetch | ListOffsets | JoinGroup | SyncGroup | Heartbeat | OffsetCommit | OffsetFetch
        )
    }
}

impl<S> Consumer<S> {
    pub fn map_stream<T, E>(self, map: impl FnOnce(S) -> Result<T, E>) -> Result<Consumer<T>, E> {
        let Self { stream, connection, peer, pass, inbox } = self;
        Ok(Consumer { stream: map(stream)?, connection, peer, pass, inbox })
    }

    /// Serves it until it hangs up (`Ok`) or has to be cut off.
    pub async fn serve<B: Backend>(self, wire: Rc<Wire<B>>) -> Result<(), Closed>
    where
        S: AsyncRead + AsyncWrite + Unpin,
    {
        let client = Client { pass: self.pass, ..Client::new(self.connection, self.peer) };
        let fresh = Connection::new(&wire, &client, self.stream);
        Connection { inbox: self.inbox, may_move: false, ..fresh }.run().await.map(drop)
    }
}
