//! Who may use the admin port of a secured cluster, beyond its health and the metrics that name nobody.
//!
//! The port takes plain HTTP, so the secret must not cross it. Commands are refused with a
//! challenge, and call again with the challenge and their call signed. A browser cannot do that, so it
//! may give a user's password instead, which is good only for looking, and from another machine needs TLS.
//! Brokers look over the TLS of their peer port, which proves the secret and hides the answer.
//!
//! Invariant: a signature admits one change, once, or one page for two minutes at most.

use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use axum::body::to_bytes;
use axum::extract::{ConnectInfo, Request, State};
use axum::http::header::{AUTHORIZATION, WWW_AUTHENTICATE};
use axum::http::{HeaderValue, Method, StatusCode};
use axum::middleware::Next;
use axum::response::{AppendHeaders, IntoResponse, Response};
use base64::Engine;
use base64::engine::general_purpose::STANDARD as BASE64;
use subtle::ConstantTimeEq;
use weir_access::{ADMIN, Purpose, Secret};
use weir_kafka::Security;
use weir_kafka::audit::{self, Who};
use weir_node::AccessRules;

use super::{HEALTH, LARGEST_BODY, Visitor};
use crate::connections::counts::ConnectionCounts;
use crate::node_handle::NodeHandle;
use crate::peers::Encryption;

const AFTER_A_WRONG_PASSWORD: Duration = Duration::from_millis(100);
const TO_CHANGE: &str =
    "this call needs the cluster's secret; give --secret-file the brokers' file";
const TO_LOOK: &str = "this cluster is secured; give --secret-file the brokers' file, or in a browser \
                       log in as a user who may describe the cluster";
const USE_TLS: &str = "this cluster is secured; give --secret-file the brokers' file, or to log in \
                       with a password from another machine, use https:// on this same port, which \
                       needs tls.certificate";

/// Marks a request that is served without a login, and so may be told no name of a topic or a group.
#[derive(Clone, Copy)]
pub(crate) struct Stranger;

pub(crate) struct Logins {
    secret: Secret,
    passwords: Arc<Security>,
    node: NodeHandle,
    counts: ConnectionCounts,
    /// Only a call that is admitted changes it, so unauthenticated clients can neither spoil it nor
    /// use memory.
    to_change: Mutex<String>,
    /// Many look at once, so their challenge is this and the number of the minute.
    to_look: String,
    started: Instant,
}

/// Sends the request, and if that is met with a challenge, sends it again signed. While the secret
/// is being changed, a broker that refuses the new one is given the old.
pub async fn send_signed(
    request: reqwest::RequestBuilder,
    secret: Option<&Secret>,
) -> reqwest::Result<reqwest::Response> {
    let (client, request) = request.build_split();
    let mut request = request?;
    let send = |request: &reqwest::Request| {
        client.execute(request.try_clone().expect("its body is in memory"))
    };
    let mut response = send(&request).await?;
    for secret in secret.into_iter().flat_map(Secret::and_old) {
        let challenge = response.headers().get(WWW_AUTHENTICATE).and_then(|it| it.to_str().ok());
        let Some(challenge) = challenge else { break };
        let (url, body) = (request.url(), request.body().and_then(|body| body.as_bytes()));
        let call = Call {
            method: request.method(),
            path: url.path(),
            query: url.query(),
            body: body.unwrap_or_default(),
        };
        let signature = HeaderValue::try_from(call.signed(secret, challenge)).expect("it is ASCII");
        request.headers_mut().insert(AUTHORIZATION, signature);
        response = send(&request).await?;
    }
    Ok(response)
}

/// Goes by the method and a list of what is open, so that a new route is guarded by default.
pub(super) async fn check(
    State(logins): State<Arc<Logins>>,
    ConnectInfo(from): ConnectInfo<Visitor>,
    mut request: Request,
    next: Next,
) -> Response {
    let (path, only_looks) = (request.uri().path(), request.method().is_safe());
    // A scrape that a broker cannot judge must not fail, since it shows why that is.
    let is_open_scrape = path == "/metrics"
        && !(request.headers().contains_key(AUTHORIZATION) && logins.knows_the_users());
    if only_looks && from.is_broker {
        return next.run(request).await;
    } else if only_looks && (HEALTH.contains(&path) || is_open_scrape) {
        request.extensions_mut().insert(Stranger);
        return next.run(request).await;
    }
    let (head, body) = request.into_parts();
    let Ok(body) = to_bytes(body, LARGEST_BODY).await else {
        return StatusCode::PAYLOAD_TOO_LARGE.into_response();
    };
    let given = head.headers.get(AUTHORIZATION).map_or(&[][..], |header| header.as_bytes());
    let call =
        Call { method: &head.method, path: head.uri.path(), query: head.uri.query(), body: &body };
    let admitted = match only_looks {
        true => logins.admit_a_look(&call, given, from).await,
        false => logins.admit_a_change(&call, given),
    };
    match admitted {
        Ok(()) => next.run(Request::from_parts(head, body.into())).await,
        Err(challenge) => {
            logins.audit_failure(given, from, only_looks);
            let basic = (only_looks && !from.is_exposed)
                .then(|| "Basic realm=\"Weir\", charset=\"UTF-8\"".to_owned());
            let ways = [challenge].into_iter().chain(basic).map(|way| (WWW_AUTHENTICATE, way));
            let to_look = if from.is_exposed { USE_TLS } else { TO_LOOK };
            let advice = if only_looks { to_look } else { TO_CHANGE };
            (StatusCode::UNAUTHORIZED, AppendHeaders(ways), advice).into_response()
        }
    }
}

struct Call<'a> {
    method: &'a Method,
    path: &'a str,
    query: Option<&'a str>,
    body: &'a [u8],
}

impl Call<'_> {
    /// Its `Authorization` header, after it was refused with `challenge` in `WWW-Authenticate`.
    fn signed(&self, secret: &Secret, challenge: &str) -> String {
        let lines =
            [challenge, self.method.as_str(), self.path, self.query.unwrap_or_default(), ""];
        let signature =
            secret.sign(Purpose::AdminCalls, &[lines.join("\n").as_bytes(), self.body].concat());
        format!("Weir {}", signature.map(|byte| format!("{byte:02x}")).concat())
    }

    fn is_signed(&self, secret: &Secret, challenge: &str, given: &[u8]) -> bool {
        secret.accepted().any(|it| self.signed(it, challenge).as_bytes().ct_eq(given).into())
    }
}

impl Logins {
    pub fn new(
        secret: Secret,
        passwords: Arc<Security>,
        node: NodeHandle,
        counts: ConnectionCounts,
    ) -> Self {
        let (to_change, to_look) = (new_challenge().into(), new_challenge());
        Self { secret, passwords, node, counts, to_change, to_look, started: Instant::now() }
    }

    pub(super) fn encryption(&self) -> Encryption {
        Encryption::new(&self.secret)
    }

    fn admit_a_change(&self, call: &Call, given: &[u8]) -> Result<(), String> {
        let mut challenge = self.to_change.lock().expect("a panic ends the process");
        if !call.is_signed(&self.secret, &challenge, given) {
            return Err(challenge.clone());
        }
        *challenge = new_challenge();
        Ok(())
    }

    async fn admit_a_look(
        &self,
        call: &Call<'_>,
        given: &[u8],
        from: Visitor,
    ) -> Result<(), String> {
        let minute = self.started.elapsed().as_secs() / 60;
        let [current, last] =
            [minute, minute.saturating_sub(1)].map(|n| format!("{}-{n}", self.to_look));
        let is_signed = [&current, &last].iter().any(|it| call.is_signed(&self.secret, it, given));
        if is_signed || self.has_a_password(given, from).await { Ok(()) } else { Err(current) }
    }

    /// As on the Kafka port, nobody logs in by users and ACLs that may be old.
    fn knows_the_users(&self) -> bool {
        let view = self.node.view();
        view.caught_up
            && view.access_rules() == AccessRules::Current
            && self.passwords.has_recent_rules()
    }

    async fn has_a_password(&self, given: &[u8], from: Visitor) -> bool {
        let Some((user, password)) = &basic_credentials(given) else { return false };
        if from.is_exposed || (user != ADMIN && !self.knows_the_users()) {
            return false;
        }
        let catalog = self.node.view().catalog.clone();
        let is_right = self.passwords.lets_look(&catalog, user, password, from.address.ip()).await;
        if !is_right {
            self.counts.wrong_password();
            tokio::time::sleep(AFTER_A_WRONG_PASSWORD).await;
        }
        is_right
    }

    fn audit_failure(&self, given: &[u8], from: Visitor, only_looks: bool) {
        let claimed = basic_credentials(given).map(|(user, _)| user);
        let why = match &claimed {
            // That is how a client asks for the challenge.
            None if given.is_empty() => return,
            None => "the signature is stale, or was not made with the cluster's secret",
            // The operator should learn whose password has crossed the network.
            Some(_) if from.is_exposed => "the password was sent without TLS",
            Some(_) if only_looks => "wrong password, or the user may not describe the cluster",
            Some(_) => "a change needs the cluster's secret, and not a password",
        };
        let view = self.node.view();
        let user = claimed.as_ref().and_then(|it| audit::known_user(view.catalog.access(), it));
        audit::failed_login(Who { user, from: from.address }, "admin", why);
    }
}

/// The user and the password.
fn basic_credentials(header: &[u8]) -> Option<(String, String)> {
    let both = String::from_utf8(BASE64.decode(header.strip_prefix(b"Basic ")?).ok()?).ok()?;
    both.split_once(':').map(|(user, password)| (user.into(), password.into()))
}

fn new_challenge() -> String {
    format!("Weir {:032x}", rand::random::<u128>())
}
