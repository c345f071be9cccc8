//! Meets every request: answers `/_weir/*` itself, and puts faults in the way of the rest.
//!
//! Invariant: `/_weir/*` needs no signature and suffers no fault.

use std::convert::Infallible;
use std::sync::Arc;

use anyhow::anyhow;
use futures::StreamExt;
use hyper::body::Incoming;
use hyper::header::{CONTENT_TYPE, HeaderValue};
use hyper::{Method, Request, Response, StatusCode};
use rand::random_bool;
use s3s::service::S3Service;
use s3s::{Body, S3Result, s3_error};
use serde::Serialize;

use crate::faults::{Faults, Injector};
use crate::odd_answers::{NOTICE, OddAnswer};
use crate::stats::Counter;
use crate::store::Store;

const MAX_FAULTS_BYTES: usize = 4096;

pub struct Front {
    pub s3: S3Service,
    pub store: Arc<Store>,
    pub injector: Arc<Injector>,
}

impl Front {
    pub async fn answer(&self, request: Request<Incoming>) -> Result<Response<Body>, Infallible> {
        let request = request.map(Body::from);
        if request.uri().path().starts_with("/_weir/") {
            return Ok(self.control(request).await);
        }
        let response = self.serve_with_faults(request).await.or_else(|e| e.to_http_response());
        let response = response.unwrap_or_else(|e| text(StatusCode::INTERNAL_SERVER_ERROR, e));
        if response.status().is_server_error() {
            self.store.counters.add(Counter::Errors, 1);
        }
        Ok(response)
    }

    async fn serve_with_faults(&self, request: Request<Body>) -> S3Result<Response<Body>> {
        let faults = self.injector.faults();
        if let Err(refusal) = self.admit(&faults).await {
            discard(request).await;
            return Err(refusal);
        }
        if let Some(answer) = faults.odd_answer_to(request.method(), request.uri()) {
            discard(request).await;
            self.store.counters.add(Counter::OddAnswers, 1);
            return Ok(answer.give().await);
        }
        let response = self.s3.call(request).await.map_err(|e| s3_error!(InternalError, "{e:?}"));
        if random_bool(faults.lost_reply_rate) {
            return Err(s3_error!(InternalError, "injected fault: lost_reply_rate"));
        }
        response
    }

    async fn admit(&self, faults: &Faults) -> S3Result<()> {
        if faults.down {
            return Err(s3_error!(ServiceUnavailable, "injected fault: down"));
        }
        if !self.injector.admit_request() {
            return Err(s3_error!(SlowDown, "injected fault: requests_per_s"));
        }
        if let Some(latency) = faults.latency_ms {
            let delay = latency.sample(&mut rand::rng());
            tokio::time::sleep(delay).await;
        }
        if random_bool(faults.error_rate) {
            return Err(s3_error!(InternalError, "injected fault: error_rate"));
        }
        Ok(())
    }

    async fn control(&self, request: Request<Body>) -> Response<Body> {
        let (head, body) = request.into_parts();
        match (head.method, head.uri.path()) {
            (Method::GET, "/_weir/stats") => match self.store.blocking(|s| Ok(s.stats()?)).await {
                Ok(stats) => json(stats),
                Err(error) => text(StatusCode::INTERNAL_SERVER_ERROR, error),
            },
            (Method::GET, "/_weir/faults") => json(self.injector.faults()),
            (Method::PUT, "/_weir/faults") => match self.replace_faults(body).await {
                Ok(()) => json(self.injector.faults()),
                Err(error) => text(StatusCode::BAD_REQUEST, error),
            },
            (_, NOTICE) => OddAnswer::Page.give().await,
            _ => text(StatusCode::NOT_FOUND, "try GET /_weir/stats, or GET or PUT /_weir/faults"),
        }
    }

    async fn replace_faults(&self, mut body: Body) -> anyhow::Result<()> {
        let body = body.store_all_limited(MAX_FAULTS_BYTES).await.map_err(|e| anyhow!(e))?;
        self.injector.replace(serde_json::from_slice(&body)?)
    }
}

/// Closing on an unread body resets the connection, and the client never sees the answer.
async fn discard(request: Request<Body>) {
    let mut body = request.into_body();
    while let Some(Ok(_)) = body.next().await {}
}

fn json(value: impl Serialize) -> Response<Body> {
    let mut response = match serde_json::to_string(&value) {
        Ok(json) => text(StatusCode::OK, json),
        Err(error) => return text(StatusCode::INTERNAL_SERVER_ERROR, error),
    };
    response.headers_mut().insert(CONTENT_TYPE, HeaderValue::from_static("application/json"));
    response
}

fn text(status: StatusCode, message: impl std::fmt::Display) -> Response<Body> {
    let mut response = Response::new(Body::from(format!("{message}\n")));
    *response.status_mut() = status;
    response
}
