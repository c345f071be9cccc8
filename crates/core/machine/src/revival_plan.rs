//! What a revival keeps and gives up, as its dry run found it and the operator accepted it.
//!
//! Invariant (P1): no revival begins that gives up more than its plan names. A plan is a bound and
//! not a fingerprint, so it still holds when a broker returns or a better copy turns up.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::str::FromStr;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use weir_types::{BrokerId, Incarnation, ShardId};

/// A step of a revival that has failed is taken again after this long.
pub const TRY_AGAIN_AFTER: Duration = Duration::from_millis(500);
pub const UNSURE_OF_THE_BUCKET: &str =
    "it waits for the other brokers to agree that it has the right bucket";

/// What is left of a log that has no leader, as one broker sees it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stakes {
    /// `None` for the catalog.
    pub shard: Option<ShardId>,
    pub incarnation: Incarnation,
    pub up: Vec<Candidate>,
    /// The brokers that are down or cut off, and may have a copy.
    pub down: BTreeSet<BrokerId>,
}

/// A broker that a revival could go on from.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Candidate {
    pub broker: BrokerId,
    /// Zero if it has no copy.
    pub keeps: CopyEnd,
    /// How many of the entries that the last leader reported it does not have.
    pub lacks: u64,
}

/// A shard's last entry. Only what is committed is kept of the catalog, so that has its version
/// as the index, and no term. Of two copies, the one with the greater end is better.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct CopyEnd {
    pub term: u64,
    pub index: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RevivalPlan {
    /// `None` for the catalog.
    pub shard: Option<ShardId>,
    /// The one that is given up, so that asking twice revives once.
    pub incarnation: Incarnation,
    pub from: BrokerId,
    /// At least so much is kept.
    pub keeps: CopyEnd,
    /// At most so many reported entries are given up.
    pub lacks: u64,
    /// These were down, and are given up with whatever they hold.
    pub gone: BTreeSet<BrokerId>,
    /// These were up with better copies, which the operator chose to pass over.
    pub despite: BTreeSet<BrokerId>,
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum PlanRefusal {
    #[error("the plan is for incarnation {planned}, and the log is in incarnation {present}")]
    OtherIncarnation { planned: Incarnation, present: Incarnation },
    #[error("broker {0} is down, and the plan does not give up its copy; start or reconnect it")]
    NotGivenUp(BrokerId),
    #[error("the survivor's copy now ends at {present}, and the plan keeps {planned}")]
    KeepsLess { planned: CopyEnd, present: CopyEnd },
    #[error("the survivor now lacks {present} entries, and the plan gives up only {planned}")]
    LacksMore { planned: u64, present: u64 },
    #[error("broker {0} now has a better copy")]
    BetterCopy(BrokerId),
}

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
#[error("that is no plan; give it exactly as --dry-run has printed it")]
pub struct MalformedPlan;

impl Stakes {
    pub fn plan(&self, from: BrokerId) -> RevivalPlan {
        RevivalPlan {
            shard: self.shard,
            incarnation: self.incarnation,
            from,
            keeps: self.end_of(from),
            lacks: self.lacked_by(from),
            gone: self.down.clone(),
            despite: self.better_than(from).collect(),
        }
    }

    /// The broker with the best copy. That is `preferred`, unless another has more.
    pub fn best_or(&self, preferred: BrokerId) -> BrokerId {
        self.better_than(preferred).max_by_key(|&it| self.end_of(it)).unwrap_or(preferred)
    }

    fn end_of(&self, broker: BrokerId) -> CopyEnd {
        self.of(broker).map(|it| it.keeps).unwrap_or_default()
    }

    fn lacked_by(&self, broker: BrokerId) -> u64 {
        self.of(broker).map_or(0, |it| it.lacks)
    }

    fn of(&self, broker: BrokerId) -> Option<&Candidate> {
        self.up.iter().find(|it| it.broker == broker)
    }

    fn better_than(&self, broker: BrokerId) -> impl Iterator<Item = BrokerId> {
        let end = self.end_of(broker);
        self.up.iter().filter(move |it| it.keeps > end).map(|it| it.broker)
    }
}

impl RevivalPlan {
    /// The broker that is to carry it out. That is `from`, unless a better copy has turned up.
    pub fn survivor(&self, now: &Stakes) -> BrokerId {
        self.better_than(self.from, now).unwrap_or(self.from)
    }

    /// Whether a revival from `survivor`, which sees these stakes, stays within the plan.
    pub fn check(&self, survivor: BrokerId, now: &Stakes) -> Result<(), PlanRefusal> {
        assert_eq!(self.shard, now.shard, "a plan is held against its own log");
        let (keeps, lacks) = (now.end_of(survivor), now.lacked_by(survivor));
        if now.incarnation != self.incarnation {
            Err(PlanRefusal::OtherIncarnation {
                planned: self.incarnation,
                present: now.incarnation,
            })
        } else if let Some(&broker) = now.down.difference(&self.gone).next() {
            Err(PlanRefusal::NotGivenUp(broker))
        } else if keeps < self.keeps {
            Err(PlanRefusal::KeepsLess { planned: self.keeps, present: keeps })
        } else if let Some(broker) = self.better_than(survivor, now) {
            Err(PlanRefusal::BetterCopy(broker))
        } else if lacks > self.lacks {
            Err(PlanRefusal::LacksMore { planned: self.lacks, present: lacks })
        } else {
            Ok(())
        }
    }

    fn better_than(&self, broker: BrokerId, now: &Stakes) -> Option<BrokerId> {
        let better = now.better_than(broker).filter(|it| !self.despite.contains(it));
        better.max_by_key(|&it| now.end_of(it))
    }
}

/// One word that needs no quotes in a shell, as in `shard=4/incarnation=0/from=2/keeps=7.905/lacks=0/gone=0,1`.
impl fmt::Display for RevivalPlan {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { shard, incarnation, from, keeps, lacks, gone, despite } = self;
        let log = shard.map_or("catalog".into(), |id| format!("shard={id}"));
        write!(f, "{log}/incarnation={incarnation}/from={from}/keeps={keeps}/lacks={lacks}")?;
        for (name, brokers) in [("gone", gone), ("despite", despite)] {
            if !brokers.is_empty() {
                let ids = Vec::from_iter(brokers.iter().map(BrokerId::to_string));
                write!(f, "/{name}={}", ids.join(","))?;
            }
        }
        Ok(())
    }
}

impl fmt::Display for CopyEnd {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}.{}", self.term, self.index)
    }
}

impl FromStr for RevivalPlan {
    type Err = MalformedPlan;

    fn from_str(text: &str) -> Result<Self, MalformedPlan> {
        let fields = BTreeMap::from_iter(text.split('/').filter_map(|it| it.split_once('=')));
        let brokers = |name| {
            let ids = fields.get(name).into_iter().flat_map(|list| list.split(','));
            ids.map(|id| id.parse().ok().map(BrokerId)).collect::<Option<_>>()
        };
        let read = || {
            let (term, index) = fields.get("keeps")?.split_once('.')?;
            Some(Self {
                shard: fields.get("shard").map(|it| it.parse().map(ShardId)).transpose().ok()?,
                incarnation: Incarnation(fields.get("incarnation")?.parse().ok()?),
                from: BrokerId(fields.get("from")?.parse().ok()?),
                keeps: CopyEnd { term: term.parse().ok()?, index: index.parse().ok()? },
                lacks: fields.get("lacks")?.parse().ok()?,
                gone: brokers("gone")?,
                despite: brokers("despite")?,
            })
        };
        // A field that is misspelt or repeated must not be passed over.
        read().filter(|plan| plan.to_string() == text).ok_or(MalformedPlan)
    }
}

#[cfg(test)]
mod tests {
    use weir_types::sample::noise;

    use super::*;

    /// Each broker is down, or up with so many of the log's entries.
    fn stakes(brokers: [Option<u64>; 3], reported: u64) -> Stakes {
        let all = (0..).map(BrokerId).zip(brokers);
        let up = all.clone().filter_map(|(id, index)| Some((id, index?)));
        let candidate = |(broker, index): (_, u64)| Candidate {
            broker,
            keeps: CopyEnd { term: 7 * index.min(1), index },
            lacks: reported.saturating_sub(index),
        };
        Stakes {
            shard: Some(ShardId(4)),
            incarnation: Incarnation(1),
            up: up.map(candidate).collect(),
            down: all.filter(|(_, index)| index.is_none()).map(|(id, _)| id).collect(),
        }
    }

    #[test]
    fn between_any_two_states_a_plan_is_refused_exactly_if_more_would_be_lost() {
        let each = [None, Some(0), Some(1), Some(2)];
        let states = (0..64).map(|n| [each[n % 4], each[n / 4 % 4], each[n / 16]]);
        let states = Vec::from_iter(states.skip(1).flat_map(|it| [(it, 0), (it, 2), (it, 3)]));
        for (&(then, reported_then), &(now, reported)) in
            states.iter().flat_map(|a| states.iter().map(move |b| (a, b)))
        {
            let from = (0..3).max_by_key(|&id| then[id]).unwrap();
            let plan = stakes(then, reported_then).plan(BrokerId(from as u16));
            let (kept_then, kept) = (then[from].unwrap(), now.into_iter().flatten().max().unwrap());
            let loses_more = kept < kept_then
                || reported.saturating_sub(kept) > reported_then.saturating_sub(kept_then)
                || (0..3).any(|id| now[id].is_none() && then[id].is_some());

            let survivor = plan.survivor(&stakes(now, reported));
            let outcome = plan.check(survivor, &stakes(now, reported));
            assert_eq!(outcome.is_err(), loses_more, "{plan} in {now:?}: {outcome:?}");
            assert!(loses_more || now[usize::from(survivor.0)] == Some(kept), "{plan} in {now:?}");
        }
    }

    #[test]
    fn a_better_copy_is_passed_over_only_if_the_plan_names_it() {
        let plan = stakes([Some(0), Some(5), None], 0).plan(BrokerId(0));
        assert_eq!(plan.check(BrokerId(0), &stakes([Some(0), Some(5), None], 0)), Ok(()));
        let refusal = plan.check(BrokerId(0), &stakes([Some(0), Some(5), Some(3)], 0));
        assert_eq!(refusal, Err(PlanRefusal::BetterCopy(BrokerId(2))));
    }

    #[test]
    fn a_plan_does_not_revive_the_next_incarnation() {
        let then = stakes([Some(5), None, None], 0);
        let now = Stakes { incarnation: Incarnation(2), ..then.clone() };
        let refusal = then.plan(BrokerId(0)).check(BrokerId(0), &now);
        assert!(matches!(refusal, Err(PlanRefusal::OtherIncarnation { .. })));
    }

    #[test]
    fn a_plan_is_read_as_it_was_printed_and_one_that_is_cut_short_gives_up_no_more() {
        let text = "shard=4/incarnation=1/from=0/keeps=7.35/lacks=15/gone=2/despite=1";
        let plan = stakes([Some(35), Some(50), None], 50).plan(BrokerId(0));
        assert_eq!((plan.to_string(), text.parse()), (text.into(), Ok(plan.clone())));
        for part in (0..text.len()).filter_map(|end| text[..end].parse::<RevivalPlan>().ok()) {
            assert!(part.keeps == plan.keeps && part.lacks <= plan.lacks, "{part}");
        }
        for seed in 0..10_000 {
            let (mut typed, slip) = (text.as_bytes().to_vec(), noise(seed, 2));
            typed[usize::from(slip[0]) % text.len()] = slip[1];
            let typed = String::from_utf8_lossy(&typed);
            assert_eq!(typed.parse().as_ref() == Ok(&plan), typed == text, "{typed}");
        }
    }
}
