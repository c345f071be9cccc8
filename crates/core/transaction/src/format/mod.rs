//! Converts transactions, their changes and their notes to and from their messages in `transaction.proto`.
//!
//! | module | converts |
//! |---|---|
//! | `changes` | an entry |
//! | `notes` | what leaders say to each other |
//! | `state` | what a checkpoint holds, and what a move carries |

mod changes;
mod notes;
#[cfg(test)]
mod samples;
mod state;

use weir_proto::transaction as proto;
use weir_types::format::{Decoded, Format, live, required};
use weir_types::{Incarnation, LogIndex, PartitionId, ShardId, TopicId};

use crate::{Marker, Outputs, Participant, Proof, Readers, TransactionKey};

impl Format for Participant {
    type Proto = proto::Participant;

    fn to_proto(&self) -> Self::Proto {
        match self {
            Self::Partition(id) => {
                proto::Participant { topic: id.topic.0, index: id.index, group: None }
            }
            Self::Group(name) => {
                proto::Participant { group: Some(name.to_string()), topic: 0, index: 0 }
            }
        }
    }

    fn from_proto(proto: Self::Proto) -> Decoded<Self> {
        Ok(match proto.group {
            Some(name) => Self::Group(name.into()),
            None => Self::Partition(PartitionId::new(TopicId(proto.topic), proto.index)),
        })
    }
}

impl Format for TransactionKey {
    type Proto = proto::TransactionKey;

    fn to_proto(&self) -> Self::Proto {
        let Self { id, number, instance } = self;
        proto::TransactionKey {
            id: id.to_string(),
            number: number.0,
            instance: Some(instance.to_proto()),
        }
    }

    fn from_proto(proto: Self::Proto) -> Decoded<Self> {
        Ok(Self {
            id: proto.id.into(),
            number: live(proto.number)?,
            instance: required(proto.instance)?,
        })
    }
}

impl Format for Marker {
    type Proto = proto::Marker;

    fn to_proto(&self) -> Self::Proto {
        let Self { key, decision, participants, proof } = self;
        proto::Marker {
            key: Some(key.to_proto()),
            decision: decision.to_proto(),
            participants: participants.to_proto(),
            proof: proof.to_proto(),
        }
    }

    fn from_proto(proto: Self::Proto) -> Decoded<Self> {
        Ok(Self {
            key: required(proto.key)?,
            decision: live(proto.decision)?,
            participants: live(proto.participants)?,
            proof: live(proto.proof)?,
        })
    }
}

impl Format for Proof {
    type Proto = proto::Proof;

    fn to_proto(&self) -> Self::Proto {
        proto::Proof { run_from_number: self.run_from.0, outputs: self.outputs.to_proto() }
    }

    fn from_proto(proto: Self::Proto) -> Decoded<Self> {
        Ok(Self { run_from: live(proto.run_from_number)?, outputs: live(proto.outputs)? })
    }
}

impl Format for Outputs {
    type Proto = Vec<proto::Output>;

    fn to_proto(&self) -> Self::Proto {
        let all = self.0.iter().map(|(shard, &through)| proto::Output {
            shard: shard.to_proto(),
            through: Some(pack_place(through)),
        });
        all.collect()
    }

    fn from_proto(proto: Self::Proto) -> Decoded<Self> {
        let unpack = |it: proto::Output| {
            Ok((live(it.shard)?, unpack_place(it.through.unwrap_or_default())?))
        };
        proto.into_iter().map(unpack).collect::<Decoded<_>>().map(Self)
    }
}

impl Format for Readers {
    type Proto = proto::Readers;

    fn to_proto(&self) -> Self::Proto {
        let pack = |(topic, shard): &(TopicId, ShardId)| proto::readers::Reader {
            topic: topic.0,
            shard: shard.to_proto(),
        };
        let readers = self.all.iter().map(pack).collect();
        proto::Readers { catalog_incarnation: self.catalog.0, readers }
    }

    fn from_proto(proto: Self::Proto) -> Decoded<Self> {
        let all = proto.readers.into_iter().map(|it| Ok((TopicId(it.topic), live(it.shard)?)));
        Ok(Self { catalog: live(proto.catalog_incarnation)?, all: all.collect::<Decoded<_>>()? })
    }
}

fn pack_place((incarnation, index): (Incarnation, LogIndex)) -> proto::LogPlace {
    proto::LogPlace { incarnation: incarnation.0, index: index.0 }
}

fn unpack_place(proto: proto::LogPlace) -> Decoded<(Incarnation, LogIndex)> {
    Ok((live(proto.incarnation)?, live(proto.index)?))
}

fn keyed(key: &TransactionKey, participants: &[Participant]) -> proto::KeyedParticipants {
    let participants = participants.iter().map(Format::to_proto).collect();
    proto::KeyedParticipants { key: Some(key.to_proto()), participants, written_through: None }
}
