//! Makes a change that was decided on by looking first.
//!
//! Weir's brokers say which version of their catalog an answer is from, and take a change only if
//! what it concerns has not changed since. So one that is sent again, or was decided at a broker that
//! was behind, undoes nothing. Other brokers pass over the tagged field that asks for this.
//!
//! Invariant: once a change may have been made, it is never decided anew.

use std::time::Duration;

use anyhow::{Result, bail};
use kafka_protocol::ResponseError;
use tokio::time::{Instant, sleep};
use uuid::Uuid;

use crate::Client;
use crate::client::{BACK_OFF, Decision, Known};
use crate::refusal::{Final, Refusal};

/// After this, whoever changed the same thing may have meant to have the last word.
const DECIDES_ANEW_WITHIN: Duration = Duration::from_secs(3);

/// Takes back what holds for all of a client's requests, also after a failure. Meanwhile it serves no other task.
struct Scope<'a>(&'a Client, fn(&mut Known));

impl Drop for Scope<'_> {
    fn drop(&mut self) {
        self.1(&mut self.0.known.borrow_mut());
    }
}

impl Client {
    /// Runs `command`, which looks and then acts. It is run again if what it saw was out of date.
    pub async fn decide<T>(&self, mut command: impl AsyncFnMut() -> Result<T>) -> Result<T> {
        let deadline = Instant::now() + DECIDES_ANEW_WITHIN;
        loop {
            self.known.borrow_mut().decision = Some(Decision::default());
            let _scope = Scope(self, |known| known.decision = None);
            self.persist(async |_| self.learn_brokers().await).await?;
            let outcome = command().await;
            let decision = self.known.borrow_mut().decision.take().unwrap_or_default();
            match outcome {
                Err(error) if is_outdated(&error) && decision.may_have_acted => bail!(Final(
                    "it has changed meanwhile, and whether this took effect is unknown; look \
                     before asking again"
                        .into()
                )),
                Err(error) if is_outdated(&error) && Instant::now() < deadline => {}
                outcome => return outcome,
            }
            sleep(BACK_OFF).await;
        }
    }

    /// Runs `changes`, which Weir takes only if all the topics with these ids are still linked.
    pub async fn while_linked<T>(&self, topics: &[Uuid], changes: impl Future<Output = T>) -> T {
        assert!(!topics.is_empty(), "a link's change names a topic");
        self.known.borrow_mut().linked_topics =
            topics.iter().flat_map(|it| it.into_bytes()).collect();
        let _scope = Scope(self, |known| known.linked_topics.clear());
        changes.await
    }

    /// Repeats `attempt`. If an earlier one may be what has put it out of date, `is_done` says.
    pub(crate) async fn change(
        &self,
        mut attempt: impl AsyncFnMut(bool) -> Result<()>,
        is_done: impl AsyncFnOnce() -> Result<bool>,
    ) -> Result<()> {
        let mut was_repeated = false;
        let outcome = self.persist(async |is_retry| {
            was_repeated = is_retry;
            attempt(is_retry).await
        });
        let outcome = outcome.await;
        if let Some(decision) = &mut self.known.borrow_mut().decision {
            decision.may_have_acted |= was_repeated || outcome.is_ok();
        }
        match outcome {
            Err(error) if was_repeated && is_outdated(&error) && is_done().await? => Ok(()),
            outcome => outcome,
        }
    }
}

pub(crate) fn is_outdated(error: &anyhow::Error) -> bool {
    error.downcast_ref().is_some_and(|it: &Refusal| it.code == ResponseError::InvalidUpdateVersion)
}
