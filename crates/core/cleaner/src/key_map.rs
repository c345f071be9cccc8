//! The latest offset of each key, in the same memory for a key of any length.
//!
//! Keys are known by their 128-bit SipHash under the round's secret. Two that collided would cost one of
//! them its value, and Kafka's MD5 lets a user craft such a pair. Here nobody can, and a round with a
//! billion keys meets one by chance less than once in 10^20.

use rustc_hash::FxHashMap;
use siphasher::sip128::SipHasher24;
use weir_types::Offset;

const BUCKET_BYTES: usize = size_of::<(KeyDigest, Offset)>() + 1;
/// A table doubles when it is 7/8 full. This leaves 5% more, since the tables do not fill evenly.
pub(crate) const BYTES_PER_KEY: usize = BUCKET_BYTES * 6 / 5;
/// One large table would need half as much again while it doubled, and would fit only a power of two.
const FULL_TABLE_BYTES: usize = BUCKET_BYTES << 15;

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(crate) struct KeyDigest(u64, u64);

pub(crate) struct KeyMap {
    hasher: SipHasher24,
    tables: Vec<FxHashMap<KeyDigest, Offset>>,
    len: usize,
}

impl KeyMap {
    /// It stays within `memory_bytes` for as long as that allows each key [`BYTES_PER_KEY`].
    pub fn new(secret: &[u8; 16], memory_bytes: usize) -> Self {
        let tables = vec![FxHashMap::default(); memory_bytes.div_ceil(FULL_TABLE_BYTES).max(1)];
        Self { hasher: SipHasher24::new_with_key(secret), tables, len: 0 }
    }

    pub fn digest(&self, key: &[u8]) -> KeyDigest {
        let (low, high) = self.hasher.hash(key).as_u64();
        KeyDigest(low, high)
    }

    /// In the order of their offsets.
    pub fn insert(&mut self, key: KeyDigest, offset: Offset) {
        let table = self.table_of(key);
        let earlier = self.tables[table].insert(key, offset);
        self.len += usize::from(earlier.is_none());
    }

    pub fn latest(&self, key: &[u8]) -> Option<Offset> {
        let key = self.digest(key);
        self.tables[self.table_of(key)].get(&key).copied()
    }

    pub fn len(&self) -> usize {
        self.len
    }

    fn table_of(&self, key: KeyDigest) -> usize {
        (((key.0 >> 32) * self.tables.len() as u64) >> 32) as usize
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_full_key_map_stays_within_its_memory() {
        let memory_bytes = 20 * FULL_TABLE_BYTES;
        let mut map = KeyMap::new(&[7; 16], memory_bytes);
        for key in 0..(memory_bytes / BYTES_PER_KEY) as u64 {
            map.insert(map.digest(&key.to_be_bytes()), Offset(key));
        }
        let buckets: usize = map.tables.iter().map(|it| it.capacity() * 8 / 7).sum();
        assert_eq!(buckets * BUCKET_BYTES, memory_bytes);
        assert_eq!(map.latest(&77_u64.to_be_bytes()), Some(Offset(77)));
    }

    #[test]
    fn a_keys_digest_depends_on_the_secret() {
        let [one, other] = [1, 2].map(|it| KeyMap::new(&[it; 16], 0).digest(b"parcel"));
        assert!(one.0 != other.0 && one.1 != other.1);
    }
}
