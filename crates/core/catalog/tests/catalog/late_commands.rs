//! A command that was decided on an old version of the catalog undoes nothing.

use weir_access::{AccessChange, Acl, Filter, Operation, Pattern, Permission, ResourceKind};
use weir_catalog::{Catalog, Command, Outcome, Rejection};
use weir_group::Deleter;
use weir_types::{BrokerId, Offset, PartitionId, ShardId, Timestamp, TopicId};

use crate::commands::{create, grow};
use crate::placement::placed;

fn scans() -> Catalog {
    let mut catalog = placed(5, 1, 2);
    catalog.apply(create("scans", 1, &[])).unwrap();
    catalog
}

fn ask(catalog: &mut Catalog, command: Command) -> Result<Outcome, Rejection> {
    let outcome = catalog.apply(catalog.requested(command, catalog.version()));
    crate::used_names::report_ends(catalog, 0);
    catalog.apply(Command::FreeNames { through: catalog.version() }).unwrap();
    outcome
}

fn retain(millis: &str) -> Command {
    let changes = vec![("retention.ms".into(), Some(millis.into()))];
    Command::AlterTopic { name: "scans".into(), changes, replace: false, validate_only: false }
}

fn delete(name: &str) -> Command {
    Command::DeleteTopic { name: name.into() }
}

fn grant(topic: &str) -> Command {
    Command::Access(AccessChange::AddAcl(Acl {
        kind: ResourceKind::Topic,
        pattern: Pattern::Literal,
        name: topic.into(),
        user: "van".into(),
        host: None,
        operation: Operation::Read,
        permission: Permission::Allow,
    }))
}

fn revoke() -> Command {
    let filter = Filter { user: Some("van".into()), ..Filter::default() };
    Command::Access(AccessChange::RemoveAcls(filter))
}

#[test]
fn a_late_command_never_overrules_a_later_one_even_one_that_found_nothing_to_do() {
    let (broker, first) = (BrokerId(4), scans().topic("scans").unwrap().id);
    let recreation = || vec![delete("scans"), create("scans", 1, &[])];
    let move_to = |to| Command::Move { partitions: vec![PartitionId::new(first, 0)], to };
    let on = scans().shard_of(PartitionId::new(first, 0)).unwrap();
    let next_topics = PartitionId::new(TopicId(first.0 + 1), 0);
    for (late, later) in [
        (retain("1000"), vec![retain("-1")]),
        (retain("1000"), recreation()),
        (delete("scans"), recreation()),
        (grow("scans", 8), recreation()),
        (Command::RaiseStart(vec![(next_topics, Offset(5))]), recreation()),
        (create("vans", 1, &[]), vec![create("vans", 1, &[]), delete("vans")]),
        (grant("payroll"), vec![revoke()]),
        (revoke(), vec![grant("payroll")]),
        (Command::Drain(broker), vec![Command::Undrain(broker)]),
        (Command::Undrain(broker), vec![Command::Drain(broker)]),
        (move_to(ShardId(1 - on.0)), vec![move_to(on)]),
    ] {
        let mut catalog = scans();
        let late = catalog.requested(late, catalog.version());
        later.into_iter().for_each(|command| drop(ask(&mut catalog, command).unwrap()));
        let mut from_a_checkpoint = Catalog::decode(&catalog.encode()).unwrap();
        assert_eq!(from_a_checkpoint.apply(late.clone()), Err(Rejection::Outdated), "{late:?}");
        assert_eq!(from_a_checkpoint.encode(), catalog.encode());
    }
}

#[test]
fn commands_whose_order_does_not_matter_do_not_reject_each_other() {
    let mut catalog = scans();
    let seen = catalog.version();
    let others = [create("vans", 1, &[]), retain("1000"), grow("scans", 2), delete("scans")];
    for command in [grant("a"), grant("b")].into_iter().chain(others) {
        catalog.apply(catalog.requested(command, seen)).unwrap();
    }
}

#[test]
fn a_command_is_rejected_once_what_happened_since_is_forgotten() {
    let mut catalog = scans();
    let late = catalog.requested(retain("1000"), catalog.version());
    let mut restored = catalog.clone();
    restored.begin_generation(3, weir_types::BootId(1));
    assert_eq!(restored.apply(late.clone()), Err(Rejection::Outdated));

    ask(&mut catalog, retain("-1")).unwrap();
    for _ in 0..5000 {
        ask(&mut catalog, Command::Undrain(BrokerId(0))).unwrap();
        let (segment, through) = (catalog.archive_end().next_segment, catalog.version());
        catalog.apply(Command::Archived { segment, through }).unwrap();
    }
    assert_eq!(catalog.apply(late), Err(Rejection::Outdated));
}

#[test]
fn only_some_changes_would_delete_records() {
    let mut catalog = scans();
    let alter = |changes: &[(&str, &str)], replace| Command::AlterTopic {
        name: "scans".into(),
        changes: changes.iter().map(|&(name, it)| (name.into(), Some(it.into()))).collect(),
        replace,
        validate_only: false,
    };
    ask(&mut catalog, retain("-1")).unwrap();
    assert!(catalog.would_delete(&alter(&[], true)), "the default is shorter");
    ask(&mut catalog, retain("2000")).unwrap();
    for command in [retain("1999"), alter(&[("retention.bytes", "9")], false), delete("scans")] {
        assert!(catalog.would_delete(&command), "{command:?}");
    }
    for command in [retain("2000"), retain("-1"), delete("routes"), grant("scans")] {
        assert!(!catalog.would_delete(&command), "{command:?}");
    }
}

#[test]
fn a_client_deletes_a_name_again_only_once_it_has_had_its_answer() {
    let mut catalog = scans();
    let deletion = |client_id, at| Deleter { user: "van", client_id, at }.of_topic("scans");
    let (before, now) = (Timestamp(1), Timestamp(2));
    let once =
        |client| Command::DeleteTopicOnce { name: "scans".into(), deletion: deletion(client, now) };
    let answered = |at| Command::DeletionsAnswered(vec![deletion("a", at)]);
    let refusal = Err(Rejection::MayBeRepeated("scans".into()));
    for client in ["a", "b"] {
        ask(&mut catalog, once(client)).unwrap();
        assert_eq!(ask(&mut catalog, once(client)), Err(Rejection::UnknownTopic("scans".into())));
        ask(&mut catalog, create("scans", 1, &[])).unwrap();
        assert_eq!(ask(&mut catalog, once(client)), refusal);
    }
    let mut catalog = Catalog::decode(&catalog.encode()).unwrap();
    catalog.apply(answered(before)).unwrap();
    assert_eq!(ask(&mut catalog, once("a")), refusal, "that was of an earlier deletion");
    catalog.apply(answered(now)).unwrap();
    assert_eq!(ask(&mut catalog, once("b")), refusal);
    assert_eq!(ask(&mut catalog, once("a")), Ok(Outcome::Done));
}
