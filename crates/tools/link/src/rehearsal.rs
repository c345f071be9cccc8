//! Finds a batch that the source has and Weir would refuse, without giving Weir anything.

use std::ops::{ControlFlow, Range};

use anyhow::Result;
use weir_client::{Client, Partition};
use weir_types::{Batch, BatchRules, Timestamp};

use crate::copier::{Copier, Fetched, Taken};
use crate::reading;
use crate::records::PARTITION_BYTES;

/// A fetch gets its first batch whole, however large that is.
const FEW_BYTES: i32 = 64 << 10;

#[derive(Clone, Copy, PartialEq)]
pub enum Reach {
    /// A link that has stopped stands before that one.
    NextBatch,
    All,
}

/// Why a link that copies these offsets would stop, if it would. They begin at the copy's end.
pub async fn refusal(
    source: &Client,
    partition: &Partition,
    uncopied: Range<i64>,
    reach: Reach,
) -> Result<Option<String>> {
    let mut refusal = None;
    let take = |from, fetched: &Fetched| {
        // Each fetch is judged by itself, since a gap before its batches changes no verdict.
        let mut copier = Copier { end: from, next: from, epoch: i32::MAX };
        let mut has_records = false;
        loop {
            let before = copier.next;
            match judge(&mut copier, fetched) {
                Ok(batches) if batches == 0 && copier.next == before => break,
                Ok(batches) => has_records |= batches > 0,
                Err(why) => {
                    refusal = Some(why);
                    return Ok(ControlFlow::Break(()));
                }
            }
        }
        let is_done = copier.next >= uncopied.end || (has_records && reach == Reach::NextBatch);
        Ok(if is_done { ControlFlow::Break(()) } else { ControlFlow::Continue(copier.next) })
    };
    let bytes = if reach == Reach::All { PARTITION_BYTES } else { FEW_BYTES };
    reading::read(source, partition, uncopied.start, bytes, take).await?;
    Ok(refusal)
}

/// How many batches a link would make in one step.
fn judge(copier: &mut Copier, fetched: &Fetched) -> Result<usize, String> {
    let batches = match copier.take(fetched).map_err(|it| format!("at the source: {it:#}"))? {
        Taken::Batches(batches) => batches,
        Taken::NewLeader(_) => unreachable!("no epoch is higher"),
    };
    for bytes in &batches {
        if let Err(why) = Batch::validate(bytes.clone(), BatchRules::LINKED, Timestamp(1)) {
            let offset = bytes.first_chunk().map_or(0, |it| i64::from_be_bytes(*it));
            return Err(format!("Weir refuses the source's batch at offset {offset}: {why}"));
        }
    }
    Ok(batches.len())
}
