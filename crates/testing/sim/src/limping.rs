//! Machines that are slow, but never silent for long enough to lose an election.

use std::rc::Rc;
use std::time::Duration;

use tokio::time::Instant;
use weir_node::Lane;

use crate::faults::Strike;
use crate::lasting::{self, FOR_GOOD};
use crate::machine::Machine;
use crate::storm;
use crate::world::World;

const THIN_LINK_BYTES_PER_S: u32 = 10_000;
/// A thin link drops what would have to queue for longer.
const LONGEST_QUEUE: Duration = Duration::from_secs(2);
const LARGEST_PACKET: usize = 1400;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Limp {
    /// It runs for 20 ms in every 100.
    Stops,
    /// Its entries queue for the link. Its heartbeats have sockets of their own, and pass them.
    ThinLink,
    Delay,
    /// Some of what it sends arrives only once TCP has sent it again.
    Loss,
    LargePacketsDropped,
    SlowDisk,
}

/// How one machine limps just now.
#[derive(Clone, Copy)]
pub struct Limping {
    limp: Limp,
    until: Instant,
    link_is_free_at: Instant,
}

impl Limp {
    pub const ALL: [Self; 6] = [
        Self::Stops,
        Self::ThinLink,
        Self::Delay,
        Self::Loss,
        Self::LargePacketsDropped,
        Self::SlowDisk,
    ];
}

impl Strike<'_> {
    pub fn limp(self, limp: Limp) {
        self.world.note(format_args!("{} limps: {limp:?}", self.machine.id));
        let now = Instant::now();
        self.machine.limping.set(Some(Limping {
            limp,
            until: now + self.lasts,
            link_is_free_at: now,
        }));
        if limp == Limp::Stops {
            self.stutter(80, 20);
        }
    }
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

/// One broker of a whole cluster limps until it is named, leads nothing, and the others have made
/// progress without it. Once it is well, it must be found so.
pub async fn outlast(world: &Rc<World>, limp: Limp) {
    let (cluster, machine) = (world.cluster(), lasting::choose_a_minority(world).await);
    let ill = machine.id;
    Strike { world, cluster: cluster.clone(), machine, lasts: FOR_GOOD }.limp(limp);

    let stands_aside = async || {
        let witness = cluster.serving().find(|process| process.id != ill)?.node_client.view();
        let catalog = &witness.catalog;
        let leads = witness.logs.values().any(|log| log.leader == Some(ill));
        let is_named = witness.health.limps(ill) || !witness.is_up(ill) || !catalog.relies_on(ill);
        (is_named && !leads).then_some(())
    };
    world.eventually(&format!("broker {ill}, which limps, leads nothing"), stands_aside).await;
    lasting::demand_progress(world).await;
    lasting::wait_for_leaders_to_rest(world, ill).await;
    world.counts.borrow_mut().limps_outlasted += 1;

    storm::recover(world).await;
}
