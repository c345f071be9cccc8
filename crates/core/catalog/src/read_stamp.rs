//! Tells a reader of many partitions whether a change of the catalog can concern it. A seal does not.

use std::sync::{Arc, Weak};

use weir_access::Access;
use weir_types::Incarnation;

use crate::Catalog;
use crate::topics::Topics;

/// Catalogs with equal stamps have the same topics and ACLs, and agree on [`Catalog::place_of`].
///
/// It goes by addresses. A part that has a `Weak` moves whenever it is written to, and its old address is not reused.
pub struct ReadStamp {
    topics: Weak<Topics>,
    access: Weak<Access>,
    incarnation: Incarnation,
    is_writable: bool,
}

impl Catalog {
    pub fn read_stamp(&self) -> ReadStamp {
        ReadStamp {
            topics: Arc::downgrade(&self.topics),
            access: Arc::downgrade(&self.access),
            incarnation: self.incarnation,
            is_writable: self.is_writable(),
        }
    }
}

impl PartialEq for ReadStamp {
    fn eq(&self, other: &Self) -> bool {
        self.topics.ptr_eq(&other.topics)
            && self.access.ptr_eq(&other.access)
            && (self.incarnation, self.is_writable) == (other.incarnation, other.is_writable)
    }
}
