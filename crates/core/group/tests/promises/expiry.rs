//! What becomes of groups that nobody uses.

use std::time::Duration;

use weir_group::*;
use weir_types::PartitionId;

use crate::stage::*;

const MINUTE: Duration = Duration::from_secs(60);
const DAY: Duration = Duration::from_secs(24 * 60 * 60);

fn keep_beating(stage: &mut Stage, member: &Caller, minutes: u32) {
    for _ in 0..minutes * 12 {
        stage.wait(MINUTE / 12);
        assert_eq!(stage.heartbeat(member), GroupReply::Done);
    }
}

#[test]
fn a_group_with_neither_members_nor_offsets_goes() {
    let mut stage = Stage::new();
    let [a] = stage.settle([newcomer()]);
    stage.ask(leave(&a));
    assert_eq!((stage.describe().state, stage.groups.weight()), (GroupState::Dead, 0));

    stage.ask(commit(None, &[(SCANS, 1)]));
    stage.groups.retain_topics(|_| false);
    assert_eq!((stage.describe().state, stage.groups.weight()), (GroupState::Dead, 0));
}

#[test]
fn by_default_an_idle_group_keeps_its_offsets_for_good() {
    let mut stage = Stage::new();
    let [a] = stage.settle([newcomer()]);
    stage.ask(commit(Some(&a), &[(SCANS, 6), (ROUTES, 7)]));
    stage.ask(leave(&a));
    stage.wait(DAY);
    stage.fail_over();
    stage.wait(DAY);
    assert_eq!((stage.committed(SCANS), stage.committed(ROUTES)), (Some(6), Some(7)));
}

#[test]
fn a_commit_that_is_in_the_log_before_an_expiry_is_kept() {
    let mut stage = Stage::with(ExpiryRules { retention: Some(MINUTE), ..ExpiryRules::default() });
    stage.ask(commit(None, &[(SCANS, 6)]));
    stage.wait(MINUTE + MINUTE / 8 + Duration::from_secs(1));
    stage.is_slow = true;
    stage.send(commit(None, &[(SCANS, 8)]));
    stage.wait(MINUTE);
    assert!(matches!(stage.log.back(), Some((_, GroupChange::Expire { .. }))));
    stage.is_slow = false;
    stage.decide(true);
    assert_eq!(stage.committed(SCANS), Some(8));
}

#[test]
fn retention_is_never_early_and_outlasts_changes_of_leader() {
    let mut stage = Stage::with(ExpiryRules { retention: Some(DAY), ..ExpiryRules::default() });
    // Just before a tick, which is therefore nearly all time from before the commit.
    stage.wait(MINUTE * 10 - Duration::from_secs(1));
    stage.ask(commit(None, &[(SCANS, 6)]));
    stage.wait(DAY - Duration::from_secs(1));
    assert_eq!(stage.committed(SCANS), Some(6));

    stage.ask(commit(None, &[(SCANS, 6)]));
    for _ in 0..25 {
        stage.fail_over();
        assert_eq!(stage.committed(SCANS), Some(6));
        stage.wait(MINUTE * 60);
    }
    assert_eq!(stage.groups.count(), 0);
}

#[test]
fn retention_counts_from_when_the_last_member_left() {
    let mut stage = Stage::with(ExpiryRules { retention: Some(MINUTE), ..ExpiryRules::default() });
    let [a] = stage.settle([newcomer()]);
    stage.ask(commit(Some(&a), &[(SCANS, 6)]));
    keep_beating(&mut stage, &a, 5);
    stage.ask(leave(&a));
    stage.wait(MINUTE - Duration::from_secs(1));
    assert_eq!(stage.committed(SCANS), Some(6));
    stage.wait(MINUTE);
    assert_eq!(stage.committed(SCANS), None);
}

#[test]
fn large_groups_lose_a_deleted_topics_offsets_a_few_at_a_time() {
    let mut stage = Stage::new();
    let [member] = stage.settle([newcomer()]);
    let scans = (0..10_000).map(|index| (PartitionId::new(SCANS.topic, index), 1));
    for part in Vec::from_iter(scans.chain([(ROUTES, 1)])).chunks(4000) {
        stage.ask_in_turn(commit(Some(&member), part));
    }
    assert!(stage.groups.should_keep_deleted_topics());
    stage.groups.apply(&GroupChange::KeepDeletedTopics);
    stage.topics.resize(SCANS.topic, 0);
    stage.groups.retain_topics(|topic| topic != SCANS.topic);
    assert_eq!(stage.groups.offsets(GROUP).count(), 10_001);

    stage.fail_over();
    stage.is_slow = true;
    stage.heartbeat(&member);
    keep_beating(&mut stage, &member, 1);
    for _ in 0..3 {
        let before = stage.groups.offsets(GROUP).count();
        stage.decide(true);
        assert!(before - stage.groups.offsets(GROUP).count() <= limits::PARTITIONS_AT_ONCE);
    }
    assert!(stage.groups.offsets(GROUP).map(|(partition, _)| partition).eq([ROUTES]));
}

#[test]
fn a_new_coordinator_ends_the_sessions_of_groups_that_nobody_asks_about() {
    let mut stage = Stage::new();
    let group = |number| format!("group-{number}");
    let joins = (0..1000).map(|it| GroupRequest::Join(Join { group: group(it), ..newcomer() }));
    let tickets = Vec::from_iter(joins.map(|join| stage.send(join)));
    stage.wait(LULL * 2);
    for (number, ticket) in tickets.into_iter().enumerate() {
        let GroupRequest::Sync(sync) = sync(&stage.joined(ticket)) else { unreachable!() };
        stage.ask_in_turn(GroupRequest::Sync(SyncGroup { group: group(number), ..sync }));
    }
    stage.fail_over();
    stage.wait(SESSION - Duration::from_secs(1));
    assert_eq!(stage.groups.count(), 1000);
    stage.wait(Duration::from_secs(2));
    assert_eq!(stage.groups.count(), 0);
}
