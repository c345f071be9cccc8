//! SASL: the client names a mechanism, and the two sides trade tokens until it has proved who it is.
//!
//! Invariant: a stranger costs one small frame of memory, for one deadline. No byte beyond the
//! exchange is read, so a client may send its first requests right behind it.

use std::time::Duration;

use bytes::Bytes;
use kafka_protocol::messages::{
    SaslAuthenticateRequest, SaslAuthenticateResponse, SaslHandshakeRequest, SaslHandshakeResponse,
};
use kafka_protocol::protocol::Decodable;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::time::{sleep, timeout};
use weir_access::{Denied, Hello, Identity, Mechanism, Verifier};

use super::{Pass, Security};
use crate::api::Api;
use crate::call::{Call, Client, Response, finish, text};
use crate::codes::Code;
use crate::dispatch::api_versions;
use crate::frame::Frame;
use crate::{Backend, Closed, Wire};

const LARGEST_FRAME: usize = 4 << 10;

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

pub async fn log_in<B: Backend>(
    wire: &Wire<B>,
    security: &Security,
    client: &Client,
    stream: &mut (impl AsyncRead + AsyncWrite + Unpin),
) -> Result<Box<Pass>, Closed> {
    let mut login = Login { wire, security, client, stream, is_bare: false, unanswered: None };
    let identity = timeout(Security::DEADLINE, login.run()).await;
    let identity = identity.map_err(|_| Closed::LoginFailed("it took too long"))??;
    Ok(Box::new(Pass::new(identity, client.peer.ip())))
}

struct Login<'a, B, S> {
    wire: &'a Wire<B>,
    security: &'a Security,
    client: &'a Client,
    stream: &'a mut S,
    /// After SaslHandshake v0, tokens travel with a length and nothing else.
    is_bare: bool,
    unanswered: Option<Call<'a, B>>,
}

impl<'a, B: Backend, S: AsyncRead + AsyncWrite + Unpin> Login<'a, B, S> {
    async fn run(&mut self) -> Result<Identity, Closed> {
        let method = self.handshake().await?;
        let token = self.receive_token().await?;
        let outcome = match method {
            Method::Scram(mechanism) => self.scram(mechanism, &token).await?,
            Method::Plain => self.plain(&token).await.map(|identity| (identity, String::new())),
        };
        if let Ok((identity, last_word)) = outcome {
            return self.send_token(&last_word).await.map(|()| identity);
        }
        sleep(AFTER_A_WRONG_PASSWORD).await;
        if let Some(call) = self.unanswered.take() {
            let refusal = SaslAuthenticateResponse::default()
                .with_error_code(Code::SaslAuthenticationFailed.code())
                .with_error_message(Some(text(format!("Authentication failed: {Denied}"))));
            self.send(call.encode(&refusal, call.version())?).await?;
        }
        Err(Closed::LoginFailed("wrong user name or password"))
    }

    async fn handshake(&mut self) -> Result<Method, Closed> {
        let mut call = self.receive_call().await?;
        while call.frame.api == Api::ApiVersions {
            self.send(api_versions(&call)?).await?;
            call = self.receive_call().await?;
        }
        let request: SaslHandshakeRequest = decode_only(&call, Api::SaslHandshake)?;
        let offered =
            if self.security.has_tls { &METHODS[..] } else { &METHODS[..METHODS.len() - 1] };
        let chosen = offered.iter().find(|(name, _)| *name == request.mechanism.as_str());
        let response = SaslHandshakeResponse::default()
            .with_mechanisms(offered.iter().map(|&(name, _)| name.into()).collect())
            .with_error_code(chosen.map_or(Code::UnsupportedSaslMechanism.code(), |_| 0));
        self.send(call.encode(&response, call.version())?).await?;
        self.is_bare = call.version() == 0;
        let &(_, method) = chosen.ok_or(Closed::LoginFailed("use SCRAM, or PLAIN with TLS"))?;
        Ok(method)
    }

    /// Also returns the broker's proof of itself.
    async fn scram(
        &mut self,
        mechanism: Mechanism,
        token: &[u8],
    ) -> Result<Result<(Identity, String), Denied>, Closed> {
        let Ok(hello) = Hello::parse(token) else { return Ok(Err(Denied)) };
        let (identity, verifier) = self.claim(&hello.user, &[mechanism]);
        let challenged = hello.challenge(verifier, &format!("{:032x}", rand::random::<u128>()));
        self.send_token(challenged.message()).await?;
        Ok(challenged.finish(&self.receive_token().await?).map(|proof| (identity, proof)))
    }

    async fn plain(&self, token: &[u8]) -> Result<Identity, Denied> {
        let fields: Vec<_> = str::from_utf8(token).map_err(|_| Denied)?.splitn(3, '\0').collect();
        let [acting_as, user, password] = fields[..] else { return Err(Denied) };
        if !["", user].contains(&acting_as) {
            return Err(Denied);
        }
        let (identity, verifier) = self.claim(user, &Mechanism::ALL);
        self.security.check(verifier, password.into()).await.map(|()| identity)
    }

    fn claim(&self, user: &str, mechanisms: &[Mechanism]) -> (Identity, Verifier) {
        self.security.gate.claim(self.wire.backend.view().catalog.access(), user, mechanisms)
    }

    async fn receive_token(&mut self) -> Result<Bytes, Closed> {
        if self.is_bare {
            return Ok(self.receive().await?.slice(4..));
        }
        let call = self.receive_call().await?;
        let request: SaslAuthenticateRequest = decode_only(&call, Api::SaslAuthenticate)?;
        self.unanswered = Some(call);
        Ok(request.auth_bytes)
    }

    async fn send_token(&mut self, token: &str) -> Result<(), Closed> {
        let Some(call) = self.unanswered.take() else {
            return self.send(finish([&[0; 4], token.as_bytes()].concat())).await;
        };
        let response = SaslAuthenticateResponse::default()
            .with_auth_bytes(token.to_owned().into())
            .with_error_message(None);
        self.send(call.encode(&response, call.version())?).await
    }

    async fn receive_call(&mut self) -> Result<Call<'a, B>, Closed> {
        let bytes = self.receive().await?;
        let (api, _) = Api::of_frame(&bytes)?.ok_or(Closed::LoginFailed("a frame is cut short"))?;
        let frame = Frame::parse(api, bytes).map_err(|_| Closed::Malformed { api: api.key() })?;
        Ok(Call { wire: self.wire, client: self.client, frame })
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
        Ok(frame.into())
    }

    async fn send(&mut self, response: Response) -> Result<(), Closed> {
        self.stream.write_all(&response.concat()).await?;
        Ok(self.stream.flush().await?)
    }
}

/// Any request but the one that the login needs next closes the connection.
fn decode_only<B: Backend, T: Decodable>(call: &Call<B>, expected: Api) -> Result<T, Closed> {
    if call.frame.api != expected {
        return Err(Closed::NotLoggedIn { api: call.frame.api.key() });
    }
    call.decode()
}
