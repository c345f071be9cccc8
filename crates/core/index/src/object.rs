//! The layout that every object shares.
//!
//! ```text
//! part | part | ... | contents | trailer
//! ```
//!
//! A part is an extent of record batches, a page of the index, or a checkpoint. Parts have no
//! framing: whoever points at one holds its [`Place`], checksum included, so neighbours come in
//! one GET. The contents give the object's own key and the place of every part
//! (`tier.proto`). The trailer is the place of the contents, as three little-endian `u32`s,
//! then `WEIR`. So an object can be understood, and checked to its last byte, with nothing else.

use bytes::{Buf, BufMut, Bytes};
use crc_fast::{CrcAlgorithm, Digest};
use weir_types::format::{Decoded, decode_versioned, encode_versioned};
use weir_types::{ClusterVersion, Medium};

use crate::{Extent, ObjectKey, Place, ReadFailure};

const MAGIC: &[u8; 4] = b"WEIR";
const TRAILER_BYTES: u64 = 16;

/// Names an object and, through the checksum of its contents, every byte of it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ObjectRef {
    pub key: ObjectKey,
    pub contents: Place,
}

/// An object's table of contents.
pub(crate) struct Contents {
    pub key: ObjectKey,
    pub parts: Parts,
}

pub enum Parts {
    Data(Vec<Extent>),
    Checkpoint(Place),
    /// What has changed since the checkpoint that it names.
    CheckpointDelta(Place, ObjectRef),
    Index(IndexContents),
}

/// The contents of an index object.
pub struct IndexContents {
    /// The objects that its pages point into, oldest first.
    pub children: Vec<Child>,
    pub pages: Vec<Place>,
}

/// An object under an index object, and one of its extents. While that extent is live so is the
/// object, which spares the search for orphans from reading the pages.
#[derive(Clone, Copy)]
pub struct Child {
    pub object: ObjectRef,
    pub witness: Extent,
}

/// An object being put together. It holds its parts without copying them.
pub struct Draft {
    pub(crate) key: ObjectKey,
    /// The version of the bucket's format in which it is written.
    pub format: u8,
    pieces: Vec<Bytes>,
    size: usize,
}

impl Draft {
    pub fn new(key: ObjectKey) -> Self {
        let version =
            if key.is_regrouped() { ClusterVersion::SEVENTH } else { ClusterVersion::FIRST };
        Self { key, format: version.format_of(Medium::Bucket), pieces: Vec::new(), size: 0 }
    }

    /// Appends one part, made of these pieces.
    pub fn push(&mut self, pieces: impl IntoIterator<Item = Bytes>) -> Place {
        let position = self.size;
        let mut digest = Digest::new(CrcAlgorithm::Crc32Iscsi);
        for piece in pieces {
            digest.update(&piece);
            self.size += piece.len();
            self.pieces.push(piece);
        }
        let narrow = |bytes| u32::try_from(bytes).expect("an object is far smaller than 4 GiB");
        Place {
            position: narrow(position),
            length: narrow(self.size - position),
            checksum: digest.finalize() as u32,
        }
    }

    /// Appends a part of another object, if these are its bytes.
    pub(crate) fn copy(
        &mut self,
        from: ObjectKey,
        part: Place,
        bytes: Bytes,
    ) -> Result<Place, ReadFailure> {
        let copied = self.push([bytes]);
        let is_sound = Place { position: part.position, ..copied } == part;
        is_sound.then_some(copied).ok_or(ReadFailure::Corrupt(from))
    }

    /// Where [`copy`](Self::copy) would put the part. Such a draft is good only for its name.
    pub(crate) fn leave_room(&mut self, part: Place) -> Place {
        let position = self.push([]).position;
        self.size += part.length as usize;
        Place { position, ..part }
    }

    /// Closes the object with its contents and trailer.
    pub fn close(mut self, parts: Parts) -> Closed {
        let contents = Contents { key: self.key, parts };
        let contents = self.push([encode_versioned(self.format, &contents)]);
        let object = ObjectRef { key: self.key, contents };
        self.pieces.push(object.trailer());
        Closed { object, pieces: self.pieces }
    }
}

/// An object that is ready to be stored.
pub struct Closed {
    pub object: ObjectRef,
    pub pieces: Vec<Bytes>,
}

impl ObjectRef {
    pub fn size(&self) -> u64 {
        self.contents.range().end + TRAILER_BYTES
    }

    /// Out of all of an object's bytes, for one that no catalog names. Nothing is checked yet.
    pub fn from_trailer(key: ObjectKey, bytes: &[u8]) -> Option<Self> {
        let mut trailer = bytes.last_chunk::<{ TRAILER_BYTES as usize }>()?.as_slice();
        let [position, length, checksum] = [(); 3].map(|()| trailer.get_u32_le());
        Some(Self { key, contents: Place { position, length, checksum } })
    }

    pub fn trailer(&self) -> Bytes {
        let mut trailer = Vec::new();
        trailer.put_u32_le(self.contents.position);
        trailer.put_u32_le(self.contents.length);
        trailer.put_u32_le(self.contents.checksum);
        trailer.put_slice(MAGIC);
        trailer.into()
    }

    /// The table of contents, out of all of the object's bytes. The parts are not checked.
    pub fn contents_in(&self, bytes: &Bytes) -> Result<Parts, ReadFailure> {
        if bytes.len() as u64 != self.size() || !bytes.ends_with(&self.trailer()) {
            return Err(ReadFailure::Corrupt(self.key));
        }
        self.decode_contents(&self.contents.slice(bytes, 0))
    }

    pub fn decode_contents(&self, bytes: &[u8]) -> Result<Parts, ReadFailure> {
        let Contents { key, parts } =
            decode_part(self.key, self.contents, bytes, decode_versioned)?;
        if key == self.key { Ok(parts) } else { Err(ReadFailure::Corrupt(self.key)) }
    }
}

pub(crate) fn decode_part<T>(
    key: ObjectKey,
    place: Place,
    bytes: &[u8],
    decode: fn(Medium, &[u8]) -> Decoded<T>,
) -> Result<T, ReadFailure> {
    if !place.holds(bytes) {
        return Err(ReadFailure::Corrupt(key));
    }
    decode(Medium::Bucket, bytes).map_err(|reason| ReadFailure::Unreadable(key, reason))
}
