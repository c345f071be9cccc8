//! Consumer groups. Each request goes to the coordinator of the group's shard as it is, with names
//! turned into ids; nothing about a group is decided here.

pub mod admin;
pub mod assignment;
pub mod commits;
pub mod consumer;
pub mod describe;
pub mod find_coordinator;
mod lower_case;
pub mod membership;
pub mod offset_fetch;
pub mod pattern;
mod re2;

use std::cell::Cell;

use futures::future::join_all;
use kafka_protocol::messages::ApiKey;
use weir_access::{Operation, Resource};
use weir_group::{Deletion, GroupRefusal, GroupReply, GroupRequest};

use crate::Backend;
use crate::admin::confirmation::is_not_found;
use crate::admin::repeated_deletions;
use crate::call::{Call, mismatched};
use crate::client::answered::{Answer, Deleted, Keeper};
use crate::codes::{self, Code};
use crate::current_view::current_view;
use crate::quirks::last_commits;

/// From this version, OffsetCommit and OffsetFetch name topics by their ids.
const TOPIC_IDS_FROM: i16 = 10;
/// Weir's own field. In a request to describe groups, it asks for each one's last change, its ignored
/// commits and whether it allows rewinds, as three 64-bit numbers. In an OffsetCommit it gives that last
/// change back, and makes the commit a rewind.
const REWIND_TAG: i32 = 121;
/// How many of the groups that one request names are put to their coordinators at a time.
const GROUPS_AT_ONCE: usize = 64;
/// A few bytes of request can name a group that takes megabytes to describe.
const RESPONSE_BYTES: usize = 4 << 20;

/// What a response about several groups has come to. The first group always fits.
#[derive(Default)]
struct ResponseSize(Cell<usize>);

impl ResponseSize {
    fn check(&self) -> Result<(), Code> {
        if self.0.get() < RESPONSE_BYTES { Ok(()) } else { Err(codes::RESPONSE_FULL) }
    }

    fn add(&self, bytes: usize) -> Result<(), Code> {
        self.check().map(|()| self.0.set(self.0.get() + bytes))
    }
}

pub(crate) fn make_room<B: Backend>(call: &Call<B>, bytes: usize) -> Result<(), Code> {
    if call.has_room_for(bytes) { Ok(()) } else { Err(codes::RESPONSE_FULL) }
}

/// Answers each of the groups that a request names, and lets the thread's other clients in between.
pub(crate) async fn each_group<T>(groups: impl Iterator<Item = impl Future<Output = T>>) -> Vec<T> {
    let (mut groups, mut answers) = (groups.peekable(), Vec::new());
    loop {
        answers.extend(join_all(groups.by_ref().take(GROUPS_AT_ONCE)).await);
        if groups.peek().is_none() {
            return answers;
        }
        tokio::task::yield_now().await;
    }
}

/// The coordinator's reply, or the code of whoever refused.
pub(crate) async fn ask<B: Backend>(
    call: &Call<'_, B>,
    request: GroupRequest,
) -> Result<GroupReply, Code> {
    authorize(call, &request)?;
    if call.frame.linked_topics().next().is_some() {
        // No catalog judges a link's commit. A rewind that follows a later promotion queues behind it here.
        current_view(call).await?;
        call.linked_topics().map_err(codes::coordinator)?.map_err(|it| codes::catalog(&it))?;
    }
    let reply = match request {
        GroupRequest::Delete { once, .. } | GroupRequest::DeleteOffsets { once, .. } => {
            delete(call, request, once).await
        }
        GroupRequest::Undelete { .. } | GroupRequest::Purge { .. } => {
            delete(call, request, None).await
        }
        // No catalog judges it again, as for a deletion.
        GroupRequest::Commit(ref it) if it.rewinds_from.is_some() && has_old_rules(call) => {
            Err(Code::CoordinatorNotAvailable)
        }
        _ => call.ask_group(request).await.map_err(codes::coordinator),
    };
    match reply? {
        GroupReply::Refused(refusal) => Err(codes::group(&refusal)),
        reply => Ok(reply),
    }
}

fn code_for_member<B: Backend>(call: &Call<B>, api: ApiKey, code: i16) -> i16 {
    last_commits::code_for_member(call.client.profile.get(), api, call.version(), code)
}

/// Only at cluster version 6 can a position in an earlier topic of the same name skip records.
fn guards_old_positions<B: Backend>(call: &Call<B>) -> bool {
    !call.view().catalog.cluster_version().continues_offsets_of_names()
}

/// A group has no version, so a deletion that is late or repeated would take later commits.
async fn delete<B: Backend>(
    call: &Call<'_, B>,
    request: GroupRequest,
    once: Option<Deletion>,
) -> Result<GroupReply, Code> {
    // No catalog judges it again, so it must not be allowed by rules that are known to be old.
    if !call.is_prompt() || has_old_rules(call) {
        return Err(Code::CoordinatorNotAvailable);
    }
    let name = request.group().expect("a deletion names its group").to_owned();
    let partitions = match &request {
        GroupRequest::DeleteOffsets { partitions, .. } => {
            Some(partitions.iter().map(|it| it.1).collect())
        }
        _ => None,
    };
    let shard = call.view().catalog.shard_of_group(&name);
    let takes_away = !matches!(request, GroupRequest::Undelete { .. });
    let reply = call.ask_group(request).await.map_err(codes::group_deletion)?;
    call.note_progress();
    // An earlier try may have done it, and the bucket may still lack that.
    let finds_it_gone = takes_away
        && matches!(&reply, GroupReply::Refused(it) if is_not_found(codes::group(it).code()));
    let (deletion, deleted) = match reply {
        GroupReply::Refused(GroupRefusal::MayBeRepeated(earlier)) => (Some(earlier), None),
        GroupReply::Refused(_) => (None, None),
        _ => (once, Some(Deleted { name, partitions })),
    };
    let awaited = shard.filter(|_| deleted.is_some() || finds_it_gone);
    call.client.admin.has_deleted_in.borrow_mut().extend(awaited);
    if let Some((keeper, deletion)) = shard.map(Keeper::Shard).zip(deletion) {
        repeated_deletions::note_answer(call, Answer { deletion, keeper, deleted });
    }
    Ok(reply)
}

fn has_old_rules<B: Backend>(call: &Call<B>) -> bool {
    call.client.pass.is_some() && call.view().access_rules() != weir_node::AccessRules::Current
}

fn authorize<B: Backend>(call: &Call<B>, request: &GroupRequest) -> Result<(), Code> {
    use GroupRequest::*;
    let operation = match request {
        // A rewind does what a deletion and a commit would, so it takes the rights to both.
        Commit(it) if it.rewinds_from.is_some() => {
            call.may(Operation::Read, Resource::Group(&it.group))?;
            Operation::Delete
        }
        Join(_) | Sync(_) | Heartbeat(_) | ConsumerHeartbeat(_) | Leave(_) | Commit(_) => {
            Operation::Read
        }
        FetchOffsets { .. }
        | FetchOffsetsAfter { .. }
        | Unstable { .. }
        | Forward(_)
        | StillNeeded(_)
        | Describe { .. }
        | List { .. }
        | ListDeleted { .. }
        | Peek { .. } => Operation::Describe,
        Delete { .. }
        | DeleteOffsets { .. }
        | DeletionsAnswered(_)
        | Seal
        | Undelete { .. }
        | Purge { .. } => Operation::Delete,
    };
    call.may(operation, request.group().map_or(Resource::Cluster, Resource::Group))
}

/// For a request that lists items: the code of each, or of the whole.
async fn ask_each<B: Backend>(call: &Call<'_, B>, request: GroupRequest) -> Result<Vec<i16>, Code> {
    let shard = request.group().and_then(|it| call.view().catalog.shard_of_group(it));
    let reply = ask(call, request).await?;
    if matches!(reply, GroupReply::Lowered(_)) {
        call.client.admin.has_deleted_in.borrow_mut().extend(shard);
    }
    match reply {
        GroupReply::Each(results) | GroupReply::Lowered(results) => {
            let code = |result: &Result<(), _>| codes::of(result.as_ref().map_err(codes::group));
            Ok(results.iter().map(code).collect())
        }
        other => mismatched(other),
    }
}
