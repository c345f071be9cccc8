//! The reasons for which a connection is cut off, in words for the operator.

use kafka_protocol::messages::ApiKey;

/// Why the broker closed a connection.
#[derive(Debug, thiserror::Error)]
pub enum Closed {
    #[error("the socket failed: {0}")]
    Io(#[from] std::io::Error),
    #[error(
        "the client announced a frame of {size} bytes; is it speaking TLS or HTTP to this port?"
    )]
    ImpossibleSize { size: i32 },
    #[error("the client asked for API {key}, which Weir does not serve")]
    UnknownApi { key: i16 },
    #[error("the client sent {api:?} v{version}, which Weir does not serve; upgrade the client")]
    UnsupportedVersion { api: ApiKey, version: i16 },
    #[error("the client sent {size} bytes of {api:?}; the limit is {limit}")]
    TooLarge { api: ApiKey, size: usize, limit: usize },
    #[error("the client sent a malformed request, or one with too many elements: {api:?}")]
    Malformed { api: ApiKey },
    #[error("a produce with acks=0 failed, and closing is the only way to tell the client")]
    UnacknowledgedProduceFailed,
    #[error("a group's coordinator has moved, and closing makes its member ask the new one")]
    CoordinatorMoved,
    #[error("a transaction's offsets are overdue, and closing makes librdkafka look for its group")]
    OffsetsOverdue,
    #[error(
        "its offsets may be an aborted transaction's, and closing makes KafkaJS show if they are"
    )]
    OffsetsMayBeLate,
    #[error("a search by time needs longer, and closing makes librdkafka ask again")]
    SearchUnfinished,
    #[error("its transactional producer has gone on to a newer connection")]
    Replaced,
    #[error("the client has given up a request that would change something, or may have")]
    GivenUp,
    #[error(
        "a transaction's ending may be from before its coordinator changed, so it must come again"
    )]
    EndingMayBeLate,
    #[error("this broker is cut off from its peers, and closing makes the client ask another")]
    CutOff,
    #[error(
        "the client sat on memory, with requests or unread responses, and its user had no more"
    )]
    Stalled,
    #[error("its user's connections had too much remembered about their partitions and groups")]
    TablesFull,
    #[error("the client sent {api:?} without having logged in; give it a user and SASL")]
    NotLoggedIn { api: ApiKey },
    #[error("the client failed to log in: {0}")]
    LoginFailed(&'static str),
    #[error("the client failed to log in: wrong user name or password")]
    WrongPassword {
        /// Whom it claimed to be, if there is such a user.
        user: Option<String>,
    },
    #[error("the client's certificate was refused: {0}")]
    BadCertificate(String),
    #[error("the client's token was refused: {0}")]
    BadToken(String),
    #[error("the client's token has expired, and it has not sent a new one")]
    TokenExpired,
    #[error("no known key fits the client's token, and the provider's latest keys cannot be had")]
    NoKeys,
    #[error("the TLS handshake failed: {0}")]
    Tls(std::io::Error),
    #[error("it had been idle longest, and a new connection needed its place")]
    Evicted,
    #[error("the client's user has been deleted")]
    UserDeleted,
    #[error("this broker is behind the cluster, or no longer one of its brokers")]
    Behind,
    #[error("the response to {api:?} could not be encoded, which is a bug in Weir: {reason}")]
    Unencodable { api: ApiKey, reason: String },
}

impl Closed {
    /// All that [`reason`](Self::reason) gives.
    pub const REASONS: [&str; 12] = [
        "socket",
        "tls",
        "wrong_password",
        "bad_token",
        "token_expired",
        "no_keys",
        "no_login",
        "bad_request",
        "stalled",
        "evicted",
        "user_deleted",
        "sent_elsewhere",
    ];

    /// One who only connects and hangs up, as a load balancer's check does, has failed at nothing.
    pub fn of_tls(error: std::io::Error) -> Self {
        match error.kind() {
            std::io::ErrorKind::InvalidData => Self::Tls(error),
            _ => Self::Io(error),
        }
    }

    /// For a metric's label.
    pub fn reason(&self) -> &'static str {
        match self {
            Self::Io(_) | Self::GivenUp => "socket",
            Self::Tls(_) | Self::BadCertificate(_) => "tls",
            Self::WrongPassword { .. } => "wrong_password",
            Self::BadToken(_) => "bad_token",
            Self::TokenExpired => "token_expired",
            Self::NoKeys => "no_keys",
            Self::NotLoggedIn { .. } | Self::LoginFailed(_) => "no_login",
            Self::ImpossibleSize { .. }
            | Self::UnknownApi { .. }
            | Self::UnsupportedVersion { .. }
            | Self::TooLarge { .. }
            | Self::Malformed { .. }
            | Self::Unencodable { .. } => "bad_request",
            Self::Stalled => "stalled",
            Self::Evicted | Self::TablesFull => "evicted",
            Self::UserDeleted => "user_deleted",
            Self::UnacknowledgedProduceFailed
            | Self::CoordinatorMoved
            | Self::OffsetsOverdue
            | Self::OffsetsMayBeLate
            | Self::SearchUnfinished
            | Self::Replaced
            | Self::EndingMayBeLate
            | Self::CutOff
            | Self::Behind => "sent_elsewhere",
        }
    }
}
