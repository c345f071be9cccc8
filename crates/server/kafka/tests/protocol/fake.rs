//! A backend whose node is either the test itself or a stand-in that agrees to everything.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, VecDeque};
use std::ops::{Deref, Range};
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use futures::future::LocalBoxFuture;
use tokio::sync::oneshot;
use tokio::time::{Instant, sleep};
use weir_catalog::{Address, BrokerInfo, Catalog, Command, Founding, Outcome, Rejection};
use weir_group::*;
use weir_kafka::{Backend, ConnectionId, Probed};
use weir_node::*;
use weir_types::*;

/// Every shard is led by broker 0, in this term, until a test says otherwise.
pub const TERM: Term = Term(7);
pub const WALL: Timestamp = Timestamp(1_000_000);
pub const FOUND: Found = Found {
    open_from: None,
    start: Offset(10),
    sealed_end: Offset(50),
    archived_end: Offset(50),
    end: Offset(90),
    epoch: LeaderEpoch(TERM.0),
    batches: Vec::new(),
    has_unlisted_readers: false,
};

#[derive(Clone)]
pub struct Fake(Rc<State>);

pub struct State {
    view: RefCell<Arc<View>>,
    started: Instant,
    /// Requests wait for the test to answer them.
    pub by_hand: Cell<bool>,
    pub asked: RefCell<VecDeque<(Request, oneshot::Sender<Reply>)>>,
    pub batches_taken: Cell<usize>,
    /// How long a cold read takes, and what it brings.
    pub cold_read: RefCell<(Duration, Option<Vec<Bytes>>)>,
    /// The reader vouches for the gaps before and within those pieces.
    pub is_compacted: Cell<bool>,
    pub cold_search: Cell<Option<Option<RecordTime>>>,
    pub cold_aborts: RefCell<Option<Vec<Aborted>>>,
    pub version_before_pause: Cell<Option<CatalogVersion>>,
    /// What answers at the port for clients of a broker that is not heard.
    pub probed: Cell<Probed>,
}

impl Deref for Fake {
    type Target = State;

    fn deref(&self) -> &State {
        &self.0
    }
}

impl Fake {
    /// Three brokers, two shards, and the topic `scans` with four partitions.
    pub fn new() -> Self {
        Self::of_version(ClusterVersion::NEWEST)
    }

    pub fn of_version(version: ClusterVersion) -> Self {
        let mut catalog = Catalog::found(Founding {
            cluster: ClusterId(0xabc),
            brokers: 3,
            shards: 2,
            replicas: 3,
            version,
        });
        let ids = [0, 1, 2].map(BrokerId);
        for broker in ids {
            let kafka = Address { host: format!("broker-{broker}"), port: 9092 + broker.0 };
            catalog
                .apply(Command::Register {
                    broker,
                    info: BrokerInfo { kafka, ..Default::default() },
                })
                .unwrap();
        }
        let led = LogReport {
            leader: Some(ids[0]),
            term: TERM,
            in_sync: ids.to_vec(),
            ..Default::default()
        };
        let logs = catalog
            .shards()
            .iter()
            .map(|(&id, info)| (LogId::Shard(id, info.incarnation), led.clone()))
            .collect();
        let brokers =
            BTreeMap::from(ids.map(|id| (id, BrokerReport { ready: true, ..Default::default() })));
        let fake = Self(Rc::new(State {
            view: RefCell::new(Arc::new(View {
                health: Default::default(),
                time: Default::default(),
                catalog: Arc::new(catalog),
                caught_up: true,
                superseded: false,
                lineage: None,
                too_old_for: None,
                awaits_clean_stop: false,
                is_claiming: false,
                has_old_catalog: false,
                logs,
                brokers,
                lingering: Default::default(),
                displaced: Default::default(),
                hearsay: Default::default(),
                own: Default::default(),
            })),
            started: Instant::now(),
            by_hand: Cell::new(false),
            asked: RefCell::default(),
            batches_taken: Cell::new(0),
            cold_read: RefCell::default(),
            is_compacted: Cell::new(false),
            cold_search: Cell::new(Some(None)),
            cold_aborts: RefCell::default(),
            version_before_pause: Cell::new(None),
            probed: Cell::new(Probed::Running),
        }));
        fake.create("scans", &[]);
        fake
    }

    pub fn by_hand() -> Self {
        let fake = Self::new();
        fake.by_hand.set(true);
        fake
    }

    pub fn create(&self, name: &str, settings: &[(&str, &str)]) {
        let settings = settings.iter().map(|&(name, value)| (name.into(), value.into())).collect();
        self.apply(Command::CreateTopic {
            name: name.into(),
            partitions: 4,
            settings,
            validate_only: false,
        })
        .unwrap();
    }

    /// The deleted topics have had no records.
    pub fn free_names(&self) {
        let catalog = self.view().catalog.clone();
        for &shard in catalog.shards().keys() {
            if let Some(ends) = catalog.ends_to_report(shard, catalog.version(), |_| None) {
                self.apply(ends).unwrap();
            }
        }
        self.apply(Command::FreeNames { through: self.view().catalog.version() }).unwrap();
    }

    pub fn apply(&self, command: Command) -> Result<Outcome, Rejection> {
        self.edit(|view| Arc::make_mut(&mut view.catalog).apply(command))
    }

    pub fn edit<T>(&self, edit: impl FnOnce(&mut View) -> T) -> T {
        edit(Arc::make_mut(&mut self.view.borrow_mut()))
    }

    pub fn move_leaders(&self, leader: Option<BrokerId>, term: Term) {
        self.edit(|view| {
            view.logs.values_mut().for_each(|log| (log.leader, log.term) = (leader, term))
        });
    }

    pub fn partition(&self, topic: &str, index: u32) -> PartitionId {
        PartitionId::new(self.view().catalog.topic(topic).unwrap().id, index)
    }

    /// The oldest request that waits, once every task has done what it can.
    pub async fn next(&self) -> (Request, oneshot::Sender<Reply>) {
        settle().await;
        self.asked.borrow_mut().pop_front().expect("the node was asked nothing")
    }

    pub async fn answer(&self, reply: Reply) -> Request {
        let (request, sender) = self.next().await;
        sender.send(reply).expect("nobody waits for the reply");
        request
    }

    fn agree(&self, request: Request) -> Reply {
        match request {
            Request::Produce(batches) | Request::ProduceInTransaction(_, batches, _) => {
                let taken = self.batches_taken.replace(self.batches_taken.get() + batches.len());
                let appended = |base| {
                    Ok(Appended { base: Offset(base as u64), start: Offset(0), earlier_by: 0 })
                };
                Reply::Produced((taken..taken + batches.len()).map(appended).collect())
            }
            Request::Fetch(fetch) => {
                let read = |at| tail(&Vec::from_iter((at < FOUND.end).then(|| batch(1))));
                Reply::Fetched(fetch.partitions.iter().map(|it| read(it.offset)).collect())
            }
            Request::Lookup(lookups) | Request::LookupAnywhere(lookups) => {
                Reply::Found(vec![Ok(FOUND); lookups.len()])
            }
            Request::Group(_, call) => Reply::Group(Ok(agree_on_group(call.request))),
            Request::Catalog(command) | Request::Change(command, _) => {
                let outcome = self.apply(command);
                // Only now, so that the first try at a deleted topic's name is rejected.
                if matches!(outcome, Err(Rejection::NameHeldBack(_))) {
                    self.free_names();
                }
                Reply::Catalog(Ok(outcome))
            }
            Request::Transaction(..) => Reply::Transaction(Err(Refusal::NotLeader)),
            Request::ProducerId => Reply::ProducerId(Ok(ProducerId(5))),
        }
    }
}

fn agree_on_group(request: GroupRequest) -> GroupReply {
    let instance = Some("static".to_owned());
    let committed = Committed {
        offset: Offset(42),
        leader_epoch: Some(3),
        metadata: "note".into(),
        was_taken_back: false,
    };
    match request {
        GroupRequest::Join(_) => {
            let members = vec![JoinedMember { instance, ..Default::default() }];
            GroupReply::Joined(Joined { member: "m".into(), members, ..Default::default() })
        }
        GroupRequest::Sync(_) => {
            GroupReply::Synced(Synced { assignment: "yours".into(), ..Default::default() })
        }
        GroupRequest::Heartbeat(_)
        | GroupRequest::Undelete { .. }
        | GroupRequest::Purge { .. }
        | GroupRequest::Delete { .. }
        | GroupRequest::Peek { .. }
        | GroupRequest::Seal
        | GroupRequest::DeletionsAnswered(_) => GroupReply::Done,
        GroupRequest::ConsumerHeartbeat(heartbeat) => {
            let matches = heartbeat.pattern.iter().flat_map(|pattern| pattern.matches.iter());
            let assignment = Some(matches.map(|&topic| PartitionId::new(topic, 0)).collect());
            GroupReply::Heartbeat(HeartbeatAnswer { assignment, ..Default::default() })
        }
        GroupRequest::Leave(leave) => GroupReply::Each(vec![Ok(()); leave.members.len()]),
        GroupRequest::Commit(commit) => {
            GroupReply::Each(vec![Ok(()); commit.offsets.len() + commit.resets.len()])
        }
        GroupRequest::DeleteOffsets { partitions, .. } => {
            GroupReply::Each(vec![Ok(()); partitions.len()])
        }
        GroupRequest::FetchOffsets { partitions, .. } => GroupReply::Offsets(
            partitions.into_iter().flatten().map(|id| (id, Some(committed.clone()))).collect(),
        ),
        GroupRequest::Forward(query) => agree_on_group(query.request()),
        GroupRequest::StillNeeded(_) => GroupReply::Offsets(Vec::new()),
        GroupRequest::Unstable { .. } => GroupReply::Unstable(Vec::new()),
        GroupRequest::FetchOffsetsAfter { .. } => GroupReply::Offsets(Vec::new()),
        GroupRequest::Describe { .. } => {
            let members = vec![DescribedMember { instance, ..Default::default() }];
            GroupReply::Described(Description { members, ..Default::default() })
        }
        GroupRequest::ListDeleted { .. } => GroupReply::ListedDeleted(Vec::new()),
        GroupRequest::List { .. } => GroupReply::Listed(vec![GroupListing {
            state: GroupState::Stable,
            ..Default::default()
        }]),
    }
}

impl Backend for Fake {
    type Answer = LocalBoxFuture<'static, Reply>;

    fn view(&self) -> Arc<View> {
        self.view.borrow().clone()
    }

    fn ask(&self, request: Request) -> Self::Answer {
        let asked = match &request {
            Request::Fetch(fetch) => Vec::from_iter(fetch.partitions.iter().map(|it| it.offset)),
            _ => Vec::new(),
        };
        let placed = move |mut reply| {
            if let Reply::Fetched(answers) = &mut reply {
                for (answer, offset) in answers.iter_mut().zip(asked) {
                    if let Ok(Fetched { records: Records::Tail(records), .. }) = answer {
                        place(records, offset);
                    }
                }
            }
            reply
        };
        if !self.by_hand.get() {
            return std::future::ready(placed(self.agree(request))).boxed_local();
        }
        let (sender, receiver) = oneshot::channel();
        self.asked.borrow_mut().push_back((request, sender));
        receiver.map(|reply| placed(reply.expect("the test dropped a request"))).boxed_local()
    }

    fn probed(&self, _silent: BrokerId) -> Probed {
        self.probed.get()
    }

    fn wall(&self) -> Timestamp {
        WALL
    }

    fn moment(&self, at: Instant) -> Moment {
        Moment::START + (at - self.started)
    }

    fn has_just_paused(&self) -> bool {
        self.version_before_pause.get().is_some()
    }

    fn read_through(&self) -> CatalogVersion {
        self.version_before_pause.get().unwrap_or(self.view().catalog.version())
    }

    fn read_cold(
        &self,
        _: &str,
        _: ConnectionId,
        _: PartitionId,
        offset: Offset,
        _: Demand,
    ) -> impl Future<Output = Option<ColdRecords>> + 'static {
        let (delay, mut records) = self.cold_read.borrow().clone();
        records.iter_mut().for_each(|records| place(records, offset));
        let records = records.map(|pieces| {
            let mut reached = offset;
            let gaps = pieces.iter().filter(|_| self.is_compacted.get()).map(|piece| {
                let all = Vec::from_iter(batches(piece));
                std::mem::replace(&mut reached, all.last().unwrap().end_offset())
                    ..all[0].base_offset()
            });
            let span = |it: &Bytes| Span::of(it, batches(it).next()?.base_offset());
            let spans = pieces.iter().filter(|_| !self.is_compacted.get()).filter_map(span);
            ColdRecords { gaps: gaps.collect(), spans: spans.collect(), pieces }
        });
        async move {
            if !delay.is_zero() {
                sleep(delay).await;
            }
            records
        }
    }

    fn aborted_cold(
        &self,
        _: &str,
        _: PartitionId,
        _: Range<Offset>,
        sealed_end: Offset,
    ) -> impl Future<Output = Option<Vec<Aborted>>> + 'static {
        assert_eq!(sealed_end, FOUND.sealed_end);
        std::future::ready(self.cold_aborts.borrow().clone())
    }

    fn find_time_cold(
        &self,
        _: &str,
        _: PartitionId,
        offsets: Range<Offset>,
        _: Since,
    ) -> impl Future<Output = Option<Option<RecordTime>>> + 'static {
        assert_eq!(offsets, FOUND.start..FOUND.sealed_end);
        std::future::ready(self.cold_search.get())
    }

    fn newest_cold(
        &self,
        user: &str,
        partition: PartitionId,
        offsets: Range<Offset>,
    ) -> impl Future<Output = Option<Option<RecordTime>>> + 'static {
        self.find_time_cold(user, partition, offsets, Since::Dated(Timestamp::MIN))
    }
}

/// Paused time moves only when no task can.
pub async fn settle() {
    sleep(Duration::from_millis(1)).await;
}

/// Moves what [`batch`] made to where it was asked for. A batch that a test has stamped stays as it is.
fn place(records: &mut [Bytes], from: Offset) {
    let mut offsets = from.0..;
    records.iter_mut().for_each(|it| *it = renumbered(it, &mut offsets));
}

/// Gives these offsets to the batches that no test has stamped.
pub fn renumbered(records: &Bytes, offsets: impl Iterator<Item = u64>) -> Bytes {
    let unstamped = BatchView::first_of(&batch(0)).unwrap().leader_epoch();
    if batches(records).any(|it| it.leader_epoch() != unstamped) {
        return records.clone();
    }
    let (mut bytes, mut at) = (records.to_vec(), 0);
    for (batch, offset) in batches(records).zip(offsets) {
        stamp(&mut bytes[at..], Offset(offset), unstamped);
        at += batch.bytes().len();
    }
    bytes.into()
}

/// A batch of one record of this many bytes. The fake serves it at whichever offset is asked for.
pub fn batch(size: usize) -> Bytes {
    BatchBuilder::default().record(Timestamp(1), &vec![b'x'; size]).build().bytes().clone()
}

pub fn tail(records: &[Bytes]) -> Result<Fetched, Refusal> {
    Ok(Fetched {
        start: FOUND.start,
        end: FOUND.end,
        records: Records::Tail(records.into()),
        isolation: None,
    })
}

pub fn cold() -> Result<Fetched, Refusal> {
    Ok(Fetched { start: FOUND.start, end: FOUND.end, records: Records::Cold, isolation: None })
}
