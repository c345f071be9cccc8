//! No frame, however wrong, makes a replica panic, but for one: a heartbeat which says that the replica
//! has lost an entry that it acknowledged. `WEIR_FUZZ=n` tries n times as many.

use std::panic::{AssertUnwindSafe, catch_unwind};

use bytes::Bytes;
use rand::Rng;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use weir_raft::Message;
use weir_raft::TransferReason::Preferred;

use crate::cluster::{A, B, C, Cluster, D, membership};
use crate::disk::Disk;

/// A cluster that has just said every kind of thing, and what it said.
fn talkative(seed: u64, padding: u32) -> (Cluster, Vec<(usize, usize, Bytes)>) {
    let mut cluster = Cluster::new(seed, 4, &[A, B, C]);
    cluster.ledger.padding = padding;
    cluster.tapped = Some(Vec::new());
    cluster.want(membership(&[A, B, C], &[D]));
    cluster.isolate(B);
    cluster.commit(5);
    if seed.is_multiple_of(2) {
        cluster.truncate(A);
    }
    cluster.cuts.clear();
    cluster.run(100);
    cluster.replica(A).transfer_leadership(None, Preferred);
    cluster.run(30);
    cluster.commit(5);
    cluster.restart_with(A, Disk::default());
    cluster.run(seed % 40);
    let said = cluster.tapped.take().unwrap();
    (cluster, said)
}

fn mutate(rng: &mut StdRng, frame: &Bytes) -> Bytes {
    let mut frame = frame.to_vec();
    for _ in 0..rng.random_range(1..=3) {
        // Mostly after the boot ids, or the fence would stop nearly everything.
        let start = if rng.random_ratio(1, 10) { 0 } else { (frame.len() - 1).min(24) };
        let at = rng.random_range(start..frame.len());
        frame[at] = if rng.random() { rng.random_range(0..8) } else { rng.random() };
    }
    if rng.random_ratio(1, 20) {
        frame.truncate(rng.random_range(0..frame.len()));
    }
    frame.into()
}

#[test]
fn no_frame_makes_a_replica_panic() {
    feed_changed_frames(0);
}

#[test]
fn no_frame_makes_a_replica_panic_while_snapshots_travel_in_parts() {
    feed_changed_frames(2000);
}

fn feed_changed_frames(padding: u32) {
    let scale = std::env::var("WEIR_FUZZ").map_or(1, |scale| scale.parse().unwrap());
    let mut accepted = 0;
    for seed in 0..500 * scale {
        let (mut cluster, said) = talkative(seed, padding);
        // Lies can make replicas disagree, so from here their effects are not carried out.
        let mut effects = Vec::new();
        for _ in 0..400 {
            let (from, to, frame) = said.choose(&mut cluster.rng).unwrap();
            let Ok(message) = Message::decode(mutate(&mut cluster.rng, frame)) else { continue };
            cluster.millis += 3;
            let now = cluster.now();
            let replica = cluster.replica(*to);
            let receive = || replica.receive(now, crate::cluster::id(*from), message);
            if let Err(panic) = catch_unwind(AssertUnwindSafe(receive)) {
                // It cannot tell this lie from having lost an entry that it acknowledged.
                let message = panic.downcast_ref::<String>().map_or("", String::as_str);
                assert!(message.ends_with(", which it does not hold"), "seed {seed}: {message}");
                continue;
            }
            replica.poll(now, &mut effects);
            for effect in effects.drain(..) {
                if let weir_raft::Effect::Write(id, _) = effect {
                    replica.written(now, id);
                }
            }
            accepted += 1;
        }
    }
    assert!(accepted > 10_000, "too few frames got past the decoder to test anything behind it");
}
