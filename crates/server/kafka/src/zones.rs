//! Which zone a client is in, and so which followers it is told lead (docs/racks.md).
//!
//! Invariant: a broker stands in for a leader whenever Metadata may name it, so a client is passed back and forth
//! only while two views differ. The leader epoch is the true leader's, whoever is named.

use weir_node::View;
use weir_types::BrokerId;

use crate::Listener;

/// The rack that a client id names, as in `scanner,zone=eu-1a`.
pub fn named_in(client_id: &str) -> Option<&str> {
    client_id.split([',', ';']).find_map(|part| part.trim().strip_prefix("zone="))
}

/// Where a client is, and how it reaches the brokers.
#[derive(Clone, Copy)]
pub struct Whereabouts<'a> {
    pub listener: &'a Listener,
    pub zone: Option<&'a str>,
}

impl<'a> Whereabouts<'a> {
    /// Its id goes before its listener, so `zone=` with no name leaves a client at the leaders.
    #[inline]
    pub fn new(listener: &'a Listener, named: Option<&'a str>) -> Self {
        Self { listener, zone: named.or(listener.rack.as_deref()) }
    }

    /// Whether the client may be told that some follower leads. A word that is no broker's rack changes nothing.
    pub fn may_have_stand_ins(self, view: &View) -> bool {
        view.catalog.brokers().keys().any(|&broker| self.is_beside(view, broker))
    }

    /// Whether the client may have been told that this broker leads a shard which it follows.
    #[inline]
    pub fn is_beside(self, view: &View, broker: BrokerId) -> bool {
        self.zone.is_some()
            && self.zone == view.rack(broker)
            && view.catalog.cluster_version().has_proxies()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_client_id_names_a_zone_only_in_a_field_of_its_own() {
        for (id, zone) in [
            ("zone=a", Some("a")),
            ("scanner,zone=eu-1a", Some("eu-1a")),
            ("scanner; zone=b ;x=y", Some("b")),
            ("scanner,zone=", Some("")),
            ("timezone=a", None),
            ("scanner", None),
        ] {
            assert_eq!(named_in(id), zone, "{id}");
        }
    }
}
