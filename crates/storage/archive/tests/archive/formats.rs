use weir_archive::restore;
use weir_types::{BootId, crc32c};

use crate::disaster::sealed;

#[tokio::test(start_paused = true)]
async fn an_archive_in_a_newer_format_is_refused_by_name_and_never_passed_over() {
    let (cluster, _) = sealed(2).await;
    let newest = cluster.keys("archive/").pop().unwrap();
    let stored = cluster.bucket.peek(&newest).unwrap();
    let body = [&[200], &stored[1..stored.len() - 4]].concat();
    cluster
        .bucket
        .replace(&newest, Some([&body[..], &crc32c(&body).to_be_bytes()].concat().into()));
    let refusal = restore(&cluster.bucket, 3, BootId(1)).await.unwrap_err().to_string();
    assert!(refusal.contains("format 200") && refusal.contains("upgrade"), "{refusal}");
}
