//! A disaster has lost the output of records that a running member has read.
//!
//! The holds on trims, and the repeated refusals of commits that name no member, are cluster version 6's.

use std::time::Duration;

use weir_group::GroupRefusal::UnknownMember;
use weir_group::Groups;
use weir_types::Offset;
use weir_types::format::{decode, encode};

use crate::consumer::{Client, converge};
use crate::recreated_topics::{in_transaction, take};
use crate::stage::*;

fn lose_output(stage: &mut Stage) {
    stage.groups.doubt_members(GROUP);
    stage.groups.hold_all_trims();
    assert_eq!(decode::<Groups>(&encode(&stage.groups)).as_ref(), Ok(&stage.groups));
    stage.fail_over();
}

#[test]
fn a_member_is_put_out_by_its_next_transaction_but_not_by_a_plain_commit() {
    for is_named in [true, false] {
        let mut stage = Stage::new();
        let copy = |by| in_transaction(commit(Some(&by).filter(|_| is_named), &[(SCANS, 9)]));
        let member = take(&mut stage, newcomer(), &["scans"]);
        lose_output(&mut stage);
        assert_eq!(stage.ask(commit(Some(&member), &[(SCANS, 5)])), accepted());
        for _ in 0..2 {
            assert_eq!(stage.ask(copy(member.clone())), refused(UnknownMember));
        }
        assert_eq!(stage.heartbeat(&member), refused(UnknownMember));
        let back = take(&mut stage, newcomer(), &["scans"]);
        assert_ne!(stage.ask(copy(back)), refused(UnknownMember));
    }
}

#[test]
fn so_is_a_member_of_a_consumer_group_which_comes_back_under_the_same_id() {
    let mut stage = Stage::new();
    let [mut member, mut back] = [(); 2].map(|()| Client::new("a", &["scans"]));
    let copy = |by: &Client| in_transaction(commit(Some(&by.caller()), &[(SCANS, 9)]));
    converge(&mut stage, [&mut member]);
    lose_output(&mut stage);
    assert_eq!(stage.ask(copy(&member)), refused(UnknownMember));
    assert_eq!(member.ask(&mut stage), Err(UnknownMember));
    converge(&mut stage, [&mut back]);
    assert_ne!(stage.ask(copy(&back)), refused(UnknownMember));
}

/// As KafkaJS, sarama and aiokafka commit. Returns whether it was refused.
fn is_unnamed_copy_refused(stage: &mut Stage) -> bool {
    stage.ask(in_transaction(commit(None, &[(SCANS, 9)]))) == refused(UnknownMember)
}

#[test]
fn a_commit_that_names_no_member_is_still_refused_beside_a_member_that_came_later() {
    let mut stage = Stage::new();
    let member = take(&mut stage, newcomer(), &["scans"]);
    lose_output(&mut stage);
    let [other, _] = stage.settle([newcomer(), again(&member)]);
    assert!(is_unnamed_copy_refused(&mut stage));
    stage.settle([again(&other)]);
    assert!(is_unnamed_copy_refused(&mut stage), "its retry is let through");
}

#[test]
fn a_commit_that_names_no_member_is_refused_until_all_are_back_or_a_session_has_passed() {
    for comes_back in [true, false] {
        let mut stage = Stage::new();
        stage.settle([newcomer(), newcomer()]);
        lose_output(&mut stage);
        assert!(is_unnamed_copy_refused(&mut stage));
        let [first] = stage.settle([newcomer()]);
        assert!(is_unnamed_copy_refused(&mut stage), "the slower one's retry is let through");
        if comes_back {
            stage.settle([newcomer(), again(&first)]);
        } else {
            stage.wait(newcomer().session_timeout / 2);
            stage.heartbeat(&first);
            stage.wait(newcomer().session_timeout / 2);
        }
        assert!(!is_unnamed_copy_refused(&mut stage));
    }
}

/// Where a trim of `SCANS` up to offset 9 must stop.
fn hold(stage: &Stage) -> Option<u64> {
    stage.groups.holds(&[(SCANS, Offset(9))].into()).get(&SCANS).map(|it| it.0)
}

#[test]
fn a_group_holds_trims_until_some_minutes_after_its_last_old_member_has_gone() {
    let (mut stage, minute) = (Stage::new(), Duration::from_secs(60));
    let member = take(&mut stage, newcomer(), &["scans"]);
    assert_eq!(stage.ask(commit(Some(&member), &[(SCANS, 5)])), accepted());
    assert_eq!(hold(&stage), None);
    lose_output(&mut stage);
    // It leaves just before a tick.
    for _ in 0..1499 {
        stage.heartbeat(&member);
        stage.wait(minute / 60);
    }
    stage.ask(leave(&member));
    stage.wait(2 * minute);
    stage.fail_over();
    assert_eq!(hold(&stage), Some(5));
    stage.wait(3 * minute);
    assert_eq!(hold(&stage), None);

    let idle = stage.groups.clone();
    stage.wait(60 * minute);
    assert!(stage.groups == idle, "it goes on ticking");
}

#[test]
fn a_group_holds_no_trim_once_a_member_has_made_a_plain_commit() {
    let mut stage = Stage::new();
    let member = take(&mut stage, newcomer(), &["scans"]);
    lose_output(&mut stage);
    assert_eq!(stage.ask(commit(Some(&member), &[(SCANS, 5)])), accepted());
    assert_eq!(hold(&stage), None);
}

#[test]
fn the_upgrade_lets_no_retry_through_of_a_commit_that_is_past_output_lost_at_version_6() {
    for is_put_out_first in [false, true] {
        let mut stage = Stage::new();
        stage.settle([newcomer(), newcomer()]);
        lose_output(&mut stage);
        if !is_put_out_first {
            stage.coordinator.set_version(weir_types::ClusterVersion::SEVENTH);
        }
        assert!(is_unnamed_copy_refused(&mut stage));
        stage.coordinator.set_version(weir_types::ClusterVersion::SEVENTH);
        let [first] = stage.settle([newcomer()]);
        assert!(is_unnamed_copy_refused(&mut stage), "the slower one's retry is let through");
        stage.settle([newcomer(), again(&first)]);
        assert!(!is_unnamed_copy_refused(&mut stage));
    }
}
