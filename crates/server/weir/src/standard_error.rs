//! Writes to standard error without ever waiting long for whoever reads it.
//!
//! Invariant: while it is being read, an error and all before it are out before its writer goes on.
//! So none is lost to the exit that follows.

use std::collections::VecDeque;
use std::io::{self, Write};
use std::sync::{Arc, Condvar, Mutex, MutexGuard};
use std::time::Duration;

use tracing::{Level, Metadata};
use tracing_subscriber::fmt::MakeWriter;

/// For the first message that is held up. Those that queue behind it do not wait at all.
const WAIT_FOR_A_WRITE: Duration = Duration::from_millis(100);
const WAIT_FOR_THE_LAST_WRITE: Duration = Duration::from_secs(2);
/// Beyond this, messages are dropped. Errors have as much again.
const MOST_BYTES: usize = 1 << 20;
/// The audit log has room of its own, for a burst of changes, and takes none from other messages.
const MOST_AUDIT_BYTES: usize = 16 << 20;
const NO_PANIC: &str = "nothing panics under it";

#[derive(Default)]
pub struct StandardError {
    queue: Mutex<Queue>,
    changed: Condvar,
}

#[derive(Default)]
struct Queue {
    /// Each with whether it is the audit log's.
    messages: VecDeque<(Vec<u8>, bool)>,
    bytes: usize,
    audit_bytes: usize,
    taken: u64,
    written: u64,
    dropped: u64,
    /// From when a writer has given up waiting until the queue is empty.
    is_stuck: bool,
    /// What `written` was when even last words gave up. Until it moves, no others wait.
    blocked_at: Option<u64>,
    is_closed: bool,
}

impl Queue {
    fn bytes_of(&mut self, is_audit: bool) -> &mut usize {
        if is_audit { &mut self.audit_bytes } else { &mut self.bytes }
    }
}

#[derive(Clone, Copy, PartialEq)]
enum Class {
    Ordinary,
    Error,
    /// Threads that acknowledge write these, so they never wait.
    Audit,
}

impl StandardError {
    /// Starts the thread that writes to `out`.
    pub fn start(mut out: impl Write + Send + 'static) -> io::Result<Arc<Self>> {
        let this = Arc::new(Self::default());
        let its = this.clone();
        std::thread::Builder::new().name("stderr".into()).spawn(move || {
            loop {
                its.write_next(&mut out);
            }
        })?;
        Ok(this)
    }

    /// Waits longer, since the process may end next, and a busy machine alone can use up `WAIT_FOR_A_WRITE`.
    pub fn last_words(&self, message: &[u8]) {
        self.wait_long(self.enqueue(message, Class::Error));
    }

    /// Likewise, and drops whatever other threads say until the exit, so that this is the last line.
    pub fn close_with(&self, message: &[u8]) {
        let (mut queue, ours) = self.enqueue(message, Class::Error);
        queue.is_closed = true;
        self.wait_long((queue, ours));
    }

    fn wait_long(&self, (queue, ours): (MutexGuard<'_, Queue>, u64)) {
        let is_awaited = |it: &mut Queue| it.written < ours && it.blocked_at != Some(it.written);
        let waited = self.changed.wait_timeout_while(queue, WAIT_FOR_THE_LAST_WRITE, is_awaited);
        let mut queue = waited.expect(NO_PANIC).0;
        if queue.written < ours {
            queue.blocked_at = Some(queue.written);
        }
    }

    pub fn say(&self, message: &[u8]) {
        let (queue, ours) = self.enqueue(message, Class::Ordinary);
        let is_awaited = |it: &mut Queue| it.written < ours && !it.is_stuck;
        let waited = self.changed.wait_timeout_while(queue, WAIT_FOR_A_WRITE, is_awaited);
        let mut queue = waited.expect(NO_PANIC).0;
        queue.is_stuck |= queue.written < ours;
    }

    /// Returns how many messages must have been written for this one to be out.
    fn enqueue(&self, message: &[u8], class: Class) -> (MutexGuard<'_, Queue>, u64) {
        let most = match class {
            Class::Ordinary => MOST_BYTES,
            Class::Error => 2 * MOST_BYTES,
            Class::Audit => MOST_AUDIT_BYTES,
        };
        let is_audit = class == Class::Audit;
        let mut queue = self.queue.lock().expect(NO_PANIC);
        if queue.is_closed || *queue.bytes_of(is_audit) > most {
            queue.dropped += 1;
            return (queue, 0);
        }
        queue.messages.push_back((message.to_vec(), is_audit));
        *queue.bytes_of(is_audit) += message.len();
        queue.taken += 1;
        self.changed.notify_all();
        let ours = queue.taken;
        (queue, ours)
    }

    fn write_next(&self, out: &mut impl Write) {
        let queue = self.queue.lock().expect(NO_PANIC);
        let mut queue =
            self.changed.wait_while(queue, |it| it.messages.is_empty()).expect(NO_PANIC);
        let (message, is_audit) = queue.messages.pop_front().expect("it waited for one");
        drop(queue);
        // There is nowhere to report that it is closed.
        let _ = out.write_all(&message);
        let mut queue = self.queue.lock().expect(NO_PANIC);
        *queue.bytes_of(is_audit) -= message.len();
        queue.written += 1;
        self.changed.notify_all();
        if queue.messages.is_empty() {
            // So that this thread does not wait for itself.
            queue.is_stuck = queue.dropped > 0;
            let dropped = std::mem::take(&mut queue.dropped);
            drop(queue);
            if dropped > 0 {
                tracing::warn!(dropped, "messages were dropped while nobody read them");
            }
        }
    }
}

/// Each write is one whole message.
pub struct Message {
    errors: &'static StandardError,
    class: Class,
}

impl MakeWriter<'_> for &'static StandardError {
    type Writer = Message;

    fn make_writer(&self) -> Message {
        Message { errors: self, class: Class::Ordinary }
    }

    fn make_writer_for(&self, about: &Metadata<'_>) -> Message {
        let class = match *about.level() {
            _ if about.target() == weir_broker::AUDIT => Class::Audit,
            Level::ERROR => Class::Error,
            _ => Class::Ordinary,
        };
        Message { errors: self, class }
    }
}

impl Write for Message {
    fn write(&mut self, message: &[u8]) -> io::Result<usize> {
        match self.class {
            Class::Ordinary => self.errors.say(message),
            Class::Error => self.errors.last_words(message),
            Class::Audit => drop(self.errors.enqueue(message, Class::Audit)),
        }
        Ok(message.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use std::io::Read;

    use super::*;

    #[test]
    fn messages_that_nobody_reads_hold_up_no_writer_and_take_little_memory() {
        let (mut reader, writer) = io::pipe().unwrap();
        let errors = StandardError::start(writer).unwrap();
        (0..=255).cycle().take(10_000).for_each(|it| errors.say(&[it; 1000]));
        assert!(errors.queue.lock().unwrap().bytes <= MOST_BYTES + 1000);

        let mut read = vec![0; 200_000];
        reader.read_exact(&mut read).unwrap();
        assert!(read.chunks(1000).zip(0..).all(|(message, it)| message == [it; 1000]));
    }

    #[test]
    fn last_words_are_waited_for_though_the_messages_before_them_were_slow() {
        let (mut reader, writer) = io::pipe().unwrap();
        let errors = StandardError::start(writer).unwrap();
        errors.say(&[0; 500_000]);
        assert!(errors.queue.lock().unwrap().is_stuck);
        std::thread::spawn(move || io::copy(&mut reader, &mut io::sink()));
        errors.last_words(b"the end");
        let queue = errors.queue.lock().unwrap();
        assert!(queue.written == 2 || queue.blocked_at.is_some(), "it did not wait");
    }

    #[test]
    fn audit_entries_that_nobody_reads_are_bounded_and_crowd_out_no_other_message() {
        let errors = StandardError::default();
        (0..20).for_each(|_| drop(errors.enqueue(&vec![0; 1 << 20], Class::Audit)));
        errors.say(b"an election");
        let queue = errors.queue.lock().unwrap();
        assert_eq!((queue.taken, queue.dropped), (18, 3));
    }

    #[test]
    fn nothing_follows_the_reason_for_an_exit() {
        let errors = StandardError::start(io::sink()).unwrap();
        errors.close_with(b"the end");
        errors.say(b"another thread goes on");
        assert_eq!(errors.queue.lock().unwrap().taken, 1);
    }

    #[test]
    fn last_words_are_kept_though_other_messages_are_being_dropped() {
        let (mut reader, writer) = io::pipe().unwrap();
        let errors = StandardError::start(writer).unwrap();
        errors.say(&vec![0; MOST_BYTES + 1]);
        errors.say(b"dropped");
        errors.last_words(b"the end");
        assert_eq!(errors.queue.lock().unwrap().dropped, 1);

        let mut read = vec![0; MOST_BYTES + 8];
        reader.read_exact(&mut read).unwrap();
        assert!(read.ends_with(b"the end"));
    }
}
