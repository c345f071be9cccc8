//! How the setting `memory` is divided.
//!
//! | share | for |
//! |---|---|
//! | an eighth, or `cold.memory` | cold reads |
//! | a sixteenth | the log's segment map |
//! | a sixteenth | what has bounds of its own: connections, queues, ledgers and the catalog |
//! | the rest | the shards' entries and tails; without a backlog, compaction's keys and regrouping's records each take up to a sixteenth of the whole |

use std::sync::LazyLock;

use anyhow::{Result, ensure};
use bytesize::ByteSize;
use weir_node::ShardMemory;
use weir_wal::LogMemory;

use crate::Settings;

const DEFAULT: ByteSize = ByteSize::gib(8);
/// Read once, so that the shares add up even if it is changed.
static LIMIT: LazyLock<Option<u64>> = LazyLock::new(weir_process::memory_limit);

impl Settings {
    fn memory(&self) -> u64 {
        let for_cold = self.cold.memory.map_or(0, |size| size.0.saturating_mul(2));
        // The rest of a container's limit is for sockets, stacks and the allocator's spare pages.
        let usual = LIMIT.map_or(DEFAULT.0, |limit| DEFAULT.0.min(limit / 4 * 3));
        self.memory.map_or(usual.max(for_cold), |size| size.0)
    }

    /// It is taken only while a job runs, and none goes on while a backlog needs the shards' whole share.
    pub(crate) fn compaction_memory(&self) -> u64 {
        self.memory() / 16
    }

    /// For the tables of a step of regrouping. It is in no share, and fits in what a container's limit leaves.
    pub(crate) fn table_memory(&self) -> u64 {
        self.memory() / 4
    }

    /// Of the index in the catalog. The catalog's leader decides that for all brokers.
    pub(crate) fn rows_in_a_level(&self) -> usize {
        weir_index::Fanout::rows_within(self.memory())
    }

    pub(crate) fn cold_memory(&self) -> u64 {
        self.cold.memory.map_or(self.memory() / 8, |size| size.0)
    }

    /// The allocator keeps part-used pages for each thread, which a small memory cannot pay for.
    pub(crate) fn cold_threads(&self) -> usize {
        let affordable = (self.cold_memory() / bytesize::ByteSize::mib(64).0).max(2);
        affordable.min(self.cold.threads.into()) as usize
    }

    pub(crate) fn log_memory(&self) -> LogMemory {
        let newest_entries = self.shard_memory().for_entries();
        LogMemory { newest_entries, segment_map: self.memory() / 16 }
    }

    pub(super) fn shard_memory(&self) -> ShardMemory {
        ShardMemory(self.memory() - self.memory() / 8 - self.cold_memory())
    }

    pub(super) fn check_memory(&self) -> Result<()> {
        ensure!(self.memory() >= ByteSize::mib(128).0, "set memory to 128MiB or more");
        let limit = LIMIT.unwrap_or(u64::MAX);
        ensure!(
            self.memory() <= limit,
            "set memory to less than {}, which is all that this container or cgroup allows",
            ByteSize(limit)
        );
        ensure!(self.cold_memory() >= ByteSize::mib(16).0, "set cold.memory to 16MiB or more");
        ensure!(
            self.cold_memory() <= self.memory() / 2,
            "cold.memory comes out of memory, so set memory to twice as much or more"
        );
        Ok(())
    }
}
