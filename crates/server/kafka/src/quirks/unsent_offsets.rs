//! A transactional producer that has announced offsets, and may never send them.
//!
//! librdkafka remembers a group's coordinator even after Metadata has dropped that broker. It then waits for
//! it, past any timeout. It asks anew only if one of its connections opens or closes, a second or more later.
//! All that a broker sees is an AddOffsetsToTxn with no EndTxn behind it, so that is when it hangs up.
//!
//! Invariant: an AddOffsetsToTxn costs at most one hang-up. A producer that was only slow reconnects, and
//! its transaction goes on.

use std::pin::Pin;
use std::task::Context;
use std::time::Duration;

use futures::FutureExt;
use tokio::time::{Sleep, sleep};

use super::profile::ClientProfile;
use crate::api::Api;

/// Well over librdkafka's second, and as long as an election may take.
const PATIENCE: Duration = Duration::from_secs(3);

#[derive(Default)]
pub struct UnsentOffsets(Option<Pin<Box<Sleep>>>);

impl UnsentOffsets {
    pub fn note_answered(&mut self, api: Api, profile: ClientProfile) {
        match api {
            Api::AddOffsetsToTxn if profile.waits_for_a_coordinator_that_is_gone() => {
                self.0 = Some(Box::pin(sleep(PATIENCE)));
            }
            Api::EndTxn | Api::InitProducerId => self.0 = None,
            _ => {}
        }
    }

    #[inline]
    pub fn are_overdue(&mut self, cx: &mut Context) -> bool {
        self.0.as_mut().is_some_and(|it| it.poll_unpin(cx).is_ready())
    }
}
