//! The admin port: what an operator may see, and the few decisions that only an operator can make.

pub mod orders;

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use axum::extract::{Path, RawQuery, State};
use axum::http::StatusCode;
use axum::routing::{get, post};
use axum::{Extension, Json, Router};
use serde::{Deserialize, Serialize};
use tokio::runtime::Handle;
use tokio::time::timeout;
use weir_archive::TransactionsInDoubt;
use weir_bucket::S3Bucket;
use weir_catalog::{Catalog, Command, REPLICAS, check_shard_count};
use weir_log::Standing;
use weir_node::{Event, Holding, Links, Reply, Request, RevivalPlan, View};
use weir_transaction::{TransactionReply, TransactionRequest};
use weir_types::{BrokerId, ClusterVersion, LogId, PartitionId, ShardId, assert_ascending, timing};

use crate::Status;
use crate::admin::orders::{Answer, Orders};
use crate::admin_port::HasHttps;
use crate::costly_sum::CostlySum;
use crate::dating::pauses::PauseWatch;
use crate::founding::GrowthNote;
use crate::node_handle::NodeHandle;
use crate::security::RELOCKING;
use crate::status::CompactionStatus;

/// Longer than an election takes, or than a broker that has just started needs to hear of a leader.
const LEADERLESS_BEFORE_A_REVIVAL: Duration = Duration::from_secs(1);
assert_ascending!(
    timing::ELECTION_MAX.saturating_add(timing::BROKER_HEARTBEAT_IN_A_CROWD),
    LEADERLESS_BEFORE_A_REVIVAL
);

/// An order waits this long for a shard that it needs, so that an election or a short stall refuses none.
/// The refusal must come before the command gives up on its request.
const WAIT_FOR_A_SHARD: Duration = Duration::from_millis(1500);

/// The operator's word that a broker's disk is current.
#[derive(Debug, Serialize, Deserialize)]
pub struct Vouch {
    /// Any other refuses, since an address may lead to another broker than was meant.
    pub broker: BrokerId,
    /// `None` for every log on the disk.
    pub log: Option<LogId>,
}

/// The operator's word that a log's majority is gone for good. It goes on from this broker's copy.
#[derive(Debug, Serialize, Deserialize)]
pub struct Revive {
    /// The most that may be given up.
    pub plan: RevivalPlan,
    /// As in [`Vouch`].
    pub broker: BrokerId,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct ResumeTransactions {
    /// As the status shows it.
    pub held_since: weir_types::CatalogVersion,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct Drain {
    pub broker: BrokerId,
    #[serde(default)]
    pub undo: bool,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct AddShards {
    pub total: u16,
    /// The brokers that may be given them. If there are none, all may.
    #[serde(default)]
    pub among: BTreeSet<BrokerId>,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct MovePartition {
    pub topic: String,
    pub partition: u32,
    /// `None` cancels the partition's move.
    pub to: Option<ShardId>,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct Upgrade {
    pub to: ClusterVersion,
}

pub(crate) fn routes(node: NodeHandle, bucket: Arc<S3Bucket>, runtime: &Handle) -> Router {
    let orders = Orders { pauses: PauseWatch::start(runtime, node.clone()), node: node.clone() };
    let (viewed, read) = (node.clone(), bucket.clone());
    let compaction = Arc::<CostlySum<_>>::default();
    let through_the_catalog = Router::new()
        .route(
            "/v1/status",
            get(move |orders, query, https| status(orders, query, https, compaction)),
        )
        .route("/v1/topics/{topic}/shards", get(shards_of))
        .route("/v1/resume", post(resume))
        .route("/v1/resume-transactions", post(resume_transactions))
        .route("/v1/drain", post(drain))
        .route("/v1/upgrade", post(move |orders, order| upgrade(orders, order, bucket)))
        .route("/v1/shards", post(add_shards))
        .route("/v1/move", post(move_partition))
        .with_state(orders);
    Router::new()
        .route("/healthz", get(|| async { "ok\n" }))
        .route("/readyz", get(ready))
        .route("/v1/revive", post(revive))
        .route("/v1/vouch", post(vouch))
        .route("/v1/transactions/in-doubt", get(move || transactions_in_doubt(viewed, read)))
        .route("/v1/transactions/unsealed", get(unsealed_transactions))
        .with_state(node)
        .merge(through_the_catalog)
}

/// The broker serves clients, and its logs have it in sync. With `?cluster` every log has all its
/// replicas in sync, so that any one broker may be stopped.
async fn ready(State(node): State<NodeHandle>, RawQuery(query): RawQuery) -> Answer {
    let view = node.view();
    node.wait_to_listen_if_caught_up().await;
    let waits_for_others =
        || query.as_deref() == Some("cluster") && !Status::of(node.me, &view).is_whole();
    let why_not = match view.brokers.get(&node.me).filter(|own| own.ready) {
        Some(own) if own.troubles.iter().any(|trouble| trouble.starts_with(RELOCKING)) => {
            "passwords still need the old secret".into()
        }
        Some(_) if view.is_cut_off(node.me) && view.logs.values().all(|it| it.leader.is_none()) => {
            "it is cut off from the other brokers, or they are down".into()
        }
        Some(_) if view.doubts_its_bucket(node.me) => "its bucket may not be the cluster's".into(),
        Some(own) if !own.catching_up.is_empty() => {
            let logs: Vec<_> = own.catching_up.iter().map(LogId::to_string).collect();
            format!("catching up with {}", logs.join(", "))
        }
        Some(own) if speaks_for_a_cut(&view, node.me, &own.troubles) => {
            "it does not reach another voter of one of its logs".into()
        }
        Some(_) if !*node.listens.borrow() => "its Kafka port is closed".into(),
        Some(_) if waits_for_others() => "some log is short of a replica".into(),
        Some(_) => return (StatusCode::OK, "ok\n".into()),
        None => "catching up with the catalog, or stopping".into(),
    };
    (StatusCode::SERVICE_UNAVAILABLE, format!("{why_not}; see /v1/status\n"))
}

/// A log with a cut between two of its voters would not outlive the third. One unready broker is enough
/// to hold up a restart: the end that has more cuts, or else the higher id. An end may count too few of
/// the other's cuts, but not too many, so at least one speaks.
fn speaks_for_a_cut(view: &View, me: BrokerId, troubles: &[String]) -> bool {
    let catalog = &view.catalog;
    let peers = catalog.brokers().keys().copied();
    let cut_from = Vec::from_iter(peers.filter(|&it| troubles.contains(&Links::trouble_with(it))));
    cut_from.iter().any(|&peer| {
        let trouble = Links::trouble_with(peer);
        let its_cuts = view.brokers.values().filter(|it| it.troubles.contains(&trouble)).count();
        let shards = catalog.shards().values().map(|it| it.replicas.clone());
        let mut logs = shards.chain([Vec::from_iter(catalog.voters())]);
        (cut_from.len(), me) > (its_cuts, peer)
            && logs.any(|voters| voters.contains(&me) && voters.contains(&peer))
    })
}

/// With `?current` it shows every change that was made before it was asked for, or else fails.
async fn status(
    State(orders): State<Orders>,
    RawQuery(query): RawQuery,
    https: Option<Extension<HasHttps>>,
    compaction: Arc<CostlySum<Option<CompactionStatus>>>,
) -> Result<Json<Status>, Answer> {
    let is_current = query.as_deref() == Some("current");
    if is_current {
        orders.catch_up().await?;
    }
    let view = orders.node.fresh_view().await;
    let compaction = Option::clone(&compaction.get(|| CompactionStatus::of(&view.catalog)));
    let status = Status { compaction, ..Status::of(orders.node.me, &view) };
    drop(view);
    orders.node.wait_to_listen_if_caught_up().await;
    Ok(Json(Status { is_current, has_https: https.is_some(), ..status }))
}

async fn resume(State(orders): State<Orders>) -> Answer {
    orders.propose(|_| Ok(Command::Resume)).await
}

async fn resume_transactions(
    State(orders): State<Orders>,
    Json(ResumeTransactions { held_since }): Json<ResumeTransactions>,
) -> Answer {
    let resume = |catalog: &weir_catalog::Catalog| {
        if catalog.transactions_held_since().is_some_and(|it| it != held_since) {
            let why = "there has been another restore or revival meanwhile; see `weir status`";
            return Err((StatusCode::CONFLICT, why.into()));
        }
        // An earlier build could not read the command, and there is nothing to end.
        let is_held = catalog.transactions_held_since().is_some();
        Ok(if is_held { Command::ResumeTransactions { held_since } } else { Command::BARRIER })
    };
    orders.propose_once_current(resume).await
}

async fn revive(State(node): State<NodeHandle>, Json(revive): Json<Revive>) -> Answer {
    let Revive { plan, broker } = revive;
    if let Some(refusal) = misdirected(&node, broker) {
        return refusal;
    }
    let RevivalPlan { shard, incarnation, .. } = plan;
    let log = shard.map_or(LogId::Catalog, |shard| LogId::Shard(shard, incarnation));
    let is_led = node.wait_for(|view| view.logs.get(&log).is_some_and(|it| it.leader.is_some()));
    if timeout(LEADERLESS_BEFORE_A_REVIVAL, is_led).await.is_ok() {
        return (StatusCode::CONFLICT, format!("{log} has a leader, and needs no revival"));
    }
    let view = node.view();
    let catalog = &view.catalog;
    let present = match shard {
        Some(shard) => catalog.shards().get(&shard).map(|info| info.incarnation),
        None if view.lineage.is_none() => {
            let why = "this broker has no catalog, and its disk does not name its cluster";
            return (StatusCode::CONFLICT, format!("{why}; give --from another"));
        }
        None => Some(catalog.incarnation()),
    };
    if present != Some(incarnation) {
        let advice = format!("this broker's catalog has no such {log}; see `weir status`");
        return (StatusCode::CONFLICT, advice);
    }
    if let Err(refusal) = plan.check(node.me, &view.stakes(log)) {
        return (StatusCode::CONFLICT, refusal.to_string());
    }
    tracing::warn!(%plan, "accepts the plan of a revival");
    node.tell(Event::Revive(log));
    // Or the next status could show a leader and no revival, which would mean that it was called off.
    let shows = node.wait_for(|view| view.is_being_revived(log));
    let _ = timeout(LEADERLESS_BEFORE_A_REVIVAL, shows).await;
    (StatusCode::OK, String::new())
}

fn misdirected(node: &NodeHandle, broker: BrokerId) -> Option<Answer> {
    let me = node.me;
    let advice = format!("this is broker {me}; give --admin the admin port of broker {broker}");
    (broker != me).then_some((StatusCode::CONFLICT, advice))
}

async fn vouch(
    State(node): State<NodeHandle>,
    Extension(GrowthNote(note)): Extension<GrowthNote>,
    Json(Vouch { broker, log }): Json<Vouch>,
) -> Answer {
    if let Some(refusal) = misdirected(&node, broker) {
        return refusal;
    }
    if note.exists() && node.view().is_single_broker() {
        let why = format!(
            "`weir grow` was interrupted, so a vouch could end this cluster for good. Once the bucket \
             is up, stop this broker, and run `weir grow` again. Only if the cluster has gone on \
             without this disk, delete {} and vouch again",
            note.display()
        );
        return (StatusCode::CONFLICT, why);
    }
    // Each replica knows whether to heed it.
    node.tell(Event::Vouch(log));
    let view = node.view();
    let holdings = view.brokers.get(&broker).into_iter().flat_map(|own| &own.holdings);
    let meant = holdings.filter(|&(&held, _)| log.is_none_or(|log| log == held));
    if let (Some(log), None) = (log, meant.clone().next()) {
        return (StatusCode::CONFLICT, nothing_to_vouch_for(broker, log));
    }
    // Beside a log that takes the vouch, one that has yet to be copied here is no failure.
    let is_taken = meant.clone().any(|(_, it)| it.remains.standing == Standing::Unproven);
    let refusals: Vec<_> = meant
        .filter_map(|(&log, Holding { remains, .. })| match remains.standing {
            _ if remains.is_damaged_voter(broker) => Some(refusal_to_vouch(broker, log)),
            _ if remains.last.is_none() && !is_taken => Some(nothing_to_vouch_for(broker, log)),
            Standing::Unproven if remains.voters.iter().eq([&broker]) && !view.is_single_broker() => {
                Some(format!(
                    "{log}: this disk names no other voter, so a vouch could overrule later ones; \
                     start the other brokers, on empty disks if theirs are lost, or see `weir status`"
                ))
            }
            _ => None,
        })
        .collect();
    (if refusals.is_empty() { StatusCode::OK } else { StatusCode::CONFLICT }, refusals.join("\n"))
}

fn nothing_to_vouch_for(broker: BrokerId, log: LogId) -> String {
    format!(
        "{log}: broker {broker} has no copy to vouch for; start the brokers that have one, or see \
         `weir status`"
    )
}

fn refusal_to_vouch(broker: BrokerId, log: LogId) -> String {
    let (name, which) = match log {
        LogId::Catalog => ("the catalog".to_owned(), "--catalog".to_owned()),
        LogId::Shard(id, _) => (format!("shard {id}"), format!("--shard {id}")),
    };
    format!(
        "broker {broker}'s copy of {name} is known to be damaged or incomplete, and was not vouched \
         for. Start the other brokers, and it is repaired at no loss. Only if they are gone for \
         good, `weir revive {which} --dry-run` says what would be given up"
    )
}

async fn drain(State(orders): State<Orders>, Json(Drain { broker, undo }): Json<Drain>) -> Answer {
    orders
        .propose(|_| Ok(if undo { Command::Undrain(broker) } else { Command::Drain(broker) }))
        .await
}

async fn upgrade(
    State(orders): State<Orders>,
    Json(Upgrade { to }): Json<Upgrade>,
    bucket: Arc<S3Bucket>,
) -> Answer {
    if let Err(refusal) = orders.catch_up().await {
        return refusal;
    }
    let catalog = orders.node.view().catalog.clone();
    if let Err(why) = crate::founding::too_old::check_archive(&bucket, &catalog).await {
        return (StatusCode::CONFLICT, format!("the upgrade was not finished: {why}"));
    }
    orders.propose(|_| Ok(Command::Upgrade { to })).await
}

/// It reads every shard's last checkpoint from the bucket.
async fn transactions_in_doubt(
    node: NodeHandle,
    bucket: Arc<S3Bucket>,
) -> Result<Json<TransactionsInDoubt>, Answer> {
    let catalog = node.view().catalog.clone();
    let found = TransactionsInDoubt::find(&*bucket, &catalog).await;
    found.map(Json).map_err(|error| (StatusCode::SERVICE_UNAVAILABLE, error.to_string()))
}

/// Likewise, from this broker's replicas.
async fn unsealed_transactions(State(node): State<NodeHandle>) -> Json<TransactionsInDoubt> {
    let (catalog, mut found) = (node.view().catalog.clone(), TransactionsInDoubt::default());
    for &shard in catalog.shards().keys() {
        let reply = node.ask(Request::Transaction(shard, TransactionRequest::InDoubt)).await;
        if let Reply::Transaction(Ok(TransactionReply::InDoubt(own))) = reply {
            found.add(&catalog, own);
        }
    }
    Json(found)
}

async fn add_shards(State(orders): State<Orders>, Json(add): Json<AddShards>) -> Answer {
    let decide = |catalog: &Catalog| {
        if usize::from(add.total) > catalog.shards().len() {
            let takes_some = |it: &&BrokerId| add.among.is_empty() || add.among.contains(it);
            let brokers = catalog.brokers().keys().filter(takes_some).count();
            let needed = REPLICAS.min(catalog.brokers().len());
            if brokers < needed {
                let why = format!(
                    "a new shard needs {needed} brokers to take writes, and would have {brokers}; \
                     start the brokers that are down, or add others"
                );
                return Err((StatusCode::CONFLICT, why));
            }
            check_shard_count(add.total, brokers).map_err(|why| (StatusCode::CONFLICT, why))?;
        }
        let command = Command::AddShards { total: add.total, among: add.among.clone() };
        let mut next = catalog.clone();
        let adds =
            next.apply(command.clone()).is_ok() && next.shards().len() > catalog.shards().len();
        match orders.node.view().overfilled_by(&next).filter(|_| adds) {
            None => Ok(command),
            Some(shard) => Err((
                StatusCode::CONFLICT,
                format!(
                    "shard {shard}'s log would be full once it shared its brokers with so many more; \
                     wait until it has been sealed (see `weir status`), or add fewer shards"
                ),
            )),
        }
    };
    orders.propose(decide).await
}

async fn move_partition(State(orders): State<Orders>, Json(asked): Json<MovePartition>) -> Answer {
    let refuse = |why: String| {
        let MovePartition { topic, partition, .. } = &asked;
        (StatusCode::CONFLICT, format!("partition {topic}/{partition} cannot move: {why}"))
    };
    if let Some(to) = asked.to.filter(|to| orders.node.view().catalog.shards().contains_key(to)) {
        let is_fit = orders.node.wait_for(move |view| view.takes_writes(to));
        if timeout(WAIT_FOR_A_SHARD, is_fit).await.is_err() {
            return refuse(format!("shard {to} lacks a leader or replicas; see `weir status`"));
        }
    }
    let decide = |catalog: &Catalog| {
        let topic = catalog.topic(&asked.topic);
        let partition = topic.map(|topic| PartitionId::new(topic.id, asked.partition));
        let Some((partition, on)) = partition.and_then(|id| Some((id, catalog.shard_of(id)?)))
        else {
            let missing = format!("there is no partition {}/{}", asked.topic, asked.partition);
            return Err((StatusCode::NOT_FOUND, missing));
        };
        if let Some(to) = asked.to.filter(|_| !catalog.moves().contains_key(&partition)) {
            weir_node::moves::check_reported(&orders.node.view(), partition, to)
                .map_err(|why| refuse(why.to_string()))?;
        }
        Ok(match (asked.to, catalog.moves().get(&partition)) {
            (None, Some(under_way)) => Command::CancelMove { partition, id: under_way.id },
            // With no move to cancel, it is to stay: also against one that is still on its way.
            (to, _) => Command::Move { partitions: vec![partition], to: to.unwrap_or(on) },
        })
    };
    orders.propose_once_current(decide).await
}

/// The shard of each of the topic's partitions, in order. It takes `?current` as the status does.
async fn shards_of(
    State(orders): State<Orders>,
    Path(topic): Path<String>,
    RawQuery(query): RawQuery,
) -> Result<Json<Vec<ShardId>>, Answer> {
    if query.as_deref() == Some("current") || !orders.node.view().caught_up {
        orders.catch_up().await?;
    }
    let view = orders.node.view();
    let missing = || (StatusCode::NOT_FOUND, format!("there is no topic {topic}"));
    Ok(Json(view.catalog.topic(&topic).ok_or_else(missing)?.shards.clone()))
}
