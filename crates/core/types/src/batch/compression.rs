//! The four codecs that producers use. Batches are inflated only to look inside them.
//!
//! Invariant: no input makes a decoder produce much more than its [`Effort`] allows.

use std::borrow::Cow;
use std::cell::Cell;
use std::io::{self, BufRead, Read, Write};

use flate2::bufread::{GzDecoder, MultiGzDecoder};
use zstd::zstd_safe::{DCtx, ResetDirective};

use crate::BadBatch;
use crate::batch::lz4;
use crate::batch::reading::Reading;

/// Consumers must inflate whatever is accepted, so this protects them as well as the broker.
const INFLATED_LIMIT: usize = 64 << 20;
/// Gzip and zstd can be made to take a microsecond for each few bytes, and to produce nothing.
const BYTES_BETWEEN_LOOKS: usize = 8 << 10;
/// A context keeps the window of the last frame, which a producer can make 128 MiB.
const LARGEST_SPARE_CONTEXT: usize = 16 << 20;

/// Go's library reads no longer name or comment in a gzip header.
const LONGEST_GZIP_TEXT: usize = 511;

/// The Java client wraps snappy blocks in a frame of its own: this, then two version numbers.
const JAVA_SNAPPY_MAGIC: &[u8] = b"\x82SNAPPY\0";
/// With any others, aiokafka takes the frame for a block.
const JAVA_SNAPPY_VERSIONS: [u8; 8] = [0, 0, 0, 1, 0, 0, 0, 1];

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Compression {
    #[default]
    None = 0,
    Gzip = 1,
    Snappy = 2,
    Lz4 = 3,
    Zstd = 4,
}

/// How much may be spent on inflating one batch. Beyond it, the batch [inflates too far](BadBatch).
#[derive(Clone, Copy)]
pub struct Effort<'a> {
    pub inflated_bytes: usize,
    pub is_out_of_time: &'a dyn Fn() -> bool,
}

impl Effort<'_> {
    /// Enough for any batch that is ever accepted.
    pub const FULL: Self = Self { inflated_bytes: INFLATED_LIMIT, is_out_of_time: &|| false };
}

impl Compression {
    pub const ALL: [Self; 5] = [Self::None, Self::Gzip, Self::Snappy, Self::Lz4, Self::Zstd];

    pub(crate) fn inflate<'a>(
        self,
        packed: &'a [u8],
        effort: Effort,
        reading: Reading,
    ) -> Result<Cow<'a, [u8]>, BadBatch> {
        let limit = effort.inflated_bytes.min(INFLATED_LIMIT);
        let mut timed = Timed { rest: packed, until_look: BYTES_BETWEEN_LOOKS, effort };
        let inflated = match self {
            Self::None => return Ok(Cow::Borrowed(packed)),
            Self::Gzip if reading == Reading::Strict => {
                let decoder = GzDecoder::new(&mut timed);
                let texts =
                    decoder.header().into_iter().flat_map(|it| [it.filename(), it.comment()]);
                if texts.flatten().any(|text| text.len() > LONGEST_GZIP_TEXT) {
                    return Err(BadBatch::Unreadable);
                }
                read_capped(decoder, limit)?
            }
            Self::Gzip => read_capped(MultiGzDecoder::new(&mut timed), limit)?,
            Self::Snappy => return inflate_snappy(packed, limit, reading).map(Cow::Owned),
            Self::Lz4 => return lz4::inflate(packed, limit, reading).map(Cow::Owned),
            Self::Zstd => inflate_zstd(&mut timed, limit)?,
        };
        // librdkafka reads only gzip's first member, and passes over the rest in silence.
        if reading == Reading::Strict && !timed.rest.is_empty() {
            return Err(BadBatch::Unreadable);
        }
        Ok(Cow::Owned(inflated))
    }

    pub(crate) fn deflate(self, plain: &[u8]) -> io::Result<Vec<u8>> {
        match self {
            Self::None => Ok(plain.to_vec()),
            Self::Gzip => {
                let mut encoder = flate2::write::GzEncoder::new(Vec::new(), Default::default());
                encoder.write_all(plain)?;
                encoder.finish()
            }
            Self::Snappy => Ok(snap::raw::Encoder::new().compress_vec(plain)?),
            Self::Lz4 => {
                let mut encoder = lz4_flex::frame::FrameEncoder::new(Vec::new());
                encoder.write_all(plain)?;
                Ok(encoder.finish()?)
            }
            // Such a frame states its size, without which kafka-python 2.0 reads at most 1 MiB of it.
            Self::Zstd => {
                let mut encoder = zstd::bulk::Compressor::new(0)?;
                // A producer's window may have spanned the whole batch, and the usual one is 2 MiB.
                encoder.long_distance_matching(true)?;
                encoder.compress(plain)
            }
        }
    }
}

/// A decoder's input, which fails once the time is up.
struct Timed<'a> {
    rest: &'a [u8],
    until_look: usize,
    effort: Effort<'a>,
}

impl BufRead for Timed<'_> {
    fn fill_buf(&mut self) -> io::Result<&[u8]> {
        if self.until_look == 0 {
            if (self.effort.is_out_of_time)() {
                return Err(io::ErrorKind::TimedOut.into());
            }
            self.until_look = BYTES_BETWEEN_LOOKS;
        }
        Ok(&self.rest[..self.rest.len().min(self.until_look)])
    }

    fn consume(&mut self, count: usize) {
        self.rest = &self.rest[count..];
        self.until_look -= count;
    }
}

impl Read for Timed<'_> {
    fn read(&mut self, into: &mut [u8]) -> io::Result<usize> {
        let count = self.fill_buf()?.read(into)?;
        self.consume(count);
        Ok(count)
    }
}

fn read_capped(decoder: impl Read, limit: usize) -> Result<Vec<u8>, BadBatch> {
    let mut inflated = Vec::with_capacity(1024);
    match decoder.take(limit as u64 + 1).read_to_end(&mut inflated) {
        Ok(size) if size <= limit => Ok(inflated),
        Err(error) if error.kind() != io::ErrorKind::TimedOut => Err(BadBatch::Unreadable),
        Ok(_) | Err(_) => Err(BadBatch::InflatesTooFar),
    }
}

/// Making a context costs ten times as much as inflating a small batch, so each thread keeps one.
fn inflate_zstd(packed: &mut Timed, limit: usize) -> Result<Vec<u8>, BadBatch> {
    thread_local!(static SPARE: Cell<Option<DCtx<'static>>> = const { Cell::new(None) });
    let mut context = SPARE.take().unwrap_or_default();
    context.reset(ResetDirective::SessionOnly).map_err(unreadable)?;
    let inflated = read_capped(zstd::Decoder::with_context(packed, &mut context), limit);
    SPARE.set(Some(context).filter(|context| context.sizeof() <= LARGEST_SPARE_CONTEXT));
    inflated
}

fn inflate_snappy(packed: &[u8], limit: usize, reading: Reading) -> Result<Vec<u8>, BadBatch> {
    let mut inflated = Vec::new();
    let Some(frame) = packed.strip_prefix(JAVA_SNAPPY_MAGIC) else {
        append_snappy_block(packed, &mut inflated, limit)?;
        return Ok(inflated);
    };
    let (versions, mut rest) = frame.split_first_chunk().ok_or(BadBatch::Unreadable)?;
    if reading == Reading::Strict && *versions != JAVA_SNAPPY_VERSIONS {
        return Err(BadBatch::Unreadable);
    }
    while !rest.is_empty() {
        let (size, after) = rest.split_first_chunk().ok_or(BadBatch::Unreadable)?;
        let size = u32::from_be_bytes(*size) as usize;
        let (block, after) = after.split_at_checked(size).ok_or(BadBatch::Unreadable)?;
        append_snappy_block(block, &mut inflated, limit)?;
        rest = after;
    }
    Ok(inflated)
}

fn append_snappy_block(block: &[u8], inflated: &mut Vec<u8>, limit: usize) -> Result<(), BadBatch> {
    // A block states its own size, and a few bytes can claim 4 GiB: check before allocating.
    let start = inflated.len();
    let end = start + snap::raw::decompress_len(block).map_err(unreadable)?;
    if end > limit {
        return Err(BadBatch::InflatesTooFar);
    }
    inflated.resize(end, 0);
    snap::raw::Decoder::new().decompress(block, &mut inflated[start..]).map_err(unreadable)?;
    Ok(())
}

fn unreadable<E>(_: E) -> BadBatch {
    BadBatch::Unreadable
}
