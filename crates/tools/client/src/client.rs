//! Sends a request to the broker that it is for, and tries again for as long as that may help.
//!
//! Invariant: after any failure nothing is believed about who leads what, and the next try begins
//! at another broker. So one that is paused or cut off costs time, and never the command.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::Result;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use kafka_protocol::messages::BrokerId;
use kafka_protocol::protocol::Request;
use tokio::time::{Instant, sleep, timeout};

use crate::refusal::{HungUp, is_down, is_final};
use crate::{Address, Connection, Dialer, Partition, Unreached};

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
    pub(crate) known: RefCell<Known>,
}

#[derive(Default)]
pub(crate) struct Known {
    /// Whom to ask what any broker can answer, in this order.
    pub candidates: Vec<Address>,
    pub brokers: BTreeMap<BrokerId, Address>,
    pub leaders: BTreeMap<Partition, BrokerId>,
    /// By transactional id.
    pub coordinators: BTreeMap<String, Address>,
    /// Only within [`Client::decide`].
    pub decision: Option<Decision>,
    responsive: Option<Address>,
    idle: BTreeMap<Address, Connection>,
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
        let candidates = Address::of_bootstrap(bootstrap)?;
        let others = candidates.len().saturating_sub(1);
        let known = RefCell::new(Known { candidates, ..Known::default() });
        let client = Self { dialer, patience, isolation: 0, known };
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
        known.leaders.clear();
        known.coordinators.clear();
    }

    pub async fn call_any<R: Request>(&self, request: &R) -> Result<R::Response> {
        self.call(&self.responsive().await?, request).await
    }

    pub async fn call<R: Request>(&self, to: &Address, request: &R) -> Result<R::Response> {
        self.call_at(to, request, None).await
    }

    /// At this version, for a request whose fields suit no other, or else at the usual one.
    pub async fn call_at<R: Request>(
        &self,
        to: &Address,
        request: &R,
        version: Option<i16>,
    ) -> Result<R::Response> {
        let mut connection = self.connection(to).await?;
        let version = version.map_or_else(|| connection.version::<R>(), Ok)?;
        connection.catalog_version = self.known.borrow().decision.as_ref().map(|it| it.seen);
        let response = promptly(to, connection.call_at(request, version)).await?;
        let known = &mut *self.known.borrow_mut();
        if let Some(decision) = &mut known.decision {
            decision.seen =
                decision.seen.into_iter().chain(connection.catalog_version.flatten()).min();
        }
        known.idle.insert(to.clone(), connection);
        Ok(response)
    }

    /// That version, or else the usual one.
    pub async fn serves<R: Request>(&self, at: &Address, version: Option<i16>) -> Result<bool> {
        let connection = self.connection(at).await?;
        let version = version.or_else(|| connection.version::<R>().ok());
        let serves = version.is_some_and(|version| connection.serves::<R>(version));
        self.known.borrow_mut().idle.insert(at.clone(), connection);
        Ok(serves)
    }

    async fn connection(&self, to: &Address) -> Result<Connection> {
        let idle = self.known.borrow_mut().idle.remove(to);
        match idle {
            Some(connection) => Ok(connection),
            None => promptly(to, self.dialer.connect(to)).await,
        }
    }

    pub(crate) async fn responsive(&self) -> Result<Address> {
        if let Some(responsive) = &self.known.borrow().responsive {
            return Ok(responsive.clone());
        }
        let candidates = self.known.borrow().candidates.clone();
        let dial = async |(place, address): (u32, Address)| {
            sleep(HEAD_START * place).await;
            let connection = promptly(&address, self.dialer.connect(&address)).await?;
            anyhow::Ok((address, connection))
        };
        let (mut dials, mut failures) =
            (FuturesUnordered::from_iter((0..).zip(candidates).map(dial)), Vec::new());
        let (address, connection) = loop {
            match dials.next().await {
                Some(Ok(found)) => break found,
                Some(Err(error)) => failures.push(error),
                // A broker that refuses the login says more than one that is down.
                None => {
                    return Err(failures
                        .into_iter()
                        .max_by_key(|it| (is_final(it), !is_down(it), it.is::<HungUp>()))
                        .expect("there is a candidate"));
                }
            }
        };
        let known = &mut *self.known.borrow_mut();
        known.idle.insert(address.clone(), connection);
        Ok(known.responsive.insert(address).clone())
    }
}

async fn promptly<T>(to: &Address, call: impl Future<Output = Result<T>>) -> Result<T> {
    timeout(ANSWER_WITHIN, call).await.map_err(|_| Unreached(format!("{to} does not answer")))?
}
