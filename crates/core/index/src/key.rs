//! The names of objects.
//!
//! A key says which cluster and range its object was made from, so that a listed object can be
//! proved an orphan without being read, and another cluster's never is (I8).

use std::fmt;
use std::time::Duration;

use weir_types::{
    BootId, ClusterId, Generation, Incarnation, LogIndex, PartitionId, ShardId, Term, TopicId,
    crc32c,
};

/// The directory of every data, checkpoint and index object.
pub const OBJECTS: &str = "objects/";
/// They are spread over this many directories in it, each named by one hexadecimal digit. S3 limits
/// requests per prefix, and a replay reads many neighbouring ranges at once.
pub const SPREAD: u32 = 16;
/// The directory of the objects of compacted prefixes.
pub const PREFIXES: &str = "prefixes/";

/// The entries `from + 1 ..= to` of a shard's log. A shard's indexes run on through new
/// incarnations and generations.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct RangeName {
    pub cluster: ClusterId,
    pub generation: Generation,
    pub shard: ShardId,
    pub incarnation: Incarnation,
    pub from: LogIndex,
    pub to: LogIndex,
}

/// One attempt at one revision of a partition's compacted prefix. An object that several partitions
/// share is named after the first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct PrefixName {
    pub cluster: ClusterId,
    pub generation: Generation,
    pub partition: PartitionId,
    pub revision: u64,
    pub attempt: Attempt,
}

impl PrefixName {
    /// Every extent holds a key, so this name takes the room of a range's, as `tier.proto` describes.
    pub fn key(self, kind: Kind) -> ObjectKey {
        let Self { cluster, generation, partition, revision, attempt } = self;
        let from = LogIndex(u64::from(partition.topic.0) << 32 | u64::from(partition.index));
        let (shard, incarnation, to) = (ShardId(0), Incarnation(0), LogIndex(revision));
        let range = RangeName { cluster, generation, shard, incarnation, from, to };
        let key = ObjectKey::new(range, attempt, kind);
        assert_eq!(key.prefix_name(), Some(self), "{kind:?} is no kind of a prefix's object");
        key
    }
}

/// Unique to one upload: a range's is its leader's term and a count, and a fold's is random. A
/// paused leader can wake and finish its upload after its successor has sealed the same range.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Attempt(pub u64);

impl Attempt {
    /// A term has one leader, so no one else can ever use it.
    pub fn of_leader(term: Term, count: u64) -> Self {
        Self(term.0 << 32 | count)
    }

    /// For a replica that seals without leading. Several may do so at once, and one many times, so it is
    /// drawn from the random boot id and the time. Its top bit is set, which no leader's term reaches.
    pub fn of_replica(boot: BootId, uptime: Duration, count: u64) -> Self {
        let since_boot = (uptime.as_nanos() as u64).wrapping_add(count << 48);
        Self(1 << 63 | boot.0.wrapping_add(since_boot))
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Kind {
    /// One of a range's objects of records, by number.
    Data(u32),
    /// Records that were regrouped by topic, named after the first. Its range is an index object's.
    Topic(TopicId),
    Checkpoint,
    /// An index object, by level. Level 1 points at data.
    Index(u8),
    /// One of a compacted prefix's objects of records, by number.
    Compacted(u32),
    /// The index over those.
    CompactedIndex,
}

impl Kind {
    pub fn level(self) -> u8 {
        match self {
            Self::Data(_) | Self::Topic(_) | Self::Checkpoint | Self::Compacted(_) => 0,
            Self::CompactedIndex => 1,
            Self::Index(level) => level,
        }
    }
}

/// Tells an object from the copies that erasure makes of it. Later ones sort after earlier ones.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Revision {
    /// That of the cluster which made it. The range may be of an earlier one.
    pub generation: Generation,
    /// The number of the step that made it, from 1.
    pub step: u32,
    /// Random, since a step can be tried many times.
    pub nonce: u32,
}

impl Revision {
    /// The object as its seal or fold wrote it.
    pub const ORIGINAL: Self = Self { generation: Generation(0), step: 0, nonce: 0 };
}

/// Displays as the object's key in the bucket.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct ObjectKey {
    pub range: RangeName,
    pub attempt: Attempt,
    pub kind: Kind,
    pub revision: Revision,
}

impl ObjectKey {
    pub const fn new(range: RangeName, attempt: Attempt, kind: Kind) -> Self {
        Self { range, attempt, kind, revision: Revision::ORIGINAL }
    }

    pub fn is_regrouped(&self) -> bool {
        matches!(self.kind, Kind::Topic(_))
    }

    /// The key of every revision begins with this one.
    pub fn original(self) -> Self {
        Self { revision: Revision::ORIGINAL, ..self }
    }

    /// `None` for anything that Weir would not have written exactly so.
    pub fn parse(text: &str) -> Option<Self> {
        if let Some(name) = text.strip_prefix(PREFIXES) {
            return Self::parse_compacted(name).filter(|key| key.to_string() == text);
        }
        let mut fields = text.strip_prefix(OBJECTS)?.split(['/', '-', '.']).skip(1);
        let mut field = |label: &str| fields.next()?.strip_prefix(label);
        let range = RangeName {
            cluster: ClusterId(field("c")?.parse().ok()?),
            generation: Generation(field("g")?.parse().ok()?),
            shard: ShardId(field("s")?.parse().ok()?),
            incarnation: Incarnation(field("i")?.parse().ok()?),
            from: LogIndex(field("")?.parse().ok()?),
            to: LogIndex(field("")?.parse().ok()?),
        };
        let attempt = Attempt(u64::from_str_radix(field("")?, 16).ok()?);
        let kind = match field("")? {
            "data" => Kind::Data(field("")?.parse().ok()?),
            "topic" => Kind::Topic(TopicId(field("")?.parse().ok()?)),
            "index" => Kind::Index(field("")?.parse().ok()?),
            "checkpoint" => Kind::Checkpoint,
            _ => return None,
        };
        let revision = match field("g") {
            None => Revision::ORIGINAL,
            Some(generation) => Revision {
                generation: Generation(generation.parse().ok()?),
                step: field("r")?.parse().ok()?,
                nonce: u32::from_str_radix(field("")?, 16).ok()?,
            },
        };
        Some(Self { range, attempt, kind, revision }).filter(|key| key.to_string() == text)
    }

    fn parse_compacted(name: &str) -> Option<Self> {
        let mut fields = name.split(['/', '-', '.']);
        let mut field = |label: &str| fields.next()?.strip_prefix(label);
        let name = PrefixName {
            cluster: ClusterId(field("c")?.parse().ok()?),
            generation: Generation(field("g")?.parse().ok()?),
            partition: PartitionId::new(
                TopicId(field("t")?.parse().ok()?),
                field("p")?.parse().ok()?,
            ),
            revision: field("")?.parse().ok()?,
            attempt: Attempt(u64::from_str_radix(field("")?, 16).ok()?),
        };
        match field("")? {
            "data" => Some(name.key(Kind::Compacted(field("")?.parse().ok()?))),
            "index" => Some(name.key(Kind::CompactedIndex)),
            _ => None,
        }
    }

    /// `None` unless the object is a compacted prefix's.
    pub fn prefix_name(&self) -> Option<PrefixName> {
        let RangeName { cluster, generation, from, to, .. } = self.range;
        let partition = PartitionId::new(TopicId((from.0 >> 32) as u32), from.0 as u32);
        let name =
            PrefixName { cluster, generation, partition, revision: to.0, attempt: self.attempt };
        matches!(self.kind, Kind::Compacted(_) | Kind::CompactedIndex).then_some(name)
    }

    /// How the key of every object of the same upload begins.
    pub fn upload_prefix(&self) -> String {
        if let Some(PrefixName { cluster, generation, partition, revision, attempt }) =
            self.prefix_name()
        {
            let (PartitionId { topic, index }, attempt) = (partition, attempt.0);
            let folder = format_args!("c{cluster}-g{generation}-t{topic}-p{index}");
            return format!("{PREFIXES}{folder}/{revision:010}-{attempt:016x}.");
        }
        let RangeName { cluster, generation, shard, incarnation, from, to } = self.range;
        let (attempt, spread) = (self.attempt.0, crc32c(&self.attempt.0.to_le_bytes()) % SPREAD);
        let log = format_args!("c{cluster}-g{generation}-s{shard}-i{incarnation}");
        format!("{OBJECTS}{spread:x}/{log}/{from:014}-{to:014}-{attempt:016x}.")
    }
}

impl fmt::Display for ObjectKey {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&self.upload_prefix())?;
        match self.kind {
            Kind::Data(number) | Kind::Compacted(number) => write!(f, "data-{number}"),
            Kind::Topic(topic) => write!(f, "topic-{topic}"),
            Kind::CompactedIndex => write!(f, "index-1"),
            Kind::Checkpoint => write!(f, "checkpoint"),
            Kind::Index(level) => write!(f, "index-{level}"),
        }?;
        match self.revision {
            Revision::ORIGINAL => Ok(()),
            Revision { generation, step, nonce } => write!(f, ".g{generation}-r{step}-{nonce:08x}"),
        }
    }
}
