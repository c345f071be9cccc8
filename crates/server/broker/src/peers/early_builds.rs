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
    /// The catalog has the build that a peer last ran. One that names its build has left that behind.
    pub(super) fn refuse_early_build(&self, theirs: &Greeting) -> io::Result<()> {
        if theirs.build.is_some() {
            self.shared.unnamed_builds.borrow_mut().remove(&theirs.broker);
            return Ok(());
        }
        self.check_build(&self.shared.node.view(), theirs.broker)?;
        self.shared.unnamed_builds.borrow_mut().insert(theirs.broker);
        Ok(())
    }

    /// For those that were let in before this broker's catalog said what they run.
    pub(super) fn drop_early_builds(&self, view: &View) {
        self.shared.unnamed_builds.borrow_mut().retain(|&broker| {
            let is_early = self.check_build(view, broker).is_err();
            if let Some(peer) = self.shared.known.borrow().get(&broker).filter(|_| is_early) {
                peer.process.send_replace(None);
            }
            !is_early
        });
        self.shared.has_served.update(|has_served| has_served || view.caught_up);
    }

    fn check_build(&self, view: &View, broker: BrokerId) -> io::Result<()> {
        // An old catalog may name a build that the peer has long left behind.
        let Some(build) = view.catalog.early_build(broker).filter(|_| view.caught_up) else {
            return Ok(());
        };
        let version = view.catalog.cluster_version();
        let advice = if version < ClusterVersion::FOURTH {
            "stop every broker, and then start all on this build"
        } else {
            "run one build on all, or copy the records to a new cluster"
        };
        let trouble = format!(
            "broker {broker} runs {build}, from before cluster version {version} was finished, and \
             to run beside it is not supported; {advice}"
        );
        if !self.shared.has_served.get() {
            self.shared.node.unsupported.send_replace(Some(trouble.clone()));
        }
        Err(self.refuse(trouble))
    }
}
