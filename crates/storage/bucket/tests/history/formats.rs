//! What an upload leaves in the bucket, held against its checked-in encoding.

use bytes::Bytes;
use weir_bucket::{MemoryBucket, download_checkpoint, upload};
use weir_index::{Attempt, Layout, ObjectKey, ObjectRef, Place, RangeName};
use weir_types::sample::check_sample_bytes;
use weir_types::*;

const RANGE: RangeName = RangeName {
    cluster: ClusterId(0xfeed_face_cafe_f00d),
    generation: Generation(2),
    shard: ShardId(3),
    incarnation: Incarnation(4),
    from: LogIndex(5_000),
    to: LogIndex(6_000),
};

#[tokio::test]
async fn a_whole_object_and_its_key_keep_their_encoding() {
    let (bucket, state) = (MemoryBucket::new(0), Bytes::from("a shard's state"));
    let seal = upload(&bucket, RANGE, Attempt(77), Layout::new(Vec::new(), None), state.clone());
    let key = seal.await.unwrap().checkpoint.key;
    let name = key.to_string();
    for stored in check_sample_bytes("tier/object-key", name.as_bytes()) {
        assert_eq!(ObjectKey::parse(&String::from_utf8(stored).unwrap()), Some(key));
    }
    for stored in check_sample_bytes("tier/checkpoint-object", &bucket.peek(&name).unwrap()) {
        let trailer = &stored[stored.len() - 16..];
        let number = |at: usize| u32::from_le_bytes(*trailer[4 * at..].first_chunk().unwrap());
        let contents = Place { position: number(0), length: number(1), checksum: number(2) };
        bucket.replace(&name, Some(stored.into()));
        let read = download_checkpoint(&bucket, &ObjectRef { key, contents }).await;
        assert_eq!(read, Ok(state.clone()));
    }
}
