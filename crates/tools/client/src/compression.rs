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
    static ROOM: RefCell<Vec<u8>> = RefCell::new(vec![0; 64 << 10]);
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
            _ if self.unpack_if_small(packed, scratch) => 0,
            Self::Lz4 => FrameDecoder::new(packed).take(bound).read_to_end(scratch)?,
            Self::Zstd => UNPACKER.with_borrow_mut(|context| {
                // A damaged batch leaves it in mid-frame.
                context.reset(ResetDirective::SessionOnly).map_err(|_| io::ErrorKind::Other)?;
                zstd::Decoder::with_context(packed, context).take(bound).read_to_end(scratch)
            })?,
        };
        Ok(scratch)
    }

    /// The libraries' readers clear many kilobytes for each batch, however small it is.
    fn unpack_if_small(self, packed: &[u8], plain: &mut Vec<u8>) -> bool {
        ROOM.with_borrow_mut(|room| {
            let size = match self {
                Self::Lz4 => unpack_small_lz4(packed, room),
                Self::Zstd => {
                    UNPACKER.with_borrow_mut(|it| it.decompress(&mut room[..], packed).ok())
                }
                _ => None,
            };
            size.map(|size| plain.extend_from_slice(&room[..size])).is_some()
        })
    }
}

/// A frame of one block, without checksums, as Java sends. Returns its size in `room`.
fn unpack_small_lz4(packed: &[u8], room: &mut [u8]) -> Option<usize> {
    const IS_PLAIN: u32 = 1 << 31;
    let (claimed, frame) = match packed.strip_prefix(b"\x04\x22\x4d\x18")? {
        [0x60, 0x40, _checksum, rest @ ..] => (None, rest),
        [0x68, 0x40, rest @ ..] => (Some(u64::from_le_bytes(*rest.first_chunk()?)), rest.get(9..)?),
        _ => return None,
    };
    let (length, block) = frame.strip_suffix(&[0; 4])?.split_first_chunk()?;
    let length = u32::from_le_bytes(*length);
    let size = match length & IS_PLAIN {
        _ if (length & !IS_PLAIN) as usize != block.len() => return None,
        0 => lz4_flex::block::decompress_into(block, room).ok()?,
        _ => Read::read(&mut &*block, room.get_mut(..block.len())?).ok()?,
    };
    claimed.is_none_or(|it| it == size as u64).then_some(size)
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
    fn a_batch_is_read_whether_it_is_small_or_not() {
        let batches =
            [(b"a".to_vec(), true), (b"scan ".repeat(99), true), (b"scan ".repeat(99_999), false)];
        for (plain, is_small) in batches {
            for codec in [Compression::Lz4, Compression::Zstd] {
                let mut packed = Vec::new();
                codec.pack(&plain, &mut packed).unwrap();
                assert_eq!(codec.unpack_if_small(&packed, &mut Vec::new()), is_small);
                assert!(codec.unpack(&packed, &mut Vec::new()).unwrap() == plain);
            }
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
