//! The four S3 requests that Weir makes, before they are signed.

use std::ops::Range;

use base64::prelude::{BASE64_STANDARD, Engine};
use bytes::Bytes;
use crc_fast::CrcAlgorithm;
use md5::{Digest, Md5};
use percent_encoding::{AsciiSet, NON_ALPHANUMERIC, utf8_percent_encode};
use quick_xml::escape::escape;
use reqwest::Method;
use reqwest::header::HeaderMap;

use crate::client::LISTING_PAGE;
use crate::client::answer::{CHECKSUM, WHOLE};

/// What Signature Version 4 wants escaped.
const IN_A_QUERY: &AsciiSet = &NON_ALPHANUMERIC.remove(b'-').remove(b'.').remove(b'_').remove(b'~');
const IN_A_PATH: &AsciiSet = &IN_A_QUERY.remove(b'/');

/// Where requests go, and what they carry besides.
pub(super) struct Target {
    /// The bucket's, without a slash at the end.
    pub url: String,
    pub name: String,
    pub region: String,
    /// Empty, or ending in a slash. The keys that are given here have it already.
    pub prefix: String,
    pub put_headers: HeaderMap,
    pub get_headers: HeaderMap,
    pub requester_pays: bool,
}

#[derive(Default)]
pub(super) struct Request {
    pub method: Method,
    pub url: String,
    pub headers: HeaderMap,
    /// The bytes that a GET asks for.
    pub range: Option<Range<u64>>,
}

impl Target {
    pub fn put(&self, key: &str, size: u64, checksum: &str) -> Request {
        self.of_object(Method::PUT, key, &self.put_headers)
            .with("if-none-match", "*")
            .with("content-length", &size.to_string())
            .with(CHECKSUM, checksum)
    }

    pub fn get(&self, key: &str, range: Range<u64>) -> Request {
        let last = (range.end != WHOLE.end).then(|| range.end.saturating_sub(1).to_string());
        let request = (self.of_object(Method::GET, key, &self.get_headers))
            .with("range", &format!("bytes={}-{}", range.start, last.unwrap_or_default()));
        Request { range: Some(range), ..request }
    }

    pub fn list(&self, prefix: &str, after: &str, token: &str) -> Request {
        let mut url = format!("{}?list-type=2&max-keys={LISTING_PAGE}", self.url);
        let query = [("prefix", prefix), ("start-after", after), ("continuation-token", token)];
        for (name, value) in query.into_iter().filter(|(_, value)| !value.is_empty()) {
            url += &format!("&{name}={}", utf8_percent_encode(value, IN_A_QUERY));
        }
        Request { url, ..Request::default() }
    }

    pub fn delete(&self, keys: &[String]) -> (Request, Bytes) {
        let object = |key: &String| format!("<Object><Key>{}</Key></Object>", escape(key));
        let objects = String::from_iter(keys.iter().map(object));
        let body = format!(
            r#"<Delete xmlns="http://s3.amazonaws.com/doc/2006-03-01/">{objects}</Delete>"#
        );
        let url = format!("{}?delete", self.url);
        let request = Request { method: Method::POST, url, ..Request::default() }
            .with("content-type", "application/xml")
            .with("content-md5", &md5(body.as_bytes()));
        (request, body.into())
    }

    fn of_object(&self, method: Method, key: &str, headers: &HeaderMap) -> Request {
        let url = format!("{}/{}", self.url, utf8_percent_encode(key, IN_A_PATH));
        Request { method, url, headers: headers.clone(), range: None }
    }
}

impl Request {
    fn with(mut self, name: &'static str, value: &str) -> Self {
        self.headers.insert(name, value.parse().expect("the value is ours, and is plain ASCII"));
        self
    }
}

/// It stands in for a signed payload, whose SHA-256 would more than double a PUT's cost.
pub(super) fn checksum(parts: &[Bytes]) -> String {
    let mut digest = crc_fast::Digest::new(CrcAlgorithm::Crc64Nvme);
    parts.iter().for_each(|part| digest.update(part));
    BASE64_STANDARD.encode(digest.finalize().to_be_bytes())
}

pub(super) fn md5(bytes: &[u8]) -> String {
    BASE64_STANDARD.encode(Md5::digest(bytes))
}
