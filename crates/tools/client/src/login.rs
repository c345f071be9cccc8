//! Logging in with SASL: PLAIN, or the client's half of SCRAM (RFC 5802).

use std::num::NonZero;

use anyhow::{Context, Result, ensure};
use base64::Engine;
use base64::engine::general_purpose::STANDARD as BASE64;
use bytes::Bytes;
use kafka_protocol::messages::{SaslAuthenticateRequest, SaslHandshakeRequest};
use rand::distr::{Alphanumeric, SampleString};
use ring::{digest, hmac, pbkdf2};

use crate::Connection;
use crate::refusal::Final;

/// Kafka's bounds. With fewer, whoever poses as a broker could guess at the password cheaply.
const ITERATIONS: std::ops::RangeInclusive<u32> = 4096..=16384;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Mechanism {
    ScramSha256,
    ScramSha512,
    Plain,
}

#[derive(Clone)]
pub struct Login {
    pub user: String,
    pub password: String,
    pub mechanism: Mechanism,
}

impl Mechanism {
    pub const ALL: [Self; 3] = [Self::ScramSha256, Self::ScramSha512, Self::Plain];

    pub fn name(self) -> &'static str {
        match self {
            Self::ScramSha256 => "SCRAM-SHA-256",
            Self::ScramSha512 => "SCRAM-SHA-512",
            Self::Plain => "PLAIN",
        }
    }

    fn algorithms(self) -> (hmac::Algorithm, pbkdf2::Algorithm) {
        match self {
            Self::ScramSha256 => (hmac::HMAC_SHA256, pbkdf2::PBKDF2_HMAC_SHA256),
            Self::ScramSha512 => (hmac::HMAC_SHA512, pbkdf2::PBKDF2_HMAC_SHA512),
            Self::Plain => unreachable!("PLAIN hashes nothing"),
        }
    }

    /// SCRAM's salted password.
    pub(crate) fn salted(self, password: &str, salt: &[u8], iterations: NonZero<u32>) -> Vec<u8> {
        let (hmac, pbkdf2) = self.algorithms();
        let mut salted = vec![0; hmac.digest_algorithm().output_len()];
        pbkdf2::derive(pbkdf2, iterations, salt, password.as_bytes(), &mut salted);
        salted
    }
}

impl Login {
    /// All that PLAIN sends.
    pub fn plain_token(&self) -> String {
        format!("\0{}\0{}", self.user, self.password)
    }

    pub(crate) async fn perform(&self, connection: &mut Connection) -> Result<()> {
        let name = self.mechanism.name();
        if connection.version::<SaslHandshakeRequest>().is_err() {
            let advice = "this cluster has no logins; give no password";
            return Err(Final(advice.into()).into());
        }
        let offer = SaslHandshakeRequest::default().with_mechanism(name.into());
        let answer = connection.call(&offer).await?;
        let offered = Vec::from_iter(answer.mechanisms.iter().map(|it| it.as_str())).join(" or ");
        let advice = format!("the broker does not take {name}; give --mechanism {offered}");
        ensure!(answer.error_code == 0, Final(advice));
        if self.mechanism == Mechanism::Plain {
            return self.say(connection, self.plain_token()).await.map(drop);
        }
        let nonce = Alphanumeric.sample_string(&mut rand::rng(), 32);
        let challenge = self.say(connection, format!("n,,{}", self.hello(&nonce))).await?;
        let (proof, expected) = (self.prove(&nonce, str::from_utf8(&challenge)?))
            .context(Final("the broker's SCRAM challenge is malformed or weak".into()))?;
        let impostor = Final("the broker could not prove that it knows this user".into());
        ensure!(self.say(connection, proof).await? == expected, impostor);
        Ok(())
    }

    async fn say(&self, connection: &mut Connection, message: String) -> Result<Bytes> {
        let request = SaslAuthenticateRequest::default().with_auth_bytes(message.into());
        let answer = connection.call(&request).await?;
        let (user, name) = (&self.user, self.mechanism.name());
        let advice = format!("{user} cannot log in with {name}; check --user and the password");
        ensure!(answer.error_code == 0, Final(advice));
        Ok(answer.auth_bytes)
    }

    fn hello(&self, nonce: &str) -> String {
        format!("n={},r={nonce}", self.user.replace('=', "=3D").replace(',', "=2C"))
    }

    /// The answer to `r=NONCE,s=SALT,i=ITERATIONS`, and what the broker must then say.
    fn prove(&self, our_nonce: &str, challenge: &str) -> Option<(String, String)> {
        let field = |name| challenge.split(',').find_map(|field| field.strip_prefix(name));
        let nonce = field("r=").filter(|nonce| nonce.starts_with(our_nonce))?;
        let iterations = field("i=")?.parse().ok().filter(|it| ITERATIONS.contains(it))?;
        let salt = BASE64.decode(field("s=")?).ok()?;
        let salted = self.mechanism.salted(&self.password, &salt, NonZero::new(iterations)?);

        let (algorithm, _) = self.mechanism.algorithms();
        let sign = |key: &[u8], text: &str| {
            hmac::sign(&hmac::Key::new(algorithm, key), text.as_bytes()).as_ref().to_vec()
        };
        let signed = format!("c=biws,r={nonce}");
        let transcript = format!("{},{challenge},{signed}", self.hello(our_nonce));
        let client_key = sign(&salted, "Client Key");
        let stored_key = digest::digest(algorithm.digest_algorithm(), &client_key);
        let mask = sign(stored_key.as_ref(), &transcript);
        let proof = Vec::from_iter(client_key.iter().zip(mask).map(|(byte, mask)| byte ^ mask));
        let expected = BASE64.encode(sign(&sign(&salted, "Server Key"), &transcript));
        Some((format!("{signed},p={}", BASE64.encode(proof)), format!("v={expected}")))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn scram_answers_as_rfc_7677_does_and_refuses_a_weak_or_replayed_challenge() {
        let (user, password) = ("user".into(), "pencil".into());
        let login = Login { user, password, mechanism: Mechanism::ScramSha256 };
        let ours = "rOprNGfwEbeRWgbNEkqO";
        let challenge = |iterations| {
            format!(
                "r={ours}%hvYDpWUa2RaTCAfuxFIlj)hNlF$k0,s=W22ZaJ0SNY7soEsUEjb6gQ==,i={iterations}"
            )
        };
        let (proof, expected) = login.prove(ours, &challenge(4096)).unwrap();
        assert!(proof.ends_with(",p=dHzbZapWIk4jUhN+Ute9ytag9zjfMHgsqmmiz7AndVQ="));
        assert_eq!(expected, "v=6rriTRBi23WpRR/wtup+mMhUZUn/dB5nLTJRsjl95G4=");
        assert_eq!(login.prove(ours, &challenge(1)), None);
        assert_eq!(login.prove("another", &challenge(4096)), None);
    }
}
