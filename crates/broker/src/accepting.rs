//! Accepts Kafka connections, and deals them out to the threads that serve them.
//!
//! Invariant (P9): the port does not listen until the broker has caught up. A client that is
//! refused tries another broker at once, where one that was told "no such topic" might believe it.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use tokio::net::{TcpSocket, TcpStream};
use tokio::sync::{Semaphore, mpsc};
use weir_node::Event;
use weir_wire::ConnectionId;

use crate::client_threads::Accepted;
use crate::descriptors;
use crate::node_thread::NodeHandle;

const BACKLOG: u32 = 4096;

pub(crate) async fn accept(
    socket: TcpSocket,
    node: NodeHandle,
    threads: Vec<mpsc::Sender<Accepted>>,
) -> io::Result<()> {
    let limit = descriptors::for_clients();
    let seats = Arc::new(Semaphore::new(limit));
    node.wait_for(|view| view.caught_up).await;
    let listener = socket.listen(BACKLOG)?;
    tracing::info!(address = %listener.local_addr()?, "serving Kafka clients");

    let mut was_full = false;
    for (id, thread) in (0..).map(ConnectionId).zip(threads.iter().cycle()) {
        let Ok((stream, from)) = listener.accept().await else {
            tokio::time::sleep(descriptors::ACCEPT_AGAIN_AFTER).await;
            continue;
        };
        if node.views.borrow().superseded {
            continue;
        }
        let seat = seats.clone().try_acquire_owned();
        let is_full = seat.is_err();
        if is_full != was_full {
            was_full = is_full;
            let advice = || format!("refusing more than {limit}; raise the limit on open files");
            node.tell(Event::Alarm("connections", is_full.then(advice)));
        }
        if let (Ok(seat), Ok(stream)) = (seat, prepare(stream)) {
            let _ = thread.send(Accepted { stream, from, id, seat }).await;
        }
    }
    Ok(())
}

fn prepare(stream: TcpStream) -> io::Result<std::net::TcpStream> {
    stream.set_nodelay(true)?;
    // A van that drives into a tunnel never says goodbye.
    let keepalive = socket2::TcpKeepalive::new().with_time(Duration::from_secs(300));
    socket2::SockRef::from(&stream).set_tcp_keepalive(&keepalive)?;
    stream.into_std()
}
