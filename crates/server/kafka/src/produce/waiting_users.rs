//! Names the users whose new producers are refused, for the status. A shard knows only their keys.

use std::collections::BTreeSet;
use std::sync::{Arc, Mutex};

const MOST_NAMED: usize = 8;

/// Shared by all of a broker's threads.
#[derive(Clone, Debug, Default)]
pub struct WaitingUsers(Arc<Mutex<BTreeSet<String>>>);

impl WaitingUsers {
    #[cold]
    pub(super) fn note(&self, user: String) {
        let mut users = self.0.lock().expect("nothing panics while it is locked");
        if users.len() < MOST_NAMED {
            users.insert(user);
        }
    }

    /// Some of those that were refused since the last call.
    pub fn take(&self) -> BTreeSet<String> {
        std::mem::take(&mut self.0.lock().expect("nothing panics while it is locked"))
    }
}
