//! Which clients' certificates TLS accepts.
//!
//! Invariant: a certificate in `client_certificates.ca` vouches for others only if it says that it is
//! an authority. Any other vouches only for itself, as a partner's self-signed one does on Kafka.
//! One that is revoked vouches for nothing, and nor does one that only a revoked authority can have issued.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use rustls::client::danger::HandshakeSignatureValid;
use rustls::crypto::{CryptoProvider, verify_tls12_signature, verify_tls13_signature};
use rustls::pki_types::{CertificateDer, UnixTime};
use rustls::server::WebPkiClientVerifier;
use rustls::server::danger::{ClientCertVerified, ClientCertVerifier};
use rustls::{
    CertificateError, DigitallySignedStruct, DistinguishedName, Error, RootCertStore,
    SignatureScheme,
};
use x509_cert::certificate::Raw;
use x509_cert::der::{Decode, Encode};
use x509_cert::ext::pkix::{BasicConstraints, KeyUsage};
use x509_cert::time::Validity;

use super::curves::ALGORITHMS;
use super::revocation_lists::{Certificate, RevocationLists};
use super::{cryptography, pem};

const BAD_CA: &str = "give client_certificates.ca a PEM file of authorities' certificates";
const BAD_CRL: &str = "give client_certificates.crl a PEM file of revocation lists, of version 2";

#[derive(Clone, Debug)]
pub(super) struct Trust {
    /// `None` if no listed certificate is an authority's.
    authorities: Option<Authorities>,
    /// All that are listed, by their bytes.
    listed: BTreeMap<Vec<u8>, Validity<Raw>>,
    lists: Arc<RevocationLists>,
    /// Java offers only a certificate that one of these has issued.
    issuers: Vec<DistinguishedName>,
    is_optional: bool,
}

#[derive(Clone, Debug)]
struct Authorities {
    with_lists: Arc<dyn ClientCertVerifier>,
    without_lists: Arc<dyn ClientCertVerifier>,
}

/// `ca` and `crl` are what those settings' files hold.
pub fn verifier(
    ca: &[u8],
    crl: Option<&[u8]>,
    is_optional: bool,
) -> Result<Arc<dyn ClientCertVerifier>> {
    Ok(Arc::new(Trust { is_optional, ..Trust::new(ca, crl)? }))
}

impl Trust {
    pub fn new(ca: &[u8], crl: Option<&[u8]>) -> Result<Self> {
        let (mut listed, mut issuers, mut authorities) = (BTreeMap::new(), Vec::new(), Vec::new());
        for der in pem::read_whole::<CertificateDer>(ca).context(BAD_CA)? {
            let certificate = Certificate::from_der(&der).context(BAD_CA)?;
            let fields = certificate.tbs_certificate();
            listed.insert(der.to_vec(), *fields.validity());
            let is_authority = is_authority(&certificate).context(BAD_CA)?;
            let issuer = if is_authority { fields.subject() } else { fields.issuer() };
            issuers.push(issuer.to_der().context(BAD_CA)?.into());
            if is_authority {
                authorities.push((der, certificate));
            }
        }
        let lists = crl.map(RevocationLists::read).transpose().context(BAD_CRL)?;
        let lists = Arc::new(lists.unwrap_or_default());
        let mut roots = RootCertStore::empty();
        for (der, _) in unrevoked(authorities, &lists) {
            roots.add(der).context(BAD_CA)?;
        }
        let authorities = (!roots.is_empty()).then(|| Authorities::new(roots, &lists));
        Ok(Self {
            authorities: authorities.transpose()?,
            listed,
            lists,
            issuers,
            is_optional: false,
        })
    }

    /// The same, for clients that need not present a certificate.
    pub fn optional(&self) -> Self {
        Self { is_optional: true, ..self.clone() }
    }

    /// For the operator. A list whose issuer's name is damaged or mistaken revokes nothing.
    pub fn doubt(&self) -> Option<String> {
        let is_listed = |name: Vec<u8>| self.issuers.iter().any(|it| it.as_ref() == name);
        let issuer = self.lists.issuers().find(|it| !it.to_der().is_ok_and(is_listed))?;
        Some(format!(
            "client_certificates.crl has a list by {:?}, who is not in client_certificates.ca, so \
             it may be the wrong one; add that authority, or remove its list",
            issuer.to_string()
        ))
    }

    /// Why a chain that was let in `at` that time would not be now, unless that is only a list's bad signature.
    pub fn objection(&self, chain: &[CertificateDer<'_>], at: UnixTime) -> Option<Error> {
        let (own, intermediates) = chain.split_first()?;
        match self.verify_client_cert(own, intermediates, at).err()? {
            revoked @ Error::InvalidCertificate(CertificateError::Revoked) => Some(revoked),
            _ => self.verify(own, intermediates, at, |it| &it.without_lists).err(),
        }
    }

    fn verify(
        &self,
        own: &CertificateDer<'_>,
        intermediates: &[CertificateDer<'_>],
        now: UnixTime,
        by: fn(&Authorities) -> &Arc<dyn ClientCertVerifier>,
    ) -> Result<ClientCertVerified, Error> {
        let parse = |der: &CertificateDer| Certificate::from_der(der).ok();
        if parse(own).is_some_and(|it| self.lists.revoke(&it)) {
            return Err(CertificateError::Revoked.into());
        }
        // The library does not look at key usage.
        let may_sign = |it: Certificate| is_authority(&it).unwrap_or_default();
        let signers = intermediates.iter().filter(|it| parse(it).is_some_and(may_sign));
        let signers = Vec::from_iter(signers.cloned());
        let verdict = match &self.authorities {
            Some(authorities) => by(authorities).verify_client_cert(own, &signers, now),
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
}

impl Authorities {
    fn new(roots: RootCertStore, lists: &RevocationLists) -> Result<Self> {
        let usual = Arc::unwrap_or_clone(cryptography());
        let provider = CryptoProvider { signature_verification_algorithms: *ALGORITHMS, ..usual };
        let builder = WebPkiClientVerifier::builder_with_provider(roots.into(), provider.into());
        // An authority that has no list here has revoked nothing.
        let with_lists =
            builder.clone().with_crls(lists.newest_first.clone()).allow_unknown_revocation_status();
        Ok(Self {
            with_lists: with_lists.build().context(BAD_CRL)?,
            without_lists: builder.build().context(BAD_CA)?,
        })
    }
}

fn unrevoked<T>(all: Vec<(T, Certificate)>, lists: &RevocationLists) -> Vec<(T, Certificate)> {
    let (mut revoked, mut rest): (Vec<_>, Vec<_>) =
        all.into_iter().partition(|(_, it)| lists.revoke(it));
    let may_have_issued = |any: &[(T, Certificate)], it: &Certificate| {
        any.iter().any(|(_, by)| by.tbs_certificate().subject() == it.tbs_certificate().issuer())
    };
    while let Some(at) =
        rest.iter().position(|(_, it)| may_have_issued(&revoked, it) && !may_have_issued(&rest, it))
    {
        revoked.push(rest.remove(at));
    }
    rest
}

/// RFC 5280 §4.2.1.9 and §4.2.1.3.
fn is_authority(certificate: &Certificate) -> Result<bool> {
    let fields = certificate.tbs_certificate();
    Ok(fields.get_extension::<BasicConstraints>()?.is_some_and(|(_, it)| it.ca)
        && fields.get_extension::<KeyUsage>()?.is_none_or(|(_, it)| it.key_cert_sign()))
}

impl ClientCertVerifier for Trust {
    fn verify_client_cert(
        &self,
        own: &CertificateDer<'_>,
        intermediates: &[CertificateDer<'_>],
        now: UnixTime,
    ) -> Result<ClientCertVerified, Error> {
        self.verify(own, intermediates, now, |it| &it.with_lists)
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
