//! Reads topics' settings in either cluster.

use std::collections::BTreeMap;

use anyhow::{Context, Result};
use kafka_protocol::messages::DescribeConfigsRequest;
use kafka_protocol::messages::describe_configs_request::DescribeConfigsResource;
use weir_client::{Broker, Client, check_explained, topic_name};

use crate::Notes;

/// Weir's own setting, which only a linked topic has.
pub const LINK_SOURCE: &str = "weir.link.source";
/// What that was, for a topic that has been promoted. Weir gives it only to who asks for it by name.
const FORMER_LINK: &str = "weir.link.former";
/// See [`whole`](crate::whole). Weir gives it likewise.
pub const LINK_WHOLE: &str = "weir.link.whole";
/// Kafka's numbers for a kind of resource, and for two sources of a setting.
const TOPIC: i8 = 2;
const SET_ON_TOPIC: i8 = 1;
const DEFAULT: i8 = 5;
const TOPICS_A_REQUEST: usize = 200;

/// These decide which records a topic keeps and takes, so they are copied also where the source's brokers set them.
const INHERITED: [&str; 8] = [
    "cleanup.policy",
    "delete.retention.ms",
    "max.compaction.lag.ms",
    "max.message.bytes",
    "message.timestamp.type",
    "min.compaction.lag.ms",
    "retention.bytes",
    "retention.ms",
];

pub type Settings = BTreeMap<String, String>;

/// What a copy of each of these topics should have.
pub async fn wanted(
    source: &Client,
    topics: &[&str],
    notes: &mut Notes,
) -> Result<BTreeMap<String, Settings>> {
    read(source, None, (topics, None), is_copied, notes).await.context("at the source")
}

/// What is set on each of these topics in Weir, as that broker knows, or else any.
pub async fn given(
    weir: &Client,
    at: Option<&Broker>,
    topics: &[&str],
    notes: &mut Notes,
) -> Result<BTreeMap<String, Settings>> {
    read(weir, at, (topics, None), |_, source| source == SET_ON_TOPIC, notes)
        .await
        .context("in Weir")
}

/// The source of each of these topics that was promoted at cluster version 8 or later.
pub async fn former_sources(weir: &Client, topics: &[&str]) -> Result<BTreeMap<String, String>> {
    by_name(weir, topics, FORMER_LINK).await
}

/// One of Weir's own settings, for each of these topics that has it.
pub async fn by_name(
    weir: &Client,
    topics: &[&str],
    setting: &'static str,
) -> Result<BTreeMap<String, String>> {
    let all = read(weir, None, (topics, Some(setting)), |_, _| true, &mut Notes::new()).await;
    let all = all.context("in Weir")?.into_iter();
    Ok(all.filter_map(|(name, mut it)| Some((name, it.remove(setting)?))).collect())
}

/// Weir's default retention is not Kafka's. Throttled replicas are brokers of the source.
fn is_copied(name: &str, source: i8) -> bool {
    let is_set = source == SET_ON_TOPIC || (source != DEFAULT && INHERITED.contains(&name));
    (is_set || name == "retention.ms")
        && name != LINK_SOURCE
        && !name.ends_with(".throttled.replicas")
}

async fn read(
    client: &Client,
    at: Option<&Broker>,
    (topics, only): (&[&str], Option<&'static str>),
    keeps: fn(&str, i8) -> bool,
    notes: &mut Notes,
) -> Result<BTreeMap<String, Settings>> {
    let mut all = BTreeMap::new();
    for topics in topics.chunks(TOPICS_A_REQUEST) {
        let resources = topics.iter().map(|name| {
            DescribeConfigsResource::default()
                .with_resource_type(TOPIC)
                .with_resource_name(topic_name(name).0)
                .with_configuration_keys(only.map(|it| vec![it.into()]))
        });
        let request = DescribeConfigsRequest::default().with_resources(resources.collect());
        let response = match at {
            Some(broker) => client.call(broker, &request).await?,
            None => client.persist(async |_| client.call_any(&request).await).await?,
        };
        for result in response.results {
            let name = result.resource_name.to_string();
            if let Err(refusal) = check_explained(result.error_code, &result.error_message) {
                notes.insert(format!(
                    "topic {name} is left out, since its settings cannot be read: {refusal}"
                ));
                continue;
            }
            let kept = result.configs.into_iter().filter(|it| keeps(&it.name, it.config_source));
            let kept =
                kept.filter_map(|it| Some((it.name.to_string(), it.value?.trim().to_owned())));
            all.insert(name, kept.collect());
        }
    }
    Ok(all)
}
