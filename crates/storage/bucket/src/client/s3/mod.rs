//! The client for S3 and its look-alikes.
//!
//! Each call makes a `request`, sends it by `http`, and believes only what the [`Answer`] proves.

mod config;
mod credentials;
mod early_hedge;
mod hedge;
mod http;
mod lean_client;
mod put_client;
mod request;
mod resolver;

use std::convert::Infallible;
use std::ops::Range;
use std::sync::{Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use futures::{FutureExt, StreamExt};
use reqwest::Body;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, timeout};
use weir_index::Pace;
use weir_types::{Histogram, Timestamp};

pub use self::config::BucketConfig;
use self::early_hedge::{EarlyHedges, Standstill};
use self::hedge::Hedges;
use self::http::{Connection, Http};
pub use self::put_client::{PutWriter, PutWriters};
use self::request::{Request, checksum};
use super::answer::{Answer, Ending, Receipt, WHOLE};
use super::downlink::{Downlink, Line, Turn};
use super::silence::{SHORTEST_SILENCE, SentAt, no_answer, unless_silent};
use super::{Bucket, BucketCounts, BucketError, KEYS_PER_DELETE, LISTING_PAGE, Listed, Pacer};

/// After many deletions S3 gives short or empty pages that are not the last. More than this is a loop.
const MOST_SHORT_PAGES: usize = 1000;
/// So short an answer is little more than its head, and waits for no turn. Uploads are confirmed by such.
const NEGLIGIBLE_BYTES: u64 = 2048;

/// Each has connections of its own, so that uploads need not queue behind cold reads (I10).
pub struct S3Bucket {
    http: Http,
    /// `None` if its GETs have no bound.
    line: Option<Line>,
    hedges: Hedges,
    early_hedges: EarlyHedges,
    counts: Mutex<BucketCounts>,
    latencies: Mutex<BucketLatencies>,
    /// The date of the last answer that was believed.
    date: Mutex<Option<Timestamp>>,
}

/// Of the requests that have ended, well or not. A PUT that Weir paces is timed from its last byte.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct BucketLatencies {
    pub put: Histogram,
    /// Until the first byte, so that it does not depend on the size.
    pub get: Histogram,
    pub list: Histogram,
    pub delete: Histogram,
}

type Operation = fn(&mut BucketLatencies) -> &mut Histogram;

impl S3Bucket {
    /// Sends no request: a broker must start while the bucket is down.
    pub fn new(config: &BucketConfig) -> Result<Self, BucketError> {
        let (hedges, early_hedges, counts, latencies, date) = Default::default();
        Ok(Self {
            http: Http::new(config)?,
            line: None,
            hedges,
            early_hedges,
            counts,
            latencies,
            date,
        })
    }

    /// Not behind a proxy, nor for a hedge that needs a new connection.
    pub fn writing_puts_by(mut self, writers: PutWriters) -> Result<Self, BucketError> {
        self.http.write_puts_by(writers)?;
        Ok(self)
    }

    /// Its GETs keep within that link's bound, together with those of its other clients.
    pub fn sharing(self, downlink: &Downlink) -> Self {
        Self { line: Some(Line::new(downlink)), ..self }
    }

    pub fn counts(&self) -> BucketCounts {
        *self.count()
    }

    pub fn latencies(&self) -> BucketLatencies {
        self.latencies.lock().unwrap_or_else(PoisonError::into_inner).clone()
    }

    fn note_latency(&self, operation: Operation, since: Instant) {
        let mut latencies = self.latencies.lock().unwrap_or_else(PoisonError::into_inner);
        operation(&mut latencies).record(since.elapsed(), 1);
    }

    fn count(&self) -> MutexGuard<'_, BucketCounts> {
        self.counts.lock().unwrap_or_else(PoisonError::into_inner)
    }

    fn with_prefix(&self, key: &str) -> String {
        format!("{}{key}", self.http.target.prefix)
    }

    async fn put(
        &self,
        key: &str,
        parts: &[Bytes],
        pace: Option<Pacer>,
    ) -> Result<(), BucketError> {
        let (size, checksum) = (parts.iter().map(|it| it.len() as u64).sum(), &checksum(parts));
        let request = &self.http.target.put(&self.with_prefix(key), size, checksum);
        let send = |connection, pace: Option<Pacer>, sent_at: SentAt, watch: Standstill| async move {
            self.count().puts += 1;
            let at_once = || Pacer::new(Pace { bytes: size, over: Duration::ZERO });
            let pieces = pace.unwrap_or_else(at_once).dole_out(parts.to_vec());
            let pieces = watch.watch(pieces);
            let pieces = pieces.inspect(move |_| sent_at.renew()).map(Ok::<_, Infallible>);
            let put = async {
                let head = self.http.send(connection, request, Body::wrap_stream(pieces)).await?;
                self.http.receive(request, head).await?.to_put(checksum)
            };
            match put.await.map_err(|error| self.failed(error))? {
                Receipt::Stored => Ok(()),
                Receipt::Unproven => {
                    let ending = Ending::of(parts);
                    ending.settle(self.get(key, Some(ending.range.clone())).await)
                }
            }
        };
        let (began, sent_at, is_paced) = (Instant::now(), SentAt::now(), pace.is_some());
        let standstill = Standstill::begin();
        let first = send(Connection::Any, pace, sent_at.clone(), standstill.clone());
        let first = unless_silent(size, &sent_at, first);
        let again = |connection| send(connection, None, SentAt::now(), Standstill::begin());
        let first = first.map(|it| it.unwrap_or_else(|| Err(self.failed(no_answer()))));
        let first = self.hedges.race(first, &sent_at, || again(Connection::New));
        let outcome = self.early_hedges.race(size, first, &standstill, || again(Connection::Any));
        let outcome = outcome.await;
        self.note_latency(|it| &mut it.put, if is_paced { sent_at.get() } else { began });
        outcome.inspect(|()| self.count().put_bytes += size)
    }

    /// Makes a request that has little or no body, and gives what `judge` makes of the answer.
    async fn ask<T>(
        &self,
        operation: Operation,
        (request, body): (Request, Bytes),
        turn: Turn,
        judge: impl FnOnce(Answer) -> Result<T, BucketError>,
    ) -> Result<T, BucketError> {
        let (began, sent) =
            (Instant::now(), self.http.send(Connection::Any, &request, body.into()));
        let head = timeout(SHORTEST_SILENCE, sent).await.unwrap_or_else(|_| Err(no_answer()));
        self.note_latency(operation, began);
        let judged = async {
            let answer = self.http.receive_in_turn(turn, &request, head?).await?;
            let (date, outcome) = (answer.date(), judge(answer));
            if outcome.as_ref().err().is_none_or(BucketError::is_an_answer) {
                *self.date.lock().unwrap_or_else(PoisonError::into_inner) = date;
            }
            outcome
        };
        judged.await.map_err(|error| self.failed(error))
    }

    fn failed(&self, error: BucketError) -> BucketError {
        self.count().errors += u64::from(!error.is_an_answer());
        self.http.credentials.explain(error)
    }
}

#[async_trait]
impl Bucket for S3Bucket {
    async fn create(&self, key: &str, parts: Vec<Bytes>) -> Result<(), BucketError> {
        self.put(key, &parts, None).await
    }

    async fn create_at(
        &self,
        pace: Pacer,
        key: &str,
        parts: Vec<Bytes>,
    ) -> Result<(), BucketError> {
        self.put(key, &parts, Some(pace)).await
    }

    async fn get(&self, key: &str, range: Option<Range<u64>>) -> Result<Bytes, BucketError> {
        let range = range.unwrap_or(WHOLE);
        let turn = match range.end.saturating_sub(range.start) {
            ..=NEGLIGIBLE_BYTES => Turn::default(),
            _ => self.turn_to_get().await,
        };
        self.get_in_turn(turn, key, range).await
    }

    async fn turn_to_get(&self) -> Turn {
        match &self.line {
            Some(line) => line.turn().await,
            None => Turn::default(),
        }
    }

    async fn get_in_turn(
        &self,
        mut turn: Turn,
        key: &str,
        range: Range<u64>,
    ) -> Result<Bytes, BucketError> {
        self.count().gets += 1;
        turn.asks_for(range.end.saturating_sub(range.start));
        let request = (self.http.target.get(&self.with_prefix(key), range.clone()), Bytes::new());
        let bytes = self.ask(|it| &mut it.get, request, turn, |it| it.to_get(&range)).await?;
        self.count().get_bytes += bytes.len() as u64;
        Ok(bytes)
    }

    async fn list(&self, prefix: &str, after: Option<&str>) -> Result<Vec<Listed>, BucketError> {
        let (target, prefix) = (&self.http.target, self.with_prefix(prefix));
        let start = after.map(|key| self.with_prefix(key)).unwrap_or_default();
        let (mut listed, mut last, mut token) = (Vec::new(), start.clone(), String::new());
        for _ in 0..MOST_SHORT_PAGES {
            self.count().lists += 1;
            let request = (target.list(&prefix, &start, &token), Bytes::new());
            let page = self
                .ask(|it| &mut it.list, request, Turn::default(), |it| it.to_list(&prefix, &last))
                .await?;
            last = page.objects.last().map_or(last, |it| it.key.clone());
            // Consoles and copying tools make an empty object for a folder.
            for Listed { key, size } in page.objects.iter().filter(|it| !it.key.ends_with('/')) {
                listed.push(Listed { key: key[target.prefix.len()..].into(), size: *size });
            }
            match page.token.filter(|_| listed.len() < LISTING_PAGE) {
                Some(next) if next == token => break,
                Some(next) => token = next,
                None => {
                    listed.truncate(LISTING_PAGE);
                    return Ok(listed);
                }
            }
        }
        Err(self.failed(BucketError::Unavailable("a listing has no last page".into())))
    }

    async fn delete(&self, keys: &[String]) -> Result<(), BucketError> {
        for batch in keys.chunks(KEYS_PER_DELETE) {
            self.count().deletes += 1;
            let keys = Vec::from_iter(batch.iter().map(|key| self.with_prefix(key)));
            let request = self.http.target.delete(&keys);
            self.ask(|it| &mut it.delete, request, Turn::default(), |it| it.to_delete(&keys))
                .await?;
        }
        Ok(())
    }

    fn time(&self) -> Option<Timestamp> {
        *self.date.lock().unwrap_or_else(PoisonError::into_inner)
    }
}
