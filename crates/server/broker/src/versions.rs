//! Dates a request by when the kernel got it, and not by when a thread came to read it.
//!
//! The kernel has two clocks for that. One is steady, but coarse. The other is exact, but is the time of
//! day, which can jump. So the exact one counts only where the steady one agrees with it.
//!
//! Invariant: a client that has learnt of a version from this broker is never dated before that.

use std::collections::VecDeque;
use std::os::fd::RawFd;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Mutex};
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use tokio::time::Instant;
use weir_kafka::{Kernel, Received};
use weir_process::sockets;
use weir_types::CatalogVersion;

/// The steady clock counts in ticks of up to 10 ms, and may be a few of them behind.
const KERNEL_IS_OFF_BY: Duration = Duration::from_millis(30);
const VERSIONS_REMEMBERED: usize = 4096;

/// Since when this broker's copy of the catalog has had each of its latest versions.
#[derive(Clone, Default)]
pub(crate) struct Versions(Arc<Mutex<VecDeque<(Instant, SystemTime, CatalogVersion)>>>);

/// When the bytes that were last read from a socket had reached it, in nanoseconds since 1970. Zero if
/// the kernel has not said.
#[derive(Clone, Default)]
pub(crate) struct LastRead(Arc<AtomicU64>);

pub(crate) struct ClientSocket {
    pub socket: RawFd,
    pub last_read: LastRead,
    pub versions: Versions,
}

impl Versions {
    /// Call it before anybody can learn of the version from this broker.
    pub fn note(&self, version: CatalogVersion) {
        let mut versions = self.0.lock().expect("a panic ends the process");
        if versions.back().is_none_or(|&(.., last)| last != version) {
            if versions.len() == VERSIONS_REMEMBERED {
                versions.pop_front();
            }
            versions.push_back((Instant::now(), SystemTime::now(), version));
        }
    }

    /// For bytes that came no later than `at`, and exactly at `stamp` unless the clock has jumped.
    fn seen(&self, at: Instant, stamp: Option<SystemTime>) -> CatalogVersion {
        let is_later = |since: Instant, time: SystemTime| {
            let is_close = since + 2 * KERNEL_IS_OFF_BY > at;
            since > at || (is_close && stamp.is_some_and(|stamp| time > stamp))
        };
        let versions = self.0.lock().expect("a panic ends the process");
        let then = versions.iter().rfind(|&&(since, time, _)| !is_later(since, time));
        then.map(|&(.., version)| version).unwrap_or_default()
    }
}

impl LastRead {
    /// `stamp` counts from 1970.
    pub fn came_at(&self, stamp: Option<Duration>) {
        self.0.store(stamp.map_or(0, |it| it.as_nanos() as u64), Relaxed);
    }

    fn get(&self) -> Option<SystemTime> {
        let nanos = self.0.load(Relaxed);
        (nanos != 0).then(|| UNIX_EPOCH + Duration::from_nanos(nanos))
    }
}

impl Kernel for ClientSocket {
    fn last_bytes(&self) -> Option<Received> {
        let age = sockets::since_last_bytes(self.socket)?;
        let at = Instant::now().checked_sub(age.saturating_sub(KERNEL_IS_OFF_BY))?;
        let stamp = self.last_read.get();
        let exact_age = stamp.and_then(|stamp| stamp.elapsed().ok());
        let exact_age = exact_age.filter(|exact| exact.abs_diff(age) <= KERNEL_IS_OFF_BY);
        let seen = self.versions.seen(at, exact_age.and(stamp));
        Some(Received {
            seen,
            at: exact_age.map_or(Some(at), |age| Instant::now().checked_sub(age)),
        })
    }

    fn age_of_last_read(&self) -> Duration {
        self.last_read.get().and_then(|stamp| stamp.elapsed().ok()).unwrap_or_default()
    }

    fn has_unread_bytes(&self) -> bool {
        sockets::has_unread_bytes(self.socket)
    }

    fn has_hung_up(&self) -> bool {
        cfg!(target_os = "linux") && sockets::has_ended_in_order(self.socket).is_some()
    }

    fn has_read_all(&self) -> Option<bool> {
        let is_orderly = sockets::has_ended_in_order(self.socket)?;
        Some(is_orderly && self.has_acknowledged_all())
    }

    fn has_acknowledged_all(&self) -> bool {
        sockets::unacknowledged_bytes(self.socket) == 0
    }

    fn retransmissions(&self) -> u32 {
        sockets::retransmissions(self.socket)
    }
}

#[cfg(test)]
mod tests {
    use tokio::io::{AsyncReadExt, AsyncWriteExt};
    use tokio::net::{TcpListener, TcpStream};

    use super::*;
    use crate::socket::Tcp;

    #[cfg(target_os = "linux")]
    #[tokio::test]
    async fn bytes_are_dated_between_two_versions_however_close_those_are() {
        use std::os::fd::AsRawFd;

        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        sockets::ask_for_timestamps(listener.as_raw_fd());
        let mut client = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
        let (stream, _) = listener.accept().await.unwrap();
        let (socket, last_read, versions) =
            (stream.as_raw_fd(), LastRead::default(), Versions::default());
        let mut served = Tcp::new(stream);
        served.last_read = Some(last_read.clone());
        let kernel = ClientSocket { socket, last_read, versions };
        // The kernel begins to stamp a moment after it is first asked to.
        while kernel.last_read.get().is_none() {
            client.write_u8(0).await.unwrap();
            served.read_u8().await.unwrap();
        }
        kernel.versions.note(CatalogVersion(1));
        client.write_u8(0).await.unwrap();
        served.stream().unwrap().peek(&mut [0]).await.unwrap();
        kernel.versions.note(CatalogVersion(2));
        served.read_u8().await.unwrap();
        let stamp = kernel.last_read.get();
        let (at, ..) = *kernel.versions.0.lock().unwrap().back().unwrap();
        assert_eq!(kernel.versions.seen(at, stamp), CatalogVersion(1));
        assert_eq!(kernel.versions.seen(at, None), CatalogVersion(2));
    }
}
