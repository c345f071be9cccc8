//! What waits for the operator after a disaster, and the topics that transactions read.

use std::collections::BTreeMap;
use std::sync::Arc;

use weir_index::{pack_partitions, unpack_partitions};
use weir_proto::catalog as proto;
use weir_proto::catalog::transactional_inputs::{Listed, Topics};
use weir_types::format::{Decoded, Format, live, required};

use crate::holds::{FirstCommit, FirstCommitId, FirstCommits, Holds, TransactionalInputs};

impl Format for Holds {
    type Proto = proto::Holds;

    fn to_proto(&self) -> Self::Proto {
        proto::Holds {
            transactions_since_version: self.transactions_since.to_proto(),
            transactions_resumed_version: self.transactions_resumed_at.to_proto(),
            expiry: self.expiry,
        }
    }

    fn from_proto(proto: Self::Proto) -> Decoded<Self> {
        Ok(Self {
            transactions_since: live(proto.transactions_since_version)?,
            transactions_resumed_at: live(proto.transactions_resumed_version)?,
            expiry: proto.expiry,
        })
    }
}

impl Format for TransactionalInputs {
    type Proto = proto::TransactionalInputs;

    fn to_proto(&self) -> Self::Proto {
        let by_shard = self.by_shard.iter();
        let first_commits = self.first_commits.iter().flat_map(|(shard, all)| {
            all.values().map(|(commit, at)| Listed {
                shard: shard.to_proto(),
                commit: Some(commit.to_proto()),
                listed_version: at.to_proto(),
            })
        });
        proto::TransactionalInputs {
            by_shard: by_shard
                .map(|(id, it)| {
                    (id.to_proto(), Topics { ids: it.into_iter().map(Format::to_proto).collect() })
                })
                .collect(),
            incomplete_since_version: self.incomplete.to_proto(),
            first_commits: first_commits.collect(),
        }
    }

    fn from_proto(proto: Self::Proto) -> Decoded<Self> {
        let by_shard = proto
            .by_shard
            .into_iter()
            .map(|(id, it)| Ok((live(id)?, it.ids.into_iter().map(live).collect::<Decoded<_>>()?)));
        let mut first_commits = BTreeMap::<_, Arc<FirstCommits>>::new();
        for it in proto.first_commits {
            let commit: Arc<FirstCommit> = required(it.commit)?;
            let all = Arc::make_mut(first_commits.entry(live(it.shard)?).or_default());
            all.insert(commit.id, (commit, live(it.listed_version)?));
        }
        Ok(Self {
            by_shard: by_shard.collect::<Decoded<_>>()?,
            incomplete: live(proto.incomplete_since_version)?,
            first_commits,
        })
    }
}

impl Format for FirstCommit {
    type Proto = proto::FirstCommit;

    fn to_proto(&self) -> Self::Proto {
        proto::FirstCommit {
            id: Some(self.id.to_proto()),
            group: self.group.clone(),
            user: self.user.clone(),
            partitions: Some(pack_partitions(self.partitions.iter().copied())),
        }
    }

    fn from_proto(proto: Self::Proto) -> Decoded<Self> {
        let partitions = unpack_partitions(proto.partitions)?.into_iter().collect();
        Ok(Self { id: required(proto.id)?, group: proto.group, user: proto.user, partitions })
    }
}

impl Format for FirstCommitId {
    type Proto = proto::first_commit::Id;

    fn to_proto(&self) -> Self::Proto {
        proto::first_commit::Id { term: self.0.to_proto(), serial: self.1 }
    }

    fn from_proto(proto: Self::Proto) -> Decoded<Self> {
        Ok(Self(live(proto.term)?, proto.serial))
    }
}
