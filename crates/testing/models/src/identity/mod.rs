//! One broker id with two disks and two live processes, and the clean reboot (I12).
//!
//! Three brokers hold a log. Broker 1 may get a second process, on an empty disk or on a copy, and
//! the first never has to stop: a process that is down is one that takes no step. Any message may
//! reach either. As in `rejoining`, a request and its reply are one step. What that model checks is
//! cut short here: logs are copied and synced in one step, and there is one promotion at most.

mod cluster;
mod process;

use stateright::{Model, Property};

use self::cluster::Cluster;
use self::process::Role;

/// The places of broker 1's two processes. The others' places are their ids.
const FIRST: usize = 1;
const SECOND: usize = 3;
const PLACES: usize = 4;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Rule {
    /// A voter that rejoins registers a new id for its disk.
    NewId,
    /// And then asks every voter again, so that each has stored it.
    AskAgain,
    /// A registration survives a crash of the voter that heard of it.
    Durable,
    /// The registry rides on every message, and not only on a rejoining voter's questions.
    Spread,
    /// A voter is heard only from its registered disk.
    IgnoreOthers,
    /// A replica that hears that it is superseded goes mute.
    GoMute,
    /// A superseded disk answers as a lost one.
    AnswerAsLost,
    /// A learner takes a new id whenever it is let in, and its promotion registers that.
    RegisterLearner,
    /// The proof of a clean stop can be claimed once.
    ClaimOnce,
    /// After a clean stop, the mark proves nothing.
    GiveUpMark,
    /// A claim is of no use once the rejoin has registered a new id.
    ClaimBeforeRegistering,
}

impl Rule {
    pub const ALL: [Self; 11] = [
        Self::NewId,
        Self::AskAgain,
        Self::Durable,
        Self::Spread,
        Self::IgnoreOthers,
        Self::GoMute,
        Self::AnswerAsLost,
        Self::RegisterLearner,
        Self::ClaimOnce,
        Self::GiveUpMark,
        Self::ClaimBeforeRegistering,
    ];
}

#[derive(Clone, Debug)]
pub struct Identity {
    /// Broker 1 begins as a learner, and may be promoted.
    pub is_learner: bool,
    pub terms: u8,
    pub entries: u8,
    /// How many new ids may be drawn. Without a bound, two processes could take turns for ever.
    pub rejoins: u8,
    /// Of any process.
    pub crashes: u8,
    /// Of broker 1.
    pub clean_stops: u8,
    /// Of broker 0's disk, once broker 1's replacement is whole.
    pub wipes: u8,
    pub without: Vec<Rule>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Step {
    Campaign(usize),
    Vote {
        by: usize,
        candidate: usize,
    },
    Propose(usize),
    Promote(usize),
    Replicate {
        leader: usize,
        to: usize,
    },
    Answer {
        by: usize,
        to: usize,
    },
    /// Ends a round of asking: it registers, or takes the best log and its voice.
    Weigh(usize),
    NotAVoter {
        leader: usize,
        learner: usize,
    },
    Crash(usize),
    StopCleanly(usize),
    Claim(usize),
    UseMark(usize),
    StartOnAnEmptyDisk,
    StartOnACopy,
    Wipe,
}

impl Identity {
    fn keeps(&self, rule: Rule) -> bool {
        !self.without.contains(&rule)
    }
}

fn id_at(place: usize) -> usize {
    if place == SECOND { FIRST } else { place }
}

impl Model for Identity {
    type State = Cluster;
    type Action = Step;

    /// Ids are random, so of two registrations that tie, either may be the greater.
    fn init_states(&self) -> Vec<Cluster> {
        let leaders = if self.is_learner { 0..1 } else { 0..2 };
        let both = |leader| [true, false].map(|ids_rise| Cluster::new(self, leader, ids_rise));
        leaders.flat_map(both).collect()
    }

    fn actions(&self, cluster: &Cluster, steps: &mut Vec<Step>) {
        let places = 0..PLACES - usize::from(!cluster.has_second);
        for at in places.clone() {
            let process = &cluster.processes[at];
            let others = places.clone().filter(|&other| id_at(other) != id_at(at));
            match process.role {
                Role::Mute(_) => {
                    steps.extend(others.map(|by| Step::Answer { by, to: at }));
                    steps.extend([Step::Weigh(at), Step::Claim(at), Step::UseMark(at)]);
                    continue;
                }
                Role::Leader(_) => {
                    steps.extend([Step::Propose(at), Step::Promote(at)]);
                    for other in others {
                        steps.push(Step::Replicate { leader: at, to: other });
                        steps.push(Step::NotAVoter { leader: at, learner: other });
                    }
                }
                Role::Candidate => {
                    steps.push(Step::Campaign(at));
                    steps.extend(others.map(|by| Step::Vote { by, candidate: at }));
                }
                Role::Follower => steps.push(Step::Campaign(at)),
            }
            steps.extend((cluster.crashes < self.crashes).then_some(Step::Crash(at)));
            let may_stop = id_at(at) == FIRST && cluster.clean_stops < self.clean_stops;
            steps.extend(may_stop.then_some(Step::StopCleanly(at)));
        }
        if !cluster.has_second {
            steps.extend([Step::StartOnAnEmptyDisk, Step::StartOnACopy]);
        }
        steps.extend((cluster.wipes < self.wipes).then_some(Step::Wipe));
    }

    fn next_state(&self, before: &Cluster, step: Step) -> Option<Cluster> {
        let mut after = *before;
        after.take(self, step)?;
        (after != *before).then_some(after)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always("no commit is lost (P1)", |_, c: &Cluster| c.keeps_commits()),
            Property::always("a term has one leader", |_, c: &Cluster| !c.had_two_leaders),
            Property::sometimes("the second process leads", |model: &Self, c: &Cluster| {
                let has_had_all = c.wipes == model.wipes && c.clean_stops == model.clean_stops;
                has_had_all && matches!(c.processes[SECOND].role, Role::Leader(_))
            }),
            Property::sometimes("a clean stop is claimed", |model: &Self, c: &Cluster| {
                model.clean_stops == 0 || c.claimed > 0
            }),
        ]
    }
}
