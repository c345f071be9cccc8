//! Converts a greeting to and from its message in `broker.proto`.
//!
//! Invariant: every build reads every other's greeting. So whatever the cluster version, it is
//! written in the first format, and only gains fields that an older build may ignore.

use bytes::Bytes;
use weir_log::Lineage;
use weir_proto::broker as proto;
use weir_types::format::{Decoded, Format, decode_versioned, encode_versioned, live, required};
use weir_types::{ClusterVersion, Medium};

use super::duplicates::Process;
use super::greeting::Greeting;

impl Greeting {
    pub fn encode(&self) -> Bytes {
        encode_versioned(ClusterVersion::FIRST.format_of(Medium::Peers), self)
    }

    pub fn decode(bytes: &[u8]) -> Decoded<Self> {
        decode_versioned(Medium::Peers, bytes)
    }
}

impl Format for Greeting {
    type Proto = proto::Greeting;

    fn to_proto(&self) -> Self::Proto {
        let Self { lineage, broker, process, others, incumbents, build } = self;
        proto::Greeting {
            lineage: lineage.map(lineage_to_proto),
            broker: broker.to_proto(),
            process: Some(process.to_proto()),
            peer_addresses: others.to_proto(),
            heard_processes: incumbents.to_proto(),
            build: build.clone(),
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
    fn a_frames_header_keeps_its_encoding() {
        check_sample_bytes("broker/frame-header", &frame::header(&["two".into(), "parts".into()]));
    }
}
