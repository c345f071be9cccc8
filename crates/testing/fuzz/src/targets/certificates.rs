//! The files of authorities and of revocation lists, and the certificates that are judged by them.
//!
//! Each is also changed before it is encoded as PEM, or few changes would reach its fields.

use std::time::Duration;

use base64::Engine;
use base64::prelude::BASE64_STANDARD;
use rustls::pki_types::UnixTime;
use weir_broker::client_verifier;

use crate::Target;

const AUTHORITY: &[u8] = include_bytes!("../../seeds/ca.pem");
const LIST: &[u8] = include_bytes!("../../seeds/revoked.pem");
const VAN: &[u8] = include_bytes!("../../seeds/van.pem");
/// The list revokes it.
const STOLEN: &[u8] = include_bytes!("../../seeds/stolen.pem");

struct Certificates;

pub fn start(_: u64) -> Box<dyn Target> {
    assert_eq!(
        [VAN, STOLEN].map(|it| admits(AUTHORITY, LIST, &der(it))),
        [Some(true), Some(false)]
    );
    Box::new(Certificates)
}

fn der(pem: &[u8]) -> Vec<u8> {
    let lines = pem.split(|&it| it == b'\n').filter(|it| !it.starts_with(b"-"));
    BASE64_STANDARD.decode(Vec::from_iter(lines).concat()).expect("it is a constant")
}

fn pem(label: &str, der: &[u8]) -> Vec<u8> {
    format!("-----BEGIN {label}-----\n{}\n-----END {label}-----\n", BASE64_STANDARD.encode(der))
        .into()
}

/// `None` if the files are refused.
fn admits(authorities: &[u8], lists: &[u8], certificate: &[u8]) -> Option<bool> {
    let now = UnixTime::since_unix_epoch(Duration::from_secs(2_000_000_000));
    let verifier = client_verifier(authorities, Some(lists), false).ok()?;
    Some(verifier.verify_client_cert(&certificate.into(), &[], now).is_ok())
}

impl Target for Certificates {
    fn seeds(&self) -> Vec<Vec<u8>> {
        vec![AUTHORITY.into(), der(AUTHORITY), LIST.into(), der(LIST), der(STOLEN)]
    }

    fn feed(&mut self, seed: usize, input: Vec<u8>) -> bool {
        let stolen = der(STOLEN);
        let verdict = match seed {
            0 => admits(&input, LIST, &stolen),
            1 => admits(&pem("CERTIFICATE", &input), LIST, &stolen),
            // A list that names another issuer may be an intermediate authority's, so it revokes nothing here.
            2 => return admits(AUTHORITY, &input, &stolen).is_some(),
            3 => return admits(AUTHORITY, &pem("X509 CRL", &input), &stolen).is_some(),
            _ => admits(AUTHORITY, LIST, &input),
        };
        assert!(verdict != Some(true), "a revoked certificate was accepted");
        verdict.is_some() && seed < 2
    }
}
