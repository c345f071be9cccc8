//! P7: a group's committed offset never moves backward, and is one that somebody committed.
//!
//! A disaster takes it back to the last seal, and no further. No reply says that a commit is sealed,
//! but it must be once a record is that came after it in the same shard's log.
//!
//! An offset may expire once its group has gone without a commit for `groups.retention`. The oracle
//! then stops holding the cluster to it.

use std::collections::{BTreeMap, BTreeSet};

use tokio::time::Instant;
use weir_catalog::Catalog;
use weir_node::ExpiryRules;
use weir_types::{Offset, PartitionId, ShardId};

use super::records::stretch;
use crate::plan::{FASTEST_CLOCK, groups};

/// What a fetch must at least find, if it begins at that instant.
#[derive(Clone)]
pub struct Floors(BTreeMap<PartitionId, Offset>, Instant);

/// Tells one commit from every other. It travels as the leader epoch.
pub type Serial = i32;

#[derive(Default)]
pub struct Offsets {
    pub expiry: ExpiryRules,
    /// How many times a fetch has shown an offset to be gone.
    pub expired: u64,
    groups: BTreeMap<String, Group>,
    awaiting_seal: Vec<(Stay, Offset, String, Floors)>,
    last_serial: Serial,
    clock_jumped_at: Option<Instant>,
}

/// A partition's time on one shard, named by how often it has moved.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Stay(pub PartitionId, pub u32);

#[derive(Default)]
struct Group {
    partitions: BTreeMap<PartitionId, Committed>,
    /// When the latest commit was sent that it is known to have taken.
    used_at: Option<Instant>,
    /// When it was last found to have gone unused for its retention.
    past_retention_at: Option<Instant>,
    /// The last on its route that any catalog has given it.
    shard: Option<ShardId>,
    has_lost_some: bool,
}

#[derive(Default)]
struct Committed {
    /// The highest that was acknowledged or fetched.
    floor: Option<Offset>,
    /// The highest that must outlive even a disaster.
    sealed: Option<Offset>,
    /// Sent and not definitely refused.
    possible: BTreeMap<Serial, Offset>,
    fetched: BTreeSet<Serial>,
    /// What was known of it before then may have expired.
    excused_at: Option<Instant>,
    was_acknowledged: bool,
}

impl Offsets {
    pub fn commit(&mut self, group: &str, partition: PartitionId, offset: Offset) -> Serial {
        self.last_serial += 1;
        let serial = self.last_serial;
        self.of(group, partition).possible.insert(serial, offset);
        serial
    }

    pub fn refused(&mut self, group: &str, partition: PartitionId, serial: Serial) {
        let committed = self.of(group, partition);
        committed.possible.remove(&serial);
        assert!(!committed.fetched.contains(&serial), "I2: {group} has a commit that was refused");
    }

    pub fn acknowledged(&mut self, group: &str, id: PartitionId, offset: Offset, sent: Instant) {
        self.excuse_what_may_have_expired(group);
        if self.may_have_expired_unanswered(group, sent) {
            return;
        }
        let committed = self.of(group, id);
        (committed.floor, committed.was_acknowledged) = (committed.floor.max(Some(offset)), true);
        let group = self.groups.entry(group.into()).or_default();
        group.used_at = group.used_at.max(Some(sent));
    }

    pub fn floors(&self, group: &str) -> Floors {
        let partitions = self.groups.get(group).into_iter().flat_map(|group| &group.partitions);
        let floors = partitions.filter_map(|(&id, committed)| Some((id, committed.floor?)));
        Floors(floors.collect(), Instant::now())
    }

    /// An offset without a serial is a log start that the coordinator stored, which goes with its topic. The caller checks it.
    pub fn fetched(
        &mut self,
        group: &str,
        Floors(floors, sent): &Floors,
        found: &BTreeMap<PartitionId, (Offset, Option<Serial>)>,
    ) {
        self.excuse_what_may_have_expired(group);
        for (&id, &floor) in floors {
            let found = found.get(&id).map(|&(offset, _)| offset);
            let holds = found >= Some(floor) || self.of(group, id).excused_at >= Some(*sent);
            assert!(holds, "P7: {group} had {floor} for {id}, and now {found:?}");
        }
        for (&id, &(offset, serial)) in found {
            let Some(serial) = serial else { continue };
            let committed = self.of(group, id);
            let is_possible = committed.possible.get(&serial) == Some(&offset);
            assert!(is_possible, "I2: {group} has {offset} for {id}, which was never committed");
            committed.fetched.insert(serial);
            if committed.excused_at < Some(*sent) {
                committed.floor = committed.floor.max(Some(offset));
            }
        }
        let partitions = &mut self.groups.entry(group.into()).or_default().partitions;
        for (_, gone) in partitions.iter_mut().filter(|(id, _)| !found.contains_key(id)) {
            let was_due = gone.floor.is_none() && std::mem::take(&mut gone.was_acknowledged);
            self.expired += u64::from(was_due);
        }
    }

    /// Whether a disaster has cut its shard's log off.
    pub fn has_lost_some(&self, group: &str) -> bool {
        self.groups.get(group).is_some_and(|it| it.has_lost_some)
    }

    pub fn allow_for_a_jump(&mut self) {
        self.clock_jumped_at = Some(Instant::now());
    }

    pub fn is_only_on(&self, group: &str, shard: Option<ShardId>) -> bool {
        self.groups.get(group).is_some_and(|group| group.shard == shard)
    }

    pub fn saw(&mut self, catalog: &Catalog) {
        for name in groups() {
            let group = self.groups.entry(name.into()).or_default();
            group.shard = group.shard.max(catalog.shard_of_group(name));
        }
    }

    /// The group had `floors` before a partition of its own shard was seen to end at `end`.
    pub fn came_before(&mut self, group: &str, floors: Floors, stay: Stay, end: Offset) {
        self.awaiting_seal.push((stay, end, group.into(), floors));
    }

    pub fn sealed(&mut self, stay: Stay, sealed_end: Offset) {
        // Passing a hole seals nothing.
        let is_passed = |end| end < sealed_end && stretch(end) == stretch(sealed_end);
        let passed = self.awaiting_seal.extract_if(.., |it| it.0 == stay && is_passed(it.1));
        for (_, _, group, Floors(floors, at)) in Vec::from_iter(passed) {
            for (partition, floor) in floors {
                let committed = self.of(&group, partition);
                if committed.excused_at < Some(at) {
                    committed.sealed = committed.sealed.max(Some(floor));
                }
            }
        }
    }

    pub(super) fn lose(&mut self, is_lost: impl Fn(&str) -> bool) {
        self.awaiting_seal.clear();
        for (_, group) in self.groups.iter_mut().filter(|(group, _)| is_lost(group)) {
            // Its last commits may be lost, and then it has been idle for longer.
            (group.used_at, group.has_lost_some) = (None, true);
            for committed in group.partitions.values_mut() {
                (committed.floor, committed.was_acknowledged) = (committed.sealed, false);
            }
        }
    }

    /// A coordinator that was paused answers a commit long after it has taken effect.
    fn may_have_expired_unanswered(&self, group: &str, sent: Instant) -> bool {
        let Some(group) = self.groups.get(group) else { return false };
        let has_outlived = |time, at: Option<Instant>| {
            at.is_some_and(|at| at.saturating_duration_since(sent).mul_f64(FASTEST_CLOCK) >= time)
        };
        self.expiry.retention.is_some_and(|it| has_outlived(it, group.past_retention_at))
    }

    fn excuse_what_may_have_expired(&mut self, group: &str) {
        let Some(Group { partitions, used_at, past_retention_at, .. }) = self.groups.get_mut(group)
        else {
            return;
        };
        let has_been_idle = |time| {
            let used_at = used_at.filter(|&at| Some(at) > self.clock_jumped_at);
            used_at.is_none_or(|at| at.elapsed().mul_f64(FASTEST_CLOCK) >= time)
        };
        if !self.expiry.retention.is_some_and(has_been_idle) {
            return;
        }
        *past_retention_at = Some(Instant::now());
        for committed in partitions.values_mut() {
            (committed.floor, committed.sealed) = (None, None);
            committed.excused_at = Some(Instant::now());
        }
    }

    fn of(&mut self, group: &str, partition: PartitionId) -> &mut Committed {
        self.groups.entry(group.into()).or_default().partitions.entry(partition).or_default()
    }
}
