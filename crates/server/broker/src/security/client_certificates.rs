//! Logging in by a certificate: which ones TLS accepts, and whom each names.

use std::cmp::Reverse;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, CertificateRevocationListDer};
use rustls::server::WebPkiClientVerifier;
use rustls::server::danger::ClientCertVerifier;
use rustls::{CertificateError, Error, RootCertStore};
use weir_access::{ExternalUsers, Principal};
use weir_identity::MappingRules;
use weir_kafka::Closed;
use x509_cert::crl::CertificateList;
use x509_cert::der::Decode;
use x509_cert::der::oid::db::rfc5280::ID_CE_CRL_NUMBER;

use super::cryptography;
use crate::settings::ClientCertificates;

pub(super) const REVOKED: &str = "client_certificates.crl revokes it";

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
    let why = match error.get_ref().and_then(|it| it.downcast_ref()) {
        Some(Error::NoCertificatesPresented) => "it presented none".into(),
        Some(Error::InvalidCertificate(why)) => match why {
            CertificateError::UnknownIssuer => {
                "no authority in client_certificates.ca has signed it".into()
            }
            CertificateError::Revoked => REVOKED.into(),
            CertificateError::BadSignature => "its signature, or that of its revocation list, \
                is not by the authority of that name in client_certificates.ca"
                .into(),
            CertificateError::UnsupportedSignatureAlgorithmContext { .. } => {
                "it is signed by an algorithm that is not accepted, such as SHA-1".into()
            }
            CertificateError::Other(why) => {
                format!("it is no valid X.509 certificate of version 3 for a client: {why}")
            }
            other => other.to_string(),
        },
        _ => return Closed::of_tls(error),
    };
    Closed::BadCertificate(why)
}

/// `ca` and `crl` are what those settings' files hold.
pub(super) fn verifier(
    ca: &[u8],
    crl: Option<&[u8]>,
    is_optional: bool,
) -> Result<Arc<dyn ClientCertVerifier>> {
    let (bad_ca, bad_crl) = (
        "give client_certificates.ca a PEM file of authorities' certificates",
        "give client_certificates.crl a PEM file of revocation lists, of version 2",
    );
    let mut roots = RootCertStore::empty();
    for authority in all_in::<CertificateDer>(ca).context(bad_ca)? {
        roots.add(authority).context(bad_ca)?;
    }
    let lists = crl.map_or(Some(Vec::new()), all_in::<CertificateRevocationListDer>);
    let mut lists = lists.context(bad_crl)?;
    // The verifier consults only the first list that covers a certificate.
    lists.sort_by_cached_key(|list| Reverse(edition(list)));
    // An authority that has no list here has revoked nothing.
    let mut builder = WebPkiClientVerifier::builder_with_provider(roots.into(), cryptography())
        .with_crls(lists)
        .allow_unknown_revocation_status();
    if is_optional {
        builder = builder.allow_unauthenticated();
    }
    builder.build().context(bad_crl)
}

/// When the list was issued, and its number in DER, which sorts as the number does.
fn edition(list: &[u8]) -> Option<(Duration, Option<Vec<u8>>)> {
    let list = <CertificateList>::from_der(list).ok()?.tbs_cert_list;
    let number = list.crl_extensions.iter().flatten().find(|it| it.extn_id == ID_CE_CRL_NUMBER);
    Some((list.this_update.to_unix_duration(), number.map(|it| it.extn_value.as_bytes().into())))
}

/// `None` if there are none. The parser's errors quote the file, so they are dropped.
pub(super) fn all_in<T: PemObject>(pem: &[u8]) -> Option<Vec<T>> {
    T::pem_slice_iter(pem).collect::<Result<Vec<_>, _>>().ok().filter(|all| !all.is_empty())
}
