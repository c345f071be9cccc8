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
    pub has_tls: bool,
    /// The broker offers transactions. A client hears that before it logs in.
    pub has_transactions: bool,
    /// The operator has not asked for them, so they wait for a cluster version that has them by default.
    pub has_transactions_by_default: bool,
    /// Of no effect on an open cluster.
    pub has_logins: bool,
}

impl Default for Listener {
    fn default() -> Self {
        Self {
            name: None,
            has_tls: false,
            has_transactions: false,
            has_transactions_by_default: false,
            has_logins: true,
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
