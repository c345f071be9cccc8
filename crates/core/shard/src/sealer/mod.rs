//! Sees a leader's ranges into the bucket: decides when to cut, what to upload and what to record.
//!
//! The sealer keeps nothing that matters. What is still to do follows from the shard's unsealed
//! ranges and the catalog's recorded end, so a new leader simply starts over. Its uploads then get
//! new names, and the catalog records whichever `Seal` reaches it first.
//!
//! An upload has a [`Pace`], since a burst would delay acknowledgements. That of a backlog is several
//! times the shard's rate, and there is none once producers are waiting for room, or a move for its cut.
//!
//! A replica that is behind need not be sent what is sealed, and one that restarts need not read it.
//! So for their sake the log is *kept short*: each range is cut as soon as the last is sealed, and goes
//! up at a backlog's pace. Those bytes had to go to the bucket anyway, so that costs no link anything.
//!
//! Ranges are recorded in order, but need not be uploaded so. While the oldest is being read back,
//! any that is in memory goes up. Otherwise a new range would leave memory while it waited its turn,
//! and a backlog that the disk gave back no faster than it grew would last for ever.
//!
//! The open range is cut at `seal.size`, at a sixteenth of the shard's quota, at a fifth of the tail's memory, or at
//! the age `seal.interval` if no earlier range is waiting. A new leader's first entry also cuts what its predecessor
//! left, so a range is either wholly in the leader's memory or wholly on its disk.

mod landings;
pub(crate) mod rate;

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use weir_index::{Filling, FinishedRun, Pace, RetentionClass, Seal};
use weir_types::{LogIndex, Moment, Position, TopicId};

use self::landings::{LEAST_UPLOAD_MEMORY, Landings};
use crate::{Range, Shard, ShardCommand, Tail};

/// A backlog drains several ranges at a time, if the tail has the memory.
const UPLOADS_AT_ONCE: usize = 8;
/// The seals that wait for earlier ones are kept in memory.
const MOST_UPLOADED_AHEAD: usize = 1024;
const RETRY_AFTER: Duration = Duration::from_millis(500);
/// In bytes a second. So little harms nobody, and a slower upload would only put off the seal.
const SLOWEST_UPLOAD: f64 = 16e6;
/// How many times as fast as usual an upload goes in a backlog, or to make the log short.
const HASTE: u32 = 3;
/// Of a log that is kept short, this many ranges make a usual one.
const SHORT_RANGES: u64 = 8;
/// Each cut brings a checkpoint and a change of the catalog, so those that clients ask for are paced.
const CLIENTS_CUT_EVERY: Duration = Duration::from_millis(250);
const CLIENTS_CHECKPOINT_BYTES_A_SECOND: f64 = 4e6;

#[derive(Clone, Copy, Debug)]
pub struct SealRules {
    pub size: u64,
    pub interval: Duration,
}

impl SealRules {
    /// The most that a pace adds to the wait for a seal.
    pub fn longest_pace(self) -> Duration {
        self.interval / 8
    }

    /// Whether a few seconds of keeping a log short would rid it of most of these unsealed bytes.
    pub fn is_worth_shortening(self, unsealed: u64) -> bool {
        (2 * self.size / SHORT_RANGES..3 * self.size).contains(&unsealed)
    }

    /// The upload of a range that took `age` to fill ends before the next cut, unless traffic
    /// rises by a third meanwhile.
    fn pace(self, bytes: u64, age: Duration) -> Pace {
        let at_slowest = Duration::from_secs_f64(bytes as f64 / SLOWEST_UPLOAD);
        Pace { bytes, over: (age * 3 / 4).min(at_slowest).min(self.longest_pace()) }
    }

    /// Of one among so many that wait. Two are what any new leader inherits, and are in no hurry.
    /// From four, each goes four times as fast as it filled.
    fn pace_among(self, waiting: usize, bytes: u64, age: Option<Duration>) -> Pace {
        let Pace { bytes, over } = self.pace(bytes, age.unwrap_or(self.interval));
        Pace { bytes, over: over / (waiting as u32 - 1).clamp(1, HASTE) }
    }
}

pub struct Sealer {
    rules: SealRules,
    /// When the open range took its first record.
    dirty_since: Option<Moment>,
    /// Likewise for each closed range, by its cut, and when that was applied, as far as this leader knows.
    unsealed_since: BTreeMap<LogIndex, (Moment, Moment)>,
    /// When the cut that is on its way through the log was proposed.
    cut_proposed: Option<Moment>,
    /// Likewise for each closed range that this sealer cut.
    cut_at: BTreeMap<LogIndex, Moment>,
    /// The open range is not to wait until it is large or old.
    is_urgent: bool,
    /// A client waits for the open range's seal.
    is_wanted: bool,
    next_cut_for_a_client: Moment,
    /// By the cut that ends the range, like the next.
    uploading: BTreeMap<LogIndex, Uploading>,
    uploaded: BTreeMap<LogIndex, Uploaded>,
    landings: Landings,
    pacing: Pacing,
    /// When the uploads end that would be hastened, if the log were to be kept short.
    leisure_ends: Moment,
    /// When the paces of all its uploads end.
    paces_end: Moment,
    /// The last cut that this sealer did not ask for. A move waits for it, so nothing up to it is paced.
    awaited: LogIndex,
    /// A cut has come while an upload was keeping to its pace.
    must_hurry: bool,
    /// Producers are not being held back for want of room.
    pub has_time: bool,
    pub keeps_log_short: bool,
    /// The cut whose checkpoint the next upload waits for.
    pub awaited_checkpoint: Option<Position>,
}

/// Of the newest range's upload, if it is the only one. The next cut hurries it.
#[derive(Clone, Copy, Default, PartialEq)]
enum Pacing {
    #[default]
    None,
    Planned(Pace),
    Begun,
}

struct Uploading {
    runs: Arc<Vec<FinishedRun>>,
    checkpoint: Bytes,
    bytes: u64,
    /// When the pace of its last attempt ends.
    due: Moment,
    /// `NEVER` unless the last attempt has failed.
    retry_at: Moment,
}

struct Uploaded {
    seal: Seal,
    since: Moment,
    record_at: Moment,
}

pub enum SealStep<'a> {
    /// Without a pace it goes as fast as it can.
    Upload {
        range: &'a Range,
        runs: Arc<Vec<FinishedRun>>,
        checkpoint: Bytes,
        pace: Option<Pace>,
    },
    /// The rest of each upload that has a pace is to go within this time.
    Hurry(Duration),
    Record(Box<Seal>),
    /// The next upload is being got ready. Poll again in the next turn, which should come soon.
    Yield,
}

impl Sealer {
    pub fn new(now: Moment, rules: SealRules, shard: &Shard) -> Self {
        let unsealed_since =
            shard.unsealed().iter().map(|range| (range.to.index, (now, now))).collect();
        Self {
            rules,
            dirty_since: None,
            unsealed_since,
            cut_proposed: None,
            cut_at: BTreeMap::new(),
            is_urgent: false,
            is_wanted: false,
            next_cut_for_a_client: now,
            uploading: BTreeMap::new(),
            uploaded: BTreeMap::new(),
            landings: Landings::default(),
            pacing: Pacing::None,
            leisure_ends: now,
            paces_end: now,
            awaited: LogIndex(0),
            must_hurry: false,
            has_time: false,
            keeps_log_short: false,
            awaited_checkpoint: None,
        }
    }

    /// A cut, if one is due. The caller must propose it.
    pub fn cut_if_due(
        &mut self,
        now: Moment,
        shard: &Shard,
        quota: u64,
        an_assignment_waits: bool,
    ) -> Option<ShardCommand> {
        if shard.needs_a_cut() {
            self.dirty_since.get_or_insert(now);
        }
        let age = self.dirty_since.map(|since| now - since);
        // Several ranges must fit in the quota, so that some can fill while others upload. But in
        // memory a range is as large as before it was compressed.
        let footprint = shard.open_footprint(an_assignment_waits);
        let large = footprint >= quota / 16 || footprint + shard.open_saving() >= self.rules.size;
        let old = age.is_some_and(|age| age >= self.rules.interval);
        let ends_short =
            self.keeps_log_short && footprint + shard.open_saving() >= self.short_range(shard);
        let wanted = self.is_wanted && now >= self.next_cut_for_a_client;
        // Behind a backlog, cutting early would only pile up small ranges and their checkpoints.
        let early =
            (old || ends_short || shard.has_just_been_upgraded() || shard.has_crossed_a_wide_gap())
                && shard.unsealed().is_empty()
                || wanted && shard.unsealed().len() <= 1;
        if self.cut_proposed.is_some() || !(large || early || self.is_urgent) {
            return None;
        }
        self.cut_proposed = Some(now);
        Some(ShardCommand::Cut { age: age.unwrap_or_default(), first_at: None })
    }

    /// The least that a range holds in a log that is kept short. Each brings a checkpoint, which goes
    /// to the bucket, to every disk and to the laggard, so it must be well worth one.
    pub fn short_range(&self, shard: &Shard) -> u64 {
        (self.rules.size / SHORT_RANGES).max(4 * shard.checkpoints.newest_bytes())
    }

    /// Makes the next cut due at once.
    pub fn cut_soon(&mut self) {
        self.is_urgent = true;
    }

    /// Returns how far the log must be sealed, for the bucket to have all that is applied now.
    pub fn seal_for_a_client(&mut self, shard: &Shard) -> LogIndex {
        self.is_wanted |= shard.is_dirty();
        shard.seal_of_the_present()
    }

    /// The log had no room for it.
    pub fn cut_refused(&mut self) {
        self.cut_proposed = None;
    }

    pub fn cut_applied(&mut self, now: Moment, shard: &Shard, to: LogIndex) {
        let since = self.dirty_since.take().unwrap_or(now);
        self.unsealed_since.insert(to, (since, now));
        self.must_hurry |= std::mem::take(&mut self.pacing) == Pacing::Begun;
        self.is_urgent = false;
        if std::mem::take(&mut self.is_wanted) {
            let seconds =
                shard.checkpoints.newest_bytes() as f64 / CLIENTS_CHECKPOINT_BYTES_A_SECOND;
            self.next_cut_for_a_client =
                now + Duration::from_secs_f64(seconds).max(CLIENTS_CUT_EVERY);
        }
        if let Some(proposed) = self.cut_proposed.take() {
            self.cut_at.insert(to, proposed);
            let bytes = shard.range(to).map_or(0, |range| range.record_bytes);
            self.pacing = Pacing::Planned(self.rules.pace(bytes, now - since));
        } else {
            (self.awaited, self.must_hurry) = (to, true);
        }
    }

    pub fn sealed(&mut self, through: LogIndex) {
        self.unsealed_since.retain(|&to, _| to > through);
        self.cut_at.retain(|&to, _| to > through);
        self.uploading.retain(|&to, _| to > through);
        self.uploaded.retain(|&to, _| to > through);
    }

    /// A time by which the shard had acknowledged nothing beyond this cut.
    pub fn cut_at(&self, to: LogIndex) -> Option<Moment> {
        self.cut_at.get(&to).copied()
    }

    pub fn filling(&self, range: &Range) -> Option<Filling> {
        range.age.map(|age| Filling { age, interval: self.rules.interval })
    }

    /// When the oldest unsealed record arrived.
    pub fn unsealed_since(&self) -> Option<Moment> {
        self.unsealed_since.values().next().map(|it| it.0).or(self.dirty_since)
    }

    /// How long the oldest closed range has waited, beyond what a pace can explain.
    pub fn delay(&self, now: Moment) -> Duration {
        let waited = self.unsealed_since.values().next().map_or(Duration::ZERO, |it| now - it.1);
        waited.saturating_sub(self.rules.longest_pace())
    }

    /// How long the oldest closed range has been in the bucket, waiting for the catalog or its archive.
    pub fn wait_for_the_archive(&self, now: Moment) -> Duration {
        let oldest = self.unsealed_since.keys().next().and_then(|to| self.uploaded.get(to));
        oldest.map_or(Duration::ZERO, |it| now - it.since)
    }

    /// The next thing to do for the ranges beyond `recorded`. Call until it gives `None`.
    /// A range whose checkpoint is not at hand holds up those after it.
    pub fn poll<'a>(
        &mut self,
        now: Moment,
        shard: &'a Shard,
        tail: &mut Tail,
        recorded: LogIndex,
        retention_class: impl Fn(TopicId) -> RetentionClass,
    ) -> Option<SealStep<'a>> {
        self.awaited_checkpoint = None;
        if std::mem::take(&mut self.must_hurry) {
            self.paces_end = now;
            return Some(SealStep::Hurry(Duration::ZERO));
        }
        if self.keeps_log_short && now < self.leisure_ends {
            let left = std::mem::replace(&mut self.leisure_ends, now) - now;
            return Some(SealStep::Hurry(left / HASTE));
        }
        let unsealed = shard.unsealed();
        let unrecorded = unsealed.range(unsealed.partition_point(|it| it.to.index <= recorded)..);
        if let Some(oldest) = unrecorded.clone().next().filter(|range| range.from == recorded)
            && let Some(Uploaded { seal, record_at, .. }) = self.uploaded.get_mut(&oldest.to.index)
            && now >= *record_at
        {
            *record_at = now + RETRY_AFTER;
            return Some(SealStep::Record(Box::new(seal.clone())));
        }

        self.uploading.retain(|&to, _| to > recorded);
        let waiting = unrecorded.len();
        let mut first_few = unrecorded.take(UPLOADS_AT_ONCE).map(|range| range.to.index);
        let next = first_few.find(|&to| !self.has_begun(to));
        tail.hold(self.uploading.keys().copied(), next);
        let failed = self.uploading.iter().find(|(_, upload)| now >= upload.retry_at);
        let to =
            failed.map(|(&to, _)| to).or_else(|| self.next_to_begin(now, tail, next?, waiting))?;

        let range = shard.range(to).expect("what is not recorded is not sealed");
        let earlier = self.uploading.get(&to).map(|upload| upload.checkpoint.clone());
        let at_hand = earlier.or_else(|| shard.checkpoints.get(to));
        let Some(checkpoint) = at_hand.or_else(|| tail.checkpoint(to)) else {
            self.awaited_checkpoint = Some(range.to);
            return None;
        };
        let upload = match self.uploading.entry(to) {
            Entry::Occupied(failed) => failed.into_mut(),
            Entry::Vacant(new) => {
                let contents = tail.contents_to_upload(to);
                let Some(runs) = contents.runs_to_upload(range, retention_class) else {
                    return Some(SealStep::Yield);
                };
                let (checkpoint, bytes) = (checkpoint.clone(), contents.memory());
                new.insert(Uploading { runs, checkpoint, bytes, due: now, retry_at: now })
            }
        };
        upload.retry_at = Moment::NEVER;
        let runs = upload.runs.clone();
        let pace = self.pace_of(now, range, waiting);
        let due = now + pace.map_or(Duration::ZERO, |it| it.over);
        self.uploading.entry(to).and_modify(|it| it.due = due);
        Some(SealStep::Upload { range, runs, checkpoint, pace })
    }

    fn pace_of(&mut self, now: Moment, range: &Range, waiting: usize) -> Option<Pace> {
        let pace = if waiting == 1 && self.cut_at.contains_key(&range.to.index) {
            self.take_pace()?
        } else {
            (self.has_time && range.to.index > self.awaited)
                .then(|| self.rules.pace_among(waiting, range.record_bytes, range.age))?
        };
        self.paces_end = self.paces_end.max(now + pace.over);
        if waiting <= 2 {
            self.leisure_ends = self.leisure_ends.max(now + pace.over);
        }
        Some(pace)
    }

    /// Only an upload's first run has one. A second is late already.
    fn take_pace(&mut self) -> Option<Pace> {
        let Pacing::Planned(pace) = self.pacing else { return None };
        self.pacing = Pacing::Begun;
        Some(pace)
    }

    /// `seal` is `None` if the upload failed.
    pub fn uploaded(&mut self, now: Moment, to: LogIndex, seal: Option<Seal>) {
        let Some(upload) = self.uploading.get_mut(&to) else { return };
        upload.retry_at = now + RETRY_AFTER;
        if let Some(seal) = seal {
            self.landings.note(now, upload.due, upload.bytes);
            self.uploading.remove(&to);
            self.uploaded.insert(to, Uploaded { seal, since: now, record_at: now });
        }
    }

    /// The bucket has turned out to lack this range's objects.
    pub fn upload_again(&mut self, to: LogIndex) {
        self.uploaded.remove(&to);
    }

    pub fn has_begun(&self, to: LogIndex) -> bool {
        self.uploading.contains_key(&to) || self.uploaded.contains_key(&to)
    }

    /// The `oldest` that has not begun, if it is in memory. A later one goes only while the bucket has
    /// nothing else to do, since it frees no room in the log.
    fn next_to_begin(
        &self,
        now: Moment,
        tail: &Tail,
        oldest: LogIndex,
        waiting: usize,
    ) -> Option<LogIndex> {
        let ready = tail.in_memory().filter(|&to| to >= oldest && !self.has_begun(to));
        let to = ready.min()?;
        let under_way: u64 = self.uploading.values().map(|upload| upload.bytes).sum();
        let own = tail.memory_of(to)?;
        let is_bucket_ready = waiting <= 2 || self.landings.allow(now, under_way, own);
        let memory = under_way + own;
        let is_little = under_way <= LEAST_UPLOAD_MEMORY.max(self.rules.size * 3 / 2)
            && memory <= tail.largest_range();
        // Beyond that, a range waits until the others have left and only await their answers.
        let has_room = is_little || now >= self.paces_end && memory <= tail.room_for_uploads();
        let may_begin = match to == oldest {
            true => self.uploading.is_empty() || has_room && is_bucket_ready,
            false => self.uploading.is_empty() && self.uploaded.len() < MOST_UPLOADED_AHEAD,
        };
        may_begin.then_some(to)
    }
}

#[cfg(test)]
mod tests;
