//! What the admin port shows: Prometheus metrics, and the status page.
//!
//! All of it is worked out when somebody asks, on the admin port's threads. However many ask, the
//! node gives a few samples a second at most.

mod exposition;
mod lag;
mod metrics;
mod overview;
mod reading;
mod shared_page;

use std::sync::Arc;
use std::time::{Duration, Instant};

use axum::Router;
use axum::extract::State;
use axum::http::HeaderName;
use axum::http::header::{CONTENT_SECURITY_POLICY, CONTENT_TYPE};
use axum::response::{Html, IntoResponse};
use axum::routing::get;
use serde::Serialize;
use tokio::sync::Mutex;
use weir_access::Secret;
use weir_bucket::S3Bucket;
use weir_cold::ColdReader;
use weir_kafka::BytesByRack;
use weir_wal::LogReader;

use self::overview::Overview;
use self::reading::{Detail, Reading};
use self::shared_page::SharedPage;
use crate::node_handle::NodeHandle;

const SAMPLE_LASTS: Duration = Duration::from_millis(250);
/// Group names are the clients' to choose, so the page may run no script but its own.
const PAGE_POLICY: &str = "default-src 'self'; img-src data:";
const JSON: [(HeaderName, &str); 1] = [(CONTENT_TYPE, "application/json")];

/// The parts of this broker that have something to show.
pub(crate) struct Parts {
    pub node: NodeHandle,
    pub log: LogReader,
    pub log_capacity: u64,
    pub bucket: Arc<S3Bucket>,
    pub cold_bucket: Arc<S3Bucket>,
    pub cold: ColdReader,
    pub bytes_by_rack: BytesByRack,
    /// For asking the other brokers.
    pub secret: Option<Secret>,
}

struct Observer {
    parts: Parts,
    started: Instant,
    client: reqwest::Client,
    latest: Mutex<Option<(Instant, Arc<Reading>)>>,
    pages: Pages,
}

#[derive(Default)]
struct Pages {
    metrics: SharedPage,
    overview: SharedPage,
    ends: SharedPage,
    groups: SharedPage,
}

type Shared = State<Arc<Observer>>;

pub(crate) fn routes(parts: Parts) -> reqwest::Result<Router> {
    let client = reqwest::Client::builder().no_proxy().timeout(Duration::from_secs(1)).build()?;
    let observer = Observer {
        parts,
        started: Instant::now(),
        client,
        latest: Mutex::default(),
        pages: Pages::default(),
    };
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
    let gather = async {
        let own = observer.own().await;
        // Only a broker that coordinates groups needs to know where the others' partitions end.
        match own.groups.is_empty() {
            true => (own, Vec::new()),
            false => (own, observer.others(Detail::Ends).await),
        }
    };
    let render = |(own, others): (Arc<Reading>, Vec<Reading>)| {
        metrics::render(&observer.parts, &own, &others).into()
    };
    ([(CONTENT_TYPE, exposition::FORMAT)], observer.pages.metrics.get(gather, render).await)
}

async fn overview(State(observer): Shared) -> impl IntoResponse {
    let gather = async {
        let mut readings = observer.others(Detail::Groups).await;
        readings.push(Reading::clone(&*observer.own().await));
        readings
    };
    let node = &observer.parts.node;
    let render = |readings| json(&Overview::of(node.me, &node.view(), readings));
    (JSON, observer.pages.overview.get(gather, render).await)
}

async fn without_groups(State(observer): Shared) -> impl IntoResponse {
    let render =
        |own: Arc<Reading>| json(&Reading { groups: Arc::default(), ..Reading::clone(&own) });
    (JSON, observer.pages.ends.get(observer.own(), render).await)
}

async fn with_groups(State(observer): Shared) -> impl IntoResponse {
    (JSON, observer.pages.groups.get(observer.own(), |own| json(&own)).await)
}

fn json(page: &impl Serialize) -> Vec<u8> {
    serde_json::to_vec(page).expect("its maps have numbers or strings for keys")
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
        let asked = brokers.filter(|&(&id, _)| id != self.parts.node.me && view.is_up(id)).map(
            |(&id, info)| {
                Reading::fetch(&self.client, self.parts.secret.as_ref(), id, &info.admin, detail)
            },
        );
        futures::future::join_all(asked).await.into_iter().flatten().collect()
    }
}
