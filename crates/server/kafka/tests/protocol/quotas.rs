//! Kafka's quotas delay, refuse nothing, and count for the whole cluster.

use std::cell::Cell;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use tokio::task::spawn_local;
use tokio::time::{Instant, sleep};
use weir_catalog::{ClientQuotas, Command, EntityName, QuotaEntity, QuotaKind};
use weir_kafka::{Accounts, Wire, WireConfig};

use crate::client::{Client, produce};
use crate::fake::{Fake, batch};

const RATE: f64 = 1e6;
const SIZE: usize = 50_000;

struct Cluster {
    fake: Fake,
    brokers: Vec<Rc<Wire<Fake>>>,
    limits: Rc<Cell<Arc<ClientQuotas>>>,
}

impl Cluster {
    /// Its brokers settle their accounts and hear each other's reports.
    async fn with_quota(rate: f64) -> Self {
        let (fake, configs) = (Fake::new(), [(); 3].map(|()| WireConfig::default()));
        let accounts = configs.each_ref().map(|it| it.accounts.clone());
        let brokers = configs.map(|config| Wire::new(fake.clone(), config)).into();
        let cluster = Self { fake, brokers, limits: Rc::default() };
        let limits = cluster.limits.clone();
        spawn_local(async move {
            loop {
                let now = limits.take();
                for (from, broker) in accounts.iter().enumerate() {
                    let report = broker.settle(&now);
                    (0..3).filter(|&to| to != from).for_each(|to| accounts[to].hear(&report));
                }
                limits.set(now);
                sleep(Accounts::SETTLE_EVERY).await;
            }
        });
        cluster.set_quota(Some(rate)).await;
        cluster
    }

    /// For each client id.
    async fn set_quota(&self, rate: Option<f64>) {
        let mut catalog =
            weir_catalog::Catalog::clone(&weir_kafka::Backend::view(&self.fake).catalog);
        let entity = QuotaEntity { user: None, client_id: Some(EntityName::Default) };
        let changes = [(QuotaKind::ProducerByteRate, rate)].into();
        catalog.apply(Command::AlterQuotas { entity, changes }).unwrap();
        self.limits.set(catalog.client_quotas().clone());
        sleep(Accounts::SETTLE_EVERY * 2).await;
    }

    /// Sends for 30 s at each of these brokers, and returns the bytes a second that all got through.
    async fn flood(&self, brokers: &[usize], id: &'static str, manner: Manner) -> f64 {
        let (began, lasts) = (Instant::now(), Duration::from_secs(30));
        let floods = brokers.iter().map(async |&broker| {
            let connect = || Client::on(&self.brokers[broker]).named(id);
            let (mut client, mut sent) = (connect(), 0);
            while began.elapsed() < lasts {
                let (code, throttle) = send(&mut client, SIZE).await;
                assert_eq!(code, 0);
                sent += SIZE;
                match manner {
                    Manner::Waits => sleep(throttle).await,
                    Manner::Ignores => {}
                    Manner::Reconnects => client = connect(),
                }
            }
            sent
        });
        futures::future::join_all(floods).await.iter().sum::<usize>() as f64
            / began.elapsed().as_secs_f64()
    }
}

/// What a client does about `throttle_time_ms`.
#[derive(Clone, Copy, Debug)]
enum Manner {
    Waits,
    Ignores,
    Reconnects,
}

async fn send(client: &mut Client, size: usize) -> (i16, Duration) {
    let response = client.call(&produce(&[("scans", 0, batch(size))]), 9).await;
    let throttle = Duration::from_millis(response.throttle_time_ms as u64);
    (response.responses[0].partition_responses[0].error_code, throttle)
}

#[tokio::test(flavor = "local", start_paused = true)]
async fn a_quota_holds_for_the_cluster_wherever_its_clients_send_and_whatever_they_make_of_it() {
    for manner in [Manner::Waits, Manner::Ignores, Manner::Reconnects] {
        for brokers in [&[0][..], &[0, 1, 2], &[0, 0, 0, 0, 0, 2]] {
            let rate = Cluster::with_quota(RATE).await.flood(brokers, "backfill", manner).await;
            assert!((rate / RATE - 1.0).abs() < 0.03, "{manner:?} at {brokers:?}: {rate}");
        }
    }
}

#[tokio::test(flavor = "local", start_paused = true)]
async fn a_debt_awaits_its_client_at_a_broker_that_has_never_seen_it() {
    let (cluster, began) = (Cluster::with_quota(10_000.0).await, Instant::now());
    send(&mut Client::on(&cluster.brokers[0]), SIZE).await;
    sleep(Duration::from_secs(1)).await;
    send(&mut Client::on(&cluster.brokers[1]), 100).await;
    assert_eq!(began.elapsed().as_secs(), 5);
}

#[tokio::test(flavor = "local", start_paused = true)]
async fn a_default_quota_is_each_clients_own() {
    let cluster = Cluster::with_quota(RATE).await;
    let floods = ["backfill", "import"].map(|id| cluster.flood(&[0, 1], id, Manner::Ignores));
    for rate in futures::future::join_all(floods).await {
        assert!((rate / RATE - 1.0).abs() < 0.03, "{rate}");
    }
}

#[tokio::test(flavor = "local", start_paused = true)]
async fn a_request_that_waits_for_a_quota_goes_as_soon_as_that_is_raised_or_removed() {
    for later in [Some(1e9), None] {
        let cluster = Cluster::with_quota(1000.0).await;
        let mut client = Client::on(&cluster.brokers[0]);
        assert_eq!(send(&mut client, SIZE).await.1.as_secs(), 50);
        let began = Instant::now();
        let change = async {
            sleep(Duration::from_secs(5)).await;
            cluster.set_quota(later).await;
        };
        let ((code, _), ()) = tokio::join!(send(&mut client, 100), change);
        assert_eq!((code, began.elapsed().as_secs()), (0, 5));
    }
}
