//! What is done only because some client would otherwise lose, repeat or stop reading records.
//! `profile` says which of these behaviours a connection's client has.
//!
//! | module | client | what it would do |
//! |---|---|---|
//! | `awaited_coordinators` | librdkafka | drop one coordinator after another, if it learns of each only after a fetch's wait |
//! | `displaced_brokers` | librdkafka | reorder records, if told of a silent leader's successor while that leader is still listed |
//! | `gaps` | librdkafka | write duplicates, if a batch behind a refused one were called out of order |
//! | `hang_ups` | librdkafka, if old or under another name | leave partitions unread, if told that its coordinator has moved |
//! | `held_commits` | librdkafka | fail a commit as soon as the partition's shard has paused for a second |
//! | `kafkajs` | KafkaJS | skip records after it seeks back, or report a reset that was refused |
//! | `last_commits` | aiokafka | never join again, if it is put out while it holds a partition that no longer exists |
//! | `reconnecting` | kafka-go | go to the back of a quota's line every second, and never be served |
//! | `stale_metadata` | franz-go | wait up to 5 s for a partition whose leader has stopped |
//! | `state_stores` | Kafka Streams | count input twice or keep deleted keys, if it trusted a store whose topic has lost records |
//! | `stranded` | most | ask a broker that is cut off who leads, and never another |
//! | `pipelining` | sarama, KafkaJS | fail sends or write duplicates, if refused by a partition that does not know it |
//! | `unheard_coordinators` | librdkafka | leave partitions unread, if another broker denies its coordinator |
//! | `unsent_offsets` | librdkafka | wait for good to send a transaction's offsets to a broker that has left Metadata |
//! | `unstable_offsets` | librdkafka | leave partitions unread, if told that its coordinator is loading or has moved |

pub mod awaited_coordinators;
pub mod displaced_brokers;
pub mod gaps;
pub mod hang_ups;
pub mod held_commits;
pub mod kafkajs;
pub mod last_commits;
pub mod pipelining;
pub mod profile;
pub mod reconnecting;
pub mod stale_metadata;
pub mod state_stores;
pub mod stranded;
pub mod unheard_coordinators;
pub mod unsent_offsets;
pub mod unstable_offsets;
