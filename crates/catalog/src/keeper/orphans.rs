//! Deletes the objects that were uploaded and can never be recorded.
//!
//! A listing only suggests where to look: each key is judged against an archived catalog (I8), and
//! one that cannot be judged is left alone. The listing repeats for ever, because a PUT can land
//! at any time after it was given up.

use tokio::time::sleep;
use weir_tier::{Judge, Listed, OBJECTS, ObjectKey, Verdict, retry};

use super::{Keeper, Trouble};

pub(super) async fn run(keeper: &Keeper<'_>) {
    // A change of leader is what makes orphans, but their ranges are not yet sealed again.
    sleep(keeper.config.orphan_interval).await;
    loop {
        let result = search(keeper).await;
        keeper.rest("orphans", result, keeper.config.orphan_interval).await;
    }
}

async fn search(keeper: &Keeper<'_>) -> Result<(), Trouble> {
    let (mut after, mut result) = (None, Ok(()));
    loop {
        // A pass over petabytes takes days, so an outage must not send it back to the start.
        let mut page = match retry(|| keeper.bucket.list(OBJECTS, after.as_deref())).await {
            Ok(page) => page,
            Err(error) => {
                keeper.rest("orphans", Err(error.into()), keeper.config.orphan_interval).await;
                continue;
            }
        };
        if page.is_empty() {
            return result;
        }
        result = result.and(clear_page(keeper, &page).await);
        after = page.pop().map(|last| last.key);
        sleep(keeper.config.orphan_page_pause).await;
    }
}

async fn clear_page(keeper: &Keeper<'_>, page: &[Listed]) -> Result<(), Trouble> {
    let _turn = keeper.deleting.lock().await;
    let archived = keeper.archived_catalog().await;
    let mut judge = Judge::new(keeper.bucket, archived.history(), archived.generation());
    let mut orphans = Vec::new();
    for listed in page {
        let Some(key) = ObjectKey::parse(&listed.key) else { continue };
        let incarnation = archived.progress(key.range.shard).incarnation;
        if matches!(judge.verdict(&key, incarnation).await?, Verdict::Orphan) {
            orphans.push(key);
        }
    }
    keeper.delete(&archived, &[orphans]).await
}
