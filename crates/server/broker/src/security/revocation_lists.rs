//! What the lists in `client_certificates.crl` revoke.
//!
//! TLS's verifier looks only at the certificates below an authority that it trusts. This also finds a listed
//! authority, and a certificate whose authority is not listed.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use anyhow::Result;
use rustls::pki_types::CertificateRevocationListDer;
use x509_cert::certificate::{CertificateInner, Raw};
use x509_cert::crl::CertificateList;
use x509_cert::der::oid::db::rfc5280::{ID_CE_CRL_NUMBER, ID_CE_ISSUING_DISTRIBUTION_POINT};
use x509_cert::der::{Decode, Encode};
use x509_cert::name::Name;

use super::pem;

/// As lenient as TLS's own parser, which takes overlong serial numbers.
pub(super) type Certificate = CertificateInner<Raw>;

#[derive(Debug, Default)]
pub(super) struct RevocationLists {
    /// The verifier consults only the first list that covers a certificate.
    pub newest_first: Vec<CertificateRevocationListDer<'static>>,
    /// By the issuer's name in DER.
    by_issuer: BTreeMap<Vec<u8>, Revoked>,
}

#[derive(Debug)]
struct Revoked {
    issuer: Name,
    serial_numbers: BTreeSet<Vec<u8>>,
}

impl RevocationLists {
    pub fn read(file: &[u8]) -> Result<Self> {
        let mut lists = Vec::new();
        for der in pem::read_whole::<CertificateRevocationListDer>(file)? {
            let list = CertificateList::<Raw>::from_der(&der)?.tbs_cert_list;
            let extension = |id| {
                let found = list.crl_extensions.iter().flatten().find(|it| it.extn_id == id);
                found.map(|it| it.extn_value.as_bytes().to_vec())
            };
            // The number is in DER, which sorts as the number does.
            let edition = (list.this_update.to_unix_duration(), extension(ID_CE_CRL_NUMBER));
            lists.push((Reverse(edition), extension(ID_CE_ISSUING_DISTRIBUTION_POINT), list, der));
        }
        lists.sort_by(|one, other| one.0.cmp(&other.0));
        let (mut all, mut covered) = (Self::default(), BTreeSet::new());
        for (_, scope, list, der) in lists {
            all.newest_first.push(der);
            let name = list.issuer.to_der()?;
            if covered.insert((name.clone(), scope)) {
                let empty = Revoked { issuer: list.issuer, serial_numbers: BTreeSet::new() };
                let entries = list.revoked_certificates.into_iter().flatten();
                let numbers = entries.map(|it| it.serial_number.as_bytes().to_vec());
                all.by_issuer.entry(name).or_insert(empty).serial_numbers.extend(numbers);
            }
        }
        Ok(all)
    }

    pub fn revoke(&self, certificate: &Certificate) -> bool {
        let fields = certificate.tbs_certificate();
        let revoked = fields.issuer().to_der().ok().and_then(|name| self.by_issuer.get(&name));
        revoked.is_some_and(|it| it.serial_numbers.contains(fields.serial_number().as_bytes()))
    }

    pub fn issuers(&self) -> impl Iterator<Item = &Name> {
        self.by_issuer.values().map(|it| &it.issuer)
    }
}
