//! The settings that Weir acts on, and those that may only say what is true of it anyway.

use std::time::Duration;

use weir_cleaner::DirtyRatio;
use weir_types::ClusterVersion;

use super::{Rule, SettingKind, TimestampType, TopicSettings, items};

/// The most that `max.message.bytes` may be. A batch is never split between log entries.
const MAX_MESSAGE_BYTES: usize = 8 << 20;
/// No batch may inflate to more, whatever its topic says.
const INFLATED_LIMIT: i32 = 64 << 20;

/// By name, and then by version.
pub(super) const RULES: &[Rule] = &[
    Rule {
        name: "cleanup.policy",
        since: ClusterVersion::FIRST,
        default: "delete",
        kind: SettingKind::List,
        allowed: "delete, until `weir upgrade finish` has been run",
        set: |_, value| (value == "delete").then_some(()),
    },
    Rule {
        name: "cleanup.policy",
        since: ClusterVersion::SECOND,
        default: "delete",
        kind: SettingKind::List,
        allowed: "delete, compact, or both. Until `weir upgrade finish` has been run, a compacted \
            topic requires keys and keeps every record. Retention applies only with delete",
        set: set_cleanup_policy,
    },
    Rule {
        name: "cleanup.policy",
        since: ClusterVersion::SEVENTH,
        default: "delete",
        kind: SettingKind::List,
        allowed: "delete, compact, or both. A topic that had compact before cluster version 7 is \
            compacted only once it has been given a max.compaction.lag.ms",
        set: set_cleanup_policy,
    },
    Rule {
        name: "compression.type",
        since: ClusterVersion::FIRST,
        default: "producer",
        kind: SettingKind::String,
        allowed: "producer, until `weir upgrade finish` has been run",
        set: |_, value| (value == "producer").then_some(()),
    },
    // Applications set this and stop if it is refused. What they want, smaller storage, they get anyway.
    Rule {
        name: "compression.type",
        since: ClusterVersion::FIFTH,
        default: "producer",
        kind: SettingKind::String,
        allowed: "producer, uncompressed, gzip, snappy, lz4 or zstd. With any but uncompressed, \
            consumers get each batch as it was sent, and Weir compresses what it stores by itself",
        set: |settings, value| {
            settings.is_uncompressed = value == "uncompressed";
            ["producer", "uncompressed", "gzip", "snappy", "lz4", "zstd"]
                .contains(&value)
                .then_some(())
        },
    },
    Rule {
        name: "delete.retention.ms",
        since: ClusterVersion::SECOND,
        default: "86400000",
        kind: SettingKind::Long,
        allowed: "at least 0",
        set: |settings, value| {
            settings.cleaning.delete_retention = Duration::from_millis(limit(value)??);
            Some(())
        },
    },
    Rule {
        name: "max.compaction.lag.ms",
        since: ClusterVersion::SECOND,
        default: "9223372036854775807",
        kind: SettingKind::Long,
        allowed: "at least 1, and the default in a compacted topic until `weir upgrade finish` has been run",
        set: set_max_compaction_lag,
    },
    Rule {
        name: "max.compaction.lag.ms",
        since: ClusterVersion::SEVENTH,
        default: "9223372036854775807",
        kind: SettingKind::Long,
        allowed: "at least 1, and at least min.compaction.lag.ms",
        set: set_max_compaction_lag,
    },
    Rule {
        name: "max.decompressed.message.bytes",
        since: ClusterVersion::SECOND,
        default: "2147483639",
        kind: SettingKind::Int,
        allowed: "from 67108864 to 2147483639: every topic refuses a batch that inflates to over 64 MiB",
        set: |_, value| {
            (INFLATED_LIMIT..=i32::MAX - 8).contains(&value.parse().ok()?).then_some(())
        },
    },
    Rule {
        name: "max.message.bytes",
        since: ClusterVersion::FIRST,
        default: "1048588",
        kind: SettingKind::Int,
        allowed: "from 0 to 8388608 (8 MiB)",
        set: |settings, value| {
            settings.max_message_bytes = value.parse().ok().filter(|n| *n <= MAX_MESSAGE_BYTES)?;
            Some(())
        },
    },
    Rule {
        name: "message.timestamp.after.max.ms",
        since: ClusterVersion::FIRST,
        default: "3600000",
        kind: SettingKind::Long,
        allowed: "a number of milliseconds, or 9223372036854775807 for no limit",
        set: |settings, value| {
            settings.timestamp_after_max = Duration::from_millis(limit(value)??);
            Some(())
        },
    },
    Rule {
        name: "message.timestamp.before.max.ms",
        since: ClusterVersion::FIRST,
        default: "9223372036854775807",
        kind: SettingKind::Long,
        allowed: "a number of milliseconds, or 9223372036854775807 for no limit",
        set: |settings, value| {
            settings.timestamp_before_max = Duration::from_millis(limit(value)??);
            Some(())
        },
    },
    Rule {
        name: "message.timestamp.type",
        since: ClusterVersion::FIRST,
        default: "CreateTime",
        kind: SettingKind::String,
        allowed: "CreateTime or LogAppendTime",
        set: |settings, value| {
            settings.timestamp_type = match value {
                "CreateTime" => TimestampType::CreateTime,
                "LogAppendTime" => TimestampType::LogAppendTime,
                _ => return None,
            };
            Some(())
        },
    },
    Rule {
        name: "min.cleanable.dirty.ratio",
        since: ClusterVersion::SECOND,
        default: "0.5",
        kind: SettingKind::Double,
        allowed: "from 0 to 1",
        set: |settings, value| {
            settings.cleaning.min_dirty_ratio = DirtyRatio::new(value.parse().ok()?)?;
            Some(())
        },
    },
    Rule {
        name: "min.compaction.lag.ms",
        since: ClusterVersion::SECOND,
        default: "0",
        kind: SettingKind::Long,
        allowed: "at least 0",
        set: |settings, value| {
            settings.cleaning.min_lag = Duration::from_millis(limit(value)??);
            Some(())
        },
    },
    Rule {
        name: "min.insync.replicas",
        since: ClusterVersion::FIRST,
        default: "2",
        kind: SettingKind::Int,
        allowed: "1 or 2: every record is acknowledged by a majority, never by all",
        set: |_, value| matches!(value, "1" | "2").then_some(()),
    },
    Rule {
        name: "retention.bytes",
        since: ClusterVersion::FIRST,
        default: "-1",
        kind: SettingKind::Long,
        allowed: "a number of bytes for each partition, or -1 for no limit",
        set: |settings, value| {
            settings.retention_bytes = limit(value)?;
            Some(())
        },
    },
    Rule {
        name: "retention.ms",
        since: ClusterVersion::FIRST,
        default: "7776000000",
        kind: SettingKind::Long,
        allowed: "a number of milliseconds, or -1 for ever",
        set: |settings, value| {
            settings.retention = limit(value)?.map(Duration::from_millis);
            Some(())
        },
    },
    Rule {
        name: "segment.bytes",
        since: ClusterVersion::SECOND,
        default: "1073741824",
        kind: SettingKind::Int,
        allowed: "at least 1048576",
        set: |settings, value| {
            let bytes = value.parse::<i32>().ok().filter(|&bytes| bytes >= 1 << 20)?;
            settings.cleaning.segment_bytes = bytes as u64;
            Some(())
        },
    },
    Rule {
        name: "segment.ms",
        since: ClusterVersion::SECOND,
        default: "604800000",
        kind: SettingKind::Long,
        allowed: "at least 1",
        set: |settings, value| {
            settings.cleaning.segment_time =
                Duration::from_millis(limit(value)?.filter(|&ms| ms >= 1)?);
            Some(())
        },
    },
    Rule {
        name: "unclean.leader.election.enable",
        since: ClusterVersion::FIRST,
        default: "false",
        kind: SettingKind::Boolean,
        allowed: "false: a replica that lacks acknowledged records never leads",
        set: |_, value| value.eq_ignore_ascii_case("false").then_some(()),
    },
];

fn set_cleanup_policy(settings: &mut TopicSettings, value: &str) -> Option<()> {
    settings.is_compacted = items(value).any(|it| it == "compact");
    settings.has_retention = items(value).any(|it| it == "delete");
    items(value).all(|it| matches!(it, "compact" | "delete")).then_some(())
}

fn set_max_compaction_lag(settings: &mut TopicSettings, value: &str) -> Option<()> {
    settings.cleaning.max_lag = Duration::from_millis(limit(value)?.filter(|&lag| lag >= 1)?);
    Some(())
}

/// Kafka writes "no limit" as -1, which gives `Some(None)`. What is not a limit gives `None`.
fn limit(value: &str) -> Option<Option<u64>> {
    match value.parse::<i64>().ok()? {
        -1 => Some(None),
        number => u64::try_from(number).ok().map(Some),
    }
}
