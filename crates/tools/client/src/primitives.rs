//! Kafka's primitive types, for what is too frequent to go through a general codec: produces,
//! fetches and record batches.
//!
//! Invariant: reading never panics or allocates; bytes that run out give `None`.

pub struct Input<'a>(pub &'a [u8]);

impl<'a> Input<'a> {
    #[inline]
    pub fn bytes(&mut self, count: usize) -> Option<&'a [u8]> {
        self.0.split_off(..count)
    }

    #[inline]
    fn array<const N: usize>(&mut self) -> Option<[u8; N]> {
        self.bytes(N)?.try_into().ok()
    }

    #[inline]
    pub fn i16(&mut self) -> Option<i16> {
        self.array().map(i16::from_be_bytes)
    }

    #[inline]
    pub fn i32(&mut self) -> Option<i32> {
        self.array().map(i32::from_be_bytes)
    }

    #[inline]
    pub fn i64(&mut self) -> Option<i64> {
        self.array().map(i64::from_be_bytes)
    }

    #[inline]
    pub fn varint(&mut self) -> Option<u64> {
        let mut value = 0;
        for shift in (0..64).step_by(7) {
            let byte = *self.0.split_off_first()?;
            value |= u64::from(byte & 0x7f) << shift;
            if byte < 0x80 {
                return Some(value);
            }
        }
        None
    }

    #[inline]
    pub fn zigzag(&mut self) -> Option<i64> {
        self.varint().map(|bits| (bits >> 1) as i64 ^ -((bits & 1) as i64))
    }

    /// Bytes behind a zigzag length, as inside a record batch.
    #[inline]
    pub fn sized(&mut self) -> Option<&'a [u8]> {
        let length = self.zigzag()?;
        self.bytes(length.try_into().ok()?)
    }

    /// Bytes behind a four-byte length: a request or a response.
    #[inline]
    pub fn frame(&mut self) -> Option<&'a [u8]> {
        let mut ahead = Input(self.0);
        let length = ahead.i32()? as u32;
        let frame = ahead.bytes(length as usize)?;
        *self = ahead;
        Some(frame)
    }
}

pub fn put_varint(out: &mut Vec<u8>, mut value: u64) {
    while value >= 0x80 {
        out.push(value as u8 | 0x80);
        value >>= 7;
    }
    out.push(value as u8);
}

/// Nothing that is written this way is negative.
pub fn put_zigzag(out: &mut Vec<u8>, value: u64) {
    put_varint(out, value << 1);
}

pub fn zigzag_bytes(value: u64) -> u64 {
    u64::from((value << 1 | 1).ilog2() / 7 + 1)
}

/// Writes `body` behind its four-byte length.
pub fn put_frame<T>(out: &mut Vec<u8>, body: impl FnOnce(&mut Vec<u8>) -> T) -> T {
    out.extend_from_slice(&[0; 4]);
    let start = out.len();
    let result = body(out);
    let length = (out.len() - start) as u32;
    out[start - 4..start].copy_from_slice(&length.to_be_bytes());
    result
}

/// How lengths are written. Each kind of request turned flexible at a version of its own, and
/// gained tagged fields with that.
#[derive(Clone, Copy)]
pub struct Encoding {
    pub is_flexible: bool,
}

impl Encoding {
    /// Of an array, or of bytes.
    pub fn put_count(self, out: &mut Vec<u8>, count: usize) {
        match self.is_flexible {
            true => put_varint(out, count as u64 + 1),
            false => out.extend_from_slice(&(count as i32).to_be_bytes()),
        }
    }

    pub fn put_string(self, out: &mut Vec<u8>, text: &str) {
        match self.is_flexible {
            true => self.put_count(out, text.len()),
            false => out.extend_from_slice(&(text.len() as i16).to_be_bytes()),
        }
        out.extend_from_slice(text.as_bytes());
    }

    pub fn put_no_tags(self, out: &mut Vec<u8>) {
        if self.is_flexible {
            out.push(0);
        }
    }

    /// Of an array, or of bytes; a null one is empty.
    pub fn count(self, input: &mut Input) -> Option<usize> {
        Some(match self.is_flexible {
            true => input.varint()?.saturating_sub(1) as usize,
            false => input.i32()?.max(0) as usize,
        })
    }

    pub fn string<'a>(self, input: &mut Input<'a>) -> Option<&'a [u8]> {
        let length = match self.is_flexible {
            true => self.count(input)?,
            false => input.i16()?.max(0) as usize,
        };
        input.bytes(length)
    }

    pub fn skip_tags(self, input: &mut Input) -> Option<()> {
        self.tagged(input, 0).map(drop)
    }

    /// Reads past the tagged fields, and returns the one that is wanted: empty, if it is absent.
    pub fn tagged<'a>(self, input: &mut Input<'a>, wanted: u64) -> Option<Input<'a>> {
        let mut found = Input(&[]);
        let count = if self.is_flexible { input.varint()? } else { 0 };
        for _ in 0..count {
            let (tag, length) = (input.varint()?, input.varint()?);
            let field = Input(input.bytes(length as usize)?);
            if tag == wanted {
                found = field;
            }
        }
        Some(found)
    }
}
