//! The source's side of a copy. Any replica serves one, mute or not.
//!
//! Invariant: every piece comes from a log that holds the copier's target, so the pieces are of one
//! log however this one changes between them.

use std::collections::BTreeMap;

use weir_types::BrokerId;
use weir_wal::Entry;

use crate::local::{Local, Reader, Store};
use crate::message::{Body, NextPiece, Piece};

/// What each copier asked for last, until that has been read.
#[derive(Default)]
pub(crate) struct Copiers(BTreeMap<BrokerId, NextPiece>);

impl Copiers {
    pub fn on_next_piece(&mut self, local: &mut Local, from: BrokerId, asked: NextPiece) {
        let store = local.store();
        let has_checkpoint = store.exists() && !store.damage.checkpoint;
        if has_checkpoint && asked.base.is_none_or(|theirs| theirs < store.base()) {
            let checkpoint = local.checkpoint_for(from);
            local.send(from, Body::CopiedCheckpoint(asked.nonce, checkpoint));
        } else if asked.base.is_some() && can_serve(store, &asked) {
            self.0.insert(from, asked);
            let wanted = asked.after.index.next()..=asked.target.index;
            if let Some(entries) = local.load(Reader::Copier(from), wanted, u64::MAX) {
                self.on_read(local, from, entries);
            }
        } else if !store.damage.checkpoint {
            local.send(from, Body::CopyGone(asked.nonce));
        }
    }

    /// The copier may have asked for something else since these were read.
    pub fn on_read(&mut self, local: &mut Local, to: BrokerId, mut entries: Vec<Entry>) {
        let Some(asked) = self.0.remove(&to) else { return };
        entries.retain(|entry| entry.position.index <= asked.target.index);
        let is_next = |first: &Entry| first.position.index == asked.after.index.next();
        if can_serve(local.store(), &asked) && entries.first().is_some_and(is_next) {
            let piece = Piece { after: asked.after, entries };
            let commit = local.store().commit;
            local.send(to, Body::CopiedEntries { nonce: asked.nonce, commit, piece });
        }
    }
}

fn can_serve(store: &Store, asked: &NextPiece) -> bool {
    store.holds(asked.target) && store.holds(asked.after) && asked.after.index < asked.target.index
}
