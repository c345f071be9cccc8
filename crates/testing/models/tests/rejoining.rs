//! With all its rules, rejoining loses nothing. Without any one of these, it does.

use weir_models::explore;
use weir_models::rejoining::{Rejoining, Rule};

fn three_voters(losses: u8, restarts: u8) -> Rejoining {
    let (replicas, voters, terms, entries) = (3, 3, 2, 2);
    let (changes, dismissals, without) = (0, 0, Vec::new());
    Rejoining { replicas, voters, terms, entries, changes, losses, restarts, dismissals, without }
}

fn two_voters_and_a_learner(entries: u8, restarts: u8) -> Rejoining {
    Rejoining { voters: 2, entries, changes: 1, ..three_voters(1, restarts) }
}

#[track_caller]
fn assert_safe(model: Rejoining) {
    let finding = explore(model, 2, false);
    assert!(finding.counterexample.is_none() && finding.unreached.is_empty(), "{finding:#?}");
}

#[track_caller]
fn assert_needs(model: Rejoining, rules: &[Rule]) {
    let finding = explore(Rejoining { without: rules.to_vec(), ..model }, 2, true);
    assert!(finding.counterexample.is_some(), "nothing is lost without {rules:?}");
}

#[test]
fn a_lost_disk_and_a_restart_lose_no_commit() {
    assert_safe(three_voters(1, 1));
}

#[test]
fn no_commit_is_lost_while_a_learner_is_promoted() {
    assert_safe(two_voters_and_a_learner(2, 1));
    assert_safe(two_voters_and_a_learner(3, 0));
}

#[test]
fn no_commit_is_lost_while_a_voter_is_removed() {
    assert_safe(Rejoining { entries: 3, changes: 1, ..three_voters(1, 0) });
}

#[test]
fn a_replaced_voter_may_drop_its_log_only_if_it_keeps_a_tombstone() {
    let replacing = Rejoining { changes: 2, dismissals: 1, ..two_voters_and_a_learner(3, 0) };
    assert_safe(replacing.clone());
    assert_needs(Rejoining { entries: 2, ..replacing }, &[Rule::Tombstone]);
}

#[test]
fn each_rule_of_asking_is_needed() {
    assert_needs(three_voters(1, 0), &[Rule::Mute]);
    assert_needs(three_voters(1, 0), &[Rule::SpentVote]);
    assert_needs(three_voters(1, 1), &[Rule::SecondRound]);
    assert_needs(three_voters(2, 0), &[Rule::Nonce]);
}

#[test]
fn the_fence_and_the_whole_answer_each_cover_for_the_other() {
    assert_safe(Rejoining { without: vec![Rule::Fence], ..three_voters(1, 0) });
    assert_safe(Rejoining { without: vec![Rule::WholeAnswer], ..three_voters(1, 0) });
    assert_needs(three_voters(1, 0), &[Rule::Fence, Rule::WholeAnswer]);
}

#[test]
fn each_rule_of_promotion_is_needed() {
    for rule in [Rule::AskPendingVoters, Rule::WithholdPromotion, Rule::DiscountNewcomer] {
        assert_needs(two_voters_and_a_learner(3, 0), &[rule]);
    }
    for rule in [Rule::AwaitOwnPromotion, Rule::ElectWithOldVoters] {
        assert_needs(two_voters_and_a_learner(2, 1), &[rule]);
    }
}
