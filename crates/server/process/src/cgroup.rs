//! What a container, or a unit of systemd, allows this process.

use std::fs::read_to_string;
use std::path::Path;

/// The memory, in bytes, beyond which the kernel would kill this process.
pub fn memory_limit() -> Option<u64> {
    memory_limit_in(Path::new("/sys/fs/cgroup"), &read_to_string("/proc/self/cgroup").ok()?)
}

/// The least of the limits on the process's cgroup and on those above it.
fn memory_limit_in(root: &Path, memberships: &str) -> Option<u64> {
    let limit = |membership: &str| {
        let (controllers, group) = membership.split_once(':')?.1.split_once(":/")?;
        let (mount, file) = match controllers {
            "" => ("", "memory.max"),
            "memory" => ("memory", "memory.limit_in_bytes"),
            _ => return None,
        };
        let read = |group| read_to_string(root.join(mount).join(group).join(file)).ok();
        Path::new(group).ancestors().filter_map(|it| read(it)?.trim().parse().ok()).min()
    };
    memberships.lines().filter_map(limit).min()
}

#[cfg(test)]
mod tests {
    use std::fs;

    use super::*;

    #[test]
    fn the_memory_limit_is_the_least_on_the_way_to_the_root_in_either_version() {
        let root = tempfile::tempdir().unwrap();
        for (file, limit) in [
            ("pod/weir/memory.max", "max\n"),
            ("pod/memory.max", "2000\n"),
            ("free/memory.max", "max\n"),
            ("memory/memory.limit_in_bytes", "3000\n"),
        ] {
            fs::create_dir_all(root.path().join(file).parent().unwrap()).unwrap();
            fs::write(root.path().join(file), limit).unwrap();
        }
        assert_eq!(memory_limit_in(root.path(), "0::/pod/weir\n"), Some(2000));
        assert_eq!(memory_limit_in(root.path(), "0::/free\n"), None);
        assert_eq!(memory_limit_in(root.path(), "5:cpu:/pod\n4:memory:/docker/a\n"), Some(3000));
    }
}
