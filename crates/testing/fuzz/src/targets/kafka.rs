//! A Kafka frame, through a connection and into a real node with its coordinator and catalog.

use std::cell::RefCell;
use std::future::{Ready, ready};
use std::ops::Range;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use tokio::io::{AsyncReadExt, AsyncWriteExt, duplex};
use tokio::runtime::Runtime;
use tokio::time::timeout;
use weir_kafka::{Backend, Closed, ConnectionId, Wire, WireConfig};
use weir_node::{Refusal, Reply, Request, View};
use weir_types::{ColdRecords, Demand, Offset, PartitionId, RecordTime, Since, Timestamp};

use crate::Target;
use crate::brokers::Brokers;

struct Kafka {
    runtime: Runtime,
    wire: Rc<Wire<Broker>>,
}

pub struct Broker(RefCell<Brokers>);

impl Broker {
    pub fn new(round: u64) -> Self {
        let mut brokers = Brokers::found(1, round);
        brokers.is_sealed_off = true;
        Self(brokers.into())
    }
}

pub fn start(round: u64) -> Box<dyn Target> {
    let wire = Wire::new(Broker::new(round), WireConfig::default());
    Box::new(Kafka { runtime: crate::runtime(), wire })
}

impl Target for Kafka {
    fn seeds(&self) -> Vec<Vec<u8>> {
        super::requests::every_kind()
    }

    fn feed(&mut self, _: usize, input: Vec<u8>) -> bool {
        let frame = [&(input.len() as u32).to_be_bytes()[..], &input].concat();
        let (mut ours, theirs) = duplex(1 << 20);
        let (wire, peer) = (self.wire.clone(), ([10, 0, 0, 9], 1).into());
        let listener = weir_kafka::Listener { has_transactions: true, ..Default::default() };
        let server = wire.serve_alone(theirs, ConnectionId(0), peer, listener);
        let client = async {
            ours.write_all(&frame).await.ok()?;
            timeout(Duration::from_secs(60), ours.read_u32()).await.ok()?.ok()
        };
        self.runtime.block_on(async {
            tokio::select! {
                biased;
                size = client => size.is_some(),
                closed = server => {
                    assert!(!matches!(closed, Err(Closed::Unencodable { .. })), "{closed:?}");
                    false
                }
            }
        })
    }
}

impl Backend for Broker {
    type Answer = Ready<Reply>;

    fn view(&self) -> Arc<View> {
        self.0.borrow().view.clone().expect("the node has been polled")
    }

    /// A request that the node holds on to stays with it, and the client is sent away.
    fn ask(&self, request: Request) -> Self::Answer {
        let why = Refusal::FateUnknown;
        let refusal = match &request {
            Request::Produce(batches) | Request::ProduceInTransaction(_, batches, _) => {
                Reply::Produced(vec![Err(why); batches.len()])
            }
            Request::Fetch(fetch) => Reply::Fetched(vec![Err(why); fetch.partitions.len()]),
            Request::Lookup(lookups) | Request::LookupAnywhere(lookups) => {
                Reply::Found(vec![Err(why); lookups.len()])
            }
            Request::Group(..) => Reply::Group(Err(why)),
            Request::Catalog(_) | Request::Change(..) => Reply::Catalog(Err(why)),
            Request::Transaction(..) => Reply::Transaction(Err(why)),
            Request::ProducerId => Reply::ProducerId(Err(why)),
        };
        ready(self.0.borrow_mut().ask(request).unwrap_or(refusal))
    }

    fn wall(&self) -> Timestamp {
        Timestamp(30)
    }

    fn moment(&self, _: tokio::time::Instant) -> weir_types::Moment {
        weir_types::Moment::START
    }

    fn read_cold(
        &self,
        _: &str,
        _: ConnectionId,
        _: PartitionId,
        _: Offset,
        _: Demand,
    ) -> impl Future<Output = Option<ColdRecords>> + 'static {
        ready(None)
    }

    fn aborted_cold(
        &self,
        _: &str,
        _: PartitionId,
        _: Range<Offset>,
        _: Offset,
    ) -> impl Future<Output = Option<Vec<weir_types::Aborted>>> + 'static {
        ready(None)
    }

    fn find_time_cold(
        &self,
        _: &str,
        _: PartitionId,
        _: Range<Offset>,
        _: Since,
    ) -> impl Future<Output = Option<Option<RecordTime>>> + 'static {
        ready(None)
    }

    fn newest_cold(
        &self,
        _: &str,
        _: PartitionId,
        _: Range<Offset>,
    ) -> impl Future<Output = Option<Option<RecordTime>>> + 'static {
        ready(None)
    }
}
