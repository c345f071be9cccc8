//! The name of a transaction.

use std::sync::Arc;

use weir_types::{ProducerEpoch, TransactionNumber};

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct TransactionKey {
    pub id: Arc<str>,
    pub number: TransactionNumber,
    pub instance: ProducerEpoch,
}
