//! The command that changes a group's setting.
//!
//! Invariant: a user's settings take at most three quarters of the room that the others have left.

use std::sync::Arc;

use weir_group::Shares;

use crate::command::Accepted;
use crate::group_settings::{EVERY_GROUP, GroupSetting};
use crate::limits::MAX_GROUP_SETTINGS;
use crate::{Catalog, Rejection};

impl Catalog {
    /// What is set for this very name, which may be [`EVERY_GROUP`].
    pub fn rewind_setting(&self, name: &str) -> Option<bool> {
        self.group_settings.get(name).map(|it| it.allows_rewind)
    }

    /// In order.
    pub fn groups_with_settings(&self) -> impl Iterator<Item = &str> {
        self.group_settings.keys().map(|name| &**name).filter(|&name| name != EVERY_GROUP)
    }

    pub(crate) fn alter_group(
        &mut self,
        name: &str,
        allows_rewind: Option<bool>,
        user: &str,
    ) -> Result<Accepted, Rejection> {
        if !self.cluster_version.can_rewind() {
            return Err(Rejection::CannotRewindYet);
        }
        let before = self.rewind_setting(name);
        if before == allows_rewind {
            return Ok(Accepted::Unchanged);
        }
        if before.is_none() && name != EVERY_GROUP && !self.has_room_for_a_group_setting(user) {
            return Err(Rejection::TooManyGroupSettings);
        }
        let all = Arc::make_mut(&mut self.group_settings);
        match allows_rewind {
            Some(allows_rewind) => {
                let new = GroupSetting { allows_rewind, user: user.into() };
                all.entry(name.into()).or_insert(new).allows_rewind = allows_rewind;
            }
            None => drop(all.remove(name)),
        }
        Ok(Accepted::DONE)
    }

    fn has_room_for_a_group_setting(&self, user: &str) -> bool {
        let mut shares = Shares::default();
        for (_, setting) in self.group_settings.iter().filter(|(name, _)| &***name != EVERY_GROUP) {
            shares.replace(&setting.user, 0, 1);
        }
        match user {
            "" => shares.total() < MAX_GROUP_SETTINGS,
            _ => shares.held(user) < shares.sparing_share(user, MAX_GROUP_SETTINGS),
        }
    }
}

#[cfg(test)]
mod tests {
    use weir_group::KnownTopics;
    use weir_types::ClusterVersion;
    use weir_types::format::{decode, encode};

    use super::*;
    use crate::{Command, Founding};

    fn at(version: ClusterVersion) -> Catalog {
        Catalog::found(Founding { version, ..crate::format::samples::FOUNDING })
    }

    fn alter(name: &str, allows_rewind: Option<bool>) -> Command {
        Command::AlterGroup { name: name.into(), allows_rewind, user: "ann".into() }
    }

    #[test]
    fn a_groups_own_setting_comes_before_the_clusters_default() {
        let mut catalog = at(ClusterVersion::SEVENTH);
        for (name, value, expected) in [
            ("billing", Some(true), [true, false]),
            (EVERY_GROUP, Some(true), [true, true]),
            ("billing", Some(false), [false, true]),
            ("billing", None, [true, true]),
            (EVERY_GROUP, None, [false, false]),
        ] {
            catalog.apply(alter(name, value)).unwrap();
            catalog = decode(&encode(&catalog)).unwrap();
            assert_eq!(["billing", "audit"].map(|it| catalog.allows_rewind(it)), expected);
        }
    }

    #[test]
    fn version_6_has_no_settings() {
        let refused = at(ClusterVersion::SIXTH).apply(alter("billing", Some(true)));
        assert_eq!(refused, Err(Rejection::CannotRewindYet));
    }

    #[test]
    fn a_revival_keeps_a_setting_that_only_its_survivor_has() {
        let mut revived = at(ClusterVersion::SEVENTH);
        let mut survivor = revived.clone();
        survivor.apply(alter("billing", Some(true))).unwrap();
        revived.carry_over(&survivor, revived.version());
        assert_eq!(revived.group_settings, survivor.group_settings);
    }

    #[test]
    fn one_user_cannot_take_all_the_room_for_settings() {
        let mut catalog = at(ClusterVersion::SEVENTH);
        let setting = GroupSetting { allows_rewind: true, user: "thief".into() };
        let names = (1..MAX_GROUP_SETTINGS / 4 * 3).map(|it| Arc::from(it.to_string()));
        catalog.group_settings = Arc::new(names.map(|it| (it, setting.clone())).collect());
        let mut allow = |name, user| catalog.alter_group(name, Some(true), user).map(drop);
        assert_eq!(allow("last", "thief"), Ok(()));
        assert_eq!(allow("more", "thief"), Err(Rejection::TooManyGroupSettings));
        assert_eq!(allow("billing", "ann"), Ok(()));
    }
}
