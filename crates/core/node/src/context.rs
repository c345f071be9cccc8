//! The rest of the node, as the code for one shard sees it.

use weir_catalog::Catalog;
use weir_types::Moment;

use crate::NodeConfig;
use crate::bucket_check::BucketCheck;
use crate::catalog_copy::proposals::Proposals;
use crate::commits::Commits;
use crate::output::Output;
use crate::peer_table::PeerTable;
use crate::produces::Produces;
use crate::quotas::Quotas;
use crate::reads::Reads;

pub(crate) struct Context<'a> {
    pub now: Moment,
    pub config: &'a NodeConfig,
    pub catalog: &'a Catalog,
    pub quotas: &'a Quotas,
    pub peer_table: &'a PeerTable,
    pub bucket_check: &'a BucketCheck,
    pub proposals: &'a mut Proposals,
    pub produces: &'a mut Produces,
    pub reads: &'a mut Reads,
    pub commits: &'a mut Commits,
    pub out: &'a mut Output,
}
