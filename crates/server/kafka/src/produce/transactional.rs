//! Finds out in whose transaction a Produce is, from its transactional id and its batches.
//!
//! Invariant: all the batches that go to the node with a transactor bear its producer id and epoch.

use weir_access::Operation;
use weir_node::View;
use weir_types::{BadBatch, BatchView, Transactor};

use crate::api::Api;
use crate::client::Client;
use crate::codes::{Code, Unfit};
use crate::{Wire, transactions};

pub struct InTransaction {
    /// `None` if it is not UTF-8.
    id: Option<String>,
    version: i16,
    /// That of the first batch.
    pub transactor: Option<Transactor>,
}

impl InTransaction {
    pub fn new(id: &[u8], version: i16) -> Box<Self> {
        let id = str::from_utf8(id).ok().map(String::from);
        Box::new(Self { id, version, transactor: None })
    }

    /// The batch is yet to be validated.
    pub fn admit<B>(
        &mut self,
        wire: &Wire<B>,
        client: &Client,
        view: &View,
        batch: &[u8],
    ) -> Result<(), Unfit> {
        if !client.listener.offers_transactions(view) {
            return Err(Unfit::NoTransactions);
        }
        let id = self.id.as_deref().ok_or(Unfit::TransactionalId(Code::InvalidRequest))?;
        if self.transactor.is_none() {
            transactions::authorize(wire, client, view, Operation::Write, id)
                .map_err(Unfit::TransactionalId)?;
        }
        let batch = BatchView::first_of(batch).ok_or(Unfit::Batch(BadBatch::NotOneBatch))?;
        let instance = batch
            .sequence()
            .and_then(|it| transactions::instance(client, it.producer.0 as i64, it.epoch));
        let instance = instance.ok_or(Unfit::Batch(BadBatch::Transactional))?;
        let protocol = transactions::protocol(Api::Produce, self.version);
        let first =
            self.transactor.get_or_insert_with(|| Transactor { id: id.into(), instance, protocol });
        if first.instance == instance { Ok(()) } else { Err(Unfit::Batch(BadBatch::Transactional)) }
    }
}
