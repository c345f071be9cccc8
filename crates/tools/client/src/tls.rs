//! Which brokers' certificates a client accepts.

use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::client::{WebPkiServerVerifier, verify_server_name};
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, ServerName, UnixTime};
use rustls::{
    CertificateError, ClientConfig, DigitallySignedStruct, Error, RootCertStore, SignatureScheme,
};

/// TLS that trusts the certificates in a PEM file, or else the machine's own authorities.
pub fn trusting(file: Option<&Path>) -> Result<Arc<ClientConfig>> {
    let trusted = match file {
        Some(file) => read_certificates(file)
            .with_context(|| format!("cannot read {}; check --tls-ca", file.display()))?,
        None => rustls_native_certs::load_native_certs().certs,
    };
    let config = ClientConfig::builder_with_provider(cryptography())
        .with_safe_default_protocol_versions()?
        .dangerous()
        .with_custom_certificate_verifier(Arc::new(Verifier::new(trusted)?));
    Ok(Arc::new(config.with_no_client_auth()))
}

fn read_certificates(file: &Path) -> Result<Vec<CertificateDer<'static>>> {
    let text = weir_input::text::read_bytes(file)?;
    Ok(CertificateDer::pem_slice_iter(&text).collect::<Result<_, _>>()?)
}

#[allow(deprecated, reason = "ring lacks post-quantum key exchange, but builds anywhere")]
fn cryptography() -> Arc<rustls::crypto::CryptoProvider> {
    Arc::new(rustls::crypto::ring::default_provider())
}

/// The Web's rules, with one exception. `openssl req -x509` marks a self-signed certificate as an
/// authority's, and by those rules an authority is no server. Java and OpenSSL accept it if it is
/// itself trusted, and so does this.
#[derive(Debug)]
struct Verifier {
    web: Arc<WebPkiServerVerifier>,
    trusted: Vec<CertificateDer<'static>>,
}

impl Verifier {
    fn new(trusted: Vec<CertificateDer<'static>>) -> Result<Self> {
        let mut roots = RootCertStore::empty();
        roots.add_parsable_certificates(trusted.iter().cloned());
        ensure!(!roots.is_empty(), "no certificate is trusted; give --tls-ca a PEM file of them");
        let web = WebPkiServerVerifier::builder_with_provider(roots.into(), cryptography());
        Ok(Self { web: web.build()?, trusted })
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
        match self.web.verify_server_cert(shown, chain, name, ocsp, now) {
            // Its dates have been checked by then, and its names have not.
            Err(Error::InvalidCertificate(CertificateError::Other(why)))
                if why.0.downcast_ref() == Some(&webpki::Error::CaUsedAsEndEntity) =>
            {
                if !self.trusted.contains(shown) {
                    return Err(CertificateError::UnknownIssuer.into());
                }
                verify_server_name(&shown.try_into()?, name)?;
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

    /// Both are as docs/operations.md makes them: self-signed, for `*.example.internal`.
    const CERTIFICATES: &[u8] = include_bytes!("../tests/self_signed.pem");
    const A_DAY_OF_THEIR_LIFE: Duration = Duration::from_secs(1_798_920_000);
    const A_YEAR: Duration = Duration::from_secs(366 * 86_400);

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
