//! Brings into the processor's cache what a few dozen batches will need, so that they wait for memory together.
//!
//! The way to a producer's row leads through its partition, that one's list of pages, and a page. With keyed
//! producers none of them is cached. Each step has a loop of its own, in which no batch depends on another.
//!
//! Invariant (I1): it changes no outcome. It gives only guesses, which are checked when they are used.

use super::{LOOKED_UP_TOGETHER, Ledger};
use crate::packing::Row;
use crate::producers::table::RowGuess;

/// Where a batch's partition and its producer's row probably are.
#[derive(Clone, Copy, Default)]
pub(crate) struct Guess {
    pub(super) partition: u32,
    pub(super) row: RowGuess,
}

impl Ledger {
    #[inline(never)]
    pub fn warm_up(&self, batches: &[Row], guesses: &mut [Guess; LOOKED_UP_TOGETHER]) {
        let guesses = &mut guesses[..batches.len()];
        for (row, guess) in batches.iter().zip(&mut *guesses) {
            guess.partition = self.partitions.place_of(&row.partition).unwrap_or_default();
        }
        guesses.iter().for_each(|it| self.partitions.prefetch(it.partition));

        let mut tables = [None; LOOKED_UP_TOGETHER];
        for ((row, guess), table) in batches.iter().zip(&*guesses).zip(&mut tables) {
            let partition = self.partitions.at(guess.partition);
            let producer = row.header.sequence().map(|it| it.producer);
            *table = partition.map(|it| &it.producers.table).zip(producer);
        }
        let tables = &tables[..batches.len()];
        tables.iter().flatten().for_each(|(table, _)| table.prefetch_list());

        let mut pages = [None; LOOKED_UP_TOGETHER];
        for ((table, guess), page) in tables.iter().zip(&mut *guesses).zip(&mut pages) {
            if let &Some((table, producer)) = table {
                *page = table.guess_page(producer, &mut guess.row).zip(Some(producer));
            }
        }
        // A prefetch holds up later instructions until its address is translated. Only in so short a loop do
        // many translations overlap.
        let pages = &pages[..batches.len()];
        pages.iter().flatten().for_each(|(page, _)| page.prefetch());
        for (page, guess) in pages.iter().zip(guesses) {
            if let &Some((page, producer)) = page {
                guess.row.prefetch_in(page, producer);
            }
        }
    }
}
