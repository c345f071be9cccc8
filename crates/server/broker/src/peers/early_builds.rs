//! Keeps apart from builds that date from before the cluster's version was finished (docs/upgrades.md).
//!
//! They may apply the same log differently. A broker that finds one as it catches up exits, which stops
//! a rolling upgrade at its first step. One that already serves hangs up on it, and says why.

use std::io;

use weir_node::View;
use weir_types::{BrokerId, ClusterVersion};

use super::Peers;
use super::greeting::Greeting;

impl Peers {
    pub(super) fn refuse_early_build(&self, theirs: &Greeting) -> io::Result<()> {
        self.check_build(&self.shared.node.view(), theirs.broker, theirs.build.as_deref())?;
        self.shared.builds.borrow_mut().insert(theirs.broker, theirs.build.clone());
        Ok(())
    }

    /// For those that were let in before this broker's catalog said what they run.
    pub(super) fn drop_early_builds(&self, view: &View) {
        self.shared.builds.borrow_mut().retain(|&broker, named| {
            let is_early = self.check_build(view, broker, named.as_deref()).is_err();
            if let Some(peer) = self.shared.known.borrow().get(&broker).filter(|_| is_early) {
                peer.process.send_replace(None);
            }
            !is_early
        });
        self.shared.has_served.update(|has_served| has_served || view.caught_up);
    }

    /// For a peer that has named no build, the catalog has the one that it last ran.
    fn check_build(&self, view: &View, broker: BrokerId, named: Option<&str>) -> io::Result<()> {
        let early = match named {
            Some(build) if build == self.shared.build => None,
            Some(build) => view.catalog.is_early_build(build).then_some(build),
            None => view.catalog.early_build(broker),
        };
        // An old catalog may name a build that the peer has long left behind.
        let Some(build) = early.filter(|_| view.caught_up) else { return Ok(()) };
        let version = view.catalog.cluster_version();
        let advice = if version < ClusterVersion::FOURTH {
            "stop every broker, and then start all on this build"
        } else {
            "run one build on all, or copy the records to a new cluster"
        };
        let trouble = format!(
            "broker {broker} runs {build}, which is taken to be from before cluster version {version} \
             was finished, and to run beside it is not supported; {advice}"
        );
        if !self.shared.has_served.get() {
            self.shared.node.unsupported.send_replace(Some(trouble.clone()));
        }
        Err(self.refuse(trouble))
    }
}
