//! Kafka's settings for machinery that Weir does not have: segment files, flushing, indexes,
//! tiering and throttles. Tools set them unasked, so they are checked, stored and described as in
//! Kafka 4.4.
//!
//! Invariant: no client could tell that one of these has no effect.

use weir_types::ClusterVersion;

use super::{Rule, SettingKind, TopicSettings, items};

/// By name.
pub(super) const RULES: &[Rule] = &[
    rule("compression.gzip.level", "-1", GZIP_LEVEL),
    rule("compression.lz4.level", "9", int::<1, 17>("from 1 to 17")),
    rule("compression.zstd.level", "3", int::<-131072, 22>("from -131072 to 22")),
    rule("errors.deadletterqueue.group.enable", "false", BOOLEAN),
    rule("file.delete.delay.ms", "60000", LONG_FROM_0),
    rule("flush.messages", "9223372036854775807", LONG_FROM_1),
    rule("flush.ms", "9223372036854775807", LONG_FROM_0),
    rule("follower.replication.throttled.replicas", "", REPLICAS),
    rule("index.interval.bytes", "4096", int::<0, { i32::MAX }>("at least 0")),
    rule("leader.replication.throttled.replicas", "", REPLICAS),
    rule("local.retention.bytes", "-2", long::<-2>("at least -2")),
    rule("local.retention.ms", "-2", long::<-2>("at least -2")),
    rule("preallocate", "false", BOOLEAN),
    rule("remote.copy.lag.bytes", "-1", long::<-1>("at least -1")),
    rule("remote.copy.lag.ms", "0", long::<-1>("at least -1")),
    rule("remote.log.copy.disable", "false", BOOLEAN),
    rule("remote.log.delete.on.disable", "false", BOOLEAN),
    rule("remote.storage.enable", "false", BOOLEAN),
    rule("segment.index.bytes", "10485760", int::<4, { i32::MAX }>("at least 4")),
    rule("segment.jitter.ms", "0", LONG_FROM_0),
];

/// Those that a setting may take.
struct Values {
    kind: SettingKind,
    in_words: &'static str,
    check: fn(&mut TopicSettings, &str) -> Option<()>,
}

const LONG_FROM_0: Values = long::<0>("at least 0");
const LONG_FROM_1: Values = long::<1>("at least 1");

const BOOLEAN: Values = Values {
    kind: SettingKind::Boolean,
    in_words: "true or false",
    check: |_, value| value.to_ascii_lowercase().parse::<bool>().ok().map(drop),
};

const GZIP_LEVEL: Values = Values {
    kind: SettingKind::Int,
    in_words: "from 1 to 9, or -1",
    check: |_, value| matches!(value.parse::<i32>().ok()?, -1 | 1..=9).then_some(()),
};

const REPLICAS: Values = Values {
    kind: SettingKind::List,
    in_words: "*, or a list of PARTITION:BROKER",
    check: |_, value| {
        let is_number = |text: &str| text.parse::<u32>().is_ok();
        let is_pair =
            |it: &str| it.split_once(':').is_some_and(|(a, b)| is_number(a) && is_number(b));
        (value == "*" || items(value).all(is_pair)).then_some(())
    },
};

const fn int<const LEAST: i32, const MOST: i32>(in_words: &'static str) -> Values {
    Values {
        kind: SettingKind::Int,
        in_words,
        check: |_, value| (LEAST..=MOST).contains(&value.parse().ok()?).then_some(()),
    }
}

const fn long<const LEAST: i64>(in_words: &'static str) -> Values {
    Values {
        kind: SettingKind::Long,
        in_words,
        check: |_, value| (value.parse::<i64>().ok()? >= LEAST).then_some(()),
    }
}

const fn rule(name: &'static str, default: &'static str, values: Values) -> Rule {
    let Values { kind, in_words: allowed, check: set } = values;
    Rule { name, since: ClusterVersion::SECOND, default, kind, allowed, set }
}
