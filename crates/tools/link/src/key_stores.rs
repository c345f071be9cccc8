//! Reads certificates and keys in the three forms that Kafka takes: PEM, PKCS #12 and JKS.
//!
//! The form is told by the contents, since Java too opens a PKCS #12 file that is said to be JKS.

use std::sync::LazyLock;

use anyhow::{Context, Result, anyhow, bail, ensure};
use p12_keystore::{KeyStore, KeyStoreEntry, Pkcs12ImportPolicy};
use pkcs8::EncryptedPrivateKeyInfoRef;
use regex_lite::Regex;
use ring::digest::{SHA1_FOR_LEGACY_USE_ONLY, SHA1_OUTPUT_LEN, digest};
use rustls::pki_types::{CertificateDer, PrivateKeyDer};
use weir_client::primitives::Input;

const JKS_MAGIC: [u8; 4] = [0xfe, 0xed, 0xfe, 0xed];
/// What a JKS file's digest has between the password and the contents.
const JKS_SALT: &[u8] = b"Mighty Aphrodite";
const DER_SEQUENCE: u8 = 0x30;

/// In a properties file, a block has lost its line breaks.
static PEM_BLOCK: LazyLock<Regex> = LazyLock::new(|| {
    Regex::new(r"(?s)-----BEGIN ([A-Z0-9 ]+)-----(.*?)-----END").expect("it is valid")
});

#[derive(Default)]
pub struct Store {
    /// With a key, these are its chain.
    pub certificates: Vec<CertificateDer<'static>>,
    key: Option<PrivateKeyDer<'static>>,
}

impl Store {
    /// The passwords are the store's and the key's. With `wants_key`, it takes only a store's first key and its chain.
    pub fn add(
        &mut self,
        bytes: &[u8],
        (of_store, of_key): (Option<&str>, Option<&str>),
        wants_key: bool,
    ) -> Result<()> {
        let text = String::from_utf8_lossy(bytes);
        if bytes.starts_with(&JKS_MAGIC) {
            let (contents, sum) =
                bytes.split_last_chunk::<SHA1_OUTPUT_LEN>().context("the file is cut short")?;
            let is_right = |password| sha1(&[&utf16(password), JKS_SALT, contents]) == sum;
            ensure!(
                of_store.is_none_or(is_right),
                "the store's password is wrong, or the file is damaged"
            );
            let key_password = wants_key.then(|| of_key.or(of_store).unwrap_or_default());
            self.add_jks(Input(contents), key_password).context("the file is damaged")?
        } else if PEM_BLOCK.is_match(&text) {
            self.add_pem(&text, of_key.or(of_store), wants_key)
        } else if bytes.first() == Some(&DER_SEQUENCE) {
            self.add_pkcs12(bytes, of_store.or(of_key).unwrap_or_default(), wants_key)
        } else {
            bail!("it is neither PEM, PKCS12 nor JKS")
        }
    }

    pub fn identity(self) -> Result<(Vec<CertificateDer<'static>>, PrivateKeyDer<'static>)> {
        ensure!(
            !self.certificates.is_empty(),
            "the keystore has no certificate with a private key"
        );
        Ok((self.certificates, self.key.context("the keystore has no private key")?))
    }

    fn add_pem(&mut self, text: &str, password: Option<&str>, wants_key: bool) -> Result<()> {
        use base64::Engine;
        for block in PEM_BLOCK.captures_iter(text) {
            let (label, body) = (&block[1], String::from_iter(block[2].split_whitespace()));
            let der = base64::engine::general_purpose::STANDARD.decode(body);
            let der = der.map_err(|_| {
                anyhow!("its {label} is not base64. An encrypted key must be in PKCS #8")
            })?;
            match label {
                "CERTIFICATE" => self.certificates.push(der.into()),
                "ENCRYPTED PRIVATE KEY" if wants_key => {
                    let password =
                        password.context("the key is encrypted; give ssl.key.password")?;
                    let key = EncryptedPrivateKeyInfoRef::try_from(&der[..])
                        .and_then(|it| it.decrypt(password));
                    let key = key.map_err(|it| {
                        anyhow!("the key cannot be decrypted; check ssl.key.password ({it})")
                    })?;
                    self.set_key(key.as_bytes().into())?;
                }
                _ if wants_key && label.ends_with("PRIVATE KEY") => self.set_key(der)?,
                _ => {}
            }
        }
        Ok(())
    }

    fn add_pkcs12(&mut self, bytes: &[u8], password: &str, wants_key: bool) -> Result<()> {
        let policy = if wants_key { Pkcs12ImportPolicy::Relaxed } else { Pkcs12ImportPolicy::Raw };
        let store = KeyStore::from_pkcs12(bytes, password, policy);
        let store = store.map_err(|it| {
            anyhow!("the store's password is wrong or missing, or the file is not PKCS12 ({it})")
        })?;
        for (_, entry) in store.entries() {
            let certificates = match entry {
                KeyStoreEntry::PrivateKeyChain(it) if wants_key && self.key.is_none() => {
                    self.set_key(it.key().as_der().into())?;
                    it.certs()
                }
                KeyStoreEntry::Certificate(it) if !wants_key => std::slice::from_ref(it),
                _ => &[],
            };
            self.certificates.extend(certificates.iter().map(|it| it.as_der().to_vec().into()));
        }
        Ok(())
    }

    /// After a version and a count, each entry has a kind, an alias, a date, perhaps a key, and certificates.
    fn add_jks(&mut self, mut input: Input, key_password: Option<&str>) -> Option<Result<()>> {
        const KEY_ENTRY: i32 = 1;
        let skip_name = |input: &mut Input| {
            input.i16().and_then(|it| input.bytes(it as u16 as usize)).map(drop)
        };
        let (_magic, version) = (input.i32()?, input.i32()?);
        for _ in 0..input.i32()? {
            let kind = input.i32()?;
            skip_name(&mut input)?;
            let _date = input.i64()?;
            let (key, count) =
                if kind == KEY_ENTRY { (Some(input.frame()?), input.i32()?) } else { (None, 1) };
            let is_wanted = key_password.is_none() || (key.is_some() && self.key.is_none());
            for _ in 0..count {
                if version > 1 {
                    skip_name(&mut input)?;
                }
                let certificate = input.frame()?;
                self.certificates.extend(is_wanted.then(|| certificate.to_vec().into()));
            }
            if let Some((key, password)) = key.zip(key_password).filter(|_| is_wanted)
                && let Err(error) = unprotected(key, password).and_then(|it| self.set_key(it))
            {
                return Some(Err(error));
            }
        }
        Some(Ok(()))
    }

    fn set_key(&mut self, der: Vec<u8>) -> Result<()> {
        self.key =
            Some(der.try_into().map_err(|_| anyhow!("the private key is of no known form"))?);
        Ok(())
    }
}

/// A JKS key is a salt, the key under a chain of digests, and a digest of the key. That ends its ASN.1 wrapping.
fn unprotected(wrapped: &[u8], password: &str) -> Result<Vec<u8>> {
    use pkcs8::der::Decode;
    use pkcs8::der::asn1::AnyRef;
    let fields = Vec::<AnyRef>::from_der(wrapped).ok();
    let parts = fields.as_ref().and_then(|it| {
        let (salt, rest) = it.last()?.value().split_first_chunk::<SHA1_OUTPUT_LEN>()?;
        Some((salt, rest.split_last_chunk::<SHA1_OUTPUT_LEN>()?))
    });
    let (salt, (hidden, sum)) = parts.context("the key is damaged")?;
    let password = utf16(password);
    let stream =
        std::iter::successors(Some(salt.to_vec()), |last| Some(sha1(&[&password, last]))).skip(1);
    let key = Vec::from_iter(hidden.iter().zip(stream.flatten()).map(|(byte, mask)| byte ^ mask));
    ensure!(sha1(&[&password, &key]) == sum, "the key's password is wrong; check ssl.key.password");
    Ok(key)
}

fn utf16(password: &str) -> Vec<u8> {
    password.encode_utf16().flat_map(u16::to_be_bytes).collect()
}

fn sha1(parts: &[&[u8]]) -> Vec<u8> {
    digest(&SHA1_FOR_LEGACY_USE_ONLY, &parts.concat()).as_ref().into()
}
