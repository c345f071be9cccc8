//! Keeps the readers of one disk from delaying its writes.
//!
//! On a cloud volume reads and writes share one queue, so a write waits for every byte that was asked
//! for before it. Readers therefore wait here, where they delay nobody, and not in the disk.
//!
//! Invariant: however many threads read, a write finds at most [`BYTES_IN_FLIGHT`] of theirs ahead of
//! it. So they get the bandwidth that the writes leave, and nobody need know how much that is.

#![expect(clippy::disallowed_methods, reason = "this is the real disk")]

use std::io;
use std::sync::{Arc, Condvar, Mutex, MutexGuard, PoisonError};

use super::{BlockRead, DiskFile, SMALL_READ};

/// This takes half a millisecond of a disk of 250 MB/s. And on one that needs a millisecond for any
/// request, it still lets 130 MB/s through.
const BYTES_IN_FLIGHT: usize = 2 * SMALL_READ;
/// Enough to keep that much in flight, in the fragments of a busy log.
const THREADS_PER_READER: usize = 4;

#[derive(Default)]
pub struct ReadQueue {
    turns: Mutex<Turns>,
    changed: Condvar,
}

/// Reads start in order of arrival, so that small ones cannot starve a large one.
#[derive(Default)]
struct Turns {
    arrived: u64,
    started: u64,
    bytes_in_flight: usize,
}

impl ReadQueue {
    /// Calls `read` for each of `reads`, a few at a time, until one fails.
    fn run(
        &self,
        reads: Vec<BlockRead>,
        read: impl Fn(BlockRead) -> io::Result<()> + Sync,
    ) -> io::Result<()> {
        let (helpers, left) =
            (1..reads.len().min(THREADS_PER_READER), Mutex::new(reads.into_iter()));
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
        let mut turns = lock(&self.turns);
        let mine = turns.arrived;
        turns.arrived += 1;
        while turns.started != mine || turns.bytes_in_flight + bytes > BYTES_IN_FLIGHT {
            turns = self.changed.wait(turns).unwrap_or_else(PoisonError::into_inner);
        }
        turns.started += 1;
        turns.bytes_in_flight += bytes;
        drop(turns);
        self.changed.notify_all();

        let outcome = read();
        lock(&self.turns).bytes_in_flight -= bytes;
        self.changed.notify_all();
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
    use std::time::Duration;

    use super::*;

    #[test]
    fn many_readers_together_keep_within_the_bytes_in_flight_and_all_get_through() {
        let (queue, in_flight) = (ReadQueue::default(), AtomicUsize::new(0));
        let read = |BlockRead { buffer, .. }: BlockRead| {
            assert!(in_flight.fetch_add(buffer.len(), SeqCst) + buffer.len() <= BYTES_IN_FLIGHT);
            std::thread::sleep(Duration::from_micros(200));
            buffer.fill(1);
            in_flight.fetch_sub(buffer.len(), SeqCst);
            Ok(())
        };
        std::thread::scope(|scope| {
            for size in [4096, 20_000, 40_000, SMALL_READ, SMALL_READ] {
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
