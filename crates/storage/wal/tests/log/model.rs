//! Random changes and faults against a model of what each replica's log should be.
//!
//! `WEIR_LOG_SEEDS=0..100000` runs more seeds, or one again.

use std::io::ErrorKind;
use std::rc::Rc;
use std::time::Duration;

use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use weir_log::{Damage, Standing, footprint, quota_pool};
use weir_wal::{DiskImage, LogError};

use super::*;

const LOGS: [LogId; 4] =
    [A, B, LogId::Shard(ShardId(2), Incarnation(0)), LogId::Shard(ShardId(2), Incarnation(1))];

#[test]
fn the_log_keeps_what_it_confirmed_through_every_fault() {
    for_each_seed(Run::new);
}

#[test]
fn a_spoiled_log_is_not_trusted_for_having_died_while_it_was_opened() {
    for_each_seed(|seed| Run { dies_when_spoiled: true, unrest: 0.1, ..Run::new(seed) });
}

#[test]
fn a_damaged_log_can_be_cut_short_instead_of_repaired() {
    for_each_seed(|seed| Run { discards_damage: true, unrest: 0.1, ..Run::new(seed) });
}

#[test]
fn writing_over_what_was_dropped_harms_nothing_through_every_fault() {
    for_each_seed(|seed| Run { overwrites: true, ..Run::new(seed) });
}

fn for_each_seed(plan: fn(u64) -> Run) {
    let seeds = std::env::var("WEIR_LOG_SEEDS").unwrap_or_else(|_| "0..150".into());
    let (first, end) = seeds.split_once("..").unwrap();
    for seed in first.parse().unwrap()..end.parse().unwrap() {
        let outcome = std::panic::catch_unwind(|| plan(seed).run());
        assert!(outcome.is_ok(), "seed {seed} failed");
    }
}

#[derive(Clone, Default)]
struct Replica {
    vote: Vote,
    /// No entry up to here may be dropped. The disk may know less.
    commit: u64,
    whole: bool,
    proven: bool,
    /// Any of them may be the one on disk, since a `Truncate` is lazy.
    checkpoints: Vec<Checkpoint>,
    /// Those after the first checkpoint.
    entries: Vec<Held>,
}

/// An entry without its data, which follows from the rest. The model is copied very often.
#[derive(Clone, Copy, PartialEq)]
struct Held {
    position: Position,
    len: usize,
}

impl Held {
    fn checked(id: LogId, entry: &Entry) -> Self {
        let Position { term, index } = entry.position;
        assert!(entry.data == repeated(&label(id, term.0, index.0), entry.data.len()));
        Self { position: entry.position, len: entry.data.len() }
    }

    fn all(id: LogId, entries: &[Entry]) -> Vec<Self> {
        entries.iter().map(|entry| Self::checked(id, entry)).collect()
    }
}

impl Replica {
    fn base(&self) -> u64 {
        self.checkpoints.last().map_or(0, |checkpoint| checkpoint.position.index.0)
    }

    fn after(&self, index: u64) -> &[Held] {
        &self.entries[self.entries.partition_point(|entry| entry.position.index.0 <= index)..]
    }

    fn last(&self) -> u64 {
        self.entries.last().map_or(self.base(), |entry| entry.position.index.0)
    }

    fn holds(&self, found: &Self, damaged: bool) -> bool {
        let kept = self.after(found.base());
        let as_written = self.vote == found.vote && kept == found.entries;
        let trust = self.whole == found.whole || damaged && !found.whole;
        self.checkpoints.contains(&found.checkpoints[0])
            && found.commit <= self.commit
            && (as_written && trust || damaged && !found.whole && kept.starts_with(&found.entries))
    }
}

type Model = BTreeMap<LogId, Rc<Replica>>;

#[derive(Clone, Copy, PartialEq)]
enum Fault {
    Kill,
    /// Or anything else that takes the mark.
    Reboot,
    /// Killed while erasing the mark after a failed sync: the mark may be there or not.
    KillWhileErasing,
    Damage,
    RollBack,
}

struct Run {
    rng: StdRng,
    disk: MemoryDisk,
    model: Model,
    /// Each state that the log has been in since the last confirmed write.
    passed: Vec<Model>,
    /// Each since the last start, with what the disk held at it. Damage can uncover these.
    history: Vec<Model>,
    image: Option<(DiskImage, Vec<Model>)>,
    term: u64,
    largest_entry: usize,
    tidiness: f64,
    /// How often the process dies. Calm runs are the ones that fill the log.
    unrest: f64,
    /// It may also be killed, or meet a failed sync, while it opens a damaged or old disk.
    dies_when_spoiled: bool,
    /// Half the time it drops damaged entries and all after them, as when no majority had them.
    discards_damage: bool,
    overwrites: bool,
    /// Since the log was opened. A step takes a second.
    uptime: Duration,
}

impl Run {
    fn new(seed: u64) -> Self {
        let mut rng = StdRng::seed_from_u64(seed);
        Self {
            largest_entry: [40, 3000, 12_000, 60_000][rng.random_range(0..4)],
            tidiness: [0.0, 0.1, 0.9][rng.random_range(0..3)],
            unrest: [0.002, 0.01, 0.1][rng.random_range(0..3)],
            rng,
            disk: MemoryDisk::new(seed),
            model: Model::new(),
            passed: vec![Model::new()],
            history: vec![Model::new()],
            image: None,
            term: 1,
            dies_when_spoiled: false,
            discards_damage: false,
            overwrites: false,
            uptime: Duration::ZERO,
        }
    }

    fn run(mut self) {
        let mut log = self.start(Fault::Kill);
        for _ in 0..1200 {
            if self.rng.random_bool(self.unrest) {
                match self.rng.random_range(0..8) {
                    0 => self.disk.fail_next_sync(),
                    _ => self.disk.crash_after(self.rng.random_range(0..12)),
                }
            }
            let fault = match self.step(&mut log) {
                Ok(()) if self.rng.random_bool(self.unrest / 3.0) => self.spoil(),
                Ok(()) => continue,
                Err(error) if self.disk.has_crashed() => self.end_process(&error, Fault::Kill),
                Err(LogError::SyncFailed { .. }) => Fault::Reboot,
                Err(error) => panic!("{error}, with {:?}", log.space()),
            };
            log = self.start(fault);
            self.uptime = Duration::ZERO;
        }
    }

    fn step(&mut self, log: &mut Log) -> Result<(), LogError> {
        let count = self.rng.random_range(1..5);
        let mut changes = Vec::new();
        for _ in 0..count {
            let (id, change) = self.change();
            if let Change::Reset(checkpoint) | Change::Truncate(checkpoint) = &change
                && self.rng.random_bool(0.2)
            {
                changes.extend(parts_of(checkpoint, 2500).into_iter().map(|part| (id, part)));
            }
            changes.push((id, change));
        }
        log.write(&changes)?;
        self.passed = vec![self.model.clone()];
        while self.rng.random_bool(self.tidiness) && log.tidy()? {}
        self.uptime += Duration::from_secs(1);
        while self.overwrites
            && self.rng.random_bool(0.95)
            && (log.tidy()? || log.overwrite_dropped(self.uptime, Duration::from_secs(20))?)
        {
        }
        assert!(self.disk.used_bytes() <= CAPACITY);

        let id = LOGS[self.rng.random_range(0..LOGS.len())];
        if let Some(replica) = self.model.get(&id).filter(|found| found.last() > found.base()) {
            let from = self.rng.random_range(replica.base()..replica.last());
            let read = log.reader().read(id, LogIndex(from + 1), LogIndex(u64::MAX), 5000).unwrap();
            assert!(!read.is_empty() && replica.after(from).starts_with(&Held::all(id, &read)));
        }
        if self.rng.random_bool(0.01) {
            self.image = Some((self.disk.image(), self.passed.clone()));
        }
        Ok(())
    }

    /// Draws a change, and applies it to the model.
    fn change(&mut self) -> (LogId, Change) {
        let id = LOGS[self.rng.random_range(0..LOGS.len())];
        let live = self.model.values().flat_map(|replica| replica.after(replica.base()));
        let used: u64 = live.map(|held| footprint(held.len)).sum();
        let room = quota_pool(CAPACITY).saturating_sub(used);
        let replica = self.model.get(&id).cloned().unwrap_or_default();
        let (base, commit, last) = (replica.base(), replica.commit, replica.last());
        let change = match self.rng.random_range(0..1000) {
            _ if replica.checkpoints.is_empty() => Change::Reset(checkpoint_at(3)),
            0 => Change::Remove,
            1 => Change::Reset(checkpoint_at(self.rng.random_range(0..last + 9))),
            2..5 => Change::Doubt,
            5..50 => Change::Prove,
            50..80 => vote(self.rng.random_range(0..99)),
            80..130 => Change::Commit(LogIndex(last.saturating_sub(5).max(base))),
            // The catalog is all but stuck, so that its entries have to be relocated.
            130..190 if id != A || self.rng.random_bool(0.01) => {
                Change::Truncate(checkpoint_at(self.rng.random_range(base..=last)))
            }
            190..200 if last > commit => {
                self.term += 1;
                let from = self.rng.random_range(last.saturating_sub(9).max(commit)..last) + 1;
                self.append(id, from, room)
            }
            200..203 if last > commit => {
                self.term += 1;
                Change::Discard(LogIndex(last.saturating_sub(2).max(commit) + 1))
            }
            _ => self.append(id, last + 1, room),
        };
        self.apply(id, &change);
        (id, change)
    }

    fn append(&mut self, id: LogId, from: u64, mut room: u64) -> Change {
        let mut appended = Vec::new();
        for index in from..from + self.rng.random_range(1..4) {
            let entry = self.entry_at(id, position(self.term, index));
            let Some(left) = room.checked_sub(entry.footprint()) else { break };
            room = left;
            appended.push(entry);
        }
        Change::Append(appended)
    }

    /// An entry follows from its position, as it does among replicas, so it can be made again.
    fn entry_at(&self, id: LogId, Position { term, index }: Position) -> Entry {
        let size = scattered(term.0 << 32 | index.0) % self.largest_entry;
        entries(id, term.0, index.0..=index.0, if id == A { size / 20 } else { size }).remove(0)
    }

    /// Does what the replicas and their peers would, a few entries at a time.
    fn repair(
        &mut self,
        log: &mut Log,
        found: &mut BTreeMap<LogId, Recovered>,
    ) -> Result<(), LogError> {
        for (&id, found) in found {
            let Damage { checkpoint, entries } = &found.damage;
            if *checkpoint {
                found.checkpoint = checkpoint_at(found.checkpoint.position.index.0);
                log.write(&[(id, Change::Truncate(found.checkpoint.clone()))])?;
                try_tidy(log)?;
            }
            if let Some(run) = entries.first()
                && self.discards_damage
                && *run.start() > found.commit
                && self.rng.random()
            {
                let (from, base) = (*run.start(), found.checkpoint.position);
                log.write(&[(id, Change::Doubt), (id, Change::Discard(from))])?;
                found.term_starts.retain(|start| start.index < from);
                let last = found.term_starts.last().map(|it| position(it.term.0, from.0 - 1));
                (found.last, found.standing) = (last.unwrap_or(base), Standing::Incomplete);
                continue;
            }
            for run in entries {
                let copy = |index| {
                    let start = found.term_starts.iter().rfind(|it| it.index.0 <= index).unwrap();
                    self.entry_at(id, position(start.term.0, index))
                };
                let copies: Vec<_> = (run.start().0..=run.end().0).map(copy).collect();
                for few in copies.chunks(self.rng.random_range(1..20)) {
                    log.write(&[(id, Change::Repair(few.to_vec()))])?;
                }
            }
        }
        Ok(())
    }

    fn apply(&mut self, id: LogId, change: &Change) {
        let mut edit = |edit: &dyn Fn(&mut Replica)| {
            edit(Rc::make_mut(self.model.entry(id).or_default()));
            self.model.retain(|_, replica| !replica.checkpoints.is_empty());
            self.passed.push(self.model.clone());
            self.history.push(self.model.clone());
        };
        match change {
            Change::Reserve(_) | Change::KeepRoom(_) | Change::CheckpointPart { .. } => {}
            Change::Flush => {}
            Change::Append(entries) => {
                for entry in Held::all(id, entries) {
                    let index = entry.position.index;
                    edit(&|replica| replica.entries.retain(|held| held.position.index < index));
                    edit(&|replica| replica.entries.push(entry));
                }
            }
            Change::Vote(vote) => edit(&|replica| replica.vote = *vote),
            Change::Discard(from) => {
                edit(&|replica| replica.entries.retain(|held| held.position.index < *from))
            }
            Change::Commit(index) => edit(&|replica| replica.commit = replica.commit.max(index.0)),
            Change::Truncate(new) => edit(&|replica| {
                replica.checkpoints.push(new.clone());
                replica.commit = replica.commit.max(new.position.index.0);
                // No `Truncate` is that lazy. Forgetting keeps the model small.
                if replica.checkpoints.len() > 8 {
                    replica.checkpoints.remove(0);
                    replica.entries = replica.after(replica.checkpoints[0].position.index.0).into();
                }
            }),
            Change::Reset(new) => edit(&|replica| {
                (replica.checkpoints, replica.entries) = (vec![new.clone()], vec![]);
                replica.commit = new.position.index.0;
            }),
            Change::Prove => edit(&|replica| (replica.whole, replica.proven) = (true, true)),
            Change::Doubt => edit(&|replica| (replica.whole, replica.proven) = (false, false)),
            Change::Dismiss(_)
            | Change::SeededBy(_)
            | Change::Register(..)
            | Change::Identify(_)
            | Change::Upgrade(_)
            | Change::Provenance(_)
            | Change::Repair(_) => {
                unreachable!("none is drawn")
            }
            Change::Remove => edit(&|replica| *replica = Replica::default()),
        }
        if self.history.len() > 2 * HISTORY {
            self.history.drain(..HISTORY);
        }
    }

    fn end_process(&mut self, error: &LogError, so_far: Fault) -> Fault {
        let erasing = matches!(error, LogError::SyncFailed { source, .. } if source.kind() != ErrorKind::Interrupted);
        if self.rng.random() {
            self.disk.restart();
            if erasing && so_far == Fault::Kill { Fault::KillWhileErasing } else { so_far }
        } else {
            self.disk.power_loss();
            Fault::Reboot
        }
    }

    /// The mark stays, so the log has no excuse for calling a replica whole that lacks something.
    fn spoil(&mut self) -> Fault {
        self.disk.disarm();
        let files = self.disk.files();
        let (name, size) = &files[self.rng.random_range(0..files.len())];
        // A segment is empty if the process died making it.
        let size = (*size).max(1);
        match (self.rng.random_range(0..6), self.image.take()) {
            (0, Some((image, states))) => {
                self.disk.roll_back(&image);
                self.history = states;
                return Fault::RollBack;
            }
            (1, _) => self.disk.remove_file(name),
            (2, _) => self.disk.truncate_file(name, self.rng.random_range(0..size)),
            (3, _) => self.disk.spoil_sector(name, self.rng.random_range(0..size)),
            _ => self.disk.flip_bit(name, self.rng.random_range(0..size)),
        }
        Fault::Damage
    }

    /// Opens the log, perhaps dying at it, and checks what it found.
    fn start(&mut self, mut fault: Fault) -> Log {
        let spoiled = matches!(fault, Fault::Damage | Fault::RollBack);
        let mut has_lost_mark = false;
        let (log, recovered) = loop {
            if spoiled && self.dies_when_spoiled {
                self.disk.disarm();
                match self.rng.random_range(0..8) {
                    0 => self.disk.fail_next_sync(),
                    1..5 => self.disk.crash_after(self.rng.random_range(0..5)),
                    _ => {}
                }
            }
            if !spoiled && self.rng.random_bool(0.3) {
                self.disk.crash_after(self.rng.random_range(0..5));
            }
            let config = LogConfig { boot_id: BootId(self.rng.random()), ..config(CAPACITY) };
            let opened =
                Log::open(Arc::new(self.disk.clone()), config).and_then(|(mut log, mut found)| {
                    assert!(
                        spoiled || found.values().all(|it| it.damage.is_empty()),
                        "a crash did damage"
                    );
                    self.repair(&mut log, &mut found).map(|()| (log, found))
                });
            match opened {
                Ok(opened) => break opened,
                Err(_) if spoiled && self.dies_when_spoiled && self.disk.has_crashed() => {
                    self.disk.restart();
                }
                Err(LogError::SyncFailed { .. }) if spoiled && self.dies_when_spoiled => {
                    has_lost_mark = true;
                }
                Err(error) if self.disk.has_crashed() => fault = self.end_process(&error, fault),
                Err(LogError::SyncFailed { .. }) if !spoiled => fault = Fault::Reboot,
                Err(error) => panic!("{error}"),
            }
        };
        let found: Model = recovered
            .iter()
            .map(|(&id, found)| (id, Self::read_back(&log, id, found).into()))
            .collect();
        if spoiled {
            self.check_spoiled(&found, has_lost_mark);
        } else {
            self.check_crashed(&found, fault);
        }
        self.history.push(found.clone());
        (self.passed, self.model) = (vec![found.clone()], found);
        log
    }

    fn read_back(log: &Log, id: LogId, found: &Recovered) -> Replica {
        let base = found.checkpoint.position;
        let entries = read_all(log, id, base.index.0 + 1..=found.last.index.0);
        let mut term_starts: Vec<_> = entries.iter().map(|entry| entry.position).collect();
        assert_eq!(found.last, term_starts.last().copied().unwrap_or(base));
        term_starts.dedup_by_key(|position| position.term);
        assert_eq!(found.term_starts, term_starts);
        assert!((base.index..=found.last.index).contains(&found.commit));
        let counted: u64 = found.footprints.iter().map(|(_, sum)| sum).sum();
        let used: u64 = entries.iter().map(Entry::footprint).sum();
        assert!(counted == used || (counted > used && !found.damage.entries.is_empty()));
        Replica {
            vote: found.vote,
            commit: found.commit.0,
            whole: found.standing != Standing::Incomplete,
            proven: found.standing == Standing::Current,
            checkpoints: vec![found.checkpoint.clone()],
            entries: Held::all(id, &entries),
        }
    }

    /// All replicas together are as they were at one moment since the last confirmed write.
    fn check_crashed(&self, found: &Model, fault: Fault) {
        let is_found = |state: &Model| {
            state.keys().eq(found.keys())
                && state.iter().all(|(id, was)| was.holds(&found[id], false))
        };
        assert!(self.passed.iter().any(is_found), "the log lost or invented something");
        for (id, replica) in found {
            let mut proven =
                self.passed.iter().map(|state| state.get(id).is_some_and(|was| was.proven));
            if replica.proven {
                assert!(
                    fault != Fault::Reboot && proven.any(|proven| proven),
                    "{id} is not current"
                );
            } else {
                assert!(fault != Fault::Kill || !proven.all(|proven| proven), "{id} is current");
            }
        }
    }

    /// Each replica is all there, or says that it is not and holds only what it once held.
    /// Without its mark it cannot know that it is old, and must only not claim to be current.
    fn check_spoiled(&self, found: &Model, has_lost_mark: bool) {
        for (id, replica) in found {
            let now = self.model.get(id);
            if has_lost_mark {
                assert!(!replica.proven, "{id} is not current");
            } else if replica.proven {
                assert!(now.is_some_and(|now| now.proven && now.holds(replica, false)), "{id}");
            } else if replica.whole {
                assert!(
                    now.is_some_and(|now| (now.vote, now.last()) == (replica.vote, replica.last()))
                );
            }
            let mut past = self.history.iter().filter_map(|state| state.get(id)).chain(now);
            assert!(past.any(|was| was.holds(replica, true)), "{id} holds what it never held");
        }
    }
}

fn checkpoint_at(index: u64) -> Checkpoint {
    checkpoint(index, scattered(index) % 6000)
}

fn scattered(number: u64) -> usize {
    weir_types::crc32c(&number.to_le_bytes()) as usize
}

/// More states than fit in the segment that one fault can take.
const HISTORY: usize = 1500;
