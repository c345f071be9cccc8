//! One move of a partition, as `weir-catalog` and the shards' leaders make it, among disasters.
//!
//! The target opens when the catalog commits the hand-over. The archive may lag for any time, and a
//! revived catalog goes on from any state since the archived one, while the old one may live on. Either
//! shard may be lost too. Any command that was ever sent may arrive at any time, at either catalog.
//! Left out: producers, leader epochs, and all that `sealing` has.

use std::collections::BTreeSet;

use stateright::{Model, Property};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Rule {
    /// A revived catalog puts a move in doubt, and does not cancel it.
    Doubt,
    /// Only a shard's word ends that doubt, and no cancellation.
    NoCancelInDoubt,
    /// The target gives the hand-over back before it takes a revived catalog's assignment.
    GiveBackFirst,
    /// It gives the source's last seal back with it.
    CarryTheSeal,
    /// A shard denies the hand-over only once it has taken a revived catalog's assignment.
    DenyAfterAdopting,
    /// The source hands nothing over to an older catalog than its assignment's.
    NoOlderCatalog,
    /// The source is not revived before the target has answered, or is revived.
    TargetFirst,
    /// If the target was lost in doubt, the next hand-over makes a hole.
    HoleForALostTarget,
    /// That hand-over is made anew, for the catalog's present incarnation.
    FreshHandOver,
    /// A source that is final waits for the catalog, however long that is down.
    FinalWaits,
}

impl Rule {
    pub const ALL: [Self; 10] = [
        Self::Doubt,
        Self::NoCancelInDoubt,
        Self::GiveBackFirst,
        Self::CarryTheSeal,
        Self::DenyAfterAdopting,
        Self::NoOlderCatalog,
        Self::TargetFirst,
        Self::HoleForALostTarget,
        Self::FreshHandOver,
        Self::FinalWaits,
    ];
}

#[derive(Clone, Debug)]
pub struct Moving {
    pub catalog_revivals: u8,
    pub without: Vec<Rule>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
enum Move {
    #[default]
    UnderWay,
    InDoubt,
    TargetLost,
    HandedOver {
        at_once: bool,
    },
    Cancelled,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum End {
    Source,
    Target,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Catalog {
    /// Its incarnation, and a count of its changes.
    version: (u8, u8),
    has_seal: bool,
    moving: Move,
    holes: u8,
    is_revived: [bool; 2],
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
enum Stage {
    #[default]
    Absent,
    Open,
    Frozen,
    Final,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Log {
    stage: Stage,
    adopted: (u8, u8),
    holes: u8,
    is_lost: bool,
    is_revived: bool,
    has_written: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Command {
    Seal,
    HandOver,
    HandOverAgain { incarnation: u8 },
    Cancel,
    GiveBack,
    Deny,
    Revive(End),
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct World {
    /// The archived state first, and the committed one last.
    states: Vec<Catalog>,
    /// The incarnation before, which has not heard of the revival.
    old: Option<Catalog>,
    logs: [Log; 2],
    /// With whether each may reach an older catalog than the one that is now the newest.
    sent: BTreeSet<(Command, bool)>,
    /// Who has used the first offset after so many holes.
    writers: BTreeSet<(u8, End, bool)>,
    has_dropped_records: bool,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Step {
    Write(End),
    Freeze,
    Thaw,
    Send(End, Command),
    HandOverToOld,
    Commit(Command),
    OldCommits(Command),
    Archive,
    Adopt { end: End, from_old: bool },
    Lose(End),
    ReviveCatalog { kept: usize },
}

impl World {
    fn catalog(&self) -> Catalog {
        self.states[self.states.len() - 1]
    }
}

impl Moving {
    fn keeps(&self, rule: Rule) -> bool {
        !self.without.contains(&rule)
    }

    fn apply(&self, before: Catalog, archived: Catalog, command: Command) -> Option<Catalog> {
        let mut it = before;
        let is_at_target = matches!(it.moving, Move::HandedOver { .. });
        let hands_over_again = command == Command::HandOverAgain { incarnation: it.version.0 }
            || (command == Command::HandOver && !self.keeps(Rule::FreshHandOver));
        match (command, it.moving) {
            (Command::Seal, _) if !it.is_revived[End::Source as usize] => it.has_seal = true,
            (Command::HandOver, Move::UnderWay) if it.has_seal => {
                it.moving = Move::HandedOver { at_once: true };
            }
            (_, Move::TargetLost) if it.has_seal && hands_over_again => {
                it.holes += u8::from(self.keeps(Rule::HoleForALostTarget));
                it.moving = Move::HandedOver { at_once: false };
            }
            (Command::Cancel, Move::InDoubt) if !self.keeps(Rule::NoCancelInDoubt) => {
                it.moving = Move::Cancelled;
            }
            (Command::Cancel, Move::UnderWay)
            | (Command::Deny, Move::InDoubt | Move::TargetLost) => it.moving = Move::Cancelled,
            (Command::GiveBack, Move::InDoubt) => {
                it.has_seal |= self.keeps(Rule::CarryTheSeal);
                it.moving = Move::HandedOver { at_once: true };
            }
            (Command::Revive(End::Source), Move::InDoubt) if self.keeps(Rule::TargetFirst) => {}
            (Command::Revive(End::Target), _) if is_at_target && archived.moving != it.moving => {}
            (Command::Revive(end), moving) if !it.is_revived[end as usize] => {
                it.is_revived[end as usize] = true;
                it.holes += u8::from(is_at_target == (end == End::Target));
                it.moving = match (end, moving) {
                    (End::Source, _) if !is_at_target => Move::Cancelled,
                    (End::Target, Move::InDoubt) => Move::TargetLost,
                    _ => moving,
                };
            }
            _ => {}
        }
        (it != before).then_some(Catalog { version: (it.version.0, it.version.1 + 1), ..it })
    }

    /// Returns whether the log has dropped records.
    fn adopt(&self, log: &mut Log, end: End, catalog: Catalog, archived: Catalog) -> Option<bool> {
        // A log begins only once its incarnation is archived.
        if archived.is_revived[end as usize] && !log.is_revived {
            *log = Log { is_revived: true, ..Log::default() };
        }
        let is_current = catalog.is_revived[end as usize] == log.is_revived;
        let must_give_back = (end, log.stage, catalog.moving)
            == (End::Target, Stage::Open, Move::InDoubt)
            && self.keeps(Rule::GiveBackFirst);
        if log.is_lost || !is_current || must_give_back || catalog.version < log.adopted {
            return None;
        }
        (log.adopted, log.holes) = (catalog.version, log.holes.max(archived.holes));
        let is_archived = catalog.moving == archived.moving;
        log.stage = match (end, catalog.moving, log.stage) {
            (End::Target, Move::HandedOver { at_once }, _) if at_once || is_archived => Stage::Open,
            (End::Target, ..) => Stage::Absent,
            (End::Source, Move::HandedOver { .. }, _) if is_archived => Stage::Absent,
            (End::Source, Move::Cancelled, _) => Stage::Open,
            (End::Source, _, Stage::Frozen) if catalog.has_seal => Stage::Final,
            (End::Source, _, stage) => stage,
        };
        Some(log.stage == Stage::Absent && log.has_written)
    }

    fn may_send(&self, world: &World, end: End, command: Command) -> bool {
        let (log, catalog) = (world.logs[end as usize], world.catalog());
        let has_adopted =
            log.adopted.0 == catalog.version.0 || !self.keeps(Rule::DenyAfterAdopting);
        match (end, command) {
            // A lost log's survivor may have the entry, or not.
            (End::Target, Command::GiveBack) => {
                log.stage == Stage::Open && catalog.moving == Move::InDoubt
            }
            _ if log.is_lost => false,
            (End::Source, Command::Seal) => log.stage == Stage::Frozen,
            (End::Source, Command::HandOver) => {
                log.stage == Stage::Final && catalog.moving == Move::UnderWay
            }
            (End::Source, Command::HandOverAgain { .. }) => {
                log.stage == Stage::Final && catalog.moving == Move::TargetLost && has_adopted
            }
            (End::Source, Command::Deny) => {
                let is_asked = matches!(catalog.moving, Move::InDoubt | Move::TargetLost);
                is_asked && has_adopted && log.stage != Stage::Final
            }
            (End::Target, Command::Deny) => {
                catalog.moving == Move::InDoubt && has_adopted && log.stage == Stage::Absent
            }
            _ => false,
        }
    }
}

impl Model for Moving {
    type State = World;
    type Action = Step;

    fn init_states(&self) -> Vec<World> {
        let logs = [Log { stage: Stage::Open, ..Log::default() }, Log::default()];
        vec![World { states: vec![Catalog::default()], logs, ..World::default() }]
    }

    fn actions(&self, world: &World, steps: &mut Vec<Step>) {
        steps.extend([Step::Freeze, Step::Thaw, Step::HandOverToOld, Step::Archive]);
        steps.extend([Step::Commit(Command::Cancel), Step::OldCommits(Command::Cancel)]);
        for end in [End::Source, End::Target] {
            steps.extend([Step::Write(end), Step::Lose(end)]);
            steps.extend([false, true].map(|from_old| Step::Adopt { end, from_old }));
            let again = Command::HandOverAgain { incarnation: world.catalog().version.0 };
            let commands =
                [Command::Seal, Command::HandOver, again, Command::GiveBack, Command::Deny];
            let due = commands.into_iter().filter(|&it| self.may_send(world, end, it));
            steps.extend(due.map(|it| Step::Send(end, it)));
            if world.logs[end as usize].is_lost {
                steps.push(Step::Commit(Command::Revive(end)));
            }
        }
        for &(command, reaches_old) in &world.sent {
            steps.push(Step::Commit(command));
            steps.extend(reaches_old.then_some(Step::OldCommits(command)));
        }
        if world.catalog().version.0 < self.catalog_revivals {
            steps.extend((0..world.states.len()).map(|kept| Step::ReviveCatalog { kept }));
        }
    }

    fn next_state(&self, before: &World, step: Step) -> Option<World> {
        let (mut world, catalog, archived) = (before.clone(), before.catalog(), before.states[0]);
        let source = &mut world.logs[End::Source as usize];
        match step {
            Step::Write(end) => {
                let log = &mut world.logs[end as usize];
                if log.stage == Stage::Open && !log.is_lost {
                    log.has_written = true;
                    world.writers.insert((log.holes, end, log.is_revived));
                }
            }
            // After a record, it would be another freeze, with another seal.
            Step::Freeze if source.stage == Stage::Open && !source.has_written => {
                source.stage = Stage::Frozen;
            }
            Step::Thaw
                if source.stage == Stage::Frozen
                    || (source.stage == Stage::Final && !self.keeps(Rule::FinalWaits)) =>
            {
                source.stage = Stage::Open;
            }
            Step::HandOverToOld
                if source.stage == Stage::Final
                    && (before.old?.version >= source.adopted
                        || !self.keeps(Rule::NoOlderCatalog)) =>
            {
                world.sent.insert((Command::HandOver, true));
            }
            Step::Freeze | Step::Thaw | Step::HandOverToOld => {}
            Step::Send(_, command) => _ = world.sent.insert((command, false)),
            Step::Commit(command) => world.states.push(self.apply(catalog, archived, command)?),
            Step::OldCommits(command) => {
                world.old = Some(self.apply(before.old?, Catalog::default(), command)?);
            }
            Step::Archive if before.states.len() > 1 => _ = world.states.remove(0),
            Step::Archive => {}
            Step::Adopt { end, from_old } => {
                let log = &mut world.logs[end as usize];
                world.has_dropped_records |= match before.old.filter(|_| from_old) {
                    Some(old) if old.version > log.adopted && !log.is_revived => {
                        self.adopt(log, end, old, Catalog::default())?
                    }
                    _ => self.adopt(log, end, catalog, archived)?,
                };
            }
            Step::Lose(end) => {
                let log = &mut world.logs[end as usize];
                log.is_lost = !log.is_revived;
            }
            Step::ReviveCatalog { kept } => {
                let mut revived = before.states[kept];
                revived.version = (catalog.version.0 + 1, 0);
                if revived.moving == Move::UnderWay {
                    let doubts = self.keeps(Rule::Doubt);
                    revived.moving = if doubts { Move::InDoubt } else { Move::Cancelled };
                }
                (world.states, world.old) = (vec![revived], Some(catalog));
                world.sent = before.sent.iter().map(|&(command, _)| (command, true)).collect();
            }
        }
        (world != *before).then_some(world)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always("no offset is used twice (P3)", |_, w: &World| {
                w.writers.iter().is_sorted_by(|a, b| a.0 < b.0)
            }),
            Property::always("a shard that is not lost keeps its records (P1)", |_, w: &World| {
                !w.has_dropped_records
            }),
            Property::always("the history has no gap (P3)", |_, w: &World| {
                w.catalog().has_seal || !matches!(w.catalog().moving, Move::HandedOver { .. })
            }),
            // A restore makes one more hole than the archive has.
            Property::always("a restore would skip every offset (P3)", |_, w: &World| {
                w.writers.iter().all(|it| it.0 <= w.states[0].holes)
            }),
            Property::sometimes("the target writes while nothing is archived", |_, w: &World| {
                w.logs[End::Target as usize].has_written && w.states[0] == Catalog::default()
            }),
            Property::sometimes("a lost target writes again", |_, w: &World| {
                w.catalog().moving == Move::HandedOver { at_once: false } && w.writers.len() == 2
            }),
        ]
    }
}
