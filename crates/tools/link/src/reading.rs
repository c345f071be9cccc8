//! Reads one partition, fetch after fetch, through elections.

use std::ops::ControlFlow;
use std::time::Duration;

use anyhow::{Result, ensure};
use tokio::time::{Instant, sleep};
use weir_client::{Client, Partition};

use crate::cluster::Leader;
use crate::copier::Fetched;
use crate::records::{self, Asked, Bound};
use crate::survey::{WAIT_MS, is_lasting, layout_of, offsets};

/// A reading that fails begins again, so it outlasts an election even where its client would not.
const PATIENCE: Duration = Duration::from_secs(30);

/// From `next` to the newest end, which it returns. `take` is given each fetch with the offset that it was from, and
/// says where the next begins.
pub async fn read(
    client: &Client,
    partition: &Partition,
    mut next: i64,
    bytes: i32,
    mut take: impl FnMut(i64, &Fetched) -> Result<ControlFlow<(), i64>>,
) -> Result<i64> {
    let alone = std::slice::from_ref(partition);
    let (mut known, mut advanced_at) = (None::<Leader>, Instant::now());
    let mut end = offsets(client, alone, Bound::StableEnd).await?[partition];
    while next < end {
        let attempt = async |_| {
            let leader = match known.take() {
                Some(leader) => leader,
                None => {
                    next = next.max(offsets(client, alone, Bound::Start).await?[partition]);
                    if next >= end {
                        return Ok(());
                    }
                    layout_of(client, alone).await?.leader(partition)?.clone()
                }
            };
            let fetched = fetch(client, (partition, &leader, next), bytes).await?;
            let ControlFlow::Continue(reached) = take(next, &fetched)? else {
                end = next;
                return Ok(());
            };
            ensure!(reached > next, "offset {next} was not served");
            (next, end, known) = (reached, end.max(fetched.stable_end), Some(leader));
            Ok(())
        };
        match client.persist(attempt).await {
            Ok(()) => advanced_at = Instant::now(),
            Err(error) if is_lasting(&error) || advanced_at.elapsed() > PATIENCE => {
                return Err(error);
            }
            Err(_) => sleep(PATIENCE / 300).await,
        }
    }
    Ok(next)
}

pub async fn fetch(client: &Client, asked: Asked<'_, i64>, bytes: i32) -> Result<Fetched> {
    let mut fetched = records::fetch(client, std::iter::once(asked), bytes, WAIT_MS).await;
    fetched.remove(asked.0).expect("it was asked")
}
