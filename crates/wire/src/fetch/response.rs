//! Writes the response to a Fetch. Large runs of records go to the socket from where they lie.

use std::collections::BTreeMap;

use bytes::Bytes;

use super::Part;
use super::request::TopicKey;
use crate::call::{Call, Response, finish};
use crate::codec::{Writer, put_size};
use crate::codes::Code;
use crate::frame::Frame;
use crate::{Backend, leaders};

/// Below this, a copy is cheaper than one more piece in a vectored write.
const COPY_BELOW: usize = 2 << 10;

/// More than the fields of one partition take, or of one topic besides its name.
const FIELD_BYTES: usize = 64;

pub(super) fn write<B: Backend>(call: &Call<B>, session: i32, parts: &[Part]) -> Response {
    let version = call.version();
    let topics = || parts.chunk_by(|a, b| a.topic == b.topic);
    let lengths = parts.iter().flat_map(Part::records).map(Bytes::len);
    let copied: usize = lengths.filter(|&length| length < COPY_BELOW).sum();
    let names: usize = topics().map(|parts| parts[0].topic.bytes() + FIELD_BYTES).sum();
    let mut out = Vec::with_capacity(copied + names + (parts.len() + 1) * FIELD_BYTES);
    // Records that are not copied, each with the place in `out` where it belongs.
    let mut large = Vec::new();
    let mut hinted = BTreeMap::new();

    let mut writer = begin(&call.frame, &mut out, 0, session);
    writer.count(topics().count());
    for parts in topics() {
        match &parts[0].topic {
            TopicKey::Name(name) => writer.string(&**name),
            TopicKey::Id(id) => writer.raw(id.as_bytes()),
        }
        writer.count(parts.len());
        for part in parts {
            write_fields(&mut writer, part, version);
            writer.count(part.record_bytes());
            for records in part.records() {
                match records.len() < COPY_BELOW {
                    true => writer.raw(records),
                    false => large.push((writer.out.len(), records)),
                }
            }
            let hint = part.outcome.as_ref().err().filter(|_| version >= 12).and_then(|&code| {
                let (view, me) = (call.view(), call.wire.config.me);
                let topic = &part.topic.find(&view)?.name;
                let leader = leaders::hint(&view, me, code, topic, part.wanted.index)?;
                hinted.insert(leader.broker, view.catalog.brokers().get(&leader.broker)?.clone());
                Some(leader)
            });
            match hint {
                Some(hint) => writer.end_struct_with(1, |w| leaders::write_hint(w, hint)),
                None => writer.end_struct(),
            }
        }
        writer.end_struct();
    }
    if hinted.is_empty() || version < 16 {
        writer.end_struct();
    } else {
        writer.end_struct_with(0, |writer| {
            writer.count(hinted.len());
            hinted.iter().for_each(|(&id, info)| leaders::write_broker(writer, id, info, true));
        });
    }
    interleave(out, &large)
}

/// Refuses the fetch as a whole, which only happens for the sake of its session.
pub fn refuse(frame: &Frame, code: Code) -> Response {
    let mut out = Vec::new();
    let mut writer = begin(frame, &mut out, code.code(), 0);
    writer.count(0);
    writer.end_struct();
    finish(out)
}

fn begin<'a>(frame: &Frame, out: &'a mut Vec<u8>, code: i16, session: i32) -> Writer<'a> {
    let mut writer = frame.begin_response(out);
    writer.i32(0); // Throttle time.
    if frame.version >= 7 {
        writer.i16(code);
        writer.i32(session);
    }
    writer
}

fn write_fields(writer: &mut Writer, part: &Part, version: i16) {
    let (code, start, end) = match &part.outcome {
        Ok(served) => (0, served.start.0 as i64, served.end.0 as i64),
        Err(code) => (code.code(), -1, -1),
    };
    writer.i32(part.wanted.index);
    writer.i16(code);
    writer.i64(end);
    writer.i64(end); // The last stable offset, at which readers of committed records stop.
    if version >= 5 {
        writer.i64(start);
    }
    writer.count(0); // Aborted transactions.
    if version >= 11 {
        writer.i32(-1); // No preferred replica: only leaders serve.
    }
}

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
