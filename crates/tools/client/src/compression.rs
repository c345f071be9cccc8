//! Kafka's four codecs. Weir takes no batch that inflates past the bound, so one that does is damaged.

use std::cell::RefCell;
use std::io::{self, Read, Write};

use lz4_flex::frame::FrameDecoder;
use serde::{Deserialize, Serialize};
use zstd::bulk::Compressor;
use zstd::zstd_safe::{DCtx, ResetDirective};

use crate::primitives::Input;

const MAX_UNPACKED_BYTES: usize = 64 << 20;

// Making a zstd context costs far more than a small batch does.
thread_local! {
    static PACKER: RefCell<Compressor<'static>> = RefCell::default();
    static UNPACKER: RefCell<DCtx<'static>> = RefCell::default();
    static LZ4_BLOCK: RefCell<Vec<u8>> = RefCell::new(vec![0; 64 << 10]);
}

/// Numbered as in a batch's attributes.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize, clap::ValueEnum)]
#[serde(rename_all = "lowercase")]
pub enum Compression {
    None = 0,
    Gzip = 1,
    Snappy = 2,
    Lz4 = 3,
    Zstd = 4,
}

impl Compression {
    pub const ALL: [Compression; 5] = [Self::None, Self::Gzip, Self::Snappy, Self::Lz4, Self::Zstd];

    pub fn pack(self, plain: &[u8], out: &mut Vec<u8>) -> io::Result<()> {
        match self {
            Self::None => out.extend_from_slice(plain),
            Self::Gzip => {
                let mut encoder = flate2::write::GzEncoder::new(out, flate2::Compression::fast());
                encoder.write_all(plain)?;
                encoder.finish()?;
            }
            Self::Snappy => out.extend(snap::raw::Encoder::new().compress_vec(plain)?),
            Self::Lz4 => {
                let mut encoder = lz4_flex::frame::FrameEncoder::new(out);
                encoder.write_all(plain)?;
                encoder.finish()?;
            }
            Self::Zstd => out.extend(PACKER.with_borrow_mut(|packer| packer.compress(plain))?),
        }
        Ok(())
    }

    pub fn unpack<'a>(self, packed: &'a [u8], scratch: &'a mut Vec<u8>) -> io::Result<&'a [u8]> {
        scratch.clear();
        let bound = MAX_UNPACKED_BYTES as u64;
        match self {
            Self::None => return Ok(packed),
            Self::Gzip => flate2::read::GzDecoder::new(packed).take(bound).read_to_end(scratch)?,
            Self::Snappy => unpack_snappy(packed, scratch)?,
            Self::Lz4 => match unpack_small_lz4(packed, scratch) {
                Some(size) => size,
                None => FrameDecoder::new(packed).take(bound).read_to_end(scratch)?,
            },
            Self::Zstd => UNPACKER.with_borrow_mut(|context| {
                // A damaged batch leaves it in mid-frame.
                context.reset(ResetDirective::SessionOnly).map_err(|_| io::ErrorKind::Other)?;
                zstd::Decoder::with_context(packed, context).take(bound).read_to_end(scratch)
            })?,
        };
        Ok(scratch)
    }
}

/// A frame of one block of up to 64 KiB, without checksums, as Java sends. The library's reader would clear
/// that much memory for each. `None` leaves `plain` as it was.
fn unpack_small_lz4(packed: &[u8], plain: &mut Vec<u8>) -> Option<usize> {
    const IS_PLAIN: u32 = 1 << 31;
    let frame = packed.strip_prefix(b"\x04\x22\x4d\x18\x60\x40\x82")?.strip_suffix(&[0; 4])?;
    let (length, block) = frame.split_first_chunk()?;
    let length = u32::from_le_bytes(*length);
    LZ4_BLOCK.with_borrow_mut(|room| {
        if (length & !IS_PLAIN) as usize != block.len() || block.len() > room.len() {
            return None;
        }
        let unpacked = match length & IS_PLAIN {
            0 => lz4_flex::block::decompress_into(block, room).ok().map(|size| &room[..size])?,
            _ => block,
        };
        plain.extend_from_slice(unpacked);
        Some(unpacked.len())
    })
}

/// Java's clients send a header and a series of blocks. The others send one bare block.
fn unpack_snappy(packed: &[u8], plain: &mut Vec<u8>) -> io::Result<usize> {
    let mut unpack = |block| {
        let start = plain.len();
        plain.resize((start + snap::raw::decompress_len(block)?).min(MAX_UNPACKED_BYTES), 0);
        Ok(snap::raw::Decoder::new().decompress(block, &mut plain[start..])?)
    };
    match packed.strip_prefix(b"\x82SNAPPY\0").and_then(|versions| versions.get(8..)) {
        Some(blocks) => {
            let mut blocks = Input(blocks);
            std::iter::from_fn(|| blocks.frame()).map(unpack).sum()
        }
        None => unpack(packed),
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::primitives::put_frame;

    #[test]
    fn lz4_is_read_whether_its_frame_is_small_or_not() {
        for (plain, is_small) in
            [(b"a".to_vec(), true), (b"scan ".repeat(99), true), (b"scan ".repeat(99_999), false)]
        {
            let mut packed = Vec::new();
            Compression::Lz4.pack(&plain, &mut packed).unwrap();
            assert_eq!(unpack_small_lz4(&packed, &mut Vec::new()).is_some(), is_small);
            assert!(Compression::Lz4.unpack(&packed, &mut Vec::new()).unwrap() == plain);
        }
    }

    #[test]
    fn snappy_is_read_in_the_blocks_that_java_sends() {
        let mut packed = b"\x82SNAPPY\0\0\0\0\x01\0\0\0\x01".to_vec();
        for block in [b"one ", b"two."] {
            put_frame(&mut packed, |out| Compression::Snappy.pack(block, out)).unwrap();
        }
        assert_eq!(Compression::Snappy.unpack(&packed, &mut Vec::new()).unwrap(), b"one two.");
    }
}
