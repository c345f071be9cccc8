//! Dates a request that the kernel cannot: one with more bytes behind it.
//!
//! A thread counts a version of the catalog only once it has looked at its sockets again. So no stall is
//! too short to matter, and none has to be noticed.
//!
//! Invariant: a connection that had bytes before a version was published has had a turn before that counts.

use std::cell::Cell;
use std::rc::Rc;

use tokio::task::{spawn_local, yield_now};
use weir_types::CatalogVersion;

use crate::node_handle::NodeHandle;

pub(crate) struct ReadThrough(Rc<Cell<CatalogVersion>>);

impl ReadThrough {
    /// For the thread that calls it.
    pub fn start(node: NodeHandle) -> Self {
        let mut catalogs = node.catalogs.subscribe();
        let counted = Rc::new(Cell::new(node.view().catalog.version()));
        let this = Self(counted.clone());
        spawn_local(async move {
            while catalogs.changed().await.is_ok() {
                let version = *catalogs.borrow_and_update();
                if version != counted.get() {
                    // This asks the kernel which sockets are ready, and queues up behind their tasks.
                    yield_now().await;
                    counted.set(version);
                }
            }
        });
        this
    }

    pub fn version(&self) -> CatalogVersion {
        self.0.get()
    }
}
