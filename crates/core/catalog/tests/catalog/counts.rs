//! The limits on topics, partitions and ACLs, and what a change costs below them.

use weir_access::{AccessChange, Acl, BadChange, Operation, Pattern, Permission, ResourceKind};
use weir_catalog::{Catalog, Command, Founding, Rejection};
use weir_types::{ClusterVersion, Offset, PartitionId, TopicId};

use crate::commands::*;

fn at(version: ClusterVersion) -> Catalog {
    let mut catalog = Catalog::found(Founding { version, ..founding(1, 1, 1) });
    catalog.apply(register(0, None)).unwrap();
    catalog
}

fn archive(catalog: &mut Catalog) {
    let (segment, through) = (catalog.archive_end().next_segment, catalog.version());
    catalog.apply(Command::Archived { segment, through }).unwrap();
}

/// How many commands it took, and why it took no more.
fn fill(catalog: &mut Catalog, command: impl Fn(usize) -> Command) -> (usize, Rejection) {
    let refusal = |number| {
        archive(catalog);
        Some((number, catalog.apply(command(number)).err()?))
    };
    (0..).find_map(refusal).unwrap()
}

#[test]
fn topics_and_partitions_are_refused_at_the_limits_of_the_cluster_version() {
    let (old, new) = (ClusterVersion::SIXTH, ClusterVersion::SEVENTH);
    for (version, partitions, topics) in
        [(old, 1, 10_000), (old, 10_000, 20), (new, 1, 150_000), (new, 10_000, 150)]
    {
        let taken = fill(&mut at(version), |it| create(&format!("topic.{it}"), partitions, &[]));
        assert_eq!(taken, (topics, Rejection::ClusterFull));
    }
}

#[test]
fn cluster_version_6_keeps_its_limit_on_acls() {
    let acl = |number| {
        Command::Access(AccessChange::AddAcl(Acl {
            kind: ResourceKind::Topic,
            pattern: Pattern::Literal,
            name: "scans".into(),
            user: format!("van-{number}"),
            host: None,
            operation: Operation::Write,
            permission: Permission::Allow,
        }))
    };
    assert_eq!(fill(&mut at(ClusterVersion::SIXTH), acl), (400_000, BadChange::Full.into()));
}

#[test]
fn an_amendment_looks_only_at_the_topics_that_have_changed_or_are_unsettled() {
    let mut catalog = at(ClusterVersion::NEWEST);
    (0..1000).for_each(|it| drop(catalog.apply(create(&format!("topic-{it}"), 2, &[])).unwrap()));
    archive(&mut catalog);
    let (_, mut base) = catalog.assignment_after(None, SHARD, |_| None);
    let mut whole = catalog.assignment(SHARD);
    let mut compared = |catalog: &Catalog, start| {
        let (amendment, next) =
            catalog.assignment_after(Some(&base), SHARD, |_| Some(Offset(start)));
        let before = std::mem::replace(&mut whole, catalog.assignment(SHARD));
        assert_eq!(amendment, whole.amending(&before, |told| Offset(start) < told.start));
        let topics = next.topics_to_compare(&base);
        base = next;
        Vec::from_iter(topics.iter().map(|it| it.0))
    };
    catalog.apply(create("new", 1, &[])).unwrap();
    catalog.apply(grow("topic-70", 3)).unwrap();
    catalog.apply(Command::DeleteTopicById(TopicId(500))).unwrap();
    assert_eq!(compared(&catalog, 0), [70, 500, 1000]);
    archive(&mut catalog);
    assert_eq!(compared(&catalog, 0), [70, 500, 1000]);
    catalog.apply(Command::RaiseStart(vec![(PartitionId::new(TopicId(9), 1), Offset(5))])).unwrap();
    assert_eq!([0, 3, 5].map(|start| compared(&catalog, start)), [[9], [9], [9]]);
    assert!(compared(&catalog, 5).is_empty());
}
