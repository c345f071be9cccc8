//! For tests: holds an encoding against the samples that are checked in under `fixtures/`.
//!
//! `WEIR_WRITE_FIXTURES=1` writes the samples of the newest cluster version: those that differ from
//! the version before. Those of a version that has been released never change (CONTRIBUTING.md).

#![expect(clippy::disallowed_methods, reason = "only tests come here")]

use std::fs;
use std::path::{Path, PathBuf};

use prost::Message;

use crate::ClusterVersion;
use crate::format::{Format, decode, encode};

/// The value encodes as it did, and what any version wrote for it can still be read.
#[track_caller]
pub fn check_sample<T: Format<Proto: Message + Default>>(name: &str, value: &T) {
    let bytes = encode(value);
    for stored in check_sample_bytes(name, &bytes) {
        let read: T =
            decode(&stored).unwrap_or_else(|error| panic!("a sample of {name} is {error}"));
        assert!(
            stored != bytes || encode(&read) == bytes,
            "{name} loses something when it is read"
        );
    }
}

/// Likewise for what is packed by hand. Returns every version's sample, for the caller to read.
#[track_caller]
pub fn check_sample_bytes(name: &str, bytes: &[u8]) -> Vec<Vec<u8>> {
    let read = |version| fs::read(path_of(version, name)).ok();
    let newest = ClusterVersion::NEWEST.0;
    let mut stored: Vec<_> = (ClusterVersion::FIRST.0..newest).filter_map(read).collect();
    if std::env::var("WEIR_WRITE_FIXTURES").is_ok() {
        let is_as_before = stored.last().is_some_and(|before| before == bytes);
        write(&path_of(newest, name), Some(bytes).filter(|_| !is_as_before));
    }
    stored.extend(read(newest));
    assert!(
        stored.last().is_some_and(|newest| newest == bytes),
        "the encoding of {name} has changed, so it needs a new cluster version: see CONTRIBUTING.md"
    );
    stored
}

/// Every version's sample of something that is no longer written, and must still be read.
#[track_caller]
pub fn stored_samples(name: &str) -> Vec<Vec<u8>> {
    let versions = ClusterVersion::FIRST.0..=ClusterVersion::NEWEST.0;
    let stored = Vec::from_iter(versions.filter_map(|it| fs::read(path_of(it, name)).ok()));
    assert!(!stored.is_empty(), "no version has a sample of {name}");
    stored
}

/// Bytes that do not compress, and are the same for the same seed (SplitMix64).
pub fn noise(seed: u64, bytes: usize) -> Vec<u8> {
    let word = |n: u64| {
        let mut bits = (seed << 24).wrapping_add(n).wrapping_mul(0x9e37_79b9_7f4a_7c15);
        bits = (bits ^ (bits >> 30)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
        bits = (bits ^ (bits >> 27)).wrapping_mul(0x94d0_49bb_1331_11eb);
        (bits ^ (bits >> 31)).to_le_bytes()
    };
    (1..).flat_map(word).take(bytes).collect()
}

/// `None` leaves no file there.
fn write(path: &Path, bytes: Option<&[u8]>) {
    let outcome = match bytes {
        Some(bytes) => fs::create_dir_all(path.parent().expect("it is in a folder"))
            .and_then(|()| fs::write(path, bytes)),
        None if path.exists() => fs::remove_file(path),
        None => Ok(()),
    };
    outcome.expect("a writable checkout");
}

fn path_of(version: u32, name: &str) -> PathBuf {
    let fixtures = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../../fixtures");
    fixtures.join(format!("v{version}/samples/{name}.bin"))
}
