//! A cluster has a single broker, or three and more.

use weir_catalog::{Catalog, Command, Rejection};
use weir_types::BrokerId;

use crate::commands::{founding, register};

fn with_brokers(founders: u16, brokers: u16) -> Catalog {
    let mut catalog = Catalog::found(founding(1, founders, 1));
    (0..brokers).for_each(|broker| drop(catalog.apply(register(broker, None)).unwrap()));
    catalog
}

#[test]
fn a_single_broker_can_change_its_registration_but_gets_no_peer() {
    let mut catalog = with_brokers(1, 1);
    catalog.apply(register(0, Some("another".into()))).unwrap();
    assert_eq!(catalog.apply(register(1, None)), Err(Rejection::SingleBroker(BrokerId(1))));
    assert_eq!(catalog.voters_needed(), 1);
}

#[test]
fn no_drain_leaves_two_brokers_though_every_shard_has_one_replica() {
    let mut catalog = with_brokers(3, 4);
    for _again in 0..2 {
        catalog.apply(Command::Drain(BrokerId(3))).unwrap();
    }
    let too_few = Rejection::TooFewBrokers { staying: 2, needed: 3 };
    assert_eq!(catalog.apply(Command::Drain(BrokerId(2))), Err(too_few));
}
