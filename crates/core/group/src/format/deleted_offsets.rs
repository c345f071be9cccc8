//! The deleted offsets that can still be brought back.

use std::collections::BTreeSet;

use weir_proto::group as proto;
use weir_types::format::{Decoded, Format, live};

use super::{offsets, require};
use crate::DeletedOffsets;
use crate::deleted_offsets::KeptDeletions;

impl Format for DeletedOffsets {
    type Proto = proto::DeletedOffsets;

    fn to_proto(&self) -> Self::Proto {
        let Self { id, group, owner, topic, had_members, at, catalog_version, offsets } = self;
        proto::DeletedOffsets {
            id: id.to_proto(),
            group: group.to_string(),
            owner: owner.to_string(),
            topic: topic.to_proto(),
            had_members: *had_members,
            at_ms: at.to_proto(),
            catalog_version: catalog_version.to_proto(),
            offsets: Some(offsets::to_proto(
                offsets.len(),
                offsets.iter().map(|(id, it)| (id, it)),
            )),
        }
    }

    fn from_proto(proto: Self::Proto) -> Decoded<Self> {
        let offsets = offsets::from_proto(proto.offsets)?;
        require(!offsets.is_empty() && offsets.is_sorted_by(|a, b| a.0 < b.0))?;
        Ok(Self {
            id: live(proto.id)?,
            group: proto.group.into(),
            owner: proto.owner.into(),
            topic: live(proto.topic)?,
            had_members: proto.had_members,
            at: live(proto.at_ms)?,
            catalog_version: live(proto.catalog_version)?,
            offsets: offsets.into(),
        })
    }
}

pub(super) fn from_proto(
    stored: Vec<proto::DeletedOffsets>,
    last_id: u64,
) -> Decoded<KeptDeletions> {
    let (mut kept, mut ids) = (KeptDeletions::default(), BTreeSet::new());
    require(last_id < u64::MAX / 2)?;
    kept.last_id = live(last_id)?;
    for deleted in stored {
        require((1..=last_id).contains(&deleted.id) && ids.insert(deleted.id))?;
        kept.insert(live(deleted)?);
    }
    Ok(kept)
}
