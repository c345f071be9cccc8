//! How a connection's client behaves, as far as its greeting shows.
//!
//! Invariant: no other module can ask which library it is. Each asks about the behaviour that it guards against.

use kafka_protocol::messages::{ApiKey, ApiVersionsRequest, InitProducerIdRequest};
use weir_types::Pipelining;

#[derive(Clone, Copy, Debug, Default)]
pub struct ClientProfile(Library);

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
enum Library {
    /// It has sent no ApiVersions, or only in the version that is KafkaJS's last.
    #[default]
    Unnamed,
    /// As aiokafka and kafka-go do. That version has no name in it.
    GreetsInV0,
    Sarama,
    KafkaPython,
    Java,
    FranzGo,
    Librdkafka,
    /// Before release 2.0.
    OldLibrdkafka,
    Other,
}

impl ClientProfile {
    pub fn of(version: i16, request: &ApiVersionsRequest) -> Self {
        Self(match (version, request.client_software_name.as_str()) {
            (0, _) => Library::GreetsInV0,
            (2, _) => Library::Unnamed,
            (_, "sarama") => Library::Sarama,
            (_, "kafka-python") => Library::KafkaPython,
            (_, "apache-kafka-java") => Library::Java,
            (_, "kgo") => Library::FranzGo,
            (_, name) if name == "librdkafka" || name.starts_with("confluent-kafka-") => {
                // A binding whose releases have numbers of their own puts the library's last.
                let release = request.client_software_version.rsplit("rdkafka-").next();
                let is_old = release.is_some_and(|it| it.starts_with("1."));
                if is_old { Library::OldLibrdkafka } else { Library::Librdkafka }
            }
            _ => Library::Other,
        })
    }

    pub fn pipelining(self, version: i16, request: &InitProducerIdRequest) -> Pipelining {
        // KafkaJS stops at version 1, and gives a transaction's timeout though it has no transaction.
        // Old releases of others stop there too, but give none: Java the largest number, librdkafka
        // -1, and the Go clients 0.
        let is_kafkajs = version == 1 && (1..i32::MAX).contains(&request.transaction_timeout_ms);
        match self.0 {
            Library::Sarama => Pipelining::OneAtATime,
            Library::Unnamed if is_kafkajs => Pipelining::ReusesSequences,
            _ => Pipelining::Several,
        }
    }

    /// KafkaJS fails its transaction if the connection ends. So it leaves no copy of an ending behind either.
    pub fn repeats_an_ending(self, version: i16) -> bool {
        self.0 != Library::Unnamed || version > 1
    }

    /// Its producer id and its batches must show that too: see `pipelining`.
    pub fn may_reuse_sequences(self) -> bool {
        self.0 == Library::Unnamed
    }

    /// KafkaJS does until its metadata is five minutes old, whichever replica the refusal names. So it is
    /// never sent to a follower. Whoever is mistaken for it only reads from the leader.
    pub fn keeps_to_a_follower_that_refuses(self, fetch_version: i16, session_epoch: i32) -> bool {
        self.fetches_like_kafkajs(fetch_version, session_epoch)
    }

    /// kafka-python ignores a replica that is named beside an error, and stays at the follower that refuses it.
    pub fn changes_replica_only_without_an_error(self) -> bool {
        self.0 == Library::KafkaPython
    }

    /// In a response to a fetch that has no session. Java, sarama and kafka-go reject such a response.
    pub fn accepts_a_partition_left_out(self, fetch_version: i16, session_epoch: i32) -> bool {
        self.is_librdkafka() || self.fetches_like_kafkajs(fetch_version, session_epoch)
    }

    /// KafkaJS takes any record whose key is four zero bytes for the end of an aborted transaction.
    pub fn may_show_aborted_records(self, fetch_version: i16, session_epoch: i32) -> bool {
        self.fetches_like_kafkajs(fetch_version, session_epoch)
    }

    /// kafka-go may show it as a record, or start the partition again. It leaves a hole only with a record.
    pub fn may_mistake_a_lone_marker(self, fetch_version: i16) -> bool {
        self.fetches_like_kafka_go(fetch_version)
    }

    /// A fetch's response under a quota has none: see `reconnecting`.
    pub fn hangs_up_at_a_response_without_topics(self, fetch_version: i16) -> bool {
        self.fetches_like_kafka_go(fetch_version)
    }

    /// A FindCoordinator that is queued behind a fetch: see `awaited_coordinators`.
    pub fn keeps_asking_for_its_coordinator(self) -> bool {
        self.is_librdkafka()
    }

    /// Told that it is no member, it would commit its old positions as an outsider: see `last_commits`.
    /// These are aiokafka's versions.
    pub fn commits_after_it_is_put_out(self, api: ApiKey, version: i16) -> bool {
        use ApiKey::{Heartbeat, JoinGroup, OffsetCommit, SyncGroup};
        self.0 == Library::GreetsInV0
            && matches!(
                (api, version),
                (JoinGroup, 5) | (SyncGroup, 3) | (Heartbeat, 1) | (OffsetCommit, 3)
            )
    }

    /// Even when it comes back as a newcomer: see `kept_positions`.
    pub fn keeps_positions_through_any_rebalance(self) -> bool {
        self.0 == Library::KafkaPython
    }

    /// If its coordinator is loading or has moved: see `unstable_offsets`.
    pub fn gives_up_fetching_offsets(self) -> bool {
        self.is_librdkafka()
    }

    /// Its admin client does, as it asks for offsets. So a former coordinator passes that request on.
    pub fn may_crash_if_its_coordinator_moves(self) -> bool {
        self.0 == Library::Librdkafka
    }

    /// sarama does, without a fetch, which would have led it across a hole. By default it goes to the end.
    pub fn resets_below_the_earliest_offset(self) -> bool {
        self.0 == Library::Sarama
    }

    /// Within half a second: see `held_commits`.
    pub fn gives_up_committing(self) -> bool {
        self.is_librdkafka()
    }

    /// Told to try again, it would return the offsets of its first answer, which are -1.
    pub fn searches_again_only_after_a_hang_up(self) -> bool {
        self.0 == Library::Librdkafka
    }

    /// It asks again meanwhile. An old librdkafka would pass that code on to its application.
    pub fn keeps_a_coordinator_that_is_loading(self) -> bool {
        self.0 == Library::Librdkafka
    }

    /// librdkafka's abort does, if a write that is in flight then is refused retriably. It goes by many names.
    pub fn may_hang_at_a_refused_write(self) -> bool {
        self.is_librdkafka() || self.0 == Library::Other
    }

    /// If its abort is answered with INVALID_PRODUCER_ID_MAPPING. Before release 2.0 the abort would fail.
    pub fn can_raise_its_epoch_in_an_abort(self) -> bool {
        self.0 == Library::Librdkafka
    }

    /// kafka-python takes one when a batch is refused for its epoch or its sequence. That aborts its
    /// transaction, but its commit then succeeds.
    pub fn commits_on_under_a_new_epoch(self) -> bool {
        self.0 == Library::KafkaPython
    }

    /// KafkaJS does, so the offsets of several aborted attempts can wait on it. It stops at version 1 of TxnOffsetCommit.
    pub fn keeps_a_connection_after_a_timeout(self, commit_version: i16) -> bool {
        self.0 == Library::Unnamed && commit_version == 1
    }

    /// With a transaction's offsets: see `unsent_offsets`.
    pub fn waits_for_a_coordinator_that_is_gone(self) -> bool {
        self.0 == Library::Librdkafka
    }

    /// When a partition has left that broker: see `displaced_brokers`.
    pub fn overtakes_its_requests_at_a_listed_broker(self) -> bool {
        self.is_librdkafka()
    }

    /// Even if a leader refuses its connections: see `stale_metadata`.
    pub fn reads_metadata_seldom(self) -> bool {
        self.0 == Library::FranzGo
    }

    /// To the broker that it tries next, as it starts or after a hang-up.
    pub fn ends_if_it_cannot_connect(self) -> bool {
        self.0 == Library::KafkaPython
    }

    /// By itself, if it gets no answer.
    pub fn repeats_deletions(self) -> bool {
        matches!(self.0, Library::Java | Library::FranzGo | Library::Sarama)
    }

    /// Its correlation ids go on rising. franz-go and sarama begin again at 0 on a new connection.
    pub fn numbers_requests_across_connections(self) -> bool {
        self.0 == Library::Java
    }

    /// It ends TCP in order even with bytes unread, and resets it when it next looks at its sockets.
    pub fn may_reset_after_an_orderly_close(self) -> bool {
        self.0 == Library::Java
    }

    fn is_librdkafka(self) -> bool {
        matches!(self.0, Library::Librdkafka | Library::OldLibrdkafka)
    }

    fn fetches_like_kafka_go(self, version: i16) -> bool {
        self.0 == Library::GreetsInV0 && version == 10
    }

    /// KafkaJS gives no name, stops at version 11 of Fetch, and has no sessions.
    fn fetches_like_kafkajs(self, version: i16, session_epoch: i32) -> bool {
        self.0 == Library::Unnamed && version == 11 && session_epoch == -1
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_sarama_and_kafkajs_are_taken_to_send_one_batch_at_a_time() {
        let judge = |greeting, name: &'static str, version, timeout| {
            let named = ApiVersionsRequest::default().with_client_software_name(name.into());
            let request = InitProducerIdRequest::default().with_transaction_timeout_ms(timeout);
            ClientProfile::of(greeting, &named).pipelining(version, &request)
        };
        assert_eq!(judge(3, "sarama", 4, 0), Pipelining::OneAtATime);
        assert_eq!(judge(2, "", 1, 60_000), Pipelining::ReusesSequences);
        let others = [
            judge(3, "librdkafka", 4, -1),
            judge(0, "", 1, -1),
            judge(0, "", 1, 60_000),
            judge(2, "", 1, i32::MAX),
            judge(2, "", 1, 0),
            judge(3, "kgo", 4, 0),
        ];
        assert_eq!(others, [Pipelining::Several; 6]);
    }
}
