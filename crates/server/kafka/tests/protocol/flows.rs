//! Who is light and who is heavy, as the shards are told with each batch.

use std::time::Duration;

use tokio::time::sleep;
use weir_kafka::{Accounts, Wire, WireConfig};
use weir_node::{Appended, Reply, Request};
use weir_types::{Flow, Offset};

use crate::client::{Client, produce};
use crate::fake::{Fake, batch, settle};

const LARGE: usize = 900_000;

struct Broker {
    fake: Fake,
    config: WireConfig,
}

impl Broker {
    fn new() -> Self {
        Self { fake: Fake::new(), config: WireConfig::default() }
    }

    /// Each is on a thread of its own.
    fn client(&self, id: &'static str) -> Client {
        Client::on(&Wire::new(self.fake.clone(), self.config.clone())).named(id)
    }

    /// Has each client send so many requests of that size, one at a time, within one settling.
    async fn serve(&self, loads: &mut [(&mut Client, usize, usize)]) {
        self.fake.by_hand.set(false);
        for (client, count, size) in loads {
            for _ in 0..*count {
                client.call(&produce(&[("scans", 0, batch(*size))]), 9).await;
            }
        }
        self.pass(Accounts::SETTLE_EVERY).await;
        self.fake.by_hand.set(true);
    }

    async fn pass(&self, time: Duration) {
        sleep(time).await;
        self.config.accounts.settle(&Default::default());
    }

    /// Those of the produces that the node has not answered.
    fn flows(&self) -> Vec<Flow> {
        let flow = |request: &Request| match request {
            Request::Produce(batches) => batches[0].1.flow(),
            _ => panic!("only produces were sent"),
        };
        self.fake.asked.borrow().iter().map(|(request, _)| flow(request)).collect()
    }

    async fn acknowledge_one(&self) {
        let appended = Appended { base: Offset(0), start: Offset(0), earlier_by: 0 };
        self.fake.answer(Reply::Produced(vec![Ok(appended)])).await;
        settle().await;
    }
}

async fn send(client: &mut Client, size: usize) {
    client.send(&produce(&[("scans", 0, batch(size))]), 9).await;
    settle().await;
}

#[tokio::test(flavor = "local", start_paused = true)]
async fn heavy_users_get_lines_of_their_own_behind_a_light_one() {
    let broker = Broker::new();
    let [mut van, mut backfill, mut import] =
        ["van", "backfill", "import"].map(|id| broker.client(id));
    broker
        .serve(&mut [(&mut van, 1, 100), (&mut backfill, 10, LARGE), (&mut import, 10, LARGE)])
        .await;
    // A user's new connection is no way round that.
    for client in [&mut van, &mut broker.client("backfill"), &mut import] {
        send(client, 100).await;
    }
    let [van, backfill, import] = broker.flows()[..] else { panic!("each has sent one") };
    assert!(van.is_light() && !backfill.is_light() && !import.is_light());
    assert_ne!(backfill.line(), import.line());
}

#[tokio::test(flavor = "local", start_paused = true)]
async fn a_heavy_users_batches_are_the_same_whether_or_not_a_light_one_writes() {
    let broker = Broker::new();
    let [mut van, mut backfill] = ["van", "backfill"].map(|id| broker.client(id));
    broker.serve(&mut [(&mut backfill, 10, LARGE)]).await;
    send(&mut backfill, 100).await;
    broker.serve(&mut [(&mut van, 1, 100)]).await;
    send(&mut backfill, 100).await;
    let [alone, beside] = broker.flows()[..] else { panic!("it has sent two") };
    assert!(!alone.is_light() && alone == beside);
}

#[tokio::test(flavor = "local", start_paused = true)]
async fn a_connection_with_a_backlog_is_heavy_at_once_and_its_users_others_are_not() {
    let broker = Broker::new();
    broker.fake.by_hand.set(true);
    let [mut flood, mut other] = ["hub"; 2].map(|id| broker.client(id));
    send(&mut flood, LARGE).await;
    send(&mut flood, LARGE).await;
    send(&mut other, 100).await;
    assert!(broker.flows().iter().map(|it| it.is_light()).eq([true, false, true]));
}

#[tokio::test(flavor = "local", start_paused = true)]
async fn a_connection_that_turns_light_does_not_overtake_its_own_heavy_batches() {
    let broker = Broker::new();
    let mut backfill = broker.client("backfill");
    broker.serve(&mut [(&mut backfill, 10, LARGE)]).await;
    send(&mut backfill, 100).await;
    broker.pass(Duration::from_secs(30)).await;
    send(&mut backfill, 100).await;
    assert!(broker.flows().iter().map(|it| it.is_light()).eq([false]));
    broker.acknowledge_one().await;
    assert_eq!(broker.flows(), [Flow::LIGHT]);
}

#[tokio::test(flavor = "local", start_paused = true)]
async fn clients_that_make_up_ids_leave_few_accounts_behind() {
    let broker = Broker::new();
    let wire = Wire::new(broker.fake.clone(), broker.config.clone());
    let accounts = async || {
        let mut count = 0;
        broker.pass(Accounts::SETTLE_EVERY).await;
        broker.config.accounts.for_each(|_, _, _| count += 1);
        count
    };
    let mut client = Client::on(&wire);
    for number in 0..12_000 {
        if number == 100 {
            assert_eq!(accounts().await, 4);
        }
        if number >= 100 {
            client = Client::on(&wire);
        }
        client = client.named(format!("van-{number}").leak());
        client.call(&produce(&[("scans", 0, batch(10))]), 9).await;
    }
    assert_eq!(accounts().await, 1);
}
