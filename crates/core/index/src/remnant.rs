//! What the bucket has of a data object from which released extents are erased.
//!
//! Its other extents are copied to *remnants*. A remnant is a range of the original's bytes, and its key
//! is the original's with that range added. So every [`Place`] in the index stays true, and a listing
//! finds it. A *note* says by when the original, or a remnant, had been copied.
//!
//! ```text
//! ….data-3                                     the original, of 9,000 bytes
//! ….data-3.0-4000                              a remnant
//! ….data-3.6500-8200                           another
//! ….data-3.0-9000.copied-1798810441123         the original's note
//! ```
//!
//! Invariant (I8): the original or a remnant is deleted only if *shorter* remnants hold all of it that is
//! needed. So however many workers race, none deletes the shortest copy of a needed part.

use std::collections::BTreeSet;
use std::fmt;
use std::ops::Range;

use weir_types::Timestamp;

use crate::{Kind, ObjectKey, Place};

/// One key that belongs to a data object.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct StoredKey {
    pub object: ObjectKey,
    /// The original's bytes that it holds, or that it is a note about.
    pub bytes: Range<u64>,
    pub role: Role,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Role {
    Original,
    Remnant,
    /// A remnant whose size is not what its key says. It holds nothing that could be relied on.
    Damaged,
    Note(Timestamp),
}

impl StoredKey {
    /// Out of a listing. `None` for anything that Weir would not have written exactly so.
    pub fn parse(text: &str, size: u64) -> Option<Self> {
        let number = text.find(".data-")? + 1;
        let length = text[number..].find('.').map_or(text.len(), |dot| number + dot);
        let object =
            ObjectKey::parse(&text[..length]).filter(|it| matches!(it.kind, Kind::Data(_)))?;
        let Some(rest) = text.get(length + 1..) else {
            return Some(Self { object, bytes: 0..size, role: Role::Original });
        };
        let (bytes, time) = rest.split_once(".copied-").map_or((rest, None), |(a, b)| (a, Some(b)));
        let (from, to) = bytes.split_once('-')?;
        let bytes: Range<u64> = from.parse().ok()?..to.parse().ok()?;
        let role = match time {
            Some(time) => Role::Note(Timestamp(time.parse().ok()?)),
            None if bytes.end.checked_sub(bytes.start) == Some(size) => Role::Remnant,
            None => Role::Damaged,
        };
        Some(Self { object, bytes, role })
            .filter(|it| !it.bytes.is_empty() && it.to_string() == text)
    }

    pub fn overlaps(&self, bytes: &Range<u64>) -> bool {
        self.role == Role::Original
            || self.bytes.start.max(bytes.start) < self.bytes.end.min(bytes.end)
    }

    /// An original answers for every part, whatever size a listing gives it.
    pub fn spans(&self, part: Place) -> bool {
        self.role == Role::Original
            || self.bytes.start <= part.range().start && part.range().end <= self.bytes.end
    }

    pub fn length(&self) -> u64 {
        self.bytes.end - self.bytes.start
    }

    pub fn note(&self, copied_by: Timestamp) -> Self {
        Self { role: Role::Note(copied_by), ..self.clone() }
    }
}

impl fmt::Display for StoredKey {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { object, bytes: Range { start, end }, role } = self;
        match role {
            Role::Original => write!(f, "{object}"),
            Role::Remnant | Role::Damaged => write!(f, "{object}.{start}-{end}"),
            Role::Note(time) => write!(f, "{object}.{start}-{end}.copied-{}", time.0),
        }
    }
}

/// All the keys of one data object. Wherever its methods take the `needed` parts, those are in order.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct StoredKeys(pub Vec<StoredKey>);

impl StoredKeys {
    /// Those that have any of its bytes.
    pub fn holders(&self) -> impl Iterator<Item = &StoredKey> {
        self.0.iter().filter(|it| !matches!(it.role, Role::Note(_)))
    }

    pub fn remnants(&self) -> impl Iterator<Item = &StoredKey> {
        self.0.iter().filter(|it| it.role == Role::Remnant)
    }

    pub fn has_in_a_remnant(&self, part: Place) -> bool {
        self.remnants().any(|it| it.spans(part))
    }

    /// The GETs for these of the original's bytes, in order. They leave out what has been erased.
    pub fn reads(&self, mut bytes: Range<u64>) -> Vec<(&StoredKey, Range<u64>)> {
        let mut reads = Vec::new();
        while let Some(remnant) = (self.remnants().filter(|it| it.overlaps(&bytes)))
            .min_by_key(|it| (it.bytes.start.max(bytes.start), u64::MAX - it.bytes.end))
        {
            let read = remnant.bytes.start.max(bytes.start)..remnant.bytes.end.min(bytes.end);
            bytes.start = read.end;
            reads.push((remnant, read));
        }
        reads
    }

    /// The remnants that are to take the place of `source`. Some of them may be there already.
    ///
    /// A new one is a single part, or at most half as long as its source. So a part is copied no more often
    /// than its object can be halved before it is as short as that part.
    pub fn successors(&self, source: &StoredKey, needed: &[Place]) -> Vec<StoredKey> {
        let (mut old, mut new) = (BTreeSet::new(), Vec::<(u64, u64)>::new());
        for &part in needed.iter().filter(|&&part| source.spans(part)) {
            let Range { start, end } = part.range();
            match (self.shorter_copy(source, part), new.last_mut()) {
                (Some(copy), _) => drop(old.insert((copy.bytes.start, copy.bytes.end))),
                (None, Some(last)) if last.1 == start && end - last.0 <= source.length() / 2 => {
                    last.1 = end;
                }
                (None, _) => new.push((start, end)),
            }
        }
        let remnant = |(start, end)| StoredKey {
            object: source.object,
            bytes: start..end,
            role: Role::Remnant,
        };
        old.into_iter().chain(new).map(remnant).collect()
    }

    /// Since when `source` has been superfluous. A note alone is no proof, since a copy of the bucket may
    /// have it and lack the remnants. One that a wrong clock has dated beyond `latest` does not count.
    pub fn copied_by(
        &self,
        source: &StoredKey,
        needed: &[Place],
        latest: Timestamp,
    ) -> Option<Timestamp> {
        let noted = self.0.iter().filter_map(|it| match it.role {
            Role::Note(time) if it.bytes == source.bytes && time <= latest => Some(time),
            _ => None,
        });
        let is_copied =
            |&part: &Place| !source.spans(part) || self.shorter_copy(source, part).is_some();
        noted.max().filter(|_| needed.iter().all(is_copied))
    }

    fn shorter_copy(&self, source: &StoredKey, part: Place) -> Option<&StoredKey> {
        self.remnants().find(|it| it.spans(part) && it.length() < source.length())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const OBJECT: &str =
        "objects/2/c1-g0-s0-i0/00000000000020-00000000000030-c80b4a3fd4024a74.data-0";

    #[test]
    fn the_keys_of_remnants_and_notes_keep_their_form() {
        for (added, bytes, role) in [
            ("", 0..40, Role::Original),
            (".10-50", 10..50, Role::Remnant),
            (".10-60", 10..60, Role::Damaged),
            (".0-90.copied-1234", 0..90, Role::Note(Timestamp(1234))),
        ] {
            let key = StoredKey::parse(&format!("{OBJECT}{added}"), 40).unwrap();
            assert_eq!(key.to_string(), format!("{OBJECT}{added}"));
            assert_eq!((key.bytes, key.role), (bytes, role));
        }
    }

    #[test]
    fn a_key_that_weir_would_not_have_written_is_no_remnant() {
        for added in
            [".", ".bak", ".5", ".5-5", ".9-5", ".05-9", ".+5-9", ".5-9.", ".5-9.copied-", ".é"]
        {
            assert_eq!(StoredKey::parse(&format!("{OBJECT}{added}"), 4), None, "{added}");
        }
        let whole = format!("{OBJECT}.10-50.copied-1234");
        for (at, typo) in
            (0..whole.len()).flat_map(|at| ["", ".", "-", "0", "é"].map(|it| (at, it)))
        {
            let text = format!("{}{typo}{}", &whole[..at], &whole[at + 1..]);
            assert!(StoredKey::parse(&text, 40).is_none_or(|key| key.to_string() == text));
        }
    }
}
