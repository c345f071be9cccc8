//! A follower that passes one connection's batches on to its leader, as `shard-machine/proxy` does.
//!
//! The network loses, repeats and reorders every message. The lead goes back and forth between two other
//! brokers, and each hears late that it is deposed. The follower may give its stream up at any moment.
//!
//! The batches have no sequence numbers, so no ledger hides a repeat or a reordering. A connection that gets these
//! promises cannot tell the follower from a leader, and idempotence is then the ledger's as before.
//! Left out: the time between an entry's proposal and its commit, and transactions.

use std::collections::{BTreeMap, BTreeSet};

use stateright::{Model, Property};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Rule {
    /// A leader takes only the next block of a stream.
    InSequence,
    /// It gives each stream a number of its own, and takes no block of another.
    NamedByTheLeader,
    /// It takes blocks only in the term in which their stream was opened.
    InItsTerm,
    /// It refuses the batches of a stream that is replaced.
    WithdrawWhenReplaced,
    /// And those of every stream when it steps down.
    WithdrawWhenDeposed,
    /// A follower that gives a stream up says that the fate of its batches is unknown.
    UnknownWhenGivenUp,
}

impl Rule {
    pub const ALL: [Self; 6] = [
        Self::InSequence,
        Self::NamedByTheLeader,
        Self::InItsTerm,
        Self::WithdrawWhenReplaced,
        Self::WithdrawWhenDeposed,
        Self::UnknownWhenGivenUp,
    ];
}

#[derive(Clone, Debug)]
pub struct Proxying {
    pub batches: u8,
    pub terms: u8,
    /// How many streams the follower asks for, and how many the leaders open.
    pub streams: u8,
    pub without: Vec<Rule>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Stream {
    term: u8,
    serial: u8,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Message {
    Open { term: u8, opening: u8 },
    Opened { opening: u8, stream: Stream },
    Block { stream: Stream, number: u8, batch: u8 },
    Result { stream: Stream, batch: u8, told: Told },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Told {
    Stored,
    Refused,
    Unknown,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct Broker {
    /// The term that it believes it leads.
    leads: Option<u8>,
    /// With the number of its next block.
    stream: Option<(Stream, u8)>,
    queue: Vec<(Stream, u8)>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct World {
    term: u8,
    log: Vec<u8>,
    brokers: [Broker; 2],
    opened: u8,
    network: BTreeSet<Message>,
    // The follower.
    opening: u8,
    is_opening: bool,
    stream: Option<(Stream, u8)>,
    sent: u8,
    told: BTreeMap<u8, Told>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Step {
    Open,
    Send,
    GiveUp,
    Deliver(Message),
    /// The batch at this place in the leader's queue is stored or refused.
    Judge(usize, Told),
    Elect,
    StepDown(u8),
}

impl World {
    fn leader_of(&mut self, term: u8) -> &mut Broker {
        &mut self.brokers[usize::from(term % 2)]
    }

    fn refuse_all(&mut self, term: u8) {
        for (stream, batch) in std::mem::take(&mut self.leader_of(term).queue) {
            self.network.insert(Message::Result { stream, batch, told: Told::Refused });
        }
    }

    fn was_told(&self, what: Told) -> impl Iterator<Item = &u8> {
        self.told.iter().filter(move |it| *it.1 == what).map(|it| it.0)
    }
}

impl Proxying {
    fn keeps(&self, rule: Rule) -> bool {
        !self.without.contains(&rule)
    }

    fn step_down(&self, world: &mut World, term: u8) {
        if world.leader_of(term).leads.take().is_some() && self.keeps(Rule::WithdrawWhenDeposed) {
            world.refuse_all(term);
        }
    }

    fn deliver(&self, world: &mut World, message: Message) -> Option<()> {
        match message {
            Message::Open { term, opening } => {
                (world.leader_of(term).leads == Some(term) && world.opened < self.streams)
                    .then_some(())?;
                world.opened += 1;
                if self.keeps(Rule::WithdrawWhenReplaced) {
                    world.refuse_all(term);
                }
                let serial =
                    if self.keeps(Rule::NamedByTheLeader) { world.opened } else { opening };
                let stream = Stream { term, serial };
                world.leader_of(term).stream = Some((stream, 0));
                world.network.insert(Message::Opened { opening, stream });
            }
            Message::Opened { opening, stream } => {
                (world.is_opening && world.opening == opening).then_some(())?;
                (world.is_opening, world.stream) = (false, Some((stream, 0)));
            }
            Message::Block { stream, number, batch } => {
                let broker = world.leader_of(stream.term);
                let (_, next) = broker.stream.as_mut().filter(|it| it.0 == stream)?;
                (number == *next || !self.keeps(Rule::InSequence)).then_some(())?;
                *next = number + 1;
                let in_term = |it| it == stream.term || !self.keeps(Rule::InItsTerm);
                if broker.leads.is_some_and(in_term) && broker.queue.len() < self.batches.into() {
                    broker.queue.push((stream, batch));
                } else {
                    world.network.insert(Message::Result { stream, batch, told: Told::Refused });
                }
            }
            Message::Result { stream, batch, told } => {
                world.stream.filter(|it| it.0 == stream)?;
                world.told.entry(batch).or_insert(told);
            }
        }
        Some(())
    }
}

impl Model for Proxying {
    type State = World;
    type Action = Step;

    fn init_states(&self) -> Vec<World> {
        let mut world = World { term: 1, ..World::default() };
        world.leader_of(1).leads = Some(1);
        vec![world]
    }

    fn actions(&self, world: &World, steps: &mut Vec<Step>) {
        let has_stream = world.stream.is_some();
        steps.extend((!has_stream && world.opening < self.streams).then_some(Step::Open));
        steps.extend((has_stream && world.sent < self.batches).then_some(Step::Send));
        steps.extend(has_stream.then_some(Step::GiveUp));
        steps.extend((world.term < self.terms).then_some(Step::Elect));
        steps.push(Step::StepDown(world.term - 1));
        for place in 0..self.batches.into() {
            steps.extend([Told::Stored, Told::Refused].map(|told| Step::Judge(place, told)));
        }
        steps.extend(world.network.iter().copied().map(Step::Deliver));
    }

    fn next_state(&self, before: &World, step: Step) -> Option<World> {
        let (mut world, term) = (before.clone(), before.term);
        match step {
            Step::Open => {
                (world.opening, world.is_opening) = (world.opening + 1, true);
                world.network.insert(Message::Open { term, opening: world.opening });
            }
            Step::Send => {
                let (stream, number) = world.stream?;
                world.network.insert(Message::Block { stream, number, batch: world.sent });
                (world.stream, world.sent) = (Some((stream, number + 1)), world.sent + 1);
            }
            Step::GiveUp => {
                let told = if self.keeps(Rule::UnknownWhenGivenUp) {
                    Told::Unknown
                } else {
                    Told::Refused
                };
                world.stream = None;
                (0..world.sent).for_each(|batch| _ = world.told.entry(batch).or_insert(told));
            }
            Step::Deliver(message) => self.deliver(&mut world, message)?,
            Step::Judge(place, told) => {
                let queue = &mut world.leader_of(term).queue;
                let (stream, batch) = *queue.get(place)?;
                // A connection whose batches are all answered may go on in a line that overtakes its last.
                queue[..place].iter().all(|it| it.0 != stream).then_some(())?;
                queue.remove(place);
                world.log.extend((told == Told::Stored).then_some(batch));
                world.network.insert(Message::Result { stream, batch, told });
            }
            Step::Elect => {
                world.term += 1;
                self.step_down(&mut world, term + 1);
                world.leader_of(term + 1).leads = Some(term + 1);
            }
            Step::StepDown(term) => self.step_down(&mut world, term),
        }
        (world != *before).then_some(world)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always("batches are stored once and in order (P3)", |_, w: &World| {
                w.log.is_sorted_by(|a, b| a < b)
            }),
            Property::always("a refused batch is never stored (I2)", |_, w: &World| {
                !w.was_told(Told::Refused).any(|it| w.log.contains(it))
            }),
            Property::always("an acknowledged batch is stored (P1)", |_, w: &World| {
                w.was_told(Told::Stored).all(|it| w.log.contains(it))
            }),
            Property::sometimes(
                "every batch is stored, in several terms",
                |m: &Self, w: &World| {
                    w.log.len() == usize::from(m.batches)
                        && w.stream.is_some_and(|it| it.0.term == m.terms)
                },
            ),
            Property::sometimes("a batch of unknown fate is stored", |_, w: &World| {
                w.was_told(Told::Unknown).any(|it| w.log.contains(it))
            }),
        ]
    }
}
