//! A broker's error code, in words that say what to do about it.

use kafka_protocol::ResponseError as Code;
use kafka_protocol::error::ParseResponseErrorCode;
use kafka_protocol::protocol::StrBytes;

/// How a broker's message ends if its wait for the archive has run out.
const NOT_ARCHIVED: &str = "the bucket lacks it so far, and a restore would undo it";

#[derive(Debug, thiserror::Error)]
#[error("{advice} ({code})")]
pub struct Refusal {
    pub code: Code,
    advice: String,
}

/// An error after which asking again would not help.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub(crate) struct Final(pub String);

/// No broker was heard at that address, which says nothing about the settings for it.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub struct Unreached(pub String);

/// A proxy does so while the brokers behind it are down.
#[derive(Debug, thiserror::Error)]
#[error(
    "{0} hung up without a word; it may be a proxy whose brokers are down, or the settings for TLS or the login may be wrong"
)]
pub(crate) struct HungUp(pub String);

pub fn check(code: i16) -> Result<(), Refusal> {
    check_explained(code, &None)
}

/// For responses in which the broker has a say of its own.
pub fn check_explained(code: i16, message: &Option<StrBytes>) -> Result<(), Refusal> {
    let Some(code) = code.err() else { return Ok(()) };
    let advice = message.as_deref().filter(|it| !it.is_empty()).unwrap_or(advice(code)).into();
    Err(Refusal { code, advice })
}

pub fn is_final(error: &anyhow::Error) -> bool {
    let is_tls =
        |error: &std::io::Error| error.get_ref().is_some_and(|it| it.is::<rustls::Error>());
    error.is::<Final>()
        || error.downcast_ref().is_some_and(is_tls)
        || error.downcast_ref().is_some_and(|refusal: &Refusal| {
            // A repeat would find its work done, and report success.
            !passes(refusal.code) || refusal.advice.ends_with(NOT_ARCHIVED)
        })
}

/// Whether the cluster is down, or cannot answer just now. One that hangs up after its greeting may want a login.
pub fn is_down(error: &anyhow::Error) -> bool {
    (error.is::<Unreached>() || error.is::<HungUp>() || error.is::<Refusal>()) && !is_final(error)
}

pub fn is_out_of_range(error: &anyhow::Error) -> bool {
    error.downcast_ref().is_some_and(|it: &Refusal| it.code == Code::OffsetOutOfRange)
}

fn passes(code: Code) -> bool {
    code.is_retriable() || code == Code::ConcurrentTransactions
}

fn advice(code: Code) -> &'static str {
    match code {
        Code::TopicAuthorizationFailed
        | Code::GroupAuthorizationFailed
        | Code::TransactionalIdAuthorizationFailed
        | Code::ClusterAuthorizationFailed => "no ACL allows this user that; see `weir acl list`",
        Code::GroupIdNotFound => "there is no such group; see `weir group list`",
        Code::NonEmptyGroup => "the group has members, or an open transaction; stop them first",
        Code::UnknownMemberId | Code::GroupSubscribedToTopic => {
            "the group has members; stop them first"
        }
        Code::GroupMaxSizeReached | Code::InvalidCommitOffsetSize => {
            "the groups are at their size limit; delete some"
        }
        Code::ProducerFenced => {
            "the transactional id has a later epoch by now; look, and ask again"
        }
        Code::InvalidTopicException => "the topic's name is bad, or the topic is no longer linked",
        Code::ResourceNotFound => "it is not there any more; look, and ask again",
        Code::InvalidUpdateVersion => "it has changed meanwhile; look, and ask again",
        Code::PolicyViolation => {
            "no commit lowers this group's offsets; use `weir group rewind`, or `weir group alter --allow-rewind`"
        }
        Code::UnstableOffsetCommit => {
            "an open transaction may yet commit offsets of the group; see `weir transaction list --open`"
        }
        Code::OffsetOutOfRange => "the partition has no such offset; see `weir topic describe`",
        Code::MessageTooLarge => "a record is larger than the topic's max.message.bytes",
        code if passes(code) => "the cluster cannot answer just now; see `weir status`",
        _ => "the broker refused",
    }
}
