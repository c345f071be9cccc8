//! Kafka's four codecs. The bench only ever unpacks what it packed, so a batch that inflates past
//! the bound is damaged.

use std::cell::RefCell;
use std::io::{self, Read, Write};

use serde::{Deserialize, Serialize};
use zstd::bulk::Compressor;
use zstd::zstd_safe::{DCtx, ResetDirective};

const MAX_UNPACKED_BYTES: usize = 64 << 20;

// Making a zstd context costs far more than a small batch does.
thread_local! {
    static PACKER: RefCell<Compressor<'static>> = RefCell::default();
    static UNPACKER: RefCell<DCtx<'static>> = RefCell::default();
}

/// Numbered as in a batch's attributes.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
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
            Self::Snappy => {
                scratch.resize(snap::raw::decompress_len(packed)?.min(MAX_UNPACKED_BYTES), 0);
                snap::raw::Decoder::new().decompress(packed, scratch)?
            }
            Self::Lz4 => {
                lz4_flex::frame::FrameDecoder::new(packed).take(bound).read_to_end(scratch)?
            }
            Self::Zstd => UNPACKER.with_borrow_mut(|context| {
                // A damaged batch leaves it in mid-frame.
                context.reset(ResetDirective::SessionOnly).map_err(|_| io::ErrorKind::Other)?;
                zstd::Decoder::with_context(packed, context).take(bound).read_to_end(scratch)
            })?,
        };
        Ok(scratch)
    }
}
