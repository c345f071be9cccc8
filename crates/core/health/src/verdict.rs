//! From each broker's suspects to the members of a log that limp.
//!
//! Invariant: it takes a majority of the log's voters. So one bad link, or one mistaken broker,
//! moves nothing, and those who say so are enough to elect another leader and to commit.

use std::collections::{BTreeMap, BTreeSet};

use weir_types::BrokerId;

use crate::Symptom;

/// The peers that one broker finds clearly slower than the rest.
pub type Suspects = BTreeMap<BrokerId, Symptom>;

/// Those of `members` that the `voters` suspect. `suspects_of` has nothing for a broker that is down.
pub fn limping_among<'a>(
    members: &BTreeSet<BrokerId>,
    voters: &[BrokerId],
    suspects_of: impl Fn(BrokerId) -> Option<&'a Suspects>,
) -> Suspects {
    let verdict = |&member: &BrokerId| {
        let symptoms = || voters.iter().filter_map(|&voter| suspects_of(voter)?.get(&member));
        let most_telling = *symptoms().max()?;
        (symptoms().count() > voters.len() / 2).then_some((member, most_telling))
    };
    members.iter().filter_map(verdict).collect()
}
