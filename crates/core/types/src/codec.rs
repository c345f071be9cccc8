//! Weir's own compression of many batches' records together, with zstd. No client ever sees it.
//! `compression` has the codecs that producers use.
//!
//! Invariant: [`inflate`] writes only into the space that it is given. So what stored bytes
//! can inflate to is bounded by whoever makes that space, before any of them is read.

use std::cell::RefCell;

use zstd::bulk::{Compressor, Decompressor};
use zstd::zstd_safe::CParameter;

use crate::format::{Decoded, Undecodable};

/// On small JSON records, level 3 is slower and no smaller (journal/packing-extents.md).
const ZSTD_LEVEL: i32 = 1;
/// Saving less than this share is not worth the processor time of every later reader.
const LEAST_SAVING: usize = 6;

// Making a context costs more than compressing an entry. It keeps nothing from one use to the next.
thread_local! {
    static COMPRESSOR: RefCell<Compressor<'static>> =
        RefCell::new(Compressor::new(ZSTD_LEVEL).expect("the level exists"));
    static QUICK_COMPRESSOR: RefCell<Compressor<'static>> = RefCell::new(quick_compressor());
    static DECOMPRESSOR: RefCell<Decompressor<'static>> = RefCell::default();
}

/// Its table of earlier places takes 4 kB, so a thread that does other work between two entries soon has it back in its cache.
fn quick_compressor() -> Compressor<'static> {
    let mut context = Compressor::new(ZSTD_LEVEL).expect("the level exists");
    for parameter in [CParameter::HashLog(10), CParameter::MinMatch(7)] {
        context.set_parameter(parameter).expect("it is within its bounds");
    }
    context
}

/// `None` if that would save too little.
pub fn compress(plain: &[u8]) -> Option<Vec<u8>> {
    COMPRESSOR.with_borrow_mut(|context| compress_with(context, plain))
}

/// Likewise, for bytes that are not kept for long. It finds fewer repeats in large records and in prose.
pub fn compress_quickly(plain: &[u8]) -> Option<Vec<u8>> {
    QUICK_COMPRESSOR.with_borrow_mut(|context| compress_with(context, plain))
}

/// Like [`compress_quickly`], however little that saves. Frames that lie end to end [`inflate`] as one.
pub fn quick_frame(plain: &[u8]) -> Vec<u8> {
    QUICK_COMPRESSOR
        .with_borrow_mut(|it| it.compress(plain).expect("it has room for the worst case"))
}

pub fn saves_enough(plain_bytes: usize, compressed_bytes: usize) -> bool {
    compressed_bytes + plain_bytes / LEAST_SAVING < plain_bytes
}

fn compress_with(context: &mut Compressor, plain: &[u8]) -> Option<Vec<u8>> {
    let compressed = context.compress(plain).expect("it has room for the worst case");
    saves_enough(plain.len(), compressed.len()).then_some(compressed)
}

/// Fails unless the result fills `plain` exactly.
pub fn inflate(compressed: &[u8], plain: &mut [u8]) -> Decoded<()> {
    let size = DECOMPRESSOR.with_borrow_mut(|it| it.decompress_to_buffer(compressed, plain).ok());
    (size == Some(plain.len())).then_some(()).ok_or(Undecodable::Malformed)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn what_was_compressed_inflates_to_its_own_size_and_no_other() {
        let plain = b"parcel, ".repeat(100);
        let compressed = compress(&plain).unwrap();
        let inflated = |size| {
            let mut space = vec![0; size];
            inflate(&compressed, &mut space).ok().map(|()| space)
        };
        assert_eq!([799, 801, 800].map(inflated), [None, None, Some(plain)]);
    }

    #[test]
    fn what_would_not_shrink_is_left_alone() {
        assert_eq!(compress(&Vec::from_iter(0..=255)), None);
        assert_eq!(compress(&[]), None);
    }
}
