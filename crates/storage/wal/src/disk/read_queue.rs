//! Keeps the readers of one disk from delaying its writes.
//!
//! On a cloud volume reads and writes share one queue, so a write waits for every byte that was asked
//! for before it. Readers therefore wait here, where they delay nobody, and not in the disk.
//!
//! Invariant: however many threads read, together they keep within one [`ReadLimit`]. So they get the
//! bandwidth that the writes leave, and nobody need know how much that is. A write never waits here.

#![expect(clippy::disallowed_methods, reason = "this is the real disk")]

use std::io;
use std::sync::{Arc, Condvar, Mutex, MutexGuard, OnceLock, PoisonError};
use std::time::{Duration, Instant};

use super::read_limit::ReadLimit;
use super::{BlockRead, DiskFile, SMALL_READ};

const MOST_THREADS_PER_READER: usize = 8;
/// With no write for this long, as in a full log, reads have the disk to themselves.
const IDLE_AFTER: Duration = Duration::from_millis(20);
/// A write that follows reads carries what piled up behind them. Were it taken for one that is alone,
/// each rise of the limit would justify the next.
const WRITES_SETTLE_IN: Duration = Duration::from_millis(5);
/// So reads pause now and then, to see what writes take without them, like BBR's ProbeRTT.
const PAUSE_EVERY: Duration = Duration::from_secs(1);
const PAUSE: Duration = Duration::from_millis(25);

/// Reads do not start in order of arrival. On a busy machine, all would then wait for the thread that is
/// next to be given a processor.
#[derive(Default)]
pub struct ReadQueue {
    traffic: Mutex<Traffic>,
    has_room: Condvar,
}

#[derive(Default)]
struct Traffic {
    limit: ReadLimit,
    /// The bytes of the reads.
    in_flight: usize,
    last_read_ended: Option<Instant>,
    last_write_ended: Option<Instant>,
    /// When a write was last alone, or reads last paused for one.
    last_probe: Option<Instant>,
    paused_until: Option<Instant>,
}

impl Traffic {
    fn wrote(&mut self, began: Instant, now: Instant) {
        self.last_write_ended = Some(now);
        let is_settled = self.last_read_ended.is_none_or(|ended| ended + WRITES_SETTLE_IN < began);
        if self.in_flight == 0 && is_settled {
            self.last_probe = Some(now);
            return self.limit.wrote_alone(now - began);
        }
        self.limit.wrote_among_reads(now - began, self.in_flight);
        if self.last_probe.is_none_or(|at| now - at > PAUSE_EVERY) {
            (self.last_probe, self.paused_until) = (Some(now), Some(now + PAUSE));
        }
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
        let to_keep_busy = (lock(&self.traffic).limit.bytes() * reads.len()).div_ceil(bytes.max(1));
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
        let paused_until = lock(&self.traffic).paused_until;
        if let Some(until) = paused_until {
            std::thread::sleep(until.saturating_duration_since(Instant::now()));
        }
        let is_full = |traffic: &mut Traffic| traffic.in_flight >= traffic.limit.bytes();
        let waited = self.has_room.wait_while(lock(&self.traffic), is_full);
        waited.unwrap_or_else(PoisonError::into_inner).in_flight += bytes;
        let outcome = read();

        let (now, mut traffic) = (Instant::now(), lock(&self.traffic));
        let Traffic { limit, in_flight, last_read_ended, last_write_ended, .. } = &mut *traffic;
        if last_write_ended.is_none_or(|ended| now - ended > IDLE_AFTER) {
            limit.delayed_nobody(*in_flight);
        }
        (*in_flight, *last_read_ended) = (*in_flight - bytes, Some(now));
        drop(traffic);
        self.has_room.notify_all();
        outcome
    }

    fn note_write(&self, began: Instant) {
        // A reader that has the lock may be waiting for a processor, and one write more tells little.
        if let Ok(mut traffic) = self.traffic.try_lock() {
            traffic.wrote(began, Instant::now());
        }
    }
}

/// All the files of a disk share its queue.
pub struct QueuedFile<F> {
    pub file: F,
    pub queue: Arc<ReadQueue>,
    /// That of an open file never changes.
    pub inode: OnceLock<super::Inode>,
    /// Held by whoever moves the file's position.
    pub position: Mutex<()>,
}

impl<F: DiskFile> DiskFile for QueuedFile<F> {
    fn read_behind_writes(&self, reads: Vec<BlockRead>) -> io::Result<()> {
        self.queue.run(reads, |BlockRead { at, buffer }| self.file.read_at(at, buffer))
    }

    fn inode(&self) -> io::Result<super::Inode> {
        match self.inode.get() {
            Some(inode) => Ok(*inode),
            None => self.file.inode().map(|inode| *self.inode.get_or_init(|| inode)),
        }
    }

    fn size(&self) -> io::Result<u64> {
        self.file.size()
    }

    fn is_blank(&self) -> bool {
        let _position = lock(&self.position);
        self.file.is_blank()
    }

    fn read_at(&self, at: u64, buffer: &mut [u8]) -> io::Result<()> {
        self.file.read_at(at, buffer)
    }

    fn write_at(&self, at: u64, bytes: &[u8]) -> io::Result<()> {
        let began = Instant::now();
        self.file.write_at(at, bytes).inspect(|()| self.queue.note_write(began))
    }

    fn write_pieces_at(&self, at: u64, pieces: &mut [io::IoSlice]) -> io::Result<()> {
        let _position = lock(&self.position);
        let began = Instant::now();
        self.file.write_pieces_at(at, pieces).inspect(|()| self.queue.note_write(began))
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
    use crate::disk::read_limit::MOST_BYTES;

    /// A disk of 200 MB/s takes 120 MB/s of writes, and in turn with them as many reads as are let
    /// in. Every other write comes just after the reads have ended.
    #[test]
    fn writes_that_grow_behind_reads_do_not_raise_the_limit() {
        let (mut traffic, mut now) = (Traffic::default(), Instant::now());
        for write in 0..20_000 {
            let is_reading = write >= 1000 && traffic.paused_until.is_none_or(|until| until <= now);
            let read = if is_reading { traffic.limit.bytes() } else { 0 };
            let took = Duration::from_micros(300 + read as u64 / (200 - 120));
            traffic.in_flight = if write % 2 == 0 { read } else { 0 };
            traffic.last_read_ended = is_reading.then_some(now).or(traffic.last_read_ended);
            traffic.wrote(now, now + took);
            now += took;
        }
        assert!(traffic.limit.bytes() < SMALL_READ, "{} bytes", traffic.limit.bytes());
    }

    #[test]
    fn many_readers_together_keep_within_the_bytes_in_flight_and_all_get_through() {
        let (queue, in_flight) = (ReadQueue::default(), AtomicUsize::new(0));
        let read = |BlockRead { buffer, .. }: BlockRead| {
            assert!(in_flight.fetch_add(buffer.len(), SeqCst) < MOST_BYTES);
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
