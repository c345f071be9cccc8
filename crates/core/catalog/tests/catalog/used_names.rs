//! A name never reuses an offset.

use std::collections::BTreeSet;

use weir_catalog::{Catalog, Command, Era, Founding, Outcome, Rejection, TopicDeletion};
use weir_group::KnownTopics;
use weir_types::{BootId, ClusterVersion, Offset, ShardId, UNSEALED_OFFSET_LIMIT as HOLE};

use crate::commands::{create, founding, grow, register};
use crate::placement::placed;

/// As the shards do, if partition N ends N times `end` higher than the first.
pub fn report_ends(catalog: &mut Catalog, end: u64) {
    for shard in Vec::from_iter(catalog.shards().keys().copied()) {
        let end_of = |it| {
            let is_here = catalog.stored_shard_of(it) == Some(shard);
            Some(catalog.start(it)? + end * u64::from(it.index + 1)).filter(|_| is_here)
        };
        if let Some(ends) = catalog.ends_to_report(shard, catalog.version(), end_of) {
            catalog.apply(ends).unwrap();
        }
    }
}

fn ask(catalog: &mut Catalog, command: Command) -> Result<Outcome, Rejection> {
    catalog.apply(catalog.requested(command, catalog.version()))
}

fn archive(catalog: &mut Catalog) {
    let (segment, through) = (catalog.archive_end().next_segment, catalog.version());
    catalog.apply(Command::Archived { segment, through }).unwrap();
}

fn free_names(catalog: &Catalog) -> Option<Command> {
    catalog.names_to_free(|_| catalog.version())
}

fn begin_to_delete(catalog: &mut Catalog) -> TopicDeletion {
    catalog.apply(Command::DeleteTopic { name: "scans".into() }).unwrap();
    catalog.deleted_topics().next_back().unwrap().0
}

fn delete(catalog: &mut Catalog, records: u64) -> TopicDeletion {
    let deletion = begin_to_delete(catalog);
    report_ends(catalog, records);
    catalog.apply(free_names(catalog).unwrap()).unwrap();
    archive(catalog);
    deletion
}

fn scans(partitions: u32) -> Catalog {
    let mut catalog = placed(3, 1, 2);
    catalog.apply(create("scans", partitions, &[])).unwrap();
    catalog
}

fn starts(catalog: &Catalog, name: &str) -> Vec<u64> {
    catalog.topic(name).unwrap().partitions().map(|it| catalog.start(it).unwrap().0).collect()
}

fn next_start(catalog: &Catalog) -> u64 {
    let mut catalog = Catalog::decode(&catalog.encode()).unwrap();
    if catalog.shards().is_empty() {
        catalog.apply(register(0, None)).unwrap();
    }
    catalog.apply(Command::FreeNames { through: catalog.version() }).unwrap();
    catalog.apply(create("scans", 1, &[])).unwrap();
    starts(&catalog, "scans")[0]
}

fn start_after_a_table_of_50(policy: &str) -> u64 {
    let mut catalog = scans(1);
    delete(&mut catalog, 50);
    catalog.apply(create("scans", 1, &[("cleanup.policy", policy)])).unwrap();
    starts(&catalog, "scans")[0]
}

#[test]
fn a_recreated_table_begins_above_the_position_of_a_store_that_was_caught_up() {
    assert_eq!(["compact", "compact,delete"].map(start_after_a_table_of_50), [51, 51]);
}

#[test]
#[should_panic(expected = "a store at the old end looks current")] // A known issue.
fn a_recreated_topic_without_compaction_begins_above_a_store_that_was_caught_up() {
    assert!(start_after_a_table_of_50("delete") > 50, "a store at the old end looks current");
}

#[test]
fn every_partition_begins_at_the_highest_end_of_all_earlier_topics_of_that_name() {
    let mut catalog = scans(2);
    let first = delete(&mut catalog, 50);
    ask(&mut catalog, Command::PurgeTopic(first)).unwrap();
    ask(&mut catalog, create("scans", 1, &[])).unwrap();
    delete(&mut catalog, 0);
    ask(&mut catalog, create("scans", 3, &[])).unwrap();
    ask(&mut catalog, grow("scans", 4)).unwrap();
    ask(&mut catalog, create("scan", 1, &[])).unwrap();
    assert_eq!((starts(&catalog, "scans"), starts(&catalog, "scan")), (vec![100; 4], vec![0]));
    for partition in catalog.topic("scans").unwrap().partitions() {
        assert_eq!(catalog.past_holes(partition, Offset(7)), Offset(100));
        assert_eq!(catalog.before_holes(partition, Offset(100)), Offset(0));
    }
}

#[test]
fn a_name_waits_for_every_end_and_a_high_one_for_the_archive_too() {
    let mut catalog = scans(2);
    let before = catalog.version();
    let deletion = begin_to_delete(&mut catalog);
    assert!(catalog.ends_to_report(ShardId(0), before, |_| Some(Offset(1))).is_none());
    catalog
        .apply(Command::NoteEnds { shard: ShardId(0), ends: vec![(deletion, Offset(HOLE))] })
        .unwrap();
    assert!(free_names(&catalog).is_none());
    assert!(ask(&mut catalog, Command::PurgeTopic(deletion)).unwrap_err().is_retriable());

    report_ends(&mut catalog, 1);
    catalog.apply(free_names(&catalog).unwrap()).unwrap();
    let unarchived = Rejection::DeletionNotArchived("scans".into());
    assert_eq!(ask(&mut catalog, create("scans", 1, &[])), Err(unarchived));
    archive(&mut catalog);
    ask(&mut catalog, create("scans", 1, &[])).unwrap();
    assert_eq!(starts(&catalog, "scans"), [HOLE]);
}

#[test]
fn an_end_that_no_shard_has_told_is_taken_to_be_as_high_as_it_can_be() {
    let mut catalog = scans(1);
    let deletion = begin_to_delete(&mut catalog);
    assert_eq!(next_start(&catalog), HOLE);
    catalog.apply(Command::PurgeTopic(deletion)).unwrap();
    assert_eq!(next_start(&catalog), HOLE);
}

#[test]
fn a_shards_revival_does_not_lower_the_end_of_a_topic_that_was_just_deleted() {
    let mut catalog = scans(1);
    let (shard, among) = (catalog.topic("scans").unwrap().shards[0], BTreeSet::new());
    begin_to_delete(&mut catalog);
    let (incarnation, salvage) = (catalog.shard_incarnation(shard), Default::default());
    catalog.apply(Command::Revive { shard, incarnation, among, salvage }).unwrap();
    report_ends(&mut catalog, 0);
    assert_eq!(next_start(&catalog), HOLE);
}

#[test]
fn a_restore_skips_what_a_lost_namesake_may_have_used() {
    let mut catalog = scans(2);
    let deletion = delete(&mut catalog, 50);
    let mut from_a_copy = catalog.clone();
    from_a_copy.begin_era(Era(2), 1, BootId(1));
    assert_eq!(next_start(&from_a_copy), Era(2).first_offset().0);

    catalog.begin_generation(1, BootId(1));
    assert_eq!(next_start(&catalog), 100 + HOLE);
    catalog.apply(Command::Resume).unwrap();
    archive(&mut catalog);
    ask(&mut catalog, Command::UndeleteTopic { deletion, name: "scans".into() }).unwrap();
    let mut partitions = catalog.topic("scans").unwrap().partitions();
    assert!(partitions.all(|it| catalog.lowest_end(it) == Offset(100 + HOLE)));
}

#[test]
fn a_topic_comes_back_only_under_a_name_that_has_had_no_others_offsets() {
    let mut catalog = scans(1);
    let first = delete(&mut catalog, 5);
    ask(&mut catalog, create("scans", 1, &[])).unwrap();
    let second = delete(&mut catalog, 0);
    let back = |deletion, name: &str| Command::UndeleteTopic { deletion, name: name.into() };
    let taken = Rejection::NameWasAnothers("scans".into());
    assert_eq!(ask(&mut catalog, back(first, "scans")), Err(taken));
    ask(&mut catalog.clone(), back(first, "old-scans")).unwrap();
    ask(&mut catalog.clone(), back(second, "scans")).unwrap();
    let on_a_word =
        catalog.reusing_offsets(catalog.requested(back(first, "scans"), catalog.version()));
    catalog.apply(on_a_word).unwrap();
}

#[test]
fn names_that_were_deleted_at_version_6_count_once_the_upgrade_is_finished() {
    let mut catalog =
        Catalog::found(Founding { version: ClusterVersion::SIXTH, ..founding(1, 1, 1) });
    let info = weir_catalog::BrokerInfo { knows: ClusterVersion::NEWEST, ..Default::default() };
    catalog.apply(Command::Register { broker: weir_types::BrokerId(0), info }).unwrap();
    catalog.apply(create("scans", 1, &[])).unwrap();
    delete(&mut catalog, 5);
    assert_eq!(next_start(&catalog), 0);
    catalog.apply(Command::Upgrade { to: ClusterVersion::SEVENTH }).unwrap();
    assert_eq!(next_start(&catalog), HOLE);
}

#[test]
fn a_topic_continues_its_name_only_while_no_higher_position_can_exist() {
    let continues = |it: &Catalog| it.continues_from(it.topic("scans").unwrap().id);
    let mut catalog = scans(1);
    assert_eq!(continues(&catalog), None);
    delete(&mut catalog, 50);

    let mut reusing = catalog.clone();
    let at_0 =
        reusing.reusing_offsets(reusing.requested(create("scans", 1, &[]), reusing.version()));
    reusing.apply(at_0).unwrap();
    assert_eq!(continues(&reusing), None);

    ask(&mut catalog, create("scans", 1, &[])).unwrap();
    assert_eq!(continues(&catalog), Some(Offset(50)));
    catalog.begin_generation(1, BootId(1));
    assert_eq!(continues(&catalog), None);
}
