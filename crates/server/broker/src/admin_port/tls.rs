//! TLS on the admin port, beside plain HTTP. A connection's first bytes say which it speaks.
//!
//! A browser gets `tls.certificate`. A command or a broker gets a key that is derived from the cluster's
//! secret, as peers do, so it needs no authority to trust and may dial any name.

use std::io;
use std::sync::Arc;

use rustls::server::{Acceptor, CertificateType};
use rustls::{ClientConfig, ServerConfig};
use tokio::net::TcpStream;
use tokio_rustls::LazyConfigAcceptor;
use tokio_rustls::server::TlsStream;
use weir_access::Secret;
use weir_kafka::audit::{self, Who};

use crate::peers::tls_by_secret;
use crate::security::ClientTls;

/// No request of HTTP begins so.
pub(super) const FIRST_BYTE: u8 = 0x16;

pub(crate) struct AdminTls {
    by_certificate: Option<ClientTls>,
    by_secret: Option<Arc<ServerConfig>>,
}

/// The key is not the peer port's, so a call to one cannot be led to the other.
pub(super) fn by_secret(secret: &Secret) -> (ClientConfig, ServerConfig) {
    tls_by_secret(secret, b"admin port")
}

impl AdminTls {
    pub fn new(by_certificate: Option<ClientTls>, secret: Option<&Secret>) -> Self {
        Self { by_certificate, by_secret: secret.map(|it| by_secret(it).1.into()) }
    }

    pub(super) async fn accept(&self, stream: TcpStream) -> io::Result<TlsStream<TcpStream>> {
        let from = stream.peer_addr()?;
        let start = LazyConfigAcceptor::new(Acceptor::default(), stream).await?;
        let claims_secret =
            start.client_hello().server_cert_types() == Some(&[CertificateType::RawPublicKey]);
        let config = match claims_secret {
            true => self.by_secret.clone(),
            false => self.by_certificate.as_ref().map(ClientTls::config_for_browsers),
        };
        let accepted = start.into_stream(config.ok_or(io::ErrorKind::Unsupported)?).await;
        accepted.inspect_err(|error| {
            if claims_secret && error.kind() == io::ErrorKind::InvalidData {
                let why = "it does not hold the cluster's secret";
                audit::failed_login(Who { user: None, from }, "admin", why);
            }
        })
    }
}
