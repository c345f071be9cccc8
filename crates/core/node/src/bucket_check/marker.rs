//! The small object by which one process shows the others which bucket it writes to.

use weir_index::{Bucket, BucketError, retry};
use weir_types::{BootId, BrokerId, ClusterId};

/// Its key is new with each process, so no copy of a bucket has it unless that process put it there.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Marker {
    pub cluster: ClusterId,
    pub broker: BrokerId,
    pub boot_id: BootId,
}

impl Marker {
    pub async fn write(self, bucket: &dyn Bucket) -> Result<(), BucketError> {
        let key = self.key();
        let note = || vec!["A broker shows the others that it uses this bucket.\n".into()];
        match retry(|| bucket.create(&key, note())).await {
            Err(BucketError::AlreadyExists) => Ok(()),
            outcome => outcome,
        }
    }

    pub async fn is_in(self, bucket: &dyn Bucket) -> Result<bool, BucketError> {
        let key = self.key();
        match retry(|| bucket.get(&key, None)).await {
            Err(BucketError::NotFound) => Ok(false),
            found => found.map(|_| true),
        }
    }

    /// Deletes those that the broker's earlier processes wrote.
    pub async fn delete_earlier(self, bucket: &dyn Bucket) -> Result<(), BucketError> {
        let directory = self.directory();
        let listed = retry(|| bucket.list(&directory, None)).await?;
        let mut keys = Vec::from_iter(listed.into_iter().map(|listed| listed.key));
        let is_a_boot_id = |name: &str| name.len() == 16 && u64::from_str_radix(name, 16).is_ok();
        keys.retain(|key| *key != self.key() && is_a_boot_id(&key[directory.len()..]));
        if keys.is_empty() { Ok(()) } else { retry(|| bucket.delete(&keys)).await }
    }

    fn directory(self) -> String {
        format!("markers/c{}/{}/", self.cluster, self.broker)
    }

    fn key(self) -> String {
        format!("{}{:016x}", self.directory(), self.boot_id.0)
    }
}
