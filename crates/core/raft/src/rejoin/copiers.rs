//! The source's side of a copy. Any replica serves one, mute or not.
//!
//! Invariant: every piece comes from a log that holds the copier's target, so the pieces are of one
//! log however this one changes between them.

use std::collections::BTreeMap;

use weir_log::Entry;
use weir_types::BrokerId;

use crate::message::{CopyRequest, Piece, Rpc};
use crate::raft_core::{LogStore, RaftCore, ReadFor};

/// What each copier asked for last, until that has been read.
#[derive(Default)]
pub(crate) struct Copiers(BTreeMap<BrokerId, CopyRequest>);

impl Copiers {
    pub fn on_copy_request(&mut self, raft: &mut RaftCore, from: BrokerId, asked: CopyRequest) {
        let store = raft.store();
        let has_checkpoint = store.exists() && !store.damage.checkpoint;
        if has_checkpoint && asked.base.is_none_or(|theirs| theirs < store.base()) {
            let checkpoint = raft.checkpoint_for(from);
            raft.send(from, Rpc::CopiedCheckpoint(asked.nonce, checkpoint));
        } else if asked.base.is_some() && can_serve(store, &asked) {
            self.0.insert(from, asked);
            let wanted = asked.after.index.next()..=asked.target.index;
            if let Some(entries) = raft.load(ReadFor::Copier(from), wanted, u64::MAX) {
                self.on_read(raft, from, entries);
            }
        } else if !store.damage.checkpoint {
            raft.send(from, Rpc::CopyGone(asked.nonce));
        }
    }

    /// The copier may have asked for something else since these were read.
    pub fn on_read(&mut self, raft: &mut RaftCore, to: BrokerId, mut entries: Vec<Entry>) {
        let Some(asked) = self.0.remove(&to) else { return };
        entries.retain(|entry| entry.position.index <= asked.target.index);
        let is_next = |first: &Entry| first.position.index == asked.after.index.next();
        if can_serve(raft.store(), &asked) && entries.first().is_some_and(is_next) {
            let piece = Piece { after: asked.after, entries };
            let commit = raft.store().commit;
            raft.send(to, Rpc::CopiedEntries { nonce: asked.nonce, commit, piece });
        }
    }
}

fn can_serve(store: &LogStore, asked: &CopyRequest) -> bool {
    store.holds(asked.target) && store.holds(asked.after) && asked.after.index < asked.target.index
}
