//! Opens the files that hold a mark, and what is kept beside it.

#![expect(clippy::disallowed_methods, clippy::disallowed_types, reason = "this is the real disk")]

use std::fs::{self, File, OpenOptions};
use std::io;
use std::os::unix::fs::{FileExt, MetadataExt, OpenOptionsExt};
use std::path::Path;

use rustix::fs::OFlags;

use super::reserving::{BLOCK, reserve};

/// Anyone can make files where marks are kept. One that another user planted proves nothing.
pub(super) fn open_own_file(path: &Path) -> io::Result<File> {
    let mut options = OpenOptions::new();
    options.read(true).write(true).create(true).mode(0o600);
    let file = options.custom_flags(OFlags::NOFOLLOW.bits() as i32).open(path)?;
    if file.metadata()?.uid() != rustix::process::geteuid().as_raw() {
        return Err(io::Error::other("it belongs to another user"));
    }
    file.try_lock().map_err(|_| io::Error::other("another broker is using it"))?;
    // Claims its page now, so that storing a mark cannot fail later for want of one.
    reserve(&file, BLOCK as u64)?;
    Ok(file)
}

/// A mark that was put on a disk outlives the machine, and may have been rolled back with the log.
/// So a file beside it names the kernel's boot. That leaves the mark as an older build reads it.
#[cfg(target_os = "linux")]
pub(super) fn erase_if_of_another_boot(mark: &File, note: &Path) -> io::Result<()> {
    let Ok(boot) = fs::read("/proc/sys/kernel/random/boot_id") else { return Ok(()) };
    let (note, mut noted) = (open_own_file(note)?, vec![0; boot.len()]);
    note.read_exact_at(&mut noted, 0)?;
    if noted != boot {
        // An older build keeps no note.
        if noted.iter().any(|&byte| byte != 0) {
            mark.write_all_at(&[0; BLOCK], 0)?;
            mark.sync_data()?;
        }
        note.write_all_at(&boot, 0)?;
        note.sync_data()?;
    }
    Ok(())
}
