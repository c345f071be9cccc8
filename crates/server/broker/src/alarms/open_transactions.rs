//! Tells the operator of a transaction that holds readers back, and of a shard that has no room for ids.

use std::time::Duration;

use weir_node::{Event, TransactionReport};
use weir_types::ShardId;

use crate::node_handle::NodeHandle;

const LOOK_EVERY: Duration = Duration::from_secs(5);
/// Clients' default timeout ends a transaction sooner, so only one that asked for more lasts this long.
const LONG: Duration = Duration::from_secs(90);
const NEARLY_FULL_PERCENT: u32 = 90;

pub(crate) async fn report(node: NodeHandle) {
    let mut last = None;
    loop {
        tokio::time::sleep(LOOK_EVERY).await;
        let led = node.sample().await.led.into_iter();
        let trouble =
            trouble(&Vec::from_iter(led.filter_map(|it| Some((it.id, it.transactions?)))));
        if trouble != last {
            node.tell(Event::Alarm("transactions", trouble.clone()));
            last = trouble;
        }
    }
}

fn trouble(shards: &[(ShardId, TransactionReport)]) -> Option<String> {
    let oldest = shards.iter().filter_map(|(_, it)| it.oldest.as_ref()).max_by_key(|it| it.1);
    if let Some((id, age)) = oldest.filter(|it| it.1 >= LONG) {
        return Some(format!(
            "{id:?} has held readers back for over {} min; see `weir transaction describe` and `abort`",
            age.as_secs() / 60
        ));
    }
    let (shard, _) = shards.iter().find(|(_, it)| it.percent_of_limit >= NEARLY_FULL_PERCENT)?;
    Some(format!(
        "a user has nearly all the ids that shard {shard} has room for; make its producers keep their \
         transactional ids, or raise log.capacity"
    ))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_transaction_that_outlasts_the_default_timeout_is_named() {
        let open_for = |id: &str, seconds| {
            let oldest = Some((id.into(), Duration::from_secs(seconds)));
            (ShardId(0), TransactionReport { oldest, ..TransactionReport::default() })
        };
        assert_eq!(trouble(&[open_for("quick", 62)]), None);
        let said = trouble(&[open_for("slow", 100), open_for("stuck\n", 200)]).unwrap();
        assert!(said.starts_with(r#""stuck\n" has held readers back for over 3 min"#), "{said}");
    }
}
