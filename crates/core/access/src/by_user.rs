//! A map by user name, whose copies share what neither has changed.
//!
//! The catalog is copied for every command, and a fleet has a user for each van. The names are in the
//! order of their hashes, so that a search reads only the name that it finds.

use std::sync::Arc;

use immutable_chunkmap::map::Map;
use weir_types::crc32c;

/// [`ByUser::pick`] chooses among no more. No bin has as many at cluster version 4, whose builds must agree.
const MOST_CANDIDATES: usize = 1024;

/// The hash's highest byte is the name's *bin*.
type Key = (u32, Arc<str>);

#[derive(Clone, Debug, Default)]
pub struct ByUser<T>(Map<Key, Arc<T>, 32>);

impl<T: Clone + Default> ByUser<T> {
    pub fn get(&self, name: &str) -> Option<&T> {
        self.0.get(&key_of(name)).map(Arc::as_ref)
    }

    pub fn entry(&mut self, name: &str) -> &mut T {
        Arc::make_mut(self.0.get_or_insert_cow(key_of(name), Arc::default))
    }

    pub fn remove(&mut self, name: &str) {
        self.0.remove_cow(&key_of(name));
    }

    pub fn iter(&self) -> impl Iterator<Item = (&str, &T)> {
        self.0.into_iter().map(|((_, name), value)| (&**name, &**value))
    }

    /// One that `dice` choose. Adding or removing a name changes the choice for few dice.
    pub(crate) fn pick(&self, dice: [u8; 32]) -> Option<&T> {
        let from_bin = |bin: u32| self.0.range((bin << 24, Arc::<str>::default())..);
        let bin = from_bin(dice[0].into()).chain(from_bin(0)).next()?.0.0 >> 24;
        let candidates = from_bin(bin).take_while(|((hash, _), _)| hash >> 24 == bin);
        let factor = u32::from_be_bytes([dice[1], dice[2], dice[3], dice[4]]) | 1;
        let rank = |(hash, _): &Key| hash.rotate_left(8).wrapping_mul(factor);
        candidates.take(MOST_CANDIDATES).min_by_key(|(key, _)| rank(key)).map(|(_, value)| &**value)
    }

    pub(crate) fn len(&self) -> usize {
        self.0.len()
    }
}

fn key_of(name: &str) -> Key {
    (crc32c(name.as_bytes()).rotate_right(8), name.into())
}
