//! Joining, syncing, leaving, timing out, and a coordinator that moves.

use std::time::Duration;

use weir_group::GroupRefusal::*;
use weir_group::GroupRequest::Join as Joining;
use weir_group::*;

use crate::stage::*;

#[test]
fn a_wave_of_joiners_costs_one_rebalance() {
    let mut stage = Stage::new();
    let mut tickets = Vec::new();
    for _ in 0..40 {
        tickets.push(stage.send(Joining(newcomer())));
        stage.wait(Duration::from_millis(50));
    }
    stage.wait(LULL);
    let joined: Vec<_> = tickets.into_iter().map(|ticket| stage.joined(ticket)).collect();
    assert!(joined.iter().all(|joined| joined.generation == GroupGeneration(1)));
    let told = joined.iter().filter(|joined| !joined.members.is_empty());
    assert_eq!(
        told.map(|j| (j.member == j.leader, j.members.len())).collect::<Vec<_>>(),
        [(true, 40)]
    );
}

#[test]
fn four_thousand_members_are_assigned_within_a_second_of_the_coordinators_time() {
    let mut stage = Stage::new();
    let joins = Vec::from_iter((0..4000).map(|_| stage.send(Joining(newcomer()))));
    stage.wait(Duration::from_millis(700));
    let joined = Vec::from_iter(joins.into_iter().map(|ticket| stage.joined(ticket)));
    let syncs = Vec::from_iter(joined.iter().map(|joined| stage.send(sync(joined))));
    stage.wait(Duration::from_millis(300));
    for (joined, ticket) in joined.iter().zip(syncs) {
        assert_eq!(stage.replies.get(&ticket), Some(&assigned(&joined.member)));
    }
}

#[test]
fn a_newer_client_is_no_member_until_it_comes_back_with_its_id() {
    let mut stage = Stage::new();
    let reply = stage.ask(Joining(Join { member_id_required: true, ..newcomer() }));
    let GroupReply::Refused(MemberIdRequired(id)) = reply else { panic!("{reply:?}") };
    assert_eq!(stage.describe().state, GroupState::Dead);
    let [a] = stage.settle([Join { member: Some(id.clone()), ..newcomer() }]);
    assert_eq!(a.member, id);
    stage.ask(leave(&a));
    assert_eq!(stage.ask(Joining(again(&a))), refused(UnknownMember));
}

#[test]
fn the_protocol_is_the_favourite_among_those_that_all_offer() {
    let mut stage = Stage::new();
    let with = |assignors| Join { protocols: offering(assignors, "scans"), ..newcomer() };
    stage.settle([
        with(&["own", "range", "sticky"]),
        with(&["sticky", "range"]),
        with(&["sticky", "range"]),
    ]);
    assert_eq!(stage.describe().protocol, "sticky");
    assert_eq!(stage.ask(Joining(with(&["own"]))), refused(InconsistentProtocol));
    let worker = Join { protocol_type: "connect".into(), ..newcomer() };
    assert_eq!(stage.ask(Joining(worker)), refused(InconsistentProtocol));
}

#[test]
fn nobody_learns_an_assignment_that_the_log_does_not_have() {
    let mut stage = Stage::new();
    stage.is_slow = true;
    for is_accepted in [false, true] {
        let member = stage.describe().members.pop().map(|member| member.member);
        let join = stage.send(Joining(Join { member, ..newcomer() }));
        stage.wait(LULL);
        let joined = stage.joined(join);
        let ticket = stage.send(sync(&joined));
        assert_eq!(stage.replies.get(&ticket), None);
        stage.decide(is_accepted);
        let expected = if is_accepted { assigned(&joined.member) } else { refused(Unavailable) };
        assert_eq!(stage.replies[&ticket], expected);
    }
}

#[test]
fn a_follower_causes_a_rebalance_only_if_its_metadata_has_changed() {
    let mut stage = Stage::new();
    let [leader, follower] = stage.settle([newcomer(), newcomer()]);
    let join = stage.send(Joining(again(&follower)));
    assert_eq!(stage.ask(sync(&stage.joined(join))), assigned(&follower.member));
    assert_eq!(stage.heartbeat(&leader), GroupReply::Done);
    // As a cooperative member does once it has given up a partition.
    stage.send(Joining(Join { protocols: offering(&["range"], "fewer"), ..again(&follower) }));
    assert_eq!(stage.heartbeat(&leader), refused(RebalanceInProgress));
}

#[test]
fn a_silent_member_is_removed_when_its_session_ends_and_no_sooner() {
    let mut stage = Stage::new();
    let [a, b] = stage.settle([newcomer(), newcomer()]);
    stage.wait(SESSION - Duration::from_millis(1));
    assert_eq!(stage.heartbeat(&a), GroupReply::Done);
    stage.wait(Duration::from_millis(1));
    assert_eq!(stage.heartbeat(&a), refused(RebalanceInProgress));
    assert_eq!(stage.heartbeat(&b), refused(UnknownMember));
}

#[test]
fn a_member_that_does_not_rejoin_in_time_is_left_behind() {
    let mut stage = Stage::new();
    let [a] = stage.settle([newcomer()]);
    let hasty = Join { session_timeout: Duration::from_secs(2), ..newcomer() };
    let join = stage.send(Joining(hasty));
    stage.wait(REBALANCE / 2);
    assert_eq!(stage.heartbeat(&a), refused(RebalanceInProgress));
    stage.wait(REBALANCE / 2);
    assert_eq!(stage.joined(join).members.len(), 1);
    assert_eq!(stage.heartbeat(&a), refused(UnknownMember));
}

#[test]
fn a_leader_that_never_assigns_does_not_hold_the_others_for_ever() {
    let mut stage = Stage::new();
    let [leader, follower] = [(); 2].map(|()| stage.send(Joining(newcomer())));
    stage.wait(LULL);
    let waiting = stage.send(sync(&stage.joined(follower)));
    stage.wait(REBALANCE);
    assert_eq!(stage.replies[&waiting], refused(RebalanceInProgress));
    assert_eq!(stage.heartbeat(&caller(&stage.joined(leader))), refused(UnknownMember));
}

#[test]
fn a_coordinator_move_costs_no_rebalance_and_reuses_no_member_id() {
    let mut stage = Stage::new();
    let [a, b] = stage.settle([newcomer(), newcomer()]);
    let before = stage.describe();
    stage.wait(SESSION / 2);
    stage.fail_over();
    stage.wait(SESSION / 2);
    assert_eq!(stage.describe(), before);
    assert_eq!(stage.ask(commit(Some(&b), &[(SCANS, 1)])), accepted());
    let [c, ..] = stage.settle([newcomer(), again(&a), again(&b)]);
    assert_eq!((stage.describe().members.len(), c.generation), (3, GroupGeneration(2)));
}

#[test]
fn an_emptied_group_is_saved_once_the_log_has_room() {
    let mut stage = Stage::new();
    let [a] = stage.settle([newcomer()]);
    stage.is_slow = true;
    stage.send(leave(&a));
    assert!(!stage.log.is_empty());
    (0..stage.log.len()).for_each(|_| stage.decide(false));
    stage.is_slow = false;
    stage.wait(Duration::from_secs(1));
    stage.fail_over();
    assert_eq!(stage.describe().state, GroupState::Dead);
}

#[test]
fn members_cannot_fill_the_coordinators_memory() {
    let mut stage = Stage::new();
    let protocols = vec![Protocol { name: "range".into(), metadata: vec![0; 1 << 20].into() }];
    let mut admitted = |group: &dyn Fn(usize) -> String| {
        let joins =
            (0..100).map(|i| Join { group: group(i), protocols: protocols.clone(), ..newcomer() });
        let send = |join| {
            // Large requests wait their turn.
            stage.wait(Duration::from_millis(3));
            stage.send(Joining(join))
        };
        let tickets: Vec<_> = joins.map(send).collect();
        tickets.iter().filter(|ticket| stage.replies.get(ticket) != Some(&refused(Full))).count()
    };
    assert_eq!(admitted(&|_| GROUP.into()), 3);
    assert_eq!(admitted(&|i| format!("group-{i}")), 44);
}

#[test]
fn assignments_for_the_members_of_a_deposed_coordinator_start_another_rebalance() {
    let mut stage = Stage::new();
    let joins = [(); 2].map(|()| stage.send(Joining(newcomer())));
    stage.wait(LULL);
    let mut joined = joins.map(|ticket| stage.joined(ticket));
    joined.sort_by_key(|it| it.member != it.leader);
    let [mut leader, follower] = joined;
    let waiting = stage.send(sync(&follower));
    let mistaken = leader.members.iter_mut().find(|it| it.member == follower.member);
    mistaken.unwrap().member = "a stranger".into();
    assert_eq!(stage.ask(sync(&leader)), GroupReply::Refused(RebalanceInProgress));
    assert_eq!(stage.replies.get(&waiting), Some(&GroupReply::Refused(RebalanceInProgress)));
    let [first, _] = stage.settle([again(&caller(&leader)), again(&caller(&follower))]);
    assert_eq!(first.generation, GroupGeneration(2));
}
