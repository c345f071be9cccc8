//! The signatures that clients' certificates may have: ring's, and the kinds of ECDSA that it lacks and Kafka takes.

use std::sync::LazyLock;

use p256::ecdsa::signature::hazmat::PrehashVerifier;
use ring::digest::{Algorithm, SHA256, SHA384, SHA512, digest};
use rustls::SignatureScheme;
use rustls::crypto::WebPkiSupportedAlgorithms;
use rustls::pki_types::alg_id::{
    ECDSA_P256, ECDSA_P384, ECDSA_P521, ECDSA_SHA256, ECDSA_SHA384, ECDSA_SHA512,
};
use rustls::pki_types::{AlgorithmIdentifier, InvalidSignature, SignatureVerificationAlgorithm};

use super::cryptography;

type Verifier = &'static dyn SignatureVerificationAlgorithm;

macro_rules! ecdsa {
    ($curve:ident, $key:ident, $signature:ident, $hash:ident) => {
        &Ecdsa {
            key: $key,
            signature: $signature,
            hash: &$hash,
            verifies: |key, hash, signature| {
                let key = $curve::ecdsa::VerifyingKey::from_sec1_bytes(key).ok()?;
                key.verify_prehash(hash, &$curve::ecdsa::Signature::from_der(signature).ok()?).ok()
            },
        }
    };
}

/// The first is the one that P-521 has in a handshake.
static MORE: [Verifier; 5] = [
    ecdsa!(p521, ECDSA_P521, ECDSA_SHA512, SHA512),
    ecdsa!(p384, ECDSA_P384, ECDSA_SHA512, SHA512),
    ecdsa!(p256, ECDSA_P256, ECDSA_SHA512, SHA512),
    ecdsa!(p521, ECDSA_P521, ECDSA_SHA384, SHA384),
    ecdsa!(p521, ECDSA_P521, ECDSA_SHA256, SHA256),
];

pub(super) static ALGORITHMS: LazyLock<WebPkiSupportedAlgorithms> = LazyLock::new(|| {
    let of_ring = cryptography().signature_verification_algorithms;
    // In TLS 1.2 a scheme names only the hash. TLS 1.3 takes the first of each.
    let widened = of_ring.mapping.iter().map(|&(scheme, verifiers)| {
        let more = match scheme {
            SignatureScheme::ECDSA_NISTP384_SHA384 => &MORE[3..4],
            SignatureScheme::ECDSA_NISTP256_SHA256 => &MORE[4..],
            _ => &[],
        };
        (scheme, &*[verifiers, more].concat().leak())
    });
    let with_sha_512 = (SignatureScheme::ECDSA_NISTP521_SHA512, &MORE[..3]);
    WebPkiSupportedAlgorithms {
        all: [of_ring.all, &MORE].concat().leak(),
        mapping: Vec::from_iter(widened.chain([with_sha_512])).leak(),
    }
});

/// Takes the key, the message's hash and the signature.
type Verifies = fn(&[u8], &[u8], &[u8]) -> Option<()>;

#[derive(Debug)]
struct Ecdsa {
    key: AlgorithmIdentifier,
    signature: AlgorithmIdentifier,
    hash: &'static Algorithm,
    verifies: Verifies,
}

impl SignatureVerificationAlgorithm for Ecdsa {
    fn verify_signature(
        &self,
        key: &[u8],
        message: &[u8],
        signature: &[u8],
    ) -> Result<(), InvalidSignature> {
        (self.verifies)(key, digest(self.hash, message).as_ref(), signature).ok_or(InvalidSignature)
    }

    fn public_key_alg_id(&self) -> AlgorithmIdentifier {
        self.key
    }

    fn signature_alg_id(&self) -> AlgorithmIdentifier {
        self.signature
    }
}
