//! One target for each kind of bytes that reach Weir from a network, a disk or the bucket.

mod answer;
mod archive;
mod batch;
mod catalog;
mod identity;
mod kafka;
mod log;
mod login;
mod object;
mod peer;
mod requests;
mod shard;
mod sparse;

use crate::Start;

pub const TARGETS: [(&str, Start); 13] = [
    ("kafka", kafka::start),
    ("login", login::start),
    ("identity", identity::start),
    ("batch", batch::start),
    ("peer", peer::start),
    ("log", log::start),
    ("answer", answer::start),
    ("object", |_| object::start(false)),
    ("index", |_| object::start(true)),
    ("archive", archive::start),
    ("catalog", catalog::start),
    ("shard", shard::start),
    ("sparse", sparse::start),
];
