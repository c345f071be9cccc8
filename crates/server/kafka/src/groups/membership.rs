//! Joining a classic group, staying in it and leaving it.

use std::hash::Hash;

use kafka_protocol::messages::join_group_response::JoinGroupResponseMember;
use kafka_protocol::messages::leave_group_response::MemberResponse;
use kafka_protocol::messages::{
    ApiKey, HeartbeatRequest, HeartbeatResponse, JoinGroupRequest, JoinGroupResponse,
    LeaveGroupRequest, LeaveGroupResponse, SyncGroupRequest, SyncGroupResponse,
};
use kafka_protocol::protocol::StrBytes;
use weir_group::{
    Caller, GroupGeneration, GroupRefusal, GroupReply, GroupRequest, Heartbeat, Join, Joined,
    Leave, Leaver, Protocol, SyncGroup,
};

use super::{ask, ask_each, authorize, code_for_member, guards_old_positions};
use crate::call::{Call, mismatched, text};
use crate::codec::millis;
use crate::quirks::kafkajs::Presence;
use crate::{Backend, codes};

pub async fn join<B: Backend>(call: &Call<'_, B>, request: JoinGroupRequest) -> JoinGroupResponse {
    forget_seeks(call);
    call.client.member.readmission.end_if_assigned();
    call.client.admin.moves.joins(&request.group_id, call.version());
    let session_timeout = millis(request.session_timeout_ms);
    call.client.member.held_commits.note_session(session_timeout);
    let protocols = request.protocols.into_iter();
    let join = Join {
        group: request.group_id.to_string(),
        user: call.client.login().to_owned(),
        member: given(&request.member_id),
        instance: request.group_instance_id.as_ref().and_then(given),
        member_id_required: call.version() >= 4,
        client_id: call.frame.client_id(),
        client_host: client_host(call),
        session_timeout,
        rebalance_timeout: match request.rebalance_timeout_ms {
            ..0 => session_timeout,
            timeout => millis(timeout),
        },
        protocol_type: request.protocol_type.to_string(),
        protocols: protocols
            .map(|p| Protocol { name: p.name.to_string(), metadata: p.metadata })
            .collect(),
    };
    let join = GroupRequest::Join(join);
    if let Err(forbidden) = authorize(call, &join) {
        return JoinGroupResponse::default().with_error_code(forbidden.code());
    }
    let would_commit_as_an_outsider = guards_old_positions(call)
        && call.client.profile.get().commits_after_it_is_put_out(ApiKey::JoinGroup, call.version());
    let (code, member) = match call.ask_group(join).await {
        Ok(GroupReply::Joined(joined)) if !call.has_room_for(joined.bytes()) => {
            (codes::TOO_MUCH_UNREAD, text(joined.member))
        }
        Ok(GroupReply::Joined(joined)) => return welcome(joined, call.version()),
        // Given the empty id, aiokafka joins again as a newcomer. It keeps its generation meanwhile,
        // so its commits are still a member's.
        Ok(GroupReply::Refused(GroupRefusal::UnknownMember))
            if would_commit_as_an_outsider && !request.member_id.is_empty() =>
        {
            call.client.member.readmission.begin();
            (codes::Code::MemberIdRequired, StrBytes::default())
        }
        Ok(GroupReply::Refused(refusal)) => match (codes::group(&refusal), refusal) {
            (code, GroupRefusal::MemberIdRequired(member)) => (code, text(member)),
            (code, _) => (code, request.member_id),
        },
        Ok(other) => mismatched(other),
        Err(refusal) => (codes::coordinator(refusal), request.member_id),
    };
    JoinGroupResponse::default().with_error_code(code.code()).with_member_id(member)
}

fn welcome(joined: Joined, version: i16) -> JoinGroupResponse {
    let members = joined.members.into_iter().map(|member| {
        JoinGroupResponseMember::default()
            .with_member_id(text(member.member))
            .with_group_instance_id(member.instance.map(text))
            .with_metadata(member.metadata)
    });
    JoinGroupResponse::default()
        .with_generation_id(joined.generation.0)
        .with_protocol_type(Some(text(joined.protocol_type)))
        .with_protocol_name(Some(text(joined.protocol)))
        .with_leader(text(joined.leader))
        // An older client assigns all the same, and the coordinator ignores what it sends.
        .with_skip_assignment(joined.skip_assignment && version >= 9)
        .with_member_id(text(joined.member))
        .with_members(members.collect())
}

pub async fn sync<B: Backend>(call: &Call<'_, B>, request: SyncGroupRequest) -> SyncGroupResponse {
    forget_seeks(call);
    let assignments = request.assignments.into_iter();
    let sync = SyncGroup {
        group: request.group_id.to_string(),
        caller: caller(&request.member_id, &request.group_instance_id, request.generation_id),
        protocol_type: request.protocol_type.as_ref().and_then(given),
        protocol: request.protocol_name.as_ref().and_then(given),
        assignments: assignments.map(|a| (a.member_id.to_string(), a.assignment)).collect(),
    };
    match ask(call, GroupRequest::Sync(sync)).await {
        Ok(GroupReply::Synced(synced)) if !call.has_room_for(synced.assignment.len()) => {
            SyncGroupResponse::default().with_error_code(codes::TOO_MUCH_UNREAD.code())
        }
        Ok(GroupReply::Synced(synced)) => {
            call.client.member.is_assigned.set(true);
            call.client.member.readmission.note_assignment();
            call.client.member.kept_positions.borrow_mut().note_assignment();
            SyncGroupResponse::default()
                .with_protocol_type(Some(text(synced.protocol_type)))
                .with_protocol_name(Some(text(synced.protocol)))
                .with_assignment(synced.assignment)
        }
        Ok(other) => mismatched(other),
        Err(code) => SyncGroupResponse::default().with_error_code(code_for_member(
            call,
            ApiKey::SyncGroup,
            code.code(),
        )),
    }
}

pub async fn heartbeat<B: Backend>(
    call: &Call<'_, B>,
    request: HeartbeatRequest,
) -> HeartbeatResponse {
    call.client.member.presence.speak();
    let heartbeat = Heartbeat {
        group: request.group_id.to_string(),
        caller: caller(&request.member_id, &request.group_instance_id, request.generation_id),
    };
    let reply = ask(call, GroupRequest::Heartbeat(heartbeat)).await;
    let code = code_for_member(call, ApiKey::Heartbeat, codes::of(reply));
    if code == codes::Code::RebalanceInProgress.code() {
        call.client.member.kept_positions.borrow_mut().note_rebalance();
    }
    HeartbeatResponse::default().with_error_code(code)
}

pub async fn leave<B: Backend>(
    call: &Call<'_, B>,
    request: LeaveGroupRequest,
) -> LeaveGroupResponse {
    forget_seeks(call);
    call.client.admin.moves.leaves(&request.group_id);
    let is_batched = call.version() >= 3;
    let members = if is_batched {
        let leavers = request.members.iter().map(|leaver| Leaver {
            member: given(&leaver.member_id),
            instance: leaver.group_instance_id.as_ref().and_then(given),
        });
        leavers.collect()
    } else {
        vec![Leaver { member: given(&request.member_id), instance: None }]
    };
    let leave = Leave { group: request.group_id.to_string(), members };
    let response = LeaveGroupResponse::default();
    match ask_each(call, GroupRequest::Leave(leave)).await {
        Ok(codes) if is_batched => {
            let members = request.members.into_iter().zip(codes).map(|(leaver, code)| {
                MemberResponse::default()
                    .with_member_id(leaver.member_id)
                    .with_group_instance_id(leaver.group_instance_id)
                    .with_error_code(code)
            });
            response.with_members(members.collect())
        }
        Ok(codes) => response.with_error_code(codes.first().copied().unwrap_or(0)),
        Err(code) => response.with_error_code(code.code()),
    }
}

fn forget_seeks<B: Backend>(call: &Call<B>) {
    call.client.member.rewinds.forget();
    call.client.member.presence.end_seeks();
}

/// What a member's next connection will have in common with this one.
pub(super) fn same_client<'a, B: Backend>(
    call: &Call<'a, B>,
    group: &'a str,
) -> (impl Hash + use<'a, B>, &'a Presence) {
    let client = call.client;
    ((client.login(), client.peer.ip(), call.frame.client_id(), group), &client.member.presence)
}

/// As Kafka's tools show it.
pub(super) fn client_host<B: Backend>(call: &Call<B>) -> String {
    format!("/{}", call.client.peer.ip())
}

pub(crate) fn caller(member: &StrBytes, instance: &Option<StrBytes>, generation: i32) -> Caller {
    Caller {
        member: member.to_string(),
        instance: instance.as_ref().and_then(given),
        generation: GroupGeneration(generation),
    }
}

/// Clients say "none" with an empty string as often as with a null.
pub(super) fn given(text: &StrBytes) -> Option<String> {
    (!text.is_empty()).then(|| text.to_string())
}
