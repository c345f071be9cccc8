//! The users and ACLs of the archive, for a broker whose own catalog may lack a revocation.
//!
//! Invariant: they only take rights away. One that they grant may be meant for a newer topic of that name.

use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Mutex};

use weir_access::Access;
use weir_catalog::Catalog;
use weir_types::{CatalogVersion, Incarnation};

#[derive(Debug, Default)]
pub struct NewerRules {
    /// That of `rules`, so that a request takes no lock to learn that they are not newer.
    version: AtomicU64,
    rules: Mutex<Option<Arc<Rules>>>,
}

#[derive(Debug)]
pub(crate) struct Rules {
    incarnation: Incarnation,
    pub version: CatalogVersion,
    pub access: Access,
}

impl NewerRules {
    /// Passes over those that say nothing new. Returns false for another cluster's or incarnation's.
    pub fn offer(&self, own: &Catalog, archived: &Catalog) -> bool {
        let identity = |it: &Catalog| (it.cluster(), it.generation(), it.incarnation());
        let (version, is_ours) = (archived.version(), identity(archived) == identity(own));
        if is_ours && version > self.known_through(own) {
            let (incarnation, access) = (own.incarnation(), archived.access().clone());
            let mut rules = self.rules.lock().expect("a panic ends the process");
            *rules = Some(Arc::new(Rules { incarnation, version, access }));
            self.version.store(version.0, Ordering::Release);
        }
        is_ours
    }

    /// Passwords go by the newest rules. Clients end if they are told that a right one is wrong.
    pub(crate) fn with_newest<T>(&self, own: &Catalog, look: impl FnOnce(&Access) -> T) -> T {
        look(self.beyond(own).as_ref().map_or(own.access(), |it| &it.access))
    }

    /// Every revocation up to this version is in force here.
    pub fn known_through(&self, own: &Catalog) -> CatalogVersion {
        self.beyond(own).map_or(own.version(), |it| it.version)
    }

    #[inline]
    pub(crate) fn beyond(&self, own: &Catalog) -> Option<Arc<Rules>> {
        if self.version.load(Ordering::Acquire) <= own.version().0 {
            return None;
        }
        let rules = self.rules.lock().expect("a panic ends the process").clone();
        rules.filter(|it| it.incarnation == own.incarnation())
    }
}
