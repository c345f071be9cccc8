//! SASL's requests on a connection that has logged in. One that came with a token may renew it (KIP-368).
//!
//! Invariant: a connection never changes its user, since its memory, its account and its producers are that user's.

use kafka_protocol::messages::{
    SaslAuthenticateRequest, SaslAuthenticateResponse, SaslHandshakeRequest, SaslHandshakeResponse,
};

use crate::call::Call;
use crate::codes::Code;
use crate::pass::tokens::{OAUTHBEARER, TokenSession, lifetime_ms};
use crate::response::Response;
use crate::security::failure;
use crate::{Backend, Closed, audit};

pub async fn handshake<B: Backend>(
    call: &Call<'_, B>,
    request: SaslHandshakeRequest,
) -> SaslHandshakeResponse {
    let response = SaslHandshakeResponse::default();
    // After version 0, the token would come without a request around it.
    let Some(session) = session(call).filter(|_| call.version() > 0) else {
        return response.with_error_code(Code::IllegalSaslState.code());
    };
    let response = response.with_mechanisms(vec![OAUTHBEARER.into()]);
    if request.mechanism.as_str() != OAUTHBEARER {
        return response.with_error_code(Code::UnsupportedSaslMechanism.code());
    }
    session.begin_renewal();
    response
}

pub async fn authenticate<B: Backend>(call: &Call<'_, B>) -> Result<Response, Closed> {
    let request: SaslAuthenticateRequest = call.decode().await?;
    let response = SaslAuthenticateResponse::default().with_error_message(None);
    let Some(session) = session(call).filter(|it| it.take_renewal()) else {
        return call
            .encode(&response.with_error_code(Code::IllegalSaslState.code()), call.version());
    };
    let tokens = call.wire.config.security.as_ref().and_then(|it| it.tokens.as_ref());
    let expiry = match tokens.expect("it has a session").check(&request.auth_bytes).await {
        Ok((identity, expiry)) if identity.user == call.client.login() => Ok(expiry),
        Ok(_) => Err("it names another user than the connection's".into()),
        Err(Closed::BadToken(why)) => Err(why),
        Err(other) => return Err(other),
    };
    let response = match &expiry {
        Ok(expiry) => response.with_session_lifetime_ms(lifetime_ms(*expiry)),
        Err(why) => {
            let why = Closed::BadToken(why.clone()).to_string();
            let port = call.client.listener.section();
            audit::failed_login(audit::Who::of(call.client), &port, &why);
            failure(&why)
        }
    };
    session.end_renewal(expiry);
    call.encode(&response, call.version())
}

fn session<'a, B: Backend>(call: &Call<'a, B>) -> Option<&'a TokenSession> {
    call.client.pass.as_ref()?.session.as_ref()
}
