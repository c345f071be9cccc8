//! Makes up histories of every shape that producers, transactions, links, trims and restores can leave, and
//! remembers what each reader must get of them.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use rand::rngs::StdRng;
use rand::seq::{IndexedRandom, IteratorRandom};
use rand::{Rng, SeedableRng};
use weir_archive::LocalBroker;
use weir_catalog::Command;
use weir_index::{Chunk, FinishedRun, Seal};
use weir_shard::StandIn;
use weir_transaction::Part;
use weir_types::{
    Aborted, Batch, BatchBuilder, BatchRules, BatchView, Compression, Decision, MarkerTag, Offset,
    PartitionId, ProducerEpoch, ProducerId, Sequence, Timestamp, TransactionNumber, batches,
    sample,
};

use crate::cluster::{Cluster, SHARD, chunk};

/// All that a consumer learns of a record.
#[derive(Clone, Debug, PartialEq)]
pub struct Seen {
    pub key: Option<Vec<u8>>,
    /// Its first bytes, which no other value has.
    pub value: Option<[u8; 8]>,
    pub time: Timestamp,
    checksum: u32,
    codec: u16,
}

pub type Records = BTreeMap<Offset, Seen>;

pub fn records_in(batch: BatchView) -> Records {
    let mut all = Records::new();
    let walked = batch.for_each_record(|it| {
        let seen = Seen {
            key: it.key.map(Vec::from),
            value: it.value.and_then(|it| it.first_chunk().copied()),
            time: batch.append_time().unwrap_or(it.written_time),
            checksum: weir_types::crc32c(it.body),
            codec: batch.strip().header.attributes & 0b111,
        };
        all.insert(it.offset, seen);
    });
    walked.unwrap();
    all
}

/// What one partition has been given.
#[derive(Default)]
pub struct Written {
    /// The records outside transactions, and those of committed ones.
    pub committed: Records,
    /// The records of aborted ones.
    pub aborted: Records,
    /// The size of each batch, by where it ends.
    pub sizes: BTreeMap<Offset, u64>,
    /// Each open transaction's first batch, and its records.
    open: BTreeMap<ProducerId, (Chunk, Records)>,
    /// Of the range that is being made.
    chunks: Vec<Chunk>,
    aborts: Vec<Aborted>,
    end: Offset,
}

impl Written {
    /// Where a reader at `read_committed` stops.
    pub fn stable_end(&self) -> Offset {
        self.open.values().map(|(first, _)| first.base).min().unwrap_or(Offset(u64::MAX))
    }

    fn append(&mut self, batch: &Batch) {
        let chunk = chunk(batch, self.end);
        let view = BatchView::first_of(&chunk.bytes).unwrap();
        match view.sequence() {
            _ if view.is_marker() => {}
            Some(it) if view.is_transactional() => {
                let open = self.open.entry(it.producer).or_insert((chunk.clone(), Records::new()));
                open.1.extend(records_in(view));
            }
            _ => self.committed.extend(records_in(view)),
        }
        self.sizes.insert(chunk.end, chunk.bytes.len() as u64);
        self.end = chunk.end;
        self.chunks.push(chunk);
    }

    fn decide(&mut self, producer: ProducerId, decision: Decision, now: Timestamp) {
        match (self.open.remove(&producer), decision) {
            (Some((first, records)), Decision::Abort) => {
                self.aborts.push(Aborted { marker: self.end, first: first.base, producer });
                self.aborted.extend(records);
            }
            (open, _) => self.committed.extend(open.into_iter().flat_map(|it| it.1)),
        }
        let tag = MarkerTag::new(TransactionNumber(0), decision);
        self.append(&Batch::marker(ProducerEpoch { producer, epoch: 0 }, tag, now));
    }

    /// As if these transactions' commit markers were among the offsets that a restore has given up.
    fn lose_some_commits(&mut self, rng: &mut StdRng) {
        let lost = self.open.extract_if(.., |_, _| rng.random_bool(0.6));
        self.committed.extend(lost.flat_map(|(_, (_, records))| records));
    }
}

pub struct Histories {
    pub cluster: Cluster,
    pub rng: StdRng,
    pub written: BTreeMap<PartitionId, Written>,
}

impl Histories {
    pub fn new(cluster: Cluster, seed: u64) -> Self {
        let catalog = cluster.now();
        let partitions = catalog.stored_topics().flat_map(|it| it.partitions());
        let written = partitions.map(|it| (it, Written::default())).collect();
        Self { cluster, rng: StdRng::seed_from_u64(seed), written }
    }

    /// Seals a range with a few steps of each partition's life.
    pub async fn seal(&mut self) {
        self.seal_with(|written, rng, now| {
            (0..rng.random_range(0..6)).for_each(|_| live(written, rng, now))
        })
        .await;
    }

    /// Seals a range that ends every transaction, and has a record after those.
    pub async fn seal_the_last(&mut self) {
        self.seal_with(|written, rng, now| {
            for producer in Vec::from_iter(written.open.keys().copied()) {
                written.decide(producer, decision(rng), now);
            }
            written.append(&batch(rng, BatchBuilder::default(), 0, now));
        })
        .await;
    }

    /// Raises some partition's start to any offset that a reader may have reached, with or without a record.
    pub fn trim(&mut self) {
        let catalog = self.cluster.now();
        let (&partition, written) = self.written.iter().choose(&mut self.rng).unwrap();
        let ends = written.sizes.range(catalog.start(partition).unwrap()..).take(12);
        let Some((end, _)) = ends.choose(&mut self.rng) else { return };
        let start = Offset(end.0.saturating_sub(self.rng.random_range(0..4)));
        let start = start.min(written.stable_end());
        self.cluster.apply(Command::RaiseStart(vec![(partition, start)])).unwrap();
    }

    /// Leaves a hole in each partition. All that was sealed must be archived, and nothing may be running.
    pub async fn restore(&mut self) {
        let old = std::mem::replace(&mut self.cluster, Cluster::found(1));
        self.cluster = old.restored().await;
        self.cluster.shares_objects = old.shares_objects;
        self.written.values_mut().for_each(|it| it.lose_some_commits(&mut self.rng));
    }

    async fn seal_with(&mut self, fill: impl Fn(&mut Written, &mut StdRng, Timestamp)) {
        let (catalog, now) = (self.cluster.now(), self.cluster.wall().unwrap());
        let (mut runs, was_restored) = (Vec::new(), catalog.generation().0 > 0);
        for assigned in &catalog.assignment(SHARD).partitions {
            let (partition, written) = (assigned.id, self.written.get_mut(&assigned.id).unwrap());
            written.end = written.end.max(assigned.floor);
            if was_restored && self.rng.random_bool(0.2) {
                // The markers that a restore from a copy makes up can fill a gap, which then leaves no hole.
                written.lose_some_commits(&mut self.rng);
                written.decide(ProducerId(9), Decision::Abort, now);
            }
            fill(written, &mut self.rng, now);
            let (chunks, aborted) =
                (std::mem::take(&mut written.chunks), std::mem::take(&mut written.aborts));
            let retention_class = catalog.retention_class(partition.topic);
            runs.push(FinishedRun { partition, retention_class, chunks, aborted });
        }
        runs.retain(|it| !it.chunks.is_empty());
        let seal = self.cluster.upload_runs(SHARD, runs, self.checkpoint()).await;
        self.cluster.apply(Command::Seal(Seal { cut_at: Some(now), ..seal })).unwrap();
    }

    /// It has each partition's end, and its open transactions.
    fn checkpoint(&self) -> Bytes {
        let (assignment, end) = (self.cluster.now().assignment(SHARD), |it| self.written[&it].end);
        let mut state = StandIn::new(assignment, end, |_, _| false, None).unwrap();
        for (&partition, written) in &self.written {
            let firsts = written.open.values().flat_map(|(first, _)| batches(&first.bytes));
            let parts = firsts.map(|it| Part {
                first: Some(it.base_offset()),
                ..Part::made_up(it.sequence().unwrap())
            });
            state.reopen(partition, &Vec::from_iter(parts));
        }
        state.encode()
    }
}

fn live(written: &mut Written, rng: &mut StdRng, now: Timestamp) {
    let (plain, producer) = (BatchBuilder::default(), ProducerId(rng.random_range(0..3)));
    let idempotent = plain.clone().sequence(Sequence { producer, epoch: 0, first: 0 });
    match rng.random_range(0..10) {
        0 => written.append(&batch(rng, plain, 0, now)),
        1 => written.append(&batch(rng, idempotent, 0, now)),
        2..4 => written.append(&batch(rng, plain, 9, now)),
        4 => written.append(&Batch::linked_gap(rng.random_range(1..9)).unwrap()),
        5..8 => written.append(&batch(rng, idempotent.transactional(), 0, now)),
        _ => written.decide(producer, decision(rng), now),
    }
}

fn decision(rng: &mut StdRng) -> Decision {
    *[Decision::Abort, Decision::Commit].choose(rng).unwrap()
}

/// One with a `widest_gap` is a link's.
fn batch(rng: &mut StdRng, builder: BatchBuilder, widest_gap: u32, now: Timestamp) -> Batch {
    let mut builder = builder.compression(*Compression::ALL.choose(rng).unwrap());
    // Some have many large values that are alike, which a codec stores about once.
    let (count, keys, size) = match rng.random_bool(0.04) {
        true => (60, 1000, 9000),
        false => (rng.random_range(1..6), 25, rng.random_range(0..30)),
    };
    let common = sample::noise(rng.random(), size);
    for _ in 0..count {
        let (key, value) =
            (rng.random_range(0..keys), [&rng.random::<[u8; 8]>()[..], &common].concat());
        let time = match rng.random_range(0..30) {
            0 => Timestamp(-1),
            1 => Timestamp(5),
            2 => now + Duration::from_secs(60),
            earlier => now - Duration::from_millis(earlier),
        };
        let key = u32::to_be_bytes(key);
        let (key, value) = (
            rng.random_bool(0.97).then_some(&key[..]),
            rng.random_bool(0.85).then_some(&value[..]),
        );
        let headers = &[("depot", &b"Leeds"[..])][..rng.random_range(0..2)];
        builder =
            builder.gap(rng.random_range(0..=widest_gap)).keyed_record(time, key, value, headers);
    }
    let built = builder.build();
    let (append_time, in_transaction) = (rng.random_bool(0.1), built.view().is_transactional());
    let rules = match widest_gap {
        0 => BatchRules { append_time, in_transaction, ..BatchRules::LAX },
        _ => BatchRules::LINKED,
    };
    Batch::validate(built.bytes().clone(), rules, now).unwrap()
}
