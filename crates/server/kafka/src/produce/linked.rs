//! Keeps a link's batches and producers' batches apart.
//!
//! Invariant: a linked topic takes batches only from a link that has the right, and no other topic takes a link's.

use weir_access::{Operation, Resource};
use weir_catalog::Topic;
use weir_node::View;
use weir_types::{BatchRules, BatchView};

use crate::client::Client;
use crate::codes::Unfit;
use crate::{Backend, Wire};

/// Those by which the batch is to be validated.
#[inline]
pub fn rules(
    wire: &Wire<impl Backend>,
    client: &Client,
    view: &View,
    topic: &Topic,
    sent: &[u8],
    in_transaction: bool,
) -> Result<BatchRules, Unfit> {
    let is_from_a_link = BatchView::first_of(sent).is_some_and(BatchView::is_from_a_link)
        && !in_transaction
        && view.catalog.cluster_version().has_links();
    match (topic.settings.is_linked, is_from_a_link) {
        (false, false) => Ok(topic.settings.batch_rules()),
        (true, false) => Err(Unfit::Linked),
        (false, true) => Err(Unfit::NotLinked),
        (true, true) => wire
            .authorize(client, view, Operation::ClusterAction, Resource::Cluster)
            .map(|()| BatchRules::LINKED)
            .map_err(|_| Unfit::MayNotLink),
    }
}
