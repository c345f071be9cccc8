//! Gives Weir the source's topics, with their partitions and settings.
//!
//! Invariant: it changes only topics that are linked to the very topic that the source has now.

use std::collections::BTreeMap;
use std::str::FromStr;

use anyhow::{Context, Result, anyhow};
use kafka_protocol::ResponseError;
use kafka_protocol::messages::CreateTopicsRequest;
use kafka_protocol::messages::create_topics_request::{CreatableTopic, CreatableTopicConfig};
use regex_lite::Regex;
use uuid::Uuid;
use weir_client::{Client, Refusal, WORK_WITHIN_MS, check_explained, topic_name};
use weir_types::BatchRules;

use crate::Notes;
use crate::cluster::{Clusters, Layout};
use crate::linked::{self, Keeping, Linked, LinkedTopic};
use crate::settings::{self, LINK_SOURCE, LINK_WHOLE, Settings};
use crate::survey::check_is_the_original;
use crate::whole::Whole;

/// Weir's own field of a topic that is to be created: it may use its name's offsets again.
const REUSE_TAG: i32 = 119;
const LARGEST_BATCH: &str = "max.message.bytes";

/// Which topics a command is about.
#[derive(Clone, Default)]
pub struct Selection(Option<Regex>);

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
    pub open: BTreeMap<String, Keeping>,
    /// Those of the source that are neither.
    pub left_out: Vec<String>,
    /// Of the linked topics that have more partitions at the source, how many.
    pub grown: BTreeMap<String, usize>,
    /// Why Weir refuses a setting with a value, if it does.
    verdicts: BTreeMap<(String, String), Option<String>>,
}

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

impl Topics {
    pub async fn sync(
        &mut self,
        clusters: &Clusters,
        selection: &Selection,
        mode: Mode,
        notes: &mut Notes,
    ) -> Result<()> {
        let Clusters { source, weir, .. } = clusters;
        let there = Layout::patiently(source, None).await.context("at the source")?;
        let here = Layout::patiently(weir, None).await.context("in Weir")?;
        let wanted = settings::wanted(source, &selected(&there, selection), notes).await?;
        let mut given = settings::given(weir, None, &selected(&here, selection), notes).await?;

        let (mut linked, mut open, mut grown) = (Linked::new(), BTreeMap::new(), BTreeMap::new());
        for (name, settings) in &mut given {
            match settings.remove(LINK_SOURCE) {
                Some(source) if there.is_cluster_of(&source) => {
                    let is_current = there.source_of(name).as_ref() == Some(&source);
                    let (id, partitions) = (here.topics[name].id, here.topics[name].leaders.len());
                    let keeping = Keeping::of(settings);
                    linked.insert(
                        name.clone(),
                        LinkedTopic { source, id, is_current, partitions, keeping },
                    );
                }
                Some(_) => drop(notes.insert(format!("topic {name} is linked to another cluster"))),
                None => open.extend(wanted.get(name).map(|it| (name.clone(), Keeping::of(it)))),
            }
        }
        for (name, mut wanted) in wanted {
            let copy = linked.get(&name).filter(|it| it.is_current).cloned();
            if copy.is_none() && here.topics.contains_key(&name) {
                continue;
            }
            let (source, partitions) =
                (there.source_of(&name).expect("it is listed"), there.topics[&name].leaders.len());
            self.keep_own_if_refused(weir, &name, (&mut wanted, given.get(&name)), notes).await?;
            let keeping = Keeping::of(&wanted);
            let outcome = match (mode, &copy) {
                (Mode::Create { reuses_names }, None) => {
                    wanted.insert(LINK_SOURCE.into(), source.clone());
                    let plain = creatable(&name, partitions, &wanted, reuses_names);
                    let whole = Whole::find(&clusters.source, &there, &name).await;
                    wanted.insert(LINK_WHOLE.into(), whole.0);
                    let topic = creatable(&name, partitions, &wanted, reuses_names);
                    weir.decide(async || match create(weir, topic.clone(), false).await? {
                        // Cluster version 7 has no such setting, or the others leave it no room.
                        Err(refusal) if refusal.code == ResponseError::InvalidConfig => {
                            Ok(create(weir, plain.clone(), false).await??)
                        }
                        verdict => Ok(verdict?),
                    })
                    .await
                }
                (_, None) => Err(anyhow!("it is not linked yet; see what `weir link run` says")),
                // It is judged by the settings that a promotion would give it.
                (Mode::Look, Some(copy)) => {
                    grown
                        .extend((partitions > copy.partitions).then(|| (name.clone(), partitions)));
                    linked.insert(name, LinkedTopic { keeping, ..copy.clone() });
                    continue;
                }
                (_, Some(copy)) => {
                    let updated =
                        update(clusters, (&name, copy), &given[&name], (partitions, &wanted));
                    updated.await.map(|()| copy.id)
                }
            };
            match outcome {
                Ok(id) => {
                    let partitions = partitions.max(copy.map_or(0, |it| it.partitions));
                    linked.insert(
                        name,
                        LinkedTopic { source, id, is_current: true, partitions, keeping },
                    );
                }
                Err(error) if concerns_every_topic(&error) => {
                    return Err(error.context("the cluster at --bootstrap cannot link topics"));
                }
                Err(error) if mode == Mode::Update && copy.is_some() => {
                    return Err(error.context(format!("topic {name}")));
                }
                Err(error) => drop(notes.insert(format!("topic {name}: {error:#}"))),
            }
        }
        let unasked = there.topics.keys().filter(|it| selection.0.is_none() && !selection.has(it));
        notes.extend(unasked.filter(|it| !here.topics.contains_key(*it)).map(|it| {
            format!("topic {it} is not copied, since its name begins with __; if it is an application's, name it in --topics")
        }));
        let names = selected(&there, selection).into_iter().map(str::to_owned);
        self.left_out =
            names.filter(|it| !linked.contains_key(it) && !open.contains_key(it)).collect();
        (self.linked, self.open, self.grown) = (linked, open, grown);
        Ok(())
    }

    /// Where Weir refuses the source's value, the copy keeps what it has been `given`.
    async fn keep_own_if_refused(
        &mut self,
        weir: &Client,
        topic: &str,
        (wanted, given): (&mut Settings, Option<&Settings>),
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
                let most =
                    (setting.0 == LARGEST_BATCH).then(|| BatchRules::LINKED.max_bytes.to_string());
                match given.and_then(|it| it.get(&setting.0)).cloned().or(most) {
                    Some(own) => wanted.insert(setting.0, own),
                    None => wanted.remove(&setting.0),
                };
            }
        }
        Ok(())
    }
}

pub fn selected<'a>(layout: &'a Layout, selection: &Selection) -> Vec<&'a str> {
    layout.topics.keys().map(String::as_str).filter(|it| selection.has(it)).collect()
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

/// Returns its id. If another link was quicker, the next look finds the topic.
async fn create(
    weir: &Client,
    topic: CreatableTopic,
    validate_only: bool,
) -> Result<Result<Uuid, Refusal>> {
    let request = CreateTopicsRequest::default()
        .with_topics(vec![topic])
        .with_validate_only(validate_only)
        .with_timeout_ms(WORK_WITHIN_MS);
    let attempt = async |_| {
        let result = weir.call_any(&request).await?.topics.pop().context("the answer is empty")?;
        match check_explained(result.error_code, &result.error_message) {
            Err(refusal) if refusal.code == ResponseError::NotController => Err(refusal.into()),
            verdict => Ok(verdict.map(|()| result.topic_id)),
        }
    };
    weir.persist(attempt).await.context("in Weir")
}

async fn update(
    clusters: &Clusters,
    (name, copy): (&str, &LinkedTopic),
    given: &Settings,
    (partitions, wanted): (usize, &Settings),
) -> Result<()> {
    let set = wanted.iter().filter(|(name, value)| given.get(*name) != Some(value));
    let unset = given.keys().filter(|it| !wanted.contains_key(*it)).map(|it| (it.clone(), None));
    let changes =
        Vec::from_iter(set.map(|(name, value)| (name.clone(), Some(value.clone()))).chain(unset));
    let (weir, grows) = (&clusters.weir, partitions > copy.partitions);
    if grows || !changes.is_empty() {
        check_is_the_original(clusters, name, copy).await?;
    }
    if grows {
        linked::change(weir, &[copy.id], async || weir.grow_topic(name, partitions as i32).await)
            .await?;
    }
    if !changes.is_empty() {
        let alter = async || weir.change_settings(name, changes.iter().cloned()).await;
        linked::change(weir, &[copy.id], alter).await?;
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
