//! Members of consumer groups: they join, commit, fetch their offsets, and leave or vanish.

use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use weir_group::{
    Caller, Commit, Committed, GroupRefusal, GroupReply, GroupRequest, Heartbeat, Join, Leave,
    Leaver, Protocol, SyncGroup,
};
use weir_node::{Reply, Request};
use weir_records::Offset;

use super::admin::is_kept;
use super::{leader, next_turn, patiently};
use crate::process::Process;
use crate::world::World;

pub const GROUPS: [&str; 2] = ["billing", "search"];

pub async fn run(world: Rc<World>, group: &'static str) {
    let mut member = None;
    while next_turn(&world).await {
        let Some(caller) = join(&world, group, &mut member).await else { continue };
        while next_turn(&world).await && world.dice.chance(0.97) {
            let reply = match world.dice.within(0..5) {
                0 | 1 => commit(&world, group, Some(caller.clone())).await,
                2 | 3 => fetch_offsets(&world, group).await,
                _ => {
                    let beat = Heartbeat { group: group.into(), caller: caller.clone() };
                    ask(&world, group, GroupRequest::Heartbeat(beat)).await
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

pub async fn check_every_group(world: &Rc<World>) {
    for group in GROUPS {
        world
            .eventually("a group's offsets are fetched", async || fetch_offsets(world, group).await)
            .await;
    }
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
    let catalog = broker.desk.view().catalog.clone();
    let partitions = catalog.topics().filter(|topic| is_kept(topic)).flat_map(|t| t.partitions());
    let partition = world.dice.shuffled(partitions).pop()?;
    // They mostly rise, but some arrive late.
    let offset = Offset(world.began.elapsed().as_millis() as u64 + world.dice.within(0..500));
    world.oracle.borrow_mut().offsets.commit(group, partition, offset).then_some(())?;

    let offsets = vec![(partition, Committed { offset, ..Committed::default() })];
    let commit = GroupRequest::Commit(Commit { group: group.into(), caller, offsets });
    let (era, reply) = (world.oracle.borrow().era(), send(world, &broker, group, commit)?);
    let world = world.clone();
    patiently(async move {
        let (reply, mut oracle) = (reply.await?, world.oracle.borrow_mut());
        let result = match &reply {
            GroupReply::Each(results) => results[0].clone(),
            GroupReply::Refused(refusal) => Err(refusal.clone()),
            other => panic!("a commit got {other:?}"),
        };
        world.counts.borrow_mut().commits += u64::from(result.is_ok());
        match result {
            Ok(()) if era == oracle.era() => oracle.offsets.acknowledged(group, partition, offset),
            Ok(()) => {}
            Err(_) => oracle.offsets.refused(group, partition, offset),
        }
        Some(result.map_or_else(GroupReply::Refused, |()| reply))
    })
    .await
}

async fn fetch_offsets(world: &Rc<World>, group: &'static str) -> Option<GroupReply> {
    let (era, floors) = (world.oracle.borrow().era(), world.oracle.borrow().offsets.floors(group));
    let fetch = GroupRequest::FetchOffsets { group: group.into(), partitions: None };
    let (world, reply) = (world.clone(), send(world, &*coordinator(world, group)?, group, fetch)?);
    patiently(async move {
        let (reply, mut oracle) = (reply.await?, world.oracle.borrow_mut());
        let GroupReply::Offsets(found) = &reply else { panic!("a fetch got {reply:?}") };
        let found = found.iter().filter_map(|(id, at)| Some((*id, at.as_ref()?.offset)));
        if era == oracle.era() {
            oracle.offsets.fetched(group, &floors, &BTreeMap::from_iter(found));
        }
        Some(reply)
    })
    .await
}

async fn ask(world: &Rc<World>, group: &str, request: GroupRequest) -> Option<GroupReply> {
    patiently(send(world, &*coordinator(world, group)?, group, request)?).await
}

fn coordinator(world: &World, group: &str) -> Option<Rc<Process>> {
    leader(world, &world.cluster(), |catalog| catalog.shard_of_group(group))
}

/// The reply is `None` if the request's fate is unknown.
fn send(
    world: &World,
    to: &Process,
    group: &str,
    request: GroupRequest,
) -> Option<impl Future<Output = Option<GroupReply>> + use<>> {
    world.note(format_args!("{} is asked {request:?}", to.id));
    let reply = to.desk.ask(Request::Group(to.desk.view().catalog.shard_of_group(group)?, request));
    Some(async {
        match reply.await? {
            Reply::Group(reply) => reply.ok(),
            other => panic!("a group's request got {other:?}"),
        }
    })
}
