//! A map by user name, whose copies share what neither has changed.
//!
//! The catalog is copied for every command, and a fleet has a user for each van. The names are in the
//! order of their hashes, so that a search reads only the name that it finds.

use std::sync::Arc;

use immutable_chunkmap::map::Map;
use weir_types::crc32c;

/// [`ByUser::pick`] chooses among no more. No bin has as many at cluster version 6, whose builds must agree.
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

    /// The lowest name of the lowest bin. Replicas of every build must agree on it.
    pub(crate) fn first(&self) -> Option<&T> {
        self.bin_from(0).min_by_key(|((_, name), _)| name).map(|(_, value)| &**value)
    }

    /// One that `dice` choose. Adding or removing a name changes the choice for few dice.
    pub(crate) fn pick(&self, dice: [u8; 32]) -> Option<&T> {
        let candidates = self.bin_from(dice[0]);
        let factor = u32::from_be_bytes([dice[1], dice[2], dice[3], dice[4]]) | 1;
        let rank = |(hash, _): &Key| hash.rotate_left(8).wrapping_mul(factor);
        candidates.take(MOST_CANDIDATES).min_by_key(|(key, _)| rank(key)).map(|(_, value)| &**value)
    }

    /// That bin, or the next that is not empty.
    fn bin_from(&self, wanted: u8) -> impl Iterator<Item = (&Key, &Arc<T>)> {
        let from = |bin: u32| self.0.range((bin << 24, Arc::<str>::default())..);
        let bin = from(wanted.into()).chain(from(0)).next().map_or(0, |((hash, _), _)| hash >> 24);
        from(bin).take_while(move |((hash, _), _)| hash >> 24 == bin)
    }

    pub(crate) fn len(&self) -> usize {
        self.0.len()
    }
}

fn key_of(name: &str) -> Key {
    (crc32c(name.as_bytes()).rotate_right(8), name.into())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_first_user_is_the_one_that_version_6_takes_its_decoys_seed_from() {
        let names = Vec::from_iter((0..5000).map(|number| format!("van-{number}")));
        for some in [&names[..1], &names[..100], &names[1000..], &names] {
            let mut map = ByUser::<String>::default();
            some.iter().for_each(|name| map.entry(name).clone_from(name));
            let as_version_6 = some.iter().min_by_key(|it| (crc32c(it.as_bytes()) as u8, *it));
            assert_eq!(map.first(), as_version_6);
        }
    }
}
