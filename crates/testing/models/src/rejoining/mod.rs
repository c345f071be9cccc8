//! Raft with changes of membership, lost disks and rejoining (I12), as `weir-raft` does them.
//!
//! There is no network in the state. A request and its reply are one step, and what a delayed reply
//! would set off (winning, copying) is a later step; a message that is lost is a step not taken. A
//! deposed leader goes on leading until it hears a higher term. Left out: checkpoints, pre-votes
//! (which only prevent steps), and requests that outlive their sender's term or process.
//!
//! One disk is lost at a time: the next may go as soon as the last has its voice back. Only wipes
//! may overlap. Those can be seen, so the log may then stop, but must not go on without a commit.

mod cluster;
pub(crate) mod log;
mod replica;
mod responses;

use stateright::{Model, Property};

use cluster::Cluster;
use log::Set;
use replica::{Role, Voice};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Rule {
    /// A replica that cannot prove its disk current is mute.
    Mute,
    /// Only answers to a round that began after every voter had answered count.
    SecondRound,
    /// A leader that meets a new boot forgets what the last one told it.
    Fence,
    /// An answer waits for the disk, and so speaks of the whole log.
    WholeAnswer,
    /// No answer to an earlier boot or round is taken.
    Nonce,
    /// A replica that has rejoined counts as having voted in the highest term.
    SpentVote,
    /// The voters of a membership that may yet commit are asked too.
    AskPendingVoters,
    /// A learner that is being promoted gets nothing until the old voters mostly hold that entry.
    WithholdPromotion,
    /// And an entry of the leader's own term, so that they cannot lose it again.
    WithholdUntilOwnTerm,
    /// Nor does a mute learner copy that entry.
    AwaitOwnPromotion,
    /// Nor does what it held before count toward a commit.
    DiscountNewcomer,
    /// Nor does its vote stand in for one of the old voters'.
    ElectWithOldVoters,
    /// A learner that was let in early does not vote until it has caught up.
    Probation,
    /// A replica that drops its log keeps how far that was committed, and nobody rejoins with less.
    Tombstone,
    /// Two of four voters are a lost majority, since they could have removed a third.
    TwoOfFour,
    /// Only a change of voters in the best log shows that they have not.
    OnlyTheBestLogExcuses,
    /// A candidate that meets a new boot no longer counts the last one's vote.
    ForgetVote,
}

impl Rule {
    pub const ALL: [Self; 17] = [
        Self::Mute,
        Self::SecondRound,
        Self::Fence,
        Self::WholeAnswer,
        Self::Nonce,
        Self::SpentVote,
        Self::AskPendingVoters,
        Self::WithholdPromotion,
        Self::WithholdUntilOwnTerm,
        Self::AwaitOwnPromotion,
        Self::DiscountNewcomer,
        Self::ElectWithOldVoters,
        Self::Probation,
        Self::Tombstone,
        Self::TwoOfFour,
        Self::OnlyTheBestLogExcuses,
        Self::ForgetVote,
    ];
}

#[derive(Clone, Debug)]
pub struct Rejoining {
    pub replicas: usize,
    /// The first of the replicas vote at the start, and the very first leads in term 1.
    pub voters: usize,
    pub terms: u8,
    pub entries: u8,
    /// Of membership, in one log.
    pub changes: usize,
    /// Wipes and rollbacks.
    pub losses: u8,
    /// The losses are all wipes, and need not wait for one another.
    pub wipes_overlap: bool,
    /// Crashes and power cuts.
    pub restarts: u8,
    /// Of replicas that are no voters. Each may drop its log at any time after.
    pub dismissals: u8,
    pub without: Vec<Rule>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Step {
    Campaign(usize),
    Vote { by: usize, candidate: usize },
    Win(usize),
    Propose(usize),
    Promote { leader: usize, learner: usize },
    Remove { leader: usize, voter: usize },
    Sync(usize),
    Replicate { leader: usize, to: usize },
    Answer { by: usize, to: usize },
    AnswerOfOld { by: usize, to: usize },
    NotAVoter { leader: usize, learner: usize },
    Dismiss { leader: usize, peer: usize },
    DropLog(usize),
    Copy(usize),
    Crash(usize),
    CutPower(usize),
    Wipe(usize),
    RollBack { replica: usize, to: u8 },
}

impl Rejoining {
    fn keeps(&self, rule: Rule) -> bool {
        !self.without.contains(&rule)
    }

    fn faults(&self, cluster: &Cluster, at: usize, steps: &mut Vec<Step>) {
        if cluster.restarts < self.restarts {
            steps.extend([Step::Crash(at), Step::CutPower(at)]);
        }
        let others_are_whole = (0..self.replicas).all(|r| r == at || !cluster.replicas[r].is_lost);
        if cluster.losses < self.losses && self.wipes_overlap {
            steps.push(Step::Wipe(at));
        } else if cluster.losses < self.losses && others_are_whole {
            steps.push(Step::Wipe(at));
            let end = cluster.replicas[at].log.end;
            steps.extend((0..=end).map(|to| Step::RollBack { replica: at, to }));
        }
    }
}

impl Model for Rejoining {
    type State = Cluster;
    type Action = Step;

    fn init_states(&self) -> Vec<Cluster> {
        vec![Cluster::new(Set((1 << self.voters) - 1))]
    }

    fn actions(&self, cluster: &Cluster, steps: &mut Vec<Step>) {
        for at in 0..self.replicas {
            let replica = &cluster.replicas[at];
            let others = (0..self.replicas).filter(|&other| other != at);
            let has_room = replica.log.end < self.entries;
            match (replica.role, replica.voice) {
                (Role::Leader(_), _) => {
                    steps.push(Step::Sync(at));
                    steps.extend(has_room.then_some(Step::Propose(at)));
                    for other in others {
                        steps.push(Step::Replicate { leader: at, to: other });
                        steps.push(Step::NotAVoter { leader: at, learner: other });
                        if cluster.dismissals < self.dismissals {
                            steps.push(Step::Dismiss { leader: at, peer: other });
                        }
                        if has_room && replica.log.changes().count() < self.changes {
                            steps.push(Step::Promote { leader: at, learner: other });
                            steps.push(Step::Remove { leader: at, voter: other });
                        }
                    }
                }
                (role, Voice::Full) => {
                    steps.extend((replica.term < self.terms).then_some(Step::Campaign(at)));
                    if let Role::Candidate(_) = role {
                        steps.extend(others.map(|by| Step::Vote { by, candidate: at }));
                        steps.extend(has_room.then_some(Step::Win(at)));
                    }
                }
                (_, Voice::Asking(_)) => others.for_each(|by| {
                    steps.extend([Step::Answer { by, to: at }, Step::AnswerOfOld { by, to: at }]);
                }),
                (_, Voice::Copying { .. }) => steps.push(Step::Copy(at)),
                (_, Voice::Probation(_)) => {}
            }
            steps.extend(replica.is_dismissed.then_some(Step::DropLog(at)));
            self.faults(cluster, at, steps);
        }
    }

    fn next_state(&self, before: &Cluster, step: Step) -> Option<Cluster> {
        let mut after = *before;
        after.take(self, step)?;
        (after != *before).then_some(after)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always("no commit is lost (P1)", |_, c: &Cluster| c.keeps_commits()),
            Property::always("none rejoins once a commit is gone", |model: &Self, c: &Cluster| {
                !model.wipes_overlap || c.stops_without_a_commit()
            }),
            Property::always("a term has one leader", |_, c: &Cluster| !c.had_two_leaders),
            Property::sometimes("every fault is survived", |model: &Self, c: &Cluster| {
                let is_whole = c.replicas.iter().all(|replica| !replica.is_lost);
                let has_changed = c.committed.changes().count() == model.changes;
                let has_had_all = c.losses == model.losses && c.dismissals == model.dismissals;
                is_whole && has_changed && has_had_all && c.committed.last().term > 1
            }),
        ]
    }
}
