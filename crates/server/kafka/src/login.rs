//! SASL: the client names a mechanism, and the two sides trade tokens until it has proved who it is.
//!
//! Invariant: an unauthenticated client costs a few small frames, one at a time, for one deadline.
//! No byte beyond the exchange is read, so a client may send its first requests right behind it.

use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use kafka_protocol::messages::{
    SaslAuthenticateRequest, SaslAuthenticateResponse, SaslHandshakeRequest, SaslHandshakeResponse,
};
use kafka_protocol::protocol::Decodable;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::time::{sleep, timeout};
use weir_access::{Denied, Hello, Mechanism, Principal};
use weir_node::View;

use crate::api::Api;
use crate::api_versions::api_versions;
use crate::call::text;
use crate::codes::Code;
use crate::frame::Frame;
use crate::last_heard::LastHeard;
use crate::pass::Pass;
use crate::quirks::profile::ClientProfile;
use crate::response::{Response, finish};
use crate::{Arrival, Closed, ConnectionId, Listener, Security};

const LARGEST_FRAME: usize = 4 << 10;
/// A client asks again only to step down to a version that we have.
const MOST_API_VERSIONS: usize = 4;

/// Slows down a guesser, and a client that would otherwise retry in a tight loop.
const AFTER_A_WRONG_PASSWORD: Duration = Duration::from_millis(100);

/// PLAIN comes last, and is left out without TLS.
const METHODS: [(&str, Method); 3] = [
    ("SCRAM-SHA-256", Method::Scram(Mechanism::Sha256)),
    ("SCRAM-SHA-512", Method::Scram(Mechanism::Sha512)),
    ("PLAIN", Method::Plain),
];

#[derive(Clone, Copy)]
enum Method {
    Scram(Mechanism),
    Plain,
}

/// Needs nothing of a client thread, and should not run on one. `view` gives the latest.
/// `has_advanced` is called for each whole request, of which a login has only a few.
pub async fn log_in<S: AsyncRead + AsyncWrite + Unpin>(
    security: Option<&Security>,
    view: impl Fn() -> Arc<View>,
    has_advanced: &(dyn Fn() + Sync),
    mut stream: S,
    connection: ConnectionId,
    peer: SocketAddr,
    listener: Listener,
) -> Result<Arrival<S>, Closed> {
    // Its client may write as soon as it has the login's last answer, however long this thread stands still then.
    let last_heard = LastHeard::default();
    let mut profile = ClientProfile::default();
    let incarnation = view().catalog.incarnation();
    let identity = match security {
        None => None,
        Some(security) if !listener.has_logins => {
            Some(security.gate.anonymous(view().catalog.access()))
        }
        Some(security) => {
            let (stream, profile, has_tls) = (&mut stream, &mut profile, listener.has_tls);
            let has_transactions = listener.offers_transactions(&view());
            let mut login = Login {
                view,
                has_advanced,
                security,
                stream,
                profile,
                has_tls,
                has_transactions,
                from: peer.ip(),
                user: String::new(),
                is_bare: false,
                unanswered: None,
            };
            let identity = timeout(Security::DEADLINE, login.run()).await;
            Some(identity.map_err(|_| Closed::LoginFailed("it took too long"))??)
        }
    };
    let pass = identity.zip(security).map(|(identity, security)| {
        Box::new(Pass::new(identity, peer.ip(), incarnation, security.newer_rules.clone()))
    });
    Ok(Arrival::new(stream, connection, peer, listener, pass, profile, last_heard))
}

struct Login<'a, V, S> {
    view: V,
    has_advanced: &'a (dyn Fn() + Sync),
    security: &'a Security,
    stream: &'a mut S,
    profile: &'a mut ClientProfile,
    has_tls: bool,
    has_transactions: bool,
    from: IpAddr,
    /// Who it claims to be.
    user: String,
    /// After SaslHandshake v0, tokens travel with a length and nothing else.
    is_bare: bool,
    unanswered: Option<Frame>,
}

impl<V: Fn() -> Arc<View>, S: AsyncRead + AsyncWrite + Unpin> Login<'_, V, S> {
    async fn run(&mut self) -> Result<Principal, Closed> {
        let method = self.handshake().await?;
        let token = self.receive_token().await?;
        let outcome = match method {
            Method::Scram(mechanism) => self.scram(mechanism, &token).await?,
            Method::Plain => self.plain(&token).await.map(|identity| (identity, String::new())),
        };
        self.security.pace(self.from, &self.user, outcome.is_ok()).await;
        if let Ok((identity, last_word)) = outcome {
            return self.send_token(&last_word).await.map(|()| identity);
        }
        sleep(AFTER_A_WRONG_PASSWORD).await;
        if let Some(frame) = self.unanswered.take() {
            let refusal = SaslAuthenticateResponse::default()
                .with_error_code(Code::SaslAuthenticationFailed.code())
                .with_error_message(Some(text(format!("Authentication failed: {Denied}"))));
            self.send(frame.encode_response(&refusal, frame.version)?).await?;
        }
        Err(Closed::WrongPassword)
    }

    async fn handshake(&mut self) -> Result<Method, Closed> {
        let mut frame = self.receive_frame().await?;
        for _ in 0..MOST_API_VERSIONS {
            if frame.api == Api::ApiVersions {
                let response = api_versions(&frame, true, self.has_transactions, self.profile)?;
                self.send(response).await?;
                frame = self.receive_frame().await?;
            }
        }
        let request: SaslHandshakeRequest = decode_only(&frame, Api::SaslHandshake)?;
        let offered = if self.has_tls { &METHODS[..] } else { &METHODS[..METHODS.len() - 1] };
        let chosen = offered.iter().find(|(name, _)| *name == request.mechanism.as_str());
        let response = SaslHandshakeResponse::default()
            .with_mechanisms(offered.iter().map(|&(name, _)| name.into()).collect())
            .with_error_code(chosen.map_or(Code::UnsupportedSaslMechanism.code(), |_| 0));
        self.send(frame.encode_response(&response, frame.version)?).await?;
        self.is_bare = frame.version == 0;
        let &(_, method) = chosen.ok_or(Closed::LoginFailed("use SCRAM, or PLAIN with TLS"))?;
        Ok(method)
    }

    /// Also returns the broker's proof of itself.
    async fn scram(
        &mut self,
        mechanism: Mechanism,
        token: &[u8],
    ) -> Result<Result<(Principal, String), Denied>, Closed> {
        let Ok(hello) = Hello::parse(token) else { return Ok(Err(Denied)) };
        self.user.clone_from(&hello.user);
        let (identity, verifier) =
            self.security.claim(&(self.view)().catalog, &hello.user, mechanism);
        let challenged = hello.challenge(verifier, &format!("{:032x}", rand::random::<u128>()));
        self.send_token(challenged.message()).await?;
        Ok(challenged.finish(&self.receive_token().await?).map(|proof| (identity, proof)))
    }

    async fn plain(&mut self, token: &[u8]) -> Result<Principal, Denied> {
        let fields: Vec<_> = str::from_utf8(token).map_err(|_| Denied)?.splitn(3, '\0').collect();
        let [acting_as, user, password] = fields[..] else { return Err(Denied) };
        if !["", user].contains(&acting_as) {
            return Err(Denied);
        }
        user.clone_into(&mut self.user);
        let (identity, verifiers) = self.security.claim_plain(&(self.view)().catalog, user);
        self.security.check(verifiers, password.into()).await.map(|()| identity)
    }

    async fn receive_token(&mut self) -> Result<Bytes, Closed> {
        if self.is_bare {
            return Ok(self.receive().await?.slice(4..));
        }
        let frame = self.receive_frame().await?;
        let request: SaslAuthenticateRequest = decode_only(&frame, Api::SaslAuthenticate)?;
        self.unanswered = Some(frame);
        Ok(request.auth_bytes)
    }

    async fn send_token(&mut self, token: &str) -> Result<(), Closed> {
        let Some(frame) = self.unanswered.take() else {
            return self.send(finish([&[0; 4], token.as_bytes()].concat())).await;
        };
        let response = SaslAuthenticateResponse::default()
            .with_auth_bytes(token.to_owned().into())
            .with_error_message(None);
        self.send(frame.encode_response(&response, frame.version)?).await
    }

    async fn receive_frame(&mut self) -> Result<Frame, Closed> {
        let bytes = self.receive().await?;
        let (api, _) = Api::of_frame(&bytes)?.ok_or(Closed::LoginFailed("a frame is cut short"))?;
        Frame::parse(api, bytes).map_err(|_| Closed::Malformed { api: api.key() })
    }

    /// One frame, with its length.
    async fn receive(&mut self) -> Result<Bytes, Closed> {
        let size = self.stream.read_i32().await?;
        if size as usize > LARGEST_FRAME {
            return Err(Closed::ImpossibleSize { size });
        }
        let mut frame = size.to_be_bytes().to_vec();
        frame.resize(4 + size as usize, 0);
        self.stream.read_exact(&mut frame[4..]).await?;
        (self.has_advanced)();
        Ok(frame.into())
    }

    async fn send(&mut self, response: Response) -> Result<(), Closed> {
        self.stream.write_all(&response.concat()).await?;
        Ok(self.stream.flush().await?)
    }
}

/// Any request but the one that the login needs next closes the connection.
fn decode_only<T: Decodable>(frame: &Frame, expected: Api) -> Result<T, Closed> {
    if frame.api != expected {
        return Err(Closed::NotLoggedIn { api: frame.api.key() });
    }
    frame.decode()
}
