//! Members with an instance id.

use weir_group::GroupRefusal::*;
use weir_group::GroupRequest::Join as Joining;
use weir_group::*;

use crate::stage::*;

#[test]
fn a_restart_keeps_the_assignment_and_fences_the_old_id_for_good() {
    let mut stage = Stage::new();
    let [a, b] = stage.settle([instance("a"), instance("b")]);
    let join = stage.send(Joining(instance("a")));
    let joined = stage.joined(join);
    assert!(joined.skip_assignment && joined.leader == joined.member);
    assert_eq!(stage.ask(sync(&joined)), assigned(&a.member));
    stage.fail_over();
    assert_eq!(stage.heartbeat(&b), GroupReply::Done);
    assert_eq!(stage.heartbeat(&caller(&joined)), GroupReply::Done);
    assert_eq!(stage.ask(commit(Some(&a), &[(SCANS, 1)])), refused(FencedInstance));
}

#[test]
fn a_restart_with_other_topics_rebalances() {
    let mut stage = Stage::new();
    let [_, b] = stage.settle([instance("a"), instance("b")]);
    stage.send(Joining(Join { protocols: offering(&["range"], "routes"), ..instance("a") }));
    assert_eq!(stage.heartbeat(&b), refused(RebalanceInProgress));
}

#[test]
fn a_member_is_not_fenced_by_its_own_past() {
    let mut stage = Stage::new();
    let [a] = stage.settle([instance("a")]);
    stage.is_slow = true;
    let join = stage.send(Joining(instance("a")));
    let restarted = Caller { member: stage.joined(join).member, ..a };
    stage.fail_over();
    assert_eq!(stage.heartbeat(&restarted), refused(UnknownMember));
}

#[test]
fn an_absent_static_member_keeps_its_place_through_a_rebalance() {
    let mut stage = Stage::new();
    stage.settle([instance("a")]);
    let join = stage.send(Joining(newcomer()));
    stage.wait(REBALANCE);
    let joined = stage.joined(join);
    assert_eq!((joined.members.len(), &joined.leader), (2, &joined.member));
}

#[test]
fn an_operator_removes_members_by_instance_id() {
    let mut stage = Stage::new();
    stage.settle([instance("a"), instance("b")]);
    let members = ["a", "nobody", "b"].map(|i| Leaver { member: None, instance: Some(i.into()) });
    let reply =
        stage.ask(GroupRequest::Leave(Leave { group: GROUP.into(), members: members.into() }));
    assert_eq!(reply, GroupReply::Each(vec![Ok(()), Err(UnknownMember), Ok(())]));
    assert_eq!(stage.describe().state, GroupState::Dead);
}
