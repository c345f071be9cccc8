//! Makes a client ask who leads, when it may be waiting at a leader that has gone silent.
//!
//! A machine that is frozen or off closes no connection, so its clients wait out their timeouts. No answer tells
//! a client of partitions that it has not asked about. But some clients leave the silent broker once they have read
//! Metadata again. Consumers do that if a connection closes, and producers if a produce is refused.
//! `journal/bugs/a-silent-machine.md` says what the others do.
//!
//! Invariant: a silence costs a connection one hang-up at most, and only while it is in use. So idle clients cause
//! no storm of logins. No produce is read after the refused one, so none overtakes it.

use std::task::Context;
use std::time::{Duration, Instant};

use futures::FutureExt;
use futures::future::LocalBoxFuture;

use super::profile::ClientProfile;
use crate::Backend;
use crate::api::Api;

const FETCHED_LATELY: Duration = Duration::from_secs(5);
/// A producer that sends less often is left alone.
const PRODUCED_LATELY: Duration = Duration::from_secs(1);

/// Of one connection.
#[derive(Default)]
pub struct SilentLeaders {
    replaced: Option<LocalBoxFuture<'static, ()>>,
    /// The last answer to a client that can be helped.
    last: Option<(Api, Instant)>,
    refuses_until: Option<Instant>,
}

impl SilentLeaders {
    #[inline]
    pub fn note_answered(
        &mut self,
        backend: &impl Backend,
        api: Api,
        profile: ClientProfile,
        is_in_a_zone: impl FnOnce() -> bool,
        now: Instant,
    ) {
        if !profile.can_be_led_from_a_silent_leader(api) {
            return;
        }
        self.last = Some((api, now));
        self.replaced
            .get_or_insert_with(|| backend.silent_leader_is_replaced(is_in_a_zone()).boxed_local());
    }

    /// Returns whether to hang up on a consumer.
    #[inline]
    pub fn poll(&mut self, cx: &mut Context) -> bool {
        if self.replaced.take_if(|it| it.poll_unpin(cx).is_ready()).is_none() {
            return false;
        }
        let (api, at) = self.last.expect("only an answer begins the wait");
        self.refuses_until = (api == Api::Produce).then(|| at + PRODUCED_LATELY);
        api == Api::Fetch && at.elapsed() < FETCHED_LATELY
    }

    /// Whether the produce that has just been read is to be refused, and be the connection's last.
    #[inline]
    pub fn refuses_a_produce(&mut self, now: Instant) -> bool {
        self.refuses_until.take().is_some_and(|until| now < until)
    }
}
