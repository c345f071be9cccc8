//! What the parser and the decoder make of bytes that pass their checksums and are still wrong.

use bytes::Bytes;
use weir_log::{Entry, EntryKind};
use weir_types::format::Format;
use weir_types::{LogIndex, Position, Term};

use super::entry::{self, Parsed, Parser, ParserInput};
use super::frame::StreamId;
use super::live_range::LiveRange;

const STREAM: StreamId = StreamId { start: 1, count: 1 };

/// Of entries 1 to `last`, whose bytes are all lost but for those of entry `found`, at the end. Each
/// item is a first index, a last one, and whether they are intact.
fn parse(last: u64, found: u64) -> Vec<(u64, u64, bool)> {
    let position = Position { term: Term(1), index: LogIndex(found) };
    let entry = Entry::new(position, EntryKind::Command, Bytes::new());
    let lost = last * entry::HEADER as u64;
    let offsets = 0..lost + entry::HEADER as u64;
    let live_range =
        LiveRange { stream: STREAM, offsets, first: LogIndex(1), last: LogIndex(last) };
    let mut parser = Parser::new(7, &live_range, live_range.start(), live_range.first);
    parser.feed(ParserInput::Missing(lost));
    parser.feed(ParserInput::Bytes(entry::header(7, STREAM, &entry).to_vec().into()));
    let describe = |parsed| match parsed {
        Parsed::Intact(it) => (it.position.index.0, it.position.index.0, true),
        Parsed::Damaged(run) => (run.first.0, run.last.0, false),
    };
    std::iter::from_fn(|| parser.pop()).map(describe).collect()
}

#[test]
fn an_entry_is_found_behind_a_million_that_are_lost() {
    let last = 1_000_001;
    assert_eq!(parse(last, last), [(1, last - 1, false), (last, last, true)]);
}

#[test]
fn what_is_left_of_an_entry_that_was_dropped_does_not_lengthen_the_log() {
    assert_eq!(parse(5, 9), [(1, 5, false)]);
}

#[test]
fn a_range_of_entries_that_cannot_exist_does_not_decode() {
    let decodes = |offsets, first, last| {
        let (first, last) = (LogIndex(first), LogIndex(last));
        LiveRange::from_proto(LiveRange { stream: STREAM, offsets, first, last }.to_proto()).is_ok()
    };
    assert!(decodes(0..100, 1, 2));
    assert!(!decodes(0..100, 1, 50));
    assert!(!decodes(0..100, 1 << 63, 1 << 63));
    assert!(!decodes(0..1 << 63, 1, 2));
}
