//! Checks a little of one replica's log against its checksums, so that damage is found while the
//! other copies are still good.
//!
//! It reads from the disk itself, and is as strict as recovery: an entry whose frame could not be
//! found again after a restart is damaged, though a reader can still get at it.

use weir_log::{Damage, Scrubbed};
use weir_types::{LogId, LogIndex};

use crate::LogReader;
use crate::format::entry::{Parsed, Parser};
use crate::format::live_range::LiveRange;

impl LogReader {
    /// Checks entries from `from` on, until it has read about `bytes`. From index 0 it checks the
    /// checkpoint instead.
    pub fn scrub(&self, log: LogId, from: LogIndex, bytes: usize) -> Scrubbed {
        let Some(metadata) = self.volume.segment_map().replicas.get(&log).cloned() else {
            return Scrubbed::default();
        };
        let (base, is_checkpoint) = (metadata.base.index, from == LogIndex(0));
        let from = if is_checkpoint { base } else { from.max(base.next()) };
        let live_range =
            if is_checkpoint { metadata.checkpoint.as_ref() } else { metadata.live_range_of(from) };
        let Some(live_range) = live_range else { return Scrubbed::default() };

        let mut scrubbed =
            Scrubbed { last: metadata.last_index(), ..self.check(live_range, from, bytes) };
        if !self.is_unchanged(log, live_range) {
            // What was dropped under the read looks like damage.
            let next = Some(if is_checkpoint { LogIndex(0) } else { from });
            return Scrubbed { damage: Damage::default(), next, ..scrubbed };
        }
        if is_checkpoint {
            scrubbed.damage = Damage { checkpoint: !scrubbed.damage.is_empty(), entries: vec![] };
        }
        scrubbed.next.take_if(|next| *next > scrubbed.last);
        scrubbed
    }

    fn check(&self, live_range: &LiveRange, from: LogIndex, bytes: usize) -> Scrubbed {
        let start = self.start_for(live_range, from);
        let mut parser = Parser::new(self.volume.secret(), live_range, start, from);
        let mut scrubbed = Scrubbed::default();
        while parser.next().index <= live_range.last {
            match parser.pop() {
                Some(Parsed::Intact(_)) => {}
                Some(Parsed::Damaged(run)) => scrubbed.damage.add(run.first, run.last),
                None if parser.next().index > from && scrubbed.bytes >= bytes as u64 => break,
                None => {
                    let wanted = parser.lacks().max(bytes);
                    let (read, cost) =
                        self.volume.read_strictly(live_range.stream, parser.fed(), wanted);
                    scrubbed.bytes += cost as u64;
                    parser.feed(read);
                }
            }
        }
        Scrubbed { next: Some(parser.next().index), ..scrubbed }
    }

    /// It may have grown, but has lost nothing.
    fn is_unchanged(&self, log: LogId, was: &LiveRange) -> bool {
        let covers = |now: &LiveRange| {
            now.stream == was.stream && now.first == was.first && now.last >= was.last
        };
        self.volume
            .segment_map()
            .replicas
            .get(&log)
            .is_some_and(|metadata| metadata.all_live_ranges().any(covers))
    }
}
