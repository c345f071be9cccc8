//! The task that starts what the schedule grants. Ending it ends every download.

use std::sync::Arc;
use std::time::Duration;

use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, sleep_until};

use crate::cache::weight;
use crate::download::download;
use crate::reader::Shared;
use crate::schedule::{Grant, Locate};

/// A fetch asks for its partitions one after another. Waiting for the last lets them share a GET.
const GATHER: Duration = Duration::from_millis(1);
const SWEEP: Duration = Duration::from_secs(1);
/// More searches than this wait in the schedule.
const CONCURRENT_SEARCHES: usize = 1024;

pub(crate) async fn drive(shared: Arc<Shared>) {
    let (mut downloads, mut searches) = (JoinSet::new(), JoinSet::new());
    let mut next_sweep = Instant::now();
    loop {
        while downloads.try_join_next().or_else(|| searches.try_join_next()).is_some() {}
        let now = Instant::now();
        if next_sweep <= now {
            next_sweep = now + SWEEP;
            let streams = shared.schedule().sweep(now);
            shared.meters.streams.set(streams as u64);
        }
        while searches.len() < CONCURRENT_SEARCHES
            && let Some(locate) = shared.next_search()
        {
            searches.spawn(search(shared.clone(), locate));
        }
        while let Some(grant) = next_grant(&shared, downloads.len(), now) {
            downloads.spawn(fetch(shared.clone(), grant));
        }

        let stream_bytes = shared.schedule().weight();
        shared.meters.stream_bytes.set(stream_bytes);
        let is_sweeping = stream_bytes > 0 || shared.meters.streams.get() > 0;
        let opens_at = shared.throttle().opens_at();
        tokio::select! {
            biased;
            () = shared.work.notified() => {}
            Some(_) = downloads.join_next() => {}
            Some(_) = searches.join_next() => {}
            () = sleep_until(opens_at), if opens_at > now => {}
            () = sleep_until(next_sweep), if is_sweeping => {}
        }
        sleep(GATHER).await;
    }
}

fn next_grant(shared: &Shared, running: usize, now: Instant) -> Option<Grant> {
    let most = (shared.config.downloads / if shared.is_uploading() { 8 } else { 1 }).max(1);
    if running >= most || shared.throttle().opens_at() > now {
        return None;
    }
    // The last quarter is kept for readers that are waiting.
    let grant = shared.schedule().grant(running < most - most / 4)?;
    shared.throttle().charge(now, weight(&grant.extents));
    Some(grant)
}

async fn fetch(shared: Arc<Shared>, grant: Grant) {
    let outcomes = download(&shared, &grant.extents, grant.reservation).await;
    shared.schedule().cache.arrive(grant.block, outcomes);
}

async fn search(shared: Arc<Shared>, locate: Locate) {
    let found = locate.history.locate(&shared.pages, locate.partition, locate.from).await;
    shared.schedule().located(&locate, found);
}
