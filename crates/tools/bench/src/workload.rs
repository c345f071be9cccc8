//! A workload as its TOML file states it. What a file leaves out is the Java client's default.

use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};

use crate::compression::Compression;
use crate::data::{Data, EVENT_RECORD_BYTES, STAMP_BYTES};

const BUILT_IN: [(&str, &str); 13] = [
    ("peak", include_str!("../../../../workloads/peak.toml")),
    ("production", include_str!("../../../../workloads/production.toml")),
    ("company", include_str!("../../../../workloads/company.toml")),
    ("bulk", include_str!("../../../../workloads/bulk.toml")),
    ("replay", include_str!("../../../../workloads/replay.toml")),
    ("fleet", include_str!("../../../../workloads/fleet.toml")),
    ("lone", include_str!("../../../../workloads/lone.toml")),
    ("neighbours/light", include_str!("../../../../workloads/neighbours/light.toml")),
    ("neighbours/backfill", include_str!("../../../../workloads/neighbours/backfill.toml")),
    ("neighbours/flood", include_str!("../../../../workloads/neighbours/flood.toml")),
    ("neighbours/tiny", include_str!("../../../../workloads/neighbours/tiny.toml")),
    ("neighbours/replays", include_str!("../../../../workloads/neighbours/replays.toml")),
    ("neighbours/fan-out", include_str!("../../../../workloads/neighbours/fan-out.toml")),
];

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Workload {
    #[serde(with = "weir_input::duration")]
    pub warmup: Duration,
    #[serde(with = "weir_input::duration")]
    pub duration: Duration,
    /// The share of the rate that is offered during the warm-up. Below 1, the load jumps when that ends.
    #[serde(default = "wholly")]
    pub warmup_share: f64,
    /// Decides which partitions are hot. It is fixed so that runs compare; their data is fresh.
    #[serde(default)]
    pub seed: u64,
    /// With `events`, every record is a stamp and an event, whatever its class's `record_bytes`.
    #[serde(default)]
    pub data: Data,
    /// Of `random` data: the share of each value that is random. The rest repeats, and so compresses.
    #[serde(default = "wholly")]
    pub random_share: f64,
    /// The producers stop when the warm-up ends, so that a replay is measured alone.
    #[serde(default)]
    pub only_reads: bool,
    pub topics: Topics,
    pub producers: BTreeMap<String, Producers>,
    #[serde(default)]
    pub consumers: BTreeMap<String, Consumers>,
}

fn wholly() -> f64 {
    1.0
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Topics {
    pub count: u32,
    /// In each topic.
    pub partitions: u32,
    /// The exponent of the skew over all partitions of all topics; 0 is even.
    pub zipf: f64,
    /// Three, or every broker if there are fewer.
    pub replicas: Option<i16>,
    /// Kafka's topic settings, such as `retention.ms`.
    pub config: BTreeMap<String, toml::Value>,
}

/// A class of like producers.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Producers {
    pub count: u32,
    /// Of the whole class.
    pub records_per_s: f64,
    /// Key and value together.
    pub record_bytes: u32,
    /// All of them, if absent.
    pub partitions_each: Option<u32>,
    #[serde(with = "weir_input::duration")]
    pub linger: Duration,
    /// `batch.size`. A batch always takes one record.
    pub batch_bytes: u32,
    /// `max.request.size`.
    pub request_bytes: u32,
    /// `buffer.memory`. Records that do not fit are shed and counted.
    pub buffer_bytes: u64,
    pub compression: Compression,
    pub outages: Option<Outages>,
    /// A closed loop: each partition's next record falls due when its last is acknowledged.
    /// `records_per_s` is then only an estimate, by which the run is sized.
    pub awaits_each: bool,
    /// Producers are dealt to the brokers' racks in turn. This is whether their client ids say so.
    pub names_zone: bool,
    /// Added to the latency of each acknowledgement from a broker in another rack. It is a model, for
    /// clusters on one machine: no byte is delayed.
    #[serde(with = "weir_input::duration")]
    pub zone_round_trip: Duration,
}

impl Default for Producers {
    fn default() -> Self {
        Producers {
            count: 1,
            records_per_s: 0.0,
            record_bytes: 0,
            partitions_each: None,
            linger: Duration::from_millis(5),
            batch_bytes: 16 << 10,
            request_bytes: 1 << 20,
            buffer_bytes: 32 << 20,
            compression: Compression::None,
            outages: None,
            awaits_each: false,
            names_zone: false,
            zone_round_trip: Duration::ZERO,
        }
    }
}

/// The mean lengths of a producer's spells on and off the network.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Outages {
    #[serde(with = "weir_input::duration")]
    pub online: Duration,
    #[serde(with = "weir_input::duration")]
    pub offline: Duration,
}

/// A class of like consumer groups.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Consumers {
    pub groups: u32,
    /// In each group.
    pub members: u32,
    /// Dealt to the groups in turn. All of them, if absent.
    pub topics_each: Option<u32>,
    #[serde(with = "weir_input::duration")]
    pub commit_every: Duration,
    pub fetch_min_bytes: i32,
    #[serde(with = "weir_input::duration")]
    pub fetch_max_wait: Duration,
    pub fetch_max_bytes: i32,
    pub partition_max_bytes: i32,
    /// Whether to ask for fetch sessions, as Java does and librdkafka does not.
    pub fetch_sessions: bool,
    /// Members are dealt to the brokers' racks in turn. This is whether they set `client.rack`.
    pub client_rack: bool,
    pub replay: Option<Replay>,
}

impl Default for Consumers {
    fn default() -> Self {
        Consumers {
            groups: 1,
            members: 1,
            topics_each: None,
            commit_every: Duration::from_secs(5),
            fetch_min_bytes: 1,
            fetch_max_wait: Duration::from_millis(500),
            fetch_max_bytes: 50 << 20,
            partition_max_bytes: 1 << 20,
            fetch_sessions: true,
            client_rack: false,
            replay: None,
        }
    }
}

/// Groups that seek by time into what the run has written, and read on from there.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Replay {
    /// Seconds of history read in a second.
    pub pace: f64,
    /// The groups' starting points are spread over this first share of the history.
    pub seek_within: f64,
    /// When they start, counted from the warm-up's end.
    #[serde(default, with = "weir_input::duration")]
    pub after: Duration,
    /// How long they read. To the end of the run, if absent.
    #[serde(default, with = "weir_input::duration", skip_serializing_if = "Option::is_none")]
    pub lasts: Option<Duration>,
    /// How far back the history goes when they start. To the start of the run, if absent.
    #[serde(default, with = "weir_input::duration", skip_serializing_if = "Option::is_none")]
    pub history: Option<Duration>,
}

impl Workload {
    /// Reads a built-in workload or a file, and applies `KEY=VALUE` settings to it.
    pub fn load(name: &str, settings: &[String]) -> Result<Workload> {
        let text = match BUILT_IN.iter().find(|(known, _)| *known == name) {
            Some((_, text)) => text.to_string(),
            None => weir_input::text::read_file(name).with_context(|| {
                let known = BUILT_IN.map(|(known, _)| known).join(", ");
                format!("no workload {name}; give {known} or a TOML file's path")
            })?,
        };
        let mut table: toml::Table = text.parse().with_context(|| format!("reading {name}"))?;
        for setting in settings {
            apply(&mut table, setting).with_context(|| format!("--set {setting}"))?;
        }
        let mut workload: Workload =
            table.try_into().with_context(|| format!("in workload {name}"))?;
        if workload.data == Data::Events {
            let classes = workload.producers.values_mut();
            classes.for_each(|class| class.record_bytes = EVENT_RECORD_BYTES);
        }
        workload.validate().with_context(|| format!("in workload {name}"))?;
        Ok(workload)
    }

    pub fn records_per_s(&self) -> f64 {
        self.producers.values().map(|class| class.records_per_s).sum()
    }

    /// About what a producer's codec makes of each byte in a large batch.
    pub fn compressed_share(&self) -> f64 {
        match self.data {
            Data::Random => self.random_share.max(0.1),
            Data::Events => 0.4,
        }
    }

    fn validate(&self) -> Result<()> {
        let partitions = self.topics.count.checked_mul(self.topics.partitions);
        ensure!(partitions > Some(0), "set topics.count and topics.partitions to 1 or more");
        ensure!((0.0..=10.0).contains(&self.topics.zipf), "set topics.zipf between 0 and 10");
        ensure!((0.0..=1.0).contains(&self.random_share), "set random_share between 0 and 1");
        ensure!((1e-6..=1.0).contains(&self.warmup_share), "set warmup_share above 0, up to 1");
        for (name, class) in &self.producers {
            ensure!(
                !(class.awaits_each && class.outages.is_some()),
                "producers.{name} cannot have both awaits_each and outages"
            );
            ensure!(
                class.count > 0 && class.records_per_s > 0.0 && class.partitions_each != Some(0),
                "set count, records_per_s and partitions_each of producers.{name} above 0"
            );
            ensure!(
                class.record_bytes as usize >= STAMP_BYTES,
                "set producers.{name}.record_bytes to {} or more: each record carries a stamp",
                STAMP_BYTES
            );
        }
        for (name, class) in &self.consumers {
            ensure!(
                class.members > 0 && class.topics_each != Some(0),
                "set members and topics_each of consumers.{name} above 0"
            );
            ensure!(
                class.replay.is_none_or(|r| r.pace > 0.0 && (0.0..=1.0).contains(&r.seek_within)),
                "give consumers.{name}.replay a pace above 0, and seek_within between 0 and 1"
            );
        }
        Ok(())
    }
}

fn apply(table: &mut toml::Table, setting: &str) -> Result<()> {
    let (key, text) = setting.split_once('=').context("write it as KEY=VALUE")?;
    let value = text.parse().unwrap_or_else(|_| toml::Value::from(text));
    // The names of Kafka's topic settings have dots of their own.
    let path: Vec<&str> = match key.strip_prefix("topics.config.") {
        Some(name) => vec!["topics", "config", name],
        None => key.split('.').collect(),
    };
    assign(table, &path, &value)
}

/// A `*` in the path stands for every class.
fn assign(table: &mut toml::Table, path: &[&str], value: &toml::Value) -> Result<()> {
    let descend = |child: &mut toml::Value, rest| {
        assign(child.as_table_mut().context("that key has no keys below it")?, rest, value)
    };
    match path {
        [] => Ok(()),
        [key] => {
            table.insert(key.to_string(), value.clone());
            Ok(())
        }
        ["*", rest @ ..] => table.iter_mut().try_for_each(|(_, child)| descend(child, rest)),
        [key, rest @ ..] => descend(table.entry(*key).or_insert(toml::Table::new().into()), rest),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_built_in_workload_loads_and_reads_back_as_a_part_saves_it() {
        for (name, _) in BUILT_IN {
            let workload = Workload::load(name, &[]).unwrap();
            let saved = serde_json::to_string(&workload).unwrap();
            assert_eq!(serde_json::from_str::<Workload>(&saved).unwrap(), workload);
        }
    }

    #[test]
    fn settings_reach_every_class_and_dotted_topic_settings() {
        let settings = ["producers.*.compression=lz4", "topics.config.retention.ms=60000"];
        let fleet = Workload::load("fleet", &settings.map(String::from)).unwrap();
        assert!(fleet.producers.values().all(|class| class.compression == Compression::Lz4));
        assert_eq!(fleet.topics.config["retention.ms"], 60000.into());
    }

    #[test]
    fn a_misspelt_setting_is_refused() {
        assert!(Workload::load("peak", &["producers.hubs.lingr=1ms".into()]).is_err());
    }
}
