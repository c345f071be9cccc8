//! A topic is deleted and created again under a member that has a position in it.

use weir_group::GroupRefusal::*;
use weir_group::*;
use weir_types::{ClusterVersion, Offset, PartitionId};

use crate::consumer::{Client, converge};
use crate::stage::*;

/// The group's only member joins, and assigns itself the first partition of each topic.
pub fn take(stage: &mut Stage, join: Join, topics: &[&str]) -> Caller {
    let mut assignment = vec![0, 0, 0, 0, 0, topics.len() as u8];
    for topic in topics {
        assignment
            .extend([&[0, topic.len() as u8], topic.as_bytes(), &[0, 0, 0, 1], &[0; 4]].concat());
    }
    let instance = join.instance.clone();
    let ticket = stage.send(GroupRequest::Join(join));
    stage.wait(LULL);
    let caller = Caller { instance, ..caller(&stage.joined(ticket)) };
    let assignments = vec![(caller.member.clone(), assignment.into())];
    let sync = SyncGroup {
        group: GROUP.into(),
        caller: caller.clone(),
        assignments,
        ..SyncGroup::default()
    };
    assert!(matches!(stage.ask(GroupRequest::Sync(sync)), GroupReply::Synced(_)));
    caller
}

#[track_caller]
fn check_it_starts_over(stage: &mut Stage, member: &Caller, recreated: PartitionId) {
    let reply = stage.ask(commit(Some(member), &[(recreated, 900), (ROUTES, 7)]));
    assert_eq!(reply, GroupReply::Each(vec![Err(UnknownMember), Ok(())]));
    assert_eq!((stage.committed(recreated), stage.committed(ROUTES)), (Some(0), Some(7)));
    assert_eq!(stage.heartbeat(member), refused(UnknownMember));

    let back = take(stage, Join { instance: member.instance.clone(), ..newcomer() }, &["scans"]);
    for (offset, result) in [(5, Ok(())), (3, Err(Backward))] {
        assert_eq!(
            stage.ask(commit(Some(&back), &[(recreated, offset)])),
            GroupReply::Each(vec![result])
        );
    }
    assert_eq!(stage.committed(recreated), Some(5));
}

#[test]
fn a_recreated_topic_never_gets_the_old_offset_and_the_member_starts_over() {
    for join in [newcomer(), instance("till")] {
        let mut stage = Stage::new();
        let member = take(&mut stage, join, &["scans", "routes"]);
        let recreated = stage.topics.create("scans");
        check_it_starts_over(&mut stage, &member, recreated);
    }
}

#[test]
fn an_undeleted_topic_never_gets_the_position_of_the_topic_that_had_its_name_meanwhile() {
    let mut stage = Stage::new();
    stage.topics.create("scans");
    let member = take(&mut stage, newcomer(), &["scans", "routes"]);
    stage.topics.undelete(SCANS.topic);
    check_it_starts_over(&mut stage, &member, SCANS);
}

#[test]
fn a_member_of_a_consumer_group_goes_on_committing_in_a_topic_that_was_back_before_it_noticed() {
    let (mut stage, mut member) = (Stage::new(), Client::new("a", &["scans"]));
    converge(&mut stage, [&mut member]);
    stage.topics.undelete(SCANS.topic);
    converge(&mut stage, [&mut member]);
    assert_eq!(stage.ask(commit(Some(&member.caller()), &[(SCANS, 7)])), accepted());
}

#[test]
fn a_new_coordinator_knows_which_topics_are_newer_than_an_assignment() {
    let mut stage = Stage::new();
    let member = take(&mut stage, newcomer(), &["scans", "routes"]);
    let recreated = stage.topics.create("scans");
    stage.fail_over();
    assert_eq!(stage.ask(commit(Some(&member), &[(ROUTES, 1)])), accepted());
    check_it_starts_over(&mut stage, &member, recreated);
}

#[test]
fn a_position_that_is_kept_through_a_rebalance_or_given_up_in_it_stays_in_doubt() {
    for kept in [&["scans", "routes"][..], &["routes"]] {
        let mut stage = Stage::new();
        let member = take(&mut stage, newcomer(), &["scans", "routes"]);
        let recreated = stage.topics.create("scans");
        let member = take(&mut stage, again(&member), kept);
        check_it_starts_over(&mut stage, &member, recreated);
    }
}

#[test]
fn a_member_commits_for_a_new_topic_that_a_rebalance_has_given_it() {
    let mut stage = Stage::new();
    let member = take(&mut stage, newcomer(), &["scans"]);
    let returns = stage.topics.create("returns");
    let member = take(&mut stage, again(&member), &["scans", "returns"]);
    assert_eq!(stage.ask(commit(Some(&member), &[(returns, 4)])), accepted());
    assert_eq!(stage.committed(returns), Some(4));
}

#[test]
fn a_commit_in_doubt_does_not_move_the_new_topics_offset_backward() {
    let mut stage = Stage::new();
    let member = take(&mut stage, newcomer(), &["scans"]);
    let recreated = stage.topics.create("scans");
    let offsets = vec![(recreated, at(12))];
    stage.groups.apply(&GroupChange::Commit {
        group: GROUP.into(),
        charge: Charge::default(),
        from_member: true,
        lower: Default::default(),
        offsets,
    });
    stage.ask(commit(Some(&member), &[(recreated, 900)]));
    assert_eq!(stage.committed(recreated), Some(12));
}

#[test]
fn an_expelled_member_cannot_commit_as_an_outsider_while_its_session_would_have_lasted() {
    let mut stage = Stage::new();
    let member = take(&mut stage, newcomer(), &["scans"]);
    let recreated = stage.topics.create("scans");
    stage.ask(commit(Some(&member), &[(recreated, 900)]));
    let reply = stage.ask(commit(None, &[(recreated, 900), (ROUTES, 7)]));
    assert_eq!(reply, GroupReply::Each(vec![Err(UnknownMember), Ok(())]));
    assert_eq!(stage.committed(recreated), Some(0));
    stage.wait(SESSION);
    assert_eq!(stage.ask(commit(None, &[(recreated, 4)])), accepted());
}

#[test]
fn members_are_told_that_they_are_expelled_once_the_next_coordinator_would_know_it() {
    let mut stage = Stage::new();
    let joins = [(); 3].map(|()| stage.send(GroupRequest::Join(newcomer())));
    stage.wait(LULL);
    let members = joins.map(|it| caller(&stage.joined(it)));
    let assignment = [&[0, 0, 0, 0, 0, 1, 0, 5][..], b"scans", &[0; 4]].concat();
    let assignments =
        Vec::from_iter(members.iter().map(|it| (it.member.clone(), assignment.clone().into())));
    for caller in members.clone() {
        let (group, assignments) = (GROUP.into(), assignments.clone());
        stage.send(GroupRequest::Sync(SyncGroup {
            group,
            caller,
            assignments,
            ..Default::default()
        }));
    }
    let [ann, others @ ..] = members;
    let recreated = stage.topics.create("scans");
    stage.is_slow = true;
    let tickets = others.each_ref().map(|it| stage.send(commit(Some(it), &[(recreated, 900)])));
    assert_eq!(stage.coordinator.unanswered().len(), 2);
    // The log takes no more than it must for both to be answered.
    for _ in 0..100 {
        match stage.log.len() {
            _ if tickets.iter().all(|it| stage.replies.contains_key(it)) => break,
            0 => stage.wait(LULL / 10),
            _ => stage.decide(true),
        }
    }
    let expelled = GroupReply::Each(vec![Err(UnknownMember)]);
    assert!(tickets.iter().all(|it| stage.replies[it] == expelled));

    // They have dropped their ids, so nobody will ever answer to those.
    stage.is_slow = false;
    stage.fail_over();
    assert_eq!(stage.heartbeat(&ann), refused(RebalanceInProgress));
    stage.settle([again(&ann)]);
}

#[test]
fn a_group_rebalances_once_for_a_topic_that_was_missing_when_its_leader_assigned() {
    let wanting = |topic| Join { protocols: offering(&["range"], topic), ..newcomer() };
    let mut stage = Stage::new();
    let member = take(&mut stage, wanting("returns"), &[]);
    stage.topics.create("vans");
    assert_eq!(stage.heartbeat(&member), GroupReply::Done);

    stage.topics.create("returns");
    stage.fail_over();
    assert_eq!(stage.heartbeat(&member), refused(RebalanceInProgress));
    // Its assignor is free to leave the topic out again.
    let member = take(&mut stage, Join { member: Some(member.member), ..wanting("returns") }, &[]);
    stage.topics.create("depots");
    stage.fail_over();
    assert_eq!(stage.heartbeat(&member), GroupReply::Done);
}

#[test]
fn other_topics_bring_no_rebalance_while_the_leader_holds_one_that_was_created_again() {
    let wanting = || Join { protocols: offering(&["range"], "returns"), ..newcomer() };
    let mut stage = Stage::new();
    let member = take(&mut stage, wanting(), &["scans"]);
    // It commits nothing for this one, so its fence stays where it is.
    stage.topics.create("scans");
    stage.topics.create("returns");
    assert_eq!(stage.heartbeat(&member), refused(RebalanceInProgress));
    let member = take(&mut stage, Join { member: Some(member.member), ..wanting() }, &["scans"]);
    stage.topics.create("depots");
    assert_eq!(stage.heartbeat(&member), GroupReply::Done);
}

#[test]
fn a_group_rebalances_for_a_topic_that_was_created_while_its_leader_assigned() {
    let wanting =
        |member| Join { member, protocols: offering(&["range"], "returns"), ..newcomer() };
    let mut stage = Stage::new();
    let member = take(&mut stage, wanting(None), &[]);
    assert_eq!(stage.heartbeat(&member), GroupReply::Done);
    // A coordinator cannot tell whether this came before the leader's metadata, or after.
    stage.topics.create("returns");
    let member = take(&mut stage, wanting(Some(member.member)), &[]);
    assert_eq!(stage.heartbeat(&member), refused(RebalanceInProgress));
    let member = take(&mut stage, wanting(Some(member.member)), &[]);
    assert_eq!(stage.heartbeat(&member), GroupReply::Done);
}

#[test]
fn a_group_rebalances_for_a_missing_topic_whichever_member_subscribes_to_it() {
    for topic in ["returns", "depots"] {
        let mut stage = Stage::new();
        let wanting = |topic| Join { protocols: offering(&["range"], topic), ..newcomer() };
        let joins = ["returns", "depots"].map(|it| stage.send(GroupRequest::Join(wanting(it))));
        stage.wait(LULL);
        let members = joins.map(|it| caller(&stage.joined(it)));
        let assignments = Vec::from(members.clone().map(|it| (it.member, vec![0; 6].into())));
        for caller in members.clone() {
            let (group, assignments) = (GROUP.into(), assignments.clone());
            let sync = SyncGroup { group, caller, assignments, ..Default::default() };
            stage.send(GroupRequest::Sync(sync));
        }
        stage.topics.create(topic);
        let answers = members.map(|it| stage.heartbeat(&it));
        assert!(answers.contains(&refused(RebalanceInProgress)), "nobody reads {topic}");
    }
}

/// The group's only member joins, and assigns nothing. Its topic is created in between.
fn assign_too_early(stage: &mut Stage, member: Option<String>) -> Caller {
    let join = Join { member, protocols: offering(&["range"], "returns"), ..newcomer() };
    let ticket = stage.send(GroupRequest::Join(join));
    stage.wait(LULL);
    let caller = caller(&stage.joined(ticket));
    stage.topics.create("returns");
    let assignments = vec![(caller.member.clone(), vec![0; 6].into())];
    let sync = SyncGroup {
        group: GROUP.into(),
        caller: caller.clone(),
        assignments,
        ..Default::default()
    };
    assert!(matches!(stage.ask(GroupRequest::Sync(sync)), GroupReply::Synced(_)));
    caller
}

#[test]
fn a_topic_that_is_created_during_a_coordinators_first_assignment_is_noticed() {
    let wanting =
        |member| Join { member, protocols: offering(&["range"], "returns"), ..newcomer() };
    for is_new in [true, false] {
        let mut stage = Stage::new();
        let known = (!is_new).then(|| take(&mut stage, wanting(None), &[]).member);
        stage.fail_over();
        let member = assign_too_early(&mut stage, known);
        assert_eq!(stage.heartbeat(&member), refused(RebalanceInProgress));
        let member = take(&mut stage, wanting(Some(member.member)), &[]);
        assert_eq!(stage.heartbeat(&member), GroupReply::Done);
    }
}

#[test]
fn a_join_hides_no_topic_that_was_created_under_the_last_coordinator() {
    let protocols = offering(&["range"], "returns");
    let join = Join { instance: Some("van".into()), protocols, ..newcomer() };
    let mut stage = Stage::new();
    take(&mut stage, join.clone(), &[]);
    stage.topics.create("returns");
    stage.fail_over();
    // It has restarted, and keeps its assignment.
    let member = take(&mut stage, join, &[]);
    assert_eq!(stage.heartbeat(&member), refused(RebalanceInProgress));
}

#[test]
fn a_topic_that_is_created_during_an_assignment_is_noticed_by_the_next_coordinator() {
    let mut stage = Stage::new();
    let member = assign_too_early(&mut stage, None);
    stage.fail_over();
    assert_eq!(stage.heartbeat(&member), refused(RebalanceInProgress), "nobody reads it");
}

#[test]
fn no_later_coordinator_rebalances_for_that_topic_again() {
    let wanting =
        |member| Join { member, protocols: offering(&["range"], "returns"), ..newcomer() };
    let mut stage = Stage::new();
    let member = assign_too_early(&mut stage, None);
    // One that dies before the rebalance has ended leaves it to the next.
    for _ in 0..2 {
        stage.fail_over();
        assert_eq!(stage.heartbeat(&member), refused(RebalanceInProgress));
    }
    let member = take(&mut stage, wanting(Some(member.member)), &[]);
    stage.fail_over();
    assert_eq!(stage.heartbeat(&member), GroupReply::Done);
}

#[test]
fn a_commit_that_is_in_doubt_leaves_the_group_at_an_offset_that_can_be_read() {
    let mut stage = Stage::new();
    let member = take(&mut stage, newcomer(), &["scans"]);
    stage.topics.undelete(SCANS.topic);
    stage.topics.start.0 = 10;
    stage.send(commit(Some(&member), &[(SCANS, 70)]));
    assert_eq!(stage.groups.committed(GROUP, SCANS).map(|it| it.offset.0), Some(10));
}

#[test]
fn a_member_of_a_consumer_group_is_given_a_renamed_topic_anew_before_it_commits_there() {
    let (mut stage, mut member) = (Stage::new(), Client::new("a", &["scans"]));
    converge(&mut stage, [&mut member]);
    stage.topics.undelete(SCANS.topic);
    assert_ne!(stage.ask(commit(Some(&member.caller()), &[(SCANS, 7)])), accepted());
    converge(&mut stage, [&mut member]);
    assert_eq!(stage.ask(commit(Some(&member.caller()), &[(SCANS, 7)])), accepted());
}

pub fn in_transaction(request: GroupRequest) -> GroupRequest {
    let GroupRequest::Commit(commit) = request else { panic!("no commit") };
    let (instance, protocol) = Default::default();
    let transactor = Some(weir_types::Transactor { id: "copier".into(), instance, protocol });
    GroupRequest::Commit(Commit { transactor, ..commit })
}

#[test]
fn a_transaction_leaves_a_recreated_topic_at_its_start_whether_or_not_it_names_its_member() {
    for is_named in [true, false] {
        let mut stage = Stage::new();
        let member = take(&mut stage, newcomer(), &["scans", "routes"]);
        let recreated = stage.topics.create("scans");
        let offsets = commit(is_named.then_some(&member), &[(recreated, 900), (ROUTES, 7)]);
        assert_eq!(
            stage.ask(in_transaction(offsets)),
            GroupReply::Each(vec![Err(UnknownMember); 2])
        );
        assert_eq!((stage.committed(recreated), stage.committed(ROUTES)), (Some(0), None));
        assert_eq!(stage.heartbeat(&member), refused(UnknownMember));
    }
}

#[test]
fn a_transaction_that_names_no_member_of_a_consumer_group_leaves_a_recreated_topic_at_its_start() {
    let (mut stage, mut member) = (Stage::new(), Client::new("a", &["scans"]));
    converge(&mut stage, [&mut member]);
    let recreated = stage.topics.create("scans");
    let reply = stage.ask(in_transaction(commit(None, &[(recreated, 900)])));
    assert_eq!(
        (reply, stage.committed(recreated)),
        (GroupReply::Each(vec![Err(UnknownMember)]), Some(0))
    );
}

#[test]
fn a_refused_commit_leaves_every_partition_of_a_recreated_topic_at_its_start() {
    let mut stage = Stage::new();
    let member = take(&mut stage, newcomer(), &["scans"]);
    let recreated = stage.topics.create("scans");
    stage.topics.resize(recreated.topic, 2);
    stage.ask(in_transaction(commit(Some(&member), &[(recreated, 900)])));
    assert_eq!(stage.committed(weir_types::PartitionId::new(recreated.topic, 1)), Some(0));
}

/// Its topic is created again while it is too busy to keep its session. Returns its transaction's commit.
fn lapse_in_a_recreated_topic(stage: &mut Stage) -> GroupRequest {
    take(stage, newcomer(), &["scans"]);
    let recreated = stage.topics.create("scans");
    stage.wait(SESSION * 2);
    take(stage, newcomer(), &["scans"]);
    in_transaction(commit(None, &[(recreated, 900)]))
}

#[test]
fn a_transaction_that_may_be_a_lapsed_members_is_refused_once_in_a_recreated_topic() {
    let (mut stage, refusal) = (Stage::new(), GroupReply::Each(vec![Err(UnknownMember)]));
    let late = lapse_in_a_recreated_topic(&mut stage);
    assert_eq!(stage.ask(late.clone()), refusal);
    assert_ne!(stage.ask(late), refusal);
}

#[test]
fn a_refused_commit_does_not_undo_one_in_another_partition_that_is_still_on_its_way() {
    let mut stage = Stage::new();
    let (late, recreated) =
        (lapse_in_a_recreated_topic(&mut stage), stage.topics.named("scans").unwrap());
    stage.topics.resize(recreated, 2);
    let other = PartitionId::new(recreated, 1);
    stage.is_slow = true;
    stage.send(late);
    // The coordinator has seen no offset there, and the log has this one first.
    let (group, charge, offsets) = (GROUP.into(), Charge::default(), vec![(other, at(7))]);
    stage.groups.apply(&GroupChange::Commit {
        group,
        charge,
        from_member: true,
        lower: Default::default(),
        offsets,
    });
    assert!(stage.log.len() >= 2, "the rest is not started");
    while !stage.log.is_empty() {
        stage.decide(true);
    }
    assert_eq!(stage.groups.committed(GROUP, other), Some(&at(7)));
}

#[test]
fn a_lapsed_member_with_no_successor_is_refused_once_by_any_coordinator_however_late() {
    let (mut stage, refusal) = (Stage::new(), GroupReply::Each(vec![Err(UnknownMember)]));
    let member = take(&mut stage, newcomer(), &["scans"]);
    stage.ask(commit(Some(&member), &[(SCANS, 800)]));
    stage.topics.kept = Some(SCANS.topic);
    let recreated = stage.topics.create("scans");
    stage.wait(SESSION * 2);
    stage.fail_over();
    let late = in_transaction(commit(None, &[(recreated, 900)]));
    assert_eq!((stage.ask(late.clone()), stage.committed(recreated)), (refusal.clone(), Some(0)));
    assert_ne!(stage.ask(late), refusal);
}

#[test]
fn no_start_replaces_a_commit_in_flight_even_in_a_group_that_allows_rewinds() {
    let mut stage = Stage::new();
    stage.coordinator.set_version(weir_types::ClusterVersion::NEWEST);
    stage.topics.allows_rewind = true;
    let member = take(&mut stage, newcomer(), &["scans"]);
    let recreated = stage.topics.create("scans");
    stage.topics.resize(recreated.topic, 2);
    let both = [recreated, weir_types::PartitionId::new(recreated.topic, 1)];
    stage.is_slow = true;
    stage.send(commit(Some(&member), &[(recreated, 900)]));
    assert!(!stage.log.is_empty(), "the starts are on their way");
    let (group, charge, offsets) =
        (GROUP.into(), Charge::default(), both.map(|it| (it, at(12))).into());
    let lower = LowerCommits::Taken;
    stage.groups.apply(&GroupChange::Commit { group, charge, from_member: true, lower, offsets });
    while !stage.log.is_empty() {
        stage.decide(true);
    }
    assert_eq!(both.map(|it| stage.committed(it)), [Some(12); 2]);
}

/// The new topic begins above every old position, so to store one skips nothing.
#[test]
fn at_version_7_a_commit_that_names_no_member_is_not_refused_and_puts_nobody_out() {
    for has_lapsed in [false, true] {
        let mut stage = Stage::new();
        stage.coordinator.set_version(ClusterVersion::SEVENTH);
        let mut member = take(&mut stage, newcomer(), &["scans"]);
        let recreated = stage.topics.create("scans");
        stage.topics.start = Offset(900);
        if has_lapsed {
            stage.wait(SESSION * 2);
            member = take(&mut stage, newcomer(), &["scans"]);
        }
        stage.is_slow = true;
        stage.send(in_transaction(commit(None, &[(recreated, 900)])));
        assert!(matches!(stage.log.back(), Some((_, GroupChange::CommitInTransaction { .. }))));
        assert_ne!(stage.heartbeat(&member), refused(UnknownMember));
    }
}

#[test]
fn a_commit_is_compared_with_the_start_that_a_kept_place_is_read_as() {
    let mut stage = Stage::new();
    let member = take(&mut stage, newcomer(), &["scans"]);
    let recreated = stage.topics.create("scans");
    stage.ask(commit(Some(&member), &[(recreated, 900)]));
    stage.wait(SESSION);
    stage.topics.start = Offset(50);
    assert_eq!(stage.ask(commit(None, &[(recreated, 10)])), GroupReply::Each(vec![Err(Backward)]));
    assert_eq!(stage.committed(recreated), Some(50));
}

#[test]
fn a_member_that_joins_again_before_it_commits_finds_the_start_of_the_new_topic() {
    let mut stage = Stage::new();
    stage.coordinator.set_version(ClusterVersion::SEVENTH);
    let member = take(&mut stage, newcomer(), &["scans"]);
    let recreated = stage.topics.create("scans");
    stage.topics.resize(recreated.topic, 2);
    stage.topics.start = Offset(900);
    take(&mut stage, again(&member), &["scans"]);
    let offsets = [0, 1].map(|it| stage.committed(PartitionId::new(recreated.topic, it)));
    assert_eq!(offsets, [Some(900); 2]);
}

fn continuing_at(start: u64) -> Stage {
    let mut stage = Stage::new();
    stage.coordinator.set_version(ClusterVersion::SEVENTH);
    (stage.topics.continues_names, stage.topics.start) = (true, Offset(start));
    stage
}

#[test]
fn a_member_commits_on_in_a_topic_that_begins_above_its_old_position() {
    let mut stage = continuing_at(900);
    let member = take(&mut stage, newcomer(), &["scans"]);
    let recreated = stage.topics.create("scans");
    assert_eq!(stage.heartbeat(&member), GroupReply::Done);
    for (offset, stored) in [(70, 900), (905, 905)] {
        assert_eq!(stage.ask(commit(Some(&member), &[(recreated, offset)])), accepted());
        assert_eq!(stage.committed(recreated), Some(stored));
    }
    assert_eq!(stage.heartbeat(&member), GroupReply::Done);
}

#[test]
fn a_transaction_commits_nothing_in_a_new_topic_that_another_member_may_be_given() {
    let (mut stage, mut member) = (continuing_at(900), Client::new("a", &["scans"]));
    converge(&mut stage, [&mut member]);
    let recreated = stage.topics.create("scans");
    let reply = stage.ask(in_transaction(commit(Some(&member.caller()), &[(recreated, 905)])));
    assert_eq!(reply, GroupReply::Each(vec![Err(UnknownMember)]));
    assert_eq!(stage.committed(recreated), Some(900));
}

#[test]
fn a_classic_group_that_waits_for_a_deleted_topic_begins_at_the_start_of_the_next() {
    let mut stage = continuing_at(900);
    stage.topics.resize(SCANS.topic, 0);
    let join = Join { protocols: offering(&["range"], "scans"), ..newcomer() };
    let member = take(&mut stage, join, &[]);
    let recreated = stage.topics.create("scans");
    take(&mut stage, again(&member), &["scans"]);
    assert_eq!(stage.committed(recreated), Some(900));
}

#[test]
fn a_consumer_group_that_waits_for_a_deleted_topic_begins_at_its_start_whoever_is_given_it() {
    for fails_over in [false, true] {
        let (mut stage, mut member) = (continuing_at(900), Client::new("a", &["scans"]));
        converge(&mut stage, [&mut member]);
        stage.topics.resize(SCANS.topic, 0);
        converge(&mut stage, [&mut member]);
        let recreated = stage.topics.create("scans");
        if fails_over {
            stage.fail_over();
        }
        Client::new("b", &["scans"]).ask(&mut stage).unwrap();
        assert_eq!(stage.committed(recreated), Some(900));
    }
}

#[test]
fn a_member_that_subscribes_after_a_recreation_is_given_no_start() {
    let (mut stage, mut member) = (continuing_at(900), Client::new("a", &["routes"]));
    converge(&mut stage, [&mut member]);
    let recreated = stage.topics.create("scans");
    member.heartbeat.topics = Some(["scans".to_owned()].into());
    member.ask(&mut stage).unwrap();
    stage.topics.create("routes");
    converge(&mut stage, [&mut member]);
    assert_eq!((member.owned.contains(recreated), stage.committed(recreated)), (true, None));
}

/// The group has committed in `SCANS`, which is then deleted. Returns its member, unless that had left.
fn lose_scans(was_running: bool) -> (Stage, Option<Caller>) {
    let mut stage = continuing_at(900);
    stage.groups.note_members_of_deleted_topics();
    let member = take(&mut stage, newcomer(), &["scans"]);
    stage.ask(commit(Some(&member), &[(SCANS, 70)]));
    if !was_running {
        stage.ask(leave(&member));
    }
    stage.topics.kept = Some(SCANS.topic);
    stage.topics.resize(SCANS.topic, 0);
    stage.groups.set_topics_aside(|_| true);
    (stage, was_running.then_some(member))
}

#[test]
fn a_group_whose_member_lapsed_while_its_topic_was_absent_begins_at_the_start_of_the_next() {
    for (was_running, start) in [(true, Some(900)), (false, None)] {
        let (mut stage, _) = lose_scans(was_running);
        stage.wait(2 * SESSION);
        stage.fail_over();
        let recreated = stage.topics.create("scans");
        take(&mut stage, newcomer(), &["scans"]);
        assert_eq!(stage.committed(recreated), start);
    }
}

#[test]
fn so_does_one_that_dropped_the_name_from_its_subscription_until_its_offsets_there_are_deleted() {
    let (mut stage, member) = lose_scans(true);
    let elsewhere = |it: &Caller| Join { protocols: offering(&["range"], "routes"), ..again(it) };
    let member = take(&mut stage, elsewhere(&member.unwrap()), &["routes"]);
    let recreated = stage.topics.create("scans");
    let member = take(&mut stage, elsewhere(&member), &["routes"]);
    assert_eq!(stage.committed(recreated), None, "it does not read that topic yet");
    let member = take(&mut stage, again(&member), &["scans"]);
    assert_eq!(stage.committed(recreated), Some(900));

    stage.ask(leave(&member));
    let partitions = vec![("scans".into(), recreated)];
    stage.ask(GroupRequest::DeleteOffsets { group: GROUP.into(), partitions, once: None });
    take(&mut stage, newcomer(), &["scans"]);
    assert_eq!(stage.committed(recreated), None);
}
