//! The admin port: what an operator may see, and the few decisions that only an operator can make.

use std::collections::BTreeSet;

use axum::extract::State;
use axum::http::StatusCode;
use axum::routing::{get, post};
use axum::{Json, Router};
use serde::{Deserialize, Serialize};
use weir_catalog::Command;
use weir_node::{Event, Reply, Request};
use weir_records::{BrokerId, Incarnation, LogId, ShardId};

use crate::Status;
use crate::node_thread::NodeHandle;

/// The operator's word that this broker's disk is current.
#[derive(Debug, Serialize, Deserialize)]
pub struct Vouch {
    /// `None` for every log on the disk.
    pub log: Option<LogId>,
}

/// The operator's word that a shard's majority is gone for good.
#[derive(Debug, Serialize, Deserialize)]
pub struct Revive {
    pub shard: ShardId,
    pub incarnation: Incarnation,
    pub among: BTreeSet<BrokerId>,
}

type Answer = (StatusCode, String);

pub(crate) fn routes(node: NodeHandle) -> Router {
    Router::new()
        .route("/healthz", get(|| async { "ok\n" }))
        .route("/readyz", get(ready))
        .route("/v1/status", get(status))
        .route("/v1/resume", post(resume))
        .route("/v1/revive", post(revive))
        .route("/v1/vouch", post(vouch))
        .with_state(node)
}

async fn ready(State(node): State<NodeHandle>) -> Answer {
    match node.view().caught_up {
        true => (StatusCode::OK, "ok\n".into()),
        false => (StatusCode::SERVICE_UNAVAILABLE, "catching up; see /v1/status\n".into()),
    }
}

async fn status(State(node): State<NodeHandle>) -> Json<Status> {
    Json(Status::of(&node.view()))
}

async fn resume(State(node): State<NodeHandle>) -> Answer {
    propose(&node, Command::Resume).await
}

async fn revive(State(node): State<NodeHandle>, Json(revive): Json<Revive>) -> Answer {
    let Revive { shard, incarnation, among } = revive;
    propose(&node, Command::Revive { shard, incarnation, among }).await
}

async fn vouch(State(node): State<NodeHandle>, Json(Vouch { log }): Json<Vouch>) {
    node.tell(Event::Vouch(log));
}

async fn propose(node: &NodeHandle, command: Command) -> Answer {
    match node.ask(Request::Catalog(command)).await {
        Reply::Catalog(Ok(Ok(_))) => (StatusCode::OK, String::new()),
        Reply::Catalog(Ok(Err(rejection))) => (StatusCode::CONFLICT, rejection.to_string()),
        _ => {
            let advice = "the catalog did not answer; see `weir status`, then ask again";
            (StatusCode::SERVICE_UNAVAILABLE, advice.into())
        }
    }
}
