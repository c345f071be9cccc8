//! When a replica gives up on its leader, or on its followers.

use super::*;
use crate::message::VoteRequest;

impl Subject {
    /// It has a turn only every 150 ms, and each is due within 50.
    fn starve(&mut self, turns: u32) {
        for _ in 0..turns {
            self.now = self.now + Duration::from_millis(150);
            self.settle();
        }
    }

    fn has_campaigned(&self) -> bool {
        self.said_to(2).any(|it| matches!(it, Rpc::VoteRequest(_)))
    }
}

fn starved_follower() -> Subject {
    let mut follower = Subject::open(disk(THREE));
    for _ in 0..3 {
        follower.starve(1);
        follower.hear(1, heartbeat(2));
    }
    follower.starve(8);
    assert!(!follower.has_campaigned());
    follower
}

#[test]
fn a_starved_follower_waits_longer_for_its_leader_but_not_for_good() {
    let mut follower = starved_follower();
    follower.starve(9);
    assert!(follower.has_campaigned());
}

#[test]
fn a_starved_leader_waits_longer_for_its_followers_but_not_for_good() {
    let mut leader = Subject::leader_of(THREE);
    leader.starve(8);
    assert!(leader.replica.leading().is_some());
    leader.starve(9);
    assert_eq!(leader.replica.leading(), None);
}

#[test]
fn a_follower_campaigns_at_once_if_a_shorter_log_misses_the_leader_too() {
    let pre_vote = VoteRequest { term: Term(3), campaign: Campaign::PreVote, last: at(2, 3) };
    for has_heard_its_leader in [false, true] {
        let mut follower = starved_follower();
        if has_heard_its_leader {
            follower.hear(1, heartbeat(2));
        }
        follower.hear(2, Rpc::VoteRequest(pre_vote));
        follower.wait(50);
        assert_eq!(follower.has_campaigned(), !has_heard_its_leader);
    }
}
