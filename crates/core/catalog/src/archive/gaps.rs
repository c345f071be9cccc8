//! What a restore does to a catalog whose bucket lacks some of the archive.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use weir_index::ObjectRef;
use weir_types::{BootId, Incarnation, ShardId, Timestamp, format};

use super::segment::MAX_COMMANDS;
use super::{ArchiveSegment, Body};
use crate::command::PRODUCER_ID_BLOCK;
use crate::revival::VERSIONS_SKIPPED;
use crate::{ArchiveSegmentNumber, Catalog, Command};

/// Clients have 31 bits for a leader epoch.
const INCARNATIONS_IN_EPOCHS: u32 = ((1 << 31) / Incarnation::TERMS) as u32;

impl Catalog {
    /// Passes over the segments up to `end`, of which `later` can be read, so that a claim can follow.
    /// Every disaster that they tell of is skipped once more, since its successor took records.
    /// So is each that only the `newest` snapshot shows.
    pub fn give_up(
        &mut self,
        later: &[&ArchiveSegment],
        newest: &Self,
        end: ArchiveSegmentNumber,
        now: Timestamp,
    ) {
        assert!(self.is_archived(), "a snapshot's own backlog is in the segments that follow it");
        let first = self.archive.next_segment;
        let unread = end.0.saturating_sub(first.0) - later.len() as u64;
        let commands = Vec::from_iter(later.iter().flat_map(|it| it.commands()));
        let through = later.last().map(|last| last.through()).unwrap_or_default();
        let through = through.max(self.archive.through).max(newest.archive.through);

        // A restore that is among them has skipped by its own time, which may be unknown. With none,
        // to skip on top of the time would put the ids ahead of a later restore's.
        let claims = later.iter().filter_map(|it| match it.body {
            Body::Claim { from_a_copy, .. } => Some((it.generation, from_a_copy)),
            _ => None,
        });
        let claims = BTreeMap::from_iter(claims);
        let latest = claims.values().flatten().copied().fold(now, Timestamp::max);
        let last = later.last().map_or(newest.generation, |it| it.generation);
        let last_generation = last.max(newest.generation);
        if last_generation > self.generation {
            self.skip_ids_by_time(latest);
        }
        let most = unread as u32 * MAX_COMMANDS as u32 + commands.len() as u32;
        let topics = Arc::make_mut(&mut self.topics);
        topics.next_id = topics.next_id + most;
        self.next_producer = self.next_producer + u64::from(most) * PRODUCER_ID_BLOCK;
        for _ in 0..(through.0 - self.archive.through.0) / VERSIONS_SKIPPED {
            self.skip_unarchived_ids();
        }

        let first_generation = self.generation;
        // Restores that were never resumed have taken no record.
        let may_have_resumed =
            unread > 0 || commands.iter().any(|it| matches!(it, Command::Resume));
        loop {
            if may_have_resumed {
                self.resume(self.version);
            }
            if last_generation <= self.generation {
                break;
            }
            self.begin_generation(self.founding.brokers, BootId(0));
            // A claim that cannot be read may have been from a copy.
            if claims.get(&self.generation).is_none_or(Option::is_some) {
                self.skip_unseen_disasters(latest);
                // It has staggered its ids by less than this.
                self.skip_unarchived_ids();
            }
        }

        // A partition may have moved from one revived shard to the next.
        let rises = self.rises(&commands, newest);
        let among = |shards_met| revivals_among(&commands, &rises, shards_met);
        let most = rises.iter().max().unwrap_or(&0) + most_revivals_met(later, first.0..end.0);
        let was_restored = self.generation > first_generation;
        let revivals = if was_restored { among(1).min(most) } else { among(u32::MAX) };
        // What was put down to a restore may have been revivals too, and offsets are plentiful.
        let doubtful = among(u32::MAX) - revivals;
        // Epochs are not, so only as many are skipped as one partition can have met.
        let met =
            among(1 + most_moves(&commands, unread as u32)).min(most).saturating_sub(revivals);
        for _ in 0..revivals {
            self.make_holes(|_, _| true, 1, self.version);
            self.skip_incarnation();
        }
        if doubtful > 0 {
            self.make_holes(|_, _| true, doubtful, self.version);
        }
        // A doubt must not use them all up, or no later epoch would rise either.
        let left = INCARNATIONS_IN_EPOCHS.saturating_sub(self.highest_incarnation().0);
        (0..met.min(left / 2)).for_each(|_| self.skip_incarnation());
        (self.archive.next_segment, self.archive.through) = (end, through);
    }

    /// By how many incarnations each shard is shown to have risen.
    fn rises(&self, commands: &[Command], newest: &Self) -> Vec<u32> {
        let shown = (0..).map(ShardId).zip(newest.progress.iter().map(|it| it.incarnation));
        let mut highest = BTreeMap::from_iter(shown);
        for command in commands {
            let (shard, incarnation) = match command {
                Command::Revive { shard, incarnation, .. } => (*shard, incarnation.next()),
                Command::ClaimSeed { shard, incarnation, .. } => (*shard, *incarnation),
                Command::Seal(seal) => (seal.range.shard, seal.range.incarnation),
                _ => continue,
            };
            let known = highest.entry(shard).or_insert(incarnation);
            *known = incarnation.max(*known);
        }
        let own = |shard: ShardId| match self.progress.get(usize::from(shard.0)) {
            Some(progress) => progress.incarnation,
            None => self.progress.iter().map(|it| it.incarnation).min().unwrap_or_default(),
        };
        let rises = highest.into_iter().filter_map(|(shard, it)| it.0.checked_sub(own(shard).0));
        rises.collect()
    }

    /// Raises the log starts to those of `latest`, whose deletions may have reached the bucket.
    /// A topic that it has deleted comes back empty.
    pub fn release_as(&mut self, latest: &Self) {
        let partitions = self.topics().flat_map(|topic| topic.partitions());
        let start = |id| {
            let end = self.sealed_end_past_holes(id);
            (id, latest.start(id).map_or(end, |start| start.min(end)))
        };
        let starts = partitions.map(start).collect();
        self.raise_starts(starts, self.version).expect("no start is beyond its end");
    }

    /// Applies whatever of the segment can be applied. The result is only a guess, fit to tell which
    /// records were released.
    pub fn replay_past_gaps(&mut self, segment: &ArchiveSegment) {
        if segment.number == self.archive.next_segment && self.replay(segment.clone()).is_ok() {
            return;
        }
        for command in segment.commands() {
            let _ = self.execute(command, segment.through());
        }
    }

    /// For a restored catalog, before it has placed its shards.
    pub fn replace_checkpoint(&mut self, stand_in: ObjectRef) {
        assert!(self.shards.is_empty(), "a seed would go on naming the lost checkpoint");
        Arc::make_mut(&mut self.history).replace_checkpoint(stand_in);
    }
}

/// Of shards. The `Revive` itself may be in a segment that cannot be read. The rise that all shards
/// share counts once for each of `shards_met`.
fn revivals_among(commands: &[Command], rises: &[u32], shards_met: u32) -> u32 {
    // A restore raises every shard by what came before it. To count that for each shard could
    // use up all leader epochs at once.
    let shared = rises.iter().copied().min().unwrap_or(0);
    let own: u32 = rises.iter().map(|rise| rise - shared).sum();
    let counted = own + shared * shards_met.min(rises.len() as u32);
    let read = commands.iter().filter(|it| matches!(it, Command::Revive { .. })).count();
    counted.max(read as u32)
}

/// How often one partition can have moved. No source freezes before its move is archived, so each of
/// the `unread` segments hides at most one of its hand-overs.
fn most_moves(commands: &[Command], unread: u32) -> u32 {
    let mut moves = BTreeMap::new();
    for command in commands {
        if let Command::HandOver(hand_over) = command {
            *moves.entry(hand_over.partition).or_insert(0) += 1;
        }
    }
    unread + moves.into_values().max().unwrap_or(0)
}

/// How many revivals in these segments, of which `later` can be read, can have raised one partition's epoch
/// beyond what a later incarnation shows.
///
/// No seed is granted before its revival is archived, so an unread segment hides one. And a restore has
/// outdone all that it gave up, so to count those again would multiply each restore's skip in the next.
fn most_revivals_met(later: &[&ArchiveSegment], all: Range<u64>) -> u32 {
    let mut revivals = BTreeMap::from_iter(all.map(|number| (number, 1)));
    let mut outdone = Vec::new();
    for segment in later {
        let number = segment.number.0;
        if let Body::Claim { given_up, .. } = segment.body {
            outdone.push(number.saturating_sub(given_up)..number);
        }
        let commands = Vec::from_iter(segment.commands());
        let read = commands.iter().filter(|it| matches!(it, Command::Revive { .. }));
        revivals.insert(number, read.count() as u32);
        // Only now is it known how far that restore skipped.
        if commands.iter().any(|it| matches!(it, Command::ClaimSeed { .. } | Command::Seal(_))) {
            outdone.drain(..).for_each(|range| revivals.retain(|it, _| !range.contains(it)));
        }
    }
    revivals.into_values().sum()
}

impl ArchiveSegment {
    /// Those that can be decoded.
    pub fn commands(&self) -> impl Iterator<Item = Command> {
        let all = match &self.body {
            Body::Commands(all) | Body::CarriedOver { commands: all, .. } => &all[..],
            Body::Founding | Body::Claim { .. } | Body::Revival { .. } => &[],
        };
        all.iter()
            .filter_map(|it| format::decode(&it.command).ok())
            .map(|it: Command| it.bare().clone())
    }
}
