//! Changes that take rights away, by a user who could lose its own.

use weir_access::{Access, AccessChange, Filter, Gate, Requester, ResourceKind, Secret};
use weir_catalog::Command;
use weir_node::Request;

use crate::broker::*;

#[tokio::test(start_paused = true)]
async fn many_revocations_do_not_hold_each_other_up() {
    const TOGETHER: usize = 32;
    for kind in [Some(ResourceKind::Topic), None] {
        let mut broker = Broker::found().await;
        (1..TOGETHER).for_each(|_| broker.tell(by_a_user(&broker, removal(kind))));
        let turns = broker.turns_to_answer(by_a_user(&broker, removal(kind))).await;
        assert!(turns <= 4 * TOGETHER, "the last took {turns} turns of 10 ms");
    }
}

#[tokio::test(start_paused = true)]
async fn a_stream_of_revocations_does_not_hold_up_the_creation_of_a_topic() {
    let mut broker = Broker::found().await;
    let Request::Catalog(creation) = creation("newer", 1) else { unreachable!() };
    let mut earlier = Vec::new();
    for turn in 0..200 {
        broker.tell(by_a_user(&broker, removal(Some(ResourceKind::Topic))));
        if turn == 10 {
            broker.tell(by_a_user(&broker, creation.clone()));
        }
        // Each flush ends a turn late, so the next has begun by then.
        broker.held_catalog_flushes = Some(Vec::new());
        broker.turn().await;
        earlier = broker.held_catalog_flushes.replace(earlier).unwrap();
        broker.release_the_catalog();
    }
    assert!(broker.view.unwrap().catalog.topic("newer").is_some(), "the topic was not created");
}

fn removal(kind: Option<ResourceKind>) -> Command {
    Command::Access(AccessChange::RemoveAcls(Filter { kind, ..Filter::default() }))
}

fn by_a_user(broker: &Broker, command: Command) -> Request {
    let gate = Gate::new(Secret::new(&"s".repeat(32)).unwrap(), None, &[]);
    let mut principal = gate.anonymous(&Access::default());
    principal.is_super = true;
    let by = Some(Box::new(Requester { principal, host: [127, 0, 0, 1].into() }));
    let seen = broker.view.as_ref().unwrap().catalog.version();
    Request::Catalog(Command::Requested { seen, command: Box::new(command), by })
}
