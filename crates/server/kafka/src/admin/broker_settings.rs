//! What a broker says of itself under the names of Kafka's broker settings. Tools read these before they start.

use weir_catalog::{SettingKind, TopicSettings};
use weir_group::limits;
use weir_node::View;

use super::cluster::LOG_DIR;
use crate::WireConfig;
use crate::api::Api;

/// Each setting of a topic, and the broker's setting that is its default.
const TOPIC_DEFAULTS: &[(&str, &str)] = &[
    ("cleanup.policy", "log.cleanup.policy"),
    ("compression.gzip.level", "compression.gzip.level"),
    ("compression.lz4.level", "compression.lz4.level"),
    ("compression.type", "compression.type"),
    ("compression.zstd.level", "compression.zstd.level"),
    ("delete.retention.ms", "log.cleaner.delete.retention.ms"),
    ("file.delete.delay.ms", "log.segment.delete.delay.ms"),
    ("flush.messages", "log.flush.interval.messages"),
    ("flush.ms", "log.flush.interval.ms"),
    ("index.interval.bytes", "log.index.interval.bytes"),
    ("local.retention.bytes", "log.local.retention.bytes"),
    ("local.retention.ms", "log.local.retention.ms"),
    ("max.compaction.lag.ms", "log.cleaner.max.compaction.lag.ms"),
    ("max.decompressed.message.bytes", "max.decompressed.message.bytes"),
    ("max.message.bytes", "message.max.bytes"),
    ("message.timestamp.after.max.ms", "log.message.timestamp.after.max.ms"),
    ("message.timestamp.before.max.ms", "log.message.timestamp.before.max.ms"),
    ("message.timestamp.type", "log.message.timestamp.type"),
    ("min.cleanable.dirty.ratio", "log.cleaner.min.cleanable.ratio"),
    ("min.compaction.lag.ms", "log.cleaner.min.compaction.lag.ms"),
    ("min.insync.replicas", "min.insync.replicas"),
    ("preallocate", "log.preallocate"),
    ("remote.copy.lag.bytes", "log.remote.copy.lag.bytes"),
    ("remote.copy.lag.ms", "log.remote.copy.lag.ms"),
    ("retention.bytes", "log.retention.bytes"),
    ("retention.ms", "log.retention.ms"),
    ("segment.bytes", "log.segment.bytes"),
    ("segment.index.bytes", "log.index.size.max.bytes"),
    ("segment.jitter.ms", "log.roll.jitter.ms"),
    ("segment.ms", "log.roll.ms"),
    ("unclean.leader.election.enable", "unclean.leader.election.enable"),
];

pub(super) type BrokerSetting = (&'static str, SettingKind, String);

/// Those that follow from this broker's file, or from its cluster.
pub(super) fn configured(view: &View, config: &WireConfig) -> Vec<BrokerSetting> {
    use SettingKind::{Boolean, Int, String};
    let replicas = view.catalog.replicas_wanted();
    let mut settings = vec![
        ("auto.create.topics.enable", Boolean, config.auto_create_topics.to_string()),
        ("broker.id", Int, config.me.to_string()),
        ("default.replication.factor", Int, replicas.to_string()),
        ("node.id", Int, config.me.to_string()),
        ("num.partitions", Int, config.default_partitions.to_string()),
        ("offsets.topic.replication.factor", Int, replicas.to_string()),
    ];
    settings.extend(view.rack(config.me).map(|rack| ("broker.rack", String, rack.to_owned())));
    settings
}

/// Those that are the same in every cluster.
pub(super) fn fixed(view: &View, config: &WireConfig) -> Vec<BrokerSetting> {
    use SettingKind::{Boolean, Int, List};
    let (topic, sessions) = (TopicSettings::default(), limits::SESSION_TIMEOUT);
    let retention = topic.retention.expect("records expire by default");
    let mut settings = vec![
        ("delete.topic.enable", Boolean, true.to_string()),
        ("fetch.max.bytes", Int, config.fetch_bytes.to_string()),
        ("group.max.session.timeout.ms", Int, sessions.end().as_millis().to_string()),
        ("group.max.size", Int, limits::MEMBERS.to_string()),
        ("group.min.session.timeout.ms", Int, sessions.start().as_millis().to_string()),
        ("log.dirs", List, LOG_DIR.to_owned()),
        ("log.retention.hours", Int, (retention.as_secs() / 3600).to_string()),
        ("offset.metadata.max.bytes", Int, limits::OFFSET_METADATA_BYTES.to_string()),
        ("socket.request.max.bytes", Int, Api::Produce.max_bytes().to_string()),
    ];
    settings.extend(topic.describe(view.catalog.cluster_version()).filter_map(|setting| {
        let (_, name) = TOPIC_DEFAULTS.iter().find(|(of_topic, _)| *of_topic == setting.name)?;
        Some((*name, setting.kind, setting.default.to_owned()))
    }));
    settings
}
