use bytes::BytesMut;
use weir_types::sample::{check_sample_bytes, noise};
use weir_types::{BatchBuilder, Compression, ProducerId, Sequence, SparseBatch, marker_before};

use super::*;

const BASE: Offset = Offset(1 << 40);

/// Batches of one to three records from several producers and leaders, whose clocks disagree.
fn chunks(batches: u64, value: impl Fn(u64) -> Vec<u8>) -> Vec<Bytes> {
    let mut end = BASE;
    let mut chunk = |numbers: &[u64]| {
        let mut bytes = BytesMut::new();
        for &n in numbers {
            let producer = ProducerId([7, 7 + 256, 1 << 50][n as usize % 3]);
            let sequence = Sequence { producer, epoch: (n / 90) as i16, first: (n / 3) as i32 };
            let mut builder = BatchBuilder::default();
            builder = if n % 5 == 0 { builder } else { builder.sequence(sequence) };
            builder = if n == 11 { builder.compression(Compression::Lz4) } else { builder };
            for record in 0..=n % 3 {
                let time = Timestamp(1_800_000_000_000 + (n * 37 % 100 + record) as i64);
                builder = builder.record(time, &value(n * 3 + record));
            }
            builder.build().strip().write(&mut bytes, end, LeaderEpoch(3 + n / 70));
            end = end + (1 + n % 3);
        }
        bytes.freeze()
    };
    Vec::from_iter(0..batches).chunks(40).map(&mut chunk).collect()
}

fn pack(chunks: &[Bytes], base: Offset) -> Option<Vec<u8>> {
    super::pack(chunks, base, &mut Guess::default()).map(|pieces| pieces.concat())
}

fn scan(n: u64) -> Vec<u8> {
    format!(r#"{{"parcel":"QM{:010}GB","event":"SORTED","lane":{}}}"#, n * 7919, n % 64).into()
}

/// Returns the stored size in percent.
fn round_trip(chunks: &[Bytes]) -> usize {
    let (packed, sent) = (pack(chunks, BASE).unwrap(), chunks.concat());
    assert!(unpack(&packed, BASE, sent.len()).unwrap() == sent);
    packed.len() * 100 / sent.len()
}

#[test]
fn an_extent_is_read_back_to_the_very_byte() {
    assert!(round_trip(&chunks(300, scan)) < 20);
    assert!(round_trip(&chunks(1, scan)) < 100);
    assert!(round_trip(&chunks(3, |_| vec![0; 1 << 20])) < 1);
}

#[test]
fn small_batches_that_do_not_compress_still_lose_their_headers() {
    assert!((80..88).contains(&round_trip(&chunks(300, |n| noise(n, 150)))));
}

#[test]
fn large_batches_that_do_not_compress_are_left_alone() {
    assert_eq!(pack(&chunks(30, |n| noise(n, 5000)), BASE), None);
}

#[test]
fn records_that_stop_compressing_after_the_sample_are_kept_plain() {
    round_trip(&chunks(300, |n| if n < 30 { vec![0; 1000] } else { noise(n, 1000) }));
}

#[test]
fn a_topic_is_sampled_seldom_and_a_tiny_extent_decides_little() {
    let (mut guess, mut samples) = (Guess::default(), 0);
    for n in 0..1000 {
        let sample = || {
            samples += 1;
            noise(n, SAMPLE_BYTES)
        };
        assert!(!guess.about(SAMPLE_BYTES, sample));
    }
    assert_eq!(samples, 1000_usize.div_ceil(SAMPLE_REACH));

    let mut guess = Guess::default();
    assert!(!guess.about(100, || scan(0)));
    assert!(guess.about(SAMPLE_BYTES, || (0..100).flat_map(scan).collect()));
}

#[test]
fn no_damage_makes_an_extent_any_other_size_than_the_index_says() {
    let chunks = chunks(20, scan);
    let (packed, size) = (pack(&chunks, BASE).unwrap(), chunks.concat().len());
    for wrong in [0, size - 1, size + 1, usize::MAX] {
        assert_eq!(unpack(&packed, BASE, wrong), Err(Malformed));
    }
    for at in 0..packed.len() {
        assert!(unpack(&packed[..at], BASE, size).is_err());
        for bit in 0..8 {
            let mut damaged = packed.clone();
            damaged[at] ^= 1 << bit;
            assert!(unpack(&damaged, BASE, size).ok().is_none_or(|it| it.len() == size));
        }
    }
}

/// Another release of zstd may compress differently, so the sample is of records that stay plain.
/// `fixtures/` has compressed ones in each version's cluster.
#[test]
fn a_packed_extent_keeps_its_encoding() {
    let chunks = chunks(3, |n| noise(n, 100));
    let sent = chunks.concat();
    for stored in check_sample_bytes("tier/packed-extent", &pack(&chunks, BASE).unwrap()) {
        assert_eq!(unpack(&stored, BASE, sent.len()).unwrap(), sent);
    }
}

/// Every other record of these, and a marker far behind them.
fn thinned(chunks: &[Bytes]) -> Vec<u8> {
    let (dense, mut joined) = (chunks.concat(), Vec::<SparseBatch>::new());
    for batch in batches(&dense) {
        let mut left = SparseBatch::of(batch);
        let walked = batch.for_each_record(|record| {
            if record.offset.0 % 2 == 1 {
                left.push(record);
            }
        });
        walked.unwrap();
        if left.record_count() > 0 && !joined.last_mut().is_some_and(|it| it.join(&left)) {
            joined.push(left);
        }
    }
    let sparse = Vec::from_iter(joined.into_iter().flat_map(|it| it.finish().unwrap()));
    [sparse, marker_before(BASE + (1 << 33)).into()].concat()
}

#[test]
fn a_sparse_extent_is_read_back_to_the_very_byte() {
    let plain = thinned(&chunks(300, scan));
    let packed = pack_sparse(&plain, BASE).unwrap();
    assert!(packed.len() < plain.len() / 4);
    assert!(unpack(&packed, BASE, plain.len()).unwrap() == plain);
}

#[test]
fn a_sparse_extent_keeps_its_encoding() {
    let plain = thinned(&chunks(3, |n| noise(n, 100)));
    for stored in check_sample_bytes("tier/sparse-extent", &pack_sparse(&plain, BASE).unwrap()) {
        assert_eq!(unpack(&stored, BASE, plain.len()).unwrap(), plain);
    }
}

#[test]
fn a_links_gaps_survive_packing_wherever_the_first_of_them_lies() {
    for first_gap in [0, 1, 39] {
        let (mut plain, mut end) = (BytesMut::new(), BASE);
        for n in 0..40 {
            let last = end + if n == first_gap || n > first_gap + 3 { n + 1 } else { 0 };
            let batch = weir_types::Batch::linked(end, &[last]).unwrap();
            batch.strip().write(&mut plain, end, LeaderEpoch(3));
            end = last.next();
        }
        let plain = plain.freeze();
        let packed = pack(std::slice::from_ref(&plain), BASE).unwrap();
        assert_eq!(unpack(&packed, BASE, plain.len()).unwrap(), plain);
    }
}
