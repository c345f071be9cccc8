//! Writes the response to a Produce, and counts it.

use std::time::Duration;

use weir_catalog::TimestampType;
use weir_node::{Appended, Refusal, RefusedBatch};
use weir_types::{Offset, PartitionId, Timestamp};

use super::{Part, Produce, TOPIC_IDS_FROM, find_topic};
use crate::api::Api;
use crate::client::Client;
use crate::codec::{Writer, put_size};
use crate::codes::{self, Code, Unfit};
use crate::leaders::{Hints, end_partition};
use crate::meters::Tally;
use crate::names::unless_in_doubt;
use crate::quirks::gaps::{Gaps, Pipeline};
use crate::{Backend, Wire};

/// The tagged field of a partition that says who leads it.
const HINT_TAG: usize = 0;

impl Produce {
    pub(super) fn respond<B: Backend>(
        &self,
        results: &[Result<Appended, Refusal>],
        wire: &Wire<B>,
        client: &Client,
        throttle_millis: i32,
        out: &mut Vec<u8>,
    ) {
        if self.is_from_kafkajs {
            self.note_acknowledgements(results, client);
        }
        let start = out.len();
        let version = self.frame.version;
        let mut results = results.iter().copied();
        let mut hints = Hints::new(client);
        let mut writer = self.frame.begin_response(out);
        let (mut bad_records, mut place) = (&self.bad_records[..], 0);
        let topics = || self.lists.parts.chunk_by(|a, b| a.topic == b.topic);
        writer.count(topics().count());
        for parts in topics() {
            let topic = parts[0].topic.of(&self.lists.topics);
            if version >= TOPIC_IDS_FROM {
                writer.raw(topic)
            } else {
                writer.string(topic)
            }
            writer.count(parts.len());
            for part in parts {
                let mut outcome = self.outcome(part, &mut results);
                if let Some(code) = &mut outcome.code {
                    *code = unless_in_doubt(&wire.backend.view(), *code);
                    self.account_for_gaps(&wire.config.gaps, client, part, &mut outcome);
                    if self.transactional.is_some()
                        && client.profile.get().commits_on_under_a_new_epoch()
                    {
                        outcome.code = outcome.code.map(codes::without_a_new_epoch);
                    }
                }
                let blamed;
                (blamed, bad_records) =
                    bad_records.split_at(bad_records.partition_point(|it| it.0 == place));
                place += 1;
                outcome.write(&mut writer, part.index, blamed, version);
                let hint = match outcome.code {
                    Some(code) if version >= 10 => {
                        let view = wire.backend.view();
                        let topic = find_topic(topic, version, wire, &view);
                        hints.give(&view, wire.config.me, code, topic, part.index)
                    }
                    _ => None,
                };
                end_partition(&mut writer, HINT_TAG, hint);
            }
            writer.end_struct();
        }
        writer.i32(throttle_millis);
        hints.end_response(&mut writer);
        let size = out.len() - start;
        put_size(&mut out[start..], size);
    }

    pub(super) fn count(
        &self,
        results: &[Result<Appended, Refusal>],
        took: Duration,
        tally: &mut Tally,
    ) {
        tally.acknowledged(results.iter().flatten().count(), took);
        let mut results = results.iter();
        for part in &self.lists.parts {
            match part.validity.map(|it| (it, results.next().expect("one result for each batch"))) {
                Ok((valid, Ok(_))) => {
                    let topic = tally.topic(valid.topic);
                    topic.produced_records += u64::from(part.records);
                    topic.produced_bytes += part.batch.range().len() as u64;
                }
                Ok((_, &Err(refusal))) => tally.failed(Api::Produce, codes::produce(refusal).0),
                Err(unfit) => tally.failed(Api::Produce, codes::unfit(unfit).0),
            }
        }
    }

    fn note_acknowledgements(&self, results: &[Result<Appended, Refusal>], client: &Client) {
        // KafkaJS goes by the first error alone, and sends everything again if that is retriable.
        let all_are_valid = results.len() == self.lists.parts.len();
        let first_refusal = results.iter().find_map(|it| it.err());
        let valid = self.lists.parts.iter().filter_map(|part| Some((part, part.validity.ok()?)));
        for ((part, valid), result) in valid.zip(results).filter(|((_, it), _)| it.is_from_kafkajs)
        {
            let is_told = match result {
                Ok(_) => all_are_valid && first_refusal.is_none(),
                // The send fails. What the application sends next is another, however like it is.
                Err(Refusal::MayBeNoRetry) if all_are_valid && first_refusal == result.err() => {
                    true
                }
                Err(_) => continue,
            };
            let to = PartitionId::new(valid.topic, part.index.cast_unsigned());
            let Some(sequence) = part.sequence else { continue };
            client.producer.acknowledged.note(to, sequence, part.records, is_told);
        }
    }

    /// Excuses a gap that an earlier refusal made, and notes the gap that this one makes.
    #[cold]
    fn account_for_gaps(&self, gaps: &Gaps, client: &Client, part: &Part, outcome: &mut Outcome) {
        let Some(sequence) = part.sequence else { return };
        let topic = part.topic.of(&self.lists.topics);
        let pipeline = Pipeline { connection: client.connection, topic, index: part.index };
        let is_retriable = outcome.code.is_some_and(|code| code.is_retriable());
        let batch =
            RefusedBatch { sequence, records: part.records, skips: outcome.skips, is_retriable };
        if gaps.excuses(pipeline, batch) {
            let (code, message) = codes::BEHIND_A_REFUSAL;
            *outcome =
                Outcome { code: Some(code), message: Some(message.into()), ..Outcome::default() };
        }
    }

    /// Takes the next of `results` if the part's batch went to the node.
    #[inline]
    fn outcome(
        &self,
        part: &Part,
        results: &mut impl Iterator<Item = Result<Appended, Refusal>>,
    ) -> Outcome {
        let timestamp_type = match part.validity {
            Ok(valid) => valid.timestamp_type,
            Err(unfit) => return Outcome::unfit(unfit),
        };
        match results.next().expect("one result for each batch") {
            Ok(Appended { base, start, earlier_by }) => {
                let append_time = match timestamp_type {
                    TimestampType::LogAppendTime => {
                        self.wall.map(|it| Timestamp(it.0 - i64::from(earlier_by)))
                    }
                    TimestampType::CreateTime => None,
                };
                Outcome { base: Some(base), start: Some(start), append_time, ..Outcome::default() }
            }
            Err(refusal) => Outcome::refused(refusal),
        }
    }
}

/// What the response says of one partition.
#[derive(Default)]
struct Outcome {
    code: Option<Code>,
    message: Option<String>,
    base: Option<Offset>,
    start: Option<Offset>,
    append_time: Option<Timestamp>,
    /// The batch was refused because the shard has not seen the one before it.
    skips: bool,
}

impl Outcome {
    fn unfit(unfit: Unfit) -> Self {
        let (code, message) = codes::unfit(unfit);
        Self { code: Some(code), message, ..Self::default() }
    }

    fn refused(refusal: Refusal) -> Self {
        let (code, message) = codes::produce(refusal);
        Self {
            code: Some(code),
            message: message.map(String::from),
            skips: refusal == Refusal::OutOfOrder,
            ..Self::default()
        }
    }

    #[inline]
    fn write(&self, writer: &mut Writer, index: i32, bad_records: &[(usize, u32)], version: i16) {
        writer.i32(index);
        writer.i16(self.code.map_or(0, |code| code.code()));
        writer.i64(self.base.map_or(-1, |base| base.0 as i64));
        writer.i64(self.append_time.map_or(-1, |time| time.0));
        if version >= 5 {
            writer.i64(self.start.map_or(-1, |start| start.0 as i64));
        }
        if version >= 8 {
            writer.count(bad_records.len());
            for &(_, record) in bad_records {
                writer.i32(record as i32);
                writer.nullable_string(None);
                writer.end_struct();
            }
            writer.nullable_string(self.message.as_deref());
        }
    }
}
