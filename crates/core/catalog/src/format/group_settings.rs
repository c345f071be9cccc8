//! The settings of groups, as a snapshot has them.

use weir_proto::catalog as proto;
use weir_types::format::Decoded;
use weir_types::format::Undecodable::Malformed;

use crate::group_settings::{GroupSetting, GroupSettings};

pub(super) fn pack(all: &GroupSettings) -> Vec<proto::GroupSetting> {
    let packed =
        all.iter().map(|(name, GroupSetting { allows_rewind, user })| proto::GroupSetting {
            name: name.to_string(),
            allows_rewind: Some(*allows_rewind),
            user: user.to_string(),
        });
    packed.collect()
}

pub(super) fn unpack(all: Vec<proto::GroupSetting>) -> Decoded<GroupSettings> {
    let unpacked = all.into_iter().map(|proto::GroupSetting { name, allows_rewind, user }| {
        let allows_rewind = allows_rewind.ok_or(Malformed)?;
        Ok((name.into(), GroupSetting { allows_rewind, user: user.into() }))
    });
    unpacked.collect()
}
