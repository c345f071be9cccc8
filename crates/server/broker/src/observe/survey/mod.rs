//! The whole cluster's readings, and the status page's questions about them. Only the page may rely
//! on the shape of the answers, except that of `top`.
//!
//! Invariant: searching and sorting never reach a shard. All who look share one survey, which is
//! taken about once a second, and less often where that is costly. A list gives one screenful.

mod groups;
mod listing;
mod overview;
mod top;
mod topics;

use std::collections::HashMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use axum::extract::{Query, State};
use axum::response::IntoResponse;
use axum::routing::{MethodRouter, get};
use axum::{Json, Router};
use serde::Serialize;
use tokio::sync::{MappedMutexGuard, MutexGuard};
use weir_kafka::TopicTotals;
use weir_node::View;
use weir_types::{BrokerId, PartitionId, TopicId};

use self::listing::Asked;
pub use self::top::{Top, TopicUse};
use super::lag::Ends;
use super::membership::Membership;
use super::reading::{Detail, Reading};
use super::sealed::Sealed;
use super::{JSON, Observer, Shared, json};

/// A little under the page's pace, so that each of its looks finds news.
const SURVEY_LASTS: Duration = Duration::from_millis(800);
const REST_PER_WORK: u32 = 3;
/// After a longer gap, a rate would be an average that nobody asked for.
const LONGEST_GAP: Duration = Duration::from_secs(30);

pub(super) struct Survey {
    taken_at: Instant,
    lasts_until: Instant,
    view: Arc<View>,
    readings: Vec<Reading>,
    ends: Ends,
    sealed: Arc<Sealed>,
    /// `None` if there was no survey shortly before.
    rates: Option<Rates>,
}

/// For each second since the survey before.
#[derive(Default)]
struct Rates {
    records: HashMap<PartitionId, f64>,
    produced_bytes: HashMap<TopicId, f64>,
    fetched_bytes: HashMap<TopicId, f64>,
    cold_bytes: HashMap<TopicId, f64>,
}

pub(super) fn routes() -> Router<Arc<Observer>> {
    Router::new()
        .route("/page/overview", get(overview))
        .route("/v1/top", answer(Survey::top))
        .route("/page/top", answer(Survey::top))
        .route("/page/topics", answer(Survey::topics))
        .route("/page/topic", answer(Survey::topic))
        .route("/page/partitions", answer(Survey::partitions))
        .route("/page/groups", answer(Survey::groups))
        .route("/page/group", get(group))
}

fn answer<T: Serialize + 'static>(from: fn(&Survey, &Asked) -> T) -> MethodRouter<Arc<Observer>> {
    get(async move |State(observer): Shared, Query(asked): Query<Asked>| {
        let survey = observer.survey().await;
        (JSON, json(&from(&survey, &asked)))
    })
}

async fn overview(State(observer): Shared) -> impl IntoResponse {
    let render = |survey: MappedMutexGuard<Survey>| json(&survey.overview(&observer.parts));
    (JSON, observer.pages.overview.get(observer.survey(), render).await)
}

async fn group(State(observer): Shared, Query(asked): Query<Asked>) -> impl IntoResponse {
    let (node, name) = (&observer.parts.node, asked.group.as_deref().unwrap_or_default());
    let membership = match coordinator(&node.view(), name) {
        Some(broker) if broker == node.me => Membership::of(node, name).await,
        Some(broker) => observer.ask(broker, Membership::PATH, &[("name", name)]).await,
        None => None,
    };
    Json(observer.survey().await.group(name, membership, &asked))
}

fn coordinator(view: &View, group: &str) -> Option<BrokerId> {
    Some(view.leader(view.catalog.shard_of_group(group)?)?.broker)
}

impl Observer {
    async fn survey(&self) -> MappedMutexGuard<'_, Survey> {
        let mut latest = self.survey.lock().await;
        if latest.as_ref().is_none_or(|survey| survey.lasts_until <= Instant::now()) {
            let taken_at = Instant::now();
            let (mut readings, own) = tokio::join!(self.others(Detail::Groups), self.own_in_full());
            readings.push(own);
            let view = self.parts.node.view();
            let mut survey = Survey {
                taken_at,
                lasts_until: taken_at,
                ends: Ends::new(view.catalog.clone(), &readings),
                sealed: self.sealed.get(&view.catalog),
                view,
                readings,
                rates: None,
            };
            survey.rates = latest.take().and_then(|before| Rates::between(&before, &survey));
            // Capped, or one broker that does not answer would freeze the page for long.
            let rest = taken_at.elapsed().min(SURVEY_LASTS) * REST_PER_WORK;
            survey.lasts_until = (taken_at + SURVEY_LASTS).max(Instant::now() + rest);
            *latest = Some(survey);
        }
        MutexGuard::map(latest, |survey| survey.as_mut().expect("it was just taken"))
    }
}

impl Rates {
    fn between(before: &Survey, after: &Survey) -> Option<Self> {
        if after.taken_at - before.taken_at > LONGEST_GAP {
            return None;
        }
        let mut rates = Self::default();
        for Reading { totals, ends, .. } in &after.readings {
            let mut earlier = before.readings.iter().map(|reading| &reading.totals);
            let earlier =
                earlier.find(|it| it.broker == totals.broker && it.uptime < totals.uptime);
            let Some(earlier) = earlier else { continue };
            let seconds = totals.uptime - earlier.uptime;
            for &(id, _) in ends {
                let gained = before.ends.heard(id).map_or(0, |end| after.ends.after(id, end));
                rates.records.insert(id, gained as f64 / seconds);
            }
            for (&id, now) in &totals.clients.topics {
                let then = earlier.clients.topics.get(&id).copied().unwrap_or_default();
                let rate = |of: fn(&TopicTotals) -> u64| {
                    of(now).saturating_sub(of(&then)) as f64 / seconds
                };
                *rates.produced_bytes.entry(id).or_default() += rate(|it| it.produced_bytes);
                *rates.fetched_bytes.entry(id).or_default() += rate(TopicTotals::fetched_bytes);
                *rates.cold_bytes.entry(id).or_default() += rate(|it| it.cold_bytes);
            }
        }
        Some(rates)
    }
}
