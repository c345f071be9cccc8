//! TLS and a login, for a cluster that asks for them. They hold for the whole process.
//!
//! The login is PLAIN: it needs no answer to go on, so it is just bytes sent ahead of the first
//! request. Once a client is in, a broker treats every mechanism alike.

use std::path::PathBuf;
use std::sync::{Arc, OnceLock};

use anyhow::{Context, Result};
use kafka_protocol::messages::{RequestHeader, SaslAuthenticateRequest, SaslHandshakeRequest};
use kafka_protocol::protocol::{Encodable, Request};
use rustls::pki_types::CertificateDer;
use rustls::pki_types::pem::PemObject;
use rustls::{ClientConfig, ClientConnection, RootCertStore};

use super::Address;
use crate::primitives::put_frame;

static SECURITY: OnceLock<Security> = OnceLock::new();

#[derive(Debug, clap::Args)]
pub struct SecurityArgs {
    /// Uses TLS, trusting these certificates.
    #[arg(long, value_name = "FILE.pem")]
    pub tls_ca: Option<PathBuf>,
    /// Logs in with SASL PLAIN, and the password in this file
    #[arg(long, value_name = "FILE", requires = "tls_ca")]
    pub password_file: Option<PathBuf>,
    /// Whom to log in as
    #[arg(long, default_value = "admin")]
    pub user: String,
}

pub struct Security {
    pub tls: Arc<ClientConfig>,
    pub login: Login,
}

/// Empty if there is no password.
#[derive(Default)]
pub struct Login {
    pub requests: Vec<u8>,
    /// How many responses they get.
    pub responses: usize,
}

impl SecurityArgs {
    pub fn install(&self) -> Result<()> {
        let Some(file) = &self.tls_ca else { return Ok(()) };
        let mut roots = RootCertStore::empty();
        for certificate in CertificateDer::pem_file_iter(file).context("reading --tls-ca")? {
            roots.add(certificate?)?;
        }
        #[allow(deprecated, reason = "ring lacks post-quantum key exchange, but builds anywhere")]
        let provider = Arc::new(rustls::crypto::ring::default_provider());
        let tls = ClientConfig::builder_with_provider(provider)
            .with_safe_default_protocol_versions()?
            .with_root_certificates(roots)
            .with_no_client_auth();
        let mut login = Login::default();
        if let Some(file) = &self.password_file {
            let password = std::fs::read_to_string(file).context("reading --password-file")?;
            let token = format!("\0{}\0{}", self.user, password.trim());
            put(
                &mut login.requests,
                SaslHandshakeRequest::default().with_mechanism("PLAIN".into()),
            )?;
            put(
                &mut login.requests,
                SaslAuthenticateRequest::default().with_auth_bytes(token.into()),
            )?;
            login.responses = 2;
        }
        SECURITY.get_or_init(|| Security { tls: Arc::new(tls), login });
        Ok(())
    }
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
        std::io::Write::write_all(&mut session.writer(), &self.login.requests)?;
        Ok(Box::new(session))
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
