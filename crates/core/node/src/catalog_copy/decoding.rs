//! Decodes a large checkpoint of the catalog on another thread, since that can take seconds, and the
//! shards on this broker must go on acknowledging meanwhile.
//!
//! Invariant: what the replica commits is applied in order. Whatever follows the checkpoint waits.

use std::collections::VecDeque;

use weir_catalog::Catalog;
use weir_log::{Checkpoint, Entry};
use weir_machine::interface::job::BlockingJob;
use weir_machine::output::{Committed, Output};
use weir_types::Position;

/// What is ready to take effect.
pub(super) enum Ready {
    Catalog(Checkpoint, Box<Catalog>),
    Entry(Entry),
}

#[derive(Default)]
pub(super) struct Decoding {
    /// The checkpoint that a job has, and what that made of it.
    under_way: Option<(Checkpoint, Option<Box<Catalog>>)>,
    entries: VecDeque<Entry>,
}

impl Decoding {
    /// A checkpoint of up to `at_once` bytes is decoded here.
    pub fn push(&mut self, committed: Committed, at_once: usize, out: &mut Output) {
        let checkpoint = match committed {
            Committed::Apply(entry) => return self.entries.push_back(entry),
            Committed::Restore(checkpoint) => checkpoint,
        };
        let (at, state) = (checkpoint.position, checkpoint.state.clone());
        let catalog = (state.len() <= at_once).then(|| decode(&state));
        if catalog.is_none() {
            out.start(BlockingJob::DecodeCatalog { at, state });
        }
        *self = Self { under_way: Some((checkpoint, catalog)), entries: VecDeque::new() };
    }

    pub fn decoded(&mut self, at: Position, catalog: Box<Catalog>) {
        if let Some((_, result)) = self.under_way.as_mut().filter(|(it, _)| it.position == at) {
            *result = Some(catalog);
        }
    }

    pub fn pop(&mut self) -> Option<Ready> {
        if self.under_way.is_none() {
            return self.entries.pop_front().map(Ready::Entry);
        }
        let (checkpoint, catalog) = self.under_way.take_if(|(_, catalog)| catalog.is_some())?;
        Some(Ready::Catalog(checkpoint, catalog?))
    }

    /// The entry that was just popped must wait.
    pub fn put_back(&mut self, entry: Entry) {
        self.entries.push_front(entry);
    }

    pub fn is_under_way(&self) -> bool {
        self.under_way.is_some()
    }
}

fn decode(state: &[u8]) -> Box<Catalog> {
    let catalog = Catalog::decode(state);
    Box::new(catalog.unwrap_or_else(|error| panic!("the catalog's checkpoint is {error}")))
}
