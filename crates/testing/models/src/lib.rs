//! Weir's subtlest protocols, cut down until every order of events can be tried.
//!
//! Each model can be run without one of its rules. The tests show that it is safe with all of them,
//! and that it loses data without one: so that rule is needed, and the model can see a loss.
//!
//! The models share no code with the broker. Whoever changes a rule there must change it here.

pub mod compaction;
pub mod copying;
pub mod identity;
pub mod moving;
pub mod proxying;
pub mod regrouping;
pub mod regrowth;
pub mod rejoining;
pub mod sealing;
pub mod stable_offsets;
pub mod transactions;

use std::fmt::Debug;
use std::hash::Hash;

use stateright::{Checker, Expectation, HasDiscoveries, Model};

#[derive(Debug)]
pub struct Finding {
    pub states: usize,
    /// The promise that was broken, and a short way to break it.
    pub counterexample: Option<(&'static str, Vec<String>)>,
    /// What the model is meant to reach and did not: its bounds are too tight to prove much.
    pub unreached: Vec<&'static str>,
}

/// Visits every state, or stops at the first that breaks a promise.
///
/// Going deep first needs a tenth of the memory. Going wide first gives a short counterexample.
pub fn explore<M>(model: M, threads: usize, expects_a_flaw: bool) -> Finding
where
    M: Model + Send + Sync + 'static,
    M::State: Clone + Hash + PartialEq + Send + Sync,
    M::Action: Clone + Debug + PartialEq,
{
    let checker = model.checker().threads(threads).finish_when(HasDiscoveries::AnyFailures);
    if expects_a_flaw {
        finding(checker.spawn_bfs().join())
    } else {
        finding(checker.spawn_dfs().join())
    }
}

fn finding<M>(checker: impl Checker<M>) -> Finding
where
    M: Model<State: Clone + PartialEq, Action: Clone + Debug + PartialEq>,
{
    let mut finding =
        Finding { states: checker.unique_state_count(), counterexample: None, unreached: vec![] };
    for property in checker.model().properties() {
        match (property.expectation, checker.discovery(property.name)) {
            (Expectation::Always, Some(path)) => {
                let steps = path.into_actions().iter().map(|step| format!("{step:?}")).collect();
                finding.counterexample = Some((property.name, steps));
            }
            (Expectation::Sometimes, None) => finding.unreached.push(property.name),
            _ => {}
        }
    }
    finding
}
