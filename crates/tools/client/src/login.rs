//! Logging in with SASL: PLAIN, or the client's half of SCRAM (RFC 5802).

use std::num::NonZero;
use std::str::FromStr;
use std::sync::Mutex;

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

/// The client's side of one login, without I/O.
pub enum Conversation {
    AwaitsWelcome,
    AwaitsChallenge { nonce: String },
    AwaitsSignature { expected: String },
}

/// The last password that was salted. That takes a millisecond, and a client of many connections
/// is sent the same salt on each.
static LAST_SALTED: Mutex<Option<(Salting, Vec<u8>)>> = Mutex::new(None);

type Salting = (Mechanism, String, Vec<u8>, NonZero<u32>);

impl FromStr for Mechanism {
    type Err = anyhow::Error;

    fn from_str(name: &str) -> Result<Self> {
        let named = Self::ALL.into_iter().find(|it| name.eq_ignore_ascii_case(it.name()));
        named.context("give --mechanism SCRAM-SHA-256, SCRAM-SHA-512 or PLAIN")
    }
}

impl Mechanism {
    const ALL: [Self; 3] = [Self::ScramSha256, Self::ScramSha512, Self::Plain];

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
    pub fn salted(self, password: &str, salt: &[u8], iterations: NonZero<u32>) -> Vec<u8> {
        let (hmac, pbkdf2) = self.algorithms();
        let mut salted = vec![0; hmac.digest_algorithm().output_len()];
        pbkdf2::derive(pbkdf2, iterations, salt, password.as_bytes(), &mut salted);
        salted
    }
}

impl Login {
    /// The first message, and what must follow it.
    pub fn begin(&self) -> (String, Conversation) {
        if self.mechanism == Mechanism::Plain {
            return (format!("\0{}\0{}", self.user, self.password), Conversation::AwaitsWelcome);
        }
        let nonce = Alphanumeric.sample_string(&mut rand::rng(), 32);
        (format!("n,,{}", self.hello(&nonce)), Conversation::AwaitsChallenge { nonce })
    }

    /// Takes the broker's answer, and gives the next message unless the login is complete.
    pub fn hear(&self, conversation: &mut Conversation, answer: &[u8]) -> Result<Option<String>> {
        match conversation {
            Conversation::AwaitsWelcome => Ok(None),
            Conversation::AwaitsChallenge { nonce } => {
                let (proof, expected) = (self.prove(nonce, str::from_utf8(answer)?))
                    .context(Final("the broker's SCRAM challenge is malformed or weak".into()))?;
                *conversation = Conversation::AwaitsSignature { expected };
                Ok(Some(proof))
            }
            Conversation::AwaitsSignature { expected } => {
                let impostor = Final("the broker could not prove that it knows this user".into());
                ensure!(answer == expected.as_bytes(), impostor);
                Ok(None)
            }
        }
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
        let (mut message, mut conversation) = self.begin();
        while let Some(next) =
            self.hear(&mut conversation, &self.say(connection, message).await?)?
        {
            message = next;
        }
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

    fn salted(&self, salt: Vec<u8>, iterations: NonZero<u32>) -> Vec<u8> {
        let salting = (self.mechanism, self.password.clone(), salt, iterations);
        let mut last = LAST_SALTED.lock().expect("no holder panics");
        last.take_if(|(known, _)| *known != salting);
        let (_, salted) = last.get_or_insert_with(|| {
            let salted = self.mechanism.salted(&self.password, &salting.2, iterations);
            (salting, salted)
        });
        salted.clone()
    }

    /// The answer to `r=NONCE,s=SALT,i=ITERATIONS`, and what the broker must then say.
    fn prove(&self, our_nonce: &str, challenge: &str) -> Option<(String, String)> {
        let field = |name| challenge.split(',').find_map(|field| field.strip_prefix(name));
        let nonce = field("r=").filter(|nonce| nonce.starts_with(our_nonce))?;
        let iterations = field("i=")?.parse().ok().filter(|it| ITERATIONS.contains(it))?;
        let salt = BASE64.decode(field("s=")?).ok()?;
        let salted = self.salted(salt, NonZero::new(iterations)?);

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
