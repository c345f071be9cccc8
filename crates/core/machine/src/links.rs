//! Which brokers reach each other, and what is done about a link that stays cut.
//!
//! Two brokers *reach* each other if each hears the other's heartbeats. A question goes round a cut
//! link, through a third broker. A log's entries do not, so its lead goes to a better connected voter.
//! A link that loses large packets carries heartbeats, but no entries. Once that shows, it counts as cut for a while.
//!
//! Invariant: "better connected" is a strict order on what the brokers say of themselves. So while the
//! links stay as they are, it never leads back to a broker that has given up the lead.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::Duration;

use weir_types::{BrokerId, Moment, assert_ascending, timing};

use crate::BrokerReport;
use crate::broker_set::BrokerSet;

/// Far longer than brokers take to agree that one of them has died, or come back.
const LASTS: Duration = Duration::from_secs(10);
assert_ascending!(timing::BROKER_DOWN_AFTER.saturating_mul(2), LASTS);
/// Then another third broker has its turn, in case this one's links lose large packets.
const DETOUR_KEPT_FOR: Duration = Duration::from_millis(300);
/// A lane that is stuck is given up after 3 s, or after 11 s behind a proxy. Lanes that close together are one break.
const NEXT_BREAK_AFTER: Range<Duration> = Duration::from_secs(1)..Duration::from_secs(30);
const BREAKS_IN_A_ROW: u32 = 3;
/// A broker that has given up its leads sends nothing large, so only time can clear its link.
const LOSSY_FOR: Duration = Duration::from_secs(300);

/// The links as the brokers that are up report them.
#[derive(Clone, Copy)]
pub struct Links<'a>(pub &'a BTreeMap<BrokerId, BrokerReport>);

impl Links<'_> {
    pub fn reaches(self, from: BrokerId, to: BrokerId) -> bool {
        self.0.get(&from).is_some_and(|report| report.reaches.contains(to))
    }

    pub fn hear_each_other(self, one: BrokerId, other: BrokerId) -> bool {
        let hears = |a, b| self.0.get(&a).is_some_and(|report| report.hears.contains(b));
        hears(one, other) && hears(other, one)
    }

    /// Two of these brokers are up, and do not hear each other.
    pub fn has_cut_among(self, brokers: &[BrokerId]) -> bool {
        let up = || brokers.iter().copied().filter(|it| self.0.contains_key(it));
        up().any(|a| up().any(|b| a < b && !self.hear_each_other(a, b)))
    }

    /// What a broker reports of a cut that has lasted.
    pub fn trouble_with(peer: BrokerId) -> String {
        format!("it does not reach broker {peer}, though others do; check that link")
    }

    /// What this broker is to report: whom it hears, and whom it reaches. It is among both.
    pub fn of_this_broker(self, me: BrokerId) -> (BrokerSet, BrokerSet) {
        let hearers = self.0.iter().filter(|(_, it)| it.hears.contains(me)).map(|(&id, _)| id);
        (self.0.keys().copied().chain([me]).collect(), hearers.chain([me]).collect())
    }

    /// A third broker that reaches both.
    pub fn detour(self, now: Moment, from: BrokerId, to: BrokerId) -> Option<BrokerId> {
        let joins = |&it: &BrokerId| {
            it != from && it != to && self.reaches(it, from) && self.reaches(it, to)
        };
        let thirds = Vec::from_iter(self.0.keys().copied().filter(joins));
        let turn = (now - Moment::START).as_millis() / DETOUR_KEPT_FOR.as_millis();
        Some(thirds[(turn as usize).checked_rem(thirds.len())?])
    }

    /// Of these `members`, `one` reaches all that `other` does, and more.
    pub fn is_better_connected(self, one: BrokerId, other: BrokerId, members: &[BrokerId]) -> bool {
        let only = |a, b| members.iter().any(|&it| self.reaches(a, it) && !self.reaches(b, it));
        only(one, other) && !only(other, one)
    }
}

/// Since when this broker has not reached each of those that some peer does.
#[derive(Default)]
pub struct Cuts(BTreeMap<BrokerId, Moment>);

impl Cuts {
    pub fn observe(&mut self, now: Moment, me: BrokerId, links: Links) {
        let own = links.0.get(&me).map(|report| &report.reaches);
        let others = links.0.values().map(|report| &report.reaches).filter(|&it| Some(it) != own);
        let cut_from =
            others.flat_map(BrokerSet::iter).filter(|&it| it != me && !links.reaches(me, it));
        self.0 = cut_from.map(|it| (it, self.0.get(&it).copied().unwrap_or(now))).collect();
    }

    pub fn lasting(&self, now: Moment) -> BTreeSet<BrokerId> {
        self.0.iter().filter(|&(_, &since)| now - since >= LASTS).map(|(&it, _)| it).collect()
    }
}

/// The connections that this broker has lost to peers that were serving, and lacked entries.
#[derive(Default)]
pub struct Breaks(BTreeMap<BrokerId, Streak>);

#[derive(Default)]
struct Streak {
    length: u32,
    last_at: Moment,
    lossy_until: Moment,
}

impl Breaks {
    pub fn note(&mut self, now: Moment, peer: BrokerId) {
        let streak = self.0.entry(peer).or_default();
        match now - streak.last_at {
            since if since < NEXT_BREAK_AFTER.start => return,
            since if since < NEXT_BREAK_AFTER.end => streak.length += 1,
            _ => streak.length = 1,
        }
        streak.last_at = now;
        if streak.length >= BREAKS_IN_A_ROW {
            streak.lossy_until = now + LOSSY_FOR;
        }
    }

    /// Its process has ended, which says nothing of the link.
    pub fn forget(&mut self, peer: BrokerId) {
        self.0.remove(&peer);
    }

    /// They have lately broken again and again, as they do when large packets are lost.
    pub fn is_lossy(&self, now: Moment, peer: BrokerId) -> bool {
        self.0.get(&peer).is_some_and(|streak| now < streak.lossy_until)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const ALL: [BrokerId; 4] = [BrokerId(0), BrokerId(1), BrokerId(2), BrokerId(3)];

    /// The reports that each broker has, once the heartbeats have gone round. Each bit of `open` is one
    /// direction of one link.
    fn settled(open: u16) -> [BTreeMap<BrokerId, BrokerReport>; 4] {
        let mut tables = ALL.map(|_| BTreeMap::new());
        for from in ALL.into_iter().cycle().take(3 * ALL.len()) {
            let (hears, reaches) = Links(&tables[usize::from(from.0)]).of_this_broker(from);
            let report = BrokerReport { hears, reaches, ..BrokerReport::default() };
            for to in
                ALL.into_iter().filter(|&to| to == from || open >> (4 * from.0 + to.0) & 1 == 1)
            {
                tables[usize::from(to.0)].insert(from, report.clone());
            }
        }
        tables
    }

    #[test]
    fn however_links_are_cut_a_lead_that_goes_to_the_better_connected_never_comes_back() {
        let diagonal = 0b1000_0100_0010_0001;
        for open in (0..=u16::MAX).filter(|it| it & diagonal == 0) {
            let tables = settled(open);
            let successors = |leader: BrokerId| {
                let links = Links(&tables[usize::from(leader.0)]);
                ALL.into_iter().filter(move |&it| links.is_better_connected(it, leader, &ALL))
            };
            let mut leaders = BTreeSet::from(ALL);
            for _ in ALL {
                leaders = leaders.into_iter().flat_map(successors).collect();
            }
            assert!(leaders.is_empty(), "{open:016b}");
        }
    }

    #[test]
    fn a_link_is_lossy_for_a_while_once_it_has_broken_again_and_again() {
        let at = |seconds| Moment::START + Duration::from_secs(seconds);
        let after = |times: &[u64]| {
            let mut breaks = Breaks::default();
            times.iter().for_each(|&it| breaks.note(at(it), ALL[1]));
            [200, 800].map(|it| breaks.is_lossy(at(it), ALL[1]))
        };
        assert_eq!(after(&[100, 112, 124]), [true, false]);
        assert_eq!(after(&[100, 100, 100, 112, 112]), [false, false]);
        assert_eq!(after(&[100, 112, 180]), [false, false]);
    }

    #[test]
    fn a_link_that_is_cut_in_one_direction_is_gone_round_by_both_ends() {
        let tables = settled(!(1 << 1));
        for (me, other) in [(ALL[0], ALL[1]), (ALL[1], ALL[0])] {
            let (links, mut cuts) = (Links(&tables[usize::from(me.0)]), Cuts::default());
            let detour = |turn| links.detour(Moment::START + DETOUR_KEPT_FOR * turn, me, other);
            assert_eq!([0, 1].map(detour), [Some(ALL[2]), Some(ALL[3])]);
            cuts.observe(Moment::START, me, links);
            assert!(cuts.lasting(Moment::START + LASTS / 2).is_empty());
            assert_eq!(cuts.lasting(Moment::START + LASTS), [other].into());
        }
    }
}
