//! What cold reads may use, and how their memory is divided.

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ColdConfig {
    /// All the memory of cold reads. Only an extent that is by itself too large can exceed it,
    /// and is then the only one held: refusing it would stop its partition's consumers for good.
    pub memory: u64,
    /// A cap on downloads of records, retries and hedges included.
    pub bytes_per_s: Option<u64>,
    /// The most blocks that are ever fetched at once. Each takes a connection.
    pub downloads: usize,
}

impl Default for ColdConfig {
    fn default() -> Self {
        Self { memory: 1 << 30, bytes_per_s: None, downloads: 1152 }
    }
}

/// So many downloads share one connection for hedges.
const DOWNLOADS_FOR_A_HEDGE: usize = 4;

impl ColdConfig {
    /// For a broker, whose whole process should grow by no more than `memory`. The HTTP connections
    /// are paid for out of it, and so is the allocator, which rounds blocks up, keeps part-used
    /// pages for each size, and keeps freed ones for a while. That was seen to add a half.
    pub fn for_process_within(memory: u64, bytes_of_a_connection: u64) -> Self {
        let config =
            Self::default().with_connections((memory / 8 / bytes_of_a_connection) as usize);
        let connections = config.connections() as u64 * bytes_of_a_connection;
        Self { memory: memory.saturating_sub(connections) / 5 * 3, ..config }
    }

    /// The same, with no more downloads than so many connections allow.
    pub fn with_connections(self, connections: usize) -> Self {
        let downloads = connections - connections / (DOWNLOADS_FOR_A_HEDGE + 1);
        Self { downloads: downloads.clamp(1, self.downloads), ..self }
    }

    /// For downloads and their hedges.
    pub fn connections(&self) -> usize {
        self.downloads + self.hedges()
    }

    pub(crate) fn hedges(&self) -> usize {
        self.downloads.div_ceil(DOWNLOADS_FOR_A_HEDGE)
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

    /// Reading ahead stops when this much is pinned, but for a user with less than its share of it.
    /// The rest is for consumers that are waiting.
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
        for (given_mib, downloads, left_mib) in [(24, 39, 12), (96, 154, 50), (1024, 1152, 560)] {
            let config = ColdConfig::for_process_within(given_mib << 20, 64 << 10);
            assert_eq!((config.downloads, config.memory >> 20), (downloads, left_mib));
        }
    }
}
