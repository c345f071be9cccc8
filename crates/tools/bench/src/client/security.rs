//! TLS and a login, for a cluster that asks for them. They hold for the whole process.
//!
//! The login is PLAIN: it needs no answer to go on, so it is just bytes sent ahead of a producer's
//! first request. Once a client is in, a broker treats every mechanism alike.

use std::path::PathBuf;
use std::sync::{Arc, OnceLock};

use anyhow::{Context, Result};
use kafka_protocol::messages::{RequestHeader, SaslAuthenticateRequest, SaslHandshakeRequest};
use kafka_protocol::protocol::{Encodable, Request};
use rustls::{ClientConfig, ClientConnection};
use weir_client::{Address, Connection, Dialer, Login, Mechanism, trusting};

use super::client_id;
use crate::primitives::put_frame;

static SECURITY: OnceLock<Security> = OnceLock::new();

#[derive(Debug, clap::Args)]
pub struct SecurityArgs {
    /// Uses TLS, trusting these certificates.
    #[arg(long, value_name = "FILE.pem", env = "WEIR_TLS_CA")]
    pub tls_ca: Option<PathBuf>,
    /// Logs in with SASL PLAIN, and the password in this file
    #[arg(long, value_name = "FILE", env = "WEIR_PASSWORD_FILE", requires = "tls_ca")]
    pub password_file: Option<PathBuf>,
    /// Whom to log in as
    #[arg(long, env = "WEIR_USER", default_value = "admin")]
    pub user: String,
}

pub struct Security {
    tls: Arc<ClientConfig>,
    dialer: Dialer,
    /// The requests of a login. Empty if there is no password.
    login: Vec<u8>,
}

impl SecurityArgs {
    pub fn install(&self) -> Result<()> {
        let Some(file) = &self.tls_ca else { return Ok(()) };
        let tls = trusting(Some(file))?;
        let mut dialer = Dialer { tls: Some(tls.clone()), ..open() };
        let mut requests = Vec::new();
        if let Some(file) = &self.password_file {
            let password =
                weir_input::text::read_password(file).context("reading --password-file")?;
            let user = weir_input::user_name(&self.user).into();
            let login = Login { user, password, mechanism: Mechanism::Plain };
            let token = login.plain_token().into();
            put(&mut requests, SaslHandshakeRequest::default().with_mechanism("PLAIN".into()))?;
            put(&mut requests, SaslAuthenticateRequest::default().with_auth_bytes(token))?;
            dialer.login = Some(login);
        }
        SECURITY.get_or_init(|| Security { tls, dialer, login: requests });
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
        std::io::Write::write_all(&mut session.writer(), &self.login)?;
        Ok(Box::new(session))
    }

    /// How many responses a session gets before that to its own first request.
    pub fn login_responses(&self) -> usize {
        if self.login.is_empty() { 0 } else { 2 }
    }
}

/// Both responses have their error code right after the correlation id.
pub fn is_welcome(response: &[u8]) -> bool {
    response.get(4..6) == Some(&[0, 0])
}

fn put<R: Request>(out: &mut Vec<u8>, request: R) -> Result<()> {
    let header = RequestHeader::default().with_request_api_key(R::KEY).with_request_api_version(1);
    put_frame(out, |out| header.encode(out, 1).and_then(|()| request.encode(out, 1)))
}
