//! Writes the response to a Fetch. Large runs of records go to the socket from where they lie.

use std::time::Duration;

use bytes::Bytes;

use super::Part;
use super::committed::aborted_among;
use crate::Backend;
use crate::accounts::Usage;
use crate::api::Api;
use crate::call::Call;
use crate::codec::{Writer, put_size};
use crate::codes::Code;
use crate::frame::Frame;
use crate::leaders::{Hints, end_partition};
use crate::meters::{FetchSource, Tally};
use crate::names::TopicKey;
use crate::quirks::profile::ClientProfile;
use crate::response::{Response, finish};

/// Below this, a copy is cheaper than one more piece in a vectored write.
const COPY_BELOW: usize = 2 << 10;

/// More than the fields of one partition take, or of one topic besides its name.
const FIELD_BYTES: usize = 64;

/// The tagged field of a partition that says who leads it.
const HINT_TAG: usize = 1;

pub(super) fn write<B: Backend>(call: &Call<B>, session: i32, parts: &[Part]) -> Response {
    let version = call.version();
    let mut out = Vec::with_capacity(room_for(parts));
    // Records that are not copied, each with the place in `out` where it belongs.
    let mut large = Vec::new();
    let mut hints = Hints::new(call.client);

    let mut writer = begin(&call.frame, &mut out, call.throttle_millis(), 0, session);
    writer.count(by_topic(parts).count());
    for parts in by_topic(parts) {
        match &parts[0].topic {
            TopicKey::Name(name) => writer.string(&**name),
            TopicKey::Id(id) => writer.raw(id.as_bytes()),
        }
        writer.count(parts.len());
        for part in parts {
            write_fields(&mut writer, part, version, call.client.profile.get());
            writer.count(part.record_bytes());
            for records in part.records() {
                match records.len() < COPY_BELOW {
                    true => writer.raw(records),
                    false => large.push((writer.out.len(), records)),
                }
            }
            let hint = match part.outcome {
                Err(code) if version >= 12 => {
                    let view = call.view();
                    let topic = part.topic.find(&view);
                    hints.give(&view, call.wire.config.me, code, topic, part.wanted.index)
                }
                _ => None,
            };
            end_partition(&mut writer, HINT_TAG, hint);
        }
        writer.end_struct();
    }
    match version >= 16 {
        true => hints.end_response(&mut writer),
        false => writer.end_struct(),
    }
    interleave(out, &large)
}

pub(super) fn count(parts: &[Part], took: Duration, tally: &mut Tally) -> Usage<u64> {
    let mut usage = Usage { fetches: 1, ..Usage::default() };
    let mut source = FetchSource::Nowhere;
    for part in parts {
        match (&part.outcome, part.record_bytes() as u64) {
            (Err(code), _) => tally.failed(Api::Fetch, *code),
            (Ok(_), 0) => {}
            (Ok(served), bytes) => {
                let cold = bytes.min(served.cold_bytes as u64);
                let topic = tally.topic(served.asked.partition.topic);
                usage.bytes_out += bytes;
                usage.bytes_from_bucket += cold;
                topic.cold_bytes += cold;
                topic.tail_bytes += bytes - cold;
                source = source.max(if cold > 0 { FetchSource::Cold } else { FetchSource::Tail });
            }
        }
    }
    tally.fetched(source, took);
    usage
}

fn by_topic(parts: &[Part]) -> impl Iterator<Item = &[Part]> {
    parts.chunk_by(|a, b| a.topic == b.topic)
}

/// Enough for all that is copied into the response, so that it is allocated once.
fn room_for(parts: &[Part]) -> usize {
    let lengths = parts.iter().flat_map(Part::records).map(Bytes::len);
    let records: usize = lengths.filter(|&length| length < COPY_BELOW).sum();
    let topics: usize = by_topic(parts).map(|parts| parts[0].topic.bytes() + FIELD_BYTES).sum();
    records + topics + (parts.len() + 1) * FIELD_BYTES
}

/// Refuses the fetch as a whole, which only happens for the sake of its session.
pub fn refuse(frame: &Frame, code: Code) -> Response {
    without_topics(frame, 0, code.code(), 0)
}

/// Kafka's answer under a quota, and Weir's to any fetch that got no turn.
/// Clients accept it only if it names a wait. That is the shortest, since the fetch
/// has waited here, and a client that stayed away would miss its turn.
pub fn throttled(frame: &Frame, session: i32) -> Response {
    without_topics(frame, 1, 0, session)
}

fn without_topics(frame: &Frame, throttle_millis: i32, code: i16, session: i32) -> Response {
    let mut out = Vec::new();
    let mut writer = begin(frame, &mut out, throttle_millis, code, session);
    writer.count(0);
    writer.end_struct();
    finish(out)
}

fn begin<'a>(
    frame: &Frame,
    out: &'a mut Vec<u8>,
    throttle_millis: i32,
    code: i16,
    session: i32,
) -> Writer<'a> {
    let mut writer = frame.begin_response(out);
    writer.i32(throttle_millis);
    if frame.version >= 7 {
        writer.i16(code);
        writer.i32(session);
    }
    writer
}

fn write_fields(writer: &mut Writer, part: &Part, version: i16, profile: ClientProfile) {
    let is_only_sent_on =
        part.preferred.is_some() && profile.changes_replica_only_without_an_error();
    let (code, [start, stable, end]) = match &part.outcome {
        Ok(it) => (0, [it.start, it.stable, it.end].map(|offset| offset.0 as i64)),
        Err(Code::NotLeaderOrFollower) if is_only_sent_on => (0, [-1; 3]),
        Err(code) => (code.code(), [-1; 3]),
    };
    writer.i32(part.wanted.index);
    writer.i16(code);
    writer.i64(end);
    writer.i64(stable);
    if version >= 5 {
        writer.i64(start);
    }
    let aborted = part.outcome.as_ref().map_or(Vec::new(), aborted_among);
    writer.count(aborted.len());
    for aborted in aborted {
        writer.i64(aborted.producer.0 as i64);
        writer.i64(aborted.first.0 as i64);
        writer.end_struct();
    }
    if version >= 11 {
        writer.i32(part.preferred.map_or(-1, |replica| replica.0.into()));
    }
}

/// Cuts `out` at each place where large records belong, and puts them between the pieces.
fn interleave(mut out: Vec<u8>, large: &[(usize, &Bytes)]) -> Response {
    let size = out.len() + large.iter().map(|(_, records)| records.len()).sum::<usize>();
    put_size(&mut out, size);
    let mut rest = Bytes::from(out);
    let mut pieces = Vec::with_capacity(2 * large.len() + 1);
    let mut taken = 0;
    for &(place, records) in large {
        pieces.extend([rest.split_to(place - taken), records.clone()]);
        taken = place;
    }
    pieces.push(rest);
    pieces
}
