//! How a restore finds out whether the cluster that it would end was running lately.
//!
//! Brokers that are stopped, paused or without power answer nobody, and their disks may still hold
//! records that are not sealed. So each running broker leaves the time in the bucket now and then.
//! Like the roll call, this only spares an operator a mistake, so it may trust clocks.

use std::ops::RangeInclusive;
use std::time::Duration;

use weir_bucket::{Bucket, retry};
use weir_index::BucketError;
use weir_types::{BrokerId, ClusterId, Generation, Timestamp};

/// Long enough for every machine to reboot.
pub const LATELY: Duration = Duration::from_secs(15 * 60);

/// A broker of a cluster that takes writes was running at this time, by its own clock.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct BucketHeartbeat {
    pub cluster: ClusterId,
    pub generation: Generation,
    pub broker: BrokerId,
    pub at: Timestamp,
}

impl BucketHeartbeat {
    pub async fn write(self, bucket: &dyn Bucket) -> Result<(), BucketError> {
        let key = self.key();
        let note = || vec!["A broker was running at the time in this key.\n".into()];
        match retry(|| bucket.create(&key, note())).await {
            Err(BucketError::AlreadyExists) => Ok(()),
            outcome => outcome,
        }
    }

    /// Deletes those that are too old to matter, whichever broker and generation wrote them.
    pub async fn delete_expired(self, bucket: &dyn Bucket) -> Result<(), BucketError> {
        let directory = directory(self.cluster);
        let listed = retry(|| bucket.list(&directory, None)).await?;
        let all = listed.iter().filter_map(|listed| Self::parse(self.cluster, &listed.key));
        let expired = Vec::from_iter(all.filter(|it| it.at < self.at - LATELY).map(Self::key));
        if expired.is_empty() { Ok(()) } else { retry(|| bucket.delete(&expired)).await }
    }

    /// The newest of these generations, if that was [`LATELY`]. One from a clock that is ahead counts.
    pub(crate) async fn recent(
        bucket: &dyn Bucket,
        cluster: ClusterId,
        generations: RangeInclusive<Generation>,
        now: Timestamp,
    ) -> Result<Option<Self>, BucketError> {
        let directory = directory(cluster);
        let (mut after, mut newest) = (format!("{directory}{}", sortable(now - LATELY)), None);
        loop {
            let mut page = retry(|| bucket.list(&directory, Some(&after))).await?;
            let mut all = page.iter().filter_map(|listed| Self::parse(cluster, &listed.key));
            newest = all.rfind(|it| generations.contains(&it.generation)).or(newest);
            let Some(last) = page.pop() else { return Ok(newest) };
            after = last.key;
        }
    }

    fn key(self) -> String {
        let Self { cluster, generation, broker, at } = self;
        format!("{}{}-g{generation}-b{broker}", directory(cluster), sortable(at))
    }

    fn parse(cluster: ClusterId, key: &str) -> Option<Self> {
        let (at, rest) = key.strip_prefix(&directory(cluster))?.split_once("-g")?;
        let (generation, broker) = rest.split_once("-b")?;
        Some(Self {
            cluster,
            generation: Generation(generation.parse().ok()?),
            broker: BrokerId(broker.parse().ok()?),
            at: Timestamp(at.parse().ok()?),
        })
    }
}

fn directory(cluster: ClusterId) -> String {
    format!("heartbeats/c{cluster}/")
}

fn sortable(time: Timestamp) -> String {
    format!("{:019}", time.0.max(0))
}
