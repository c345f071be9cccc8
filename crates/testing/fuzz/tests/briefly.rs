//! A few rounds of every target, and proof that the fuzzer sees what it looks for.

use weir_fuzz::{ROUND, TARGETS, Target, fuzz};

#[test]
fn no_input_makes_a_decoder_panic_or_allocate_without_bound() {
    for (name, start) in TARGETS {
        let tally = fuzz(start, 0, 10 * ROUND);
        assert!(tally.failures.is_empty(), "{name}: {tally:?}");
        assert!(tally.accepted > tally.inputs / 100, "{name} is hardly ever reached: {tally:?}");
    }
}

#[test]
fn an_extent_with_no_record_at_its_last_offset_does_not_make_compaction_panic() {
    let (_, start) = TARGETS.into_iter().find(|it| it.0 == "sparse").unwrap();
    let tally = fuzz(start, 140, ROUND);
    assert!(tally.failures.is_empty(), "{tally:?}");
}

#[test]
fn a_decoder_that_trusts_its_input_is_caught() {
    struct Trusting;

    impl Target for Trusting {
        fn seeds(&self) -> Vec<Vec<u8>> {
            vec![vec![1, 0, 0, 0]]
        }

        fn feed(&mut self, _: usize, input: Vec<u8>) -> bool {
            let room = Vec::<u8>::with_capacity(usize::from(input[0]) << 21);
            std::hint::black_box(room).is_empty() && input[usize::from(input[1])] == 0
        }
    }

    let failures = fuzz(|_| Box::new(Trusting), 0, ROUND).failures;
    assert!(failures.contains_key("too much memory"), "{failures:?}");
    assert!(failures.keys().any(|failure| failure.contains("out of bounds")), "{failures:?}");
}
