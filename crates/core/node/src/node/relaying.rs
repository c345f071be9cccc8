//! Passes on a message between two brokers whose own link has failed them.
//!
//! Invariant: only what may be delayed and repeated goes this way, and in two hops at most. No message
//! of Raft's does, so a disk or a process that its peers turn away gains no vote by it.

use weir_machine::interface::message::{Body, Relayed};
use weir_types::BrokerId;

use super::Node;
use crate::{Envelope, PeerMessage};

impl Node {
    pub(super) fn relay(&mut self, sender: BrokerId, relayed: Relayed) {
        if relayed.to == self.config.me {
            let Relayed { from, mut body, .. } = relayed;
            if let Body::AskEnds(_, request) = &mut *body {
                request.via = Some(sender);
            }
            let message = PeerMessage { version: self.out.version, body: *body };
            self.out.outbox.mail.push(Envelope::message(from, message));
        } else if relayed.from == sender {
            self.out.send(relayed.to, Body::Relayed(relayed));
        }
    }
}
