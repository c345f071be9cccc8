//! When a broker that is cut off from its peers hangs up on a client that keeps asking it who leads.
//!
//! A client asks the broker that it is connected to, and dials no other while that one answers. So it
//! would never hear of the leaders that the majority has elected. But the others may as well be down,
//! and then the client needs its answers. So it gets them, and only then loses its connection.

use std::time::Duration;

use tokio::time::Instant;

/// Long enough for an election, and for a tool to ask who leads and then send its one request.
const ASKS_IN_VAIN_FOR: Duration = Duration::from_secs(2);

/// Of one connection.
#[derive(Default)]
pub struct Stranded {
    since: Option<Instant>,
    is_to_close: bool,
}

impl Stranded {
    /// The client has been answered a Metadata or a FindCoordinator.
    pub fn was_told_who_leads(&mut self, is_cut_off: bool) {
        self.since = is_cut_off.then(|| self.since.unwrap_or_else(Instant::now));
        self.is_to_close |= self.since.is_some_and(|since| since.elapsed() >= ASKS_IN_VAIN_FOR);
    }

    /// No further request is begun, and the connection ends once the earlier ones are answered.
    pub fn is_to_close(&self) -> bool {
        self.is_to_close
    }
}
