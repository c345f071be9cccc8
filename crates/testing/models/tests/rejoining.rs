//! With all its rules, rejoining loses nothing. Without any one of these, it does.

use stateright::{Expectation, Model};
use weir_models::explore;
use weir_models::rejoining::{Rejoining, Rule, Step};

fn three_voters(losses: u8, restarts: u8) -> Rejoining {
    let (replicas, voters, terms, entries) = (3, 3, 2, 2);
    let (changes, dismissals, wipes_overlap, without) = (0, 0, false, Vec::new());
    Rejoining {
        replicas,
        voters,
        terms,
        entries,
        changes,
        losses,
        wipes_overlap,
        restarts,
        dismissals,
        without,
    }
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

fn two_wipes_of_four(terms: u8, entries: u8) -> Rejoining {
    let four = Rejoining { replicas: 4, voters: 4, terms, entries, ..three_voters(2, 0) };
    Rejoining { changes: 1, wipes_overlap: true, ..four }
}

#[test]
fn two_of_four_voters_may_have_removed_a_third() {
    assert_needs(two_wipes_of_four(1, 1), &[Rule::TwoOfFour]);
    assert_eq!(explore(two_wipes_of_four(1, 1), 2, false).counterexample, None);
}

/// Tells one story, for which a search would take too long. It breaks a promise only without the rule.
#[track_caller]
fn assert_story_needs(model: Rejoining, rule: Rule, story: &[&[Step]]) {
    for without in [vec![rule], Vec::new()] {
        let model = Rejoining { without, ..model.clone() };
        let mut steps = story.iter().copied().flatten();
        let end = steps.try_fold(model.init_states()[0], |at, &step| model.next_state(&at, step));
        let mut promises = model.properties();
        promises.retain(|it| it.expectation == Expectation::Always);
        let breaks = end.is_some_and(|end| promises.iter().any(|it| !(it.condition)(&model, &end)));
        assert_eq!(breaks, !model.without.is_empty(), "without {:?}", model.without);
    }
}

fn answers(from: [usize; 3], to: usize) -> [Step; 3] {
    from.map(|by| Step::Answer { by, to })
}

#[test]
fn a_removal_that_a_later_leader_lacks_excuses_nothing() {
    use Step::*;
    let story = [
        &[Remove { leader: 0, voter: 3 }, Sync(0)][..],
        &[Campaign(1), Vote { by: 2, candidate: 1 }, Vote { by: 3, candidate: 1 }, Win(1), Sync(1)],
        &[Replicate { leader: 1, to: 2 }, Replicate { leader: 1, to: 3 }],
        &[Remove { leader: 1, voter: 2 }, Sync(1), Replicate { leader: 1, to: 3 }],
        &[Wipe(1), Wipe(3)],
        &answers([0, 1, 2], 3),
        &answers([0, 1, 2], 3),
        &[Copy(3)],
    ];
    assert_story_needs(two_wipes_of_four(2, 2), Rule::OnlyTheBestLogExcuses, &story);
}

#[test]
fn a_candidate_must_forget_the_vote_of_a_disk_that_was_wiped() {
    use Step::*;
    let story = [
        &[Remove { leader: 0, voter: 3 }, Campaign(3), Vote { by: 2, candidate: 3 }, Wipe(2)][..],
        &answers([0, 1, 3], 2),
        &[Answer { by: 0, to: 2 }, Answer { by: 1, to: 2 }],
        &[Vote { by: 1, candidate: 3 }, Win(3), Wipe(3)],
        &[Answer { by: 3, to: 2 }, Copy(2)],
        &[Campaign(2), Vote { by: 0, candidate: 2 }, Win(2)],
    ];
    assert_story_needs(two_wipes_of_four(2, 2), Rule::ForgetVote, &story);
}
