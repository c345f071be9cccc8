//! A broker that is cut off asks through the bucket whether the others run. Their ports may not tell it.
//!
//! It leaves a question there. While any broker is missing, one of those that are not cut off looks for
//! questions, and answers by deleting them.
//!
//! Invariant: the answer only decides where clients are sent. A broker has one question at most, and a whole
//! cluster makes no request.

use std::sync::Arc;
use std::time::Duration;

use tokio::sync::watch;
use tokio::time::{Instant, sleep, timeout};
use weir_bucket::Bucket;
use weir_index::BucketError;
use weir_node::{BucketStanding, View};
use weir_types::BrokerId;

use crate::node_handle::NodeHandle;

const LOOK_EVERY: Duration = Duration::from_secs(1);
const BUCKET_ANSWERS_WITHIN: Duration = Duration::from_secs(2);
const ANSWER_LASTS: Duration = Duration::from_secs(5);

/// What the bucket says of the other brokers.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub(crate) enum Majority {
    /// It has not been asked, or is out of reach too.
    #[default]
    Unknown,
    Silent,
    /// It has answered a question that still stood at this time.
    RanAfter(Instant),
}

pub(crate) async fn ask_while_cut_off(
    node: NodeHandle,
    bucket: Arc<dyn Bucket>,
    verdict: watch::Sender<Majority>,
) {
    let asks = |view: &View| view.is_cut_off(node.me) && may_use_the_bucket(view, node.me);
    loop {
        let key = format!("{}{}", questions(&*node.wait_for(asks).await), node.me);
        let (mut asked_at, mut answer) = (None, None);
        while asks(&node.view()) {
            let note = vec!["A broker that is cut off asks whether the others run.\n".into()];
            let began_at = Instant::now();
            let created = timeout(BUCKET_ANSWERS_WITHIN, bucket.create(&key, note)).await;
            if let (Some(asked_at), Ok(Ok(()))) = (asked_at, &created) {
                answer = Some((Majority::RanAfter(asked_at), Instant::now()));
            }
            let is_asked = matches!(created, Ok(Ok(()) | Err(BucketError::AlreadyExists)));
            asked_at = is_asked.then_some(began_at);
            verdict.send_replace(match answer {
                Some((answer, at)) if at.elapsed() < ANSWER_LASTS => answer,
                _ if is_asked => Majority::Silent,
                _ => Majority::Unknown,
            });
            sleep(LOOK_EVERY).await;
        }
        verdict.send_replace(Majority::Unknown);
        // If this fails, the question goes when a broker is next missing.
        let _ = timeout(BUCKET_ANSWERS_WITHIN, bucket.delete(&[key])).await;
    }
}

pub(crate) async fn answer_while_one_is_missing(node: NodeHandle, bucket: Arc<dyn Bucket>) {
    let answers = |view: &View| {
        let is_able = |id: &&BrokerId| view.brokers[id].bucket.is_in_reach;
        view.catalog.brokers().keys().any(|&it| !view.is_up(it))
            && !view.is_cut_off(node.me)
            && view.brokers.keys().find(is_able) == Some(&node.me)
            && may_use_the_bucket(view, node.me)
    };
    loop {
        let prefix = questions(&*node.wait_for(answers).await);
        let answer = async {
            let listed = bucket.list(&prefix, None).await?;
            let keys = Vec::from_iter(listed.into_iter().map(|it| it.key));
            if keys.is_empty() { Ok(()) } else { bucket.delete(&keys).await }
        };
        // The next look tries again.
        let _ = timeout(BUCKET_ANSWERS_WITHIN, answer).await;
        sleep(LOOK_EVERY).await;
    }
}

fn may_use_the_bucket(view: &View, me: BrokerId) -> bool {
    view.catalog.cluster_version().answers_brokers_that_are_cut_off()
        && view.catalog.is_writable()
        && !view.superseded
        && view.brokers.get(&me).is_some_and(|it| it.bucket.standing == BucketStanding::Confirmed)
}

fn questions(view: &View) -> String {
    format!("roll-call/c{}-g{}/cut-off/", view.catalog.cluster(), view.catalog.generation())
}
