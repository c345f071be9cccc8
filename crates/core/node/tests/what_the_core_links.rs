//! The core cannot do I/O, because it links nothing that does.

use std::path::Path;
use std::process::Command;

/// Runtimes, sockets, HTTP and the bucket's client. What is built on them links one of them.
const FORBIDDEN: [&str; 7] =
    ["tokio", "mio", "socket2", "futures", "hyper", "reqwest", "object_store"];

#[test]
fn no_core_crate_links_a_runtime_a_network_or_a_crate_outside_the_core() {
    let core = Path::new(env!("CARGO_MANIFEST_DIR")).parent().unwrap();
    let folders = Vec::from_iter(core.read_dir().unwrap().map(|it| it.unwrap().file_name()));
    let members = Vec::from_iter(folders.iter().map(|it| format!("weir-{}", it.display())));
    for member in &members {
        for linked in linked_by(member) {
            let is_outside = linked.starts_with("weir") && !members.contains(&linked);
            assert!(
                !is_outside && !FORBIDDEN.contains(&linked.as_str()),
                "{member} links {linked}; hand that work to a driver as a job \
                 (`cargo tree -p {member} -e normal -i {linked}` shows the way there)"
            );
        }
    }
}

/// Directly or not, and without what only its tests and build scripts use.
fn linked_by(member: &str) -> Vec<String> {
    let tree = ["tree", "--offline", "--edges", "normal", "--prefix", "none", "--package", member];
    let output = Command::new(env!("CARGO")).args(tree).output().unwrap();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    let lines = String::from_utf8(output.stdout).unwrap();
    lines.lines().filter_map(|line| line.split(' ').next().map(str::to_owned)).collect()
}
