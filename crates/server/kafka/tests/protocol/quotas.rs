//! Kafka's quotas only delay, never until a client gives up, and count for the whole cluster.

use std::cell::Cell;
use std::rc::Rc;
use std::sync::{Arc, Weak};
use std::time::Duration;

use kafka_protocol::messages::create_topics_request::CreatableTopic;
use kafka_protocol::messages::{
    ApiVersionsRequest, DeleteTopicsRequest, FetchResponse, HeartbeatRequest, HeartbeatResponse,
    ProduceResponse,
};
use tokio::task::spawn_local;
use tokio::time::{Instant, sleep, timeout};
use weir_catalog::{ClientQuotas, Command, EntityName, QuotaEntity, QuotaKind};
use weir_kafka::{Accounts, Backend, Kernel, Listener, Received, Wire, WireConfig, log_in};
use weir_node::{Reply, Request};

use crate::admin::{create, metadata};
use crate::client::{Client, fetch, name, produce};
use crate::fake::{Fake, batch, tail};

const RATE: f64 = 1e6;
const SIZE: usize = 50_000;
const EACH_CLIENT: QuotaEntity = QuotaEntity { user: None, client_id: Some(EntityName::Default) };

struct Cluster {
    fake: Fake,
    brokers: Vec<Rc<Wire<Fake>>>,
    accounts: [Accounts; 3],
    limits: Rc<Cell<Arc<ClientQuotas>>>,
}

impl Cluster {
    /// Its brokers settle their accounts and hear each other's reports.
    async fn with_quota(rate: f64) -> Self {
        let (fake, configs) = (
            Fake::new(),
            [(); 3].map(|()| WireConfig {
                auto_create_topics: true,
                default_partitions: 1,
                ..WireConfig::default()
            }),
        );
        let accounts = configs.each_ref().map(|it| it.accounts.clone());
        let brokers = configs.map(|config| Wire::new(fake.clone(), config)).into();
        let cluster = Self { fake, brokers, accounts: accounts.clone(), limits: Rc::default() };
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
        self.alter(EACH_CLIENT, QuotaKind::ProducerByteRate, rate).await;
    }

    async fn alter(&self, entity: QuotaEntity, kind: QuotaKind, rate: Option<f64>) {
        self.fake.apply(Command::AlterQuotas { entity, changes: [(kind, rate)].into() }).unwrap();
        self.limits.set(self.fake.view().catalog.client_quotas().clone());
        sleep(Accounts::SETTLE_EVERY * 2).await;
    }

    /// A client whose hang-up the kernel shows once the second value is dropped too.
    fn watched_client(&self) -> (Client, Arc<()>) {
        let (open, fake, wire) = (Arc::new(()), self.fake.clone(), self.brokers[0].clone());
        let socket = Socket(Arc::downgrade(&open));
        let client = Client::served_by(async move |stream, id, peer| {
            let mut arrival =
                log_in(None, || fake.view(), &|| (), stream, id, peer, Listener::default()).await?;
            arrival.consult(socket);
            arrival.serve(wire, &|_| true).await.map(drop)
        });
        (client, open)
    }

    /// It owes 40 s, so the next produce is held for as long as it may be.
    async fn deep_in_debt() -> Self {
        let cluster = Self::with_quota(1250.0).await;
        send(&mut Client::on(&cluster.brokers[0]), SIZE).await;
        cluster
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

struct Socket(Weak<()>);

impl Kernel for Socket {
    fn last_bytes(&self) -> Option<Received> {
        None
    }

    fn has_unread_bytes(&self) -> bool {
        false
    }

    fn has_hung_up(&self) -> bool {
        self.0.strong_count() == 0
    }

    fn has_read_all(&self) -> Option<bool> {
        self.has_hung_up().then_some(true)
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

/// How long the broker holds a produce, which it must then take.
async fn seconds_held(client: &mut Client) -> u64 {
    let began = Instant::now();
    assert_eq!(send(client, 100).await.0, 0);
    began.elapsed().as_secs()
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
async fn a_short_timeout_is_no_way_round_a_quota() {
    for (manner, acks) in
        [(Manner::Waits, -1), (Manner::Ignores, -1), (Manner::Reconnects, -1), (Manner::Ignores, 0)]
    {
        let (cluster, began) = (Cluster::with_quota(SIZE as f64).await, Instant::now());
        let request = produce(&[("scans", 0, batch(SIZE))]).with_timeout_ms(10).with_acks(acks);
        let mut client = Client::on(&cluster.brokers[0]);
        for sent in 1..=40 {
            if acks == 0 {
                client.send(&request, 9).await;
                while cluster.fake.batches_taken.get() < sent {
                    sleep(Duration::from_millis(10)).await;
                }
                continue;
            }
            let told = client.call(&request, 9).await.throttle_time_ms;
            match manner {
                Manner::Waits => sleep(Duration::from_millis(told as u64)).await,
                Manner::Ignores => {}
                Manner::Reconnects => client = Client::on(&cluster.brokers[0]),
            }
        }
        let seconds = began.elapsed().as_secs();
        assert!((38..=40).contains(&seconds), "{manner:?} with acks={acks}: {seconds} s");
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
async fn any_broker_tells_a_client_what_is_left_of_a_debt_after_the_longest_hold() {
    for broker in 0..3 {
        let (cluster, began) = (Cluster::deep_in_debt().await, Instant::now());
        sleep(Duration::from_secs(1)).await;
        let (code, told) = send(&mut Client::on(&cluster.brokers[broker]), 100).await;
        assert_eq!((code, began.elapsed().as_secs(), told.as_secs()), (0, 16, 24));
    }
}

#[tokio::test(flavor = "local", start_paused = true)]
async fn a_debt_takes_no_longer_to_pay_once_its_quota_is_lowered() {
    for broker in 0..3 {
        let cluster = Cluster::with_quota(2500.0).await;
        send(&mut Client::on(&cluster.brokers[0]), SIZE).await;
        sleep(Duration::from_secs(1)).await;
        cluster.set_quota(Some(250.0)).await;
        // Of the 20 s that were owed, 18.8 are left. Each of these adds 0.9.
        let (mut client, began) = (Client::on(&cluster.brokers[broker]), Instant::now());
        let (code, told) = send(&mut client, 100).await;
        assert_eq!((code, began.elapsed().as_secs(), told.as_secs()), (0, 15, 4));
        assert_eq!([seconds_held(&mut client).await, seconds_held(&mut client).await], [4, 0]);
    }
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

#[tokio::test(flavor = "local", start_paused = true)]
async fn a_burst_is_acknowledged_within_its_timeout_and_its_clients_are_told_to_wait() {
    for (timeout_ms, longest_ms) in [(30_000, 15_000), (3000, 1500)] {
        let (cluster, began) = (Cluster::with_quota(SIZE as f64).await, Instant::now());
        let request = produce(&[("scans", 0, batch(SIZE))]).with_timeout_ms(timeout_ms);
        let burst = (0..20).map(async |_| {
            let answer = Client::on(&cluster.brokers[0]).call(&request, 9).await;
            assert_eq!(answer.responses[0].partition_responses[0].error_code, 0);
            (began.elapsed().as_millis(), answer.throttle_time_ms as u128)
        });
        let mut answers = futures::future::join_all(burst).await;
        answers.sort();
        // Each takes a second of the quota, and 3 ms more for its headers.
        for (place, (held, told)) in (0_u128..).zip(answers) {
            let [least, most] = [place * 1000, place * 1003].map(|it| it.min(longest_ms));
            assert!((least..=most + 10).contains(&held), "{place} was held for {held} ms");
            assert!(
                place == 0 || (19_500..=20_100).contains(&(held + told)),
                "{place}: {held}, {told}"
            );
        }
        assert_eq!(cluster.fake.batches_taken.get(), 20);
    }
}

#[tokio::test(flavor = "local", start_paused = true)]
async fn a_held_produce_whose_client_hangs_up_is_neither_stored_nor_charged_unless_acks_are_0() {
    for (acks, is_kept) in [(-1, false), (1, false), (0, true)] {
        let cluster = Cluster::deep_in_debt().await;
        let mut client = cluster.watched_client();
        client.0.send(&produce(&[("scans", 0, batch(SIZE))]).with_acks(acks), 9).await;
        sleep(Duration::from_secs(1)).await;
        drop(client);
        sleep(Duration::from_secs(60)).await;
        assert_eq!(cluster.fake.batches_taken.get(), 1 + usize::from(is_kept));
        for broker in &cluster.brokers {
            let request = produce(&[("scans", 0, batch(1))]).with_timeout_ms(1000);
            let told = Client::on(broker).call(&request, 9).await.throttle_time_ms;
            assert_eq!(told >= 1000, is_kept, "{acks}");
        }
    }
}

#[tokio::test(flavor = "local", start_paused = true)]
async fn a_held_produce_does_not_go_to_the_next_topic_of_its_name() {
    let Cluster { fake, brokers, .. } = Cluster::deep_in_debt().await;
    let recreate = async {
        sleep(Duration::from_secs(1)).await;
        fake.apply(Command::DeleteTopic { name: "scans".into() }).unwrap();
        fake.free_names();
        fake.create("scans", &[]);
    };
    let client = &mut Client::on(&brokers[0]);
    let ((code, _), ()) = tokio::join!(send(client, 100), recreate);
    assert!(code != 0 && fake.batches_taken.get() == 1, "{code}");
}

#[tokio::test(flavor = "local", start_paused = true)]
async fn produces_in_flight_together_share_one_hold_and_none_is_refused() {
    for (count, size) in [(5, 1000), (5, 1_000_000), (500, 1000)] {
        let cluster = Cluster::deep_in_debt().await;
        let request = produce(&[("scans", 0, batch(size))]).with_timeout_ms(20_000);
        let (mut client, began) = (Client::on(&cluster.brokers[0]), Instant::now());
        for _ in 0..count {
            client.send(&request, 9).await;
        }
        for _ in 0..count {
            let response: ProduceResponse = client.receive().await;
            assert_eq!(response.responses[0].partition_responses[0].error_code, 0);
        }
        assert_eq!((began.elapsed().as_secs(), cluster.fake.batches_taken.get()), (10, 1 + count));
    }
}

#[tokio::test(flavor = "local", start_paused = true)]
async fn five_produces_share_one_hold_however_large_they_are() {
    let cluster = Cluster::deep_in_debt().await;
    let request = produce(&vec![("scans", 0, batch(1_000_000)); 3]).with_timeout_ms(30_000);
    let (mut client, began) = (Client::on(&cluster.brokers[0]), Instant::now());
    for _ in 0..5 {
        client.send(&request, 9).await;
    }
    for _ in 0..5 {
        client.receive::<ProduceResponse>().await;
    }
    assert_eq!((began.elapsed().as_secs(), cluster.fake.batches_taken.get()), (15, 16));
}

#[tokio::test(flavor = "local", start_paused = true)]
async fn a_client_that_keeps_its_socket_full_is_held_again_and_its_debt_is_bounded() {
    let cluster = Cluster::with_quota(100_000.0).await;
    let (mut client, began) = (Client::on(&cluster.brokers[0]), Instant::now());
    for _ in 0..30 {
        client.send(&produce(&[("scans", 0, batch(1_000_000))]), 9).await;
    }
    assert!(began.elapsed().as_secs() >= 60, "{:?}", began.elapsed());
    for _ in 0..30 {
        client.receive::<ProduceResponse>().await;
    }
    sleep(Duration::from_secs(41)).await;
    assert_eq!(seconds_held(&mut Client::on(&cluster.brokers[1])).await, 0);
}

#[tokio::test(flavor = "local", start_paused = true)]
async fn a_thousand_light_producers_are_held_to_the_quota_that_they_share() {
    let cluster = Cluster::with_quota(RATE).await;
    for van in 0..1000 {
        let mut van = Client::on(&cluster.brokers[van % 3]);
        spawn_local(async move {
            loop {
                assert_eq!(send(&mut van, 4000).await.0, 0);
            }
        });
    }
    // A burst passes first, since a broker hears only of what has left the others' lines.
    sleep(Duration::from_secs(20)).await;
    cluster.fake.batches_taken.set(0);
    sleep(Duration::from_secs(60)).await;
    let rate = cluster.fake.batches_taken.get() as f64 * 4100.0 / 60.0;
    assert!((rate / RATE - 1.0).abs() < 0.03, "{rate}");
}

#[tokio::test(flavor = "local", start_paused = true)]
async fn a_fetch_far_above_its_quota_gets_an_empty_answer_in_time_and_keeps_its_session() {
    let cluster = Cluster::with_quota(RATE).await;
    cluster.alter(EACH_CLIENT, QuotaKind::ConsumerByteRate, Some(1000.0)).await;
    let node = Fake::by_hand();
    let accounts = cluster.accounts[0].clone();
    let mut client =
        Client::on(&Wire::new(node.clone(), WireConfig { accounts, ..WireConfig::default() }));
    let serve = || node.answer(Reply::Fetched(vec![tail(&[batch(SIZE + 2000)])]));
    let first = fetch(&[(0, 60)]).with_session_epoch(0);
    let session = tokio::join!(client.call(&first, 12), serve()).0.session_id;
    let next = |epoch| fetch(&[(0, 61)]).with_session_id(session).with_session_epoch(epoch);
    for epoch in 1..=52 {
        let response =
            timeout(Duration::from_secs(2), client.call(&next(epoch), 12)).await.unwrap();
        assert_eq!((response.error_code, response.session_id), (0, session));
        assert!(response.responses.is_empty() && response.throttle_time_ms > 0);
    }
    client.send(&next(53), 12).await;
    sleep(Duration::from_millis(950)).await;
    serve().await;
    assert_eq!(client.receive::<FetchResponse>().await.responses.len(), 1);
}

#[tokio::test(flavor = "local", start_paused = true)]
async fn a_consumer_that_is_away_whenever_the_debt_is_paid_has_its_turn_all_the_same() {
    let cluster = Cluster::with_quota(RATE).await;
    // A response takes nearly 20 s of this.
    cluster.alter(EACH_CLIENT, QuotaKind::ConsumerByteRate, Some(4.0)).await;
    let is_served =
        async |client: &mut Client| !client.call(&fetch(&[(0, 60)]), 12).await.responses.is_empty();
    let ([mut eager, mut slow], began) =
        ([0, 0].map(|it| Client::on(&cluster.brokers[it])), Instant::now());
    assert!(is_served(&mut eager).await);
    for _ in 0..5 {
        assert!(!is_served(&mut slow).await, "it has jumped the line");
        while !is_served(&mut eager).await {}
        assert!(is_served(&mut slow).await, "it has lost its place in the line");
    }
    assert!(began.elapsed().as_secs() + 1 >= 9 * batch(1).len() as u64 / 4, "the rate still holds");
}

/// On a new connection, as after any response without topics.
async fn kafka_go_is_served(cluster: &Cluster, offset: i64, max_wait: i32) -> bool {
    let mut client = Client::on(&cluster.brokers[0]);
    client.call(&ApiVersionsRequest::default(), 0).await;
    !client.call(&fetch(&[(0, offset)]).with_max_wait_ms(max_wait), 10).await.responses.is_empty()
}

#[tokio::test(flavor = "local", start_paused = true)]
async fn kafka_go_keeps_its_place_in_the_line_though_it_reconnects() {
    let cluster = Cluster::with_quota(RATE).await;
    // A response takes nearly 20 s of this.
    cluster.alter(EACH_CLIENT, QuotaKind::ConsumerByteRate, Some(4.0)).await;
    let (mut eager, began) = (Client::on(&cluster.brokers[0]), Instant::now());
    let mut serve_the_other =
        async || while eager.call(&fetch(&[(0, 60)]), 12).await.responses.is_empty() {};
    serve_the_other().await;
    // More readers than are remembered, which never come back.
    for offset in 1000..1300 {
        assert!(!kafka_go_is_served(&cluster, offset, 0).await);
    }
    serve_the_other().await;
    for other in 0..5 {
        assert!(!kafka_go_is_served(&cluster, 60, 9000).await, "it has jumped the line");
        assert!(!kafka_go_is_served(&cluster, 60, 9000).await, "it has jumped the line");
        serve_the_other().await;
        assert!(!kafka_go_is_served(&cluster, other, 9000).await, "another has taken its place");
        assert!(kafka_go_is_served(&cluster, 60, 9000).await, "it has lost its place");
    }
    assert!(began.elapsed().as_secs() + 1 >= 10 * batch(1).len() as u64 / 4, "the rate holds");
}

/// It would hang up, and its turn would go to a response that nobody reads.
#[tokio::test(flavor = "local", start_paused = true)]
async fn a_quota_holds_kafka_go_no_longer_than_it_has_asked_to_wait() {
    let cluster = Cluster::with_quota(RATE).await;
    cluster.alter(EACH_CLIENT, QuotaKind::ConsumerByteRate, Some(4.0)).await;
    assert!(kafka_go_is_served(&cluster, 60, 200).await);
    let began = Instant::now();
    assert!(!kafka_go_is_served(&cluster, 60, 200).await);
    assert!((200..250).contains(&began.elapsed().as_millis()), "{:?}", began.elapsed());
}

/// sarama sends its heartbeats on the connection of its fetches, and sends nothing there while it is told to wait.
#[tokio::test(flavor = "local", start_paused = true)]
async fn a_consumers_quota_keeps_no_heartbeat_back_for_long() {
    let cluster = Cluster::with_quota(RATE).await;
    cluster.alter(EACH_CLIENT, QuotaKind::ConsumerByteRate, Some(1.0)).await;
    let (mut client, began) = (Client::on(&cluster.brokers[0]), Instant::now());
    let told = client.call(&fetch(&[(0, 60)]), 12).await.throttle_time_ms;
    client.send(&fetch(&[(0, 60)]), 12).await;
    sleep(Duration::from_millis(200)).await;
    client.send(&HeartbeatRequest::default().with_group_id(name("billing")), 4).await;
    assert!(client.receive::<FetchResponse>().await.responses.is_empty());
    client.receive::<HeartbeatResponse>().await;
    assert_eq!((told, began.elapsed().as_secs()), (1000, 0));
}

/// kafka-go gives up a second after that wait.
#[tokio::test(flavor = "local", start_paused = true)]
async fn the_hold_of_a_fetch_counts_as_part_of_the_wait_that_it_asked_for() {
    let cluster = Cluster::with_quota(RATE).await;
    cluster.alter(EACH_CLIENT, QuotaKind::ConsumerByteRate, Some(138.0)).await;
    let node = Fake::by_hand();
    let accounts = cluster.accounts[0].clone();
    let mut client =
        Client::on(&Wire::new(node.clone(), WireConfig { accounts, ..WireConfig::default() }));
    Client::on(&cluster.brokers[0]).call(&fetch(&[(0, 60)]), 12).await;
    client.send(&fetch(&[(0, 61)]).with_max_wait_ms(9000), 12).await;
    sleep(Duration::from_secs(1)).await;
    let (Request::Fetch(asked), _reply) = node.next().await else { panic!("it is no fetch") };
    assert!((8400..8600).contains(&asked.max_wait.as_millis()), "{:?}", asked.max_wait);
}

#[tokio::test(flavor = "local", start_paused = true)]
async fn a_quota_on_time_holds_a_request_for_a_second_at_most_at_any_broker() {
    let cluster = Cluster::with_quota(RATE).await;
    cluster.alter(EACH_CLIENT, QuotaKind::RequestPercentage, Some(1e-4)).await;
    Client::on(&cluster.brokers[0]).call(&metadata(&["scans"]), 9).await;
    for broker in cluster.brokers.iter().rev() {
        sleep(Accounts::SETTLE_EVERY * 2).await;
        let began = Instant::now();
        Client::on(broker).call(&metadata(&["scans"]), 9).await;
        assert!((500..1100).contains(&began.elapsed().as_millis()), "{:?}", began.elapsed());
    }
}

#[tokio::test(flavor = "local", start_paused = true)]
async fn a_debt_outlives_its_clients_account() {
    let cluster = Cluster::with_quota(100.0).await;
    send(&mut Client::on(&cluster.brokers[0]), SIZE).await;
    sleep(Duration::from_secs(100)).await;
    assert_eq!(seconds_held(&mut Client::on(&cluster.brokers[0])).await, 15);
}

#[tokio::test(flavor = "local", start_paused = true)]
async fn a_debt_is_reported_beside_more_busy_clients_than_one_report_holds() {
    let cluster = Cluster::with_quota(2000.0).await;
    for van in 0..2100 {
        let mut van = Client::on(&cluster.brokers[0]).named(format!("van-{van}").leak());
        send(&mut van, 1).await;
        spawn_local(async move {
            loop {
                sleep(Accounts::SETTLE_EVERY * 9 / 10).await;
                send(&mut van, 1).await;
            }
        });
    }
    send(&mut Client::on(&cluster.brokers[0]), 2 * SIZE).await;
    sleep(Accounts::SETTLE_EVERY * 3).await;
    assert_eq!(seconds_held(&mut Client::on(&cluster.brokers[1])).await, 15);
}

#[tokio::test(flavor = "local", start_paused = true)]
async fn a_client_id_that_gets_its_own_quota_leaves_its_users_debt_as_it_was() {
    let (cluster, kind) = (Cluster::with_quota(RATE).await, QuotaKind::ProducerByteRate);
    let each_user = |client_id| QuotaEntity { user: Some(EntityName::Default), client_id };
    cluster.alter(each_user(None), kind, Some(2000.0)).await;
    let [mut van, mut hub] = ["van", "hub"].map(|id| Client::on(&cluster.brokers[0]).named(id));
    send(&mut hub, 1).await;
    send(&mut van, 2 * SIZE).await;
    cluster.alter(each_user(Some(EntityName::Named("hub".into()))), kind, Some(RATE)).await;
    assert_eq!(send(&mut hub, 1).await.1.as_secs(), 0);
    assert_eq!(seconds_held(&mut van).await, 15);
}

#[tokio::test(flavor = "local", start_paused = true)]
async fn topics_that_are_asked_for_together_are_created_at_the_rate_until_their_time_is_up() {
    let cluster = Cluster::with_quota(RATE).await;
    cluster.alter(EACH_CLIENT, QuotaKind::ControllerMutationRate, Some(1.0)).await;
    let began = Instant::now();
    let creations = (0..4).map(async |number| {
        let topic = CreatableTopic::default().with_name(name(&format!("topic-{number}")));
        let topic = topic.with_num_partitions(4).with_replication_factor(-1);
        let request = create(topic).with_timeout_ms(10_000);
        let response = Client::on(&cluster.brokers[0]).call(&request, 7).await;
        (began.elapsed().as_secs(), response.topics[0].error_code)
    });
    let mut outcomes = futures::future::join_all(creations).await;
    outcomes.sort();
    assert_eq!(outcomes, [(0, 0), (4, 0), (8, 0), (9, 89)]);
}

#[tokio::test(flavor = "local", start_paused = true)]
async fn topics_are_created_on_first_use_at_the_rate_too() {
    let cluster = Cluster::with_quota(RATE).await;
    cluster.alter(EACH_CLIENT, QuotaKind::ControllerMutationRate, Some(0.1)).await;
    let mut client = Client::on(&cluster.brokers[0]);
    for codes in [[0, 5, 5], [0, 0, 5]] {
        let response = client.call(&metadata(&["a", "b", "c"]), 9).await;
        assert_eq!(Vec::from_iter(response.topics.iter().map(|it| it.error_code)), codes);
        sleep(Duration::from_secs(11)).await;
    }
}

#[tokio::test(flavor = "local", start_paused = true)]
async fn the_topics_of_a_request_go_together_and_an_old_version_is_neither_refused_nor_late() {
    let cluster = Cluster::with_quota(RATE).await;
    cluster.alter(EACH_CLIENT, QuotaKind::ControllerMutationRate, Some(2.0)).await;
    let (mut client, began) = (Client::on(&cluster.brokers[0]), Instant::now());
    for (version, timeout_ms, seconds) in [(7, 2000, 0), (5, 30_000, 20), (4, 10_000, 29)] {
        let topics = (0..10).map(|number| {
            let topic = CreatableTopic::default().with_name(name(&format!("v{version}-{number}")));
            topic.with_num_partitions(4).with_replication_factor(-1)
        });
        let request = create(CreatableTopic::default())
            .with_topics(topics.collect())
            .with_timeout_ms(timeout_ms);
        let codes = client.call(&request, version).await.topics.into_iter().map(|it| it.error_code);
        assert_eq!((began.elapsed().as_secs(), Vec::from_iter(codes)), (seconds, vec![0; 10]));
    }
}

#[tokio::test(flavor = "local", start_paused = true)]
async fn a_quota_holds_no_deletion_beyond_its_timeout_in_any_version() {
    for version in [1, 4, 5] {
        for (timeout_ms, expected) in [(5000, (4, 89, true)), (30_000, (20, 0, false))] {
            let cluster = Cluster::with_quota(RATE).await;
            cluster.alter(EACH_CLIENT, QuotaKind::ControllerMutationRate, Some(0.05)).await;
            let (mut client, began) = (Client::on(&cluster.brokers[0]), Instant::now());
            client.call(&metadata(&["costly"]), 9).await;
            let request = DeleteTopicsRequest::default().with_topic_names(vec![name("scans")]);
            let response = client.call(&request.with_timeout_ms(timeout_ms), version).await;
            let seconds = began.elapsed().as_secs();
            sleep(Duration::from_secs(60)).await;
            let is_kept = cluster.fake.view().catalog.topic("scans").is_some();
            assert_eq!((seconds, response.responses[0].error_code, is_kept), expected, "{version}");
        }
    }
}

#[tokio::test(flavor = "local", start_paused = true)]
async fn a_light_producer_with_a_short_timeout_gets_through_beside_others_that_obey_its_quota() {
    let cluster = Cluster::deep_in_debt().await;
    let broker = cluster.brokers[0].clone();
    // Together the others send at the quota's rate, so the debt stays.
    spawn_local(async move {
        loop {
            let mut other = Client::on(&broker);
            spawn_local(async move { send(&mut other, 2450).await });
            sleep(Duration::from_secs(2)).await;
        }
    });
    sleep(Duration::from_secs(15)).await;
    let mut light = Client::on(&cluster.brokers[0]);
    assert_eq!(send(&mut light, 1).await.0, 0, "with the others' timeout");
    // This is sarama's timeout.
    let (request, began) =
        (produce(&[("scans", 0, batch(1))]).with_timeout_ms(10_000), Instant::now());
    let code = light.call(&request, 9).await.responses[0].partition_responses[0].error_code;
    assert_eq!((code, began.elapsed().as_secs()), (0, 5));
}

#[tokio::test(flavor = "local", start_paused = true)]
async fn a_light_producer_hardly_waits_for_the_heavy_ones_that_share_its_quota() {
    let cluster = Cluster::with_quota(200_000.0).await;
    for heavy in 0..30 {
        let mut heavy = Client::on(&cluster.brokers[heavy % 3]);
        spawn_local(async move {
            loop {
                send(&mut heavy, 1_000_000).await;
            }
        });
    }
    let mut light = Client::on(&cluster.brokers[0]);
    for _ in 0..30 {
        sleep(Duration::from_secs(2)).await;
        let began = Instant::now();
        let (code, told) = send(&mut light, 1).await;
        assert_eq!((code, (began.elapsed() + told).as_secs()), (0, 0));
    }
}

#[tokio::test(flavor = "local", start_paused = true)]
async fn a_produce_does_not_overtake_an_earlier_one_however_deep_the_debt() {
    let cluster = Cluster::with_quota(1000.0).await;
    let mut client = Client::on(&cluster.brokers[0]);
    // It then owes 50 s.
    send(&mut client, SIZE).await;
    let request = produce(&[("scans", 0, batch(100))]);
    client.send(&request, 9).await;
    // The second crosses the answer to the first on the network.
    sleep(Duration::from_millis(15_010)).await;
    client.send(&request, 9).await;
    let answers: [ProduceResponse; 2] = [client.receive().await, client.receive().await];
    assert_eq!(answers.map(|it| it.responses[0].partition_responses[0].error_code), [0, 0]);
}
