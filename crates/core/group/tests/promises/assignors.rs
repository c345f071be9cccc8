//! The uniform and range assignors, seen through the members that they assign to.

use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use weir_group::*;
use weir_types::PartitionId;

use crate::consumer::*;
use crate::stage::*;

const TOPICS: [&str; 5] = ["a", "b", "c", "d", "e"];

fn with_topics(mut partitions: impl FnMut() -> u32) -> (Stage, usize) {
    let (mut stage, mut all) = (Stage::new(), 0);
    for name in TOPICS {
        let (topic, count) = (stage.topics.create(name).topic, partitions());
        stage.topics.resize(topic, count);
        all += count as usize;
    }
    (stage, all)
}

#[test]
fn uniform_gives_a_newcomer_its_share_and_moves_nothing_else() {
    for seed in 0..30 {
        let mut rng = StdRng::seed_from_u64(seed);
        let (mut stage, all) = with_topics(|| rng.random_range(1..20));
        let mut clients = Vec::<Client>::new();
        for number in 0..12 {
            let before = Vec::from_iter(clients.iter().map(|it| it.owned.clone()));
            clients.push(Client::new(&rng.random::<u32>().to_string(), &TOPICS));
            converge(&mut stage, &mut clients);
            let share = all / (number + 1);
            assert!(clients.iter().all(|it| (share..=share + 1).contains(&it.owned.count())));
            assert_eq!(clients.iter().map(|it| it.owned.count()).sum::<usize>(), all);
            assert_eq!(clients[number].owned.count(), share, "seed {seed}");
            let gains_nothing = |(now, before): (&Client, &PartitionSet)| {
                now.owned.iter().all(|it| before.contains(it))
            };
            assert!(clients.iter().zip(&before).all(gains_nothing), "seed {seed}");
        }
        let before = Vec::from_iter(clients.iter().map(|it| it.owned.clone()));
        clients.remove(0).stop(&mut stage, MemberEpoch::LEAVE);
        converge(&mut stage, &mut clients);
        let loses_nothing = |(now, before): (&Client, &PartitionSet)| {
            before.iter().all(|it| now.owned.contains(it))
        };
        assert!(clients.iter().zip(&before[1..]).all(loses_nothing), "seed {seed}");
    }
}

#[test]
fn uniform_evens_out_unlike_subscriptions_and_a_new_coordinator_agrees() {
    for seed in 0..200 {
        let mut rng = StdRng::seed_from_u64(seed);
        let (mut stage, _) = with_topics(|| rng.random_range(1..20));
        let mut clients = Vec::new();
        for number in 0..6 {
            let topics = Vec::from_iter(TOPICS.into_iter().filter(|_| rng.random()));
            clients.push(Client::new(&number.to_string(), &topics));
            converge(&mut stage, &mut clients);
        }
        for name in TOPICS {
            let reads = |it: &&Client| it.heartbeat.topics.as_ref().unwrap().contains(&name.into());
            let least = clients.iter().filter(reads).map(|it| it.owned.count()).min();
            let topic = stage.topics.named(name).unwrap();
            for index in 0..stage.topics.partition_count(topic).unwrap() {
                let owner =
                    clients.iter().find(|it| it.owned.contains(PartitionId::new(topic, index)));
                assert_eq!(owner.filter(reads).is_some(), least.is_some(), "seed {seed}");
                assert!(owner.is_none_or(|it| Some(it.owned.count() - 1) <= least), "seed {seed}");
            }
        }
        let before = described(&mut stage);
        stage.fail_over();
        converge(&mut stage, &mut clients);
        assert_eq!(described(&mut stage), before, "seed {seed}");
    }
}

#[test]
fn range_gives_a_member_the_same_partitions_of_each_topic() {
    let (mut stage, _) = with_topics(|| 8);
    let mut clients = ["x", "y", "z"].map(|id| Client::new(id, &["a", "b"]));
    clients[1].heartbeat.assignor = Some(Assignor::Range);
    converge(&mut stage, &mut clients);
    assert_eq!(described(&mut stage).assignor, Assignor::Range);
    let expected = [vec![0, 1, 2, 0, 1, 2], vec![3, 4, 5, 3, 4, 5], vec![6, 7, 6, 7]];
    assert_eq!(clients.map(|client| client.indexes()), expected);
}
