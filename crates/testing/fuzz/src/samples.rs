//! What every cluster version has written and sent, as the other crates' tests keep it under `fixtures/`.

use std::fs;
use std::path::Path;

use weir_types::ClusterVersion;

/// Those of that folder whose names are wanted, in a fixed order.
pub fn samples(folder: &str, is_wanted: impl Fn(&str) -> bool) -> Vec<Vec<u8>> {
    let fixtures = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../../fixtures");
    let versions = ClusterVersion::FIRST.0..=ClusterVersion::NEWEST.0;
    let folders =
        versions.flat_map(|it| fs::read_dir(fixtures.join(format!("v{it}/samples/{folder}"))));
    let mut files = Vec::from_iter(folders.flatten().flatten().map(|it| it.path()));
    files.retain(|it| {
        it.is_file() && it.file_stem().is_some_and(|it| is_wanted(&it.to_string_lossy()))
    });
    files.sort();
    assert!(!files.is_empty(), "{folder} has no such samples");
    files.iter().map(|it| fs::read(it).expect("it was just listed")).collect()
}
