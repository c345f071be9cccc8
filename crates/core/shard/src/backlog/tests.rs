use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use weir_types::{ProducerId, Term, TopicId};

use super::*;

fn range(to: u64, spans: Vec<(PartitionId, Span)>, aborted: AbortedByPartition) -> Range {
    Range {
        from: LogIndex(to - 1),
        to: Position { term: Term(1), index: LogIndex(to) },
        log_digest: None,
        began: Default::default(),
        retries_after: None,
        record_bytes: 10,
        commit_bytes: 1,
        age: None,
        first_at: None,
        spans: Spans::new(spans),
        aborted: Arc::new(aborted),
    }
}

/// Partition `n` has records in one range in `n + 1`, and the numbers of the ranges wrap on the way.
#[test]
fn a_look_up_finds_what_a_walk_through_all_ranges_would() {
    let mut dice = StdRng::seed_from_u64(1);
    let ids = Vec::from_iter((0..12).map(|n| PartitionId::new(TopicId(n / 5), n % 5)));
    let mut backlog = Backlog { oldest: Number::MAX - 100, ..Backlog::default() };
    let (mut ends, mut model) = (vec![0; ids.len()], Vec::new());
    for to in 1..600 {
        let (mut spans, mut aborted) = (Vec::new(), AbortedByPartition::new());
        for (n, (&id, end)) in (1..).zip(ids.iter().zip(&mut ends)) {
            if dice.random_ratio(1, n) {
                let base = Offset(*end + if dice.random_ratio(1, 20) { 50 } else { 0 });
                *end = base.0 + dice.random_range(2..300);
                let newest = Timestamp(dice.random_range(-1..1000));
                let span = Span { base, end: Offset(*end), newest };
                let aborts = Vec::from_iter((0..dice.random_range(0..3)).map(|n| Aborted {
                    marker: base + n,
                    first: Offset(base.0.saturating_sub(dice.random_range(0..900))),
                    producer: ProducerId(n),
                }));
                aborted.extend(Some((id, aborts.clone())).filter(|it| !it.1.is_empty()));
                spans.push((id, span));
                model.push((LogIndex(to), id, span, aborts));
            }
        }
        backlog.push(range(to, spans, aborted));
        if dice.random_ratio(1, 25) {
            let sealed = LogIndex(to.saturating_sub(dice.random_range(0..60)));
            while backlog.pop_sealed(sealed).is_some() {}
            model.retain(|it| it.0 > sealed);
        }
        for (&id, &end) in ids.iter().zip(&ends) {
            let from = Offset(end.saturating_sub(dice.random_range(0..4000)));
            let own = || model.iter().filter(|it| it.1 == id);
            let spans = own().filter(|it| it.2.end > from).map(|it| (it.0, it.2));
            assert!(backlog.spans_from(id, from).eq(spans));
            let offsets = from..from + 200;
            let touches = |it: &&Aborted| it.touches(&offsets);
            let found = backlog.aborts_near(id, &offsets).flatten().filter(touches);
            assert!(found.eq(own().flat_map(|it| &it.3).filter(touches)));
        }
        assert_eq!(backlog.record_bytes, 10 * backlog.ranges().len() as u64);
    }
    while backlog.pop_sealed(LogIndex(600)).is_some() {}
    backlog.forget_sealed();
    assert_eq!((backlog.memory, backlog.holders.len(), backlog.aborts.len()), (0, 0, 0));
}
