//! A request for a group's offsets that one broker passes on to another, and its answer.

use weir_group::{Committed, OffsetQuery, pack_offsets, unpack_offsets};
use weir_proto::node as proto;
use weir_types::CatalogVersion;
use weir_types::format::{Decoded, Format, live, required};

use crate::interface::message::{Body, OffsetsAnswer, RequestId};

pub fn request_to_proto(
    id: &RequestId,
    (user, query): &(String, OffsetQuery),
) -> proto::OffsetsRequest {
    let OffsetQuery { group, partitions, after, only_unstable, trim } = query;
    let trim = trim.as_ref().map(|starts| {
        let all = starts.values().map(|&offset| Committed { offset, ..Committed::default() });
        pack_offsets(starts.len(), starts.keys().zip(&Vec::from_iter(all)))
    });
    proto::OffsetsRequest {
        id: Some(id.to_proto()),
        user: user.clone(),
        group: group.clone(),
        names_partitions: partitions.is_some(),
        partitions: partitions.to_proto().unwrap_or_default(),
        after: after.to_proto(),
        only_unstable: *only_unstable,
        trim,
    }
}

pub fn request_from_proto(it: proto::OffsetsRequest) -> Decoded<Body> {
    let trim = it.trim.map(|starts| unpack_offsets(Some(starts))).transpose()?;
    let query = OffsetQuery {
        group: it.group,
        partitions: live(it.names_partitions.then_some(it.partitions))?,
        after: live(it.after)?,
        only_unstable: it.only_unstable,
        trim: trim.map(|starts| starts.into_iter().map(|(id, it)| (id, it.offset)).collect()),
    };
    Ok(Body::AskOffsets(required(it.id)?, Box::new((it.user, query))))
}

pub fn answer_to_proto(
    id: &RequestId,
    topics: CatalogVersion,
    answer: &OffsetsAnswer,
) -> proto::OffsetsResponse {
    let mut it = proto::OffsetsResponse {
        id: Some(id.to_proto()),
        topics_version: topics.to_proto(),
        ..Default::default()
    };
    match answer {
        OffsetsAnswer::Offsets(all) => {
            it.offsets = Some(pack_offsets(all.len(), all.iter().map(|(id, offset)| (id, offset))))
        }
        OffsetsAnswer::Unstable(all) => (it.lists_unstable, it.unstable) = (true, all.to_proto()),
        OffsetsAnswer::NotNow => {}
    }
    it
}

pub fn answer_from_proto(it: proto::OffsetsResponse) -> Decoded<Body> {
    let answer = match it.offsets {
        Some(_) => OffsetsAnswer::Offsets(unpack_offsets(it.offsets)?),
        None if it.lists_unstable => OffsetsAnswer::Unstable(live(it.unstable)?),
        None => OffsetsAnswer::NotNow,
    };
    Ok(Body::Offsets(required(it.id)?, live(it.topics_version)?, answer))
}
