//! The primitives of Kafka's encoding, for the few messages that are too hot to build as structs,
//! and the guard under which the `kafka-protocol` crate decodes the rest.
//!
//! Invariant: nothing is allocated for a count that the frame's bytes do not bear out, and no
//! request has more than [`MAX_ELEMENTS`] in a list.

use std::ops::Range;
use std::str::Utf8Error;
use std::time::Duration;

use bytes::{Buf, Bytes};
use kafka_protocol::protocol::Decodable;
use kafka_protocol::protocol::buf::{ByteBuf, NotEnoughBytesError};

/// Enough to name every partition of a very large cluster at once.
pub const MAX_ELEMENTS: usize = 1 << 16;
const MAX_FIELDS: usize = 8 * MAX_ELEMENTS;
/// Each costs one more pass over the request. A join has fewer strings than this.
const MOST_REPAIRS: usize = 8;

/// A little more than any topic can have.
const LONGEST_TOPIC_NAME: usize = 255;

/// The bytes are not the request that their header announced.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Malformed;

/// Reads a frame in place. Strings and blobs come back as ranges of it.
pub struct Reader<'a> {
    frame: &'a [u8],
    position: usize,
    flexible: bool,
    elements: usize,
}

impl<'a> Reader<'a> {
    #[inline]
    pub fn new(frame: &'a [u8], position: usize, flexible: bool) -> Self {
        Self { frame, position, flexible, elements: 0 }
    }

    #[inline]
    pub fn position(&self) -> usize {
        self.position
    }

    #[inline]
    pub fn i16(&mut self) -> Result<i16, Malformed> {
        self.fixed().map(i16::from_be_bytes)
    }

    #[inline]
    pub fn i32(&mut self) -> Result<i32, Malformed> {
        self.fixed().map(i32::from_be_bytes)
    }

    #[inline]
    pub fn i64(&mut self) -> Result<i64, Malformed> {
        self.fixed().map(i64::from_be_bytes)
    }

    #[inline]
    pub fn string(&mut self) -> Result<Option<Range<usize>>, Malformed> {
        let length = if self.flexible { self.length()? } else { self.i16()?.try_into().ok() };
        match length {
            Some(length) if length > i16::MAX as usize => Err(Malformed),
            length => length.map(|length| self.skip(length)).transpose(),
        }
    }

    /// It is compared and repeated for each of its partitions, so it must be short. It need not be UTF-8.
    #[inline]
    pub fn topic_name(&mut self) -> Result<&'a [u8], Malformed> {
        let name = self.string()?.filter(|name| name.len() <= LONGEST_TOPIC_NAME);
        Ok(&self.frame[name.ok_or(Malformed)?])
    }

    #[inline]
    pub fn raw(&mut self, length: usize) -> Result<&'a [u8], Malformed> {
        Ok(&self.frame[self.skip(length)?])
    }

    #[inline]
    pub fn blob(&mut self) -> Result<Option<Range<usize>>, Malformed> {
        self.length()?.map(|length| self.skip(length)).transpose()
    }

    /// The length of an array. All of a frame's arrays and tagged fields share one limit.
    #[inline]
    pub fn count(&mut self) -> Result<usize, Malformed> {
        let count = self.length()?.unwrap_or(0);
        self.add_elements(count)
    }

    #[inline]
    fn add_elements(&mut self, count: usize) -> Result<usize, Malformed> {
        self.elements = self.elements.saturating_add(count);
        let fits = self.elements <= MAX_ELEMENTS && count <= self.frame.len() - self.position;
        fits.then_some(count).ok_or(Malformed)
    }

    /// Skips the tagged fields that end every struct at a flexible version.
    #[inline]
    pub fn end_struct(&mut self) -> Result<(), Malformed> {
        self.tagged_field(0).map(drop)
    }

    /// The same, but returns the field that has this tag.
    #[inline]
    pub fn tagged_field(&mut self, wanted: u8) -> Result<Option<Range<usize>>, Malformed> {
        let mut found = None;
        if self.flexible {
            let count = self.varint()?;
            for _ in 0..self.add_elements(count)? {
                let (tag, size) = (self.varint()?, self.varint()?);
                found = Some(self.skip(size)?).filter(|_| tag == usize::from(wanted)).or(found);
            }
        }
        Ok(found)
    }

    #[inline]
    pub fn skip(&mut self, length: usize) -> Result<Range<usize>, Malformed> {
        let start = self.position;
        let end = start.checked_add(length).filter(|&end| end <= self.frame.len());
        self.position = end.ok_or(Malformed)?;
        Ok(start..self.position)
    }

    #[inline]
    fn length(&mut self) -> Result<Option<usize>, Malformed> {
        Ok(if self.flexible { self.varint()?.checked_sub(1) } else { self.i32()?.try_into().ok() })
    }

    #[inline]
    fn varint(&mut self) -> Result<usize, Malformed> {
        let mut value = 0;
        for shift in [0, 7, 14, 21, 28] {
            let [byte] = self.fixed()?;
            value |= usize::from(byte & 0x7f) << shift;
            if byte < 0x80 {
                return Ok(value);
            }
        }
        Err(Malformed)
    }

    #[inline]
    fn fixed<const N: usize>(&mut self) -> Result<[u8; N], Malformed> {
        self.frame[self.skip(N)?].try_into().map_err(|_| Malformed)
    }
}

/// Appends to a response.
pub struct Writer<'a> {
    pub out: &'a mut Vec<u8>,
    flexible: bool,
}

impl<'a> Writer<'a> {
    #[inline]
    pub fn new(out: &'a mut Vec<u8>, flexible: bool) -> Self {
        Self { out, flexible }
    }

    #[inline]
    pub fn i16(&mut self, value: i16) {
        self.raw(&value.to_be_bytes());
    }

    #[inline]
    pub fn i32(&mut self, value: i32) {
        self.raw(&value.to_be_bytes());
    }

    #[inline]
    pub fn i64(&mut self, value: i64) {
        self.raw(&value.to_be_bytes());
    }

    #[inline]
    pub fn raw(&mut self, bytes: &[u8]) {
        self.out.extend_from_slice(bytes);
    }

    #[inline]
    pub fn string(&mut self, text: impl AsRef<[u8]>) {
        let text = text.as_ref();
        if self.flexible {
            self.varint(text.len() + 1)
        } else {
            self.i16(text.len() as i16)
        }
        self.raw(text);
    }

    #[inline]
    pub fn nullable_string(&mut self, text: Option<&str>) {
        match text {
            Some(text) => self.string(text),
            None if self.flexible => self.varint(0),
            None => self.i16(-1),
        }
    }

    /// The length of the array or blob that follows.
    #[inline]
    pub fn count(&mut self, count: usize) {
        if self.flexible { self.varint(count + 1) } else { self.i32(count as i32) }
    }

    #[inline]
    pub fn end_struct(&mut self) {
        if self.flexible {
            self.varint(0);
        }
    }

    /// Ends a struct, at a flexible version, with one tagged field.
    pub fn end_struct_with(&mut self, tag: usize, write: impl FnOnce(&mut Writer)) {
        let mut field = Vec::new();
        write(&mut Writer::new(&mut field, true));
        for number in [1, tag, field.len()] {
            self.varint(number);
        }
        self.raw(&field);
    }

    #[inline]
    fn varint(&mut self, mut value: usize) {
        while value >= 0x80 {
            self.out.push(value as u8 | 0x80);
            value >>= 7;
        }
        self.out.push(value as u8);
    }
}

/// Fills in the size field of a response that is `size` bytes long, that field included.
pub fn put_size(response: &mut [u8], size: usize) {
    response[..4].copy_from_slice(&(size as u32 - 4).to_be_bytes());
}

/// Also says how many fields it had.
///
/// Clients in C and Go send a string's bytes as they are. Kafka puts U+FFFD for those that are not
/// UTF-8, whereas the library fails. It reads strings and blobs alike, so in a request that `has_blobs`
/// only that failure shows which fields are text.
pub fn decode<T: Decodable>(
    body: Bytes,
    version: i16,
    has_blobs: bool,
) -> Result<(T, usize), Malformed> {
    let mut repair = Repair::These(Vec::new());
    loop {
        let mut guarded = Guarded { body: body.clone(), fields: MAX_FIELDS, repair: &repair };
        let error = match T::decode(&mut guarded, version) {
            Ok(request) => return Ok((request, MAX_FIELDS - guarded.fields)),
            Err(error) => error,
        };
        let bytes_after = guarded.body.len();
        match &mut repair {
            _ if !error.is::<Utf8Error>() => return Err(Malformed),
            Repair::These(_) if !has_blobs => repair = Repair::All,
            Repair::These(known) if known.len() < MOST_REPAIRS => known.push(bytes_after),
            Repair::These(_) | Repair::All => return Err(Malformed),
        }
    }
}

/// The fields that are to be made UTF-8.
enum Repair {
    /// Each is known by how many bytes of the request come after it.
    These(Vec<usize>),
    All,
}

/// The library allocates a struct for each element that a count claims, as long as `remaining`
/// shows a byte for each: a hundred times the frame. So this buffer understates what remains.
struct Guarded<'a> {
    body: Bytes,
    /// How many more may be read.
    fields: usize,
    repair: &'a Repair,
}

impl Buf for Guarded<'_> {
    fn remaining(&self) -> usize {
        self.body.len().min(MAX_ELEMENTS).min(self.fields)
    }

    fn chunk(&self) -> &[u8] {
        &self.body[..self.remaining()]
    }

    fn advance(&mut self, count: usize) {
        self.fields = self.fields.saturating_sub(1);
        self.body.advance(count);
    }
}

impl ByteBuf for Guarded<'_> {
    fn peek_bytes(&mut self, range: Range<usize>) -> Bytes {
        self.body.slice(range)
    }

    /// A copy, or a member's few bytes of metadata would keep their whole frame alive for days.
    fn get_bytes(&mut self, size: usize) -> Bytes {
        let field = self.body.split_to(size);
        let is_text = match self.repair {
            Repair::These(known) => known.contains(&self.body.len()),
            Repair::All => true,
        };
        // A response may have to repeat it, and has no room for a longer one.
        let text = is_text.then(|| String::from_utf8_lossy(&field));
        let text = text.filter(|text| text.len() <= i16::MAX as usize);
        Bytes::copy_from_slice(text.as_ref().map_or(&field, |text| text.as_bytes()))
    }

    fn try_get_bytes(&mut self, size: usize) -> Result<Bytes, NotEnoughBytesError> {
        (size <= self.body.len()).then(|| self.get_bytes(size)).ok_or(NotEnoughBytesError)
    }
}

/// A negative time is none at all.
pub fn millis(millis: i32) -> Duration {
    Duration::from_millis(millis.try_into().unwrap_or(0))
}
