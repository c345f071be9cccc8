//! Decides whether a producer's bytes may become a batch.
//!
//! One unreadable batch would stop every consumer of its partition for as long as it is retained,
//! so each is read to its last byte, compressed or not, before it is accepted.

use std::time::Duration;

use bytes::Bytes;

use crate::batch::reading::Reading;
use crate::batch::record::undated;
use crate::batch::{FORMAT_V2, at, attribute, put, renew_checksum};
use crate::{
    ArrivalTime, BadBatch, Batch, BatchView, Effort, Fingerprint, Flow, Timestamp, UserKey,
};

/// What a topic asks of its batches.
#[derive(Clone, Copy, Debug)]
pub struct BatchRules {
    pub max_bytes: usize,
    /// Whether its records carry the broker's time instead of the producer's.
    pub append_time: bool,
    /// The broker has a time that it may give to records.
    pub knows_time: bool,
    pub needs_keys: bool,
    /// A compressed batch is stored plain if it then has no more bytes than this.
    pub plain_within: usize,
    /// Its request has a transactional id.
    pub in_transaction: bool,
    /// It is a link's, for a linked topic.
    pub is_linked: bool,
    /// How far a producer's timestamp may lie before the broker's clock, and how far after it.
    pub most_before: Duration,
    pub most_after: Duration,
}

impl BatchRules {
    /// Any size and any time.
    pub const LAX: Self = Self {
        max_bytes: usize::MAX,
        append_time: false,
        knows_time: true,
        needs_keys: false,
        plain_within: 0,
        in_transaction: false,
        is_linked: false,
        most_before: Duration::MAX,
        most_after: Duration::MAX,
    };

    /// In Kafka's order: a record without a key is not asked for its time.
    #[inline]
    fn check(self, time: Timestamp, has_key: bool, wall: Timestamp) -> Result<(), BadBatch> {
        let exceeds = |from: Timestamp, to: Timestamp, most: Duration| {
            to > from && u128::from(to.0.abs_diff(from.0)) > most.as_millis()
        };
        if self.needs_keys && !has_key {
            Err(BadBatch::NoKey)
        } else if self.append_time || time == Timestamp::UNSET {
            Ok(())
        } else if exceeds(wall, time, self.most_after) {
            Err(BadBatch::TooNew(time))
        } else if exceeds(time, wall, self.most_before) {
            Err(BadBatch::TooOld(time))
        } else {
            Ok(())
        }
    }

    /// The places of the records for which a batch was refused, if that was for `why`.
    ///
    /// Inflates it again. No more are named than it has bytes, since the answer must stay small.
    pub fn bad_records(self, batch: &[u8], why: BadBatch, wall: Timestamp) -> Vec<u32> {
        let mut places = Vec::new();
        if matches!(why, BadBatch::NoKey | BadBatch::TooNew(_) | BadBatch::TooOld(_)) {
            let view = BatchView::first_of(batch).expect("it was read before");
            let walked = view.walk(Effort::FULL, Reading::Strict, |record| {
                let is_bad = self.check(record.written_time, record.key.is_some(), wall).is_err();
                if places.len() < batch.len() && is_bad {
                    places.push(record.offset.0.wrapping_sub(view.base_offset().0) as u32);
                }
            });
            walked.expect("it was read before");
        }
        places
    }
}

impl Batch {
    /// `wall` is the broker's clock.
    pub fn validate(bytes: Bytes, rules: BatchRules, wall: Timestamp) -> Result<Self, BadBatch> {
        Self::validate_within(Effort::FULL, bytes, rules, wall)
    }

    /// With less than the full effort, "inflates too far" is no verdict on the batch.
    pub fn validate_within(
        effort: Effort,
        bytes: Bytes,
        rules: BatchRules,
        wall: Timestamp,
    ) -> Result<Self, BadBatch> {
        if bytes.len() > rules.max_bytes {
            return Err(BadBatch::TooLarge);
        }
        if bytes.get(at::MAGIC).is_some_and(|&magic| magic != FORMAT_V2) {
            return Err(BadBatch::OldFormat);
        }
        let whole = |batch: &BatchView| batch.bytes().len() == bytes.len();
        let batch = BatchView::first_of(&bytes).filter(whole).ok_or(BadBatch::NotOneBatch)?;
        let (mut rules, mut wall, is_linked) = (rules, wall, rules.is_linked);
        if is_linked {
            batch.check_linked_header()?;
            if let Some(time) = batch.append_time() {
                (rules.append_time, rules.knows_time, wall) = (true, true, time);
            }
        } else {
            check_header(batch, rules.in_transaction)?;
        }

        let (mut newest, mut ages_from_arrival, mut fault) = (Timestamp::MIN, false, None);
        let mut last = batch.base_offset();
        let records = batch.walk(effort, Reading::Strict, |record| {
            last = record.offset;
            let (timestamp, has_key) = (record.written_time, record.key.is_some());
            newest = newest.max(timestamp);
            ages_from_arrival |= timestamp < ArrivalTime::COUNTS_BEFORE;
            // As in Kafka, a bad time outranks another record's missing key.
            if matches!(fault, None | Some(BadBatch::NoKey)) {
                fault = rules.check(timestamp, has_key, wall).err().or(fault);
            }
        })?;
        fault.map_or(Ok(()), Err)?;
        if is_linked && last.next() != batch.end_offset() {
            return Err(BadBatch::NotALinks);
        }
        if (rules.append_time || ages_from_arrival) && !rules.knows_time {
            return Err(BadBatch::CannotBeDated);
        }
        let fingerprint = batch.sequence().map(|_| Fingerprint::of(undated(&records)));
        let arrival = (ages_from_arrival && !rules.append_time).then(|| ArrivalTime::at(wall));
        let user = UserKey::default();

        let max_timestamp = if rules.append_time { wall } else { newest };
        let time_type = if rules.append_time { attribute::LOG_APPEND_TIME } else { 0 };
        let mut attributes = (batch.attributes() & !attribute::LOG_APPEND_TIME) | time_type;
        let mut stored = &bytes[at::RECORDS..];
        if at::RECORDS + records.len() <= rules.plain_within {
            (attributes, stored) = (attributes & !attribute::COMPRESSION, &records);
        }
        // Some clients leave the header's highest timestamp unset. Like Kafka we correct it, because
        // retention and searches by time look no deeper.
        let bytes = if attributes == batch.attributes() && max_timestamp == batch.max_timestamp() {
            bytes
        } else {
            let mut corrected = [&bytes[..at::RECORDS], stored].concat();
            let length = (corrected.len() - at::LEADER_EPOCH) as u32;
            put(&mut corrected, at::LENGTH, length.to_be_bytes());
            put(&mut corrected, at::ATTRIBUTES, attributes.to_be_bytes());
            put(&mut corrected, at::MAX_TIMESTAMP, max_timestamp.0.to_be_bytes());
            renew_checksum(&mut corrected);
            corrected.into()
        };
        Ok(Self {
            bytes,
            fingerprint,
            user,
            flow: Flow::LIGHT,
            arrival,
            is_first_attempt: false,
            is_linked,
            may_be_proxied: false,
            via: crate::Via::default(),
        })
    }
}

fn check_header(batch: BatchView, in_transaction: bool) -> Result<(), BadBatch> {
    let last_delta = i32::from_be_bytes(batch.field(at::LAST_OFFSET_DELTA));
    if !batch.checksum_holds() {
        Err(BadBatch::WrongChecksum)
    } else if batch.is_marker() || batch.is_transactional() != in_transaction {
        Err(BadBatch::Transactional)
    } else if last_delta < 0 || last_delta as u32 + 1 != batch.record_count() {
        Err(BadBatch::LiesAboutRecords)
    } else if batch.sequence().is_some_and(|sequence| sequence.epoch < 0 || sequence.first < 0) {
        Err(BadBatch::NegativeSequence)
    } else {
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use std::io::Write;

    use lz4_flex::frame::{BlockMode, FrameEncoder, FrameInfo};

    use super::*;
    use crate::{BatchBuilder, Compression, Offset, stamp};

    const RULES: BatchRules = BatchRules { max_bytes: 1 << 20, ..BatchRules::LAX };
    const WALL: Timestamp = Timestamp(7);

    fn scans(compression: Compression) -> Vec<u8> {
        let builder = BatchBuilder::default().compression(compression);
        let builder = builder.record(Timestamp(20), b"a").record(Timestamp(50), b"b");
        builder.record(Timestamp(30), b"c").build().bytes().to_vec()
    }

    fn validate_forged(mut bytes: Vec<u8>) -> Result<Batch, BadBatch> {
        let length = (bytes.len() - at::LEADER_EPOCH) as u32;
        put(&mut bytes, at::LENGTH, length.to_be_bytes());
        renew_checksum(&mut bytes);
        Batch::validate(bytes.into(), RULES, WALL)
    }

    #[test]
    fn a_compressed_batch_is_stored_plain_if_it_then_fits() {
        let plain = scans(Compression::None);
        for sent in Compression::ALL.map(scans) {
            let stored = |plain_within| {
                let rules = BatchRules { plain_within, ..RULES };
                Batch::validate(sent.clone().into(), rules, WALL).unwrap().bytes().to_vec()
            };
            assert_eq!(stored(plain.len()), plain);
            assert_eq!(stored(plain.len() - 1), sent);
        }
    }

    #[test]
    fn every_codec_is_stored_as_sent_and_searched_to_the_exact_record() {
        for compression in Compression::ALL {
            let mut sent = scans(compression);
            assert_eq!(Batch::validate(sent.clone().into(), RULES, WALL).unwrap().bytes(), &sent);

            stamp(&mut sent, Offset(100), Default::default());
            let batch = BatchView::first_of(&sent).unwrap();
            let find = |from, time| batch.find_time(Offset(from), Timestamp(time));
            assert_eq!(find(0, 25).unwrap().offset, Offset(101));
            assert_eq!(find(102, 25).unwrap().timestamp, Timestamp(30));
            assert_eq!(find(0, 51), None);
        }
    }

    #[test]
    fn no_flipped_bit_or_missing_byte_is_accepted() {
        let sent = scans(Compression::None);
        for bit in at::MAGIC * 8..sent.len() * 8 {
            let mut flipped = sent.clone();
            flipped[bit / 8] ^= 1 << (bit % 8);
            assert!(Batch::validate(flipped.into(), RULES, WALL).is_err());
        }
        for size in 0..sent.len() {
            assert!(Batch::validate(sent[..size].to_vec().into(), RULES, WALL).is_err());
        }
    }

    #[test]
    fn a_batch_that_lies_about_its_record_count_is_refused() {
        for compression in Compression::ALL {
            for count in [0u32, 2, 4, i32::MAX as u32] {
                let mut lying = scans(compression);
                put(&mut lying, at::RECORD_COUNT, count.to_be_bytes());
                put(&mut lying, at::LAST_OFFSET_DELTA, count.wrapping_sub(1).to_be_bytes());
                assert_eq!(validate_forged(lying), Err(BadBatch::LiesAboutRecords));
            }
        }
    }

    #[test]
    fn a_batch_that_is_cut_short_leaves_nothing_behind_for_the_next() {
        for compression in Compression::ALL {
            let whole = scans(compression);
            assert!(validate_forged(whole[..whole.len() - 9].to_vec()).is_err());
            assert!(validate_forged(whole).is_ok());
        }
    }

    #[test]
    fn lz4_that_some_consumer_could_not_read_is_refused() {
        let plain = scans(Compression::None);
        let records = &plain[at::RECORDS..];
        let accepts = |packed: &[u8]| {
            validate_forged([&scans(Compression::Lz4)[..at::RECORDS], packed].concat()).is_ok()
        };
        let frame = |mode| {
            let info = FrameInfo::new().block_mode(mode);
            let mut encoder = FrameEncoder::with_frame_info(info, Vec::new());
            encoder.write_all(records).unwrap();
            encoder.finish().unwrap()
        };
        let block = lz4_flex::block::compress(records);
        let legacy =
            [b"\x02\x21\x4c\x18", &(block.len() as u32).to_le_bytes(), &block[..]].concat();
        let sound = frame(BlockMode::Independent);
        let unsound = [frame(BlockMode::Linked), legacy, sound.repeat(2)];
        assert!(accepts(&sound));
        assert_eq!(unsound.map(|packed| accepts(&packed)), [false; 3]);
    }

    #[test]
    fn a_decompression_bomb_is_refused() {
        let zeros = vec![0; 65 << 20];
        for compression in [Compression::Gzip, Compression::Lz4, Compression::Zstd] {
            let mut bomb = scans(compression)[..at::RECORDS].to_vec();
            bomb.extend(compression.deflate(&zeros).unwrap());
            assert_eq!(validate_forged(bomb), Err(BadBatch::InflatesTooFar));
        }
        let mut claims_4_gib = scans(Compression::Snappy)[..at::RECORDS].to_vec();
        claims_4_gib.extend([0xff, 0xff, 0xff, 0xff, 0x0f, 0]);
        assert_eq!(validate_forged(claims_4_gib), Err(BadBatch::InflatesTooFar));
    }

    #[test]
    fn a_batch_that_takes_more_than_the_effort_is_given_up_and_not_called_unreadable() {
        let noise = Vec::from_iter((0..100_000u32).map(|n| crate::crc32c(&n.to_be_bytes()) as u8));
        let noise =
            [noise, (0..50_000u32).map(|n| (n.wrapping_pow(5) >> 13) as u8).collect()].concat();
        let in_few_bytes = Effort { inflated_bytes: 1000, ..Effort::FULL };
        let in_no_time = Effort { is_out_of_time: &|| true, ..Effort::FULL };
        for compression in &Compression::ALL[1..] {
            let builder = BatchBuilder::default().compression(*compression);
            let batch = builder.record(Timestamp(5), &noise).build();
            let within =
                |effort| Batch::validate_within(effort, batch.bytes().clone(), RULES, WALL);
            assert!(within(Effort::FULL).is_ok());
            assert_eq!(within(in_few_bytes), Err(BadBatch::InflatesTooFar));
            if matches!(compression, Compression::Gzip | Compression::Zstd) {
                assert_eq!(within(in_no_time), Err(BadBatch::InflatesTooFar));
            }
        }
    }

    #[test]
    fn a_stored_batch_whose_format_byte_has_changed_fails_its_checksum() {
        let mut batch = scans(Compression::None);
        put(&mut batch, at::MAGIC, [FORMAT_V2 ^ 1]);
        assert!(!BatchView::first_of(&batch).unwrap().checksum_holds());
    }

    #[test]
    fn the_highest_timestamp_is_the_records_own_or_the_brokers() {
        let mut unset = scans(Compression::None);
        put(&mut unset, at::MAX_TIMESTAMP, (-1i64).to_be_bytes());
        assert_eq!(validate_forged(unset).unwrap().bytes(), &scans(Compression::None));

        let rules = BatchRules { append_time: true, ..RULES };
        let batch = Batch::validate(scans(Compression::Lz4).into(), rules, WALL).unwrap();
        assert!(batch.view().checksum_holds());
        assert_eq!(batch.view().find_time(Offset(0), Timestamp(0)).unwrap().timestamp.0, 7);
    }

    #[test]
    fn every_records_timestamp_is_held_to_the_topics_limits_whatever_the_header_says() {
        let [most_before, most_after] = [100, 10].map(Duration::from_millis);
        let rules = BatchRules { most_before, most_after, ..RULES };
        for compression in Compression::ALL {
            let judge = |time, rules| {
                let times = [1000, time, 1000].map(Timestamp).into_iter();
                let builder = BatchBuilder::default().compression(compression);
                let mut bytes =
                    times.fold(builder, |b, t| b.record(t, b"")).build().bytes().to_vec();
                put(&mut bytes, at::MAX_TIMESTAMP, 1000i64.to_be_bytes());
                renew_checksum(&mut bytes);
                Batch::validate(bytes.into(), rules, Timestamp(1000)).err()
            };
            assert_eq!([900, 1010, -1].map(|time| judge(time, rules)), [None; 3]);
            assert_eq!(judge(899, rules), Some(BadBatch::TooOld(Timestamp(899))));
            assert_eq!(judge(1011, rules), Some(BadBatch::TooNew(Timestamp(1011))));
            assert_eq!(judge(5000, BatchRules { append_time: true, ..rules }), None);
        }
    }

    #[test]
    fn what_some_consumer_could_not_read_is_refused_but_still_searched_where_it_is_stored() {
        use Compression::{Gzip, Lz4, Snappy, Zstd};
        let plain = scans(Compression::None);
        let records = &plain[at::RECORDS..];
        let in_two = |codec: Compression| {
            [&records[..9], &records[9..]].map(|it| codec.deflate(it).unwrap()).concat()
        };
        let sized = |block: &[u8], size: [u8; 4]| [&size, block].concat();
        let block = Snappy.deflate(records).unwrap();
        let block = sized(&block, (block.len() as u32).to_be_bytes());
        let java_snappy =
            |version| [b"\x82SNAPPY\0\0\0\0", &[version, 0, 0, 0, 1][..], &block].concat();
        // The first record takes eight bytes, and the others follow.
        let with_first =
            |fields: &[u8]| [&[2 * fields.len() as u8], fields, &records[8..]].concat();
        let with_time =
            |last| with_first(&[&[0][..], &[0x80; 9], &[last], &records[3..8]].concat());
        let with_header =
            |name: [u8; 2]| with_first(&[&records[1..7], &[2, 4], &name, &[1]].concat());
        // The last record's value is `c` six times, of which the last four are a match.
        let start = [&records[..16], &[24], &records[17..21], b"\x0ccc"].concat();
        let block = [&[0xf0, start.len() as u8 - 15], &start[..], b"\x01\0\x10\0"].concat();
        let block = sized(&block, (block.len() as u32).to_le_bytes());
        let short_lz4 = [&b"\x04\x22\x4d\x18\x60\x40\x82"[..], &block, &[0; 4]].concat();
        let gzip_with = |flag: u8, text_bytes| {
            let plain = Gzip.deflate(records).unwrap();
            [&plain[..3], &[flag], &plain[4..10], &vec![b'n'; text_bytes], &[0], &plain[10..]]
                .concat()
        };
        let (name, comment) = (8, 16);

        for (codec, packed, is_sound) in [
            (Gzip, gzip_with(name, 511), true),
            (Gzip, gzip_with(name, 512), false),
            (Gzip, gzip_with(comment, 512), false),
            (Compression::None, [&[records[0] | 0x80, 0], &records[1..]].concat(), false),
            (Gzip, in_two(Gzip), false),
            (Zstd, in_two(Zstd), true),
            (Lz4, short_lz4, false),
            (Snappy, java_snappy(1), true),
            (Snappy, java_snappy(2), false),
            (Compression::None, with_time(0), true),
            (Compression::None, with_time(2), false),
            (Compression::None, with_header([0xc3, 0xa9]), true),
            (Compression::None, with_header([0xe9, b'e']), false),
            (Compression::None, with_first(&[&[0x80], &records[2..8]].concat()), false),
        ] {
            let mut batch = [&scans(codec)[..at::RECORDS], &packed].concat();
            assert_eq!(validate_forged(batch.clone()).is_ok(), is_sound, "{codec:?} {packed:?}");
            let length = (batch.len() - at::LEADER_EPOCH) as u32;
            put(&mut batch, at::LENGTH, length.to_be_bytes());
            let found = BatchView::first_of(&batch).unwrap().find_time(Offset(0), Timestamp(25));
            assert_eq!(found.map(|it| it.offset), Some(Offset(1)), "{codec:?} {packed:?}");
        }
    }

    #[test]
    fn a_refusal_names_every_record_whose_time_is_out_of_bounds() {
        let most = Duration::from_millis(10);
        let (rules, wall) =
            (BatchRules { most_before: most, most_after: most, ..RULES }, Timestamp(50));
        let times = [50, 61, 60, 39, -1].map(Timestamp).into_iter();
        let batch = times.fold(BatchBuilder::default(), |b, t| b.record(t, b"")).build();
        let why = Batch::validate(batch.bytes().clone(), rules, wall).unwrap_err();
        assert_eq!(rules.bad_records(batch.bytes(), why, wall), [1, 3]);
    }
}
