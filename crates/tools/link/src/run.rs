//! Runs a link until it is stopped: a thread for each lane of partitions, and chores for all that is not records.
//!
//! Only bad input at its start ends it. It waits for a cluster that is down, and any later failure is logged once, and tried again.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::net::SocketAddr;
use std::num::NonZero;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, anyhow};
use tokio::net::TcpListener;
use tokio::sync::watch;
use tokio::time::{Instant, sleep};
use weir_client::{Partition, is_down};

use crate::Notes;
use crate::cluster::{Clusters, Endpoint};
use crate::groups::{self, Commits};
use crate::lane::Lane;
use crate::linked::{self, Linked};
use crate::metrics::Board;
use crate::rights::Rights;
use crate::topics::{Mode, Selection, Topics};
use crate::trims;

const CHORES_EVERY: Duration = Duration::from_secs(1);
/// In a large cluster a chore rests this many times as long as it took, up to the next.
const RESTS_FOR: u32 = 4;
const LONGEST_REST: Duration = Duration::from_secs(10);
const POST_EVERY: Duration = Duration::from_millis(100);
const PROGRESS_EVERY: Duration = Duration::from_secs(10);
/// A lane soon turns to the partitions that can be copied, and comes back to the others.
const LANES_PATIENCE: Duration = Duration::from_secs(2);

pub struct RunOptions {
    pub selection: Selection,
    pub threads: NonZero<usize>,
    pub reuses_names: bool,
    pub metrics: Option<SocketAddr>,
}

pub async fn run(source: &Endpoint, weir: &Endpoint, options: RunOptions) -> Result<()> {
    let (board, selection) = (Board::default(), &options.selection);
    if let Some(address) = options.metrics {
        let listener = TcpListener::bind(address).await;
        tokio::spawn(board.clone().serve(
            listener.with_context(|| format!("cannot listen on {address}; check --metrics"))?,
        ));
    }
    let (mut topics, mode) =
        (Topics::default(), Mode::Create { reuses_names: options.reuses_names });
    let clusters = &once_both_are_up(async || {
        let clusters = Clusters::connect(source, weir).await?;
        topics.sync(&clusters, selection, mode, &mut Notes::new()).await?;
        Ok(clusters)
    })
    .await?;
    tracing::info!("{} topics of {} are linked", topics.linked.len(), source.bootstrap);

    let (publisher, linked) = watch::channel(Arc::new(topics.linked.clone()));
    let (alive, mut ended) = tokio::sync::mpsc::channel::<()>(1);
    for number in 0..options.threads.get() {
        let clusters = clusters.another(LANES_PATIENCE);
        let (linked, board, alive) = (linked.clone(), board.clone(), alive.clone());
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        std::thread::Builder::new().name(format!("lane-{number}")).spawn(move || {
            let lane = copy(&clusters, (number, options.threads.get()), linked, &board);
            let _ =
                std::panic::catch_unwind(std::panic::AssertUnwindSafe(|| runtime.block_on(lane)));
            let _ = alive.try_send(());
        })?;
    }

    let current = || linked.borrow().clone();
    let (mut seen, mut rights) = (BTreeMap::new(), Rights::default());
    let [for_groups, for_trims, for_rights] = &[(); 3].map(|()| clusters.another(weir.patience));
    tokio::select! {
        _ = ended.recv() => Err(anyhow!("a thread of the link has failed")),
        never = repeat(async |notes| {
            topics.sync(clusters, selection, mode, notes).await?;
            let open = topics.open.keys();
            notes.extend(open.map(|it| format!("topic {it} is not copied, since it is open for writes on Weir")));
            if *current() != topics.linked {
                publisher.send_replace(Arc::new(topics.linked.clone()));
            }
            Ok(())
        }) => match never {},
        never = repeat(async |notes| copy_groups(for_groups, &current(), &board, &mut seen, notes).await) => match never {},
        never = repeat(async |_| {
            let linked = current();
            trims::follow(&for_trims.weir, &linked, &trims::due(for_trims, &linked, &board.copied()).await?).await
        }) => match never {},
        never = repeat(async |notes| {
            // What is done to a source that has been left must not reach Weir's users.
            if let Some(topic) = current().values().next().map(|it| it.id) {
                rights.sync(for_rights, Some(topic), notes).await;
            }
            Ok(())
        }) => match never {},
        never = repeat(async |notes| {
            let stopped = board.partitions().into_iter().filter_map(|it| Some((it.partition, it.stopped?)));
            notes.extend(stopped.map(|(partition, why)| format!("{partition} has stopped: {why}")));
            Ok(())
        }) => match never {},
        never = show_progress(&board) => match never {},
    }
}

/// A broker hangs up when it stops, but also on a client without a login. So any failure but that of a
/// cluster which is down gets one more try.
async fn once_both_are_up<T>(mut start: impl AsyncFnMut() -> Result<T>) -> Result<T> {
    let (mut was_refused, mut logged_at) = (false, None::<Instant>);
    loop {
        let error = match start().await {
            Ok(started) => return Ok(started),
            Err(error) => error,
        };
        let was_refused_before = std::mem::replace(&mut was_refused, !is_down(&error));
        if was_refused && was_refused_before {
            return Err(error);
        }
        if !was_refused && logged_at.is_none_or(|it| it.elapsed() >= PROGRESS_EVERY) {
            tracing::warn!("waiting for a cluster that is down: {error:#}");
            logged_at = Some(Instant::now());
        }
        sleep(CHORES_EVERY).await;
    }
}

async fn copy(
    clusters: &Clusters,
    (number, lanes): (usize, usize),
    mut news: watch::Receiver<Arc<Linked>>,
    board: &Board,
) -> Infallible {
    // A topic's partitions go to the lanes in turn.
    let is_own = |it: &Partition| {
        let first =
            BuildHasherDefault::<DefaultHasher>::default().hash_one(&it.topic) as usize % lanes;
        (first + it.index as usize) % lanes == number
    };
    let (mut lane, mut linked, mut posted) = (Lane::default(), Arc::default(), Instant::now());
    news.mark_changed();
    loop {
        if news.has_changed().unwrap_or(false) {
            linked = news.borrow_and_update().clone();
            lane.assign(&linked, linked::partitions(&linked).filter(is_own));
        }
        lane.round(clusters, &linked).await;
        if posted.elapsed() >= POST_EVERY {
            board.post(number, &lane);
            posted = Instant::now();
        }
    }
}

async fn copy_groups(
    clusters: &Clusters,
    linked: &Linked,
    board: &Board,
    seen: &mut BTreeMap<String, Commits>,
    notes: &mut Notes,
) -> Result<()> {
    let all = groups::all(&clusters.source, linked, false)
        .await
        .context("groups are not copied: at the source")?;
    let mut copied = board.copied();
    copied.retain(|id, _| linked.get(&id.topic).is_some_and(|it| it.is_current));
    let mut before = std::mem::take(seen);
    for group in all {
        let name = group.listing.name;
        let mut last = before.remove(&name).unwrap_or_default();
        let outcome = async {
            let now = group.commits.context("at the source")?;
            if !now.is_empty() {
                groups::copy(clusters, linked, (&name, &now, Some(&last)), &copied, notes).await?;
            }
            // A rewind in any other partition is yet to be followed.
            last.extend(now.into_iter().filter(|it| copied.contains_key(&it.0)));
            anyhow::Ok(())
        };
        if let Err(error) = outcome.await {
            notes.insert(format!("group {name} is not copied so far: {error:#}"));
        }
        seen.insert(name, last);
    }
    Ok(())
}

/// Logs each note when it first comes up.
async fn repeat(mut chore: impl AsyncFnMut(&mut Notes) -> Result<()>) -> Infallible {
    let mut logged = Notes::new();
    loop {
        let (began, mut notes) = (Instant::now(), Notes::new());
        if let Err(error) = chore(&mut notes).await {
            notes.insert(format!("{error:#}"));
        }
        notes.difference(&logged).for_each(|note| tracing::warn!("{note}"));
        logged = notes;
        sleep((began.elapsed() * RESTS_FOR).clamp(CHORES_EVERY, LONGEST_REST)).await;
    }
}

async fn show_progress(board: &Board) -> Infallible {
    let mut bytes = 0;
    loop {
        sleep(PROGRESS_EVERY).await;
        let (all, before) =
            (board.partitions(), std::mem::replace(&mut bytes, board.bytes_copied()));
        let rate = (bytes - before) as f64 / PROGRESS_EVERY.as_secs_f64() / 1e6;
        let lag: i64 = all.iter().filter_map(|it| it.lag()).sum();
        let stopped = all.iter().filter(|it| it.stopped.is_some()).count();
        let waiting =
            Vec::from_iter(all.iter().filter_map(|it| Some((&it.partition, it.waiting.as_ref()?))));
        let why = waiting.first().map(|(partition, why)| format!(", such as {partition}: {why}"));
        tracing::info!(
            "{rate:.1} MB/s, {lag} offsets behind; of {} partitions, {stopped} have stopped and {} wait{}",
            all.len(),
            waiting.len(),
            why.unwrap_or_default()
        );
    }
}
