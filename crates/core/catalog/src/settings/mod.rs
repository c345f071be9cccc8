//! A topic's settings, under Kafka's names.
//!
//! Invariant: no setting that is accepted misleads. It is `honoured`, or it is `inert` in a way that no
//! client could observe, or it is refused with the reason.
//!
//! Only what the operator gave is stored, so a new setting is one more [`Rule`] and no new field.
//! Every build must accept the same ones, and so each rule names the cluster version that brings it.

mod honoured;
mod inert;

use std::collections::BTreeMap;
use std::time::Duration;

use weir_cleaner::Policy;
use weir_index::RetentionClass;
use weir_types::{BatchRules, ClusterVersion};

/// Kafka has no such setting, so it is never described or altered. It is kept among the others, and
/// goes wherever they do.
pub const REPLICATION_FACTOR: &str = "replication.factor";

/// Names the topic of another cluster that this one is linked to. It is given only when a topic is created, and
/// described only where it is given. Deleting it promotes the topic.
pub const LINK_SOURCE: &str = "weir.link.source";
/// What that was, once the topic is promoted. It is described only to who asks for it by name, since tools copy
/// and compare all the others. Its name is no longer, so a promotion stays within the bound on the total.
pub const FORMER_LINK: &str = "weir.link.former";

/// The partitions of a linked topic that began at offset 0 at its source when it was linked. Only links read
/// it. It is given only when a topic is created, described only to who asks for it by name, and goes at a promotion.
pub const LINK_WHOLE: &str = "weir.link.whole";

const MAX_LAG: &str = "max.compaction.lag.ms";
/// The default of that setting.
const NO_DEADLINE: Duration = Duration::from_millis(i64::MAX as u64);

/// Values are kept as they were written, and a number can have any length of leading zeros.
const MAX_VALUE_LENGTH: usize = 64;
const MAX_LIST_LENGTH: usize = 1024;
/// Of one topic's names and values. Every checkpoint of the catalog holds those of all topics.
const MAX_TOTAL_LENGTH: usize = 2048;

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct TopicSettings {
    /// `None` keeps records for ever.
    pub retention: Option<Duration>,
    /// For each partition. `None` is no limit.
    pub retention_bytes: Option<u64>,
    pub max_message_bytes: usize,
    pub timestamp_type: TimestampType,
    is_uncompressed: bool,
    /// How far a record's own timestamp may lie before the broker's clock, and how far after it.
    timestamp_before_max: Duration,
    timestamp_after_max: Duration,
    is_compacted: bool,
    has_retention: bool,
    cleaning: Policy,
    /// It has been compacted since before cluster version 7, when that removed nothing, and its owner has not opted in.
    keeps_every_record: bool,
    /// How many replicas clients are told of, if fewer were asked for than the topic has.
    pub replication_factor: Option<u8>,
    /// It takes only a link's batches. Nothing in it expires, since its source may keep that for longer.
    pub is_linked: bool,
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
    pub has_effect: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum SettingKind {
    Boolean,
    String,
    Int,
    Long,
    Double,
    List,
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum BadSetting {
    #[error("Weir knows no topic setting {name}; it has those of Kafka 4.4")]
    Unsupported { name: String },
    #[error("Weir would not honour {name}={value}; it must be {allowed}")]
    Value { name: String, value: String, allowed: String },
    #[error("the topic setting {name} needs cluster version {since}; run `weir upgrade finish`")]
    NeedsUpgrade { name: String, since: ClusterVersion },
}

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

const REPLICATION_FACTOR_RULE: Rule = Rule {
    name: REPLICATION_FACTOR,
    since: ClusterVersion::SECOND,
    default: "-1",
    kind: SettingKind::Int,
    allowed: "at least 1",
    set: |settings, value| {
        settings.replication_factor = Some(value.parse().ok().filter(|&count| count > 0)?);
        Some(())
    },
};

const LINK_WHOLE_RULE: Rule = Rule {
    name: LINK_WHOLE,
    since: ClusterVersion::EIGHTH,
    default: "",
    kind: SettingKind::List,
    allowed: "left to `weir link`, which sets it as it creates a topic",
    set: |_, _| Some(()),
};

const LINK_SOURCE_RULE: Rule = Rule {
    name: LINK_SOURCE,
    since: ClusterVersion::SEVENTH,
    default: "",
    kind: SettingKind::String,
    allowed: "left to `weir link`, which sets it as it creates a topic, and deletes it to promote one",
    set: |settings, value| {
        settings.is_linked = true;
        (!value.is_empty()).then_some(())
    },
};

const FORMER_LINK_RULE: Rule = Rule {
    name: FORMER_LINK,
    since: ClusterVersion::EIGHTH,
    default: "",
    kind: SettingKind::String,
    allowed: "left to `weir link promote`",
    set: |_, _| Some(()),
};

impl TopicSettings {
    /// The defaults, overridden by `given`, in a cluster of that version.
    pub fn parse<'a>(
        given: impl IntoIterator<Item = (&'a str, &'a str)>,
        version: ClusterVersion,
    ) -> Result<Self, BadSetting> {
        Self::parse_as(given, version, true)
    }

    /// Stored settings may exceed the bound on their total, which early builds lacked.
    pub(crate) fn from_stored<'a>(
        given: impl IntoIterator<Item = (&'a str, &'a str)>,
        is_cleaned: bool,
    ) -> Result<Self, BadSetting> {
        let settings = Self::parse_as(given, ClusterVersion::NEWEST, false)?;
        Ok(Self { keeps_every_record: settings.is_compacted && !is_cleaned, ..settings })
    }

    fn parse_as<'a>(
        given: impl IntoIterator<Item = (&'a str, &'a str)>,
        version: ClusterVersion,
        is_bounded: bool,
    ) -> Result<Self, BadSetting> {
        let (mut settings, mut total) = (Self::default(), 0);
        for (name, value) in given {
            let (rule, value) = (rule(name, version)?, value.trim());
            let is_list = rule.kind == SettingKind::List;
            let longest = if is_list { MAX_LIST_LENGTH } else { MAX_VALUE_LENGTH };
            if value.len() > longest || (rule.set)(&mut settings, value).is_none() {
                return Err(rule.refuse(value));
            }
            let replaced = settings.given.insert(name.to_owned(), value.to_owned());
            total += name.len() + value.len();
            total -= replaced.map_or(0, |it| name.len() + it.len());
            if is_bounded && total > MAX_TOTAL_LENGTH {
                let allowed = format!("shorter: a topic's settings have {MAX_TOTAL_LENGTH} bytes");
                return Err(BadSetting::Value { name: name.into(), value: value.into(), allowed });
            }
        }
        settings.keeps_every_record = settings.is_compacted && !version.has_compaction();
        // People set that deadline so that what a tombstone deletes is gone by then.
        let Policy { min_lag, max_lag, .. } = settings.cleaning;
        if (settings.keeps_every_record && max_lag < NO_DEADLINE)
            || (settings.is_compacted && max_lag < min_lag)
        {
            return Err(rule(MAX_LAG, version)?.refuse(&settings.given[MAX_LAG]));
        }
        if !settings.has_retention {
            (settings.retention, settings.retention_bytes) = (None, None);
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
            if is_hidden(name) && (value.is_some() || name == REPLICATION_FACTOR) {
                return Err(BadSetting::Unsupported { name: name.clone() });
            }
            if let Some(value) = value.as_ref().filter(|_| is_given_once(name)) {
                return Err(rule(name, version)?.refuse(value));
            }
            // MirrorMaker deletes every setting that its source leaves unset, whatever Kafka that is.
            match value {
                Some(value) => given.insert(name, value),
                None if name == FORMER_LINK => None,
                None => given.remove(name.as_str()),
            };
        }
        if version.guards_links() && !given.contains_key(LINK_SOURCE) {
            given.remove(LINK_WHOLE);
            given.extend(self.given.get(LINK_SOURCE).map(|source| (FORMER_LINK, source.as_str())));
        }
        let mut altered = Self::parse(given, version)?;
        // A deadline opts in. It used to be refused here, so no tool that repeats a topic's settings sends one.
        altered.keeps_every_record |= self.keeps_every_record
            && altered.is_compacted
            && altered.cleaning.max_lag == NO_DEADLINE;
        Ok(altered)
    }

    /// With every setting that can be altered back at its default.
    pub(crate) fn reset(&self) -> Self {
        let kept = self.given.iter().filter(|(name, _)| is_given_once(name));
        let kept = kept.map(|(name, value)| (name.as_str(), value.as_str()));
        let reset = Self::parse(kept, ClusterVersion::NEWEST).expect("it was accepted before");
        Self { keeps_every_record: self.keeps_every_record, ..reset }
    }

    pub(crate) fn given(&self) -> &BTreeMap<String, String> {
        &self.given
    }

    /// Every setting that a cluster of that version has.
    pub fn describe(&self, version: ClusterVersion) -> impl Iterator<Item = Setting<'_>> {
        let honoured = in_force(honoured::RULES, version).map(|rule| (rule, true));
        let inert = in_force(inert::RULES, version).map(|rule| (rule, false));
        let link = self.is_linked.then_some((&LINK_SOURCE_RULE, true));
        honoured.chain(inert).chain(link).map(|(rule, has_effect)| {
            let given = self.given.get(rule.name);
            let default = match (rule.name, self.replication_factor) {
                ("min.insync.replicas", Some(1)) => "1",
                _ => rule.default,
            };
            Setting {
                name: rule.name,
                value: given.map_or(default, String::as_str),
                default,
                is_default: given.is_none(),
                kind: rule.kind,
                allowed: rule.allowed,
                has_effect: has_effect
                    && !(self.keeps_every_record
                        && rule.name == "cleanup.policy"
                        && !self.has_retention),
            }
        })
    }

    /// The source of a topic that was promoted at cluster version 8 or later.
    pub fn former_link(&self) -> Option<Setting<'_>> {
        self.if_given(&FORMER_LINK_RULE)
    }

    /// Those that are described only to who asks for them by name.
    pub fn unlisted(&self) -> impl Iterator<Item = Setting<'_>> {
        self.former_link().into_iter().chain(self.if_given(&LINK_WHOLE_RULE))
    }

    fn if_given(&self, rule: &Rule) -> Option<Setting<'_>> {
        let Rule { name, default, kind, allowed, .. } = *rule;
        let value = self.given.get(name)?;
        Some(Setting { name, value, default, is_default: false, kind, allowed, has_effect: false })
    }

    /// The changes that turn the defaults into these.
    pub(crate) fn as_changes(&self) -> Vec<(String, Option<String>)> {
        let given = self.given.iter().filter(|(name, _)| !is_given_once(name));
        given.map(|(name, value)| (name.clone(), Some(value.clone()))).collect()
    }

    /// `None` unless records are removed for later ones with their keys.
    pub fn cleaning(&self) -> Option<Policy> {
        let delete_retention =
            if self.is_linked { Duration::MAX } else { self.cleaning.delete_retention };
        let (max_lead, is_bounded_by_size) =
            (self.timestamp_after_max, self.retention_bytes.is_some());
        (self.is_compacted && !self.keeps_every_record).then_some(Policy {
            delete_retention,
            max_lead,
            is_bounded_by_size,
            ..self.cleaning
        })
    }

    pub fn batch_rules(&self) -> BatchRules {
        BatchRules {
            max_bytes: self.max_message_bytes,
            append_time: self.timestamp_type == TimestampType::LogAppendTime,
            knows_time: true,
            needs_keys: self.is_compacted,
            plain_within: if self.is_uncompressed { self.max_message_bytes } else { 0 },
            in_transaction: false,
            is_linked: false,
            most_before: self.timestamp_before_max,
            most_after: self.timestamp_after_max,
        }
    }

    pub(crate) fn retention_class(&self) -> RetentionClass {
        RetentionClass {
            time: self.retention,
            bytes: self.retention_bytes,
            is_compacted: self.cleaning().is_some(),
        }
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
            is_compacted: false,
            is_uncompressed: false,
            has_retention: true,
            cleaning: Policy::default(),
            keeps_every_record: false,
            replication_factor: None,
            is_linked: false,
            given: BTreeMap::new(),
        };
        // Taken from the rules, so that what is described and what is in force cannot differ.
        for rule in honoured::RULES {
            (rule.set)(&mut settings, rule.default).expect("every default is allowed");
        }
        settings
    }
}

impl Rule {
    fn refuse(&self, value: &str) -> BadSetting {
        let [name, value, allowed] = [self.name, value, self.allowed].map(str::to_owned);
        BadSetting::Value { name, value, allowed }
    }
}

fn is_given_once(name: &str) -> bool {
    is_hidden(name) || [LINK_SOURCE, LINK_WHOLE].contains(&name)
}

/// Whether it is kept among the settings, though no client may give it.
pub fn is_hidden(name: &str) -> bool {
    [REPLICATION_FACTOR, FORMER_LINK].contains(&name)
}

/// Of a setting that is a list.
pub fn items(list: &str) -> impl Iterator<Item = &str> {
    list.split(',').map(str::trim).filter(|item| !item.is_empty())
}

/// Of each name, the last that is old enough.
fn in_force(
    rules: &'static [Rule],
    version: ClusterVersion,
) -> impl Iterator<Item = &'static Rule> {
    let by_name = rules.chunk_by(|a, b| a.name == b.name);
    by_name.filter_map(move |rules| rules.iter().rfind(|rule| rule.since <= version))
}

fn rule(name: &str, version: ClusterVersion) -> Result<&'static Rule, BadSetting> {
    let all = honoured::RULES.iter().chain(inert::RULES).chain([
        &REPLICATION_FACTOR_RULE,
        &LINK_SOURCE_RULE,
        &LINK_WHOLE_RULE,
        &FORMER_LINK_RULE,
    ]);
    let mut named = all.filter(|rule| rule.name == name);
    named.clone().rfind(|rule| rule.since <= version).ok_or_else(|| match named.next() {
        Some(later) => BadSetting::NeedsUpgrade { name: name.to_owned(), since: later.since },
        None => BadSetting::Unsupported { name: name.to_owned() },
    })
}
