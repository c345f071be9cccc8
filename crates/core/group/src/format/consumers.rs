//! Converts the members of consumer groups.

use std::sync::Arc;

use weir_proto::group as proto;
use weir_types::format::Undecodable::Malformed;
use weir_types::format::{Decoded, Format, live, required};
use weir_types::{TopicId, format_as_inner};

use super::require;
use crate::stored_consumers::{Consumers, Progress};
use crate::topic_id_fence::TopicIdFence;
use crate::{
    Assignor, Consumer, ConsumersChange, MemberEpoch, PartitionSet, Pattern, Run, Subscription,
};

format_as_inner!(MemberEpoch(i32));

impl Format for Consumers {
    type Proto = proto::Consumers;

    fn to_proto(&self) -> Self::Proto {
        let Self { progress, members } = self;
        let members = members.into_iter().map(|(id, consumer)| to_proto(id, consumer)).collect();
        proto::Consumers { progress: Some(progress.to_proto()), members }
    }

    fn from_proto(proto: Self::Proto) -> Decoded<Self> {
        require(proto.members.is_sorted_by(|a, b| a.id < b.id))?;
        let members = proto.members.into_iter().map(from_proto).collect::<Decoded<_>>()?;
        Ok(Self { progress: required(proto.progress)?, members })
    }
}

impl Format for ConsumersChange {
    type Proto = proto::ConsumersChange;

    fn to_proto(&self) -> Self::Proto {
        let Self { progress, removed, saved } = self;
        proto::ConsumersChange {
            progress: Some(progress.to_proto()),
            removed: removed.iter().map(|id| id.to_string()).collect(),
            saved: saved.as_ref().map(|(id, consumer)| to_proto(id, consumer)),
        }
    }

    fn from_proto(proto: Self::Proto) -> Decoded<Self> {
        let saved = proto.saved.map(from_proto).transpose()?;
        require(proto.removed.is_sorted_by(|a, b| a < b))?;
        require(saved.as_ref().is_none_or(|(id, _)| proto.removed.iter().all(|it| **id != **it)))?;
        let removed = proto.removed.into_iter().map(Arc::from).collect();
        Ok(Self { progress: required(proto.progress)?, removed, saved })
    }
}

impl Format for Progress {
    type Proto = proto::ConsumerGroupProgress;

    fn to_proto(&self) -> Self::Proto {
        let Self { epoch, topics_version } = self;
        Self::Proto { epoch: epoch.to_proto(), topics_version: topics_version.to_proto() }
    }

    fn from_proto(proto: Self::Proto) -> Decoded<Self> {
        Ok(Self { epoch: live(proto.epoch)?, topics_version: live(proto.topics_version)? })
    }
}

impl Format for PartitionSet {
    type Proto = proto::PartitionRuns;

    fn to_proto(&self) -> Self::Proto {
        let column = |of: fn(&Run) -> u32| self.runs().iter().map(of).collect();
        proto::PartitionRuns {
            topic: column(|run| run.topic.0),
            first_index: column(|run| run.indexes.start),
            count: column(|run| run.indexes.end - run.indexes.start),
        }
    }

    fn from_proto(
        proto::PartitionRuns { topic, first_index, count }: Self::Proto,
    ) -> Decoded<Self> {
        require(topic.len() == count.len() && first_index.len() == count.len())?;
        let runs = topic.into_iter().zip(first_index).zip(count).map(|((topic, first), count)| {
            let end = first.checked_add(count).ok_or(Malformed)?;
            Ok(Run { topic: TopicId(topic), indexes: first..end })
        });
        runs.collect()
    }
}

fn to_proto(id: &str, consumer: &Consumer) -> proto::Consumer {
    let Consumer {
        instance,
        rack,
        client_id,
        client_host,
        rebalance_timeout,
        subscription: Subscription { topics, pattern, assignor },
        epoch,
        previous_epoch,
        assigned,
        revoking,
        fence: TopicIdFence(fence),
        fence_epoch,
        earlier_fences,
        interrupted_since,
        is_away,
    } = consumer;
    let earlier_fences =
        earlier_fences.iter().map(|(since, TopicIdFence(fence))| proto::consumer::EarlierFence {
            since_epoch: since.to_proto(),
            topic_id_fence: fence.to_proto(),
        });
    proto::Consumer {
        id: id.into(),
        instance_id: instance.clone(),
        rack: rack.clone(),
        client_id: client_id.clone(),
        client_host: client_host.clone(),
        rebalance_timeout_micros: rebalance_timeout.to_proto(),
        topics: topics.to_vec(),
        pattern: pattern.text.to_string(),
        matches: pattern.matches.iter().map(TopicId::to_proto).collect(),
        assignor: assignor.map(|it| it.name().into()),
        epoch: epoch.to_proto(),
        previous_epoch: previous_epoch.to_proto(),
        assigned: Some(assigned.to_proto()),
        revoking: Some(revoking.to_proto()),
        topic_id_fence: fence.to_proto(),
        fence_epoch: fence_epoch.to_proto(),
        earlier_fences: earlier_fences.collect(),
        interrupted_since: interrupted_since.to_proto(),
        is_away: *is_away,
    }
}

fn from_proto(proto: proto::Consumer) -> Decoded<(Arc<str>, Arc<Consumer>)> {
    require(proto.topics.is_sorted() && proto.matches.is_sorted())?;
    let matches = proto.matches.into_iter().map(TopicId).collect();
    let subscription = Subscription {
        topics: proto.topics.into(),
        pattern: Pattern { text: proto.pattern.into(), matches },
        assignor: proto.assignor.map(|name| Assignor::named(&name).ok_or(Malformed)).transpose()?,
    };
    let earlier_fences = proto
        .earlier_fences
        .iter()
        .map(|it| (MemberEpoch(it.since_epoch), TopicIdFence(it.topic_id_fence.map(TopicId))));
    let consumer = Consumer {
        instance: proto.instance_id,
        rack: proto.rack,
        client_id: proto.client_id,
        client_host: proto.client_host,
        rebalance_timeout: live(proto.rebalance_timeout_micros)?,
        subscription,
        epoch: live(proto.epoch)?,
        previous_epoch: live(proto.previous_epoch)?,
        assigned: required(proto.assigned)?,
        revoking: required(proto.revoking)?,
        fence: TopicIdFence(live(proto.topic_id_fence)?),
        fence_epoch: live(proto.fence_epoch)?,
        earlier_fences: earlier_fences.collect(),
        interrupted_since: live(proto.interrupted_since)?,
        is_away: proto.is_away,
    };
    Ok((proto.id.into(), consumer.into()))
}
