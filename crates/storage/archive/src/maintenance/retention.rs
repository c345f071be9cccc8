//! Raises log starts past what a topic's retention no longer keeps. It deletes nothing itself.
//!
//! Finding a partition's oldest extent takes index reads, too many to repeat for every partition
//! on every turn. So each look is remembered, and made again only when its answer can have changed.
//! Finding the oldest batch in that extent means reading it, and for that partitions take turns.
//!
//! All partitions that keep records for equally long are trimmed to the same moment. So the objects that
//! they share are released whole, and erasure copies only those that straddle that moment.

use std::collections::BTreeMap;
use std::time::Duration;

use futures::{StreamExt, stream};
use tokio::time::Instant;
use weir_bucket::{Front, Keep, Uncached, find_front};
use weir_catalog::{Catalog, Command, Retention};
use weir_index::ReadFailure;
use weir_types::{Offset, PartitionId, Timestamp};

use super::{Maintenance, Trouble};

const PARALLEL_READS: usize = 16;
const STARTS_PER_COMMAND: usize = 256;
/// A look that finds all it needs in the catalog never waits, so the other chores need a turn.
const LOOKS_IN_A_TURN: usize = 64;
/// A look at every partition may outlast its leader, and only what is proposed is kept.
const RAISE_EVERY: Duration = Duration::from_secs(10);
/// A partition whose records expire all the time is trimmed this many times in each period of
/// retention: every two hours if that is 90 days, and on every turn if it is an hour.
const TRIMS_PER_RETENTION: u32 = 1000;
/// With short retention every start is inside an extent on every turn, and reading them all would
/// download as much as is uploaded.
const EXTENT_BYTES_PER_SECOND: f64 = (8 << 20) as f64;
/// What a smaller extent counts as, so that there are at most 32 GETs a second.
const LEAST_EXTENT_BYTES: u64 = 256 << 10;
/// A timestamp is put down to a wrong clock once it is further ahead than Kafka allows by default.
const CLOCKS_DIFFER_BY: Duration = Duration::from_secs(3600);

pub(super) async fn run(maintenance: &Maintenance<'_>) {
    let mut trimmer = Trimmer { maintenance, looks: BTreeMap::new(), last_read: None };
    loop {
        let result = trimmer.trim().await;
        maintenance.rest("retention", result, maintenance.config.chore_interval).await;
    }
}

struct Trimmer<'a> {
    maintenance: &'a Maintenance<'a>,
    looks: BTreeMap<PartitionId, Look>,
    /// The next turn's reading of extents begins after this partition.
    last_read: Option<PartitionId>,
}

/// A partition that is to be looked at.
struct Due {
    partition: PartitionId,
    retention: Retention,
    start: Offset,
    sealed_end: Offset,
}

/// Where a partition should start, and what that was worked out from.
struct Look {
    /// What was older had expired.
    since: Option<Timestamp>,
    retention: Retention,
    sealed_end: Offset,
    front: Front,
    is_overtaken: bool,
}

impl Trimmer<'_> {
    async fn trim(&mut self) -> Result<(), Trouble> {
        let catalog = self.maintenance.broker.catalog();
        // The starts differ after DeleteRecords, or if the command to raise one was lost.
        self.looks.retain(|&partition, look| {
            catalog.start(partition) == Some(look.front.start)
                && catalog.retention(partition) == Some(look.retention)
        });
        let looked = self.look_at_what_is_due(&catalog).await;
        let read = self.read_some_extents().await;
        self.raise_starts().await;
        for result in [looked, read] {
            self.maintenance.explain(result.map_err(Trouble::from)).await?;
        }
        self.held_up(&catalog).map_or(Ok(()), |trouble| Err(trouble.into()))
    }

    /// Retention removes only from the front, so it cannot pass a record from the future.
    fn held_up(&self, catalog: &Catalog) -> Option<String> {
        // By a clock that is behind every record is from the future, and the advice is to delete it.
        let wall = self.maintenance.broker.latest_wall()?;
        let mut held_up = self.looks.iter().filter_map(|(partition, look)| {
            let time = look.retention.age.and(look.front.oldest)?;
            let topic = &catalog.topic_by_id(partition.topic)?.name;
            (time - CLOCKS_DIFFER_BY > wall).then_some((
                topic,
                partition.index,
                look.front.kept_for,
                time,
            ))
        });
        let (topic, index, offset, time) = held_up.next()?;
        let hours = time.0.abs_diff(wall.0) / 3_600_000;
        let others = match held_up.count() {
            0 => String::new(),
            count => format!(" (partitions held up likewise: {count})"),
        };
        Some(format!(
            "partition {index} of {topic} expires nothing from offset {offset} on, as that record is \
             dated {hours} hours ahead{others}; copy it if you need it, delete it with \
             `weir topic trim {topic} --partition {index} --before {next}`, or with \
             kafka-delete-records.sh and the offset {next}, and check the topic's \
             message.timestamp.after.max.ms",
            next = offset.next()
        ))
    }

    /// The first step: moves starts past whole extents, by the index alone.
    async fn look_at_what_is_due(&mut self, catalog: &Catalog) -> Result<(), ReadFailure> {
        let index = &Uncached(self.maintenance.bucket);
        let Some(wall) = self.maintenance.broker.wall() else { return Ok(()) };
        let look = |Due { partition, retention, start, sealed_end }| async move {
            let since = retention.age.map(|age| kept_since(wall, age));
            let keep = Keep { since, bytes: retention.bytes };
            let front = find_front(catalog.history(), index, partition, start, keep).await?;
            Ok((partition, Look { since, retention, sealed_end, front, is_overtaken: false }))
        };
        let mut due = self.due(catalog, wall);
        // Each leader begins somewhere else, or the last partitions might never have their turn.
        if due.len() > STARTS_PER_COMMAND {
            let first = self.maintenance.config.seed as usize % due.len();
            due.rotate_left(first);
        }
        let mut looks = stream::iter(due).map(look).buffer_unordered(PARALLEL_READS).enumerate();
        let (mut result, mut raised_at) = (Ok(()), Instant::now());
        while let Some((count, found)) = looks.next().await {
            if (count + 1) % LOOKS_IN_A_TURN == 0 {
                tokio::task::yield_now().await;
            }
            match found {
                Ok((partition, look)) => {
                    self.looks.insert(partition, look);
                }
                Err(failure) => result = result.and(Err(failure)),
            }
            if raised_at.elapsed() >= RAISE_EVERY {
                self.raise_starts().await;
                raised_at = Instant::now();
            }
        }
        result
    }

    fn due(&self, catalog: &Catalog, wall: Timestamp) -> Vec<Due> {
        let mut due = Vec::new();
        // A linked topic's start follows its source's alone.
        let expiring = catalog.stored_topics().filter(|it| !it.settings.is_linked);
        for partition in expiring.flat_map(|topic| topic.partitions()) {
            let Some(retention) = catalog.retention(partition) else { continue };
            let Some(start) = catalog.start(partition) else { continue };
            let sealed_end = catalog.history().sealed_end(partition);
            let may_move = match self.looks.get(&partition) {
                Some(last) => last.is_stale(sealed_end, wall),
                None => retention.age.is_some() || retention.bytes.is_some(),
            };
            if start < sealed_end && may_move {
                due.push(Due { partition, retention, start, sealed_end });
            }
        }
        due
    }

    /// The second step: moves some of the starts to the very batch, by reading their extents.
    async fn read_some_extents(&mut self) -> Result<(), ReadFailure> {
        let maintenance = self.maintenance;
        let read = |(partition, front): (PartitionId, Front)| async move {
            match front.download(maintenance.bucket).await {
                Ok(front) => (partition, Ok(maintenance.broker.open(front).await)),
                Err(failure) => (partition, Err(failure)),
            }
        };
        let mut found = stream::iter(self.next_to_read()).map(read).buffered(PARALLEL_READS);
        let mut result = Ok(());
        while let Some((partition, front)) = found.next().await {
            self.last_read = Some(partition);
            match front {
                Ok(front) => {
                    self.looks
                        .entry(partition)
                        .and_modify(|look| (look.front, look.is_overtaken) = (front, false));
                }
                Err(failure) => {
                    // Erasure may have moved this extent and the others, which only another look finds.
                    if matches!(failure, ReadFailure::Missing(_)) {
                        for look in self.looks.values_mut() {
                            look.is_overtaken = look.front.unread_bytes().is_some();
                        }
                    }
                    result = result.and(Err(failure));
                }
            }
        }
        result
    }

    /// As many of the starts that are not yet exact as one turn can afford, and at least one.
    fn next_to_read(&self) -> Vec<(PartitionId, Front)> {
        let mut waiting = Vec::from_iter(self.looks.iter().map(|(&id, look)| (id, look.front)));
        waiting.retain(|(_, front)| front.unread_bytes().is_some());
        let served = waiting.partition_point(|&(partition, _)| Some(partition) <= self.last_read);
        waiting.rotate_left(served);

        let mut allowance =
            EXTENT_BYTES_PER_SECOND * self.maintenance.config.chore_interval.as_secs_f64();
        let affordable = waiting.iter().take_while(|(_, front)| {
            allowance -= front.unread_bytes().unwrap_or(0).max(LEAST_EXTENT_BYTES) as f64;
            allowance >= 0.0
        });
        let affordable = affordable.count().max(1);
        waiting.truncate(affordable);
        waiting
    }

    async fn raise_starts(&self) {
        let mut looks = self.looks.iter();
        loop {
            // Reading and proposing take time, in which the operator may have made retention longer.
            let (catalog, mut starts) = (self.maintenance.broker.catalog(), Vec::new());
            while starts.len() < STARTS_PER_COMMAND
                && let Some((&partition, look)) = looks.next()
            {
                if catalog.retention(partition) == Some(look.retention)
                    && catalog.start(partition) < Some(look.front.start)
                {
                    starts.push((partition, look.front.start, look.retention));
                }
            }
            if starts.is_empty() || catalog.holds_expiry() {
                return;
            }
            self.maintenance.broker.propose(Command::Expire(starts)).await;
        }
    }
}

impl Look {
    /// Whether another look could give a later start.
    fn is_stale(&self, sealed_end: Offset, wall: Timestamp) -> bool {
        let has_grown = self.sealed_end != sealed_end;
        let by_time = |since: Timestamp| match self.front.oldest {
            Some(oldest) => oldest < since && self.since != Some(since),
            None if self.front.unread_bytes().is_some() => self.since != Some(since),
            None => true,
        };
        self.is_overtaken
            || (self.retention.bytes.is_some() && has_grown)
            || self.retention.age.is_some_and(|age| by_time(kept_since(wall, age)))
    }
}

/// It moves in steps, and errs toward keeping.
fn kept_since(wall: Timestamp, age: Duration) -> Timestamp {
    let step = i64::try_from((age / TRIMS_PER_RETENTION).as_millis()).unwrap_or(i64::MAX).max(1);
    let Timestamp(exact) = wall - age;
    Timestamp(exact.saturating_sub(exact.rem_euclid(step)))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn looks_within_one_step_keep_the_same_records_and_expire_none_early() {
        let age = Duration::from_secs(1000 * 60);
        let kept = |seconds: i64| kept_since(Timestamp(1000 * seconds) + age, age).0 / 1000;
        assert_eq!([-1, 0, 59, 60, 119].map(kept), [-60, 0, 0, 60, 60]);
        assert!(kept_since(Timestamp(1 << 40), Duration::MAX) < Timestamp(0));
    }
}
