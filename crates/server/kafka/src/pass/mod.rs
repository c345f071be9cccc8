//! What a connection has once it has logged in: its user, and the verdicts on the topics it uses.
//!
//! Invariant: no verdict outlives a change to the users, the ACLs or its topic's name.

pub mod newer_rules;
pub mod tokens;

use std::cell::{Cell, RefCell};
use std::net::IpAddr;
use std::ops::BitAnd;
use std::sync::Arc;

use rustc_hash::FxHashMap;
use weir_access::{Access, Operation, Operations, Principal, Requester, Resource};
use weir_catalog::{Catalog, Topic};
use weir_types::{CatalogVersion, Incarnation, TopicId};

use crate::Closed;
use crate::pass::newer_rules::NewerRules;
use crate::pass::tokens::TokenSession;

/// Eight bytes each.
const TOPICS_REMEMBERED: usize = 1024;

#[derive(Clone)]
pub struct Pass {
    identity: Principal,
    host: IpAddr,
    /// `None` unless it came with a token.
    pub session: Option<TokenSession>,
    /// Of the catalog that let it in. A revival can take back users, and the count of changes.
    incarnation: Incarnation,
    newer_rules: Arc<NewerRules>,
    /// The version of the ACLs, the last undeletion and the newer rules at which the two fields below hold.
    as_of: Cell<Option<(u64, CatalogVersion, Option<CatalogVersion>)>>,
    user_exists: Cell<bool>,
    topics: RefCell<FxHashMap<TopicId, Operations>>,
}

impl Pass {
    pub fn new(
        identity: Principal,
        host: IpAddr,
        incarnation: Incarnation,
        newer_rules: Arc<NewerRules>,
    ) -> Self {
        Self {
            identity,
            host,
            session: None,
            incarnation,
            newer_rules,
            as_of: Cell::new(None),
            user_exists: Cell::new(false),
            topics: RefCell::default(),
        }
    }

    pub fn user(&self) -> &str {
        &self.identity.user
    }

    pub fn identity(&self) -> &Principal {
        &self.identity
    }

    pub fn requester(&self, catalog: &Catalog) -> Requester {
        self.identity.requester(catalog.access(), self.host)
    }

    pub fn is_anonymous(&self) -> bool {
        self.identity.is_anonymous()
    }

    /// Under another it allows nothing, though its user may have every right.
    pub fn check_incarnation(&self, catalog: &Catalog) -> Result<(), Closed> {
        if catalog.incarnation() == self.incarnation { Ok(()) } else { Err(Closed::Behind) }
    }

    /// Deleting a stolen van's user must stop the connections that it already has.
    pub fn check_user(&self, catalog: &Catalog) -> Result<(), Closed> {
        self.check_incarnation(catalog)?;
        let (access, newer) = (catalog.access(), self.newer_rules.beyond(catalog));
        let now = Some((access.version(), catalog.last_undeletion(), newer.map(|it| it.version)));
        if self.as_of.replace(now) != now {
            self.user_exists.set(self.by_all_rules(catalog, |it| self.identity.exists(it)));
            self.topics.borrow_mut().clear();
        }
        if self.user_exists.get() { Ok(()) } else { Err(Closed::UserDeleted) }
    }

    pub fn allows(&self, catalog: &Catalog, operation: Operation, on: Resource) -> bool {
        let topic = || match on {
            Resource::Topic(name) => catalog.topic(name).map(|it| it.id),
            _ => None,
        };
        self.operations(catalog, on, topic).contains(operation)
    }

    /// Spares a look for the topic's name.
    #[inline]
    pub fn may_write(&self, catalog: &Catalog, topic: &Topic) -> bool {
        let on = Resource::Topic(&topic.name);
        self.operations(catalog, on, || Some(topic.id)).contains(Operation::Write)
    }

    /// Why it is good for no request but a new login, if it is not.
    #[inline]
    pub fn ending(&self) -> Option<Closed> {
        self.session.as_ref()?.ending()
    }

    /// Kafka's rule for who may have a producer id.
    pub fn writes_somewhere(&self, catalog: &Catalog) -> bool {
        self.allows(catalog, Operation::IdempotentWrite, Resource::Cluster)
            || self.by_all_rules(catalog, |it| it.writes_somewhere(self.user(), self.host))
    }

    pub fn revocations_known_through(&self, catalog: &Catalog) -> CatalogVersion {
        self.newer_rules.known_through(catalog)
    }

    /// What both the catalog's rules and any newer ones grant.
    fn by_all_rules<T: BitAnd<Output = T>>(
        &self,
        catalog: &Catalog,
        grant: impl Fn(&Access) -> T,
    ) -> T {
        let own = grant(catalog.access());
        match self.newer_rules.beyond(catalog) {
            Some(newer) => own & grant(&newer.access),
            None => own,
        }
    }

    fn operations(
        &self,
        catalog: &Catalog,
        resource: Resource,
        topic: impl FnOnce() -> Option<TopicId>,
    ) -> Operations {
        if self.check_user(catalog).is_err() {
            return Operations::NONE;
        } else if self.identity.is_super {
            return Operations::ALL;
        }
        let work_out =
            || self.by_all_rules(catalog, |it| it.operations(self.user(), self.host, resource));
        let Some(topic) = topic() else { return work_out() };
        let mut topics = self.topics.borrow_mut();
        if topics.len() > TOPICS_REMEMBERED {
            topics.clear();
        }
        *topics.entry(topic).or_insert_with(work_out)
    }
}
