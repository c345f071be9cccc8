//! What a hostile client can make a coordinator keep, repeat or work through.

use std::time::Duration;

use weir_group::GroupRefusal::*;
use weir_group::*;

use crate::stage::*;

#[test]
fn a_member_joins_only_under_the_very_id_that_its_group_offered() {
    let mut stage = Stage::new();
    let join = |member| Join { member, member_id_required: true, ..newcomer() };
    let GroupReply::Refused(MemberIdRequired(id)) = stage.ask(GroupRequest::Join(join(None)))
    else {
        panic!("no id was offered")
    };
    let elsewhere = Join { group: "other".into(), ..join(Some(id.clone())) };
    for forged in [join(Some(format!("x{id}"))), join(Some("x".repeat(1 << 20) + &id)), elsewhere] {
        assert_eq!(stage.ask(GroupRequest::Join(forged)), refused(UnknownMember));
    }
    let members = vec![Leaver { member: Some(id.clone()), instance: None }];
    stage.ask(GroupRequest::Leave(Leave { group: "other".into(), members }));

    let ticket = stage.send(GroupRequest::Join(join(Some(id.clone()))));
    stage.wait(LULL);
    assert_eq!(stage.joined(ticket).member, id);
}

#[test]
fn every_string_that_is_kept_and_every_list_that_is_walked_has_a_bound() {
    use GroupRequest as Request;
    let (mut stage, long) = (Stage::new(), "x".repeat(256));
    let members = vec![Leaver::default(); limits::MEMBERS + 1];
    let assignments = vec![Default::default(); limits::MEMBERS + 1];
    let too_many = vec![(SCANS, 1); limits::PARTITIONS_AT_ONCE + 1];
    for (request, refusal) in [
        (Request::Join(Join { protocol_type: long.clone(), ..newcomer() }), InconsistentProtocol),
        (
            Request::Join(Join { protocols: offering(&[&long], "a"), ..newcomer() }),
            InconsistentProtocol,
        ),
        (
            Request::Join(Join { protocols: offering(&["a"; 17], "a"), ..newcomer() }),
            InconsistentProtocol,
        ),
        (Request::Join(instance(&long)), TooLong),
        (Request::Delete { group: long.repeat(5), once: None }, InvalidGroupId),
        (Request::Leave(Leave { members, ..Leave::default() }), TooLong),
        (Request::Sync(SyncGroup { assignments, ..SyncGroup::default() }), TooLong),
        (commit(None, &too_many), TooLong),
    ] {
        assert_eq!(stage.ask(request), refused(refusal));
    }
}

#[test]
fn a_subscription_of_nothing_but_empty_names_weighs_what_it_takes_to_read() {
    let topics = 500_000_u32;
    let metadata = [&[0, 0], &topics.to_be_bytes()[..], &vec![0; 2 * topics as usize]].concat();
    let protocols = vec![Protocol { name: "range".into(), metadata: metadata.into() }];
    let join = GroupRequest::Join(Join { protocols, ..newcomer() });
    assert_eq!(Stage::new().ask(join), refused(Full));
}

fn theirs(join: Join) -> Join {
    Join { group: "hog".into(), user: "mallory".into(), ..join }
}

/// A stable group of 3 MiB, with a static member that weighs next to nothing.
fn with_a_heavy_group() -> Stage {
    let mut stage = Stage::new();
    let protocols = vec![Protocol { name: "range".into(), metadata: vec![0; 3 << 20].into() }];
    let first = [Join { protocols, ..newcomer() }, instance("restless")].map(theirs);
    let tickets = first.map(|join| stage.send(GroupRequest::Join(join)));
    stage.wait(LULL * 2);
    for ticket in tickets {
        let GroupRequest::Sync(sync) = sync(&stage.joined(ticket)) else { unreachable!() };
        stage.send(GroupRequest::Sync(SyncGroup { group: "hog".into(), ..sync }));
    }
    stage.wait(LULL);
    stage
}

#[test]
fn small_requests_cannot_put_large_metadata_in_the_log_at_will_nor_keep_others_waiting() {
    let mut stage = with_a_heavy_group();
    // Each return of a static member saves the group metadata.
    stage.is_slow = true;
    for _ in 0..1000 {
        stage.send(GroupRequest::Join(theirs(instance("restless"))));
    }
    let alice = stage.send(GroupRequest::Join(Join { user: "alice".into(), ..newcomer() }));
    stage.wait(Duration::from_secs(1));
    assert!((1..=3).contains(&stage.log.len()), "{} metadata writes", stage.log.len());
    stage.joined(alice);

    stage.fail_over();
    assert_eq!(stage.replies.len() as u64, stage.tickets);
}

#[test]
fn static_members_that_return_in_a_rush_share_a_metadata_write_and_are_assigned_only_once_it_is_saved()
 {
    let mut stage = with_a_heavy_group();
    let returns =
        (0..100).map(|_| stage.ask_in_turn(GroupRequest::Join(theirs(instance("restless")))));
    let Some(GroupReply::Joined(last)) = returns.last() else { panic!("it was not let in") };
    let GroupRequest::Sync(sync) = sync(&last) else { unreachable!() };
    let synced = stage.send(GroupRequest::Sync(SyncGroup { group: "hog".into(), ..sync }));
    stage.is_slow = true;
    stage.wait(Duration::from_secs(3));
    assert_eq!((stage.log.len(), stage.replies.get(&synced)), (1, None));
    stage.decide(true);
    assert!(matches!(stage.replies[&synced], GroupReply::Synced(_)));

    stage.fail_over();
    let heartbeat = Heartbeat { group: "hog".into(), caller: caller(&last) };
    assert_eq!(stage.ask(GroupRequest::Heartbeat(heartbeat)), GroupReply::Done);
}

#[test]
fn a_groups_members_have_only_so_many_protocols_together() {
    let (mut stage, protocols) = (Stage::new(), offering(&["range"; limits::PROTOCOLS], "a"));
    let join = || GroupRequest::Join(Join { protocols: protocols.clone(), ..newcomer() });
    (0..limits::PROTOCOLS_IN_A_GROUP / limits::PROTOCOLS).for_each(|_| _ = stage.send(join()));
    assert_eq!(stage.ask_in_turn(join()), refused(Full));
}

#[test]
fn requests_about_groups_that_do_not_exist_get_one_turn_between_them() {
    let mut stage = Stage::new();
    let flood = Vec::from_iter((0..20).map(|number| {
        let members = vec![Leaver::default(); limits::MEMBERS];
        stage.send(GroupRequest::Leave(Leave { group: format!("own-{number}"), members }))
    }));
    let join = Join { user: "billing".into(), member_id_required: true, ..newcomer() };
    stage.ask_in_turn(GroupRequest::Join(join));
    assert!(flood.iter().filter(|ticket| stage.replies.contains_key(ticket)).count() < 10);
}

#[test]
fn a_flood_keeps_no_other_user_waiting_whichever_group_it_names() {
    for group in ["absent", "billing"] {
        let mut stage = Stage::new();
        let join = Join { group: "billing".into(), user: "billing".into(), ..newcomer() };
        stage.send(GroupRequest::Join(join));
        let mut leave = |user: &str, members| {
            let leave = Leave { group: group.into(), members: vec![Leaver::default(); members] };
            stage.call(GroupCall { user: user.into(), request: GroupRequest::Leave(leave) })
        };
        let flood = Vec::from_iter((0..20).map(|_| leave("mallory", limits::MEMBERS)));
        let honest = leave("billing", 1);
        while !stage.replies.contains_key(&honest) {
            stage.wait(std::time::Duration::from_millis(1));
        }
        assert!(flood.iter().filter(|ticket| stage.replies.contains_key(ticket)).count() < 10);
    }
}

#[test]
fn heartbeats_between_creations_of_topics_keep_no_other_user_waiting() {
    let mut stage = with_a_heavy_group();
    let GroupReply::Described(hog) =
        stage.ask_in_turn(GroupRequest::Describe { group: "hog".into() })
    else {
        panic!("it has gone")
    };
    for _ in 0..2000 {
        stage.topics.create("scratch");
        for member in &hog.members {
            let caller = Caller { member: member.member.clone(), ..Caller::default() };
            stage.ask(GroupRequest::Heartbeat(Heartbeat { group: "hog".into(), caller }));
        }
        stage.wait(Duration::from_millis(1));
    }
    let join = Join { user: "billing".into(), member_id_required: true, ..newcomer() };
    stage.ask_in_turn(GroupRequest::Join(join));
}

#[test]
fn members_that_leave_together_are_answered_during_another_users_flood() {
    let mut stage = with_a_heavy_group();
    let [_, leavers @ ..] = stage.settle([(); 3].map(|()| newcomer()));
    stage.is_slow = true;
    let tickets = leavers.each_ref().map(|it| stage.send(leave(it)));
    for _ in 0..1000 {
        let request = GroupRequest::Describe { group: "hog".into() };
        stage.call(GroupCall { user: "mallory".into(), request });
    }
    for _ in 0..20 {
        stage.decide(true);
        stage.wait(Duration::from_millis(100));
    }
    assert!(!stage.replies.contains_key(&weir_types::Ticket(stage.tickets)), "the flood has ended");
    assert_eq!(tickets.map(|it| stage.replies.contains_key(&it)), [true; 2]);
}

#[test]
fn expulsions_from_a_heavy_group_keep_no_other_user_waiting() {
    let mut stage = Stage::new();
    let protocols = vec![Protocol { name: "range".into(), metadata: vec![0; 3 << 20].into() }];
    let joins = vec![newcomer(); 50].into_iter().chain([Join { protocols, ..newcomer() }]);
    let tickets = Vec::from_iter(joins.map(|it| stage.send(GroupRequest::Join(it))));
    stage.wait(LULL * 2);
    let members = Vec::from_iter(tickets.iter().map(|it| caller(&stage.joined(*it))));
    let assignments =
        Vec::from_iter(members.iter().map(|it| (it.member.clone(), vec![0; 6].into())));
    for caller in members.clone() {
        let (group, assignments) = (GROUP.into(), assignments.clone());
        stage.send(GroupRequest::Sync(SyncGroup {
            group,
            caller,
            assignments,
            ..Default::default()
        }));
    }
    stage.wait(LULL * 2);

    let recreated = stage.topics.create("scans");
    let commits =
        Vec::from_iter(members.iter().map(|it| stage.send(commit(Some(it), &[(recreated, 9)]))));
    let join = Join { group: "other".into(), member_id_required: true, ..newcomer() };
    stage.ask_in_turn(GroupRequest::Join(join));
    assert!(commits.iter().filter(|ticket| stage.replies.contains_key(ticket)).count() < 10);
    stage.wait(Duration::from_secs(1));
    let expelled = GroupReply::Each(vec![Err(UnknownMember)]);
    assert!(commits.iter().all(|it| stage.replies.get(it) == Some(&expelled)));
}
