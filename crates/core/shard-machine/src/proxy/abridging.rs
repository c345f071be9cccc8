//! Leaves out of an append the bytes that its receiver sent, so that they do not cross between zones again.
//!
//! A block whose batches stay together is in its entry twice over: its frame among the records, and all its rows
//! but the first in the table. Both are found by their bytes, so nothing here knows how an entry is made.
//!
//! Invariant: a message is completed to exactly what it was, or not at all.

use bytes::Bytes;
use memchr::memmem;
use weir_machine::interface::proxy::{AbridgedAppend, Excerpt, StreamId};
use weir_types::crc32c;

/// So many bytes of a block are looked for. What lies around them is then compared.
const NEEDLE: usize = 24;
/// A block ends with the size of its own table.
const TRAILER: usize = 4;

/// Each block comes with the number of its first batch. `None` if the message has nothing of any.
pub(super) fn abridge<'a>(
    stream: StreamId,
    whole: &[u8],
    blocks: impl Iterator<Item = (u64, &'a [u8])>,
) -> Option<AbridgedAppend> {
    // Until they are sorted, each is `after` all the bytes before it.
    let mut found = Vec::new();
    for (block, data) in blocks.filter(|(_, data)| data.len() >= 4 * NEEDLE) {
        for needle in [data.len() / 4, data.len() - TRAILER - NEEDLE] {
            let Some(at) = memmem::find(whole, &data[needle..][..NEEDLE]) else { continue };
            let before = whole[..at].iter().rev().zip(data[..needle].iter().rev());
            let before = before.take_while(|(one, other)| one == other).count();
            let length = before + common_prefix(&whole[at..], &data[needle..]);
            found.push(Excerpt { after: at - before, block, start: needle - before, length });
        }
    }
    found.sort_unstable_by_key(|it| it.after);
    let (mut excerpts, mut rest, mut done) = (Vec::new(), Vec::new(), 0_usize);
    for Excerpt { after: at, block, start, length } in found {
        let overlap = done.saturating_sub(at);
        if overlap < length {
            let between = &whole[done..at + overlap];
            let (start, length) = (start + overlap, length - overlap);
            excerpts.push(Excerpt { after: between.len(), block, start, length });
            rest.extend_from_slice(between);
            done = at + overlap + length;
        }
    }
    excerpts.first()?;
    rest.extend_from_slice(&whole[done..]);
    Some(AbridgedAppend { stream, excerpts, rest: rest.into(), checksum: crc32c(whole) })
}

fn common_prefix(one: &[u8], other: &[u8]) -> usize {
    let chunks = one.as_chunks::<32>().0.iter().zip(other.as_chunks::<32>().0);
    let whole = 32 * chunks.take_while(|(one, other)| one == other).count();
    whole + one[whole..].iter().zip(&other[whole..]).take_while(|(one, other)| one == other).count()
}

/// `None` if a block is no longer at hand.
pub(super) fn complete<'a>(
    append: &AbridgedAppend,
    block: impl Fn(u64) -> Option<&'a [u8]>,
) -> Option<Bytes> {
    let (mut parts, mut rest) = (Vec::new(), &append.rest[..]);
    for excerpt in &append.excerpts {
        parts.push(rest.split_off(..excerpt.after)?);
        parts.push(block(excerpt.block)?.get(excerpt.start..)?.get(..excerpt.length)?);
    }
    parts.push(rest);
    Some(Bytes::from(parts.concat())).filter(|whole| crc32c(whole) == append.checksum)
}

#[cfg(test)]
mod tests {
    use weir_types::Term;
    use weir_types::sample::noise;

    use super::*;

    #[test]
    fn an_append_lacks_its_receivers_frames_and_rows_and_is_completed_only_with_them() {
        let bytes = noise(1, 9000);
        let (frame, rows, others) = (&bytes[..3000], &bytes[3000..4000], &bytes[4000..]);
        let block = [b"head", frame, b"first row", rows, b"size"].concat();
        let whole = [&others[..2000], frame, &others[2000..4000], rows, &others[4000..]].concat();
        let (stream, absent) = (StreamId { term: Term(1), serial: 1 }, noise(2, 500));

        assert!(abridge(stream, &whole, [(3, &absent[..])].into_iter()).is_none());
        // The same block twice gives excerpts that overlap.
        let blocks = [(3, &absent[..]), (7, &block[..]), (7, &block[..])];
        let append = abridge(stream, &whole, blocks.into_iter()).unwrap();
        assert!(append.rest.len() <= others.len());
        assert_eq!(complete(&append, |_| Some(&block)).unwrap(), whole);
        assert_eq!(complete(&append, |_| None), None);
        assert_eq!(complete(&append, |_| Some(&bytes)), None);
    }
}
