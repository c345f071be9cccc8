//! A reader that leaves its partitions with any replica, and names none in its fetches.
//!
//! To hear nothing of a partition is to be told its last bounds again, so the oracle judges the silence (P6).

use std::rc::Rc;

use weir_node::{Fetch, FetchPartition, QuietPartition, Reply, Request, Subscription};

use super::consumer::look_up;
use super::{any_broker, next_turn, patiently, some_partitions};
use crate::world::World;

pub async fn run(world: Rc<World>) {
    while next_turn(&world).await {
        follow_until_it_lapses(&world).await;
    }
}

async fn follow_until_it_lapses(world: &Rc<World>) -> Option<()> {
    let (cluster, era) = (world.cluster(), world.oracle.borrow().era());
    let (broker, mut ids) = (any_broker(world, &cluster)?, some_partitions(world, &cluster, 12)?);
    let catalog = broker.node_client.view().catalog.clone();
    let shard = catalog.shard_of(ids[0])?;
    ids.retain(|&id| catalog.shard_of(id) == Some(shard));
    let mut quiet = Vec::new();
    for (place, &partition) in ids.iter().enumerate() {
        let found = look_up(world, partition, weir_node::Lookup::Bounds).await?;
        let wanted = FetchPartition { partition, offset: found.end, max_bytes: 2000 };
        quiet.push(QuietPartition { wanted, start: found.start, place });
    }
    let mut subscription = Subscription { added: quiet.clone(), ..Subscription::new(shard) };

    while next_turn(world).await && world.dice.chance(0.98) && world.oracle.borrow().era() == era {
        let expected =
            Vec::from_iter(ids.iter().map(|&id| world.oracle.borrow_mut().records.expect(id)));
        let fetch = Fetch {
            subscriptions: vec![subscription.clone()],
            min_bytes: 1,
            max_bytes: 5000,
            max_wait: world.dice.millis(0..=300),
            may_follow: true,
            ..Fetch::default()
        };
        world.note(format_args!("{} is asked {fetch:?}", broker.id));
        let reply = patiently(broker.node_client.ask(Request::Fetch(fetch))).await?;
        let Reply::FetchedWithNews(results, places) = reply else { return None };
        subscription.advance();
        for (place, result) in places.into_iter().zip(results) {
            let fetched = result.ok()?;
            (quiet[place].start, quiet[place].wanted.offset) = (fetched.start, fetched.end);
            // Otherwise it is moved where it is.
            subscription.removed.extend(place.is_multiple_of(3).then_some(ids[place]));
            subscription.added.push(quiet[place]);
        }
        for (expected, known) in expected.into_iter().zip(&quiet) {
            world.oracle.borrow_mut().records.bounds(expected, known.start..known.wanted.offset);
        }
        if broker.node_client.view().leader(shard).is_some_and(|it| it.broker != broker.id) {
            let silent = quiet.len() - subscription.added.len();
            world.counts.borrow_mut().quiet_at_followers += silent as u64;
        }
    }
    Some(())
}
