//! The one check of the status, a promotion and its dry run: what differs between the clusters that copying does not mend.
//!
//! Invariant: it changes nothing, and whatever it cannot tell is a difference. Only the operator knows which cluster is
//! right, so each difference names both ways out.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use anyhow::{Context, Result, bail};
use futures::{StreamExt, stream};
use weir_client::{Client, Partition};

use crate::cluster::{Clusters, Layout};
use crate::copier::Found;
use crate::groups::{self, Commits};
use crate::overtaken::{self, AllStarts, Starts};
use crate::records::{Bound, Outcomes};
use crate::rehearsal::{self, Reach};
use crate::rights::Rights;
use crate::standing::PartitionStatus;
use crate::survey::{Surveyed, is_lasting, layout_of, offsets, records_at, survey_patiently};
use crate::topics::{Selection, Topics};
use crate::{Notes, linked, settings};

const MOST_NAMED: usize = 20;
const REHEARSED_AT_ONCE: usize = 8;

/// The differences that the operator lets pass.
pub struct Accepted {
    /// These go on from their offsets on Weir.
    pub groups: Option<Selection>,
    pub acls: bool,
    pub deleted_records: bool,
}

#[derive(Clone, Copy)]
pub struct Check<'a> {
    pub clusters: &'a Clusters,
    pub topics: &'a Topics,
    pub rights: &'a Rights,
    pub accepted: &'a Accepted,
    /// How much of the source it may read.
    pub reach: Reach,
}

pub struct Findings {
    pub surveyed: Outcomes<Surveyed>,
    pub partitions: BTreeMap<Partition, PartitionStatus>,
    /// Besides the partitions that have stopped or are unknown.
    pub differences: Vec<String>,
}

impl Check<'_> {
    pub async fn run(self, notes: &mut Notes) -> Result<Findings> {
        let Self { clusters, topics, .. } = self;
        let surveyed = survey_patiently(clusters, &topics.linked).await?;
        let known = surveyed.iter().filter_map(|(id, it)| Some((id, it.as_ref().ok()?)));
        let mut starts =
            AllStarts::from_iter(known.filter(|it| it.1.next.is_ok()).map(|(id, it)| {
                let keeping = topics.linked[&id.topic].keeping;
                (id.clone(), Starts { source: it.source.clone(), weir: it.weir.clone(), keeping })
            }));
        let mut partitions =
            BTreeMap::from_iter(surveyed.iter().map(|(id, it)| (id.clone(), status_of(id, it))));
        self.count_added_partitions(&mut partitions, &mut starts).await;
        self.rehearse(&mut partitions).await;

        let mut differences = Vec::from_iter(self.unlinked_topics());
        for (what, found) in [
            ("the open topics", self.open_topics().await),
            ("the topics' starts", self.thinned_topics(&starts).await),
            ("the groups", self.groups(&starts, notes).await),
        ] {
            differences.extend(
                found.unwrap_or_else(|it| vec![format!("{what} cannot be compared: {it:#}")]),
            );
        }
        differences.extend(self.acls());
        Ok(Findings { surveyed, partitions, differences })
    }

    /// Those that Weir lacks so far count as empty.
    async fn count_added_partitions(
        self,
        partitions: &mut BTreeMap<Partition, PartitionStatus>,
        starts: &mut AllStarts,
    ) {
        let (source, Topics { linked, grown, .. }) = (&self.clusters.source, self.topics);
        let added = Vec::from_iter(linked::added(linked, grown));
        let spans = spans(source, &added).await;
        for id in added {
            let status = match &spans {
                Ok(all) => {
                    let (source, keeping) = (all[&id].clone(), linked[&id.topic].keeping);
                    starts.insert(id.clone(), Starts { source, weir: 0..0, keeping });
                    PartitionStatus::known(&id, all[&id].end, 0)
                }
                Err(error) => PartitionStatus::unknown(&id, format!("at the source: {error:#}")),
            };
            partitions.insert(id, status);
        }
    }

    async fn rehearse(self, partitions: &mut BTreeMap<Partition, PartitionStatus>) {
        let rehearse = async |it: &mut PartitionStatus| {
            let Some((from, to)) = it.copied.zip(it.source_end) else { return };
            if from < to && it.stopped.is_none() {
                match rehearsal::refusal(&self.clusters.source, &it.partition, from..to, self.reach)
                    .await
                {
                    Ok(refusal) => it.stopped = refusal,
                    Err(error) => it.waiting = Some(format!("at the source: {error:#}")),
                }
            }
        };
        stream::iter(partitions.values_mut())
            .for_each_concurrent(REHEARSED_AT_ONCE, rehearse)
            .await;
    }

    /// An application would begin on Weir without those records: Streams, for one, with an empty changelog.
    fn unlinked_topics(self) -> Option<String> {
        some_of(&self.topics.left_out).map(|names| format!(
            "these topics are not linked: {names}. Run the link, which says why if it cannot link them, or leave them out with --topics"
        ))
    }

    async fn open_topics(self) -> Result<Vec<String>> {
        let (Clusters { source, weir, .. }, open) = (self.clusters, &self.topics.open);
        if open.is_empty() {
            return Ok(Vec::new());
        }
        let names = Vec::from_iter(open.keys().map(String::as_str));
        let (layout, there) = all_spans(source, &names).await.context("at the source")?;
        let (_, here) = all_spans(weir, &names).await.context("in Weir")?;
        let short = there.iter().filter(|(id, it)| here.get(id).map_or(0, |it| it.end) < it.end);
        let short = BTreeSet::from_iter(short.map(|it| &it.0.topic));

        // Ends are not enough: a new topic begins at the end of its deleted namesake.
        let former = settings::former_sources(weir, &names).await?;
        let is_doubted = |name: &String| {
            !short.contains(name) && former.get(name) != layout.source_of(name).as_ref()
        };
        let doubted = there.iter().filter(|(id, it)| !it.is_empty() && is_doubted(&id.topic));
        let doubted = AllStarts::from_iter(doubted.map(|(id, it)| {
            (
                id.clone(),
                Starts { source: it.clone(), weir: here[id].clone(), keeping: open[&id.topic] },
            )
        }));
        let mut others = overtaken::thinned(source, &doubted).await.context("at the source")?;
        let originals = last_records(source, &doubted).await.context("at the source")?;
        let mut differing = BTreeSet::new();
        for (id, found) in last_records(weir, &doubted).await.context("in Weir")? {
            match (&found, &originals[&id]) {
                // It was a copy, whatever has been trimmed since.
                (Found::Record(_) | Found::Marker(_), original) if found == *original => {
                    _ = others.remove(&id.topic)
                }
                (Found::Record(_), Found::Record(_)) => _ = differing.insert(id.topic),
                _ => {}
            }
        }
        others.append(&mut differing);

        let advice = "Leave them out with --topics. Only if nothing on Weir needs them, delete them there and run the link";
        let short = some_of(short).map(|names| format!(
            "these topics are open for writes on Weir, but the source has records beyond their ends: {names}. They were \
             never linked, or the source was written to after their promotion. {advice}"
        ));
        let others = some_of(others).map(|names| format!(
            "these topics are open for writes on Weir, but lack records that the source has, and are not known to be \
             its promoted copies: {names}. One that was promoted before cluster version 8 and trimmed since looks the same. {advice} with --reuse-names"
        ));
        Ok(short.into_iter().chain(others).collect())
    }

    async fn thinned_topics(self, starts: &AllStarts) -> Result<Vec<String>> {
        if self.accepted.deleted_records {
            return Ok(Vec::new());
        }
        let thinned =
            overtaken::thinned(&self.clusters.source, starts).await.context("at the source")?;
        Ok(Vec::from_iter(some_of(thinned).map(|names| format!(
            "Weir has deleted records of these topics that the source has, and that their retention keeps: {names}. \
             Delete them on Weir and run the link with --reuse-names, or give --accept-deleted-records"
        ))))
    }

    /// Those that would skip records on Weir which they would read at the source.
    async fn groups(self, starts: &AllStarts, notes: &mut Notes) -> Result<Vec<String>> {
        let (Clusters { source, weir, .. }, linked) = (self.clusters, &self.topics.linked);
        if linked.is_empty() {
            return Ok(Vec::new());
        }
        // Weir is asked first, since its offsets follow the source's.
        let mut here = groups::all_commits(weir, linked).await.context("in Weir")?;
        let mut there = groups::all_commits(source, linked).await.context("at the source")?;
        for all in [&mut here, &mut there] {
            all.retain(|name, _| !self.accepted.groups.as_ref().is_some_and(|it| it.has(name)));
        }
        notes.extend(behind_the_start(&there, starts));
        let unfit = there.iter().filter(|(name, it)| !groups::fits(name, it));
        let unfit = some_of(unfit.map(|(name, _)| format!("{name:.100}"))).map(|names| format!(
            "these groups have a longer id or longer metadata than Weir takes: {names}. Change that at the source, or \
             leave them behind with --accept-groups"
        ));
        let mut ahead = BTreeSet::new();
        for (name, mut further) in here {
            let original = |id: &Partition| Some(there.get(&name)?.get(id)?.offset);
            further.retain(|id, it| original(id) < Some(it.offset));
            if !further.is_empty() {
                // Where it is reading on Weir, it has moved.
                let members = weir.group(&name).await?.map(|it| it.members).unwrap_or_default();
                further.retain(|id, _| members.iter().all(|it| !it.assigned.contains(id)));
                ahead.extend(further.keys().map(|id| format!("{name} in {}", id.topic)));
            }
        }
        let overtaken =
            overtaken::groups(self.clusters, starts, &there, self.reach == Reach::All).await;
        let ahead = some_of(ahead).map(|names| format!(
            "these groups are further on Weir than at the source: {names}. If one was rewound or deleted there, run \
             `weir group delete GROUP --topic TOPIC`, and it gets what the source has. If it has moved to Weir \
             already, name it in --accept-groups"
        ));
        let overtaken = some_of(overtaken?).map(|names| format!(
            "Weir has deleted records, or its retention would at once, that the source still has and that these groups \
             have not read: {names}. Let them catch up at the source, raise the retention there, or name them in --accept-groups"
        ));
        Ok([unfit, ahead, overtaken].into_iter().flatten().collect())
    }

    fn acls(self) -> Vec<String> {
        let surplus = some_of(&self.rights.surplus).map(|acls| format!(
            "Weir has ACLs that the source has not: {acls}. If they were removed there, run `weir acl delete`, and if \
             they are meant, give --accept-acls"
        ));
        let failures = some_of(&self.rights.failures)
            .map(|it| format!("{it}. Mend that, or give --accept-acls"));
        surplus.into_iter().chain(failures).filter(|_| !self.accepted.acls).collect()
    }
}

impl Findings {
    /// Fails unless the topics may be promoted.
    pub fn ensure_none(self) -> Result<()> {
        self.partitions.values().try_for_each(PartitionStatus::ensure_it_goes_on)?;
        let unknown = self
            .partitions
            .iter()
            .find_map(|(id, it)| Some(format!("{id} is unknown: {}", it.waiting.as_ref()?)));
        let all = Vec::from_iter(unknown.into_iter().chain(self.differences));
        if !all.is_empty() {
            bail!("{}", all.join(". Also, "));
        }
        Ok(())
    }
}

fn status_of(partition: &Partition, surveyed: &Result<Surveyed>) -> PartitionStatus {
    match surveyed {
        Ok(Surveyed { source, weir, next, .. }) => PartitionStatus {
            stopped: next.as_ref().err().map(ToString::to_string),
            ..PartitionStatus::known(partition, source.end, weir.end)
        },
        Err(error) if is_lasting(error) => PartitionStatus {
            stopped: Some(format!("{error:#}")),
            waiting: None,
            ..PartitionStatus::unknown(partition, String::new())
        },
        Err(error) => PartitionStatus::unknown(partition, format!("{error:#}")),
    }
}

/// Such records are gone from both clusters. They may have gone before the topic was linked.
fn behind_the_start(
    groups: &BTreeMap<String, Commits>,
    starts: &AllStarts,
) -> impl Iterator<Item = String> {
    groups.iter().flat_map(|(group, commits)| {
        let is_behind = |(id, it): &(_, &groups::Commit)| starts.get(*id).is_some_and(|all| it.offset < all.source.start);
        commits.iter().filter(is_behind).map(move |(id, _)| {
            format!("the source has deleted records of {} that the group {group} had not read, so Weir lacks them too", id.topic)
        })
    })
}

type Spans = BTreeMap<Partition, Range<i64>>;

async fn spans(client: &Client, partitions: &[Partition]) -> Result<Spans> {
    if partitions.is_empty() {
        return Ok(Spans::new());
    }
    let starts = offsets(client, partitions, Bound::Start).await?;
    let ends = offsets(client, partitions, Bound::End).await?;
    Ok(ends.into_iter().map(|(id, end)| (id.clone(), starts[&id]..end)).collect())
}

async fn all_spans(client: &Client, topics: &[&str]) -> Result<(Layout, Spans)> {
    let layout = Layout::patiently(client, Some(topics)).await?;
    let all = layout.topics.iter().flat_map(|(name, it)| {
        (0..it.leaders.len() as i32).map(|index| Partition::new(name, index))
    });
    let spans = spans(client, &Vec::from_iter(all)).await?;
    Ok((layout, spans))
}

/// What lies at the source's last offset, in the partitions that have that offset on Weir too.
async fn last_records(client: &Client, all: &AllStarts) -> Result<BTreeMap<Partition, Found>> {
    let in_both = Vec::from_iter(
        all.iter().filter(|(_, it)| it.weir.start < it.source.end).map(|it| it.0.clone()),
    );
    let attempt = async |_| {
        let layout = layout_of(client, &in_both).await?;
        let asked =
            in_both.iter().map(|it| Ok((it, layout.leader(it)?))).collect::<Result<Vec<_>>>()?;
        let found = records_at(client, &asked, |it| Some(all[it].source.end - 1)).await;
        found.into_iter().map(|(id, it)| Ok((id.clone(), it.context(id)?))).collect()
    };
    client.persist(attempt).await
}

/// `None` if there are none.
pub fn some_of(all: impl IntoIterator<Item = impl ToString>) -> Option<String> {
    let mut all = all.into_iter();
    let named = Vec::from_iter(all.by_ref().take(MOST_NAMED).map(|it| it.to_string())).join("; ");
    match all.count() {
        0 => Some(named).filter(|it| !it.is_empty()),
        more => Some(format!("{named}; and {more} more")),
    }
}
