//! Checks an upload against every checksum that its sender gave, in headers or in trailers.
//!
//! Only those are computed: an unasked MD5 would cost more than all the rest of a PUT.

use base64::prelude::{BASE64_STANDARD, Engine};
use hyper::HeaderMap;
use s3s::crypto::{Checksum, Crc32, Crc32c, Crc64Nvme, Md5, Sha1, Sha256};
use s3s::{S3Result, s3_error};

pub struct Checksums(Vec<(&'static str, Box<dyn Digest>)>);

impl Checksums {
    pub fn promised_by(headers: &HeaderMap) -> Self {
        let trailers = headers.get("x-amz-trailer").and_then(|value| value.to_str().ok());
        let trails = |name: &str| {
            trailers.unwrap_or_default().split(',').any(|t| t.trim().eq_ignore_ascii_case(name))
        };
        let mut digests: Vec<(_, Box<dyn Digest>)> = vec![
            ("content-md5", Box::new(Md5::new())),
            ("x-amz-checksum-crc32", Box::new(Crc32::new())),
            ("x-amz-checksum-crc32c", Box::new(Crc32c::new())),
            ("x-amz-checksum-crc64nvme", Box::new(Crc64Nvme::new())),
            ("x-amz-checksum-sha1", Box::new(Sha1::new())),
            ("x-amz-checksum-sha256", Box::new(Sha256::new())),
        ];
        digests.retain(|(name, _)| headers.contains_key(*name) || trails(name));
        Self(digests)
    }

    pub fn update(&mut self, chunk: &[u8]) {
        for (_, digest) in &mut self.0 {
            digest.feed(chunk);
        }
    }

    /// Returns the checksum headers that S3 repeats in its answer.
    pub fn verify(self, headers: &HeaderMap, trailers: &HeaderMap) -> S3Result<HeaderMap> {
        let mut verified = HeaderMap::new();
        for (name, digest) in self.0 {
            let actual = digest.into_base64();
            match headers.get(name).or_else(|| trailers.get(name)) {
                Some(given) if *given == actual => verified.insert(name, given.clone()),
                _ => return Err(s3_error!(BadDigest, "the body does not match its {name}")),
            };
        }
        // On an answer, this one would describe the answer's own body.
        verified.remove("content-md5");
        Ok(verified)
    }
}

/// `Checksum`, in a form that can be boxed.
trait Digest: Send + Sync {
    fn feed(&mut self, chunk: &[u8]);
    fn into_base64(self: Box<Self>) -> String;
}

impl<C: Checksum + Send + Sync> Digest for C {
    fn feed(&mut self, chunk: &[u8]) {
        self.update(chunk);
    }

    fn into_base64(self: Box<Self>) -> String {
        BASE64_STANDARD.encode((*self).finalize())
    }
}
