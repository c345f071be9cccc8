//! The revivals that an operator has asked of this broker, as a log's best survivor.
//!
//! Invariant: a revival keeps nothing that matters. If the process ends halfway, the log is as it
//! was, and the operator asks again. If the log finds a leader meanwhile, its revival is called off.

mod shard;

use std::collections::BTreeMap;
use std::time::Duration;

use weir_catalog::{Catalog, Outcome, Rejection};
use weir_types::{BootId, LogId, Moment};

use self::shard::ShardRevival;
use crate::Refusal;
use crate::context::Context;
use crate::interface::job::{BucketJob, ForRevival};
use crate::replica_manager::{ShardReplicas, is_replaced};

const TRY_AGAIN_AFTER: Duration = Duration::from_millis(500);
const UNSURE_OF_THE_BUCKET: &str =
    "it waits for the other brokers to agree that it has the right bucket";

#[derive(Default)]
pub(crate) struct Revivals {
    catalog: Option<CatalogRevival>,
    shards: BTreeMap<LogId, ShardRevival>,
    /// Counts the jobs, so that each has a name of its own.
    jobs: u64,
}

#[derive(Default)]
struct CatalogRevival {
    /// `NEVER` while it is under way.
    try_at: Moment,
    failure: Option<String>,
}

impl Revivals {
    pub fn ask(&mut self, log: LogId) {
        tracing::warn!(%log, "the operator has asked for a revival");
        match log {
            LogId::Catalog => drop(self.catalog.get_or_insert_default()),
            LogId::Shard(..) => drop(self.shards.entry(log).or_default()),
        }
    }

    pub fn poll(&mut self, cx: &mut Context, replicas: &ShardReplicas) {
        let is_led = |log| cx.peer_table.leader(log).is_some();
        self.catalog.take_if(|it| it.try_at != Moment::NEVER && is_led(LogId::Catalog));
        self.shards
            .retain(|&log, it| it.is_busy() || !(is_led(log) || is_replaced(cx.catalog, &log)));

        let boot_id = cx.config.boot_id;
        let mut next_name = || {
            self.jobs += 1;
            boot_id.0.wrapping_add(self.jobs)
        };
        if let Some(revival) = self.catalog.as_mut().filter(|it| cx.now >= it.try_at) {
            if cx.bucket_check.is_right_by_those_left(cx.now, cx.peer_table) {
                revival.try_at = Moment::NEVER;
                let up = cx.peer_table.brokers.keys().copied().collect();
                let survivor = Box::new(cx.catalog.clone());
                cx.out.transfer(BucketJob::ReviveCatalog { survivor, up, by: BootId(next_name()) });
            } else {
                revival.failure = Some(UNSURE_OF_THE_BUCKET.into());
            }
        }
        for (&log, revival) in &mut self.shards {
            revival.poll(
                cx,
                log,
                replicas.values().find(|replica| replica.log() == log),
                next_name(),
            );
        }
    }

    /// Returns the catalog's next incarnation, once this broker has claimed the archive for it.
    pub fn finished(&mut self, now: Moment, log: LogId, done: ForRevival) -> Option<Box<Catalog>> {
        match done {
            ForRevival::Catalog(Ok(revived)) => {
                self.catalog = None;
                return Some(revived);
            }
            ForRevival::Catalog(Err(error)) => {
                let (try_at, failure) = (now + TRY_AGAIN_AFTER, Some(error.to_string()));
                self.catalog = Some(CatalogRevival { try_at, failure });
            }
            ForRevival::Read(range) => self.shards.get_mut(&log)?.read(now, range),
            ForRevival::Uploaded(uploaded) => self.shards.get_mut(&log)?.uploaded(now, *uploaded),
        }
        None
    }

    /// A command that fails is proposed again. This only lets the operator see why it takes so long.
    pub fn settled(&mut self, log: LogId, outcome: Result<Result<Outcome, Rejection>, Refusal>) {
        let Some(revival) = self.shards.get_mut(&log) else { return };
        revival.failure = match outcome {
            Ok(outcome) => outcome.err().map(|rejection| rejection.to_string()),
            Err(_) => Some("the catalog does not answer".into()),
        };
    }

    /// Each, with what holds it up if anything does.
    pub fn under_way(&self) -> BTreeMap<LogId, Option<String>> {
        let catalog = self.catalog.iter().map(|it| (LogId::Catalog, it.failure.clone()));
        catalog.chain(self.shards.iter().map(|(&log, it)| (log, it.failure.clone()))).collect()
    }
}
