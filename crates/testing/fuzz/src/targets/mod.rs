//! One target for each kind of bytes that reach Weir from a network, a disk or the bucket.

mod answer;
mod archive;
mod batch;
mod catalog;
mod certificates;
mod identity;
mod kafka;
mod link;
mod log;
mod login;
mod object;
mod peer;
mod requests;
mod shard;
mod sparse;

use crate::Start;

pub const TARGETS: [(&str, Start); 17] = [
    ("kafka", kafka::start),
    ("login", login::start),
    ("identity", identity::start),
    ("certificates", certificates::start),
    ("properties", link::start_on_files),
    ("source", link::start_on_a_fetch),
    ("batch", batch::start),
    ("peer", peer::start),
    ("proxy", peer::start_proxying),
    ("log", log::start),
    ("answer", answer::start),
    ("object", |round| object::start(round, false)),
    ("index", |round| object::start(round, true)),
    ("archive", archive::start),
    ("catalog", catalog::start),
    ("shard", shard::start),
    ("sparse", sparse::start),
];
