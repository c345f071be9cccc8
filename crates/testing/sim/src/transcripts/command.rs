//! What a script can say.

use std::fmt;
use std::str::FromStr;

#[derive(Clone, goldenscript::Command)]
pub enum Command {
    /// `cluster shards=2` founds three brokers, and a topic `scans` with one partition on shard 0.
    Cluster(#[arg(key = "shards")] Option<u16>),
    /// From now on, the transcript also tells of uploads and seals, and where a read came from.
    WatchBucket,
    /// Likewise of what `weir status` advises.
    WatchAdvice,
    /// `wait 60` lets so many seconds pass.
    Wait(u64),

    /// `produce n1 a b` sends one batch. With `sequence=0` it is an idempotent producer's.
    Produce(Name, Vec<String>, #[arg(key = "sequence")] Option<i32>),
    /// `fetch n1` reads all of `scans`. With `follower=true`, a follower may answer.
    Fetch(Name, #[arg(key = "follower", optional)] bool),
    /// `commit n1 2` sets a group's offset, as a tool does, and reads it back.
    Commit(Name, u64),
    /// `fill n1` writes to another topic of shard 0, until not even one byte is taken.
    Fill(Name),

    /// The process ends, and its machine stays up.
    Kill(Vec<Name>),
    /// The machine goes down, and forgets its mark.
    CutPower(Vec<Name>),
    Start(Vec<Name>),
    Pause(Name),
    /// The next broker to finish an upload is paused before it can offer the seal.
    PauseAfterUpload,
    Wake(Name),
    /// Its clock has stood still meanwhile.
    WakeUnawares(Name),
    /// All that is sent between these two is lost.
    Cut(Name, Name),
    /// Likewise between it and both the others.
    Isolate(Name),
    /// Its writes take until the next `heal`.
    StallDisk(Vec<Name>),
    /// All that it sends takes 100 ms.
    SlowLink(Name),
    /// Mends every link, and every stalled disk.
    Heal,
    /// Empties the disk of a broker that is down.
    Wipe(Vec<Name>),
    /// Takes an image of its disk.
    BackUp(Name),
    /// Puts that image back, on a broker that is down.
    RollBack(Name),
    /// Swaps the disk and mark of a broker that is down for its spare ones, which begin empty.
    SwapDisk(Name),
    BucketDown,
    BucketUp,

    /// `move 1` moves `scans` to that shard.
    Move(u16),
    /// `revive n1` follows that broker's first advice, as `weir revive` would.
    Revive(Name),
    /// `weir restore`: three new brokers begin from the bucket.
    Restore,
    /// `weir resume`.
    Resume,
}

/// `n1`, `n2` or `n3`. The narrator knows which broker has which.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Name(pub usize);

impl FromStr for Name {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let index = ["n1", "n2", "n3"].iter().position(|name| *name == text);
        index.map(Self).ok_or_else(|| format!("{text} is not n1, n2 or n3"))
    }
}

impl fmt::Display for Name {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "n{}", self.0 + 1)
    }
}
