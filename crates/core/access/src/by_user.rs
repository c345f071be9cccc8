//! A map by user name, whose copies share what neither has changed.
//!
//! The catalog is copied for every command, and a fleet has a user for each van. So users and ACLs
//! are kept in bins, and a change copies only the bins that it touches.

use std::collections::BTreeMap;
use std::sync::Arc;

use weir_types::crc32c;

#[derive(Clone, Debug, Default)]
pub struct ByUser<T>(BTreeMap<u8, Arc<BTreeMap<String, Arc<T>>>>);

impl<T: Clone + Default> ByUser<T> {
    pub fn get(&self, name: &str) -> Option<&T> {
        Some(self.0.get(&bin_of(name))?.get(name)?)
    }

    pub fn entry(&mut self, name: &str) -> &mut T {
        Arc::make_mut(self.bin(name).entry(name.to_owned()).or_default())
    }

    pub fn remove(&mut self, name: &str) {
        self.bin(name).remove(name);
    }

    fn bin(&mut self, name: &str) -> &mut BTreeMap<String, Arc<T>> {
        Arc::make_mut(self.0.entry(bin_of(name)).or_default())
    }

    pub fn iter(&self) -> impl Iterator<Item = (&str, &T)> {
        self.0.values().flat_map(|bin| bin.iter()).map(|(name, value)| (&**name, &**value))
    }

    /// One that `dice` choose. Adding or removing a name changes the choice for few dice.
    pub(crate) fn pick(&self, dice: [u8; 32]) -> Option<&T> {
        let mut bins = self.0.range(dice[0]..).chain(&self.0).map(|(_, bin)| bin);
        let bin = bins.find(|bin| !bin.is_empty())?;
        let factor = u32::from_be_bytes([dice[1], dice[2], dice[3], dice[4]]) | 1;
        let rank = |name: &str| crc32c(name.as_bytes()).wrapping_mul(factor);
        bin.iter().min_by_key(|(name, _)| rank(name)).map(|(_, value)| &**value)
    }

    pub(crate) fn len(&self) -> usize {
        self.0.values().map(|bin| bin.len()).sum()
    }
}

fn bin_of(name: &str) -> u8 {
    crc32c(name.as_bytes()) as u8
}
