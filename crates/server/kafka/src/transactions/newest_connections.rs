//! Tells a classic producer's late request from its present ones.
//!
//! Such a producer keeps its epoch, so nothing in a request says which transaction it belongs to. But a
//! client gives a request up only with its connection, and sends what follows on a newer one.
//!
//! Invariant: once a producer has used a connection for some purpose, no older one is served for that purpose.
//! The older one is closed, so a client that does still wait there asks again.
//!
//! The newer connection may have been to another broker, while that was the coordinator. So a connection that has
//! served an earlier term is closed likewise if it brings an ending. That matters behind a proxy, which can hide
//! that the client has gone (`connection/liveness`).

use std::collections::HashMap;
use std::sync::{Arc, Mutex};

use weir_types::{ProducerEpoch, TransactionProtocol};

use super::{instance, protocol};
use crate::api::Api;
use crate::call::Call;
use crate::{Backend, Closed, ConnectionId};

/// A producer is remembered until at least so many others have been noted (I5).
const MOST_RECENT: usize = 1 << 16;

/// One for all the threads of a broker.
#[derive(Clone, Debug, Default)]
pub struct NewestConnections(Arc<Mutex<Tables>>);

#[derive(Debug, Default)]
struct Tables {
    recent: HashMap<(ProducerEpoch, Purpose), ConnectionId>,
    earlier: HashMap<(ProducerEpoch, Purpose), ConnectionId>,
}

/// A client may have a connection to one broker for each of these.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) enum Purpose {
    Records,
    Offsets,
    Coordinator,
}

impl NewestConnections {
    pub(crate) fn admit(
        &self,
        of: ProducerEpoch,
        purpose: Purpose,
        on: ConnectionId,
    ) -> Result<(), Closed> {
        let Tables { recent, earlier } =
            &mut *self.0.lock().expect("nothing panics while it is locked");
        if recent.len() >= MOST_RECENT {
            *earlier = std::mem::take(recent);
        }
        let key = (of, purpose);
        let newest = recent.entry(key).or_insert_with(|| earlier.remove(&key).unwrap_or(on));
        *newest = on.max(*newest);
        if *newest == on { Ok(()) } else { Err(Closed::Replaced) }
    }
}

/// For any request but a produce.
pub(crate) fn admit<B>(
    call: &Call<B>,
    purpose: Purpose,
    producer: i64,
    epoch: i16,
) -> Result<(), Closed> {
    let is_classic = protocol(call.frame.api, call.frame.version) == TransactionProtocol::Classic;
    let Some(of) = instance(call.client, producer, epoch).filter(|_| is_classic) else {
        return Ok(());
    };
    call.wire.config.newest_connections.admit(of, purpose, call.client.connection)
}

/// For a request to the coordinator of this transactional id.
pub(crate) fn admit_across_terms<B: Backend>(call: &Call<B>, id: &str) -> Result<(), Closed> {
    let view = call.view();
    let Some(shard) = view.catalog.shard_of_group(id) else { return Ok(()) };
    let Some(leader) = view.leader(shard).filter(|it| it.broker == call.wire.config.me) else {
        return Ok(());
    };
    let last = call.client.producer.coordinated_in.replace(Some((shard, leader.term)));
    let may_be_late = last.is_some_and(|(of, term)| of == shard && term < leader.term)
        && call.frame.api == Api::EndTxn
        && protocol(Api::EndTxn, call.version()) == TransactionProtocol::Classic
        && call.client.profile.get().repeats_an_ending(call.version());
    if may_be_late { Err(Closed::EndingMayBeLate) } else { Ok(()) }
}
