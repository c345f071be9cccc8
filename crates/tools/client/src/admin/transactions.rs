//! Transactional ids, as an operator sees them, and the requests to their coordinators.

use std::collections::BTreeMap;

use anyhow::{Context, Result, ensure};
use futures::future::try_join_all;
use kafka_protocol::ResponseError;
use kafka_protocol::messages::{
    DescribeTransactionsRequest, EndTxnRequest, InitProducerIdRequest, ListTransactionsRequest,
    TransactionalId,
};
use kafka_protocol::protocol::Request;
use serde::Serialize;

use crate::admin::groups::{LISTED_SHARDS_TAG, is_whole};
use crate::record::Sequence;
use crate::refusal::{Final, check};
use crate::{Client, Partition};

/// The kind of key that FindCoordinator takes for one.
const TRANSACTIONAL_ID: i8 = 1;
/// A cluster that was restored from echoes this tagged field as it refuses to start a producer.
const RESTORED_FROM_TAG: i32 = 119;

#[derive(Serialize)]
pub struct TransactionListing {
    pub id: String,
    pub state: String,
    pub producer: i64,
}

#[derive(Serialize)]
pub struct Transaction {
    #[serde(flatten)]
    pub listing: TransactionListing,
    pub epoch: i16,
    pub timeout_ms: i32,
    /// In milliseconds since 1970, while one is open or ending.
    pub began: Option<i64>,
    pub partitions: Vec<Partition>,
}

impl Client {
    /// All that this user may see, by id. Each broker lists those that it coordinates.
    pub async fn transactions(&self, only_open: bool) -> Result<Vec<TransactionListing>> {
        let open = ["Ongoing", "PrepareCommit", "PrepareAbort"].into_iter().filter(|_| only_open);
        let request = ListTransactionsRequest::default()
            .with_state_filters(open.map(Into::into).collect())
            .with_unknown_tagged_field(LISTED_SHARDS_TAG, Default::default());
        self.require_transactions().await?;
        self.persist(async |_| {
            self.learn_brokers().await?;
            let brokers = self.known.borrow().brokers.clone();
            let responses =
                try_join_all(brokers.values().map(|it| self.call(it, &request))).await?;
            responses.iter().try_for_each(|response| check(response.error_code))?;
            ensure!(
                is_whole(responses.iter().map(|it| &it.unknown_tagged_fields)),
                "some transactions have no coordinator that answers; see `weir status`"
            );
            let all = responses.into_iter().flat_map(|response| response.transaction_states);
            let by_id = BTreeMap::from_iter(all.map(|it| (it.transactional_id.to_string(), it)));
            let listings = by_id.into_iter().map(|(id, it)| TransactionListing {
                id,
                state: it.transaction_state.to_string(),
                producer: it.producer_id.0,
            });
            Ok(listings.collect())
        })
        .await
    }

    pub async fn transaction(&self, id: &str) -> Result<Option<Transaction>> {
        self.require_transactions().await?;
        let request = DescribeTransactionsRequest::default().with_transactional_ids(vec![key(id)]);
        self.persist(async |_| {
            let found = self.call_coordinator(id, &request).await?.transaction_states.pop();
            let found = found.context("the broker's answer left the id out")?;
            match check(found.error_code) {
                Err(it) if it.code == ResponseError::TransactionalIdNotFound => return Ok(None),
                outcome => outcome?,
            }
            let partitions = found.topics.iter().flat_map(|topic| {
                topic.partitions.iter().map(|&index| Partition::new(&topic.topic, index))
            });
            let state = found.transaction_state.to_string();
            Ok(Some(Transaction {
                listing: TransactionListing { id: id.into(), state, producer: found.producer_id.0 },
                epoch: found.producer_epoch,
                timeout_ms: found.transaction_timeout_ms,
                began: Some(found.transaction_start_time_ms).filter(|&it| it >= 0),
                partitions: partitions.collect(),
            }))
        })
        .await
    }

    /// Aborts whatever the producer that was described has open. It is refused if the id has a later epoch by then.
    pub async fn abort_transaction(&self, described: &Transaction) -> Result<()> {
        let id = &described.listing.id;
        let request = EndTxnRequest::default()
            .with_transactional_id(key(id))
            .with_producer_id(described.listing.producer.into())
            .with_producer_epoch(described.epoch);
        let abort = async |_| Ok(check(self.call_coordinator(id, &request).await?.error_code)?);
        if self.persist(abort).await.is_ok() {
            return Ok(());
        }
        // An earlier build lets another user abort only so.
        let was =
            Sequence { producer: described.listing.producer, epoch: described.epoch, next: 0 };
        self.init_transactions(id, described.timeout_ms, Some(was)).await.map(drop)
    }

    /// An abort looks like the producer's own request, so the producer could have the next epoch too.
    pub async fn fence_producer(&self, described: &Transaction) -> Result<()> {
        self.init_transactions(&described.listing.id, described.timeout_ms, None).await.map(drop)
    }

    pub(crate) async fn init_transactions(
        &self,
        id: &str,
        timeout_ms: i32,
        was: Option<Sequence>,
    ) -> Result<Sequence> {
        self.require_transactions().await?;
        let request = InitProducerIdRequest::default()
            .with_transactional_id(Some(key(id)))
            .with_transaction_timeout_ms(timeout_ms)
            .with_unknown_tagged_field(RESTORED_FROM_TAG, Default::default())
            .with_producer_id(was.map_or(-1, |it| it.producer).into())
            .with_producer_epoch(was.map_or(-1, |it| it.epoch));
        self.persist(async |_| {
            let granted = self.call_coordinator(id, &request).await?;
            ensure!(
                !granted.unknown_tagged_fields.contains_key(&RESTORED_FROM_TAG),
                Final("this cluster was restored from, and takes no more writes".into())
            );
            check(granted.error_code)?;
            Ok(Sequence { producer: granted.producer_id.0, epoch: granted.producer_epoch, next: 0 })
        })
        .await
    }

    pub(crate) async fn call_coordinator<R: Request>(
        &self,
        id: &str,
        request: &R,
    ) -> Result<R::Response> {
        let known = self.known.borrow().coordinators.get(id).cloned();
        let coordinator = match known {
            Some(known) => known,
            None => self.coordinator_of(TRANSACTIONAL_ID, id).await?,
        };
        self.known.borrow_mut().coordinators.insert(id.into(), coordinator.clone());
        self.call(&coordinator, request).await
    }

    async fn require_transactions(&self) -> Result<()> {
        let are_offered = self.persist(async |_| {
            self.serves::<ListTransactionsRequest>(&self.responsive().await?, None).await
        });
        let advice =
            "this cluster offers no transactions; docs/transactions.md says what they need";
        if are_offered.await? { Ok(()) } else { Err(Final(advice.into()).into()) }
    }
}

pub(crate) fn key(id: &str) -> TransactionalId {
    TransactionalId(id.to_owned().into())
}
