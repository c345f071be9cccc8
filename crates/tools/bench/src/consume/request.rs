//! Fetch requests and responses, versions 4 to 12. A general codec allocates for every partition,
//! which cost a reader as much as checking the records did.

use crate::check::Offset;
use crate::client::{BrokerId, Leader};
use crate::layout::Partition;
use crate::layout::TopicNames;
use crate::primitives::{Encoding, Input};
use crate::workload::Consumers;

const NONE: i32 = -1;
const READ_UNCOMMITTED: u8 = 0;
const CURRENT_LEADER_TAG: u64 = 1;

/// One connection's next fetch.
pub struct Request<'a> {
    pub listed: Vec<(Partition, Position)>,
    /// What its session should stop fetching.
    pub forgotten: Vec<(Partition, ())>,
    /// Empty if it names none.
    pub rack: String,
    version: i16,
    class: &'a Consumers,
    session_id: i32,
    session_epoch: i32,
}

pub struct Position {
    pub offset: Offset,
    pub leader_epoch: i32,
}

pub struct Response<'a> {
    pub error_code: i16,
    pub session_id: i32,
    pub answers: Vec<Answer<'a>>,
}

/// What a broker said about one partition.
#[derive(Debug, PartialEq)]
pub struct Answer<'a> {
    pub partition: Partition,
    pub error_code: i16,
    pub end: Option<Offset>,
    pub records: &'a [u8],
    pub hint: Option<Leader>,
    /// The replica to read from instead.
    pub preferred: Option<BrokerId>,
}

impl<'a> Request<'a> {
    pub fn new(version: i16, class: &'a Consumers) -> Request<'a> {
        let session_epoch = if class.fetch_sessions && version >= 7 { 0 } else { NONE };
        let (listed, forgotten, rack) = Default::default();
        Request { listed, forgotten, rack, version, class, session_id: 0, session_epoch }
    }

    fn encoding(&self) -> Encoding {
        Encoding { is_flexible: self.version >= 12 }
    }

    /// Whether the broker remembers what the last one listed.
    pub fn is_in_session(&self) -> bool {
        self.session_id != 0
    }

    /// Goes on in the session that a response named, or asks again for one if it named none.
    pub fn follow(&mut self, session_id: i32) {
        if self.session_epoch != NONE {
            let next = self.session_epoch.checked_add(1).unwrap_or(1);
            self.session_epoch = if session_id == 0 { 0 } else { next };
            self.session_id = session_id;
        }
    }

    /// Appends what follows the header.
    pub fn write(&self, out: &mut Vec<u8>, topics: &TopicNames) {
        let (class, encoding) = (self.class, self.encoding());
        let (replica, max_wait) = (NONE, class.fetch_max_wait.as_millis() as i32);
        for number in [replica, max_wait, class.fetch_min_bytes, class.fetch_max_bytes] {
            out.extend_from_slice(&number.to_be_bytes());
        }
        out.push(READ_UNCOMMITTED);
        if self.version >= 7 {
            out.extend_from_slice(&self.session_id.to_be_bytes());
            out.extend_from_slice(&self.session_epoch.to_be_bytes());
        }
        topics.put_nested(out, encoding, &self.listed, |out, from| self.put_position(out, from));
        if self.version >= 7 {
            topics.put_nested(out, encoding, &self.forgotten, |_, ()| {});
        }
        if self.version >= 11 {
            encoding.put_string(out, &self.rack);
        }
        encoding.put_no_tags(out);
    }

    fn put_position(&self, out: &mut Vec<u8>, position: &Position) {
        if self.version >= 9 {
            out.extend_from_slice(&position.leader_epoch.to_be_bytes());
        }
        out.extend_from_slice(&position.offset.0.to_be_bytes());
        // Only a follower gives the epoch that it last fetched, and where its log starts.
        if self.version >= 12 {
            out.extend_from_slice(&NONE.to_be_bytes());
        }
        if self.version >= 5 {
            out.extend_from_slice(&i64::from(NONE).to_be_bytes());
        }
        out.extend_from_slice(&self.class.partition_max_bytes.to_be_bytes());
        self.encoding().put_no_tags(out);
    }

    /// From what follows the header. `None` if it is malformed or names a stranger.
    pub fn read_response<'b>(&self, body: &'b [u8], topics: &TopicNames) -> Option<Response<'b>> {
        let input = &mut Input(body);
        let _throttle_millis = input.i32()?;
        let (error_code, session_id) =
            if self.version >= 7 { (input.i16()?, input.i32()?) } else { (0, 0) };
        let mut answers = Vec::with_capacity(16);
        topics.read_nested(input, self.encoding(), |input, partition| {
            self.answer(input, partition).map(|answer| answers.push(answer))
        })?;
        self.encoding().skip_tags(input)?;
        Some(Response { error_code, session_id, answers })
    }

    fn answer<'b>(&self, input: &mut Input<'b>, partition: Partition) -> Option<Answer<'b>> {
        let encoding = self.encoding();
        let (error_code, end, _last_stable) = (input.i16()?, input.i64()?, input.i64()?);
        if self.version >= 5 {
            let _log_start = input.i64()?;
        }
        for _ in 0..encoding.count(input)? {
            let _aborted_transaction = (input.i64()?, input.i64()?, encoding.skip_tags(input)?);
        }
        let preferred = if self.version >= 11 { input.i32()? } else { NONE };
        let preferred = (preferred != NONE).then_some(BrokerId(preferred));
        let length = encoding.count(input)?;
        let records = input.bytes(length)?;
        let hint = Leader::from_hint(encoding.tagged(input, CURRENT_LEADER_TAG)?);
        Some(Answer {
            partition,
            error_code,
            end: Offset::from_wire(end),
            records,
            hint,
            preferred,
        })
    }
}

#[cfg(test)]
mod tests {
    use kafka_protocol::messages::fetch_request::{FetchPartition, FetchTopic, ForgottenTopic};
    use kafka_protocol::messages::fetch_response::{
        AbortedTransaction, FetchableTopicResponse, LeaderIdAndEpoch, PartitionData,
    };
    use kafka_protocol::messages::{FetchRequest, FetchResponse};
    use kafka_protocol::protocol::Encodable;

    use super::*;
    use crate::workload::Workload;

    fn peak() -> (Consumers, TopicNames) {
        let class = Workload::load("peak", &[]).unwrap().consumers["tail"].clone();
        (class, TopicNames::new("t", 40, 100))
    }

    #[test]
    fn every_version_of_a_request_is_what_a_general_codec_writes() {
        let (class, topics) = peak();
        for version in 4..=12 {
            let mut ours = Request::new(version, &class);
            ours.follow(31);
            ours.rack = "west".into();
            ours.listed.push((Partition(205), Position { offset: Offset(77), leader_epoch: 8 }));
            ours.forgotten.push((Partition(3), ()));

            let entry = FetchPartition::default()
                .with_partition(5)
                .with_current_leader_epoch(8)
                .with_fetch_offset(77)
                .with_partition_max_bytes(class.partition_max_bytes);
            let topic = FetchTopic::default().with_topic(topics.kafka_name(2));
            let mut theirs = FetchRequest::default()
                .with_max_wait_ms(class.fetch_max_wait.as_millis() as i32)
                .with_min_bytes(class.fetch_min_bytes)
                .with_max_bytes(class.fetch_max_bytes)
                .with_topics(vec![topic.with_partitions(vec![entry])]);
            if version >= 7 {
                let topic = ForgottenTopic::default().with_topic(topics.kafka_name(0));
                theirs.forgotten_topics_data = vec![topic.with_partitions(vec![3])];
                (theirs.session_id, theirs.session_epoch) = (31, 1);
            }

            if version >= 11 {
                theirs.rack_id = "west".into();
            }

            let (mut written, mut expected) = (Vec::new(), Vec::new());
            ours.write(&mut written, &topics);
            theirs.encode(&mut expected, version).unwrap();
            assert_eq!(written, expected, "version {version}");
        }
    }

    #[test]
    fn every_version_of_a_response_is_read_whole_or_not_at_all() {
        let (class, topics) = peak();
        for version in 4..=12 {
            let hint = (version >= 12).then_some(Leader { broker: BrokerId(4), epoch: 8 });
            let session_id = if version >= 7 { 31 } else { 0 };
            let preferred = (version >= 11).then_some(BrokerId(2));
            let mut entry = PartitionData::default()
                .with_preferred_read_replica(preferred.unwrap_or(BrokerId(NONE)))
                .with_partition_index(5)
                .with_error_code(6)
                .with_high_watermark(77)
                .with_aborted_transactions(Some(vec![AbortedTransaction::default()]))
                .with_records(Some("batches".into()));
            if let Some(Leader { broker, epoch }) = hint {
                entry.current_leader =
                    LeaderIdAndEpoch::default().with_leader_id(broker).with_leader_epoch(epoch);
            }
            let topic = FetchableTopicResponse::default().with_topic(topics.kafka_name(2));
            let theirs = FetchResponse::default()
                .with_session_id(session_id)
                .with_responses(vec![topic.with_partitions(vec![entry])]);
            let mut body = Vec::new();
            theirs.encode(&mut body, version).unwrap();

            let request = Request::new(version, &class);
            let read = request.read_response(&body, &topics).unwrap();
            let (partition, end, records) = (Partition(205), Some(Offset(77)), &b"batches"[..]);
            assert_eq!(read.session_id, session_id);
            assert_eq!(
                read.answers,
                [Answer { partition, error_code: 6, end, records, hint, preferred }]
            );
            for cut in 0..body.len() {
                assert!(request.read_response(&body[..cut], &topics).is_none());
            }
        }
    }
}
