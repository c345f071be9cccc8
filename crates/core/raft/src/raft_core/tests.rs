//! The rules of a replica's log that matter only when messages, writes and reads cross in one order.
//! A cluster seldom finds those orders, so each is set up here by hand.

use std::collections::BTreeSet;

use weir_types::BootId;

use super::*;
use crate::Memory;
use crate::Timing;
use crate::message::{Nonce, RecoveryResponse, Rpc};

const ME: BrokerId = BrokerId(0);
const LEADER: BrokerId = BrokerId(1);

fn at(term: u64, index: u64) -> Position {
    Position { term: Term(term), index: LogIndex(index) }
}

fn entry(term: u64, index: u64) -> Entry {
    Entry::new(at(term, index), EntryKind::Command, vec![0; 100].into())
}

fn members(voters: &[u16]) -> Membership {
    Membership { voters: voters.iter().copied().map(BrokerId).collect(), ..Membership::default() }
}

fn change(term: u64, index: u64, voters: &[u16]) -> Entry {
    let data = weir_types::format::encode(&members(voters));
    Entry::new(at(term, index), EntryKind::Membership, data)
}

fn checkpoint(position: Position) -> Checkpoint {
    Checkpoint { position, membership: members(&[0, 1, 2]), state: Bytes::new() }
}

/// A follower with a checkpoint at 1, and then these entries, all on its disk.
fn follower(entries: Vec<Entry>, commit: u64) -> RaftCore {
    let config = ReplicaConfig {
        me: ME,
        boot_id: BootId(7),
        timing: Timing::default(),
        quota: 1 << 20,
        memory: Memory::small(1 << 20),
    };
    let mut raft =
        RaftCore::new(config, LogStore::empty(config.quota), Vote::default(), Moment::START);
    raft.take_checkpoint(checkpoint(at(1, 1)));
    raft.append_copied(entries, LogIndex(commit));
    finish_writes(&mut raft);
    raft
}

/// The writes that it has asked for since the last call.
fn writes(raft: &mut RaftCore) -> Vec<WriteId> {
    let id = |effect| if let Effect::Write(id, _) = effect { Some(id) } else { None };
    raft.effects.drain(..).filter_map(id).collect()
}

fn finish_writes(raft: &mut RaftCore) {
    let last = *writes(raft).last().unwrap();
    raft.written(Moment::START, last);
}

fn say(raft: &mut RaftCore, body: Rpc) {
    let message = raft.message(LEADER, Some(BootId(9)), body);
    raft.writes.send_or_hold(LEADER, message, &mut raft.effects);
}

fn has_spoken(raft: &RaftCore) -> bool {
    raft.effects.iter().any(|effect| matches!(effect, Effect::Send(..)))
}

fn cached(raft: &RaftCore, index: u64) -> Option<Position> {
    raft.store().cache.get(LogIndex(index)).map(|entry| entry.position)
}

#[test]
fn an_entry_is_not_acknowledged_on_the_strength_of_the_write_of_the_one_that_it_replaced() {
    for is_old_one_durable in [false, true] {
        let mut raft = follower(vec![entry(1, 2)], 1);
        raft.append_copied(vec![entry(1, 3), entry(1, 4)], LogIndex(1));
        let old = *writes(&mut raft).last().unwrap();
        if is_old_one_durable {
            raft.written(Moment::START, old);
        }
        raft.append_copied(vec![entry(2, 3)], LogIndex(1));
        let new = *writes(&mut raft).last().unwrap();
        raft.written(Moment::START, old);

        say(&mut raft, Rpc::AppendAccepted { term: Term(2), through: LogIndex(3) });
        assert!(!has_spoken(&raft));
        raft.written(Moment::START, new);
        assert!(has_spoken(&raft));
    }
}

#[test]
fn a_rejoining_peer_is_told_only_of_a_log_that_is_durable() {
    let mut raft = follower(vec![], 1);
    raft.append_copied(vec![entry(1, 2)], LogIndex(1));
    let response = RecoveryResponse::of(raft.store(), Term(1), true, Position::default());
    say(&mut raft, Rpc::RecoveryResponse(Nonce::default(), response));
    assert!(!has_spoken(&raft));
    assert_eq!(raft.writes.backlog(), entry(1, 2).footprint());
    finish_writes(&mut raft);
    assert!(has_spoken(&raft));
    assert_eq!(raft.writes.backlog(), 0);
}

#[test]
fn a_new_boot_sends_and_applies_nothing_that_the_last_one_was_waiting_for() {
    let mut raft = follower(vec![], 1);
    raft.append_copied(vec![entry(1, 2)], LogIndex(1));
    say(&mut raft, Rpc::AppendAccepted { term: Term(1), through: LogIndex(2) });
    let old_read = raft.reads.start(Moment::START, ReadFor::StateMachine).unwrap();

    raft.begin_new_boot();
    finish_writes(&mut raft);
    assert!(!has_spoken(&raft));
    let new_read = raft.reads.start(Moment::START, ReadFor::StateMachine).unwrap();
    assert_eq!(raft.finish_read(old_read), None);
    assert_eq!(raft.finish_read(new_read), Some(ReadFor::StateMachine));
}

#[test]
fn no_boot_id_and_no_disk_id_is_drawn_twice() {
    let (mut raft, mut boots, mut disks) = (follower(vec![], 1), BTreeSet::new(), BTreeSet::new());
    for _ in 0..1000 {
        raft.begin_new_boot();
        assert!(boots.insert(raft.boots.own()) && disks.insert(raft.register_new_disk()));
    }
}

#[test]
fn a_replaced_tail_takes_its_terms_memberships_and_cached_entries_with_it() {
    let entries = vec![change(1, 2, &[0, 1, 3]), entry(2, 3), change(3, 4, &[0, 1]), entry(3, 5)];
    let mut raft = follower(entries, 1);
    raft.append_copied(vec![entry(4, 4)], LogIndex(1));

    let log = [at(1, 2), at(2, 3), at(4, 4)];
    assert!(log.iter().all(|&position| raft.store().holds(position)));
    assert_eq!([2, 3, 4].map(|index| cached(&raft, index)), log.map(Some));
    assert_eq!(cached(&raft, 5), None);
    assert_eq!(*raft.store().membership(), members(&[0, 1, 3]));
}

#[test]
fn a_checkpoint_keeps_the_memberships_that_come_after_it() {
    let mut raft = follower(vec![change(1, 2, &[0, 1]), entry(1, 3), change(1, 4, &[0, 1, 3])], 3);
    raft.take_checkpoint(checkpoint(at(1, 3)));
    assert_eq!(*raft.store().membership_at(LogIndex(3)), members(&[0, 1, 2]));
    assert_eq!(*raft.store().membership(), members(&[0, 1, 3]));
}

#[test]
fn a_checkpoint_is_taken_only_if_it_is_newer_and_agrees_with_what_is_committed() {
    let mut raft = follower((2..=6).map(|index| entry(index / 2, index)).collect(), 5);
    raft.take_checkpoint(checkpoint(at(1, 3)));
    let is_taken = |term, index| raft.store().is_advanced_by(&checkpoint(at(term, index)));
    assert!(is_taken(2, 4) && is_taken(3, 6) && is_taken(4, 6) && is_taken(2, 9));
    assert!(!is_taken(1, 2) && !is_taken(1, 3), "it is no newer");
    assert!(!is_taken(3, 4) && !is_taken(3, 5) && !is_taken(1, 9), "it denies a commit");
}

#[test]
fn only_the_next_entry_is_applied_and_only_if_it_is_committed() {
    let mut raft = follower((2..=4).map(|index| entry(1, index)).collect(), 3);
    for index in [3, 1, 2, 2, 3, 4] {
        raft.apply_if_next(entry(1, index));
    }
    let index =
        |effect| if let Effect::Apply(it) = effect { Some(it.position.index.0) } else { None };
    assert_eq!(raft.effects.drain(..).filter_map(index).collect::<Vec<_>>(), [2, 3]);
}

#[test]
fn a_piece_has_its_first_entry_and_then_keeps_to_both_limits() {
    let raft = follower((2..=6).map(|index| entry(1, index)).collect(), 1);
    let one = entry(1, 2).footprint();
    let length = |through, bytes| {
        raft.store().cache.piece(LogIndex(2), LogIndex(through), bytes).map(|piece| piece.len())
    };
    assert_eq!([length(6, 0), length(6, 2 * one), length(4, 9 * one)], [1, 2, 3].map(Some));
    assert_eq!(raft.store().cache.piece(LogIndex(7), LogIndex(7), one), None);
}

#[test]
fn entries_fit_in_what_is_left_once_those_that_they_replace_are_gone() {
    let raft = follower((2..=3).map(|index| entry(1, index)).collect(), 1);
    let (one, room) = (entry(1, 2).footprint(), raft.store().space.room_after(LogIndex(2)));
    let offered = [entry(1, 2), entry(2, 3), entry(2, 4)];
    let fitting = |spare| raft.store().fit(&offered, spare).fitting;
    assert_eq!([room - 2 * one, room - one, room].map(fitting), [3, 2, 1]);
}

#[test]
fn a_round_is_confirmed_only_by_a_quorum_of_the_present_term() {
    let mut read_index = ReadIndex::default();
    let by_entry = read_index.ask(LogIndex(4));
    read_index.ride_on(LogIndex(5));
    // Entry 5 was replaced while another led, so to apply that index shows nothing.
    read_index.begin_term(LogIndex(7));
    read_index.end_entry_rounds(LogIndex(6));
    assert!(read_index.confirmed() < by_entry);
    read_index.end_entry_rounds(LogIndex(7));
    assert!(read_index.confirmed() >= by_entry);

    let by_heartbeat = read_index.ask(LogIndex(7));
    assert!(read_index.start_heartbeat_round(LogIndex(7)));
    assert_eq!(read_index.heartbeat_round(), Some(by_heartbeat));
    read_index.end_heartbeat_round(false);
    assert!(read_index.confirmed() < by_heartbeat);
    read_index.end_heartbeat_round(true);
    assert_eq!(read_index.confirmed(), by_heartbeat);
}

/// A disk says that a hint is written, and yet keeps it for its next real write.
#[test]
fn a_removal_is_on_disk_only_after_a_write_that_is_no_mere_hint() {
    for has_gone_with_an_append in [false, true] {
        let mut raft = follower(vec![change(1, 2, &[0, 1])], 2);
        if has_gone_with_an_append {
            raft.write_hint();
            finish_writes(&mut raft);
        }
        raft.hint_if_due();
        let is_real = |it: &Effect| matches!(it, Effect::Write(_, change) if !change.is_hint());
        assert!(raft.effects.last().is_some_and(is_real));
        assert_eq!(raft.voters_on_disk().len(), 3);
        finish_writes(&mut raft);
        assert_eq!(raft.voters_on_disk().len(), 2);
    }
}

#[test]
fn entries_that_are_applied_give_up_the_memory_that_the_state_machine_borrows() {
    let mut raft = follower(vec![entry(1, 2), entry(1, 3)], 2);
    raft.applied = LogIndex(2);
    raft.shrink_cache(LogIndex(1));
    assert!(cached(&raft, 2).is_some(), "a follower has yet to get it");
    raft.orders.lent_memory = raft.config.memory.entries;
    raft.shrink_cache(LogIndex(1));
    assert_eq!([cached(&raft, 2), cached(&raft, 3)], [None, Some(at(1, 3))]);
}
