//! Turns the client's names into ids, and refuses what it may not read or this broker does not know.

use rustc_hash::FxHashSet;
use weir_access::Operation;
use weir_node::View;
use weir_types::{CatalogVersion, Offset};

use crate::Backend;
use crate::call::Call;
use crate::codes::Code;
use crate::fetcher::{Part, Position};
use crate::names::{locate_at, unless_in_doubt};
use crate::quirks::state_stores;

/// Passes over those that are settled.
pub(super) fn locate<B: Backend>(call: &Call<B>, view: &View, positions: &mut [Position]) {
    let (mut last_topic, mut known) = (None, Ok(None));
    for position in positions.iter_mut().filter(|it| !it.is_settled) {
        let Position { topic, digest, wanted, located, is_settled, .. } = position;
        if last_topic != Some((*digest, &*topic)) {
            known = call.topic_by_key(view, Operation::Read, topic).topic;
            last_topic = Some((*digest, &*topic));
        }
        let found = known.and_then(|known| {
            let partition = locate_at(view, known, wanted.index, wanted.epoch)?;
            let offset = Offset(wanted.offset.try_into().map_err(|_| Code::OffsetOutOfRange)?);
            if state_stores::has_lost_updates(&call.frame, &view.catalog, partition, offset) {
                return Err(Code::OffsetOutOfRange);
            }
            *is_settled = view.catalog.holes(partition).all(|hole| hole.end <= offset);
            Ok((
                partition,
                if *is_settled { offset } else { view.catalog.past_holes(partition, offset) },
            ))
        });
        *located = found.map_err(|code| unless_in_doubt(view, code));
    }
}

/// Whether names or rights may have changed while the fetch waited.
pub(super) fn is_outdated<B>(call: &Call<B>, view: &View, judged_on: CatalogVersion) -> bool {
    // The archive's rules change no version, so neither this fetch nor its session may have met them.
    let has_newer_rules =
        call.client.pass.as_ref().is_some_and(|pass| {
            pass.revocations_known_through(&view.catalog) > view.catalog.version()
        });
    view.catalog.version() != judged_on || has_newer_rules
}

/// Takes back what its user has lost the right to read, or what has lost its name.
pub(super) fn locate_again<B: Backend>(call: &Call<B>, view: &View, part: &mut Part) {
    let Ok(served) = &part.outcome else { return };
    let code = match call.topic_by_key(view, Operation::Read, &part.topic).topic {
        Ok(Some(topic)) if topic.id == served.asked.partition.topic => return,
        // Its client looks the name up anew.
        Ok(Some(_)) => Code::NotLeaderOrFollower,
        Ok(None) => Code::UnknownTopicOrPartition,
        Err(code) => code,
    };
    part.outcome = Err(unless_in_doubt(view, code));
}

/// Leaves out a partition that is named again: the node's work grows with the square of repeats.
pub(super) fn drop_repeats(positions: &mut Vec<Position>) {
    let mut named = FxHashSet::with_capacity_and_hasher(positions.len(), Default::default());
    positions.retain(|it| it.located.map_or(true, |(partition, _)| named.insert(partition)));
    positions.shrink_to_fit();
}
