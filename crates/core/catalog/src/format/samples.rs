//! One value of everything that is stored or sent, held against its checked-in encoding.
//!
//! What other crates store inside these has samples of its own, and is kept plain here.

use std::collections::BTreeSet;
use std::sync::Arc;

use bytes::Bytes;
use weir_index::{Attempt, Kind, ObjectKey, RangeName, Seal};
use weir_proto::{access, group, tier};
use weir_types::format::{Format, encode, live};
use weir_types::sample::{check_sample, check_sample_bytes};
use weir_types::*;

use crate::backlog::{Applied, Backlog, Reveals, Share};
use crate::broker::Roles;
use crate::catalog::Writes;
use crate::recent_changes::RecentChanges;
use crate::shards::Progress;
use crate::topics::Topics;
use crate::topics::numbering::{Hole, Numbering};
use crate::unarchived::Revival;
use crate::*;

const SHARD: ShardId = ShardId(1);
const BROKER: BrokerId = BrokerId(2);
const INCARNATION: Incarnation = Incarnation(3);
const TOPIC: TopicId = TopicId(4);
const PARTITION: PartitionId = PartitionId { topic: TOPIC, index: 1 };
const MOVE: MoveId = MoveId(CatalogVersion(50));
const PLACEMENT_EPOCH: PlacementEpoch =
    PlacementEpoch { moves: 2, from: Offset(600), shift: EpochShift(-7) };
pub(crate) const FOUNDING: Founding = Founding {
    cluster: ClusterId(0xfeed_face_cafe_f00d),
    brokers: 5,
    shards: 1,
    replicas: 3,
    version: ClusterVersion::FIRST,
};
const RANGE: RangeName = RangeName {
    cluster: FOUNDING.cluster,
    generation: Generation(1),
    shard: SHARD,
    incarnation: INCARNATION,
    from: LogIndex(80),
    to: LogIndex(90),
};

fn object(range: RangeName, kind: Kind) -> tier::ObjectRef {
    let key = Some(ObjectKey::new(range, Attempt(77), kind).to_proto());
    tier::ObjectRef { key, contents: Some(tier::Place { position: 700, length: 80, crc32c: 9 }) }
}

fn brokers<const N: usize>(ids: [u16; N]) -> BTreeSet<BrokerId> {
    ids.map(BrokerId).into()
}

fn info() -> BrokerInfo {
    BrokerInfo {
        build: "0.1.0 (abc1234)".into(),
        knows: ClusterVersion(9),
        kafka: Address { host: "b".into(), port: 9092 },
        listeners: [("vans".into(), Address { host: "b.example".into(), port: 443 })].into(),
        peer: "b:9093".into(),
        admin: "http://b:9094".into(),
        rack: Some("west".into()),
        log_capacity: 64 << 30,
    }
}

fn settings() -> TopicSettings {
    let given = [("retention.ms", "86400000"), ("cleanup.policy", "delete")];
    TopicSettings::parse(given, ClusterVersion::FIRST).unwrap()
}

fn outline() -> TopicOutline {
    let partitions = vec![(ShardId(0), Offset(0)), (SHARD, Offset(1 << 40))];
    TopicOutline {
        shifts: Vec::new(),
        name: "scans".into(),
        lifecycle: Lifecycle::Created,
        renamed_at: None,
        name_floor: Offset(0),
        settings: settings(),
        partitions,
    }
}

fn split() -> weir_group::Split {
    live(group::Split { shard: 1, shard_count: 2, ..Default::default() }).unwrap()
}

fn empty_table() -> Option<tier::Table> {
    let (partitions, places) = (Some(Default::default()), Some(Default::default()));
    let extents = Some(tier::Extents { partitions, places, ..Default::default() });
    Some(tier::Table { objects: Vec::new(), extents })
}

#[allow(clippy::needless_update, reason = "the message may grow, and this sample must not")]
fn seal(cut_at: i64) -> Seal {
    let (range, checkpoint) = (Some(RANGE.to_proto()), Some(object(RANGE, Kind::Checkpoint)));
    let (cut_at, table) = (Some(cut_at), empty_table());
    live(tier::Seal { range, checkpoint, cut_at, table, ..Default::default() }).unwrap()
}

fn applied(version: u64) -> Applied {
    Applied { version: CatalogVersion(version), command: encode(&Command::ReserveProducerIds) }
}

fn topics() -> Topics {
    let hole = |from, made| Hole {
        from: Offset(from),
        to: Offset(from + 90),
        made,
        next_epoch: weir_types::LeaderEpoch(from),
    };
    let holes = vec![hole(0, CatalogVersion(0)), hole(100, CatalogVersion(20))];
    let mut topics = Topics::default();
    topics.next_id = TopicId(9);
    topics.insert(Arc::new(Topic {
        id: TOPIC,
        name: "scans".into(),
        lifecycle: Lifecycle::Created,
        renamed_at: None,
        sole_holder_since: None,
        name_floor: Offset(0),
        has_later_twin: false,
        shards: vec![ShardId(0), SHARD],
        placement_epochs: vec![PlacementEpoch::default(), PLACEMENT_EPOCH],
        settings: settings(),
        numberings: vec![Numbering::starting_at(Offset(0)), Numbering { start: Offset(95), holes }],
        fresh_start: Offset(1 << 40),
        unseen_offsets_end: Offset(1 << 47),
    }));
    topics
}

fn catalog() -> Catalog {
    let progress = Progress {
        incarnation: INCARNATION,
        began: CatalogVersion(20),
        sealed: LogIndex(80),
        recorded_until: Some(Timestamp(1_800_000_000_000)),
        assignment_version: CatalogVersion(21),
    };
    let shard = ShardInfo {
        incarnation: INCARNATION,
        replicas: vec![BROKER, BrokerId(0), BrokerId(1)],
        unseeded: brokers([1]),
        seeded_by: [].into(),
        closed: Some(Closure { by: BROKER, at: CatalogVersion(52) }),
        seed: Seed {
            index: RANGE.to,
            bases: Vec::new(),
            checkpoint: Some(live(object(RANGE, Kind::Checkpoint)).unwrap()),
            voters: brokers([0, 1, 7]),
        },
    };
    let leaving = Move {
        id: MOVE,
        from: ShardId(0),
        to: SHARD,
        chunks: Default::default(),
        producers: None,
        left: None,
        opening: crate::Opening::OnceArchived,
    };
    let (producers, left) = (Some("producers".into()), Some((CatalogVersion(51), PLACEMENT_EPOCH)));
    let handed_over = Move { from: SHARD, to: ShardId(0), producers, left, ..leaving.clone() };
    let mut backlog = Backlog::default();
    let sealed = Reveals::Sealed(SHARD, RANGE.to);
    let all = [Reveals::Nothing, sealed, Reveals::Writable, Reveals::Moves, Reveals::Topic(TOPIC)];
    (56..).zip(all).for_each(|(version, reveals)| backlog.push(applied(version), reveals, None));
    let retired = [(BrokerId(8), info())].into();
    Catalog {
        founding: Founding { brokers: 4, ..FOUNDING },
        first_founding: FOUNDING,
        cluster_version: ClusterVersion::FIRST,
        generation: RANGE.generation,
        restored_by: Some(BootId(1 << 59)),
        unseen_disasters: 7,
        incarnation: Incarnation(6),
        is_superseded: true,
        revival: Some(Arc::new(Revival {
            earliest: CatalogVersion(30),
            latest: CatalogVersion(40),
            first_lost: TopicId(5),
            deleted: [TopicId(6), TopicId(8)].into(),
        })),
        version: CatalogVersion(60),
        brokers: Arc::new([(BROKER, info())].into()),
        roles: Arc::new(Roles {
            voters: brokers([0, 1, 2]),
            draining: brokers([7]),
            retired,
            grown_at: Some(CatalogVersion(21)),
            began_by_growing: false,
            fork_evidence: crate::broker::ForkEvidence {
                grown_in: Some(BootId(3)),
                shrunk_at: Some(CatalogVersion(23)),
            },
        }),
        shards: Arc::new([(ShardId(0), shard.clone()), (SHARD, shard)].into()),
        progress: Arc::new(vec![progress; 2]),
        losses: Arc::new([(SHARD, [Timestamp(1_700_000_000_000)].into())].into()),
        log_ends: Arc::default(),
        holds: Default::default(),
        transactional_inputs: Arc::default(),
        topics: Arc::new(topics()),
        deleted_names: [("old".into(), CatalogVersion(45))].into_iter().collect(),
        moves: Arc::new([(PartitionId::new(TOPIC, 0), leaving), (PARTITION, handed_over)].into()),
        group_splits: Arc::new([(SHARD, split())].into()),
        history: Arc::default(),
        orphan_search: Some("objects/7/".into()),
        next_producer: ProducerId(8192),
        old_producers_end: ProducerId(0),
        assignments_version: CatalogVersion(46),
        writes: Writes::Allowed(CatalogVersion(22)),
        archive: ArchiveEnd {
            next_segment: ArchiveSegmentNumber(12),
            through: CatalogVersion(55),
            claim: ArchiveSegmentNumber(10),
        },
        backlog: Arc::new(backlog),
        access: Arc::default(),
        client_quotas: Arc::default(),
        group_settings: Arc::default(),
        recent_changes: Arc::default(),
        recent_access_changes: Arc::default(),
        revocations: Default::default(),
        removed_acls: Default::default(),
        unanswered: Default::default(),
        clock_step_back: Default::default(),
    }
}

fn commands() -> Vec<(&'static str, Command)> {
    use Command::*;
    let (shard, broker, incarnation, partition) = (SHARD, BROKER, INCARNATION, PARTITION);
    let (name, among, through) = (|| "scans".to_owned(), || brokers([0, 2]), CatalogVersion(55));
    let retention =
        crate::Retention { age: Some(std::time::Duration::from_secs(9)), bytes: Some(7) };
    let setting = || ("retention.ms".to_owned(), "-1".to_owned());
    let changes = vec![(setting().0, Some(String::new())), ("retention.bytes".into(), None)];
    let erased = tier::ErasureStep { skipped: Some(Default::default()), ..Default::default() };
    let root_name = tier::RootName { range: Some(RANGE.to_proto()), level: 1, attempt: 77 };
    let root = Some(tier::Root { name: Some(root_name), table: empty_table() });
    let none = || Some(tier::Partitions::default());
    let swept =
        tier::Swept { partitions: none(), deleted_partitions: none(), ..Default::default() };
    let passwords = access::change::Passwords { user: "van".into(), set: vec![], remove: vec![1] };
    let change = access::Change { kind: Some(access::change::Kind::Passwords(passwords)) };
    let (end, term, producers) = (Offset(600), Term(11), Bytes::from("producers"));
    let salvage = Box::new(FinalSeals {
        committed: Some(seal(1)),
        uncertain: Some(seal(2)),
        closed_at: Some(through),
    });
    let (validate_only, other) = (true, PartitionId::new(TopicId(1), 7));
    let deletion = deletion();
    vec![
        ("seal", Seal(seal(1))),
        ("fold", Fold(live(tier::Fold { inputs: vec![root_name], root }).unwrap())),
        ("erase", Erase(live(erased).unwrap())),
        ("swept", Swept(live(swept).unwrap())),
        ("archived", Archived { segment: ArchiveSegmentNumber(12), through }),
        ("raise-start", RaiseStart(vec![(partition, Offset(95)), (other, Offset(5))])),
        ("expire", Expire(vec![(partition, Offset(95), retention)])),
        ("delete-topic-once", DeleteTopicOnce { name: "scans".into(), deletion }),
        ("deletions-answered", DeletionsAnswered(vec![deletion])),
        ("reserve-producer-ids", ReserveProducerIds),
        ("searched-for-orphans", SearchedForOrphans { position: Some("objects/7/".into()) }),
        (
            "create-topic",
            CreateTopic { name: name(), partitions: 2, settings: vec![setting()], validate_only },
        ),
        ("grow-topic", GrowTopic { name: name(), partitions: 3, validate_only }),
        ("alter-topic", AlterTopic { name: name(), changes, replace: true, validate_only }),
        ("delete-topic", DeleteTopic { name: name() }),
        ("delete-topic-by-id", DeleteTopicById(TOPIC)),
        ("grows-in", GrowsIn(BootId(3))),
        ("free-names", FreeNames { through }),
        ("access", Access(live(change).unwrap())),
        ("register", Register { broker, info: info() }),
        ("drain", Drain(broker)),
        ("undrain", Undrain(broker)),
        ("retire", Retire(broker)),
        ("choose-voters", ChooseVoters(among())),
        ("upgrade", Upgrade { to: ClusterVersion(9) }),
        ("claim-seed", ClaimSeed { shard, incarnation, broker, seeded_by: None }),
        ("place", Place { shard, replicas: vec![broker, BrokerId(0)] }),
        ("add-shards", AddShards { total: 6, among: among() }),
        ("split-groups", SplitGroups { incarnation, split: split() }),
        ("move", Move { partitions: vec![partition, other], to: shard }),
        ("cancel-move", CancelMove { partition, id: MOVE }),
        ("hand-over", HandOver(crate::HandOver { partition, id: MOVE, end, term, producers })),
        ("arrived", Arrived { partition, id: MOVE }),
        ("resume", Resume),
        ("revive", Revive { shard, incarnation, among: among(), salvage }),
        (
            "recover-topic",
            RecoverTopic { id: TOPIC, outline: Some(outline()), as_of: Some(through) },
        ),
        ("close-shard", CloseShard { shard, incarnation, by: broker }),
        ("reopen-shard", ReopenShard { shard, closed_at: through }),
        ("fence", Fence { by: Generation(2) }),
        ("supersede", Supersede { incarnation }),
        (
            "requested",
            Requested {
                seen: through,
                command: Box::new(Drain(broker)),
                by: None,
                avoid: Vec::new(),
                reuses_offsets: false,
                linked: Vec::new(),
            },
        ),
        (
            "requested-by-a-user",
            Requested {
                seen: through,
                command: Box::new(Resume),
                by: Some(requester()),
                avoid: Vec::new(),
                reuses_offsets: false,
                linked: Vec::new(),
            },
        ),
    ]
}

fn before_version_6() -> ShardAssignment {
    ShardAssignment { is_too_old: true, ..Default::default() }
}

#[test]
fn producers_that_go_ahead_of_a_hand_over_keep_their_encoding() {
    let (partition, chunks) = (PartitionId::new(TopicId(7), 1), vec!["rows".into()]);
    check_sample(
        "catalog/carry-producers",
        &Command::CarryProducers { partition, id: MOVE, after: 3, chunks },
    );
}

#[test]
fn the_catalog_keeps_its_encoding() {
    check_sample("catalog/catalog", &catalog());
    let restored = Writes::AwaitResume { first_new: TOPIC };
    for (name, writes) in [("restored", restored), ("fenced", Writes::Fenced { by: Generation(2) })]
    {
        check_sample(&format!("catalog/{name}"), &Catalog { writes, ..Catalog::found(FOUNDING) });
    }
}

#[test]
fn what_waits_for_the_operator_keeps_its_encoding() {
    let [first, held, resumed] = [41, 42, 43].map(|it| Some(CatalogVersion(it)));
    let holds = crate::holds::Holds {
        transactions_since: held,
        transactions_resumed_at: resumed,
        expiry: true,
    };
    let id = crate::FirstCommitId(weir_types::Term(3), 1);
    let (group, user) = ("copiers".into(), "ann".into());
    let commit = crate::FirstCommit { id, group, user, partitions: [PARTITION].into() };
    let first_commits = [(id, (Arc::new(commit.clone()), CatalogVersion(41)))].into();
    let transactional_inputs = Arc::new(crate::holds::TransactionalInputs {
        by_shard: [(SHARD, [TOPIC].into_iter().collect())].into(),
        incomplete: [(ShardId(0), CatalogVersion(40))].into(),
        first_commits: [(SHARD, Arc::new(first_commits))].into(),
    });
    let catalog = Catalog { holds, transactional_inputs, ..Catalog::found(FOUNDING) };
    check_sample("catalog/holds", &catalog);
    let read = Catalog::decode(&catalog.encode()).unwrap();
    assert_eq!((read.holds, read.transactional_inputs), (holds, catalog.transactional_inputs));

    let resume = Command::ResumeTransactions { held_since: CatalogVersion(42) };
    check_sample("catalog/commands/resume-transactions", &resume);
    let list =
        Command::ListTransactionalInputs { shard: SHARD, topics: [TOPIC].into(), completes: first };
    check_sample("catalog/commands/list-transactional-inputs", &list);
    let forgotten = vec![crate::FirstCommitId(weir_types::Term(2), 7)];
    let change = Command::ChangeFirstCommits { shard: SHARD, listed: vec![commit], forgotten };
    check_sample("catalog/commands/change-first-commits", &change);
}

#[test]
fn recent_changes_keep_their_encoding() {
    let mut recent = RecentChanges::starting_after(CatalogVersion(40));
    let named = [Subject::topic, Subject::settings, Subject::user, Subject::acls_added];
    let others = [Subject::acls_removed("a"), Subject::role(BROKER), Subject::placement(PARTITION)];
    for (version, subject) in (41..).zip(named.map(|of| of("a")).into_iter().chain(others)) {
        recent.push(CatalogVersion(version), subject);
    }
    let catalog = Catalog {
        recent_changes: Arc::new(recent),
        old_producers_end: ProducerId(4096),
        ..Catalog::found(FOUNDING)
    };
    check_sample("catalog/recent-changes", &catalog);
}

#[test]
fn what_is_kept_of_users_changes_keeps_its_encoding() {
    let (mut recent, mut backlog) = (RecentChanges::default(), Backlog::default());
    recent.push(CatalogVersion(41), Subject::own_password("a"));
    backlog.push(applied(41), Reveals::Nothing, Some(Share { user: "a".into(), bytes: 200 }));
    let (recent_access_changes, backlog) = (Arc::new(recent), Arc::new(backlog));
    let revocations = crate::Revocations(recent_access_changes.clone());
    let catalog =
        Catalog { recent_access_changes, revocations, backlog, ..Catalog::found(FOUNDING) };
    check_sample("catalog/users-changes", &catalog);
}

fn deletion() -> weir_group::Deletion {
    let at = weir_types::Timestamp(1_700_000_000_000);
    weir_group::Deleter { user: "van", client_id: "adminclient-1", at }.of_topic("scans")
}

#[test]
fn a_step_back_of_the_clocks_keeps_its_encoding() {
    let (mut catalog, step) = (Catalog::found(FOUNDING), std::time::Duration::from_secs(600));
    catalog.note_clock_step_back(step);
    check_sample("catalog/clock-step-back", &catalog);
    check_sample("catalog/note-clock-step-back", &Command::NoteClockStepBack(step));
}

#[test]
fn unanswered_deletions_keep_their_encoding() {
    let mut catalog = Catalog::found(FOUNDING);
    catalog.unanswered.admit(deletion(), 2).unwrap();
    check_sample("catalog/unanswered-deletions", &catalog);
}

#[test]
fn a_queued_move_keeps_its_encoding() {
    let (from, to, chunks, opening) = (ShardId(0), SHARD, Arc::default(), crate::Opening::Queued);
    let queued = Move { id: MOVE, from, to, chunks, producers: None, left: None, opening };
    let (topics, moves) = (Arc::new(topics()), Arc::new([(PARTITION, queued)].into()));
    check_sample("catalog/queued-move", &Catalog { topics, moves, ..Catalog::found(FOUNDING) });
}

#[test]
fn moves_that_do_not_wait_for_the_archive_keep_their_encoding() {
    use crate::Opening::{AtOnce, InDoubt, PastAHole};
    let openings = [AtOnce, InDoubt(CatalogVersion(60)), PastAHole(CatalogVersion(61))];
    let moves = (0..).zip(openings).map(|(index, opening)| {
        let (from, to, chunks) = (ShardId(0), SHARD, Arc::default());
        let moving = Move { id: MOVE, from, to, chunks, producers: None, left: None, opening };
        (PartitionId::new(TOPIC, index), moving)
    });
    let (topics, moves) = (Arc::new(topics()), Arc::new(moves.collect()));
    check_sample("catalog/doubted-moves", &Catalog { topics, moves, ..Catalog::found(FOUNDING) });

    let arrival =
        Some(crate::Arrival { placement_epoch: PLACEMENT_EPOCH, producers: "producers".into() });
    let settle = Command::SettleMove { partition: PARTITION, id: MOVE, arrival };
    check_sample("catalog/commands/settle-move", &settle);

    let arrival = crate::UnarchivedArrival { producers: "producers".into(), records: 5 };
    let (partitions, seals) = ([(PARTITION, arrival)].into(), vec!["a seal".into()]);
    let unarchived_arrivals = crate::UnarchivedArrivals { partitions, seals };
    let assignment =
        ShardAssignment { recorded: LogIndex(90), unarchived_arrivals, ..before_version_6() };
    check_sample("catalog/assignment-with-arrivals", &assignment);
}

#[test]
fn the_places_of_namesakes_keep_their_encoding() {
    let (mut topics, places) = (topics(), [(SHARD, EpochShift(1030))].into());
    let purged = crate::topics::PurgedTopic { id: TopicId(2), name_checksum: 0xfeed, places };
    topics.purged = Arc::new([purged].into());
    check_sample(
        "catalog/purged-topic",
        &Catalog { topics: Arc::new(topics), ..Catalog::found(FOUNDING) },
    );
    let shifts = vec![EpochShift(1030); outline().partitions.len()];
    check_sample("catalog/outline-with-shifts", &TopicOutline { shifts, ..outline() });
}

#[test]
fn used_names_keep_their_encoding() {
    let (mut topics, name_floor, version) = (topics(), Offset(700), CatalogVersion(45));
    topics.change(TOPIC, |it| {
        (it.name_floor, it.lifecycle) = (name_floor, Lifecycle::deleted(version))
    });
    let (deletion, floor) = (TopicDeletion { version, topic: TOPIC }, Offset(900));
    let used =
        crate::topics::used_names::UsedName { floor, holder: Some(TOPIC), deleted_at: version };
    topics.used_names.insert("scans", used);
    topics.used_names.awaited = [(deletion, Arc::new([SHARD].into()))].into_iter().collect();
    let catalog = Catalog { topics: Arc::new(topics), ..Catalog::found(FOUNDING) };
    check_sample("catalog/used-names", &catalog);
    check_sample("catalog/outline-with-name-floor", &TopicOutline { name_floor, ..outline() });
    let ends = Command::NoteEnds { shard: SHARD, ends: vec![(deletion, floor)] };
    check_sample("catalog/commands/note-ends", &ends);
    let command = Box::new(Command::UndeleteTopic { deletion, name: "scans".into() });
    let (seen, avoid) = (version, Vec::new());
    let reusing = Command::Requested {
        seen,
        command,
        by: None,
        avoid,
        reuses_offsets: true,
        linked: Vec::new(),
    };
    check_sample("catalog/commands/requested-reusing-offsets", &reusing);
}

#[test]
fn the_guards_of_links_keep_their_encoding() {
    let mut removed = crate::recent_changes::RecentChanges::default();
    removed.push(CatalogVersion(7), crate::Subject(9));
    let catalog = Catalog { removed_acls: Arc::new(removed), ..Catalog::found(FOUNDING) };
    check_sample("catalog/removed-acls", &catalog);
    let mut command = catalog.requested(Command::BARRIER, CatalogVersion(7));
    if let Command::Requested { linked, .. } = &mut command {
        linked.push(TOPIC);
    }
    check_sample("catalog/commands/requested-by-a-link", &command);
}

#[test]
fn renamed_topics_keep_their_encoding() {
    let (mut topics, renamed_at) = (topics(), Some(TopicId(8)));
    topics.change(TOPIC, |it| (it.renamed_at, it.sole_holder_since) = (renamed_at, renamed_at));
    let catalog = Catalog { topics: Arc::new(topics), ..Catalog::found(FOUNDING) };
    check_sample("catalog/renamed-topic", &catalog);
    let unarchived = [(TOPIC, Some(TopicOutline { renamed_at, ..outline() }))].into();
    let assignment = ShardAssignment { unarchived, ..before_version_6() };
    check_sample("catalog/assignment-with-renamed-topic", &assignment);
}

#[test]
fn a_topic_with_a_later_twin_keeps_its_encoding() {
    let mut topics = topics();
    topics.change(TOPIC, |it| it.has_later_twin = true);
    let catalog = Catalog { topics: Arc::new(topics), ..Catalog::found(FOUNDING) };
    check_sample("catalog/topic-with-later-twin", &catalog);
}

#[test]
fn deleted_topics_keep_their_encoding() {
    let (version, at) = (CatalogVersion(45), Timestamp(1 << 41));
    let deleted = Lifecycle::Deleted { version, by: "van".into(), at: Some(at) };
    let undeleted = Lifecycle::Undeleted { version, as_new_as: TopicId(8) };
    for (name, lifecycle) in [("deleted-topic", deleted.clone()), ("undeleted-topic", undeleted)] {
        let mut topics = topics();
        topics.change(TOPIC, |topic| topic.lifecycle = lifecycle);
        topics.last_undeletion = version;
        let mut backlog = Backlog::default();
        backlog.push(applied(45), Reveals::Deletion { id: TOPIC, purged: vec![TopicId(2)] }, None);
        let catalog = Catalog {
            topics: Arc::new(topics),
            backlog: Arc::new(backlog),
            ..Catalog::found(FOUNDING)
        };
        check_sample(&format!("catalog/{name}"), &catalog);
    }
    let assignment = ShardAssignment {
        deleted_topics: vec![TOPIC],
        last_undeletion: version,
        unarchived: [(TOPIC, Some(TopicOutline { lifecycle: deleted, ..outline() }))].into(),
        ..before_version_6()
    };
    check_sample("catalog/assignment-with-deleted-topic", &assignment);
    let deletion = TopicDeletion { version, topic: TOPIC };
    for (name, command) in [
        ("undelete-topic", Command::UndeleteTopic { deletion, name: "old-scans".into() }),
        ("purge-topic", Command::PurgeTopic(deletion)),
        ("date-deletions", Command::DateDeletions { through: version, at }),
    ] {
        check_sample(&format!("catalog/commands/{name}"), &command);
    }
}

#[test]
fn client_quotas_keep_their_encoding() {
    use crate::{EntityName, QuotaEntity, QuotaKind};
    let (user, client_id) = (Some(EntityName::Named("ops".into())), Some(EntityName::Default));
    let changes =
        QuotaKind::ALL.into_iter().zip([Some(1e6), None, Some(12.5), Some(3.0)]).collect();
    let command = Command::AlterQuotas { entity: QuotaEntity { user, client_id }, changes };
    check_sample("catalog/commands/alter-quotas", &command);
    let mut catalog = Catalog::found(FOUNDING);
    catalog.apply(command).unwrap();
    check_sample("catalog/catalog-with-quotas", &catalog);
}

#[test]
fn a_groups_setting_keeps_its_encoding() {
    let (name, user) = ("billing".into(), "ann".into());
    let command = Command::AlterGroup { name, allows_rewind: Some(true), user };
    check_sample("catalog/commands/alter-group", &command);
    let mut catalog =
        Catalog { cluster_version: ClusterVersion::SEVENTH, ..Catalog::found(FOUNDING) };
    catalog.alter_group("billing", Some(true), "ann").unwrap();
    catalog.alter_group(crate::EVERY_GROUP, Some(false), "").unwrap();
    check_sample("catalog/catalog-with-group-settings", &catalog);
}

#[test]
fn every_command_keeps_its_encoding() {
    for (name, command) in commands() {
        check_sample(&format!("catalog/commands/{name}"), &command);
    }
}

#[test]
fn an_assignment_keeps_its_encoding() {
    let (id, start, floor) = (PartitionId::new(TOPIC, 0), Offset(95), Offset(190));
    let unmoved =
        PartitionAssignment { id, start, floor, placement_epoch: PlacementEpoch::default() };
    let arriving = MoveRole::Arriving("producers".into());
    let assignment = ShardAssignment {
        version: CatalogVersion(46),
        incarnation: INCARNATION,
        sealed: LogIndex(80),
        writable: true,
        topics: vec![TopicId(1), TOPIC],
        deleted_topics: Vec::new(),
        last_undeletion: CatalogVersion(0),
        partitions: vec![
            unmoved,
            PartitionAssignment { id: PARTITION, placement_epoch: PLACEMENT_EPOCH, ..unmoved },
        ],
        move_roles: [(id, MoveRole::Leaving(MOVE)), (PARTITION, arriving)].into(),
        unarchived: [(TopicId(2), None), (TOPIC, Some(outline()))].into(),
        recorded: LogIndex(0),
        unarchived_arrivals: Default::default(),
        may_shift_epochs: true,
        keeps_log_digest: true,
        has_producer_table: false,
        is_too_old: true,
        is_at_version_7: false,
        is_at_version_8: false,
        amends: None,
    };
    check_sample("catalog/shard-assignment", &assignment);
    let amends = Some(crate::Amendment {
        of: CatalogVersion(45),
        purged_topics: vec![TopicId(2)],
        lost_partitions: vec![PartitionId::new(TOPIC, 9)],
        archived_topics: vec![TopicId(1)],
    });
    check_sample("catalog/amendment", &ShardAssignment { amends, ..assignment });
}

#[test]
fn every_segment_keeps_its_encoding() {
    let (catalog, by) = (catalog(), BootId(1 << 60));
    for (name, body) in [
        ("first", Body::Founding),
        ("commands", Body::Commands(vec![applied(56), applied(57)])),
        (
            "carried-over",
            Body::CarriedOver { commands: vec![applied(56)], through: CatalogVersion(41) },
        ),
        ("grow", Body::Growth { brokers: 3, by }),
        ("restore", Body::Claim { brokers: 4, by, from_a_copy: false }),
        ("restore-from-a-copy", Body::Claim { brokers: 4, by, from_a_copy: true }),
        ("revive", Body::Revival { up: brokers([0, 2]), by }),
    ] {
        check_sample(&format!("catalog/segments/{name}"), &catalog.next_segment(body));
    }
}

/// A topic stores only the settings that were given, so their names and defaults are a format too.
#[test]
fn a_cluster_version_keeps_its_topic_settings() {
    let listed = |version| {
        let defaults = TopicSettings::default();
        let line = |it: Setting| format!("{}={} ({:?})\n", it.name, it.default, it.kind);
        defaults.describe(version).map(line).collect::<String>()
    };
    let stored = check_sample_bytes("catalog/settings", listed(ClusterVersion::NEWEST).as_bytes());
    assert_eq!(stored[0], listed(ClusterVersion::FIRST).as_bytes(), "a rule lacks its version");
}

fn requester() -> Box<weir_access::Requester> {
    let (user, host) = ("van".into(), vec![10, 0, 0, 9].into());
    let (is_super_user, created_at_version) = (true, Some(7));
    let proto = weir_proto::access::Requester { user, is_super_user, created_at_version, host };
    Box::new(weir_types::format::live(proto).unwrap())
}

#[test]
fn a_compaction_keeps_its_encoding() {
    let settings = TopicSettings::parse([("cleanup.policy", "compact")], ClusterVersion::SEVENTH);
    let prefix = weir_index::Prefix {
        partition: PARTITION,
        revision: 3,
        end: Offset(90),
        table: Default::default(),
        neighbours: 0,
        written_at: Timestamp(1_800_000_030_000),
        tombstones: Vec::new(),
        grown_bytes: 0,
    };
    check_sample("tier/grown-prefix", &weir_index::Prefix { grown_bytes: 700, ..prefix.clone() });
    let (generation, settings, prefixes) = (Generation(2), settings.unwrap(), vec![prefix]);
    let command = Command::Compact(Box::new(crate::Compaction { generation, settings, prefixes }));
    check_sample("catalog/commands/compact", &command);
}
