//! Produce requests and responses, versions 3 to 12, without allocating.

use kafka_protocol::messages::ApiKey;

use crate::client::{Leader, REQUEST_TIMEOUT};
use crate::layout::Partition;
use crate::layout::TopicNames;
use crate::primitives::{Encoding, Input, put_frame};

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
    fn encoding(self) -> Encoding {
        Encoding { is_flexible: self.version >= 9 }
    }

    /// Appends a request for `batches`, which are sorted by partition and index into `bytes`.
    pub fn write(
        self,
        out: &mut Vec<u8>,
        correlation: i32,
        client_id: &str,
        topics: &TopicNames,
        batches: &[(Partition, std::ops::Range<usize>)],
        bytes: &[u8],
    ) {
        let encoding = self.encoding();
        put_frame(out, |out| {
            out.extend_from_slice(&(ApiKey::Produce as i16).to_be_bytes());
            out.extend_from_slice(&self.version.to_be_bytes());
            out.extend_from_slice(&correlation.to_be_bytes());
            out.extend_from_slice(&(client_id.len() as i16).to_be_bytes());
            out.extend_from_slice(client_id.as_bytes());
            encoding.put_no_tags(out);

            // No transactional id.
            out.extend_from_slice(if encoding.is_flexible { &[0] } else { &[0xff, 0xff] });
            out.extend_from_slice(&ACKS_ALL.to_be_bytes());
            out.extend_from_slice(&(REQUEST_TIMEOUT.as_millis() as i32).to_be_bytes());
            topics.put_nested(out, encoding, batches, |out, place| {
                encoding.put_count(out, place.len());
                out.extend_from_slice(&bytes[place.clone()]);
                encoding.put_no_tags(out);
            });
            encoding.put_no_tags(out);
        });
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
        self.encoding().skip_tags(input)?;
        topics.read_nested(input, self.encoding(), |input, partition| {
            self.answer(input, partition).map(|answer| answers.push(answer))
        })?;
        Some(Response { correlation, throttle_millis: input.i32()? })
    }

    fn answer(self, input: &mut Input, partition: Partition) -> Option<Answer> {
        let encoding = self.encoding();
        let (error_code, base_offset, _append_time) = (input.i16()?, input.i64()?, input.i64()?);
        if self.version >= 5 {
            let _log_start = input.i64()?;
        }
        if self.version >= 8 {
            for _ in 0..encoding.count(input)? {
                let _record_error = (input.i32()?, encoding.string(input)?);
                encoding.skip_tags(input)?;
            }
            let _message = encoding.string(input)?;
        }
        let hint = Leader::from_hint(encoding.tagged(input, CURRENT_LEADER_TAG)?);
        Some(Answer { partition, error_code, base_offset, hint })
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
    use crate::client::BrokerId;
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
            Codec { version }.write(
                &mut out,
                9,
                crate::client::client_id(),
                &topics(),
                &batches,
                &[7; 300],
            );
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
