//! What a revival or a restore does to a partition's producers.
//!
//! Invariant (I2): a row names only batches that are stored, at the offsets that they now have. To take
//! the retry of a lost batch for a duplicate would lose it for good.

use weir_types::{Offset, Sequence, UNSEALED_OFFSET_LIMIT};

use super::ageing::Clock;
use super::census::Census;
use super::producer::{Content, Producer};
use super::row::Row;
use super::{Producers, Uptime};

impl Producers {
    /// After unsealed records were lost, any producer may have written batches that we never saw.
    /// So none is known any more, though a retry of a batch that was sealed is still a duplicate.
    pub fn records_lost(&mut self, end: Offset, now: Uptime) {
        self.known_from = end;
        self.leader_changed(end, now);
    }

    /// The records at `from` and later were saved, and lie after a hole. Only a job may call this,
    /// since it visits every row.
    pub fn records_moved(&mut self, from: Offset, now: Uptime, census: &mut Census) {
        self.rewrite(now, census, |row| row.records_moved(from));
    }

    /// These offsets were trimmed, perhaps while other records had them. So no retry is taken for a batch there.
    pub fn disown(&mut self, offsets: std::ops::Range<Offset>, now: Uptime, census: &mut Census) {
        self.rewrite(now, census, |row| {
            row.producers_mut().for_each(|it| it.disown(|base| offsets.contains(&base)))
        });
    }

    /// Forgets every batch but those whose first offset `is_kept`. The rest end at `end`.
    pub fn keep_batches(
        &mut self,
        is_kept: impl Fn(Offset) -> bool,
        end: Offset,
        now: Uptime,
        census: &mut Census,
    ) {
        // A producer whose last batch is taken back would seem to have skipped that one.
        let known_from = self.known_from;
        let last_batches = self.table.rows().filter_map(|row| Some(row.to_row().known?.base));
        let is_any_lost = last_batches.filter(|&base| base >= known_from).any(|it| !is_kept(it));
        if is_any_lost {
            self.leader_changed(end, now);
        }
        self.rewrite(now, census, |row| {
            if is_any_lost || row.known.as_ref().is_some_and(|it| it.base < known_from) {
                row.forget_next_sequence();
            }
            row.known.take_if(|producer| !producer.go_back_to(&is_kept));
            row.earlier.retain_mut(|producer| producer.go_back_to(&is_kept));
        });
        // Each row now says that for itself, and batches that are recalled may lie anywhere.
        self.known_from = Offset(0);
    }

    /// Remembers a sealed batch that went to `base`. It was judged then, and is not judged again.
    pub fn recall(
        &mut self,
        batch: Sequence,
        content: Content,
        base: Offset,
        clock: Clock,
        census: &mut Census,
        is_at_version_7: bool,
    ) {
        let mut row = self.row(batch.producer, clock).unwrap_or_default();
        let content = content.in_doubt();
        if !row.continue_with(batch, content, self.circumstances(base, clock.now)) {
            let recalled =
                if is_at_version_7 { Producer::recalled } else { Producer::recalled_at_version_6 };
            row.known = Some(recalled(batch, content, base, clock.now, row.known.as_ref()));
        }
        self.put(batch.producer, &Row { changed: clock.now, ..row }, census);
    }

    fn rewrite(&mut self, now: Uptime, census: &mut Census, change: impl Fn(&mut Row)) {
        self.rewritten = now;
        for words in self.table.clone().rows() {
            let mut row = words.to_row();
            change(&mut row);
            self.put(words.id(), &row, census);
        }
    }
}

impl Row {
    pub fn records_moved(&mut self, from: Offset) {
        self.forget_next_sequence();
        for mut producer in std::mem::take(&mut self.earlier) {
            let mut moved = producer.clone();
            if producer.go_back_to(|base| base < from) {
                self.keep_for_retries(producer);
            }
            if moved.keep_from(from) {
                moved.base = moved.base + UNSEALED_OFFSET_LIMIT;
                self.keep_for_retries(moved);
            }
        }
    }
}
