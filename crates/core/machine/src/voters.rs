//! What a log of a larger cluster may do while it has fewer than three voters, as after a revival.
//!
//! A sole voter has no peer that it must ask, so an old copy of its disk cannot tell that the log has
//! since grown. Invariant (P1): such a copy never takes a write, nor overrules the voters that did.
//!
//! | rule | so |
//! |---|---|
//! | A client's write needs three voters. | A sole voter acknowledges nothing, and a revival of it loses nothing. |
//! | A sole voter promotes nobody until the archive has every registration. | An old disk knows each later voter, or else the archive has gone on without it. |
//! | Without a proof, it waits for the archive, and for every broker that it or the archive knows, and takes no vouch. | An old disk is told better before it speaks. |

use weir_catalog::Catalog;
use weir_log::Membership;
use weir_raft::Replica;
use weir_types::BrokerId;

pub fn is_sole_voter(replica: &Replica, me: BrokerId) -> bool {
    replica.latest_membership().voters.iter().eq([&me])
}

/// A promotion counts once it is committed, and a removal at once.
pub fn are_enough_for_writes(replica: &Replica, catalog: &Catalog) -> bool {
    let voters = replica.membership().voters.len().min(replica.latest_membership().voters.len());
    voters >= catalog.voters_needed()
}

/// Has the log move toward the members that the catalog wants.
pub fn steer(replica: &mut Replica, me: BrokerId, mut wanted: Membership, catalog: &Catalog) {
    if catalog.is_growth_unarchived() && is_sole_voter(replica, me) {
        wanted.learners.extend(std::mem::replace(&mut wanted.voters, [me].into()));
        wanted.learners.remove(&me);
    }
    replica.set_wanted(wanted);
}

/// A false vouch would let a sole voter elect itself in ever higher terms, and overwrite the others.
pub fn vouch(replica: &mut Replica, me: BrokerId, is_single_broker: bool) {
    if is_single_broker || !is_sole_voter(replica, me) {
        replica.vouch();
    }
}
