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
pub struct Keys {
    usable: Vec<Key>,
    /// The ids of the others, so that a token that names one is told why it is refused.
    unusable: Vec<String>,
}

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
        let mut keys = Self::default();
        for jwk in listed {
            match Key::parse(jwk) {
                Some(key) => keys.usable.push(key),
                None => keys.unusable.extend(jwk["kid"].as_str().map(String::from)),
            }
        }
        match keys.usable.len() {
            0 => Err(BadKeys::NoneUsable),
            1..=MOST_KEYS => Ok(keys),
            _ => Err(BadKeys::TooMany),
        }
    }

    pub fn is_empty(&self) -> bool {
        self.usable.is_empty()
    }

    pub(crate) fn cannot_use(&self, id: &str) -> bool {
        self.unusable.iter().any(|it| it == id)
    }

    pub(crate) fn verify(
        &self,
        id: Option<&str>,
        algorithm: Algorithm,
        message: &[u8],
        signature: &[u8],
    ) -> bool {
        let mut named = self.usable.iter().filter(|key| id.is_none() || key.id.as_deref() == id);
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
        // Some leave out a coordinate's leading zeros, against RFC 7518 §6.2.1.2.
        let coordinate = |field, length: usize| {
            let digits: Vec<u8> = number(field)?;
            Some([vec![0; length.checked_sub(digits.len())?], digits].concat())
        };
        let point = |size| Some([vec![4], coordinate("x", size)?, coordinate("y", size)?].concat());
        let public = match (jwk["kty"].as_str()?, jwk["crv"].as_str()) {
            ("RSA", _) => Public::Rsa {
                n: number("n").filter(|n: &Vec<u8>| n.len() >= 256)?,
                e: number("e")?,
            },
            ("EC", Some("P-256")) => Public::P256(point(32)?),
            ("EC", Some("P-384")) => Public::P384(point(48)?),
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

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;

    #[test]
    fn a_coordinate_is_the_same_with_fewer_or_more_leading_zeros() {
        let with_zeros = |zeros| {
            let x = BASE64_URL_SAFE_NO_PAD.encode([vec![0; zeros], vec![7; 31]].concat());
            Key::parse(&json!({"kty": "EC", "crv": "P-256", "x": x, "y": x})).unwrap()
        };
        assert!([0, 2].iter().all(|&zeros| with_zeros(zeros) == with_zeros(1)));
    }

    /// RFC 7515, appendix A.3.
    #[test]
    fn the_published_signature_on_p_256_is_accepted() {
        let key = json!({"kty": "EC", "crv": "P-256",
            "x": "f83OJ3D2xF1Bg8vub9tLe1gHMzV76e8Tus9uPHvRVEU",
            "y": "x_FEzRu9m36HLN_tue659LNpXW6pCyStikYjKIWI5a0"});
        let signed = "eyJhbGciOiJFUzI1NiJ9.eyJpc3MiOiJqb2UiLA0KICJleHAiOjEzMDA4MTkzODAsDQogImh0dHA6Ly9leGFt\
            cGxlLmNvbS9pc19yb290Ijp0cnVlfQ";
        let signature = "DtEhU3ljbEg8L38VWAfUAqOyKAM6-Xx-F4GawxaepmXFCgfTjDxw5djxLa8ISlSApmWQxfKTUJqPP3-Kg6NU1Q";
        let (key, signature) =
            (Key::parse(&key).unwrap(), BASE64_URL_SAFE_NO_PAD.decode(signature));
        assert!(key.verifies(Algorithm::ES256, signed.as_bytes(), &signature.unwrap()));
    }
}
