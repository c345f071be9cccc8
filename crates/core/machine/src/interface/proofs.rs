//! Where the bucket keeps the proof that a broker was stopped cleanly.

use weir_catalog::Catalog;
use weir_types::{BrokerId, ClusterId};

use crate::{BucketStanding, View};

/// Where one broker's proofs and claims are.
#[derive(Clone)]
pub struct Proofs {
    pub prefix: String,
    /// The bucket is known to be the cluster's, so old keys may be deleted from it.
    pub may_delete: bool,
}

/// Why a broker that is stopping does not try to leave a proof.
#[derive(Debug, thiserror::Error)]
pub enum NoProof {
    #[error("it has not joined a cluster yet")]
    NoCluster,
    #[error("another disk or process has its id")]
    Superseded,
    #[error("the next start can still claim that of the stop before")]
    Unclaimed,
    #[error("its bucket is not the cluster's")]
    WrongBucket,
}

impl Proofs {
    /// `None` for a broker that belongs to no cluster yet.
    pub fn of(catalog: &Catalog, broker: BrokerId) -> Option<Self> {
        let (cluster, generation) = (catalog.cluster(), catalog.generation());
        let prefix = format!("stops/{:016x}-{generation}/{broker}/", cluster.0);
        (cluster != ClusterId(0)).then_some(Self { prefix, may_delete: false })
    }

    /// For a broker that is stopping. A new proof voids the one before, so there is none while this
    /// disk still needs that, or the one that has taken its place may.
    pub fn for_stop(view: &View, broker: BrokerId) -> Result<Self, NoProof> {
        let standing = view.brokers.get(&broker).ok_or(NoProof::NoCluster)?.bucket.standing;
        let proofs = Self::of(&view.catalog, broker).ok_or(NoProof::NoCluster)?;
        match standing {
            _ if view.superseded => Err(NoProof::Superseded),
            _ if view.awaits_clean_stop => Err(NoProof::Unclaimed),
            BucketStanding::Wrong => Err(NoProof::WrongBucket),
            _ => Ok(Self { may_delete: standing == BucketStanding::Confirmed, ..proofs }),
        }
    }
}
