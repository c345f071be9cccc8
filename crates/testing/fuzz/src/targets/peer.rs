//! What three brokers said to each other as they started, elected, replicated and rejoined. Each
//! changed message goes to the node that the true one went to, so it gets past the fence.

use std::collections::BTreeMap;

use weir_catalog::Command;
use weir_node::{Body, Envelope, Lookup, PeerMessage, Request};
use weir_types::{
    BatchBuilder, BootId, BrokerId, ClusterVersion, Compression, ProducerId, Sequence, Timestamp,
    Via,
};

use crate::Target;
use crate::brokers::{Brokers, SCANS};
use crate::samples::samples;
use crate::sealed::batch;

struct Peers(Brokers);

pub fn start(round: u64) -> Box<dyn Target> {
    let mut brokers = Brokers::found(3, round);
    let produce = |first| Request::Produce(vec![(SCANS, batch(Compression::None, first))]);
    brokers.ask(produce(0));
    if round % 4 < 3 {
        brokers.wipe(round as usize % 4, BootId(!round));
    }
    brokers.run(round % 71);
    // These never arrive, so their receivers have not seen them when the changed ones do.
    brokers.is_sealed_off = true;
    brokers.ask(produce(2));
    brokers.ask(Request::Catalog(Command::DeleteTopic { name: "scans".into() }));
    // One of each size, or nearly all would be heartbeats.
    let kinds = brokers.said.drain(..).map(|said| ((said.0, said.1, said.2.len()), said));
    brokers.said = kinds.collect::<BTreeMap<_, _>>().into_values().collect();
    if round % 2 == 1 {
        for mut sample in samples("node", |name| !["proposal", "clock-opinion"].contains(&name)) {
            sample[..4].copy_from_slice(&ClusterVersion::NEWEST.0.to_le_bytes());
            brokers.said.push((1, 0, sample));
        }
    }
    Box::new(Peers(brokers))
}

/// What followers that stand in for their leader say to it and hear back, cut off at some point.
pub fn start_proxying(round: u64) -> Box<dyn Target> {
    let mut brokers = Brokers::found(3, round);
    for turn in 0..12 {
        brokers.is_sealed_off = turn > 3 + round % 8;
        for at in 0..3 {
            let value = match (round + turn) % 3 {
                0 => b"scan ".repeat(400),
                _ => weir_types::sample::noise(round + turn, 150),
            };
            let sequence =
                Sequence { producer: ProducerId(at as u64), epoch: 0, first: turn as i32 };
            let mut batch =
                BatchBuilder::default().sequence(sequence).record(Timestamp(20), &value).build();
            batch.set_may_be_proxied(true);
            batch.set_via(Via::broker(BrokerId(at as u16)));
            brokers.tell(at, Request::Produce(vec![(SCANS, batch)]));
            brokers.tell(at, Request::LookupAnywhere(vec![(SCANS, Lookup::Newest)]));
        }
        brokers.run(1);
    }
    brokers.is_sealed_off = true;
    brokers.said.retain(|(_, _, bytes)| {
        PeerMessage::decode(bytes.clone().into()).is_ok_and(|it| matches!(it.body, Body::Proxy(..)))
    });
    assert!(brokers.said.len() > 10, "the followers passed nothing on");
    Box::new(Peers(brokers))
}

impl Target for Peers {
    fn seeds(&self) -> Vec<Vec<u8>> {
        self.0.said.iter().map(|(_, _, bytes)| bytes.clone()).collect()
    }

    fn feed(&mut self, seed: usize, input: Vec<u8>) -> bool {
        let Ok(message) = PeerMessage::decode(input.into()) else { return false };
        let (from, to, _) = self.0.said[seed];
        self.0.handle(to, Envelope::message(BrokerId(from as u16), message));
        self.0.poll(to);
        true
    }

    /// A replica that cannot read a committed entry may neither skip it nor go on without it. Nor
    /// may one that is told that it has lost an entry which it acknowledged.
    fn is_deliberate(&self, message: &str) -> bool {
        message.ends_with(" is malformed")
            || message.contains(" is written in format ")
            || message.ends_with(", which it does not hold")
    }
}
