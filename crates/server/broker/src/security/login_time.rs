//! The time by which tokens and clients' certificates are judged.
//!
//! Invariant: it is the cluster's, wherever this broker's clock is far from that. A refusal ends a Java
//! client for good, so one wrong clock would otherwise end every client that meets its broker.

use std::fmt;
use std::time::Duration;

use rustls::pki_types::UnixTime;
use rustls::time_provider::TimeProvider;
use weir_kafka::TimeOfDay;

use crate::clock;
use crate::node_handle::NodeHandle;

pub(super) struct LoginTime(pub NodeHandle);

impl LoginTime {
    pub fn now(&self) -> UnixTime {
        UnixTime::since_unix_epoch(self.since_1970())
    }
}

impl TimeOfDay for LoginTime {
    fn since_1970(&self) -> Duration {
        let time = self.0.view().time.for_logins(self.0.clock.now(), clock::wall());
        Duration::from_millis(time.0.try_into().unwrap_or(0))
    }
}

impl TimeProvider for LoginTime {
    fn current_time(&self) -> Option<UnixTime> {
        Some(self.now())
    }
}

impl fmt::Debug for LoginTime {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str("LoginTime")
    }
}
