//! Brings this broker's users and ACLs up to date for one change, before cluster version 4.
//!
//! Until then the catalog does not know who asked for a change, and heartbeats do not tell of newer
//! rules. So nothing else would stop a user whose deletion this broker has missed.
//!
//! Invariant: a change is judged by every revocation that was acknowledged before its request came.

use std::time::Duration;

use tokio::time::{Instant, timeout};
use weir_access::ADMIN;
use weir_catalog::Command;
use weir_node::{Refusal, Reply, Request};

use crate::Backend;
use crate::call::Call;

/// A change that is held back for longer may no longer be wanted, and that catalog cannot tell.
const PATIENCE: Duration = Duration::from_secs(1);

impl<B: Backend> Call<'_, B> {
    /// Nothing can be taken from `admin`, so it never waits.
    pub fn needs_access_barrier(&self) -> bool {
        !self.view().catalog.checks_requests()
            && self.client.pass.as_ref().is_some_and(|pass| pass.user() != ADMIN)
    }

    /// Returns once the view has all that the catalog had committed. The caller holds one of its user's
    /// turns for commands, and authorizes the change again afterwards.
    pub async fn pass_access_barrier(&self) -> Result<(), Refusal> {
        let began = Instant::now();
        let barrier = self.wire.backend.ask(Request::Change(Command::BARRIER, PATIENCE));
        match timeout(PATIENCE, barrier).await {
            // Even a rejection comes from the log. After a pause, a timeout prefers a late answer.
            Ok(Reply::Catalog(Ok(_))) if began.elapsed() < PATIENCE => Ok(()),
            _ => Err(Refusal::CatchingUp),
        }
    }
}
