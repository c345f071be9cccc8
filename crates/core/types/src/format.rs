//! How a live type becomes bytes: by way of its message in `weir-proto`.
//!
//! Most such bytes carry neither a version nor a checksum. Whatever holds them, an object, a log or
//! a connection, has both.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use prost::Message;
use weir_proto::{records as proto, transaction};

use crate::*;

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Undecodable {
    /// A version or a kind that this build does not know. It must never be taken for damage.
    #[error("written in format {0}, which this build does not know; upgrade Weir to one that does")]
    OtherFormat(u8),
    #[error("malformed")]
    Malformed,
    /// It can be read, but only an earlier build has the rules by which its log goes on.
    #[error(
        "from before cluster version {oldest}; go through commit {PREVIOUS_RELEASE} first, as \"From \
         an older version\" in docs/upgrades.md describes",
        oldest = crate::ClusterVersion::OLDEST,
        PREVIOUS_RELEASE = crate::PREVIOUS_RELEASE
    )]
    TooOld,
}

pub type Decoded<T> = Result<T, Undecodable>;

/// A live type that is stored or sent, and what stands for it then.
pub trait Format: Sized {
    type Proto;

    fn to_proto(&self) -> Self::Proto;

    /// Refuses whatever would break one of the live type's invariants.
    fn from_proto(proto: Self::Proto) -> Decoded<Self>;
}

pub fn encode<T: Format<Proto: Message>>(value: &T) -> Bytes {
    value.to_proto().encode_to_vec().into()
}

/// Byte strings in the result are copies, so it keeps no larger buffer alive.
pub fn decode<T: Format<Proto: Message + Default>>(bytes: &[u8]) -> Decoded<T> {
    live(T::Proto::decode(bytes).map_err(|_| Undecodable::Malformed)?)
}

/// For what is read first in its medium, such as an object's table of contents or a greeting. The
/// format's version comes before it, so that a build refuses one that it does not know by name,
/// instead of misreading it or clearing it away as damage.
pub fn encode_versioned<T: Format<Proto: Message>>(format: u8, value: &T) -> Bytes {
    let proto = value.to_proto();
    let mut bytes = Vec::with_capacity(1 + proto.encoded_len());
    bytes.push(format);
    proto.encode(&mut bytes).expect("a vector grows as needed");
    bytes.into()
}

pub fn decode_versioned<T: Format<Proto: Message + Default>>(
    medium: Medium,
    bytes: &[u8],
) -> Decoded<T> {
    match bytes.split_first() {
        Some((&format, body)) if medium.is_known(format) => decode(body),
        Some((&format, _)) if format != 0 => Err(Undecodable::OtherFormat(format)),
        _ => Err(Undecodable::Malformed),
    }
}

/// [`Format::from_proto`] for whichever type is wanted.
pub fn live<T: Format>(proto: T::Proto) -> Decoded<T> {
    T::from_proto(proto)
}

/// Likewise, for a field that holds a message. Protocol Buffers let any of those be left out.
pub fn required<T: Format>(proto: Option<T::Proto>) -> Decoded<T> {
    live(proto.ok_or(Undecodable::Malformed)?)
}

/// Implements [`Format`] for types that wrap one number, such as `Offset(u64)`.
#[macro_export]
macro_rules! format_as_inner {
    ($($name:ident($inner:ty)),* $(,)?) => {$(
        impl $crate::format::Format for $name {
            type Proto = <$inner as $crate::format::Format>::Proto;

            fn to_proto(&self) -> Self::Proto {
                $crate::format::Format::to_proto(&self.0)
            }

            fn from_proto(proto: Self::Proto) -> $crate::format::Decoded<Self> {
                $crate::format::live(proto).map(Self)
            }
        }
    )*};
}

/// Implements [`Format`] for an enum without data, whose variants have the same names in both.
#[macro_export]
macro_rules! format_as_enum {
    ($name:ty, $proto:ty, [$($variant:ident),* $(,)?]) => {
        impl $crate::format::Format for $name {
            type Proto = i32;

            fn to_proto(&self) -> i32 {
                match self {
                    $(Self::$variant => <$proto>::$variant.into(),)*
                }
            }

            fn from_proto(proto: i32) -> $crate::format::Decoded<Self> {
                match <$proto>::try_from(proto) {
                    $(Ok(<$proto>::$variant) => Ok(Self::$variant),)*
                    _ => Err($crate::format::Undecodable::Malformed),
                }
            }
        }
    };
}

macro_rules! integers {
    ($($live:ty as $proto:ty),*) => {$(
        impl Format for $live {
            type Proto = $proto;

            fn to_proto(&self) -> $proto {
                *self as $proto
            }

            fn from_proto(proto: $proto) -> Decoded<Self> {
                proto.try_into().map_err(|_| Undecodable::Malformed)
            }
        }
    )*};
}

integers!(u8 as u32, u16 as u32, u32 as u32, u64 as u64, usize as u64);
integers!(i16 as i32, i32 as i32, i64 as i64);

format_as_inner! {
    Offset(u64), LogIndex(u64), Term(u64), LeaderEpoch(u64), BrokerId(u16), ShardId(u16),
    TopicId(u32), ProducerId(u64), ClusterId(u64), Generation(u32), Incarnation(u32),
    CatalogVersion(u64), BootId(u64), Timestamp(i64), ClusterVersion(u32), LogDigest(u64),
    TransactionNumber(u64),
}

format_as_enum!(Decision, transaction::Decision, [Abort, Commit]);
format_as_enum!(
    TransactionRefusal,
    transaction::Refusal,
    [
        Unavailable,
        InvalidId,
        InvalidTimeout,
        UnknownProducer,
        Fenced,
        InvalidState,
        Concurrent,
        Full,
        OnAnotherShard
    ]
);

macro_rules! sequences {
    ($($sequence:ident $(: $bound:ident)?),*) => {$(
        impl<T: Format $(+ $bound)?> Format for $sequence<T> {
            type Proto = Vec<T::Proto>;

            fn to_proto(&self) -> Self::Proto {
                self.iter().map(T::to_proto).collect()
            }

            fn from_proto(proto: Self::Proto) -> Decoded<Self> {
                proto.into_iter().map(T::from_proto).collect()
            }
        }
    )*};
}

sequences!(Vec, VecDeque, BTreeSet: Ord);

impl<K: Format<Proto: Ord> + Ord, V: Format> Format for BTreeMap<K, V> {
    type Proto = BTreeMap<K::Proto, V::Proto>;

    fn to_proto(&self) -> Self::Proto {
        self.iter().map(|(key, value)| (key.to_proto(), value.to_proto())).collect()
    }

    fn from_proto(proto: Self::Proto) -> Decoded<Self> {
        proto.into_iter().map(|(key, value)| Ok((live(key)?, live(value)?))).collect()
    }
}

impl<T: Format> Format for Option<T> {
    type Proto = Option<T::Proto>;

    fn to_proto(&self) -> Self::Proto {
        self.as_ref().map(T::to_proto)
    }

    fn from_proto(proto: Self::Proto) -> Decoded<Self> {
        proto.map(T::from_proto).transpose()
    }
}

impl<T: Format> Format for Arc<T> {
    type Proto = T::Proto;

    fn to_proto(&self) -> Self::Proto {
        T::to_proto(self)
    }

    fn from_proto(proto: Self::Proto) -> Decoded<Self> {
        T::from_proto(proto).map(Arc::new)
    }
}

impl Format for String {
    type Proto = Self;

    fn to_proto(&self) -> Self {
        self.clone()
    }

    fn from_proto(proto: Self) -> Decoded<Self> {
        Ok(proto)
    }
}

impl Format for Duration {
    type Proto = u64;

    fn to_proto(&self) -> u64 {
        self.as_micros().try_into().unwrap_or(u64::MAX)
    }

    fn from_proto(micros: u64) -> Decoded<Self> {
        Ok(Self::from_micros(micros))
    }
}

impl Format for PartitionId {
    type Proto = proto::PartitionId;

    fn to_proto(&self) -> Self::Proto {
        proto::PartitionId { topic: self.topic.to_proto(), index: self.index }
    }

    fn from_proto(proto: Self::Proto) -> Decoded<Self> {
        Ok(Self { topic: live(proto.topic)?, index: proto.index })
    }
}

impl Format for crate::LogEnd {
    type Proto = transaction::LogEnd;

    fn to_proto(&self) -> Self::Proto {
        let Self { shard, incarnation, kept, at } = self;
        transaction::LogEnd {
            shard: shard.to_proto(),
            incarnation: incarnation.0,
            kept_index: kept.0,
            catalog_version: at.0,
        }
    }

    fn from_proto(proto: Self::Proto) -> Decoded<Self> {
        Ok(Self {
            shard: live(proto.shard)?,
            incarnation: live(proto.incarnation)?,
            kept: live(proto.kept_index)?,
            at: live(proto.catalog_version)?,
        })
    }
}

impl Format for LogId {
    type Proto = proto::LogId;

    fn to_proto(&self) -> Self::Proto {
        match self {
            Self::Catalog => proto::LogId::default(),
            Self::Shard(shard, incarnation) => {
                proto::LogId { shard: Some(shard.to_proto()), incarnation: incarnation.to_proto() }
            }
        }
    }

    fn from_proto(proto: Self::Proto) -> Decoded<Self> {
        Ok(match proto.shard {
            None => Self::Catalog,
            Some(shard) => Self::Shard(live(shard)?, live(proto.incarnation)?),
        })
    }
}

impl Format for ProducerEpoch {
    type Proto = transaction::ProducerEpoch;

    fn to_proto(&self) -> Self::Proto {
        transaction::ProducerEpoch { producer_id: self.producer.0, epoch: self.epoch.into() }
    }

    fn from_proto(proto: Self::Proto) -> Decoded<Self> {
        Ok(Self { producer: live(proto.producer_id)?, epoch: live(proto.epoch)? })
    }
}

impl Format for Transactor {
    type Proto = transaction::Transactor;

    fn to_proto(&self) -> Self::Proto {
        transaction::Transactor {
            id: self.id.to_string(),
            instance: Some(self.instance.to_proto()),
            has_epoch_for_each: self.protocol == TransactionProtocol::EpochForEach,
        }
    }

    fn from_proto(proto: Self::Proto) -> Decoded<Self> {
        let protocol = match proto.has_epoch_for_each {
            true => TransactionProtocol::EpochForEach,
            false => TransactionProtocol::Classic,
        };
        Ok(Self { id: proto.id.into(), instance: required(proto.instance)?, protocol })
    }
}

impl Format for Position {
    type Proto = proto::Position;

    fn to_proto(&self) -> Self::Proto {
        proto::Position { term: self.term.to_proto(), index: self.index.to_proto() }
    }

    fn from_proto(proto: Self::Proto) -> Decoded<Self> {
        Ok(Self { term: live(proto.term)?, index: live(proto.index)? })
    }
}
