//! A provider's public keys: a JWK Set (RFC 7517), and the signatures that they check (RFC 7518).
//!
//! Invariant: a key is used only with the algorithms of its own kind, and only with the one that it
//! names, if it names any. So a token cannot choose to be unsigned, or to use a public key as a secret.

use base64::Engine;
use base64::prelude::BASE64_URL_SAFE_NO_PAD;
use ring::signature::{self, RsaPublicKeyComponents, UnparsedPublicKey, VerificationAlgorithm};
use serde::Deserialize;

/// A token that names no key is tried with each.
const MOST_KEYS: usize = 100;

/// Never empty, but by default.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Keys(Vec<Key>);

#[derive(Debug, thiserror::Error)]
pub enum BadKeys {
    #[error("it is not a JSON Web Key Set")]
    Malformed,
    #[error(
        "it has no key for signatures that is RSA of 2048 bits or more, P-256, P-384 or Ed25519"
    )]
    NoneUsable,
    #[error("it has over {MOST_KEYS} keys")]
    TooMany,
}

#[derive(Clone, Copy, Debug, PartialEq, Deserialize)]
pub(crate) enum Algorithm {
    RS256,
    RS384,
    RS512,
    PS256,
    PS384,
    PS512,
    ES256,
    ES384,
    #[serde(alias = "EdDSA")]
    Ed25519,
}

#[derive(Clone, Debug, PartialEq)]
struct Key {
    id: Option<String>,
    algorithm: Option<Algorithm>,
    public: Public,
}

#[derive(Clone, Debug, PartialEq)]
enum Public {
    Rsa { n: Vec<u8>, e: Vec<u8> },
    P256(Vec<u8>),
    P384(Vec<u8>),
    Ed25519(Vec<u8>),
}

impl Keys {
    /// Passes over the keys that it cannot use, as RFC 7517 §5 asks.
    pub fn parse(json: &[u8]) -> Result<Self, BadKeys> {
        let set: serde_json::Value =
            serde_json::from_slice(json).map_err(|_| BadKeys::Malformed)?;
        let listed = set["keys"].as_array().ok_or(BadKeys::Malformed)?;
        let keys = Vec::from_iter(listed.iter().filter_map(Key::parse));
        match keys.len() {
            0 => Err(BadKeys::NoneUsable),
            1..=MOST_KEYS => Ok(Self(keys)),
            _ => Err(BadKeys::TooMany),
        }
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub(crate) fn verify(
        &self,
        id: Option<&str>,
        algorithm: Algorithm,
        message: &[u8],
        signature: &[u8],
    ) -> bool {
        let mut named = self.0.iter().filter(|key| id.is_none() || key.id.as_deref() == id);
        named.any(|key| key.verifies(algorithm, message, signature))
    }
}

impl Key {
    fn parse(jwk: &serde_json::Value) -> Option<Self> {
        if jwk.get("use").is_some_and(|it| it != "sig") {
            return None;
        }
        let bytes = |field: &str| {
            BASE64_URL_SAFE_NO_PAD.decode(jwk[field].as_str()?.trim_end_matches('=')).ok()
        };
        // Providers in Java keep the zero that a `BigInteger` has for its sign.
        let number =
            |field| bytes(field).map(|it| it.into_iter().skip_while(|&it| it == 0).collect());
        let point = || Some([vec![4], bytes("x")?, bytes("y")?].concat());
        let public = match (jwk["kty"].as_str()?, jwk["crv"].as_str()) {
            ("RSA", _) => Public::Rsa {
                n: number("n").filter(|n: &Vec<u8>| n.len() >= 256)?,
                e: number("e")?,
            },
            ("EC", Some("P-256")) => Public::P256(point()?),
            ("EC", Some("P-384")) => Public::P384(point()?),
            ("OKP", Some("Ed25519")) => Public::Ed25519(bytes("x")?),
            _ => return None,
        };
        let (id, algorithm) = (Option::deserialize(&jwk["kid"]), Option::deserialize(&jwk["alg"]));
        Some(Self { id: id.ok()?, algorithm: algorithm.ok()?, public })
    }

    fn verifies(&self, algorithm: Algorithm, message: &[u8], signed: &[u8]) -> bool {
        use Algorithm::*;
        let on_curve = |how: &'static dyn VerificationAlgorithm, key| {
            UnparsedPublicKey::new(how, key).verify(message, signed).is_ok()
        };
        match (&self.public, algorithm) {
            _ if self.algorithm.is_some_and(|only| only != algorithm) => false,
            (Public::P256(key), ES256) => on_curve(&signature::ECDSA_P256_SHA256_FIXED, key),
            (Public::P384(key), ES384) => on_curve(&signature::ECDSA_P384_SHA384_FIXED, key),
            (Public::Ed25519(key), Ed25519) => on_curve(&signature::ED25519, key),
            (Public::Rsa { n, e }, _) => {
                let how = match algorithm {
                    RS256 => &signature::RSA_PKCS1_2048_8192_SHA256,
                    RS384 => &signature::RSA_PKCS1_2048_8192_SHA384,
                    RS512 => &signature::RSA_PKCS1_2048_8192_SHA512,
                    PS256 => &signature::RSA_PSS_2048_8192_SHA256,
                    PS384 => &signature::RSA_PSS_2048_8192_SHA384,
                    PS512 => &signature::RSA_PSS_2048_8192_SHA512,
                    ES256 | ES384 | Ed25519 => return false,
                };
                RsaPublicKeyComponents { n, e }.verify(how, message, signed).is_ok()
            }
            _ => false,
        }
    }
}
