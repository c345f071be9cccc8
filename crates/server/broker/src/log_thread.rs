//! The thread that writes the log.
//!
//! It takes whatever all the replicas have asked for since its last write and makes that durable
//! with one write. So the slower the disk, the more each fsync carries.

use std::io;
use std::sync::mpsc::{self, Receiver, RecvTimeoutError, Sender};
use std::time::{Duration, Instant};

use tokio::sync::oneshot;
use weir_node::{Event, Flush};
use weir_wal::{Log, LogError};

use crate::node_thread::{Input, NodeHandle};

const LOOK_AT_DISK_EVERY: Duration = Duration::from_millis(250);

/// Once the sender is dropped and all that it sent is written, the log goes to `hand_back`.
pub(crate) fn spawn(
    mut log: Log,
    node: NodeHandle,
    hand_back: oneshot::Sender<Log>,
) -> io::Result<Sender<Flush>> {
    let (sender, flushes) = mpsc::channel();
    node.tell(Event::Space(log.space()));
    std::thread::Builder::new().name("log".into()).spawn(move || {
        weir_process::ask_for_short_turns();
        if let Err(error) = run(&mut log, &flushes, &node) {
            // After a failed fsync nobody knows what the disk holds, so nothing more may be said.
            tracing::error!("{error}");
            std::process::exit(1);
        }
        drop(hand_back.send(log));
    })?;
    Ok(sender)
}

fn run(log: &mut Log, flushes: &Receiver<Flush>, node: &NodeHandle) -> Result<(), LogError> {
    let (mut told, mut look_at) = (log.space(), Instant::now());
    loop {
        if Instant::now() >= look_at {
            log.look_at_disk()?;
            look_at = Instant::now() + LOOK_AT_DISK_EVERY;
        }
        // Tidying goes a step at a time, so that a flush never waits long behind it.
        let has_more_to_tidy = log.tidy()?;
        if log.space() != told {
            told = log.space();
            node.tell(Event::Space(told));
        }
        let patience =
            if has_more_to_tidy { Some(Duration::ZERO) } else { log.repeat_manifest_after() };
        let mut all = match flushes.recv_timeout(patience.unwrap_or(LOOK_AT_DISK_EVERY)) {
            Ok(flush) => flush,
            Err(RecvTimeoutError::Timeout) if has_more_to_tidy || patience.is_none() => continue,
            Err(RecvTimeoutError::Timeout) => {
                log.repeat_manifest()?;
                continue;
            }
            Err(RecvTimeoutError::Disconnected) => return Ok(()),
        };
        for flush in flushes.try_iter() {
            all.id = flush.id;
            all.changes.extend(flush.changes);
        }
        log.write(&all.changes)?;
        told = log.space();
        // Together, so that the node wakes once, and never counts these writes as neither.
        node.inbox.post([Event::Flushed(all.id), Event::Space(told)].map(Input::Event));
    }
}
