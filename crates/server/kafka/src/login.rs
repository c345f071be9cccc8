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
use tokio::time::{Instant, sleep, timeout};
use weir_access::{Denied, Hello, Mechanism, Principal};
use weir_node::View;

use crate::api::Api;
use crate::api_versions::api_versions;
use crate::client::last_heard::LastHeard;
use crate::codes::Code;
use crate::frame::Frame;
use crate::pass::Pass;
use crate::pass::tokens::{OAUTHBEARER, TokenSession, lifetime_ms};
use crate::quirks::profile::ClientProfile;
use crate::response::{Response, finish};
use crate::security::failure;
use crate::{Arrival, Closed, ConnectionId, Listener, Methods, Security, audit};

const LARGEST_FRAME: usize = 4 << 10;
/// A client asks again only to step down to a version that we have.
const MOST_API_VERSIONS: usize = 4;

/// Slows down a guesser, and a client that would otherwise retry in a tight loop.
const BEFORE_A_REFUSAL: Duration = Duration::from_millis(100);

const METHODS: [(&str, Method); 4] = [
    ("SCRAM-SHA-256", Method::Scram(Mechanism::Sha256)),
    ("SCRAM-SHA-512", Method::Scram(Mechanism::Sha512)),
    ("PLAIN", Method::Plain),
    (OAUTHBEARER, Method::Bearer),
];

#[derive(Clone, Copy)]
enum Method {
    Scram(Mechanism),
    Plain,
    Bearer,
}

impl Method {
    fn is_offered_by(self, Listener { methods, has_tls, .. }: &Listener) -> bool {
        match self {
            Self::Scram(_) => methods.password,
            Self::Plain => methods.password && *has_tls,
            Self::Bearer => methods.oauth,
        }
    }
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
    let mut session = None;
    let identity = match security {
        None => None,
        Some(security) if listener.methods == Methods::NONE => {
            Some(security.gate.anonymous(view().catalog.access()))
        }
        Some(_) if !listener.methods.has_sasl() => {
            return Err(Closed::LoginFailed("this listener takes only certificates"));
        }
        Some(security) => {
            let (stream, profile, listener) = (&mut stream, &mut profile, &listener);
            let mut login = Login {
                view,
                has_advanced,
                security,
                stream,
                profile,
                listener,
                largest_frame: LARGEST_FRAME,
                from: peer.ip(),
                user: String::new(),
                is_bare: false,
                unanswered: None,
                expiry: None,
            };
            let identity = timeout(Security::DEADLINE, login.run()).await;
            session = login.expiry.map(TokenSession::until);
            Some(identity.map_err(|_| Closed::LoginFailed("it took too long"))??)
        }
    };
    let pass = identity.zip(security).map(|(identity, security)| {
        let mut pass = Pass::new(identity, peer.ip(), incarnation, security.newer_rules.clone());
        pass.session = session;
        Box::new(pass)
    });
    Ok(Arrival::new(stream, connection, peer, listener, pass, profile, last_heard))
}

/// For a client whose certificate has shown TLS who it is. It uses no SASL.
pub fn log_in_by_certificate<S: AsyncRead + AsyncWrite + Unpin>(
    security: &Security,
    identity: Principal,
    view: &View,
    stream: S,
    connection: ConnectionId,
    peer: SocketAddr,
    listener: Listener,
) -> Arrival<S> {
    assert!(listener.methods.certificate, "no other listener asks for one");
    let (incarnation, newer_rules) = (view.catalog.incarnation(), security.newer_rules.clone());
    let pass = Some(Box::new(Pass::new(identity, peer.ip(), incarnation, newer_rules)));
    Arrival::new(stream, connection, peer, listener, pass, Default::default(), LastHeard::default())
}

struct Login<'a, V, S> {
    view: V,
    has_advanced: &'a (dyn Fn() + Sync),
    security: &'a Security,
    stream: &'a mut S,
    profile: &'a mut ClientProfile,
    listener: &'a Listener,
    largest_frame: usize,
    from: IpAddr,
    /// Who it claims to be.
    user: String,
    /// After SaslHandshake v0, tokens travel with a length and nothing else.
    is_bare: bool,
    unanswered: Option<Frame>,
    /// Of the bearer token that has been accepted.
    expiry: Option<Instant>,
}

impl<V: Fn() -> Arc<View>, S: AsyncRead + AsyncWrite + Unpin> Login<'_, V, S> {
    async fn run(&mut self) -> Result<Principal, Closed> {
        let method = self.handshake().await?;
        let token = self.receive_token().await?;
        let mut began = Instant::now();
        let outcome = match method {
            Method::Scram(mechanism) => {
                let outcome = self.scram(mechanism, &token).await?;
                // Its client chooses how long the exchange takes.
                began = Instant::now();
                outcome
            }
            Method::Plain => self.plain(&token).await.map(|identity| (identity, String::new())),
            Method::Bearer => return self.bearer(&token).await,
        };
        if !self.security.may_tell(began, self.from, &self.user, outcome.is_ok()).await {
            // A refusal would end a client whose password is right.
            return Err(Closed::LoginFailed(
                "its address has tried too many passwords for its user",
            ));
        }
        if let Ok((identity, last_word)) = outcome {
            return self.send_token(&last_word).await.map(|()| identity);
        }
        self.refuse(&Denied.to_string()).await?;
        let user = audit::known_user((self.view)().catalog.access(), &self.user).map(String::from);
        Err(Closed::WrongPassword { user })
    }

    /// Where Kafka takes a further round trip to say `invalid_token`, this says at once what is wrong.
    async fn bearer(&mut self, message: &[u8]) -> Result<Principal, Closed> {
        let tokens = self.security.tokens.as_ref().expect("the listener takes them");
        match tokens.check(message).await {
            Ok((identity, expiry)) => {
                self.expiry = Some(expiry);
                self.send_token("").await.map(|()| identity)
            }
            Err(why @ Closed::BadToken(_)) => self.refuse(&why.to_string()).await.and(Err(why)),
            Err(why) => Err(why),
        }
    }

    async fn refuse(&mut self, why: &str) -> Result<(), Closed> {
        sleep(BEFORE_A_REFUSAL).await;
        if let Some(frame) = self.unanswered.take() {
            // A guesser who has hung up by now has failed all the same.
            let _ = self.send(frame.encode_response(&failure(why), frame.version)?).await;
        }
        Ok(())
    }

    async fn handshake(&mut self) -> Result<Method, Closed> {
        let mut frame = self.receive_frame().await?;
        for _ in 0..MOST_API_VERSIONS {
            if frame.api == Api::ApiVersions {
                let response = api_versions(
                    &frame,
                    true,
                    self.listener.offers_transactions(&(self.view)()),
                    self.profile,
                )?;
                self.send(response).await?;
                frame = self.receive_frame().await?;
            }
        }
        let request: SaslHandshakeRequest = decode_only(&frame, Api::SaslHandshake)?;
        let offered =
            Vec::from_iter(METHODS.into_iter().filter(|(_, it)| it.is_offered_by(self.listener)));
        let chosen = offered.iter().find(|(name, _)| *name == request.mechanism.as_str());
        let response = SaslHandshakeResponse::default()
            .with_mechanisms(offered.iter().map(|&(name, _)| name.into()).collect())
            .with_error_code(chosen.map_or(Code::UnsupportedSaslMechanism.code(), |_| 0));
        self.send(frame.encode_response(&response, frame.version)?).await?;
        self.is_bare = frame.version == 0;
        let &(_, method) = chosen.ok_or(Closed::LoginFailed(
            "its mechanism is not among this listener's methods, or is PLAIN without TLS",
        ))?;
        if let Method::Bearer = method {
            self.largest_frame = Api::SaslAuthenticate.max_bytes();
        }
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
            .with_session_lifetime_ms(self.expiry.map_or(0, lifetime_ms))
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
        if size as usize > self.largest_frame {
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
