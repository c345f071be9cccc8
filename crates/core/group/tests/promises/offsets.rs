//! Committing, fetching and deleting offsets.

use weir_group::GroupRefusal::*;
use weir_group::*;

use crate::stage::*;

#[test]
fn a_members_backward_commit_changes_nothing_and_is_counted() {
    let mut stage = Stage::new();
    let [a] = stage.settle([newcomer()]);
    stage.ask(commit(Some(&a), &[(SCANS, 70)]));
    assert_eq!(stage.ask(commit(Some(&a), &[(SCANS, 40)])), GroupReply::Each(vec![Err(Backward)]));
    assert_eq!((stage.committed(SCANS), stage.groups.backward_commits()), (Some(70), 1));
}

#[test]
fn an_outsiders_backward_commit_is_refused_even_while_the_higher_one_is_in_flight() {
    let mut stage = Stage::new();
    stage.is_slow = true;
    stage.send(commit(None, &[(SCANS, 70)]));
    let late = stage.send(commit(None, &[(SCANS, 40), (ROUTES, 5), (SCANS, 70)]));
    stage.decide(true);
    stage.decide(true);
    assert_eq!(stage.replies[&late], GroupReply::Each(vec![Err(Backward), Ok(()), Ok(())]));
    assert_eq!((stage.committed(SCANS), stage.committed(ROUTES)), (Some(70), Some(5)));
}

#[test]
fn an_outsider_commits_only_while_the_group_is_empty() {
    let mut stage = Stage::new();
    let [a] = stage.settle([newcomer()]);
    assert_eq!(stage.ask(commit(None, &[(SCANS, 1)])), refused(UnknownMember));
    stage.ask(leave(&a));
    stage.fail_over();
    assert_eq!(stage.ask(commit(None, &[(SCANS, 1)])), accepted());
}

#[test]
fn the_old_generation_commits_until_the_join_completes_and_never_after() {
    let mut stage = Stage::new();
    let [a] = stage.settle([newcomer()]);
    stage.send(GroupRequest::Join(newcomer()));
    assert_eq!(stage.ask(commit(Some(&a), &[(SCANS, 1)])), accepted());
    let join = stage.send(GroupRequest::Join(again(&a)));
    assert_eq!(stage.ask(commit(Some(&a), &[(SCANS, 2)])), refused(IllegalGeneration));
    let unassigned = caller(&stage.joined(join));
    assert_eq!(stage.ask(commit(Some(&unassigned), &[(SCANS, 2)])), refused(RebalanceInProgress));
    assert_eq!(stage.committed(SCANS), Some(1));
}

#[test]
fn a_commit_that_the_log_refuses_is_not_reported_as_saved() {
    let mut stage = Stage::new();
    stage.is_slow = true;
    let ticket = stage.send(commit(None, &[(SCANS, 1)]));
    stage.decide(false);
    assert_eq!(stage.replies[&ticket], refused(Unavailable));
}

#[test]
fn metadata_and_leader_epoch_come_back_unless_the_metadata_is_too_long() {
    let mut stage = Stage::new();
    let noted = Committed { leader_epoch: Some(7), metadata: "x".repeat(4096), ..at(3) };
    let long = Committed { metadata: "x".repeat(4097), ..at(3) };
    let offsets = vec![(ROUTES, long), (SCANS, noted.clone())];
    let reply = stage.ask(GroupRequest::Commit(Commit {
        group: GROUP.into(),
        offsets,
        ..Commit::default()
    }));
    assert_eq!(reply, GroupReply::Each(vec![Err(MetadataTooLarge), Ok(())]));
    let fetch =
        |partitions| GroupRequest::FetchOffsets { group: GROUP.into(), partitions, caller: None };
    assert_eq!(stage.ask(fetch(None)), GroupReply::Offsets(vec![(SCANS, Some(noted))]));
    assert_eq!(stage.ask(fetch(Some(vec![ROUTES]))), GroupReply::Offsets(vec![(ROUTES, None)]));
}

#[test]
fn offsets_of_a_subscribed_topic_cannot_be_deleted() {
    let mut stage = Stage::new();
    let [a] = stage.settle([newcomer()]);
    stage.ask(commit(Some(&a), &[(SCANS, 9), (ROUTES, 9)]));
    let partitions = vec![("scans".into(), SCANS), ("routes".into(), ROUTES)];
    let reply =
        stage.ask(GroupRequest::DeleteOffsets { group: GROUP.into(), partitions, once: None });
    assert_eq!(reply, GroupReply::Each(vec![Err(Subscribed), Ok(())]));
    assert_eq!((stage.committed(SCANS), stage.committed(ROUTES)), (Some(9), None));
}

#[test]
fn only_an_empty_group_is_deleted_and_then_nothing_of_it_is_left() {
    let mut stage = Stage::new();
    let delete = || GroupRequest::Delete { group: GROUP.into(), once: None };
    let [a] = stage.settle([newcomer()]);
    stage.ask(commit(Some(&a), &[(SCANS, 9)]));
    assert_eq!(stage.ask(delete()), refused(NotEmpty));
    stage.ask(leave(&a));
    let listing = GroupListing {
        group: GROUP.into(),
        group_type: GroupType::Classic,
        protocol_type: "consumer".into(),
        state: GroupState::Empty,
    };
    assert_eq!(stage.ask(GroupRequest::List { after: None }), GroupReply::Listed(vec![listing]));
    assert_eq!(stage.ask(delete()), GroupReply::Done);
    assert_eq!(stage.ask(delete()), refused(UnknownGroup));
    assert_eq!((stage.describe().state, stage.groups.weight()), (GroupState::Dead, 0));
}

#[test]
fn a_deletion_that_is_repeated_spares_later_commits() {
    let by = |at| Deleter { user: "van", client_id: "admin", at: weir_types::Timestamp(at) };
    for is_whole in [true, false] {
        let mut stage = Stage::new();
        let deletion = |at| match is_whole {
            true => by(at).of_group(GROUP),
            false => by(at).of_offsets(GROUP, [("scans", 0)].into_iter(), 0),
        };
        let delete = |at| {
            let (group, once) = (GROUP.into(), Some(deletion(at)));
            let partitions = vec![("scans".into(), SCANS)];
            match is_whole {
                true => GroupRequest::Delete { group, once },
                false => GroupRequest::DeleteOffsets { group, partitions, once },
            }
        };
        stage.ask(commit(None, &[(SCANS, 100)]));
        stage.ask(delete(1));
        assert_eq!(stage.ask(delete(2)), refused(UnknownGroup));
        stage.ask(commit(None, &[(SCANS, 40)]));
        stage.ask(GroupRequest::DeletionsAnswered(vec![deletion(0)]));
        assert_eq!(stage.ask(delete(3)), refused(MayBeRepeated(deletion(1))));
        assert_eq!(stage.committed(SCANS), Some(40));
        stage.ask(GroupRequest::DeletionsAnswered(vec![deletion(1)]));
        stage.ask(delete(4));
        assert_eq!(stage.committed(SCANS), None);
    }
}

#[test]
fn a_coordinator_makes_room_for_deletions_if_no_broker_says_that_any_was_answered() {
    let mut stage = Stage::new();
    stage.coordinator.set_quota(1 << 20);
    let delete = |stage: &mut Stage, client: u32| {
        let (client_id, at) = (&client.to_string(), weir_types::Timestamp(i64::MAX));
        let once = Some(Deleter { user: "van", client_id, at }.of_group(GROUP));
        stage.ask(commit(None, &[(SCANS, 7)]));
        stage.ask(GroupRequest::Delete { group: GROUP.into(), once })
    };
    let next = (0..).find(|&client| delete(&mut stage, client) != GroupReply::Done).unwrap();
    stage.wait(REPEATS_WITHIN);
    assert_eq!(delete(&mut stage, next), refused(Busy));
    stage.wait(REPEATS_WITHIN);
    assert_eq!(delete(&mut stage, next), GroupReply::Done);
}

#[test]
fn a_deleted_topic_takes_its_offsets_along_but_not_out_of_a_checkpoint() {
    let mut stage = Stage::new();
    stage.ask(commit(None, &[(SCANS, 1), (ROUTES, 2)]));
    let checkpoint = stage.groups.clone();
    stage.groups.retain_topics(|topic| topic == ROUTES.topic);
    assert_eq!((stage.committed(SCANS), stage.committed(ROUTES)), (None, Some(2)));
    assert_eq!(checkpoint.committed(GROUP, SCANS), Some(&at(1)));
}
