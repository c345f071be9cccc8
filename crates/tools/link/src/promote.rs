//! Opens linked topics for writes.
//!
//! Invariant: a topic is opened only once Weir has every committed record and every group's last offsets, and the
//! source has stood still since before those were read. Or else it has skipped offsets that the source may have used.

use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use futures::future::join_all;
use futures::{StreamExt, TryStreamExt, stream};
use serde::Serialize;
use tokio::time::{Instant, sleep, timeout};
use weir_client::{Client, Offsets, Partition, is_out_of_range};

use crate::batch::{self, WIDEST};
use crate::cluster::{Clusters, Endpoint, Layout};
use crate::groups::{self, Commits, Copied, ListedGroup};
use crate::lane::Lane;
use crate::records::{self, Bound};
use crate::rights::Rights;
use crate::status::PartitionStatus;
use crate::survey::{layout_of, offsets, survey_patiently};
use crate::topics::{self, LINK_SOURCE, Linked, Mode, Selection, Topics};
use crate::{Notes, deleted_keys, differences};

const OPENED_AT_ONCE: usize = 64;
/// For a broker to hear of the promotion. One that takes longer is most likely down.
const SPREADS_WITHIN: Duration = Duration::from_secs(1);

#[derive(Serialize)]
pub struct Promotion {
    pub promoted: Vec<String>,
    pub open_already: Vec<String>,
    pub notes: Notes,
}

pub struct PromoteOptions {
    pub selection: Selection,
    /// How long the source must stand still.
    pub quiet: Duration,
    pub is_dry_run: bool,
    /// Those whose offsets on Weir the operator has accepted.
    pub accepted_groups: Option<Selection>,
    pub accepts_acls: bool,
    pub accepts_deleted_keys: bool,
}

/// All that must stand still at the source.
struct Sample {
    ends: Offsets,
    groups: BTreeMap<String, Commits>,
}

pub async fn promote(
    source: &Endpoint,
    weir: &Endpoint,
    options: &PromoteOptions,
) -> Result<Promotion> {
    let &PromoteOptions { ref selection, quiet, is_dry_run, .. } = options;
    let advice = "nothing was promoted. If the source is gone for good, see --accept-data-loss";
    let clusters = &match Clusters::connect(source, weir).await {
        Err(error) if weir.connect_to_weir().await.is_ok() => bail!("{error:#}; {advice}"),
        connected => connected?,
    };
    let (mut topics, mut notes) = (Topics::default(), Notes::new());
    let mode = if is_dry_run { Mode::Look } else { Mode::Update };
    topics.sync(clusters, selection, mode, &mut notes).await?;
    let linked = topics.linked.clone();
    ensure!(
        !linked.is_empty() || !topics.open.is_empty(),
        "no topic that --topics matches is linked to this source; see `weir link status`"
    );
    differences::check_topics(clusters, &topics).await.context("nothing was promoted")?;
    if linked.is_empty() {
        return Ok(Promotion { promoted: Vec::new(), open_already: topics.open, notes });
    }
    let prepare = async {
        check_none_has_stopped(clusters, &linked).await?;
        let first = Sample::take(&clusters.source, &linked).await?;
        let mut rights = Rights::default();
        tokio::join!(sleep(quiet), rights.sync(clusters, !is_dry_run, &mut notes));
        first.check_still_holds(&clusters.source, &linked).await?;
        if !options.accepts_acls {
            differences::check_acls(&rights)?;
        }
        let accepted = options.accepted_groups.as_ref();
        let check_groups = differences::check_groups(clusters, &linked, &first.groups, accepted);
        if !is_dry_run {
            let lane = Lane::new(options.accepts_deleted_keys);
            catch_up(lane, clusters, &linked, &first.ends, weir.patience).await?;
        }
        // This rests on no clock, unlike the lane's own check.
        if !options.accepts_deleted_keys
            && let Some((partition, why)) = deleted_keys::find(clusters, &linked).await?.pop_first()
        {
            bail!("{partition}: {why}");
        }
        if is_dry_run {
            return check_groups.await;
        }
        for (group, commits) in &first.groups {
            let copied =
                copy_last_offsets(clusters, &linked, (group, commits), &first.ends, &mut notes);
            copied.await.with_context(|| format!("group {group}"))?;
        }
        check_groups.await?;
        // A trim that is left undone loses nothing.
        let trimmed =
            timeout(SPREADS_WITHIN, topics::follow_trims(clusters, &linked, &first.ends)).await;
        notes.extend(trimmed.ok().and_then(Result::err).map(|it| format!("{it:#}")));
        topics.sync(clusters, selection, mode, &mut notes).await?;
        let has_its_shape = |(name, now): (&String, &topics::LinkedTopic)| {
            linked.get(name).is_none_or(|it| now.is_current && it.partitions == now.partitions)
        };
        ensure!(
            topics.linked.iter().all(has_its_shape) && topics.left_out.is_empty(),
            "a topic has changed at the source meanwhile; ask again"
        );
        first.check_still_holds(&clusters.source, &linked).await
    };
    prepare.await.context("nothing was promoted")?;
    let promoted = Vec::from_iter(linked.into_keys());
    if !is_dry_run {
        open(&clusters.weir, &promoted, &mut notes).await?;
    }
    Ok(Promotion { promoted, open_already: topics.open, notes })
}

/// Gives up whatever is not copied. Each partition skips offsets, so that none of the source's gets another record.
pub async fn promote_without_source(
    weir: &Endpoint,
    selection: &Selection,
    is_dry_run: bool,
) -> Result<Promotion> {
    let (weir, mut notes) = (&weir.connect_to_weir().await?, Notes::new());
    let layout = Layout::patiently(weir, None).await?;
    let given =
        topics::given_settings(weir, None, &topics::selected(&layout, selection), &mut notes)
            .await?;
    ensure!(!given.is_empty(), "Weir has no topic that --topics matches");
    let (promoted, open_already): (Vec<_>, _) =
        given.keys().cloned().partition(|it| given[it].contains_key(LINK_SOURCE));
    if !is_dry_run && !promoted.is_empty() {
        let indexes = |name: &String| 0..layout.topics[name].leaders.len() as i32;
        let all =
            promoted.iter().flat_map(|name| indexes(name).map(|index| Partition::new(name, index)));
        skip_offsets(weir, all.collect()).await.context("nothing was promoted")?;
        open(weir, &promoted, &mut notes).await?;
    }
    Ok(Promotion { promoted, open_already, notes })
}

impl Sample {
    /// Fails if a transaction is open or a group is reading.
    async fn take(source: &Client, linked: &Linked) -> Result<Self> {
        let all = Vec::from_iter(topics::partitions(linked));
        let stable = offsets(source, &all, Bound::StableEnd).await.context("at the source")?;
        let ends = offsets(source, &all, Bound::End).await.context("at the source")?;
        if let Some((partition, from)) = stable.iter().find(|(id, it)| ends[id] != **it) {
            bail!(
                "{partition} is still written to at the source, or has an open transaction from offset {from}; stop its producers"
            );
        }
        let mut groups = BTreeMap::new();
        for ListedGroup { listing, commits } in groups::all(source, linked, true).await? {
            let name = listing.name;
            let commits = commits.with_context(|| format!("group {name} at the source"))?;
            if !["Empty", "Dead"].contains(&listing.state.as_str()) {
                // Only a group that has settled says what it reads. Of any other, its offsets must.
                let described = source.group(&name).await.ok().flatten();
                let is_empty = described.as_ref().is_some_and(|it| it.members.is_empty());
                let settled = described.filter(|it| it.listing.state == "Stable");
                let assigned = Vec::from_iter(
                    settled.into_iter().flat_map(|it| it.members).flat_map(|it| it.assigned),
                );
                let read = match assigned.is_empty() {
                    true => commits.keys().next().filter(|_| !is_empty),
                    false => assigned.iter().find(|it| linked.contains_key(&it.topic)),
                };
                if let Some(Partition { topic, .. }) = read {
                    bail!(
                        "group {name} still reads {topic} at the source; stop its members, and wait until they have left or timed out"
                    );
                }
            }
            groups.extend((!commits.is_empty()).then_some((name, commits)));
        }
        Ok(Self { ends, groups })
    }

    async fn check_still_holds(&self, source: &Client, linked: &Linked) -> Result<()> {
        let now = Self::take(source, linked).await?;
        if let Some((partition, _)) = now.ends.iter().find(|(id, it)| self.ends[id] != **it) {
            bail!("{partition} is still written to at the source; stop its producers");
        }
        if let Some((group, _)) =
            now.groups.iter().find(|(name, it)| self.groups.get(*name) != Some(it))
        {
            bail!("group {group} still commits offsets at the source; stop its consumers");
        }
        Ok(())
    }
}

async fn check_none_has_stopped(clusters: &Clusters, linked: &Linked) -> Result<()> {
    let surveyed = survey_patiently(clusters, linked).await?;
    surveyed.into_iter().try_for_each(|(id, it)| check_goes_on(&PartitionStatus::of(id, it)))
}

fn check_goes_on(PartitionStatus { partition, stopped, .. }: &PartitionStatus) -> Result<()> {
    let Some(why) = stopped else { return Ok(()) };
    bail!(
        "{partition} has stopped: {why}. Leave its topic out with --topics, or see --accept-data-loss"
    )
}

/// It copies what is missing itself, so no link need be running.
async fn catch_up<'a>(
    mut lane: Lane<'a>,
    clusters: &'a Clusters,
    linked: &Linked,
    ends: &Offsets,
    patience: Duration,
) -> Result<()> {
    let (mut least, mut deadline) = (i64::MAX, Instant::now() + patience);
    lane.assign(linked, ends.keys().cloned());
    loop {
        let began = Instant::now();
        lane.round(clusters, linked).await;
        lane.statuses().try_for_each(check_goes_on)?;
        let left = |it: &PartitionStatus| ends[&it.partition] - it.copied.unwrap_or(-1);
        let Some(behind) = lane.statuses().find(|it| left(it) > 0) else { return Ok(()) };
        let total = lane.statuses().map(left).fold(0, i64::saturating_add);
        if total < least {
            (least, deadline) = (total, Instant::now() + patience);
        } else if lane.is_comparing() {
            deadline += began.elapsed();
        }
        let why = behind.waiting.as_deref().unwrap_or("the source serves no more of it");
        ensure!(Instant::now() < deadline, "{} does not catch up: {why}", behind.partition);
    }
}

async fn copy_last_offsets(
    clusters: &Clusters,
    linked: &Linked,
    (group, commits): (&str, &Commits),
    ends: &Offsets,
    notes: &mut Notes,
) -> Result<()> {
    if let Copied::InUse(behind) =
        groups::copy(clusters, linked, (group, commits, None), ends, notes).await?
    {
        let members = clusters.weir.group(group).await?.map(|it| it.members).unwrap_or_default();
        if let Some(partition) =
            behind.iter().find(|id| members.iter().all(|it| !it.assigned.contains(id)))
        {
            bail!(
                "it has members on Weir, so it cannot be given its offset in {partition}; stop them for the promotion"
            );
        }
    }
    Ok(())
}

async fn skip_offsets(weir: &Client, mut left: Vec<Partition>) -> Result<()> {
    let attempt = async |_| {
        let (ends, layout) =
            (offsets(weir, &left, Bound::End).await?, layout_of(weir, &left).await?);
        let gaps = Vec::from_iter(
            ends.iter().map(|(id, &end)| (id, [batch::gap(end..end + WIDEST, None)])),
        );
        let asked = gaps.iter().map(|(id, gap)| Ok((*id, layout.leader(id)?, &gap[..])));
        let mut outcomes =
            records::append(weir, asked.collect::<Result<Vec<_>>>()?.into_iter()).await;
        outcomes.retain(|_, it| it.is_err());
        left = outcomes.keys().cloned().collect();
        match outcomes.pop_first() {
            Some((id, Err(error))) if is_out_of_range(&error) => {
                bail!("a link still copies {id}; stop it")
            }
            Some((id, outcome)) => outcome.context(id),
            None => Ok(()),
        }
    };
    weir.persist(attempt).await
}

/// A broker that has not heard of it would refuse a producer for good, so this waits for them too.
async fn open(weir: &Client, topics: &[String], notes: &mut Notes) -> Result<()> {
    let opened = stream::iter(topics).map(async |name| {
        let Err(error) = weir.change_settings(name, [(LINK_SOURCE.into(), None)].into_iter()).await
        else {
            return Ok(None);
        };
        // Over a slow bucket, a change is in force long before it is archived.
        match weir.settings(name).await {
            Ok(all) if all.iter().all(|it| it.name != LINK_SOURCE) => {
                Ok(Some(format!("topic {name}: {error:#}")))
            }
            _ => Err(error.context(format!("topic {name} may not be promoted; ask again"))),
        }
    });
    let noted: Vec<_> = opened.buffer_unordered(OPENED_AT_ONCE).try_collect().await?;
    notes.extend(noted.into_iter().flatten());
    let (names, layout) = (
        Vec::from_iter(topics.iter().map(String::as_str)),
        Layout::patiently(weir, Some(&[])).await?,
    );
    let wait_for = async |broker| {
        while let Ok(all) =
            topics::given_settings(weir, Some(broker), &names, &mut Notes::new()).await
            && all.values().any(|it| it.contains_key(LINK_SOURCE))
        {
            sleep(SPREADS_WITHIN / 50).await;
        }
    };
    let _ = timeout(SPREADS_WITHIN, join_all(layout.brokers.iter().map(wait_for))).await;
    Ok(())
}
