//! TLS for Kafka clients, with a certificate that follows its files.
//!
//! Invariant: a file that is unreadable, or half replaced, leaves its last good version in use, and holds up no other.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result};
use rustls::ServerConfig;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer};
use rustls::server::danger::ClientCertVerifier;
use rustls::server::{NoServerSessionStorage, WebPkiClientVerifier};
use tokio::runtime::Handle;
use tokio::sync::watch;
use tokio::time::{sleep, timeout};
use tokio_rustls::TlsAcceptor;
use weir_access::Principal;
use weir_kafka::{Closed, Methods, Security};
use weir_node::Event;
use x509_cert::Certificate;
use x509_cert::der::Decode;
use x509_cert::time::Validity;

use super::client_certificates::{CertifiedUsers, refusal};
use super::cryptography;
use super::login_time::LoginTime;
use super::revocation::Certified;
use super::trust::Trust;
use crate::node_handle::NodeHandle;
use crate::settings::{ClientCertificates, Tls};
use crate::socket::{Socket, Tcp};

const LOOK_EVERY: Duration = Duration::from_secs(1);
/// Or for the last quarter of its life, if that is shorter: some are renewed every day.
const WARN_FOR: Duration = Duration::from_secs(14 * 24 * 3600);

#[derive(Clone)]
pub(crate) struct ClientTls {
    configs: watch::Receiver<Configs>,
    client_auth: ClientAuth,
    users: Arc<CertifiedUsers>,
    time: Arc<LoginTime>,
}

/// Whether clients are asked for certificates of their own, as in Kafka's `ssl.client.auth`.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum ClientAuth {
    None,
    Requested,
    Required,
}

/// Without `client_certificates.ca`, which no listener then needs, it has only [`ClientAuth::None`].
pub(super) struct Configs {
    by_client_auth: BTreeMap<ClientAuth, Arc<ServerConfig>>,
    pub trust: Option<Arc<Trust>>,
}

/// By the section of the settings: when the first certificate of its chain expires, in seconds since 1970.
pub(crate) type Expiries = watch::Sender<BTreeMap<String, u64>>;

struct Files {
    section: String,
    certificate: PathBuf,
    key: PathBuf,
    clients: ClientCertificates,
}

/// What the files hold.
#[derive(Clone, Default, PartialEq)]
struct Pem {
    certificate: Vec<u8>,
    key: Vec<u8>,
    client_ca: Option<Vec<u8>>,
    client_crl: Option<Vec<u8>>,
}

/// The files that are replaced together.
#[derive(Clone, Copy)]
enum Part {
    Pair,
    Authorities,
    Revocations,
}

impl Part {
    const ALL: [Self; 3] = [Self::Pair, Self::Authorities, Self::Revocations];
}

impl ClientTls {
    /// `None` if the settings, which are those of `section`, ask for no TLS.
    pub fn start(
        settings: Tls,
        clients: &ClientCertificates,
        section: &str,
        pool: &Handle,
        node: NodeHandle,
        expiries: Expiries,
    ) -> Result<Option<Self>> {
        let Tls { certificate: Some(certificate), key: Some(key) } = settings else {
            return Ok(None);
        };
        let files = Files { section: section.into(), certificate, key, clients: clients.clone() };
        let pem = Part::ALL.iter().try_fold(Pem::default(), |pem, &it| pem.with(it, &files))?;
        let time = Arc::new(LoginTime(node.clone()));
        let (sender, configs) = watch::channel(pem.configs(section, &time)?);
        let users = Arc::new(CertifiedUsers::new(clients)?);
        pool.spawn(follow(files, pem, sender, node, expiries));
        Ok(Some(Self { configs, client_auth: ClientAuth::None, users, time }))
    }

    pub fn for_logins_by(self, methods: Methods) -> Self {
        let client_auth = match (methods.certificate, methods.has_sasl()) {
            (false, _) => ClientAuth::None,
            (true, true) => ClientAuth::Requested,
            (true, false) => ClientAuth::Required,
        };
        Self { client_auth, ..self }
    }

    /// It asks for no client's certificate, whatever the listener does.
    pub fn for_browsers(&self) -> Arc<ServerConfig> {
        self.configs.borrow().by_client_auth[&ClientAuth::None].clone()
    }

    /// Also returns whom the client's certificate names, if it has presented one.
    pub async fn accept(
        &self,
        tcp: Tcp,
    ) -> Result<(Socket, Option<(Principal, Certified)>), Closed> {
        let mut configs = self.configs.clone();
        let config = configs.borrow_and_update().by_client_auth[&self.client_auth].clone();
        let handshake = timeout(Security::DEADLINE, TlsAcceptor::from(config).accept(tcp));
        let tls = handshake.await.map_err(|late| Closed::Io(late.into()))?.map_err(refusal)?;
        let socket = Socket::Encrypted(Box::new(tls.into()));
        let chain = socket.peer_certificates();
        let user = chain.first().map(|it| self.users.principal(it)).transpose()?;
        let certified = user.map(|user| (user, Certified::new(chain, self.time.now(), configs)));
        Ok((socket, certified))
    }
}

async fn follow(
    files: Files,
    mut in_use: Pem,
    configs: watch::Sender<Configs>,
    node: NodeHandle,
    expiries: Expiries,
) {
    let time = Arc::new(LoginTime(node.clone()));
    let reload = |in_use: &mut Pem, part| {
        let pem = in_use.clone().with(part, &files)?;
        if pem != *in_use {
            configs.send_replace(pem.configs(&files.section, &time)?);
            if pem.certificate != in_use.certificate {
                tracing::info!("serving the new certificate in {}", files.certificate.display());
            } else {
                tracing::info!("using the new files of {} and client_certificates", files.section);
            }
            *in_use = pem;
        }
        anyhow::Ok(())
    };
    let (mut raised, section) = (None, &files.section);
    // Each certificate has an alarm of its own, for as long as the process runs.
    let alarm =
        if section == "tls" { "certificate" } else { format!("certificate of {section}").leak() };
    let advice = format!("replace {section}.certificate and {section}.key, which needs no restart");
    loop {
        let stuck = Part::ALL.map(|part| {
            reload(&mut in_use, part).err().map(|why| format!("still serving the old one: {why:#}"))
        });
        let doubt = configs.borrow().trust.as_ref().and_then(|it| it.doubt());
        let first_end = in_use.validities().map(|it| it.not_after.to_unix_duration()).min();
        expiries
            .send_modify(|all| all.extend(first_end.map(|end| (section.clone(), end.as_secs()))));
        let expiry = in_use.expiry(SystemTime::now()).map(|state| format!("it {state}; {advice}"));
        let troubles = [expiry].into_iter().chain(stuck).chain([doubt]).flatten();
        let trouble = troubles.reduce(|one, other| format!("{one}; {other}"));
        if trouble != raised {
            raised = trouble.clone();
            node.tell(Event::Alarm(alarm, trouble));
        }
        sleep(LOOK_EVERY).await;
    }
}

impl Pem {
    /// With that part as its files have it now.
    fn with(mut self, part: Part, files: &Files) -> Result<Self> {
        let read = |file: &Path| {
            weir_input::text::read_bytes(file)
                .with_context(|| format!("cannot read {}", file.display()))
        };
        let ClientCertificates { ca, crl, .. } = &files.clients;
        match part {
            Part::Pair => {
                (self.certificate, self.key) = (read(&files.certificate)?, read(&files.key)?);
            }
            Part::Authorities => self.client_ca = ca.as_deref().map(read).transpose()?,
            Part::Revocations => self.client_crl = crl.as_deref().map(read).transpose()?,
        }
        Ok(self)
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

    fn configs(&self, section: &str, time: &Arc<LoginTime>) -> Result<Configs> {
        let usual = self.config(section, WebPkiClientVerifier::no_client_auth())?;
        let mut configs =
            Configs { by_client_auth: [(ClientAuth::None, Arc::new(usual))].into(), trust: None };
        let Some(ca) = &self.client_ca else { return Ok(configs) };
        let required = Arc::new(Trust::new(ca, self.client_crl.as_deref())?);
        let optional = Arc::new(required.optional());
        configs.trust = Some(required.clone());
        for (auth, clients) in [(ClientAuth::Requested, optional), (ClientAuth::Required, required)]
        {
            let mut config = self.config(section, clients)?;
            config.time_provider = time.clone();
            // A resumed session is not verified again, so it would outlive its certificate.
            config.session_storage = Arc::new(NoServerSessionStorage {});
            config.send_tls13_tickets = 0;
            configs.by_client_auth.insert(auth, Arc::new(config));
        }
        Ok(configs)
    }

    fn config(&self, section: &str, clients: Arc<dyn ClientCertVerifier>) -> Result<ServerConfig> {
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
            .with_client_cert_verifier(clients)
            .with_single_cert(chain, key);
        config.with_context(|| {
            format!("give {section}.certificate and {section}.key a matching pair")
        })
    }
}
