//! How much groups may take of their shard, and of each other's share.

use weir_group::GroupRefusal::*;
use weir_group::*;
use weir_types::format::encode;
use weir_types::{Offset, PartitionId, ShardId, TopicId};

use crate::stage::*;

/// With the longest encoding that an offset can have.
fn commits(stage: &mut Stage, user: &str, group: &str, partitions: u32, metadata: usize) -> bool {
    let (offset, leader_epoch) = (Offset(u64::MAX), Some(i32::MAX));
    let committed =
        Committed { offset, leader_epoch, metadata: "x".repeat(metadata), was_taken_back: true };
    let partition = |index| PartitionId::new(TopicId(u32::MAX), u32::MAX - 2 * index);
    let offsets = (0..partitions).map(|index| (partition(index), committed.clone())).collect();
    let commit = Commit { group: group.into(), user: user.into(), offsets, ..Commit::default() };
    let reply = stage.ask_in_turn(GroupRequest::Commit(commit));
    reply == GroupReply::Each(vec![Ok(()); partitions as usize])
}

/// Makes groups until one is refused, and then lets each grow until that is.
fn take_all(stage: &mut Stage, user: &str, partitions: u32, metadata: usize) {
    let name = |number| format!("{user}-{number}");
    let groups =
        (0..).take_while(|&n| commits(stage, user, &name(n), partitions, metadata)).count();
    assert!(!(0..groups).all(|n| commits(stage, user, &name(n), 4 * partitions, metadata + 1000)));
}

#[test]
fn at_the_cap_new_groups_are_refused_and_old_ones_carry_on() {
    let mut stage = Stage::new();
    stage.ask(commit(None, &[(SCANS, 1)]));
    assert_eq!(stage.coordinator.trouble(&stage.groups), None);
    take_all(&mut stage, "", 500, 3000);
    assert!((47 << 20..=48 << 20).contains(&stage.groups.weight()));
    let join = Join { group: "new".into(), ..newcomer() };
    assert_eq!(stage.ask_in_turn(GroupRequest::Join(join)), refused(Full));
    assert!(!commits(&mut stage, "", "new", 1, 0));
    assert_eq!(stage.ask(commit(None, &[(SCANS, 2)])), accepted());
    assert!(stage.coordinator.trouble(&stage.groups).unwrap().contains("new groups are refused"));
}

#[test]
fn whatever_they_hold_the_groups_fit_in_their_part_of_a_checkpoint() {
    const QUOTA: u64 = 3 << 20;
    for (partitions, metadata) in [(1, 0), (100, 0), (2, 3000)] {
        let mut stage = Stage::new();
        stage.coordinator.set_quota(QUOTA);
        stage.settle([newcomer(), instance("static")]);
        for user in ["mallory", "a user whose name is long".repeat(8).as_str()] {
            take_all(&mut stage, user, partitions, metadata);
        }
        assert!(encode(&stage.groups).len() <= stage.groups.weight());
        assert!(stage.groups.weight() as u64 <= QUOTA / 24);
    }
}

#[test]
fn a_user_who_takes_all_it_can_leaves_room_for_the_others() {
    let mut stage = Stage::new();
    stage.coordinator.set_quota(24 << 20);
    take_all(&mut stage, "mallory", 10, 100);
    assert!(commits(&mut stage, "alice", "billing", 1000, 0));
    assert!(stage.coordinator.trouble(&stage.groups).unwrap().contains("user mallory"));

    let join = |user: &str, group: String, bytes| {
        let protocols = vec![Protocol { name: "range".into(), metadata: vec![0; bytes].into() }];
        GroupRequest::Join(Join { user: user.into(), group, protocols, ..newcomer() })
    };
    let mut stage = Stage::new();
    for number in 0..100 {
        stage.send(join("mallory", number.to_string(), 1 << 20));
        stage.wait(LULL / 100);
    }
    assert!(stage.replies.values().any(|reply| *reply == refused(Full)));
    let alice = stage.send(join("alice", GROUP.into(), 1 << 20));
    stage.wait(LULL * 2);
    stage.joined(alice);
}

#[test]
fn twenty_users_who_take_all_they_can_leave_room_for_another() {
    let mut stage = Stage::new();
    stage.coordinator.set_version(weir_types::ClusterVersion::SIXTH);
    stage.coordinator.set_quota(24 << 20);
    for user in (0..20).map(|number| format!("mallory-{number}")) {
        for metadata in [0, 400] {
            commits(&mut stage, &user, &user, 4000, metadata);
        }
    }
    assert!(commits(&mut stage, "alice", "billing", 50, 0));
}

#[test]
fn many_groups_are_listed_a_page_at_a_time() {
    let mut stage = Stage::new();
    assert!((0..1500).all(|number| commits(&mut stage, "", &format!("{number:04}"), 1, 0)));
    stage.send(GroupRequest::Join(Join { group: "0500-unsaved".into(), ..newcomer() }));
    let mut page = |after: Option<&str>| match stage
        .ask_in_turn(GroupRequest::List { after: after.map(Into::into) })
    {
        GroupReply::Listed(page) => (page.len(), page.last().unwrap().group.clone()),
        other => panic!("{other:?}"),
    };
    assert_eq!(page(None), (limits::LISTED_AT_ONCE, "1022".into()));
    assert_eq!(page(Some("1022")), (477, "1499".into()));
}

#[test]
fn a_group_that_was_refused_its_members_does_not_go_on_saving_that_it_has_none() {
    let mut stage = Stage::new();
    stage.ask(commit(None, &[(SCANS, 1)]));
    stage.coordinator.set_quota(0);
    stage.settle([newcomer()]);
    stage.wait(SESSION * 2);
    stage.is_slow = true;
    stage.wait(SESSION);
    assert_eq!((stage.log.len(), stage.committed(SCANS)), (0, Some(1)));
}

#[test]
fn the_names_that_a_split_keeps_take_room_even_when_their_groups_have_gone() {
    let mut stage = Stage::new();
    assert!((0..1000).all(|number| commits(&mut stage, "", &number.to_string(), 1, 0)));
    stage.groups.apply(&GroupChange::Split { shard: ShardId(0), shards: 1024 });
    for number in 1..1000 {
        stage.groups.apply(&GroupChange::Delete { group: number.to_string() });
    }
    assert!(encode(&stage.groups).len() <= stage.groups.weight());
}

#[test]
fn when_the_quota_falls_the_groups_that_exist_keep_their_room_and_get_no_more() {
    const QUOTA: u64 = 24 << 20;
    let mut stage = Stage::new();
    stage.coordinator.set_quota(QUOTA);
    assert!(commits(&mut stage, "", GROUP, 2500, 100));
    let keep = |stage: &Stage| stage.groups.room_to_keep(stage.coordinator.stored_bytes_limit());
    let change = keep(&stage).unwrap();
    stage.groups.apply(&change);
    assert_eq!(keep(&stage), None);

    stage.coordinator.set_quota(QUOTA / 8);
    assert_eq!(keep(&stage), None);
    stage.settle([newcomer()]);
    assert_eq!(stage.groups.count(), 1);
    assert!(!commits(&mut stage, "", "new", 1, 0));
    stage.wait(SESSION * 2);
    assert!(commits(&mut stage, "", GROUP, 4000, 100));
    assert!(!commits(&mut stage, "", GROUP, 4000, 300));
    assert!(stage.groups.weight() as u64 <= QUOTA / 24);
}

#[test]
fn a_running_classic_group_has_room_for_a_larger_assignment_and_is_named_when_even_that_runs_out() {
    let mut stage = Stage::new();
    stage.coordinator.set_quota(3 << 20);
    let [mut member] = stage.settle([newcomer()]);
    let fill = |index| {
        let offsets = vec![(weir_types::PartitionId::new(ROUTES.topic, index), at(1))];
        GroupRequest::Commit(Commit { group: "idle".into(), offsets, ..Commit::default() })
    };
    assert!((0..10_000).any(|index| stage.ask_in_turn(fill(index)) != accepted()));
    for (bytes, fits) in [(2000, true), (20_000, false)] {
        let ticket = stage.send(GroupRequest::Join(again(&member)));
        member = caller(&stage.joined(ticket));
        let assignments = vec![(member.member.clone(), vec![0; bytes].into())];
        let sync = SyncGroup {
            group: GROUP.into(),
            caller: member.clone(),
            assignments,
            ..SyncGroup::default()
        };
        assert_eq!(
            matches!(stage.ask_in_turn(GroupRequest::Sync(sync)), GroupReply::Synced(_)),
            fits
        );
        assert_eq!(stage.coordinator.trouble(&stage.groups).unwrap().contains(GROUP), !fits);
    }
}

#[test]
#[should_panic(expected = "it reads none of its topics")] // A known issue.
fn a_group_whose_assignments_are_opaque_keeps_one_when_it_outgrows_its_reserve() {
    let mut stage = Stage::new();
    stage.coordinator.set_quota(3 << 20);
    let [member] = stage.settle([newcomer()]);
    let ticket = stage.send(GroupRequest::Join(again(&member)));
    let (caller, assignments) =
        (caller(&stage.joined(ticket)), vec![(member.member, vec![0; 120_000].into())]);
    let sync = SyncGroup { group: GROUP.into(), caller, assignments, ..SyncGroup::default() };
    let reply = stage.ask_in_turn(GroupRequest::Sync(sync));
    assert!(matches!(reply, GroupReply::Synced(_)), "it reads none of its topics");
}

/// The only member joins again, and assigns itself so many partitions of "scans". Returns how many it gets.
fn takes(stage: &mut Stage, member: &mut Caller, partitions: u32) -> usize {
    let numbers = [partitions].into_iter().chain(0..partitions).chain([u32::MAX]);
    let assignment =
        b"\0\0\0\0\0\x01\0\x05scans".iter().copied().chain(numbers.flat_map(u32::to_be_bytes));
    for _ in 0..2 {
        let ticket = stage.send(GroupRequest::Join(again(member)));
        stage.wait(LULL / 10);
        *member = caller(&stage.joined(ticket));
        let (caller, assignments) =
            (member.clone(), vec![(member.member.clone(), assignment.clone().collect())]);
        let sync = SyncGroup { group: GROUP.into(), caller, assignments, ..SyncGroup::default() };
        let reply = stage.ask_in_turn(GroupRequest::Sync(sync));
        stage.wait(LULL / 10);
        match reply {
            GroupReply::Synced(it) => return (it.assignment.len() - 21) / 4,
            reply => assert_eq!(reply, refused(RebalanceInProgress)),
        }
    }
    panic!("it reads none of its topics");
}

#[test]
fn a_classic_group_that_outgrows_its_reserve_keeps_its_partitions_and_gets_the_rest_once_there_is_room()
 {
    for fails_over in [false, true] {
        let mut stage = crate::consumer::with_scans(4);
        stage.coordinator.set_quota(1 << 20);
        let mut member = crate::unread_partitions::take(&mut stage, newcomer(), 4);
        stage.topics.resize(SCANS.topic, 12_000);
        assert_eq!(stage.heartbeat(&member), refused(RebalanceInProgress));
        assert_eq!(takes(&mut stage, &mut member, 12_000), 4);
        for _ in 0..1000 {
            stage.wait(std::time::Duration::from_secs(1));
            assert_eq!(stage.heartbeat(&member), GroupReply::Done);
        }
        assert!(stage.coordinator.trouble(&stage.groups).unwrap().contains("has no room"));

        if fails_over {
            stage.fail_over();
        }
        stage.coordinator.set_quota(u64::MAX);
        assert_eq!(stage.heartbeat(&member), refused(RebalanceInProgress));
        assert_eq!(takes(&mut stage, &mut member, 12_000), 12_000);
    }
}
