//! Counts what clients ask and get, for the operator. Nothing is decided by it.
//!
//! Invariant: a thread counts in memory of its own, which a reader touches only to swap it for an
//! empty one. So counting shares no cache line, and waits for no sums. No client's text is a key.

use std::borrow::Cow;
use std::collections::BTreeMap;
use std::ops::AddAssign;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use serde::{Deserialize, Serialize};
use weir_access::Resource;
use weir_catalog::Catalog;
use weir_types::{Histogram, TopicId};

use crate::api::Api;
use crate::codes::Code;

/// Topics that come into use after so many are counted together.
pub const MOST_TOPICS: usize = 1000;
/// Ids are given out in order, so topics seldom share a place.
const PLACES: usize = 1024;

/// Shared by all of a broker's threads.
#[derive(Clone, Debug, Default)]
pub struct Meters(Arc<Mutex<Registry>>);

#[derive(Debug, Default)]
struct Registry {
    threads: Vec<ThreadMeters>,
    totals: ClientTotals,
}

/// Since the process started.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(default)]
pub struct ClientTotals {
    /// By API, from a request's arrival until its response is ready. Every API is there.
    pub requests: BTreeMap<String, Histogram>,
    /// Of each acknowledged batch, from its request's arrival in the socket, or from the end of a quota's hold.
    pub acks: Histogram,
    /// Of each produce, the first part of that: until its client thread had read it and could pass it on.
    pub produce_reads: Histogram,
    /// Of fetches, by `FetchSource::name`.
    pub fetches: BTreeMap<Cow<'static, str>, Histogram>,
    /// By API and then by Kafka's name for the error: the partitions of produces and fetches.
    pub errors: BTreeMap<String, BTreeMap<String, u64>>,
    /// By the kind of resource that the ACLs kept a user from.
    pub denials: BTreeMap<Cow<'static, str>, u64>,
    /// The partitions of fetches whose records did not continue the offset that was asked for.
    pub mismatches: u64,
    pub all_topics: TopicTotals,
    /// Only those that exist, and [`MOST_TOPICS`] at most.
    pub topics: BTreeMap<TopicId, TopicTotals>,
    pub other_topics: TopicTotals,
}

/// Bytes are those of whole batches, as clients send and receive them.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct TopicTotals {
    pub produced_records: u64,
    pub produced_bytes: u64,
    pub tail_bytes: u64,
    pub cold_bytes: u64,
}

/// Where a fetch's records came from. The bucket counts if any did.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum FetchSource {
    Nowhere,
    Tail,
    Cold,
}

#[derive(Clone, Debug, Default)]
pub(crate) struct ThreadMeters(Arc<Mutex<Box<Tally>>>);

/// What one thread has counted since it was last read.
#[derive(Debug)]
pub(crate) struct Tally {
    requests: [Histogram; Api::ALL.len()],
    acks: Histogram,
    produce_reads: Histogram,
    fetches: [Histogram; FetchSource::ALL.len()],
    errors: BTreeMap<(Api, i16), u64>,
    denials: [u64; RESOURCES.len()],
    mismatches: u64,
    /// A topic's place is given by the low bits of its id. The one that had it goes to `displaced`.
    topics: Vec<(TopicId, TopicTotals)>,
    displaced: BTreeMap<TopicId, TopicTotals>,
}

const RESOURCES: [&str; 4] = ["topic", "group", "cluster", "transactional_id"];

impl Meters {
    /// Call it now and then even if nobody looks, since it is what forgets deleted topics.
    pub fn totals(&self, catalog: &Catalog) -> ClientTotals {
        let Registry { threads, totals } = &mut *lock(&self.0);
        totals.topics.retain(|&id, _| !is_deleted(catalog, id));
        for thread in threads {
            let empty = Box::default();
            let tally = std::mem::replace(&mut *thread.tally(), empty);
            totals.add(*tally, catalog);
        }
        totals.clone()
    }

    pub(crate) fn for_a_thread(&self) -> ThreadMeters {
        let thread = ThreadMeters::default();
        lock(&self.0).threads.push(thread.clone());
        thread
    }
}

impl ClientTotals {
    fn add(&mut self, tally: Tally, catalog: &Catalog) {
        let Tally {
            requests,
            acks,
            produce_reads,
            fetches,
            errors,
            denials,
            mismatches,
            topics,
            displaced,
        } = tally;
        self.mismatches += mismatches;
        self.acks.add(acks);
        self.produce_reads.add(produce_reads);
        for (api, histogram) in Api::ALL.iter().zip(requests) {
            self.requests.entry(format!("{api:?}")).or_default().add(histogram);
        }
        for (source, histogram) in FetchSource::ALL.iter().zip(fetches) {
            self.fetches.entry(source.name().into()).or_default().add(histogram);
        }
        for ((api, code), count) in errors {
            let code = Code::try_from_code(code).expect("it was made from one");
            let of_api = self.errors.entry(format!("{api:?}")).or_default();
            *of_api.entry(format!("{code:?}")).or_default() += count;
        }
        for (resource, count) in RESOURCES.into_iter().zip(denials) {
            *self.denials.entry(resource.into()).or_default() += count;
        }
        for (id, more) in topics.into_iter().chain(displaced) {
            self.all_topics += more;
            if more == TopicTotals::default() || is_deleted(catalog, id) {
                continue;
            }
            match self.topics.len() < MOST_TOPICS || self.topics.contains_key(&id) {
                true => *self.topics.entry(id).or_default() += more,
                false => self.other_topics += more,
            }
        }
    }
}

impl ThreadMeters {
    /// Never keep it across an `await`.
    pub fn tally(&self) -> MutexGuard<'_, Box<Tally>> {
        lock(&self.0)
    }
}

impl Tally {
    pub fn answered(&mut self, api: Api, took: Duration) {
        self.requests[api as usize].record(took, 1);
    }

    pub fn acknowledged(&mut self, batches: usize, took: Duration) {
        self.acks.record(took, batches as u64);
    }

    pub fn read_a_produce(&mut self, took: Duration) {
        self.produce_reads.record(took, 1);
    }

    pub fn withheld_a_mismatch(&mut self) {
        self.mismatches += 1;
    }

    pub fn fetched(&mut self, source: FetchSource, took: Duration) {
        self.fetches[source as usize].record(took, 1);
    }

    #[cold]
    pub fn failed(&mut self, api: Api, code: Code) {
        *self.errors.entry((api, code.code())).or_default() += 1;
    }

    #[cold]
    pub fn denied(&mut self, resource: Resource) {
        self.denials[match resource {
            Resource::Topic(_) => 0,
            Resource::Group(_) => 1,
            Resource::Cluster => 2,
            Resource::TransactionalId(_) => 3,
        }] += 1;
    }

    #[inline]
    pub fn topic(&mut self, id: TopicId) -> &mut TopicTotals {
        let (holder, totals) = &mut self.topics[id.0 as usize % PLACES];
        if *holder != id {
            *self.displaced.entry(*holder).or_default() += std::mem::take(totals);
            *holder = id;
        }
        totals
    }
}

impl Default for Tally {
    fn default() -> Self {
        Self {
            requests: std::array::from_fn(|_| Histogram::default()),
            acks: Histogram::default(),
            produce_reads: Histogram::default(),
            fetches: Default::default(),
            errors: BTreeMap::new(),
            denials: Default::default(),
            topics: (0..PLACES as u32).map(|id| (TopicId(id), TopicTotals::default())).collect(),
            mismatches: 0,
            displaced: BTreeMap::new(),
        }
    }
}

impl FetchSource {
    const ALL: [Self; 3] = [Self::Nowhere, Self::Tail, Self::Cold];

    fn name(self) -> &'static str {
        match self {
            Self::Nowhere => "none",
            Self::Tail => "tail",
            Self::Cold => "cold",
        }
    }
}

impl TopicTotals {
    pub fn fetched_bytes(&self) -> u64 {
        self.tail_bytes + self.cold_bytes
    }
}

impl AddAssign for TopicTotals {
    fn add_assign(&mut self, more: Self) {
        self.produced_records += more.produced_records;
        self.produced_bytes += more.produced_bytes;
        self.tail_bytes += more.tail_bytes;
        self.cold_bytes += more.cold_bytes;
    }
}

/// The thread that counted may have had a newer catalog.
fn is_deleted(catalog: &Catalog, id: TopicId) -> bool {
    id < catalog.next_topic_id() && catalog.topic_by_id(id).is_none()
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect("a panic ends the process")
}
