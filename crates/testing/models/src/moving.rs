//! A partition's move, whose target opens it before the hand-over is archived, as `catalog/doubtful_moves.rs` has it.
//!
//! The catalog is lost with any part of its backlog, up to twice, and the lost one may go on by itself. Either shard
//! is lost with its unsealed records. Every command may arrive any number of times, however late.
//! Left out: leader epochs, and moves between more than two shards. A shard's own log is taken to be linearizable.

use std::collections::BTreeSet;

use stateright::{Model, Property};

const CATALOG_LOSSES: u8 = 2;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Rule {
    /// A revived catalog cancels no move on its own.
    AskTheTarget,
    /// A target that has opened the partition adopts no assignment that has lost the hand-over.
    HoldAssignments,
    /// A shard answers only once it can no longer adopt an assignment of the lost catalog.
    AdoptFirst,
    /// The source goes on only once that is archived.
    ArchiveTheReturn,
    /// A partition that comes back from a lost target skips a hole.
    SkipAHole,
    /// The source is not revived while the target may have the partition.
    TargetFirst,
    /// The source keeps the partition until the hand-over is archived.
    SourceKeepsIt,
    /// A hand-over is given back only with a seal, which has the producers and the open transactions.
    SealFirst,
}

impl Rule {
    pub const ALL: [Self; 8] = [
        Self::AskTheTarget,
        Self::HoldAssignments,
        Self::AdoptFirst,
        Self::ArchiveTheReturn,
        Self::SkipAHole,
        Self::TargetFirst,
        Self::SourceKeepsIt,
        Self::SealFirst,
    ];
}

#[derive(Clone, Debug)]
pub struct Moving {
    pub without: Vec<Rule>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
enum Move {
    #[default]
    Leaving,
    HandedOver {
        has_producers: bool,
    },
    InDoubt,
    Opened,
    TargetLost,
    Returning,
    Cancelled,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Catalog {
    moving: Move,
    holes: u8,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
enum Stay {
    #[default]
    Absent,
    Open,
    Final,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Shard {
    stay: Stay,
    /// The catalog's incarnation, as of the last assignment.
    adopted: u8,
    holes: u8,
    /// Acknowledged, and not sealed.
    has_records: bool,
    is_revived: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Word {
    HandOver,
    Opened,
    NeverOpened,
    Released,
    NeverReleased,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct World {
    /// As the archive has it, and then after each command of the backlog.
    catalog: Vec<Catalog>,
    incarnation: u8,
    /// The one before, which archives nothing.
    lost: Option<Vec<Catalog>>,
    source: Shard,
    target: Shard,
    said: BTreeSet<Word>,
    /// For each log that has given out offsets: after how many holes, whether it is the target's, and is revived.
    writers: BTreeSet<(u8, bool, bool)>,
    has_dropped_records: bool,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Step {
    Archive,
    Cancel,
    /// The source freezes the partition, and its seal is archived.
    Release,
    Say(Word),
    Hear(Word),
    Adopt {
        is_target: bool,
        from_lost: bool,
    },
    Write {
        is_target: bool,
    },
    SealTarget,
    /// A survivor of the target has the arrival in an entry that may have been replaced.
    Salvage,
    Revive {
        is_target: bool,
    },
    LoseTheCatalog,
    LostOneHandsOver,
    LostOneCancels,
}

const HANDED_OVER: Move = Move::HandedOver { has_producers: true };

impl Move {
    fn is_handed_over(self) -> bool {
        matches!(self, Self::HandedOver { .. })
    }

    fn awaits_the_target(self) -> bool {
        matches!(self, Self::InDoubt | Self::Opened)
    }
}

impl World {
    fn now(&self) -> Catalog {
        self.catalog[self.catalog.len() - 1]
    }

    fn commit(&mut self, moving: Move, makes_a_hole: bool) {
        self.catalog.push(Catalog { moving, holes: self.now().holes + u8::from(makes_a_hole) });
    }

    fn shard(&mut self, is_target: bool) -> &mut Shard {
        if is_target { &mut self.target } else { &mut self.source }
    }
}

fn only_if(condition: bool) -> Option<()> {
    condition.then_some(())
}

impl Moving {
    fn has(&self, rule: Rule) -> bool {
        !self.without.contains(&rule)
    }

    fn may_say(&self, it: &World, word: Word) -> bool {
        let (World { source, target, .. }, moving) = (it, it.now().moving);
        let knows = |shard: &Shard| shard.adopted == it.incarnation || !self.has(Rule::AdoptFirst);
        let is_source_asked = moving == Move::TargetLost && knows(source);
        match word {
            Word::HandOver => source.stay == Stay::Final,
            Word::Opened => moving == Move::InDoubt && target.stay == Stay::Open,
            Word::NeverOpened => {
                moving.awaits_the_target() && knows(target) && target.stay == Stay::Absent
            }
            Word::Released => is_source_asked && source.stay == Stay::Final,
            Word::NeverReleased => is_source_asked && source.stay != Stay::Final,
        }
    }

    fn hear(&self, it: &mut World, word: Word) -> Option<()> {
        let next = match (it.now().moving, word) {
            (Move::Leaving, Word::HandOver) => HANDED_OVER,
            (Move::InDoubt, Word::Opened) if self.has(Rule::SealFirst) => Move::Opened,
            (Move::InDoubt, Word::Opened) => Move::HandedOver { has_producers: false },
            (Move::InDoubt | Move::Opened, Word::NeverOpened)
            | (Move::TargetLost, Word::Released | Word::NeverReleased) => Move::Returning,
            _ => return None,
        };
        it.commit(next, word == Word::Released && self.has(Rule::SkipAHole));
        Some(())
    }

    fn adopt(&self, it: &mut World, is_target: bool, from_lost: bool) -> Option<()> {
        let catalog = if from_lost { it.lost.as_ref()? } else { &it.catalog };
        let (archived, moving) = (catalog[0], catalog.last()?.moving);
        let (incarnation, before) = (it.incarnation - u8::from(from_lost), *it.shard(is_target));
        let holds = is_target && before.stay == Stay::Open && moving.awaits_the_target();
        only_if(before.adopted <= incarnation && !(holds && self.has(Rule::HoldAssignments)))?;
        let told_to_the_source =
            if self.has(Rule::SourceKeepsIt) { archived.moving } else { moving };
        let stay = match is_target {
            true if moving.is_handed_over() => Stay::Open,
            true => Stay::Absent,
            false if told_to_the_source.is_handed_over() => Stay::Absent,
            false if moving == Move::Cancelled || before.stay == Stay::Absent => Stay::Open,
            false => before.stay,
        };
        it.has_dropped_records |=
            before.has_records && (stay == Stay::Absent || archived.holes > before.holes);
        *it.shard(is_target) =
            Shard { stay, adopted: incarnation, holes: archived.holes, ..before };
        Some(())
    }

    /// The next log takes no records before its revival is archived, so here those are one step.
    fn revive(&self, it: &mut World, is_target: bool) -> Option<()> {
        let moving = it.now().moving;
        let waits = !is_target && moving.awaits_the_target() && self.has(Rule::TargetFirst);
        only_if(!waits && !it.shard(is_target).is_revived)?;
        let next = match is_target {
            true if moving.awaits_the_target() => Move::TargetLost,
            false if !moving.is_handed_over() => Move::Cancelled,
            _ => moving,
        };
        it.commit(next, is_target == moving.is_handed_over());
        it.catalog = vec![it.now()];
        *it.shard(is_target) = Shard { is_revived: true, ..Shard::default() };
        self.adopt(it, is_target, false)
    }
}

impl Model for Moving {
    type State = World;
    type Action = Step;

    fn init_states(&self) -> Vec<World> {
        let source = Shard { stay: Stay::Open, ..Shard::default() };
        vec![World { catalog: vec![Catalog::default()], source, ..World::default() }]
    }

    fn actions(&self, _: &World, steps: &mut Vec<Step>) {
        use {Step::*, Word::*};
        steps.extend([
            Archive,
            Cancel,
            Release,
            SealTarget,
            Salvage,
            LoseTheCatalog,
            LostOneHandsOver,
            LostOneCancels,
        ]);
        for word in [HandOver, Opened, NeverOpened, Released, NeverReleased] {
            steps.extend([Say(word), Hear(word)]);
        }
        for is_target in [false, true] {
            steps.extend([Write { is_target }, Revive { is_target }]);
            steps.extend([false, true].map(|from_lost| Adopt { is_target, from_lost }));
        }
    }

    fn next_state(&self, before: &World, step: Step) -> Option<World> {
        let (mut it, moving) = (before.clone(), before.now().moving);
        match step {
            Step::Archive => {
                only_if(it.catalog.len() > 1)?;
                it.catalog.remove(0);
            }
            Step::Cancel => {
                let is_archived =
                    it.catalog[0].moving == moving || !self.has(Rule::ArchiveTheReturn);
                only_if(moving == Move::Leaving || (moving == Move::Returning && is_archived))?;
                it.commit(Move::Cancelled, false);
            }
            Step::Release => {
                only_if(it.source.stay == Stay::Open && moving != Move::Cancelled)?;
                (it.source.stay, it.source.has_records) = (Stay::Final, false);
                // The hand-over is at the sealed end, which is past these offsets.
                it.writers.retain(|&(_, is_target, _)| is_target);
            }
            Step::Say(word) => {
                only_if(self.may_say(&it, word))?;
                it.said.insert(word);
            }
            Step::Hear(word) => self.hear(&mut it, *before.said.get(&word)?)?,
            Step::Adopt { is_target, from_lost } => self.adopt(&mut it, is_target, from_lost)?,
            Step::Write { is_target } => {
                let shard = it.shard(is_target);
                only_if(shard.stay == Stay::Open)?;
                shard.has_records = true;
                let writer = (shard.holes, is_target, shard.is_revived);
                it.writers.insert(writer);
            }
            Step::SealTarget => {
                only_if(moving == Move::Opened && it.target.stay == Stay::Open)?;
                it.commit(HANDED_OVER, false);
            }
            Step::Salvage => {
                only_if(it.lost.as_ref()?.last()?.moving.is_handed_over())?;
                it.said.insert(Word::Opened);
            }
            Step::Revive { is_target } => self.revive(&mut it, is_target)?,
            Step::LoseTheCatalog => {
                only_if(it.incarnation < CATALOG_LOSSES)?;
                let mut revived = it.catalog[0];
                if revived.moving == Move::Leaving {
                    revived.moving =
                        if self.has(Rule::AskTheTarget) { Move::InDoubt } else { Move::Cancelled };
                }
                it.lost = Some(std::mem::replace(&mut it.catalog, vec![revived]));
                it.incarnation += 1;
            }
            Step::LostOneHandsOver | Step::LostOneCancels => {
                let cancels = step == Step::LostOneCancels;
                only_if(cancels || it.said.contains(&Word::HandOver))?;
                let lost = it.lost.as_mut()?;
                let last = *lost.last().filter(|it| it.moving == Move::Leaving)?;
                lost.push(Catalog {
                    moving: if cancels { Move::Cancelled } else { HANDED_OVER },
                    ..last
                });
            }
        }
        (it != *before).then_some(it)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always("a shard that survives keeps its records (P1)", |_, it: &World| {
                !it.has_dropped_records
            }),
            Property::always("no offset is given out twice (P3)", |_, it: &World| {
                BTreeSet::from_iter(it.writers.iter().map(|it| it.0)).len() == it.writers.len()
            }),
            Property::always(
                "the bucket has the producers and the open transactions (P3)",
                |_, it: &World| it.catalog[0].moving != Move::HandedOver { has_producers: false },
            ),
            Property::sometimes(
                "the target takes records without the bucket (P8)",
                |_, it: &World| it.target.has_records && it.catalog[0].moving == Move::Leaving,
            ),
            Property::sometimes("a hand-over is given back", |_, it: &World| {
                it.target.has_records
                    && it.catalog[0].moving == Move::Opened
                    && it.now().moving == HANDED_OVER
            }),
            Property::sometimes(
                "the source goes on after the target's lost records",
                |_, it: &World| it.writers == [(0, true, false), (1, false, false)].into(),
            ),
        ]
    }
}
