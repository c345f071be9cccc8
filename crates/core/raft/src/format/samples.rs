//! One of everything that a replica sends, held against `fixtures/`.

use bytes::Bytes;
use weir_log::{DiskId, Entry, EntryKind, Membership, Registration, Registry, Standing};
use weir_types::format::encode;
use weir_types::sample::{check_sample, check_sample_bytes};
use weir_types::{BootId, BrokerId, LogIndex, Position, Term};

use crate::message::*;
use crate::{DamagedPart, ReadRound, Remains, Trouble};

fn at(term: u64, index: u64) -> Position {
    Position { term: Term(term), index: LogIndex(index) }
}

fn brokers<T: FromIterator<BrokerId>>(ids: &[u16]) -> T {
    ids.iter().copied().map(BrokerId).collect()
}

fn membership() -> Membership {
    Membership { voters: brokers(&[1, 2, 3]), learners: brokers(&[4]) }
}

fn message(body: Rpc) -> Message {
    let mut registry = Registry::default();
    registry.raise(BrokerId(2), Registration { term: Term(3), count: 4, disk: DiskId(5) });
    let credentials = Credentials { disk: DiskId(6), digest: 7, registry: Some(registry) };
    Message { sender: BootId(8), receiver: Some(BootId(9)), credentials, body }
}

fn frame(message: &Message) -> Vec<Bytes> {
    let mut parts = Vec::new();
    message.encode(&mut parts);
    parts
}

fn bodies() -> Vec<Rpc> {
    let (term, commit, round, nonce) = (Term(9), LogIndex(20), ReadRound(30), Nonce(40));
    let command = |position| Entry::new(position, EntryKind::Command, "data".into());
    let change = Entry::new(at(8, 23), EntryKind::Membership, encode(&membership()));
    let plain = Piece { after: at(7, 21), entries: vec![command(at(7, 22)), command(at(7, 23))] };
    let mixed = Piece { after: at(7, 21), entries: vec![command(at(7, 22)), change] };
    let offer = Offer { number: 3, size: 5000 };
    let snapshot = |offer, state: &'static str| Snapshot {
        position: at(6, 19),
        membership: membership(),
        offer,
        state: state.into(),
    };
    let report = FollowerReport {
        quota: 1,
        available: 2,
        unspent: 3,
        full_since: Some(LogIndex(4)),
        may_vote_as: Some(DiskId(0)),
        disk_lag: std::time::Duration::from_millis(5),
        is_leaving: true,
        avoids_leading: true,
        is_applying_from_disk: true,
        is_damaged: true,
    };
    let response = RecoveryResponse {
        term,
        last: Some(at(8, 25)),
        is_complete: true,
        settled: VoterSet { as_of: LogIndex(11), voters: brokers(&[1, 2]) },
        pending: Some(VoterSet { as_of: LogIndex(12), voters: brokers(&[1, 2, 3]) }),
        dismissed_at: at(2, 5),
    };
    let wanted = WantedCopy::Entries { first: at(7, 22), last: LogIndex(24) };
    let base = LogIndex(19);
    vec![
        Rpc::AppendRequest(AppendRequest {
            term,
            base,
            commit,
            piece: plain.clone(),
            is_late: false,
        }),
        Rpc::AppendAccepted { term, through: LogIndex(23) },
        Rpc::AppendRejected(AppendRejected { term, after: LogIndex(21), hint: at(6, 20) }),
        Rpc::HeartbeatRequest(HeartbeatRequest { term, commit, goal: Some(LogIndex(22)), round }),
        Rpc::HeartbeatResponse(HeartbeatResponse { term, round, report }),
        Rpc::VoteRequest(VoteRequest { term, campaign: Campaign::PreVote, last: at(8, 25) }),
        Rpc::VoteRequest(VoteRequest { term, campaign: Campaign::Transfer, last: at(8, 25) }),
        Rpc::VoteResponse(VoteResponse { term, campaign: Campaign::Election, granted: true }),
        Rpc::TimeoutNow { term },
        Rpc::InstallSnapshot { term, checkpoint: snapshot(None, "state") },
        Rpc::Challenge(Challenge(0)),
        Rpc::ChallengeResponse(Challenge(2)),
        Rpc::RecoveryRequest(nonce),
        Rpc::RecoveryResponse(nonce, response),
        Rpc::NotAVoter(NotAVoter { term, checkpoint: at(6, 19), commit, is_learner: true }),
        Rpc::CopyRequest(CopyRequest {
            nonce,
            target: at(8, 25),
            base: Some(base),
            after: at(7, 21),
        }),
        Rpc::CopiedEntries { nonce, commit, piece: mixed },
        Rpc::CopiedCheckpoint(nonce, snapshot(Some(offer), "")),
        Rpc::CopyGone(nonce),
        Rpc::RepairRequest(WantedCopy::Checkpoint(at(6, 19))),
        Rpc::RepairEntries(plain),
        Rpc::RepairSnapshot(snapshot(None, "state")),
        Rpc::RepairRefused(wanted, NoCopy::DamagedThrough(LogIndex(23))),
        Rpc::RepairRefused(wanted, NoCopy::NotInLog),
        Rpc::RepairRefused(wanted, NoCopy::MaybeLost),
        Rpc::PartRequest(SnapshotPart { offer, offset: 1000, bytes: Bytes::new() }),
        Rpc::PartResponse(SnapshotPart { offer, offset: 1000, bytes: "part".into() }),
        Rpc::ReadIndexRequest { term, round },
        Rpc::ReadIndexResponse { round, commit },
    ]
}

#[test]
fn every_message_encodes_as_it_did_and_decodes_to_itself() {
    let mut all = Vec::new();
    for message in bodies().into_iter().map(message) {
        let frame = frame(&message).concat();
        let read = Message::decode(frame.clone().into()).unwrap();
        assert_eq!(format!("{read:?}"), format!("{message:?}"));
        all.extend((frame.len() as u32).to_le_bytes().into_iter().chain(frame));
    }
    for stored in check_sample_bytes("replica/messages", &all) {
        let mut stored = Bytes::from(stored);
        while let Ok(len) = bytes::Buf::try_get_u32_le(&mut stored) {
            Message::decode(stored.split_to(len as usize)).unwrap();
        }
    }
}

#[test]
fn a_payload_is_copied_neither_on_its_way_out_nor_on_its_way_in() {
    for message in bodies().into_iter().map(message) {
        let parts = frame(&message);
        let sent = message.body.payload().filter(|part| !part.is_empty()).map(|part| part.as_ptr());
        assert!(sent.eq(parts[1..].iter().map(|part| part.as_ptr())));

        let whole = Bytes::from(parts.concat());
        let read = Message::decode(whole.clone()).unwrap();
        let is_inside = |part: &Bytes| whole.as_ptr_range().contains(&part.as_ptr());
        assert!(read.body.payload().all(|part| part.is_empty() || is_inside(part)));
    }
}

#[test]
fn what_a_broker_says_of_a_replica_encodes_as_it_did() {
    let remains = Remains {
        voters: brokers(&[1, 2, 3]),
        standing: Standing::Unproven,
        committed: at(4, 5),
        last: Some(at(6, 7)),
        cut_off: 8,
        is_beyond_repair: true,
    };
    check_sample("replica/remains", &remains);

    let (some, index) = (|| brokers(&[2, 3]), LogIndex(4));
    let entries = DamagedPart::Entries { first: index, last: LogIndex(5) };
    for (name, trouble) in [
        ("no-log", Trouble::NoLog),
        ("unproven", Trouble::WaitingFor(some())),
        ("superseded", Trouble::Superseded(some())),
        ("incomplete", Trouble::Incomplete(some())),
        ("alone", Trouble::Alone),
        ("damaged", Trouble::Damaged { part: DamagedPart::Checkpoint(index), silent: some() }),
        ("no-good-copy", Trouble::NoGoodCopy { part: entries, entries_after: 6 }),
        ("copying", Trouble::Copying { from: BrokerId(1), at: index, end: LogIndex(9) }),
        ("majority-lost", Trouble::MajorityLost(some())),
        ("no-leader", Trouble::NoLeader(some())),
        ("disk-stalled", Trouble::DiskStalled { millis: 7 }),
        ("full", Trouble::Full),
    ] {
        check_sample(&format!("replica/trouble-{name}"), &trouble);
    }
}
