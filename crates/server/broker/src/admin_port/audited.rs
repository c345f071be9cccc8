//! Writes each call that may change something to the audit log, whatever its route.

use axum::body::to_bytes;
use axum::extract::{ConnectInfo, Request};
use axum::http::StatusCode;
use axum::middleware::Next;
use axum::response::{IntoResponse, Response};
use weir_kafka::audit::{Change, Who};

use super::{LARGEST_BODY, Visitor};

pub(super) fn name_of(request: &Request) -> String {
    format!("{} {}", request.method(), request.uri().path())
}

pub(super) async fn record(
    ConnectInfo(from): ConnectInfo<Visitor>,
    request: Request,
    next: Next,
) -> Response {
    if request.method().is_safe() {
        return next.run(request).await;
    }
    let (action, (head, body)) = (name_of(&request), request.into_parts());
    let Ok(body) = to_bytes(body, LARGEST_BODY).await else {
        return StatusCode::PAYLOAD_TOO_LARGE.into_response();
    };
    let parts = vec![("cluster".into(), String::from_utf8_lossy(&body).into())];
    let change = Change::new(Who { user: None, from: from.address }, action, parts);
    let (head, body) = next.run(Request::from_parts(head, body.into())).await.into_parts();
    let answer = to_bytes(body, usize::MAX).await.expect("an answer to a change is in memory");
    // A server's error leaves it unknown.
    if head.status.is_success() {
        change.done();
    } else if head.status.is_client_error() {
        change.refused(format_args!(
            "{} {}",
            head.status.as_u16(),
            String::from_utf8_lossy(&answer)
        ));
    }
    Response::from_parts(head, answer.into())
}
