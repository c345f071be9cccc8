//! With all its rules, a second disk or process for one id loses nothing. Without any one, it does.

use weir_models::explore;
use weir_models::identity::{Identity, Rule};

/// Two ids may be drawn, so each of the two processes can supersede the other.
fn replacing() -> Identity {
    let (terms, entries, rejoins, without) = (2, 1, 2, Vec::new());
    let (crashes, clean_stops, wipes) = (0, 0, 0);
    Identity { is_learner: false, terms, entries, rejoins, crashes, clean_stops, wipes, without }
}

fn crashing() -> Identity {
    Identity { crashes: 1, ..replacing() }
}

fn rebooting() -> Identity {
    Identity { clean_stops: 1, ..replacing() }
}

fn wiping() -> Identity {
    Identity { wipes: 1, ..replacing() }
}

fn promoting() -> Identity {
    Identity { is_learner: true, entries: 2, ..replacing() }
}

#[track_caller]
fn assert_safe(model: Identity) {
    let finding = explore(model, 2, false);
    assert!(finding.counterexample.is_none() && finding.unreached.is_empty(), "{finding:#?}");
}

#[track_caller]
fn assert_needs(model: Identity, rules: &[Rule]) {
    let finding = explore(Identity { without: rules.to_vec(), ..model }, 2, true);
    assert!(finding.counterexample.is_some(), "nothing is lost without {rules:?}");
}

#[test]
fn two_disks_and_two_processes_for_one_id_lose_no_commit() {
    [crashing(), wiping(), promoting()].into_iter().for_each(assert_safe);
}

#[test]
fn no_copy_of_a_cleanly_stopped_disk_loses_a_commit() {
    assert_safe(rebooting());
}

#[test]
fn each_rule_of_superseding_is_needed() {
    assert_needs(replacing(), &[Rule::NewId]);
    assert_needs(replacing(), &[Rule::AskAgain]);
    assert_needs(crashing(), &[Rule::Durable]);
    assert_needs(wiping(), &[Rule::Spread]);
    assert_needs(wiping(), &[Rule::AnswerAsLost]);
    assert_needs(promoting(), &[Rule::RegisterLearner]);
}

/// Here a reply always follows its request at once. Over a network the first is needed by itself.
#[test]
fn ignoring_a_superseded_disk_and_its_going_mute_each_cover_for_the_other() {
    assert_safe(Identity { without: vec![Rule::IgnoreOthers], ..replacing() });
    assert_safe(Identity { without: vec![Rule::GoMute], ..replacing() });
    assert_needs(replacing(), &[Rule::IgnoreOthers, Rule::GoMute]);
}

#[test]
fn each_rule_of_a_clean_stop_is_needed() {
    for rule in [Rule::ClaimOnce, Rule::GiveUpMark, Rule::ClaimBeforeRegistering, Rule::NewId] {
        assert_needs(rebooting(), &[rule]);
    }
}
