//! One value of everything that groups store, held against the bytes that are checked in.

use std::time::Duration;

use weir_types::sample::check_sample;
use weir_types::{CatalogVersion, Offset, PartitionId, ShardId, TopicId};

use super::*;
use crate::group_metadata::tests::group_metadata;
use crate::stored_consumers::Progress;

fn partition(topic: u32, index: u32) -> PartitionId {
    PartitionId::new(TopicId(topic), index)
}

fn changes() -> Vec<(&'static str, GroupChange)> {
    let (group, charge) = (|| "billing".to_owned(), || Charge { user: "ann".into(), limit: 9000 });
    let at = |offset, leader_epoch, metadata: &str| Committed {
        offset: Offset(offset),
        leader_epoch,
        metadata: metadata.into(),
        was_taken_back: false,
    };
    let offsets = vec![
        (partition(7, 1), at(70, None, "")),
        (partition(7, 2), at(1 << 40, Some(3), "note")),
        (partition(7, 3), at(0, Some(0), "")),
        (partition(2, u32::MAX), at(5, None, "")),
        (partition(2, 0), at(6, None, "")),
        (partition(7, 1), at(40, None, "")),
    ];
    let expire =
        |partitions| GroupChange::Expire { group: group(), as_of: ChangeCount(1), partitions };
    let partitions = vec![partition(2, 0)];
    vec![
        ("tick", GroupChange::Tick(Duration::from_secs(600))),
        (
            "commit",
            GroupChange::Commit {
                group: group(),
                charge: charge(),
                from_member: true,
                lower: LowerCommits::Refused,
                offsets,
            },
        ),
        (
            "group-metadata",
            GroupChange::GroupMetadata {
                group: group(),
                charge: charge(),
                group_metadata: group_metadata(),
            },
        ),
        ("delete", GroupChange::Delete { group: "other".into() }),
        ("expire-offsets", expire(Some(partitions.clone()))),
        ("expire-group", expire(None)),
        ("delete-offsets", GroupChange::DeleteOffsets { group: group(), partitions }),
        ("split", GroupChange::Split { shard: ShardId(1), shards: 900 }),
        (
            "adopt-split",
            GroupChange::AdoptSplit(Split::new(
                ShardId(1),
                999,
                ["billing"].map(crate::split::hash).into_iter(),
            )),
        ),
    ]
}

fn groups() -> Groups {
    let mut groups = Groups::default();
    changes().iter().for_each(|(_, change)| drop(groups.apply(change)));
    groups
}

fn consumers_change() -> GroupChange {
    let subscription = Subscription {
        topics: ["routes".into(), "scans".into()].into(),
        pattern: Pattern { text: "s.*".into(), matches: [TopicId(7), TopicId(9)].into() },
        assignor: Some(Assignor::Range),
    };
    let consumer = Consumer {
        instance: Some("depot".into()),
        rack: Some("north".into()),
        client_id: "biller".into(),
        client_host: "/10.0.0.1".into(),
        rebalance_timeout: Duration::from_secs(300),
        subscription,
        epoch: MemberEpoch(6),
        previous_epoch: MemberEpoch(4),
        assigned: [partition(7, 1), partition(7, 2), partition(9, 0)].into_iter().collect(),
        revoking: [partition(7, 5)].into_iter().collect(),
        fence: TopicIdFence(Some(TopicId(10))),
        fence_epoch: MemberEpoch(2),
        is_away: true,
        ..Consumer::default()
    };
    let change = ConsumersChange {
        progress: Progress { epoch: MemberEpoch(7), topics_version: CatalogVersion(46) },
        removed: vec!["m".into()],
        saved: Some(("n".into(), consumer.into())),
    };
    GroupChange::Consumers { group: "search".into(), charge: Charge::default(), change }
}

#[test]
fn consumer_groups_are_read_as_they_were_written_and_weigh_what_they_did() {
    let mut groups = Groups::default();
    let changes = [
        ("consumers", consumers_change()),
        ("keep-deleted-topics", GroupChange::KeepDeletedTopics),
    ];
    for (name, change) in changes {
        check_sample(&format!("group/{name}"), &change);
        assert_eq!(groups.apply(&change), GroupOutcome::Done);
        assert_eq!(decode(&encode(&change)), Ok(change));
    }
    assert_eq!(groups.weight(), 718);
    check_sample("group/consumer-groups", &groups);
    assert_eq!(decode(&encode(&groups)), Ok(groups));
}

#[test]
fn absences_are_read_as_they_were_written_and_only_those_of_members_are_kept() {
    let mut groups = groups();
    let absences = ["n", "o"].map(|id| (id.into(), Duration::from_secs(40))).into_iter().collect();
    let change = GroupChange::Absences { group: "billing".into(), absences };
    check_sample("group/absences", &change);
    groups.apply(&change);
    assert_eq!(decode(&encode(&change)), Ok(change));
    assert_eq!(groups.get("billing").unwrap().absences.len(), 1);
    check_sample("group/groups-with-absences", &groups);
    assert_eq!(decode(&encode(&groups)), Ok(groups));
}

#[test]
fn the_next_topic_is_read_as_it_was_written() {
    let group_metadata =
        GroupMetadata { next_topic: Some(TopicId(7)), ..(*group_metadata()).clone() }.into();
    let (group, charge) = ("billing".into(), Charge::default());
    let change = GroupChange::GroupMetadata { group, charge, group_metadata };
    let mut groups = groups();
    assert_eq!(groups.apply(&change), GroupOutcome::Done);
    assert_eq!(decode(&encode(&change)).as_ref(), Ok(&change));
    assert_eq!(decode(&encode(&groups)).as_ref(), Ok(&groups));
    check_sample("group/group-metadata-with-next-topic", &change);
}

#[test]
fn kept_room_is_read_as_it_was_written() {
    let (mut groups, change) = (groups(), GroupChange::KeepRoom(8 << 20));
    check_sample("group/keep-room", &change);
    groups.apply(&change);
    assert_eq!(decode(&encode(&change)), Ok(change));
    check_sample("group/groups-with-kept-room", &groups);
    assert_eq!(decode(&encode(&groups)), Ok(groups));
}

#[test]
fn changes_and_checkpoints_are_read_as_they_were_written() {
    for (name, change) in changes() {
        check_sample(&format!("group/{name}"), &change);
        assert_eq!(decode(&encode(&change)), Ok(change));
    }
    let groups = groups();
    assert_eq!((groups.offsets("billing").count(), groups.split.kept.len()), (4, 1));
    check_sample("group/groups", &groups);
    assert_eq!(decode(&encode(&groups)), Ok(groups));
}

#[test]
fn offsets_that_were_taken_back_are_read_as_they_were_written() {
    let mut groups = groups();
    groups.note_all_taken_back();
    check_sample("group/groups-taken-back", &groups);
    assert_eq!(decode(&encode(&groups)), Ok(groups));
}

/// Replicas of different builds apply the same entries, and must refuse the same ones.
#[test]
fn groups_weigh_what_they_did() {
    assert_eq!(groups().weight(), 999);
}

#[test]
fn a_checkpoint_that_breaks_an_invariant_is_refused() {
    fn table(groups: &mut proto::Groups) -> &mut proto::Offsets {
        groups.groups[0].offsets.as_mut().unwrap()
    }
    let flaws: [fn(&mut proto::Groups); 6] = [
        |it| it.groups.push(it.groups[0].clone()),
        |it| {
            it.groups[0] =
                proto::Group { offsets: Some(offsets::to_proto(0, [])), ..Default::default() }
        },
        |it| table(it).offset.push(1),
        |it| table(it).metadata.truncate(1),
        |it| table(it).partitions.as_mut().unwrap().topic.reverse(),
        |it| table(it).partitions.as_mut().unwrap().first_index.fill(u32::MAX),
    ];
    for flaw in flaws {
        let mut proto = groups().to_proto();
        flaw(&mut proto);
        assert_eq!(Groups::from_proto(proto), Err(Malformed));
    }
}

#[test]
fn delays_are_read_as_they_were_written_and_only_those_of_members_are_kept() {
    let mut groups = groups();
    let [delays, in_assigning] = [8, 4].map(|seconds| {
        ["n", "o"].map(|id| (id.into(), Duration::from_secs(seconds))).into_iter().collect()
    });
    let change = GroupChange::Delays { group: "billing".into(), delays, in_assigning };
    groups.apply(&change);
    assert_eq!(groups.get("billing").unwrap().delays.len(), 1);
    assert_eq!(groups.get("billing").unwrap().delays_in_assigning.len(), 1);
    assert_eq!(decode(&encode(&change)).as_ref(), Ok(&change));
    assert_eq!(decode(&encode(&groups)).as_ref(), Ok(&groups));
    check_sample("group/delays", &change);
    check_sample("group/groups-with-delays", &groups);
}

#[test]
fn unanswered_deletions_are_read_as_they_were_written() {
    let deleter = Deleter { user: "van", client_id: "admin", at: weir_types::Timestamp(1 << 40) };
    let (mut groups, group) = (groups(), String::from("billing"));
    let partitions = Vec::from_iter(groups.offsets(&group).map(|(id, _)| id).take(2));
    let deletion = deleter.of_offsets(&group, [("scans", 0), ("scans", 1)].into_iter(), 0);
    let once = GroupChange::DeleteOnce { group, partitions: Some(partitions), deletion, most: 8 };
    assert_eq!(groups.apply(&once), GroupOutcome::Done);
    assert_eq!(decode(&encode(&groups)).as_ref(), Ok(&groups));
    check_sample("group/groups-with-unanswered", &groups);
    let ids = Some(crate::CorrelationIds { first: 2, last: 5, had: 0b1101 });
    let answered = GroupChange::DeletionsAnswered(vec![deleter.of_group("billing").with_ids(ids)]);
    for (name, change) in [("delete-once", once), ("deletions-answered", answered)] {
        check_sample(&format!("group/{name}"), &change);
        assert_eq!(decode(&encode(&change)), Ok(change));
    }
}

#[test]
fn deleted_offsets_are_read_as_they_were_written_and_weigh_what_they_did() {
    let (mut groups, group, id) = (groups(), || String::from("billing"), DeletionId(1));
    let (partitions, at) = (Some(vec![partition(7, 2)]), weir_types::Timestamp(1 << 41));
    let changes = [
        (
            "delete-and-keep",
            GroupChange::DeleteAndKeep {
                group: group(),
                partitions,
                once: None,
                most: 8,
                catalog_version: Default::default(),
            },
        ),
        ("set-aside", GroupChange::SetAside { group: group(), topic: TopicId(2) }),
        ("date-deletions", GroupChange::DateDeletions { through: id, at }),
        ("purge", GroupChange::Purge(vec![DeletionId(9)])),
        ("undelete", GroupChange::Undelete { group: "other".into(), id }),
    ];
    for (name, change) in changes {
        check_sample(&format!("group/{name}"), &change);
        groups.apply(&change);
        assert_eq!(decode(&encode(&change)), Ok(change));
    }
    assert_eq!(groups.deleted.weight(), 280);
    check_sample("group/groups-with-deleted-offsets", &groups);
    assert_eq!(decode(&encode(&groups)), Ok(groups));
}

#[test]
fn deleted_offsets_keep_the_catalogs_version() {
    let (mut groups, catalog_version) = (groups(), weir_types::CatalogVersion(45));
    let change = GroupChange::DeleteAndKeep {
        group: "billing".into(),
        partitions: None,
        once: None,
        most: 8,
        catalog_version,
    };
    check_sample("group/stamped-deletion", &change);
    groups.apply(&change);
    check_sample("group/groups-with-stamped-deletion", &groups);
    assert_eq!(decode(&encode(&groups)), Ok(groups));
}

#[test]
fn a_members_past_is_read_as_it_was_written() {
    let consumer = Consumer {
        earlier_fences: vec![(MemberEpoch(1), TopicIdFence(Some(TopicId(8))))],
        interrupted_since: Some(TopicId(9)),
        ..Consumer::default()
    };
    let change =
        ConsumersChange { saved: Some(("n".into(), consumer.into())), ..Default::default() };
    let change =
        GroupChange::Consumers { group: "search".into(), charge: Charge::default(), change };
    check_sample("group/member-with-a-past", &change);
    assert_eq!(decode(&encode(&change)), Ok(change));
}

#[test]
fn a_tried_finding_is_read_as_it_was_written() {
    let metadata = GroupMetadata { tried_finding: Some(7), ..(*group_metadata()).clone() };
    let (group, charge) = ("billing".into(), Charge::default());
    let change = GroupChange::GroupMetadata { group, charge, group_metadata: metadata.into() };
    check_sample("group/metadata-with-a-tried-finding", &change);
    assert_eq!(decode(&encode(&change)), Ok(change));
}

#[test]
fn a_lacking_topic_is_read_as_it_was_written() {
    let metadata = GroupMetadata {
        lacks_topic_since: Some(TopicId(7)),
        interrupted_since: Some(TopicId(6)),
        ..(*group_metadata()).clone()
    };
    let (group, charge) = ("billing".into(), Charge::default());
    let change = GroupChange::GroupMetadata { group, charge, group_metadata: metadata.into() };
    check_sample("group/lacking-topic", &change);
    assert_eq!(decode(&encode(&change)), Ok(change));
}

#[test]
fn what_a_disaster_leaves_in_a_group_is_read_as_it_was_written() {
    let mut groups = groups();
    groups.doubt_members("billing");
    groups.hold_trims("billing");
    check_sample("group/groups-after-a-disaster", &groups);
    assert_eq!(decode(&encode(&groups)), Ok(groups));
}

#[test]
fn rewinds_and_ignored_commits_are_read_as_they_were_written() {
    let group = || String::from("billing");
    let at = |offset| {
        vec![(partition(2, 0), Committed { offset: Offset(offset), ..Committed::default() })]
    };
    let commit = |lower, offset| GroupChange::Commit {
        group: group(),
        charge: Charge::default(),
        from_member: true,
        lower,
        offsets: at(offset),
    };
    let mut groups = Groups::default();
    for (name, change) in [
        ("group/commit-that-may-rewind", commit(LowerCommits::Taken, 9)),
        ("group/commit-that-is-counted", commit(LowerCommits::RefusedAndCounted, 5)),
        (
            "group/rewind",
            GroupChange::Rewind { group: group(), as_of: ChangeCount(2), offsets: at(3) },
        ),
    ] {
        check_sample(name, &change);
        groups.apply(&change);
        assert_eq!(decode(&encode(&change)), Ok(change));
    }
    check_sample("group/groups-with-ignored-commits", &groups);
    assert_eq!(decode(&encode(&groups)), Ok(groups));
}

#[test]
fn offsets_that_went_from_under_members_keep_their_encoding() {
    let mut groups = groups();
    groups.note_members_of_deleted_topics();
    groups.set_topics_aside(|_| true);
    assert!(groups.topics_deleted_under("billing").next().is_some());
    check_sample("group/deleted-under-members", &groups);
    assert_eq!(decode(&encode(&groups)), Ok(groups));
}

#[test]
fn the_room_for_deleted_topics_keeps_its_encoding() {
    let groups = Groups { reserves_for_deleted_topics: true, ..Groups::default() };
    check_sample("group/reserving-for-deleted-topics", &groups);
}
