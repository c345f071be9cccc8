//! When freed memory goes back to the system.
//!
//! A leader frees a whole range at a time, and fills as much again within seconds. Pages that went back
//! meanwhile would each cost a fault on the acknowledgement path. So the allocator keeps them for a minute,
//! and then gives back only whole huge pages. But a backlog or a replay leaves something small in many of
//! those. So once the process has shrunk, it is *trimmed*: all that is free goes back.

use std::io;
use std::time::Duration;

use mimalloc::sys::{mi_option_arena_purge_min_size, mi_option_purge_delay};

/// The allocator waits for four of these.
const PURGE_DELAY_MS: std::ffi::c_long = 15_000;
const LOOK_EVERY: Duration = Duration::from_secs(1);
/// Longer than the dip that follows each purge of a busy leader.
const LOOKS_IN_A_PERIOD: usize = 20;

/// Starts a thread that lasts as long as the process.
pub fn manage_memory() -> io::Result<()> {
    mimalloc::option_set(mi_option_purge_delay, PURGE_DELAY_MS);
    let watch = || {
        let mut peak = Peak::default();
        loop {
            let look = |_| {
                std::thread::sleep(LOOK_EVERY);
                resident_pages()
            };
            let Some(size) = (0..LOOKS_IN_A_PERIOD).filter_map(look).max() else { return };
            if peak.is_over(size) {
                trim();
            }
        }
    };
    std::thread::Builder::new().name("memory".into()).spawn(watch).map(drop)
}

/// For a thread that may now sleep for long. What others free of its memory would wait for it.
pub fn collect_own_memory() {
    mimalloc::collect(false);
}

/// From now on, a first touch of memory takes 4 KiB and never 2 MiB.
pub fn use_small_pages() {
    #[cfg(target_os = "linux")]
    let _ = rustix::thread::disable_transparent_huge_pages(true);
}

/// It splits huge pages, which is why it is not done at every purge.
fn trim() {
    let usual_kib = mimalloc::option_get(mi_option_arena_purge_min_size);
    mimalloc::option_set(mi_option_arena_purge_min_size, 64);
    mimalloc::collect(true);
    mimalloc::option_set(mi_option_arena_purge_min_size, usual_kib);
}

fn resident_pages() -> Option<u64> {
    std::fs::read_to_string("/proc/self/statm").ok()?.split(' ').nth(1)?.parse().ok()
}

/// The largest size since the last trim.
#[derive(Default)]
struct Peak(u64);

impl Peak {
    fn is_over(&mut self, size: u64) -> bool {
        let is_over = size < self.0 - self.0 / 8;
        self.0 = if is_over { size } else { self.0.max(size) };
        is_over
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_process_is_trimmed_once_for_each_fall_and_never_while_it_is_steady() {
        let mut peak = Peak::default();
        let sizes = [1000, 1050, 990, 1040, 2100, 1900, 1750, 1700, 1200, 1100, 1100];
        let trimmed_at: Vec<_> = sizes.into_iter().filter(|&size| peak.is_over(size)).collect();
        assert_eq!(trimmed_at, [1750, 1200]);
    }
}
