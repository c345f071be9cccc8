//! How much disk the log owns, and how much of that its replicas may fill.
//!
//! Free space is no promise: another process can take all of it at once. Only the segments that the
//! log has allocated are its own. So it allocates them ahead of need, and tells its node two things
//! ([`Space`]): what fits in the segments that it has, and what would fit in those that it can still
//! get. The first is a hard limit on writes. The second sets the quotas, which push producers back.
//!
//! Invariant (I11): whatever [`Space`] says there is room for can be written without more disk.
//!
//! Of the segments, three are for relocation to work in, and 2 in 15 of the rest are the slack that
//! lets it always gain ground. What remains is *usable*: at full size, three quarters of the capacity
//! for entries, and a sixteenth for checkpoints.
//!
//! The log takes `log.capacity`, or else what the disk has, less a sixteenth (at most 1 GiB) for other programs. On a
//! short disk it gives back what it no longer needs, and on any other once that is due to be written over.

use weir_log::Space;

use crate::{Disk, LogError};

/// What the log holds, with the checkpoints that it has yet to write.
#[derive(Clone, Copy, Default)]
pub struct LiveBytes {
    pub entries: u64,
    pub checkpoints: u64,
    pub largest_checkpoint: u64,
}

/// What a log has of the disk, and could have. All but the sizes in bytes count segments.
#[derive(Clone, Copy)]
pub struct Segments {
    pub size: u64,
    /// What a write takes beside its bytes: the manifest, and the rest of its last block.
    pub write_overhead: u64,
    pub owned: usize,
    /// Of those: the ones that cannot be emptied, since they cannot be read.
    pub out_of_use: usize,
    /// By `log.capacity`.
    pub limit: usize,
    pub disk_free: u64,
}

/// Relocation needs two to be free, beside the one that is being written.
pub const WORKING_SEGMENTS: usize = 3;
const FEWEST_TO_OWN: usize = 7;

impl Segments {
    /// How many to own while the log holds this much, and has been asked for room for `asked` more.
    pub fn wanted(&self, live: LiveBytes, asked: u64) -> usize {
        // With a sixth to spare, a log whose disk is taken has not yet used up the quotas that are left.
        let spare = (live.total() / 6).max(2 * self.size).max(asked);
        let usable = live.total() + live.largest_checkpoint + spare;
        let for_bytes = (usable + usable / 25).div_ceil(self.usable_of_one()) as usize;
        FEWEST_TO_OWN.max(WORKING_SEGMENTS + for_bytes) + self.out_of_use
    }

    /// How many it could own. The last sixteenth of the disk, or GiB, is left to others.
    pub fn attainable(&self) -> usize {
        let obtainable = self.disk_free.saturating_sub(self.left_to_others()) / self.size;
        let most = self.owned.saturating_add(obtainable as usize);
        most.max(FEWEST_TO_OWN.min(self.owned + (self.disk_free / self.size) as usize))
            .min(self.limit)
    }

    /// How many not to give up. On a short disk what is not needed goes back, since brokers may share
    /// it. A full one gets only what should have been left to others: see [`FullDisk`].
    pub fn kept(&self, wanted: usize) -> usize {
        let kept = match self.is_disk_full() {
            _ if self.attainable() == self.limit => self.limit,
            true => self.without_what_others_are_due(),
            false => 2 * wanted,
        };
        // Above a lowered capacity, it keeps what the entries that empty the log need.
        kept.min(self.limit).max(wanted.min(self.owned))
    }

    pub fn space(&self, live: LiveBytes, kept: usize) -> Space {
        let (usable, attainable) = (self.usable(self.owned.min(kept)), self.attainable());
        // The next checkpoint may be somewhat larger than the last.
        let held_back = |usable: u64| live.largest_checkpoint + usable / 26;
        let room_for_checkpoint = usable.saturating_sub(live.total());
        let most = self.usable(attainable);
        Space {
            pool: most.saturating_sub((live.checkpoints + held_back(most)).max(most / 13)),
            usable,
            room_for_entries: room_for_checkpoint.saturating_sub(held_back(usable)),
            room_for_checkpoint,
            checkpoints: live.checkpoints,
            largest_checkpoint: live.largest_checkpoint,
            disk_free: self.disk_free,
            short_at: (attainable < self.limit).then_some(attainable as u64 * self.size),
            is_disk_full: attainable < self.limit && self.is_disk_full(),
        }
    }

    fn usable(&self, segments: usize) -> u64 {
        segments.saturating_sub(WORKING_SEGMENTS + self.out_of_use) as u64 * self.usable_of_one()
    }

    /// To empty a segment takes up to three writes, which matters if segments are tiny.
    fn usable_of_one(&self) -> u64 {
        (self.size * 13 / 15)
            .min(self.size.saturating_sub(3 * self.write_overhead))
            .max(self.size / 4)
    }

    fn left_to_others(&self) -> u64 {
        (self.disk_free.saturating_add(self.owned as u64 * self.size) / 16).min(1 << 30)
    }

    fn without_what_others_are_due(&self) -> usize {
        self.owned.saturating_sub(self.left_to_others().div_ceil(self.size) as usize)
    }

    fn is_disk_full(&self) -> bool {
        self.disk_free < self.left_to_others() / 4
    }
}

/// Bounds what a log loses to someone who is taking all there is.
///
/// It cannot tell such a process from other logs, which grew at the same moment and are waiting for it
/// in turn. So it gives a little back once, and more only if that stays free.
#[derive(Default)]
pub struct FullDisk {
    floor: Option<usize>,
    looks_with_room: u32,
}

/// Ten seconds.
const LOOKS_UNTIL_NOBODY_TAKES: u32 = 40;

impl FullDisk {
    /// How many segments to keep, however few are needed.
    pub fn floor(&mut self, segments: &Segments) -> usize {
        if segments.is_disk_full() {
            self.floor.get_or_insert(segments.without_what_others_are_due().min(segments.limit));
            self.looks_with_room = 0;
        }
        self.floor.unwrap_or(0)
    }

    pub fn count_a_look(&mut self, segments: &Segments) {
        self.looks_with_room = if segments.is_disk_full() { 0 } else { self.looks_with_room + 1 };
        if self.looks_with_room >= LOOKS_UNTIL_NOBODY_TAKES {
            *self = Self::default();
        }
    }
}

impl LiveBytes {
    fn total(self) -> u64 {
        self.entries + self.checkpoints
    }
}

const FEWEST_SEGMENTS: u64 = 64;
const FEWEST_BLOCKS_IN_A_SEGMENT: u64 = 16;
pub const MOST_SEGMENTS: u64 = 1 << 16;
pub const LARGEST_SEGMENT: u64 = 1 << 30;

/// The size of a new log's segments. It is kept for good, whatever the capacity and the disk become.
pub fn segment_size(capacity: u64, disk: &dyn Disk) -> Result<u32, LogError> {
    let (block, free) = (disk.block_size(), disk.free_bytes());
    let least = FEWEST_SEGMENTS * FEWEST_BLOCKS_IN_A_SEGMENT * block as u64;
    if capacity < least {
        return Err(LogError::TooSmall { capacity, least });
    }
    let (for_now, at_most) = (capacity.min(free.max(least)), capacity.min(disk.size_bytes()));
    // Each segment is an open file, so very large logs get larger segments and not more of them.
    // That goes by the whole disk, since one that is short now may have room later.
    let size = (for_now / FEWEST_SEGMENTS).min(64 << 20).max(at_most / 1024).min(LARGEST_SEGMENT);
    // A start that is bound to fail must not settle the size for the one that succeeds.
    if free < (WORKING_SEGMENTS as u64 + 1) * size + 2 * block as u64 {
        return Err(LogError::DiskFull { dir: disk.location().to_owned() });
    }
    Ok((size - size % block as u64) as u32)
}

/// How many segments may exist. The room of one is left for the small files and the directory.
pub fn segment_limit(capacity: u64, segment_size: u32) -> Result<usize, LogError> {
    let least = 8 * u64::from(segment_size);
    if capacity < least {
        return Err(LogError::TooSmall { capacity, least });
    }
    Ok(((capacity / u64::from(segment_size)).min(MOST_SEGMENTS) - 1) as usize)
}

/// How many bytes of entries lie between two that the segment map can find without reading.
pub fn index_interval(segment_size: usize) -> u64 {
    (segment_size as u64 / 256).clamp(128, 128 << 10)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each of three such logs would wait for the others.
    #[test]
    fn an_empty_log_gives_back_some_of_a_shared_disk_that_the_logs_have_filled() {
        let (size, owned) = (5 << 19, 21);
        let full =
            Segments { size, write_overhead: 8192, owned, out_of_use: 0, limit: 101, disk_free: 0 };
        let wanted = full.wanted(LiveBytes::default(), 0);
        assert!(Segments { disk_free: size, ..full }.kept(wanted) < owned);
        assert!(full.kept(wanted) < owned, "the disk stays full");
    }

    #[test]
    fn a_full_disk_gets_only_what_the_log_does_not_want() {
        let size = 1 << 20;
        let full = Segments {
            size,
            write_overhead: 8192,
            owned: 8,
            out_of_use: 0,
            limit: 99,
            disk_free: 0,
        };
        assert_eq!([7, 8, 20].map(|wanted| full.kept(wanted)), [7, 8, 8]);
    }
}
