//! Notes the commit that is being built, for `weir --version` and the status.

use std::path::Path;
use std::process::Command;

fn main() {
    // For a build from an archive of the source.
    println!("cargo::rerun-if-env-changed=WEIR_COMMIT");
    let commit = std::env::var("WEIR_COMMIT").ok().or_else(checked_out);
    // Early builds said "unknown commit", and are refused by those words.
    println!("cargo::rustc-env=BUILT_FROM={}", commit.as_deref().unwrap_or("no commit"));
}

fn checked_out() -> Option<String> {
    // A copy of the source that merely lies inside another checkout is not of that one's commit.
    git(&["ls-files", "--error-unmatch", "build.rs"])?;
    // This grows whenever HEAD moves, whether by a commit or to another branch.
    let moves = git(&["rev-parse", "--git-path", "logs/HEAD"]);
    if let Some(moves) = moves.filter(|path| Path::new(path).exists()) {
        println!("cargo::rerun-if-changed={moves}");
    }
    git(&["rev-parse", "--short", "HEAD"])
}

fn git(arguments: &[&str]) -> Option<String> {
    let output = Command::new("git").args(arguments).output().ok()?;
    output.status.success().then(|| String::from_utf8_lossy(&output.stdout).trim().to_owned())
}
