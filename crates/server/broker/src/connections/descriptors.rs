//! Shares out the process's file descriptors.
//!
//! Invariant (I5): nobody who can reach a port can take those that the log and the bucket need. Nor
//! can the log take those of the bucket, without which it would never empty.

use std::collections::VecDeque;
use std::time::Duration;

use tokio::net::{TcpListener, TcpStream};
use tokio::task::JoinHandle;
use tokio::time::sleep;

/// From Kafka's clients, unless that is over half of all. Half of them are for the log's segments.
const KEPT: u64 = 2048;
/// Of those, for cold reads.
const KEPT_FOR_GETS: usize = 160;
/// The unauthenticated clients on one port may have this fraction of what is kept.
const UNAUTHENTICATED_SHARE: u64 = 8;

/// Every thread that waits for sockets or timers takes four, and there are four kinds that can be many.
/// So this leaves them a third of what is kept.
const KEPT_FOR_EACH_THREAD: u64 = 48;

/// After a failure to accept, which would otherwise repeat at once.
pub(crate) const ACCEPT_AGAIN_AFTER: Duration = Duration::from_millis(10);

/// `for_log` is how many the log may come to hold. The clients always have half of all.
pub(crate) fn for_clients(for_log: usize, for_gets: usize) -> usize {
    let all = weir_process::allow_many_files();
    let kept =
        kept().max(kept() / 2 + for_log as u64) + for_gets.saturating_sub(KEPT_FOR_GETS) as u64;
    (all - kept.min(all / 2)) as usize
}

/// The most that cold reads may have. Those beyond what is kept only make some replays faster, so a low limit allows none.
pub(crate) fn for_gets() -> usize {
    KEPT_FOR_GETS + (weir_process::allow_many_files() / 2 - kept()) as usize / 8
}

/// The most segments that a log may have, whatever its capacity. A small one has 64.
pub(crate) fn most_for_log() -> usize {
    (weir_process::allow_many_files() / 2 - kept() / 2).max(64) as usize
}

/// As many threads of one kind as are wanted, or as a low limit on open files allows.
pub(crate) fn threads_within_limit(wanted: u8) -> usize {
    u64::from(wanted).min(kept() / KEPT_FOR_EACH_THREAD).max(1) as usize
}

/// Accepts for ever on a port that anybody may dial. `start` spawns the task that owns a connection.
///
/// When there are too many, the oldest is ended. If the newest were refused, a few idle sockets could
/// lock out the operator or a peer.
pub(crate) async fn accept_unauthenticated<T>(
    listener: TcpListener,
    start: impl Fn(TcpStream) -> JoinHandle<T>,
) {
    let most = (kept() / UNAUTHENTICATED_SHARE) as usize;
    let mut unauthenticated = VecDeque::<JoinHandle<T>>::new();
    loop {
        let Ok((stream, _)) = listener.accept().await else {
            sleep(ACCEPT_AGAIN_AFTER).await;
            continue;
        };
        unauthenticated.retain(|task| !task.is_finished());
        if unauthenticated.len() >= most
            && let Some(oldest) = unauthenticated.pop_front()
        {
            oldest.abort();
            // Its socket is closed only once it has ended.
            let _ = oldest.await;
        }
        unauthenticated.push_back(start(stream));
    }
}

fn kept() -> u64 {
    KEPT.min(weir_process::allow_many_files() / 2)
}
