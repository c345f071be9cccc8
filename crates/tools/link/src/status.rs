//! Says how far each linked partition is copied, and what is not. It asks the clusters, and needs no running link.

use anyhow::Result;
use serde::Serialize;
use weir_client::Partition;

use crate::cluster::{Clusters, Endpoint};
use crate::rights::Rights;
use crate::survey::{Surveyed, is_lasting, survey_patiently};
use crate::topics::{Mode, Selection, Topics};
use crate::{Notes, deleted_keys};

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
    if compares_keys {
        for (partition, stop) in deleted_keys::find(&clusters, &topics.linked).await? {
            if let Some(Ok(it)) = surveyed.get_mut(&partition)
                && it.next.is_ok()
            {
                it.next = Err(stop);
            }
        }
    }
    let partitions = surveyed.into_iter().map(|(partition, it)| PartitionStatus::of(partition, it));
    Ok(Status { partitions: partitions.collect(), open: topics.open, notes })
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
