//! An operator who deletes a topic and a group by mistake, again and again, and brings them back.
//!
//! The oracle of records is never told of these deletions, so it demands every record of the topic
//! as of any other. The group's offset is held against what this client knows it to have been.

use std::rc::Rc;

use futures::future::join_all;
use weir_catalog::{Catalog, Command, Topic};
use weir_group::{Commit, Committed, DeletionId, GroupReply, GroupRequest};
use weir_types::{Offset, PartitionId};

use super::admin::{PASSING_TOPIC, create, dated_command};
use super::member::{ask, coordinator, send};
use super::producer::{write_by_old_name, write_one};
use super::{any_broker, next_turn, patiently};
use crate::world::{Process, World};

const TOPIC: &str = "mistaken";
const GROUP: &str = "mistaken";

pub async fn run(world: Rc<World>) {
    while next_turn(&world).await {
        let Some(catalog) = world.cluster().catalog() else { continue };
        match own(&catalog).next() {
            None => _ = create(&world, TOPIC.into(), world.plan.shards.into(), Vec::new()).await,
            Some(topic) if topic.deletion().is_some() => _ = bring_topics_back(&world).await,
            Some(topic) => _ = blunder(&world, topic).await,
        }
    }
}

/// `Some` once none is deleted.
pub async fn bring_topics_back(world: &Rc<World>) -> Option<()> {
    let catalog = world.cluster().catalog()?;
    let Some((topic, deletion)) = own(&catalog).find_map(|it| Some((it, it.deletion()?))) else {
        return Some(());
    };
    let name = world
        .dice
        .pick(&[topic.name.as_str(), &format!("{TOPIC}-{}", deletion.version)])
        .to_owned();
    let (is_renamed, era) = (name != topic.name, world.oracle.borrow().era());
    change(world, Command::UndeleteTopic { deletion, name }).await?;
    world.counts.borrow_mut().undeleted_topics += 1;
    if is_renamed {
        // Nothing is promised until the old name can be used again.
        let (name, settings) = (topic.name.clone(), Vec::new());
        change(world, Command::CreateTopic { name, partitions: 1, settings, validate_only: true })
            .await?;
        write_by_old_name(world, &topic.name, topic.id, era).await;
    }
    None
}

/// Nothing expires in such a run, so deleted topics and this client's groups can fill the groups' room.
/// It does what the status then advises. `Some` once no topic is left to purge.
pub async fn free_room_for_groups(world: &Rc<World>) -> Option<()> {
    join_all(world.groups_of_blunders.take().iter().map(|it| delete_group(world, it))).await;
    purge_unwanted_topics(world).await
}

/// While the clocks that are up disagree, no topic is purged by itself.
pub async fn purge_topics_if_advised(world: &Rc<World>) {
    let advises = |process: Rc<Process>| {
        let view = process.node_client.view();
        let mut troubles = view.brokers.values().flat_map(|it| &it.troubles);
        troubles.any(|it| it.contains("purge the deleted topics"))
    };
    if world.cluster().serving().any(advises) {
        purge_unwanted_topics(world).await;
    }
}

async fn purge_unwanted_topics(world: &Rc<World>) -> Option<()> {
    let catalog = world.cluster().catalog()?;
    let unwanted = catalog.stored_topics().filter(|it| it.name.starts_with(PASSING_TOPIC));
    let deletions = Vec::from_iter(unwanted.filter_map(|it| it.deletion()));
    for deletion in &deletions {
        world.oracle.borrow_mut().topics.may_be_purged(deletion.topic);
    }
    join_all(deletions.iter().map(|&it| change(world, Command::PurgeTopic(it)))).await;
    deletions.is_empty().then_some(())
}

async fn delete_group(world: &Rc<World>, group: &str) -> Option<()> {
    is_done(ask(world, group, GroupRequest::Delete { group: group.into(), once: None }).await?)
}

fn own(catalog: &Catalog) -> impl Iterator<Item = &Topic> {
    catalog.stored_topics().filter(|it| it.name.starts_with(TOPIC))
}

async fn blunder(world: &Rc<World>, topic: &Topic) -> Option<()> {
    let (era, id) = (world.oracle.borrow().era(), PartitionId::new(topic.id, 0));
    write_one(world, id).await;
    let offset = world.oracle.borrow().records.reached(id);
    // A deletion whose fate is unknown may come later, so no group is used twice.
    let group = format!("{GROUP}-{}", world.wall().0);
    world.groups_of_blunders.borrow_mut().push(group.clone());
    commit(world, &group, id, offset).await?;

    let loses_the_topic = world.dice.chance(0.6);
    if loses_the_topic {
        change(world, Command::DeleteTopic { name: topic.name.clone() }).await?;
    } else {
        delete_group(world, &group).await?;
    }
    world.rest(0..=world.dice.pick(&[0, 300, 3000])).await;
    let found = loop {
        next_turn(world).await.then_some(())?;
        let is_back = match loses_the_topic {
            true => bring_topics_back(world).await,
            false => bring_group_back(world, &group).await,
        };
        if is_back.is_some()
            && let Some(found) = committed(world, &group, id).await
        {
            break found;
        }
        (era == world.oracle.borrow().era()).then_some(())?;
    };
    (era == world.oracle.borrow().era()).then_some(())?;
    assert_eq!(found, Some(offset), "P7: {group} did not get its offset in {id} back");
    world.counts.borrow_mut().undeleted_offsets += 1;
    Some(())
}

/// `Some` once its coordinator lists no deletion of it.
async fn bring_group_back(world: &Rc<World>, group: &str) -> Option<()> {
    let list = GroupRequest::ListDeleted { after: DeletionId::default() };
    let GroupReply::ListedDeleted(all) = ask(world, group, list).await? else { return None };
    let Some(deleted) = all.iter().find(|it| &*it.group == group) else { return Some(()) };
    ask(world, group, GroupRequest::Undelete { group: group.into(), id: deleted.id }).await;
    None
}

pub(super) async fn change(world: &Rc<World>, command: Command) -> Option<()> {
    dated_command(world, &*any_broker(world, &world.cluster())?, command).await?.ok().map(drop)
}

async fn commit(world: &Rc<World>, group: &str, id: PartitionId, offset: Offset) -> Option<()> {
    let offsets = vec![(id, Committed { offset, ..Committed::default() })];
    let commit = Commit { group: group.into(), offsets, ..Commit::default() };
    (ask(world, group, GroupRequest::Commit(commit)).await? == GroupReply::Each(vec![Ok(())]))
        .then_some(())
}

/// `None` unless the coordinator's broker has the topic as live, as the wire would require.
async fn committed(world: &Rc<World>, group: &str, id: PartitionId) -> Option<Option<Offset>> {
    let broker = coordinator(world, group)?;
    let lifecycle =
        || Some(broker.node_client.view().catalog.topic_by_id(id.topic)?.lifecycle.clone());
    let before = lifecycle()?;
    let fetch = GroupRequest::FetchOffsets {
        group: group.into(),
        partitions: Some(vec![id]),
        caller: None,
    };
    let reply = patiently(send(world, &broker, group, fetch)?).await?;
    let GroupReply::Offsets(found) = reply else { return None };
    (lifecycle()? == before).then(|| found[0].1.as_ref().map(|it| it.offset))
}

fn is_done(reply: GroupReply) -> Option<()> {
    (reply == GroupReply::Done).then_some(())
}
