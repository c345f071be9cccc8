//! What the admin port shows: Prometheus metrics, and the status page.
//!
//! All of it is worked out when somebody asks, on the background threads. However many ask, the
//! node gives a few samples a second at most.

mod exposition;
mod lag;
mod metrics;
mod overview;
mod reading;

use std::sync::Arc;
use std::time::{Duration, Instant};

use axum::extract::State;
use axum::http::header::{CONTENT_SECURITY_POLICY, CONTENT_TYPE};
use axum::response::{Html, IntoResponse};
use axum::routing::get;
use axum::{Json, Router};
use tokio::sync::Mutex;
use weir_cold::ColdReader;
use weir_log::LogReader;
use weir_tier::S3Bucket;

use self::overview::Overview;
use self::reading::{Detail, Reading};
use crate::node_thread::NodeHandle;

const SAMPLE_LASTS: Duration = Duration::from_millis(250);
/// Group names are the clients' to choose, so the page may run no script but its own.
const PAGE_POLICY: &str = "default-src 'self'; img-src data:";

/// The parts of this broker that have something to show.
pub(crate) struct Parts {
    pub node: NodeHandle,
    pub log: LogReader,
    pub log_capacity: u64,
    pub bucket: Arc<S3Bucket>,
    pub cold_bucket: Arc<S3Bucket>,
    pub cold: ColdReader,
}

struct Observer {
    parts: Parts,
    started: Instant,
    client: reqwest::Client,
    latest: Mutex<Option<(Instant, Arc<Reading>)>>,
}

type Shared = State<Arc<Observer>>;

pub(crate) fn routes(parts: Parts) -> reqwest::Result<Router> {
    let client = reqwest::Client::builder().no_proxy().timeout(Duration::from_secs(1)).build()?;
    let observer = Observer { parts, started: Instant::now(), client, latest: Mutex::default() };
    let page = ([(CONTENT_SECURITY_POLICY, PAGE_POLICY)], Html(include_str!("page/index.html")));
    let file = |kind, text: &'static str| get(([(CONTENT_TYPE, kind)], text));
    Ok(Router::new()
        .route("/", get(page))
        .route("/page.css", file("text/css", include_str!("page/page.css")))
        .route("/page.js", file("text/javascript", include_str!("page/page.js")))
        .route("/plot.js", file("text/javascript", include_str!("page/plot.js")))
        .route("/metrics", get(scrape))
        .route("/page/overview", get(overview))
        .route(Detail::Ends.path(), get(without_groups))
        .route(Detail::Groups.path(), get(with_groups))
        .with_state(Arc::new(observer)))
}

async fn scrape(State(observer): Shared) -> impl IntoResponse {
    let own = observer.own().await;
    // Only a broker that coordinates groups needs to know where the others' partitions end.
    let others = match own.groups.is_empty() {
        true => Vec::new(),
        false => observer.others(Detail::Ends).await,
    };
    ([(CONTENT_TYPE, exposition::FORMAT)], metrics::render(&observer.parts, &own, &others))
}

async fn overview(State(observer): Shared) -> Json<Overview> {
    let mut readings = observer.others(Detail::Groups).await;
    readings.push(Reading::clone(&*observer.own().await));
    Json(Overview::of(observer.parts.node.me, &observer.parts.node.view(), readings))
}

async fn without_groups(State(observer): Shared) -> Json<Reading> {
    Json(Reading { groups: Arc::default(), ..Reading::clone(&*observer.own().await) })
}

async fn with_groups(State(observer): Shared) -> Json<Arc<Reading>> {
    Json(observer.own().await)
}

impl Observer {
    async fn own(&self) -> Arc<Reading> {
        let mut latest = self.latest.lock().await;
        if let Some((_, reading)) = latest.as_ref().filter(|(at, _)| at.elapsed() < SAMPLE_LASTS) {
            return reading.clone();
        }
        let sample = self.parts.node.sample().await;
        let reading = Arc::new(Reading::of(&self.parts, self.started.elapsed(), sample));
        *latest = Some((Instant::now(), reading.clone()));
        reading
    }

    /// From those that are up and answer in time.
    async fn others(&self, detail: Detail) -> Vec<Reading> {
        let view = self.parts.node.view();
        let brokers = view.catalog.brokers().iter();
        let asked = brokers
            .filter(|&(&id, _)| id != self.parts.node.me && view.is_up(id))
            .map(|(&id, info)| Reading::fetch(&self.client, id, &info.admin, detail));
        futures::future::join_all(asked).await.into_iter().flatten().collect()
    }
}
