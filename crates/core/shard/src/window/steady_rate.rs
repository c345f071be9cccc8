//! The rate at which a heavy load last kept up (journal/a-busy-load-is-no-flood.md).
//!
//! Commits may be slow whatever the window is. A load that meets a hiccup would then be narrowed below its own rate,
//! and its queue would stand for good. So it keeps room to go a little faster than that rate, for as long as it does
//! go faster. If it does not, a link or a disk is the limit, and the room would only make a queue there.

use std::time::Duration;

use weir_types::Moment;

/// A flood gains nothing by this, unless the shard could hardly take what came before it.
const CATCH_UP_RATE: f64 = 1.25;
const MEASURED_OVER: Duration = Duration::from_secs(1);
/// By then, probes have learnt what a commit takes.
const HOLDS_FOR: Duration = Duration::from_secs(20);

#[derive(Default)]
pub(super) struct SteadyRate {
    /// Weight a second, or 0.
    rate: f64,
    /// The `weight` has committed since then. A queue has stood for all that time, or for none of it.
    since: Moment,
    weight: usize,
    queue_stands: bool,
}

impl SteadyRate {
    /// A queue stands from `keeps_up_until` on.
    pub fn committed(&mut self, now: Moment, weight: usize, keeps_up_until: Moment) {
        let queue_stands = now >= keeps_up_until;
        self.weight += weight;
        if now >= keeps_up_until + HOLDS_FOR {
            self.rate = 0.0;
        }
        if queue_stands == self.queue_stands {
            if now < self.since + MEASURED_OVER {
                return;
            }
            let rate = self.weight as f64 / (now - self.since).as_secs_f64();
            // The queue's first second has the hiccup in it.
            let is_after_the_hiccup = self.since >= keeps_up_until + MEASURED_OVER;
            if !queue_stands {
                self.rate = rate;
            } else if is_after_the_hiccup && rate < self.rate {
                self.rate = 0.0;
            }
        }
        *self = Self { rate: self.rate, since: now, weight: 0, queue_stands };
    }

    /// The weight to have in flight, if a commit takes so long.
    pub fn needs(&self, commit: Duration) -> f64 {
        CATCH_UP_RATE * self.rate * commit.as_secs_f64()
    }
}
