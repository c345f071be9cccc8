//! The file in `data_dir` from which a broker's next process learns how far its clock had come.
//!
//! Invariant (P1): a restart does not make a jump of the clock count sooner.
//! An old file only delays retention. Without a sound one, the clock is believed as on an empty disk.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::time::Duration;

use weir_types::{ClusterVersion, Timestamp, crc32c};

use crate::node_handle::NodeHandle;

const FILE: &str = "time";
const WRITE_EVERY: Duration = Duration::from_secs(1);

pub(crate) fn read(data_dir: &Path) -> Option<Timestamp> {
    let bytes = std::fs::read(data_dir.join(FILE)).ok()?;
    let time = Timestamp(i64::from_le_bytes(*bytes.first_chunk()?));
    bytes.starts_with(&encode(time)).then_some(time)
}

/// On a thread of its own, so that a stalled disk holds up nothing else.
pub(crate) fn keep(data_dir: PathBuf, node: NodeHandle) -> io::Result<()> {
    let run = move || {
        let mut file = None;
        loop {
            let view = node.view();
            let has_catalog = view.catalog.cluster_version() != ClusterVersion::NONE;
            let time = view.time.reached_here.filter(|_| has_catalog);
            drop(view);
            // A disk that fails is reported by the log, which shares it.
            if let Some(Err(error)) = time.map(|time| write(&data_dir, &mut file, time)) {
                tracing::debug!(%error, "cannot note the time in data_dir");
            }
            std::thread::sleep(WRITE_EVERY);
        }
    };
    std::thread::Builder::new().name("time".into()).spawn(run).map(drop)
}

/// Only a process's first write is flushed, since an older time is as safe.
fn write(data_dir: &Path, open: &mut Option<File>, time: Timestamp) -> io::Result<()> {
    if let Some(file) = open {
        return file.write_all_at(&encode(time), 0);
    }
    let file =
        File::options().write(true).create(true).truncate(false).open(data_dir.join(FILE))?;
    file.write_all_at(&encode(time), 0)?;
    file.sync_all()?;
    File::open(data_dir)?.sync_all()?;
    *open = Some(file);
    Ok(())
}

fn encode(time: Timestamp) -> Vec<u8> {
    let time = time.0.to_le_bytes();
    [&time[..], &crc32c(&time).to_le_bytes()].concat()
}
