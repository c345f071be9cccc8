use weir_log::{Entry, EntryKind};
use weir_types::{Position, Term};

use super::*;

const RULES: SealRules = SealRules { size: 256 << 20, interval: Duration::from_secs(60) };

fn seconds_to_upload(megabytes: u64, seconds_to_fill: u64) -> f64 {
    let pace = RULES.pace(megabytes * 1_000_000, Duration::from_secs(seconds_to_fill));
    pace.over.as_secs_f64()
}

#[test]
fn an_upload_ends_before_the_next_cut_and_puts_off_no_seal_for_long() {
    assert_eq!(seconds_to_upload(256, 8), 6.0);
    assert_eq!(seconds_to_upload(256, 60), 7.5);
    assert_eq!(seconds_to_upload(4, 60), 0.25);
}

#[test]
fn a_shard_that_takes_no_records_is_still_cut_after_many_terms() {
    let mut shard = Shard::restore(LogIndex(0), Shard::first_checkpoint()).unwrap();
    for term in 1..=100 {
        let position = Position { term: Term(term), index: LogIndex(term) };
        let first = Entry::new(position, EntryKind::Command, Default::default());
        shard.apply(&first, |_, _, _| {}).unwrap();
    }
    let cuts = Vec::from_iter(shard.unsealed().iter().map(|range| range.to.index.0));
    assert_eq!(cuts, [32, 64, 96]);
}

#[test]
fn an_upload_is_hastened_once_when_the_log_is_to_be_short() {
    let shard = Shard::restore(LogIndex(0), Shard::first_checkpoint()).unwrap();
    let mut sealer = Sealer::new(Moment::START, RULES, &shard);
    (sealer.has_time, sealer.keeps_log_short) = (true, true);
    let inherited = Range {
        first_at: None,
        log_digest: None,
        began: Default::default(),
        retries_after: None,
        from: LogIndex(0),
        to: Position { term: Term(1), index: LogIndex(9) },
        record_bytes: 96_000_000,
        commit_bytes: 0,
        age: None,
        aborted: Default::default(),
        spans: Default::default(),
    };
    assert_eq!(sealer.pace_of(Moment::START, &inherited, 1).unwrap().over.as_secs(), 6);
    let tail = &mut Tail::new(0, 0, crate::RecentEntries::default());
    let half_way = Moment::START + Duration::from_secs(3);
    let mut poll = || sealer.poll(half_way, &shard, tail, LogIndex(0), |_| Default::default());
    assert!(matches!((poll(), poll()), (Some(SealStep::Hurry(it)), None) if it.as_secs() == 1));
}

#[test]
fn what_a_new_leader_inherits_is_paced_unless_a_backlog_or_a_move_waits() {
    let mut shard = Shard::restore(LogIndex(0), Shard::first_checkpoint()).unwrap();
    shard.cut_at(Position { term: Term(2), index: LogIndex(1) });
    let range = Range { record_bytes: 256 << 20, ..shard.unsealed()[0].clone() };
    let mut sealer = Sealer::new(Moment::START, RULES, &shard);
    sealer.has_time = true;
    let millis = [1, 2, 9]
        .map(|waiting| sealer.pace_of(Moment::START, &range, waiting).unwrap().over.as_millis());
    assert_eq!(millis, [7500, 7500, 2500]);
    sealer.cut_applied(Moment::START, &shard, LogIndex(2));
    assert!(sealer.pace_of(Moment::START, &range, 2).is_none());
}

#[test]
fn any_later_cut_hurries_an_upload() {
    let shard = Shard::restore(LogIndex(0), Shard::first_checkpoint()).unwrap();
    let mut sealer = Sealer::new(Moment::START, RULES, &shard);
    sealer.pacing = Pacing::Planned(RULES.pace(256 << 20, Duration::from_secs(8)));
    assert!(sealer.take_pace().is_some());
    sealer.cut_applied(Moment::START, &shard, LogIndex(1));
    let tail = &mut Tail::new(0, 0, crate::RecentEntries::default());
    let mut poll = || sealer.poll(Moment::START, &shard, tail, LogIndex(0), |_| Default::default());
    assert!(matches!((poll(), poll()), (Some(SealStep::Hurry(Duration::ZERO)), None)));
}
