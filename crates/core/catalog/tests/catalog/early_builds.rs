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

/// Whether a cluster of this `version` refuses a broker that `knows` that one, by its registration.
fn refuses(version: ClusterVersion, knows: ClusterVersion, build: &str) -> bool {
    let mut catalog = Catalog::found(Founding { version, ..founding(1, 3, 1) });
    let info = BrokerInfo { build: build.into(), knows, ..Default::default() };
    catalog.apply(Command::Register { broker: BrokerId(0), info }).unwrap();
    catalog.early_build(BrokerId(0)).is_some()
}

const NAMELESS: &str = "0.1.0 (unknown commit)";

#[test]
fn a_nameless_build_is_refused_only_in_a_version_that_it_may_not_have_finished() {
    let [first, second, third, fourth] = [1, 2, 3, 4].map(ClusterVersion);
    assert!(refuses(second, second, NAMELESS) && refuses(fourth, fourth, NAMELESS));
    assert!(!refuses(first, first, NAMELESS) && !refuses(second, third, NAMELESS));
    assert!(!refuses(fourth, fourth, "0.1.0 (no commit)"));

    let in_its_greeting = |version| {
        Catalog::found(Founding { version, ..founding(1, 3, 1) }).is_early_build(NAMELESS)
    };
    assert!(in_its_greeting(fourth) && !in_its_greeting(second));
}

/// This is all that such a build says of itself, and the last build of that version says the same.
#[test]
#[should_panic(expected = "it runs beside an early build")] // A known issue.
fn a_nameless_early_build_of_version_3_is_refused_too() {
    let third = ClusterVersion::THIRD;
    assert!(refuses(third, third, NAMELESS), "it runs beside an early build");
}
