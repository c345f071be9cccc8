//! One data, checkpoint or index object, with a history that has been forged to vouch for it.

use tokio::runtime::Runtime;
use weir_records::encoding::{decode, encode};
use weir_records::{Generation, Incarnation, Offset, Timestamp, crc32c};
use weir_tier::*;

use crate::Target;
use crate::brokers::SCANS;
use crate::sealed::{SHARD, Sealed};

const TRAILER: usize = 16;

struct Objects {
    runtime: Runtime,
    sealed: Sealed,
    history: Vec<u8>,
    /// Those that the history names itself.
    objects: Vec<Object>,
}

struct Object {
    key: ObjectKey,
    bytes: Vec<u8>,
    /// Each object here has one part, and then its contents.
    part: Place,
    contents: Place,
}

pub fn start(is_index: bool) -> Box<dyn Target> {
    let runtime = crate::runtime();
    let sealed = runtime.block_on(Sealed::new());
    let history = encode(sealed.catalog.history()).to_vec();
    let open = |name: String| {
        let (key, bytes) = (ObjectKey::parse(&name)?, sealed.bucket.peek(&name)?.to_vec());
        let trailer = bytes.len() - TRAILER;
        let split = u32::from_le_bytes(*bytes[trailer..].first_chunk()?) as usize;
        let (part, contents) = (place(0, &bytes[..split]), place(split, &bytes[split..trailer]));
        find(&history, contents)?;
        let is_wanted = matches!(key.kind, Kind::Index(_)) == is_index;
        is_wanted.then_some(Object { key, bytes, part, contents })
    };
    let objects = sealed.bucket.keys().into_iter().filter_map(open).collect();
    Box::new(Objects { runtime, sealed, history, objects })
}

fn place(position: usize, bytes: &[u8]) -> Place {
    Place { position: position as u32, length: bytes.len() as u32, checksum: crc32c(bytes) }
}

fn find(encoded: &[u8], place: Place) -> Option<std::ops::Range<usize>> {
    let wanted = &encode(&place)[1..];
    let at = encoded.windows(wanted.len()).position(|window| window == wanted)?;
    Some(at..at + wanted.len())
}

fn forge(encoded: &mut Vec<u8>, old: Place, new: Place) {
    if let Some(range) = find(encoded, old) {
        encoded.splice(range, encode(&new)[1..].iter().copied());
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
        let (part, rest) = object.bytes.split_at(object.part.length as usize);
        let (mut bytes, mut contents) = match seed % 2 {
            0 => (input, rest[..rest.len() - TRAILER].to_vec()),
            _ => (part.to_vec(), input),
        };
        let (mut history, part) = (self.history.clone(), place(0, &bytes));
        forge(&mut contents, object.part, part);
        forge(&mut history, object.part, part);
        let Place { position, length, checksum } = place(bytes.len(), &contents);
        forge(&mut history, object.contents, Place { position, length, checksum });
        bytes.extend(contents);
        bytes.extend([position, length, checksum].map(u32::to_le_bytes).as_flattened());
        bytes.extend(b"WEIR");

        let (bucket, name) = (&self.sealed.bucket, object.key.to_string());
        let history = decode(&history).expect("only places were changed");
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
        let _ = history.locate(&index, SCANS, Offset(3)).await;
        let _ = history.newest(&index, SCANS, Offset(1)..Offset(9)).await;
        let keep = weir_tier::Keep { since: Some(Timestamp(15)), bytes: Some(200) };
        if let Ok(front) = history.front(&index, SCANS, Offset(0), keep).await {
            let _ = front.exact(bucket).await;
        }
        let _ = sweep(bucket, history, SHARD, &|_| Some(Offset(3)), 4).await;
        let below = ObjectKey { kind: Kind::Data(0), ..key };
        let _ = Judge::new(bucket, history, key.range.cluster, Generation(0))
            .verdict(&below, Incarnation(0))
            .await;
    }
    let start = Offset(if matches!(key.kind, Kind::Index(_)) { 6 } else { 8 });
    let found = audit(bucket, history, &|_| Some(start), &|_, offset| offset, &mut |_| ()).await;
    !found.problems.iter().any(|problem| matches!(problem, Problem::Unreadable(_)))
}
