//! Groups whose pattern comes to match more than they have room for.

use std::time::Duration;

use weir_group::*;

use crate::consumer::*;
use crate::stage::*;

/// Lets them send heartbeats for a minute, and returns how many partitions they have then.
fn run(stage: &mut Stage, members: &mut [Client]) -> usize {
    for _ in 0..20 {
        for member in &mut *members {
            let answer = member.ask(stage);
            assert!(matches!(answer, Ok(()) | Err(GroupRefusal::Busy)), "{answer:?}");
            member.obey();
        }
        stage.wait(Duration::from_secs(3));
    }
    members.iter().map(|it| it.owned.count()).sum()
}

#[test]
fn new_matches_that_do_not_fit_end_no_member_and_are_taken_in_once_there_is_room() {
    let mut stage = with_scans(4);
    stage.coordinator.set_quota(24 * (64 << 10));
    let mut topics = vec![SCANS.topic];
    let join = |it: u32| Client::new(&it.to_string(), &[]).with(|it| it.pattern = pattern(&topics));
    let patient = |it: &mut ConsumerHeartbeat| it.rebalance_timeout = Some(Duration::from_secs(60));
    let join = |it| join(it).with(patient);
    let mut members = Vec::from_iter((0..4).map(join));
    assert_eq!(run(&mut stage, &mut members), 4);

    // Whether the matches fit, or only their partitions do not.
    for count in [600, 5000] {
        topics.extend((0..count).map(|_| stage.topics.create("").topic).collect::<Vec<_>>());
        topics[1..].iter().for_each(|it| stage.topics.resize(*it, 1));
        members.iter_mut().for_each(|it| it.heartbeat.pattern = pattern(&topics));
        let count = run(&mut stage, &mut members);
        assert!((4..topics.len()).contains(&count), "{count}");
        assert!((0..4).all(|index| members.iter().any(|it| it.owned.contains(scans(index)))));
        assert!(
            stage.coordinator.trouble(&stage.groups).unwrap().contains("no room for new topics")
        );
    }

    stage.coordinator.set_quota(u64::MAX);
    assert_eq!(run(&mut stage, &mut members), 4 + 5600);
    assert_eq!(stage.coordinator.trouble(&stage.groups), None);
}
