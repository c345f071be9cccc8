//! Answers a read from what has arrived, through the cursor that stands at its offset.

use std::sync::Arc;

use tokio::sync::futures::OwnedNotified;
use tokio::time::Instant;
use weir_index::History;
use weir_types::{ColdRecords, Demand, Offset, PartitionId};

use super::Schedule;
use crate::consumer::{Consumer, CursorKey};
use crate::cursor::{Cursor, LookupState};
use crate::pages::CachedOnly;
use crate::read_ahead::ReadAhead;
use crate::{ColdError, ConsumerId};

pub(crate) struct Read {
    pub history: Arc<History>,
    pub consumer: ConsumerId,
    pub partition: PartitionId,
    pub offset: Offset,
    pub demand: Demand,
}

impl Read {
    pub fn revision(&self) -> u64 {
        self.history.revision(self.partition)
    }
}

pub(crate) enum Served {
    Now(ColdRecords),
    /// Ask again after the news. Holding the presence says that somebody still waits.
    After {
        news: OwnedNotified,
        presence: Arc<()>,
    },
}

/// To forget one sends its consumer to the back of the line once.
const MOST_FIRST_READS: usize = 1024;

impl Schedule {
    /// Serves what has arrived from `read.offset` on, or says when to ask again.
    pub fn read(
        &mut self,
        now: Instant,
        read: &Read,
        pages: &CachedOnly,
    ) -> Result<Served, ColdError> {
        self.with_consumer(read.consumer, |this, consumer| {
            let is_first = consumer.cursors().len() == 0;
            let asked = (read.consumer.user, (read.partition, read.offset));
            let mut cursor = match consumer.take((read.partition, read.offset)) {
                Some(cursor) if cursor.revision >= read.revision() => cursor,
                Some(outdated) => {
                    outdated.close(&mut this.cache);
                    this.open(now, read, consumer)?
                }
                None => this.open(now, read, consumer)?,
            };
            cursor.last_asked = now;
            if !cursor.is_awaited {
                cursor.awaited_since = now;
            }
            if is_first && let Some(&earlier) = this.first_reads.get(&asked) {
                (cursor.turn, cursor.awaited_since) = earlier;
            }
            consumer.is_away = false;
            let mut offset = read.offset;
            let served = this.serve(now, read, &mut cursor, &mut offset, pages);
            if !matches!(served, Ok(None)) {
                this.first_reads.remove(&asked);
            } else if is_first {
                if this.first_reads.len() >= MOST_FIRST_READS {
                    this.first_reads.clear();
                }
                this.first_reads.insert(asked, (cursor.turn, cursor.awaited_since));
            }
            let served = served.map(|batches| match batches {
                Some(batches) => Served::Now(batches),
                None => Served::After {
                    news: cursor.news.clone().notified_owned(),
                    presence: consumer.presence.clone(),
                },
            });
            // A cursor that has read all that is sealed is worth only its window, which says how
            // far to read ahead once there is more. So it goes if memory is short.
            let is_in_the_way =
                || this.is_half_full() && offset >= read.history.sealed_end(read.partition);
            // What is in the cache is claimed without a turn, also beyond the point where GETs stop.
            let kept = this.config.kept_for_others_bytes() / 2;
            let takes_too_much = this.crowds_others_out(read.consumer.user, kept);
            match served {
                Ok(Served::Now(_)) if takes_too_much || is_in_the_way() => {
                    cursor.close(&mut this.cache)
                }
                Ok(_) => consumer.put((read.partition, offset), cursor, &mut this.cache),
                Err(_) => cursor.close(&mut this.cache),
            }
            served
        })
    }

    /// The new cursor replaces one of the partition that nobody waits on: its consumer has moved.
    fn open(
        &mut self,
        now: Instant,
        read: &Read,
        consumer: &mut Consumer,
    ) -> Result<Cursor, ColdError> {
        let (key, mut read_ahead) = ((read.partition, read.offset), ReadAhead::default());
        let left_behind = consumer.find(read.partition, |cursor| !cursor.is_awaited);
        if let Some(old) = left_behind.and_then(|key| consumer.take(key)) {
            if old.is_near(read.offset) {
                read_ahead = old.read_ahead;
            }
            old.close(&mut self.cache);
        } else if self.weight() >= self.config.cursor_bytes() {
            self.make_room(key, consumer).ok_or(ColdError::Crowded)?;
        }
        let turn = self.next_turn();
        Ok(Cursor::new(&mut self.cache, key, read.revision(), read_ahead, turn, now))
    }

    /// Closes a cursor of the consumer that has most, or else an idle one of this consumer's own. So
    /// consumers end up with equal shares, and each one's partitions take turns at its share. Without
    /// this, whoever came last would wait until the others had finished their replay.
    fn make_room(&mut self, key: CursorKey, consumer: &mut Consumer) -> Option<()> {
        if let Some(&(most, largest)) = self.by_cursors.last()
            && most > consumer.cursors().len() + 1
        {
            let closed = self.with_consumer(largest, |this, largest| {
                let spare = largest.find_near(key, Cursor::holds_nothing);
                // In a steady replay they have all read ahead.
                let spare = spare.or_else(|| largest.find_near(key, |it| !it.is_awaited));
                spare.map(|spare| largest.close(spare, &mut this.cache))
            });
            if closed.is_some() {
                return closed;
            }
        }
        // What a cursor has read ahead stays in the cache for a while after it is closed.
        let idle = (consumer.find_near(key, |cursor| !cursor.is_awaited && cursor.holds_nothing()))
            .or_else(|| consumer.find_near(key, |cursor| !cursor.is_awaited))?;
        consumer.close(idle, &mut self.cache);
        Some(())
    }

    /// `None` if nothing has arrived yet.
    fn serve(
        &mut self,
        now: Instant,
        read: &Read,
        cursor: &mut Cursor,
        offset: &mut Offset,
        pages: &CachedOnly,
    ) -> Result<Option<ColdRecords>, ColdError> {
        if read.demand.fills {
            cursor.read_ahead.demanded = read.demand.max_bytes as u64;
        }
        self.plan(read, cursor, pages);
        let wait = cursor.wait(now, &self.cache);
        let batches = cursor.serve(&mut self.cache, offset, read.demand.max_bytes)?;
        cursor.is_awaited = batches.pieces.is_empty();
        if cursor.is_awaited {
            if !cursor.has_plan() && cursor.lookup == LookupState::Idle {
                return Err(ColdError::NotSealed(read.partition, read.offset));
            }
            return Ok(None);
        }
        // Another read of the same offset must now open a cursor of its own.
        cursor.news.notify_waiters();
        cursor.turn = self.next_turn();
        let bytes = batches.pieces.iter().map(|b| b.len() as u64).sum();
        cursor.read_ahead.note(now, read.offset, bytes, wait);
        self.plan(read, cursor, pages);
        Ok(Some(batches))
    }
}
