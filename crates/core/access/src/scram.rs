//! The server's half of SCRAM (RFC 5802), with no channel binding, as Kafka's clients speak it.

use base64::Engine;
use base64::engine::general_purpose::STANDARD as BASE64;
use ring::{digest, hmac, pbkdf2};
use subtle::ConstantTimeEq;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Mechanism {
    Sha256,
    Sha512,
}

/// Says nothing of why, so that an unauthenticated client cannot learn which users exist.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("wrong user name or password")]
pub struct Denied;

/// All that is needed to check a password. It is also enough to guess at one offline, and to pose
/// as the broker, so it is never stored or shown.
#[derive(Clone)]
pub struct Verifier {
    pub(crate) mechanism: Mechanism,
    pub(crate) iterations: u32,
    pub(crate) salt: Vec<u8>,
    /// The stored key, then the server key.
    pub(crate) keys: Vec<u8>,
}

/// The client's first message.
pub struct Hello {
    pub user: String,
    header: String,
    bare: String,
    nonce: String,
}

/// An exchange that awaits the client's proof.
pub struct Challenged {
    hello: Hello,
    verifier: Verifier,
    nonce: String,
    challenge: String,
}

impl Mechanism {
    pub const ALL: [Self; 2] = [Self::Sha256, Self::Sha512];

    pub fn key_bytes(self) -> usize {
        self.hmac().digest_algorithm().output_len()
    }

    fn hmac(self) -> hmac::Algorithm {
        match self {
            Self::Sha256 => hmac::HMAC_SHA256,
            Self::Sha512 => hmac::HMAC_SHA512,
        }
    }

    fn sign(self, key: &[u8], message: &[u8]) -> hmac::Tag {
        hmac::sign(&hmac::Key::new(self.hmac(), key), message)
    }

    fn hash(self, bytes: &[u8]) -> digest::Digest {
        digest::digest(self.hmac().digest_algorithm(), bytes)
    }
}

impl Verifier {
    /// Kafka's bounds. The upper one also bounds what a login with PLAIN costs the broker.
    pub const ITERATIONS: std::ops::RangeInclusive<u32> = 4096..=16384;

    /// Slow by design: milliseconds.
    pub fn of_password(
        mechanism: Mechanism,
        password: &[u8],
        salt: &[u8],
        iterations: u32,
    ) -> Self {
        let algorithm = match mechanism {
            Mechanism::Sha256 => pbkdf2::PBKDF2_HMAC_SHA256,
            Mechanism::Sha512 => pbkdf2::PBKDF2_HMAC_SHA512,
        };
        let rounds = iterations.try_into().unwrap_or(std::num::NonZero::<u32>::MIN);
        let mut salted = vec![0; mechanism.key_bytes()];
        pbkdf2::derive(algorithm, rounds, salt, password, &mut salted);
        Self::of_salted(mechanism, &salted, salt, iterations)
    }

    pub fn of_salted(mechanism: Mechanism, salted: &[u8], salt: &[u8], iterations: u32) -> Self {
        let stored = mechanism.hash(mechanism.sign(salted, b"Client Key").as_ref());
        let keys = [stored.as_ref(), mechanism.sign(salted, b"Server Key").as_ref()].concat();
        Self { mechanism, iterations, salt: salt.to_vec(), keys }
    }

    /// Names this pair of verifier and password, in a microsecond. It is as quick to guess at, so it
    /// must never leave the process.
    pub fn fingerprint_with(&self, password: &[u8]) -> Vec<u8> {
        Mechanism::Sha256.sign(&self.keys, password).as_ref().to_vec()
    }

    /// For PLAIN. As slow as [`Self::of_password`].
    pub fn check(&self, password: &[u8]) -> Result<(), Denied> {
        let given = Self::of_password(self.mechanism, password, &self.salt, self.iterations);
        require(given.keys.ct_eq(&self.keys).into())
    }
}

impl Hello {
    /// Reads `n,[a=USER],n=USER,r=NONCE`, and ignores any fields after those.
    pub fn parse(message: &[u8]) -> Result<Self, Denied> {
        let message = str::from_utf8(message).map_err(|_| Denied)?;
        let fields: Vec<_> = message.splitn(5, ',').collect();
        let ["n" | "y", acting_as, user, nonce, ..] = fields[..] else { return Err(Denied) };
        let (user, nonce) = user.strip_prefix("n=").zip(nonce.strip_prefix("r=")).ok_or(Denied)?;
        require(acting_as.is_empty() || acting_as.strip_prefix("a=") == Some(user))?;
        let (header, bare) = message.split_at(acting_as.len() + "n,,".len());
        let user = user.replace("=2C", ",").replace("=3D", "=");
        Ok(Self { user, header: header.into(), bare: bare.into(), nonce: nonce.into() })
    }

    /// `our_nonce` must be unguessable, and printable with no comma.
    pub fn challenge(self, verifier: Verifier, our_nonce: &str) -> Challenged {
        let (nonce, salt) = (format!("{}{our_nonce}", self.nonce), BASE64.encode(&verifier.salt));
        let challenge = format!("r={nonce},s={salt},i={}", verifier.iterations);
        Challenged { hello: self, verifier, nonce, challenge }
    }
}

impl Challenged {
    pub fn message(&self) -> &str {
        &self.challenge
    }

    /// Checks the client's proof in `c=HEADER,r=NONCE,p=PROOF`, and returns the server's own.
    pub fn finish(self, message: &[u8]) -> Result<String, Denied> {
        let message = str::from_utf8(message).map_err(|_| Denied)?;
        let (signed, proof) = message.rsplit_once(",p=").ok_or(Denied)?;
        let fields: Vec<_> = signed.splitn(3, ',').collect();
        let [binding, nonce, ..] = fields[..] else { return Err(Denied) };
        require(binding.strip_prefix("c=") == Some(&BASE64.encode(&self.hello.header)))?;
        // Older librdkafka puts its own nonce in front a second time.
        require(nonce.starts_with("r=") && nonce.ends_with(&self.nonce))?;

        let Verifier { mechanism, keys, .. } = &self.verifier;
        let (stored_key, server_key) =
            keys.split_at_checked(mechanism.key_bytes()).ok_or(Denied)?;
        let transcript = format!("{},{},{signed}", self.hello.bare, self.challenge);

        // The proof is the client's key, masked with a signature that we can make too.
        let mut client_key = BASE64.decode(proof).map_err(|_| Denied)?;
        let mask = mechanism.sign(stored_key, transcript.as_bytes());
        for (byte, mask) in client_key.iter_mut().zip(mask.as_ref()) {
            *byte ^= mask;
        }
        require(mechanism.hash(&client_key).as_ref().ct_eq(stored_key).into())?;
        Ok(format!("v={}", BASE64.encode(mechanism.sign(server_key, transcript.as_bytes()))))
    }
}

fn require(holds: bool) -> Result<(), Denied> {
    if holds { Ok(()) } else { Err(Denied) }
}

#[cfg(test)]
mod tests {
    use super::*;

    // The example of RFC 7677.
    const OUR_NONCE: &str = "%hvYDpWUa2RaTCAfuxFIlj)hNlF$k0";
    const PROOF: &str = "c=biws,r=rOprNGfwEbeRWgbNEkqO%hvYDpWUa2RaTCAfuxFIlj)hNlF$k0,\
                         p=dHzbZapWIk4jUhN+Ute9ytag9zjfMHgsqmmiz7AndVQ=";

    fn exchange(password: &str, our_nonce: &str, proof: &str) -> Result<String, Denied> {
        let salt = BASE64.decode("W22ZaJ0SNY7soEsUEjb6gQ==").unwrap();
        let verifier = Verifier::of_password(Mechanism::Sha256, password.as_bytes(), &salt, 4096);
        let hello = Hello::parse(b"n,,n=user,r=rOprNGfwEbeRWgbNEkqO")?;
        hello.challenge(verifier, our_nonce).finish(proof.as_bytes())
    }

    #[test]
    fn the_right_password_is_answered_as_the_rfc_says() {
        let answer = exchange("pencil", OUR_NONCE, PROOF).unwrap();
        assert_eq!(answer, "v=6rriTRBi23WpRR/wtup+mMhUZUn/dB5nLTJRsjl95G4=");
    }

    #[test]
    fn a_wrong_password_a_replay_and_a_cut_proof_are_denied() {
        assert_eq!(exchange("pen", OUR_NONCE, PROOF), Err(Denied));
        assert_eq!(exchange("pencil", "another", PROOF), Err(Denied));
        for end in (0..PROOF.len()).step_by(4) {
            assert_eq!(exchange("pencil", OUR_NONCE, &PROOF[..end]), Err(Denied));
        }
    }

    #[test]
    fn nobody_acts_as_somebody_else() {
        assert!(Hello::parse(b"n,a=admin,n=van,r=x").is_err());
        assert_eq!(Hello::parse(b"n,a=a=2Cb,n=a=2Cb,r=x,more=1").unwrap().user, "a,b");
    }
}
