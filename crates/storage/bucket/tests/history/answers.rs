//! What each answer to each kind of request is taken to prove.

use std::fmt::Debug;

use weir_bucket::Answer;
use weir_index::BucketError;

/// Each case is an answer, and how the verdict on it begins.
#[track_caller]
fn check<T: Debug>(judge: impl Fn(Answer) -> Result<T, BucketError>, cases: &[(&str, &str)]) {
    for (text, expected) in cases {
        let verdict = judge(Answer::from_text(text.as_bytes()).unwrap());
        let verdict = verdict.map_or_else(|it| format!("{it:?}"), |it| format!("{it:?}"));
        assert!(verdict.starts_with(expected), "{verdict} from {text:.300}");
    }
}

fn error(status: u16, code: &str) -> String {
    format!("{status}\n\n<?xml version=\"1.0\"?>\n<Error><Code>{code}</Code></Error>")
}

#[test]
fn a_put_counts_as_stored_only_if_the_answer_repeats_its_checksum() {
    const RECEIPT: &str = "200\netag: 1\nx-amz-checksum-crc64nvme: sum=\n\n";
    check(
        |it| it.to_put("sum="),
        &[
            (RECEIPT, "Stored"),
            (&RECEIPT.replace("sum=", "other"), "Unavailable"),
            (&RECEIPT.replace("200", "202"), "Unproven"),
            (&RECEIPT.replace("etag: 1\n", ""), "Unproven"),
            (&RECEIPT.replace("200", "307"), "Unavailable"),
            (&format!("{RECEIPT}<Error><Code>InternalError</Code></Error>"), "Unavailable"),
            ("200\netag: 1\n\n", "Unproven"),
            (&error(412, "PreconditionFailed"), "AlreadyExists"),
            ("412\n\n", "Unproven"),
            (&error(409, "ConditionalRequestConflict"), "Unavailable"),
            (&error(404, "NoSuchKey"), "Unavailable"),
        ],
    );
}

#[test]
fn a_get_gives_only_the_range_that_was_asked_for_and_absence_needs_its_code() {
    let part = |range, body| format!("206\ncontent-range: bytes {range}\n\n{body}");
    check(
        |it| it.to_get(&(2..5)),
        &[
            (&part("2-4/9", "cde"), "b\"cde\""),
            (&part("2-3/4", "cd"), "b\"cd\""),
            (&error(416, "InvalidRange"), "b\"\""),
            (&error(404, "NoSuchKey"), "NotFound"),
            (&part("2-4/9", "cd"), "Unavailable"),
            (&part("2-3/9", "cd"), "Unavailable"),
            (&part("0-2/9", "abc"), "Unavailable"),
            (&part("2-0/1", ""), "Unavailable"),
            (&part("2-18446744073709551615/9", ""), "Unavailable"),
            ("200\netag: 1\n\ncde", "Unavailable"),
            ("404\n\n", "Unavailable"),
            ("416\n\n", "Unavailable"),
            (&error(200, "NoSuchKey"), "Unavailable"),
        ],
    );
}

#[test]
fn a_listing_counts_only_if_it_is_whole_in_order_and_of_what_was_asked_for() {
    let page = |keys: &str, is_truncated: bool, more: &str| {
        let object = |key| format!("<Contents><Key>{key}</Key><Size>1</Size></Contents>");
        let objects = String::from_iter(keys.split_whitespace().map(object));
        let rest = format!("<IsTruncated>{is_truncated}</IsTruncated>{more}</ListBucketResult>");
        format!("200\n\n<ListBucketResult>{objects}{rest}")
    };
    let token = "<NextContinuationToken>t</NextContinuationToken>";
    check(
        |it| it.to_list("a/", "a/1").map(|page| (page.objects.len(), page.token)),
        &[
            (&page("", false, "<Prefix>a/</Prefix><NextContinuationToken/>"), "(0, None)"),
            (&page("a/2 a/3", true, token), "(2, Some(\"t\"))"),
            (&page("a/2", true, ""), "Unavailable"),
            (&page("a/2", false, token), "Unavailable"),
            (&page("a/3 a/2", false, ""), "Unavailable"),
            (&page("a/1", false, ""), "Unavailable"),
            (&page("b/2", false, ""), "Unavailable"),
            (&page("", false, "<Prefix>b/</Prefix>"), "Unavailable"),
            (&page("", false, "<KeyCount>1</KeyCount>"), "Unavailable"),
            (&page("", false, &"<a>".repeat(100_000)), "Unavailable"),
            (&page("a/2", false, "").replace("</ListBucketResult>", ""), "Unavailable"),
            (&page("", false, "").replace("ListBucket", "ListVersions"), "Unavailable"),
            ("200\n\n<ListBucketResult/>", "Unavailable"),
            ("200\n\n", "Unavailable"),
            (&error(200, "InternalError"), "Unavailable"),
            (&error(404, "NoSuchKey"), "Unavailable"),
        ],
    );
}

#[test]
fn a_deletion_counts_only_if_the_answer_names_every_key() {
    let with =
        |more| format!("200\n\n<DeleteResult><Deleted><Key>a</Key></Deleted>{more}</DeleteResult>");
    let failed = |key, code| with(format!("<Error><Key>{key}</Key><Code>{code}</Code></Error>"));
    check(
        |it| it.to_delete(&["a".into(), "b".into()]),
        &[
            (&with("<Deleted><Key>b</Key></Deleted>".into()), "()"),
            (&failed("b", "NoSuchKey"), "()"),
            (&with(String::new()), "Unavailable"),
            (&failed("", "InternalError"), "Unavailable"),
            (&failed("b", "AccessDenied"), "Denied"),
            (&failed("b", "SlowDown"), "Throttled"),
        ],
    );
}

#[test]
fn an_error_is_classified_by_status_and_code_and_never_by_its_words() {
    let words = "<Message>SlowDown NoSuchBucket redirect 403 Forbidden</Message>";
    check(
        |it| it.to_get(&(0..1)),
        &[
            (&format!("500\n\n<Error><Code>InternalError</Code>{words}</Error>"), "Unavailable"),
            (&error(503, "SlowDown"), "Throttled"),
            ("429\n\n", "Throttled"),
            (&error(404, "NoSuchBucket"), "NoSuchBucket"),
            (&error(403, "RequestTimeTooSkewed"), "WrongClock"),
            (&error(400, "ExpiredToken"), "Denied"),
            ("403\nx-amz-request-id: 7\n\na\x1bb", "Denied(\"403 Forbidden: a b; request id 7\")"),
            (
                "301\nx-amz-bucket-region: north\n\n",
                "Misconfigured(\"301 Moved Permanently; the bucket is in region north\")",
            ),
        ],
    );
}
