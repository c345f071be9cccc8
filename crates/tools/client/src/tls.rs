//! Which brokers' certificates a client accepts.

use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::client::{WebPkiServerVerifier, verify_server_name};
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer, ServerName, UnixTime};
use rustls::sign::{CertifiedKey, SingleCertAndKey};
use rustls::{
    CertificateError, ClientConfig, DigitallySignedStruct, Error, RootCertStore, SignatureScheme,
};
use x509_cert::Certificate;
use x509_cert::der::oid::ObjectIdentifier;
use x509_cert::der::{Decode, Encode};
use x509_cert::ext::pkix::name::GeneralName;
use x509_cert::ext::pkix::{ExtendedKeyUsage, NameConstraints, SubjectAltName};

const SERVER_AUTH: ObjectIdentifier = ObjectIdentifier::new_unwrap("1.3.6.1.5.5.7.3.1");

/// How a client uses TLS.
pub struct Trust {
    /// `None` for the machine's own authorities.
    pub trusted: Option<Vec<CertificateDer<'static>>>,
    /// Whether a certificate must be for the broker's name.
    pub checks_names: bool,
    /// The client's own chain and key.
    pub identity: Option<(Vec<CertificateDer<'static>>, PrivateKeyDer<'static>)>,
}

/// TLS that trusts the certificates in a PEM file, or else the machine's own authorities.
pub fn trusting(file: Option<&Path>) -> Result<Arc<ClientConfig>> {
    let read = |file: &Path| {
        read_certificates(file)
            .with_context(|| format!("cannot read {}; check --tls-ca", file.display()))
    };
    Trust { trusted: file.map(read).transpose()?, checks_names: true, identity: None }.config()
}

impl Trust {
    pub fn config(self) -> Result<Arc<ClientConfig>> {
        let trusted =
            self.trusted.unwrap_or_else(|| rustls_native_certs::load_native_certs().certs);
        let verifier = Verifier { checks_names: self.checks_names, ..Verifier::new(trusted)? };
        let config = ClientConfig::builder_with_provider(cryptography())
            .with_safe_default_protocol_versions()?
            .dangerous()
            .with_custom_certificate_verifier(Arc::new(verifier));
        let Some((chain, key)) = self.identity else {
            return Ok(Arc::new(config.with_no_client_auth()));
        };
        // The broker judges the certificate. The library would refuse one of version 1, which Java takes.
        let key = cryptography()
            .key_provider
            .load_private_key(key)
            .context("the private key cannot be used")?;
        let identity = SingleCertAndKey::from(CertifiedKey::new(chain, key));
        Ok(Arc::new(config.with_client_cert_resolver(Arc::new(identity))))
    }
}

fn read_certificates(file: &Path) -> Result<Vec<CertificateDer<'static>>> {
    let text = weir_input::text::read_bytes(file)?;
    Ok(CertificateDer::pem_slice_iter(&text).collect::<Result<_, _>>()?)
}

#[allow(deprecated, reason = "ring lacks post-quantum key exchange, but builds anywhere")]
fn cryptography() -> Arc<rustls::crypto::CryptoProvider> {
    Arc::new(rustls::crypto::ring::default_provider())
}

/// As for Java, a certificate that has no alternative names for DNS goes by its common name.
fn has_only_the_common_name(shown: &CertificateDer, name: &ServerName) -> bool {
    let Ok(certificate) = Certificate::from_der(shown) else { return false };
    let signed = certificate.tbs_certificate();
    let common_name = signed.subject().common_name().ok().flatten();
    let Ok(others) = signed.get_extension::<SubjectAltName>() else { return false };
    matches!(name, ServerName::DnsName(_))
        && !others.iter().flat_map(|it| &it.1.0).any(|it| matches!(it, GeneralName::DnsName(_)))
        && common_name.is_some_and(|it| it.value().eq_ignore_ascii_case(&name.to_str()))
}

/// Whether `issuer` has signed `shown` itself, and neither has a limit that a server must be checked against.
fn is_signed_for_a_server(shown: &CertificateDer, issuer: &CertificateDer) -> Option<bool> {
    let (own, issuers) = (Certificate::from_der(shown).ok()?, Certificate::from_der(issuer).ok()?);
    let (signed, issuers) = (own.tbs_certificate(), issuers.tbs_certificate());
    let uses = signed.get_extension::<ExtendedKeyUsage>().ok()?;
    if signed.issuer() != issuers.subject()
        || issuers.get_extension::<NameConstraints>().ok()?.is_some()
        || uses.is_some_and(|(_, it)| !it.0.contains(&SERVER_AUTH))
    {
        return Some(false);
    }
    let (key, message) = (webpki::EndEntityCert::try_from(issuer).ok()?, signed.to_der().ok()?);
    let signature = own.signature().as_bytes()?;
    let mut algorithms = cryptography().signature_verification_algorithms.all.iter();
    Some(algorithms.any(|&it| key.verify_signature(it, &message, signature).is_ok()))
}

/// The Web's rules, with Java's for names, and two exceptions that Java makes. A certificate that is itself trusted needs
/// no issuer. And `openssl req -x509` marks every certificate as an authority's, which by those rules is no server. Such
/// a one is accepted if a trusted one has signed it.
#[derive(Debug)]
struct Verifier {
    web: Arc<WebPkiServerVerifier>,
    trusted: Vec<CertificateDer<'static>>,
    checks_names: bool,
}

impl Verifier {
    fn new(trusted: Vec<CertificateDer<'static>>) -> Result<Self> {
        let mut roots = RootCertStore::empty();
        roots.add_parsable_certificates(trusted.iter().cloned());
        ensure!(!roots.is_empty(), "no certificate is trusted; give --tls-ca a PEM file of them");
        let web = WebPkiServerVerifier::builder_with_provider(roots.into(), cryptography());
        Ok(Self { web: web.build()?, trusted, checks_names: true })
    }
}

impl ServerCertVerifier for Verifier {
    fn verify_server_cert(
        &self,
        shown: &CertificateDer,
        chain: &[CertificateDer],
        name: &ServerName,
        ocsp: &[u8],
        now: UnixTime,
    ) -> Result<ServerCertVerified, Error> {
        let verdict = match self.web.verify_server_cert(shown, chain, name, ocsp, now) {
            // For both, its dates have been checked by then, and its names have not.
            Err(Error::InvalidCertificate(CertificateError::UnknownIssuer))
                if self.trusted.contains(shown) =>
            {
                verify_server_name(&shown.try_into()?, name)
                    .map(|()| ServerCertVerified::assertion())
            }
            Err(Error::InvalidCertificate(CertificateError::Other(why)))
                if why.0.downcast_ref() == Some(&webpki::Error::CaUsedAsEndEntity) =>
            {
                let vouches = |it| it == shown || is_signed_for_a_server(shown, it) == Some(true);
                if !self.trusted.iter().any(vouches) {
                    // The library follows no chain from an authority's certificate.
                    let why = if chain.is_empty() {
                        CertificateError::UnknownIssuer
                    } else {
                        CertificateError::Other(why)
                    };
                    return Err(why.into());
                }
                verify_server_name(&shown.try_into()?, name)
                    .map(|()| ServerCertVerified::assertion())
            }
            verdict => verdict,
        };
        match verdict {
            // The name is checked last.
            Err(Error::InvalidCertificate(
                CertificateError::NotValidForName | CertificateError::NotValidForNameContext { .. },
            )) if !self.checks_names || has_only_the_common_name(shown, name) => {
                Ok(ServerCertVerified::assertion())
            }
            verdict => verdict,
        }
    }

    fn verify_tls12_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        self.web.verify_tls12_signature(message, certificate, signature)
    }

    fn verify_tls13_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        self.web.verify_tls13_signature(message, certificate, signature)
    }

    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        self.web.supported_verify_schemes()
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    /// Both are as docs/install.md makes them: self-signed, for `*.example.internal`.
    const CERTIFICATES: &[u8] = include_bytes!("../tests/self_signed.pem");
    const A_DAY_OF_THEIR_LIFE: Duration = Duration::from_secs(1_798_920_000);
    const A_YEAR: Duration = Duration::from_secs(366 * 86_400);

    /// An authority, and three that it has signed for `localhost`: as openssl does by default, a usual one, and one with
    /// only an IP address beside its common name. The last is signed by another authority of the same name.
    const SIGNED: &[u8] = include_bytes!("../tests/signed.pem");

    #[test]
    fn certificates_are_accepted_as_java_accepts_them() {
        let all: Vec<_> = CertificateDer::pem_slice_iter(SIGNED).flatten().collect();
        let accepts = |trusted: usize, shown: usize, name: &str| {
            let (name, now) = (
                name.try_into().unwrap(),
                UnixTime::since_unix_epoch(A_DAY_OF_THEIR_LIFE + A_YEAR),
            );
            let verifier = Verifier::new(vec![all[trusted].clone()]).unwrap();
            verifier.verify_server_cert(&all[shown], &[], &name, &[], now).is_ok()
        };
        for (trusted, shown) in [(0, 1), (2, 2), (0, 3)] {
            assert!(
                accepts(trusted, shown, "localhost") && !accepts(trusted, shown, "elsewhere"),
                "{shown}"
            );
        }
        assert!(
            !accepts(0, 4, "localhost")
                && !accepts(2, 1, "localhost")
                && !accepts(2, 3, "localhost")
        );
    }

    #[test]
    fn a_self_signed_certificate_is_accepted_if_trusted_for_its_names_and_within_its_dates() {
        let both: Vec<_> = CertificateDer::pem_slice_iter(CERTIFICATES).flatten().collect();
        let verifier = Verifier::new(both[..1].to_vec()).unwrap();
        let accepts = |shown, name: &str, now| {
            let (name, now) = (name.try_into().unwrap(), UnixTime::since_unix_epoch(now));
            verifier.verify_server_cert(shown, &[], &name, &[], now).is_ok()
        };
        assert!(accepts(&both[0], "weir-0.example.internal", A_DAY_OF_THEIR_LIFE));
        assert!(!accepts(&both[1], "weir-0.example.internal", A_DAY_OF_THEIR_LIFE));
        assert!(!accepts(&both[0], "weir-0.example.com", A_DAY_OF_THEIR_LIFE));
        assert!(!accepts(&both[0], "weir-0.example.internal", A_DAY_OF_THEIR_LIFE + A_YEAR));
        assert!(!accepts(&both[0], "weir-0.example.internal", A_DAY_OF_THEIR_LIFE - A_YEAR));
    }
}
