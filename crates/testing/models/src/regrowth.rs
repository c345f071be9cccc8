//! A log that a revival has left with one voter grows back to three, as `machine/voters.rs` does it.
//!
//! The survivor's disk is copied once while it is the only voter, and that copy is put back at any later
//! time. Any broker may be out of reach for any time, and the operator vouches whenever that is allowed.
//! Brokers 1 and 2 are the lost ones on empty disks, and 3 and 4 are new.
//! Left out: terms and entries, which `rejoining` has. Here a log is only its members.

use std::collections::BTreeSet;

use stateright::{Model, Property};

type Broker = u8;
const SURVIVOR: Broker = 0;
const OTHERS: [Broker; 4] = [1, 2, 3, 4];

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Rule {
    /// A client's write needs three voters.
    ThreeVoters,
    /// A sole voter promotes nobody until the archive has every registration.
    ArchiveFirst,
    /// Without a proof it stays mute, unless it knows every broker of the archive or reads of it there.
    AskTheArchive,
    /// Without a proof it waits for every broker that it knows.
    AskEveryBroker,
    /// It takes no vouch.
    NoVouch,
}

impl Rule {
    pub const ALL: [Self; 5] = [
        Self::ThreeVoters,
        Self::ArchiveFirst,
        Self::AskTheArchive,
        Self::AskEveryBroker,
        Self::NoVouch,
    ];
}

#[derive(Clone, Debug)]
pub struct Regrowth {
    pub without: Vec<Rule>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct Log {
    /// In order. The archive has the start of this list.
    registered: Vec<Broker>,
    voters: BTreeSet<Broker>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct World {
    /// On the survivor's disk.
    log: Log,
    is_mute: bool,
    copy: Option<Log>,
    /// Once the copy is back: the log as the other brokers have it.
    displaced: Option<Log>,
    archive: Vec<Broker>,
    /// The voters of the last write that was acknowledged before the rollback.
    written_on: BTreeSet<Broker>,
    /// The old disk has begun to lead without that write.
    has_overruled: bool,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Step {
    Register(Broker),
    Archive,
    Promote(Broker),
    Write,
    Copy,
    RollBack,
    /// The mute survivor hears from this broker that the log has other voters, and copies theirs.
    HearBetter(Broker),
    /// It hears only from the brokers that know no better.
    GoOnAlone,
    Vouch,
}

impl Regrowth {
    fn allows(&self, rule: Rule, is_kept: bool) -> bool {
        is_kept || self.without.contains(&rule)
    }

    fn is_possible(&self, world: &World, step: Step) -> bool {
        let World { log, archive, .. } = world;
        let knows_better =
            |it| world.displaced.as_ref().is_some_and(|log| log.voters.contains(&it));
        match step {
            Step::HearBetter(broker) => world.is_mute && knows_better(broker),
            Step::GoOnAlone => {
                let (newest, earlier) = archive.split_last().expect("it has the lost brokers");
                world.is_mute
                    && self.allows(
                        Rule::AskTheArchive,
                        log.registered.starts_with(earlier) && !knows_better(*newest),
                    )
                    && self.allows(
                        Rule::AskEveryBroker,
                        !log.registered.iter().copied().any(knows_better),
                    )
            }
            Step::Vouch => world.is_mute && self.allows(Rule::NoVouch, false),
            _ if world.is_mute => false,
            Step::Register(broker) => !log.registered.contains(&broker),
            Step::Archive => log.registered.starts_with(archive),
            Step::Promote(broker) => {
                log.registered.contains(&broker)
                    && log.voters.len() < 3
                    && self.allows(
                        Rule::ArchiveFirst,
                        log.voters.len() > 1 || log.registered == *archive,
                    )
            }
            Step::Write => {
                world.displaced.is_none() && self.allows(Rule::ThreeVoters, log.voters.len() == 3)
            }
            Step::Copy => world.displaced.is_none() && log.voters.len() == 1,
            Step::RollBack => world.copy.is_some(),
        }
    }
}

impl Model for Regrowth {
    type State = World;
    type Action = Step;

    fn init_states(&self) -> Vec<World> {
        vec![World {
            log: Log { registered: vec![1, 2], voters: [SURVIVOR].into() },
            is_mute: false,
            copy: None,
            displaced: None,
            archive: vec![1, 2],
            written_on: BTreeSet::new(),
            has_overruled: false,
        }]
    }

    fn actions(&self, world: &World, steps: &mut Vec<Step>) {
        use Step::*;
        let about_others =
            OTHERS.into_iter().flat_map(|it| [Register(it), Promote(it), HearBetter(it)]);
        let all = about_others.chain([Archive, Write, Copy, RollBack, GoOnAlone, Vouch]);
        steps.extend(all.filter(|&step| self.is_possible(world, step)));
    }

    fn next_state(&self, before: &World, step: Step) -> Option<World> {
        let mut it = before.clone();
        match step {
            Step::Register(broker) => it.log.registered.push(broker),
            Step::Archive => it.archive = it.log.registered.clone(),
            Step::Promote(broker) => _ = it.log.voters.insert(broker),
            Step::Write => it.written_on = it.log.voters.clone(),
            Step::Copy => it.copy = Some(it.log.clone()),
            Step::RollBack => {
                it.displaced = Some(std::mem::replace(&mut it.log, it.copy.take()?));
                it.is_mute = true;
            }
            Step::HearBetter(_) => (it.log, it.is_mute) = (it.displaced.clone()?, false),
            Step::GoOnAlone | Step::Vouch => {
                (it.is_mute, it.has_overruled) = (false, !it.written_on.is_empty());
            }
        }
        (it != *before).then_some(it)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always("no old disk leads without a write (P1)", |_, it: &World| {
                !it.has_overruled
            }),
            Property::sometimes("an old disk catches up with new brokers", |_, it: &World| {
                it.displaced.is_some() && !it.is_mute && it.written_on == [SURVIVOR, 3, 4].into()
            }),
            Property::sometimes("a current disk goes on after a reboot", |_, it: &World| {
                it.displaced.as_ref().is_some_and(|log| log.voters.len() == 1)
                    && it.log.voters.len() == 3
            }),
        ]
    }
}
