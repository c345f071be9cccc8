//! What an unauthenticated client can say to a broker that wants a login: one changed message of a
//! SCRAM exchange.

use std::rc::Rc;
use std::sync::Arc;

use tokio::io::{join, sink};
use tokio::runtime::Runtime;
use weir_access::{Gate, Secret};
use weir_kafka::{Closed, ConnectionId, Security, Wire, WireConfig};

use super::kafka::Broker;
use crate::Target;

const MESSAGES: usize = 3;
const TOKENS: [&[u8]; 2] = [b"n,a=van,n=van,r=abc=2C", b"c=biws,r=abc,p=AAAA"];

struct Logins {
    runtime: Runtime,
    wire: Rc<Wire<Broker>>,
    /// Two exchanges: with bare tokens, and with each in a request.
    messages: Vec<Vec<u8>>,
}

pub fn start(round: u64) -> Box<dyn Target> {
    let runtime = crate::runtime();
    let gate = Gate::new(Secret::new(&"s".repeat(32)).expect("it is long enough"), None, &[]);
    let security = Some(Arc::new(Security::new(gate, runtime.handle().clone())));
    let wire = Wire::new(Broker::new(round), WireConfig { security, ..WireConfig::default() });
    let head = |key, version| [0, key, 0, version, 0, 0, 0, 0, 0xff, 0xff];
    let handshake = |version| [&head(17, version)[..], b"\0\x0dSCRAM-SHA-256"].concat();
    let [first, last] = TOKENS.map(|token| [&head(36, 1)[..], &sized(token)].concat());
    let bare = [handshake(0), TOKENS[0].to_vec(), TOKENS[1].to_vec()];
    Box::new(Logins { runtime, wire, messages: [bare, [handshake(1), first, last]].concat() })
}

fn sized(bytes: &[u8]) -> Vec<u8> {
    [&(bytes.len() as u32).to_be_bytes(), bytes].concat()
}

impl Target for Logins {
    fn seeds(&self) -> Vec<Vec<u8>> {
        self.messages.clone()
    }

    fn feed(&mut self, seed: usize, input: Vec<u8>) -> bool {
        let mut exchange = self.messages[seed - seed % MESSAGES..][..MESSAGES].to_vec();
        exchange[seed % MESSAGES] = input;
        let said: Vec<u8> = exchange.iter().flat_map(|message| sized(message)).collect();
        let (stream, peer) = (join(&said[..], sink()), ([10, 0, 0, 9], 1).into());
        let server =
            self.wire.clone().serve_alone(stream, ConnectionId(0), peer, Default::default());
        let closed = self.runtime.block_on(server);
        matches!(closed, Err(Closed::WrongPassword { .. }))
    }
}
