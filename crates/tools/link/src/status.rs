//! Says how far each linked partition is copied, and what is not. It asks the clusters, and needs no running link.

use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::Result;
use futures::{StreamExt, stream};
use serde::Serialize;
use tokio::time::sleep;
use weir_client::Partition;

use crate::cluster::{Clusters, Endpoint};
use crate::records::Outcomes;
use crate::rights::Rights;
use crate::standing::Stop;
use crate::survey::{Surveyed, is_lasting, survey_patiently};
use crate::topics::{Linked, Mode, Selection, Topics};
use crate::{Notes, deleted_keys};

/// Unless it is asked for. It reads a partition whole, and a link that crosses gaps by right has no need of it.
const COMPARES_FOR: Duration = Duration::from_secs(5);

#[derive(Serialize)]
pub struct Status {
    pub partitions: Vec<PartitionStatus>,
    /// The source's topics that are open for writes on Weir: promoted, or never linked.
    pub open: Vec<String>,
    pub notes: Notes,
}

#[derive(Clone, Serialize)]
pub struct PartitionStatus {
    #[serde(flatten)]
    pub partition: Partition,
    /// Where the source's committed records end.
    pub source_end: Option<i64>,
    /// Where Weir's copy ends.
    pub copied: Option<i64>,
    /// Why it cannot be copied on.
    pub stopped: Option<String>,
    /// Why it could not just now.
    pub waiting: Option<String>,
}

pub async fn status(
    source: &Endpoint,
    weir: &Endpoint,
    selection: &Selection,
    compares_keys: bool,
) -> Result<Status> {
    let clusters = Clusters::connect(source, weir).await?;
    let (mut topics, mut notes) = (Topics::default(), Notes::new());
    topics.sync(&clusters, selection, Mode::Look, &mut notes).await?;
    Rights::default().sync(&clusters, false, &mut notes).await;
    let mut surveyed = survey_patiently(&clusters, &topics.linked).await?;
    let stops = match compares_keys {
        true => deleted_keys::find(&clusters, &topics.linked).await?,
        false => stops_at_gaps(&clusters, &topics.linked, &surveyed, &mut notes).await,
    };
    for (partition, stop) in stops {
        if let Some(Ok(it)) = surveyed.get_mut(&partition)
            && it.next.is_ok()
        {
            it.next = Err(stop);
        }
    }
    let partitions = surveyed.into_iter().map(|(partition, it)| PartitionStatus::of(partition, it));
    Ok(Status { partitions: partitions.collect(), open: topics.open, notes })
}

/// A link stops before a gap in which it has missed a tombstone, so only a partition that is behind can have done so.
async fn stops_at_gaps(
    clusters: &Clusters,
    linked: &Linked,
    surveyed: &Outcomes<Surveyed>,
    notes: &mut Notes,
) -> BTreeMap<Partition, Stop> {
    let behind = surveyed.iter().filter_map(|(id, it)| deleted_keys::behind(id, it.as_ref().ok()?));
    // The others seldom have a gap, so they get the time that is left, and no note.
    let (compacted, others): (Vec<_>, Vec<_>) =
        behind.partition(|it| linked[&it.0.topic].is_compacted);
    let found = stream::iter(compacted.iter().chain(&others)).map(async |&asked| {
        let stop = deleted_keys::find_ahead(clusters, asked, &linked[&asked.0.topic]).await;
        Some((asked.0.clone(), stop.ok()?))
    });
    let found =
        found.buffer_unordered(deleted_keys::COMPARED_AT_ONCE).take_until(sleep(COMPARES_FOR));
    let found = BTreeMap::from_iter(found.collect::<Vec<_>>().await.into_iter().flatten());
    notes.extend(compacted.iter().filter(|it| !found.contains_key(it.0)).map(|it| {
        format!(
            "topic {}: its keys could not be compared in a moment; if it does not catch up, see the link's log, or give --compare-keys",
            it.0.topic
        )
    }));
    found.into_iter().filter_map(|(partition, stop)| Some((partition, stop?))).collect()
}

impl PartitionStatus {
    pub(crate) fn unknown(partition: &Partition, why: String) -> Self {
        Self {
            partition: partition.clone(),
            source_end: None,
            copied: None,
            stopped: None,
            waiting: Some(why),
        }
    }

    pub(crate) fn of(partition: Partition, surveyed: Result<Surveyed>) -> Self {
        match surveyed {
            Ok(Surveyed { source, weir, next, .. }) => Self {
                partition,
                source_end: Some(source.end),
                copied: Some(weir.end),
                stopped: next.err().map(|it| it.to_string()),
                waiting: None,
            },
            Err(error) if is_lasting(&error) => Self {
                partition,
                source_end: None,
                copied: None,
                stopped: Some(format!("{error:#}")),
                waiting: None,
            },
            Err(error) => Self::unknown(&partition, format!("{error:#}")),
        }
    }

    /// In offsets.
    pub fn lag(&self) -> Option<i64> {
        Some((self.source_end? - self.copied?).max(0))
    }
}
