//! Where to dial a peer.
//!
//! Invariant: no source's word erases another's. After a power cut the catalog's address may be the old
//! one and a peer's the new, or the other way round, and only trying them tells which.

use std::collections::BTreeMap;

use weir_types::BrokerId;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Source {
    /// The peer's own greeting, which counts for more than all the rest.
    Itself,
    Catalog,
    Broker(BrokerId),
}

#[derive(Default)]
pub(super) struct Addresses(BTreeMap<Source, String>);

impl Addresses {
    pub fn note(&mut self, source: Source, address: &str) {
        self.0.insert(source, address.into());
    }

    /// The one for the dial after so many have failed.
    pub fn to_dial(&self, failures: usize) -> String {
        if let Some(own) = self.0.get(&Source::Itself) {
            return own.clone();
        }
        let mut distinct = Vec::new();
        for address in self.0.values() {
            if !distinct.contains(&address) {
                distinct.push(address);
            }
        }
        distinct[failures % distinct.len()].clone()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_rumoured_address_is_tried_until_the_peer_gives_its_own() {
        let mut addresses = Addresses::default();
        addresses.note(Source::Broker(BrokerId(0)), "new");
        addresses.note(Source::Catalog, "old");
        addresses.note(Source::Broker(BrokerId(1)), "old");
        assert_eq!([0, 1, 2].map(|it| addresses.to_dial(it)), ["old", "new", "old"]);
        addresses.note(Source::Itself, "new");
        assert_eq!([0, 1].map(|it| addresses.to_dial(it)), ["new", "new"]);
    }
}
