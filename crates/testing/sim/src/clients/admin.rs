//! The operator's everyday work: topics are created, grown, trimmed, deleted and created again.

use std::rc::Rc;

use tokio::task::spawn_local;
use weir_catalog::{Catalog, Command, Outcome, Rejection, Topic};
use weir_node::{Lookup, Reply, Request};
use weir_types::{ClusterVersion, Offset, PartitionId, TopicId};

use super::consumer::look_up;
use super::producer::{write_one, write_to_replaced};
use super::{any_broker, next_turn, patiently, some_partitions};
use crate::oracle::Era;
use crate::world::{Cluster, Process, World};

const FIRST_TOPIC: &str = "kept";
/// Only `kafka::transactions` writes and reads it, and it has an oracle of its own.
pub const TRANSACTIONAL_TOPIC: &str = "payments";
/// Likewise for `kafka::tables`.
pub const COMPACTED_TOPIC: &str = "whereabouts";
/// Topics whose names begin so are created and deleted all the time.
pub const PASSING_TOPIC: &str = "passing";
const MOST_TOPICS: usize = 4;

/// The other topics come and go.
pub fn is_kept(topic: &Topic) -> bool {
    topic.name.starts_with(FIRST_TOPIC)
}

/// The topics that any client may use.
pub fn common_topics(catalog: &Catalog) -> impl Iterator<Item = &Topic> {
    catalog.topics().filter(|topic| ![TRANSACTIONAL_TOPIC, COMPACTED_TOPIC].contains(&&*topic.name))
}

pub async fn run(world: Rc<World>) {
    let mut passing = Passing::default();
    while next_turn(&world).await {
        let Some(catalog) = world.cluster().catalog() else { continue };
        world.oracle.borrow_mut().check_purges(
            &catalog,
            world.wall(),
            world.plan.undelete_window(),
        );
        if catalog.topic(FIRST_TOPIC).is_none() {
            create(&world, FIRST_TOPIC.into(), world.plan.partitions, Vec::new()).await;
            continue;
        }
        let topics = Vec::from_iter(common_topics(&catalog));
        let topic = world.dice.pick(&topics);
        match world.dice.within(0..8) {
            0 | 1 if topics.len() < MOST_TOPICS => {
                let name = format!("{FIRST_TOPIC}-{}", world.dice.within(0..3));
                create(&world, name, world.dice.within(1..=2), retention(&world)).await;
            }
            2..=4 => passing.come_or_go(&world).await,
            5 if topic.shards.len() < 4 => {
                let (name, partitions) = (topic.name.clone(), topic.shards.len() as u32 + 1);
                let grow = Command::GrowTopic { name, partitions, validate_only: false };
                command(&world, &world.cluster(), grow).await;
            }
            6 => drop(delete_records(&world).await),
            _ => {}
        }
        world.rest(0..=600).await;
    }
}

/// Finishes an upgrade in the middle of whatever is going on, and again if a disaster undoes that.
pub async fn upgrade(world: Rc<World>) {
    let Some(wait) = world.plan.upgrade_after else { return };
    tokio::time::sleep(wait).await;
    let to = ClusterVersion::NEWEST;
    while next_turn(&world).await {
        let cluster = world.cluster();
        if cluster.catalog().is_some_and(|catalog| catalog.cluster_version() < to) {
            let outcome = command(&world, &cluster, Command::Upgrade { to }).await;
            world.counts.borrow_mut().upgrades += u64::from(matches!(outcome, Some(Ok(_))));
        }
    }
}

/// Creates a topic and writes to it, for as long as some brokers have yet to hear of it.
pub async fn create_and_fill(world: Rc<World>) {
    let name = format!("{FIRST_TOPIC}-late-{}", world.dice.within(0..8));
    let Some(topic) = create(&world, name, world.plan.shards.into(), Vec::new()).await else {
        return;
    };
    for index in (0..world.plan.shards.into()).cycle().take(20) {
        write_one(&world, PartitionId::new(topic, index)).await;
    }
}

/// `None` if its fate is unknown.
pub async fn command(
    world: &Rc<World>,
    cluster: &Cluster,
    command: Command,
) -> Option<Result<Outcome, Rejection>> {
    let broker = any_broker(world, cluster)?;
    world.note(format_args!("{} is asked {command:?}", broker.id));
    match patiently(broker.node_client.ask(Request::Catalog(command))).await? {
        Reply::Catalog(outcome) => outcome.ok(),
        other => panic!("a command got {other:?}"),
    }
}

/// The broker dates it, as the wire would, and tries once more if it turns out to have been behind.
pub async fn dated_command(
    world: &Rc<World>,
    broker: &Process,
    command: Command,
) -> Option<Result<Outcome, Rejection>> {
    world.note(format_args!("{} is asked {command:?}", broker.id));
    let attempt = async || {
        let catalog = broker.node_client.view().catalog.clone();
        let dated = catalog.requested(command.clone(), catalog.version());
        match patiently(broker.node_client.ask(Request::Catalog(dated))).await? {
            Reply::Catalog(outcome) => outcome.ok(),
            other => panic!("a command got {other:?}"),
        }
    };
    match attempt().await? {
        Err(Rejection::Outdated) => attempt().await,
        outcome => Some(outcome),
    }
}

/// A topic that is deleted and created again under the same name.
#[derive(Default)]
struct Passing {
    number: u32,
    id: Option<TopicId>,
    /// The last topic of this name, and when it was deleted.
    deleted: Option<(TopicId, Era)>,
    /// Those of this name whose offsets the cluster must not use again.
    earlier: Vec<TopicId>,
    /// The archive has the deletion of one of those.
    is_archived: bool,
}

impl Passing {
    async fn come_or_go(&mut self, world: &Rc<World>) {
        self.is_archived |= world.cluster().catalog().is_some_and(|catalog| {
            let mut deletions = catalog.deleted_topics().map(|(it, _)| it);
            let through = catalog.archive_end().through;
            deletions.any(|it| self.earlier.contains(&it.topic) && it.version <= through)
        });
        if let Some(id) = self.id.take() {
            self.go(world, id).await;
            // Otherwise it is back at once, before every broker has heard that it went.
            if world.dice.chance(0.5) {
                return;
            }
        }
        self.come(world).await;
    }

    async fn come(&mut self, world: &Rc<World>) {
        let (partitions, settings) = (world.dice.within(1..=2), retention(world));
        self.id = create_by(world, true, self.name(), partitions, settings).await;
        if let Some((id, (_, era))) = self.id.zip(self.deleted) {
            self.hold_above_namesakes(world, id, era);
        }
        if let Some((old, era)) = self.deleted.take_if(|_| self.id.is_some())
            && era == world.oracle.borrow().era()
        {
            world.counts.borrow_mut().recreated_topics += 1;
            spawn_local(write_to_replaced(world.clone(), old, era));
        }
    }

    /// A disaster may have lost all trace of the name, unless one of its deletions was archived.
    fn hold_above_namesakes(&mut self, world: &World, id: TopicId, deleted_in: Era) {
        let mut oracle = world.oracle.borrow_mut();
        let is_founding_era = world.cluster().catalog().is_some_and(|it| it.era().0 == 0);
        let is_archived = self.is_archived && is_founding_era && world.plan.upgrade_after.is_none();
        if deleted_in != oracle.era() && !is_archived {
            (self.earlier, self.is_archived) = (Vec::new(), false);
        }
        oracle.records.follows(id, self.earlier.clone());
    }

    async fn go(&mut self, world: &Rc<World>, id: TopicId) {
        let (era, asked_at) = (world.oracle.borrow().era(), world.wall());
        let keeper = world.cluster().catalog().filter(|it| it.topic_by_id(id).is_some());
        let is_remembered = keeper.as_ref().is_some_and(|it| {
            it.cluster_version().continues_offsets_of_names()
                && it.topic(&self.name()).is_some_and(|it| it.id == id)
        });
        world.oracle.borrow_mut().topics.may_be_deleted(id);
        // A revived catalog gives a topic back under another name, if its own has been taken.
        let named = world.cluster().catalog().and_then(|it| Some(it.topic(&self.name())?.id));
        let delete = match named.is_some_and(|named| named != id) {
            true => Command::DeleteTopicById(id),
            false => Command::DeleteTopic { name: self.name() },
        };
        match command(world, &world.cluster(), delete).await {
            Some(Ok(_)) if era == world.oracle.borrow().era() => {
                world.oracle.borrow_mut().topics.deleted(id);
                if let Some(catalog) = keeper {
                    world.oracle.borrow_mut().topics.kept_from(id, asked_at, catalog.incarnation());
                }
                self.deleted = Some((id, era));
                self.earlier.extend(is_remembered.then_some(id));
            }
            // The deletion may come later, and take a successor of the same name.
            _ => *self = Self { number: self.number + 1, deleted: self.deleted, ..Self::default() },
        }
    }

    fn name(&self) -> String {
        format!("{PASSING_TOPIC}-{}", self.number)
    }
}

pub async fn create(
    world: &Rc<World>,
    name: String,
    partitions: u32,
    settings: Vec<(String, String)>,
) -> Option<TopicId> {
    create_by(world, false, name, partitions, settings).await
}

async fn create_by(
    world: &Rc<World>,
    is_dated: bool,
    name: String,
    partitions: u32,
    settings: Vec<(String, String)>,
) -> Option<TopicId> {
    let era = world.oracle.borrow().era();
    let create = Command::CreateTopic { name, partitions, settings, validate_only: false };
    let outcome = match is_dated {
        true => dated_command(world, &*any_broker(world, &world.cluster())?, create).await?,
        false => command(world, &world.cluster(), create).await?,
    };
    let Ok(Outcome::Created(id)) = outcome else { return None };
    let mut oracle = world.oracle.borrow_mut();
    let is_promised = era == oracle.era();
    oracle.topics.created(id, is_promised);
    Some(id)
}

fn retention(world: &World) -> Vec<(String, String)> {
    let choices = [("retention.ms", "-1"), ("retention.ms", "1500"), ("retention.bytes", "4000")];
    let (name, value) = world.dice.pick(&choices);
    vec![(name.into(), value.into())]
}

async fn delete_records(world: &Rc<World>) -> Option<Result<Outcome, Rejection>> {
    let cluster = world.cluster();
    let partition = some_partitions(world, &cluster, 1)?[0];
    let end = look_up(world, partition, Lookup::Bounds).await?.end;
    let start = Offset(end.0.saturating_sub(world.dice.pick(&[0, 1, 10, 40])));
    world.oracle.borrow_mut().records.ask_for_start(partition, start);
    command(world, &cluster, Command::RaiseStart(vec![(partition, start)])).await
}
