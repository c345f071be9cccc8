//! A topic's settings, under Kafka's names.
//!
//! Invariant: nothing is accepted and ignored. A setting is one that Weir honours, or a statement
//! that is true of Weir anyway, or it is refused with the reason.
//!
//! Only what the operator gave is stored, so a new setting is one more [`Rule`] and no new field.
//! Every build must accept the same ones, and so each rule names the cluster version that brings it.

use std::collections::BTreeMap;
use std::time::Duration;

use weir_types::{BatchRules, ClusterVersion, crc32c};

/// The most that `max.message.bytes` may be. A batch is never split between log entries.
const MAX_MESSAGE_BYTES: usize = 8 << 20;
/// Values are kept as they were written, and a number can have any length of leading zeros.
const MAX_VALUE_LENGTH: usize = 64;

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct TopicSettings {
    /// `None` keeps records for ever.
    pub retention: Option<Duration>,
    /// For each partition. `None` is no limit.
    pub retention_bytes: Option<u64>,
    pub max_message_bytes: usize,
    pub timestamp_type: TimestampType,
    /// How far a record's own timestamp may lie before the broker's clock, and how far after it.
    timestamp_before_max: Duration,
    timestamp_after_max: Duration,
    /// What the operator set, as they wrote it.
    given: BTreeMap<String, String>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum TimestampType {
    CreateTime,
    LogAppendTime,
}

/// One line of a topic's description.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Setting<'a> {
    pub name: &'static str,
    pub value: &'a str,
    pub default: &'static str,
    /// False if the operator set it, even to the default's value.
    pub is_default: bool,
    pub kind: SettingKind,
    /// The values that it may take, in words.
    pub allowed: &'static str,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum SettingKind {
    Boolean,
    String,
    Int,
    Long,
    List,
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum BadSetting {
    #[error("Weir would not honour the topic setting {name}; remove it (it honours {HONOURED})")]
    Unsupported { name: String },
    #[error("Weir would not honour {name}={value}; it must be {allowed}")]
    Value { name: String, value: String, allowed: String },
    #[error("the topic setting {name} needs cluster version {since}; run `weir upgrade finish`")]
    NeedsUpgrade { name: String, since: ClusterVersion },
}

const HONOURED: &str = "retention.ms, retention.bytes, max.message.bytes, message.timestamp.type, \
    message.timestamp.before.max.ms and message.timestamp.after.max.ms";

/// Once released, a rule never changes. To allow a setting more values, add a second rule of its
/// name after the first, with the same default.
struct Rule {
    name: &'static str,
    since: ClusterVersion,
    default: &'static str,
    kind: SettingKind,
    allowed: &'static str,
    /// Puts a value into force, or finds that it is not allowed.
    set: fn(&mut TopicSettings, &str) -> Option<()>,
}

/// By name, and then by version.
const RULES: &[Rule] = &[
    Rule {
        name: "cleanup.policy",
        since: ClusterVersion::FIRST,
        default: "delete",
        kind: SettingKind::List,
        allowed: "delete: compacted topics are not supported",
        set: |_, value| (value == "delete").then_some(()),
    },
    Rule {
        name: "compression.type",
        since: ClusterVersion::FIRST,
        default: "producer",
        kind: SettingKind::String,
        allowed: "producer: batches are stored as they were sent",
        set: |_, value| (value == "producer").then_some(()),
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
        name: "unclean.leader.election.enable",
        since: ClusterVersion::FIRST,
        default: "false",
        kind: SettingKind::Boolean,
        allowed: "false: a replica that lacks acknowledged records never leads",
        set: |_, value| value.eq_ignore_ascii_case("false").then_some(()),
    },
];

/// Kafka writes "no limit" as -1, which gives `Some(None)`. What is not a limit gives `None`.
fn limit(value: &str) -> Option<Option<u64>> {
    match value.parse::<i64>().ok()? {
        -1 => Some(None),
        number => u64::try_from(number).ok().map(Some),
    }
}

impl TopicSettings {
    /// The defaults, overridden by `given`, in a cluster of that version.
    pub fn parse<'a>(
        given: impl IntoIterator<Item = (&'a str, &'a str)>,
        version: ClusterVersion,
    ) -> Result<Self, BadSetting> {
        let mut settings = Self::default();
        for (name, value) in given {
            let value = value.trim();
            let rule = rule(name, version)?;
            if value.len() > MAX_VALUE_LENGTH || (rule.set)(&mut settings, value).is_none() {
                return Err(BadSetting::Value {
                    name: name.to_owned(),
                    value: value.to_owned(),
                    allowed: rule.allowed.to_owned(),
                });
            }
            settings.given.insert(name.to_owned(), value.to_owned());
        }
        Ok(settings)
    }

    /// These settings with some changed. `None` puts one back to its default.
    pub fn altered(
        &self,
        changes: &[(String, Option<String>)],
        version: ClusterVersion,
    ) -> Result<Self, BadSetting> {
        let mut given: BTreeMap<&str, &str> =
            self.given.iter().map(|(name, value)| (name.as_str(), value.as_str())).collect();
        for (name, value) in changes {
            rule(name, version)?;
            match value {
                Some(value) => given.insert(name, value),
                None => given.remove(name.as_str()),
            };
        }
        Self::parse(given, version)
    }

    pub(crate) fn given(&self) -> &BTreeMap<String, String> {
        &self.given
    }

    /// Every setting that a cluster of that version has, by name.
    pub fn describe(&self, version: ClusterVersion) -> impl Iterator<Item = Setting<'_>> {
        rules(version).map(|rule| {
            let given = self.given.get(rule.name);
            Setting {
                name: rule.name,
                value: given.map_or(rule.default, String::as_str),
                default: rule.default,
                is_default: given.is_none(),
                kind: rule.kind,
                allowed: rule.allowed,
            }
        })
    }

    pub fn batch_rules(&self) -> BatchRules {
        BatchRules {
            max_bytes: self.max_message_bytes,
            append_time: self.timestamp_type == TimestampType::LogAppendTime,
            most_before: self.timestamp_before_max,
            most_after: self.timestamp_after_max,
        }
    }

    /// Equal for topics with equal retention. Only those share objects, so that a topic that is
    /// kept for long does not pin the bytes of one that is not.
    pub(crate) fn retention_class(&self) -> u64 {
        let time = self.retention.map_or(u64::MAX, |age| age.as_millis() as u64);
        let size = self.retention_bytes.map_or(0, |bytes| crc32c(&bytes.to_be_bytes()));
        time ^ (u64::from(size) << 32)
    }
}

impl Default for TopicSettings {
    fn default() -> Self {
        let mut settings = Self {
            retention: None,
            retention_bytes: None,
            max_message_bytes: 0,
            timestamp_type: TimestampType::CreateTime,
            timestamp_before_max: Duration::ZERO,
            timestamp_after_max: Duration::ZERO,
            given: BTreeMap::new(),
        };
        // Taken from the rules, so that what is described and what is in force cannot differ.
        for rule in RULES {
            (rule.set)(&mut settings, rule.default).expect("every default is allowed");
        }
        settings
    }
}

/// Those in force: of each name, the last that is old enough.
fn rules(version: ClusterVersion) -> impl Iterator<Item = &'static Rule> {
    let by_name = RULES.chunk_by(|a, b| a.name == b.name);
    by_name.filter_map(move |rules| rules.iter().rfind(|rule| rule.since <= version))
}

fn rule(name: &str, version: ClusterVersion) -> Result<&'static Rule, BadSetting> {
    rules(version).find(|rule| rule.name == name).ok_or_else(|| {
        let (later, name) = (RULES.iter().find(|rule| rule.name == name), name.to_owned());
        match later {
            Some(rule) => BadSetting::NeedsUpgrade { name, since: rule.since },
            None => BadSetting::Unsupported { name },
        }
    })
}
