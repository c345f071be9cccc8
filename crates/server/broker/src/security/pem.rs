//! Reads the PEM files that say whom to trust.
//!
//! Invariant: a file is read whole, or is refused. The library passes over whatever it does not
//! recognise, and a revocation list that is passed over lets a stolen certificate in.

use anyhow::{Context, Result, ensure};
use rustls::pki_types::pem::PemObject;

/// Text between the items is allowed, since `openssl` writes some.
pub(super) fn read_whole<T: PemObject>(pem: &[u8]) -> Result<Vec<T>> {
    let is_binary = |byte: &u8| byte.is_ascii_control() && !byte.is_ascii_whitespace();
    ensure!(!pem.iter().any(is_binary), "it is not all text; convert any DER or UTF-16 to PEM");
    // The parser's errors quote the file, so they are dropped.
    let items = T::pem_slice_iter(pem).collect::<Result<Vec<_>, _>>().ok();
    let items = items.context("one of its items is cut short or damaged")?;
    let (read, marked) = (items.len(), marks(pem, b"BEGIN ").max(marks(pem, b"END ")));
    ensure!(
        read == marked,
        "only {read} of its {marked} items can be read; each must be of that kind, with \
         `-----BEGIN` and `-----END` at the start of lines of their own"
    );
    ensure!(read > 0, "it has none");
    Ok(items)
}

/// Those that follow a dash, or whatever a word processor has made of one.
fn marks(pem: &[u8], word: &[u8]) -> usize {
    let is_mark = |it: &&[u8]| (it[0] == b'-' || !it[0].is_ascii()) && it[1..] == *word;
    pem.windows(1 + word.len()).filter(is_mark).count()
}

#[cfg(test)]
mod tests {
    use rustls::pki_types::CertificateRevocationListDer;

    use super::*;

    const LIST: &str = "-----BEGIN X509 CRL-----\nAAAA\n-----END X509 CRL-----\n";

    fn count(text: &str) -> Result<usize> {
        read_whole::<CertificateRevocationListDer>(text.as_bytes()).map(|it| it.len())
    }

    #[test]
    fn no_way_of_saving_or_joining_two_lists_drops_one_in_silence() {
        let crlf = LIST.replace('\n', "\r\n");
        for first in [LIST, &crlf, &format!("Issuer: O=WEST END CA\n{LIST}\n\n")] {
            assert_eq!(count(&format!("{first}{LIST}")).unwrap(), 2, "{first:?}");
        }
        for spoilt in [
            format!("\u{feff}{LIST}"),
            format!("  {}", LIST.replace('\n', "\n  ")),
            LIST.trim_end().into(),
            LIST.replace('\n', " "),
            LIST.replace('\n', "\\n"),
            LIST.replace("-----", "\u{2014}\u{2013}"),
            LIST.replace("X509 CRL", "CRL"),
            LIST.replace("X509 CRL", "CERTIFICATE"),
            LIST[..30].into(),
            LIST[20..].into(),
            "0\u{2}\u{1}\u{6}\n".into(),
        ] {
            for file in [format!("{spoilt}{LIST}"), format!("{LIST}{spoilt}")] {
                assert!(!matches!(count(&file), Ok(0 | 1)), "{file:?}");
            }
        }
        assert!(count("").is_err());
    }
}
