//! The one place where refusals become Kafka's error codes.
//!
//! A code is chosen for what stock clients do on meeting it, which differs from one request to
//! another: one that a producer retries can throw out of a consumer's `poll()`. No match has a
//! catch-all arm, so a new refusal forces a decision for each kind of request.

pub use kafka_protocol::ResponseError as Code;
use weir_access::{BadChange, Resource};
use weir_catalog::Rejection;
use weir_group::GroupRefusal;
use weir_node::Refusal;
use weir_types::{BadBatch, TransactionRefusal};

use crate::api::Api;

/// The only answer to InitProducerId at which every client gives up at once.
pub const NO_TRANSACTIONS: Code = Code::TransactionalIdAuthorizationFailed;

pub const NO_TRANSACTIONS_HERE: &str =
    "transactions are off at this broker; set producers.transactions, or remove transactional.id";

const LINKED: &str =
    "this topic is a linked copy of another cluster's; write there, or run `weir link promote`";
const NOT_LINKED: &str = "this topic is not linked, or has been promoted";
pub const MAY_NOT_LINK: &str =
    "linking and promoting need the operation ClusterAction on the cluster; see `weir acl list`";

/// For a transaction, or a user's transactional ids, at their size limit. No client retries it.
pub const TRANSACTION_FULL: Code = Code::PolicyViolation;

/// For an abort that is done. librdkafka then raises its epoch, and its `abort_transaction` succeeds.
pub const ABORTED_SO_RAISE_THE_EPOCH: Code = Code::InvalidProducerIdMapping;

/// For a request that is advertised only so that it can be refused with a message.
pub const LEFT_OUT: Code = Code::UnsupportedVersion;

/// For a request whose version means a message format before v2. It has no room for a message.
pub const OLD_FORMAT: Code = Code::UnsupportedForMessageFormat;

/// For a batch that is out of order only because the one before it was refused.
pub const BEHIND_A_REFUSAL: (Code, &str) =
    (Code::NotEnoughReplicas, "the batch before this one was refused; send both again");

/// Clients retry this, and keep their position.
pub const COLD_SEARCH_FAILED: Code = Code::KafkaStorageError;

/// A fetch's records could not be read in time. No other code is retried in silence by every client.
pub const UNREADY: Code = Code::NotLeaderOrFollower;

/// One of this broker's shards could not list its groups.
pub const LIST_INCOMPLETE: Code = Code::CoordinatorLoadInProgress;

/// For a group that did not fit in a response about many, or beside its user's unread ones.
/// Clients ask for it again.
pub const RESPONSE_FULL: Code = Code::CoordinatorLoadInProgress;

/// For a large answer to a join or a sync, while its user has too many unread. Members join again.
pub const TOO_MUCH_UNREAD: Code = Code::CoordinatorNotAvailable;

/// The catalog did not answer in time. Admin clients retry this, and none of the likelier codes.
pub const CATALOG_DOWN: Code = Code::NotController;

/// The number that goes on the wire.
pub fn of<T>(result: Result<T, Code>) -> i16 {
    result.err().map_or(0, |code| code.code())
}

pub fn forbidden(resource: Resource) -> Code {
    match resource {
        Resource::Topic(_) => Code::TopicAuthorizationFailed,
        Resource::Group(_) => Code::GroupAuthorizationFailed,
        Resource::TransactionalId(_) => Code::TransactionalIdAuthorizationFailed,
        Resource::Cluster => Code::ClusterAuthorizationFailed,
    }
}

/// With a message, where the code alone would mislead.
pub fn produce(refusal: Refusal) -> (Code, Option<&'static str>) {
    match refusal {
        Refusal::NotLeader | Refusal::NoMajority | Refusal::CatchingUp => {
            (Code::NotLeaderOrFollower, None)
        }
        // Every client retries this one, few refresh their metadata, and it says "not written".
        Refusal::LogFull => {
            (Code::NotEnoughReplicas, Some("the log is full until sealing catches up"))
        }
        Refusal::QueueFull => (Code::NotEnoughReplicas, Some("the broker is overloaded")),
        Refusal::TooManyProducers => (
            Code::NotEnoughReplicas,
            Some(
                "this user has too many idempotent producers; a new one waits until others have aged",
            ),
        ),
        Refusal::TooLarge => (
            Code::MessageTooLarge,
            Some("the batch is larger than its shard's share of the log; raise log.capacity"),
        ),
        Refusal::ReadOnly => {
            (Code::NotEnoughReplicas, Some("the cluster is read-only after a restore"))
        }
        Refusal::TooFewVoters => {
            (Code::NotEnoughReplicas, Some("the shard takes no write until it has three replicas"))
        }
        Refusal::Overtaking => (
            Code::NotLeaderOrFollower,
            Some("the leader has changed, and the batch before this one has not reached it"),
        ),
        Refusal::FateUnknown => (Code::RequestTimedOut, None),
        Refusal::UnknownPartition => (Code::UnknownTopicOrPartition, None),
        Refusal::OutOfRange => {
            (Code::OffsetOutOfRange, Some("the partition does not end where this batch begins"))
        }
        Refusal::OutOfOrder | Refusal::StaleSequence => (Code::OutOfOrderSequenceNumber, None),
        // KafkaJS fails the send at this one. A client that was only taken for it reuses no sequence,
        // and rightly reads it as "stored".
        Refusal::MayBeNoRetry => (Code::DuplicateSequenceNumber, None),
        // UNKNOWN_PRODUCER_ID ends aiokafka and can end librdkafka. Every client retries this one,
        // and franz-go does not first wait for new metadata, as it does after NOT_ENOUGH_REPLICAS.
        Refusal::UnknownProducer => (
            Code::NotEnoughReplicasAfterAppend,
            Some(
                "the partition does not know this producer yet; it will go on from the oldest batch that is sent again",
            ),
        ),
        Refusal::StaleProducerEpoch => (Code::InvalidProducerEpoch, None),
        Refusal::Transaction(refusal) => transactional_produce(refusal),
    }
}

fn transactional_produce(refusal: TransactionRefusal) -> (Code, Option<&'static str>) {
    use TransactionRefusal::*;
    match refusal {
        InvalidId | InvalidTimeout => (Code::InvalidRequest, None),
        UnknownProducer => (Code::InvalidProducerIdMapping, None),
        // Not "fenced", which ends a producer. After a timeout, it may abort and go on.
        Fenced => (
            Code::InvalidProducerEpoch,
            Some("the transaction has timed out, or a newer producer has this transactional id"),
        ),
        InvalidState => (Code::InvalidTxnState, Some("no open transaction has this partition")),
        Full => (TRANSACTION_FULL, Some("the transaction is at its size limit")),
        // Producers expect no coordinator's code here. Kafka too says this one instead.
        Concurrent | OnAnotherShard | Unavailable => {
            (Code::NotEnoughReplicas, Some("the transaction's coordinator has not answered yet"))
        }
    }
}

/// In place of a code at which a transaction's producer would take a new epoch, if it is to end instead.
pub fn without_a_new_epoch(code: Code) -> Code {
    match code {
        Code::InvalidProducerEpoch | Code::OutOfOrderSequenceNumber => Code::InvalidTxnState,
        _ => code,
    }
}

/// A request to a transaction's coordinator.
pub fn transaction(refusal: TransactionRefusal, api: Api, version: i16) -> Code {
    use TransactionRefusal::*;
    let knows_fenced_from = if api == Api::InitProducerId { 4 } else { 2 };
    match refusal {
        InvalidId => Code::InvalidRequest,
        InvalidTimeout => Code::InvalidTransactionTimeout,
        UnknownProducer => Code::InvalidProducerIdMapping,
        Fenced if version >= knows_fenced_from => Code::ProducerFenced,
        Fenced => Code::InvalidProducerEpoch,
        InvalidState => Code::InvalidTxnState,
        Concurrent => Code::ConcurrentTransactions,
        Full => TRANSACTION_FULL,
        OnAnotherShard => Code::NotCoordinator,
        Unavailable => Code::CoordinatorNotAvailable,
    }
}

/// The offsets may be late, so only their client can ask again. It hears [`transactional_commit`] of this.
pub const SEND_OFFSETS_AGAIN: Code = Code::ConcurrentTransactions;

/// Of TxnOffsetCommit, given the code that a plain commit would get. A code that a producer does not
/// expect ends it for good, where these refusals should only end its transaction.
pub fn transactional_commit(code: i16, version: i16) -> i16 {
    match Code::try_from_code(code) {
        Some(Code::PolicyViolation | Code::OffsetOutOfRange) if version >= 4 => {
            Code::TransactionAbortable.code()
        }
        Some(
            Code::PolicyViolation
            | Code::OffsetOutOfRange
            | Code::StaleMemberEpoch
            | Code::FencedMemberEpoch
            | Code::RebalanceInProgress
            | Code::GroupIdNotFound,
        ) => Code::IllegalGeneration.code(),
        // Every client tries again at either, with the same coordinator. But KafkaJS, which stops at
        // version 1, does so only at the first.
        Some(Code::CoordinatorLoadInProgress | SEND_OFFSETS_AGAIN) => match version {
            ..=1 => Code::UnknownTopicOrPartition.code(),
            _ => Code::CoordinatorLoadInProgress.code(),
        },
        _ => code,
    }
}

/// Why a batch was not passed on to the node.
#[derive(Clone, Copy, Debug)]
pub enum Unfit {
    UnknownTopicId,
    UnknownPartition,
    Forbidden,
    BadAcks,
    /// Its timestamps are too far from a clock that may itself be wrong.
    ClockInDoubt,
    BehindARefusal,
    NoTransactions,
    TransactionalId(Code),
    /// The topic is linked, and the batch is not a link's.
    Linked,
    /// Likewise, by a catalog that may have missed its promotion.
    MayBeLinked,
    /// The other way round.
    NotLinked,
    MayNotLink,
    Batch(BadBatch),
}

pub fn unfit(unfit: Unfit) -> (Code, Option<String>) {
    match unfit {
        Unfit::UnknownTopicId => (Code::UnknownTopicId, None),
        Unfit::UnknownPartition => (Code::UnknownTopicOrPartition, None),
        Unfit::Forbidden => (Code::TopicAuthorizationFailed, None),
        Unfit::BadAcks => (Code::InvalidRequiredAcks, None),
        Unfit::ClockInDoubt => (Code::NotLeaderOrFollower, None),
        Unfit::BehindARefusal => (BEHIND_A_REFUSAL.0, Some(BEHIND_A_REFUSAL.1.into())),
        Unfit::NoTransactions => (Code::InvalidRecord, Some(NO_TRANSACTIONS_HERE.into())),
        Unfit::TransactionalId(code) => (code, None),
        Unfit::Linked => (Code::PolicyViolation, Some(LINKED.into())),
        Unfit::MayBeLinked => (Code::NotLeaderOrFollower, None),
        Unfit::NotLinked => (Code::PolicyViolation, Some(NOT_LINKED.into())),
        Unfit::MayNotLink => (Code::ClusterAuthorizationFailed, Some(MAY_NOT_LINK.into())),
        Unfit::Batch(bad) => (batch(bad), Some(bad.to_string())),
    }
}

fn batch(bad: BadBatch) -> Code {
    match bad {
        BadBatch::TooLarge | BadBatch::InflatesTooFar => Code::MessageTooLarge,
        BadBatch::OldFormat => Code::UnsupportedForMessageFormat,
        // Producers retry this one, as they should if the network did the damage.
        BadBatch::WrongChecksum => Code::CorruptMessage,
        BadBatch::UnknownCompression => Code::UnsupportedCompressionType,
        BadBatch::TooNew(_) | BadBatch::TooOld(_) => Code::InvalidTimestamp,
        BadBatch::CannotBeDated => Code::NotLeaderOrFollower,
        BadBatch::NotOneBatch
        | BadBatch::Unreadable
        | BadBatch::LiesAboutRecords
        | BadBatch::NegativeSequence
        | BadBatch::NoKey
        | BadBatch::NotALinks
        | BadBatch::Transactional => Code::InvalidRecord,
    }
}

/// The refusals that only a produce can earn.
macro_rules! about_producers {
    () => {
        Refusal::OutOfOrder
            | Refusal::Overtaking
            | Refusal::StaleSequence
            | Refusal::MayBeNoRetry
            | Refusal::TooManyProducers
            | Refusal::TooLarge
            | Refusal::UnknownProducer
            | Refusal::StaleProducerEpoch
            | Refusal::Transaction(_)
    };
}

/// The refusals that say nothing of who leads, and that pass.
macro_rules! for_now {
    () => {
        Refusal::LogFull
            | Refusal::QueueFull
            | Refusal::ReadOnly
            | Refusal::TooFewVoters
            | Refusal::FateUnknown
            | Refusal::CatchingUp
    };
}

/// Fetch, ListOffsets and OffsetForLeaderEpoch.
pub fn read(refusal: Refusal) -> Code {
    match refusal {
        Refusal::UnknownPartition => Code::UnknownTopicOrPartition,
        Refusal::OutOfRange => Code::OffsetOutOfRange,
        // The one code for "not now" that fails no client's fetch.
        Refusal::NotLeader | Refusal::NoMajority | for_now!() | about_producers!() => {
            Code::NotLeaderOrFollower
        }
    }
}

/// Every request to a group but OffsetFetch.
pub fn coordinator(refusal: Refusal) -> Code {
    match refusal {
        Refusal::NotLeader => Code::NotCoordinator,
        // Not "load in progress": the Java client does not expect that of a heartbeat.
        Refusal::NoMajority
        | for_now!()
        | Refusal::UnknownPartition
        | Refusal::OutOfRange
        | about_producers!() => Code::CoordinatorNotAvailable,
    }
}

/// Older Java clients do not expect "not available" here.
pub fn offset_fetch(refusal: Refusal) -> Code {
    match refusal {
        Refusal::NotLeader | Refusal::NoMajority => Code::NotCoordinator,
        for_now!() | Refusal::UnknownPartition | Refusal::OutOfRange | about_producers!() => {
            Code::CoordinatorLoadInProgress
        }
    }
}

pub fn producer_id(refusal: Refusal) -> Code {
    match refusal {
        // The one code that every client retries.
        Refusal::NotLeader
        | Refusal::NoMajority
        | for_now!()
        | Refusal::UnknownPartition
        | Refusal::OutOfRange
        | about_producers!() => Code::CoordinatorLoadInProgress,
    }
}

/// FindCoordinator for a transaction. librdkafka, which stops at v2, gives up at one code only. The
/// Java client would drop our message for that code, but shows it for any that it does not expect.
/// The rest never show the message, so the code's own description has to mention transactions.
pub fn transaction_coordinator(version: i16) -> Code {
    if version <= 2 { NO_TRANSACTIONS } else { Code::TransactionalIdNotFound }
}

pub fn group(refusal: &GroupRefusal) -> Code {
    match refusal {
        GroupRefusal::InvalidGroupId => Code::InvalidGroupId,
        GroupRefusal::InvalidSessionTimeout => Code::InvalidSessionTimeout,
        GroupRefusal::InconsistentProtocol => Code::InconsistentGroupProtocol,
        GroupRefusal::MemberIdRequired(_) => Code::MemberIdRequired,
        GroupRefusal::UnknownMember => Code::UnknownMemberId,
        GroupRefusal::IllegalGeneration => Code::IllegalGeneration,
        GroupRefusal::RebalanceInProgress => Code::RebalanceInProgress,
        GroupRefusal::FencedInstance => Code::FencedInstanceId,
        GroupRefusal::UnreleasedInstance => Code::UnreleasedInstanceId,
        GroupRefusal::FencedEpoch => Code::FencedMemberEpoch,
        GroupRefusal::StaleEpoch => Code::StaleMemberEpoch,
        GroupRefusal::UnknownDeletion => Code::ResourceNotFound,
        GroupRefusal::UnknownGroup | GroupRefusal::HasClassicMembers => Code::GroupIdNotFound,
        GroupRefusal::NotEmpty => Code::NonEmptyGroup,
        // It says nothing of the group, nor of what became of the first copy. At REQUEST_TIMED_OUT,
        // franz-go would ask once more by itself.
        GroupRefusal::MayBeRepeated(_) => Code::UnknownServerError,
        GroupRefusal::Subscribed => Code::GroupSubscribedToTopic,
        GroupRefusal::MetadataTooLarge => Code::OffsetMetadataTooLarge,
        GroupRefusal::Backward => Code::PolicyViolation,
        GroupRefusal::Changed => Code::InvalidUpdateVersion,
        GroupRefusal::InTransaction => Code::UnstableOffsetCommit,
        GroupRefusal::BeyondEnd => Code::OffsetOutOfRange,
        // Every client tries again, and none goes looking for another coordinator.
        GroupRefusal::EndUnknown | GroupRefusal::Busy | GroupRefusal::MatchAgain(_) => {
            Code::CoordinatorLoadInProgress
        }
        GroupRefusal::OnAnotherShard => Code::NotCoordinator,
        GroupRefusal::TooLong | GroupRefusal::InvalidHeartbeat(_) => Code::InvalidRequest,
        GroupRefusal::Full => Code::GroupMaxSizeReached,
        GroupRefusal::Transaction(
            TransactionRefusal::Concurrent
            | TransactionRefusal::OnAnotherShard
            | TransactionRefusal::Unavailable,
        ) => SEND_OFFSETS_AGAIN,
        GroupRefusal::Transaction(refusal) => transactional_produce(*refusal).0,
        GroupRefusal::Unavailable => Code::CoordinatorNotAvailable,
    }
}

pub fn catalog(rejection: &Rejection) -> Code {
    match rejection {
        Rejection::NoShardsYet { .. }
        | Rejection::BacklogFull
        | Rejection::NotArchivedYet
        | Rejection::Superseded
        | Rejection::RevivalCalledOff
        | Rejection::AwaitsShards
        | Rejection::AwaitsTarget(_)
        | Rejection::TooFewVoters
        | Rejection::Outdated
        | Rejection::NameHeldBack(_)
        | Rejection::DeletionNotArchived(_)
        | Rejection::TooManyUnanswered
        | Rejection::TooManyNamesHeldBack => CATALOG_DOWN,
        Rejection::MayBeRepeated(_) => Code::RequestTimedOut,
        Rejection::NameWasAnothers(_) => Code::PolicyViolation,
        Rejection::NotLinked => Code::InvalidTopicException,
        Rejection::AclMayHaveBeenRemoved => Code::PolicyViolation,
        Rejection::AclWasRemoved => Code::DuplicateResource,
        Rejection::TopicExists(_) => Code::TopicAlreadyExists,
        Rejection::UnknownTopic(_) => Code::UnknownTopicOrPartition,
        Rejection::UnknownDeletion => Code::ResourceNotFound,
        Rejection::BadTopicName(_) | Rejection::TopicNameCollides { .. } => {
            Code::InvalidTopicException
        }
        Rejection::BadPartitionCount { .. } => Code::InvalidPartitions,
        Rejection::ClusterFull | Rejection::EraUsedUp(_) | Rejection::Fenced { .. } => {
            Code::PolicyViolation
        }
        Rejection::BadSetting(_) => Code::InvalidConfig,
        Rejection::StartBeyondEnd { .. } => Code::OffsetOutOfRange,
        Rejection::Access(BadChange::BadName) => Code::InvalidRequest,
        Rejection::Access(BadChange::ReservedName) => Code::UnacceptableCredential,
        Rejection::Access(BadChange::NoSuchPassword) => Code::ResourceNotFound,
        Rejection::Access(BadChange::Full)
        | Rejection::TooManyQuotas
        | Rejection::TooManyGroupSettings
        | Rejection::CannotRewindYet => Code::PolicyViolation,
        // No command that a Kafka client can cause is rejected so.
        Rejection::UnknownShard(_)
        | Rejection::UnknownBroker(_)
        | Rejection::BadReplicas
        | Rejection::SeedTaken
        | Rejection::WrongIncarnation { .. }
        | Rejection::WrongGeneration { .. }
        | Rejection::WrongSegment { .. }
        | Rejection::History(_)
        | Rejection::Retired(_)
        | Rejection::NotDrained(_)
        | Rejection::TooFewBrokers { .. }
        | Rejection::SingleBroker(_)
        | Rejection::TooManyShards
        | Rejection::ReadOnly
        | Rejection::UnknownPartition(_)
        | Rejection::AlreadyMoving(_)
        | Rejection::TooManyMoves
        | Rejection::BrokerTooOld { .. }
        | Rejection::NotLeaving(_) => Code::UnknownServerError,
    }
}

/// Clients ask again after any of [`coordinator`]'s codes, and would then delete twice.
pub fn group_deletion(refusal: Refusal) -> Code {
    if refusal == Refusal::FateUnknown { Code::RequestTimedOut } else { coordinator(refusal) }
}

/// A topic that Metadata could not create on first use.
pub fn auto_creation(rejection: &Rejection) -> Code {
    match catalog(rejection) {
        CATALOG_DOWN | Code::TopicAlreadyExists => Code::LeaderNotAvailable,
        code => code,
    }
}
