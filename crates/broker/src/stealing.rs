//! An experiment: every connection is a task on one work-stealing runtime, and asks the node itself.
//!
//! Nothing is shared between connections, so there are no bundles, and no budget for all of them.

use std::cell::RefCell;
use std::io;
use std::ops::Range;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll};

use bytes::Bytes;
use futures::FutureExt;
use futures::future::Map;
use tokio::net::TcpStream;
use tokio::sync::{mpsc, oneshot, watch};
use weir_cold::{ColdReader, ReaderId};
use weir_node::{Reply, Request, View};
use weir_records::{Offset, PartitionId, RecordTime, Timestamp};
use weir_tier::History;
use weir_wire::{Backend, ConnectionId, Wire, serve};

use crate::client_threads::{Accepted, ClientThreads};
use crate::node_thread::{Input, NodeHandle};
use crate::{clock, threads};

pub(crate) fn spawn(parts: &ClientThreads, workers: usize) -> io::Result<mpsc::Sender<Accepted>> {
    let runtime = Box::leak(Box::new(threads::pool("clients", workers, 0)?));
    let (sender, mut accepted) = mpsc::channel::<Accepted>(64);
    let parts = parts.clone();
    runtime.spawn(async move {
        while let Some(Accepted { stream, from, id, seat }) = accepted.recv().await {
            let ClientThreads { node, cold, wire, .. } = parts.clone();
            tokio::spawn(Whole(Box::pin(async move {
                let view = RefCell::new((node.views.clone(), node.view()));
                let wire = Wire::new(Direct { node, cold, view }, wire);
                if let Ok(stream) = TcpStream::from_std(stream) {
                    let _ = serve(wire, stream, id, from).await;
                }
                drop(seat);
            })));
        }
    });
    Ok(sender)
}

/// A connection together with everything that it counts references to.
struct Whole(Pin<Box<dyn Future<Output = ()>>>);

// SAFETY: the future makes its own `Wire`, and no `Rc` or `RefCell` of that ever leaves it. Tasks
// are polled by one thread at a time.
#[allow(unsafe_code, reason = "the wire is written for one thread")]
unsafe impl Send for Whole {}

impl Future for Whole {
    type Output = ();

    fn poll(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<()> {
        self.0.as_mut().poll(context)
    }
}

struct Direct {
    node: NodeHandle,
    cold: ColdReader,
    view: RefCell<(watch::Receiver<Arc<View>>, Arc<View>)>,
}

impl Direct {
    fn history(&self) -> Arc<History> {
        self.view().catalog.history().clone()
    }
}

impl Backend for Direct {
    type Answer =
        Map<oneshot::Receiver<Reply>, fn(Result<Reply, oneshot::error::RecvError>) -> Reply>;

    fn view(&self) -> Arc<View> {
        let (views, copy) = &mut *self.view.borrow_mut();
        if views.has_changed().unwrap_or(false) {
            *copy = views.borrow_and_update().clone();
        }
        copy.clone()
    }

    fn ask(&self, request: Request) -> Self::Answer {
        let (sender, reply) = oneshot::channel();
        self.node.inbox.post([Input::Ask(request, sender)]);
        reply.map(|reply| reply.expect("the node answers every request"))
    }

    fn wall(&self) -> Timestamp {
        clock::wall()
    }

    fn read_cold(
        &self,
        connection: ConnectionId,
        partition: PartitionId,
        offset: Offset,
        max_bytes: usize,
    ) -> impl Future<Output = Option<Vec<Bytes>>> + 'static {
        let read =
            self.cold.read(self.history(), ReaderId(connection.0), partition, offset, max_bytes);
        async { read.await.ok() }
    }

    fn find_time_cold(
        &self,
        partition: PartitionId,
        offsets: Range<Offset>,
        time: Timestamp,
    ) -> impl Future<Output = Option<Option<RecordTime>>> + 'static {
        let search = self.cold.find_time(self.history(), partition, offsets, time);
        async { search.await.ok() }
    }

    fn newest_cold(
        &self,
        partition: PartitionId,
        offsets: Range<Offset>,
    ) -> impl Future<Output = Option<Option<RecordTime>>> + 'static {
        let search = self.cold.newest(self.history(), partition, offsets);
        async { search.await.ok() }
    }
}
