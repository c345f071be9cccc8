//! Warns of a `WEIR_*` variable that nothing reads, since a misspelt limit would just not apply.
//!
//! It is no error, as an unknown key is: other programs may have variables of this form too.

use clap::Command;
use weir_broker::Overrides;

use crate::{kafka, logging};

const MOST_SLIPS: usize = 3;

pub fn warn_of_unknown(weir: &Command) {
    let mut known = Vec::from_iter(Overrides::variables().map(|(variable, _)| variable));
    known.extend([logging::VARIABLE, kafka::PASSWORD_VARIABLE].map(String::from));
    add_those_of_flags(weir, &mut known);
    for name in std::env::vars_os().filter_map(|(name, _)| name.into_string().ok()) {
        if !name.starts_with("WEIR_") || known.contains(&name) || is_anothers(&name) {
            continue;
        }
        let slips = known.iter().map(|known| (strsim::damerau_levenshtein(known, &name), known));
        match slips.min().filter(|&(slips, _)| slips <= MOST_SLIPS) {
            Some((_, nearest)) => tracing::warn!("{name} is ignored; did you mean {nearest}?"),
            None => tracing::warn!("{name} is ignored; `weir settings` lists the settings"),
        }
    }
}

fn add_those_of_flags(command: &Command, known: &mut Vec<String>) {
    let variables = command.get_arguments().filter_map(|flag| flag.get_env()?.to_str());
    known.extend(variables.map(String::from));
    command.get_subcommands().for_each(|command| add_those_of_flags(command, known));
}

/// Where a script keeps the path of a binary, and what Kubernetes sets for a service named `weir`.
fn is_anothers(name: &str) -> bool {
    name.ends_with("_BIN") || name.starts_with("WEIR_SERVICE_") || name.starts_with("WEIR_PORT")
}

#[cfg(test)]
mod tests {
    /// `cargo run` passes them on to the program, which would warn of them.
    #[test]
    fn the_build_sets_no_variable_that_looks_like_a_setting() {
        assert!(!include_str!("../build.rs").contains("rustc-env=WEIR_"));
    }
}
