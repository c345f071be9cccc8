//! Which clients' certificates TLS accepts.
//!
//! Invariant: a certificate in `client_certificates.ca` vouches for others only if it says that it is
//! an authority. Any other vouches only for itself, as a partner's self-signed one does on Kafka.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use rustls::client::danger::HandshakeSignatureValid;
use rustls::crypto::{CryptoProvider, verify_tls12_signature, verify_tls13_signature};
use rustls::pki_types::{CertificateDer, CertificateRevocationListDer, UnixTime};
use rustls::server::WebPkiClientVerifier;
use rustls::server::danger::{ClientCertVerified, ClientCertVerifier};
use rustls::{
    CertificateError, DigitallySignedStruct, DistinguishedName, Error, RootCertStore,
    SignatureScheme,
};
use x509_cert::Certificate;
use x509_cert::crl::CertificateList;
use x509_cert::der::oid::db::rfc5280::ID_CE_CRL_NUMBER;
use x509_cert::der::{Decode, Encode};
use x509_cert::ext::pkix::{BasicConstraints, KeyUsage};
use x509_cert::time::Validity;

use super::curves::ALGORITHMS;
use super::{cryptography, pem};

const BAD_CA: &str = "give client_certificates.ca a PEM file of authorities' certificates";
const BAD_CRL: &str = "give client_certificates.crl a PEM file of revocation lists, of version 2";

#[derive(Debug)]
struct Trust {
    /// `None` if no listed certificate is an authority's.
    authorities: Option<Arc<dyn ClientCertVerifier>>,
    /// All that are listed, by their bytes.
    listed: BTreeMap<Vec<u8>, Validity>,
    /// Java offers only a certificate that one of these has issued.
    issuers: Vec<DistinguishedName>,
    is_optional: bool,
}

/// `ca` and `crl` are what those settings' files hold.
pub fn verifier(
    ca: &[u8],
    crl: Option<&[u8]>,
    is_optional: bool,
) -> Result<Arc<dyn ClientCertVerifier>> {
    let mut roots = RootCertStore::empty();
    let mut trust =
        Trust { authorities: None, listed: BTreeMap::new(), issuers: Vec::new(), is_optional };
    for der in pem::read_whole::<CertificateDer>(ca).context(BAD_CA)? {
        let certificate = Certificate::from_der(&der).context(BAD_CA)?;
        let fields = certificate.tbs_certificate();
        trust.listed.insert(der.to_vec(), *fields.validity());
        let is_authority = is_authority(&certificate).context(BAD_CA)?;
        let issuer = if is_authority { fields.subject() } else { fields.issuer() };
        trust.issuers.push(issuer.to_der().context(BAD_CA)?.into());
        if is_authority {
            roots.add(der).context(BAD_CA)?;
        }
    }
    let lists = crl.map(pem::read_whole::<CertificateRevocationListDer>).transpose();
    let mut lists = lists.context(BAD_CRL)?.unwrap_or_default();
    // The verifier consults only the first list that covers a certificate.
    lists.sort_by_cached_key(|list| Reverse(edition(list)));
    if !roots.is_empty() {
        let usual = Arc::unwrap_or_clone(cryptography());
        let provider = CryptoProvider { signature_verification_algorithms: *ALGORITHMS, ..usual };
        let builder = WebPkiClientVerifier::builder_with_provider(roots.into(), provider.into());
        // An authority that has no list here has revoked nothing.
        let builder = builder.with_crls(lists).allow_unknown_revocation_status();
        trust.authorities = Some(builder.build().context(BAD_CRL)?);
    }
    Ok(Arc::new(trust))
}

/// RFC 5280 §4.2.1.9 and §4.2.1.3.
fn is_authority(certificate: &Certificate) -> Result<bool> {
    let fields = certificate.tbs_certificate();
    Ok(fields.get_extension::<BasicConstraints>()?.is_some_and(|(_, it)| it.ca)
        && fields.get_extension::<KeyUsage>()?.is_none_or(|(_, it)| it.key_cert_sign()))
}

/// When the list was issued, and its number in DER, which sorts as the number does.
fn edition(list: &[u8]) -> Option<(Duration, Option<Vec<u8>>)> {
    let list = <CertificateList>::from_der(list).ok()?.tbs_cert_list;
    let number = list.crl_extensions.iter().flatten().find(|it| it.extn_id == ID_CE_CRL_NUMBER);
    Some((list.this_update.to_unix_duration(), number.map(|it| it.extn_value.as_bytes().into())))
}

impl ClientCertVerifier for Trust {
    fn verify_client_cert(
        &self,
        own: &CertificateDer<'_>,
        intermediates: &[CertificateDer<'_>],
        now: UnixTime,
    ) -> Result<ClientCertVerified, Error> {
        let verdict = match &self.authorities {
            Some(authorities) => authorities.verify_client_cert(own, intermediates, now),
            None => Err(CertificateError::UnknownIssuer.into()),
        };
        let Some(validity) = self.listed.get(own.as_ref()) else { return verdict };
        let now = Duration::from_secs(now.as_secs());
        match verdict {
            Ok(_) | Err(Error::InvalidCertificate(CertificateError::Revoked)) => verdict,
            _ if now < validity.not_before.to_unix_duration() => {
                Err(CertificateError::NotValidYet.into())
            }
            _ if now > validity.not_after.to_unix_duration() => {
                Err(CertificateError::Expired.into())
            }
            _ => Ok(ClientCertVerified::assertion()),
        }
    }

    fn client_auth_mandatory(&self) -> bool {
        !self.is_optional
    }

    fn root_hint_subjects(&self) -> &[DistinguishedName] {
        &self.issuers
    }

    fn verify_tls12_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer<'_>,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        verify_tls12_signature(message, certificate, signature, &ALGORITHMS)
    }

    fn verify_tls13_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer<'_>,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        verify_tls13_signature(message, certificate, signature, &ALGORITHMS)
    }

    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        ALGORITHMS.supported_schemes()
    }
}
