//! When rows leave the producers' table, and when they do not.

use rand::prelude::*;

use super::*;

/// A leader asks to forget all that it may.
fn forget_at(ledger: &mut Ledger, now: u32) {
    ledger.clock.set(Clock { now: Uptime(now), horizon: Uptime(u32::MAX), ..ledger.clock });
}

#[test]
fn no_horizon_takes_a_row_within_its_retry_window() {
    let mut ledger = with_scans();
    forget_at(&mut ledger, 5000);
    assert!(takes(&mut ledger, 7, 0));
    forget_at(&mut ledger, 5601);
    ledger.sweep_rows(usize::MAX);
    assert_eq!(duplicate_of(&mut read_back(&ledger), 0), Some(Offset(0)));
    forget_at(&mut ledger, 5602);
    ledger.sweep_rows(usize::MAX);
    assert_eq!((ledger.census.rows(), ledger.census.bytes()), (0, 0));
}

#[test]
fn an_unknown_producers_first_attempt_outlasts_a_short_window() {
    let mut ledger = with_scans();
    ledger.clock.retry_window = 2;
    assert!(!takes(&mut ledger, 7, 5));
    forget_at(&mut ledger, 500);
    assert!(takes(&mut read_back(&ledger), 7, 5));
}

#[test]
fn with_room_a_producer_is_forgotten_after_a_day_of_silence_and_no_sooner() {
    let mut ledger = with_scans();
    for hour in 1..=60 {
        assert!(takes(&mut ledger, hour.into(), 0));
        ledger.clock.advance(Uptime(hour * 3600));
        ledger.sweep_rows(usize::MAX);
        assert_eq!(ledger.census.rows() as u32, hour.min(24));
    }
}

#[test]
fn a_retry_after_a_change_of_leader_and_a_disaster_is_stored_once_and_neither_adds_a_row() {
    for (is_beyond_the_hole, others) in [(false, 0), (false, 20_000), (true, 20_000)] {
        let mut ledger = with_scans();
        assert!((100..100 + others).chain(7..22).all(|producer| takes(&mut ledger, producer, 0)));
        ledger.leader_changed();
        assert!((8..22).all(|producer| takes(&mut ledger, producer, 1)));
        let saved_from = if is_beyond_the_hole { 0 } else { others + 29 };
        ledger.skip_a_hole([(SCANS, Offset(saved_from))].into_iter());
        assert!((8..22).all(|producer| !takes(&mut ledger, producer, 2)));
        forget_at(&mut ledger, 600);

        let mut ledger = read_back(&ledger);
        let base = Offset(others + u64::from(is_beyond_the_hole) * UNSEALED_OFFSET_LIMIT);
        assert_eq!(duplicate_of(&mut ledger, 0), Some(base), "it is stored twice");
        assert_eq!(ledger.census.rows() as u64, others + 15);
    }
}

#[test]
fn the_rows_of_a_partition_that_has_gone_are_swept_away() {
    let mut ledger = with_scans();
    assert!((0..1000).all(|producer| takes(&mut ledger, producer, 0)));
    ledger.adopt(assignment(2, &[]));
    ledger.sweep_rows(10);
    assert!(ledger.has_rows_to_sweep() && (600..800).contains(&ledger.census.rows()));
    ledger.sweep_rows(100);
    assert!(!ledger.has_rows_to_sweep() && ledger.census.rows_of(UserKey::default()) == 0);
}

#[test]
fn neither_a_sweep_nor_a_restart_changes_an_answer_or_a_checkpoint() {
    let (mut dice, mut next) = (StdRng::seed_from_u64(1), [0; 200]);
    let mut ledgers = [with_scans(), with_scans(), with_scans()];
    for step in 0..20_000 {
        let producer = dice.random_range(0..next.len()) >> dice.random_range(0..6);
        let first =
            i32::max(0, next[producer] + [0, 0, 0, 0, 0, -1, -6, 1].choose(&mut dice).unwrap());
        next[producer] += i32::from(first == next[producer]);
        let sequence =
            Sequence { producer: ProducerId(producer as u64), epoch: producer as i16 % 2, first };
        let batch = BatchBuilder::default().sequence(sequence).record(Timestamp(1), b"").build();
        let (user, event) = (UserKey::of(&[producer as u8 % 3]), dice.random_range(0..300));
        let answers = ledgers.each_mut().map(|ledger| {
            ledger.clock.advance(Uptime(step));
            match event {
                0 => ledger.leader_changed(),
                1 => ledger.forget_attempts_if(true),
                2..6 => forget_at(ledger, step),
                6 => ledger.partitions.values_mut().for_each(|it| it.open.end.0 += 1 << 22),
                _ => {}
            }
            ledger.append(SCANS, &batch.strip().header, batch.fingerprint(), user)
        });
        assert_eq!(answers, [answers[0]; 3], "at step {step}");
        let [_, sweeping, restarting] = &mut ledgers;
        sweeping.sweep_rows(1);
        if step % 50 == 0 {
            *restarting = read_back(restarting);
            let [one, two, three] = ledgers.each_ref().map(format::encode);
            assert!(one == two && two == three, "at step {step}");
        }
    }
    assert!(ledgers[1].census.rows() < ledgers[0].census.rows());
}

#[test]
fn a_chain_of_deltas_reads_back_as_the_whole_checkpoint_and_each_holds_only_what_changed() {
    let mut ledger = with_scans();
    assert!((0..5000).all(|producer| takes(&mut ledger, producer, 0)));
    forget_at(&mut ledger, 1);
    let mut chain = format::encode(&ledger).to_vec();
    for minute in 1..30 {
        let (since, new) = (ledger.clock.now, u64::from(minute) * 5000);
        forget_at(&mut ledger, 60 * minute);
        assert!((new..new + 500).all(|producer| takes(&mut ledger, producer, 0)));
        ledger.leader_changed();
        assert!(takes(&mut ledger, 7, minute as i32) && !takes(&mut ledger, new, 5));
        forget_at(&mut ledger, 60 * minute + 1);

        let whole = format::encode(&ledger);
        let delta = crate::delta_of(&whole, since).unwrap();
        assert!(delta.len() < whole.len() / 8, "{} of {}", delta.len(), whole.len());
        chain.extend(delta);
        let mut read: Ledger = format::decode(&chain).unwrap();
        assert_eq!(format::encode(&read), whole);
        [&mut read, &mut ledger].into_iter().for_each(|it| it.sweep_rows(usize::MAX));
        assert_eq!(read.census.bytes(), ledger.census.bytes());
    }
    let since = ledger.clock.now;
    ledger.skip_a_hole([(SCANS, Offset(0))].into_iter());
    assert_eq!(crate::delta_of(&format::encode(&ledger), since), None, "every row has changed");
}

#[test]
fn a_range_names_a_cut_before_every_batch_that_may_be_retried_and_not_long_before() {
    let mut ledger = with_scans();
    for second in 1..5000 {
        ledger.clock.advance(Uptime(second as u32));
        let after = ledger.date_range(LogIndex(second - 1), LogIndex(second)).0;
        assert!((second.saturating_sub(680)..=second.saturating_sub(601)).contains(&after));
        ledger = read_back(&ledger);
    }
    assert!(ledger.dated_cuts.len() <= 10);
}
