//! Converts a greeting to and from its message in `broker.proto`.
//!
//! Invariant: every build reads every other's greeting. So whatever the cluster version, it is
//! written in the first format, and only gains fields that an older build may ignore.
//!
//! All later messages are taken to come from the broker that a greeting names, so it ends in a checksum.

use bytes::Bytes;
use weir_log::Lineage;
use weir_proto::broker as proto;
use weir_types::format::{
    Decoded, Format, Undecodable, decode_versioned, encode, encode_versioned, live, required,
};
use weir_types::{ClusterVersion, Medium, crc32c};

use super::duplicates::Process;
use super::greeting::Greeting;

impl Greeting {
    pub fn encode(&self) -> Bytes {
        let fields = encode_versioned(ClusterVersion::FIRST.format_of(Medium::Peers), self);
        [&fields[..], &checksum_field(crc32c(&fields))].concat().into()
    }

    pub fn decode(bytes: &[u8]) -> Decoded<Self> {
        let unchecked: Unchecked = decode_versioned(Medium::Peers, bytes)?;
        let fields = match unchecked.0.checksum {
            Some(checksum) => covered_by(checksum, bytes),
            // An earlier build writes no field that this one lacks. Such a field is a damaged checksum.
            None => Some(bytes).filter(|_| 1 + encode(&unchecked).len() == bytes.len()),
        };
        decode_versioned(Medium::Peers, fields.ok_or(Undecodable::Malformed)?)
    }
}

/// `checksum` as Protocol Buffers write it: the tag of field 22, and four bytes.
fn checksum_field(checksum: u32) -> Vec<u8> {
    [&[0xb5, 0x01], &checksum.to_le_bytes()[..]].concat()
}

/// The bytes before that checksum, if it is theirs.
fn covered_by(checksum: u32, bytes: &[u8]) -> Option<&[u8]> {
    let field = checksum_field(checksum);
    let end = bytes.windows(field.len()).rposition(|window| window == field)?;
    Some(&bytes[..end]).filter(|fields| crc32c(fields) == checksum)
}

struct Unchecked(proto::Greeting);

impl Format for Unchecked {
    type Proto = proto::Greeting;

    fn to_proto(&self) -> Self::Proto {
        self.0.clone()
    }

    fn from_proto(proto: Self::Proto) -> Decoded<Self> {
        Ok(Self(proto))
    }
}

impl Format for Greeting {
    type Proto = proto::Greeting;

    fn to_proto(&self) -> Self::Proto {
        let Self { lineage, broker, process, others, incumbents, build, knows } = self;
        proto::Greeting {
            lineage: lineage.map(lineage_to_proto),
            broker: broker.to_proto(),
            process: Some(process.to_proto()),
            peer_addresses: others.to_proto(),
            heard_processes: incumbents.to_proto(),
            build: build.clone(),
            checksum: None,
            max_cluster_version: knows.to_proto(),
        }
    }

    fn from_proto(proto: Self::Proto) -> Decoded<Self> {
        Ok(Self {
            lineage: proto.lineage.map(lineage_from_proto).transpose()?,
            broker: live(proto.broker)?,
            process: required(proto.process)?,
            others: live(proto.peer_addresses)?,
            incumbents: live(proto.heard_processes)?,
            build: proto.build,
            knows: live(proto.max_cluster_version)?,
        })
    }
}

fn lineage_to_proto(Lineage { cluster, generation, restored_by }: Lineage) -> proto::Lineage {
    proto::Lineage {
        cluster: cluster.to_proto(),
        generation: generation.to_proto(),
        restored_by: restored_by.to_proto(),
    }
}

fn lineage_from_proto(proto: proto::Lineage) -> Decoded<Lineage> {
    Ok(Lineage {
        cluster: live(proto.cluster)?,
        generation: live(proto.generation)?,
        restored_by: live(proto.restored_by)?,
    })
}

impl Format for Process {
    type Proto = proto::Process;

    fn to_proto(&self) -> Self::Proto {
        let Self { boot_id, address, is_ready } = self.clone();
        proto::Process { boot_id: boot_id.to_proto(), peer_address: address, is_ready }
    }

    fn from_proto(proto: Self::Proto) -> Decoded<Self> {
        let proto::Process { boot_id, peer_address: address, is_ready } = proto;
        Ok(Self { boot_id: live(boot_id)?, address, is_ready })
    }
}

#[cfg(test)]
mod tests {
    use weir_types::sample::check_sample_bytes;
    use weir_types::{BootId, BrokerId, ClusterId, Generation};

    use super::*;
    use crate::peers::frame;

    #[test]
    fn a_greeting_keeps_its_encoding_and_a_later_builds_is_read_too() {
        let process = |boot_id| Process {
            boot_id: BootId(boot_id),
            address: "b:9093".into(),
            is_ready: true,
        };
        let greeting = Greeting {
            lineage: Some(Lineage {
                cluster: ClusterId(1 << 60),
                generation: Generation(2),
                restored_by: Some(BootId(1 << 59)),
            }),
            broker: BrokerId(3),
            process: process(4),
            others: [(BrokerId(0), "a:9093".into()), (BrokerId(5), "c:9093".into())].into(),
            incumbents: [(BrokerId(5), process(6))].into(),
            build: Some("0.1.0 (0123abcd)".into()),
            knows: Some(ClusterVersion(9)),
        };
        let bytes = greeting.encode();
        for stored in check_sample_bytes("broker/greeting", &bytes) {
            assert_eq!(stored[0], bytes[0], "an older build would refuse it");
            Greeting::decode(&stored).unwrap();
        }
        let field_100 = [0xa0, 0x06, 1];
        assert_eq!(Greeting::decode(&[&bytes[..], &field_100].concat()).unwrap().encode(), bytes);
    }

    #[test]
    fn no_two_flipped_bits_make_a_greeting_say_something_else() {
        let process = Process { boot_id: BootId(4), address: "b:9093".into(), is_ready: true };
        let greeting = Greeting {
            lineage: None,
            broker: BrokerId(2),
            process,
            others: [(BrokerId(0), "a:9093".into())].into(),
            incumbents: [].into(),
            build: Some("0.1.0 (0123abcd)".into()),
            knows: Some(ClusterVersion(9)),
        };
        let bytes = greeting.encode();
        for (one, other) in (0..8 * bytes.len()).flat_map(|a| (0..=a).map(move |b| (a, b))) {
            let mut damaged = bytes.to_vec();
            for bit in std::collections::BTreeSet::from([one, other]) {
                damaged[bit / 8] ^= 1 << (bit % 8);
            }
            if let Ok(read) = Greeting::decode(&damaged) {
                assert_eq!(read.encode(), bytes, "bits {one} and {other}");
            }
        }
    }

    #[test]
    fn a_frames_header_keeps_its_encoding() {
        let parts = ["two".into(), "parts".into()];
        check_sample_bytes("broker/frame-header", &frame::bare_header_of(&parts));
        check_sample_bytes("broker/announced-frame-header", &frame::header_of(&parts));
    }
}
