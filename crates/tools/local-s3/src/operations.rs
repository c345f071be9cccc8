//! The S3 operations that the local bucket serves. Any other is answered with 501.
//!
//! Invariant: a PUT whose body is cut short or fails a checksum stores nothing.

use std::fs::Metadata;
use std::ops::Range;
use std::os::unix::fs::MetadataExt;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::{Stream, StreamExt};
use rand::{random_bool, random_range};
use s3s::dto::{self, ETag, ETagCondition, StreamingBlob, Timestamp};
use s3s::{Body, S3, S3Request, S3Response, S3Result, s3_error};

use crate::checksums::Checksums;
use crate::download::Download;
use crate::faults::Injector;
use crate::listing::Query;
use crate::staging::{PIECE_BYTES, Staged};
use crate::stats::Counter;
use crate::store::{PutMode, Store};

// S3's own limits.
const MAX_OBJECT_BYTES: u64 = 5 << 30;
const MAX_KEYS: i32 = 1000;

const LATE_PUT_DELAY_MS: Range<u64> = 2000..4000;

pub struct Operations {
    store: Arc<Store>,
    injector: Arc<Injector>,
}

#[async_trait::async_trait]
impl S3 for Operations {
    async fn put_object(
        &self,
        request: S3Request<dto::PutObjectInput>,
    ) -> S3Result<S3Response<dto::PutObjectOutput>> {
        let S3Request { input, headers, trailing_headers, .. } = request;
        let faults = self.injector.faults();
        let at = self.store.locate(&input.bucket, &input.key)?;
        let mode = match (input.if_none_match, input.if_match) {
            (None, None) => PutMode::Overwrite,
            (Some(ETagCondition::Any), None) if faults.ignore_create_only => PutMode::Overwrite,
            (Some(ETagCondition::Any), None) => PutMode::CreateOnly,
            _ => {
                return Err(s3_error!(
                    NotImplemented,
                    "a PUT's only condition is If-None-Match: *"
                ));
            }
        };
        // An aws-chunked body has framing, so its sender gives the object's length separately.
        let length = headers.get("x-amz-decoded-content-length").or(headers.get("content-length"));
        let length = length.and_then(|length| length.to_str().ok()?.parse().ok());
        let length = length.ok_or_else(|| s3_error!(MissingContentLength))?;
        let body = input.body.unwrap_or_else(|| Body::empty().into());

        let (staged, checksums) =
            self.receive(body, length, Checksums::promised_by(&headers)).await?;
        let trailers = trailing_headers.and_then(|trailers| trailers.take()).unwrap_or_default();
        let verified = checksums.verify(&headers, &trailers)?;

        let store = self.store.clone();
        let publish = async move { store.blocking(move |s| s.publish(staged, &at, mode)).await };
        if random_bool(faults.late_put_rate) {
            let delay = Duration::from_millis(random_range(LATE_PUT_DELAY_MS));
            tokio::spawn(async move {
                tokio::time::sleep(delay).await;
                publish.await
            });
            return Err(s3_error!(InternalError, "injected fault: late_put_rate"));
        }
        let e_tag = Some(e_tag(&publish.await?));
        Ok(S3Response::with_headers(dto::PutObjectOutput { e_tag, ..Default::default() }, verified))
    }

    async fn get_object(
        &self,
        S3Request { input, .. }: S3Request<dto::GetObjectInput>,
    ) -> S3Result<S3Response<dto::GetObjectOutput>> {
        let at = self.store.locate(&input.bucket, &input.key)?;
        // Opened on the spot: the inode is nearly always cached, and a thread hop costs more.
        let (file, metadata) = self.store.read(&at)?;
        let size = metadata.len();
        let range = input.range.map(|range| range.check(size)).transpose()?;
        let content_range = range
            .as_ref()
            .map(|Range { start, end }| format!("bytes {start}-{}/{size}", end.saturating_sub(1)));
        let unsent = range.unwrap_or(0..size);
        let length = unsent.end - unsent.start;
        let corrupt = length > 0 && random_bool(self.injector.faults().corrupt_get_rate);
        let corrupt_at = corrupt.then(|| random_range(unsent.clone()));
        self.store.counters.add(Counter::Gets, 1);
        self.store.counters.add(Counter::GetBytes, length);
        Ok(S3Response::new(dto::GetObjectOutput {
            body: Some(Download { file, unsent, corrupt_at }.into_body()),
            content_length: length.try_into().ok(),
            content_range,
            e_tag: Some(e_tag(&metadata)),
            last_modified: last_modified(&metadata),
            ..Default::default()
        }))
    }

    async fn head_object(
        &self,
        S3Request { input, .. }: S3Request<dto::HeadObjectInput>,
    ) -> S3Result<S3Response<dto::HeadObjectOutput>> {
        let at = self.store.locate(&input.bucket, &input.key)?;
        let (_, metadata) = self.store.read(&at)?;
        Ok(S3Response::new(dto::HeadObjectOutput {
            content_length: metadata.len().try_into().ok(),
            e_tag: Some(e_tag(&metadata)),
            last_modified: last_modified(&metadata),
            ..Default::default()
        }))
    }

    async fn list_objects_v2(
        &self,
        S3Request { input, .. }: S3Request<dto::ListObjectsV2Input>,
    ) -> S3Result<S3Response<dto::ListObjectsV2Output>> {
        let max_keys = input.max_keys.unwrap_or(MAX_KEYS).clamp(0, MAX_KEYS);
        let after = input.continuation_token.clone().or_else(|| input.start_after.clone());
        let query = Query {
            prefix: input.prefix.clone().unwrap_or_default(),
            delimiter: input.delimiter.clone(),
            after: after.unwrap_or_default(),
            limit: max_keys as usize,
        };
        let bucket = input.bucket.clone();
        let list = move |store: &Store| {
            let root = store.bucket(&bucket)?;
            let page = query.run(&root)?;
            let listed = root.join(&query.prefix);
            let listed = listed.as_os_str().as_encoded_bytes();
            store.sync_names(|it| it.as_os_str().as_encoded_bytes().starts_with(listed))?;
            Ok(page)
        };
        let page = self.store.blocking(list).await?;
        self.store.counters.add(Counter::Lists, 1);

        let object = |(key, metadata): (String, Metadata)| dto::Object {
            key: Some(key),
            size: metadata.len().try_into().ok(),
            e_tag: Some(e_tag(&metadata)),
            last_modified: last_modified(&metadata),
            ..Default::default()
        };
        let common_prefix = |prefix| dto::CommonPrefix { prefix: Some(prefix) };
        Ok(S3Response::new(dto::ListObjectsV2Output {
            name: Some(input.bucket),
            prefix: input.prefix,
            delimiter: input.delimiter,
            start_after: input.start_after,
            continuation_token: input.continuation_token,
            max_keys: Some(max_keys),
            key_count: page.len().try_into().ok(),
            is_truncated: Some(page.continue_after.is_some()),
            next_continuation_token: page.continue_after,
            contents: Some(page.objects.into_iter().map(object).collect()),
            common_prefixes: Some(page.common_prefixes.into_iter().map(common_prefix).collect()),
            ..Default::default()
        }))
    }

    async fn delete_object(
        &self,
        S3Request { input, .. }: S3Request<dto::DeleteObjectInput>,
    ) -> S3Result<S3Response<dto::DeleteObjectOutput>> {
        self.delete(&input.bucket, &input.key).await?;
        Ok(S3Response::new(Default::default()))
    }

    async fn delete_objects(
        &self,
        S3Request { input, .. }: S3Request<dto::DeleteObjectsInput>,
    ) -> S3Result<S3Response<dto::DeleteObjectsOutput>> {
        if input.delete.objects.len() > MAX_KEYS as usize {
            return Err(s3_error!(MalformedXML, "delete at most {MAX_KEYS} keys in one request"));
        }
        self.require_bucket(input.bucket.clone()).await?;
        let (mut deleted, mut errors) = (Vec::new(), Vec::new());
        for dto::ObjectIdentifier { key, .. } in input.delete.objects {
            match self.delete(&input.bucket, &key).await {
                Ok(()) if input.delete.quiet == Some(true) => {}
                Ok(()) => deleted.push(dto::DeletedObject { key: Some(key), ..Default::default() }),
                Err(error) => errors.push(dto::Error {
                    key: Some(key),
                    code: Some(error.code().as_str().to_owned()),
                    message: error.message().map(str::to_owned),
                    ..Default::default()
                }),
            }
        }
        let (deleted, errors) = (Some(deleted), Some(errors));
        Ok(S3Response::new(dto::DeleteObjectsOutput { deleted, errors, ..Default::default() }))
    }

    async fn create_bucket(
        &self,
        S3Request { input, .. }: S3Request<dto::CreateBucketInput>,
    ) -> S3Result<S3Response<dto::CreateBucketOutput>> {
        self.store.blocking(move |store| Ok(store.create_bucket(&input.bucket)?)).await?;
        Ok(S3Response::new(Default::default()))
    }

    async fn head_bucket(
        &self,
        S3Request { input, .. }: S3Request<dto::HeadBucketInput>,
    ) -> S3Result<S3Response<dto::HeadBucketOutput>> {
        self.require_bucket(input.bucket).await?;
        Ok(S3Response::new(Default::default()))
    }

    async fn list_buckets(
        &self,
        _: S3Request<dto::ListBucketsInput>,
    ) -> S3Result<S3Response<dto::ListBucketsOutput>> {
        let names = self.store.blocking(|store| Ok(store.buckets()?)).await?;
        // A directory's age is not recorded everywhere, but some clients insist on a date.
        let bucket = |name| dto::Bucket {
            name: Some(name),
            creation_date: Some(Timestamp::default()),
            ..Default::default()
        };
        let buckets = Some(names.into_iter().map(bucket).collect());
        Ok(S3Response::new(dto::ListBucketsOutput { buckets, ..Default::default() }))
    }
}

impl Operations {
    pub fn new(store: Arc<Store>, injector: Arc<Injector>) -> Self {
        Self { store, injector }
    }

    /// Takes in a body of exactly `length` bytes, a piece at a time.
    async fn receive(
        &self,
        body: StreamingBlob,
        length: u64,
        mut checksums: Checksums,
    ) -> S3Result<(Staged, Checksums)> {
        if length > MAX_OBJECT_BYTES {
            return Err(s3_error!(EntityTooLarge));
        }
        let mut staged = self.store.blocking(move |store| Ok(store.stage(length)?)).await?;
        let mut pieces = std::pin::pin!(pieces(body));
        let mut received = 0;
        while let Some(piece) = pieces.next().await.transpose()? {
            let bytes: usize = piece.iter().map(Bytes::len).sum();
            received += bytes as u64;
            if received > length {
                break;
            }
            self.injector.pace_put(bytes).await;
            let append = move |_: &Store| {
                piece.iter().for_each(|chunk| checksums.update(chunk));
                staged.append(&piece)?;
                Ok((staged, checksums))
            };
            (staged, checksums) = self.store.blocking(append).await?;
        }
        if received != length {
            return Err(s3_error!(IncompleteBody, "the body is not the {length} bytes declared"));
        }
        Ok((staged, checksums))
    }

    async fn delete(&self, bucket: &str, key: &str) -> S3Result<()> {
        let at = self.store.locate(bucket, key)?;
        self.store.blocking(move |store| store.delete(&at)).await
    }

    async fn require_bucket(&self, name: String) -> S3Result<()> {
        self.store.blocking(move |store| store.bucket(&name).map(drop)).await
    }
}

/// Regroups a body, without copying it, into pieces of exactly `PIECE_BYTES` and a last one.
/// A piece that ended inside a page would have that page written twice.
fn pieces(body: StreamingBlob) -> impl Stream<Item = S3Result<Vec<Bytes>>> {
    futures::stream::try_unfold((body.fuse(), Bytes::new()), |(mut body, mut chunk)| async move {
        let mut piece = Vec::new();
        let mut room = PIECE_BYTES;
        while room > 0 {
            if chunk.is_empty() {
                let Some(next) = body.next().await else { break };
                chunk = next.map_err(|error| s3_error!(IncompleteBody, "{error}"))?;
                continue;
            }
            let taken = room.min(chunk.len());
            piece.push(chunk.split_to(taken));
            room -= taken;
        }
        Ok((!piece.is_empty()).then_some((piece, (body, chunk))))
    })
}

/// Changes whenever the file does. The dash tells clients that it is not an MD5 of the body.
fn e_tag(metadata: &Metadata) -> ETag {
    let (seconds, nanoseconds) = (metadata.mtime(), metadata.mtime_nsec());
    ETag::Strong(format!("{:x}{seconds:x}{nanoseconds:08x}-1", metadata.ino()))
}

fn last_modified(metadata: &Metadata) -> Option<Timestamp> {
    metadata.modified().ok().map(Timestamp::from)
}
