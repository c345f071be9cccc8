//! The thread that writes the log, unless it has lent the log to the first shard thread.
//!
//! A write takes whatever all the replicas have asked for since the last one. So the slower the disk,
//! the more each fsync carries.
//!
//! To hand a write to another thread and hear back from it costs two wake-ups, which take longer than
//! a quick disk does. So the first shard thread makes the writes itself while [`QuickWrites`] allows it.
//! If such a write is slow after all, this thread runs the other's tasks until it has ended.
//!
//! Invariant: whoever takes the waiting flushes holds the log, so they are written in order. A disk that
//! stalls holds up no machine for more than a few milliseconds.

use std::collections::BTreeMap;
use std::io;
use std::sync::{Arc, Condvar, Mutex, MutexGuard};
use std::time::{Duration, Instant};

use tokio::runtime::Handle;
use tokio::sync::{Notify, oneshot};
use weir_log::Change;
use weir_node::{Address, Event, Flush};
use weir_wal::{LARGEST_WRITE, Log, LogError};

use crate::node_handle::{Input, NodeHandle};
use crate::quick_writes::QuickWrites;
use crate::threads::MachineThread;

const LOOK_AT_DISK_EVERY: Duration = Duration::from_millis(250);
/// How often it looks at a log that it may have lent, and for how long after the last write.
const WATCH_EVERY: Duration = Duration::from_millis(5);
const WATCH_FOR: Duration = Duration::from_millis(100);
const STAND_IN_AFTER: Duration = Duration::from_millis(1);

/// A machine's way to the log. Once every clone is dropped and all is written, the log is handed back.
#[derive(Clone)]
pub(crate) struct Flushes(Arc<Open>);

struct Open(Arc<LogThread>);

pub(crate) struct LogThread {
    state: Mutex<State>,
    /// For the log's thread, while it sleeps and while it stands in.
    changed: Condvar,
    returned: Notify,
    /// For the first shard thread.
    write_is_due: Notify,
    first: MachineThread,
    node: NodeHandle,
}

struct State {
    /// `None` while either thread is using it.
    log: Option<Box<Log>>,
    flushes: Vec<(Address, Flush)>,
    /// The log's thread is to have the log next.
    is_wanted: bool,
    /// That thread will look again within [`WATCH_EVERY`].
    is_watched: bool,
    is_closed: bool,
    written_at: Instant,
    quick_writes: QuickWrites,
}

impl Flushes {
    /// It is not written before [`Self::start_writing`].
    pub fn push(&self, from: Address, flush: Flush) {
        self.0.0.lock().flushes.push((from, flush));
    }

    pub fn start_writing(&self) {
        let shared = &self.0.0;
        let state = shared.lock();
        if state.flushes.is_empty() {
            return;
        }
        let is_on_first = Handle::current().id() == shared.first.handle().id();
        if is_on_first && state.may_lend() {
            shared.write_is_due.notify_one();
        } else {
            shared.wake(state);
        }
    }
}

impl Drop for Open {
    fn drop(&mut self) {
        let mut state = self.0.lock();
        state.is_closed = true;
        self.0.wake(state);
    }
}

impl LogThread {
    /// Starts the log's thread and the `first` shard thread.
    pub fn spawn(
        log: Log,
        overwrite_within: Duration,
        first: MachineThread,
        node: NodeHandle,
        hand_back: oneshot::Sender<Log>,
    ) -> io::Result<Flushes> {
        node.tell(Event::Space(log.space()));
        let now = Instant::now();
        let state = Mutex::new(State {
            log: Some(Box::new(log)),
            flushes: Vec::new(),
            is_wanted: true,
            is_watched: false,
            is_closed: false,
            written_at: now,
            quick_writes: QuickWrites::new(now),
        });
        let (changed, returned, write_is_due) = Default::default();
        let this = Arc::new(Self { state, changed, returned, write_is_due, first, node });
        let (own, lender) = (this.clone(), this.clone());
        std::thread::Builder::new().name("log".into()).spawn(move || {
            weir_process::ask_for_short_turns();
            drop(hand_back.send(or_exit(own.run(overwrite_within))));
        })?;
        this.first.spawn(move || {
            loop {
                lender.first.run_until(lender.write_is_due.notified());
                or_exit(lender.borrow_and_write());
            }
        })?;
        Ok(Flushes(Arc::new(Open(this))))
    }

    fn run(&self, overwrite_within: Duration) -> Result<Log, LogError> {
        let (mut patience, mut look_at) = (Duration::ZERO, Instant::now());
        let opened = look_at;
        loop {
            let (mut log, flushes, is_closed) = self.wait_for_the_log(patience);
            self.write(&mut log, flushes)?;
            if is_closed {
                return Ok(*log);
            }
            let (now, told) = (Instant::now(), log.space());
            if now >= look_at {
                log.look_at_disk()?;
                look_at = now + LOOK_AT_DISK_EVERY;
            }
            let quiet_for = now.saturating_duration_since(self.lock().written_at);
            if log.repeat_manifest_after().is_some_and(|idle| quiet_for >= idle) {
                log.repeat_manifest()?;
            }
            // Tidying goes a step at a time, so that a flush never waits long behind it.
            let has_more_to_tidy =
                log.tidy()? || log.overwrite_dropped(now - opened, overwrite_within)?;
            if log.space() != told {
                self.node.tell(Event::Space(log.space()));
            }

            let mut state = self.lock();
            state.log = Some(log);
            state.is_watched = quiet_for < WATCH_FOR;
            state.quick_writes.note_load(now, || self.first.awake().total());
            if has_more_to_tidy {
                (state.is_wanted, state.written_at) = (true, now);
            }
            patience = if state.is_watched { WATCH_EVERY } else { LOOK_AT_DISK_EVERY };
        }
    }

    /// Also returns the flushes that wait, and whether they are the last.
    fn wait_for_the_log(&self, patience: Duration) -> (Box<Log>, Vec<(Address, Flush)>, bool) {
        let wait = |state, longest, is_over: fn(&State) -> bool| {
            let waited = self.changed.wait_timeout_while(state, longest, |it| !is_over(it));
            waited.expect("a panic ends the process").0
        };
        let mut state = wait(self.lock(), patience, |it| it.is_wanted);
        state.is_wanted = true;
        state = wait(state, STAND_IN_AFTER, |it| it.log.is_some());
        loop {
            if let Some(log) = state.log.take() {
                state.is_wanted = false;
                return (log, std::mem::take(&mut state.flushes), state.is_closed);
            }
            drop(state);
            self.first.run_until(self.returned.notified());
            state = self.lock();
        }
    }

    /// On the first shard thread, whose tasks any thread can run meanwhile.
    fn borrow_and_write(&self) -> Result<(), LogError> {
        let mut state = self.lock();
        if !state.may_lend() {
            self.wake(state);
            return Ok(());
        }
        let mut log = state.log.take().expect("it may be lent");
        let flushes = std::mem::take(&mut state.flushes);
        drop(state);
        self.write(&mut log, flushes)?;
        let mut state = self.lock();
        state.log = Some(log);
        if state.is_wanted {
            self.changed.notify_one();
            self.returned.notify_one();
        }
        Ok(())
    }

    /// What one write has made durable is reported before the next begins. The shards can then send more
    /// while the disk is still at work.
    fn write(&self, log: &mut Log, mut flushes: Vec<(Address, Flush)>) -> Result<(), LogError> {
        while !flushes.is_empty() {
            let count = count_in_one_write(&flushes);
            self.write_together(log, flushes.drain(..count))?;
        }
        Ok(())
    }

    fn write_together(
        &self,
        log: &mut Log,
        flushes: impl Iterator<Item = (Address, Flush)>,
    ) -> Result<(), LogError> {
        let (began, mut changes, mut last_ids) = (Instant::now(), Vec::new(), BTreeMap::new());
        for (machine, flush) in flushes {
            last_ids.insert(machine, flush.id);
            changes.extend(flush.changes);
        }
        let sleeps = weir_process::sleeps_of_this_thread();
        log.write(&changes)?;
        let (ended, node) = (Instant::now(), &self.node);
        // First, or the node could count these writes as neither unwritten nor written. It need not
        // wake for this, since it shares the space out only when a shard asks.
        node.inbox().post_quietly(Input::Event(Event::Space(log.space())));
        last_ids.into_iter().for_each(|(machine, id)| node.post(machine.flushed(id)));
        let has_slept = || sleeps.is_none() || sleeps != weir_process::sleeps_of_this_thread();
        let mut state = self.lock();
        state.written_at = ended;
        state.quick_writes.note_write(began, ended, has_slept);
        Ok(())
    }

    fn wake(&self, mut state: MutexGuard<'_, State>) {
        let is_news = !std::mem::replace(&mut state.is_wanted, true);
        drop(state);
        if is_news {
            self.changed.notify_one();
        }
    }

    fn lock(&self) -> MutexGuard<'_, State> {
        self.state.lock().expect("a panic ends the process")
    }
}

impl State {
    fn may_lend(&self) -> bool {
        let is_free = self.log.is_some() && !self.is_wanted;
        is_free && self.is_watched && self.quick_writes.are_allowed(Instant::now())
    }
}

/// At least one. It ends only a write that is over half full, so a slow disk is asked for hardly more syncs.
fn count_in_one_write(flushes: &[(Address, Flush)]) -> usize {
    let bytes_of = |(_, change): &(_, Change)| match change {
        Change::Append(entries) => entries.iter().map(|entry| entry.data.len()).sum(),
        _ => 0,
    };
    let mut bytes = 0;
    let fits = |(_, flush): &&(Address, Flush)| {
        let before = bytes;
        bytes += flush.changes.iter().map(bytes_of).sum::<usize>();
        let in_last_write = before % LARGEST_WRITE;
        in_last_write <= LARGEST_WRITE / 2 || in_last_write + (bytes - before) < LARGEST_WRITE
    };
    flushes.iter().take_while(fits).count()
}

/// After a failed fsync nobody knows what the disk holds, so nothing more may be said.
fn or_exit<T>(outcome: Result<T, LogError>) -> T {
    outcome.unwrap_or_else(|error| {
        tracing::error!("{error}");
        std::process::exit(1)
    })
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc;

    use tokio::sync::watch;
    use weir_log::{Entry, EntryKind};
    use weir_node::{FlushId, Machine, Node};
    use weir_types::{BootId, BrokerId, ClusterVersion, LogId};
    use weir_wal::{Disk, DiskFile, Inode, LogConfig, MemoryDisk};

    use super::*;
    use crate::Settings;
    use crate::clock::Clock;

    /// The first write that a shard thread makes does not end until it is told to.
    struct StallingDisk {
        disk: MemoryDisk,
        stall: Mutex<Option<(mpsc::Sender<()>, mpsc::Receiver<()>)>>,
    }

    impl Disk for StallingDisk {
        fn store_mark(&self, broker: BrokerId, mark: &[u8]) -> io::Result<()> {
            if std::thread::current().name() == Some("shards-0")
                && let Some((began, end)) = self.stall.lock().unwrap().take()
            {
                began.send(()).unwrap();
                end.recv().unwrap();
            }
            self.disk.store_mark(broker, mark)
        }
        fn load_mark(&self, broker: BrokerId) -> io::Result<Vec<u8>> {
            self.disk.load_mark(broker)
        }
        fn location(&self) -> &str {
            self.disk.location()
        }
        fn block_size(&self) -> usize {
            self.disk.block_size()
        }
        fn list(&self) -> io::Result<Vec<String>> {
            self.disk.list()
        }
        fn open(&self, name: &str) -> io::Result<Arc<dyn DiskFile>> {
            self.disk.open(name)
        }
        fn inode_of(&self, name: &str) -> io::Result<Option<Inode>> {
            self.disk.inode_of(name)
        }
        fn allocate(&self, name: &str, size: u64) -> io::Result<Arc<dyn DiskFile>> {
            self.disk.allocate(name, size)
        }
        fn free_bytes(&self) -> u64 {
            self.disk.free_bytes()
        }
        fn remove(&self, name: &str) -> io::Result<()> {
            self.disk.remove(name)
        }
    }

    fn node_handle() -> NodeHandle {
        let (clock, config) = (Clock::start(), Settings::default().node(BootId(1)).unwrap());
        let (me, mut node) = (config.me, Node::new(clock.now(), config, BTreeMap::new()));
        NodeHandle::new(me, clock, watch::channel(node.poll(clock.now()).view.clone().unwrap()).1)
    }

    #[test]
    fn flushes_are_reported_apart_only_if_they_need_separate_writes_anyway() {
        let count = |kibs: &[usize]| {
            let flush = |&kib: &usize| {
                let entry =
                    Entry::new(<_>::default(), EntryKind::Command, vec![0; kib << 10].into());
                let changes = vec![(LogId::Catalog, Change::Append(vec![entry]))];
                (Address::Node, Flush { id: FlushId(0), changes })
            };
            count_in_one_write(&Vec::from_iter(kibs.iter().map(flush)))
        };
        assert_eq!(count(&[10; 300]), 300);
        assert_eq!(count(&[1000; 12]), 4);
        assert_eq!(count(&[10, 5000, 10]), 3);
        assert_eq!(count(&[7000, 2000]), 1);
    }

    #[test]
    fn a_shard_thread_that_is_stuck_in_a_write_has_its_tasks_run_and_nothing_flushed() {
        let ((began, has_begun), (end, is_to_end)) = (mpsc::channel(), mpsc::channel());
        let disk =
            StallingDisk { disk: MemoryDisk::new(1), stall: Some((began, is_to_end)).into() };
        let (broker, boot_id, knows) = (BrokerId(0), BootId(1), ClusterVersion::NEWEST);
        let config =
            LogConfig { broker, capacity: 8 << 20, boot_id, knows, memory: <_>::default() };
        let (log, _) = Log::open(Arc::new(disk), config).unwrap();
        let (first, node) = (MachineThread::new(0).unwrap(), node_handle());
        let (hand_back, idle_log) = oneshot::channel();
        let flushes =
            LogThread::spawn(log, Duration::MAX, first.clone(), node.clone(), hand_back).unwrap();

        let flush_in_a_task = |id| {
            let (flushes, (ran, has_run)) = (flushes.clone(), mpsc::channel());
            first.handle().spawn(async move {
                let changes = vec![(LogId::Catalog, Change::Flush)];
                flushes.push(Address::Node, Flush { id: FlushId(id), changes });
                flushes.start_writing();
                ran.send(()).unwrap();
            });
            has_run.recv_timeout(Duration::from_secs(60)).expect("the thread's tasks are run");
        };
        let flushed = || {
            let mut inputs = Vec::new();
            node.inbox().take(&mut inputs);
            let id_of = |input| match input {
                Input::Event(Event::Flushed(FlushId(id))) => Some(id),
                _ => None,
            };
            Vec::from_iter(inputs.into_iter().filter_map(id_of))
        };
        let is_stuck_after = |&id: &u64| {
            flush_in_a_task(id);
            loop {
                match (has_begun.recv_timeout(WATCH_EVERY).is_ok(), flushed().contains(&id)) {
                    (false, false) => {}
                    (is_stuck, _) => return is_stuck,
                }
            }
        };
        let stuck = (1..20_000).find(is_stuck_after).expect("a quick disk's log is lent");

        flush_in_a_task(stuck + 1);
        assert!(flushed().is_empty());
        end.send(()).unwrap();
        drop(flushes);
        idle_log.blocking_recv().unwrap();
        assert_eq!(flushed(), [stuck, stuck + 1]);
    }
}
