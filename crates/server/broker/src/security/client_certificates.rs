//! Logging in by a certificate: whom each names, and why one was refused.

use anyhow::Result;
use rustls::pki_types::CertificateDer;
use rustls::{CertificateError, Error};
use weir_access::{ExternalUsers, Principal};
use weir_identity::MappingRules;
use weir_kafka::Closed;

use crate::settings::ClientCertificates;

pub(super) struct CertifiedUsers {
    rules: MappingRules,
    users: ExternalUsers,
}

impl CertifiedUsers {
    pub fn new(settings: &ClientCertificates) -> Result<Self> {
        Ok(Self { rules: settings.rules()?, users: settings.users()? })
    }

    /// TLS must have verified the certificate.
    pub fn principal(&self, certificate: &CertificateDer) -> Result<Principal, Closed> {
        let subject = weir_identity::subject(certificate)
            .ok_or_else(|| Closed::BadCertificate("its subject cannot be read".into()))?;
        let refuse = |why: &dyn std::fmt::Display| {
            let shown = &subject[..subject.floor_char_boundary(512)];
            Closed::BadCertificate(format!(
                "{why}; see what client_certificates.principal_mapping_rules make of {shown:?}"
            ))
        };
        let name = self.rules.apply(&subject).ok_or_else(|| refuse(&"no rule names its user"))?;
        self.users.principal(name).map_err(|why| refuse(&why))
    }
}

/// Why a handshake failed.
pub(super) fn refusal(error: std::io::Error) -> Closed {
    let cause = error.get_ref().and_then(|it| it.downcast_ref()).and_then(cause);
    cause.map_or_else(|| Closed::of_tls(error), Closed::BadCertificate)
}

/// `None` if the error does not concern the client's certificate.
pub(super) fn cause(error: &Error) -> Option<String> {
    Some(match error {
        Error::NoCertificatesPresented => "it presented none".into(),
        Error::InvalidCertificate(why) => match why {
            CertificateError::UnknownIssuer => {
                "no authority in client_certificates.ca has signed it".into()
            }
            CertificateError::Revoked => "client_certificates.crl revokes it".into(),
            CertificateError::BadSignature => "its signature, or that of its revocation list, \
                is not by the authority of that name in client_certificates.ca"
                .into(),
            CertificateError::UnsupportedSignatureAlgorithmContext { .. } => {
                "it is signed by an algorithm that is not accepted; use RSA or ECDSA with SHA-256, \
                 SHA-384 or SHA-512, or Ed25519"
                    .into()
            }
            CertificateError::UnsupportedSignatureAlgorithmForPublicKeyContext { .. } => {
                "a key in its chain is not accepted; use RSA of 2048 to 8192 bits, P-256, P-384, \
                 P-521 or Ed25519"
                    .into()
            }
            CertificateError::Other(why) => {
                format!("it is no valid X.509 certificate of version 3 for a client: {why}")
            }
            other => other.to_string(),
        },
        _ => return None,
    })
}
