//! The racks that producers stand in. Each has its own leaders, since Metadata may differ between them.

use std::sync::Arc;

use super::{Leaders, client_id};

pub struct Zone {
    pub rack: String,
    /// What a client is told that names this rack in its id.
    pub leaders: Arc<Leaders>,
}

impl Zone {
    /// One for each rack that the brokers have.
    pub fn all(known: &Leaders) -> Vec<Zone> {
        let zone = |rack: String| {
            let id = format!("{},zone={rack}", client_id()).leak();
            Zone { rack, leaders: Arc::new(Leaders::new(known.brokers(), id)) }
        };
        known.racks().into_iter().map(zone).collect()
    }
}
