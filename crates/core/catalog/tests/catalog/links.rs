use weir_access::{AccessChange, Acl, Filter, Operation, Pattern, Permission, ResourceKind};
use weir_catalog::{Catalog, Command, FORMER_LINK, LINK_SOURCE, LINK_WHOLE, Outcome, Rejection};
use weir_types::{ClusterVersion, Offset, PartitionId, TopicId};

use crate::commands::{create, grow};
use crate::placement::placed;

fn with_a_link() -> (Catalog, TopicId) {
    let mut catalog = placed(3, 1, 3);
    catalog.apply(create("scans", 1, &[(LINK_SOURCE, "a:b")])).unwrap();
    let id = catalog.topic("scans").unwrap().id;
    (catalog, id)
}

/// It is a link's if it names topics.
fn ask(catalog: &mut Catalog, command: Command, linked: &[TopicId]) -> Result<Outcome, Rejection> {
    let requested = catalog.requested(command, catalog.version());
    catalog.apply(catalog.of_a_link(requested, linked.to_vec()))
}

fn alter(name: &str, value: Option<&str>) -> Command {
    let changes = vec![(name.into(), value.map(Into::into))];
    Command::AlterTopic { name: "scans".into(), changes, replace: true, validate_only: false }
}

#[test]
fn a_link_changes_nothing_once_its_topic_is_promoted() {
    let (mut catalog, id) = with_a_link();
    let changes = |n: u32| {
        let trim = Command::RaiseStart(vec![(PartitionId::new(id, 0), Offset(n.into()))]);
        [trim, grow("scans", n), alter("retention.ms", Some(&n.to_string()))]
    };
    changes(2).into_iter().for_each(|it| drop(ask(&mut catalog, it, &[id]).unwrap()));
    ask(&mut catalog, alter(LINK_SOURCE, None), &[]).unwrap();
    for change in changes(3) {
        assert_eq!(ask(&mut catalog, change, &[id]), Err(Rejection::NotLinked));
    }
}

#[test]
fn a_promoted_topic_remembers_its_source_whatever_is_altered() {
    let (mut catalog, _) = with_a_link();
    for change in [alter(LINK_SOURCE, None), alter(FORMER_LINK, None), alter("retention.ms", None)]
    {
        catalog.apply(change).unwrap();
    }
    assert!(catalog.apply(alter(FORMER_LINK, Some("a:c"))).is_err());
    let settings = &catalog.topic("scans").unwrap().settings;
    assert_eq!(settings.former_link().map(|it| it.value), Some("a:b"));
    assert!(settings.describe(ClusterVersion::NEWEST).all(|it| it.name != FORMER_LINK));
}

#[test]
fn a_copy_keeps_its_whole_partitions_unchanged_and_unlisted_until_it_is_promoted() {
    let (mut catalog, _) = with_a_link();
    catalog.apply(create("vans", 1, &[(LINK_SOURCE, "a:c"), (LINK_WHOLE, "1")])).unwrap();
    let mut alter = |setting: &str, value: Option<&str>| {
        let (name, changes) = ("vans".into(), vec![(setting.into(), value.map(Into::into))]);
        catalog.apply(Command::AlterTopic {
            name,
            changes,
            replace: false,
            validate_only: false,
        })?;
        let settings = &catalog.topic("vans").unwrap().settings;
        assert!(settings.describe(ClusterVersion::NEWEST).all(|it| it.name != LINK_WHOLE));
        Ok::<_, Rejection>(settings.unlisted().any(|it| it.name == LINK_WHOLE))
    };
    assert!(alter(LINK_WHOLE, Some("0")).is_err());
    assert_eq!([alter("retention.ms", None), alter(LINK_SOURCE, None)], [Ok(true), Ok(false)]);
}

fn acl(name: &str, permission: Permission) -> Command {
    Command::Access(AccessChange::AddAcl(Acl {
        kind: ResourceKind::Topic,
        pattern: Pattern::Literal,
        name: name.into(),
        user: "clerk".into(),
        host: None,
        operation: Operation::Read,
        permission,
    }))
}

#[test]
fn a_link_may_always_deny_and_is_told_when_too_many_removals_leave_an_allowance_in_doubt() {
    let (mut catalog, id) = with_a_link();
    let remove = Command::Access(AccessChange::RemoveAcls(Filter::default()));
    let denial = acl("payroll", Permission::Deny);
    ask(&mut catalog, denial.clone(), &[id]).unwrap();
    for n in 0..4100 {
        catalog.apply(acl(&n.to_string(), Permission::Allow)).unwrap();
        if n % 50 == 49 {
            ask(&mut catalog, remove.clone(), &[]).unwrap();
        }
    }
    ask(&mut catalog, denial, &[id]).unwrap();
    let other = acl("other", Permission::Allow);
    assert_eq!(ask(&mut catalog, other, &[id]), Err(Rejection::AclMayHaveBeenRemoved));
}

#[test]
fn no_link_brings_back_an_acl_that_somebody_else_has_removed() {
    let (mut catalog, id) = with_a_link();
    let add = acl("payroll", Permission::Allow);
    let remove = Command::Access(AccessChange::RemoveAcls(Filter::default()));
    for (command, linked) in [(&add, &[id][..]), (&remove, &[id]), (&add, &[id]), (&remove, &[])] {
        ask(&mut catalog, command.clone(), linked).unwrap();
    }
    assert_eq!(ask(&mut catalog, add.clone(), &[id]), Err(Rejection::AclWasRemoved));
    ask(&mut catalog, add, &[]).unwrap();
}
