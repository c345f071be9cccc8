//! A script's requests. Each goes to the one broker that the script names, and is not retried.
//!
//! Every answer is the rest of a sentence that begins with that broker's name.

use std::cell::RefCell;
use std::rc::Rc;
use std::time::Duration;

use weir_cold::{ConsumerId, UserId};
use weir_group::{Commit, Committed, GroupReply, GroupRequest};
use weir_node::{Appended, Fetch, FetchPartition, Fetched, Records, Refusal, Reply, Request};
use weir_types::{
    Batch, BatchBuilder, BatchView, Offset, PartitionId, ProducerId, Sequence, batches,
};

use crate::oracle::{Padding, STAMPED};
use crate::world::{FIRST_WALL_TIME, Process};

pub const SCANS: &str = "scans";
/// How much of it fits depends on the seed, so it has offsets of its own.
pub const FILLER: &str = "filler";
const GROUP: &str = "billing";
const ALL: usize = 1 << 20;

/// A batch, and the word that each of its records holds.
pub type Sent = (Batch, Vec<String>);

pub struct Client {
    pub broker: Rc<Process>,
    pub sent: Rc<RefCell<Vec<Sent>>>,
}

impl Client {
    pub async fn produce(&self, words: Vec<String>, first: Option<i32>) -> String {
        let sequence = first.map(|first| Sequence { producer: ProducerId(1), epoch: 0, first });
        let builder = sequence.into_iter().fold(BatchBuilder::default(), BatchBuilder::sequence);
        let add = |batch: BatchBuilder, it: &String| batch.record(FIRST_WALL_TIME, it.as_bytes());
        let batch = words.iter().fold(builder, add).build();
        self.sent.borrow_mut().push((batch.clone(), words.clone()));
        let all = words.join(" ");
        match self.send(SCANS, batch).await {
            Some(Ok(Appended { base, .. })) => format!("acknowledges {}", numbered(base, &words)),
            Some(Err(Refusal::FateUnknown)) => format!("cannot tell whether {all} will be written"),
            Some(Err(refusal)) => format!("refuses {all}: {refusal:?}"),
            None => format!("dies without an answer for {all}"),
        }
    }

    pub async fn fill(&self) -> String {
        let (mut taken, mut refusal) = (0, None);
        for bytes in [16 << 10, 1 << 10, 32, 1] {
            refusal = loop {
                let noise = Padding { bytes, compressible_percent: 0 }.of(taken, 0);
                let batch = BatchBuilder::default().record(FIRST_WALL_TIME, &noise).build();
                match self.send(FILLER, batch).await.expect("the broker lives") {
                    Ok(_) => taken += 1,
                    Err(refusal) => break Some(refusal),
                }
            };
        }
        assert!(taken > 0, "it takes nothing: {refusal:?}");
        format!("acknowledges filler, and at last refuses it: {:?}", refusal.expect("it has"))
    }

    /// Reads to the end, stepping over holes and finishing cold reads as the Kafka port does.
    pub async fn fetch(&self, may_follow: bool, tells_source: bool) -> String {
        let (partition, mut next) = (self.partition(SCANS), Offset(0));
        let (mut read, mut is_cold) = (Vec::new(), false);
        loop {
            let catalog = self.broker.node_client.view().catalog.clone();
            let offset = catalog.past_holes(partition, next);
            let Fetched { end, records, .. } = match self.fetch_once(offset, may_follow).await {
                Ok(fetched) => fetched,
                Err(refusal) => return format!("refuses the fetch: {refusal:?}"),
            };
            let pieces = match records {
                Records::Tail(pieces) => pieces.into_vec(),
                Records::AtLeader => return "sends the reader to the leader".into(),
                Records::Cold => {
                    is_cold = true;
                    let history = catalog.history().clone();
                    let read = self.broker.cold.read(
                        history,
                        ConsumerId { connection: 0, user: UserId::of("") },
                        partition,
                        offset,
                        ALL,
                    );
                    read.await.expect("a sealed record can be read")
                }
            };
            next = offset;
            for batch in pieces.iter().flat_map(|piece| batches(piece)) {
                read.push(numbered(batch.base_offset(), &self.words_in(batch)));
                next = batch.end_offset();
            }
            if next >= end {
                break;
            }
        }
        let source = match (tells_source, is_cold) {
            (false, _) => "",
            (true, false) => " from memory",
            (true, true) => " from the bucket",
        };
        let read = if read.is_empty() { "nothing".into() } else { read.join(" ") };
        format!("serves {read}{source}")
    }

    pub async fn commit(&self, offset: u64) -> String {
        let committed = Committed { offset: Offset(offset), ..Committed::default() };
        let offsets = vec![(self.partition(SCANS), committed)];
        let commit = Commit { group: GROUP.into(), offsets, ..Commit::default() };
        let outcome = match self.ask_group(GroupRequest::Commit(commit)).await {
            GroupReply::Each(results) => match &results[0] {
                Ok(()) => format!("commits offset {offset}"),
                Err(refusal) => format!("refuses offset {offset}: {refusal:?}"),
            },
            other => panic!("a commit got {other:?}"),
        };
        let fetch =
            GroupRequest::FetchOffsets { group: GROUP.into(), partitions: None, caller: None };
        let reply = self.ask_group(fetch).await;
        let GroupReply::Offsets(found) = reply else { panic!("a fetch got {reply:?}") };
        let found = found.into_iter().find_map(|(_, it)| it).expect("the group has an offset");
        format!("{outcome}, and the group is at {}", found.offset)
    }

    async fn send(&self, topic: &str, batch: Batch) -> Option<Result<Appended, Refusal>> {
        let request = Request::Produce(vec![(self.partition(topic), batch)]);
        match self.broker.node_client.ask(request).await? {
            Reply::Produced(results) => Some(results[0]),
            other => panic!("a produce got {other:?}"),
        }
    }

    async fn fetch_once(&self, offset: Offset, may_follow: bool) -> Result<Fetched, Refusal> {
        let partition = self.partition(SCANS);
        let fetch = Fetch {
            partitions: vec![FetchPartition { partition, offset, max_bytes: ALL }],
            min_bytes: 1,
            max_bytes: ALL,
            max_wait: Duration::from_millis(100),
            may_follow,
            ..Fetch::default()
        };
        match self.broker.node_client.ask(Request::Fetch(fetch)).await {
            Some(Reply::Fetched(mut results)) => results.remove(0),
            other => panic!("a fetch got {other:?}"),
        }
    }

    async fn ask_group(&self, request: GroupRequest) -> GroupReply {
        let node = &self.broker.node_client;
        let shard = node.view().catalog.shard_of_group(GROUP).expect("there is a shard");
        match node.ask(Request::Group(shard, request.into())).await {
            Some(Reply::Group(Ok(reply))) => reply,
            other => panic!("a group's request got {other:?}"),
        }
    }

    fn partition(&self, topic: &str) -> PartitionId {
        let view = self.broker.node_client.view();
        PartitionId::new(view.catalog.topic(topic).expect("the broker knows the topic").id, 0)
    }

    fn words_in(&self, batch: BatchView) -> Vec<String> {
        let sent = self.sent.borrow();
        let is_it = |(it, _): &&Sent| it.bytes()[STAMPED..] == batch.bytes()[STAMPED..];
        sent.iter().find(is_it).expect("P1: somebody sent the batch").1.clone()
    }
}

/// As in `3=a 4=b`.
fn numbered(base: Offset, words: &[String]) -> String {
    let numbered = (base.0..).zip(words).map(|(offset, word)| format!("{offset}={word}"));
    Vec::from_iter(numbered).join(" ")
}
