//! Keeps whatever a restore could need for one backup window longer, so that a copy of the bucket
//! which takes no longer than that holds a whole cluster.
//!
//! Invariant: nothing is deleted that the *horizon* needs, which is a catalog that was archived at
//! least a window ago. Catalogs wait for that in the bucket, with the time in their keys, so a change
//! of leader does not begin the wait again. A wrong clock changes only how long the wait is.

use std::sync::Arc;

use weir_bucket::{Bucket, LISTING_PAGE, retry};
use weir_catalog::{ArchiveError, Catalog};
use weir_types::{CatalogVersion, ClusterId, Generation, Offset, PartitionId, Timestamp};

use super::{Maintenance, Trouble};

/// A deletion may wait for two steps beyond the window.
const STEPS_PER_WINDOW: u32 = 16;

pub(super) async fn run(maintenance: &Maintenance<'_>) {
    let (window, chores) = (maintenance.config.backup_window, maintenance.config.chore_interval);
    if window.is_zero() {
        return;
    }
    loop {
        let result = advance(maintenance).await;
        let wait = match result {
            Ok(true) => chores.max(window / STEPS_PER_WINDOW),
            Ok(false) | Err(_) => chores,
        };
        maintenance.rest("backup window", result.map(drop), wait).await;
    }
}

impl Maintenance<'_> {
    /// `None` if no catalog is known to be old enough, and so all that was ever named must stay.
    pub(super) fn horizon(&self, archived: &Arc<Catalog>) -> Option<Arc<Catalog>> {
        match self.has_window() {
            true => self.horizon.lock().expect("no holder panics").clone(),
            false => Some(archived.clone()),
        }
    }

    fn has_window(&self) -> bool {
        !self.config.backup_window.is_zero()
    }
}

/// Where the partition's sealed extents begin to be needed, by either catalog. `None` if both have deleted its topic.
pub(super) fn start(horizon: &Catalog, archived: &Catalog, id: PartitionId) -> Option<Offset> {
    let had_its_topic = horizon.start(PartitionId::new(id.topic, 0)).is_some();
    let is_newer = had_its_topic || id.topic >= horizon.next_topic_id();
    match (horizon.uncompacted_start(id), archived.uncompacted_start(id)) {
        (Some(then), now) => Some(now.map_or(then, |now| now.min(then))),
        (None, None) if !is_newer => None,
        (None, _) => Some(Offset(0)),
    }
}

/// The name of a catalog that waits to be the horizon.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Dated {
    generation: Generation,
    version: CatalogVersion,
    archived_by: Timestamp,
}

fn folder(cluster: ClusterId) -> String {
    format!("horizons/c{cluster}/")
}

/// How early a copy may have begun, by the cluster's own window: when its horizon was archived.
pub(crate) async fn time_of_horizon(
    bucket: &dyn Bucket,
    cluster: ClusterId,
) -> Result<Option<Timestamp>, ArchiveError> {
    let (folder, mut after, mut all) = (folder(cluster), None::<String>, Vec::new());
    loop {
        let page = retry(|| bucket.list(&folder, after.as_deref())).await?;
        all.extend(page.iter().filter_map(|it| Dated::parse(it.key.strip_prefix(&folder)?)));
        let Some(last) = page.get(LISTING_PAGE - 1) else { break };
        after = Some(last.key.clone());
    }
    // A copy that no deletion reaches has every one that there ever was.
    Ok(all.iter().rev().take(2 * STEPS_PER_WINDOW as usize).map(|it| it.archived_by).min())
}

/// Returns false if it is too early to try.
async fn advance(maintenance: &Maintenance<'_>) -> Result<bool, Trouble> {
    let (bucket, broker) = (maintenance.bucket, maintenance.broker);
    let archived = maintenance.archived_catalog().await;
    let walls = broker.wall().zip(broker.latest_wall());
    let Some((now, latest)) = walls.filter(|_| maintenance.has_window()) else {
        return Ok(false);
    };
    let (window, generation) = (maintenance.config.backup_window, archived.generation());
    let folder = folder(archived.cluster());
    let listed = retry(|| bucket.list(&folder, None)).await?;
    let all = listed.iter().filter_map(|it| Dated::parse(it.key.strip_prefix(&folder)?));
    let all = Vec::from_iter(all);
    let newest_by = |time| {
        all.iter().filter(|it| it.generation == generation && it.archived_by <= time).max().copied()
    };

    // One that a clock has dated far ahead would keep an idle cluster from deleting.
    if newest_by(latest + window).is_none_or(|it| it.version < archived.version()) {
        let dated = Dated { generation, version: archived.version(), archived_by: latest };
        maintenance.check_standing().await?;
        maintenance.archive().write_catalog(&dated.key(&folder), &archived).await?;
    }

    let known = maintenance.horizon(&archived).map(|it| it.version());
    let Some(due) = newest_by(now - window).filter(|it| Some(it.version) > known) else {
        return Ok(true);
    };
    let mut stale = Vec::new();
    match maintenance.archive().read_catalog(due.key(&folder)).await {
        Err(ArchiveError::Corrupt { key } | ArchiveError::Missing { key }) => stale.push(key),
        horizon => {
            *maintenance.horizon.lock().expect("no holder panics") = Some(Arc::new(horizon?));
            stale.extend(all.iter().filter(|&&it| it < due).map(|it| it.key(&folder)));
        }
    }
    if !stale.is_empty() {
        retry(|| bucket.delete(&stale)).await?;
    }
    Ok(true)
}

impl Dated {
    fn key(self, folder: &str) -> String {
        format!("{folder}{:019}-g{}-v{}", self.archived_by.0.max(0), self.generation, self.version)
    }

    fn parse(name: &str) -> Option<Self> {
        let (time, rest) = name.split_once("-g")?;
        let (generation, version) = rest.split_once("-v")?;
        Some(Self {
            generation: Generation(generation.parse().ok()?),
            version: CatalogVersion(version.parse().ok()?),
            archived_by: Timestamp(time.parse().ok()?),
        })
    }
}
