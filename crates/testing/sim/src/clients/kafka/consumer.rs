//! A consumer of all that one broker leads of a topic, with a fetch session if it is given one.

use std::collections::BTreeMap;
use std::rc::Rc;

use kafka_protocol::ResponseError as Code;
use kafka_protocol::messages::fetch_request::{FetchPartition, FetchTopic};
use kafka_protocol::messages::fetch_response::PartitionData;
use kafka_protocol::messages::list_offsets_request::{ListOffsetsPartition, ListOffsetsTopic};
use kafka_protocol::messages::{FetchRequest, ListOffsetsRequest};
use weir_types::{Offset, PartitionId, batches};

use super::{Client, Leader};
use crate::clients::admin::is_kept;
use crate::clients::{next_turn, some_partitions};
use crate::oracle::Expected;
use crate::world::World;

const LATEST: i64 = -1;
const EARLIEST: i64 = -2;

struct Consumer {
    client: Client,
    leader: Leader,
    positions: BTreeMap<PartitionId, Offset>,
    /// The positions that the broker has in the session.
    in_session: BTreeMap<PartitionId, Offset>,
    session_id: i32,
    session_epoch: i32,
    partition_max_bytes: i32,
}

pub async fn run(world: Rc<World>) {
    while next_turn(&world).await {
        let Some(partitions) = some_partitions(&world, &world.cluster(), 1) else { continue };
        let from = world.dice.pick(&[EARLIEST, LATEST]);
        let Some(mut consumer) = Consumer::start(&world, partitions[0], from).await else {
            continue;
        };
        while next_turn(&world).await && world.dice.chance(0.98) && consumer.fetch().await.is_some()
        {
        }
    }
}

/// For a cluster at peace. It fails if a session keeps leaving out a partition that has records.
pub async fn read_every_partition(world: &Rc<World>) {
    let catalog = world.eventually("a broker serves", async || world.cluster().catalog()).await;
    let kept = catalog.topics().filter(|topic| is_kept(topic));
    let mut unread = Vec::from_iter(kept.flat_map(|topic| topic.partitions()));
    while let Some(&partition) = unread.last() {
        let read = async || {
            let mut consumer = Consumer::start(world, partition, EARLIEST).await?;
            for (id, end) in consumer.leader.list_offsets(LATEST).await? {
                while !world
                    .oracle
                    .borrow()
                    .records
                    .has_none_among(id, consumer.positions[&id]..end)
                {
                    consumer.fetch().await?;
                }
            }
            Some(consumer.leader.partitions)
        };
        let read = world.eventually("a Kafka consumer reads everything", read).await;
        unread.retain(|id| !read.contains(id));
    }
}

impl Leader {
    async fn list_offsets(&mut self, timestamp: i64) -> Option<BTreeMap<PartitionId, Offset>> {
        let asked = ListOffsetsPartition::default().with_timestamp(timestamp);
        let asked = |id: &PartitionId| asked.clone().with_partition_index(id.index as i32);
        let topic = ListOffsetsTopic::default()
            .with_name(self.topic.clone())
            .with_partitions(self.partitions.iter().map(asked).collect());
        let request = ListOffsetsRequest::default().with_topics(vec![topic]);
        let found = self.connection.ask(7, &request).await?.topics.pop()?.partitions;
        let offsets = self.partitions.iter().zip(found);
        offsets
            .map(|(&id, it)| (it.error_code == 0).then_some((id, Offset(it.offset as u64))))
            .collect()
    }
}

impl Consumer {
    async fn start(world: &Rc<World>, partition: PartitionId, from: i64) -> Option<Self> {
        let client = Client::new(world);
        let mut leader = client.leader_of(partition).await?;
        let positions = leader.list_offsets(from).await?;
        // That request goes by name, so it may have been answered for a new topic.
        client.name_of(partition.topic).filter(|name| *name == leader.topic)?;
        let sizes = if world.is_closing.get() { &[1 << 20][..] } else { &[1, 2000, 1 << 20] };
        let (in_session, session_id, session_epoch) = Default::default();
        let partition_max_bytes = world.dice.pick(sizes);
        Some(Self {
            client,
            leader,
            positions,
            in_session,
            session_id,
            session_epoch,
            partition_max_bytes,
        })
    }

    /// `None` after any error.
    async fn fetch(&mut self) -> Option<()> {
        let world = self.client.is_current().then(|| self.client.world.clone())?;
        let expect =
            |&id: &PartitionId| (id.index as i32, world.oracle.borrow_mut().records.expect(id));
        let expected = BTreeMap::from_iter(self.positions.keys().map(expect));
        let request = self.next_request();
        let response = self.leader.connection.ask(17, &request).await?;
        (response.error_code == 0).then_some(())?;
        self.session_id = response.session_id;
        (self.session_epoch, self.in_session) = match response.session_id {
            0 => Default::default(),
            _ => (self.session_epoch + 1, self.positions.clone()),
        };
        let parts = Vec::from_iter(response.responses.iter().flat_map(|topic| &topic.partitions));
        let has_records =
            parts.iter().any(|it| it.records.as_ref().is_some_and(|it| !it.is_empty()));
        parts
            .into_iter()
            .try_for_each(|it| self.take(expected[&it.partition_index], it, has_records))
    }

    fn next_request(&self) -> FetchRequest {
        let World { dice, is_closing, .. } = &*self.client.world;
        let moved = self.positions.iter().filter(|(id, at)| self.in_session.get(id) != Some(at));
        let moved = Vec::from_iter(moved.map(|(id, at)| {
            FetchPartition::default()
                .with_partition(id.index as i32)
                .with_fetch_offset(at.0 as i64)
                .with_partition_max_bytes(self.partition_max_bytes)
        }));
        let topic = FetchTopic::default().with_topic_id(self.leader.topic_id);
        let topics = (!moved.is_empty()).then(|| topic.with_partitions(moved));
        FetchRequest::default()
            .with_session_id(self.session_id)
            .with_session_epoch(self.session_epoch)
            .with_min_bytes(dice.pick(&[0, 1, 1, 3000]))
            .with_max_bytes(if is_closing.get() { 1 << 20 } else { dice.pick(&[1, 5000, 1 << 20]) })
            .with_max_wait_ms(dice.within(0..=if is_closing.get() { 20 } else { 300 }))
            .with_topics(Vec::from_iter(topics))
    }

    /// In a response that `has_records`, a partition may have had no room for its own.
    fn take(&mut self, expected: Expected, part: &PartitionData, has_records: bool) -> Option<()> {
        let (world, id, is_current) =
            (&self.client.world, expected.partition, self.client.is_current());
        let (records, offset) = (&mut world.oracle.borrow_mut().records, self.positions[&id]);
        match Code::try_from_code(part.error_code) {
            None => {}
            Some(
                Code::NotLeaderOrFollower
                | Code::OffsetOutOfRange
                | Code::UnknownTopicId
                | Code::UnknownTopicOrPartition,
            ) => return None,
            Some(code) => panic!("some stock consumer would fail at {code:?} for {id}"),
        }
        let end = Offset(part.high_watermark as u64);
        records.bounds(expected, Offset(part.log_start_offset as u64)..end);
        let (bytes, mut next) = (part.records.clone().unwrap_or_default(), offset);
        for batch in batches(&bytes) {
            if batch.ends_a_hole() {
                let hole = next..batch.base_offset().next();
                next = hole.end;
                records.skip(id, hole);
            } else {
                next = records.read(expected, next, &[bytes.slice_ref(batch.bytes())]);
            }
        }
        let may_be_empty = has_records || !is_current || records.has_none_among(id, offset..end);
        assert!(may_be_empty, "a fetch of {id} at {offset} gave no error and nothing, below {end}");
        world.counts.borrow_mut().kafka.fetched += u64::from(next > offset);
        self.positions.insert(id, next);
        Some(())
    }
}
