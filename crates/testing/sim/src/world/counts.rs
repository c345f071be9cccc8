//! What a run counts.

use std::ops::AddAssign;
use std::time::Duration;

/// How much happened, to show that runs do not pass by doing nothing.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Counts {
    pub simulated: Duration,
    pub faults: u64,
    pub uploads_interrupted: u64,
    pub disks_harmed: u64,
    pub logs_damaged_on_several_disks: u64,
    pub wrong_buckets: u64,
    pub clean_stops: u64,
    /// Second processes under a broker's id.
    pub duplicates: u64,
    /// Topics that were created under the name of a deleted one.
    pub recreated_topics: u64,
    pub undeleted_topics: u64,
    /// Offsets that were found again after their topic or their group was brought back.
    pub undeleted_offsets: u64,
    pub rewinds: u64,
    pub rewinds_in_transactions: u64,
    pub lower_commits_taken: u64,
    pub disasters: u64,
    pub upgrades: u64,
    pub backups: u64,
    /// Those that lacked some regrouped objects, and were restored all the same.
    pub backups_without_regrouped: u64,
    pub extents_moved_by_erasure: u64,
    pub extents_regrouped: u64,
    /// How often the operator followed advice to revive a log, and to vouch for disks.
    pub revivals: u64,
    pub vouches: u64,
    pub partitions_moved: u64,
    /// Those that a target had logged, and the archive lacked, when the catalog was lost.
    pub hand_overs_lost: u64,
    pub brokers_replaced: u64,
    pub illnesses_endured: u64,
    pub limps_outlasted: u64,
    pub acknowledged: u64,
    /// Those of them that a broker acknowledged which knew of another leader.
    pub acknowledged_by_followers: u64,
    pub refused_as_full: u64,
    /// Batches that were acknowledged only after five later ones of the same producer.
    pub late_retries: u64,
    pub floods_of_ids: u64,
    /// Floods of ids that met a full table, and batches whose producer had aged out of one.
    pub full_producer_tables: u64,
    pub forgotten_producers: u64,
    /// Shards whose last incarnation began from a checkpoint that is a delta.
    pub seeds_from_deltas: u64,
    pub tail_reads: u64,
    /// Those of them that a broker answered which knew of another leader.
    pub follower_reads: u64,
    pub readers_sent_to_leaders: u64,
    /// How often a follower answered a subscriber, and had no news of one of its partitions.
    pub quiet_at_followers: u64,
    pub cold_reads: u64,
    pub searches: u64,
    pub commits: u64,
    pub commits_beyond_the_end: u64,
    pub offsets_expired: u64,
    /// Partitions that a consumer group gave to a member.
    pub partitions_granted: u64,
    pub groups_on_added_shards: u64,
    pub tables_rebuilt: u64,
    /// Those of them whose partition was compacted while it was being read.
    pub tables_compacted_midway: u64,
    pub tables_undeleted: u64,
    pub kafka: KafkaCounts,
    pub transactions: TransactionCounts,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct TransactionCounts {
    pub committed: u64,
    pub aborted: u64,
    pub fenced: u64,
    pub late_requests: u64,
    pub reads_with_aborts: u64,
    /// Those whose last stable offset was below the high watermark.
    pub reads_held_back: u64,
    pub reads_at_any_replica: u64,
}

impl AddAssign for TransactionCounts {
    fn add_assign(&mut self, more: Self) {
        self.committed += more.committed;
        self.aborted += more.aborted;
        self.fenced += more.fenced;
        self.late_requests += more.late_requests;
        self.reads_with_aborts += more.reads_with_aborts;
        self.reads_held_back += more.reads_held_back;
        self.reads_at_any_replica += more.reads_at_any_replica;
    }
}

/// Of the clients that speak Kafka's protocol, and of their connections.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct KafkaCounts {
    pub acknowledged: u64,
    pub fetched: u64,
    pub commits: u64,
    pub stalled: u64,
    pub broken: u64,
}

impl AddAssign for KafkaCounts {
    fn add_assign(&mut self, more: Self) {
        self.acknowledged += more.acknowledged;
        self.fetched += more.fetched;
        self.commits += more.commits;
        self.stalled += more.stalled;
        self.broken += more.broken;
    }
}

impl AddAssign for Counts {
    fn add_assign(&mut self, more: Self) {
        self.simulated += more.simulated;
        self.faults += more.faults;
        self.uploads_interrupted += more.uploads_interrupted;
        self.logs_damaged_on_several_disks += more.logs_damaged_on_several_disks;
        self.disks_harmed += more.disks_harmed;
        self.wrong_buckets += more.wrong_buckets;
        self.clean_stops += more.clean_stops;
        self.duplicates += more.duplicates;
        self.recreated_topics += more.recreated_topics;
        self.undeleted_topics += more.undeleted_topics;
        self.undeleted_offsets += more.undeleted_offsets;
        self.rewinds += more.rewinds;
        self.rewinds_in_transactions += more.rewinds_in_transactions;
        self.lower_commits_taken += more.lower_commits_taken;
        self.disasters += more.disasters;
        self.backups += more.backups;
        self.backups_without_regrouped += more.backups_without_regrouped;
        self.extents_moved_by_erasure += more.extents_moved_by_erasure;
        self.extents_regrouped += more.extents_regrouped;
        self.upgrades += more.upgrades;
        self.revivals += more.revivals;
        self.vouches += more.vouches;
        self.partitions_moved += more.partitions_moved;
        self.hand_overs_lost += more.hand_overs_lost;
        self.brokers_replaced += more.brokers_replaced;
        self.illnesses_endured += more.illnesses_endured;
        self.limps_outlasted += more.limps_outlasted;
        self.acknowledged += more.acknowledged;
        self.refused_as_full += more.refused_as_full;
        self.late_retries += more.late_retries;
        self.floods_of_ids += more.floods_of_ids;
        self.full_producer_tables += more.full_producer_tables;
        self.forgotten_producers += more.forgotten_producers;
        self.seeds_from_deltas += more.seeds_from_deltas;
        self.acknowledged_by_followers += more.acknowledged_by_followers;
        self.tail_reads += more.tail_reads;
        self.follower_reads += more.follower_reads;
        self.quiet_at_followers += more.quiet_at_followers;
        self.readers_sent_to_leaders += more.readers_sent_to_leaders;
        self.cold_reads += more.cold_reads;
        self.searches += more.searches;
        self.commits += more.commits;
        self.commits_beyond_the_end += more.commits_beyond_the_end;
        self.offsets_expired += more.offsets_expired;
        self.partitions_granted += more.partitions_granted;
        self.groups_on_added_shards += more.groups_on_added_shards;
        self.tables_rebuilt += more.tables_rebuilt;
        self.tables_compacted_midway += more.tables_compacted_midway;
        self.tables_undeleted += more.tables_undeleted;
        self.kafka += more.kafka;
        self.transactions += more.transactions;
    }
}
