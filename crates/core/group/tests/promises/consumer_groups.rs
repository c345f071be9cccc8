//! Groups of KIP-848's protocol.

use std::time::Duration;

use weir_group::GroupRefusal::*;
use weir_group::*;
use weir_types::Transactor;

use crate::consumer::{SESSION, *};
use crate::stage::*;

/// Two members that share four partitions.
fn a_pair() -> (Stage, Client, Client) {
    let mut stage = with_scans(4);
    let [mut ann, mut bob] = ["ann", "bob"].map(|id| Client::new(id, &["scans"]));
    converge(&mut stage, [&mut ann]);
    converge(&mut stage, [&mut ann, &mut bob]);
    (stage, ann, bob)
}

fn depot(id: &str) -> Client {
    Client::new(id, &["scans"]).with(|it| it.instance = Some("depot".into()))
}

#[test]
fn a_partition_moves_only_once_the_log_says_that_its_owner_gave_it_up() {
    let mut stage = with_scans(4);
    let [mut ann, mut bob] = ["ann", "bob"].map(|id| Client::new(id, &["scans"]));
    converge(&mut stage, [&mut ann]);
    bob.ask(&mut stage).unwrap();
    stage.wait(LULL);
    for _ in 0..2 {
        ann.ask(&mut stage).unwrap();
        bob.ask(&mut stage).unwrap();
    }
    assert_eq!((ann.told.count(), bob.told.count()), (2, 0));
    assert_eq!(described(&mut stage).state, GroupState::Reconciling);

    ann.obey();
    stage.is_slow = true;
    let given_up = stage.send(ann.request(&stage));
    bob.ask(&mut stage).unwrap();
    stage.decide(false);
    assert_eq!(stage.replies[&given_up], refused(Unavailable));
    bob.ask(&mut stage).unwrap();
    assert!(bob.told.is_empty());

    stage.is_slow = false;
    converge(&mut stage, [&mut ann, &mut bob]);
    assert_eq!((ann.indexes(), bob.indexes()), (vec![0, 1], vec![2, 3]));
}

#[test]
fn a_late_copy_of_a_join_does_not_fence_its_member() {
    let mut stage = with_scans(4);
    let mut ann = Client::new("ann", &["scans"]);
    converge(&mut stage, [&mut ann]);
    Client::new("ann", &["scans"]).ask(&mut stage).unwrap();
    for _ in 0..2 {
        ann.ask(&mut stage).unwrap();
        assert_eq!(ann.told.count(), 4);
    }
}

#[test]
fn a_late_copy_of_a_join_frees_nothing_that_its_member_still_reads() {
    // The copy may also be from before the member changed its subscription.
    for topic in ["scans", "vans"] {
        let mut stage = with_scans(4);
        let [mut ann, mut bob] = ["ann", "bob"].map(|id| Client::new(id, &["scans"]));
        converge(&mut stage, [&mut ann]);
        bob.ask(&mut stage).unwrap();
        stage.wait(LULL);
        ann.ask(&mut stage).unwrap();
        assert_eq!((ann.told.count(), ann.owned.count()), (2, 4));

        Client::new("ann", &[topic]).ask(&mut stage).unwrap();
        for _ in 0..3 {
            stage.wait(LULL);
            bob.ask(&mut stage).unwrap();
            bob.obey();
            check_one_owner([&ann, &bob].into_iter());
        }

        // It drops everything and joins again. A client says what it owns only when that changes.
        assert_eq!(ann.ask(&mut stage), Err(FencedEpoch));
        ann = Client::new("ann", &["scans"]);
        ann.ask(&mut stage).unwrap();
        let quiet = ConsumerHeartbeat { owned: None, ..ann.heartbeat.clone() };
        let reply = stage.ask_in_turn(GroupRequest::ConsumerHeartbeat(quiet.into()));
        ann.hear(&reply).unwrap();
        assert!(described(&mut stage).members.iter().all(|it| it.consumer.revoking.is_empty()));
        converge(&mut stage, [&mut ann, &mut bob]);
        assert_eq!((ann.owned.count(), bob.owned.count()), (2, 2));
    }
}

#[test]
fn a_new_coordinator_changes_nothing_even_if_its_catalog_lags() {
    let (mut stage, mut ann, mut bob) = a_pair();
    let old_topics = stage.topics.clone();
    stage.topics.resize(SCANS.topic, 7);
    converge(&mut stage, [&mut ann, &mut bob]);
    let before = described(&mut stage);
    assert_eq!(ann.owned.count() + bob.owned.count(), 7);

    stage.fail_over();
    stage.is_slow = true;
    for topics in [old_topics, stage.topics.clone()] {
        stage.topics = topics;
        for _ in 0..3 {
            ann.ask(&mut stage).unwrap();
            bob.ask(&mut stage).unwrap();
            stage.wait(LULL);
            stage.finish_the_job();
        }
    }
    assert_eq!((described(&mut stage), stage.log.len()), (before, 0));
}

#[test]
fn a_member_whose_answer_was_lost_is_told_again_and_one_further_behind_is_fenced() {
    let (mut stage, mut ann, mut bob) = a_pair();
    let mut long_ago = ann.clone();
    bob.stop(&mut stage, MemberEpoch::LEAVE);
    stage.wait(LULL);
    ann.clone().ask(&mut stage).unwrap();
    stage.fail_over();
    ann.heartbeat.rebalance_timeout = None;
    ann.ask(&mut stage).unwrap();
    assert_eq!(ann.told.count(), 4);

    stage.topics.resize(SCANS.topic, 5);
    converge(&mut stage, [&mut ann]);
    assert_eq!(long_ago.ask(&mut stage), Err(FencedEpoch));
    assert_eq!(
        Client { heartbeat: ConsumerHeartbeat { epoch: MemberEpoch(1), ..bob.heartbeat }, ..bob }
            .ask(&mut stage),
        Err(UnknownMember)
    );
}

#[test]
fn a_member_that_is_silent_or_does_not_give_up_its_partitions_is_put_out() {
    let (mut stage, mut ann, mut bob) = a_pair();
    stage.fail_over();
    stage.wait(SESSION - Duration::from_secs(1));
    ann.ask(&mut stage).unwrap();
    assert_eq!(described(&mut stage).members.len(), 2);
    stage.wait(Duration::from_secs(2));
    converge(&mut stage, [&mut ann]);
    assert_eq!((ann.owned.count(), bob.ask(&mut stage)), (4, Err(UnknownMember)));

    let mut cat = Client::new("cat", &["scans"]);
    cat.ask(&mut stage).unwrap();
    for _ in 0..REBALANCE.as_secs() {
        stage.wait(Duration::from_secs(1));
        ann.ask(&mut stage).unwrap();
    }
    stage.wait(Duration::from_secs(2));
    converge(&mut stage, [&mut cat]);
    assert_eq!((cat.owned.count(), ann.ask(&mut stage)), (4, Err(UnknownMember)));
}

#[test]
fn a_static_member_passes_its_partitions_to_its_successor_and_the_others_notice_nothing() {
    for assignor in Assignor::ALL {
        let mut stage = with_scans(4);
        let [mut ann, mut first, mut second] =
            [Client::new("m", &["scans"]), depot("a"), depot("z")]
                .map(|client| client.with(|it| it.assignor = Some(assignor)));
        converge(&mut stage, [&mut ann, &mut first]);
        let (anns_epoch, firsts) = (ann.heartbeat.epoch, first.clone());
        assert_eq!(second.ask(&mut stage), Err(UnreleasedInstance));

        first.stop(&mut stage, MemberEpoch::STEP_AWAY);
        stage.fail_over();
        ann.ask(&mut stage).unwrap();
        second.ask(&mut stage).unwrap();
        assert_eq!(second.told, firsts.owned);
        converge(&mut stage, [&mut ann, &mut second]);
        assert_eq!((ann.heartbeat.epoch, &second.owned), (anns_epoch, &firsts.owned));
        assert_eq!(firsts.clone().ask(&mut stage), Err(FencedInstance));
    }
}

#[test]
fn an_operator_removes_a_static_member_by_its_instance_id() {
    let (mut stage, mut ann, mut fixed) =
        (with_scans(4), Client::new("ann", &["scans"]), depot("a"));
    converge(&mut stage, [&mut ann, &mut fixed]);
    let members = ["depot", "none"].map(|it| Leaver { member: None, instance: Some(it.into()) });
    let removal = GroupRequest::Leave(Leave { group: GROUP.into(), members: members.into() });
    assert_eq!(stage.ask(removal), GroupReply::Each(vec![Ok(()), Err(UnknownMember)]));
    converge(&mut stage, [&mut ann]);
    assert_eq!(ann.owned.count(), 4);
}

#[test]
fn a_commit_counts_by_the_members_epoch_and_never_moves_an_offset_backward() {
    let mut stage = with_scans(4);
    let [mut ann, mut bob] = ["ann", "bob"].map(|id| Client::new(id, &["scans"]));
    converge(&mut stage, [&mut ann]);
    let earlier = ann.caller();
    converge(&mut stage, [&mut ann, &mut bob]);
    let (now, later) = (ann.caller(), Caller { generation: GroupGeneration(99), ..ann.caller() });

    assert_eq!(stage.ask(commit(Some(&now), &[(scans(0), 70)])), accepted());
    assert_eq!(stage.ask(commit(Some(&earlier), &[(scans(1), 70)])), accepted());
    assert_eq!(stage.ask(commit(Some(&earlier), &[(scans(3), 70)])), refused(StaleEpoch));
    assert_eq!(stage.ask(commit(Some(&later), &[(scans(0), 80)])), refused(StaleEpoch));
    assert_eq!(stage.ask(commit(None, &[(scans(0), 80)])), refused(UnknownMember));
    stage.ask(commit(Some(&now), &[(scans(0), 40)]));
    assert_eq!((stage.committed(scans(0)), stage.committed(scans(3))), (Some(70), None));

    let fetch =
        |caller| GroupRequest::FetchOffsets { group: GROUP.into(), partitions: None, caller };
    assert_eq!(stage.ask(fetch(Some(now.clone()))), stage.ask(fetch(None)));
    assert_eq!(stage.ask(fetch(Some(later))), refused(StaleEpoch));
    ann.stop(&mut stage, MemberEpoch::LEAVE);
    assert_eq!(stage.ask(fetch(Some(now.clone()))), refused(UnknownMember));
    assert_eq!(stage.ask(commit(Some(&now), &[(scans(0), 90)])), refused(UnknownMember));
}

#[test]
fn a_transactions_offsets_from_before_its_member_lost_a_partition_are_refused() {
    for fails_over in [false, true] {
        let mut stage = with_scans(4);
        let [mut ann, mut bob] = ["ann", "bob"].map(|id| Client::new(id, &["scans"]));
        converge(&mut stage, [&mut ann]);
        let GroupRequest::Commit(late) = commit(Some(&ann.caller()), &[(scans(3), 70)]) else {
            unreachable!()
        };
        converge(&mut stage, [&mut ann, &mut bob]);
        assert!(bob.owned.contains(scans(3)));
        bob.stop(&mut stage, MemberEpoch::LEAVE);
        converge(&mut stage, [&mut ann]);
        if fails_over {
            stage.fail_over();
        }
        let (instance, protocol) = Default::default();
        let transactor = Some(Transactor { id: "copier".into(), instance, protocol });
        assert_eq!(
            stage.ask(GroupRequest::Commit(Commit { transactor, ..late })),
            refused(StaleEpoch)
        );
    }
}

#[test]
fn a_position_in_a_deleted_topic_is_never_stored_for_the_next_of_its_name() {
    let (mut stage, mut ann) = (with_scans(1), Client::new("ann", &["scans"]));
    converge(&mut stage, [&mut ann]);
    let new = stage.topics.create("scans");
    let mut callers = Vec::new();
    while !ann.owned.contains(new) {
        callers.push(ann.caller());
        for caller in &callers {
            assert_ne!(stage.ask(commit(Some(caller), &[(new, 100)])), accepted());
        }
        ann.ask(&mut stage).unwrap();
        assert!(
            !(ann.told.contains(new) && ann.owned.contains(SCANS)),
            "it would keep its position"
        );
        ann.obey();
        stage.wait(LULL);
    }
    stage.fail_over();
    for caller in &callers {
        assert_eq!(stage.ask(commit(Some(caller), &[(new, 100)])), refused(StaleEpoch));
    }
    assert_eq!(stage.committed(new), Some(0));
    assert_eq!(stage.ask(commit(Some(&ann.caller()), &[(new, 5)])), accepted());
}

#[test]
fn a_pattern_is_matched_again_whenever_topics_change() {
    let mut stage = with_scans(1);
    let mut ann = Client::new("ann", &[]).with(|it| it.pattern = pattern(&[SCANS.topic]));
    converge(&mut stage, [&mut ann]);
    ann.heartbeat.pattern = None;
    converge(&mut stage, [&mut ann]);

    let sorted = stage.topics.create("sorted");
    assert_eq!(ann.ask(&mut stage), Err(MatchAgain("s.*".into())));
    ann.heartbeat.pattern = pattern(&[SCANS.topic, sorted.topic]);
    converge(&mut stage, [&mut ann]);
    assert!(ann.owned.iter().eq([SCANS, sorted]));

    let partitions = vec![("sorted".into(), sorted), ("routes".into(), ROUTES)];
    let deletion =
        stage.ask(GroupRequest::DeleteOffsets { group: GROUP.into(), partitions, once: None });
    assert_eq!(deletion, GroupReply::Each(vec![Err(Subscribed), Ok(())]));
}

#[test]
fn only_an_empty_group_changes_protocol_and_it_keeps_its_offsets() {
    let (mut stage, mut ann) = (with_scans(1), Client::new("ann", &["scans"]));
    let kind = |stage: &mut Stage| match stage.ask_in_turn(GroupRequest::List { after: None }) {
        GroupReply::Listed(listed) => (listed[0].group_type, listed[0].state),
        other => panic!("{other:?}"),
    };
    let [classic] = stage.settle([newcomer()]);
    stage.ask(commit(Some(&classic), &[(SCANS, 70)]));
    stage.fail_over();
    assert_eq!(ann.ask(&mut stage), Err(HasClassicMembers));
    stage.ask(leave(&classic));

    converge(&mut stage, [&mut ann]);
    stage.fail_over();
    assert_eq!(kind(&mut stage), (GroupType::Consumer, GroupState::Stable));
    assert_eq!(stage.ask(GroupRequest::Join(newcomer())), refused(InconsistentProtocol));
    assert_eq!(
        stage.ask(GroupRequest::Delete { group: GROUP.into(), once: None }),
        refused(NotEmpty)
    );
    ann.stop(&mut stage, MemberEpoch::LEAVE);
    assert_eq!(kind(&mut stage), (GroupType::Consumer, GroupState::Empty));

    stage.settle([newcomer()]);
    stage.fail_over();
    assert_eq!(kind(&mut stage), (GroupType::Classic, GroupState::Stable));
    assert_eq!(stage.committed(SCANS), Some(70));
}

#[test]
fn a_group_that_turns_newcomers_away_still_gives_its_members_their_partitions() {
    let mut stage = with_scans(1000);
    let mut members = Vec::new();
    // Ever smaller ones, until not even the smallest fits.
    for names in [1000, 100, 10, 1] {
        let mut topics = Vec::from_iter((1..names).map(|it| format!("absent-{it}")));
        topics.push("scans".into());
        let topics = Vec::from_iter(topics.iter().map(String::as_str));
        loop {
            let mut client = Client::new(&members.len().to_string(), &topics);
            match client.ask(&mut stage) {
                Ok(_) => members.push(client),
                Err(refusal) => break assert_eq!(refusal, Full),
            }
        }
    }
    converge(&mut stage, &mut members);
}

#[test]
fn members_take_room_and_give_it_back() {
    let mut stage = with_scans(1);
    stage.coordinator.set_quota(24 * (64 << 10));
    let mut clients = Vec::from_iter((0..1000).map(|it| Client::new(&it.to_string(), &["scans"])));
    let admitted = clients.iter_mut().position(|it| it.ask(&mut stage) == Err(Full)).unwrap();
    assert!((100..200).contains(&admitted), "{admitted} members");
    stage.wait(SESSION * 2);
    assert_eq!((stage.groups.weight(), stage.groups.count()), (0, 0));
}

#[test]
fn small_heartbeats_cannot_put_a_large_subscription_in_the_log_at_will() {
    let mut stage = with_scans(1);
    let topics = Some((0..10_000).map(|it| format!("{it:0200}")).collect());
    let mut hog = Client::new("hog", &[]).with(|it| it.topics = topics);
    converge(&mut stage, [&mut hog]);
    hog.heartbeat.topics = None;
    let saved = (0..100).filter(|number| {
        stage.wait(Duration::from_millis(10));
        hog.heartbeat.rack = Some(number.to_string());
        hog.ask(&mut stage).is_ok()
    });
    assert!((1..=4).contains(&saved.count()));
}

#[test]
fn each_revocation_has_a_whole_rebalance_timeout() {
    let mut stage = with_scans(6);
    let [mut ann, mut bob, mut cat] = ["ann", "bob", "cat"].map(|id| Client::new(id, &["scans"]));
    converge(&mut stage, [&mut ann]);
    bob.ask(&mut stage).unwrap();
    stage.wait(LULL);
    ann.ask(&mut stage).unwrap();
    cat.ask(&mut stage).unwrap();
    // The answer to its giving up the first three tells it to give up another.
    for left in [3, 2] {
        assert_eq!(ann.told.count(), left);
        stage.wait(REBALANCE * 2 / 3);
        ann.obey();
        assert_eq!(ann.ask(&mut stage), Ok(()));
    }
}

#[test]
fn a_change_of_subscription_does_not_put_off_a_revocation() {
    let (mut stage, mut ann) = (with_scans(2), Client::new("ann", &["scans"]));
    converge(&mut stage, [&mut ann]);
    Client::new("bob", &["scans"]).ask(&mut stage).unwrap();
    let is_put_out = (0..2 * REBALANCE.as_secs()).any(|second| {
        stage.wait(Duration::from_secs(1));
        if second > 0 {
            ann.heartbeat.topics = Some([second.to_string(), "scans".into()].into());
        }
        ann.ask(&mut stage) == Err(UnknownMember)
    });
    assert!(is_put_out);
}

#[test]
fn a_member_need_not_say_again_that_it_lacks_a_topic_which_was_deleted_as_it_restarted() {
    let named =
        |id| Client::new(id, &["routes", "scans"]).with(|it| it.instance = Some("van".into()));
    let (mut stage, mut ann, mut bob) = (with_scans(1), named("ann"), named("bob"));
    converge(&mut stage, [&mut ann]);
    ann.stop(&mut stage, MemberEpoch::STEP_AWAY);
    stage.topics.resize(ROUTES.topic, 0);
    bob.ask(&mut stage).unwrap();
    stage.wait(LULL);
    bob.owned = [SCANS].into_iter().collect();
    bob.ask(&mut stage).unwrap();
    stage.topics.resize(SCANS.topic, 2);
    for _ in 0..4 {
        let brief = GroupRequest::ConsumerHeartbeat(Box::new(bob.heartbeat.clone()));
        bob.hear(&stage.ask_in_turn(brief)).unwrap();
        stage.wait(LULL);
    }
    assert!(bob.told.contains(scans(1)));
}

#[test]
fn a_new_topic_fails_no_commit_in_a_partition_that_the_member_keeps() {
    let (mut stage, mut ann) = (with_scans(1), Client::new("ann", &["depots", "scans", "vans"]));
    converge(&mut stage, [&mut ann]);
    let mut kept = SCANS;
    for name in ["depots", "vans"] {
        let (earlier, new) = (ann.caller(), stage.topics.create(name));
        converge(&mut stage, [&mut ann]);
        assert_eq!(stage.ask(commit(Some(&earlier), &[(kept, 7)])), accepted());
        assert_eq!(stage.ask(commit(Some(&earlier), &[(new, 7)])), refused(StaleEpoch));
        kept = new;
    }
}

#[test]
fn a_new_topic_fails_no_commit_that_also_crosses_a_change_of_coordinator() {
    let (mut stage, mut ann) = (with_scans(1), Client::new("ann", &["depots", "scans"]));
    stage.coordinator.set_version(weir_types::ClusterVersion::SIXTH);
    converge(&mut stage, [&mut ann]);
    let earlier = ann.caller();
    stage.topics.create("depots");
    converge(&mut stage, [&mut ann]);
    stage.fail_over();
    assert_eq!(stage.ask(commit(Some(&earlier), &[(SCANS, 7)])), accepted(), "its commit fails");
}

#[test]
fn static_members_that_were_stopped_start_with_the_other_protocol() {
    let mut stage = with_scans(2);
    stage.settle([instance("ann"), instance("bob")]);
    let mut clients = ["ann", "bob"]
        .map(|id| Client::new(id, &["scans"]).with(|it| it.instance = Some(id.into())));
    clients.iter_mut().for_each(|it| assert_eq!(it.ask(&mut stage), Err(Busy)));
    converge(&mut stage, &mut clients);

    clients.iter_mut().for_each(|it| it.stop(&mut stage, MemberEpoch::STEP_AWAY));
    for id in ["ann", "bob"] {
        assert_eq!(stage.ask_in_turn(GroupRequest::Join(instance(id))), refused(Busy));
    }
    stage.settle([instance("ann"), instance("bob")]);
}

#[test]
fn an_epoch_in_which_a_member_still_had_a_partition_commits_nothing_there_once_it_has_moved() {
    for fails_over in [false, true] {
        let mut stage = with_scans(4);
        let [mut ann, mut bob] = ["ann", "bob"].map(|id| Client::new(id, &["scans"]));
        converge(&mut stage, [&mut ann]);
        bob.ask(&mut stage).unwrap();
        stage.wait(LULL);
        ann.ask(&mut stage).unwrap();
        assert_eq!((ann.told.count(), ann.owned.count()), (2, 4));
        let revoking = ann.caller();
        assert_eq!(stage.ask(commit(Some(&revoking), &[(scans(3), 60)])), accepted());
        converge(&mut stage, [&mut ann, &mut bob]);
        if fails_over {
            stage.fail_over();
        }
        let GroupRequest::Commit(late) = commit(Some(&revoking), &[(scans(3), 70)]) else {
            unreachable!()
        };
        let (instance, protocol) = Default::default();
        let transactor = Some(Transactor { id: "copier".into(), instance, protocol });
        let late = GroupRequest::Commit(Commit { transactor, ..late });
        assert_eq!(stage.ask(late), refused(StaleEpoch));
        assert_eq!(stage.ask(commit(Some(&revoking), &[(scans(0), 70)])), accepted());
    }
}

#[test]
fn a_position_in_a_short_lived_namesake_is_never_stored_for_the_topic_that_is_back() {
    let (mut stage, mut ann) = (with_scans(1), Client::new("ann", &["scans"]));
    converge(&mut stage, [&mut ann]);
    stage.topics.create("scans");
    stage.topics.undelete(SCANS.topic);
    assert_ne!(stage.ask(commit(Some(&ann.caller()), &[(SCANS, 100)])), accepted());
    ann.ask(&mut stage).unwrap();
    assert!(ann.told.is_empty(), "it would keep its position");
    converge(&mut stage, [&mut ann]);
    assert_eq!((ann.indexes(), stage.committed(SCANS)), (vec![0], Some(0)));
}

#[test]
fn a_partition_that_is_revoked_for_its_topics_deletion_has_an_offset_when_that_is_back() {
    let (mut stage, mut ann) = (with_scans(3), Client::new("ann", &["scans"]));
    converge(&mut stage, [&mut ann]);
    stage.ask(commit(Some(&ann.caller()), &[(scans(0), 70)]));
    stage.groups.set_topics_aside(|it| it == SCANS.topic);
    stage.topics.resize(SCANS.topic, 0);
    (stage.topics.kept, stage.topics.start.0) = (Some(SCANS.topic), 10);
    converge(&mut stage, [&mut ann]);
    assert!(ann.owned.is_empty());

    stage.topics.undelete(SCANS.topic);
    stage.topics.resize(SCANS.topic, 3);
    stage.groups.undelete_topic(SCANS.topic);
    stage.fail_over();
    converge(&mut stage, [&mut ann]);
    assert_eq!([0, 1, 2].map(|it| stage.committed(scans(it))), [70, 10, 10].map(Some));
}

#[test]
fn a_partition_that_is_revoked_once_its_topic_is_back_has_an_offset_too() {
    let (mut stage, mut ann) = (with_scans(1), Client::new("ann", &["scans"]));
    converge(&mut stage, [&mut ann]);
    stage.topics.undelete(SCANS.topic);
    stage.topics.start.0 = 10;
    converge(&mut stage, [&mut ann]);
    assert_eq!((ann.indexes(), stage.committed(SCANS)), (vec![0], Some(10)));
}

#[test]
fn the_place_that_is_kept_in_a_deleted_topic_follows_its_log_start() {
    let (mut stage, mut ann) = (with_scans(1), Client::new("ann", &["scans"]));
    stage.coordinator.set_version(weir_types::ClusterVersion::SIXTH);
    converge(&mut stage, [&mut ann]);
    stage.topics.resize(SCANS.topic, 0);
    stage.topics.kept = Some(SCANS.topic);
    converge(&mut stage, [&mut ann]);
    assert_eq!(stage.groups.position(GROUP, SCANS), Some(&Committed::log_start()));
}

#[test]
fn a_member_commits_in_a_deleted_topic_until_it_has_given_that_up() {
    let (mut stage, mut ann) = (with_scans(1), Client::new("ann", &["scans"]));
    converge(&mut stage, [&mut ann]);
    stage.topics.resize(SCANS.topic, 0);
    stage.topics.kept = Some(SCANS.topic);
    assert_eq!(stage.ask(commit(Some(&ann.caller()), &[(SCANS, 70)])), accepted());
    assert_eq!(stage.committed(SCANS), None, "it is set aside");
    converge(&mut stage, [&mut ann]);
    assert_eq!(
        stage.ask(commit(Some(&ann.caller()), &[(SCANS, 80), (ROUTES, 5)])),
        GroupReply::Each(vec![Err(UnknownMember), Ok(())])
    );
    assert_eq!(stage.groups.position(GROUP, SCANS), Some(&at(70)));
}

#[test]
fn a_member_whose_group_has_no_room_for_its_place_reads_an_undeleted_topic_from_the_start() {
    let (mut stage, mut ann) = (with_scans(1), Client::new("ann", &["routes", "scans"]));
    stage.coordinator.set_version(weir_types::ClusterVersion::SIXTH);
    converge(&mut stage, [&mut ann]);
    stage.coordinator.set_quota(0);
    stage.topics.resize(SCANS.topic, 0);
    stage.topics.kept = Some(SCANS.topic);
    converge(&mut stage, [&mut ann]);
    assert_eq!(stage.groups.position(GROUP, SCANS), None);

    stage.fail_over();
    stage.coordinator.set_version(weir_types::ClusterVersion::SIXTH);
    stage.topics.undelete(SCANS.topic);
    converge(&mut stage, [&mut ann]);
    let (partitions, caller) = (Some(vec![SCANS, ROUTES]), Some(ann.caller()));
    assert_eq!(
        stage.ask_in_turn(GroupRequest::FetchOffsets { group: GROUP.into(), partitions, caller }),
        GroupReply::Offsets(vec![(SCANS, Some(Committed::log_start())), (ROUTES, None)])
    );
}

#[test]
fn the_start_that_is_stored_for_a_recreated_topic_follows_its_log_start() {
    let (mut stage, mut ann) = (with_scans(1), Client::new("ann", &["scans"]));
    converge(&mut stage, [&mut ann]);
    let new = stage.topics.create("scans");
    stage.ask(commit(Some(&ann.caller()), &[(new, 100)]));
    assert_eq!(stage.groups.position(GROUP, new), Some(&Committed::log_start()));
}
