//! Gives Weir the source's topics, with their partitions and settings, and follows their trims.
//!
//! Invariant: it changes only topics that are linked to the very topic that the source has now.

use std::collections::BTreeMap;
use std::str::FromStr;
use std::time::Duration;

use anyhow::{Context, Result};
use kafka_protocol::ResponseError;
use kafka_protocol::messages::create_topics_request::{CreatableTopic, CreatableTopicConfig};
use kafka_protocol::messages::describe_configs_request::DescribeConfigsResource;
use kafka_protocol::messages::{CreateTopicsRequest, DescribeConfigsRequest};
use regex_lite::Regex;
use uuid::Uuid;
use weir_client::{
    Address, Client, Offsets, Partition, Refusal, WORK_WITHIN_MS, check_explained, topic_name,
};

use crate::Notes;
use crate::cluster::{Clusters, Layout};
use crate::records::{self, Bound};

/// Weir's own setting, which only a linked topic has.
pub const LINK_SOURCE: &str = "weir.link.source";
/// Weir's own field of a topic that is to be created: it may use its name's offsets again.
const REUSE_TAG: i32 = 119;
/// Kafka's numbers for a kind of resource, and for two sources of a setting.
const TOPIC: i8 = 2;
const SET_ON_TOPIC: i8 = 1;
const DEFAULT: i8 = 5;
const TOPICS_A_REQUEST: usize = 200;
/// Kafka's and Weir's default.
const DELETE_RETENTION_MS: u64 = 86_400_000;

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

/// Which topics a command is about.
#[derive(Clone, Default)]
pub struct Selection(Option<Regex>);

/// By name.
pub type Linked = BTreeMap<String, LinkedTopic>;

#[derive(Clone, PartialEq)]
pub struct LinkedTopic {
    /// See [`Layout::source_of`].
    pub source: String,
    /// Weir's. It is nil until the next look at a topic that has just been created.
    pub id: Uuid,
    /// The source still has that topic.
    pub is_current: bool,
    pub partitions: usize,
    pub is_compacted: bool,
    pub may_be_trimmed: bool,
    pub delete_retention: Duration,
}

#[derive(Clone, Copy, PartialEq)]
pub enum Mode {
    Look,
    /// Changes the topics that are linked already.
    Update,
    Create {
        reuses_names: bool,
    },
}

#[derive(Default)]
pub struct Topics {
    pub linked: Linked,
    /// Those of the source that Weir has too, open for writes.
    pub open: Vec<String>,
    /// Those of the source that are neither.
    pub left_out: Vec<String>,
    /// Why Weir refuses a setting with a value, if it does.
    verdicts: BTreeMap<(String, String), Option<String>>,
}

type Settings = BTreeMap<String, String>;

impl FromStr for Selection {
    type Err = regex_lite::Error;

    /// As for Kafka's tools, it must match the whole name. A comma separates alternatives, as for MirrorMaker.
    fn from_str(pattern: &str) -> Result<Self, Self::Err> {
        Regex::new(pattern)?;
        let has_counts = pattern.contains('{');
        let pattern =
            if has_counts { pattern.into() } else { pattern.replace(' ', "").replace(',', "|") };
        Regex::new(&format!("^(?:{pattern})$")).map(|it| Self(Some(it)))
    }
}

impl Selection {
    /// Names that begin with two underscores are brokers' own, and are taken only when asked for.
    pub(crate) fn has(&self, name: &str) -> bool {
        self.0.as_ref().map_or(!name.starts_with("__"), |it| it.is_match(name))
    }
}

pub fn partitions(linked: &Linked) -> impl Iterator<Item = Partition> {
    linked
        .iter()
        .flat_map(|(name, it)| (0..it.partitions as i32).map(|index| Partition::new(name, index)))
}

impl Topics {
    pub async fn sync(
        &mut self,
        clusters: &Clusters,
        selection: &Selection,
        mode: Mode,
        notes: &mut Notes,
    ) -> Result<()> {
        let Clusters { source, weir } = clusters;
        let there = Layout::patiently(source, None).await.context("at the source")?;
        let here = Layout::patiently(weir, None).await.context("in Weir")?;
        let wanted = settings(source, None, &selected(&there, selection), is_copied, notes)
            .await
            .context("at the source")?;
        let mut given = given_settings(weir, None, &selected(&here, selection), notes).await?;

        let (mut linked, mut open) = (Linked::new(), Vec::new());
        for (name, settings) in &mut given {
            match settings.remove(LINK_SOURCE) {
                Some(source) if there.is_cluster_of(&source) => {
                    let is_current = there.source_of(name).as_ref() == Some(&source);
                    let (id, partitions) = (here.topics[name].id, here.topics[name].leaders.len());
                    linked.insert(
                        name.clone(),
                        LinkedTopic::new(source, id, is_current, partitions, settings),
                    );
                }
                Some(_) => drop(notes.insert(format!("topic {name} is linked to another cluster"))),
                None => open.extend(there.topics.contains_key(name).then(|| name.clone())),
            }
        }
        for (name, mut wanted) in wanted {
            let is_new = !here.topics.contains_key(&name);
            if !is_new && !linked.get(&name).is_some_and(|it| it.is_current) {
                continue;
            }
            let (source, count) =
                (there.source_of(&name).expect("it is listed"), there.topics[&name].leaders.len());
            self.drop_refused(weir, &name, &mut wanted, notes).await?;
            let outcome = match mode {
                Mode::Create { reuses_names } if is_new => {
                    let mut all = wanted.clone();
                    all.insert(LINK_SOURCE.into(), source.clone());
                    create(weir, creatable(&name, count, &all, reuses_names), false)
                        .await?
                        .map_err(Into::into)
                }
                _ if is_new => {
                    Err(anyhow::anyhow!("it is not linked yet; see what `weir link run` says"))
                }
                Mode::Look => continue,
                _ => {
                    update(weir, &name, (linked[&name].partitions, &given[&name]), (count, &wanted))
                        .await
                }
            };
            match outcome {
                Ok(()) => {
                    let id = here.topics.get(&name).map_or(Uuid::nil(), |it| it.id);
                    linked.insert(name, LinkedTopic::new(source, id, true, count, &wanted));
                }
                Err(error) if concerns_every_topic(&error) => {
                    return Err(error.context("the cluster at --bootstrap cannot link topics"));
                }
                Err(error) if mode == Mode::Update && !is_new => {
                    return Err(error.context(format!("topic {name}")));
                }
                Err(error) => drop(notes.insert(format!("topic {name}: {error:#}"))),
            }
        }
        let names = selected(&there, selection).into_iter().map(str::to_owned);
        let left_out =
            names.filter(|it| !linked.contains_key(it) && open.binary_search(it).is_err());
        self.left_out = left_out.collect();
        (self.linked, self.open) = (linked, open);
        Ok(())
    }

    async fn drop_refused(
        &mut self,
        weir: &Client,
        topic: &str,
        wanted: &mut Settings,
        notes: &mut Notes,
    ) -> Result<()> {
        for setting in wanted.clone() {
            if !self.verdicts.contains_key(&setting) {
                // Weir judges the settings before the name, but tells of a name that is taken first.
                let name = format!("{topic:.200}.link-trial");
                let trial = creatable(&name, 1, &[setting.clone()].into(), false);
                let verdict = match create(weir, trial, true).await? {
                    Err(refusal) if refusal.code != ResponseError::InvalidConfig => continue,
                    verdict => verdict.err().map(|it| it.to_string()),
                };
                self.verdicts.insert(setting.clone(), verdict);
            }
            if let Some(why) = &self.verdicts[&setting] {
                notes.insert(format!(
                    "topic {topic}: the setting {} is not copied: {why}",
                    setting.0
                ));
                wanted.remove(&setting.0);
            }
        }
        Ok(())
    }
}

impl LinkedTopic {
    fn new(
        source: String,
        id: Uuid,
        is_current: bool,
        partitions: usize,
        settings: &Settings,
    ) -> Self {
        let policy = settings.get("cleanup.policy").map_or("delete", String::as_str);
        let (is_compacted, may_be_trimmed) =
            (policy.contains("compact"), policy.contains("delete"));
        let given = settings.get("delete.retention.ms").map(|it| it.parse().unwrap_or(0));
        let delete_retention = Duration::from_millis(given.unwrap_or(DELETE_RETENTION_MS));
        Self { source, id, is_current, partitions, is_compacted, may_be_trimmed, delete_retention }
    }
}

/// Raises each start in Weir to the source's, if it is `copied` that far.
pub async fn follow_trims(clusters: &Clusters, linked: &Linked, copied: &Offsets) -> Result<()> {
    let names = linked.iter().filter(|it| it.1.may_be_trimmed).map(|it| it.0.as_str());
    let names = Vec::from_iter(names);
    let starts = async |client, is_source: bool| {
        let layout = Layout::patiently(client, Some(&names)).await?;
        let is_it = |name| {
            !is_source || layout.source_of(name).as_ref() == linked.get(name).map(|it| &it.source)
        };
        let asked = copied
            .keys()
            .filter(|it| is_it(&it.topic))
            .filter_map(|it| Some((it, layout.leader(it).ok()?)));
        let listed = records::list(client, &Vec::from_iter(asked), Bound::Start).await;
        anyhow::Ok(Offsets::from_iter(
            listed.into_iter().filter_map(|(id, it)| Some((id, it.ok()?.offset))),
        ))
    };
    let (mut wanted, now) =
        (starts(&clusters.source, true).await?, starts(&clusters.weir, false).await?);
    wanted.retain(|id, start| now.get(id).is_some_and(|now| now < start) && *start <= copied[id]);
    if !wanted.is_empty() {
        clusters
            .weir
            .delete_records(&wanted)
            .await
            .context("a trim at the source is not yet followed")?;
    }
    Ok(())
}

pub fn selected<'a>(layout: &'a Layout, selection: &Selection) -> Vec<&'a str> {
    layout.topics.keys().map(String::as_str).filter(|it| selection.has(it)).collect()
}

/// What is set on each of these topics in Weir, as that broker knows, or else any.
pub async fn given_settings(
    weir: &Client,
    at: Option<&Address>,
    topics: &[&str],
    notes: &mut Notes,
) -> Result<BTreeMap<String, Settings>> {
    settings(weir, at, topics, |_, source| source == SET_ON_TOPIC, notes).await.context("in Weir")
}

/// Weir's default retention is not Kafka's. Throttled replicas are brokers of the source.
fn is_copied(name: &str, source: i8) -> bool {
    let is_set = source == SET_ON_TOPIC || (source != DEFAULT && INHERITED.contains(&name));
    (is_set || name == "retention.ms")
        && name != LINK_SOURCE
        && !name.ends_with(".throttled.replicas")
}

async fn settings(
    client: &Client,
    at: Option<&Address>,
    topics: &[&str],
    keeps: fn(&str, i8) -> bool,
    notes: &mut Notes,
) -> Result<BTreeMap<String, Settings>> {
    let mut all = BTreeMap::new();
    for topics in topics.chunks(TOPICS_A_REQUEST) {
        let resources = topics.iter().map(|name| {
            DescribeConfigsResource::default()
                .with_resource_type(TOPIC)
                .with_resource_name(topic_name(name).0)
                .with_configuration_keys(None)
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

fn creatable(
    name: &str,
    partitions: usize,
    settings: &Settings,
    reuses_name: bool,
) -> CreatableTopic {
    let configs = settings.clone().into_iter().map(|(name, value)| {
        CreatableTopicConfig::default().with_name(name.into()).with_value(Some(value.into()))
    });
    CreatableTopic::default()
        .with_name(topic_name(name))
        .with_num_partitions(partitions as i32)
        .with_replication_factor(-1)
        .with_configs(configs.collect())
        .with_unknown_tagged_fields(
            reuses_name.then(|| (REUSE_TAG, Default::default())).into_iter().collect(),
        )
}

/// If another link was quicker, the next look finds the topic.
async fn create(
    weir: &Client,
    topic: CreatableTopic,
    validate_only: bool,
) -> Result<Result<(), Refusal>> {
    let request = CreateTopicsRequest::default()
        .with_topics(vec![topic])
        .with_validate_only(validate_only)
        .with_timeout_ms(WORK_WITHIN_MS);
    let attempt = async |_| {
        let result = weir.call_any(&request).await?.topics.pop().context("the answer is empty")?;
        match check_explained(result.error_code, &result.error_message) {
            Err(refusal) if refusal.code == ResponseError::NotController => Err(refusal.into()),
            verdict => Ok(verdict),
        }
    };
    weir.persist(attempt).await.context("in Weir")
}

async fn update(
    weir: &Client,
    name: &str,
    now: (usize, &Settings),
    wanted: (usize, &Settings),
) -> Result<()> {
    if wanted.0 > now.0 {
        weir.grow_topic(name, wanted.0 as i32).await?;
    }
    let set = wanted.1.iter().filter(|(name, value)| now.1.get(*name) != Some(value));
    let unset = now.1.keys().filter(|it| !wanted.1.contains_key(*it)).map(|it| (it.clone(), None));
    let changes =
        Vec::from_iter(set.map(|(name, value)| (name.clone(), Some(value.clone()))).chain(unset));
    if !changes.is_empty() {
        weir.change_settings(name, changes.into_iter()).await?;
    }
    Ok(())
}

/// The user may not link, or the cluster is no Weir at version 7.
fn concerns_every_topic(error: &anyhow::Error) -> bool {
    error.downcast_ref().is_some_and(|it: &Refusal| {
        it.code == ResponseError::ClusterAuthorizationFailed || it.to_string().contains(LINK_SOURCE)
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_pattern_matches_whole_names_and_may_be_a_list() {
        let has = |pattern: &str| {
            ["scans", "scans-2", "vans"].map(|it| pattern.parse::<Selection>().unwrap().has(it))
        };
        assert_eq!(has("scans"), [true, false, false]);
        assert_eq!(has("scans, vans"), [true, false, true]);
        assert_eq!(has("scans-[0-9]{1,2}|vans"), [false, true, true]);
        assert!("scans)|(x".parse::<Selection>().is_err());
    }
}
