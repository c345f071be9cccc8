//! The thread that writes the log.
//!
//! It takes whatever all the replicas have asked for since its last write and makes that durable
//! with one write. So the slower the disk, the more each fsync carries.

use std::collections::BTreeMap;
use std::io;
use std::sync::mpsc::{self, Receiver, RecvTimeoutError, Sender};
use std::time::{Duration, Instant};

use tokio::sync::oneshot;
use weir_node::{Address, Event, Flush};
use weir_wal::{Log, LogError};

use crate::node_handle::{Input, NodeHandle};

const LOOK_AT_DISK_EVERY: Duration = Duration::from_millis(250);

/// Once every sender is dropped and all that they sent is written, the log goes to `hand_back`.
pub(crate) fn spawn(
    mut log: Log,
    node: NodeHandle,
    hand_back: oneshot::Sender<Log>,
) -> io::Result<Sender<(Address, Flush)>> {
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

fn run(
    log: &mut Log,
    flushes: &Receiver<(Address, Flush)>,
    node: &NodeHandle,
) -> Result<(), LogError> {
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
        let first = match flushes.recv_timeout(patience.unwrap_or(LOOK_AT_DISK_EVERY)) {
            Ok(flush) => flush,
            Err(RecvTimeoutError::Timeout) if has_more_to_tidy || patience.is_none() => continue,
            Err(RecvTimeoutError::Timeout) => {
                log.repeat_manifest()?;
                continue;
            }
            Err(RecvTimeoutError::Disconnected) => return Ok(()),
        };
        let (mut changes, mut last_ids) = (Vec::new(), BTreeMap::new());
        for (machine, flush) in std::iter::once(first).chain(flushes.try_iter()) {
            last_ids.insert(machine, flush.id);
            changes.extend(flush.changes);
        }
        log.write(&changes)?;
        told = log.space();
        // First, or the node could count these writes as neither unwritten nor written. It need not
        // wake for this, since it shares the space out only when a shard asks.
        node.inbox().post_quietly(Input::Event(Event::Space(told)));
        last_ids.into_iter().for_each(|(machine, id)| node.post(machine.flushed(id)));
    }
}
