//! What tools ask of groups: listing and deleting them.

use std::collections::BTreeMap;

use bytes::Bytes;
use futures::future::join_all;
use kafka_protocol::messages::delete_groups_response::DeletableGroupResult;
use kafka_protocol::messages::list_groups_response::ListedGroup;
use kafka_protocol::messages::{
    DeleteGroupsRequest, DeleteGroupsResponse, GroupId, ListGroupsRequest, ListGroupsResponse,
};
use kafka_protocol::protocol::StrBytes;
use weir_access::{Operation, Resource};
use weir_group::{GroupListing, GroupReply, GroupRequest, GroupType, limits};
use weir_node::View;
use weir_types::{BrokerId, ShardId};

use super::{ask, each_group, make_room};
use crate::Backend;
use crate::admin::{deadline, repeated_deletions};
use crate::call::{Call, distinct, text};
use crate::codes::{self, Code};

/// Weir's own tagged field. A client that sends it is told how many shards there are, and then
/// which were listed, in 16 bits each. A lead can pass from a broker that has yet to answer to one
/// that has answered, and Kafka's protocol has no way to tell.
const LISTED_SHARDS_TAG: i32 = 119;

/// Lists the groups of the shards that this broker leads. Clients ask every broker, and merge.
pub async fn list<B: Backend>(
    call: &Call<'_, B>,
    request: ListGroupsRequest,
) -> ListGroupsResponse {
    let view = call.view();
    let (mine, mut listings) = (shards_to_list(&view, call.wire.config.me), Vec::new());
    for listed in join_all(mine.iter().map(|&shard| list_shard(call, shard))).await {
        match listed {
            Ok(listed) => listings.extend(listed),
            Err(code) => return ListGroupsResponse::default().with_error_code(code.code()),
        }
    }
    let passes = |filter: &[StrBytes], value: &str| {
        filter.is_empty() || filter.iter().any(|wanted| wanted.eq_ignore_ascii_case(value))
    };
    // A filter may be very long, so it is searched once for each state and not for each group.
    let states = distinct(listings.iter().map(|listing| listing.state.name()).collect(), |&s| s);
    let states: Vec<_> =
        states.into_iter().filter(|state| passes(&request.states_filter, state)).collect();
    let mut types = vec![GroupType::Classic, GroupType::Consumer];
    types.retain(|it| passes(&request.types_filter, it.name()));
    listings.retain(|it| types.contains(&it.group_type) && states.contains(&it.state.name()));
    let groups = listings.into_iter().map(|listing| {
        ListedGroup::default()
            .with_group_id(text(listing.group).into())
            .with_protocol_type(text(listing.protocol_type))
            .with_group_state(listing.state.name().into())
            .with_group_type(listing.group_type.name().into())
    });
    ListGroupsResponse::default()
        .with_groups(groups.collect())
        .with_unknown_tagged_fields(listed_shards(&request.unknown_tagged_fields, &view, &mine))
}

/// The tagged fields of a listing, given those of its request.
pub(crate) fn listed_shards(
    asked: &BTreeMap<i32, Bytes>,
    view: &View,
    listed: &[ShardId],
) -> BTreeMap<i32, Bytes> {
    let total = view.catalog.shards().len() as u16;
    let numbers = [total].into_iter().chain(listed.iter().map(|shard| shard.0));
    let field = || (LISTED_SHARDS_TAG, numbers.flat_map(u16::to_be_bytes).collect());
    asked.contains_key(&LISTED_SHARDS_TAG).then(field).into_iter().collect()
}

/// A shard with no leader is asked too, or its groups would be missing and nobody would say so.
pub(crate) fn shards_to_list(view: &View, me: BrokerId) -> Vec<ShardId> {
    let mine = view.catalog.shards().keys().filter(|&&shard| match view.leader(shard) {
        Some(leader) => leader.broker == me,
        None => view.replicas(shard).contains(&me),
    });
    mine.copied().collect()
}

/// The shard's groups that this client may know of, a page at a time.
async fn list_shard<B: Backend>(
    call: &Call<'_, B>,
    shard: ShardId,
) -> Result<Vec<GroupListing>, Code> {
    let may_see_all = call.can(Operation::Describe, Resource::Cluster);
    let may_see = |it: &GroupListing| call.can(Operation::Describe, Resource::Group(&it.group));
    let (mut listings, mut after) = (Vec::new(), None);
    loop {
        let Ok(GroupReply::Listed(mut page)) =
            call.ask_shard(shard, GroupRequest::List { after }).await
        else {
            return Err(codes::LIST_INCOMPLETE);
        };
        after = page.get(limits::LISTED_AT_ONCE - 1).map(|last| last.group.clone());
        page.retain(|listing| may_see_all || may_see(listing));
        make_room(call, page.iter().map(|it| 64 + it.group.len() + it.protocol_type.len()).sum())?;
        listings.extend(page);
        if after.is_none() {
            return Ok(listings);
        }
    }
}

pub async fn delete<B: Backend>(
    call: &Call<'_, B>,
    request: DeleteGroupsRequest,
) -> DeleteGroupsResponse {
    let groups = distinct(request.groups_names, GroupId::clone);
    let once = |group: &GroupId| repeated_deletions::once(call, |deleter| deleter.of_group(group));
    repeated_deletions::note_request(call, groups.iter().filter_map(once), deadline(0)).await;
    let results = groups.into_iter().map(async |group| {
        let request = GroupRequest::Delete { group: group.to_string(), once: once(&group) };
        let reply = ask(call, request).await;
        DeletableGroupResult::default().with_group_id(group).with_error_code(codes::of(reply))
    });
    DeleteGroupsResponse::default().with_results(each_group(results).await)
}
