//! Lists, brings back and purges deleted topics and offsets.
//!
//! Kafka has no request for that, so it travels as JSON in a tagged field of a DeleteTopics that names
//! no topic. A broker that does not know the field does nothing, and answers without it.
//!
//! Invariant: rights that were granted after a deletion do not reach what was deleted, unless they are a
//! super user's. ACLs go by name, and a name may have passed to another team.

use futures::future::try_join_all;
use kafka_protocol::messages::{DeleteTopicsRequest, DeleteTopicsResponse};
use serde::{Deserialize, Serialize};
use tokio::time::Instant;
use weir_access::{Operation, Resource};
use weir_catalog::{Command, Rejection, TopicDeletion};
use weir_group::{DeletedOffsets, DeletionId, GroupRefusal, GroupReply, GroupRequest, limits};
use weir_node::Refusal;
use weir_types::{CatalogVersion, ShardId};

use crate::admin::confirmation::{Confirmation, NOT_ARCHIVED, time_out_deletion};
use crate::admin::submit::{submit, submit_deletion};
use crate::admin::{Failure, authorize, deadline, wait_until_topics_have_spread};
use crate::call::{Call, mismatched};
use crate::codes::{self, Code};
use crate::names::topic_uuid;
use crate::{Backend, groups};

const UNDELETE_TAG: i32 = 120;
const HAS_LATER_RIGHTS: &str =
    "this user's ACLs may have changed since the deletion; ask a super user";

#[derive(Deserialize)]
#[serde(rename_all = "snake_case", deny_unknown_fields)]
enum Asked {
    ListTopics,
    UndeleteTopic {
        id: u64,
        name: String,
        #[serde(default)]
        consumers_stopped: bool,
    },
    PurgeTopic {
        id: u64,
    },
    ListGroups,
    UndeleteGroup {
        id: u64,
        name: String,
    },
    PurgeGroup {
        id: u64,
        name: String,
    },
}

#[derive(Default, Serialize)]
struct Answer {
    error_code: i16,
    error_message: String,
    topics: Vec<DeletedTopic>,
    groups: Vec<DeletedGroup>,
    /// As in ListGroups, these two let a client tell that some broker has listed each shard.
    shard_count: usize,
    listed_shards: Vec<u16>,
}

#[derive(Serialize)]
struct DeletedTopic {
    id: u64,
    name: String,
    topic_id: String,
    partitions: usize,
    deleted_at_ms: Option<i64>,
}

#[derive(Serialize)]
struct DeletedGroup {
    id: u64,
    name: String,
    offsets: usize,
    topics: Vec<String>,
    deleted_at_ms: Option<i64>,
}

/// `None` for an ordinary DeleteTopics.
pub(super) async fn answer<B: Backend>(
    call: &Call<'_, B>,
    request: &DeleteTopicsRequest,
) -> Option<DeleteTopicsResponse> {
    let names_no_topic = request.topics.is_empty() && request.topic_names.is_empty();
    let field = request.unknown_tagged_fields.get(&UNDELETE_TAG).filter(|_| names_no_topic)?;
    let answer =
        carry_out(call, field, deadline(request.timeout_ms)).await.unwrap_or_else(|failure| {
            Answer {
                error_code: failure.code.code(),
                error_message: failure.message,
                ..Answer::default()
            }
        });
    let field = serde_json::to_vec(&answer).expect("it has only strings and numbers");
    Some(DeleteTopicsResponse::default().with_unknown_tagged_field(UNDELETE_TAG, field.into()))
}

impl Confirmation for DeleteTopicsResponse {
    fn time_out(&mut self) {
        self.responses
            .iter_mut()
            .for_each(|it| time_out_deletion(&mut it.error_code, &mut it.error_message));
        // A purge.
        if let Some(field) = self.unknown_tagged_fields.get_mut(&UNDELETE_TAG) {
            let (error_code, error_message) = (Code::RequestTimedOut.code(), NOT_ARCHIVED.into());
            let answer = Answer { error_code, error_message, ..Answer::default() };
            *field = serde_json::to_vec(&answer).expect("it has only strings and numbers").into();
        }
    }
}

async fn carry_out<B: Backend>(
    call: &Call<'_, B>,
    field: &[u8],
    deadline: Instant,
) -> Result<Answer, Failure> {
    let asked =
        serde_json::from_slice(field).map_err(|why| Failure::new(Code::InvalidRequest, why))?;
    let unexplained = |code| Failure::new(code, "");
    match asked {
        Asked::ListTopics => return list_topics(call),
        Asked::ListGroups => return list_groups(call).await.map_err(unexplained),
        Asked::UndeleteTopic { id, name, consumers_stopped } => {
            call.reuses_offsets.update(|it| it || consumers_stopped);
            submit(call, deadline, || undeletion(call, id, &name)).await?;
            wait_until_topics_have_spread(call).await;
        }
        Asked::PurgeTopic { id } => {
            let purge = || Ok(Command::PurgeTopic(own_deletion(call, id)?.0));
            submit_deletion(call, deadline, purge).await?;
            wait_until_topics_have_spread(call).await;
        }
        Asked::UndeleteGroup { id, name: group } => {
            authorize(call, Operation::Read, Resource::Group(&group))?;
            check_reaches_group(call, &group, id).await?;
            let request = GroupRequest::Undelete { group, id: DeletionId(id) };
            groups::ask(call, request).await.map_err(unexplained)?;
        }
        Asked::PurgeGroup { id, name: group } => {
            check_reaches_group(call, &group, id).await?;
            let request = GroupRequest::Purge { group, id: DeletionId(id) };
            groups::ask(call, request).await.map_err(unexplained)?;
        }
    }
    Ok(Answer::default())
}

fn undeletion<B: Backend>(call: &Call<B>, id: u64, name: &str) -> Result<Command, Failure> {
    let (deletion, old) = own_deletion(call, id)?;
    let forbidden = |code| Failure::new(code, "no ACL allows this user to create that topic");
    call.may_create(name).map_err(forbidden)?;
    if old != name {
        authorize(call, Operation::Read, Resource::Topic(&old))?;
    }
    Ok(Command::UndeleteTopic { deletion, name: name.to_owned() })
}

/// With the topic's name, if this user may delete a topic of that name.
fn own_deletion<B: Backend>(call: &Call<B>, id: u64) -> Result<(TopicDeletion, String), Failure> {
    let (view, gone) = (call.view(), Rejection::UnknownDeletion);
    let found = view.catalog.deleted_topics().find(|(it, _)| it.version.0 == id);
    let (deletion, topic) =
        found.ok_or_else(|| Failure::new(codes::catalog(&gone), &gone).unless_in_doubt(&view))?;
    // The message leaves out the name, which whoever guessed an id may not be allowed to learn.
    let forbidden = |code| Failure::new(code, "no ACL allows this user to delete that topic");
    call.may(Operation::Delete, Resource::Topic(&topic.name)).map_err(forbidden)?;
    if !reaches(call, deletion.version) {
        return Err(Failure::new(Code::TopicAuthorizationFailed, HAS_LATER_RIGHTS));
    }
    Ok((deletion, topic.name.clone()))
}

fn reaches<B: Backend>(call: &Call<B>, deleted_at: CatalogVersion) -> bool {
    call.client.pass.as_ref().map(|pass| pass.identity()).is_none_or(|it| {
        it.is_super || call.view().catalog.has_same_rights_as_at(&it.user, deleted_at)
    })
}

async fn check_reaches_group<B: Backend>(
    call: &Call<'_, B>,
    group: &str,
    id: u64,
) -> Result<(), Failure> {
    authorize(call, Operation::Delete, Resource::Group(group))?;
    if reaches(call, CatalogVersion(0)) {
        return Ok(());
    }
    let request = GroupRequest::ListDeleted { after: DeletionId(id.saturating_sub(1)) };
    let reply = match call.view().catalog.shard_of_group(group) {
        Some(shard) => call.ask_shard(shard, request).await,
        None => Err(Refusal::CatchingUp),
    };
    let refusal = match reply.map_err(|it| Failure::new(codes::coordinator(it), ""))? {
        GroupReply::ListedDeleted(page) => match page
            .first()
            .filter(|it| it.id.0 == id && &*it.group == group)
        {
            Some(it) if reaches(call, it.catalog_version) => return Ok(()),
            Some(_) => return Err(Failure::new(Code::GroupAuthorizationFailed, HAS_LATER_RIGHTS)),
            None => GroupRefusal::UnknownDeletion,
        },
        GroupReply::Refused(refusal) => refusal,
        other => mismatched(other),
    };
    Err(Failure::new(codes::group(&refusal), ""))
}

fn list_topics<B: Backend>(call: &Call<B>) -> Result<Answer, Failure> {
    let view = call.view();
    if view.may_lack_topics() {
        return Err(Failure::new(
            codes::CATALOG_DOWN,
            "this broker is out of touch with the catalog",
        ));
    }
    let all = view.catalog.deleted_topics().filter(|(it, _)| reaches(call, it.version));
    let seen = all.filter(|(_, it)| call.can(Operation::Describe, Resource::Topic(&it.name)));
    let topics = seen.map(|(deletion, topic)| DeletedTopic {
        id: deletion.version.0,
        name: topic.name.clone(),
        topic_id: topic_uuid(&view, topic.id).to_string(),
        partitions: topic.shards.len(),
        deleted_at_ms: topic.lifecycle.deleted_at().map(|it| it.0),
    });
    Ok(Answer { topics: topics.collect(), ..Answer::default() })
}

async fn list_groups<B: Backend>(call: &Call<'_, B>) -> Result<Answer, Code> {
    let view = call.view();
    let mine = groups::admin::shards_to_list(&view, call.wire.config.me);
    let listed = try_join_all(mine.iter().map(|&shard| list_shard(call, shard))).await?;
    Ok(Answer {
        groups: listed.into_iter().flatten().collect(),
        shard_count: view.catalog.shards().len(),
        listed_shards: mine.iter().map(|it| it.0).collect(),
        ..Answer::default()
    })
}

async fn list_shard<B: Backend>(
    call: &Call<'_, B>,
    shard: ShardId,
) -> Result<Vec<DeletedGroup>, Code> {
    let may_see_all = call.can(Operation::Describe, Resource::Cluster);
    let (mut listed, mut next) = (Vec::new(), Some(DeletionId::default()));
    while let Some(after) = next {
        let Ok(GroupReply::ListedDeleted(page)) =
            call.ask_shard(shard, GroupRequest::ListDeleted { after }).await
        else {
            return Err(codes::LIST_INCOMPLETE);
        };
        next = page.get(limits::LISTED_AT_ONCE - 1).map(|last| last.id);
        for deleted in page.into_iter().filter(|it| reaches(call, it.catalog_version)) {
            if may_see_all || call.can(Operation::Describe, Resource::Group(&deleted.group)) {
                let group = describe(call, &deleted);
                let names = group.topics.iter().chain([&group.name]);
                groups::make_room(call, names.map(|it| 64 + it.len()).sum())?;
                listed.push(group);
            }
        }
    }
    Ok(listed)
}

fn describe<B: Backend>(call: &Call<B>, deleted: &DeletedOffsets) -> DeletedGroup {
    let view = call.view();
    let by_topic = deleted.offsets.chunk_by(|(a, _), (b, _)| a.topic == b.topic);
    let topics = by_topic.filter_map(|offsets| view.catalog.stored_topic(offsets[0].0.topic));
    let seen = topics.filter(|it| call.can(Operation::Describe, Resource::Topic(&it.name)));
    DeletedGroup {
        id: deleted.id.0,
        name: deleted.group.to_string(),
        offsets: deleted.offsets.len(),
        topics: seen.map(|it| it.name.clone()).collect(),
        deleted_at_ms: deleted.at.map(|it| it.0),
    }
}
