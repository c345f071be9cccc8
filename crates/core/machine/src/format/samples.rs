//! One of each message, held against `fixtures/`.

use bytes::Bytes;
use prost::Message as _;
use weir_catalog::Command;
use weir_health::{Probe, ProbeAnswer, ProbeSize, Symptom, Vitals};
use weir_log::Standing;
use weir_proto::node as proto;
use weir_raft::{Effect, Remains, Replica, ReplicaConfig, Timing};
use weir_types::format::{Format, encode};
use weir_types::sample::{check_sample, check_sample_bytes};
use weir_types::*;

use crate::BucketReport;
use crate::Traffic;
use crate::interface::bucket_check::Marker;
use crate::interface::bucket_check::Question;
use crate::interface::bucket_check::SegmentEnd;
use crate::interface::message::Body;
use crate::interface::message::BrokerHeartbeat;
use crate::interface::message::EndsRequest;
use crate::interface::message::EndsResponse;
use crate::interface::message::Forwarded;
use crate::interface::message::Proposal;
use crate::interface::message::ProposalId;
use crate::interface::message::Relayed;
use crate::interface::message::RequestId;
use crate::interface::message::{ClockOpinion, ClockReading};
use crate::{BrokerReport, BucketStanding, Holding, Leader, LogReport, PeerMessage};

const LOG: LogId = LogId::Shard(ShardId(3), Incarnation(2));
const PARTITION: PartitionId = PartitionId::new(TopicId(7), 300);
const PROPOSAL: ProposalId = ProposalId { origin: BootId(0xfeed_f00d_0000_0001), number: 12 };

fn proposal() -> Proposal {
    Proposal { id: PROPOSAL, command: Command::DeleteTopic { name: "scans".into() } }
}

fn heartbeat(standing: BucketStanding) -> BrokerHeartbeat {
    let position = |index| Position { term: Term(5), index: LogIndex(index) };
    let marker = Marker { cluster: ClusterId(77), broker: BrokerId(1), boot_id: BootId(u64::MAX) };
    let question = Question { marker, round: 2 };
    let remains = Remains {
        voters: [BrokerId(0), BrokerId(1)].into(),
        standing: Standing::Incomplete,
        committed: position(900),
        last: Some(position(910)),
        cut_off: 4,
        is_beyond_repair: true,
    };
    let broker = BrokerReport {
        ready: true,
        catching_up: vec![LogId::Catalog, LOG],
        catalog_version: CatalogVersion(41),
        access_version: Some(17),
        revocations: weir_types::format::live(Some(weir_proto::catalog::RecentChanges {
            forgotten_through_version: 30,
            version: vec![40],
            subject: vec![1 << 60],
        }))
        .unwrap(),
        reaches_catalog: true,
        bucket: BucketReport {
            standing,
            is_in_reach: true,
            has_found_a_restore: false,
            segment: None,
            question: Some(question),
            answers: vec![(question, true)],
            trial: Some(crate::TrialReport { bytes: 5 << 20, landed_in_a_row: 2, asks: true }),
        },
        troubles: vec!["disk: it has 0 MiB free".into()],
        holdings: [(
            LOG,
            Holding { remains, unsealed_bytes: 5000, former_voters: [BrokerId(7)].into() },
        )]
        .into(),
        reviving: [(LogId::Catalog, None), (LOG, Some("the bucket is down".into()))].into(),
        suspects: [(BrokerId(2), Symptom::SlowDisk)].into(),
        hears: (0..3).map(BrokerId).collect(),
        reaches: (0..2).map(BrokerId).collect(),
        admin: Some("b:9142".into()),
        gathers: [weir_types::ShardId(3)].into(),
        full_link: None,
    };
    let report = LogReport {
        leader: Some(BrokerId(1)),
        term: Term(5),
        applied: LogIndex(900),
        adopted: CatalogVersion(40),
        members: vec![BrokerId(0), BrokerId(1), BrokerId(2)],
        in_sync: vec![BrokerId(0), BrokerId(1)],
        unsealed_bytes: 5000,
        unsealed_ms: 1200,
        fullness: 0.25,
        quota: None,
        sealed: Some(LogIndex(800)),
        producers: Some(crate::moves::ProducerReport {
            room: 9000,
            largest: vec![(PARTITION, weir_shard::ProducerCount { rows: 2000, bytes: 30_000 })],
        }),
        groups: Some(crate::GroupRoom { bytes: 700, limit: 1 << 20 }),
        traffic: Some(Traffic {
            rate: 9000,
            log_rate: 2500,
            fetched: 0,
            busiest: vec![(PARTITION, 8000)],
            ack_wait: std::time::Duration::from_millis(12),
        }),
    };
    let (leading, awaited) = ([(LOG, report)].into(), vec![(LOG, BrokerId(2))]);
    let heard_leaders = [(LogId::Catalog, Leader { broker: BrokerId(2), term: Term(6) })].into();
    let (wall, without_jump) = (Timestamp(1_800_000_009_000), Timestamp(1_800_000_000_000));
    let clock = Some(ClockReading { wall, without_jump, opinion: None });
    let open_incarnations = [(ShardId(1), Incarnation(4))].into();
    BrokerHeartbeat {
        broker,
        incarnation: Incarnation(1),
        leading,
        awaited,
        clock,
        heard_leaders,
        open_incarnations,
    }
}

/// The first thing that a replica with no log says.
fn replica_message() -> weir_raft::Message {
    let config = ReplicaConfig {
        memory: weir_raft::Memory::default(),
        me: BrokerId(1),
        boot_id: BootId(9),
        timing: Timing::default(),
        quota: 1 << 20,
    };
    let (mut replica, mut effects) = (Replica::open(config, None, Moment::START), Vec::new());
    replica.set_contacts([BrokerId(0)].into());
    replica.poll(Moment::START, &mut effects);
    let sent = |effect| if let Effect::Send(_, message) = effect { Some(message) } else { None };
    effects.into_iter().find_map(sent).expect("it looks for its peers")
}

fn parts_of(body: Body) -> Vec<Bytes> {
    let mut parts = Vec::new();
    PeerMessage { version: ClusterVersion::FIRST, body }.encode(&mut parts);
    parts
}

/// A replica's own message has its samples in that crate, so only what goes before it is kept here.
#[track_caller]
fn check_frame(name: &str, body: Body) {
    let (expected, parts) = (format!("{body:?}"), parts_of(body));
    for stored in check_sample_bytes(&format!("node/{name}"), &parts[0]) {
        let read = PeerMessage::decode([&stored[..], &parts[1..].concat()].concat().into());
        let read = read.unwrap_or_else(|error| panic!("a sample of {name} is {error}"));
        assert!(stored != parts[0] || format!("{:?}", read.body) == expected, "{read:?}");
    }
}

#[test]
fn every_message_encodes_as_its_sample_does() {
    check_sample("node/proposal", &proposal());
    let entry = encode(&proposal());
    let forwarded = Forwarded { term: Term(5), id: PROPOSAL, absent_through: LogIndex(88), entry };
    check_frame("forwarded-proposal", Body::Propose(forwarded));

    check_frame("to-shard-replica", Body::Replica(LOG, Incarnation(2), replica_message()));
    let to_catalog = Body::Replica(LogId::Catalog, Incarnation(1), replica_message());
    check_frame("to-catalog-replica", to_catalog);

    let id = RequestId { boot_id: BootId(9), asker: ShardId(0), serial: 6, shard: ShardId(3) };
    check_frame(
        "bounds-request",
        Body::AskEnds(LOG, EndsRequest { id, partitions: vec![PARTITION], via: None }),
    );
    let bounds = vec![(PARTITION, Offset(10), Offset(2000))];
    let response = EndsResponse { id, bounds, is_complete: true, is_read_only: true };
    check_frame("bounds-response", Body::Ends(response.clone()));
    let (from, to, body) = (BrokerId(1), BrokerId(2), Box::new(Body::Ends(response)));
    check_frame("relayed", Body::Relayed(Relayed { from, to, body }));

    check_frame("probe", Body::Probe(Probe { size: ProbeSize::Small, number: 7 }));
    let probe = Probe { size: ProbeSize::Large, number: 8 };
    let [write, pause] = [1500, 80_000].map(std::time::Duration::from_micros);
    let vitals = Vitals { write, pause, surge: 60_000_000, is_strained: true, ..Vitals::default() };
    check_frame("probe-answer", Body::ProbeAnswer(ProbeAnswer { probe, vitals }));
    let vitals = Vitals { stalled: pause, ..vitals };
    check_frame("probe-answer-with-stalls", Body::ProbeAnswer(ProbeAnswer { probe, vitals }));

    check_frame("broker-heartbeat", Body::Heartbeat(heartbeat(BucketStanding::Confirmed).into()));
    let mut restored = heartbeat(BucketStanding::Confirmed);
    restored.broker.bucket.has_found_a_restore = true;
    check_frame("broker-heartbeat-after-a-restore", Body::Heartbeat(restored.into()));
    let mut archiving = heartbeat(BucketStanding::Confirmed);
    let number = weir_catalog::ArchiveSegmentNumber(7);
    archiving.broker.bucket.segment = Some(SegmentEnd { number, through: CatalogVersion(90) });
    check_frame("broker-heartbeat-with-a-segment", Body::Heartbeat(archiving.into()));
    let mut full = heartbeat(BucketStanding::Confirmed);
    full.broker.full_link = Some(60_000_000);
    full.leading.values_mut().flat_map(|it| &mut it.traffic).for_each(|it| it.fetched = 27_000);
    check_frame("broker-heartbeat-with-a-full-link", Body::Heartbeat(full.into()));
}

#[test]
fn a_report_on_quotas_keeps_its_encoding() {
    let (kind, name) = (weir_catalog::QuotaKind::ConsumerByteRate, |it: &str| Some(it.to_owned()));
    let key = weir_catalog::QuotaKey { kind, user: name("ops"), client_id: name("van") };
    let body = Body::QuotaUse(vec![(key, 1e6)]);
    check_frame("quota-use", body.clone());
    let (from, to, body) = (BrokerId(1), BrokerId(2), Box::new(body));
    check_frame("relayed-quota-use", Body::Relayed(Relayed { from, to, body }));
}

/// A frame whose head has a field that this build does not know, after whatever it does know.
fn from_a_later_build(head: proto::PeerMessage) -> Body {
    let mut head = head.encode_to_vec();
    prost::encoding::string::encode(99, &"news".to_owned(), &mut head);
    let lengths = [ClusterVersion::FIRST.0, head.len() as u32].map(u32::to_le_bytes);
    PeerMessage::decode([lengths.as_flattened(), &head].concat().into()).unwrap().body
}

#[test]
fn a_heartbeat_is_heard_whatever_a_later_build_adds_to_it() {
    let mut later = heartbeat(BucketStanding::Wrong).to_proto();
    let broker = later.broker.as_mut().unwrap();
    broker.bucket.as_mut().unwrap().standing = 99;
    broker.holdings[0].remains.as_mut().unwrap().standing = 99;
    let body = Some(proto::peer_message::Body::Heartbeat(later));
    let Body::Heartbeat(heard) = from_a_later_build(proto::PeerMessage { body }) else { panic!() };

    let mut expected = heartbeat(BucketStanding::Unconfirmed);
    expected.broker.holdings.get_mut(&LOG).unwrap().remains.standing = Standing::Unproven;
    assert_eq!((heard.broker, heard.leading), (expected.broker, expected.leading));
}

#[test]
fn a_kind_of_message_that_a_later_build_adds_is_dropped_and_closes_no_connection() {
    assert!(matches!(from_a_later_build(proto::PeerMessage::default()), Body::Unread));
}

#[test]
fn forwarded_requests_for_offsets_keep_their_encoding() {
    use crate::interface::message::OffsetsAnswer;
    let id = RequestId { boot_id: BootId(9), asker: ShardId(3), serial: 6, shard: ShardId(3) };
    let (group, partitions, after) = ("billing".into(), Some(vec![PARTITION]), Some(PARTITION));
    let query =
        weir_group::OffsetQuery { group, partitions, after, only_unstable: true, trim: None };
    check_frame("offsets-request", Body::AskOffsets(id, Box::new(("ops".into(), query))));
    let trim = Some([(PARTITION, Offset(80))].into());
    let query = weir_group::OffsetQuery { trim, ..Default::default() };
    check_frame("needed-offsets-request", Body::AskOffsets(id, Box::new(("ops".into(), query))));
    let offsets = vec![(PARTITION, weir_group::Committed::log_start_from(Offset(70)))];
    check_frame(
        "offsets-response",
        Body::Offsets(id, CatalogVersion(90), OffsetsAnswer::Offsets(offsets)),
    );
    check_frame(
        "unstable-offsets-response",
        Body::Offsets(id, CatalogVersion(90), OffsetsAnswer::Unstable(vec![PARTITION])),
    );
}

#[test]
fn an_opinion_of_the_time_keeps_its_encoding() {
    let [wall, vote, agreed, reached] = [9, 8, 7, 6].map(|it| Timestamp(1_800_000_000_000 + it));
    let opinion = ClockOpinion { vote: Some(vote), agreed: Some(agreed), reached: Some(reached) };
    let reading = ClockReading { wall, without_jump: reached, opinion: Some(opinion) };
    check_sample("node/clock-opinion", &reading);
}

#[test]
fn what_a_stand_in_and_its_leader_say_keeps_its_encoding() {
    use crate::interface::proxy::*;
    use crate::{Appended, Found, Lookup, Refusal, WriteTimes};
    let nonce = Nonce { boot_id: BootId(9), number: 6 };
    let stream = StreamId { term: Term(5), serial: 2 };
    let clock = Moment::START + std::time::Duration::from_millis(70);
    let times = WriteTimes { held_since: Some(clock), sent_since: Some(Moment::START) };
    let block = SentBlock {
        stream,
        first: 40,
        routed_by: CatalogVersion(90),
        flow: Flow::from_bits(Flow::heavy(UserKey::from_bits(3), true).bits() | 0x80),
        transaction: Some((Transactor { id: "billing".into(), ..Transactor::default() }, times)),
        withdrawn: vec![31, 33],
        data: Bytes::from("batches"),
    };
    let results = vec![
        (41, Ok(Appended { base: Offset(700), start: Offset(20), earlier_by: -3 })),
        (42, Err(Refusal::Overtaking)),
        (12, Err(Refusal::Transaction(TransactionRefusal::Fenced))),
    ];
    let excerpts = vec![Excerpt { after: 2, block: 40, start: 1, length: 5 }];
    let append = AbridgedAppend { stream, excerpts, rest: Bytes::from("rest"), checksum: 77 };
    let searches = [Since::Dated, Since::Aging].map(|since| Lookup::Time(since(Timestamp(8))));
    let lookups = [Lookup::Bounds, Lookup::Newest].into_iter().chain(searches);
    let lookups = lookups.map(|it| (PARTITION, it)).collect();
    let [start, archived_end, sealed_end, open_from, end] = [1, 2, 3, 4, 5].map(Offset);
    let (open_from, epoch, batches) = (Some(open_from), LeaderEpoch(5), vec![Bytes::from("batch")]);
    let found = Found {
        start,
        sealed_end,
        archived_end,
        end,
        open_from,
        epoch,
        batches,
        has_unlisted_readers: true,
    };
    for (name, message) in [
        ("open", ProxyMessage::Open(Term(5), nonce)),
        ("opened", ProxyMessage::Opened(nonce, stream, clock)),
        ("closed", ProxyMessage::Closed(stream)),
        ("block", ProxyMessage::Block(block)),
        ("results", ProxyMessage::Results(Results { stream, after: 30, clock, results })),
        ("append", ProxyMessage::Append(append)),
        ("lookups", ProxyMessage::LookUp(nonce, CatalogVersion(90), lookups)),
        ("found", ProxyMessage::Found(nonce, vec![Ok(found), Err(Refusal::CatchingUp)])),
    ] {
        check_frame(&format!("proxy-{name}"), Body::Proxy(LOG, Box::new(message)));
    }
}
