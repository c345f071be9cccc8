//! A stable classic group has an owner for every partition that it subscribes to, or rebalances once.

use weir_group::GroupRefusal::RebalanceInProgress;
use weir_group::*;
use weir_types::ClusterVersion;

use crate::consumer::with_scans;
use crate::stage::*;

/// The group's only member joins, and takes the first so many partitions of "scans".
pub fn take(stage: &mut Stage, join: Join, partitions: u32) -> Caller {
    let ticket = stage.send(GroupRequest::Join(join));
    stage.wait(LULL);
    let caller = caller(&stage.joined(ticket));
    let numbers = [partitions].into_iter().chain(0..partitions).flat_map(u32::to_be_bytes);
    let assignment = b"\0\0\0\0\0\x01\0\x05scans".iter().copied().chain(numbers).collect();
    let (group, assignments) = (GROUP.into(), vec![(caller.member.clone(), assignment)]);
    let sync = SyncGroup { group, caller: caller.clone(), assignments, ..SyncGroup::default() };
    assert!(matches!(stage.ask(GroupRequest::Sync(sync)), GroupReply::Synced(_)));
    caller
}

#[test]
fn a_group_rebalances_for_partitions_that_were_added_under_any_coordinator() {
    for fails_over in [false, true] {
        let mut stage = with_scans(1);
        let member = take(&mut stage, newcomer(), 1);
        assert_eq!(stage.heartbeat(&member), GroupReply::Done);
        stage.topics.resize(SCANS.topic, 4);
        if fails_over {
            stage.fail_over();
        }
        assert_eq!(stage.heartbeat(&member), refused(RebalanceInProgress));
        let member = take(&mut stage, again(&member), 4);
        stage.fail_over();
        assert_eq!(stage.heartbeat(&member), GroupReply::Done);
    }
}

#[test]
fn a_static_member_that_restarts_halfway_through_a_cooperative_rebalance_leaves_nothing_unread() {
    for kept in [0, 2] {
        let mut stage = with_scans(4);
        let member = take(&mut stage, instance("van"), 4);
        assert_eq!(stage.heartbeat(&member), GroupReply::Done);
        take(&mut stage, again(&member), kept);
        let member = take(&mut stage, instance("van"), kept);
        assert_eq!(stage.heartbeat(&member), refused(RebalanceInProgress));
    }
}

#[test]
fn partitions_that_an_assignor_leaves_out_cost_one_rebalance() {
    let mut stage = with_scans(4);
    let member = take(&mut stage, newcomer(), 3);
    assert_eq!(stage.heartbeat(&member), refused(RebalanceInProgress));
    let member = take(&mut stage, again(&member), 3);
    stage.topics.create("depots");
    assert_eq!(stage.heartbeat(&member), GroupReply::Done);
}

#[test]
fn partitions_that_an_assignor_leaves_out_cost_no_rebalance_at_a_new_coordinator() {
    for version in [ClusterVersion::SIXTH, ClusterVersion::SEVENTH] {
        let mut stage = with_scans(4);
        stage.coordinator.set_version(version);
        let member = take(&mut stage, newcomer(), 3);
        assert_eq!(stage.heartbeat(&member), refused(RebalanceInProgress));
        stage.fail_over();
        stage.coordinator.set_version(version);
        assert_eq!(stage.heartbeat(&member), refused(RebalanceInProgress), "it has yet to try");
        let member = take(&mut stage, again(&member), 3);
        for _ in 0..2 {
            stage.fail_over();
            let is_spared = stage.heartbeat(&member) == GroupReply::Done;
            assert_eq!(is_spared, version == ClusterVersion::SEVENTH);
        }
        stage.topics.resize(SCANS.topic, 5);
        stage.fail_over();
        assert_eq!(stage.heartbeat(&member), refused(RebalanceInProgress));
    }
}

#[test]
fn a_finding_that_was_healed_is_news_if_it_returns_at_a_new_coordinator() {
    let mut stage = with_scans(4);
    stage.coordinator.set_version(ClusterVersion::SEVENTH);
    let member = take(&mut stage, newcomer(), 3);
    assert_eq!(stage.heartbeat(&member), refused(RebalanceInProgress));
    let member = take(&mut stage, again(&member), 4);
    assert_eq!(stage.heartbeat(&member), GroupReply::Done);
    stage.fail_over();
    let member = take(&mut stage, again(&member), 3);
    assert_eq!(stage.heartbeat(&member), refused(RebalanceInProgress));
}

#[test]
fn the_status_names_a_group_whose_rebalance_left_partitions_unread() {
    let mut stage = with_scans(4);
    let mut member = take(&mut stage, newcomer(), 3);
    assert_eq!(stage.heartbeat(&member), refused(RebalanceInProgress));
    assert_eq!(stage.coordinator.trouble(&stage.groups), None);
    for (taken, is_named) in [(3, true), (2, true), (4, false)] {
        member = take(&mut stage, again(&member), taken);
        assert_eq!(stage.heartbeat(&member), GroupReply::Done);
        assert_eq!(
            stage.coordinator.trouble(&stage.groups).is_some_and(|it| it.contains(GROUP)),
            is_named
        );
    }
}

#[test]
fn the_status_says_that_a_group_may_only_be_late_to_see_added_partitions() {
    let mut stage = with_scans(4);
    let mut member = take(&mut stage, newcomer(), 4);
    stage.topics.resize(SCANS.topic, 6);
    assert_eq!(stage.heartbeat(&member), refused(RebalanceInProgress));
    member = take(&mut stage, again(&member), 4);
    assert_eq!(stage.heartbeat(&member), GroupReply::Done);
    let trouble = stage.coordinator.trouble(&stage.groups).unwrap();
    assert!(trouble.contains("five minutes to see added partitions"), "{trouble}");
}

#[test]
fn only_a_member_that_was_given_a_topic_while_it_was_deleted_starts_over_when_it_is_back() {
    for (is_given_anew, fails_over) in [(false, false), (true, false), (true, true)] {
        let mut stage = with_scans(1);
        let mut member = take(&mut stage, newcomer(), 1);
        assert_eq!(stage.heartbeat(&member), GroupReply::Done);
        stage.topics.resize(SCANS.topic, 0);
        if is_given_anew {
            member = take(&mut stage, again(&member), 1);
        }
        if fails_over {
            stage.fail_over();
        }
        assert_eq!(stage.heartbeat(&member), GroupReply::Done);
        stage.topics.undelete(SCANS.topic);
        if is_given_anew {
            assert_eq!(stage.heartbeat(&member), refused(GroupRefusal::UnknownMember));
            member = take(&mut stage, newcomer(), 1);
        }
        assert_eq!(stage.heartbeat(&member), GroupReply::Done);
    }
}

#[test]
fn a_group_rebalances_for_each_growth_by_the_same_number_of_partitions() {
    let mut stage = with_scans(2);
    let mut member = take(&mut stage, newcomer(), 2);
    for partitions in [4, 6] {
        stage.topics.resize(SCANS.topic, partitions);
        assert_eq!(stage.heartbeat(&member), refused(RebalanceInProgress));
        member = take(&mut stage, again(&member), partitions);
    }
}

#[test]
fn a_member_that_was_given_a_deleted_topic_starts_over_though_its_coordinator_goes_as_that_returns()
{
    let mut stage = with_scans(0);
    stage.coordinator.set_version(weir_types::ClusterVersion::SIXTH);
    let member = take(&mut stage, newcomer(), 1);
    stage.topics.undelete(SCANS.topic);
    stage.fail_over();
    assert_ne!(stage.heartbeat(&member), GroupReply::Done, "it is left as it is");
}
