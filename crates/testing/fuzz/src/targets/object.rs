//! One data, checkpoint or index object, with a history that has been forged to vouch for it.

use prost::Message;
use tokio::runtime::Runtime;
use weir_bucket::*;
use weir_index::*;
use weir_proto::tier as proto;
use weir_proto::tier::contents::Parts;
use weir_types::format::{Format, live};
use weir_types::{Generation, Incarnation, LogIndex, Offset, Timestamp, crc32c};

use crate::Target;
use crate::brokers::SCANS;
use crate::sealed::{SHARD, Sealed};

const TRAILER: usize = 16;

struct Objects {
    runtime: Runtime,
    sealed: Sealed,
    history: proto::History,
    /// Those that the history names itself.
    objects: Vec<Object>,
}

struct Object {
    key: ObjectKey,
    bytes: Vec<u8>,
    /// The last one, which its contents follow.
    part: Place,
    contents: Place,
}

pub fn start(round: u64, is_index: bool) -> Box<dyn Target> {
    let runtime = crate::runtime();
    let sealed = runtime.block_on(Sealed::of_round(round));
    let history = sealed.catalog.history().to_proto();
    let open = |name: String| {
        let (key, bytes) = (ObjectKey::parse(&name)?, sealed.bucket.peek(&name)?.to_vec());
        let trailer = bytes.len() - TRAILER;
        let split = u32::from_le_bytes(*bytes[trailer..].first_chunk()?) as usize;
        let contents = place(split, &bytes[split..trailer]);
        let places = match proto::Contents::decode(&bytes[split + 1..trailer]).ok()?.parts? {
            Parts::Data(extents) => extents.places,
            Parts::Index(index) => index.pages,
            _ => None,
        };
        let start = places.and_then(|it| Some(split - *it.length.last()? as usize)).unwrap_or(0);
        let part = place(start, &bytes[start..split]);
        let mut forged = history.clone();
        Forgery { old: contents, new: part }.in_history(&mut forged);
        let is_named = forged != history;
        let is_wanted = matches!(key.kind, Kind::Index(_)) == is_index;
        (is_named && is_wanted).then_some(Object { key, bytes, part, contents })
    };
    let objects = sealed.bucket.keys().into_iter().filter_map(open).collect();
    Box::new(Objects { runtime, sealed, history, objects })
}

fn place(position: usize, bytes: &[u8]) -> Place {
    Place { position: position as u32, length: bytes.len() as u32, checksum: crc32c(bytes) }
}

/// Puts one place for another, in a message that is about to be encoded again.
struct Forgery {
    old: Place,
    new: Place,
}

impl Forgery {
    fn in_history(&self, history: &mut proto::History) {
        for shard in history.shards.values_mut() {
            shard.checkpoint.iter_mut().for_each(|object| self.in_place(&mut object.contents));
            for stored in &mut shard.roots {
                let mut root = proto::Root::decode(&stored[..]).expect("Weir wrote it");
                self.in_table(&mut root.table);
                *stored = root.encode_to_vec().into();
            }
        }
        for stored in &mut history.prefixes {
            let mut prefix = proto::Prefix::decode(&stored[..]).expect("Weir wrote it");
            self.in_table(&mut prefix.table);
            *stored = prefix.encode_to_vec().into();
        }
    }

    fn in_table(&self, table: &mut Option<proto::Table>) {
        let table = table.as_mut().expect("Weir wrote it");
        table.objects.iter_mut().for_each(|object| self.in_place(&mut object.contents));
        table.extents.iter_mut().for_each(|extents| self.in_places(&mut extents.places));
    }

    /// `stored` begins with its version.
    fn in_contents(&self, stored: &[u8]) -> Vec<u8> {
        let mut contents = proto::Contents::decode(&stored[1..]).expect("Weir wrote them");
        match contents.parts.as_mut().expect("Weir wrote them") {
            Parts::Data(extents) => self.in_places(&mut extents.places),
            Parts::Checkpoint(place) => *place = self.new.to_proto(),
            Parts::CheckpointDelta(delta) => delta.place = Some(self.new.to_proto()),
            Parts::Index(index) => self.in_places(&mut index.pages),
        }
        [&stored[..1], &contents.encode_to_vec()].concat()
    }

    fn in_place(&self, place: &mut Option<proto::Place>) {
        if *place == Some(self.old.to_proto()) {
            *place = Some(self.new.to_proto());
        }
    }

    /// Only a last part is changed, so its position stays.
    fn in_places(&self, places: &mut Option<proto::Places>) {
        let Some(places) = places else { return };
        if let Some(at) = places.crc32c.iter().rposition(|&it| it == self.old.checksum) {
            (places.length[at], places.crc32c[at]) = (self.new.length, self.new.checksum);
        }
    }
}

impl Target for Objects {
    /// Each object's part, and then its contents.
    fn seeds(&self) -> Vec<Vec<u8>> {
        let cut = |object: &Object, place: Place| {
            object.bytes[place.position as usize..][..place.length as usize].to_vec()
        };
        self.objects.iter().flat_map(|o| [cut(o, o.part), cut(o, o.contents)]).collect()
    }

    fn feed(&mut self, seed: usize, input: Vec<u8>) -> bool {
        let object = &self.objects[seed / 2];
        let (parts, rest) = object.bytes.split_at(object.contents.position as usize);
        let earlier = &parts[..object.part.position as usize];
        let mut history = self.history.clone();
        let (mut bytes, contents) = if seed.is_multiple_of(2) {
            let forgery = Forgery { old: object.part, new: place(earlier.len(), &input) };
            forgery.in_history(&mut history);
            ([earlier, &input].concat(), forgery.in_contents(&rest[..rest.len() - TRAILER]))
        } else {
            (parts.to_vec(), input)
        };
        let new @ Place { position, length, checksum } = place(bytes.len(), &contents);
        Forgery { old: object.contents, new }.in_history(&mut history);
        bytes.extend(contents);
        bytes.extend([position, length, checksum].map(u32::to_le_bytes).as_flattened());
        bytes.extend(b"WEIR");

        let (bucket, name) = (&self.sealed.bucket, object.key.to_string());
        let history = live(history).expect("only places were changed");
        bucket.replace(&name, Some(bytes.into()));
        let is_sound = self.runtime.block_on(read_all(bucket, &history, object.key));
        bucket.replace(&name, Some(object.bytes.clone().into()));
        is_sound
    }
}

/// Returns whether every object could be decoded, whatever it then said.
async fn read_all(bucket: &MemoryBucket, history: &History, key: ObjectKey) -> bool {
    if matches!(key.kind, Kind::Index(_)) {
        let index = Uncached(bucket);
        let _ = locate(history, &index, SCANS, Offset(3)).await;
        let _ = find_newest(history, &index, SCANS, Offset(1)..Offset(9)).await;
        let keep = weir_bucket::Keep { since: Some(Timestamp(15)), bytes: Some(200) };
        if let Ok(front) = find_front(history, &index, SCANS, Offset(0), keep).await {
            let _ = front.exact(bucket).await;
        }
        let _ = sweep(bucket, history, SHARD, &|_| Some(Offset(3)), history.recorded_end(SHARD), 4)
            .await;
        let below = ObjectKey { kind: Kind::Data(0), ..key };
        let _ = Judge::new(bucket, history, key.range.cluster, Generation(0))
            .status(&below, Incarnation(0))
            .await;
        let (lasts, class) = (|_: &Extent| true, |_| RetentionClass::default());
        let (object_bytes, most_index_bytes) = (1 << 20, 1 << 20);
        let policy = Policy {
            least_topics: 2,
            object_bytes,
            most_index_bytes,
            lasts: &lasts,
            class: &class,
        };
        let found = find_unit(bucket, (history, Generation(0)), SHARD, LogIndex(0), &policy).await;
        if let Ok(Some(Found { mut step, unit: Some(unit), .. })) = found {
            let _ = make_objects(bucket, &Vec::from_iter(&unit.plan.objects)).await;
            let _ = unit.revise_index(&MemoryBucket::new(1), history, &mut step, 1).await;
        }
    }
    for prefix in history.prefixes() {
        let located = locate(history, &Uncached(bucket), prefix.partition, Offset(0)).await;
        for extent in located.iter().flat_map(|it| it.iter()) {
            let _ = read_extent(bucket, extent).await;
        }
    }
    let start = Offset(if matches!(key.kind, Kind::Index(_)) { 6 } else { 8 });
    let found = audit(bucket, history, &|_| Some(start), &|_, offset| offset).await;
    !found.problems.iter().any(|problem| matches!(problem, Problem::Unreadable(_)))
}
