//! The pools of threads that a broker starts.

use anyhow::Result;
use tokio::runtime::Runtime;

use crate::Settings;
use crate::threads::{self, MUCH_NICER};

const POOL_WORKERS: usize = 2;
const A_LITTLE_NICER: i32 = 3;
const NICEST: i32 = 19;

/// The threads that are not on the way to an acknowledgement.
pub(crate) struct Pools {
    pub background: &'static Runtime,
    pub cold: &'static Runtime,
    /// One thread cleans, and the other serves its connections to the bucket meanwhile.
    pub compaction: &'static Runtime,
    pub logins: &'static Runtime,
    /// Apart from the clients', so that no storm of theirs keeps two brokers from meeting.
    pub peer_logins: &'static Runtime,
    pub admin: &'static Runtime,
    /// Its worker searches the bucket by time, and its blocking threads open large batches.
    pub inflating: &'static Runtime,
}

impl Pools {
    pub fn start(settings: &Settings) -> Result<Self> {
        Ok(Self {
            background: threads::pool("background", POOL_WORKERS, A_LITTLE_NICER)?,
            cold: threads::replay_pool("cold", settings.cold_threads())?,
            compaction: threads::seldom_busy_pool("compaction", POOL_WORKERS, NICEST)?,
            logins: threads::pool("logins", POOL_WORKERS, A_LITTLE_NICER)?,
            peer_logins: threads::pool("peer-logins", 1, A_LITTLE_NICER)?,
            admin: threads::pool("admin-port", POOL_WORKERS, A_LITTLE_NICER)?,
            inflating: threads::pool("inflating", 1, MUCH_NICER)?,
        })
    }
}
