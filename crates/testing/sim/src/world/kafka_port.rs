//! A broker's port for Kafka's clients: the real Kafka layer, in front of the simulated node.

use std::cell::Cell;
use std::future::pending;
use std::ops::Range;
use std::rc::{Rc, Weak};
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::LocalBoxFuture;
use tokio::time::Instant;
use weir_cold::{ColdReader, ConsumerId, UserId};
use weir_kafka::{Backend, ConnectionId, Crowd, Meters, Wire, WireConfig};
use weir_node::{Reply, Request, View};
use weir_types::{
    Aborted, ColdRecords, Demand, Moment, Offset, PartitionId, RecordTime, Since, Timestamp,
};

use super::node_client::NodeClient;
use super::{Machine, World, wall};
use crate::dice::Dice;

pub struct KafkaPort {
    meters: Meters,
    node: Arc<NodeClient>,
    cold: ColdReader,
    machine: Weak<Machine>,
    run_began: Instant,
    uptime: Rc<Cell<Moment>>,
    /// Its own, so that the port changes nothing in a run whose clients never connect to it.
    dice: Dice,
}

impl KafkaPort {
    pub fn open(
        world: &World,
        machine: &Rc<Machine>,
        node: Arc<NodeClient>,
        cold: ColdReader,
        uptime: Rc<Cell<Moment>>,
    ) -> Rc<Wire<Self>> {
        let boot = (world.began.elapsed().as_millis() as u64) << 32 | u64::from(machine.id.0) << 24;
        let dice = Dice::new(world.plan.seed ^ boot);
        let usual = WireConfig::default();
        let config = WireConfig {
            me: machine.id,
            // A turn is timed by the processor, which no seed decides.
            turn: Duration::from_secs(3600),
            connection_bytes: dice.pick(&[2000, usual.connection_bytes]),
            fetch_bytes: dice.pick(&[5000, usual.fetch_bytes]),
            session_bytes: dice.pick(&[0, usual.session_bytes, usual.session_bytes]),
            crowd: Arc::new(Crowd::new(dice.millis(0..=8))),
            ..usual
        };
        let (machine, run_began) = (Rc::downgrade(machine), world.began);
        let meters = config.meters.clone();
        Wire::new(Self { meters, node, cold, machine, run_began, uptime, dice }, config)
    }
}

impl Backend for KafkaPort {
    type Answer = LocalBoxFuture<'static, Reply>;

    fn view(&self) -> Arc<View> {
        self.node.view()
    }

    fn ask(&self, request: Request) -> Self::Answer {
        let reply = self.node.ask_until_dropped(request);
        // There is none once the process has ended, and its connections are about to.
        reply
            .then(async |it| if let Some(reply) = it { reply } else { pending().await })
            .boxed_local()
    }

    fn wall(&self) -> Timestamp {
        let skew_ms = self.machine.upgrade().map_or(0, |it| it.wall_skew_ms.get());
        self.view().time.for_records(self.uptime.get(), Timestamp(wall(self.run_began).0 + skew_ms))
    }

    fn moment(&self, at: Instant) -> Moment {
        self.node.moment(at)
    }

    fn random(&self) -> u64 {
        self.dice.number()
    }

    fn read_cold(
        &self,
        user: &str,
        connection: ConnectionId,
        partition: PartitionId,
        offset: Offset,
        demand: Demand,
    ) -> impl Future<Output = Option<ColdRecords>> + 'static {
        // A client whose records were withheld asks again.
        let mismatches = self.meters.totals(&self.view().catalog).mismatches;
        assert_eq!(mismatches, 0, "I9: a fetch had records that did not continue its offset");
        let consumer = ConsumerId { connection: connection.0, user: UserId::of(user) };
        let history = self.view().history_of(partition);
        let read = history.map(|it| self.cold.read_as(it, consumer, partition, offset, demand));
        async { read?.await.ok() }
    }

    fn aborted_cold(
        &self,
        user: &str,
        partition: PartitionId,
        offsets: Range<Offset>,
        sealed_end: Offset,
    ) -> impl Future<Output = Option<Vec<Aborted>>> + 'static {
        let (history, user) = (self.view().history_of(partition), UserId::of(user));
        let search = history.map(|it| self.cold.aborted(it, user, partition, offsets, sealed_end));
        async { search?.await.ok() }
    }

    fn find_time_cold(
        &self,
        user: &str,
        partition: PartitionId,
        offsets: Range<Offset>,
        time: Since,
    ) -> impl Future<Output = Option<Option<RecordTime>>> + 'static {
        let (history, user) = (self.view().history_of(partition), UserId::of(user));
        let search = history.map(|it| self.cold.find_time(it, user, partition, offsets, time));
        async { search?.await.ok() }
    }

    fn newest_cold(
        &self,
        user: &str,
        partition: PartitionId,
        offsets: Range<Offset>,
    ) -> impl Future<Output = Option<Option<RecordTime>>> + 'static {
        let (history, user) = (self.view().history_of(partition), UserId::of(user));
        let search = history.map(|it| self.cold.newest(it, user, partition, offsets));
        async { search?.await.ok() }
    }
}
