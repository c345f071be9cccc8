//! What three brokers said to each other as they started, elected, replicated and rejoined. Each
//! changed message goes to the node that the true one went to, so it gets past the fence.

use std::collections::BTreeMap;

use weir_catalog::Command;
use weir_node::{Envelope, PeerMessage, Request};
use weir_types::{BootId, BrokerId, Compression};

use crate::Target;
use crate::brokers::{Brokers, SCANS};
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
