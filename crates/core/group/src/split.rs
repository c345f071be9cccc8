//! Which shard holds a group, in a cluster that may gain shards.
//!
//! A name has a *route*: a rising list of shards, drawn from its hash so that in a cluster of any
//! size the last shard on each route spreads the names evenly (Lamping and Veach, "A Fast, Minimal
//! Memory, Consistent Hash Algorithm"). When shards are added, each old one *splits*: it passes
//! names on along their routes, except those of the groups that it has, or whose deletion may be repeated.
//!
//! Invariant (P7): no group moves. A split is in the shard's own log, which refuses the names that
//! it passed on, before it is in the catalog, which sends clients on to the next shard.

use std::collections::BTreeSet;
use std::sync::Arc;

use weir_types::{ShardId, crc32c};

/// The default passes nothing on.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Split {
    pub shard: ShardId,
    /// It passes names on to the shards below this number.
    pub shards: u16,
    /// The hashes of the names that it keeps all the same.
    pub(crate) kept: Arc<BTreeSet<u32>>,
}

impl Split {
    pub(crate) fn new(shard: ShardId, shards: u16, held: impl Iterator<Item = u32>) -> Self {
        let all = Self { shard, shards, kept: Arc::default() };
        let kept = held.filter(|&hash| all.passes_on(hash));
        Self { kept: Arc::new(kept.collect()), ..all }
    }

    /// The hashes outlive their groups, so they take room of their own.
    pub(crate) fn weight(&self) -> usize {
        self.kept.len() * size_of::<u32>()
    }

    pub fn holds(&self, group: &str) -> bool {
        self.shards == 0 || !self.passes_on(hash(group))
    }

    pub(crate) fn passes_on(&self, hash: u32) -> bool {
        let next = route(hash).find(|&next| next > self.shard);
        next.is_some_and(|next| next.0 < self.shards) && !self.kept.contains(&hash)
    }
}

/// Where a group is, in a cluster that was `founded` with so many shards, given each one's last split.
pub fn shard_of<'a>(
    group: &str,
    founded: u16,
    split_of: impl Fn(ShardId) -> Option<&'a Split>,
) -> ShardId {
    let (hash, mut holder) = (hash(group), ShardId(0));
    for next in route(hash).skip(1) {
        if next.0 >= founded && !split_of(holder).is_some_and(|split| split.passes_on(hash)) {
            break;
        }
        holder = next;
    }
    holder
}

pub(crate) fn hash(group: &str) -> u32 {
    crc32c(group.as_bytes())
}

/// Begins with shard 0.
fn route(hash: u32) -> impl Iterator<Item = ShardId> {
    let mut state = u64::from(hash);
    std::iter::successors(Some(ShardId(0)), move |last| {
        state = state.wrapping_mul(2_862_933_555_777_941_757).wrapping_add(1);
        let next = ((u64::from(last.0) + 1) << 31) / ((state >> 33) + 1);
        next.try_into().ok().map(ShardId)
    })
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use super::*;

    #[test]
    fn no_group_moves_however_shards_split_and_new_ones_spread_evenly() {
        let mut splits = BTreeMap::<ShardId, Split>::new();
        let mut homes = BTreeMap::<String, ShardId>::new();
        let order =
            [(1, 3), (2, 5), (0, 3), (1, 5), (0, 6), (3, 6), (4, 6), (2, 6), (1, 6), (5, 6)];
        for (step, (shard, shards)) in order.into_iter().enumerate() {
            for name in (0..100).map(|number| format!("service-{step}-{number}")) {
                let home = shard_of(&name, 2, |shard| splits.get(&shard));
                assert!(splits.get(&home).is_none_or(|split| split.holds(&name)));
                homes.insert(name, home);
            }
            let held = homes.iter().filter(|(_, home)| home.0 == shard).map(|(name, _)| hash(name));
            splits.insert(ShardId(shard), Split::new(ShardId(shard), shards, held));
            for (name, home) in &homes {
                assert_eq!(shard_of(name, 2, |shard| splits.get(&shard)), *home);
            }
        }
        let mut counts = [0; 6];
        for name in (0..6000).map(|number| format!("later-{number}")) {
            counts[usize::from(shard_of(&name, 2, |shard| splits.get(&shard)).0)] += 1;
        }
        assert!(counts.iter().all(|count| (900..1100).contains(count)), "{counts:?}");
    }
}
