//! How a broker stops when it is told to: it has its logs sealed, transfers its leaderships, and leaves
//! proof that its disk is current, so that after a reboot it needs only a majority.
//!
//! Invariant: no step waits without a limit, and one that is given up leaves things as a crash would.

use std::cell::Cell;
use std::convert::Infallible;
use std::time::Duration;

use anyhow::Result;
use tokio::sync::{Notify, oneshot};
use tokio::task::spawn_blocking;
use tokio::time::{Instant, sleep, timeout, timeout_at};
use weir_bucket::Bucket;
use weir_jobs::publish_proof;
use weir_kafka::StaleMetadata;
use weir_log::CleanStop;
use weir_node::{Event, NodeConfig, Proofs, View};
use weir_types::{BootId, LogId, assert_ascending};
use weir_wal::Log;

use crate::node_handle::{Input, NodeHandle};

/// A range goes up in under 3 s, and then what came meanwhile.
const SEAL_WITHIN: Duration = Duration::from_secs(5);
const TRANSFER_WITHIN: Duration = Duration::from_secs(1);
/// After transferring leadership, so that clients are told where to go instead of finding a closed
/// socket. For some clients it is longer, as far as `LEAVES_WITHIN` allows.
const REDIRECT_FOR: Duration = Duration::from_millis(300);
/// The proof is published during those three steps.
const PUBLISH_WITHIN: Duration = Duration::from_secs(5);
/// If the start's claim must end first. Closing then has only the rest of the time.
const CLAIM_AND_PUBLISH_WITHIN: Duration = Duration::from_secs(9);
const CLOSE_WITHIN: Duration = Duration::from_secs(3);
/// Docker kills a container so long after it has told it to stop.
const KILLED_AFTER: Duration = Duration::from_secs(10);
const LEAVES_WITHIN: Duration =
    SEAL_WITHIN.saturating_add(TRANSFER_WITHIN).saturating_add(REDIRECT_FOR);
assert_ascending!(LEAVES_WITHIN.saturating_add(CLOSE_WITHIN), KILLED_AFTER);
assert_ascending!(PUBLISH_WITHIN.saturating_add(CLOSE_WITHIN), KILLED_AFTER);
assert_ascending!(CLAIM_AND_PUBLISH_WITHIN, KILLED_AFTER);
/// A bucket that is down should not make every stop slow.
const TRIES: u32 = 3;

pub(crate) async fn stop_when_told(
    told: impl Future<Output = ()>,
    node: &NodeHandle,
    bucket: &dyn Bucket,
    config: &NodeConfig,
    stale_metadata: &StaleMetadata,
    log: oneshot::Receiver<Log>,
) -> Result<()> {
    let led_until = Cell::new(None);
    let redirects_until = || Some(led_until.get()? + stale_metadata.lasts());
    let stopping = async {
        told.await;
        stop(node, bucket, config, redirects_until, log).await
    };
    tokio::select! {
        stopped = stopping => stopped,
        never = note_last_lead(node, &led_until) => match never {},
    }
}

async fn note_last_lead(node: &NodeHandle, led_until: &Cell<Option<Instant>>) -> Infallible {
    let leads_a_shard = |view: &View| {
        view.logs.iter().any(|(&log, it)| log != LogId::Catalog && it.leader == Some(node.me))
    };
    loop {
        node.wait_for(leads_a_shard).await;
        node.wait_for(|view| !leads_a_shard(view)).await;
        led_until.set(Some(Instant::now()));
    }
}

async fn stop(
    node: &NodeHandle,
    bucket: &dyn Bucket,
    config: &NodeConfig,
    redirects_until: impl Fn() -> Option<Instant>,
    log: oneshot::Receiver<Log>,
) -> Result<()> {
    tracing::info!("handing over, then stopping");
    let (told_at, bucket_failed) = (Instant::now(), Notify::new());
    node.tell(Event::PrepareToLeave);
    let leaving = async {
        tokio::select! {
            _ = timeout(SEAL_WITHIN, shorten_logs(node, config)) => {}
            () = bucket_failed.notified() => {}
        }
        transfer_leadership(node).await;
        if let Some(until) = redirects_until() {
            // When all brokers stop together, there is nowhere to send a client.
            let is_alone = |view: &View| !view.brokers.values().any(|it| it.ready);
            let _ = timeout_at(until.min(told_at + LEAVES_WITHIN), node.wait_for(is_alone)).await;
        }
    };
    let publishing = async {
        let within =
            if node.view().is_claiming { CLAIM_AND_PUBLISH_WITHIN } else { PUBLISH_WITHIN };
        let published = timeout(within, publish(node, bucket, config.boot_id)).await;
        published
            .unwrap_or_else(|late| Err(late.into()))
            .inspect_err(|_| bucket_failed.notify_one())
    };
    let stopped = match tokio::join!(leaving, publishing).1 {
        Ok(stop) => {
            let left = KILLED_AFTER.saturating_sub(told_at.elapsed());
            timeout(CLOSE_WITHIN.min(left), close(node, log, stop)).await
        }
        Err(why) => Ok(Err(why)),
    };
    match stopped.unwrap_or_else(|late| Err(late.into())) {
        Ok(()) => tracing::info!("stopped cleanly: the next start needs only a majority"),
        Err(why) => tracing::warn!(
            "left no new proof of a clean stop, so after a reboot it may wait for every voter: {why}"
        ),
    }
    Ok(())
}

/// Whatever is unsealed, its successors must read back and its next start must scan. Here it is
/// still in memory, and the shards have all their replicas.
async fn shorten_logs(node: &NodeHandle, config: &NodeConfig) {
    let is_long = |unsealed| config.seal.is_worth_shortening(unsealed);
    node.wait_for(|view| !view.unsealed_on(node.me).any(is_long)).await;
}

async fn transfer_leadership(node: &NodeHandle) {
    node.tell(Event::Leave);
    let leads_nothing = |view: &View| view.logs.values().all(|log| log.leader != Some(node.me));
    // If no other broker can take over, the shards must elect as after a crash.
    let _ = timeout(TRANSFER_WITHIN, node.wait_for(leads_nothing)).await;
    sleep(REDIRECT_FOR).await;
}

async fn publish(node: &NodeHandle, bucket: &dyn Bucket, boot_id: BootId) -> Result<CleanStop> {
    // That claim spends the last proof, so only a new one can stand in for the mark.
    if node.view().awaits_clean_stop && node.fresh_view().await.is_claiming {
        node.wait_for(|view| !view.is_claiming).await;
        // The replicas note on the disk that it is proved.
        sleep(REDIRECT_FOR).await;
    }
    let proofs = Proofs::for_stop(&node.view(), node.me)?;
    for _ in 1..TRIES {
        if let Ok(stop) = publish_proof(bucket, &proofs, boot_id).await {
            return Ok(stop);
        }
        sleep(REDIRECT_FOR / TRIES).await;
    }
    Ok(publish_proof(bucket, &proofs, boot_id).await?)
}

/// The machines must say nothing more, since a copy of the disk may speak for it from now on.
async fn close(node: &NodeHandle, log: oneshot::Receiver<Log>, stop: CleanStop) -> Result<()> {
    node.inbox().post([Input::Halt]);
    let log = log.await?;
    Ok(spawn_blocking(move || log.close(stop)).await??)
}
