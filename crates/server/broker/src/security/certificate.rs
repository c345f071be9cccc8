//! TLS for Kafka clients, with a certificate that follows its files.
//!
//! Invariant: files that are unreadable, or half replaced, leave the last good certificate in use.

use std::collections::BTreeMap;
use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result};
use rustls::ServerConfig;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer};
use tokio::runtime::Handle;
use tokio::sync::watch;
use tokio::time::{sleep, timeout};
use tokio_rustls::TlsAcceptor;
use weir_kafka::Security;
use weir_node::Event;
use x509_cert::Certificate;
use x509_cert::der::Decode;
use x509_cert::time::Validity;

use super::cryptography;
use crate::node_handle::NodeHandle;
use crate::settings::Tls;
use crate::socket::{Socket, Tcp};

const LOOK_EVERY: Duration = Duration::from_secs(1);
/// Or for the last quarter of its life, if that is shorter: some are renewed every day.
const WARN_FOR: Duration = Duration::from_secs(14 * 24 * 3600);

#[derive(Clone)]
pub(crate) struct ClientTls {
    acceptor: watch::Receiver<TlsAcceptor>,
}

/// By the section of the settings: when the first certificate of its chain expires, in seconds since 1970.
pub(crate) type Expiries = watch::Sender<BTreeMap<String, u64>>;

struct Files {
    section: String,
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
    /// `None` if the settings, which are those of `section`, ask for no TLS.
    pub fn start(
        settings: Tls,
        section: &str,
        pool: &Handle,
        node: NodeHandle,
        expiries: Expiries,
    ) -> Result<Option<Self>> {
        let Tls { certificate: Some(certificate), key: Some(key) } = settings else {
            return Ok(None);
        };
        let files = Files { section: section.into(), certificate, key };
        let pem = Pem::read(&files)?;
        let (sender, acceptor) = watch::channel(pem.acceptor(section)?);
        pool.spawn(follow(files, pem, sender, node, expiries));
        Ok(Some(Self { acceptor }))
    }

    pub async fn accept(&self, tcp: Tcp) -> io::Result<Socket> {
        let acceptor = self.acceptor.borrow().clone();
        let tls = timeout(Security::DEADLINE, acceptor.accept(tcp)).await??;
        Ok(Socket::Encrypted(Box::new(tls.into())))
    }
}

async fn follow(
    files: Files,
    mut in_use: Pem,
    acceptor: watch::Sender<TlsAcceptor>,
    node: NodeHandle,
    expiries: Expiries,
) {
    let reload = |in_use: &mut Pem| {
        let pem = Pem::read(&files)?;
        if pem != *in_use {
            acceptor.send_replace(pem.acceptor(&files.section)?);
            *in_use = pem;
            tracing::info!("serving the new certificate in {}", files.certificate.display());
        }
        anyhow::Ok(())
    };
    let (mut raised, section) = (None, &files.section);
    // Each certificate has an alarm of its own, for as long as the process runs.
    let alarm =
        if section == "tls" { "certificate" } else { format!("certificate of {section}").leak() };
    let advice = format!("replace {section}.certificate and {section}.key, which needs no restart");
    loop {
        let stuck =
            reload(&mut in_use).err().map(|why| format!("still serving the old one: {why:#}"));
        let first_end = in_use.validities().map(|it| it.not_after.to_unix_duration()).min();
        expiries
            .send_modify(|all| all.extend(first_end.map(|end| (section.clone(), end.as_secs()))));
        let expiry = in_use.expiry(SystemTime::now()).map(|state| format!("it {state}; {advice}"));
        let trouble =
            expiry.into_iter().chain(stuck).reduce(|one, other| format!("{one}; {other}"));
        if trouble != raised {
            raised = trouble.clone();
            node.tell(Event::Alarm(alarm, trouble));
        }
        sleep(LOOK_EVERY).await;
    }
}

impl Pem {
    fn read(files: &Files) -> Result<Self> {
        let read = |file: &Path| {
            weir_input::text::read_bytes(file)
                .with_context(|| format!("cannot read {}", file.display()))
        };
        Ok(Self { certificate: read(&files.certificate)?, key: read(&files.key)? })
    }

    fn validities(&self) -> impl Iterator<Item = Validity> {
        let chain = CertificateDer::pem_slice_iter(&self.certificate).flatten();
        chain
            .filter_map(|der| Some(*Certificate::from_der(&der).ok()?.tbs_certificate().validity()))
    }

    /// What to say of the first certificate in the chain that clients refuse, or soon will.
    fn expiry(&self, now: SystemTime) -> Option<String> {
        let now = now.duration_since(SystemTime::UNIX_EPOCH).ok()?;
        self.validities().find_map(|Validity { not_before, not_after, .. }| {
            let (start, end) = (not_before.to_unix_duration(), not_after.to_unix_duration());
            if now > end {
                Some(format!("expired at {not_after}, so clients refuse it"))
            } else if now < start {
                Some(format!("is not valid until {not_before}, so clients refuse it"))
            } else if end - now < WARN_FOR.min((end - start) / 4) {
                Some(format!("expires at {not_after}"))
            } else {
                None
            }
        })
    }

    fn acceptor(&self, section: &str) -> Result<TlsAcceptor> {
        // The parser's errors quote the file, so they are dropped.
        let chain = CertificateDer::pem_slice_iter(&self.certificate).collect::<Result<_, _>>();
        let chain = chain
            .ok()
            .with_context(|| format!("give {section}.certificate a PEM file of certificates"))?;
        let key = PrivateKeyDer::from_pem_slice(&self.key).ok();
        let key = key.with_context(|| {
            format!("give {section}.key a PEM file with a private key and no passphrase")
        })?;
        let config = ServerConfig::builder_with_provider(cryptography())
            .with_safe_default_protocol_versions()?
            .with_no_client_auth()
            .with_single_cert(chain, key);
        Ok(Arc::new(config.with_context(|| {
            format!("give {section}.certificate and {section}.key a matching pair")
        })?)
        .into())
    }
}
