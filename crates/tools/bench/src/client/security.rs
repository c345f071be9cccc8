//! TLS and a login, for a cluster that asks for them. They hold for the whole process.

use std::path::PathBuf;
use std::sync::{Arc, OnceLock};

use anyhow::{Context, Result};
use kafka_protocol::messages::{
    RequestHeader, SaslAuthenticateRequest, SaslAuthenticateResponse, SaslHandshakeRequest,
    SaslHandshakeResponse,
};
use kafka_protocol::protocol::{Decodable, Encodable, Request};
use rustls::{ClientConfig, ClientConnection};
use weir_client::{Address, Connection, Conversation, Dialer, Login, Mechanism, trusting};

use super::{client_id, unless_refused};
use crate::primitives::put_frame;

static SECURITY: OnceLock<Security> = OnceLock::new();

#[derive(Debug, clap::Args)]
pub struct SecurityArgs {
    /// Uses TLS, trusting these certificates.
    #[arg(long, value_name = "FILE.pem", env = "WEIR_TLS_CA")]
    pub tls_ca: Option<PathBuf>,
    /// Logs in with the password in this file
    #[arg(long, value_name = "FILE", env = "WEIR_PASSWORD_FILE", requires = "tls_ca")]
    pub password_file: Option<PathBuf>,
    /// Whom to log in as
    #[arg(long, env = "WEIR_USER", default_value = "admin")]
    pub user: String,
    /// PLAIN, SCRAM-SHA-256 or SCRAM-SHA-512
    #[arg(long, env = "WEIR_MECHANISM", default_value = "PLAIN")]
    pub mechanism: Mechanism,
}

pub struct Security {
    tls: Arc<ClientConfig>,
    dialer: Dialer,
}

/// A login on a socket that does not block.
pub struct Greeting {
    login: &'static Login,
    conversation: Conversation,
    is_offer_answered: bool,
}

impl SecurityArgs {
    pub fn install(&self) -> Result<()> {
        let Some(file) = &self.tls_ca else { return Ok(()) };
        let tls = trusting(Some(file))?;
        let mut dialer = Dialer { tls: Some(tls.clone()), ..open() };
        if let Some(file) = &self.password_file {
            let password =
                weir_input::text::read_password(file).context("reading --password-file")?;
            let user = weir_input::user_name(&self.user).into();
            dialer.login = Some(Login { user, password, mechanism: self.mechanism });
        }
        SECURITY.get_or_init(|| Security { tls, dialer });
        Ok(())
    }
}

pub async fn connect(address: &Address) -> Result<Connection> {
    Security::get().map_or(&open(), |security| &security.dialer).connect(address).await
}

pub fn dialer() -> Dialer {
    Security::get().map_or_else(open, |security| security.dialer.clone())
}

fn open() -> Dialer {
    Dialer { client_id: client_id(), tls: None, login: None }
}

impl Security {
    pub fn get() -> Option<&'static Self> {
        SECURITY.get()
    }

    /// For a socket that does not block. What is written to it waits for the handshake.
    pub fn session(&self, address: &Address) -> std::io::Result<Box<ClientConnection>> {
        let session = ClientConnection::new(self.tls.clone(), address.certified_name()?);
        let mut session = session.map_err(std::io::Error::other)?;
        session.set_buffer_limit(None);
        Ok(Box::new(session))
    }

    /// Begins a login, if there is a password, and adds its first requests to `out`.
    pub fn greet(&'static self, out: &mut Vec<u8>) -> Result<Option<Box<Greeting>>> {
        let Some(login) = &self.dialer.login else { return Ok(None) };
        let (message, conversation) = login.begin();
        put(out, SaslHandshakeRequest::default().with_mechanism(login.mechanism.name().into()))?;
        put(out, SaslAuthenticateRequest::default().with_auth_bytes(message.into()))?;
        Ok(Some(Box::new(Greeting { login, conversation, is_offer_answered: false })))
    }
}

impl Greeting {
    /// Takes a response, and adds any further request to `out`. Says whether the login is complete.
    pub fn hear(&mut self, response: &[u8], out: &mut Vec<u8>) -> Result<bool> {
        let mut body = response.get(4..).context("a response has no correlation id")?;
        if !std::mem::replace(&mut self.is_offer_answered, true) {
            unless_refused(SaslHandshakeResponse::decode(&mut body, 1)?.error_code)?;
            return Ok(false);
        }
        let answer = SaslAuthenticateResponse::decode(&mut body, 1)?;
        unless_refused(answer.error_code)?;
        let Some(next) = self.login.hear(&mut self.conversation, &answer.auth_bytes)? else {
            return Ok(true);
        };
        put(out, SaslAuthenticateRequest::default().with_auth_bytes(next.into()))?;
        Ok(false)
    }
}

fn put<R: Request>(out: &mut Vec<u8>, request: R) -> Result<()> {
    let header = RequestHeader::default().with_request_api_key(R::KEY).with_request_api_version(1);
    put_frame(out, |out| header.encode(out, 1).and_then(|()| request.encode(out, 1)))
}
