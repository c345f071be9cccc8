//! Runs a model with bounds of your choice, and perhaps without some of its rules.
//!
//! ```text
//! explore THREADS rejoining REPLICAS VOTERS TERMS ENTRIES CHANGES LOSSES RESTARTS DISMISSALS [RULE...]
//! explore THREADS wiping (the same, but the losses are wipes that may overlap)
//! explore THREADS identity LEARNER TERMS ENTRIES REJOINS CRASHES CLEAN_STOPS WIPES [RULE...]
//! explore THREADS sealing RANGES COMMANDS DEEDS RESTORES [RULE...]
//! explore THREADS classic INSTANCES TRANSACTIONS MOVES TIMEOUTS [RULE...]
//! explore THREADS kip890 (the same)
//! ```

use std::fmt::Debug;

use weir_models::explore;
use weir_models::identity::{self, Identity};
use weir_models::rejoining::{self, Rejoining};
use weir_models::sealing::{self, Sealing};
use weir_models::transactions::{self, Protocol, Transactions};

fn main() {
    let words: Vec<String> = std::env::args().collect();
    let number = |at: usize| words[at].parse::<u8>().expect("a bound is a small number");
    let count = |at| usize::from(number(at));
    let finding = match words.get(2).map(String::as_str) {
        Some(name @ ("rejoining" | "wiping")) => {
            let model = Rejoining {
                replicas: count(3),
                voters: count(4),
                terms: number(5),
                entries: number(6),
                changes: count(7),
                losses: number(8),
                wipes_overlap: name == "wiping",
                restarts: number(9),
                dismissals: number(10),
                without: words[11..]
                    .iter()
                    .map(|name| named(&rejoining::Rule::ALL, name))
                    .collect(),
            };
            let expects_a_flaw = !model.without.is_empty();
            explore(model, count(1), expects_a_flaw)
        }
        Some("identity") => {
            let model = Identity {
                is_learner: number(3) > 0,
                terms: number(4),
                entries: number(5),
                rejoins: number(6),
                crashes: number(7),
                clean_stops: number(8),
                wipes: number(9),
                without: words[10..].iter().map(|name| named(&identity::Rule::ALL, name)).collect(),
            };
            let expects_a_flaw = !model.without.is_empty();
            explore(model, count(1), expects_a_flaw)
        }
        Some("sealing") => {
            let model = Sealing {
                ranges: number(3),
                commands: count(4),
                deeds: count(5),
                restores: number(6) > 0,
                without: words[7..].iter().map(|name| named(&sealing::Rule::ALL, name)).collect(),
            };
            let expects_a_flaw = !model.without.is_empty();
            explore(model, count(1), expects_a_flaw)
        }
        Some(name @ ("classic" | "kip890")) => {
            let classic = Protocol::Classic { late_ends: false };
            let model = Transactions {
                protocol: if name == "classic" { classic } else { Protocol::Kip890 },
                instances: count(3),
                transactions: count(4),
                moves: number(5),
                timeouts: number(6),
                without: words[7..]
                    .iter()
                    .map(|name| named(&transactions::Rule::ALL, name))
                    .collect(),
            };
            let expects_a_flaw = !model.without.is_empty();
            explore(model, count(1), expects_a_flaw)
        }
        _ => return eprintln!("see the top of {} for the arguments", file!()),
    };
    println!("{}: {finding:?}", words[2..].join(" "));
}

fn named<R: Copy + Debug>(rules: &[R], name: &str) -> R {
    let found = rules.iter().find(|rule| format!("{rule:?}") == name);
    *found.unwrap_or_else(|| panic!("the rules are {rules:?}"))
}
