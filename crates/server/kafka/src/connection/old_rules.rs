//! Holds a connection back while its broker has heard that its user has lost rights, but not which.
//!
//! That is nearly always over in milliseconds, so its client is not refused at once.

use std::pin::Pin;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use tokio::time::{Instant, Sleep, sleep};
use weir_access::{ADMIN, EVERY};
use weir_node::AccessRules;
use weir_types::CatalogVersion;

use crate::pass::Pass;
use crate::{Backend, Closed};

const WAIT_FOR_NEW_RULES: Duration = Duration::from_secs(2);
/// Where everybody is in doubt, the broker reads the archive's rules. A client that is hung up on could
/// not log in again.
const WAIT_FOR_THE_ARCHIVE: Duration = Duration::from_secs(20);
const LOOK_EVERY: Duration = Duration::from_millis(5);

#[derive(Default)]
pub struct OldRules(Option<Box<Wait>>);

struct Wait {
    /// Only for those that were known of at first, since the rules may never stop changing.
    awaited: CatalogVersion,
    since: Instant,
    pause: Pin<Box<Sleep>>,
}

impl OldRules {
    /// Ready once the connection may go on by the rules in the view.
    pub fn poll(
        &mut self,
        cx: &mut Context,
        backend: &impl Backend,
        pass: &Pass,
    ) -> Poll<Result<(), Closed>> {
        loop {
            let view = backend.view();
            let AccessRules::ReplacedBy(awaited) = view.access_rules() else { break };
            let known = pass.revocations_known_through(&view.catalog);
            if pass.user() == ADMIN || !view.may_be_revoked(pass.user(), known) {
                break;
            }
            let wait = self.0.get_or_insert_with(|| {
                Box::new(Wait {
                    awaited,
                    since: Instant::now(),
                    pause: Box::pin(sleep(LOOK_EVERY)),
                })
            });
            let needs_the_archive = view.may_be_revoked(EVERY, known)
                && view.is_archiving()
                && !view.is_left_with_old_rules();
            let patience =
                if needs_the_archive { WAIT_FOR_THE_ARCHIVE } else { WAIT_FOR_NEW_RULES };
            if view.catalog.version() >= wait.awaited {
                break;
            } else if wait.since.elapsed() >= patience {
                return Poll::Ready(Err(Closed::Behind));
            }
            ready!(wait.pause.as_mut().poll(cx));
            wait.pause.as_mut().reset(Instant::now() + LOOK_EVERY);
        }
        self.0 = None;
        Poll::Ready(Ok(()))
    }
}
