//! Packs committed offsets by column. A group mostly has whole topics, so partitions go as runs.

use weir_proto::group as proto;
use weir_types::format::Decoded;
use weir_types::format::Undecodable::Malformed;
use weir_types::{Offset, PartitionId, TopicId};

use super::require;
use crate::Committed;

const NO_EPOCH: i32 = -1;

pub fn to_proto<'a>(
    rows: usize,
    offsets: impl IntoIterator<Item = (&'a PartitionId, &'a Committed)>,
) -> proto::Offsets {
    let mut table = proto::Offsets { offset: Vec::with_capacity(rows), ..Default::default() };
    let (mut runs, mut next_in_run) = (proto::PartitionRuns::default(), None);
    for (row, (partition, Committed { offset, leader_epoch, metadata, was_taken_back })) in
        offsets.into_iter().enumerate()
    {
        match runs.count.last_mut() {
            Some(count) if next_in_run == Some(*partition) => *count += 1,
            _ => {
                runs.topic.push(partition.topic.0);
                runs.first_index.push(partition.index);
                runs.count.push(1);
            }
        }
        next_in_run =
            partition.index.checked_add(1).map(|it| PartitionId::new(partition.topic, it));
        table.offset.push(offset.0);
        if let Some(epoch) = leader_epoch.filter(|it| *it != NO_EPOCH) {
            table.leader_epoch.resize(rows, NO_EPOCH);
            table.leader_epoch[row] = epoch;
        }
        if !metadata.is_empty() {
            table.metadata.resize(rows, String::new());
            table.metadata[row].clone_from(metadata);
        }
        if *was_taken_back {
            table.was_taken_back.resize(rows, false);
            table.was_taken_back[row] = true;
        }
    }
    proto::Offsets { partitions: Some(runs), ..table }
}

pub fn from_proto(table: Option<proto::Offsets>) -> Decoded<Vec<(PartitionId, Committed)>> {
    let proto::Offsets { partitions, offset, leader_epoch, metadata, was_taken_back } =
        table.ok_or(Malformed)?;
    let proto::PartitionRuns { topic, first_index, count } = partitions.ok_or(Malformed)?;
    let rows = offset.len();
    require(topic.len() == count.len() && first_index.len() == count.len())?;
    require(count.iter().copied().map(u64::from).sum::<u64>() == rows as u64)?;
    require(
        [leader_epoch.len(), metadata.len(), was_taken_back.len()]
            .iter()
            .all(|it| [0, rows].contains(it)),
    )?;

    let (mut epochs, mut metadata) = (leader_epoch.into_iter(), metadata.into_iter());
    let mut offsets = Vec::with_capacity(rows);
    for ((topic, first), count) in topic.into_iter().zip(first_index).zip(count) {
        for step in 0..count {
            let index = first.checked_add(step).ok_or(Malformed)?;
            let committed = Committed {
                offset: Offset(offset[offsets.len()]),
                leader_epoch: epochs.next().filter(|it| *it != NO_EPOCH),
                metadata: metadata.next().unwrap_or_default(),
                was_taken_back: was_taken_back.get(offsets.len()) == Some(&true),
            };
            offsets.push((PartitionId::new(TopicId(topic), index), committed));
        }
    }
    Ok(offsets)
}
