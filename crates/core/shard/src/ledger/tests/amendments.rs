//! An assignment that lists only its changes is as good as a whole one.

use weir_catalog::{ArchiveSegmentNumber, BrokerInfo, Catalog, Command, Founding};
use weir_types::{BrokerId, ClusterId, ClusterVersion, ShardId, sample::noise};

use super::*;

const SHARD: ShardId = ShardId(0);

fn catalog() -> Catalog {
    let version = ClusterVersion::NEWEST;
    let founding = Founding { cluster: ClusterId(1), brokers: 1, shards: 2, replicas: 1, version };
    let mut catalog = Catalog::found(founding);
    catalog.apply(Command::Register { broker: BrokerId(0), info: BrokerInfo::default() }).unwrap();
    catalog
}

fn create(name: String, partitions: u32) -> Command {
    Command::CreateTopic { name, partitions, settings: Vec::new(), validate_only: false }
}

fn any_command(catalog: &Catalog, [kind, which, size]: [u8; 3]) -> Command {
    let name = format!("topic-{}", which % 6);
    let topic = catalog.topic(&name).map_or(TopicId(0), |topic| topic.id);
    let partition = PartitionId::new(topic, u32::from(size % 3));
    let (through, validate_only) = (catalog.version(), false);
    match kind % 8 {
        0 | 1 => create(name, u32::from(size % 4) + 1),
        2 => Command::DeleteTopic { name },
        3 => Command::FreeNames { through },
        4 => Command::GrowTopic { name, partitions: u32::from(size % 9), validate_only },
        5 => Command::RaiseStart(vec![(partition, Offset(size.into()))]),
        6 => Command::Move { partitions: vec![partition], to: ShardId(u16::from(size % 2)) },
        _ => {
            let segment: ArchiveSegmentNumber = catalog.archive_end().next_segment;
            Command::Archived { segment, through }
        }
    }
}

#[test]
fn amendments_leave_a_ledger_as_whole_assignments_do() {
    let (mut catalog, mut whole, mut amended) = (catalog(), Ledger::default(), Ledger::default());
    let mut last = ShardAssignment::default();
    for &[kind, which, size, dice] in noise(1, 20_000).as_chunks().0 {
        let _ = catalog.apply(any_command(&catalog, [kind, which, size]));
        let mut next = catalog.assignment(SHARD);
        if next.version <= last.version || dice % 4 == 0 {
            continue;
        }
        // As if some had moved away, and later come back.
        next.partitions.retain(|it| it.id.index != u32::from(dice % 16));
        let is_unsettled = |told: &PartitionAssignment| {
            amended.bounds(told.id).is_some_and(|it| it.start < told.start)
        };
        let entry = format::encode(&next.amending(&last, is_unsettled));
        amended.adopt(format::decode(&entry).unwrap());
        whole.adopt(next.clone());
        assert_eq!(format::encode(&amended), format::encode(&whole));
        for partition in whole.partitions.values_mut().chain(amended.partitions.values_mut()) {
            partition.open = Span::empty(partition.open.end + 7);
        }
        last = next;
    }
}

#[test]
fn one_more_topic_takes_little_of_the_log_however_many_there_are() {
    let mut catalog = catalog();
    (0..500).for_each(|number| drop(catalog.apply(create(format!("t{number}"), 100)).unwrap()));
    let last = catalog.assignment(SHARD);
    catalog.apply(create("one-more".into(), 1)).unwrap();
    assert!(format::encode(&catalog.assignment(SHARD).amending(&last, |_| false)).len() < 100);
}

#[test]
fn an_amendment_that_brings_only_the_upgrade_changes_all_that_a_whole_assignment_would() {
    let before = assignment(1, &[0]);
    let after = ShardAssignment { is_at_version_7: true, ..assignment(2, &[0]) };
    let [whole, amended] = [after.clone(), after.amending(&before, |_| false)].map(|next| {
        let mut ledger = Ledger::default();
        ledger.adopt(before.clone());
        ledger.adopt(next);
        format::encode(&ledger)
    });
    assert_eq!(amended, whole);
}
