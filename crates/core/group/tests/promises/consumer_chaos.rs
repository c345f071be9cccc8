//! Members of a consumer group, the log, the assignor and the topics act in a random order.
//! Answers are lost, the log refuses, and coordinators die.

use std::time::Duration;

use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use weir_group::*;
use weir_types::Ticket;

use crate::consumer::*;
use crate::stage::*;

/// A client, and the heartbeat whose answer it awaits.
type Actor = (Client, Option<Ticket>);

#[test]
fn whatever_happens_no_partition_has_two_owners_and_every_request_is_answered_once() {
    let mut moves = 0;
    for seed in 0..300 {
        let (mut stage, mut rng) = (with_scans(6), StdRng::seed_from_u64(seed));
        let mut actors = Vec::from_iter((0..4).map(|number| (newcomer(number, &mut rng), None)));
        stage.is_slow = true;
        for _ in 0..1000 {
            moves += usize::from(act(&mut stage, &mut actors, &mut rng));
            check_one_owner(actors.iter().map(|(client, _)| client));
        }
        stage.is_slow = false;
        stage.decide(true);
        stage.finish_the_job();
        stage.wait(crate::consumer::SESSION * 2);
        assert_eq!(stage.replies.len() as u64, stage.tickets, "seed {seed}");
        assert_eq!(stage.groups.weight(), 0, "seed {seed}");
    }
    assert!(moves > 3000, "only {moves} changes of assignment: the runs rarely get anywhere");
}

#[test]
fn whatever_happened_members_that_keep_going_come_to_share_everything() {
    for seed in 0..300 {
        let (mut stage, mut rng) = (with_scans(6), StdRng::seed_from_u64(seed));
        let mut actors = Vec::from_iter((0..4).map(|number| (newcomer(number, &mut rng), None)));
        stage.is_slow = true;
        (0..300).for_each(|_| _ = act(&mut stage, &mut actors, &mut rng));
        stage.is_slow = false;
        stage.decide(true);
        stage.finish_the_job();
        for _ in 0..60 {
            for (client, _) in &mut actors {
                client.heartbeat.topics = Some(["scans".into()].into());
                let reply = stage.ask_in_turn(client.request(&stage));
                hear(client, &reply);
                client.obey();
            }
            stage.wait(Duration::from_secs(1));
        }
        let counts = Vec::from_iter(actors.iter().map(|(client, _)| client.owned.count() as u32));
        let all = stage.topics.partition_count(stage.topics.named("scans").unwrap());
        assert_eq!(Some(counts.iter().sum()), all, "seed {seed}");
        assert!(counts.iter().max().unwrap() - counts.iter().min().unwrap() <= 1, "seed {seed}");
        assert_eq!(described(&mut stage).state, GroupState::Stable, "seed {seed}");
    }
}

/// Every other one is static.
fn newcomer(number: usize, rng: &mut StdRng) -> Client {
    let topics: &[_] = if rng.random() { &["scans"] } else { &["routes", "scans"] };
    Client::new(&rng.random::<u32>().to_string(), topics).with(|it| {
        it.instance = number.is_multiple_of(2).then(|| number.to_string());
        it.assignor = rng.random_bool(0.2).then_some(Assignor::Range);
        it.rebalance_timeout = Some(Duration::from_secs(300));
    })
}

/// Too little time passes for a session to end, after which its member would own in vain.
/// Returns whether a member's partitions changed.
fn act(stage: &mut Stage, actors: &mut [Actor], rng: &mut StdRng) -> bool {
    let number = rng.random_range(0..actors.len());
    let (client, awaited) = &mut actors[number];
    let before = client.owned.clone();
    match rng.random_range(0..200) {
        0 | 1 => stage.fail_over(),
        2 => {
            let topic = stage.topics.named("scans").unwrap();
            stage.topics.resize(topic, stage.topics.partition_count(topic).unwrap() + 2);
        }
        3 if rng.random() => _ = stage.topics.create("routes"),
        3..6 => {
            let leaves = [MemberEpoch::LEAVE, MemberEpoch::STEP_AWAY][rng.random_range(0..2)];
            (client.heartbeat.epoch, client.owned) = (leaves, PartitionSet::default());
            stage.send(client.request(stage));
            actors[number] = (newcomer(number, rng), None);
        }
        6 | 7 => client.heartbeat.topics = newcomer(number, rng).heartbeat.topics,
        8..12 => *awaited = None,
        12..50 => stage.decide(rng.random_bool(0.9)),
        50..65 => stage.finish_the_job(),
        65..85 => stage.wait(Duration::from_millis(rng.random_range(0..50))),
        85..115 => client.obey(),
        _ => match awaited.map(|ticket| stage.replies.get(&ticket)) {
            // Until it has done as it was told, it says nothing of what it owns.
            None => {
                let GroupRequest::ConsumerHeartbeat(mut it) = client.request(stage) else {
                    panic!()
                };
                it.owned.take_if(|_| client.owned != client.told);
                *awaited = Some(stage.send(GroupRequest::ConsumerHeartbeat(it)));
            }
            Some(Some(reply)) => {
                hear(client, reply);
                *awaited = None;
            }
            Some(None) => {}
        },
    }
    actors[number].0.owned != before
}

fn hear(client: &mut Client, reply: &GroupReply) {
    use GroupRefusal::*;
    match client.hear(reply) {
        Ok(()) | Err(Busy | Unavailable | UnreleasedInstance) => {}
        Err(refusal) => panic!("a member that did nothing wrong got {refusal:?}"),
    }
}
