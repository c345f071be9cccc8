use weir_catalog::{BrokerInfo, Catalog, Command, Founding};
use weir_types::{BrokerId, ClusterVersion};

use crate::commands::{create, founding};

/// A cluster of version 2, with a broker for each commit.
fn of_builds(commits: [&str; 3]) -> Catalog {
    let knows = ClusterVersion::SECOND;
    let mut catalog = Catalog::found(Founding { version: knows, ..founding(1, 3, 1) });
    for (broker, commit) in (0..).map(BrokerId).zip(commits) {
        let info = BrokerInfo { build: format!("0.1.0 ({commit})"), knows, ..Default::default() };
        catalog.apply(Command::Register { broker, info }).unwrap();
    }
    catalog
}

#[test]
fn settings_that_an_early_build_took_without_a_bound_are_kept() {
    let long = "0:1,".repeat(250);
    let lists = ["leader", "follower"].map(|it| format!("{it}.replication.throttled.replicas"));
    let creation = || create("scans", 1, &[(&lists[0], &long), (&lists[1], &long)]);
    assert!(of_builds(["6bf905bd"; 3]).apply(creation()).is_err());

    let mut catalog = of_builds(["84adf0cc"; 3]);
    catalog.apply(creation()).unwrap();
    assert!(Catalog::decode(&catalog.encode()).unwrap().topic("scans").is_some());
}

#[test]
fn the_rules_are_those_of_the_build_that_most_brokers_have_registered() {
    let (early, finished) = ("b7e932d6", "6bf905bd");
    let creation = || create("scans", 1, &[("leader.replication.throttled.replicas", "0:1")]);
    assert!(of_builds([early, early, finished]).apply(creation()).is_err());
    assert!(of_builds([early, finished, finished]).apply(creation()).is_ok());
}
