//! Tells the node whenever the whole process has stood still, as it does while its machine is paused.
//!
//! Two threads look at the clock, and a *stall* is a time in which neither did. Every acknowledgement
//! that was due in it is late, so the share of time in stalls is the share of slow acknowledgements.
//!
//! Invariant: the time for which a thread ran, or queued for a processor, is no stall. So a broker's own
//! load never makes it look sick.

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use tokio::time::{Instant, sleep};
use weir_node::Event;

use crate::node_handle::NodeHandle;

const LOOK_EVERY: Duration = Duration::from_millis(10);

/// When either thread last looked.
#[derive(Clone, Default)]
pub(crate) struct LastLook(Arc<Mutex<Option<Instant>>>);

/// Watches its caller's thread. Only Linux says how that has spent its time.
pub(crate) async fn report(node: NodeHandle, last_look: LastLook) {
    let Ok(times) = File::open("/proc/thread-self/schedstat") else { return };
    let Some(mut before) = time_awake(&times) else { return };
    loop {
        sleep(LOOK_EVERY).await;
        let Some(awake) = time_awake(&times) else { continue };
        let busy = awake.saturating_sub(std::mem::replace(&mut before, awake));
        if let Some(lasted) = last_look.stall_before(Instant::now(), busy) {
            node.tell(Event::Stalled(lasted));
        }
    }
}

impl LastLook {
    /// Takes a look, for a thread that has been `busy` for so long since its own last one.
    fn stall_before(&self, now: Instant, busy: Duration) -> Option<Duration> {
        let last = self.0.lock().expect("a panic ends the process").replace(now)?;
        (now - last).checked_sub(LOOK_EVERY + busy).filter(|&lasted| lasted > LOOK_EVERY)
    }
}

/// For how long a thread has run, or queued for a processor.
fn time_awake(times: &File) -> Option<Duration> {
    let mut text = [0; 64];
    let length = times.read_at(&mut text, 0).ok()?;
    let mut numbers = str::from_utf8(&text[..length]).ok()?.split(' ').map(str::parse::<u64>);
    Some(Duration::from_nanos(numbers.next()?.ok()? + numbers.next()?.ok()?))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_stall_counts_once_and_a_busy_thread_makes_none() {
        let (last, start, ms) = (LastLook::default(), Instant::now(), Duration::from_millis);
        let look = |(at, busy)| last.stall_before(start + ms(at), ms(busy));
        let looks = [(0, 0), (11, 1), (52, 1), (53, 0), (120, 60), (131, 0)].map(look);
        assert_eq!(looks, [None, None, Some(ms(30)), None, None, None]);
    }
}
