//! Looks at what a history keeps alive, and says what is wrong with it.
//!
//! The index is cut into *pieces*, which any number of workers take in turn, on any threads.
//!
//! Invariant: a part of a shard's log is saved as checked only if nothing in it was wrong. So an
//! audit that goes on from an earlier one finds every problem again, or finds it mended.

mod checked;
mod data;
mod findings;
mod inventory;
mod scope;

use std::collections::{BTreeMap, VecDeque};
use std::sync::{Mutex, MutexGuard};

use futures::{StreamExt, stream};
use tokio::sync::Semaphore;
use weir_index::{Extent, History, ObjectRef, RangeName};
use weir_types::{Offset, PartitionId};

pub use self::checked::{Checked, Counts};
pub use self::findings::{Findings, Problem};
pub use self::scope::Scope;

use self::data::check_data;
use self::inventory::Inventory;
use crate::pages::read_index;
use crate::sweep::is_released;
use crate::{Bucket, Starts, download_checkpoint};

/// An index object of this level spans 4,096 ranges. Smaller pieces would waste most of each page
/// of a listing, and larger ones would leave workers idle.
const LEVEL_OF_A_PIECE: u8 = 2;

/// Moves an offset that is in a hole to the hole's end.
type PastHoles<'a> = &'a (dyn Fn(PartitionId, Offset) -> Offset + Sync);

/// The whole audit, with one worker.
pub async fn audit(
    bucket: &dyn Bucket,
    history: &History,
    starts: Starts<'_>,
    past_holes: PastHoles<'_>,
) -> Findings {
    let audit = Audit::new(Scope::default(), Checked::default(), 4);
    audit.plan(bucket, history, starts).await;
    audit.work(bucket, starts).await;
    audit.finish(history, starts, past_holes)
}

pub struct Audit {
    scope: Scope,
    /// What earlier audits left.
    earlier: Checked,
    parallel: usize,
    /// For the GETs of data objects, which are what takes memory.
    downloads: Semaphore,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    pieces: VecDeque<Piece>,
    /// The batches that the pieces lead to.
    expected_bytes: u64,
    sound: Checked,
    /// The problems, and whatever a later audit must look at again.
    unsound: Findings,
}

/// Objects, each with its extents, and the part of a shard's log for which they are all there is.
struct Piece {
    range: RangeName,
    objects: Vec<(ObjectRef, Vec<Extent>)>,
}

/// They come first, since a running cluster may soon replace them.
fn compacted_pieces(history: &History) -> impl Iterator<Item = Piece> {
    let mut objects = BTreeMap::new();
    for (object, extents) in history.prefixes().flat_map(|prefix| prefix.table.by_object()) {
        objects.entry(object.key).or_insert((object, Vec::new())).1.extend(extents);
    }
    objects.into_iter().map(|(key, object)| Piece { range: key.range, objects: vec![object] })
}

impl Audit {
    /// `parallel` is how many data objects may be downloaded at once.
    pub fn new(scope: Scope, earlier: Checked, parallel: usize) -> Self {
        let state = Mutex::new(State { sound: earlier.clone(), ..State::default() });
        Self { scope, earlier, parallel, downloads: Semaphore::new(parallel), state }
    }

    /// Checks the checkpoints, since a running cluster soon replaces them, and makes the pieces.
    pub async fn plan(&self, bucket: &dyn Bucket, history: &History, starts: Starts<'_>) {
        let (mut found, mut pieces) = (Checked::default(), Vec::new());
        for checkpoint in history.shards().filter_map(|shard| history.checkpoint(shard)) {
            let state = download_checkpoint(bucket, &checkpoint).await;
            self.tally(&mut found, &checkpoint, &[], true, state.map_err(Problem::from));
        }
        let roots = history.shards().flat_map(|shard| history.roots(shard));
        let mut unplanned = Vec::from_iter(
            roots.map(|root| Piece { range: root.name.range, objects: root.table.by_object() }),
        );
        while let Some(piece) = unplanned.pop() {
            if piece.objects.iter().all(|(it, _)| it.key.kind.level() <= LEVEL_OF_A_PIECE) {
                pieces.push(piece);
                continue;
            }
            for (object, wanted) in self.wanted(piece.objects, starts, &mut found) {
                let below = read_index(bucket, &object).await.map_err(Problem::from);
                let below = self.tally(&mut found, &object, &wanted, true, below);
                let children = below.iter().flat_map(|table| table.by_object());
                unplanned
                    .extend(children.map(|it| Piece { range: it.0.key.range, objects: vec![it] }));
            }
        }
        // The oldest first, to be ahead of retention.
        pieces.sort_by_key(|piece| (piece.range.from, piece.range.shard));
        pieces.splice(..0, compacted_pieces(history));
        let extents = pieces.iter().flat_map(|it| &it.objects).flat_map(|(_, extents)| extents);
        let wanted = extents.filter(|it| self.is_live(starts, it) && self.scope.has_time_of(it));
        let expected_bytes = wanted.map(|extent| extent.bytes).fold(0, u64::saturating_add);
        let state = &mut *self.state();
        (state.pieces, state.expected_bytes) = (pieces.into(), expected_bytes);
        state.unsound.checked.merge(&found);
    }

    /// Returns once no piece is left.
    pub async fn work(&self, bucket: &dyn Bucket, starts: Starts<'_>) {
        loop {
            let Some(piece) = self.state().pieces.pop_front() else { return };
            let inventory = &mut Inventory::default();
            self.visit(bucket, starts, inventory, piece, Checked::default()).await;
        }
    }

    /// What has been found sound so far, and about how many bytes of batches there are in all.
    pub fn progress(&self) -> (Counts, u64) {
        let state = self.state();
        let mut counts = state.sound.counts;
        counts += state.unsound.checked.counts;
        (counts, state.expected_bytes)
    }

    /// What another audit of the same scope can go on from.
    pub fn saved(&self) -> Checked {
        self.state().sound.clone()
    }

    /// Once every worker has returned.
    pub fn finish(&self, history: &History, starts: Starts, past_holes: PastHoles) -> Findings {
        let mut findings = self.state().unsound.clone();
        findings.checked.merge(&self.state().sound);
        // A pointer that is taken on trust may span offsets that its partition had on another shard.
        let overlaps = findings.checked.overlaps.iter().filter(|_| !self.scope.is_a_span());
        let overlaps = overlaps.map(|&(partition, offset)| Problem::Overlap { partition, offset });
        findings.problems.extend(overlaps);
        for (partition, end) in history.partitions() {
            let is_wanted = !findings.is_cut_short && self.scope.has_topic(partition.topic);
            if let Some(start) = starts(partition).filter(|_| is_wanted) {
                findings.note_gaps(partition, start..end, past_holes);
            }
        }
        findings
    }

    /// Returns whether all was sound. `found` has the index object that the piece was read from.
    async fn visit(
        &self,
        bucket: &dyn Bucket,
        starts: Starts<'_>,
        inventory: &mut Inventory,
        Piece { range, objects }: Piece,
        mut found: Checked,
    ) -> bool {
        let is_compacted = objects.iter().any(|(it, _)| it.key.prefix_name().is_some());
        let (mut is_sound, mut to_read) = (true, Vec::new());
        for (object, wanted) in self.wanted(objects, starts, &mut found) {
            if self.is_cut_short() {
                return false;
            } else if object.key.kind.level() > 0 {
                let mut own = Checked::default();
                let below = read_index(bucket, &object).await.map_err(Problem::from);
                let Some(below) = self.tally(&mut own, &object, &wanted, true, below) else {
                    is_sound = false;
                    continue;
                };
                let below = Piece { range: object.key.range, objects: below.by_object() };
                is_sound &= Box::pin(self.visit(bucket, starts, inventory, below, own)).await;
            } else if self.scope.reads(object.key) {
                to_read.push((object, wanted));
            } else {
                let listed = inventory.find(bucket, &object).await.map_err(Problem::from);
                is_sound &= self.tally(&mut found, &object, &wanted, false, listed).is_some();
            }
        }
        let reads = to_read.into_iter().map(|(object, wanted)| self.read(bucket, object, wanted));
        let mut reads = stream::iter(Vec::from_iter(reads)).buffer_unordered(self.parallel);
        while let Some((object, wanted, outcome)) = reads.next().await {
            let records = self.tally(&mut found, &object, &wanted, true, outcome);
            found.counts.records += records.unwrap_or(0);
            is_sound &= records.is_some();
            if self.is_cut_short() {
                return false;
            }
        }
        let state = &mut *self.state();
        // A prefix is no part of a shard's log, and a later audit may find another in its place.
        if is_sound && !is_compacted {
            state.sound.merge(&found);
            state.sound.cover(range);
        } else {
            state.unsound.checked.merge(&found);
        }
        is_sound
    }

    async fn read(
        &self,
        bucket: &dyn Bucket,
        object: ObjectRef,
        wanted: Vec<Extent>,
    ) -> (ObjectRef, Vec<Extent>, Result<u64, Problem>) {
        let _turn = self.downloads.acquire().await.expect("it is never closed");
        let outcome = check_data(bucket, &object, &wanted).await;
        (object, wanted, outcome)
    }

    /// The objects that need a look. Offsets that are outside the span of time are taken on trust.
    fn wanted(
        &self,
        mut objects: Vec<(ObjectRef, Vec<Extent>)>,
        starts: Starts,
        found: &mut Checked,
    ) -> Vec<(ObjectRef, Vec<Extent>)> {
        objects
            .retain(|(it, _)| it.key.prefix_name().is_some() || !self.earlier.covers(it.key.range));
        objects.retain_mut(|(_, extents)| {
            extents.retain(|extent| self.is_live(starts, extent) && !self.earlier.had(extent));
            for trusted in extents.extract_if(.., |extent| !self.scope.may_lead_into_span(extent)) {
                found.see_extent(&trusted);
            }
            !extents.is_empty()
        });
        objects
    }

    fn is_live(&self, starts: Starts, extent: &Extent) -> bool {
        self.scope.has_topic(extent.partition.topic)
            && (extent.is_compacted() || !is_released(starts, extent))
    }

    fn tally<T>(
        &self,
        found: &mut Checked,
        object: &ObjectRef,
        wanted: &[Extent],
        was_read: bool,
        outcome: Result<T, Problem>,
    ) -> Option<T> {
        let sound = outcome.map_err(|it| self.state().unsound.note(object, wanted, it)).ok()?;
        found.counts.objects += 1;
        found.counts.bytes += object.size();
        if was_read {
            found.counts.objects_read += 1;
            found.counts.bytes_read += object.size();
        }
        for extent in wanted.iter().filter(|extent| !extent.is_pointer()) {
            found.counts.extents += 1;
            if !was_read && !extent.is_compacted() {
                found.counts.records += extent.end.0 - extent.base.0;
            }
            found.counts.batch_bytes += extent.bytes;
            found.see_extent(extent);
        }
        Some(sound)
    }

    fn is_cut_short(&self) -> bool {
        self.state().unsound.is_cut_short
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.state.lock().expect("no holder panics")
    }
}
