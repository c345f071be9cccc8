//! The two fences of I12: only a peer's latest process is heard, and only from its registered disk.

use std::collections::BTreeSet;

use weir_log::{OwnDisk, Registration};

use super::*;

const ANOTHER_DISK: DiskId = DiskId(77);

impl Subject {
    /// The peers' next message tells of it.
    fn replace_disk_of(&mut self, broker: u16) {
        self.registry.raise(BrokerId(broker), Registration::default().next(ANOTHER_DISK));
    }
}

#[test]
fn a_dead_process_does_not_come_back_by_its_answer_to_an_earlier_process_of_ours() {
    let mut follower = Subject::open(disk(THREE));
    let from_the_dead = |message| Message { sender: BootId(99), ..message };
    follower.receive(1, from_the_dead(follower.message(1, Rpc::Challenge(Challenge(0)))));
    let answer =
        from_the_dead(follower.message(1, Rpc::ChallengeResponse(follower.challenge_for(1))));
    follower.receive(1, Message { receiver: Some(BootId(6)), ..answer });
    follower.receive(1, from_the_dead(follower.message(1, heartbeat(3))));
    assert_eq!(follower.replica.term(), Term(2));
}

#[test]
fn a_voter_is_not_heard_from_a_disk_that_was_replaced() {
    let mut leader = Subject::leader_of(THREE);
    leader.replace_disk_of(1);
    leader.hear(1, acknowledgement(3, 5));
    assert_eq!(leader.commit(), 2);
}

#[test]
fn what_a_disk_acknowledged_stops_counting_when_it_is_replaced() {
    let mut leader = Subject::leader_of(FIVE);
    leader.hear(1, acknowledgement(3, 5));
    leader.replace_disk_of(1);
    leader.hear(2, acknowledgement(3, 5));
    assert_eq!(leader.commit(), 2);
    leader.hear(3, acknowledgement(3, 5));
    assert_eq!(leader.commit(), 5);
}

#[test]
fn the_vote_of_a_disk_stops_counting_when_it_is_replaced() {
    let mut candidate = Subject::open(disk(FIVE));
    candidate.replica.campaign();
    candidate.settle();
    [1, 2].into_iter().for_each(|voter| candidate.is_granted(voter, Campaign::PreVote));
    candidate.is_granted(1, Campaign::Election);
    candidate.replace_disk_of(1);
    candidate.is_granted(2, Campaign::Election);
    assert_eq!((candidate.replica.term(), candidate.replica.leading()), (Term(3), None));
}

#[test]
fn a_rejoin_asks_again_when_it_hears_of_a_replaced_disk() {
    let mut mute = Subject::open(Recovered { standing: Standing::Unproven, ..disk(THREE) });
    let before = mute.nonce_for(2);
    mute.replace_disk_of(1);
    mute.hear(2, heartbeat(2));
    assert_ne!(mute.nonce_for(2), before);
}

#[test]
fn a_disk_that_hears_that_it_was_replaced_knows_that_it_lacks_writes() {
    for standing in [Standing::Current, Standing::Unproven] {
        let mut subject = Subject::open(Recovered { standing, ..disk(THREE) });
        assert!(!subject.replica.take_superseded());
        subject.replace_disk_of(0);
        subject.hear(1, heartbeat(2));
        assert!(subject.replica.is_mute() && subject.replica.take_superseded());
        assert_eq!(subject.replica.remains().standing, Standing::Incomplete);
    }
}

#[test]
fn an_unregistered_disk_may_be_a_learner_but_goes_mute_if_its_broker_is_a_voter() {
    let own_disk = OwnDisk { id: ANOTHER_DISK, since: Registration::default() };
    let is_mute = |voters| Subject::open(Recovered { own_disk, ..disk(voters) }).replica.is_mute();
    assert!(!is_mute(&[1, 2]));
    assert!(is_mute(THREE));
}

#[test]
fn only_a_voter_that_speaks_to_this_process_shows_that_its_disk_was_not_replaced() {
    let alone = Replica::open(config(), Some(disk(&[0])), Moment::START);
    assert!(alone.has_met_a_voter());

    let peers = Subject::open(disk(THREE));
    let mut replica = Replica::open(config(), Some(disk(THREE)), Moment::START);
    let mut has_met_after = |peer, receiver| {
        let message = Message { receiver, ..peers.message(peer, heartbeat(2)) };
        replica.receive(Moment::START, BrokerId(peer), message);
        replica.has_met_a_voter()
    };
    assert!(!has_met_after(1, Some(BootId(6))));
    assert!(!has_met_after(3, Some(peers.boot_id)));
    assert!(has_met_after(1, Some(peers.boot_id)));
}

#[test]
fn a_replica_that_must_catch_up_again_waits_for_a_leaders_word() {
    let mut follower = Subject::open(Recovered { commit: LogIndex(1), ..disk(THREE) });
    assert!(follower.replica.caught_up());
    follower.replica.catch_up_again();
    assert!(!follower.replica.caught_up());
}

/// A peer that shows the same digest is not sent the registry.
#[test]
fn registries_that_differ_in_one_bit_have_different_digests() {
    assert_eq!(crate::random::scramble(0), 0xe220_a839_7b1d_cdaf, "SplitMix64's first number");
    let digest_with = |bit: u32| {
        let mut disk = disk(THREE);
        disk.registry.raise(BrokerId(1), Registration::default().next(DiskId(1 << bit)));
        let mut effects = Vec::new();
        Replica::open(config(), Some(disk), Moment::START).poll(Moment::START, &mut effects);
        effects.into_iter().find_map(|effect| match effect {
            Effect::Send(_, message) => Some(message.credentials.digest),
            _ => None,
        })
    };
    assert_eq!(BTreeSet::from_iter((0..32).map(digest_with)).len(), 32);
}
