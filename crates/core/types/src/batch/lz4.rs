//! Reads one LZ4 frame, of the kind that every consumer can read.
//!
//! The library's own reader clears as much memory as a frame's header says that a block may take.
//! Some stock clients always say 4 MiB, so a batch of a hundred bytes would cost as much as that. It
//! also takes more than consumers do: the Java client throws on the legacy format and on linked
//! blocks, and clients disagree about anything after the first frame.
//!
//! Invariant: the memory that is touched is in proportion to the frame, and within the limit.

use bytes::Buf;
use lz4_flex::block::{DecompressError, decompress_into};
use twox_hash::XxHash32;

use crate::BadBatch::{self, InflatesTooFar, Unreadable};
use crate::batch::reading::Reading;

const MAGIC: &[u8] = b"\x04\x22\x4d\x18";
/// Version 1, with independent blocks and no dictionary.
const REQUIRED_FLAGS: u8 = 0b0110_0000;
const BLOCK_CHECKSUMS: u8 = 1 << 4;
const CONTENT_SIZE: u8 = 1 << 3;
const CONTENT_CHECKSUM: u8 = 1 << 2;
/// In a block's length.
const IS_PLAIN: u32 = 1 << 31;
/// One more byte makes a match this much longer.
const HIGHEST_RATIO: usize = 255;
/// A block that has a match ends with at least so many literals.
const LAST_LITERALS: usize = 5;
/// No match begins nearer than this to the end of a decoder's room.
const LAST_MATCH_MARGIN: usize = 12;
const SHORTEST_MATCH: usize = 4;

struct Header {
    flags: u8,
    largest_block: usize,
    content_size: Option<u64>,
}

pub(crate) fn inflate(frame: &[u8], limit: usize, reading: Reading) -> Result<Vec<u8>, BadBatch> {
    let rest = &mut frame.strip_prefix(MAGIC).ok_or(Unreadable)?;
    let Header { flags, largest_block, content_size } = Header::read(rest).ok_or(Unreadable)?;
    // The buffer never shrinks between blocks, or each would have it cleared again.
    let (mut buffer, mut filled) = (Vec::new(), 0);
    while let length @ 1.. = rest.try_get_u32_le().map_err(|_| Unreadable)? {
        let block = rest.split_off(..(length & !IS_PLAIN) as usize).ok_or(Unreadable)?;
        require(block.len() <= largest_block)?;
        require(flags & BLOCK_CHECKSUMS == 0 || has_checksum(rest, block))?;

        let is_plain = length & IS_PLAIN != 0;
        let most = largest_block.min(match reading {
            _ if is_plain => block.len(),
            Reading::Lenient => block.len() * HIGHEST_RATIO,
            Reading::Strict => size_by_the_rules(block, largest_block).ok_or(Unreadable)?,
        });
        let end = limit.min(filled + most);
        buffer.resize(end.max(buffer.len()), 0);
        let room = &mut buffer[filled..end];
        let size = match is_plain {
            true if room.len() < most => return Err(InflatesTooFar),
            true => {
                room.copy_from_slice(block);
                most
            }
            false => decompress_into(block, room).map_err(|error| match error {
                DecompressError::OutputTooSmall { .. } if end < filled + most => InflatesTooFar,
                _ => Unreadable,
            })?,
        };
        // Some consumers take an empty block for the end.
        require(size > 0)?;
        filled += size;
    }
    buffer.truncate(filled);
    require(content_size.is_none_or(|size| size == filled as u64))?;
    require(flags & CONTENT_CHECKSUM == 0 || has_checksum(rest, &buffer))?;
    require(rest.is_empty()).map(|()| buffer)
}

/// What a block inflates to, if it ends by the rules. LZ4's own decoder, which most clients use, refuses
/// any other. Ours does not.
///
/// The format counts the margin from the block's end, but decoders count it from the end of their
/// room, and so some encoders get away with less.
fn size_by_the_rules(mut block: &[u8], largest_block: usize) -> Option<usize> {
    let (mut size, mut last_match) = (0, None);
    loop {
        let token = *block.split_off_first()?;
        let literals = take_length(token >> 4, &mut block)?;
        block.split_off(..literals)?;
        size += literals;
        if block.is_empty() {
            let fits = |at| literals >= LAST_LITERALS && at + LAST_MATCH_MARGIN <= largest_block;
            return last_match.is_none_or(fits).then_some(size);
        }
        let _distance = block.try_get_u16_le().ok().filter(|&it| it > 0)?;
        last_match = Some(size);
        size += SHORTEST_MATCH + take_length(token & 0xf, &mut block)?;
    }
}

fn take_length(in_token: u8, rest: &mut &[u8]) -> Option<usize> {
    let (mut length, mut goes_on) = (usize::from(in_token), in_token == 0xf);
    while goes_on {
        let byte = *rest.split_off_first()?;
        (length, goes_on) = (length + usize::from(byte), byte == u8::MAX);
    }
    Some(length)
}

impl Header {
    fn read(rest: &mut &[u8]) -> Option<Self> {
        let all = *rest;
        let (flags, sizes) = (rest.try_get_u8().ok()?, rest.try_get_u8().ok()?);
        let largest_block = match sizes {
            0x40 => 64 << 10,
            0x50 => 256 << 10,
            0x60 => 1 << 20,
            0x70 => 4 << 20,
            _ => return None,
        };
        let content_size = (flags & CONTENT_SIZE != 0).then(|| rest.try_get_u64_le());
        let content_size = content_size.transpose().ok()?;
        let checksum = (XxHash32::oneshot(0, &all[..all.len() - rest.len()]) >> 8) as u8;
        let is_sound = rest.try_get_u8().ok()? == checksum
            && flags & !(BLOCK_CHECKSUMS | CONTENT_SIZE | CONTENT_CHECKSUM) == REQUIRED_FLAGS;
        is_sound.then_some(Self { flags, largest_block, content_size })
    }
}

/// Whether what comes next is the checksum of `bytes`.
fn has_checksum(rest: &mut &[u8], bytes: &[u8]) -> bool {
    rest.try_get_u32_le().is_ok_and(|checksum| checksum == XxHash32::oneshot(0, bytes))
}

fn require(holds: bool) -> Result<(), BadBatch> {
    if holds { Ok(()) } else { Err(Unreadable) }
}

#[cfg(test)]
mod tests {
    use std::io::{Read, Write};

    use lz4_flex::frame::{BlockSize, FrameDecoder, FrameEncoder, FrameInfo};

    use super::*;

    fn inflate(frame: &[u8], limit: usize) -> Result<Vec<u8>, BadBatch> {
        super::inflate(frame, limit, Reading::Strict)
    }

    fn frame(plain: &[u8], block_size: BlockSize, options: u8) -> Vec<u8> {
        let info = FrameInfo::new()
            .block_size(block_size)
            .block_checksums(options & 1 != 0)
            .content_checksum(options & 2 != 0)
            .content_size((options & 4 != 0).then_some(plain.len() as u64));
        let mut encoder = FrameEncoder::with_frame_info(info, Vec::new());
        encoder.write_all(plain).unwrap();
        encoder.finish().unwrap()
    }

    #[test]
    fn every_kind_of_frame_is_read_up_to_the_limit_exactly() {
        let noise = (0..40_000u32).flat_map(|n| XxHash32::oneshot(n, b"").to_le_bytes());
        let noise = Vec::from_iter(noise);
        let mixed = [&noise[..], &b"a scan ".repeat(30_000)].concat();
        for plain in [b"a".to_vec(), noise, vec![0; 5 << 20], mixed] {
            for block_size in [BlockSize::Max64KB, BlockSize::Max256KB, BlockSize::Max4MB] {
                for options in 0..8 {
                    let frame = frame(&plain, block_size, options);
                    assert!(inflate(&frame, plain.len()).unwrap() == plain);
                    assert_eq!(inflate(&frame, plain.len() - 1), Err(InflatesTooFar));
                }
            }
        }
    }

    #[test]
    fn a_damaged_frame_is_taken_only_if_the_librarys_reader_makes_the_same_of_it() {
        for options in 0..8 {
            let sound = frame(&b"a scan ".repeat(9), BlockSize::Max64KB, options);
            for bit in 0..sound.len() * 8 {
                assert_eq!(inflate(&sound[..bit / 8], 1 << 20), Err(Unreadable));
                let mut damaged = sound.clone();
                damaged[bit / 8] ^= 1 << (bit % 8);
                if let Ok(ours) = inflate(&damaged, 1 << 20) {
                    let mut theirs = Vec::new();
                    FrameDecoder::new(&damaged[..]).read_to_end(&mut theirs).unwrap();
                    assert_eq!(ours, theirs);
                }
            }
        }
    }

    #[test]
    fn a_small_frame_takes_little_memory_whatever_its_header_allows() {
        let frame = frame(&[7; 100], BlockSize::Max4MB, 0);
        assert!(inflate(&frame, 64 << 20).unwrap().capacity() < 16 << 10);
    }

    #[test]
    fn a_block_ends_with_five_literals_and_has_no_match_near_the_end_of_its_room() {
        // Three literals, a match of four, and then so many literals.
        let block = |last: u8| [b"\x30abc\x01\0", &[last << 4][..], &vec![7; last.into()]].concat();
        assert!(size_by_the_rules(&block(5), 15).is_some());
        assert_eq!(size_by_the_rules(&block(5), 14), None);
        assert_eq!(size_by_the_rules(&block(4), 64 << 10), None);
        assert!(size_by_the_rules(b"\x10a", 64 << 10).is_some());
    }
}
