//! Members of consumer groups: they join, commit, fetch their offsets, and leave or vanish.

use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::join_all;
use tokio::time::Instant;
use weir_group::{
    Caller, Commit, Committed, GroupRefusal, GroupReply, GroupRequest, Heartbeat, Join, Leave,
    Leaver, Protocol, SyncGroup,
};
use weir_node::{Lookup, Reply, Request};
use weir_types::{Offset, PartitionId};

use super::admin::is_kept;
use super::consumer::{check_start, look_up};
use super::producer::write_one;
use super::{leader, next_turn, patiently};
use crate::plan::{OUTSIDERS, groups};
use crate::world::{Process, World};

pub async fn run(world: Rc<World>, group: &'static str) {
    let mut member = None;
    while next_turn(&world).await {
        let Some(caller) = join(&world, group, &mut member).await else { continue };
        while next_turn(&world).await && world.dice.chance(0.97) {
            let reply = match world.dice.within(0..5) {
                0 | 1 => commit(&world, group, Some(caller.clone())).await,
                2 | 3 => fetch_offsets(&world, group).await,
                _ => {
                    let heartbeat = Heartbeat { group: group.into(), caller: caller.clone() };
                    ask(&world, group, GroupRequest::Heartbeat(heartbeat)).await
                }
            };
            if matches!(reply, Some(GroupReply::Refused(_))) {
                break;
            }
        }
        if world.dice.chance(0.3) {
            let members = vec![Leaver { member: member.take(), instance: None }];
            ask(&world, group, GroupRequest::Leave(Leave { group: group.into(), members })).await;
            commit(&world, group, None).await;
        }
    }
}

/// Consumers that pick their own partitions, and then are not heard of for a while.
pub async fn run_outsider(world: Rc<World>) {
    while next_turn(&world).await {
        let begun = (1 + world.began.elapsed().as_secs() as usize / 2).min(OUTSIDERS.len());
        let group = world.dice.pick(&OUTSIDERS[..begun]);
        commit(&world, group, None).await;
        if world.dice.chance(0.3) {
            world.rest(0..=1000).await;
            fetch_offsets(&world, group).await;
        }
    }
}

/// No group would skip the records that come next.
pub async fn check_every_group(world: &Rc<World>) {
    for group in groups() {
        let catalog = world.cluster().catalog();
        let shard = catalog.as_ref().and_then(|catalog| catalog.shard_of_group(group));
        let is_added = shard.is_some_and(|shard| shard.0 >= world.plan.shards);
        world.counts.borrow_mut().groups_on_added_shards += u64::from(is_added);
        let fetch = async || fetch_offsets(world, group).await;
        let reply = world.eventually("a group's offsets are fetched", fetch).await;
        let GroupReply::Offsets(offsets) = reply else { unreachable!("it was checked") };
        for (id, committed) in offsets {
            // A restore may have lost the partition, and its topic may be deleted at any moment.
            let look = async || match world.cluster().catalog().and_then(|it| it.shard_of(id)) {
                Some(_) => look_up(world, id, Lookup::Bounds).await.map(|it| Some(it.end)),
                None => Some(None),
            };
            if let Some(end) = world.eventually("a partition's end is found", look).await {
                let offset = committed.expect("it was listed").offset;
                assert!(offset <= end, "P7: {group} has {offset} for {id}, which ends at {end}");
            }
        }
    }
}

/// A group of each shard commits what has just been written, which its coordinator has to ask about.
pub async fn commit_in_every_partition(world: &Rc<World>) {
    let catalog = world.eventually("a broker serves", async || world.cluster().catalog()).await;
    let by_shard =
        BTreeMap::from_iter(OUTSIDERS.iter().map(|&it| (catalog.shard_of_group(it), it)));
    let partitions = catalog.topics().filter(|topic| is_kept(topic)).flat_map(|t| t.partitions());
    let commits = partitions.flat_map(|id| by_shard.values().map(move |&group| (group, id)));
    join_all(commits.map(async |(group, id)| {
        let is_taken = async || {
            write_one(world, id).await.then_some(())?;
            let offset = world.oracle.borrow().records.reached(id);
            let broker = coordinator(world, group)?;
            let reply = commit_offset(world, &broker, group, None, id, offset);
            let is_ok = matches!(reply.await?, GroupReply::Each(results) if results[0].is_ok());
            if !is_ok {
                super::undelete::purge_topics_if_advised(world).await;
            }
            is_ok.then_some(())
        };
        world.eventually(&format!("{group} commits in {id}"), is_taken).await;
    }))
    .await;
}

async fn join(
    world: &Rc<World>,
    group: &'static str,
    member: &mut Option<String>,
) -> Option<Caller> {
    let join = Join {
        group: group.into(),
        member: member.clone(),
        member_id_required: true,
        session_timeout: Duration::from_secs(2),
        rebalance_timeout: Duration::from_secs(1),
        protocol_type: "consumer".into(),
        protocols: vec![Protocol { name: "range".into(), metadata: Bytes::new() }],
        ..Join::default()
    };
    let joined = match ask(world, group, GroupRequest::Join(join)).await? {
        GroupReply::Joined(joined) => joined,
        GroupReply::Refused(GroupRefusal::MemberIdRequired(id)) => {
            return member.replace(id).and(None);
        }
        GroupReply::Refused(GroupRefusal::UnknownMember) => return member.take().and(None),
        _ => return None,
    };
    let share = |member: &str| Bytes::from(format!("{member} in {}", joined.generation.0));
    let caller =
        Caller { member: joined.member.clone(), instance: None, generation: joined.generation };
    let sync = SyncGroup {
        group: group.into(),
        caller: caller.clone(),
        assignments: joined.members.iter().map(|m| (m.member.clone(), share(&m.member))).collect(),
        ..SyncGroup::default()
    };
    let GroupReply::Synced(synced) = ask(world, group, GroupRequest::Sync(sync)).await? else {
        return None;
    };
    assert_eq!(synced.assignment, share(&caller.member), "{group} mixed up its assignments");
    Some(caller)
}

async fn commit(
    world: &Rc<World>,
    group: &'static str,
    caller: Option<Caller>,
) -> Option<GroupReply> {
    let broker = coordinator(world, group)?;
    let catalog = broker.node_client.view().catalog.clone();
    let partitions = catalog.topics().filter(|topic| is_kept(topic)).flat_map(|t| t.partitions());
    commit_at(world, &broker, group, caller, world.dice.shuffled(partitions).pop()?).await
}

pub(super) async fn commit_at(
    world: &Rc<World>,
    broker: &Process,
    group: &'static str,
    caller: Option<Caller>,
    partition: PartitionId,
) -> Option<GroupReply> {
    let reached = world.oracle.borrow().records.reached(partition);
    let offset = Offset(match world.dice.within(0..10) {
        // A record that has only just been read, so that the coordinator has yet to hear of it.
        0..6 => reached.0,
        6 | 7 => reached.0.saturating_sub(world.dice.within(1..30)),
        // It may or may not exist by now.
        8 => reached.0 + world.dice.within(1..4),
        _ => reached.0 + 1_000_000,
    });
    commit_offset(world, broker, group, caller, partition, offset).await
}

async fn commit_offset(
    world: &Rc<World>,
    broker: &Process,
    group: &'static str,
    caller: Option<Caller>,
    partition: PartitionId,
    offset: Offset,
) -> Option<GroupReply> {
    let reached = world.oracle.borrow().records.reached(partition);
    let serial = world.oracle.borrow_mut().offsets.commit(group, partition, offset);

    let committed = Committed { offset, leader_epoch: Some(serial), ..Committed::default() };
    let offsets = vec![(partition, committed)];
    let commit = Commit { group: group.into(), caller, offsets, ..Commit::default() };
    let (era, sent) = (world.oracle.borrow().era(), Instant::now());
    let reply = send(world, broker, group, GroupRequest::Commit(commit))?;
    let world = world.clone();
    patiently(async move {
        let (reply, mut oracle) = (reply.await?, world.oracle.borrow_mut());
        let result = match &reply {
            GroupReply::Each(results) => results[0].clone(),
            GroupReply::Refused(refusal) => Err(refusal.clone()),
            other => panic!("a commit got {other:?}"),
        };
        world.counts.borrow_mut().commits += u64::from(result.is_ok());
        if result == Err(GroupRefusal::BeyondEnd) {
            assert!(offset > reached, "P7: {offset} was refused, though {partition} had {reached}");
            world.counts.borrow_mut().commits_beyond_the_end += 1;
        }
        match result {
            Ok(()) if era == oracle.era() => {
                oracle.offsets.acknowledged(group, partition, offset, sent);
                oracle.records.committed(partition, offset);
            }
            Ok(()) => {}
            Err(_) => oracle.offsets.refused(group, partition, serial),
        }
        Some(reply)
    })
    .await
}

pub(super) async fn fetch_offsets(world: &Rc<World>, group: &'static str) -> Option<GroupReply> {
    let (era, floors) = (world.oracle.borrow().era(), world.oracle.borrow().offsets.floors(group));
    let fetch = GroupRequest::FetchOffsets { group: group.into(), partitions: None, caller: None };
    let broker = coordinator(world, group)?;
    let (world, reply) = (world.clone(), send(world, &broker, group, fetch)?);
    let node = broker.node_client.clone();
    drop(broker);
    patiently(async move {
        let reply = reply.await?;
        let found = match &reply {
            GroupReply::Offsets(found) => found,
            GroupReply::Refused(GroupRefusal::OnAnotherShard | GroupRefusal::Unavailable) => {
                return None;
            }
            other => panic!("a fetch got {other:?}"),
        };
        let found = found.iter().filter_map(|(id, at)| {
            let at = at.as_ref()?;
            // Every commit has a serial. This is a place that was kept through a deletion.
            if at.leader_epoch.is_none() {
                check_start(&world, &node.view().catalog, *id, at.offset);
            }
            Some((*id, (at.offset, at.leader_epoch)))
        });
        if era == world.oracle.borrow().era() {
            let found = BTreeMap::from_iter(found);
            let mut oracle = world.oracle.borrow_mut();
            oracle.offsets.fetched(group, &floors, &found);
            world.counts.borrow_mut().offsets_expired = oracle.offsets.expired;
        }
        Some(reply)
    })
    .await
}

pub(super) async fn ask(
    world: &Rc<World>,
    group: &str,
    request: GroupRequest,
) -> Option<GroupReply> {
    patiently(send(world, &*coordinator(world, group)?, group, request)?).await
}

pub(super) fn coordinator(world: &World, group: &str) -> Option<Rc<Process>> {
    leader(world, &world.cluster(), |catalog| catalog.shard_of_group(group))
}

/// The reply is `None` if the request's fate is unknown.
pub(super) fn send(
    world: &World,
    to: &Process,
    group: &str,
    request: GroupRequest,
) -> Option<impl Future<Output = Option<GroupReply>> + use<>> {
    world.note(format_args!("{} is asked {request:?}", to.id));
    let reply = to
        .node_client
        .ask(Request::Group(to.node_client.view().catalog.shard_of_group(group)?, request.into()));
    Some(async {
        match reply.await? {
            Reply::Group(reply) => reply.ok(),
            other => panic!("a group's request got {other:?}"),
        }
    })
}
