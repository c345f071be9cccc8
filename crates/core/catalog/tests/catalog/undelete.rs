//! Deleted topics, from their deletion until they are brought back or purged.

use weir_catalog::{Catalog, Command, Outcome, Rejection, TopicDeletion};
use weir_types::Timestamp;

use crate::commands::{SHARD, create, founding, register};
use crate::placement::placed;

/// Its name is free again at once.
fn delete_as(user: &str, catalog: &mut Catalog, name: &str) -> TopicDeletion {
    let (user, host) = (user.into(), vec![10, 0, 0, 9].into());
    let by =
        weir_proto::access::Requester { user, is_super_user: true, host, ..Default::default() };
    let (by, delete) =
        (weir_types::format::live(by).unwrap(), Command::DeleteTopic { name: name.into() });
    catalog
        .apply(Command::Requested {
            avoid: Vec::new(),
            reuses_offsets: false,
            linked: Vec::new(),
            seen: catalog.version(),
            command: delete.into(),
            by: Some(Box::new(by)),
        })
        .unwrap();
    catalog.apply(Command::FreeNames { through: catalog.version() }).unwrap();
    catalog.deleted_topics().next_back().unwrap().0
}

fn delete(catalog: &mut Catalog, name: &str) -> TopicDeletion {
    delete_as("admin", catalog, name)
}

fn undelete(deletion: TopicDeletion, name: &str) -> Command {
    Command::UndeleteTopic { deletion, name: name.into() }
}

/// As the leader does. Returns the names of those that are left.
fn purge(catalog: &mut Catalog, expired: Option<i64>) -> Vec<String> {
    while let Some(purge) = catalog.topics_to_purge(expired.map(Timestamp)).into_iter().next() {
        catalog.apply(purge).unwrap();
    }
    catalog.deleted_topics().map(|(_, topic)| topic.name.clone()).collect()
}

#[test]
fn an_undeleted_topic_is_as_it_was_and_never_replaces_a_live_one() {
    let mut catalog = placed(3, 1, 2);
    catalog.apply(create("scans", 4, &[("retention.ms", "-1")])).unwrap();
    let (before, partitions) =
        (catalog.topic("scans").unwrap().clone(), catalog.assignment(SHARD).partitions);
    let deletion = delete(&mut catalog, "scans");
    assert!(catalog.topic("scans").or(catalog.topic_by_id(before.id)).is_none());
    let assignment = catalog.assignment(SHARD);
    assert_eq!((assignment.deleted_topics, assignment.partitions), (vec![before.id], partitions));

    let Ok(Outcome::Created(heir)) = catalog.apply(create("scans", 1, &[])) else { panic!() };
    let mut catalog = Catalog::decode(&catalog.encode()).unwrap();
    assert_eq!(
        catalog.apply(undelete(deletion, "scans")),
        Err(Rejection::TopicExists("scans".into()))
    );
    assert_eq!(
        catalog.apply(undelete(deletion, "a b")),
        Err(Rejection::BadTopicName("a b".into()))
    );
    catalog.apply(undelete(deletion, "old")).unwrap();
    let after = catalog.topic("old").unwrap();
    assert_eq!(
        (after.id, &after.shards, &after.settings),
        (before.id, &before.shards, &before.settings)
    );
    assert_eq!(catalog.topic("scans").unwrap().id, heir);
}

#[test]
fn a_late_purge_undeletion_or_deletion_does_nothing_to_a_topic_that_was_brought_back() {
    let mut catalog = placed(3, 1, 2);
    catalog.apply(create("scans", 1, &[])).unwrap();
    let first = delete(&mut catalog, "scans");
    let command = Command::DeleteTopic { name: "scans".into() }.into();
    let repeat = Command::Requested {
        seen: catalog.version(),
        command,
        by: None,
        avoid: Vec::new(),
        reuses_offsets: false,
        linked: Vec::new(),
    };
    let command = undelete(first, "scans").into();
    catalog
        .apply(Command::Requested {
            seen: catalog.version(),
            command,
            by: None,
            avoid: Vec::new(),
            reuses_offsets: false,
            linked: Vec::new(),
        })
        .unwrap();
    assert_eq!(catalog.apply(repeat), Err(Rejection::Outdated));
    assert_eq!(catalog.apply(Command::PurgeTopic(first)), Err(Rejection::UnknownDeletion));
    let second = delete(&mut catalog, "scans");
    for late in [Command::PurgeTopic(first), undelete(first, "scans")] {
        assert_eq!(catalog.apply(late), Err(Rejection::UnknownDeletion));
    }
    catalog.apply(Command::PurgeTopic(second)).unwrap();
    assert_eq!(catalog.apply(undelete(second, "scans")), Err(Rejection::UnknownDeletion));
    assert!(catalog.assignment(SHARD).partitions.is_empty());
}

#[test]
fn a_deleted_topic_ages_from_the_first_time_that_it_is_given() {
    let mut catalog = placed(3, 1, 2);
    for (name, at) in [("early", 100), ("late", 200)] {
        catalog.apply(create(name, 1, &[])).unwrap();
        delete(&mut catalog, name);
        assert_eq!(purge(&mut catalog.clone(), Some(i64::MAX)), [name]);
        catalog.apply(catalog.deletions_to_date(Timestamp(at)).unwrap()).unwrap();
    }
    assert!(catalog.deletions_to_date(Timestamp(300)).is_none());
    assert_eq!(purge(&mut catalog, None), ["early", "late"]);
    assert_eq!(purge(&mut catalog, Some(199)), ["late"]);
    assert!(purge(&mut catalog, Some(200)).is_empty());
}

#[test]
fn deleted_topics_crowd_out_no_live_one_and_a_user_who_churns_loses_only_its_own() {
    let mut catalog = placed(3, 1, 2);
    catalog.apply(create("scans", 1, &[])).unwrap();
    let scans = delete_as("ann", &mut catalog, "scans");
    let names = Vec::from_iter((0..20).map(|number| format!("large-{number}")));
    let fill = |catalog: &mut Catalog| {
        names.iter().for_each(|name| drop(catalog.apply(create(name, 10_000, &[])).unwrap()));
    };
    fill(&mut catalog);
    (0..130)
        .for_each(|it| drop(catalog.apply(create(&format!("kept-{it}"), 10_000, &[])).unwrap()));
    assert_eq!(catalog.apply(undelete(scans, "scans")), Err(Rejection::ClusterFull));
    names.iter().for_each(|name| _ = delete_as("bob", &mut catalog, name));
    fill(&mut catalog);
    delete_as("bob", &mut catalog, &names[0]);
    assert_eq!(
        purge(&mut catalog, None),
        [&["scans".to_owned()], &names[1..], &names[..1]].concat()
    );
    let unarchived = catalog.assignment(SHARD).unarchived;
    assert_eq!(unarchived.values().filter(|it| it.is_none()).count(), 1);
}

#[test]
fn a_restore_past_a_gap_empties_no_topic_for_a_purge_that_never_happened() {
    let mut catalog = placed(3, 1, 2);
    let churn = |catalog: &mut Catalog, number| {
        catalog.apply(create(&format!("large-{number}"), 10_000, &[])).unwrap();
        delete(catalog, &format!("large-{number}"))
    };
    let oldest = churn(&mut catalog, 0);
    (1..21).for_each(|number| _ = churn(&mut catalog, number));
    let mut guess = catalog.clone();
    catalog.apply(undelete(oldest, "large-0")).unwrap();
    let mut gap_end = catalog.archive_end();
    (gap_end.through, gap_end.next_segment) = (catalog.version(), gap_end.next_segment.next());
    churn(&mut catalog, 21);
    assert!(catalog.topic("large-0").is_some());

    let mut after_the_gap = catalog.next_segment(catalog.unarchived_beyond(gap_end).unwrap());
    after_the_gap.number = gap_end.next_segment;
    guess.replay_past_gaps(&after_the_gap);
    assert!(guess.start(weir_types::PartitionId::new(oldest.topic, 0)).is_some());
    assert_eq!(guess.deleted_topics().next_back().unwrap().1.name, "large-21");
}

#[test]
fn an_undeleted_topic_is_new_to_clients_only_after_a_namesake_or_under_another_name() {
    use weir_group::KnownTopics;
    for (has_namesake, name) in [(false, "scans"), (true, "scans"), (false, "old")] {
        let mut catalog = placed(3, 1, 2);
        catalog.apply(create("scans", 1, &[])).unwrap();
        let deletion = delete(&mut catalog, "scans");
        if has_namesake {
            catalog.apply(create("scans", 1, &[])).unwrap();
            let namesake = delete(&mut catalog, "scans");
            catalog.apply(Command::PurgeTopic(namesake)).unwrap();
        }
        catalog.apply(undelete(deletion, name)).unwrap();
        let (id, again) = (deletion.topic, delete(&mut catalog, name));
        let mut catalog = Catalog::decode(&catalog.encode()).unwrap();
        catalog.apply(undelete(again, name)).unwrap();
        assert_eq!(catalog.named_at(id) > id, has_namesake || name == "old");
        assert_eq!(catalog.stored_topic(id).unwrap().renamed_at.is_some(), name == "old");
    }
}

#[test]
fn a_topic_comes_back_beside_its_twin_from_version_4_but_not_beside_a_later_one() {
    let mut catalog = Catalog::found(founding(1, 1, 1));
    catalog.apply(register(0, None)).unwrap();
    let twins = ["van.scans", "van_scans"];
    [twins[0], "van-scans"].iter().for_each(|it| drop(catalog.apply(create(it, 1, &[])).unwrap()));
    // No command makes such a twin any more.
    let mut stored = catalog.encode().to_vec();
    while let Some(at) = stored.windows(9).position(|it| it == b"van-scans") {
        stored[at + 3] = b'_';
    }
    let mut catalog = Catalog::decode(&stored).unwrap();
    for (deletion, name) in twins.map(|it| (delete(&mut catalog, it), it)) {
        catalog.apply(undelete(deletion, name)).unwrap();
    }
    let [first, _] = twins.map(|it| delete(&mut catalog, it));
    catalog.apply(create(twins[1], 1, &[])).unwrap();
    let refusal = Catalog::decode(&catalog.encode()).unwrap().apply(undelete(first, twins[0]));
    assert!(matches!(refusal, Err(Rejection::TopicNameCollides { .. })));
}

#[test]
fn a_topic_gets_another_name_only_once_every_shard_has_logged_its_deletion() {
    let mut catalog = placed(3, 1, 2);
    catalog.apply(create("scans", 1, &[])).unwrap();
    catalog.apply(Command::DeleteTopic { name: "scans".into() }).unwrap();
    let rename = undelete(catalog.deleted_topics().next().unwrap().0, "old");
    assert_eq!(catalog.apply(rename.clone()), Err(Rejection::NameHeldBack("scans".into())));
    catalog.apply(Command::FreeNames { through: catalog.version() }).unwrap();
    catalog.apply(rename).unwrap();
}
