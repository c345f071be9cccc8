//! A group's request on its way to its coordinator. A commit first learns where its partitions end.

use weir_group::{GroupReply, GroupRequest};
use weir_types::{LogId, Moment, ShardId, Ticket};

use super::Node;
use crate::commits::{EndsRequest, Waiting};
use crate::interface::message::Body;
use crate::{Refusal, Reply};

impl Node {
    pub(super) fn group(
        &mut self,
        now: Moment,
        ticket: Ticket,
        shard: ShardId,
        request: GroupRequest,
    ) {
        if let Err(refusal) = request.check() {
            return self.out.reply(ticket, Reply::Group(Ok(GroupReply::Refused(refusal))));
        }
        let GroupRequest::Commit(commit) = request else {
            return self.coordinate(now, ticket, shard, request);
        };
        let (catalog, replicas) = (&self.copy.catalog, &self.replica_manager.replicas);
        if let Some(commit) = self.commits.arrive(now, (ticket, shard), commit, catalog, replicas) {
            self.coordinate(now, ticket, shard, GroupRequest::Commit(commit));
        }
    }

    pub(super) fn poll_commits(&mut self, now: Moment) {
        if now < self.commits.next_wake() {
            return;
        }
        let (ready, requests) =
            self.commits.poll(now, &self.copy.catalog, &self.replica_manager.replicas);
        for Waiting { ticket, shard, commit, .. } in ready {
            self.coordinate(now, ticket, shard, GroupRequest::Commit(commit));
        }
        requests.into_iter().for_each(|request| self.ask_for_ends(now, request));
    }

    /// A request that finds no leader is dropped, and made again later.
    fn ask_for_ends(&mut self, now: Moment, request: EndsRequest) {
        let (me, shard) = (self.config.me, request.id.shard);
        let Some(info) = self.copy.catalog.shards().get(&shard) else { return };
        let log = LogId::Shard(shard, info.incarnation);
        match (self.peer_table.leader(log), self.replica_manager.replica_of(log)) {
            (_, Some(replica)) if replica.leading_since().is_some() => {
                replica.tell_ends(now, me, request)
            }
            (Some(leader), _) if leader.broker != me => {
                self.out.send(leader.broker, Body::AskEnds(log, request));
            }
            _ => {}
        }
    }

    fn coordinate(&mut self, now: Moment, ticket: Ticket, shard: ShardId, request: GroupRequest) {
        let (manager, mut cx) = self.manager_and_context(now);
        match manager.replicas.get_mut(&shard) {
            Some(replica) => replica.group(&mut cx, ticket, request),
            None => cx.out.reply(ticket, Reply::Group(Err(Refusal::NotLeader))),
        }
    }
}
