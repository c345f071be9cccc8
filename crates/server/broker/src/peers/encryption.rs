//! TLS 1.3 between brokers, with no certificates to issue or renew.
//!
//! Every broker derives the same Ed25519 key from the cluster's secret, presents it as a raw public
//! key (RFC 7250), and accepts no other from either side.
//!
//! While the secret is being changed, a broker has two keys. The dialler lists its own as ALPN
//! protocols, the answerer its own as certificate authorities, and each presents one that both have.

use std::io;
use std::sync::Arc;

use rustls::client::ResolvesClientCert;
use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::crypto::ring::sign::any_eddsa_type;
use rustls::crypto::verify_tls13_signature_with_raw_key;
use rustls::pki_types::{CertificateDer, ServerName, SubjectPublicKeyInfoDer, UnixTime};
use rustls::server::danger::{ClientCertVerified, ClientCertVerifier};
use rustls::server::{ClientHello, ResolvesServerCert};
use rustls::sign::CertifiedKey;
use rustls::version::TLS13;
use rustls::{
    CertificateError, ClientConfig, DigitallySignedStruct, DistinguishedName, Error, ServerConfig,
    SignatureScheme,
};
use tokio::io::BufReader;
use tokio::net::TcpStream;
use tokio_rustls::{TlsAcceptor, TlsConnector, TlsStream};
use weir_access::{Purpose, Secret};

use super::Socket;
use super::trust::Side;
use crate::security::cryptography;
use crate::socket::Tcp;

/// What goes before an Ed25519 seed to make it a PKCS #8 key (RFC 8410).
const PKCS8_ED25519: &[u8] = b"\x30\x2e\x02\x01\x00\x30\x05\x06\x03\x2b\x65\x70\x04\x22\x04\x20";

/// Left alone, rustls would make a system call for every record or so.
const BUFFER_BYTES: usize = 256 << 10;

#[derive(Clone)]
pub(crate) struct Encryption {
    pub client: Arc<ClientConfig>,
    pub server: Arc<ServerConfig>,
}

impl Encryption {
    pub fn new(secret: &Secret) -> Self {
        let keys = Arc::new(OurKeys::of(secret));
        let mut client = ClientConfig::builder_with_provider(cryptography())
            .with_protocol_versions(&[&TLS13])
            .expect("ring has TLS 1.3")
            .dangerous()
            .with_custom_certificate_verifier(keys.clone())
            .with_client_cert_resolver(keys.clone());
        client.alpn_protocols = keys.names.iter().map(|name| name.as_ref().to_vec()).collect();
        let mut server = ServerConfig::builder_with_provider(cryptography())
            .with_protocol_versions(&[&TLS13])
            .expect("ring has TLS 1.3")
            .with_client_cert_verifier(keys.clone())
            .with_cert_resolver(keys);
        server.send_tls13_tickets = 0;
        Self { client: client.into(), server: server.into() }
    }

    /// Whether the other side claims to be a broker of this cluster. The handshake will tell.
    pub fn is_for_brokers(&self, hello: &ClientHello) -> bool {
        let ours = &self.client.alpn_protocols;
        hello.alpn().into_iter().flatten().any(|name| ours.iter().any(|it| it == name))
    }

    pub(super) async fn start(&self, stream: TcpStream, side: Side) -> io::Result<Socket> {
        let name = ServerName::from(stream.peer_addr()?.ip());
        // Only the side that answered is sent messages.
        let buffer = if side == Side::Answering { BUFFER_BYTES } else { 4 << 10 };
        let stream = BufReader::with_capacity(buffer, Tcp::new(stream));
        let mut tls: TlsStream<_> = match side {
            Side::Dialling => {
                TlsConnector::from(self.client.clone()).connect(name, stream).await?.into()
            }
            Side::Answering => TlsAcceptor::from(self.server.clone()).accept(stream).await?.into(),
        };
        if let TlsStream::Client(tls) = &mut tls {
            tls.get_mut().1.set_buffer_limit(Some(BUFFER_BYTES));
        }
        Ok(Socket::Encrypted(Box::new(tls)))
    }
}

/// One for each secret that this broker accepts, the newest first.
#[derive(Debug)]
struct OurKeys {
    pairs: Vec<Arc<CertifiedKey>>,
    /// Their public halves, which is how the two sides name them to each other.
    names: Vec<DistinguishedName>,
    oldest: usize,
}

impl OurKeys {
    fn of(secret: &Secret) -> Self {
        let derive = |secret: &Secret| {
            let pkcs8 = [PKCS8_ED25519, &secret.sign(Purpose::PeerTls, &[])].concat();
            let key = any_eddsa_type(&pkcs8.into()).expect("any 32 bytes are an Ed25519 seed");
            let public = key.public_key().expect("Ed25519 keys have one").to_vec();
            (Arc::new(CertifiedKey::new(vec![public.clone().into()], key)), public.into())
        };
        let (pairs, names) = secret.accepted().map(derive).unzip();
        Self { pairs, names, oldest: secret.and_old().count() - 1 }
    }

    /// The newest that the other side has too. A build that names none has only the oldest.
    fn choose(&self, theirs: &[&[u8]]) -> Option<Arc<CertifiedKey>> {
        let shared = self.names.iter().position(|name| theirs.contains(&name.as_ref()));
        Some(self.pairs[shared.unwrap_or(self.oldest)].clone())
    }

    fn check(&self, presented: &CertificateDer) -> Result<(), Error> {
        let is_ours = self.names.iter().any(|name| name.as_ref() == &**presented);
        is_ours.then_some(()).ok_or(CertificateError::UnknownIssuer.into())
    }
}

impl ResolvesServerCert for OurKeys {
    fn resolve(&self, hello: ClientHello) -> Option<Arc<CertifiedKey>> {
        self.choose(&Vec::from_iter(hello.alpn().into_iter().flatten()))
    }

    fn only_raw_public_keys(&self) -> bool {
        true
    }
}

impl ResolvesClientCert for OurKeys {
    fn resolve(&self, hints: &[&[u8]], _: &[SignatureScheme]) -> Option<Arc<CertifiedKey>> {
        self.choose(hints)
    }

    fn only_raw_public_keys(&self) -> bool {
        true
    }

    fn has_certs(&self) -> bool {
        true
    }
}

/// The methods that the two verifiers have in common.
macro_rules! verify_signatures {
    () => {
        fn verify_tls13_signature(
            &self,
            message: &[u8],
            presented: &CertificateDer,
            signed: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, Error> {
            let algorithms = &cryptography().signature_verification_algorithms;
            self.check(presented)?;
            let key = SubjectPublicKeyInfoDer::from(&**presented);
            verify_tls13_signature_with_raw_key(message, &key, signed, algorithms)
        }

        fn verify_tls12_signature(
            &self,
            _: &[u8],
            _: &CertificateDer,
            _: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, Error> {
            Err(CertificateError::BadSignature.into())
        }

        fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
            vec![SignatureScheme::ED25519]
        }

        fn requires_raw_public_keys(&self) -> bool {
            true
        }
    };
}

impl ServerCertVerifier for OurKeys {
    fn verify_server_cert(
        &self,
        presented: &CertificateDer,
        _: &[CertificateDer],
        _: &ServerName,
        _: &[u8],
        _: UnixTime,
    ) -> Result<ServerCertVerified, Error> {
        self.check(presented).map(|()| ServerCertVerified::assertion())
    }

    verify_signatures!();
}

impl ClientCertVerifier for OurKeys {
    fn verify_client_cert(
        &self,
        presented: &CertificateDer,
        _: &[CertificateDer],
        _: UnixTime,
    ) -> Result<ClientCertVerified, Error> {
        self.check(presented).map(|()| ClientCertVerified::assertion())
    }

    fn root_hint_subjects(&self) -> &[DistinguishedName] {
        &self.names
    }

    verify_signatures!();
}
