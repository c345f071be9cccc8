//! A slow consumer has a busy partition, and another whose records are read back from the log.

use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use kafka_protocol::messages::FetchResponse;
use tokio::io::AsyncWriteExt;
use tokio::time::{Instant, sleep};
use weir_catalog::{Command, Rejection};
use weir_kafka::{Backend, Wire, WireConfig};
use weir_node::{Fetched, Records, Refusal, Reply, Request};
use weir_types::{LeaderEpoch, Offset, UNSEALED_OFFSET_LIMIT, stamp};

use crate::client::{Client, fetch};
use crate::fake::{Fake, batch, cold, settle, tail};

const AWAY: Duration = Duration::from_secs(1);
const THREAD_BYTES: usize = 1 << 20;

pub fn batch_at(offset: u64, size: usize) -> Bytes {
    let mut batch = batch(size).to_vec();
    stamp(&mut batch, Offset(offset), LeaderEpoch(1));
    batch.into()
}

/// Returns the error and the records that it gets for the lagging partition.
async fn poll(
    fake: &Fake,
    client: &mut Client,
    offset: i64,
    lagging: Result<Fetched, Refusal>,
) -> (i16, Bytes) {
    let began = Instant::now();
    let waits_for_the_bucket = matches!(lagging, Ok(Fetched { records: Records::Cold, .. }));
    client.send(&fetch(&[(0, 89), (1, offset)]), 12).await;
    fake.answer(Reply::Fetched(vec![tail(&[batch_at(89, 1)]), lagging])).await;
    settle().await;
    // The range does not come while the fetch tries to fill its response.
    let fills = |(it, _): &mut _| matches!(it, Request::Fetch(it) if it.max_wait <= 3 * AWAY);
    let filling = fake.asked.borrow_mut().pop_back_if(fills);
    if let Some((_, reply)) = filling {
        reply.send(Reply::Fetched(vec![tail(&[])])).unwrap();
    }
    let response: FetchResponse = client.receive().await;
    let patience = if waits_for_the_bucket { AWAY / 4 } else { Duration::ZERO };
    assert!(began.elapsed() < patience + Duration::from_millis(10), "the fetch was held");
    let said = &response.responses[0].partitions[1];
    (said.error_code, said.records.clone().unwrap())
}

/// Is passed over at offset 60 twice. Then the range arrives, with these `records`.
async fn passed_over(wire: &Rc<Wire<Fake>>, fake: &Fake, records: &Bytes) -> Client {
    pass_over(Client::on(wire), fake, records).await
}

pub async fn pass_over(mut client: Client, fake: &Fake, records: &Bytes) -> Client {
    for _ in 0..2 {
        assert_eq!(poll(fake, &mut client, 60, tail(&[])).await, (0, Bytes::new()));
        sleep(AWAY).await;
    }
    let asked = fake.answer(Reply::Fetched(vec![tail(std::slice::from_ref(records))])).await;
    assert!(matches!(asked, Request::Fetch(it) if it.partitions[0].offset == Offset(60)));
    settle().await;
    client
}

fn tight() -> (Rc<Wire<Fake>>, Fake) {
    let fake = Fake::by_hand();
    let config = WireConfig { thread_bytes: THREAD_BYTES, ..WireConfig::default() };
    (Wire::new(fake.clone(), config), fake)
}

#[tokio::test(flavor = "local", start_paused = true)]
async fn a_slow_consumer_gets_a_copy_of_what_was_read_back_while_it_was_away() {
    let ((wire, fake), records) = (tight(), batch_at(60, 1000));
    let mut client = passed_over(&wire, &fake, &records).await;
    assert!(records.is_unique(), "the range is kept in memory");
    sleep(100 * AWAY).await;
    assert_eq!(poll(&fake, &mut client, 60, tail(&[])).await, (0, records));
    let (next, _) = fake.next().await;
    assert!(matches!(next, Request::Fetch(it) if it.partitions[0].offset == Offset(61)));
}

#[tokio::test(flavor = "local", start_paused = true)]
async fn a_slow_consumer_gets_no_copy_after_a_seek_or_once_the_records_are_deleted() {
    for (offset, answer, code) in [(59, tail(&[]), 0), (60, Err(Refusal::OutOfRange), 1)] {
        let (wire, fake) = tight();
        let mut client = passed_over(&wire, &fake, &batch_at(60, 1000)).await;
        assert_eq!(poll(&fake, &mut client, offset, answer).await, (code, Bytes::new()));
    }
}

#[tokio::test(flavor = "local", start_paused = true)]
async fn copies_take_a_third_of_the_budget_at_most_and_go_with_their_connections() {
    let ((wire, fake), records) = (tight(), batch_at(60, THREAD_BYTES / 32));
    for _ in 0..2 {
        let (mut clients, mut served) = (Vec::new(), 0);
        for _ in 0..20 {
            clients.push(passed_over(&wire, &fake, &records).await);
        }
        // The first keeps its copy until it hangs up.
        for client in clients[1..].iter_mut().rev() {
            served += usize::from(!poll(&fake, client, 60, tail(&[])).await.1.is_empty());
            fake.answer(Reply::Fetched(vec![tail(&[])])).await;
        }
        assert_eq!(served, 9);
        drop(clients);
        settle().await;
    }
}

#[tokio::test(flavor = "local", start_paused = true)]
async fn a_slow_consumer_gets_no_copy_that_the_node_does_not_vouch_for_now() {
    let behind = tail(&[]).map(|it| Fetched { end: Offset(60), ..it });
    let at_leader = tail(&[]).map(|it| Fetched { records: Records::AtLeader, ..it });
    for (answer, code) in [(Err(Refusal::NotLeader), 6), (at_leader, 6), (behind, 0), (cold(), 0)] {
        let (wire, fake) = tight();
        let mut client = passed_over(&wire, &fake, &batch_at(60, 1000)).await;
        assert_eq!(poll(&fake, &mut client, 60, answer).await, (code, Bytes::new()));
    }
}

#[tokio::test(flavor = "local", start_paused = true)]
async fn a_slow_consumer_gets_no_copy_from_a_former_topic_of_the_same_name() {
    let (wire, fake) = tight();
    let mut client = passed_over(&wire, &fake, &batch_at(60, 1000)).await;
    fake.apply(Command::DeleteTopic { name: "scans".into() }).unwrap();
    fake.free_names();
    fake.create("scans", &[]);
    assert_eq!(poll(&fake, &mut client, 60, tail(&[])).await, (0, Bytes::new()));
}

#[tokio::test(flavor = "local", start_paused = true)]
async fn a_slow_consumer_gets_no_copy_that_a_revival_has_given_up_during_its_fetch() {
    let (wire, fake) = tight();
    let mut client = passed_over(&wire, &fake, &batch_at(60, 1000)).await;
    client.send(&fetch(&[(1, 60)]), 12).await;
    settle().await;
    for (&shard, info) in fake.view().catalog.shards() {
        let (incarnation, among) = (info.incarnation, Default::default());
        fake.apply(Command::Revive { shard, incarnation, among, salvage: Box::default() }).unwrap();
    }
    let archive =
        |segment| fake.apply(Command::Archived { segment, through: fake.view().catalog.version() });
    if let Err(Rejection::WrongSegment { next }) = archive(Default::default()) {
        archive(next).unwrap();
    }
    let revived = tail(&[]).map(|it| Fetched { end: Offset(UNSEALED_OFFSET_LIMIT), ..it });
    for _ in ["its wait", "its hold"] {
        fake.answer(Reply::Fetched(vec![revived.clone()])).await;
    }
    let response: FetchResponse = client.receive().await;
    assert_eq!(response.responses[0].partitions[0].records, Some(Bytes::new()));
}

#[tokio::test(flavor = "local", start_paused = true)]
async fn a_copy_keeps_to_the_limits_of_the_fetch_that_gets_it() {
    let [first, second] = [60, 61].map(|offset| batch_at(offset, 1000));
    let both = Bytes::from([first.clone(), second].concat());
    for (of_all, of_each) in [(1, 1 << 20), (1 << 20, 1), (1500, 1 << 20), (1 << 20, 1500)] {
        let (wire, fake) = tight();
        let mut client = passed_over(&wire, &fake, &both).await;
        let mut request = fetch(&[(1, 60)]).with_max_bytes(of_all);
        request.topics[0].partitions[0].partition_max_bytes = of_each;
        client.send(&request, 12).await;
        fake.answer(Reply::Fetched(vec![tail(&[])])).await;
        let response: FetchResponse = client.receive().await;
        assert_eq!(response.responses[0].partitions[0].records.as_ref(), Some(&first));
    }
}

#[tokio::test(flavor = "local", start_paused = true)]
async fn a_copy_is_dropped_when_memory_is_short() {
    let (wire, fake) = tight();
    let mut client = passed_over(&wire, &fake, &batch_at(60, THREAD_BYTES / 32)).await;
    // Most of a frame, whose end never comes.
    let mut hog = Client::on(&wire);
    hog.stream.write_u32(THREAD_BYTES as u32).await.unwrap();
    hog.write(&vec![0; THREAD_BYTES * 4 / 5]).await;
    sleep(AWAY / 2).await;
    drop(hog);
    settle().await;
    assert_eq!(poll(&fake, &mut client, 60, tail(&[])).await, (0, Bytes::new()));
}
