//! What waits for the operator after a disaster, and the topics that transactions read.

use weir_proto::catalog as proto;
use weir_proto::catalog::transactional_inputs::Topics;
use weir_types::format::{Decoded, Format, live};

use crate::holds::{Holds, TransactionalInputs};

impl Format for Holds {
    type Proto = proto::Holds;

    fn to_proto(&self) -> Self::Proto {
        proto::Holds {
            transactions_since_version: self.transactions_since.to_proto(),
            transactions_resumed_version: self.transactions_resumed_at.to_proto(),
            expiry: self.expiry,
        }
    }

    fn from_proto(proto: Self::Proto) -> Decoded<Self> {
        Ok(Self {
            transactions_since: live(proto.transactions_since_version)?,
            transactions_resumed_at: live(proto.transactions_resumed_version)?,
            expiry: proto.expiry,
        })
    }
}

impl Format for TransactionalInputs {
    type Proto = proto::TransactionalInputs;

    fn to_proto(&self) -> Self::Proto {
        let by_shard = self.by_shard.iter();
        proto::TransactionalInputs {
            first_listed_version: self.first_listed_at.to_proto(),
            by_shard: by_shard
                .map(|(id, it)| (id.to_proto(), Topics { ids: it.to_proto() }))
                .collect(),
            incomplete_since_version: self.incomplete.to_proto(),
        }
    }

    fn from_proto(proto: Self::Proto) -> Decoded<Self> {
        let by_shard = proto.by_shard.into_iter().map(|(id, it)| Ok((live(id)?, live(it.ids)?)));
        Ok(Self {
            first_listed_at: live(proto.first_listed_version)?,
            by_shard: by_shard.collect::<Decoded<_>>()?,
            incomplete: live(proto.incomplete_since_version)?,
        })
    }
}
