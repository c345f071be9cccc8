//! A compacted extent, packed or plain, with its checksums forged: unpacked, and then compacted again.

use weir_cleaner::*;
use weir_index::{Extent, Place, pack_sparse};
use weir_types::*;

use crate::Target;
use crate::brokers::SCANS;
use crate::sealed::Sealed;

struct Sparse {
    plain: Vec<u8>,
    object: weir_index::ObjectKey,
}

pub fn start(_: u64) -> Box<dyn Target> {
    let (mut dense, mut end) = (bytes::BytesMut::new(), Offset(0));
    for codec in Compression::ALL {
        let builder = [codec as u8, 9, 10 + codec as u8]
            .into_iter()
            .fold(BatchBuilder::default().compression(codec), |it, key| {
                it.keyed_record(Timestamp(5), Some(&[key]), Some(b"scan"), &[("by", b"van")])
            });
        builder.build().strip().write(&mut dense, end, LeaderEpoch(1));
        end = end + 3;
    }
    let keys = crate::runtime().block_on(Sealed::new()).bucket.keys();
    let object =
        keys.iter().find_map(|it| weir_index::ObjectKey::parse(it)).expect("it has objects");
    Box::new(Sparse { plain: compact(&dense).expect("they are sound"), object })
}

fn compact(batches: &[u8]) -> Result<Vec<u8>, CleanError> {
    let mut survey = Survey::new(Round {
        start: Offset(0),
        dirty_from: Offset(0),
        limit: Offset(1 << 62),
        expired_below: Offset(0),
        policy: Policy::default(),
        now: Timestamp(0),
        memory_bytes: 1 << 10,
        secret: [0; _],
    });
    let _ = survey.read(batches, None, Vec::new())?;
    let mut filter = survey.finish();
    let full: Vec<_> = filter.clean(batches, None)?.collect::<Result<_, _>>()?;
    let (last, mut check) = filter.finish()?;
    let compacted = Vec::from_iter(full.into_iter().chain(last).flat_map(|it| it.batches));
    check.read(&compacted)?;
    check.finish().map(|_| compacted)
}

impl Target for Sparse {
    fn seeds(&self) -> Vec<Vec<u8>> {
        vec![self.plain.clone(), pack_sparse(&self.plain, Offset(0)).expect("it shrinks")]
    }

    fn feed(&mut self, seed: usize, input: Vec<u8>) -> bool {
        let extent = Extent {
            partition: SCANS,
            base: Offset(0),
            end: Offset(15),
            first_timestamp: Timestamp(5),
            max_timestamp: Timestamp(5),
            arrival: None,
            bytes: [input.len(), self.plain.len()][seed] as u64,
            object: self.object,
            place: Place { position: 0, length: input.len() as u32, checksum: crc32c(&input) },
            aborts: None,
        };
        let Ok(unpacked) = extent.batches_in(&input.into(), 0) else { return false };
        let forged = batches(&unpacked)
            .map(BatchView::bytes)
            .flat_map(|it| [&it[..17], &crc32c(&it[21..]).to_be_bytes(), &it[21..]].concat());
        let Ok(compacted) = compact(&Vec::from_iter(forged)) else { return false };
        pack_sparse(&compacted, Offset(0));
        assert_eq!(compact(&compacted), Ok(compacted));
        true
    }
}
