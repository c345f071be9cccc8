//! A certificate's subject, spelt as Java's `X500Principal` spells it (RFC 2253).
//!
//! ACLs and mapping rules that come from Kafka depend on that spelling. The library's own is RFC 4514's,
//! which has more keywords and fewer escapes.
//!
//! Invariant: no value can pass for a separator, so different names are never spelt alike.

use x509_cert::Certificate;
use x509_cert::attr::AttributeTypeAndValue;
use x509_cert::der::asn1::BmpString;
use x509_cert::der::{Any, Decode, Encode, Tag, Tagged};
use x509_cert::name::Name;

const KEYWORDS: [(&str, &str); 9] = [
    ("2.5.4.3", "CN"),
    ("2.5.4.6", "C"),
    ("2.5.4.7", "L"),
    ("2.5.4.8", "ST"),
    ("2.5.4.9", "STREET"),
    ("2.5.4.10", "O"),
    ("2.5.4.11", "OU"),
    ("0.9.2342.19200300.100.1.1", "UID"),
    ("0.9.2342.19200300.100.1.25", "DC"),
];

/// `None` if `certificate` is not one in DER.
pub fn subject(certificate: &[u8]) -> Option<String> {
    spell(Certificate::from_der(certificate).ok()?.tbs_certificate().subject())
}

fn spell(name: &Name) -> Option<String> {
    let mut parts = Vec::new();
    for part in name.iter_rdn() {
        parts.push(part.iter().map(attribute).collect::<Option<Vec<_>>>()?.join("+"));
    }
    parts.reverse();
    Some(parts.join(","))
}

fn attribute(AttributeTypeAndValue { oid, value }: &AttributeTypeAndValue) -> Option<String> {
    let oid = oid.to_string();
    let keyword = KEYWORDS.iter().find(|(known, _)| *known == oid).map(|&(_, keyword)| keyword);
    if let Some((keyword, text)) = keyword.zip(text(value)) {
        return Some(format!("{keyword}={}", escape(&text)));
    }
    let hex = String::from_iter(value.to_der().ok()?.iter().map(|byte| format!("{byte:02x}")));
    Some(format!("{}=#{hex}", keyword.unwrap_or(&oid)))
}

fn text(value: &Any) -> Option<String> {
    match value.tag() {
        Tag::Utf8String => str::from_utf8(value.value()).ok().map(String::from),
        Tag::PrintableString | Tag::Ia5String | Tag::TeletexString => {
            Some(value.value().iter().copied().map(char::from).collect())
        }
        Tag::BmpString => BmpString::from_ucs2(value.value()).ok().map(|it| it.to_string()),
        _ => None,
    }
}

fn escape(text: &str) -> String {
    let inner = text.len() - text.trim_start_matches(' ').len()..text.trim_end_matches(' ').len();
    let mut escaped = String::new();
    for (at, letter) in text.char_indices() {
        if !inner.contains(&at) || r#",=+<>#;"\"#.contains(letter) {
            escaped.push('\\');
        }
        escaped.push(letter);
    }
    escaped
}

#[cfg(test)]
mod tests {
    use rand::prelude::*;
    use x509_cert::name::RdnSequence;

    use super::*;

    #[test]
    fn a_name_is_spelt_as_java_spells_it() {
        for name in [
            "CN=van-17,OU=Fleet,O=Quillmark,L=Leeds,ST=Yorkshire,C=GB",
            r"CN=Müller\, J.\+\#1 a\=b,DC=example,DC=com",
            r"CN=\ \ van\ ",
            r"CN=van\\",
            "CN=van+UID=17,STREET=Mill Lane",
            "1.2.840.113549.1.9.1=#1603614062,CN=van",
        ] {
            assert_eq!(spell(&name.parse().unwrap()).unwrap(), name);
        }
    }

    #[test]
    fn another_parser_reads_any_spelling_back_as_the_same_name() {
        let letters = Vec::from_iter(r#"CN=OU,+\#"<>; é"#.chars());
        let mut random = StdRng::seed_from_u64(1);
        for _ in 0..5000 {
            let mut parts = RdnSequence::default();
            for _ in 0..random.random_range(1..4) {
                let oid = ["2.5.4.3", "2.5.4.11", "1.2.3.4"].choose(&mut random).unwrap();
                let length = random.random_range(1..8);
                let text = String::from_iter((0..length).flat_map(|_| letters.choose(&mut random)));
                // That parser miscounts more than two backslashes in a row.
                let text = text.replace('\\', r"\x");
                let value = Any::new(Tag::Utf8String, text.as_bytes()).unwrap();
                let attribute = AttributeTypeAndValue { oid: oid.parse().unwrap(), value };
                parts.push(vec![attribute].try_into().unwrap());
            }
            let name = Name::from_der(&parts.to_der().unwrap()).unwrap();
            let spelt = spell(&name).unwrap();
            assert_eq!(spelt.parse::<Name>().unwrap(), name, "{spelt}");
        }
    }
}
