//! Resets a client's connection again, in case a bad link has lost the first reset.
//!
//! The kernel forgets a socket as it resets it. But a SYN between the same two ports makes the client's kernel
//! acknowledge the old connection, and ours then resets that (RFC 9293 §3.5.1, half-open connections).
//!
//! Invariant: no file stays open between two tries, and a new connection between those ports is left alone.

use std::io;
use std::net::SocketAddr;
use std::time::Duration;

use socket2::{Domain, SockRef, Socket, Type};
use tokio::net::{TcpListener, TcpStream};
use tokio::runtime::Handle;

const FIRST_AFTER: Duration = Duration::from_millis(250);
/// Each waits twice as long, so the last comes after half a minute.
const TRIES: u32 = 7;

/// Call it once the port is bound, so that a second broker is still refused that port.
pub(crate) fn allow_repeats(listener: &TcpListener) {
    // Without this, each reset is sent once.
    let _ = SockRef::from(listener).set_reuse_port(true);
}

/// The stream is about to be reset.
pub(crate) fn repeat(stream: &TcpStream) {
    if let (Ok(ours), Ok(theirs)) = (stream.local_addr(), stream.peer_addr())
        && let Ok(runtime) = Handle::try_current()
    {
        runtime.spawn(async move {
            for tries in 0..TRIES {
                tokio::time::sleep(FIRST_AFTER * (1 << tries)).await;
                let _ = send_a_syn(ours, theirs);
            }
        });
    }
}

fn send_a_syn(from: SocketAddr, to: SocketAddr) -> io::Result<()> {
    let socket = Socket::new(Domain::for_address(from), Type::STREAM, None)?;
    socket.set_nonblocking(true)?;
    socket.set_reuse_address(true)?;
    socket.set_reuse_port(true)?;
    socket.bind(&from.into())?;
    socket.connect(&to.into())
}
