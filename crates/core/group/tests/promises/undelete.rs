//! Deleted offsets are kept, and can be brought back.

use weir_group::GroupRefusal::*;
use weir_group::*;
use weir_types::format::encode;
use weir_types::{ClusterVersion, PartitionId, ShardId, Timestamp};

use crate::stage::*;

const QUOTA: u64 = 3 << 20;

fn stage() -> Stage {
    let mut stage = Stage::new();
    stage.coordinator.set_version(ClusterVersion::NEWEST);
    stage.coordinator.set_quota(QUOTA);
    stage.groups.apply(&GroupChange::KeepRoom(limits::stored_bytes(QUOTA)));
    stage
}

fn delete(stage: &mut Stage, group: &str) {
    assert_eq!(
        stage.ask_in_turn(GroupRequest::Delete { group: group.into(), once: None }),
        GroupReply::Done
    );
}

fn undelete(stage: &mut Stage, group: &str, id: u64) -> GroupReply {
    stage.ask_in_turn(GroupRequest::Undelete { group: group.into(), id: DeletionId(id) })
}

fn kept(stage: &mut Stage) -> Vec<u64> {
    match stage.ask_in_turn(GroupRequest::ListDeleted { after: DeletionId(0) }) {
        GroupReply::ListedDeleted(all) => all.iter().map(|it| it.id.0).collect(),
        other => panic!("not listed: {other:?}"),
    }
}

fn commits_widely(stage: &mut Stage, user: &str, group: &str, partitions: u32) -> bool {
    let offsets =
        (0..partitions).map(|index| (PartitionId::new(SCANS.topic, index), at(u64::MAX))).collect();
    let commit = Commit { group: group.into(), user: user.into(), offsets, ..Commit::default() };
    stage.ask_in_turn(GroupRequest::Commit(commit))
        == GroupReply::Each(vec![Ok(()); partitions as usize])
}

#[test]
fn an_undeleted_group_keeps_the_higher_of_two_offsets_and_comes_back_only_once() {
    let mut stage = stage();
    stage.ask(commit(None, &[(SCANS, 70), (ROUTES, 5)]));
    delete(&mut stage, GROUP);
    stage.ask(commit(None, &[(SCANS, 3), (ROUTES, 9)]));
    stage.fail_over();
    assert_eq!(undelete(&mut stage, "another group", 1), refused(UnknownDeletion));
    assert_eq!(undelete(&mut stage, GROUP, 1), GroupReply::Done);
    assert_eq!((stage.committed(SCANS), stage.committed(ROUTES)), (Some(70), Some(9)));
    assert_eq!(undelete(&mut stage, GROUP, 1), refused(UnknownDeletion));
}

#[test]
fn a_group_that_started_over_and_lost_its_offsets_again_gets_its_second_position_back() {
    let mut stage = stage();
    for offset in [1000, 300] {
        assert_eq!(stage.ask(commit(None, &[(SCANS, offset)])), accepted());
        let partitions = vec![("scans".into(), SCANS); 2];
        stage.ask_in_turn(GroupRequest::DeleteOffsets {
            group: GROUP.into(),
            partitions,
            once: None,
        });
    }
    assert_eq!((kept(&mut stage), stage.committed(SCANS)), (vec![1, 2], None));
    undelete(&mut stage, GROUP, 2);
    assert_eq!(stage.committed(SCANS), Some(300));
}

#[test]
fn deleted_offsets_are_purged_on_request_or_by_the_time_that_they_were_given() {
    let mut stage = stage();
    for at in [100, 200, 300] {
        stage.ask(commit(None, &[(SCANS, 1)]));
        delete(&mut stage, GROUP);
        stage.groups.apply(&stage.groups.deletions_to_date(Timestamp(at)).unwrap());
    }
    assert_eq!(stage.groups.deletions_to_date(Timestamp(400)), None);
    assert_eq!(stage.groups.deletions_to_purge(Timestamp(99)), None);
    stage.groups.apply(&stage.groups.deletions_to_purge(Timestamp(199)).unwrap());
    stage.ask_in_turn(GroupRequest::Purge { group: GROUP.into(), id: DeletionId(3) });
    assert_eq!(kept(&mut stage), [2]);
}

#[test]
fn deleted_offsets_take_no_room_from_live_ones_and_a_user_who_churns_loses_only_its_own() {
    let fill = |stage: &mut Stage| {
        (0..).take_while(|n| commits_widely(stage, "bob", &format!("live-{n}"), 100)).count()
    };
    let (mut stage, room) = (stage(), fill(&mut self::stage()));
    commits_widely(&mut stage, "ann", GROUP, 100);
    delete(&mut stage, GROUP);
    for _ in 0..10 * room {
        assert!(commits_widely(&mut stage, "bob", "churn", 100));
        delete(&mut stage, "churn");
    }
    assert_eq!(fill(&mut stage), room);
    assert!(encode(&stage.groups).len() <= limits::stored_bytes(QUOTA));
    assert_eq!(undelete(&mut stage, GROUP, 1), GroupReply::Done);
}

#[test]
fn very_many_small_deletions_push_out_no_other_users_large_ones() {
    const LARGE: usize = 120;
    let mut stage = stage();
    stage.coordinator.set_quota(u64::MAX);
    stage.groups.apply(&GroupChange::KeepRoom(limits::stored_bytes(u64::MAX)));
    for number in 0..LARGE {
        assert!(commits_widely(&mut stage, "ann", &format!("large-{number}"), 4000));
        stage.groups.set_topics_aside(|_| true);
    }
    let groups = &mut stage.groups;
    for _ in 0..limits::KEPT_DELETIONS {
        groups.publish("small", "bob", LowerCommits::Refused, &[(ROUTES, Committed::log_start())]);
        groups.set_topics_aside_in("small", |_| true);
    }
    groups.undelete_topic(SCANS.topic);
    assert!((0..LARGE).all(|number| groups.offsets(&format!("large-{number}")).count() == 4000));
}

#[test]
fn offsets_come_back_with_their_topic_whatever_the_users_have_committed_and_deleted_meanwhile() {
    let mut stage = stage();
    stage.groups.reserve_room_for_deleted_topics();
    assert!(commits_widely(&mut stage, "ann", GROUP, 1500));
    stage.groups.set_topics_aside(|_| true);
    for user in ["ann", "bob", "cat", "dan"] {
        for _ in 0..100 {
            if commits_widely(&mut stage, user, "churn", 100) {
                delete(&mut stage, "churn");
            }
        }
        let mut partitions = 0;
        while commits_widely(&mut stage, user, user, partitions + 50) {
            partitions += 50;
        }
    }
    stage.fail_over();
    stage.groups.undelete_topic(SCANS.topic);
    assert_eq!(stage.groups.offsets(GROUP).count(), 1500);
    assert!(stage.groups.weight() <= limits::stored_bytes(QUOTA));
}

#[test]
fn at_version_6_offsets_that_no_longer_fit_when_their_topic_is_back_wait_until_there_is_room() {
    let mut stage = stage();
    assert!(commits_widely(&mut stage, "", GROUP, 2000));
    stage.groups.set_topics_aside(|_| true);
    assert!(commits_widely(&mut stage, "", "other", 2000));
    stage.groups.undelete_topic(SCANS.topic);
    assert_eq!((undelete(&mut stage, GROUP, 2), stage.committed(SCANS)), (refused(Full), None));
    delete(&mut stage, "other");
    assert_eq!(undelete(&mut stage, GROUP, 2), GroupReply::Done);
    assert_eq!(stage.groups.offsets(GROUP).count(), 2000);
}

#[test]
fn the_status_says_so_if_deleted_topics_take_the_room_of_new_groups() {
    let mut stage = stage();
    stage.groups.reserve_room_for_deleted_topics();
    assert!(commits_widely(&mut stage, "", GROUP, 2500));
    stage.groups.set_topics_aside(|_| true);
    assert!(!commits_widely(&mut stage, "", "new", 1));
    let trouble = stage.coordinator.trouble(&stage.groups).unwrap();
    assert!(trouble.contains("purge the deleted topics"), "{trouble}");
    stage.groups.purge_topic(SCANS.topic);
    assert!(commits_widely(&mut stage, "", "new", 1));
}

#[test]
fn a_deleted_group_stays_on_its_shard_when_shards_are_added() {
    let mut stage = stage();
    stage.ask(commit(None, &[(SCANS, 70)]));
    delete(&mut stage, GROUP);
    stage.groups.apply(&GroupChange::Split { shard: ShardId(0), shards: 1000 });
    assert_eq!(undelete(&mut stage, GROUP, 1), GroupReply::Done);
}

#[test]
fn offsets_that_are_set_aside_are_read_in_order_among_the_live_ones() {
    let mut stage = stage();
    stage.ask(commit(None, &[(SCANS, 70), (ROUTES, 5)]));
    stage.groups.set_topics_aside(|it| it == SCANS.topic);
    let all = [(SCANS, Some(at(70))), (ROUTES, Some(at(5)))];
    for partitions in [None, Some(vec![SCANS, ROUTES])] {
        let fetch = GroupRequest::FetchOffsets { group: GROUP.into(), partitions, caller: None };
        assert_eq!(stage.ask_in_turn(fetch), GroupReply::Offsets(all.to_vec()));
    }
    let fetch = GroupRequest::FetchOffsetsAfter { group: GROUP.into(), after: SCANS };
    assert_eq!(stage.ask_in_turn(fetch), GroupReply::Offsets(all[1..].to_vec()));
}

#[test]
fn a_classic_member_that_starts_over_for_a_deletion_has_an_offset_in_the_topic_that_is_back() {
    for (has_namesake, is_back_first) in [(false, false), (true, false), (true, true)] {
        let mut stage = Stage::new();
        let member = crate::unread_partitions::take(&mut stage, newcomer(), 1);
        stage.topics.resize(SCANS.topic, 0);
        stage.topics.kept = Some(SCANS.topic);
        if has_namesake {
            stage.topics.create("scans");
        }
        if is_back_first {
            stage.topics.undelete(SCANS.topic);
        }
        stage.ask_in_turn(leave(&member));
        assert_eq!(stage.groups.position(GROUP, SCANS), Some(&Committed::log_start()));
    }
}

#[test]
fn a_classic_group_that_has_no_room_for_its_places_reads_an_undeleted_topic_from_the_start() {
    let mut stage = Stage::new();
    stage.coordinator.set_version(weir_types::ClusterVersion::SIXTH);
    let member = crate::unread_partitions::take(&mut stage, newcomer(), 1);
    stage.coordinator.set_quota(0);
    stage.topics.resize(SCANS.topic, 0);
    stage.topics.kept = Some(SCANS.topic);
    crate::unread_partitions::take(&mut stage, again(&member), 1);
    assert_eq!(stage.groups.position(GROUP, SCANS), None);

    stage.fail_over();
    stage.topics.undelete(SCANS.topic);
    let (group, partitions) = (GROUP.into(), Some(vec![SCANS, ROUTES]));
    assert_eq!(
        stage.ask_in_turn(GroupRequest::FetchOffsets { group, partitions, caller: None }),
        GroupReply::Offsets(vec![(SCANS, Some(Committed::log_start())), (ROUTES, None)])
    );
}
