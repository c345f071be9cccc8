//! Converts these types to and from their messages in `log.proto`. Disks and peers share them.

use weir_proto::log as proto;
use weir_types::format::Undecodable::Malformed;
use weir_types::format::{Decoded, Format, live};
use weir_types::{ClusterId, format_as_enum};

use crate::{
    CleanStop, DiskId, EntryKind, Lineage, Membership, Provenance, Registration, Registry,
    Standing, Vote,
};

format_as_enum!(EntryKind, proto::EntryKind, [Command, Membership]);
format_as_enum!(Standing, proto::Standing, [Current, Unproven, Incomplete]);

impl Format for DiskId {
    type Proto = u64;

    fn to_proto(&self) -> u64 {
        self.0.into()
    }

    fn from_proto(proto: u64) -> Decoded<Self> {
        proto.try_into().map(Self).map_err(|_| Malformed)
    }
}

impl Format for Vote {
    type Proto = proto::Vote;

    fn to_proto(&self) -> Self::Proto {
        let Self { term, voted_for } = self;
        proto::Vote { term: term.to_proto(), voted_for: voted_for.to_proto() }
    }

    fn from_proto(proto: Self::Proto) -> Decoded<Self> {
        Ok(Self { term: live(proto.term)?, voted_for: live(proto.voted_for)? })
    }
}

impl Format for Membership {
    type Proto = proto::Membership;

    fn to_proto(&self) -> Self::Proto {
        let Self { voters, learners } = self;
        proto::Membership { voters: voters.to_proto(), learners: learners.to_proto() }
    }

    fn from_proto(proto: Self::Proto) -> Decoded<Self> {
        Ok(Self { voters: live(proto.voters)?, learners: live(proto.learners)? })
    }
}

impl Format for Registration {
    type Proto = proto::Registration;

    fn to_proto(&self) -> Self::Proto {
        let Self { term, count, disk } = *self;
        proto::Registration { term: term.to_proto(), count, disk_id: disk.to_proto() }
    }

    fn from_proto(proto: Self::Proto) -> Decoded<Self> {
        Ok(Self { term: live(proto.term)?, count: proto.count, disk: live(proto.disk_id)? })
    }
}

impl Format for Registry {
    type Proto = proto::Registry;

    fn to_proto(&self) -> Self::Proto {
        let mut proto = proto::Registry::default();
        for (broker, Registration { term, count, disk }) in self.iter() {
            proto.broker.push(broker.to_proto());
            proto.term.push(term.to_proto());
            proto.count.push(count);
            proto.disk_id.push(disk.to_proto());
        }
        proto
    }

    fn from_proto(proto: Self::Proto) -> Decoded<Self> {
        let proto::Registry { broker, term, count, disk_id } = proto;
        if [term.len(), count.len(), disk_id.len()] != [broker.len(); 3] {
            return Err(Malformed);
        }
        let mut registry = Self::default();
        for (row, broker) in broker.into_iter().enumerate() {
            let (term, count, disk) = (live(term[row])?, count[row], live(disk_id[row])?);
            registry.raise(live(broker)?, Registration { term, count, disk });
        }
        Ok(registry)
    }
}

impl Format for CleanStop {
    type Proto = proto::CleanStop;

    fn to_proto(&self) -> Self::Proto {
        let Self { number, boot_id } = *self;
        proto::CleanStop { number, boot_id: boot_id.to_proto() }
    }

    fn from_proto(proto: Self::Proto) -> Decoded<Self> {
        Ok(Self { number: proto.number, boot_id: live(proto.boot_id)? })
    }
}

impl Format for Provenance {
    type Proto = proto::Provenance;

    fn to_proto(&self) -> Self::Proto {
        let Self { lineage, is_single, is_outgrown } = *self;
        let fork = match (is_single, is_outgrown) {
            (_, true) => proto::Fork::Found,
            (true, false) => proto::Fork::Possible,
            (false, false) => proto::Fork::RuledOut,
        };
        proto::Provenance {
            cluster: lineage.map_or(0, |it| it.cluster.0),
            generation: lineage.map(|it| it.generation.to_proto()).unwrap_or_default(),
            restored_by: lineage.and_then(|it| it.restored_by).to_proto(),
            fork: fork.into(),
            knows_of_a_damaged_survivor: false,
            ran_alone_in: None,
        }
    }

    fn from_proto(proto: Self::Proto) -> Decoded<Self> {
        let lineage = Lineage {
            cluster: ClusterId(proto.cluster),
            generation: live(proto.generation)?,
            restored_by: live(proto.restored_by)?,
        };
        Ok(Self {
            lineage: (proto.cluster != 0).then_some(lineage),
            is_single: proto.cluster != 0 && proto.fork() != proto::Fork::RuledOut,
            is_outgrown: proto.fork() == proto::Fork::Found,
        })
    }
}
