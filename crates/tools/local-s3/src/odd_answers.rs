//! Answers that a proxy or a failing store gives in place of doing the work. Most look like success
//! or like absence to a client that does not check.

use hyper::Response;
use s3s::Body;
use serde::{Deserialize, Serialize};

/// Where a redirect leads. It is a page with status 200.
pub const NOTICE: &str = "/_weir/notice";

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, clap::ValueEnum)]
#[serde(rename_all = "snake_case")]
#[value(rename_all = "snake_case")]
pub enum OddAnswer {
    /// 303, to a web page
    Redirect,
    /// 200, with a web page and an ETag
    Page,
    /// 200, with an ETag and nothing else
    NoChecksum,
    /// 200, with the checksum of other bytes
    WrongChecksum,
    /// 200, with an error in the body
    ErrorBody,
    /// 200, with a listing that breaks off
    CutListing,
    /// 200, with a failure to delete a key that the request did not name
    StrayKey,
    /// 404, without a code
    BareNotFound,
    /// 412, without a code
    BarePreconditionFailed,
    /// No answer at all
    Silence,
}

impl OddAnswer {
    pub fn all() -> &'static [Self] {
        clap::ValueEnum::value_variants()
    }

    pub(crate) async fn give(self) -> Response<Body> {
        let head = Response::builder().header("etag", "\"1\"");
        let (head, body) = match self {
            Self::Redirect => (head.status(303).header("location", NOTICE), ""),
            Self::Page => (head.header("content-type", "text/html"), "<html>Back soon.</html>"),
            Self::NoChecksum => (head, ""),
            Self::WrongChecksum => (head.header("x-amz-checksum-crc64nvme", "AQAAAAAAAAA="), ""),
            Self::ErrorBody => (head, "<Error><Code>InternalError</Code></Error>"),
            Self::CutListing => (head, "<ListBucketResult><IsTruncated>false</IsTruncated>"),
            Self::StrayKey => (
                head,
                "<DeleteResult><Error><Key></Key><Code>InternalError</Code>\
                 <Message>injected fault: odd_answer_rate</Message></Error></DeleteResult>",
            ),
            Self::BareNotFound => (head.status(404), ""),
            Self::BarePreconditionFailed => (head.status(412), ""),
            Self::Silence => std::future::pending().await,
        };
        head.body(body.to_owned().into()).expect("each head is valid")
    }
}
