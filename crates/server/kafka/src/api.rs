//! Which requests Weir serves, at which versions and up to which size.
//!
//! Clients choose features by the advertised ranges, so a change here changes what they send.

use std::ops::RangeInclusive;

use kafka_protocol::messages::api_versions_response::{
    ApiVersion, FinalizedFeatureKey, SupportedFeatureKey,
};
use kafka_protocol::messages::{ApiKey, ApiVersionsResponse};

use crate::Closed;
use crate::codec::Reader;

const KIB: usize = 1 << 10;
const MIB: usize = 1 << 20;
const SHORTEST_HEADER: usize = 10;
/// At this level of this feature, clients that can do so follow KIP-890's protocol.
const TRANSACTION_VERSION: (&str, i16) = ("transaction.version", 2);

macro_rules! apis {
    ($($name:ident: $versions:expr, $flexible_from:expr, $max_bytes:expr;)*) => {
        #[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
        #[expect(clippy::enum_variant_names, reason = "the names are Kafka's")]
        pub enum Api { $($name),* }

        impl Api {
            pub const ALL: &[Self] = &[$(Self::$name),*];

            pub fn key(self) -> ApiKey {
                match self { $(Self::$name => ApiKey::$name),* }
            }

            fn versions(self) -> RangeInclusive<i16> {
                match self { $(Self::$name => $versions),* }
            }

            pub fn flexible_from(self) -> i16 {
                match self { $(Self::$name => $flexible_from),* }
            }

            pub fn max_bytes(self) -> usize {
                match self { $(Self::$name => $max_bytes),* }
            }
        }
    };
}

apis! {
    // versions, the first flexible one, the largest frame
    Produce:                 3..=13,  9, 100 * MIB;
    Fetch:                   4..=17, 12,   4 * MIB;
    ListOffsets:             1..=11,  6,   2 * MIB;
    Metadata:                0..=13,  9,   2 * MIB;
    OffsetCommit:            2..=10,  8,   4 * MIB;
    OffsetFetch:             1..=10,  6,   2 * MIB;
    FindCoordinator:         0..=5,   3,   MIB;
    JoinGroup:               0..=9,   6,   4 * MIB;
    Heartbeat:               0..=4,   4,  64 * KIB;
    LeaveGroup:              0..=5,   4,   MIB;
    SyncGroup:               0..=5,   4,  16 * MIB;
    DescribeGroups:          0..=6,   5,   MIB;
    ListGroups:              0..=5,   3,  64 * KIB;
    ApiVersions:             0..=3,   3,  64 * KIB;
    CreateTopics:            2..=7,   5,   MIB;
    DeleteTopics:            1..=6,   4,   MIB;
    DeleteRecords:           0..=2,   2,   MIB;
    InitProducerId:          0..=5,   2,  64 * KIB;
    OffsetForLeaderEpoch:    2..=4,   4,   2 * MIB;
    DescribeConfigs:         1..=4,   4,   MIB;
    AlterConfigs:            0..=2,   2,   MIB;
    CreatePartitions:        0..=3,   2,   MIB;
    DeleteGroups:            0..=2,   2,   MIB;
    IncrementalAlterConfigs: 0..=1,   1,   MIB;
    OffsetDelete:            0..=0,   i16::MAX, MIB;
    DescribeCluster:         0..=2,   0,  64 * KIB;
    DescribeQuorum:          0..=2,   0,  64 * KIB;
    ListConfigResources:     0..=1,   0,  64 * KIB;
    DescribeLogDirs:         1..=4,   2,   MIB;
    ListPartitionReassignments: 0..=0, 0,  MIB;
    DescribeAcls:            1..=3,   2,  64 * KIB;
    CreateAcls:              1..=3,   2,   MIB;
    DeleteAcls:              1..=3,   2,   MIB;
    ConsumerGroupHeartbeat:  0..=1,   0,   4 * MIB;
    ConsumerGroupDescribe:   0..=1,   0,   MIB;
    // Advertised only with transactions. Later versions of AddPartitionsToTxn are for Kafka's own brokers.
    AddPartitionsToTxn:      0..=3,   3,   MIB;
    AddOffsetsToTxn:         0..=4,   3,  64 * KIB;
    EndTxn:                  0..=5,   3,  64 * KIB;
    TxnOffsetCommit:         0..=5,   3,   4 * MIB;
    DescribeProducers:       0..=0,   0,  64 * KIB;
    DescribeTransactions:    0..=0,   0,   MIB;
    ListTransactions:        0..=1,   0,  64 * KIB;
    DescribeClientQuotas:    0..=1,   1,  64 * KIB;
    AlterClientQuotas:       0..=1,   1,  MIB;
    // Only ever refused: see `unsupported`.
    ElectLeaders:            0..=2,   2,   MIB;
    AlterPartitionReassignments: 0..=1, 0, MIB;
    ShareGroupHeartbeat:     1..=1,   0,   MIB;
    // `kafka-configs.sh` sends it with every description of users' quotas.
    DescribeUserScramCredentials: 0..=0, 0, MIB;
    // From here on, advertised only where clients log in.
    SaslHandshake:           0..=1,   i16::MAX, 64 * KIB;
    SaslAuthenticate:        0..=2,   2,  64 * KIB;
    AlterUserScramCredentials:    0..=0, 0, MIB;
}

impl Api {
    /// The API of the frame that opens `bytes`, and its size with the size field. Eight bytes are
    /// enough to say, and to refuse a frame before the rest of it is read.
    pub fn of_frame(bytes: &[u8]) -> Result<Option<(Self, usize)>, Closed> {
        let mut opening = Reader::new(bytes, 0, false);
        let Ok(size) = opening.i32() else { return Ok(None) };
        if !(SHORTEST_HEADER..=Self::Produce.max_bytes()).contains(&(size as usize)) {
            return Err(Closed::ImpossibleSize { size });
        }
        let (Ok(key), Ok(version)) = (opening.i16(), opening.i16()) else { return Ok(None) };
        let size = size as usize;
        let api = Self::ALL.iter().find(|api| api.key() as i16 == key);
        let &api = api.ok_or(Closed::UnknownApi { key })?;
        if size > api.max_bytes() {
            Err(Closed::TooLarge { api: api.key(), size, limit: api.max_bytes() })
        } else if api.serves(version) || api.has_old_format(version) || api == Self::ApiVersions {
            Ok(Some((api, 4 + size)))
        } else {
            Err(Closed::UnsupportedVersion { api: api.key(), version })
        }
    }

    pub fn serves(self, version: i16) -> bool {
        self.versions().contains(&version)
    }

    /// Whether this version is older than record batches, and so is answered with a refusal.
    pub fn has_old_format(self, version: i16) -> bool {
        matches!(self, Self::Produce | Self::Fetch | Self::ListOffsets)
            && (0..*self.versions().start()).contains(&version)
    }

    /// Whether its request has fields of bytes that are not text.
    pub fn has_blobs(self) -> bool {
        use Api::*;
        matches!(
            self,
            Produce | JoinGroup | SyncGroup | SaslAuthenticate | AlterUserScramCredentials
        )
    }

    /// The answer to ApiVersions.
    pub fn advertise(is_secured: bool, has_transactions: bool) -> ApiVersionsResponse {
        let range = |api: &Self| {
            // Unless Produce v0 is listed, librdkafka silently stops compressing.
            let oldest = if *api == Self::Produce { 0 } else { *api.versions().start() };
            let newest = match api {
                Self::FindCoordinator | Self::InitProducerId if !has_transactions => 4,
                _ => *api.versions().end(),
            };
            ApiVersion::default()
                .with_api_key(api.key() as i16)
                .with_min_version(oldest)
                .with_max_version(newest)
        };
        let offered = Self::ALL.iter().take_while(|&&api| is_secured || api != Self::SaslHandshake);
        let of_transactions = Self::AddPartitionsToTxn..=Self::ListTransactions;
        let offered = offered.filter(|&api| has_transactions || !of_transactions.contains(api));
        let response = ApiVersionsResponse::default().with_api_keys(offered.map(range).collect());
        if !has_transactions {
            return response;
        }
        let (name, level) = TRANSACTION_VERSION;
        let supported = SupportedFeatureKey::default().with_name(name.into());
        let finalized = FinalizedFeatureKey::default().with_name(name.into());
        response
            // Old Java clients reject a lowest version of 0.
            .with_supported_features(vec![supported.with_min_version(1).with_max_version(level)])
            .with_finalized_features(vec![
                finalized.with_min_version_level(level).with_max_version_level(level),
            ])
            .with_finalized_features_epoch(1)
    }
}
