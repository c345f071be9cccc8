//! A log's segment, recovered, read and written to. Frames and manifests get new checksums; entries
//! keep their old ones, so a change to one is damage that recovery must find.

use std::sync::Arc;

use weir_log::*;
use weir_types::*;
use weir_wal::*;

use crate::Target;

const CONFIG: LogConfig = LogConfig {
    broker: BrokerId(0),
    capacity: 512 << 10,
    boot_id: BootId(9),
    knows: ClusterVersion::NEWEST,
    memory: weir_wal::LogMemory { newest_entries: 4096, segment_map: 0 },
};
const SEGMENT: &str = "segment-00000";
const BLOCK: usize = 512;
const HEADER: usize = 40;

struct Logs {
    image: DiskImage,
    segment: Vec<u8>,
}

fn entry(index: u64, kind: EntryKind) -> Entry {
    let position = Position { term: Term(index / 2), index: LogIndex(index) };
    Entry::new(
        position,
        kind,
        format::encode(&Membership { voters: [BrokerId(0)].into(), ..Membership::default() }),
    )
}

fn checkpoint(index: u64) -> Checkpoint {
    let (position, state) = (entry(index, EntryKind::Command).position, "state".into());
    Checkpoint { position, membership: Membership::default(), state }
}

pub fn start(_: u64) -> Box<dyn Target> {
    let disk = MemoryDisk::new(0);
    let (mut log, _) = Log::open(Arc::new(disk.clone()), CONFIG).expect("the disk is perfect");
    let append = |indexes: [u64; 2], kind| Change::Append(indexes.map(|i| entry(i, kind)).into());
    for changes in [
        [Change::Reset(checkpoint(1)), Change::Prove, append([2, 3], EntryKind::Command)],
        [
            Change::Vote(Vote::default()),
            append([3, 4], EntryKind::Membership),
            Change::Truncate(checkpoint(2)),
        ],
    ] {
        log.write(&changes.map(|change| (LogId::Catalog, change))).expect("the disk is perfect");
    }
    let mut segment = vec![0; 8 * BLOCK];
    disk.open(SEGMENT).and_then(|file| file.read_at(0, &mut segment)).expect("it was written");
    Box::new(Logs { image: disk.image(), segment })
}

/// Where each frame's header is, and whether it is a manifest's.
fn frames(segment: &[u8]) -> impl Iterator<Item = (usize, bool)> {
    let starts =
        (0..segment.len() - HEADER).step_by(8).filter(|&at| segment[at..].starts_with(b"Weir"));
    starts.map(|at| (at, segment[at + 16..at + 24] == [0; 8]))
}

fn length(segment: &[u8], at: usize) -> usize {
    u32::from_le_bytes([32, 33, 34, 35].map(|field| segment[at + field])) as usize
}

impl Target for Logs {
    /// Each frame's header, and then its payload. The newest manifest matters most.
    fn seeds(&self) -> Vec<Vec<u8>> {
        let parts = frames(&self.segment).flat_map(|(at, _)| {
            [at..at + HEADER, at + HEADER..at + HEADER + length(&self.segment, at)]
        });
        let mut seeds: Vec<_> = parts.map(|part| self.segment[part].to_vec()).collect();
        seeds.extend(vec![seeds[seeds.len() - 1].clone(); 8]);
        seeds
    }

    fn feed(&mut self, seed: usize, mut input: Vec<u8>) -> bool {
        let (mut segment, frames) =
            (self.segment.clone(), frames(&self.segment).collect::<Vec<_>>());
        let seed = seed.min(2 * frames.len() - 1);
        let (changed, is_manifest) = frames[seed / 2];
        if seed.is_multiple_of(2) {
            input.resize(HEADER, 0);
            segment[changed..][..HEADER].copy_from_slice(&input);
        } else {
            // A manifest ends its write, so it has room to grow.
            let room = (changed + HEADER).next_multiple_of(BLOCK) - changed - HEADER;
            input.resize(
                if is_manifest {
                    input.len().clamp(4, room.max(4))
                } else {
                    length(&segment, changed)
                },
                0,
            );
            segment[changed + 32..][..4].copy_from_slice(&(input.len() as u32).to_le_bytes());
            segment[changed + HEADER..][..input.len()].copy_from_slice(&input);
        }
        let mut write = 0;
        for (at, is_manifest) in frames {
            let secret = [&CONFIG.boot_id.0.to_le_bytes()[..], &[0; 2], &(at as u64).to_le_bytes()];
            let checksum = crc32c(&[&segment[at..at + HEADER - 4], &secret.concat()].concat());
            segment[at + HEADER - 4..][..4].copy_from_slice(&checksum.to_le_bytes());
            let end = at + HEADER + length(&segment, at);
            if is_manifest && (write + 4..=segment.len()).contains(&end) {
                let checksum = crc32c(&segment[write..end - 4]);
                segment[end - 4..end].copy_from_slice(&checksum.to_le_bytes());
                write = end.next_multiple_of(BLOCK);
            }
        }

        let disk = MemoryDisk::new(0);
        disk.roll_back(&self.image);
        disk.open(SEGMENT).and_then(|file| file.write_at(0, &segment)).expect("it exists");
        let Ok((mut log, recovered)) = Log::open(Arc::new(disk), CONFIG) else { return false };
        for (&id, found) in &recovered {
            let (first, last) = (found.checkpoint.position.index.next(), found.last.index);
            let _ = log.reader().read(id, first, last, 1000);
            // It overwrites the last entry, unless that is committed.
            let at = last.max(found.commit.next()).0;
            let append = Change::Append(vec![entry(at, EntryKind::Command)]);
            let _ = log.write(&[(id, append), (id, Change::Truncate(checkpoint(at)))]);
        }
        recovered.values().any(|found| found.last.index == LogIndex(4))
    }
}
