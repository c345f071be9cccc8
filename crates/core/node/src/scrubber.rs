//! Reads this broker's logs over and over, to find damage while the other copies are still good.
//!
//! Invariant: one small read is under way at a time, as a job, and the next waits until the rate
//! has paid for it.

use std::time::Duration;

use weir_log::Scrubbed;
use weir_machine::interface::job::BlockingJob;
use weir_machine::output::Output;
use weir_types::{LogId, LogIndex, Moment};

/// A write that arrives during a step may wait behind it, so there are several in a second.
const STEPS_IN_A_SECOND: u64 = 4;
const LARGEST_STEP: u64 = 1 << 20;
/// A pass over all the logs costs at least this, or small ones would be read without rest.
const CHEAPEST_PASS: u64 = 16 << 20;

pub(crate) struct Scrubber {
    /// In bytes a second.
    rate: u64,
    /// The log that it is in, and where. `None` between two passes.
    at: Option<(LogId, Option<LogIndex>)>,
    /// Where that log ended when it got there. It would never catch up with the end of a busy one.
    until: Option<LogIndex>,
    read_in_this_pass: u64,
    due: Moment,
}

impl Scrubber {
    /// Recovery has just read everything, so it starts with a rest.
    pub fn new(now: Moment, rate: u64) -> Self {
        let mut scrubber = Self { rate, at: None, until: None, read_in_this_pass: 0, due: now };
        scrubber.rest(now, CHEAPEST_PASS);
        scrubber
    }

    /// `logs` are those that this broker has a replica of.
    pub fn poll(&mut self, now: Moment, logs: impl Iterator<Item = LogId>, out: &mut Output) {
        if now < self.due {
            return;
        }
        let next = match self.at {
            Some((log, Some(from))) => Some((log, from)),
            ended => {
                let later = logs.filter(|&log| ended.is_none_or(|(ended, _)| log > ended));
                later.min().map(|log| (log, LogIndex(0)))
            }
        };
        let Some((log, from)) = next else {
            let read = std::mem::take(&mut self.read_in_this_pass);
            self.at = None;
            out.metrics.scrub_passes += 1;
            return self.rest(now, CHEAPEST_PASS.saturating_sub(read));
        };
        self.due = Moment::NEVER;
        let bytes = (self.rate / STEPS_IN_A_SECOND).min(LARGEST_STEP) as usize;
        out.start(BlockingJob::Scrub { log, from, bytes });
    }

    pub fn finished(&mut self, now: Moment, log: LogId, step: &Scrubbed, out: &mut Output) {
        debug_assert_eq!(self.due, Moment::NEVER, "one read is under way at a time");
        let until = self.until.unwrap_or(step.last);
        let next = step.next.filter(|&next| next <= until);
        (self.at, self.until) = (Some((log, next)), next.and(Some(until)));
        self.read_in_this_pass += step.bytes;
        out.metrics.scrubbed_bytes += step.bytes;
        self.rest(now, step.bytes);
    }

    fn rest(&mut self, now: Moment, bytes: u64) {
        self.due = match self.rate {
            0 => Moment::NEVER,
            rate => now + Duration::from_secs_f64(bytes as f64 / rate as f64),
        };
    }
}

#[cfg(test)]
mod tests {
    use weir_types::{Incarnation, ShardId};

    use super::*;

    #[test]
    fn a_log_that_grows_faster_than_it_is_read_does_not_keep_the_others_waiting() {
        let logs = [LogId::Catalog, LogId::Shard(ShardId(0), Incarnation(0))];
        let (mut scrubber, out) = (Scrubber::new(Moment::START, 1 << 20), &mut Output::for_test());
        let mut begun = Vec::new();
        for step in 1..200 {
            let now = scrubber.due;
            scrubber.poll(now, logs.into_iter(), out);
            let Some(BlockingJob::Scrub { log, from, .. }) = out.outbox.blocking_jobs.pop() else {
                continue;
            };
            begun.extend((from == LogIndex(0)).then_some(log));
            let (next, last) = (Some(from + 10), LogIndex(20 * step));
            let step = Scrubbed { next, last, bytes: 1 << 18, ..Scrubbed::default() };
            scrubber.finished(now, log, &step, out);
        }
        assert!(begun.starts_with(&[logs, logs].concat()), "{begun:?}");
    }
}
