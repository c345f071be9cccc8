//! Deletes the objects of compacted prefixes that have been replaced, or can never be recorded.
//!
//! Both kinds are found by listing their directory, so the catalog keeps no list of them.
//!
//! Invariant (I8): an object goes only if neither the horizon nor any catalog after it can need it.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tokio::time::{Instant, sleep};
use weir_bucket::{LISTING_PAGE, retry};
use weir_catalog::Catalog;
use weir_index::{ObjectKey, PREFIXES, PrefixName, SPREAD};
use weir_types::PartitionId;

use super::deletion::Pace;
use super::{Maintenance, Trouble};

/// An interrupted compaction's objects go once its partition has another revision. That is soon, unless
/// no round is due. So it gets one that changes nothing: at once if no round could write anything, or after this long.
const LONGEST_COMPACTION: Duration = Duration::from_secs(24 * 3600);

/// The names that may yet be recorded, and when each was first listed.
type Pending = BTreeMap<PrefixName, Instant>;

pub(super) async fn run(maintenance: &Maintenance<'_>) {
    sleep(maintenance.config.orphan_interval).await;
    let (mut pending, mut first) = (Pending::new(), somewhere(maintenance));
    loop {
        let result = search(maintenance, &pending, first.take()).await.map(|found| pending = found);
        for (&name, listed_at) in &pending {
            let catalog = maintenance.broker.catalog();
            let is_over = listed_at.elapsed() > LONGEST_COMPACTION
                || !may_get_a_round(&catalog, name.partition);
            if is_over && let Some(command) = catalog.void_compaction(name) {
                maintenance.broker.propose(command).await;
            }
        }
        maintenance.rest("old prefixes", result, maintenance.config.orphan_interval).await;
    }
}

/// Whether the partition has records that a round could write.
fn may_get_a_round(catalog: &Catalog, partition: PartitionId) -> bool {
    let history = catalog.history();
    let end = match catalog
        .stored_topic(partition.topic)
        .is_some_and(|it| it.settings.cleaning().is_some())
    {
        true => history.sealed_end(partition),
        false => history.compacted_end(partition),
    };
    catalog.start(partition).is_some_and(|start| start < end)
}

/// A long listing may outlast its leader. So each begins somewhere else, or the last keys might never have their turn.
fn somewhere(maintenance: &Maintenance<'_>) -> Option<String> {
    let catalog = maintenance.broker.catalog();
    let objects = catalog.history().prefixes().flat_map(|it| it.table.objects());
    let keys = BTreeSet::from_iter(objects.map(|it| it.key));
    let nth = maintenance.config.seed as usize % keys.len().max(1);
    keys.iter().nth(nth).filter(|_| keys.len() > LISTING_PAGE).map(ToString::to_string)
}

async fn search(
    maintenance: &Maintenance<'_>,
    earlier: &Pending,
    mut after: Option<String>,
) -> Result<Pending, Trouble> {
    let mut pending = Pending::new();
    let own = format!("{PREFIXES}c{}-", maintenance.broker.catalog().cluster());
    while maintenance.broker.catalog().cluster_version().has_compaction() {
        let listed = retry(|| maintenance.bucket.list(&own, after.as_deref())).await?;
        let Some(last) = listed.last() else { break };
        let archived = maintenance.archived_catalog().await;
        let Some(horizon) = maintenance.horizon(&archived) else { break };
        let mut doomed = Vec::new();
        for key in listed.iter().filter_map(|listed| ObjectKey::parse(&listed.key)) {
            let Some(name) = key.prefix_name() else { continue };
            if archived.may_record_prefix(name) {
                pending.insert(name, earlier.get(&name).copied().unwrap_or_else(Instant::now));
            } else if !archived.may_need_prefix(name) && !horizon.may_need_prefix(name) {
                doomed.push(key);
            }
        }
        maintenance.delete(&archived, &[doomed], &Pace::default()).await?;
        if listed.len() < LISTING_PAGE {
            break;
        }
        after = Some(last.key.clone());
        sleep(maintenance.config.orphan_page_pause / SPREAD).await;
    }
    Ok(pending)
}
