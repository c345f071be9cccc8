//! The one secret that a cluster's brokers share, and the keys that come from it.
//!
//! Invariant: each purpose has a key of its own, so nothing signed for one is good for another.
//!
//! A byte order mark does not make another secret. Earlier builds took it for a part of theirs, and locked
//! passwords with it. So a secret signs and locks as it is spelt, and accepts what either spelling has made.

use ring::aead::{Aad, CHACHA20_POLY1305, LessSafeKey, NONCE_LEN, Nonce, UnboundKey};
use ring::hmac::{self, HMAC_SHA256, Key};

const SHORTEST: usize = 32;
const BYTE_ORDER_MARK: char = '\u{feff}';

#[derive(Clone, Debug)]
pub struct Secret {
    // Keys show only their algorithms.
    key: Key,
    cipher: LessSafeKey,
    /// While the secret is being changed, the one that it replaces.
    old: Option<Box<Secret>>,
    /// With a byte order mark if this has none, and the other way round.
    other_spelling: Option<Box<Secret>>,
}

/// Keys depend on these numbers: never change one.
#[derive(Clone, Copy)]
pub enum Purpose {
    Credentials = 1,
    Salts = 2,
    PeerTls = 5,
    AdminCalls = 6,
}

#[derive(Debug, thiserror::Error)]
#[error(
    "a secret needs {SHORTEST} random characters or more; make one with `openssl rand -hex 32`"
)]
pub struct TooShort;

impl Secret {
    pub fn new(text: &str) -> Result<Self, TooShort> {
        if text.len() < SHORTEST {
            return Err(TooShort);
        }
        let other = match text.strip_prefix(BYTE_ORDER_MARK) {
            Some(rest) => Self::as_spelt(rest.trim_start()),
            None => Self::as_spelt(&format!("{BYTE_ORDER_MARK}{text}")),
        };
        Ok(Self { other_spelling: Some(Box::new(other)), ..Self::as_spelt(text) })
    }

    fn as_spelt(text: &str) -> Self {
        let key = Key::new(HMAC_SHA256, text.as_bytes());
        let cipher = UnboundKey::new(&CHACHA20_POLY1305, &sign(&key, Purpose::Credentials, &[]));
        let cipher = LessSafeKey::new(cipher.expect("it takes 32 bytes"));
        Self { key, cipher, old: None, other_spelling: None }
    }

    pub fn replacing(self, old: Self) -> Self {
        Self { old: Some(Box::new(old)), ..self }
    }

    /// This one, and then the one that it replaces.
    pub fn and_old(&self) -> impl Iterator<Item = &Self> {
        std::iter::once(self).chain(self.old.as_deref())
    }

    /// Those, and then their other spellings. Any proves that its holder belongs.
    pub fn accepted(&self) -> impl Iterator<Item = &Self> {
        self.and_old().chain(self.and_old().filter_map(|it| it.other_spelling.as_deref()))
    }

    pub fn sign(&self, purpose: Purpose, message: &[u8]) -> [u8; 32] {
        sign(&self.key, purpose, message)
    }

    /// Encrypts `plain`, so that it opens only for the same `owner`. `nonce` must be random.
    pub(crate) fn lock(&self, owner: &str, plain: &[u8], nonce: [u8; NONCE_LEN]) -> Vec<u8> {
        let (once, mut locked) = (Nonce::assume_unique_for_key(nonce), plain.to_vec());
        let done = self.cipher.seal_in_place_append_tag(once, Aad::from(owner), &mut locked);
        done.expect("it fails only beyond 256 GB");
        [&nonce[..], &locked].concat()
    }

    pub(crate) fn unlock(&self, owner: &str, locked: &[u8]) -> Option<Vec<u8>> {
        let (nonce, locked) = locked.split_first_chunk()?;
        std::iter::once(self).chain(self.other_spelling.as_deref()).find_map(|it| {
            let (once, mut plain) = (Nonce::assume_unique_for_key(*nonce), locked.to_vec());
            Some(it.cipher.open_in_place(once, Aad::from(owner), &mut plain).ok()?.to_vec())
        })
    }
}

pub(crate) fn sign(secret: &Key, purpose: Purpose, message: &[u8]) -> [u8; 32] {
    let key = Key::new(HMAC_SHA256, hmac::sign(secret, &[purpose as u8]).as_ref());
    hmac::sign(&key, message).as_ref().try_into().expect("SHA-256 gives 32 bytes")
}
