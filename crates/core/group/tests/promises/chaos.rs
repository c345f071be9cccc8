//! Clients, the log and the clock act in a random order, and stale clients keep talking.

use std::time::Duration;

use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use weir_group::*;

use crate::stage::*;

#[test]
fn whatever_happens_offsets_only_grow_and_every_request_is_answered_once() {
    run(40);
}

#[test]
fn offsets_only_grow_and_requests_are_answered_once_when_metadata_writes_wait_their_turn() {
    run(41);
}

fn run(kinds_of_act: u32) {
    let mut assignments = 0;
    for seed in 0..200 {
        let (mut stage, mut rng) = (Stage::new(), StdRng::seed_from_u64(seed));
        stage.is_slow = true;
        for _ in 0..400 {
            let before = stage.committed(SCANS);
            act(&mut stage, &mut rng, kinds_of_act);
            assert!(stage.committed(SCANS) >= before, "seed {seed}");
        }
        stage.is_slow = false;
        stage.decide(true);
        stage.wait(SESSION * 4);
        assert_eq!(stage.replies.len() as u64, stage.tickets, "seed {seed}");
        assignments +=
            stage.replies.values().filter(|r| matches!(r, GroupReply::Synced(_))).count();
        stage.fail_over();
        assert_eq!(stage.describe().members, [], "seed {seed}");
        stage.ask(GroupRequest::Delete { group: GROUP.into(), once: None });
        assert_eq!(stage.groups.weight(), 0, "seed {seed}");
    }
    assert!(assignments > 200, "only {assignments} assignments: the runs rarely get anywhere");
}

fn act(stage: &mut Stage, rng: &mut StdRng, kinds: u32) {
    let mut joins = stage.replies.values().rev().filter_map(|reply| match reply {
        GroupReply::Joined(joined) => Some(joined.clone()),
        _ => None,
    });
    let someone = joins.nth(rng.random_range(0..3)).unwrap_or_default();
    let request = match rng.random_range(0..kinds) {
        0 => return stage.fail_over(),
        1..8 => return stage.decide(rng.random_bool(0.9)),
        8..14 => return stage.wait(Duration::from_millis(rng.random_range(0..4000))),
        14 => GroupRequest::Join(newcomer()),
        15 | 16 => GroupRequest::Join(instance(["a", "b"][rng.random_range(0..2)])),
        // So heavy that the group metadata has to wait when another member returns.
        40 => {
            let protocols =
                vec![Protocol { name: "range".into(), metadata: vec![0; 1 << 20].into() }];
            GroupRequest::Join(Join { protocols, ..instance("heavy") })
        }
        17 => leave(&caller(&someone)),
        18..24 => GroupRequest::Join(again(&caller(&someone))),
        24..34 => sync(&someone),
        34 => commit(None, &[(SCANS, rng.random_range(0..1000))]),
        _ => commit(Some(&caller(&someone)), &[(SCANS, rng.random_range(0..1000))]),
    };
    stage.send(request);
}
