//! Sends a request to the broker that it is for, and tries again for as long as that may help.
//!
//! Invariant: after any failure nothing is believed about who leads what, and the next try begins
//! at another broker. So one that is paused or cut off costs time, and never the command.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::{Result, ensure};
use bytes::Bytes;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use kafka_protocol::messages::{BrokerId, MetadataRequest};
use kafka_protocol::protocol::Request;
use tokio::time::{Instant, sleep, timeout};

use crate::connection::Silence;
use crate::refusal::{HungUp, is_down, is_final};
use crate::{Address, Broker, Connection, Dialer, Partition, Unreached};

/// For a greeting and a login. After those it counts from the last byte that moved, so a narrow network is no failure.
const ANSWER_WITHIN: Duration = Duration::from_secs(10);
/// For the brokers, so that their reason arrives before the client has given up.
pub const WORK_WITHIN_MS: i32 = 8_000;
/// A broker has this long to answer a greeting before the next one is dialled as well.
const HEAD_START: Duration = Duration::from_millis(250);
pub(crate) const BACK_OFF: Duration = Duration::from_millis(100);

pub struct Client {
    dialer: Dialer,
    pub(crate) patience: Duration,
    /// Kafka's number for it, in fetches and in questions about offsets.
    pub(crate) isolation: i8,
    /// If it is set, a broker of any other cluster counts as down.
    cluster_id: Option<String>,
    pub(crate) known: RefCell<Known>,
}

#[derive(Default)]
pub(crate) struct Known {
    /// Whom to ask what any broker can answer, in this order.
    pub candidates: Vec<Broker>,
    pub brokers: BTreeMap<BrokerId, Broker>,
    pub leaders: BTreeMap<Partition, BrokerId>,
    /// By transactional id.
    pub coordinators: BTreeMap<String, Broker>,
    /// Only within [`Client::decide`].
    pub decision: Option<Decision>,
    /// Only within [`Client::while_linked`].
    pub linked_topics: Bytes,
    /// A name may have several addresses, and each doubt puts another first.
    doubts: usize,
    responsive: Option<Broker>,
    idle: BTreeMap<Broker, Connection>,
}

#[derive(Default)]
pub(crate) struct Decision {
    /// The oldest version of the catalog that any answer was from.
    pub seen: Option<u64>,
    pub may_have_acted: bool,
}

impl Client {
    /// Fails at once if no broker answers. From then on, each request is tried for `patience`.
    pub async fn connect(dialer: Dialer, bootstrap: &str, patience: Duration) -> Result<Self> {
        let candidates = Broker::of_bootstrap(bootstrap)?;
        let known = RefCell::new(Known { candidates, ..Known::default() });
        let client = Self { dialer, patience, isolation: 0, cluster_id: None, known };
        let first = client.responsive().await?;
        let addresses = first.addresses().await.map_or(1, |it| it.len());
        let others = client.known.borrow().candidates.len() * addresses - 1;
        for _ in 0..others {
            match client.learn_brokers().await {
                // That broker has gone since its greeting.
                Err(error) if !is_final(&error) && client.known.borrow().responsive.is_some() => {
                    client.doubt();
                }
                outcome => return outcome.map(|()| client),
            }
        }
        client.learn_brokers().await?;
        Ok(client)
    }

    /// Another client of the same brokers, with no connection yet. It talks only to a cluster that has this id.
    pub fn another(&self, cluster_id: &str, patience: Duration) -> Self {
        let candidates = self.known.borrow().candidates.clone();
        let known = RefCell::new(Known { candidates, ..Known::default() });
        let (dialer, cluster_id) = (self.dialer.clone(), Some(cluster_id.into()));
        Self { dialer, patience, isolation: self.isolation, cluster_id, known }
    }

    /// A partition then ends where its oldest open transaction begins, and has no aborted records.
    pub fn reading_committed(self, only_committed: bool) -> Self {
        Self { isolation: only_committed.into(), ..self }
    }

    /// Repeats `attempt`, which is told whether an earlier one may have taken effect.
    pub async fn persist<T>(&self, mut attempt: impl AsyncFnMut(bool) -> Result<T>) -> Result<T> {
        let (deadline, mut is_retry) = (Instant::now() + self.patience, false);
        loop {
            match attempt(is_retry).await {
                Err(error) if !is_final(&error) && Instant::now() < deadline => self.doubt(),
                outcome => return outcome,
            }
            is_retry = true;
            sleep(BACK_OFF).await;
        }
    }

    /// Forgets who leads what, and which broker to ask first.
    pub fn doubt(&self) {
        let known = &mut *self.known.borrow_mut();
        let asked = known.responsive.take();
        let asked = known.candidates.iter().position(|it| Some(it) == asked.as_ref());
        known.candidates.rotate_left(asked.map_or(0, |at| at + 1));
        known.doubts = known.doubts.wrapping_add(1);
        known.leaders.clear();
        known.coordinators.clear();
    }

    pub async fn call_any<R: Request>(&self, request: &R) -> Result<R::Response> {
        self.call(&self.responsive().await?, request).await
    }

    pub async fn call<R: Request>(&self, to: &Broker, request: &R) -> Result<R::Response> {
        self.call_at(to, request, None).await
    }

    /// At this version, for a request whose fields suit no other, or else at the usual one.
    pub async fn call_at<R: Request>(
        &self,
        to: &Broker,
        request: &R,
        version: Option<i16>,
    ) -> Result<R::Response> {
        let mut connection = self.connection(to).await?;
        let version = version.map_or_else(|| connection.version::<R>(), Ok)?;
        connection.catalog_version = self.known.borrow().decision.as_ref().map(|it| it.seen);
        connection.linked_topics = self.known.borrow().linked_topics.clone();
        let response = connection.call_at(request, version).await;
        let response =
            response.map_err(|it| if it.is::<Silence>() { silent(to).into() } else { it })?;
        let known = &mut *self.known.borrow_mut();
        if let Some(decision) = &mut known.decision {
            decision.seen =
                decision.seen.into_iter().chain(connection.catalog_version.flatten()).min();
        }
        known.idle.insert(to.clone(), connection);
        Ok(response)
    }

    /// That version, or else the usual one.
    pub async fn serves<R: Request>(&self, at: &Broker, version: Option<i16>) -> Result<bool> {
        let connection = self.connection(at).await?;
        let version = version.or_else(|| connection.version::<R>().ok());
        let serves = version.is_some_and(|version| connection.serves::<R>(version));
        self.known.borrow_mut().idle.insert(at.clone(), connection);
        Ok(serves)
    }

    async fn connection(&self, to: &Broker) -> Result<Connection> {
        let idle = self.known.borrow_mut().idle.remove(to);
        match idle {
            Some(connection) => Ok(connection),
            None => self.dial(to).await,
        }
    }

    async fn dial(&self, to: &Broker) -> Result<Connection> {
        let dial = async {
            let mut addresses = to.addresses().await?;
            let first = self.known.borrow().doubts % addresses.len();
            addresses.rotate_left(first);
            addresses.sort_by_key(|it| it.socket.is_ipv6());
            first_of(addresses.iter().map(|it| self.greet(it))).await
        };
        timeout(ANSWER_WITHIN, dial).await.map_err(|_| silent(to))?
    }

    async fn greet(&self, address: &Address) -> Result<Connection> {
        let mut connection = self.dialer.connect(address).await?;
        if let Some(wanted) = &self.cluster_id {
            let request = MetadataRequest::default().with_topics(Some(Vec::new()));
            let id = connection.call(&request).await?.cluster_id.unwrap_or_default();
            let other = format!("{address} is now of the cluster {id}, and not of {wanted}");
            ensure!(*id == **wanted, Unreached(other));
        }
        connection.longest_silence = Some(ANSWER_WITHIN);
        Ok(connection)
    }

    pub(crate) async fn responsive(&self) -> Result<Broker> {
        if let Some(responsive) = &self.known.borrow().responsive {
            return Ok(responsive.clone());
        }
        let candidates = self.known.borrow().candidates.clone();
        let dial = async |it: Broker| Ok((self.dial(&it).await?, it));
        let (connection, address) = first_of(candidates.into_iter().map(dial)).await?;
        let known = &mut *self.known.borrow_mut();
        known.idle.insert(address.clone(), connection);
        Ok(known.responsive.insert(address).clone())
    }
}

/// Each of the dials begins a head start after the one before. There is at least one.
async fn first_of<T>(dials: impl Iterator<Item = impl Future<Output = Result<T>>>) -> Result<T> {
    let in_turn = (0..).zip(dials).map(async |(place, dial): (u32, _)| {
        if place > 0 {
            sleep(HEAD_START * place).await;
        }
        dial.await
    });
    let (mut dials, mut failures) = (FuturesUnordered::from_iter(in_turn), Vec::new());
    while let Some(outcome) = dials.next().await {
        match outcome {
            Ok(found) => return Ok(found),
            Err(error) => failures.push(error),
        }
    }
    // A broker that refuses the login says more than one that is down.
    let rank = |it: &anyhow::Error| (is_final(it), !is_down(it), it.is::<HungUp>());
    Err(failures.into_iter().max_by_key(rank).expect("there is a dial"))
}

fn silent(broker: &Broker) -> Unreached {
    Unreached(format!("{broker} does not answer"))
}
