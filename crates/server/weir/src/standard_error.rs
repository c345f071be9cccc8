//! Writes to standard error without ever waiting long for whoever reads it.
//!
//! Invariant: while it is being read, a message is out before its writer goes on. So none is lost
//! to an exit or a crash, and nothing needs flushing.

use std::collections::VecDeque;
use std::io::{self, Write};
use std::sync::{Arc, Condvar, Mutex};
use std::time::Duration;

/// For the first message that is held up. Those that queue behind it do not wait at all.
const PATIENCE: Duration = Duration::from_millis(100);
/// Beyond this, messages are dropped.
const MOST_BYTES: usize = 1 << 20;
const NO_PANIC: &str = "nothing panics under it";

#[derive(Default)]
pub struct StandardError {
    queue: Mutex<Queue>,
    changed: Condvar,
}

#[derive(Default)]
struct Queue {
    messages: VecDeque<Vec<u8>>,
    bytes: usize,
    taken: u64,
    written: u64,
    dropped: u64,
    /// From when a writer has given up waiting until the queue is empty.
    is_stuck: bool,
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

    /// As [`Write`], but it waits for the messages before it too, since the process ends next.
    pub fn last_words(&self, message: &str) {
        self.queue.lock().expect(NO_PANIC).is_stuck = false;
        self.put(message.as_bytes(), 10 * PATIENCE);
    }

    fn put(&self, message: &[u8], patience: Duration) {
        let mut queue = self.queue.lock().expect(NO_PANIC);
        if queue.bytes > MOST_BYTES {
            queue.dropped += 1;
            return;
        }
        queue.messages.push_back(message.to_vec());
        queue.bytes += message.len();
        queue.taken += 1;
        self.changed.notify_all();
        let ours = queue.taken;
        let is_awaited = |queue: &mut Queue| queue.written < ours && !queue.is_stuck;
        let mut queue =
            self.changed.wait_timeout_while(queue, patience, is_awaited).expect(NO_PANIC).0;
        queue.is_stuck |= queue.written < ours;
    }

    fn write_next(&self, out: &mut impl Write) {
        let queue = self.queue.lock().expect(NO_PANIC);
        let mut queue =
            self.changed.wait_while(queue, |it| it.messages.is_empty()).expect(NO_PANIC);
        let message = queue.messages.pop_front().expect("it waited for one");
        drop(queue);
        // There is nowhere to report that it is closed.
        let _ = out.write_all(&message);
        let mut queue = self.queue.lock().expect(NO_PANIC);
        queue.bytes -= message.len();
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

/// Each call is one whole message.
impl Write for &StandardError {
    fn write(&mut self, message: &[u8]) -> io::Result<usize> {
        self.put(message, PATIENCE);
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
        (0..=255).cycle().take(10_000).for_each(|it| (&*errors).write_all(&[it; 1000]).unwrap());
        assert!(errors.queue.lock().unwrap().bytes <= MOST_BYTES + 1000);

        let mut read = vec![0; 200_000];
        reader.read_exact(&mut read).unwrap();
        assert!(read.chunks(1000).zip(0..).all(|(message, it)| message == [it; 1000]));
    }
}
