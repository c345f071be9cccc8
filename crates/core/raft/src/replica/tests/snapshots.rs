//! A checkpoint that travels in parts is put together from one offer of one process.

use super::*;
use crate::message::{Offer, Snapshot, SnapshotPart, WantedCopy};

const OFFER: Offer = Offer { number: 1, size: 4 };

fn offer(term: u64, index: u64, offer: Offer) -> Rpc {
    let whole = Snapshot::from(checkpoint(at(2, index)));
    let checkpoint = Snapshot { offer: Some(offer), state: Bytes::new(), ..whole };
    Rpc::InstallSnapshot { term: Term(term), checkpoint }
}

fn part(offset: u32, bytes: &'static str) -> Rpc {
    Rpc::PartResponse(SnapshotPart { offer: OFFER, offset, bytes: bytes.into() })
}

/// It has the first half of broker 1's checkpoint at entry 10.
fn halfway() -> Subject {
    let mut follower = Subject::open(disk(THREE));
    follower.hear(1, offer(2, 10, OFFER));
    follower.hear(1, part(0, "ab"));
    follower
}

#[test]
fn a_state_is_installed_at_the_position_that_it_was_offered_for() {
    for (from, other) in [(1, Offer { number: 2, ..OFFER }), (2, OFFER)] {
        let mut follower = halfway();
        follower.hear(from, offer(3, 20, other));
        follower.hear(1, part(2, "cd"));
        let installed = follower.restored.last().unwrap();
        assert_eq!((installed.position, &installed.state[..]), (at(2, 10), &b"abcd"[..]));
    }
}

#[test]
fn a_download_does_not_go_on_with_the_parts_of_its_senders_next_process() {
    for (restarted, base) in [(1, at(2, 1)), (2, at(2, 10))] {
        let mut follower = halfway();
        follower.boot(restarted);
        follower.hear(1, part(2, "cd"));
        assert_eq!(follower.base(), base);
    }
}

#[test]
fn a_part_that_runs_over_the_end_of_its_state_is_ignored() {
    let mut follower = halfway();
    follower.hear(1, part(2, "cde"));
    follower.hear(1, part(2, "cd"));
    assert_eq!(follower.base(), at(2, 10));
}

#[test]
fn two_states_of_one_size_are_never_offered_under_one_number() {
    let mut donor = Subject::open(Recovered { commit: LogIndex(4), ..disk(THREE) });
    let offers = [2, 3].map(|index| {
        donor.replica.truncate(at(2, index), vec![index as u8; 100_000].into());
        donor.wait(2000);
        let said = donor.hear(1, Rpc::RepairRequest(WantedCopy::Checkpoint(at(2, 1))));
        let [Rpc::RepairSnapshot(offered)] = &said[..] else { panic!("{said:?}") };
        assert_eq!(offered.position, at(2, index));
        offered.offer.unwrap()
    });
    assert_ne!(offers[0], offers[1]);
}

#[test]
fn neither_checkpoints_nor_entries_pile_up_behind_a_stalled_disk() {
    let mut follower = Subject::open(disk(THREE));
    follower.is_disk_stalled = true;
    for index in [10, 20] {
        let checkpoint = checkpoint(at(2, index)).into();
        follower.hear(1, Rpc::InstallSnapshot { term: Term(2), checkpoint });
        follower.wait(500);
    }
    assert_eq!(follower.base(), at(2, 10));

    let half = Bytes::from(vec![0; config().memory.entries as usize / 2]);
    for index in 10..20 {
        let next = Entry::new(at(2, index + 1), EntryKind::Command, half.clone());
        follower.hear(1, append(2, at(2, index), vec![next]));
    }
    assert_eq!(follower.last(), at(2, 12));
}

#[test]
fn a_truncation_waits_while_the_last_one_is_behind_a_stalled_disk() {
    let mut follower = Subject::open(Recovered { commit: LogIndex(4), ..disk(THREE) });
    follower.is_disk_stalled = true;
    for index in [2, 3] {
        follower.replica.truncate(at(2, index), "state".into());
        follower.wait(500);
    }
    assert_eq!(follower.base(), at(2, 2));
    follower.is_disk_stalled = false;
    follower.hear(1, append(2, at(2, 4), vec![entry(2, 5)]));
    follower.wait(100);
    assert_eq!(follower.base(), at(2, 3));
}
