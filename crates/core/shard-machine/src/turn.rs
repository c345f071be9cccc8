//! What the parts of a shard are given for one turn. All of it is the shard's own, or never changes.

use weir_catalog::Catalog;
use weir_machine::interface::message::Body;
use weir_machine::links::Links;
use weir_machine::output::Output;
use weir_machine::quotas::Grant;
use weir_machine::{NodeConfig, View};
use weir_types::{Moment, ShardId};

pub(crate) struct Turn<'a> {
    pub now: Moment,
    pub config: &'a NodeConfig,
    /// The last that the node published.
    pub view: &'a View,
    /// The view's.
    pub catalog: &'a Catalog,
    /// The last that the node made.
    pub grant: &'a Grant,
    pub out: &'a mut Output,
}

impl Turn<'_> {
    /// What finds no leader is dropped. If an answer `is_overdue`, the fault may be the link's, and the leader well.
    pub fn send_to_leader(&mut self, shard: ShardId, is_overdue: bool, body: Body) {
        let Some(leader) = self.view.leader(shard).or_else(|| self.view.leader_by_hearsay(shard))
        else {
            return;
        };
        let (me, leader, links) = (self.config.me, leader.broker, Links(&self.view.brokers));
        if leader != me
            && (is_overdue || !links.reaches(me, leader))
            && let via @ Some(_) = links.detour(self.now, me, leader)
        {
            self.out.send_via(via, leader, body.clone());
        }
        self.out.send(leader, body);
    }
}
