//! A connection on which each request takes its time, and none passes another.
//!
//! What was sent arrives even after its client has hung up, as it does from a kernel's buffer.

use std::rc::Rc;
use std::time::Duration;

use tokio::sync::oneshot;

use crate::world::World;

const STEP: Duration = Duration::from_millis(100);

#[derive(Default)]
pub struct Uplink {
    /// Ends when the latest request has arrived.
    latest: Option<oneshot::Receiver<()>>,
}

impl Uplink {
    /// Ready when a request that is sent now arrives. The link is quick again once the run closes.
    pub fn carry(&mut self, world: &Rc<World>) -> impl Future<Output = ()> + use<> {
        let (on_its_way, arrival) = oneshot::channel();
        let (before, world) = (self.latest.replace(arrival), world.clone());
        let steps = world.dice.pick(&[1, 10, 90, 120]);
        async move {
            if let Some(before) = before {
                let _ = before.await;
            }
            for _ in (0..steps).take_while(|_| !world.is_closing.get()) {
                tokio::time::sleep(STEP).await;
            }
            drop(on_its_way);
        }
    }
}
