//! Checks a little of one replica's log against its checksums, so that damage is found while the
//! other copies are still good.
//!
//! It reads from the disk itself, and is as strict as recovery: an entry whose frame could not be
//! found again after a restart is damaged, though a reader can still get at it.

use weir_types::{LogId, LogIndex};

use crate::format::entry::{Parsed, Parser};
use crate::format::manifest::Stretch;
use crate::{Damage, LogReader};

/// What one step found.
#[derive(Debug, Default)]
pub struct Scrubbed {
    pub damage: Damage,
    /// Where the next step begins. `None` at the end of the log.
    pub next: Option<LogIndex>,
    /// The log's last entry.
    pub last: LogIndex,
    /// How much it read from the disk.
    pub bytes: u64,
}

impl LogReader {
    /// Checks entries from `from` on, until it has read about `bytes`. From index 0 it checks the
    /// checkpoint instead.
    pub fn scrub(&self, log: LogId, from: LogIndex, bytes: usize) -> Scrubbed {
        let Some(head) = self.volume.atlas().heads.get(&log).cloned() else {
            return Scrubbed::default();
        };
        let (base, is_checkpoint) = (head.base.index, from == LogIndex(0));
        let from = if is_checkpoint { base } else { from.max(base.next()) };
        let stretch = if is_checkpoint { head.checkpoint.as_ref() } else { head.stretch_of(from) };
        let Some(stretch) = stretch else { return Scrubbed::default() };

        let mut scrubbed = Scrubbed { last: head.last_index(), ..self.check(stretch, from, bytes) };
        if !self.is_unchanged(log, stretch) {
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

    fn check(&self, stretch: &Stretch, from: LogIndex, bytes: usize) -> Scrubbed {
        let start = self.start_for(stretch, from);
        let mut parser = Parser::new(self.volume.secret(), stretch, start, from);
        let mut scrubbed = Scrubbed::default();
        while parser.next().index <= stretch.last {
            match parser.pop() {
                Some(Parsed::Intact(_)) => {}
                Some(Parsed::Damaged(run)) => scrubbed.damage.add(run.first, run.last),
                None if parser.next().index > from && scrubbed.bytes >= bytes as u64 => break,
                None => {
                    let wanted = parser.lacks().max(bytes);
                    let (read, cost) =
                        self.volume.read_strictly(stretch.strand, parser.fed(), wanted);
                    scrubbed.bytes += cost as u64;
                    parser.feed(read);
                }
            }
        }
        Scrubbed { next: Some(parser.next().index), ..scrubbed }
    }

    /// It may have grown, but has lost nothing.
    fn is_unchanged(&self, log: LogId, was: &Stretch) -> bool {
        let covers = |now: &Stretch| {
            now.strand == was.strand && now.first == was.first && now.last >= was.last
        };
        self.volume.atlas().heads.get(&log).is_some_and(|head| head.all_stretches().any(covers))
    }
}
