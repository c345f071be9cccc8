//! Decides for `weir status --wait` whether a rolling restart may go on.
//!
//! A bucket that fails everybody may be the very reason for the restarts. One that fails only some
//! brokers is their fault, perhaps of the settings that are being rolled out.
//!
//! Troubles come from the other brokers as sentences. One that is not known here holds the restart up.

use std::collections::BTreeSet;

use weir_broker::Status;
use weir_types::BrokerId;

pub fn may_go_on(status: &Status) -> bool {
    let is_down = !status.brokers.iter().any(|it| it.reaches_bucket);
    let is_the_buckets = |trouble: &String| match is_down {
        true => is_of_an_outage(trouble),
        false => is_of_a_slow_bucket(status, trouble),
    };
    status.is_whole() && status.troubles.iter().all(is_the_buckets)
}

fn is_of_an_outage(trouble: &str) -> bool {
    says(trouble, &["the bucket is unavailable", "the bucket is throttling", "sealing is behind"])
        && !says(trouble, &["leads nothing that another can", "others reached it"])
}

/// Small writes queue behind the uploads too, so brokers fall out of reach by turns. Only the one that
/// was restarted must be in reach. Another that stays out of it reports that as a trouble of its own.
fn is_of_a_slow_bucket(status: &Status, trouble: &str) -> bool {
    let leaders = BTreeSet::from_iter(status.shards.iter().filter_map(|it| it.log.leader));
    let is_from = |broker| trouble.starts_with(&format!("broker {broker}: shard "));
    let Some(&leader) = leaders.iter().find(|&&it| is_from(it)) else { return false };
    let troubled = leaders.iter().filter(|&&it| is_troubled(status, it)).count();
    let is_in_reach = |broker| status.broker(broker).is_some_and(|it| it.reaches_bucket);
    let is_behind = says(trouble, &["sealing is behind", "the bucket is throttling"]);
    let has_timed_out = trouble.contains("the bucket is unavailable")
        && says(trouble, &["timed out", "no answer in time"]);
    if (is_behind || has_timed_out) && is_in_reach(status.me) && is_cleared(status, leader) {
        return true;
    }
    // Only leaders upload. One that alone is slow at it still reaches the bucket.
    if !is_in_reach(status.me) || 2 * troubled <= leaders.len() {
        return false;
    }
    if is_behind && trouble.contains("producers are held back") {
        return true;
    }
    // A proxy that swallows large PUTs gives timeouts too. So no leader may be doing well, and some
    // broker other than the one that was restarted must find the bucket slow.
    let mut others = status.brokers.iter().filter(|it| it.up && it.id != status.me);
    let is_slow_for_all = troubled == leaders.len()
        && others.any(|it| leaders.contains(&it.id) || !it.reaches_bucket);
    is_slow_for_all && (is_behind || (has_timed_out && is_in_reach(leader)))
}

/// Whether the trial PUTs show that this leader's uploads do not fail for want of a way to the bucket.
fn is_cleared(status: &Status, leader: BrokerId) -> bool {
    match status.broker(leader).and_then(|it| it.trial_landed) {
        None => false,
        // Its way takes objects of that size. It may still be narrower than that of a leader who does well.
        Some(true) => status.shards.iter().all(|it| {
            it.unsealed_bytes == Some(0) || it.log.leader.is_some_and(|id| is_troubled(status, id))
        }),
        Some(false) => {
            status.brokers.iter().all(|it| it.trial_landed == Some(false) || !it.reaches_bucket)
        }
    }
}

fn is_troubled(status: &Status, broker: BrokerId) -> bool {
    status.troubles.iter().any(|it| it.starts_with(&format!("broker {broker}: ")))
}

fn says(trouble: &str, phrases: &[&str]) -> bool {
    phrases.iter().any(|it| trouble.contains(it))
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;

    const FULL: &str = "sealing is behind, and its log is 88% full, so producers are held back";
    const BEHIND: &str = "sealing is behind; check the bucket, and that the catalog has a leader";
    const TIMED_OUT: &str = "cannot seal: the bucket is unavailable; if this lasts, check its \
        endpoint and the network (error sending request: Connection timed out (os error 110))";
    const RESET: &str = "cannot seal: the bucket is unavailable; if this lasts, check its \
        endpoint and the network (error sending request: Connection reset by peer (os error 104))";

    /// As broker 0 of three sees it. Broker `n` leads shard `n`, which is well if its trouble is empty.
    fn status(in_reach: [bool; 3], shards: &[&str]) -> Status {
        let log = |id| {
            json!({
                "id": id, "leader": id, "term": 1, "incarnation": 0, "fullness": 0.5, "bytes_per_s": 0,
                "replicas": [0, 1, 2], "in_sync": [0, 1, 2], "members": [0, 1, 2],
            })
        };
        let brokers = [0, 1, 2].map(|id| {
            json!({
                "id": id, "up": true, "ready": true, "reaches_bucket": in_reach[id], "draining": false,
                "kafka": "", "admin": "", "version": "", "knows_version": 4,
            })
        });
        let troubles = shards.iter().enumerate().filter(|(_, it)| !it.is_empty());
        let troubles = troubles.map(|(id, it)| format!("broker {id}: shard {id}: {it}"));
        let status = json!({
            "me": 0, "caught_up": true, "cluster": weir_types::ClusterId(1), "generation": 0,
            "cluster_version": 4, "writable": true, "catalog": log(0), "catalog_incarnation": 0,
            "brokers": brokers, "shards": Vec::from_iter((0..shards.len()).map(log)),
            "troubles": Vec::from_iter(troubles), "moves": [], "changes": [], "advice": [],
        });
        serde_json::from_value(status).unwrap()
    }

    const ALL: [bool; 3] = [true; 3];

    #[test]
    fn a_rolling_restart_passes_a_bucket_so_slow_that_small_writes_are_late() {
        assert!(may_go_on(&status([true, false, false], &[FULL])));
        assert!(may_go_on(&status([true, true, false], &[FULL, FULL, ""])));
    }

    #[test]
    fn a_rolling_restart_passes_a_bucket_so_slow_that_uploads_time_out() {
        assert!(may_go_on(&status(ALL, &[TIMED_OUT, FULL, TIMED_OUT])));
        assert!(may_go_on(&status([true, true, false], &[TIMED_OUT])));
    }

    #[test]
    fn a_rolling_restart_passes_a_slow_bucket_once_it_has_given_some_logs_room() {
        assert!(may_go_on(&status(ALL, &[BEHIND, BEHIND, FULL])));
    }

    #[test]
    fn a_rolling_restart_passes_a_sole_leader_that_is_slow_and_was_not_restarted() {
        for trouble in [TIMED_OUT, BEHIND] {
            let status = Status { me: BrokerId(2), ..status(ALL, &[trouble]) };
            assert!(may_go_on(&status), "{trouble}");
        }
    }

    /// Whether each broker's trial has landed. A leader that is well has nothing to upload.
    fn after_trials(landed: [Option<bool>; 3], shards: &[&str]) -> Status {
        let mut status = status(ALL, shards);
        status.brokers.iter_mut().zip(landed).for_each(|(it, landed)| it.trial_landed = landed);
        for (shard, trouble) in status.shards.iter_mut().zip(shards) {
            shard.unsealed_bytes = Some(trouble.len() as u64);
        }
        status
    }

    const LANDED: Option<bool> = Some(true);
    const FAILED: Option<bool> = Some(false);

    #[test]
    fn a_rolling_restart_passes_uploads_that_time_out_beside_a_leader_with_nothing_to_upload() {
        for shards in [&[TIMED_OUT, TIMED_OUT, ""][..], &[TIMED_OUT, "", ""], &[TIMED_OUT]] {
            for trials in [[FAILED; 3], [LANDED, LANDED, None]] {
                assert!(may_go_on(&after_trials(trials, shards)), "the restart is held up");
            }
        }
    }

    #[test]
    fn a_rolling_restart_stops_unless_the_trials_show_that_the_bucket_is_at_fault() {
        for trials in [[None; 3], [FAILED, FAILED, None], [FAILED, FAILED, LANDED]] {
            assert!(!may_go_on(&after_trials(trials, &[TIMED_OUT, TIMED_OUT, ""])), "{trials:?}");
        }
        let mut status = after_trials([LANDED, None, None], &[TIMED_OUT, ""]);
        status.shards[1].unsealed_bytes = Some(5000);
        assert!(!may_go_on(&status), "another leader uploads, and does well");
    }

    #[test]
    fn a_rolling_restart_stops_at_a_broker_that_has_lost_the_bucket() {
        assert!(!may_go_on(&status([false, true, true], &[FULL, FULL, FULL])));
        assert!(!may_go_on(&status([true, false, true], &[FULL, TIMED_OUT, FULL])));
        for trouble in [
            "cannot seal: others reached it when this one did not: the bucket is throttling requests",
            "cannot seal: the bucket is unavailable (no answer in time)",
        ] {
            let mut status = status(ALL, &[FULL, FULL, FULL]);
            status.troubles.push(format!("broker 1: bucket: this broker {trouble}"));
            assert!(!may_go_on(&status), "{trouble}");
        }
    }

    #[test]
    fn a_rolling_restart_stops_at_a_broker_whose_large_puts_alone_fail() {
        for shards in [
            &[TIMED_OUT][..],
            &[BEHIND],
            &[FULL, ""],
            &[TIMED_OUT, "", ""],
            &[TIMED_OUT, TIMED_OUT, ""],
            &[RESET, FULL, FULL],
        ] {
            assert!(!may_go_on(&status(ALL, shards)), "{shards:?}");
        }
    }

    #[test]
    fn a_rolling_restart_waits_for_replicas_however_slow_the_bucket_is() {
        let mut status = status(ALL, &[FULL]);
        assert!(may_go_on(&status));
        status.shards[0].log.in_sync.pop();
        assert!(!may_go_on(&status));
    }
}
