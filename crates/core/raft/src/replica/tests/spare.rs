//! The follower that a busy leader's majority does not need.

use super::*;
use crate::TransferReason;

/// Both followers hold entry 5.
fn busy_leader() -> Subject {
    let mut leader = Subject::leader_of(THREE);
    for peer in [1, 2] {
        leader.hear(peer, heartbeat_response(3, ReadRound(0)));
        leader.hear(peer, acknowledgement(3, 5));
    }
    leader
}

impl Subject {
    fn propose_one_of_many(&mut self) {
        self.replica.expect_more_entries(true);
        self.replica.propose("data".into()).unwrap();
        self.settle();
    }

    /// The last entry that each follower has been sent.
    fn sent(&self) -> [u64; 2] {
        let last = |rpc: &Rpc| match rpc {
            Rpc::AppendRequest(it) if !it.is_late => Some(it.piece.last().index.0),
            _ => None,
        };
        [1, 2].map(|peer| self.said_to(peer).filter_map(last).max().unwrap())
    }
}

#[test]
fn a_spare_follower_gets_ten_entries_in_each_append_and_stays_in_sync() {
    let mut leader = busy_leader();
    for index in 6..2006 {
        leader.propose_one_of_many();
        assert_eq!(leader.sent(), [index, index - (index - 6) % 10 - 1]);
        leader.hear(1, acknowledgement(3, index));
        assert_eq!(leader.commit(), index);
        leader.wait(1);
        leader.hear(2, acknowledgement(3, leader.sent()[1]));
    }
    assert_eq!(leader.replica.in_sync(leader.now).len(), 3);
}

#[test]
fn a_late_commit_gives_the_spare_follower_every_entry_at_once_for_a_while() {
    for is_own_disk_at_fault in [false, true] {
        let mut leader = busy_leader();
        leader.is_disk_stalled = is_own_disk_at_fault;
        leader.propose_one_of_many();
        if is_own_disk_at_fault {
            leader.hear(1, acknowledgement(3, 6));
        }
        assert_eq!((leader.sent(), leader.commit()), ([6, 5], 5));
        leader.wait(1);
        assert_eq!(leader.sent(), [6, 6]);
        leader.hear(2, acknowledgement(3, 6));
        leader.propose_one_of_many();
        assert_eq!((leader.sent(), leader.commit()), ([7, 7], 6));
    }
}

#[test]
fn the_slower_follower_becomes_the_spare() {
    let mut leader = busy_leader();
    for index in 6..200 {
        leader.propose_one_of_many();
        leader.hear(2, acknowledgement(3, leader.sent()[1]));
        let first_has = leader.sent()[0];
        leader.wait(2);
        leader.hear(1, acknowledgement(3, first_has));
        assert_eq!(leader.commit(), index);
    }
    leader.propose_one_of_many();
    assert!(matches!(leader.sent(), [..200, 200]), "{:?}", leader.sent());
}

#[test]
fn no_entry_is_held_back_from_a_transferee_or_a_follower_with_readers() {
    let mut leader = busy_leader();
    leader.propose_one_of_many();
    leader.replica.transfer_leadership(Some(BrokerId(2)), TransferReason::Stopping);
    leader.settle();
    assert_eq!(leader.sent(), [6, 6]);

    let mut leader = busy_leader();
    leader.hear(2, Rpc::ReadIndexRequest { term: Term(3), round: ReadRound(1) });
    leader.propose_one_of_many();
    assert_eq!(leader.sent(), [6, 6]);
}

#[test]
fn a_spare_follower_that_did_not_hasten_a_late_commit_is_held_back_again() {
    let mut leader = busy_leader();
    leader.propose_one_of_many();
    leader.wait(1);
    assert_eq!(leader.sent(), [6, 6]);
    for peer in [1, 2] {
        leader.hear(peer, acknowledgement(3, 6));
    }
    leader.propose_one_of_many();
    assert_eq!(leader.sent(), [7, 6]);
}
