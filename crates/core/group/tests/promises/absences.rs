//! Members that die, or are slow, while one coordinator follows another.

use std::time::Duration;

use weir_group::*;

use crate::consumer::{Client, SESSION, converge, described, with_scans};
use crate::stage::*;

const SECOND: Duration = Duration::from_secs(1);

/// A classic group of two, with the clients' usual timeouts.
fn a_pair() -> (Stage, [Caller; 2]) {
    let mut stage = Stage::new();
    let join = Join { session_timeout: SESSION, rebalance_timeout: 300 * SECOND, ..newcomer() };
    let callers = stage.settle([join.clone(), join]);
    (stage, callers)
}

/// Has coordinators reign for 3 s and 4 s in turn. Returns the first second at which `is_over`.
fn unrest(stage: &mut Stage, mut is_over: impl FnMut(&mut Stage, u32) -> bool) -> Option<u32> {
    (0..300).find(|&second| {
        if [0, 3].contains(&(second % 7)) {
            stage.fail_over();
        }
        stage.wait(SECOND);
        is_over(stage, second)
    })
}

#[test]
fn a_dead_classic_member_is_put_out_for_good_however_often_the_coordinator_changes() {
    let (mut stage, [ann, bob]) = a_pair();
    let end = unrest(&mut stage, |stage, _| stage.heartbeat(&ann) != GroupReply::Done);
    assert!(matches!(end, Some(45..90)), "{end:?}");

    // The rebalance has not ended, so the group metadata still names him.
    stage.fail_over();
    assert_eq!(stage.heartbeat(&bob), refused(GroupRefusal::UnknownMember));
    let [ann] = stage.settle([again(&ann)]);
    assert_eq!(stage.ask(commit(Some(&ann), &[(SCANS, 1)])), accepted());
}

#[test]
fn a_dead_consumer_is_put_out_however_often_the_coordinator_changes() {
    let mut stage = with_scans(4);
    let [mut ann, mut bob] = ["ann", "bob"].map(|id| Client::new(id, &["scans"]));
    converge(&mut stage, [&mut ann, &mut bob]);
    let end = unrest(&mut stage, |stage, _| {
        ann.ask(stage).unwrap();
        described(stage).members.len() == 1
    });
    assert!(matches!(end, Some(45..90)), "{end:?}");
    converge(&mut stage, [&mut ann]);
    assert_eq!(ann.owned.count(), 4);
}

/// The time from a member's death until it is put out. The coordinator first changes just before
/// its session ends, and then after each `reign`.
fn outlives_its_death_by(reign: Duration) -> Duration {
    const STEP: Duration = Duration::from_millis(100);
    let mut stage = with_scans(4);
    let [mut ann, mut bob] = ["ann", "bob"].map(|id| Client::new(id, &["scans"]));
    converge(&mut stage, [&mut ann, &mut bob]);
    let (mut dead_for, mut change) = (Duration::ZERO, SESSION - 5 * SECOND);
    while described(&mut stage).members.len() == 2 && dead_for < 10 * SESSION {
        if dead_for >= change {
            stage.fail_over();
            change += reign;
        }
        ann.ask(&mut stage).unwrap();
        stage.wait(STEP);
        dead_for += STEP;
    }
    dead_for
}

#[test]
fn a_dead_member_is_put_out_within_about_two_sessions_of_its_death() {
    for tenths in (42..450).step_by(9) {
        let reign = SECOND * tenths / 10;
        let time = outlives_its_death_by(reign);
        assert!(time <= 2 * SESSION + 8 * SECOND, "{time:?} with reigns of {reign:?}");
    }
}

#[test]
fn a_dead_member_is_put_out_though_no_coordinator_lasts_four_seconds() {
    for tenths in (12..42).step_by(3) {
        let reign = SECOND * tenths / 10;
        let time = outlives_its_death_by(reign);
        assert!(time < 4 * SESSION, "{time:?} with reigns of {reign:?}");
    }
}

#[test]
fn a_consumer_whose_heartbeats_miss_each_coordinator_keeps_its_place_while_its_commits_arrive() {
    let mut stage = with_scans(4);
    let mut ann = Client::new("ann", &["scans"]);
    converge(&mut stage, [&mut ann]);
    let is_refused = |stage: &mut Stage, second: u32| {
        let commit = commit(Some(&ann.caller()), &[(SCANS, second.into())]);
        second.is_multiple_of(5) && stage.ask_in_turn(commit) != accepted()
    };
    assert_eq!(unrest(&mut stage, is_refused), None);

    // Under one coordinator, commits are no substitute for heartbeats.
    stage.fail_over();
    let end = (300..400).position(|second| {
        stage.wait(SECOND);
        is_refused(&mut stage, second)
    });
    assert!(matches!(end, Some(45..=50)), "{end:?}");
}

#[test]
fn a_member_that_misses_several_coordinators_in_a_row_keeps_its_place() {
    let (mut stage, pair) = a_pair();
    let is_refused = |stage: &mut Stage, it| stage.heartbeat(it) != GroupReply::Done;
    let end = unrest(&mut stage, |stage, second| {
        let is_out = second % 40 == 0 && pair.iter().any(|it| is_refused(stage, it));
        // The log needs a moment to learn that they have come.
        stage.wait(SECOND / 9);
        is_out
    });
    assert_eq!(end, None);
}

#[test]
fn a_member_has_some_seconds_to_find_a_coordinator_and_then_a_whole_session_again() {
    let (mut stage, pair) = a_pair();
    for silence in [40, 3] {
        stage.fail_over();
        stage.wait(silence * SECOND);
    }
    for silence in [3 * SECOND, SESSION - SECOND] {
        stage.fail_over();
        stage.wait(silence);
        pair.iter().for_each(|it| assert_eq!(stage.heartbeat(it), GroupReply::Done));
        stage.wait(SECOND);
    }
}

#[test]
fn a_member_that_is_heard_just_before_each_change_keeps_its_place() {
    let (mut stage, pair) = a_pair();
    for _ in 0..30 {
        stage.fail_over();
        stage.wait(SECOND * 11 / 2);
        pair.iter().for_each(|it| assert_eq!(stage.heartbeat(it), GroupReply::Done));
        stage.wait(SECOND / 5);
    }
}

#[test]
fn nothing_is_logged_of_a_healthy_group() {
    let (mut stage, pair) = a_pair();
    stage.fail_over();
    stage.is_slow = true;
    for pause in [3, 15, 15] {
        stage.wait(pause * SECOND);
        pair.iter().for_each(|it| assert_eq!(stage.heartbeat(it), GroupReply::Done));
    }
    assert_eq!(stage.log, []);
}

#[test]
fn members_that_leave_are_answered_once_the_next_coordinator_would_know_it() {
    let mut stage = Stage::new();
    let [ann, leavers @ ..] = stage.settle([(); 4].map(|()| newcomer()));
    stage.is_slow = true;
    let tickets = leavers.each_ref().map(|it| stage.send(leave(it)));
    let answered = |stage: &Stage| tickets.map(|it| stage.replies.get(&it) == Some(&accepted()));
    assert_eq!((answered(&stage), stage.coordinator.unanswered().len()), ([false; 3], 3));
    stage.decide(true);
    stage.wait(SECOND / 5);
    assert_eq!(answered(&stage), [true, false, false]);
    stage.decide(true);
    assert_eq!((answered(&stage), stage.log.len()), ([true; 3], 0));

    stage.is_slow = false;
    stage.fail_over();
    assert_eq!(stage.heartbeat(&ann), refused(GroupRefusal::RebalanceInProgress));
    let [ann] = stage.settle([again(&ann)]);
    assert_eq!(stage.ask(commit(Some(&ann), &[(SCANS, 1)])), accepted());
}

/// Has coordinators reign for 6 s each. Returns the first second at which `is_over`.
fn reigns(stage: &mut Stage, mut is_over: impl FnMut(&mut Stage, u32) -> bool) -> Option<u32> {
    (0..1000).find(|&second| {
        if second % 6 == 0 {
            stage.fail_over();
        }
        let is_over = is_over(stage, second);
        stage.wait(SECOND);
        is_over
    })
}

#[test]
fn a_classic_member_that_never_joins_again_has_its_timeout_only_once() {
    let (mut stage, [ann, bob]) = a_pair();
    let eager = Join { protocols: offering(&["range"], "routes"), ..again(&ann) };
    let end = reigns(&mut stage, |stage, second| {
        if second % 6 == 0 {
            stage.send(GroupRequest::Join(eager.clone()));
        }
        stage.heartbeat(&bob) == refused(GroupRefusal::UnknownMember)
    });
    assert!(matches!(end, Some(300..600)), "{end:?}");
}

/// The leader asks for a rebalance, and both are told of the new generation.
fn rejoin(stage: &mut Stage, pair: &[Caller; 2]) -> [Joined; 2] {
    let join = |it| Join { session_timeout: SESSION, rebalance_timeout: 300 * SECOND, ..again(it) };
    let tickets = pair.each_ref().map(|it| stage.send(GroupRequest::Join(join(it))));
    tickets.map(|it| stage.joined(it))
}

#[test]
fn a_leader_that_never_assigns_has_its_timeout_only_once_and_goes_alone() {
    let (mut stage, mut pair) = a_pair();
    let end = reigns(&mut stage, |stage, second| {
        if second % 6 == 0 {
            pair = rejoin(stage, &pair).each_ref().map(caller);
        }
        let [ann, bob] = pair.each_ref().map(|it| stage.heartbeat(it));
        assert_ne!(bob, refused(GroupRefusal::UnknownMember));
        ann == refused(GroupRefusal::UnknownMember)
    });
    assert!(matches!(end, Some(300..600)), "{end:?}");
}

#[test]
fn a_newcomer_that_leads_and_never_assigns_has_its_timeout_only_once() {
    let (mut stage, mut leader) = (Stage::new(), None);
    let join = Join { session_timeout: SESSION, rebalance_timeout: 300 * SECOND, ..newcomer() };
    let end = reigns(&mut stage, |stage, second| {
        if second % 6 == 0 {
            let tickets = ["ann", "bob"].map(|name| {
                stage.send(GroupRequest::Join(Join { client_id: name.into(), ..join.clone() }))
            });
            stage.wait(LULL);
            leader = Some(stage.joined(tickets[0]));
        }
        let ann = leader.as_ref().unwrap();
        ann.leader != ann.member || stage.heartbeat(&caller(ann)) != GroupReply::Done
    });
    assert!(end.is_some(), "the group is held up for good");
}

#[test]
fn each_newcomer_comes_to_lead_however_many_terms_lie_between_two_coordinators() {
    for terms in 1..=4 {
        let (mut stage, mut leaders) = (Stage::new(), std::collections::BTreeSet::new());
        for _ in 0..16 {
            (0..terms).for_each(|_| stage.fail_over());
            let tickets = ["ann", "bob", "cyd"].map(|name| {
                stage.send(GroupRequest::Join(Join { client_id: name.into(), ..newcomer() }))
            });
            stage.wait(LULL);
            leaders.insert(stage.joined(tickets[0]).leader[..3].to_owned());
        }
        assert_eq!(leaders.len(), 3, "with steps of {terms}");
    }
}

#[test]
fn a_leader_that_has_assigned_at_last_has_a_whole_timeout_again() {
    let (mut stage, pair) = a_pair();
    for assigns in [false, true, false, true] {
        stage.fail_over();
        let joined = rejoin(&mut stage, &pair);
        for _ in 0..140 {
            joined.iter().for_each(|it| assert_eq!(stage.heartbeat(&caller(it)), GroupReply::Done));
            stage.wait(SECOND);
        }
        if assigns {
            assert_eq!(stage.ask(sync(&joined[0])), assigned(&joined[0].member));
            stage.wait(2 * SECOND);
        }
    }
}

fn new_reign(stage: &mut Stage) {
    stage.fail_over();
}

/// They send heartbeats, and do nothing else.
fn dawdle(stage: &mut Stage, members: &[Caller], seconds: u32) {
    for second in 0..seconds {
        for member in members {
            let answer = stage.heartbeat(member);
            assert_ne!(answer, refused(GroupRefusal::UnknownMember), "after {second} s");
        }
        stage.wait(SECOND);
    }
}

#[test]
fn what_a_leaders_join_took_is_not_taken_from_its_time_to_assign() {
    let (mut stage, pair) = a_pair();
    new_reign(&mut stage);
    stage.send(GroupRequest::Join(newcomer()));
    dawdle(&mut stage, &pair, 280);
    new_reign(&mut stage);
    let joined = rejoin(&mut stage, &pair);
    dawdle(&mut stage, &joined.each_ref().map(caller), 280);
    assert_eq!(stage.ask(sync(&joined[0])), assigned(&joined[0].member));
}

#[test]
fn what_a_leader_took_to_assign_is_not_taken_from_its_time_to_join() {
    let (mut stage, pair) = a_pair();
    new_reign(&mut stage);
    let joined = rejoin(&mut stage, &pair);
    dawdle(&mut stage, &joined.each_ref().map(caller), 280);
    new_reign(&mut stage);
    stage.send(GroupRequest::Join(newcomer()));
    dawdle(&mut stage, &pair[..1], 280);
}

#[test]
fn a_member_that_has_joined_at_last_has_a_whole_timeout_for_its_next_join() {
    for slow in [0, 1] {
        let (mut stage, pair) = a_pair();
        let join = |it| {
            let (session_timeout, rebalance_timeout) = (SESSION, 300 * SECOND);
            GroupRequest::Join(Join { session_timeout, rebalance_timeout, ..again(it) })
        };
        for seconds in [280, 10] {
            new_reign(&mut stage);
            stage.send(GroupRequest::Join(newcomer()));
            dawdle(&mut stage, &pair, seconds);
        }
        stage.send(join(&pair[slow]));
        dawdle(&mut stage, &pair[1 - slow..][..1], 2);

        new_reign(&mut stage);
        stage.send(GroupRequest::Join(newcomer()));
        stage.send(join(&pair[1 - slow]));
        dawdle(&mut stage, &pair[slow..][..1], 280);
    }
}

#[test]
fn a_rebalance_that_was_given_up_does_not_count_against_a_member_in_the_next() {
    let (mut stage, pair) = a_pair();
    let ask = |stage: &mut Stage| pair.each_ref().map(|it| stage.heartbeat(it));
    for (seconds, is_wanted) in [(280, true), (60, false), (280, true)] {
        stage.fail_over();
        if is_wanted {
            stage.send(GroupRequest::Join(newcomer()));
        }
        for _ in 0..seconds {
            assert!(!ask(&mut stage).contains(&refused(GroupRefusal::UnknownMember)));
            stage.wait(SECOND);
        }
    }
}

#[test]
fn a_consumer_that_never_gives_up_a_partition_has_its_timeout_only_once() {
    let mut stage = with_scans(4);
    let patient = |it: &mut ConsumerHeartbeat| it.rebalance_timeout = Some(60 * SECOND);
    let [mut ann, mut bob] = ["ann", "bob"].map(|id| Client::new(id, &["scans"]).with(patient));
    converge(&mut stage, [&mut ann]);
    let end = reigns(&mut stage, |stage, _| {
        bob.ask(stage).unwrap();
        ann.ask(stage) == Err(GroupRefusal::UnknownMember)
    });
    assert!(matches!(end, Some(60..120)), "{end:?}");
    converge(&mut stage, [&mut bob]);
    assert_eq!(bob.owned.count(), 4);
}
