//! Machines that are slow, but never silent for long enough to lose an election.

use std::time::Duration;

use tokio::time::Instant;
use weir_node::Lane;

use super::{Machine, World};
use crate::plan::Limp;

const THIN_LINK_BYTES_PER_S: u32 = 10_000;
/// A thin link drops what would have to queue for longer.
const LONGEST_QUEUE: Duration = Duration::from_secs(2);
const LARGEST_PACKET: usize = 1400;

/// How one machine limps just now.
#[derive(Clone, Copy)]
pub struct Limping {
    pub limp: Limp,
    pub until: Instant,
    pub link_is_free_at: Instant,
}

impl Machine {
    fn limps(&self) -> Option<Limping> {
        self.limping.get().filter(|it| it.until > Instant::now())
    }

    /// How much longer than usual a message from this machine takes. `None` if it never arrives.
    pub fn delay_to(&self, world: &World, to: &Self, lane: Lane, bytes: usize) -> Option<Duration> {
        let drops_large =
            |it: &Self| it.limps().is_some_and(|it| it.limp == Limp::LargePacketsDropped);
        if bytes > LARGEST_PACKET && (drops_large(self) || drops_large(to)) {
            return None;
        }
        let Some(limping) = self.limps() else { return Some(Duration::ZERO) };
        match limping.limp {
            Limp::Delay => Some(Duration::from_millis(100)),
            Limp::Loss if world.dice.chance(0.1) => Some(Duration::from_millis(200)),
            Limp::ThinLink if lane != Lane::Control => {
                let (now, takes) =
                    (Instant::now(), Duration::from_secs(bytes as u64) / THIN_LINK_BYTES_PER_S);
                let link_is_free_at = limping.link_is_free_at.max(now) + takes;
                let delay = Some(link_is_free_at - now).filter(|&delay| delay <= LONGEST_QUEUE)?;
                self.limping.set(Some(Limping { link_is_free_at, ..limping }));
                Some(delay)
            }
            _ => Some(Duration::ZERO),
        }
    }

    /// How much longer than usual its disk takes over a request.
    pub fn disk_delay(&self) -> Duration {
        let is_slow = self.limps().is_some_and(|it| it.limp == Limp::SlowDisk);
        Duration::from_millis(if is_slow { 100 } else { 0 })
    }
}
