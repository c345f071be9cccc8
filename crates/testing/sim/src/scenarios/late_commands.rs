//! Commands that a link holds up for minutes, while their clients give up, ask elsewhere and undo them.

use std::rc::Rc;
use std::time::Duration;

use tokio::time::{Instant, sleep, sleep_until};
use weir_catalog::{Catalog, Command, Rejection};
use weir_types::{BrokerId, TopicId};

use crate::clients::admin;
use crate::world::World;

const ALTERED: &str = "altered-late";
const DELETED: &str = "deleted-late";
const CREATED: &str = "created-late";
/// Its values are so high that the other clients need not know of them.
const SETTING: &str = "retention.bytes";

/// Needs a cluster that is whole. None of the commands may take effect when it arrives.
pub async fn hold_commands(world: &Rc<World>) {
    let cluster = world.cluster();
    create(world, ALTERED).await;
    create(world, DELETED).await;
    sleep(Duration::from_secs(1)).await;
    let followers =
        cluster.serving().filter(|it| it.node_client.view().catalog_leader() != Some(it.id));
    let origin = world.dice.shuffled(followers).pop().expect("one broker leads at most");

    let arrival = Instant::now() + world.dice.millis(20_000..=150_000);
    cluster.network.held_proposals.set(Some((origin.id, arrival)));
    let late = [set("2000000000"), delete(DELETED), creation(CREATED), Command::Drain(origin.id)];
    let named = |name| origin.node_client.view().catalog.topic(name).map(|topic| topic.id);
    let doomed = named(DELETED).expect("the broker has had time to hear of it");
    world.oracle.borrow_mut().topics.may_be_deleted(doomed);
    for command in late {
        admin::dated_command(world, &origin, command).await;
    }
    // It sends each again for some seconds.
    sleep(Duration::from_secs(4)).await;
    cluster.network.held_proposals.set(None);

    insist(world, set("3000000000")).await;
    insist(world, delete(DELETED)).await;
    create(world, DELETED).await;
    let short_lived = create(world, CREATED).await;
    world.oracle.borrow_mut().topics.may_be_deleted(short_lived);
    insist(world, delete(CREATED)).await;
    insist(world, Command::Undrain(origin.id)).await;

    sleep_until(arrival + Duration::from_secs(1)).await;
    check(&cluster.catalog().expect("no broker has stopped"), origin.id);
}

fn check(catalog: &Catalog, drained: BrokerId) {
    let mut settings = catalog
        .topic(ALTERED)
        .into_iter()
        .flat_map(|topic| topic.settings.describe(catalog.cluster_version()));
    let value = settings.find(|setting| setting.name == SETTING).map(|setting| setting.value);
    assert_eq!(value, Some("3000000000"), "P8: a late change has undone a later one");
    assert!(catalog.topic(DELETED).is_some(), "P1: a late deletion has taken the next topic");
    assert!(catalog.topic(CREATED).is_none(), "P8: a late creation has brought a topic back");
    let stays = !catalog.is_draining(drained) && !catalog.is_retired(drained);
    assert!(stays, "P8: a late drain has overruled the operator's last word");
}

/// Asks any broker, until one says that it is done.
async fn insist(world: &Rc<World>, command: Command) {
    let attempt = async || {
        let broker = world.dice.shuffled(world.cluster().serving()).pop()?;
        let outcome = admin::dated_command(world, &broker, command.clone()).await?;
        matches!(outcome, Ok(_) | Err(Rejection::UnknownTopic(_))).then_some(())
    };
    world.eventually("a command is carried out", attempt).await;
}

async fn create(world: &Rc<World>, name: &str) -> TopicId {
    let attempt = async || {
        admin::create(world, name.into(), 1, Vec::new()).await;
        Some(world.cluster().catalog()?.topic(name)?.id)
    };
    world.eventually("a topic is created", attempt).await
}

fn creation(name: &str) -> Command {
    Command::CreateTopic {
        name: name.into(),
        partitions: 1,
        settings: Vec::new(),
        validate_only: false,
    }
}

fn set(value: &str) -> Command {
    let changes = vec![(SETTING.into(), Some(value.into()))];
    Command::AlterTopic { name: ALTERED.into(), changes, replace: false, validate_only: false }
}

fn delete(name: &str) -> Command {
    Command::DeleteTopic { name: name.into() }
}
