//! One segment or snapshot of the archive, and then a restore from it.

use bytes::Bytes;
use tokio::runtime::Runtime;
use weir_archive::restore;
use weir_bucket::MemoryBucket;
use weir_catalog::Command;
use weir_types::{BootId, crc32c};

use crate::Target;
use crate::sealed::Sealed;

struct Archive {
    runtime: Runtime,
    /// Two archives: as it was before its first snapshot, and from its last snapshot on.
    stages: [Vec<(String, Bytes)>; 2],
}

pub fn start(round: u64) -> Box<dyn Target> {
    let runtime = crate::runtime();
    let Sealed { bucket, past, .. } = runtime.block_on(Sealed::of_round(round));
    let named = |prefix| -> Vec<_> {
        let keys = bucket.keys().into_iter().filter(|key| key.starts_with(prefix));
        keys.filter_map(|key| Some((key.clone(), bucket.peek(&key)?))).collect()
    };
    let (segments, snapshots) = (named("archive/slots"), named("archive/snapshots"));
    let newest = snapshots.last().expect("maintenance has taken a snapshot");
    let number = |key: &str| key.rsplit('/').next().map(str::to_owned);
    let later = segments.iter().filter(|(key, _)| number(key) >= number(&newest.0));
    let late = [newest].into_iter().chain(later).cloned().collect();
    Box::new(Archive { stages: [runtime.block_on(young(past)), late], runtime })
}

/// An archive that holds the founding, and all of the first generation's commands in one segment.
async fn young(past: Vec<(weir_catalog::Catalog, Command)>) -> Vec<(String, Bytes)> {
    let mut catalog = past[0].0.clone();
    for (_, command) in past.into_iter().filter(|(_, c)| !matches!(c, Command::Archived { .. })) {
        let _ = catalog.apply(command);
    }
    let bucket = Sealed::archive_of(catalog).await;
    let keys = bucket.keys().into_iter().filter(|key| key.starts_with("archive/slots"));
    keys.take(2).filter_map(|key| Some((key.clone(), bucket.peek(&key)?))).collect()
}

impl Target for Archive {
    fn seeds(&self) -> Vec<Vec<u8>> {
        self.stages.concat().iter().map(|(_, bytes)| bytes[..bytes.len() - 4].to_vec()).collect()
    }

    fn feed(&mut self, seed: usize, mut input: Vec<u8>) -> bool {
        let (stage, changed) = match seed.checked_sub(self.stages[0].len()) {
            None => (&self.stages[0], seed),
            Some(changed) => (&self.stages[1], changed),
        };
        let bucket = MemoryBucket::new(1);
        stage.iter().for_each(|(key, bytes)| bucket.replace(key, Some(bytes.clone())));
        input.extend(crc32c(&input).to_be_bytes());
        bucket.replace(&stage[changed].0, Some(input.into()));
        let restored = self.runtime.block_on(restore(&bucket, 1, BootId(1)));
        restored.map(|mut catalog| catalog.apply(Command::Resume)).is_ok()
    }
}
