//! Takes the operator's orders to the catalog.
//!
//! Invariant: an order that has had to wait does not overrule one that was given after it.

use axum::http::StatusCode;
use weir_catalog::{Catalog, Command, Outcome, Rejection};
use weir_kafka::Received;
use weir_node::{Reply, Request};

use crate::dating::pauses::PauseWatch;
use crate::node_handle::NodeHandle;

pub(crate) type Answer = (StatusCode, String);

#[derive(Clone)]
pub(crate) struct Orders {
    pub node: NodeHandle,
    pub pauses: PauseWatch,
}

impl Orders {
    pub async fn propose(&self, decide: impl Fn(&Catalog) -> Result<Command, Answer>) -> Answer {
        // Its catalog may be empty, and would send the order off unchecked.
        if !self.node.view().caught_up {
            return self.propose_once_current(decide).await;
        }
        answer(self.carry_out(self.received(), decide).await)
    }

    /// Returns once this broker's catalog has all that was committed before.
    pub async fn catch_up(&self) -> Result<(), Answer> {
        self.ask(Command::BARRIER).await.map(drop)
    }

    /// For an order whose meaning depends on the catalog, which this broker may be behind.
    pub async fn propose_once_current(
        &self,
        decide: impl Fn(&Catalog) -> Result<Command, Answer>,
    ) -> Answer {
        let received = self.received();
        match self.catch_up().await {
            Ok(()) => answer(self.carry_out(received, decide).await),
            Err(silence) => silence,
        }
    }

    async fn carry_out(
        &self,
        received: Received,
        decide: impl Fn(&Catalog) -> Result<Command, Answer>,
    ) -> Result<Result<Outcome, Rejection>, Answer> {
        loop {
            let (present, catalog) = (self.received(), self.node.view().catalog.clone());
            let is_prompt = received.is_recent() && present.is_recent();
            let seen = if is_prompt { present.seen } else { received.seen };
            match self.ask(catalog.requested(decide(&catalog)?, seen)).await? {
                // This broker has applied whatever it had missed, since it has the answer.
                Err(Rejection::Outdated) if is_prompt => {}
                outcome => return Ok(outcome),
            }
        }
    }

    fn received(&self) -> Received {
        self.pauses.received(self.node.view().catalog.version(), None)
    }

    async fn ask(&self, command: Command) -> Result<Result<Outcome, Rejection>, Answer> {
        let Reply::Catalog(Ok(outcome)) = self.node.ask(Request::Catalog(command)).await else {
            let advice = "the catalog did not answer; see `weir status`, then ask again";
            return Err((StatusCode::SERVICE_UNAVAILABLE, advice.into()));
        };
        Ok(outcome)
    }
}

fn answer(outcome: Result<Result<Outcome, Rejection>, Answer>) -> Answer {
    match outcome {
        Ok(Ok(_)) => (StatusCode::OK, String::new()),
        Ok(Err(rejection)) => (StatusCode::CONFLICT, rejection.to_string()),
        Err(answer) => answer,
    }
}
