//! What connections remember between requests is charged to their user.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use kafka_protocol::messages::offset_commit_request::{
    OffsetCommitRequestPartition, OffsetCommitRequestTopic,
};
use kafka_protocol::messages::{DeleteGroupsRequest, DescribeGroupsRequest, OffsetCommitRequest};
use tokio::sync::mpsc;
use tokio::task::spawn_local;
use tokio::time::sleep;
use weir_catalog::Command;
use weir_group::{Deleter, Description, GroupRefusal, GroupReply, GroupRequest, REPEATS_WITHIN};
use weir_kafka::{Closed, Routes, Wire, WireConfig};
use weir_node::{Appended, Reply, Request};
use weir_types::{BatchBuilder, Offset, Pipelining, ProducerId, Sequence, Timestamp};

use crate::client::{Client, frame, name, produce};
use crate::fake::Fake;
use crate::memory::from;

const PARTITIONS: i32 = 4000;

pub fn with_another_thread(fake: &Fake, config: WireConfig) -> Rc<Wire<Fake>> {
    let (route, mut forwarded) = mpsc::unbounded_channel();
    let routes = Routes { consumers: Some(route.clone()), admin: Some(route) };
    let other = Wire::new(fake.clone(), config.clone());
    let wire = Wire::new(fake.clone(), WireConfig { routes, ..config });
    spawn_local(async move {
        while let Some(request) = forwarded.recv().await {
            spawn_local(request.answer(other.clone()));
        }
    });
    wire
}

/// A thread with room for about a dozen full tables, and a count of the deletions that it calls answered.
/// Its groups are empty, all commits go backward, and all deletions may be repeats.
fn thread() -> (Rc<Wire<Fake>>, Rc<Cell<usize>>) {
    let (fake, name, partitions) = (Fake::by_hand(), "scans".into(), PARTITIONS as u32);
    fake.apply(Command::GrowTopic { name, partitions, validate_only: false }).unwrap();
    let config = WireConfig { table_bytes: 1 << 20, ..WireConfig::default() };
    let wire = with_another_thread(&fake, config);
    let answered = Rc::new(Cell::new(0));
    let count = answered.clone();
    spawn_local(async move {
        loop {
            sleep(Duration::from_millis(1)).await;
            for (request, sender) in fake.asked.take() {
                drop(sender.send(reply_to(request, &count)));
            }
        }
    });
    (wire, answered)
}

fn reply_to(request: Request, answered: &Cell<usize>) -> Reply {
    let appended = || Ok(Appended { base: Offset(0), start: Offset(0), earlier_by: 0 });
    match request {
        Request::Produce(batches) => Reply::Produced(batches.iter().map(|_| appended()).collect()),
        Request::Group(_, call) => Reply::Group(Ok(match call.request {
            GroupRequest::Commit(commit) => {
                GroupReply::Each(vec![Err(GroupRefusal::Backward); commit.offsets.len()])
            }
            GroupRequest::Delete { group, .. } => {
                let deleter = Deleter { user: "", client_id: "", at: Timestamp(0) };
                GroupReply::Refused(GroupRefusal::MayBeRepeated(deleter.of_group(&group)))
            }
            GroupRequest::DeletionsAnswered(deletions) => {
                answered.update(|it| it + deletions.len());
                GroupReply::Done
            }
            _ => GroupReply::Described(Description::default()),
        })),
        other => unreachable!("{other:?}"),
    }
}

fn writes(partitions: i32) -> Vec<u8> {
    let producer = ProducerId(7).issue(Pipelining::ReusesSequences, None);
    let batch = BatchBuilder::default().sequence(Sequence { producer, epoch: 0, first: 0 });
    let mut batch = batch.record(Timestamp(0), b"").build().bytes().to_vec();
    // The leader's epoch, as KafkaJS gives it.
    batch[12..16].fill(0);
    let parts = Vec::from_iter((0..partitions).map(|it| ("scans", it, batch.clone().into())));
    frame(&produce(&parts), 7, 0)
}

fn rewinds() -> Vec<u8> {
    let partition = |index| OffsetCommitRequestPartition::default().with_partition_index(index);
    let topic = OffsetCommitRequestTopic::default()
        .with_name(name("scans"))
        .with_partitions((0..PARTITIONS).map(partition).collect());
    let commit = OffsetCommitRequest::default().with_group_id(name("billing"));
    frame(&commit.with_generation_id_or_member_epoch(1).with_topics(vec![topic]), 5, 0)
}

fn descriptions() -> Vec<u8> {
    let groups = (0..1024).map(|number| name(&number.to_string())).collect();
    frame(&DescribeGroupsRequest::default().with_groups(groups), 2, 0)
}

async fn send_on_each(
    wire: &Rc<Wire<Fake>>,
    address: u8,
    connections: usize,
    request: &[u8],
) -> Vec<Client> {
    let mut clients = Vec::from_iter((0..connections).map(|_| from(address, wire)));
    for client in &mut clients {
        client.write(request).await;
        let _ = client.read_frame().await;
    }
    clients
}

fn open(clients: &[Client]) -> usize {
    clients.iter().filter(|it| !it.server.is_finished()).count()
}

async fn costs_only_the_user_who_holds_most(request: &[u8]) {
    let (wire, _) = thread();
    let small = send_on_each(&wire, 1, 3, &writes(450)).await;
    let mut greedy = send_on_each(&wire, 1, 25, request).await;
    let at_first = open(&greedy);
    assert!((4..16).contains(&at_first), "{at_first}");
    assert!(matches!(greedy.pop().unwrap().closed().await, Closed::TablesFull));

    let others = send_on_each(&wire, 2, 3, request).await;
    sleep(Duration::from_secs(10)).await;
    assert!((1..at_first).contains(&open(&greedy)), "it gives way, though it is idle");
    assert_eq!([open(&small), open(&others)], [3, 3]);
}

#[tokio::test(flavor = "local", start_paused = true)]
async fn acknowledgements_are_charged() {
    costs_only_the_user_who_holds_most(&writes(PARTITIONS)).await;
}

#[tokio::test(flavor = "local", start_paused = true)]
async fn rewinds_are_charged() {
    costs_only_the_user_who_holds_most(&rewinds()).await;
}

#[tokio::test(flavor = "local", start_paused = true)]
async fn described_groups_are_charged() {
    costs_only_the_user_who_holds_most(&descriptions()).await;
}

/// Its connection is on another thread than the one that answers.
#[tokio::test(flavor = "local", start_paused = true)]
async fn what_another_thread_keeps_for_a_producer_is_charged() {
    let (wire, _) = thread();
    let mut producers = send_on_each(&wire, 1, 25, &writes(1)).await;
    for producer in &mut producers {
        producer.write(&rewinds()).await;
        let _ = producer.read_frame().await;
    }
    assert!((4..16).contains(&open(&producers)));
}

#[tokio::test(flavor = "local", start_paused = true)]
async fn answers_to_deletions_are_kept_only_while_their_user_has_room() {
    let (wire, answered) = thread();
    let groups = (0..1000).map(|number| name(&number.to_string())).collect();
    let request = frame(&DeleteGroupsRequest::default().with_groups_names(groups), 0, 0);
    for _ in 0..2 {
        let _greedy = send_on_each(&wire, 1, 25, &request).await;
        sleep(Duration::from_secs(10)).await;
        let _other = send_on_each(&wire, 2, 1, &request).await;
        sleep(REPEATS_WITHIN - Duration::from_secs(5)).await;
        let of_the_greedy = answered.take();
        assert!((4000..16_000).contains(&of_the_greedy), "{of_the_greedy}");
        sleep(Duration::from_secs(10)).await;
        assert_eq!(answered.take(), 1000);
    }
}

#[tokio::test(flavor = "local", start_paused = true)]
async fn users_who_fill_the_budget_with_answers_together_give_way_to_another() {
    let (wire, answered) = thread();
    let deletion = |groups: usize| {
        let groups = (0..groups).map(|number| name(&number.to_string())).collect();
        frame(&DeleteGroupsRequest::default().with_groups_names(groups), 0, 0)
    };
    let mut clients = Vec::new();
    for address in 1..=4 {
        clients.extend(send_on_each(&wire, address, 25, &deletion(1000)).await);
    }
    clients.extend(send_on_each(&wire, 5, 1, &deletion(1)).await);
    for address in 6..=40 {
        clients.extend(send_on_each(&wire, address, 2, &deletion(1000)).await);
    }
    sleep(REPEATS_WITHIN + Duration::from_secs(5)).await;
    assert_eq!(answered.get() % 1000, 1, "its next deletion of the name would be refused");
    assert!(answered.get() < 16_000, "{answered:?}");
}

/// Or it would send the same again on its next connection, and lose that too, for ever.
#[tokio::test(flavor = "local", start_paused = true)]
async fn a_producer_that_finds_no_room_still_gets_all_of_its_acknowledgement() {
    let (wire, _) = thread();
    let request = writes(PARTITIONS);
    let _earlier = send_on_each(&wire, 1, 25, &request).await;
    for _ in 0..3 {
        let mut late = from(1, &wire);
        late.write(&request).await;
        sleep(Duration::from_millis(200)).await;
        assert!(late.read_frame().await.is_ok());
        assert!(matches!(late.closed().await, Closed::TablesFull));
        sleep(Duration::from_secs(10)).await;
    }
}
