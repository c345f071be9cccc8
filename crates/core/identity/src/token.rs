//! What a client of OAUTHBEARER says (RFC 7628 §3.1), and the signed JSON Web Token in it (RFC 7519).
//!
//! The claims are judged before the signature. So a token that is expired or foreign is refused even
//! while the provider's keys cannot be had, and is no reason to ask for them.
//!
//! Invariant: only [`Unverified::verify`] gives out what a token claims.

use std::time::Duration;

use base64::Engine;
use base64::prelude::BASE64_URL_SAFE_NO_PAD;
use serde::Deserialize;
use serde_json::Value;

use crate::Keys;
use crate::keys::Algorithm;

const LARGEST_TOKEN: usize = 32 << 10;
/// How far the provider's clock may be ahead of the broker's. No token is good beyond its expiry.
const CLOCK_SKEW: Duration = Duration::from_secs(30);

/// What the operator expects of a token.
#[derive(Clone, Debug)]
pub struct TokenRules {
    pub issuer: String,
    /// It must be meant for one of these.
    pub audiences: Vec<String>,
    pub user_claim: String,
}

/// A token that is good if the provider has signed it. It is a secret, and so has no `Debug`.
pub struct Unverified<'a> {
    key_id: Option<String>,
    algorithm: Algorithm,
    signed: &'a str,
    signature: Vec<u8>,
    claims: Claims,
}

#[derive(Clone, Debug, PartialEq)]
pub struct Claims {
    pub user: String,
    /// Since 1970.
    pub expiry: Duration,
}

/// These go to clients and to logs, so none quotes the token.
#[derive(Clone, Copy, Debug, PartialEq, thiserror::Error)]
pub enum BadToken {
    #[error("it has over {LARGEST_TOKEN} bytes")]
    TooLarge,
    #[error("it is not a JSON Web Token in OAUTHBEARER's message")]
    Malformed,
    #[error(
        "it is unsigned, or its algorithm is none of RS256-512, PS256-512, ES256, ES384 and EdDSA"
    )]
    Algorithm,
    #[error("its header has critical extensions")]
    Critical,
    #[error("its issuer is not the broker's oauth.issuer")]
    Issuer,
    #[error("its audience is not in the broker's oauth.audience")]
    Audience,
    #[error("it has no time of expiry")]
    NoExpiry,
    #[error("it has expired")]
    Expired,
    #[error("it is not valid yet")]
    Early,
    #[error("it has no text in the claim that the broker's oauth.user_claim names")]
    NoUser,
    #[error("the client asks to act as another user than the token's")]
    OtherUser,
    #[error("none of the provider's keys has signed it")]
    Signature,
    #[error(
        "its key is not one for signatures that is RSA of 2048 bits or more, P-256, P-384 or Ed25519"
    )]
    UnusableKey,
}

impl TokenRules {
    /// `message` is the client's first, and `now` is since 1970.
    pub fn read<'a>(&self, message: &'a [u8], now: Duration) -> Result<Unverified<'a>, BadToken> {
        let (acting_as, token) = bearer(message).ok_or(BadToken::Malformed)?;
        require(token.len() <= LARGEST_TOKEN, BadToken::TooLarge)?;
        let (signed, signature) = token.rsplit_once('.').ok_or(BadToken::Malformed)?;
        let (header, claims) = signed.split_once('.').ok_or(BadToken::Malformed)?;
        let header = json(header)?;
        let algorithm = Algorithm::deserialize(&header["alg"]).map_err(|_| BadToken::Algorithm)?;
        require(header.get("crit").is_none(), BadToken::Critical)?;
        let key_id = Option::deserialize(&header["kid"]).map_err(|_| BadToken::Malformed)?;
        let claims = self.judge(&json(claims)?, now)?;
        require(acting_as.is_none_or(|it| it == claims.user), BadToken::OtherUser)?;
        Ok(Unverified { key_id, algorithm, signed, signature: decode(signature)?, claims })
    }

    fn judge(&self, claims: &Value, now: Duration) -> Result<Claims, BadToken> {
        require(claims["iss"] == self.issuer, BadToken::Issuer)?;
        let audiences =
            claims["aud"].as_array().map_or(std::slice::from_ref(&claims["aud"]), |it| it);
        let is_ours = |audience: &Value| self.audiences.iter().any(|ours| audience == ours);
        require(audiences.iter().any(is_ours), BadToken::Audience)?;
        let time = |seconds: &Value| Duration::try_from_secs_f64(seconds.as_f64()?).ok();
        let expiry = time(&claims["exp"]).ok_or(BadToken::NoExpiry)?;
        require(now < expiry, BadToken::Expired)?;
        let start = claims.get("nbf").map_or(Some(now), time).ok_or(BadToken::Malformed)?;
        require(start <= now + CLOCK_SKEW, BadToken::Early)?;
        let user = claims[&self.user_claim].as_str().ok_or(BadToken::NoUser)?;
        Ok(Claims { user: user.into(), expiry })
    }
}

impl Unverified<'_> {
    pub fn verify(&self, keys: &Keys) -> Result<Claims, BadToken> {
        let Self { key_id, algorithm, signed, signature, claims } = self;
        let is_signed = keys.verify(key_id.as_deref(), *algorithm, signed.as_bytes(), signature);
        let is_unusable = key_id.as_ref().is_some_and(|id| keys.cannot_use(id));
        let refusal = if is_unusable { BadToken::UnusableKey } else { BadToken::Signature };
        require(is_signed, refusal).map(|()| claims.clone())
    }
}

/// The user as whom the client asks to act, if it names one, and the token. Extensions are passed over.
fn bearer(message: &[u8]) -> Option<(Option<String>, &str)> {
    let mut fields = str::from_utf8(message).ok()?.strip_suffix("\x01\x01")?.split('\x01');
    let acting_as = match fields.next()?.strip_prefix("n,")?.strip_suffix(',')? {
        "" | "a=" => None,
        named => Some(named.strip_prefix("a=")?.replace("=2C", ",").replace("=3D", "=")),
    };
    let (scheme, token) = fields.find_map(|it| it.strip_prefix("auth="))?.split_once(' ')?;
    scheme.eq_ignore_ascii_case("bearer").then(|| (acting_as, token.trim()))
}

fn json(part: &str) -> Result<Value, BadToken> {
    serde_json::from_slice(&decode(part)?).map_err(|_| BadToken::Malformed)
}

fn decode(part: &str) -> Result<Vec<u8>, BadToken> {
    BASE64_URL_SAFE_NO_PAD.decode(part).map_err(|_| BadToken::Malformed)
}

fn require(holds: bool, otherwise: BadToken) -> Result<(), BadToken> {
    if holds { Ok(()) } else { Err(otherwise) }
}

#[cfg(test)]
mod tests {
    use rand::prelude::*;
    use ring::signature::{Ed25519KeyPair, KeyPair};
    use serde_json::json;

    use super::BadToken::*;
    use super::*;

    fn provider(seed: u8) -> Ed25519KeyPair {
        Ed25519KeyPair::from_seed_unchecked(&[seed; 32]).unwrap()
    }

    /// A good token of provider 1's at the time 1000, but for `changes`. They go to header and claims alike.
    fn token(seed: u8, changes: Value) -> String {
        let mut fields = json!({"alg": "EdDSA", "kid": "a", "iss": "idp", "aud": "weir", "sub": "van", "exp": 2000});
        let all = fields.as_object_mut().unwrap();
        all.extend(changes.as_object().unwrap().clone());
        all.retain(|_, value| !value.is_null());
        let part = BASE64_URL_SAFE_NO_PAD.encode(fields.to_string());
        let signed = format!("{part}.{part}");
        format!(
            "{signed}.{}",
            BASE64_URL_SAFE_NO_PAD.encode(provider(seed).sign(signed.as_bytes()))
        )
    }

    fn hear(message: &str) -> Result<String, BadToken> {
        let x = BASE64_URL_SAFE_NO_PAD.encode(provider(1).public_key());
        let key = |id, usage, algorithm| json!({"kty": "OKP", "crv": "Ed25519", "x": x, "kid": id, "use": usage, "alg": algorithm});
        let keys = [key("a", "sig", "EdDSA"), key("b", "enc", "EdDSA"), key("c", "sig", "ES256")];
        let keys = json!({"keys": [7, {"kty": "oct", "k": x}, keys[0], keys[1], keys[2]]});
        let keys = Keys::parse(keys.to_string().as_bytes()).unwrap();
        let audiences = vec!["kafka".into(), "weir".into()];
        let rules = TokenRules { issuer: "idp".into(), audiences, user_claim: "sub".into() };
        Ok(rules.read(message.as_bytes(), Duration::from_secs(1000))?.verify(&keys)?.user)
    }

    fn check(token: &str) -> Result<String, BadToken> {
        hear(&format!("n,,\x01auth=Bearer {token}\x01\x01"))
    }

    #[test]
    fn a_token_is_accepted_only_if_its_every_claim_and_its_signature_are_right() {
        for (changes, refusal) in [
            (json!({}), None),
            (json!({"kid": null, "aud": ["mail", "weir"], "exp": 1000.5, "nbf": 1030}), None),
            (json!({"alg": "none"}), Some(Algorithm)),
            (json!({"alg": "HS256"}), Some(Algorithm)),
            (json!({"alg": null}), Some(Algorithm)),
            (json!({"alg": "ES256"}), Some(Signature)),
            (json!({"kid": "b"}), Some(UnusableKey)),
            (json!({"kid": "c"}), Some(Signature)),
            (json!({"crit": ["b64"]}), Some(Critical)),
            (json!({"iss": "idp/"}), Some(Issuer)),
            (json!({"iss": null}), Some(Issuer)),
            (json!({"aud": ["mail"]}), Some(Audience)),
            (json!({"aud": null}), Some(Audience)),
            (json!({"exp": 1000}), Some(Expired)),
            (json!({"exp": null}), Some(NoExpiry)),
            (json!({"exp": "2000"}), Some(NoExpiry)),
            (json!({"exp": 1e300}), Some(NoExpiry)),
            (json!({"nbf": 1031}), Some(Early)),
            (json!({"sub": ["van"]}), Some(NoUser)),
            (json!({"groups": "g".repeat(LARGEST_TOKEN)}), Some(TooLarge)),
        ] {
            let expected = refusal.map_or(Ok("van".into()), Err);
            assert_eq!(check(&token(1, changes.clone())), expected, "{changes}");
        }
        assert_eq!(check(&token(2, json!({}))), Err(Signature));
    }

    #[test]
    fn a_bearer_may_send_extensions_but_may_act_only_as_itself() {
        let token = token(1, json!({"sub": "a,b"}));
        let as_user =
            |user| hear(&format!("n,a={user},\x01host=x\x01auth=bearer  {token}\x01\x01"));
        assert_eq!(["a=2Cb", "admin"].map(as_user), [Ok("a,b".into()), Err(OtherUser)]);
    }

    #[test]
    fn no_token_is_accepted_once_a_letter_of_it_is_changed_added_or_removed() {
        let mut random = StdRng::seed_from_u64(1);
        for _ in 0..2000 {
            let user = random.random::<u32>().to_string();
            let good = token(1, json!({"sub": user}));
            assert_eq!(check(&good), Ok(user));
            let (mut bad, at) = (good.clone(), random.random_range(0..good.len()));
            let letter = ["", ".", "=", "A", "B", "g", "-", "+", "é"].choose(&mut random).unwrap();
            bad.replace_range(at..at + random.random_range(0..=1), letter);
            assert!(bad == good || check(&bad).is_err(), "{bad}");
        }
    }
}
