//! Produce requests and responses, versions 3 to 12, without allocating.

use kafka_protocol::messages::ApiKey;

use crate::client::{BrokerId, CLIENT_ID, Leader, REQUEST_TIMEOUT};
use crate::layout::Partition;
use crate::primitives::{Input, put_frame, put_varint};
use crate::topic_names::TopicNames;

const ACKS_ALL: i16 = -1;
const CURRENT_LEADER_TAG: u64 = 0;

#[derive(Clone, Copy)]
pub struct Codec {
    pub version: i16,
}

/// What a broker said about one batch.
#[derive(Debug, PartialEq)]
pub struct Answer {
    pub partition: Partition,
    pub error_code: i16,
    pub base_offset: i64,
    pub hint: Option<Leader>,
}

pub struct Response {
    pub correlation: i32,
    pub throttle_millis: i32,
}

impl Codec {
    fn is_flexible(self) -> bool {
        self.version >= 9
    }

    /// Appends a request for `batches`, which are sorted by partition and index into `bytes`.
    pub fn write(
        self,
        out: &mut Vec<u8>,
        correlation: i32,
        topics: &TopicNames,
        batches: &[(Partition, std::ops::Range<usize>)],
        bytes: &[u8],
    ) {
        let by_topic = || batches.chunk_by(|a, b| topics.topic(a.0) == topics.topic(b.0));
        put_frame(out, |out| {
            out.extend_from_slice(&(ApiKey::Produce as i16).to_be_bytes());
            out.extend_from_slice(&self.version.to_be_bytes());
            out.extend_from_slice(&correlation.to_be_bytes());
            out.extend_from_slice(&(CLIENT_ID.len() as i16).to_be_bytes());
            out.extend_from_slice(CLIENT_ID.as_bytes());
            self.put_no_tags(out);

            // No transactional id.
            out.extend_from_slice(if self.is_flexible() { &[0] } else { &[0xff, 0xff] });
            out.extend_from_slice(&ACKS_ALL.to_be_bytes());
            out.extend_from_slice(&(REQUEST_TIMEOUT.as_millis() as i32).to_be_bytes());
            self.put_length::<4>(out, by_topic().count());
            for batches in by_topic() {
                let name = topics.name(topics.topic(batches[0].0));
                self.put_length::<2>(out, name.len());
                out.extend_from_slice(name.as_bytes());
                self.put_length::<4>(out, batches.len());
                for (partition, place) in batches {
                    out.extend_from_slice(&topics.index(*partition).to_be_bytes());
                    self.put_length::<4>(out, place.len());
                    out.extend_from_slice(&bytes[place.clone()]);
                    self.put_no_tags(out);
                }
                self.put_no_tags(out);
            }
            self.put_no_tags(out);
        });
    }

    fn put_length<const BYTES: usize>(self, out: &mut Vec<u8>, length: usize) {
        if self.is_flexible() {
            put_varint(out, length as u64 + 1);
        } else {
            out.extend_from_slice(&(length as u32).to_be_bytes()[4 - BYTES..]);
        }
    }

    fn put_no_tags(self, out: &mut Vec<u8>) {
        if self.is_flexible() {
            out.push(0);
        }
    }

    /// Replaces `answers` with the response's. `None` if it is malformed or names a stranger.
    pub fn read(
        self,
        frame: &[u8],
        topics: &TopicNames,
        answers: &mut Vec<Answer>,
    ) -> Option<Response> {
        answers.clear();
        let input = &mut Input(frame);
        let correlation = input.i32()?;
        self.tags(input)?;
        for _ in 0..self.count(input)? {
            let name = self.string(input)?;
            for _ in 0..self.count(input)? {
                answers.push(self.answer(input, topics, name)?);
            }
            self.tags(input)?;
        }
        Some(Response { correlation, throttle_millis: input.i32()? })
    }

    fn answer(self, input: &mut Input, topics: &TopicNames, name: &[u8]) -> Option<Answer> {
        let partition = topics.find(name, input.i32()?)?;
        let (error_code, base_offset, _append_time) = (input.i16()?, input.i64()?, input.i64()?);
        if self.version >= 5 {
            let _log_start = input.i64()?;
        }
        if self.version >= 8 {
            for _ in 0..self.count(input)? {
                let _record_error = (input.i32()?, self.string(input)?, self.tags(input)?);
            }
            let _message = self.string(input)?;
        }
        let hint = self.tags(input)?.and_then(|mut field| {
            Some(Leader { broker: BrokerId(field.i32()?), epoch: field.i32()? })
        });
        Some(Answer { partition, error_code, base_offset, hint })
    }

    /// Of an array; a null one is empty.
    fn count(self, input: &mut Input) -> Option<usize> {
        Some(match self.is_flexible() {
            true => input.varint()?.saturating_sub(1) as usize,
            false => input.i32()?.max(0) as usize,
        })
    }

    fn string<'a>(self, input: &mut Input<'a>) -> Option<&'a [u8]> {
        let length = match self.is_flexible() {
            true => self.count(input)?,
            false => input.i16()?.max(0) as usize,
        };
        input.bytes(length)
    }

    /// Skips tagged fields, and returns the one that in a partition's answer names the leader.
    fn tags<'a>(self, input: &mut Input<'a>) -> Option<Option<Input<'a>>> {
        let mut found = None;
        let count = if self.is_flexible() { input.varint()? } else { 0 };
        for _ in 0..count {
            let (tag, length) = (input.varint()?, input.varint()?);
            let field = Input(input.bytes(length as usize)?);
            if tag == CURRENT_LEADER_TAG {
                found = Some(field);
            }
        }
        Some(found)
    }
}

#[cfg(test)]
mod tests {
    use bytes::Bytes;
    use kafka_protocol::messages::produce_response::{
        LeaderIdAndEpoch, PartitionProduceResponse, TopicProduceResponse,
    };
    use kafka_protocol::messages::{ProduceRequest, ProduceResponse, ResponseHeader};
    use kafka_protocol::protocol::{
        Decodable, Encodable, HeaderVersion, decode_request_header_from_buffer,
    };

    use super::*;
    use crate::layout::Layout;
    use crate::workload::Workload;

    fn topics() -> TopicNames {
        Layout::new(&Workload::load("peak", &[]).unwrap(), "t").topics
    }

    #[test]
    fn every_version_of_a_request_reads_back_with_a_general_codec() {
        let batches = [(Partition(1), 0..2), (Partition(2), 2..3), (Partition(205), 3..300)];
        for version in 3..=12 {
            let mut out = Vec::new();
            Codec { version }.write(&mut out, 9, &topics(), &batches, &[7; 300]);
            let mut frame = Bytes::from(out).slice(4..);
            assert_eq!(decode_request_header_from_buffer(&mut frame).unwrap().correlation_id, 9);
            let request = ProduceRequest::decode(&mut frame, version).unwrap();
            assert!(frame.is_empty());
            assert_eq!(request.topic_data[0].partition_data.len(), 2);
            let (topic, last) = (&request.topic_data[1], &request.topic_data[1].partition_data[0]);
            assert_eq!((topic.name.as_str(), last.index), ("bench-t-2", 5));
            assert_eq!(last.records.as_deref(), Some(&[7; 297][..]));
        }
    }

    #[test]
    fn every_version_of_a_response_is_read_with_its_leader_hint() {
        for version in 3..=12 {
            let hint = (version >= 10).then_some(Leader { broker: BrokerId(4), epoch: 8 });
            let mut entry = PartitionProduceResponse::default().with_index(5).with_error_code(6);
            if let Some(Leader { broker, epoch }) = hint {
                entry.current_leader =
                    LeaderIdAndEpoch::default().with_leader_id(broker).with_leader_epoch(epoch);
            }
            let topic = TopicProduceResponse::default()
                .with_name(topics().kafka_name(2))
                .with_partition_responses(vec![entry.with_base_offset(77)]);
            let response = ProduceResponse::default().with_responses(vec![topic]);
            let mut frame = Vec::new();
            let header_version = ProduceResponse::header_version(version);
            ResponseHeader::default().encode(&mut frame, header_version).unwrap();
            response.with_throttle_time_ms(3).encode(&mut frame, version).unwrap();

            let mut answers = Vec::new();
            let read = Codec { version }.read(&frame, &topics(), &mut answers).unwrap();
            assert_eq!(read.throttle_millis, 3);
            let partition = Partition(205);
            assert_eq!(answers, [Answer { partition, error_code: 6, base_offset: 77, hint }]);
        }
    }
}
