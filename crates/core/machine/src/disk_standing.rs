//! Whether this disk is current: whether it, and this process, may speak for their broker (I12).
//!
//! The node gathers the evidence, from its replicas, its peers and the archive (`node/identity.rs`).
//! This state machine alone remembers it. Each replica still guards its own votes, in `weir-raft`.
//!
//! Invariant (P9): a disk is current only once its catalog has caught up in this boot, and since it was
//! last superseded. `Outgrown` outlasts a restart. Only a vouch ends it, or the archive's word against a caller's.

use weir_log::Provenance;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct DiskStanding {
    stage: Stage,
    kind: Kind,
    is_behind_the_archive: bool,
    is_duplicate: bool,
    is_left_behind: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
enum Stage {
    #[default]
    CatchingUp,
    CaughtUp,
    Superseded,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
enum Kind {
    #[default]
    AmongPeers,
    Single,
    Outgrown,
}

#[derive(Clone, Copy, Debug)]
pub enum Evidence {
    /// Its catalog has all that a leader had committed, and a voter has had the chance to object.
    CaughtUp,
    /// A voter has registered another disk of this broker.
    Superseded,
    /// Whether the archive has a segment that its catalog lacks.
    BehindTheArchive(bool),
    /// Whether some peer hears another process under this broker's id.
    Duplicate(bool),
    /// Whether the catalog's leader leaves it out of the members, and whether its copy has long lagged.
    Membership { is_left_out: bool, has_long_lagged: bool },
    /// Its catalog has a voice, and is or is not a single broker's.
    RunsAsSingle(bool),
    /// A larger cluster has gone on without this single broker's disk.
    Outgrown,
    /// It was taken for outgrown only for want of the archive's answer, which shows no later generation.
    NeverOutgrown,
    /// The operator's word. The larger cluster may be lost for good.
    Vouch,
}

/// Why a disk is not current. Several may hold at once.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Doubt {
    /// Also while it is `Superseded`.
    CatchingUp,
    Superseded,
    BehindTheArchive,
    Duplicate,
    /// It was probably retired while it was away.
    LeftBehind,
    Outgrown,
}

impl DiskStanding {
    pub fn at_start(stored: Provenance) -> Self {
        let kind = match (stored.is_single, stored.is_outgrown) {
            (_, true) => Kind::Outgrown,
            (true, false) => Kind::Single,
            (false, false) => Kind::AmongPeers,
        };
        Self { kind, ..Self::default() }
    }

    #[must_use]
    pub fn after(mut self, evidence: Evidence) -> Self {
        match (evidence, self.kind) {
            (Evidence::CaughtUp, _) => self.stage = Stage::CaughtUp,
            (Evidence::Superseded, _) => self.stage = Stage::Superseded,
            (Evidence::BehindTheArchive(is_behind), _) => self.is_behind_the_archive = is_behind,
            (Evidence::Duplicate(is_duplicate), _) => self.is_duplicate = is_duplicate,
            // Not only while it hears the others: it has not caught up when they fall silent.
            (Evidence::Membership { is_left_out, has_long_lagged }, _) => {
                self.is_left_behind = is_left_out && (self.is_left_behind || has_long_lagged);
            }
            (Evidence::Outgrown, kind) => {
                assert_ne!(kind, Kind::AmongPeers, "a disk that has peers catches up with them");
                self.kind = Kind::Outgrown;
            }
            (Evidence::Vouch | Evidence::NeverOutgrown, Kind::Outgrown) => self.kind = Kind::Single,
            (Evidence::Vouch | Evidence::NeverOutgrown, _)
            | (Evidence::RunsAsSingle(_), Kind::Outgrown) => {}
            (Evidence::RunsAsSingle(true), _) => self.kind = Kind::Single,
            (Evidence::RunsAsSingle(false), _) => self.kind = Kind::AmongPeers,
        }
        self
    }

    pub fn has(self, doubt: Doubt) -> bool {
        match doubt {
            Doubt::CatchingUp => self.stage != Stage::CaughtUp,
            Doubt::Superseded => self.stage == Stage::Superseded,
            Doubt::BehindTheArchive => self.is_behind_the_archive,
            Doubt::Duplicate => self.is_duplicate,
            Doubt::LeftBehind => self.is_left_behind,
            Doubt::Outgrown => self.kind == Kind::Outgrown,
        }
    }

    /// Replicas may then be started and dropped by its catalog.
    pub fn has_caught_up(self) -> bool {
        !self.has(Doubt::CatchingUp)
    }

    /// It has run as a single broker's.
    pub fn is_single(self) -> bool {
        self.kind != Kind::AmongPeers
    }
}

#[cfg(test)]
mod tests {
    use super::Evidence::*;
    use super::*;

    fn after(evidence: &[Evidence]) -> DiskStanding {
        evidence.iter().copied().fold(DiskStanding::default(), DiskStanding::after)
    }

    #[test]
    fn a_superseded_disk_must_catch_up_again_and_no_vouch_spares_it_that() {
        let superseded = after(&[CaughtUp, Superseded, Vouch]);
        assert!(superseded.has(Doubt::Superseded) && !superseded.has_caught_up());
        assert_eq!(superseded.after(CaughtUp), after(&[CaughtUp]));
    }

    #[test]
    fn a_disk_that_is_left_behind_stays_so_until_it_is_a_member_again() {
        let left_out = |has_long_lagged| Membership { is_left_out: true, has_long_lagged };
        assert!(!after(&[left_out(false)]).has(Doubt::LeftBehind));
        let behind = after(&[left_out(true), left_out(false), CaughtUp]);
        assert!(behind.has(Doubt::LeftBehind));
        let taken_back = Membership { is_left_out: false, has_long_lagged: true };
        assert!(!behind.after(taken_back).has(Doubt::LeftBehind));
    }

    #[test]
    fn only_a_vouch_lets_an_outgrown_disk_serve_again_and_still_without_peers() {
        let outgrown = after(&[RunsAsSingle(true), Outgrown, CaughtUp, RunsAsSingle(false)]);
        assert!(outgrown.has(Doubt::Outgrown));
        let vouched = outgrown.after(Vouch);
        assert!(!vouched.has(Doubt::Outgrown) && vouched.is_single());
    }
}
