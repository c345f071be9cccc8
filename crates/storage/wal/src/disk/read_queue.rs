//! Keeps the readers of one disk from delaying its writes.
//!
//! On a cloud volume reads and writes share one queue, so a write waits for every byte that was asked
//! for before it. Readers therefore wait here, where they delay nobody, and not in the disk.
//!
//! Invariant: however many threads read, a write finds few of their bytes ahead of it: one small read on
//! a quick disk, and [`MOST_IN_FLIGHT`] more on any. So they get the bandwidth that the writes leave, and
//! nobody need know how much that is.

#![expect(clippy::disallowed_methods, reason = "this is the real disk")]

use std::io;
use std::sync::{Arc, Condvar, Mutex, MutexGuard, PoisonError};
use std::time::{Duration, Instant};

use super::{BlockRead, DiskFile, SMALL_READ};

/// In bytes a second. Enough is kept in flight for this rate, at the latency of the disk when it is idle.
/// More would only wait in its queue.
const WANTED_RATE: f64 = 128e6;
const MOST_IN_FLIGHT: usize = 256 << 10;
const MOST_THREADS_PER_READER: usize = 8;

/// Reads do not start in order of arrival. On a busy machine, all would then wait for the thread that is
/// next to be given a processor.
#[derive(Default)]
pub struct ReadQueue {
    state: Mutex<InFlight>,
    has_room: Condvar,
}

#[derive(Default)]
struct InFlight {
    bytes: usize,
    /// Of all reads so far. Recent ones would tell of the queue that they made themselves.
    quickest: Option<Duration>,
}

impl InFlight {
    /// No read starts while this much is in flight.
    fn limit(&self) -> usize {
        let latency = self.quickest.unwrap_or_default().as_secs_f64();
        ((latency * WANTED_RATE) as usize).clamp(1, MOST_IN_FLIGHT)
    }
}

impl ReadQueue {
    /// Calls `read` for each of `reads`, a few at a time, until one fails.
    fn run(
        &self,
        reads: Vec<BlockRead>,
        read: impl Fn(BlockRead) -> io::Result<()> + Sync,
    ) -> io::Result<()> {
        let bytes: usize = reads.iter().map(|it| it.buffer.len()).sum();
        let to_keep_busy = (lock(&self.state).limit() * reads.len()).div_ceil(bytes.max(1));
        let helpers = 1..to_keep_busy.min(reads.len()).min(MOST_THREADS_PER_READER);
        let left = Mutex::new(reads.into_iter());
        let work = || {
            let mut next = std::iter::from_fn(|| lock(&left).next());
            next.try_for_each(|it| self.in_turn(it.buffer.len(), || read(it)))
        };
        std::thread::scope(|scope| {
            // With no thread to be had, this one does it all.
            let helper = |_| std::thread::Builder::new().spawn_scoped(scope, work).ok();
            let helpers: Vec<_> = helpers.filter_map(helper).collect();
            let joined = helpers.into_iter().map(|it| it.join().expect("a read does not panic"));
            std::iter::once(work()).chain(joined).collect()
        })
    }

    fn in_turn<T>(&self, bytes: usize, read: impl FnOnce() -> T) -> T {
        assert!(bytes <= SMALL_READ, "a read is cut into parts before it is queued");
        let waited = self.has_room.wait_while(lock(&self.state), |it| it.bytes >= it.limit());
        waited.unwrap_or_else(PoisonError::into_inner).bytes += bytes;
        let began = Instant::now();
        let outcome = read();
        let (took, mut state) = (began.elapsed(), lock(&self.state));
        state.bytes -= bytes;
        state.quickest = Some(state.quickest.map_or(took, |quickest| quickest.min(took)));
        drop(state);
        self.has_room.notify_all();
        outcome
    }
}

/// All the files of a disk share its queue.
pub struct QueuedFile<F> {
    pub file: F,
    pub queue: Arc<ReadQueue>,
}

impl<F: DiskFile> DiskFile for QueuedFile<F> {
    fn read_behind_writes(&self, reads: Vec<BlockRead>) -> io::Result<()> {
        self.queue.run(reads, |BlockRead { at, buffer }| self.file.read_at(at, buffer))
    }

    fn size(&self) -> io::Result<u64> {
        self.file.size()
    }

    fn read_at(&self, at: u64, buffer: &mut [u8]) -> io::Result<()> {
        self.file.read_at(at, buffer)
    }

    fn write_at(&self, at: u64, bytes: &[u8]) -> io::Result<()> {
        self.file.write_at(at, bytes)
    }

    fn sync(&self) -> io::Result<()> {
        self.file.sync()
    }

    fn forget_cached(&self) {
        self.file.forget_cached();
    }
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};

    use super::*;

    #[test]
    fn a_disk_has_no_more_in_flight_than_its_latency_calls_for() {
        let limit =
            |micros| InFlight { bytes: 0, quickest: Some(Duration::from_micros(micros)) }.limit();
        assert!(limit(100) < 16 << 10 && limit(1000) > 100 << 10);
        assert_eq!(limit(50_000), MOST_IN_FLIGHT);
    }

    #[test]
    fn many_readers_together_keep_within_the_bytes_in_flight_and_all_get_through() {
        let (queue, in_flight) = (ReadQueue::default(), AtomicUsize::new(0));
        let read = |BlockRead { buffer, .. }: BlockRead| {
            assert!(in_flight.fetch_add(buffer.len(), SeqCst) < MOST_IN_FLIGHT);
            std::thread::sleep(Duration::from_millis(3));
            buffer.fill(1);
            in_flight.fetch_sub(buffer.len(), SeqCst);
            Ok(())
        };
        std::thread::scope(|scope| {
            for size in [12_000, 20_000, 40_000, SMALL_READ, SMALL_READ] {
                let (queue, read) = (&queue, &read);
                scope.spawn(move || {
                    let mut memory = vec![0; 1 << 20];
                    let reads = memory.chunks_mut(size).map(|buffer| BlockRead { at: 0, buffer });
                    queue.run(reads.collect(), read).unwrap();
                    assert!(memory.iter().all(|&byte| byte == 1));
                });
            }
        });
    }
}
