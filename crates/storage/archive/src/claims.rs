//! Looks for a restore's or a revival's claim where a catalog would write next.
//!
//! Maintenance finds one only when it has something to archive, and only while the catalog has a
//! leader. Until then the shards would acknowledge records that can never be sealed.

use std::collections::BTreeSet;

use weir_bucket::Bucket;
use weir_catalog::{ArchiveError, ArchiveSegmentNumber, Body, Catalog, Claim};

use crate::store::Archive;

/// A catalog that has lost its archive is a segment or two short of the claim.
const MOST_SEGMENTS: usize = 32;

/// One GET, unless the archive is ahead of `catalog`.
pub async fn look_for_a_claim(
    bucket: &dyn Bucket,
    catalog: &Catalog,
) -> Result<Option<Claim>, ArchiveError> {
    let mut among = BTreeSet::new();
    for number in (catalog.archive_end().next_segment.0..).take(MOST_SEGMENTS) {
        let number = ArchiveSegmentNumber(number);
        let segment = Archive::of(bucket, catalog.founding()).segment(number).await?;
        // What followed the claim may have been pruned, which only a revived catalog does.
        if segment.is_none() && !among.is_empty() {
            match Archive::of(bucket, catalog.founding()).check_never_pruned(number).await {
                Err(ArchiveError::Overtaken { .. }) => return Ok(Some(Claim::Revived)),
                checked => checked?,
            }
        }
        let Some(segment) = segment.filter(|it| it.founding.cluster == catalog.cluster()) else {
            break;
        };
        match segment.body {
            _ if segment.generation > catalog.generation() => {
                return Ok(Some(Claim::Restored(segment.generation)));
            }
            Body::Revival { up, .. } => among.extend(up),
            Body::CarriedOver { .. } => {}
            _ if !among.is_empty() => return Ok(Some(Claim::Revived)),
            Body::Founding | Body::Commands(_) | Body::Claim { .. } | Body::Growth { .. } => {}
        }
    }
    Ok((!among.is_empty()).then_some(Claim::Unused { up: among }))
}
