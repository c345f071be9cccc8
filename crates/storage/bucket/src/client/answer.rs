//! What an HTTP answer from the bucket proves.
//!
//! Invariant: only S3's own answer to this very request counts as stored, absent or complete. A
//! proxy, a gateway or a failing store can give any other, and that is an error whatever its status.
//! Errors are told apart by status and code, never by the words of their messages.

use std::collections::BTreeSet;
use std::ops::Range;

use bytes::Bytes;
use reqwest::StatusCode;
use reqwest::header::HeaderMap;
use serde::Deserialize;
use weir_index::BucketError;
use weir_types::Timestamp;

use super::Listed;

/// A PUT carries this header, and S3 repeats it once it has checked the body.
pub(super) const CHECKSUM: &str = "x-amz-checksum-crc64nvme";
/// A whole object is asked for as a range too, so that the answer must say how long the object is.
pub(super) const WHOLE: Range<u64> = 0..u64::MAX;
/// S3's limit on one PUT.
const LARGEST_OBJECT: u64 = 5 << 30;
/// A thousand of the longest keys, with every character escaped.
const LARGEST_DOCUMENT: u64 = 8 << 20;
/// How many characters of the store's own words are passed on to the operator.
const LONGEST_QUOTE: usize = 300;

/// The bytes of one HTTP response, which nothing has vouched for yet.
#[derive(Clone, Debug, Default)]
pub struct Answer {
    pub(super) status: StatusCode,
    pub(super) headers: HeaderMap,
    pub(super) body: Bytes,
    /// The name of the bucket that was asked.
    pub(super) bucket: String,
}

/// What the answer to a PUT shows, if it is no refusal.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Receipt {
    Stored,
    /// It may be true, since not every store repeats checksums or gives codes. The object must be read.
    Unproven,
}

/// One page of a listing.
#[derive(Debug, PartialEq, Eq)]
pub struct ListingPage {
    pub objects: Vec<Listed>,
    /// Asks for the next page. `None` proves that there is none.
    pub token: Option<String>,
}

/// S3's XML bodies, by their root element.
#[derive(Deserialize)]
#[serde(rename_all_fields = "PascalCase")]
enum Document {
    Error(ErrorFields),
    ListBucketResult {
        is_truncated: bool,
        next_continuation_token: Option<String>,
        prefix: Option<String>,
        key_count: Option<usize>,
        #[serde(default)]
        contents: Vec<Listed>,
    },
    DeleteResult {
        #[serde(default)]
        deleted: Vec<Deleted>,
        #[serde(default)]
        error: Vec<ErrorFields>,
    },
}

#[derive(Default, Deserialize)]
#[serde(default, rename_all = "PascalCase")]
struct ErrorFields {
    code: String,
    message: String,
    key: String,
    region: Option<String>,
}

#[derive(Deserialize)]
#[serde(rename_all = "PascalCase")]
struct Deleted {
    key: String,
}

impl Answer {
    /// For the simulator and the fuzzer: a status, a line for each header, an empty line and a body.
    pub fn from_text(text: &[u8]) -> Option<Self> {
        let end_of_head = text.windows(2).position(|pair| pair == b"\n\n")?;
        let mut lines = str::from_utf8(&text[..end_of_head]).ok()?.lines();
        let status = lines.next()?.parse().ok()?;
        let header = |line: &str| {
            let (name, value) = line.split_once(": ")?;
            Some((name.parse().ok()?, value.parse().ok()?))
        };
        let headers = lines.map(header).collect::<Option<_>>()?;
        let body = Bytes::copy_from_slice(&text[end_of_head + 2..]);
        Some(Self { status, headers, body, bucket: String::new() })
    }

    /// When it was sent, by the bucket's clock, rounded down to a second.
    pub fn date(&self) -> Option<Timestamp> {
        let date = self.headers.get("date")?.to_str().ok()?;
        Some(Timestamp(chrono::DateTime::parse_from_rfc2822(date).ok()?.timestamp_millis()))
    }

    /// Whether another of the bucket's servers might do better. All of them would ask it to slow down.
    pub(super) fn is_from_a_sick_server(&self) -> bool {
        self.status.is_server_error() && !matches!(self.refusal(""), BucketError::Throttled)
    }

    /// The answer to a create-only PUT of a body with this checksum.
    pub fn to_put(&self, checksum: &str) -> Result<Receipt, BucketError> {
        match self.status {
            StatusCode::PRECONDITION_FAILED if self.error().code == "PreconditionFailed" => {
                Err(BucketError::AlreadyExists)
            }
            StatusCode::PRECONDITION_FAILED | StatusCode::NOT_MODIFIED => Ok(Receipt::Unproven),
            status if !status.is_success() || !self.body.trim_ascii().is_empty() => {
                Err(self.refusal("the object was stored"))
            }
            status => match self.header(CHECKSUM) {
                Some(echo) if echo != checksum => Err(self.refusal("these bytes were stored")),
                Some(_) if status == StatusCode::OK && self.header("etag").is_some() => {
                    Ok(Receipt::Stored)
                }
                _ => Ok(Receipt::Unproven),
            },
        }
    }

    /// The answer to a GET of this range: all of it that the object has.
    pub fn to_get(&self, asked: &Range<u64>) -> Result<Bytes, BucketError> {
        if self.length_of(asked) == Some(self.body.len() as u64) {
            return Ok(self.body.clone());
        }
        match (self.status, &*self.error().code) {
            (StatusCode::NOT_FOUND, "NoSuchKey") => Err(BucketError::NotFound),
            // The object is shorter than it should be. Its reader will notice; waiting won't help.
            (StatusCode::RANGE_NOT_SATISFIABLE, "InvalidRange") => Ok(Bytes::new()),
            _ => Err(self.refusal("it has the bytes that were asked for")),
        }
    }

    /// The answer to a request for the keys under `prefix` that come after `after`.
    pub fn to_list(&self, prefix: &str, after: &str) -> Result<ListingPage, BucketError> {
        if let Some(Document::ListBucketResult {
            is_truncated,
            next_continuation_token,
            prefix: echo,
            key_count,
            contents,
        }) = self.document()
            && let token = next_continuation_token.filter(|it| !it.is_empty())
            && self.status == StatusCode::OK
            && is_truncated == token.is_some()
            && echo.is_none_or(|it| it == prefix)
            && key_count.is_none_or(|it| it == contents.len())
            && contents.iter().all(|it| it.key.starts_with(prefix) && *it.key > *after)
            && contents.is_sorted_by(|a, b| a.key < b.key)
        {
            return Ok(ListingPage { objects: contents, token });
        }
        Err(self.refusal("it is the whole listing that was asked for"))
    }

    /// The answer to a request to delete these keys. It must name each as deleted or absent.
    pub fn to_delete(&self, keys: &[String]) -> Result<(), BucketError> {
        const CLAIM: &str = "every object was deleted";
        let (StatusCode::OK, Some(Document::DeleteResult { deleted, error })) =
            (self.status, self.document())
        else {
            return Err(self.refusal(CLAIM));
        };
        if let Some(failed) = error.iter().find(|it| it.code != "NoSuchKey") {
            return Err(self.classify(failed, CLAIM));
        }
        let absent = error.iter().map(|it| &it.key);
        let gone = BTreeSet::from_iter(deleted.iter().map(|it| &it.key).chain(absent));
        if keys.iter().all(|key| gone.contains(key)) { Ok(()) } else { Err(self.refusal(CLAIM)) }
    }

    /// How much of the body is worth reading, judged by the head. An endless one must not fill the memory.
    pub(super) fn longest_body(&self, asked: Option<&Range<u64>>) -> u64 {
        asked.and_then(|range| self.length_of(range)).unwrap_or(LARGEST_DOCUMENT)
    }

    /// The body's length, if the head says that the body is all that the object has of this range.
    fn length_of(&self, asked: &Range<u64>) -> Option<u64> {
        let (first, rest) =
            self.header("content-range")?.strip_prefix("bytes ")?.split_once('-')?;
        let (last, size) = rest.split_once('/')?;
        let [first, last, size] = [first, last, size].map(|it| it.parse::<u64>().ok());
        let given = first?..last?.checked_add(1)?;
        // A web server gives ranges of its pages too, and Weir stores no page.
        let is_a_page = self.header("content-type").is_some_and(|it| it.starts_with("text/html"));
        let fits = given == (asked.start..asked.end.min(size?)) && given.end <= LARGEST_OBJECT;
        (self.status == StatusCode::PARTIAL_CONTENT && fits && !given.is_empty() && !is_a_page)
            .then(|| given.end - given.start)
    }

    /// Why this answer does not show that `claim` holds.
    pub(super) fn refusal(&self, claim: &str) -> BucketError {
        self.classify(&self.error(), claim)
    }

    fn classify(&self, error: &ErrorFields, claim: &str) -> BucketError {
        let said = self.quote(error);
        match (self.status.as_u16(), &*error.code) {
            (404, "NoSuchBucket") => BucketError::NoSuchBucket(self.bucket.clone()),
            (429, _)
            | (_, "SlowDown" | "SlowDownRead" | "SlowDownWrite" | "KMS.ThrottlingException") => {
                BucketError::Throttled
            }
            (_, "RequestTimeTooSkewed") => BucketError::WrongClock(said),
            (401 | 403, _) | (_, "AccessDenied" | "ExpiredToken" | "InvalidToken") => {
                BucketError::Denied(said)
            }
            (301 | 308 | 501, _) | (_, "AuthorizationHeaderMalformed") => {
                let region = self.header("x-amz-bucket-region").or(error.region.as_deref());
                let advice = region.map(|it| format!("; the bucket is in region {}", plain(it)));
                BucketError::Misconfigured(said + &advice.unwrap_or_default())
            }
            (300..=399, _) => BucketError::Unavailable(format!("{said}; Weir follows no redirect")),
            (200..=299, _) => {
                BucketError::Unavailable(format!("the answer does not show that {claim}: {said}"))
            }
            _ => BucketError::Unavailable(said),
        }
    }

    /// For an operator: the status, the message without its XML, and the id that the store's support asks for.
    fn quote(&self, error: &ErrorFields) -> String {
        let start = String::from_utf8_lossy(&self.body[..self.body.len().min(LONGEST_QUOTE)]);
        // A successful body may hold records, which must reach no log.
        let start = if self.status.is_success() { "" } else { start.trim() };
        let words = [&*error.message, &error.code, start].into_iter().find(|it| !it.is_empty());
        let words = words.map(|it| format!(": {}", plain(it)));
        let id = self.header("x-amz-request-id").map(|it| format!("; request id {}", plain(it)));
        format!("{}{}{}", self.status, words.unwrap_or_default(), id.unwrap_or_default())
    }

    fn document(&self) -> Option<Document> {
        quick_xml::de::from_str(str::from_utf8(&self.body).ok()?).ok()
    }

    fn error(&self) -> ErrorFields {
        match self.document() {
            Some(Document::Error(error)) => error,
            _ => ErrorFields::default(),
        }
    }

    fn header(&self, name: &str) -> Option<&str> {
        self.headers.get(name)?.to_str().ok()
    }
}

/// One short line, with nothing that a terminal would act on.
pub(super) fn plain(text: &str) -> String {
    text.chars().take(LONGEST_QUOTE).map(|it| if it.is_control() { ' ' } else { it }).collect()
}

/// The end of an object, by which an [unproven](Receipt::Unproven) PUT is checked. Every object that is
/// longer ends with a checksum of the rest.
pub(super) struct Ending {
    /// One byte too long, so that a longer object shows.
    pub range: Range<u64>,
    bytes: Vec<u8>,
}

impl Ending {
    const BYTES: usize = 1024;

    pub fn of(parts: &[Bytes]) -> Self {
        let size: usize = parts.iter().map(Bytes::len).sum();
        let mut bytes = Vec::from_iter(parts.iter().flatten().rev().take(Self::BYTES).copied());
        bytes.reverse();
        Self { range: (size - bytes.len()) as u64..size as u64 + 1, bytes }
    }

    /// What became of the PUT, given what a GET of the range found.
    pub fn settle(&self, found: Result<Bytes, BucketError>) -> Result<(), BucketError> {
        match found {
            Ok(found) if found == self.bytes => Ok(()),
            Ok(_) => Err(BucketError::AlreadyExists),
            Err(BucketError::NotFound) => Err(BucketError::Unavailable(
                "a PUT was answered as if its object were stored, but it is not there".into(),
            )),
            Err(error) => Err(error),
        }
    }
}

/// Answers that look like success or absence, and prove neither. See [`Answer::from_text`].
pub const ODD_ANSWERS: [&str; 14] = [
    "303\nlocation: /notice.html\n\n",
    "200\netag: \"1\"\n\n",
    "200\netag: \"1\"\nx-amz-checksum-crc64nvme: AAAAAAAAAAA=\n\n",
    "200\netag: \"1\"\ncontent-type: text/html\n\n<html>Back soon.</html>",
    "206\ncontent-range: bytes 0-12/13\ncontent-type: text/html\n\n<html></html>",
    "200\n\n<Error><Code>InternalError</Code></Error>",
    "200\n\n<ListBucketResult></ListBucketResult>",
    "200\n\n<ListBucketResult><IsTruncated>true</IsTruncated></ListBucketResult>",
    "200\n\n<ListBucketResult><IsTruncated>false</IsTruncated>",
    "200\n\n<DeleteResult><Error><Key></Key><Code>InternalError</Code></Error></DeleteResult>",
    "200\n\n<DeleteResult></DeleteResult>",
    "404\n\nNoSuchKey",
    "412\n\n",
    "416\n\n",
];
