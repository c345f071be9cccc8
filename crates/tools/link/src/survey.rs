//! Gathers the facts by which `standing` judges partitions. It changes nothing in either cluster.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use anyhow::{Context, Error, Result, anyhow};
use tokio::time::{Instant, sleep};
use weir_client::{Client, Offsets, Partition, is_final, is_out_of_range};

use crate::cluster::{Clusters, Layout, Leader};
use crate::copier::Found;
use crate::groups;
use crate::linked::{self, Linked, LinkedTopic};
use crate::records::{self, Bound, Outcomes};
use crate::standing::{Facts, Stop};
use crate::whole::Whole;

/// For a record that a Weir must first read from its bucket.
pub const WAIT_MS: i32 = 5000;
/// For an election, or several such reads.
const PATIENCE: Duration = Duration::from_secs(10);

pub struct Surveyed {
    pub source: Range<i64>,
    pub weir: Range<i64>,
    /// The offset to fetch from.
    pub next: Result<i64, Stop>,
    pub from: Leader,
    pub to: Leader,
}

/// An error that is a [`Stop`] holds for the whole topic. Any other may pass.
pub async fn survey(
    clusters: &Clusters,
    linked: &Linked,
    partitions: &[Partition],
) -> Result<Outcomes<Surveyed>> {
    let mut names = Vec::from_iter(partitions.iter().map(|it| it.topic.as_str()));
    names.dedup();
    let Clusters { source, weir, .. } = clusters;
    let there = Layout::patiently(source, Some(&names)).await.context("at the source")?;
    let here = Layout::patiently(weir, Some(&names)).await.context("in Weir")?;

    let (mut outcomes, mut leaders) = (Outcomes::new(), BTreeMap::new());
    for partition in partitions {
        let found = match there.source_of(&partition.topic) {
            None if there.unknown.contains(&partition.topic) => Err(Stop::Deleted.into()),
            Some(now) if now != linked[&partition.topic].source => Err(Stop::Recreated.into()),
            _ if here
                .topics
                .get(&partition.topic)
                .is_some_and(|it| it.id != linked[&partition.topic].id) =>
            {
                Err(anyhow!("Weir has another topic of that name by now"))
            }
            _ => (there.leader(partition).context("at the source"))
                .and_then(|from| Ok((from, here.leader(partition).context("in Weir")?))),
        };
        match found {
            Ok(found) => drop(leaders.insert(partition, found)),
            Err(error) => drop(outcomes.insert(partition.clone(), Err(error))),
        }
    }
    let at_source = Vec::from_iter(leaders.iter().map(|(&it, leaders)| (it, leaders.0)));
    let at_weir = Vec::from_iter(leaders.iter().map(|(&it, leaders)| (it, leaders.1)));

    // Weir is asked first. Another link may be copying, and Weir's end must not overtake the source's.
    let mut copies = spans(weir, &at_weir).await;
    let mut originals = spans(source, &at_source).await;
    let last_among = |spans: &Outcomes<Span>, of: &Partition| {
        let last = copies[of].as_ref().ok()?.offsets.end - 1;
        let is_in_a_hole = copies[of].as_ref().is_ok_and(|it| !it.holes.is_empty());
        (spans[of].as_ref().ok()?.offsets.contains(&last) && !is_in_a_hole).then_some(last)
    };
    let mut last_copied = records_at(weir, &at_weir, |it| last_among(&copies, it)).await;
    let mut original = records_at(source, &at_source, |it| last_among(&originals, it)).await;

    let is_ahead = |it: &&Partition| match (&originals[*it], &copies[*it]) {
        (Ok(original), Ok(copy)) => original.offsets.start > copy.offsets.end,
        _ => false,
    };
    let mut ahead = Vec::from_iter(leaders.keys().copied().filter(is_ahead).map(|it| &*it.topic));
    ahead.dedup();
    let (whole, mut lowest_groups) = (Whole::read(weir, &ahead).await?, None);
    for (partition, (from, to)) in leaders {
        let mut gather = || {
            let copy = copies.remove(partition).expect("it was asked").context("in Weir")?;
            let span =
                originals.remove(partition).expect("it was asked").context("at the source")?;
            anyhow::Ok(Facts {
                source_holes: span.holes,
                source: span.offsets,
                weir: copy.offsets,
                hole: copy.holes.into_iter().next(),
                last_copied: last_copied
                    .remove(partition)
                    .transpose()
                    .context("in Weir")?
                    .unwrap_or_default(),
                original: original
                    .remove(partition)
                    .transpose()
                    .context("at the source")?
                    .unwrap_or_default(),
                was_whole: whole.get(&partition.topic).is_some_and(|it| it.has(partition.index)),
                lowest_group: None,
            })
        };
        let mut facts = gather();
        if let Ok(facts) = &mut facts
            && facts.has_a_loss()
        {
            let lowest = match &mut lowest_groups {
                Some(lowest) => lowest,
                none => none.insert(groups::lowest(source, linked).await.context("at the source")?),
            };
            facts.lowest_group = lowest.remove(partition);
        }
        let surveyed = facts.map(|it| Surveyed {
            next: it.judge(),
            source: it.source,
            weir: it.weir,
            from: from.clone(),
            to: to.clone(),
        });
        outcomes.insert(partition.clone(), surveyed);
    }
    Ok(outcomes)
}

/// Of every linked partition, for a command that asks only once.
pub async fn survey_patiently(clusters: &Clusters, linked: &Linked) -> Result<Outcomes<Surveyed>> {
    let (deadline, mut outcomes) = (Instant::now() + PATIENCE, Outcomes::new());
    let mut left = Vec::from_iter(linked::partitions(linked));
    loop {
        outcomes.extend(survey(clusters, linked, &left).await?);
        left.retain(|it| outcomes[it].as_ref().is_err_and(|error| !is_lasting(error)));
        if left.is_empty() || Instant::now() >= deadline {
            return Ok(outcomes);
        }
        sleep(PATIENCE / 100).await;
    }
}

/// Before a change that follows the source's topic. Where that has no id, only its records tell it from a namesake.
pub async fn check_is_the_original(
    clusters: &Clusters,
    name: &str,
    copy: &LinkedTopic,
) -> Result<()> {
    if !copy.is_known_by_name_only() {
        return Ok(());
    }
    let linked = Linked::from([(name.to_owned(), copy.clone())]);
    let all = Vec::from_iter(linked::partitions(&linked));
    for (partition, surveyed) in survey(clusters, &linked, &all).await? {
        let doubt = || format!("it may be another topic at the source, as {partition} shows");
        surveyed.with_context(doubt)?.next.with_context(doubt)?;
    }
    Ok(())
}

/// An offset that is out of range means that another link was quicker, or else the next survey finds the cause.
pub fn is_lasting(error: &Error) -> bool {
    error.is::<Stop>() || (is_final(error) && !is_out_of_range(error))
}

/// Of all these partitions, or else it fails.
pub async fn offsets(client: &Client, partitions: &[Partition], bound: Bound) -> Result<Offsets> {
    let attempt = async |_| {
        let layout = layout_of(client, partitions).await?;
        let asked = partitions
            .iter()
            .map(|it| Ok((it, layout.leader(it).with_context(|| it.to_string())?)));
        let listed = records::list(client, &asked.collect::<Result<Vec<_>>>()?, bound).await;
        listed.into_iter().map(|(id, it)| Ok((id.clone(), it.context(id)?.offset))).collect()
    };
    client.persist(attempt).await
}

pub async fn layout_of(client: &Client, partitions: &[Partition]) -> Result<Layout> {
    let mut names = Vec::from_iter(partitions.iter().map(|it| it.topic.as_str()));
    names.dedup();
    Layout::of(client, Some(&names)).await
}

struct Span {
    offsets: Range<i64>,
    holes: Vec<Range<i64>>,
}

async fn spans(client: &Client, asked: &[(&Partition, &Leader)]) -> Outcomes<Span> {
    let starts = records::list(client, asked, Bound::Start).await;
    let ends = records::list(client, asked, Bound::StableEnd).await;
    let span = |start: Result<records::Listed>, end: Result<records::Listed>| {
        let end = end?;
        Ok(Span { offsets: start?.offset..end.offset, holes: end.holes })
    };
    starts.into_values().zip(ends).map(|(start, (it, end))| (it, span(start, end))).collect()
}

/// What lies at one offset of each partition that `offset` names one for.
pub async fn records_at(
    client: &Client,
    of: &[(&Partition, &Leader)],
    offset: impl Fn(&Partition) -> Option<i64>,
) -> Outcomes<Found> {
    let mut left = Vec::from_iter(of.iter().filter_map(|it| Some((it.0, it.1, offset(it.0)?))));
    // Only a response's first partition gets a batch that is larger than was asked for.
    let (mut outcomes, mut bytes) = (Outcomes::new(), 64 << 10);
    while !left.is_empty() {
        let mut fetched = records::fetch(client, left.iter().copied(), bytes, WAIT_MS).await;
        let asked = left.len();
        left.retain(|&(partition, _, offset)| {
            let outcome = match fetched.remove(partition).expect("it was asked") {
                Ok(it) if crate::batch::batches(&it.records).next().is_none() => return true,
                it => it.and_then(|it| it.at(offset)),
            };
            outcomes.insert(partition.clone(), outcome);
            false
        });
        if left.len() == asked {
            let unanswered = |it: records::Asked<i64>| {
                (it.0.clone(), Err(anyhow!("offset {} was not served", it.2)))
            };
            outcomes.extend(left.drain(..).map(unanswered));
        }
        bytes = records::PARTITION_BYTES;
    }
    outcomes
}
