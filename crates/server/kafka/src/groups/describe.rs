//! Describing groups. Tools ask ConsumerGroupDescribe first, and DescribeGroups for what that does not find.
//!
//! Older tools know only DescribeGroups. Kafka tells them that a consumer group is dead. Here they get
//! its members, as if it were a classic one.

use std::collections::BTreeMap;

use bytes::{BufMut, Bytes};
use kafka_protocol::messages::consumer_group_describe_response as consumer;
use kafka_protocol::messages::consumer_protocol_assignment::TopicPartition;
use kafka_protocol::messages::describe_groups_response::{DescribedGroup, DescribedGroupMember};
use kafka_protocol::messages::{
    ConsumerGroupDescribeRequest, ConsumerGroupDescribeResponse, ConsumerProtocolAssignment,
    ConsumerProtocolSubscription, DescribeGroupsRequest, DescribeGroupsResponse, GroupId,
};
use kafka_protocol::protocol::Encodable;
use weir_access::{Operation, Resource};
use weir_catalog::Topic;
use weir_group::{
    ConsumerDescription, DescribedConsumer, DescribedMember, Description, GroupCounters,
    GroupReply, GroupRequest, GroupState, KnownTopics, MemberEpoch, PartitionSet,
};
use weir_node::View;

use super::consumer::by_topic;
use super::{REWIND_TAG, ResponseSize, ask, each_group, make_room};
use crate::Backend;
use crate::admin::acls::authorized;
use crate::call::{Call, distinct, mismatched, text};
use crate::codes::Code;
use crate::names::topic_uuid;

/// A member's type, for one that speaks KIP-848's protocol.
const CONSUMER: i8 = 1;

enum Described {
    Classic(Description),
    Consumer(ConsumerDescription),
}

pub async fn classic_groups<B: Backend>(
    call: &Call<'_, B>,
    request: DescribeGroupsRequest,
) -> DescribeGroupsResponse {
    let size = ResponseSize::default();
    let groups = distinct(request.groups, GroupId::clone).into_iter().map(async |group| {
        let description = match describe(call, &group, &size).await {
            Ok(Described::Classic(description)) => description,
            Ok(Described::Consumer(description)) => as_if_classic(&call.view(), &description),
            Err(code) => {
                return DescribedGroup::default().with_error_code(code.code()).with_group_id(group);
            }
        };
        if description.members.is_empty() {
            call.client.admin.moves.described_as_empty(&group, call.version());
        }
        let asked = request.include_authorized_operations;
        let operations = authorized(call, asked, Resource::Group(&group));
        let is_not_found = description.state == GroupState::Dead && call.version() >= 6;
        let fields = own_fields(call, &request.unknown_tagged_fields, &group, description.counters);
        let mut described = classic_group(description).with_unknown_tagged_fields(fields);
        if is_not_found {
            described.error_code = Code::GroupIdNotFound.code();
            described.error_message = Some("there is no such group".into());
        }
        described.with_authorized_operations(operations).with_group_id(group)
    });
    DescribeGroupsResponse::default().with_groups(each_group(groups).await)
}

pub async fn consumer_groups<B: Backend>(
    call: &Call<'_, B>,
    request: ConsumerGroupDescribeRequest,
) -> ConsumerGroupDescribeResponse {
    let size = ResponseSize::default();
    let groups = distinct(request.group_ids, GroupId::clone).into_iter().map(async |group| {
        let failed = |code: Code| consumer::DescribedGroup::default().with_error_code(code.code());
        let described = match describe(call, &group, &size).await {
            Ok(Described::Consumer(description)) => {
                let asked = request.include_authorized_operations;
                let operations = authorized(call, asked, Resource::Group(&group));
                let fields =
                    own_fields(call, &request.unknown_tagged_fields, &group, description.counters);
                consumer_group(&call.view(), &description)
                    .with_authorized_operations(operations)
                    .with_unknown_tagged_fields(fields)
            }
            Ok(Described::Classic(_)) => failed(Code::GroupIdNotFound)
                .with_error_message(Some("there is no such group, or it is a classic one".into())),
            Err(code) => failed(code),
        };
        described.with_group_id(group)
    });
    ConsumerGroupDescribeResponse::default().with_groups(each_group(groups).await)
}

/// A client sends a rewind only once it has had these, so no older broker takes one for a commit.
fn own_fields<B: Backend>(
    call: &Call<B>,
    asked: &BTreeMap<i32, Bytes>,
    group: &str,
    GroupCounters { last_change, ignored_commits }: GroupCounters,
) -> BTreeMap<i32, Bytes> {
    let catalog = &call.view().catalog;
    if !asked.contains_key(&REWIND_TAG) || !catalog.cluster_version().can_rewind() {
        return BTreeMap::new();
    }
    let numbers = [last_change.0, ignored_commits, catalog.allows_rewind(group).into()];
    [(REWIND_TAG, numbers.into_iter().flat_map(u64::to_be_bytes).collect())].into()
}

async fn describe<B: Backend>(
    call: &Call<'_, B>,
    group: &str,
    size: &ResponseSize,
) -> Result<Described, Code> {
    size.check()?;
    let (bytes, described) = match ask(call, GroupRequest::Describe { group: group.into() }).await?
    {
        GroupReply::Described(it) => (it.bytes(), Described::Classic(it)),
        GroupReply::DescribedConsumers(it) => {
            (it.bytes() + authorize_topics(call, &it)?, Described::Consumer(it))
        }
        other => mismatched(other),
    };
    size.add(bytes)?;
    make_room(call, bytes).map(|()| described)
}

/// As in Kafka, the client must be allowed to know of every topic that is assigned. Returns the
/// bytes that their names will take.
fn authorize_topics<B: Backend>(
    call: &Call<B>,
    group: &ConsumerDescription,
) -> Result<usize, Code> {
    let (view, mut bytes) = (call.view(), 0);
    let sets = group.members.iter().flat_map(|it| [&it.consumer.assigned, &it.target]);
    let topics = sets.flat_map(|set| set.runs().chunk_by(|a, b| a.topic == b.topic));
    for topic in topics.filter_map(|runs| view.catalog.topic_by_id(runs[0].topic)) {
        call.wire.authorize(
            call.client,
            &view,
            Operation::Describe,
            Resource::Topic(&topic.name),
        )?;
        bytes += topic.name.len();
    }
    Ok(bytes)
}

fn classic_group(group: Description) -> DescribedGroup {
    let members = group.members.into_iter().map(|member| {
        DescribedGroupMember::default()
            .with_member_id(text(member.member))
            .with_group_instance_id(member.instance.map(text))
            .with_client_id(text(member.client_id))
            .with_client_host(text(member.client_host))
            .with_member_metadata(member.metadata)
            .with_member_assignment(member.assignment)
    });
    DescribedGroup::default()
        .with_group_state(group.state.name().into())
        .with_protocol_type(text(group.protocol_type))
        .with_protocol_data(text(group.protocol))
        .with_members(members.collect())
}

fn consumer_group(view: &View, group: &ConsumerDescription) -> consumer::DescribedGroup {
    let assignment = |set| {
        let topics = existing(view, set).map(|(topic, partitions)| {
            consumer::TopicPartitions::default()
                .with_topic_id(topic_uuid(view, topic.id))
                .with_topic_name(text(&topic.name).into())
                .with_partitions(partitions)
        });
        consumer::Assignment::default().with_topic_partitions(topics.collect())
    };
    let members = group.members.iter().map(|DescribedConsumer { member, consumer, target }| {
        let (topics, pattern) =
            (&consumer.subscription.topics, &consumer.subscription.pattern.text);
        let epoch = if consumer.is_away { MemberEpoch::STEP_AWAY } else { consumer.epoch };
        consumer::Member::default()
            .with_member_id(text(&**member))
            .with_instance_id(consumer.instance.as_ref().map(text))
            .with_rack_id(consumer.rack.as_ref().map(text))
            .with_member_epoch(epoch.0)
            .with_client_id(text(&consumer.client_id))
            .with_client_host(text(&consumer.client_host))
            .with_subscribed_topic_names(topics.iter().map(|name| text(name).into()).collect())
            .with_subscribed_topic_regex((!pattern.is_empty()).then(|| text(&**pattern)))
            .with_assignment(assignment(&consumer.assigned))
            .with_target_assignment(assignment(target))
            .with_member_type(CONSUMER)
    });
    consumer::DescribedGroup::default()
        .with_group_state(group.state.name().into())
        .with_group_epoch(group.epoch.0)
        .with_assignment_epoch(group.epoch.0)
        .with_assignor_name(group.assignor.name().into())
        .with_members(members.collect())
}

fn as_if_classic(view: &View, group: &ConsumerDescription) -> Description {
    let members = group.members.iter().map(|DescribedConsumer { member, consumer, .. }| {
        let topics = consumer.subscription.topics.iter().map(text).collect();
        let assigned = existing(view, &consumer.assigned).map(|(topic, partitions)| {
            let name = text(&topic.name).into();
            TopicPartition::default().with_topic(name).with_partitions(partitions)
        });
        let assignment = ConsumerProtocolAssignment::default();
        DescribedMember {
            member: member.to_string(),
            instance: consumer.instance.clone(),
            client_id: consumer.client_id.clone(),
            client_host: consumer.client_host.clone(),
            metadata: embedded(&ConsumerProtocolSubscription::default().with_topics(topics)),
            assignment: embedded(&assignment.with_assigned_partitions(assigned.collect())),
        }
    });
    let state = match group.state {
        GroupState::Assigning => GroupState::PreparingRebalance,
        GroupState::Reconciling => GroupState::CompletingRebalance,
        state => state,
    };
    let (protocol_type, protocol) = ("consumer".into(), group.assignor.name().into());
    Description {
        state,
        protocol_type,
        protocol,
        members: members.collect(),
        counters: group.counters,
    }
}

/// As a classic consumer would put it in a join or a sync.
fn embedded(message: &impl Encodable) -> Bytes {
    let (mut bytes, version) = (Vec::new(), 0);
    bytes.put_i16(version);
    message.encode(&mut bytes, version).expect("every name is short, and no later field is set");
    bytes.into()
}

/// Leaves out the topics that have been deleted.
fn existing<'a>(view: &'a View, set: &PartitionSet) -> impl Iterator<Item = (&'a Topic, Vec<i32>)> {
    by_topic(set).filter_map(|(id, partitions)| Some((view.catalog.topic_by_id(id)?, partitions)))
}
