//! The port by which a client came. A client is told only of addresses on ports of the same name,
//! since those are the ones that it can reach and log in to.

use std::sync::Arc;

use weir_catalog::Address;
use weir_node::View;
use weir_types::BrokerId;

#[derive(Clone, Debug)]
pub struct Listener {
    /// `None` for the one that every broker has.
    pub name: Option<Arc<str>>,
    /// Where its clients are, if the operator has said.
    pub rack: Option<Arc<str>>,
    pub has_tls: bool,
    /// The broker offers transactions. A client hears that before it logs in.
    pub has_transactions: bool,
    /// The operator has not asked for them, so they wait for a cluster version that has them by default.
    pub has_transactions_by_default: bool,
    /// Of no effect on an open cluster.
    pub methods: Methods,
}

/// The ways in which a client may log in. Where there is none, it is anonymous.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Methods {
    pub password: bool,
    pub certificate: bool,
    pub oauth: bool,
}

impl Methods {
    pub const NONE: Self = Self { password: false, certificate: false, oauth: false };
    pub const PASSWORD: Self = Self { password: true, ..Self::NONE };

    pub fn has_sasl(self) -> bool {
        self.password || self.oauth
    }
}

impl Default for Listener {
    fn default() -> Self {
        Self {
            name: None,
            rack: None,
            has_tls: false,
            has_transactions: false,
            has_transactions_by_default: false,
            methods: Methods::PASSWORD,
        }
    }
}

/// A broker, as a client is told of it.
#[derive(Clone)]
pub(crate) struct Endpoint {
    pub id: BrokerId,
    pub address: Address,
    pub rack: Option<String>,
}

impl Listener {
    /// Where its settings are.
    pub fn section(&self) -> String {
        self.name.as_ref().map_or("kafka".into(), |name| format!("listeners.{name}"))
    }

    pub(crate) fn offers_transactions(&self, view: &View) -> bool {
        self.has_transactions
            && (!self.has_transactions_by_default
                || view.catalog.cluster_version().has_transactions_by_default())
    }

    pub(crate) fn reaches(&self, view: &View, id: BrokerId) -> bool {
        self.address(view, id).is_some()
    }

    /// `None` if that broker has no listener of this name.
    pub(crate) fn endpoint(&self, view: &View, id: BrokerId) -> Option<Endpoint> {
        let address = self.address(view, id)?.clone();
        Some(Endpoint { id, address, rack: view.rack(id).map(String::from) })
    }

    pub(crate) fn endpoints(&self, view: &View) -> impl Iterator<Item = Endpoint> {
        view.catalog.brokers().keys().filter_map(|&id| self.endpoint(view, id))
    }

    fn address<'a>(&self, view: &'a View, id: BrokerId) -> Option<&'a Address> {
        let broker = view.catalog.brokers().get(&id)?;
        self.name.as_deref().map_or(Some(&broker.kafka), |name| broker.listeners.get(name))
    }
}
