//! What the admin port shows: Prometheus metrics, and the status page.
//!
//! All of it is worked out when somebody asks, on the admin port's threads. However many ask, the
//! node gives a few samples a second at most.
//!
//! | module | what it holds |
//! |---|---|
//! | `reading`, `membership` | what one broker knows, as it tells the others |
//! | `lag`, `sealed` | sums that both the metrics and the page need |
//! | `busiest`, `slowdown` | who uses most, and why acknowledgements are slow |
//! | `metrics` | `/metrics` |
//! | `survey` | the whole cluster's readings, and the page's answers from them |
//! | `page/` | what the browser runs |

mod busiest;
mod lag;
mod membership;
mod metrics;
mod reading;
mod sealed;
mod shared_page;
mod slowdown;
mod survey;

use std::sync::Arc;
use std::time::{Duration, Instant};

use axum::extract::{Query, State};
use axum::http::HeaderName;
use axum::http::header::{CONTENT_SECURITY_POLICY, CONTENT_TYPE};
use axum::response::{Html, IntoResponse};
use axum::routing::get;
use axum::{Extension, Json, Router};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tokio::runtime::Handle;
use tokio::sync::Mutex;
use tokio::time::sleep;
use weir_access::Secret;
use weir_bucket::S3Bucket;
use weir_cold::ColdReader;
use weir_kafka::{Accounts, BytesByRack, Meters};
use weir_types::BrokerId;
use weir_wal::LogReader;

pub use self::busiest::{Busiest, Use};
use self::membership::Membership;
use self::reading::{Detail, Reading};
use self::sealed::SealedCache;
use self::shared_page::SharedPage;
pub use self::slowdown::Slowdown;
use self::slowdown::Slowdowns;
use self::survey::Survey;
pub use self::survey::{Top, TopicUse};
use crate::admin_port::Stranger;
use crate::connections::counts::ConnectionCounts;
use crate::node_handle::NodeHandle;
use crate::peers::Encryption;
use crate::security::Expiries;
use crate::send_signed;

const SAMPLE_LASTS: Duration = Duration::from_millis(250);
const LARGEST_READING: u64 = 64 << 20;
const COLLECT_METERS_EVERY: Duration = Duration::from_secs(60);
/// Group names are the clients' to choose, so the page may run no script but its own.
const PAGE_POLICY: &str = "default-src 'self'; img-src data:";
const JSON: [(HeaderName, &str); 1] = [(CONTENT_TYPE, "application/json")];

macro_rules! scripts {
    ($($name:literal),*) => {
        [$((concat!("/", $name, ".js"), include_str!(concat!("page/", $name, ".js")))),*]
    };
}

/// The parts of this broker that have something to show.
pub(crate) struct Parts {
    pub node: NodeHandle,
    pub log: LogReader,
    pub log_capacity: u64,
    pub bucket: Arc<S3Bucket>,
    pub cold_bucket: Arc<S3Bucket>,
    pub bucket_name: String,
    pub cold: ColdReader,
    pub compaction_bucket: Arc<S3Bucket>,
    pub compaction: Arc<std::sync::Mutex<weir_archive::CompactionStats>>,
    pub regrouping: Arc<std::sync::Mutex<weir_archive::RegroupingStats>>,
    pub bytes_by_rack: BytesByRack,
    pub meters: Meters,
    pub accounts: Accounts,
    pub connections: ConnectionCounts,
    pub expiries: Expiries,
    /// For asking the other brokers.
    pub secret: Option<Secret>,
}

struct Observer {
    parts: Parts,
    started: Instant,
    client: reqwest::Client,
    latest: Mutex<Option<(Instant, Arc<Reading>)>>,
    sealed: SealedCache,
    slowdowns: Slowdowns,
    /// Whoever answers from it holds the lock, so the page never takes more than one thread.
    survey: Mutex<Option<Survey>>,
    pages: Pages,
}

#[derive(Default)]
struct Pages {
    metrics: SharedPage,
    metrics_without_names: SharedPage,
    overview: SharedPage,
    ends: SharedPage,
    groups: SharedPage,
}

#[derive(Deserialize)]
struct Named {
    name: String,
}

type Shared = State<Arc<Observer>>;

pub(crate) fn routes(parts: Parts, pool: &Handle) -> reqwest::Result<Router> {
    let mut client = reqwest::Client::builder().no_proxy().timeout(Duration::from_secs(1));
    if let Some(secret) = &parts.secret {
        let tls = Arc::unwrap_or_clone(Encryption::new(secret).client);
        client = client.tls_backend_preconfigured(tls);
    }
    let client = client.build()?;
    pool.spawn(collect_meters(parts.node.clone(), parts.meters.clone()));
    let slowdowns = Slowdowns::default();
    pool.spawn(slowdowns.clone().watch(
        parts.node.clone(),
        parts.accounts.clone(),
        parts.meters.clone(),
    ));
    let observer = Observer {
        slowdowns,
        parts,
        started: Instant::now(),
        client,
        latest: Mutex::default(),
        sealed: SealedCache::default(),
        survey: Mutex::default(),
        pages: Pages::default(),
    };
    let page = ([(CONTENT_SECURITY_POLICY, PAGE_POLICY)], Html(include_str!("page/index.html")));
    let file = |kind, text: &'static str| get(([(CONTENT_TYPE, kind)], text));
    let mut routes = survey::routes()
        .route("/", get(page))
        .route("/page.css", file("text/css", include_str!("page/page.css")))
        .route("/metrics", get(scrape))
        .route("/metrics/users", get(scrape_users))
        .route("/v1/slowdowns", get(all_slowdowns))
        .route("/reading/slowdowns", get(async |State(it): Shared| Json(it.slowdowns.now())))
        .route(Detail::Ends.path(), get(without_groups))
        .route(Detail::Groups.path(), get(with_groups))
        .route(Membership::PATH, get(membership));
    for (path, script) in
        scripts!("page", "cluster", "records", "users", "rates", "parts", "plot", "words")
    {
        routes = routes.route(path, file("text/javascript", script));
    }
    Ok(routes.with_state(Arc::new(observer)))
}

async fn collect_meters(node: NodeHandle, meters: Meters) {
    loop {
        sleep(COLLECT_METERS_EVERY).await;
        meters.totals(&node.view().catalog);
    }
}

async fn scrape(
    State(observer): Shared,
    stranger: Option<Extension<Stranger>>,
) -> impl IntoResponse {
    let (has_names, pages) = (stranger.is_none(), &observer.pages);
    let gather = async {
        let own = observer.own().await;
        // Only a broker that tells of its groups needs to know where the others' partitions end.
        match has_names && !own.groups.is_empty() {
            true => (own, observer.others(Detail::Ends).await),
            false => (own, Vec::new()),
        }
    };
    let render = |(own, others): (Arc<Reading>, Vec<Reading>)| {
        metrics::render(&observer.parts, &observer.sealed, &own, &others, has_names).into()
    };
    let page = if has_names { &pages.metrics } else { &pages.metrics_without_names };
    ([(CONTENT_TYPE, metrics::FORMAT)], page.get(gather, render).await)
}

/// Apart from `/metrics`, so that it can be scraped or left out by itself.
async fn scrape_users(State(observer): Shared) -> impl IntoResponse {
    ([(CONTENT_TYPE, metrics::FORMAT)], metrics::render_users(&observer.own().await.busiest))
}

async fn all_slowdowns(State(observer): Shared) -> impl IntoResponse {
    let (me, view) = (observer.parts.node.me, observer.parts.node.view());
    let others = view.catalog.brokers().keys().filter(|&&id| id != me && view.is_up(id));
    let asked = others.map(|&id| observer.ask::<Vec<Slowdown>>(id, "/reading/slowdowns", &[]));
    let heard = futures::future::join_all(asked).await.into_iter().flatten().flatten();
    Json(Vec::from_iter(observer.slowdowns.now().into_iter().chain(heard)))
}

async fn without_groups(State(observer): Shared) -> impl IntoResponse {
    let render =
        |own: Arc<Reading>| json(&Reading { groups: Arc::default(), ..Reading::clone(&own) });
    (JSON, observer.pages.ends.get(observer.own(), render).await)
}

async fn with_groups(State(observer): Shared) -> impl IntoResponse {
    (JSON, observer.pages.groups.get(observer.own_in_full(), |own| json(&own)).await)
}

async fn membership(State(observer): Shared, Query(group): Query<Named>) -> impl IntoResponse {
    Json(Membership::of(&observer.parts.node, &group.name).await)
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
        let reading =
            Arc::new(Reading::take(&self.parts, self.started, self.slowdowns.now()).await);
        *latest = Some((Instant::now(), reading.clone()));
        reading
    }

    /// With what only the page needs.
    async fn own_in_full(&self) -> Reading {
        let (own, states) = tokio::join!(self.own(), membership::states(&self.parts.node));
        Reading { states, ..Reading::clone(&own) }
    }

    /// From those that are up and answer in time.
    async fn others(&self, detail: Detail) -> Vec<Reading> {
        let view = self.parts.node.view();
        let brokers = view.catalog.brokers().keys();
        let asked =
            brokers.filter(|&&id| id != self.parts.node.me && view.is_up(id)).map(async |&id| {
                let reading: Reading = self.ask(id, detail.path(), &[]).await?;
                // A broker that advertises its loopback address sends us to our own port.
                (reading.totals.broker == id).then_some(reading)
            });
        futures::future::join_all(asked).await.into_iter().flatten().collect()
    }

    async fn ask<T: DeserializeOwned>(
        &self,
        broker: BrokerId,
        path: &str,
        query: &[(&str, &str)],
    ) -> Option<T> {
        let info = self.parts.node.view().catalog.brokers().get(&broker)?.clone();
        let has_tls = self.parts.secret.is_some() && info.knows.has_brokers_tls_on_the_admin_port();
        let scheme = if has_tls { "https" } else { "http" };
        let mut url = reqwest::Url::parse(&format!("{scheme}://{}{path}", info.admin)).ok()?;
        for (name, value) in query {
            url.query_pairs_mut().append_pair(name, value);
        }
        let response = send_signed(self.client.get(url), self.parts.secret.as_ref()).await.ok()?;
        if response.content_length()? > LARGEST_READING {
            return None;
        }
        response.json().await.ok()
    }
}
