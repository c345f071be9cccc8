//! Writes the response to a Produce.

use std::collections::BTreeMap;

use weir_catalog::TimestampType;
use weir_node::{Appended, Refusal};
use weir_records::{BatchView, Offset, Timestamp};

use super::gaps::{Gaps, Pipeline};
use super::{Part, Produce};
use crate::call::Client;
use crate::codec::{Writer, put_size};
use crate::codes::{self, Code};
use crate::{Backend, Wire, leaders};

impl Produce {
    pub(super) fn respond<B: Backend>(
        &self,
        results: Vec<Result<Appended, Refusal>>,
        wire: &Wire<B>,
        client: &Client,
        out: &mut Vec<u8>,
    ) {
        let (start, version) = (out.len(), self.frame.version);
        let mut results = results.into_iter();
        let mut hinted = BTreeMap::new();
        let mut writer = self.frame.begin_response(out);
        let topics = || self.parts.chunk_by(|a, b| a.topic == b.topic);
        writer.count(topics().count());
        for parts in topics() {
            writer.string(&self.frame.bytes[parts[0].topic.clone()]);
            writer.count(parts.len());
            for part in parts {
                let mut outcome = self.outcome(part, &mut results);
                if outcome.code.is_some() {
                    self.mind_the_gap(&mut wire.gaps.borrow_mut(), client, part, &mut outcome);
                }
                outcome.write(&mut writer, part.index, version);
                let hint = outcome.code.filter(|_| version >= 10).and_then(|code| {
                    let (view, topic) = (wire.backend.view(), part.topic_in(&self.frame));
                    let leader = leaders::hint(&view, wire.config.me, code, topic, part.index)?;
                    hinted
                        .insert(leader.broker, view.catalog.brokers().get(&leader.broker)?.clone());
                    Some(leader)
                });
                match hint {
                    Some(hint) => writer.end_struct_with(0, |w| leaders::write_hint(w, hint)),
                    None => writer.end_struct(),
                }
            }
            writer.end_struct();
        }
        writer.i32(0); // Throttle time.
        if hinted.is_empty() {
            writer.end_struct();
        } else {
            writer.end_struct_with(0, |writer| {
                writer.count(hinted.len());
                hinted.iter().for_each(|(&id, info)| leaders::write_broker(writer, id, info, true));
            });
        }
        let size = out.len() - start;
        put_size(&mut out[start..], size);
    }

    /// Excuses a gap that an earlier refusal made, and notes the gap that this one makes.
    #[cold]
    fn mind_the_gap(&self, gaps: &mut Gaps, client: &Client, part: &Part, outcome: &mut Outcome) {
        let Some(batch) = BatchView::first_of(&self.frame.bytes[part.batch.clone()]) else {
            return;
        };
        let topic = part.topic_in(&self.frame);
        let pipeline = Pipeline { connection: client.connection, topic, index: part.index };
        if outcome.skips && gaps.excuse(pipeline, batch) {
            let (code, message) = codes::BEHIND_A_REFUSAL;
            *outcome =
                Outcome { code: Some(code), message: Some(message.into()), ..Outcome::default() };
        }
        if outcome.code.is_some_and(|code| code.is_retriable()) {
            gaps.open(pipeline, batch);
        }
    }

    fn outcome(
        &self,
        part: &Part,
        results: &mut impl Iterator<Item = Result<Appended, Refusal>>,
    ) -> Outcome {
        let timestamp_type = match part.verdict {
            Ok(timestamp_type) => timestamp_type,
            Err(unfit) => {
                let (code, message) = codes::unfit(unfit);
                return Outcome { code: Some(code), message, ..Outcome::default() };
            }
        };
        match results.next().unwrap_or(Err(Refusal::FateUnknown)) {
            Ok(Appended { base, start }) => {
                let append_time =
                    self.wall.filter(|_| timestamp_type == TimestampType::LogAppendTime);
                Outcome { base: Some(base), start: Some(start), append_time, ..Outcome::default() }
            }
            Err(refusal) => {
                // The Java client starts afresh after this refusal only if it is told the start.
                let start = if let Refusal::UnknownProducer { start } = refusal {
                    Some(start)
                } else {
                    None
                };
                let (code, message) = codes::produce(refusal);
                Outcome {
                    code: Some(code),
                    message: message.map(String::from),
                    start,
                    skips: matches!(refusal, Refusal::OutOfOrder | Refusal::UnknownProducer { .. }),
                    ..Outcome::default()
                }
            }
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
    fn write(&self, writer: &mut Writer, index: i32, version: i16) {
        writer.i32(index);
        writer.i16(self.code.map_or(0, |code| code.code()));
        writer.i64(self.base.map_or(-1, |base| base.0 as i64));
        writer.i64(self.append_time.map_or(-1, |time| time.0));
        if version >= 5 {
            writer.i64(self.start.map_or(-1, |start| start.0 as i64));
        }
        if version >= 8 {
            writer.count(0); // Errors of single records.
            writer.nullable_string(self.message.as_deref());
        }
    }
}
