//! A set of brokers, as runs of consecutive ids.
//!
//! Every heartbeat names all the brokers that its sender hears. As a run, "all of them" costs the same to
//! send, copy and compare in a cluster of any size.
//!
//! Invariant: the runs ascend, and no two touch. So equal sets have equal runs.

use std::ops::RangeInclusive;

use weir_types::BrokerId;
use weir_types::format::Undecodable::Malformed;
use weir_types::format::{Decoded, Format};

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct BrokerSet(Vec<RangeInclusive<u16>>);

impl BrokerSet {
    pub fn contains(&self, broker: BrokerId) -> bool {
        let run = self.0.get(self.0.partition_point(|run| *run.end() < broker.0));
        run.is_some_and(|run| run.contains(&broker.0))
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn iter(&self) -> impl Iterator<Item = BrokerId> {
        self.0.iter().cloned().flatten().map(BrokerId)
    }
}

impl FromIterator<BrokerId> for BrokerSet {
    fn from_iter<T: IntoIterator<Item = BrokerId>>(brokers: T) -> Self {
        let mut ids = Vec::from_iter(brokers.into_iter().map(|it| it.0));
        ids.sort_unstable();
        Self(ids.chunk_by(|a, b| b - a <= 1).map(|run| run[0]..=run[run.len() - 1]).collect())
    }
}

impl Format for BrokerSet {
    /// The first and the last id of each run.
    type Proto = Vec<u32>;

    fn to_proto(&self) -> Self::Proto {
        self.0.iter().flat_map(|run| [*run.start(), *run.end()]).map(u32::from).collect()
    }

    fn from_proto(proto: Self::Proto) -> Decoded<Self> {
        let (pairs, []) = proto.as_chunks::<2>() else { return Err(Malformed) };
        let is_sound = pairs.iter().all(|&[first, last]| first <= last && last <= u16::MAX.into())
            && pairs.is_sorted_by(|[_, last], [next, _]| last + 1 < *next);
        let runs = pairs.iter().map(|&[first, last]| first as u16..=last as u16);
        if is_sound { Ok(Self(runs.collect())) } else { Err(Malformed) }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn any_set_of_brokers_is_read_back_as_it_was_sent() {
        let ids = [0, 1, 2, 3, 5, 6, 1000, u16::MAX - 1, u16::MAX].map(BrokerId);
        for bits in 0..1 << ids.len() {
            let chosen =
                Vec::from_iter((0..ids.len()).filter(|n| bits >> n & 1 == 1).map(|n| ids[n]));
            let sent = BrokerSet::from_iter(chosen.iter().rev().chain(&chosen).copied());
            let read = BrokerSet::from_proto(sent.to_proto()).unwrap();
            assert_eq!(Vec::from_iter(read.iter()), chosen);
            assert!(ids.iter().all(|id| read.contains(*id) == chosen.contains(id)));
        }
    }

    #[test]
    fn runs_that_no_broker_would_send_are_malformed() {
        for runs in
            [&[1][..], &[2, 1], &[0, 1 << 16], &[0, 1, 2, 3], &[5, 6, 0, 1], &[0, u32::MAX, 0, 0]]
        {
            assert!(BrokerSet::from_proto(runs.to_vec()).is_err(), "{runs:?}");
        }
    }
}
