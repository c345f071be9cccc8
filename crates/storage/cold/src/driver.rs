//! The task that starts what the schedule grants. Ending it ends every download.

use std::pin::Pin;
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::{MaybeDone, join_all, maybe_done};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, sleep_until};
use weir_bucket::{IndexSource, Turn, locate, pointers_ahead};

use crate::abort_lists::download_list;
use crate::cache::stored_bytes;
use crate::download::download;
use crate::pages::PagesFor;
use crate::schedule::{Grant, Lookup};
use crate::shared::Shared;
use crate::throttle::Room;

/// A fetch asks for its partitions one after another. Waiting for the last lets them share a GET.
const GATHER: Duration = Duration::from_millis(1);
/// How often abandoned cursors and unused blocks are looked for.
const TIDY_INTERVAL: Duration = Duration::from_secs(1);
/// More lookups than this wait in the schedule.
const CONCURRENT_LOOKUPS: usize = 2048;
const CONCURRENT_PAGE_GETS: usize = 32;
/// For one cursor. They lead to about as many extents as are fetched while a slow page is.
const PAGES_AHEAD: usize = 32;

pub(crate) async fn drive(shared: Arc<Shared>) {
    let (mut downloads, mut lookups, mut pages) = (JoinSet::new(), JoinSet::new(), JoinSet::new());
    let mut lists = JoinSet::new();
    let mut next_tidy = Instant::now();
    let mut next_turn = MaybeDone::Gone;
    loop {
        // A task counts as running until it has been joined.
        while downloads.try_join_next().is_some() {}
        while lookups.try_join_next().is_some() {}
        while pages.try_join_next().is_some() {}
        while lists.try_join_next().is_some() {}
        let now = Instant::now();
        if next_tidy <= now {
            next_tidy = now + TIDY_INTERVAL;
            if shared.schedule().starves_a_reader() {
                shared.metrics.note_shortage(now);
            }
            let cursors = shared.schedule().close_abandoned(now);
            shared.metrics.cursors.set(cursors as u64);
            shared.schedule().searches.forget_the_gone();
            shared.pages.forget_the_gone();
            shared.schedule().cache.age();
        }
        while let Some(lookup) = shared.next_lookup(CONCURRENT_LOOKUPS - lookups.len()) {
            lookups.spawn(run_lookup(shared.clone(), lookup));
        }
        let most_pages = CONCURRENT_PAGE_GETS.min(shared.throttle().allowed());
        while pages.len() < most_pages
            && let Some(pointers) = shared.pages.next_get()
        {
            let shared = shared.clone();
            pages.spawn(async move {
                shared.pages.download(&pointers, |object, range| shared.read(object, range)).await
            });
        }
        while lists.len() < most_pages
            && let Some(key) = shared.pages.next_abort_list()
        {
            lists.spawn(download_list(shared.clone(), key));
        }
        // A GET is chosen only once the link has room, so a waiting consumer never queues behind reading ahead.
        let waits_for_the_link = loop {
            if matches!(next_turn, MaybeDone::Gone) {
                next_turn = maybe_done(shared.bucket.turn_to_get());
            }
            (&mut next_turn).now_or_never();
            let Some(mut turn) = Pin::new(&mut next_turn).take_output() else { break true };
            let Some(grant) = next_grant(&shared, now) else { break false };
            turn.asks_for(stored_bytes(&grant.extents));
            downloads.spawn(run_download(shared.clone(), grant, turn));
        };
        let is_short = shared.schedule().is_short_for_reading_ahead();
        shared.throttle().is_short_of_memory = is_short;

        let cursor_bytes = shared.schedule().weight();
        shared.metrics.cursor_bytes.set(cursor_bytes);
        let holds_anything = cursor_bytes + shared.metrics.cursors.get() + shared.budget.used() > 0;
        let opens_at = shared.throttle().opens_at();
        tokio::select! {
            biased;
            () = shared.work.notified() => {}
            () = &mut next_turn, if waits_for_the_link => {}
            Some(_) = downloads.join_next() => {}
            Some(_) = lookups.join_next() => {}
            Some(_) = pages.join_next() => {}
            Some(_) = lists.join_next() => {}
            () = sleep_until(opens_at), if opens_at > now => {}
            () = sleep_until(next_tidy), if holds_anything => {}
        }
        sleep(GATHER).await;
    }
}

fn next_grant(shared: &Shared, now: Instant) -> Option<Grant> {
    let room = shared.throttle().room(now, shared.is_sealing_behind());
    if room == Room::None {
        return None;
    }
    let grant = shared.schedule().grant(room == Room::ForAny)?;
    shared.throttle().note_started(now, stored_bytes(&grant.extents));
    Some(grant)
}

async fn run_download(shared: Arc<Shared>, grant: Grant, turn: Turn) {
    let outcomes = download(&shared, &grant.extents, grant.reservation, turn).await;
    shared.throttle().note_ended(stored_bytes(&grant.extents));
    shared.schedule().arrive(Instant::now(), grant.block, outcomes, grant.share);
}

async fn run_lookup(shared: Arc<Shared>, lookup: Lookup) {
    let pages = PagesFor(&shared.pages, lookup.consumer.user.for_cursors());
    let Lookup { ref history, partition, from, bytes_ahead, .. } = lookup;
    let found = locate(history, &pages, partition, from).await;
    let looks_ahead = found.is_ok() && bytes_ahead > 0 && shared.throttle().has_proved_itself();
    shared.schedule().finish_lookup(&lookup, found);
    // The cursor finds these in the cache. One that fails here is read again when it is needed.
    if looks_ahead
        && let Ok(ahead) = pointers_ahead(history, &pages, partition, from, bytes_ahead).await
    {
        join_all(ahead.iter().take(PAGES_AHEAD).map(|pointer| pages.page(pointer))).await;
    }
}
