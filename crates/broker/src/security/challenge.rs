//! Guards the admin calls that change something.
//!
//! The admin port is plain HTTP, so no credential may cross it. A call is refused with a challenge,
//! and made again with the challenge, its path and its body signed by the cluster's secret.
//!
//! Invariant: a signature admits one call, once.

use std::sync::{Arc, Mutex};

use axum::Router;
use axum::body::to_bytes;
use axum::extract::{Request, State};
use axum::http::StatusCode;
use axum::http::header::{AUTHORIZATION, WWW_AUTHENTICATE};
use axum::middleware::{Next, from_fn_with_state};
use axum::response::{IntoResponse, Response};
use subtle::ConstantTimeEq;
use weir_access::{Purpose, Secret};

const LARGEST_BODY: usize = 64 << 10;

struct Guard {
    secret: Secret,
    /// Only a call that is admitted changes it, so strangers can neither spoil it nor use memory.
    challenge: Mutex<String>,
}

/// Goes by the method and not by a list of paths, so that a new call is guarded by default.
pub(crate) fn guard(routes: Router, secret: Option<Secret>) -> Router {
    let Some(secret) = secret else { return routes };
    let guard = Guard { secret, challenge: new_challenge().into() };
    routes.layer(from_fn_with_state(Arc::new(guard), check))
}

/// The `Authorization` header for a call that was refused with `challenge` in `WWW-Authenticate`.
pub fn answer_challenge(secret: &Secret, challenge: &str, path: &str, body: &[u8]) -> String {
    let call = [challenge.as_bytes(), path.as_bytes(), body].join(&b'\n');
    let signature = secret.sign(Purpose::AdminCalls, &call).map(|byte| format!("{byte:02x}"));
    format!("Weir {}", signature.concat())
}

async fn check(State(guard): State<Arc<Guard>>, request: Request, next: Next) -> Response {
    if request.method().is_safe() {
        return next.run(request).await;
    }
    let (head, body) = request.into_parts();
    let Ok(body) = to_bytes(body, LARGEST_BODY).await else {
        return StatusCode::PAYLOAD_TOO_LARGE.into_response();
    };
    let given = head.headers.get(AUTHORIZATION).map_or(&[][..], |header| header.as_bytes());
    match guard.admit(given, head.uri.path(), &body) {
        Ok(()) => next.run(Request::from_parts(head, body.into())).await,
        Err(challenge) => {
            let advice =
                "this call needs the cluster's secret; give --secret-file the brokers' file";
            (StatusCode::UNAUTHORIZED, [(WWW_AUTHENTICATE, challenge)], advice).into_response()
        }
    }
}

impl Guard {
    fn admit(&self, given: &[u8], path: &str, body: &[u8]) -> Result<(), String> {
        let mut challenge = self.challenge.lock().expect("a panic ends the process");
        let due = answer_challenge(&self.secret, &challenge, path, body);
        if !bool::from(due.as_bytes().ct_eq(given)) {
            return Err(challenge.clone());
        }
        *challenge = new_challenge();
        Ok(())
    }
}

fn new_challenge() -> String {
    format!("Weir {:032x}", rand::random::<u128>())
}
