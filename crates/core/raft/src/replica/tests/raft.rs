//! Terms, majorities and what must be durable first.

use super::*;
use crate::message::NotAVoter;

fn seeded_at(position: Position) -> Subject {
    Subject::of(Replica::seed(config(), checkpoint(position), Moment::START))
}

/// It has committed its first entry, and applied it.
fn settled_leader_of(voters: &[u16]) -> Subject {
    let mut leader = Subject::leader_of(voters);
    voters[1..].iter().for_each(|&voter| drop(leader.hear(voter, acknowledgement(3, 5))));
    leader.replica.truncate(at(3, 5), Bytes::new());
    leader.settle();
    assert_eq!(leader.replica.applied(), LogIndex(5));
    leader
}

#[test]
fn a_heartbeat_of_a_term_that_is_over_confirms_nobody() {
    let mut follower = Subject::open(disk(THREE));
    let confirms = |said: Vec<Rpc>| said.iter().any(|it| matches!(it, Rpc::HeartbeatResponse(_)));
    assert!(confirms(follower.hear(1, heartbeat(4))));
    assert!(!confirms(follower.hear(2, heartbeat(3))));
    assert!(!confirms(follower.hear(1, heartbeat(2))));
}

#[test]
fn an_acknowledgement_of_an_earlier_term_commits_nothing() {
    let mut leader = Subject::leader_of(THREE);
    leader.hear(1, acknowledgement(2, 5));
    assert_eq!(leader.commit(), 2);
    leader.hear(1, acknowledgement(3, 5));
    assert_eq!(leader.commit(), 5);
}

#[test]
fn a_read_waits_for_a_majority_of_five_to_answer_in_this_term() {
    let mut leader = settled_leader_of(FIVE);
    let round = leader.replica.request_read_index();
    leader.settle();
    leader.hear(1, heartbeat_response(3, round));
    leader.hear(2, heartbeat_response(2, round));
    assert!(leader.replica.confirmed() < round);
    leader.hear(2, heartbeat_response(3, round));
    assert_eq!(leader.replica.confirmed(), round);
}

#[test]
fn a_replica_does_not_campaign_before_its_entries_and_its_term_are_durable() {
    for (term, unwritten) in [(2, append(2, at(2, 4), vec![entry(2, 5)])), (3, heartbeat(3))] {
        for is_disk_stalled in [false, true] {
            let mut follower = Subject { is_disk_stalled, ..Subject::open(disk(THREE)) };
            follower.hear(1, unwritten.clone());
            follower.hear(1, Rpc::TimeoutNow { term: Term(term) });
            assert_eq!(follower.replica.term() == Term(term), is_disk_stalled);
        }
    }
}

#[test]
fn a_candidate_does_not_win_with_the_vote_of_a_peer_that_has_restarted() {
    for (restarted, leading) in [(1, None), (3, Some(Term(3)))] {
        let mut candidate = Subject::open(disk(&[0, 1, 2, 3]));
        candidate.replica.campaign();
        candidate.settle();
        [1, 2].into_iter().for_each(|voter| candidate.is_granted(voter, Campaign::PreVote));
        candidate.is_granted(1, Campaign::Election);
        candidate.boot(restarted);
        candidate.is_granted(2, Campaign::Election);
        assert_eq!(candidate.replica.leading(), leading);
    }
}

#[test]
fn an_append_that_no_leader_could_have_sent_is_ignored() {
    let denies_a_commit = (Subject::open(disk(THREE)), at(1, 3));
    let follows_no_term = (seeded_at(at(0, 0)), at(0, 9));
    for (mut follower, after) in [denies_a_commit, follows_no_term] {
        assert!(follower.hear(1, append(3, after, Vec::new())).is_empty());
        assert_eq!(follower.replica.leader(), None);
    }
}

#[test]
fn a_frame_with_falling_terms_or_an_absurd_position_does_not_decode() {
    let subject = Subject::open(disk(THREE));
    let decodes = |after, entries| {
        let mut parts = Vec::new();
        subject.message(1, append(3, after, entries)).encode(&mut parts);
        Message::decode(parts.concat().into()).is_ok()
    };
    assert!(decodes(at(2, 4), vec![entry(3, 5)]));
    assert!(!decodes(at(2, 4), vec![entry(1, 5)]));
    assert!(!decodes(at(2, u64::MAX), Vec::new()));
    assert!(!decodes(at(u64::MAX, 4), Vec::new()));
}

#[test]
fn the_state_machine_starts_from_the_first_checkpoint_and_goes_on_through_a_truncation() {
    let mut follower = seeded_at(at(0, 0));
    assert_eq!(follower.restored.len(), 1);
    let Rpc::AppendRequest(sent) = append(1, at(0, 0), vec![entry(1, 1)]) else { unreachable!() };
    follower.hear(1, Rpc::AppendRequest(AppendRequest { commit: LogIndex(1), ..sent }));
    follower.replica.truncate(at(1, 1), Bytes::new());
    follower.settle();
    assert_eq!((follower.base(), follower.restored.len()), (at(1, 1), 1));
}

#[test]
fn a_leader_that_has_not_been_told_who_is_wanted_removes_nobody() {
    let mut leader = settled_leader_of(THREE);
    leader.wait(100);
    assert_eq!(leader.last(), at(3, 5));
}

/// Broker 3 asks the leader of three whether it is a member.
#[test]
fn only_a_leader_that_was_confirmed_after_the_question_says_that_a_broker_is_no_voter() {
    for asker_restarts in [false, true] {
        let mut leader = settled_leader_of(THREE);
        let has_answered = |it: &Subject| it.said_to(3).any(|it| matches!(it, Rpc::NotAVoter(_)));
        leader.hear(3, Rpc::RecoveryRequest(Nonce::default()));
        assert!(!has_answered(&leader));
        if asker_restarts {
            leader.boot(3);
        }
        leader.hear(1, heartbeat_response(3, ReadRound(leader.replica.confirmed().0 + 1)));
        assert_eq!(has_answered(&leader), !asker_restarts);
    }
}

#[test]
fn a_replica_goes_by_the_latest_leaders_word_on_whether_it_is_dismissed() {
    let mut subject = Subject::open(disk(THREE));
    let mut is_dismissed_after = |term, is_learner| {
        let (term, checkpoint, commit) = (Term(term), at(1, 0), LogIndex(9));
        subject.hear(1, heartbeat_response(4, ReadRound(0)));
        subject.hear(1, Rpc::NotAVoter(NotAVoter { term, checkpoint, commit, is_learner }));
        subject.replica.is_dismissed()
    };
    assert!(is_dismissed_after(4, false));
    assert!(is_dismissed_after(3, true));
    assert!(!is_dismissed_after(4, true));
}

#[test]
fn a_request_for_a_read_index_confirms_only_the_leader_of_its_own_term() {
    let answers =
        |said: Vec<Rpc>| said.iter().any(|it| matches!(it, Rpc::ReadIndexResponse { .. }));
    let request = |term| Rpc::ReadIndexRequest { term: Term(term), round: ReadRound(1) };
    for (term, is_answered) in [(2, false), (3, true), (4, false)] {
        assert_eq!(answers(settled_leader_of(THREE).hear(1, request(term))), is_answered);
    }
    assert!(!answers(settled_leader_of(FIVE).hear(1, request(3))), "two of five are no quorum");
    assert!(!answers(Subject::leader_of(THREE).hear(1, request(3))), "it may not know all commits");
}

#[test]
fn a_follower_asks_again_without_waiting_for_its_last_answer() {
    let mut follower = Subject::open(disk(THREE));
    follower.hear(1, heartbeat(2));
    let rounds = [(); 2].map(|()| {
        let round = follower.replica.ask_leader_for_read_index();
        follower.settle();
        follower.wait(1);
        round
    });
    follower.hear(1, Rpc::ReadIndexResponse { round: rounds[1], commit: LogIndex(0) });
    assert_eq!(follower.replica.confirmed_by_leader(), rounds[1]);
}

#[test]
fn a_read_index_commits_only_an_entry_of_the_leaders_own_term() {
    for (leaders_term, commit) in [(2, 4), (3, 2)] {
        let mut follower = Subject::open(disk(THREE));
        follower.hear(1, heartbeat(leaders_term));
        follower.hear(1, Rpc::ReadIndexResponse { round: ReadRound(1), commit: LogIndex(4) });
        assert_eq!(follower.commit(), commit);
    }
}
