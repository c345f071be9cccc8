//! Transactions, as `weir-transaction` has them: one transactional id, its coordinator and
//! two participants.
//!
//! Any request that was ever sent may arrive at any time, and again, and any answer may be lost. So may
//! a marker. Instances of the producer fence each other, transactions time out, and a participant
//! changes its leader or its shard. A log entry is one step, since Raft orders those. Left out:
//! disasters, and groups' members, which `stable_offsets` has.

mod coordinator;
mod participant;

use stateright::{Model, Property};

use self::coordinator::Coordinator;
use self::participant::{Enlistment, Participant};

const PARTICIPANTS: usize = 2;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Rule {
    /// A leader drops the answer to an enlistment if that transaction's marker has come since it asked.
    DropOvertakenAnswers,
    /// It also drops it if the participant has had another leader or shard since, even if it is back.
    DropAnswersAfterAnAbsence,
    /// A coordinator confirms that it leads, even for an enlistment that changes nothing.
    ConfirmEveryAnswer,
    /// A marker ends only the part that has its number.
    MatchMarkersByNumber,
    /// A write joins only a part of its own epoch.
    JoinOnlyOwnEpoch,
    /// A timeout raises the epoch.
    TimeoutsFence,
    /// An EndTxn of the last epoch is taken for a repeat only if an EndTxn raised that epoch.
    RepeatOnlyOwnEnd,
    /// In the classic protocol, nothing is added until the last transaction's markers are all in.
    AddAfterMarkers,
    /// Under KIP-890, EndTxn raises the epoch.
    EndsFence,
    /// A coordinator does not disown a transaction whose markers are on their way.
    OwnUntilMarked,
}

impl Rule {
    pub const ALL: [Self; 10] = [
        Self::DropOvertakenAnswers,
        Self::DropAnswersAfterAnAbsence,
        Self::ConfirmEveryAnswer,
        Self::MatchMarkersByNumber,
        Self::JoinOnlyOwnEpoch,
        Self::TimeoutsFence,
        Self::RepeatOnlyOwnEnd,
        Self::AddAfterMarkers,
        Self::EndsFence,
        Self::OwnUntilMarked,
    ];
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Protocol {
    /// With `late_ends`, an EndTxn may arrive after its producer has begun the next transaction.
    Classic {
        late_ends: bool,
    },
    Kip890,
}

#[derive(Clone, Debug)]
pub struct Transactions {
    pub protocol: Protocol,
    pub instances: usize,
    /// Of all instances together.
    pub transactions: usize,
    /// How often the first participant changes its leader or its shard.
    pub moves: u8,
    pub timeouts: u8,
    pub without: Vec<Rule>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Decision {
    Abort,
    Commit,
}

/// A bit for each participant, or for each transaction.
type Set = u8;

fn has(set: Set, member: usize) -> bool {
    set & 1 << member != 0
}

/// What its producer has done and heard. It writes once to each participant at most.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct Transaction {
    instance: usize,
    epoch: u8,
    sent: Set,
    acknowledged: Set,
    asked: Option<Decision>,
    is_answered: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct World {
    /// The epoch that each instance was last told.
    instances: Vec<u8>,
    transactions: Vec<Transaction>,
    coordinator: Coordinator,
    /// What a deposed leader of the coordinator's shard still has.
    deposed: Option<Coordinator>,
    participants: [Participant; PARTICIPANTS],
    moves: u8,
    timeouts: u8,
}

/// `of` is a transaction, and `to` and `at` are participants.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Step {
    Init,
    Begin {
        instance: usize,
    },
    /// In the classic protocol, an AddPartitionsToTxn comes first. That too may arrive again.
    Send {
        of: usize,
        to: usize,
    },
    Write {
        of: usize,
        to: usize,
        is_heard: bool,
    },
    Enlist {
        at: usize,
        leader: usize,
        is_deposed: bool,
    },
    Answer {
        at: usize,
    },
    AskToEnd {
        of: usize,
        decision: Decision,
    },
    End {
        of: usize,
        is_heard: bool,
    },
    TimeOut,
    Mark {
        number: u8,
        to: usize,
        is_heard: bool,
    },
    Disown {
        at: usize,
    },
    Move,
    Depose,
}

impl Transactions {
    fn keeps(&self, rule: Rule) -> bool {
        !self.without.contains(&rule)
    }

    fn is_classic(&self) -> bool {
        self.protocol != Protocol::Kip890
    }

    fn may_begin(&self, world: &World, instance: usize) -> bool {
        let last = world.transactions.iter().rfind(|it| it.instance == instance);
        // A classic client that gives up on a write takes a new epoch, as another instance would.
        let is_over =
            |it: &Transaction| it.is_answered && (it.acknowledged == it.sent || !self.is_classic());
        world.transactions.len() < self.transactions && last.is_none_or(is_over)
    }
}

impl Model for Transactions {
    type State = World;
    type Action = Step;

    fn init_states(&self) -> Vec<World> {
        vec![World { instances: vec![0], ..World::default() }]
    }

    fn actions(&self, world: &World, steps: &mut Vec<Step>) {
        steps.extend((world.instances.len() < self.instances).then_some(Step::Init));
        steps.extend((world.timeouts < self.timeouts).then_some(Step::TimeOut));
        steps.extend((world.moves < self.moves).then_some(Step::Move));
        steps.extend((!self.keeps(Rule::ConfirmEveryAnswer)).then_some(Step::Depose));
        let ready = (0..world.instances.len()).filter(|&it| self.may_begin(world, it));
        steps.extend(ready.map(|instance| Step::Begin { instance }));
        for (of, transaction) in world.transactions.iter().enumerate() {
            let &Transaction { sent, acknowledged, asked, is_answered, .. } = transaction;
            for to in 0..PARTICIPANTS {
                steps.extend((asked.is_none() || has(sent, to)).then_some(Step::Send { of, to }));
                if has(sent, to) {
                    steps.extend([true, false].map(|is_heard| Step::Write { of, to, is_heard }));
                }
            }
            if asked.is_none() && sent != 0 {
                steps.push(Step::AskToEnd { of, decision: Decision::Abort });
                let commit = Step::AskToEnd { of, decision: Decision::Commit };
                steps.extend((acknowledged == sent).then_some(commit));
            }
            let may_be_late = self.protocol != Protocol::Classic { late_ends: false };
            if asked.is_some() && (!is_answered || may_be_late) {
                steps.extend([true, false].map(|is_heard| Step::End { of, is_heard }));
            }
        }
        for at in 0..PARTICIPANTS {
            steps.extend([Step::Answer { at }, Step::Disown { at }]);
            for is_deposed in [false, true] {
                steps.extend([0, 1].map(|leader| Step::Enlist { at, leader, is_deposed }));
            }
            for number in 0..world.coordinator.decided.len() as u8 {
                steps.extend([true, false].map(|is_heard| Step::Mark { number, to: at, is_heard }));
            }
        }
    }

    fn next_state(&self, before: &World, step: Step) -> Option<World> {
        let mut world = before.clone();
        let World { instances, transactions, coordinator, participants, .. } = &mut world;
        match step {
            Step::Init => instances.extend(coordinator.init()),
            Step::Begin { instance } => {
                let epoch = instances[instance];
                transactions.push(Transaction { instance, epoch, ..Transaction::default() });
            }
            Step::Send { of, to } => {
                // Late requests open transactions of their own, so their number needs a bound.
                if self.is_classic() {
                    (coordinator.decided.len() <= self.transactions).then_some(())?;
                    coordinator.add(self, transactions[of].epoch, to)?;
                }
                transactions[of].sent |= 1 << to;
            }
            Step::Write { of, to, is_heard } => {
                let transaction = &mut transactions[of];
                let is_stored = participants[to].write(self, of, transaction.epoch);
                if is_stored && is_heard && transaction.asked.is_none() {
                    transaction.acknowledged |= 1 << to;
                }
            }
            Step::Enlist { at, leader, is_deposed } => {
                let Enlistment { epoch, number, .. } = participants[at].asking[leader].as_mut()?;
                number.is_none().then_some(())?;
                *number = match is_deposed {
                    true => Some(before.deposed.as_ref()?.number_with(*epoch, at)?),
                    false if self.is_classic() => coordinator.number_with(*epoch, at),
                    false => coordinator.add(self, *epoch, at),
                };
                participants[at].asking[leader].take_if(|it| it.number.is_none());
            }
            Step::Answer { at } => participants[at].take_answer(self)?,
            Step::AskToEnd { of, decision } => transactions[of].asked = Some(decision),
            Step::End { of, is_heard } => {
                let transaction = &mut transactions[of];
                let epoch = coordinator.end(self, transaction.epoch, transaction.asked?)?;
                if is_heard && !std::mem::replace(&mut transaction.is_answered, true) {
                    instances[transaction.instance] = epoch;
                }
            }
            Step::TimeOut => {
                coordinator.time_out(self)?;
                world.timeouts += 1;
            }
            Step::Mark { number, to, is_heard } => {
                let decided = &mut coordinator.decided[usize::from(number)];
                has(decided.participants, to).then_some(())?;
                participants[to].mark(self, number, decided.decision);
                decided.unmarked &= !(u8::from(is_heard) << to);
            }
            Step::Disown { at } => {
                let number = participants[at].part?.number;
                let is_open = coordinator.decided.len() == usize::from(number);
                let is_ending = self.keeps(Rule::OwnUntilMarked) && coordinator.owns(number, at);
                (!is_open && !is_ending).then_some(())?;
                participants[at].mark(self, number, Decision::Abort);
            }
            Step::Move => {
                participants[0].change_leader(self);
                world.moves += 1;
            }
            Step::Depose => world.deposed = before.deposed.clone().or(Some(coordinator.clone())),
        }
        (world != *before).then_some(world)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always("nothing is read unless it was committed", |_, w: &World| {
                w.each().all(|(of, it)| !w.is_read(of) || it.asked == Some(Decision::Commit))
            }),
            Property::always("no committed write is lost or torn off", |_, w: &World| {
                w.each().all(|(of, it)| {
                    let is_told = it.is_answered && it.asked == Some(Decision::Commit);
                    !(is_told || w.is_read(of)) || !w.is_dropped(of)
                })
            }),
            Property::always("no two instances have one epoch", |_, w: &World| {
                w.instances.is_sorted_by(|a, b| a < b)
            }),
            Property::always("every open part will get its marker", |_, w: &World| {
                let mut all = w.participants.iter().enumerate();
                all.all(|(at, it)| it.part.is_none_or(|part| w.coordinator.owns(part.number, at)))
            }),
            Property::sometimes("the last transaction is read in both", |m: &Self, w: &World| {
                w.participants.iter().all(|it| has(it.committed, m.transactions - 1))
            }),
            Property::sometimes("one is read, and one is dropped", |_, w: &World| {
                w.participants[0].committed != 0 && w.participants[0].aborted != 0
            }),
        ]
    }
}

impl World {
    fn each(&self) -> impl Iterator<Item = (usize, &Transaction)> {
        self.transactions.iter().enumerate()
    }

    fn is_read(&self, transaction: usize) -> bool {
        self.participants.iter().any(|it| has(it.committed, transaction))
    }

    fn is_dropped(&self, transaction: usize) -> bool {
        self.participants.iter().any(|it| has(it.aborted, transaction))
    }
}
