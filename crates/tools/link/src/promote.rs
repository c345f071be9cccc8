//! Opens linked topics for writes.
//!
//! Invariant: a topic is opened only once Weir has every committed record and every group's last offsets, and the
//! source has stood still since before those were read. Or else it has skipped offsets that the source may have used.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use futures::future::{join_all, try_join_all};
use serde::Serialize;
use tokio::time::{Instant, sleep, timeout};
use uuid::Uuid;
use weir_client::{Client, Offsets, Partition, is_out_of_range};

use crate::batch::{self, WIDEST};
use crate::cluster::{Clusters, Endpoint, Layout, cluster_of};
use crate::differences::{Accepted, Check, some_of};
use crate::groups::{self, Commits, Copied, ListedGroup};
use crate::lane::Lane;
use crate::linked::{self, Linked, LinkedTopic};
use crate::records::{self, Bound};
use crate::rehearsal::Reach;
use crate::rights::Rights;
use crate::settings::{self, LINK_SOURCE};
use crate::standing::PartitionStatus;
use crate::survey::{layout_of, offsets};
use crate::topics::{self, Mode, Selection, Topics};
use crate::{Notes, deleted_keys, trims};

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
    pub accepted: Accepted,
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
    let &PromoteOptions { ref selection, ref accepted, quiet, is_dry_run, .. } = options;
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
    let check = async |topics: &Topics, rights: &Rights, reach, notes: &mut Notes| {
        Check { clusters, topics, rights, accepted, reach }.run(notes).await?.ensure_none()
    };
    let prepare = async {
        // Before anything is waited for or copied.
        let mut rights = Rights::default();
        check(&topics, &rights, Reach::NextBatch, &mut notes).await?;
        let Some(any) = linked.values().next() else { return Ok(()) };
        let first = Sample::take(&clusters.source, &topics).await?;
        tokio::join!(
            sleep(quiet),
            rights.sync(clusters, (!is_dry_run).then_some(any.id), &mut notes)
        );
        first.check_still_holds(&clusters.source, &topics).await?;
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
        if !is_dry_run {
            // The check refuses over the others, unless they are accepted.
            for (group, commits) in first.groups.iter().filter(|it| groups::fits(it.0, it.1)) {
                let copied =
                    copy_last_offsets(clusters, &linked, (group, commits), &first.ends, &mut notes);
                copied.await.with_context(|| format!("group {group}"))?;
            }
            follow_last_trims(clusters, &linked, &first.ends, &mut notes).await?;
        }
        topics.sync(clusters, selection, mode, &mut notes).await?;
        let has_its_shape = |(name, now): (&String, &LinkedTopic)| {
            linked.get(name).is_none_or(|it| {
                now.is_current && (it.id, it.partitions) == (now.id, now.partitions)
            })
        };
        ensure!(
            topics.linked.iter().all(has_its_shape) && topics.left_out.is_empty(),
            "a topic has changed meanwhile; ask again"
        );
        check(&topics, &rights, Reach::All, &mut notes).await?;
        first.check_still_holds(&clusters.source, &topics).await
    };
    prepare.await.context("nothing was promoted")?;
    let copies = Vec::from_iter(linked.into_iter().map(|(name, it)| (name, it.id)));
    if !is_dry_run {
        open(&clusters.weir, &copies, &mut notes).await?;
    }
    let promoted = copies.into_iter().map(|it| it.0).collect();
    Ok(Promotion { promoted, open_already: topics.open.into_keys().collect(), notes })
}

/// Gives up whatever is not copied. Each partition skips offsets, so that none of the source's gets another record.
/// `confirm` is given the topics' names first.
pub async fn promote_without_source(
    weir: &Endpoint,
    selection: &Selection,
    is_dry_run: bool,
    confirm: impl FnOnce(&str) -> Result<()>,
) -> Result<Promotion> {
    let (client, mut notes) = (weir.connect_to_weir().await?, Notes::new());
    let layout = Layout::patiently(&client, None).await?;
    let weir = &client.another(&layout.cluster_id, weir.patience);
    let selected = topics::selected(&layout, selection);
    let mut given = settings::given(weir, None, &selected, &mut notes).await?;
    ensure!(!given.is_empty(), "Weir has no topic that --topics matches");
    let (promoted, open_already): (Vec<_>, _) =
        given.keys().cloned().partition(|it| given[it].contains_key(LINK_SOURCE));
    let Some(names) = some_of(&promoted) else {
        return Ok(Promotion { promoted, open_already, notes });
    };
    // Promoted topics count too, or a repeat would give up the source that is left.
    let mut sources = settings::former_sources(weir, &selected).await?;
    sources.extend(
        given.iter_mut().filter_map(|(name, it)| Some((name.clone(), it.remove(LINK_SOURCE)?))),
    );
    check_one_cluster(&sources)?;
    if !is_dry_run {
        confirm(&names)?;
        let copies = Vec::from_iter(promoted.iter().map(|it| (it.clone(), layout.topics[it].id)));
        let indexes = |name: &String| 0..layout.topics[name].leaders.len() as i32;
        let all =
            promoted.iter().flat_map(|name| indexes(name).map(|index| Partition::new(name, index)));
        skip_offsets(weir, &copies, all.collect()).await.context("nothing was promoted")?;
        open(weir, &copies, &mut notes).await?;
    }
    Ok(Promotion { promoted, open_already, notes })
}

/// A cluster that is gone cannot say which topics were its own.
fn check_one_cluster(sources: &BTreeMap<String, String>) -> Result<()> {
    let mut by_cluster = BTreeMap::<_, BTreeSet<_>>::new();
    for (topic, source) in sources {
        by_cluster.entry(cluster_of(source)).or_default().insert(topic);
    }
    let listed =
        by_cluster.iter().map(|(id, all)| format!("{id} had {}", some_of(all).unwrap_or_default()));
    ensure!(
        by_cluster.len() <= 1,
        "nothing was promoted, since the topics come from several clusters: {}. Name those of the one that is gone with --topics",
        Vec::from_iter(listed).join(", and ")
    );
    Ok(())
}

impl Sample {
    /// Fails if a transaction is open or a group is reading.
    async fn take(source: &Client, Topics { linked, grown, .. }: &Topics) -> Result<Self> {
        let all = Vec::from_iter(linked::partitions(linked).chain(linked::added(linked, grown)));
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

    async fn check_still_holds(&self, source: &Client, topics: &Topics) -> Result<()> {
        let now = Self::take(source, topics).await?;
        if let Some((partition, _)) = now.ends.iter().find(|(id, it)| self.ends.get(id) != Some(it))
        {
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
        lane.statuses().try_for_each(PartitionStatus::ensure_it_goes_on)?;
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

/// Records that the source has deleted must not come back with the move.
async fn follow_last_trims(
    clusters: &Clusters,
    linked: &Linked,
    ends: &Offsets,
    notes: &mut Notes,
) -> Result<()> {
    let all = Vec::from_iter(ends.keys().cloned());
    let wanted = offsets(&clusters.source, &all, Bound::Start).await.context("at the source")?;
    let due = trims::due(clusters, linked, ends).await?;
    let outcome = trims::follow(&clusters.weir, linked, &due).await;
    // Over a slow bucket, a trim is in force long before it is archived.
    let starts = offsets(&clusters.weir, &all, Bound::Start).await.context("in Weir")?;
    if let Some((partition, _)) = wanted.iter().find(|(id, start)| starts[id] < **start) {
        outcome?;
        bail!("{partition} still has records that the source has deleted; ask again");
    }
    notes.extend(outcome.err().map(|it| format!("{it:#}")));
    Ok(())
}

/// Fails if another topic has taken the name of one of them.
fn check_ids(layout: &Layout, copies: &[(String, Uuid)]) -> Result<()> {
    match copies.iter().find(|(name, id)| layout.topics.get(name).is_some_and(|it| it.id != *id)) {
        Some((name, _)) => {
            bail!("topic {name} has been deleted and created again on Weir; ask again")
        }
        None => Ok(()),
    }
}

async fn skip_offsets(
    weir: &Client,
    copies: &[(String, Uuid)],
    mut left: Vec<Partition>,
) -> Result<()> {
    let attempt = async |_| {
        let (ends, layout) =
            (offsets(weir, &left, Bound::End).await?, layout_of(weir, &left).await?);
        check_ids(&layout, copies)?;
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

/// It waits a moment for the brokers to hear of that, so that the next command finds them open.
async fn open(weir: &Client, copies: &[(String, Uuid)], notes: &mut Notes) -> Result<()> {
    let open_one = async |name: &str| {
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
    };
    for copies in copies.chunks(OPENED_AT_ONCE) {
        let names = Vec::from_iter(copies.iter().map(|it| it.0.as_str()));
        let open_these = async || {
            check_ids(&Layout::patiently(weir, Some(&names)).await?, copies)?;
            try_join_all(names.iter().map(|it| open_one(it))).await
        };
        notes.extend(weir.decide(open_these).await?.into_iter().flatten());
    }
    let names = Vec::from_iter(copies.iter().map(|it| it.0.as_str()));
    let layout = Layout::patiently(weir, Some(&[])).await?;
    let wait_for = async |broker| {
        while let Ok(all) = settings::given(weir, Some(broker), &names, &mut Notes::new()).await
            && all.values().any(|it| it.contains_key(LINK_SOURCE))
        {
            sleep(SPREADS_WITHIN / 50).await;
        }
    };
    let _ = timeout(SPREADS_WITHIN, join_all(layout.brokers.iter().map(wait_for))).await;
    Ok(())
}
