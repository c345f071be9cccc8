//! One value of everything that is stored, held against its checked-in encoding.

use std::sync::Arc;
use std::time::Duration;

use weir_types::format::{Format, decode_versioned, encode_versioned};
use weir_types::sample::{check_sample, check_sample_bytes};
use weir_types::*;

use crate::history::{Holding, Root, RootName, ShardHistory};
use crate::object::{Child, Contents, Draft, IndexContents, Parts};
use crate::page::StoredPage;
use crate::table::Table;
use crate::*;
use crate::{Erasure, ErasureStep, Revision, Spans};

const RANGE: RangeName = RangeName {
    cluster: ClusterId(0xfeed_face_cafe_f00d),
    generation: Generation(2),
    shard: ShardId(3),
    incarnation: Incarnation(4),
    from: LogIndex(5_000),
    to: LogIndex(6_000),
};
const DIGEST: LogDigest = LogDigest(0x0123_4567_89ab_cdef);
const PLACE: Place = Place { position: 700, length: 80, checksum: 0xdead_beef };

fn object(kind: Kind) -> ObjectRef {
    ObjectRef { key: ObjectKey::new(RANGE, Attempt(77), kind), contents: PLACE }
}

fn partition(topic: u32, index: u32) -> PartitionId {
    PartitionId::new(TopicId(topic), index)
}

/// Its numbers fall as its topic rises, so that deltas of both signs occur.
fn extent(topic: u32, kind: Kind) -> Extent {
    let falling = 9 - topic;
    Extent {
        partition: partition(topic, falling),
        base: Offset(u64::from(falling) * 1_000),
        end: Offset(u64::from(falling) * 1_100),
        first_timestamp: Timestamp(1_800_000_000_000 + i64::from(falling)),
        max_timestamp: Timestamp(1_800_000_009_000 + i64::from(falling)),
        arrival: None,
        bytes: if kind.level() == 0 { PLACE.length.into() } else { 1 << 40 },
        object: object(kind).key,
        place: Place { position: topic * 80, ..PLACE },
        aborts: None,
    }
}

fn root(kinds: [Kind; 2]) -> Root {
    let extents = vec![extent(1, kinds[1]), extent(2, kinds[0])];
    let mut objects = kinds.map(object).to_vec();
    objects.dedup();
    let table = Arc::new(Table::new(objects, extents).unwrap());
    Root { name: object(kinds[0]).key.into(), table }
}

const DATA: [Kind; 2] = [Kind::Data(0), Kind::Data(1)];
const INDEX: [Kind; 2] = [Kind::Index(2); 2];

fn history() -> History {
    let shard = ShardHistory {
        checkpoint: Some(object(Kind::Checkpoint)),
        last_term: Term(9),
        log_digest: Some(DIGEST),
        bases: Vec::new(),
        retries_after: None,
        superseded: [object(Kind::Checkpoint).key].into(),
        roots: vec![root(INDEX), root(DATA)],
        erasure: Erasure::default(),
    };
    let holding = |topic| Holding {
        partition: extent(topic, DATA[0]).partition,
        shard: RANGE.shard,
        swept: Offset(40),
        end: extent(topic, DATA[0]).end,
    };
    History {
        shards: [(RANGE.shard, Arc::new(shard))].into(),
        holdings: Arc::new(vec![holding(1), holding(2)]),
        prefixes: Default::default(),
    }
}

#[test]
fn what_the_catalog_holds_and_is_told_keeps_its_encoding() {
    check_sample("tier/history", &history());
    let (checkpoint, cut_at) = (object(Kind::Checkpoint), Some(Timestamp(1_800_000_010_000)));
    let (last_term, log_digest, table) = (Term(9), Some(DIGEST), root(DATA).table);
    let seal = Seal {
        range: RANGE,
        last_term,
        log_digest,
        checkpoint,
        base: None,
        retries_after: None,
        cut_at,
        table,
    };
    check_sample("tier/seal", &seal);
    let inputs: Vec<RootName> = vec![object(Kind::Index(1)).key.into()];
    check_sample("tier/fold", &Fold { inputs: inputs.clone(), root: root(INDEX) });
    let swept = Swept {
        shard: RANGE.shard,
        reached: vec![(partition(1, 8), Offset(50)), (partition(2, 7), Offset(60))],
        deleted: vec![partition(2, 7)],
        roots: inputs,
        checkpoints_through: LogIndex(5_000),
        left: None,
        regrouped: LogIndex(0),
    };
    check_sample("tier/swept", &swept);
    check_erasure(swept);

    let (partition, expected, found) = (partition(1, 8), Offset(5), Offset(7));
    for (name, rejection) in [
        ("not-at-end", HistoryRejection::NotAtEnd { end: LogIndex(9) }),
        ("not-dense", HistoryRejection::NotDense { partition, expected, found }),
        ("inputs-changed", HistoryRejection::InputsChanged),
        ("malformed", HistoryRejection::Malformed),
    ] {
        check_sample(&format!("tier/rejection-{name}"), &rejection);
    }
}

fn check_erasure(swept: Swept) {
    let spans = |from| Spans(vec![(LogIndex(from), RANGE.from), (RANGE.to, LogIndex(7_000))]);
    check_sample("tier/swept-leaving", &Swept { left: Some(spans(1)), ..swept.clone() });
    check_sample("tier/swept-after-regrouping", &Swept { regrouped: RANGE.from, ..swept });
    let (pass, next_pass) = (spans(2), spans(3));
    let erasure = Erasure { steps: 9, last_replacing: 8, pass, next_pass, ..Erasure::default() };
    check_sample("tier/erasure", &erasure);
    let regrouping = Erasure { regroups_from: RANGE.to, last_regrouped: RANGE.from, ..erasure };
    check_sample("tier/erasure-with-regrouping", &regrouping);
    let regrouped = object(Kind::Topic(TopicId(12))).key;
    assert!(regrouped.to_string().ends_with(".topic-12"));
    assert_eq!(ObjectKey::parse(&regrouped.to_string()), Some(regrouped));
    check_sample("tier/regrouped-key", &regrouped);
    let revision = Revision { generation: Generation(3), step: 10, nonce: 0xfeed_f00d };
    check_sample("tier/revised-key", &ObjectKey { revision, ..object(DATA[0]).key });
    let step = ErasureStep {
        shard: RANGE.shard,
        generation: revision.generation,
        number: revision.step,
        through: RANGE.to,
        skipped: spans(4),
        replaces: Some((RootName { attempt: Attempt(76), ..root(DATA).name }, root(DATA))),
        regrouped: None,
    };
    check_sample("tier/erasure-step", &step);
    check_sample("tier/regrouping-step", &ErasureStep { regrouped: Some(RANGE.to), ..step });
}

#[test]
fn a_compacted_prefix_keeps_its_encoding_and_its_keys() {
    let (cluster, generation, partition) = (ClusterId(7), Generation(2), partition(1, 8));
    let name = PrefixName { cluster, generation, partition, revision: 5, attempt: Attempt(77) };
    let folder = "prefixes/c7-g2-t1-p8/0000000005-000000000000004d";
    for (kind, ending) in [(Kind::Compacted(3), "data-3"), (Kind::CompactedIndex, "index-1")] {
        let (key, text) = (name.key(kind), format!("{folder}.{ending}"));
        assert_eq!((key.to_string(), ObjectKey::parse(&text)), (text, Some(key)));
        let extent = Extent { object: key, ..extent(1, kind) };
        let prefix = Prefix {
            partition,
            revision: 6,
            end: extent.end,
            table: Table::new(vec![ObjectRef { key, contents: PLACE }], vec![extent]).unwrap(),
            neighbours: 3,
            grown_bytes: 0,
            written_at: Timestamp(1_800_000_030_000),
            tombstones: vec![
                (Offset(8_100), Duration::from_secs(20)),
                (Offset(8_700), Duration::ZERO),
            ],
        };
        let mut history = history();
        history.replace_prefix(partition, Some(prefix));
        check_sample(&format!("tier/history-with-prefix-{ending}"), &history);
    }
}

#[test]
fn what_an_object_holds_keeps_its_encoding() {
    let contents = |kind, parts| Contents { key: object(kind).key, parts };
    let extents = vec![extent(1, DATA[1]), extent(2, DATA[1])];
    check_sample("tier/data-contents", &contents(DATA[1], Parts::Data(extents)));
    let arrival = weir_types::ArrivalTime::from_seconds(1_800_000_020);
    let extents = vec![Extent { arrival, ..extent(1, DATA[1]) }, extent(2, DATA[1])];
    check_sample("tier/data-contents-with-arrival", &contents(DATA[1], Parts::Data(extents)));

    let aborts = Some(Aborts { from: Offset(7_990), place: PLACE });
    let extents = vec![extent(1, DATA[1]), Extent { aborts, ..extent(2, DATA[1]) }];
    check_sample("tier/data-contents-with-aborts", &contents(DATA[1], Parts::Data(extents)));
    let abort = |first, marker| Aborted {
        first: Offset(first),
        marker: Offset(marker),
        producer: ProducerId(1 << 62),
    };
    check_sample(
        "tier/abort-list",
        &crate::aborts::AbortList(vec![abort(7_990, 8_020), abort(8_021, 8_022)]),
    );

    let child = |kind| Child { object: object(kind), witness: extent(1, kind) };
    let index = IndexContents { children: DATA.map(child).to_vec(), pages: vec![PLACE] };
    check_sample("tier/index-contents", &contents(Kind::Index(1), Parts::Index(index)));

    for (name, kinds, is_apart) in
        [("page", DATA, false), ("page-apart", [Kind::Topic(TopicId(1)); 2], true)]
    {
        let page = StoredPage { extents: kinds.map(|kind| extent(1, kind)).to_vec(), is_apart };
        let format = Draft::new(object(kinds[0]).key).format;
        for stored in check_sample_bytes(&format!("tier/{name}"), &encode_versioned(format, &page))
        {
            let read: StoredPage = decode_versioned(Medium::Bucket, &stored).unwrap();
            assert_eq!((&read.extents, read.is_apart), (&page.extents, is_apart));
        }
    }
}

#[test]
fn a_table_that_breaks_an_invariant_is_refused() {
    type Harm = fn(&mut weir_proto::tier::Extents);
    let harms: [Harm; 5] = [
        |table| table.offsets.truncate(1),
        |table| table.offsets[0] = 0,
        |table| table.offsets[0] = u64::MAX,
        |table| table.object[0] = 2,
        |table| table.partitions.as_mut().unwrap().topic_delta[1] = -1,
    ];
    for harm in harms {
        let mut table = root(DATA).table.to_proto();
        harm(table.extents.as_mut().unwrap());
        assert!(Table::from_proto(table).is_err());
    }
}
