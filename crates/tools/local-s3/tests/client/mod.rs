//! A fresh local bucket, and the client that brokers use, with retries off so that faults show.

use std::path::PathBuf;

use object_store::aws::{AmazonS3, AmazonS3Builder, Checksum};
use object_store::{ObjectStore, ObjectStoreExt, PutMode, Result, RetryConfig};
use tempfile::TempDir;
use weir_local_s3::{ACCESS_KEY, BUCKET, LocalS3, SECRET_KEY, Stats};

pub struct Bucket {
    pub server: LocalS3,
    pub client: AmazonS3,
    pub dir: TempDir,
}

impl Bucket {
    pub fn start() -> Self {
        let dir = TempDir::new().unwrap();
        let server = LocalS3::start(dir.path()).unwrap();
        Self { client: client(&server, SECRET_KEY), server, dir }
    }

    pub async fn create(&self, key: &str, bytes: &[u8]) -> Result<()> {
        let (key, payload) = (key.into(), bytes.to_vec().into());
        self.client.put_opts(&key, payload, PutMode::Create.into()).await.map(drop)
    }

    pub async fn get(&self, key: &str) -> Result<Vec<u8>> {
        Ok(self.client.get(&key.into()).await?.bytes().await?.to_vec())
    }

    pub fn file(&self, key: &str) -> PathBuf {
        self.dir.path().join(BUCKET).join(key)
    }

    pub fn stats(&self) -> Stats {
        self.server.stats().unwrap()
    }
}

pub fn client(server: &LocalS3, secret_key: &str) -> AmazonS3 {
    client_of(&server.url(), secret_key)
}

pub fn client_of(url: &str, secret_key: &str) -> AmazonS3 {
    #[allow(deprecated, reason = "reqwest insists on a TLS provider, which plain HTTP never uses")]
    let _ = rustls::crypto::ring::default_provider().install_default();
    AmazonS3Builder::new()
        .with_endpoint(url)
        .with_allow_http(true)
        .with_bucket_name(BUCKET)
        .with_access_key_id(ACCESS_KEY)
        .with_secret_access_key(secret_key)
        .with_unsigned_payload(true)
        .with_checksum_algorithm(Checksum::CRC64NVME)
        .with_retry(RetryConfig { max_retries: 0, ..RetryConfig::default() })
        .build()
        .unwrap()
}

/// Bytes with no period that a piece's or a chunk's size could hide behind.
pub fn pattern(bytes: usize) -> Vec<u8> {
    (0..bytes).map(|i| (i % 251) as u8).collect()
}
