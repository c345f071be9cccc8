//! A shard's ledger as it was at a cut, which becomes bytes only when someone asks for them.
//!
//! A ledger that knows half a million producers takes tens of milliseconds to encode, and all the
//! replicas of a shard reach a cut together. So a cut only copies the ledger, which shares its
//! tables of producers, and a job encodes the copy.

use std::sync::{Arc, LazyLock};

use bytes::Bytes;
use weir_types::format;

use crate::ledger::Ledger;

type Encode = Box<dyn FnOnce() -> Bytes + Send>;

#[derive(Clone, Debug)]
pub struct Checkpoint(Arc<LazyLock<Bytes, Encode>>);

impl Checkpoint {
    /// The first call encodes the ledger, and any that comes meanwhile waits for it.
    pub fn bytes(&self) -> Bytes {
        LazyLock::force(&self.0).clone()
    }

    pub(crate) fn of(ledger: Ledger) -> Self {
        Self::made_by(Box::new(move || format::encode(&ledger)))
    }

    pub fn encoded(bytes: Bytes) -> Self {
        Self::made_by(Box::new(|| bytes))
    }

    fn made_by(encode: Encode) -> Self {
        Self(Arc::new(LazyLock::new(encode)))
    }
}
