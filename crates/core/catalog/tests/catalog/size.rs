//! A cluster has a single broker, or three and more.

use weir_catalog::{Catalog, Command, Founding, Rejection};
use weir_types::{BrokerId, ClusterVersion};

use crate::commands::{founding, register};

const UPGRADE: Command = Command::Upgrade { to: ClusterVersion::NEWEST };

fn at_version_4(founders: u16, brokers: u16) -> Catalog {
    let version = ClusterVersion::OLDEST;
    let mut catalog = Catalog::found(Founding { version, ..founding(1, founders, 1) });
    (0..brokers).for_each(|broker| drop(catalog.apply(register(broker, None)).unwrap()));
    catalog
}

#[test]
fn a_single_broker_can_change_its_registration_but_gets_no_peer() {
    let mut catalog = at_version_4(1, 1);
    catalog.apply(UPGRADE).unwrap();
    catalog.apply(register(0, Some("another".into()))).unwrap();
    assert_eq!(catalog.apply(register(1, None)), Err(Rejection::SingleBroker(BrokerId(1))));
    assert_eq!(catalog.voters_needed(), 1);
}

#[test]
fn an_upgrade_needs_three_brokers_that_stay_however_many_founded_the_cluster() {
    for founders in 1..=2 {
        let (mut catalog, too_small) =
            (at_version_4(founders, 2), Err(Rejection::TooSmallToUpgrade { staying: 2 }));
        assert_eq!(catalog.apply(UPGRADE), too_small);
        catalog.apply(register(2, None)).unwrap();
        catalog.apply(Command::Drain(BrokerId(2))).unwrap();
        assert_eq!((catalog.apply(UPGRADE), catalog.voters_needed()), (too_small, 1));

        catalog.apply(Command::Undrain(BrokerId(2))).unwrap();
        catalog.apply(UPGRADE).unwrap();
        assert_eq!(Catalog::decode(&catalog.encode()).unwrap().voters_needed(), 3);
    }
}

#[test]
fn no_drain_leaves_two_brokers_though_every_shard_has_one_replica() {
    let mut catalog = at_version_4(1, 4);
    catalog.apply(UPGRADE).unwrap();
    for _again in 0..2 {
        catalog.apply(Command::Drain(BrokerId(3))).unwrap();
    }
    let too_few = Rejection::TooFewBrokers { staying: 2, needed: 3 };
    assert_eq!(catalog.apply(Command::Drain(BrokerId(2))), Err(too_few));
}
