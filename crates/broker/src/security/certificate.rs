//! TLS for Kafka clients, with a certificate that follows its files.
//!
//! Invariant: files that are unreadable, or half replaced, leave the last good certificate in use.

use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use rustls::ServerConfig;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer};
use tokio::net::TcpStream;
use tokio::runtime::Handle;
use tokio::sync::watch;
use tokio::time::{sleep, timeout};
use tokio_rustls::TlsAcceptor;
use tokio_rustls::server::TlsStream;
use weir_node::Event;
use weir_wire::Security;

use super::{Tls, cryptography};
use crate::node_thread::NodeHandle;

const LOOK_EVERY: Duration = Duration::from_secs(1);

#[derive(Clone)]
pub(crate) struct ClientTls {
    acceptor: watch::Receiver<TlsAcceptor>,
    pool: Handle,
}

struct Files {
    certificate: PathBuf,
    key: PathBuf,
}

/// What the two files hold.
#[derive(PartialEq)]
struct Pem {
    certificate: Vec<u8>,
    key: Vec<u8>,
}

impl ClientTls {
    /// `None` if the settings ask for no TLS.
    pub fn start(settings: &Tls, pool: &Handle, node: NodeHandle) -> Result<Option<Self>> {
        let Tls { certificate: Some(certificate), key: Some(key) } = settings.clone() else {
            return Ok(None);
        };
        let files = Files { certificate, key };
        let pem = Pem::read(&files)?;
        let (sender, acceptor) = watch::channel(pem.acceptor()?);
        pool.spawn(follow(files, pem, sender, node));
        Ok(Some(Self { acceptor, pool: pool.clone() }))
    }

    /// A handshake takes as much processor as hundreds of produces, so it runs on other threads.
    pub async fn accept(&self, stream: TcpStream) -> io::Result<Box<TlsStream<TcpStream>>> {
        let acceptor = self.acceptor.borrow().clone();
        let handshake = async move {
            Ok(Box::new(timeout(Security::DEADLINE, acceptor.accept(stream)).await??))
        };
        self.pool.spawn(handshake).await?
    }
}

async fn follow(
    files: Files,
    mut in_use: Pem,
    acceptor: watch::Sender<TlsAcceptor>,
    node: NodeHandle,
) {
    let mut reload = || {
        let pem = Pem::read(&files)?;
        if pem != in_use {
            acceptor.send_replace(pem.acceptor()?);
            in_use = pem;
            tracing::info!("serving the new certificate in {}", files.certificate.display());
        }
        anyhow::Ok(())
    };
    let mut raised = None;
    loop {
        sleep(LOOK_EVERY).await;
        let trouble = reload().err().map(|why| format!("still serving the old one: {why:#}"));
        if trouble != raised {
            raised = trouble.clone();
            node.tell(Event::Alarm("certificate", trouble));
        }
    }
}

impl Pem {
    fn read(files: &Files) -> Result<Self> {
        let read = |file: &Path| {
            std::fs::read(file).with_context(|| format!("cannot read {}", file.display()))
        };
        Ok(Self { certificate: read(&files.certificate)?, key: read(&files.key)? })
    }

    fn acceptor(&self) -> Result<TlsAcceptor> {
        // The parser's errors quote the file, so they are dropped.
        let chain = CertificateDer::pem_slice_iter(&self.certificate).collect::<Result<_, _>>();
        let chain = chain.ok().context("give tls.certificate a PEM file of certificates")?;
        let key = PrivateKeyDer::from_pem_slice(&self.key).ok();
        let key = key.context("give tls.key a PEM file with a private key and no passphrase")?;
        let config = ServerConfig::builder_with_provider(cryptography())
            .with_safe_default_protocol_versions()?
            .with_no_client_auth()
            .with_single_cert(chain, key);
        Ok(Arc::new(config.context("give tls.certificate and tls.key a matching pair")?).into())
    }
}
