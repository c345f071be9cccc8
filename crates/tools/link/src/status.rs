//! Says how far each linked partition is copied, and what is not. It asks the clusters, and needs no running link.

use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::Result;
use futures::{StreamExt, stream};
use serde::Serialize;
use tokio::time::sleep;
use weir_client::Partition;

use crate::cluster::{Clusters, Endpoint};
use crate::differences::{Accepted, Check, Findings};
use crate::linked::Linked;
use crate::records::Outcomes;
use crate::rehearsal::Reach;
use crate::rights::Rights;
use crate::standing::{PartitionStatus, Stop};
use crate::survey::Surveyed;
use crate::topics::{Mode, Selection, Topics};
use crate::{Notes, deleted_keys};

/// Unless it is asked for. It reads a partition whole, and a link that crosses gaps by right has no need of it.
const COMPARES_FOR: Duration = Duration::from_secs(5);

#[derive(Serialize)]
pub struct Status {
    pub partitions: Vec<PartitionStatus>,
    /// The source's topics that are open for writes on Weir: promoted, or never linked.
    pub open: Vec<String>,
    /// What else would make a promotion refuse, even if the source stood still.
    pub differences: Vec<String>,
    pub notes: Notes,
}

pub async fn status(
    source: &Endpoint,
    weir: &Endpoint,
    selection: &Selection,
    accepted: &Accepted,
    compares_keys: bool,
) -> Result<Status> {
    let clusters = Clusters::connect(source, weir).await?;
    let (mut topics, mut notes) = (Topics::default(), Notes::new());
    topics.sync(&clusters, selection, Mode::Look, &mut notes).await?;
    let mut rights = Rights::default();
    rights.sync(&clusters, None, &mut notes).await;
    let check = Check {
        clusters: &clusters,
        topics: &topics,
        rights: &rights,
        accepted,
        reach: Reach::NextBatch,
    };
    let Findings { surveyed, mut partitions, differences } = check.run(&mut notes).await?;
    let stops = match compares_keys {
        true => deleted_keys::find(&clusters, &topics.linked).await?,
        false => stops_at_gaps(&clusters, &topics.linked, &surveyed, &mut notes).await,
    };
    for (partition, stop) in stops {
        if let Some(it) = partitions.get_mut(&partition) {
            it.stopped.get_or_insert(stop.to_string());
        }
    }
    let (partitions, open) =
        (partitions.into_values().collect(), topics.open.into_keys().collect());
    Ok(Status { partitions, open, differences, notes })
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
        behind.partition(|it| linked[&it.0.topic].keeping.is_compacted);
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
