//! What names a client from outside: certificates and the rules for them, tokens, and a provider's keys.
//!
//! A token's parts are also changed before they are encoded, or few changes would leave any JSON.

use std::time::Duration;

use base64::Engine;
use base64::prelude::{BASE64_STANDARD, BASE64_URL_SAFE_NO_PAD};
use weir_identity::{Keys, MappingRules, TokenRules, subject};

use crate::Target;

const CERTIFICATE: &str = "\
    MIICBTCCAbegAwIBAgIUX+AD6k+xVNnHrgJvR+2Ef93TjjwwBQYDK2VwMHgxFzAVBgoJkiaJk/IsZAEZFgdleGFtcGxl\
    MRIwEAYDVQQKDAlRdWlsbG1hcmsxHzALBgNVBAsMBFZhbnMwEAYKCZImiZPyLGQBAQwCMTcxFDASBgNVBAMMC03DvGxs\
    ZXIsIEouMRIwEAYJKoZIhvcNAQkBFgNhQGIwHhcNMjcwMTA4MTg1NjEyWhcNMjcwMjA3MTg1NjEyWjB4MRcwFQYKCZIm\
    iZPyLGQBGRYHZXhhbXBsZTESMBAGA1UECgwJUXVpbGxtYXJrMR8wCwYDVQQLDARWYW5zMBAGCgmSJomT8ixkAQEMAjE3\
    MRQwEgYDVQQDDAtNw7xsbGVyLCBKLjESMBAGCSqGSIb3DQEJARYDYUBiMCowBQYDK2VwAyEAok2dc8z4Yww+kt8Zw29Y\
    f3pCn3q5XSNWxNGA1k7gVhejUzBRMB0GA1UdDgQWBBSII69XZ+l+8tuuUNrx/abrzw9VUTAfBgNVHSMEGDAWgBSII69X\
    Z+l+8tuuUNrx/abrzw9VUTAPBgNVHRMBAf8EBTADAQH/MAUGAytlcANBAK7sBrsbTCDiIBfcDSwNyZXDEpOlJtqaj8ko\
    cuAiGXeWDgRXD8E3T1Fh/ZX5EMCXSqoVuzhFW/yFDcPU5Mt61Q8=";
const RULES: &str = r"RULE:^CN=(?<name>[^,]+),OU=(.*?)$/${name}\/$2/L, DEFAULT";
const HEADER: &str = r#"{"alg":"RS256","kid":"a"}"#;
const CLAIMS: &str = r#"{"iss":"idp","aud":["weir"],"sub":"van","exp":2.5e9,"nbf":1}"#;

struct Identities {
    rules: TokenRules,
    keys: String,
}

pub fn start(_round: u64) -> Box<dyn Target> {
    let (n, x) = ("_".repeat(344), "A".repeat(43));
    let keys = format!(
        r#"{{"keys":[{{"kty":"RSA","kid":"a","use":"sig","alg":"RS256","e":"AQAB","n":"{n}"}},
        {{"kty":"EC","crv":"P-256","x":"{x}","y":"{x}"}},{{"kty":"OKP","crv":"Ed25519","x":"{x}"}}]}}"#
    );
    let audiences = vec!["weir".into()];
    let rules = TokenRules { issuer: "idp".into(), audiences, user_claim: "sub".into() };
    Box::new(Identities { rules, keys })
}

fn message(header: &[u8], claims: &[u8]) -> Vec<u8> {
    let token = [header, claims, &[7; 258]].map(|it| BASE64_URL_SAFE_NO_PAD.encode(it)).join(".");
    format!("n,a=van,\x01auth=Bearer {token}\x01\x01").into()
}

impl Identities {
    /// Whether it gets as far as its signature, which nobody has made.
    fn check(&self, message: &[u8], keys: &[u8]) -> bool {
        let token = self.rules.read(message, Duration::from_secs(1));
        let (Ok(token), Ok(keys)) = (token, Keys::parse(keys)) else { return false };
        assert!(token.verify(&keys).is_err(), "a forged token was accepted");
        true
    }
}

impl Target for Identities {
    fn seeds(&self) -> Vec<Vec<u8>> {
        let certificate = BASE64_STANDARD.decode(CERTIFICATE).expect("it is a constant");
        let whole = message(HEADER.as_bytes(), CLAIMS.as_bytes());
        vec![
            certificate,
            RULES.into(),
            HEADER.into(),
            CLAIMS.into(),
            whole,
            self.keys.clone().into(),
        ]
    }

    fn feed(&mut self, seed: usize, input: Vec<u8>) -> bool {
        let [header, claims, keys] = [HEADER, CLAIMS, &self.keys].map(str::as_bytes);
        match seed {
            0 => subject(&input).is_some(),
            1 => {
                let rules = String::from_utf8_lossy(&input).parse::<MappingRules>();
                rules.is_ok_and(|it| it.apply("CN=Müller,OU=Vans").is_some())
            }
            2 => self.check(&message(&input, claims), keys),
            3 => self.check(&message(header, &input), keys),
            4 => self.check(&input, keys),
            _ => self.check(&message(header, claims), &input),
        }
    }
}
