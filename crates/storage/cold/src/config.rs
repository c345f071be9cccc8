//! What cold reads may use, and how their memory is divided.

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ColdConfig {
    /// All the memory of cold reads. Only an extent that is by itself too large can exceed it,
    /// and is then the only one held: refusing it would stop its partition's consumers for good.
    pub memory: u64,
    /// A cap on downloads of records, retries and hedges included.
    pub bytes_per_s: Option<u64>,
    /// How many blocks are fetched at once. An eighth of it while sealing is behind.
    pub downloads: usize,
    /// How many small ones may be fetched beside those, while nothing calls for restraint. A quiet
    /// partition has a small extent in each range, and each costs a GET.
    pub small_downloads: usize,
}

impl Default for ColdConfig {
    fn default() -> Self {
        Self { memory: 1 << 30, bytes_per_s: None, downloads: 128, small_downloads: 384 }
    }
}

/// The HTTP library lets a connection's read buffer grow to 408 KiB, and keeps it while idle.
const CONNECTION_BYTES: u64 = 512 << 10;
/// Of one that carries only small GETs.
const SMALL_CONNECTION_BYTES: u64 = 64 << 10;

impl ColdConfig {
    /// For a broker, whose whole process should grow by no more than `memory`. The HTTP connections
    /// are paid for out of it, and so is the allocator, which rounds blocks up, keeps part-used
    /// pages for each size, and keeps freed ones for a while. That was seen to add a half.
    pub fn for_process_within(memory: u64) -> Self {
        let usual = Self::default();
        let downloads = (memory / 4 / CONNECTION_BYTES).clamp(1, usual.downloads as u64);
        let spare = (memory / 4).saturating_sub(usual.downloads as u64 * CONNECTION_BYTES);
        let small = (spare / SMALL_CONNECTION_BYTES).min(usual.small_downloads as u64);
        let connections = downloads * CONNECTION_BYTES + small * SMALL_CONNECTION_BYTES;
        let memory = memory.saturating_sub(connections) / 5 * 3;
        Self { memory, downloads: downloads as usize, small_downloads: small as usize, ..usual }
    }

    /// Pages of the index have a part of their own, so that records never push them out.
    pub(crate) fn page_bytes(&self) -> u64 {
        self.memory / 16
    }

    pub(crate) fn cursor_bytes(&self) -> u64 {
        self.memory / 16
    }

    pub(crate) fn block_bytes(&self) -> u64 {
        self.memory - self.page_bytes() - self.cursor_bytes()
    }

    /// Reading ahead stops when this much is pinned. The rest is for consumers that are waiting.
    pub(crate) fn ahead_bytes(&self) -> u64 {
        self.block_bytes() / 2
    }

    /// From here on a consumer gets one GET at a time. Otherwise those that ask for many partitions
    /// and come back rarely would have all the memory, and set everybody's pace.
    pub(crate) fn asked_for_bytes(&self) -> u64 {
        self.block_bytes() / 4 * 3
    }

    /// With less than this unpinned, a user who has claimed more than is left gets no GET.
    pub(crate) fn kept_for_others_bytes(&self) -> u64 {
        self.block_bytes() / 8
    }

    /// Searches by time stop here. The rest is for consumers.
    pub(crate) fn search_bytes(&self) -> u64 {
        self.block_bytes() / 4 * 3
    }

    /// Joining stops here. A longer GET keeps its first extent waiting, and is freed only whole.
    pub(crate) fn joined_bytes(&self) -> u64 {
        (self.block_bytes() / 16).min(4 << 20)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn connections_and_the_allocator_are_paid_for_out_of_the_memory_that_was_given() {
        for (given_mib, downloads, left_mib) in [(24, 12, 10), (96, 48, 43), (1024, 128, 561)] {
            let config = ColdConfig::for_process_within(given_mib << 20);
            assert_eq!((config.downloads, config.memory >> 20), (downloads, left_mib));
        }
    }
}
