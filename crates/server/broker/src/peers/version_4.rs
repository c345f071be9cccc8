//! Keeps apart from the builds that came before the release of cluster version 4 (docs/upgrades.md).
//!
//! They may call themselves version 4, and yet apply the same log differently. Every later build says
//! in its greeting which version it knows, so of those that do not, only the release is let in.

use std::io;

use weir_types::PREVIOUS_RELEASE;

use super::Peers;
use super::greeting::Greeting;

impl Peers {
    pub(super) fn refuse_unreleased_build(&self, theirs: &Greeting) -> io::Result<()> {
        let build = theirs.build.as_deref().unwrap_or("a build that has no name");
        if theirs.knows.is_some() || is_released(build) {
            return Ok(());
        }
        let trouble = format!(
            "broker {} runs {build}, and to run beside that is not supported; upgrade every broker \
             to commit {PREVIOUS_RELEASE} first, as docs/upgrades.md describes",
            theirs.broker
        );
        // A broker that has just left such a build exits, which stops the upgrade at its first step.
        let (node, ours) = (&self.shared.node, &self.shared.build);
        let view = node.view();
        let last_ran = view.catalog.brokers().get(&node.me).map(|info| &info.build);
        if !view.caught_up && last_ran.is_some_and(|it| it != ours && !is_released(it)) {
            node.unsupported.send_replace(Some(trouble.clone()));
        }
        Err(self.refuse(trouble))
    }
}

/// Without git's history, the release says "no commit", and early builds said "unknown commit".
fn is_released(build: &str) -> bool {
    /// Git abbreviates a commit to no fewer.
    const DIGITS: usize = 7;
    build.split_once('(').is_some_and(|(_, commit)| {
        commit.starts_with(&PREVIOUS_RELEASE[..DIGITS]) || commit.starts_with("no commit")
    })
}

/// The retired brokers that a single one goes on dialling. At cluster version 4 it may have taken the place
/// of one, whose old disk stops only once it hears of that.
pub(super) fn predecessors(
    catalog: &weir_catalog::Catalog,
) -> impl Iterator<Item = (&weir_types::BrokerId, &weir_catalog::BrokerInfo)> {
    catalog.retired().iter().filter(|_| catalog.is_single())
}

#[cfg(test)]
mod tests {
    #[test]
    fn the_release_is_known_by_any_abbreviation_of_its_commit_or_by_having_none() {
        for (commit, expected) in [
            ("b988c23", true),
            ("b988c235889f", true),
            ("no commit", true),
            ("unknown commit", false),
            ("89572023", false),
        ] {
            assert_eq!(super::is_released(&format!("0.1.0 ({commit})")), expected, "{commit}");
        }
    }
}
