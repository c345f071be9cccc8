//! Changes that take rights away, by a user who could lose its own, before cluster version 4.

use weir_access::{Access, AccessChange, Filter, Gate, Requester, ResourceKind, Secret};
use weir_catalog::{Catalog, Command, Founding};
use weir_node::*;
use weir_types::*;
use weir_wal::MemoryDisk;

use crate::broker::*;

#[tokio::test(start_paused = true)]
async fn many_revocations_on_topics_do_not_hold_each_other_up() {
    remove_for_everybody(Some(ResourceKind::Topic)).await;
}

/// Each drops the copies of those behind it, since it may take their user's rights too.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "the last took")] // A known issue.
async fn nor_do_revocations_that_may_bear_on_the_cluster() {
    remove_for_everybody(None).await;
}

/// Whenever its copy is sent again, another of them has been taken and not yet applied.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "the topic was not created")] // A known issue.
async fn nor_does_a_stream_of_them_hold_up_the_creation_of_a_topic() {
    let mut broker = before_the_fourth_version().await;
    let Request::Catalog(creation) = creation("scans", 1) else { unreachable!() };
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
    assert!(broker.view.unwrap().catalog.topic("scans").is_some(), "the topic was not created");
}

async fn remove_for_everybody(kind: Option<ResourceKind>) {
    const TOGETHER: usize = 32;
    let mut broker = before_the_fourth_version().await;
    (1..TOGETHER).for_each(|_| broker.tell(by_a_user(&broker, removal(kind))));
    let turns = broker.turns_to_answer(by_a_user(&broker, removal(kind))).await;
    assert!(turns <= 4 * TOGETHER, "the last took {turns} turns of 10 ms");
}

async fn before_the_fourth_version() -> Broker {
    let (disk, version) = (MemoryDisk::new(1), ClusterVersion::THIRD);
    let founding = Founding { cluster: ClusterId(1), brokers: 1, shards: 1, replicas: 1, version };
    open(&disk, BootId(1)).0.write(&first_changes(ME, &Catalog::found(founding))).unwrap();
    Broker::start(disk, BootId(2)).await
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
