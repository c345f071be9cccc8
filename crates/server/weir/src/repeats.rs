//! Thins out the messages about damage, of which a disk that reads nothing makes thousands a second.

use std::collections::HashMap;
use std::sync::Mutex;
use std::time::{Duration, Instant};

use tracing::callsite::Identifier;
use tracing::{Event, Subscriber};
use tracing_subscriber::layer::{Context, Layer};
use weir_types::DAMAGE;

/// Of each message. The metrics count all damage.
const AT_ONCE: u32 = 30;
const THEN_EVERY: Duration = Duration::from_secs(10);

/// For each message, when those that have been written are paid for.
#[derive(Default)]
pub struct Repeats(Mutex<HashMap<Identifier, Instant>>);

impl<S: Subscriber> Layer<S> for Repeats {
    fn event_enabled(&self, event: &Event<'_>, _: Context<'_, S>) -> bool {
        if event.metadata().target() != DAMAGE {
            return true;
        }
        let (now, mut all) = (Instant::now(), self.0.lock().expect("nothing panics under it"));
        let paid_at = all.entry(event.metadata().callsite()).or_insert(now);
        let next = now.max(*paid_at) + THEN_EVERY;
        let is_written = next <= now + AT_ONCE * THEN_EVERY;
        if is_written {
            *paid_at = next;
        }
        is_written
    }
}
