//! A group's request on its way to its coordinator. A commit first learns where its partitions end.

use weir_catalog::Catalog;
use weir_group::{Commit, GroupCall, GroupReply, GroupRequest};
use weir_machine::interface::message::Body;
use weir_machine::interface::message::EndsRequest;
use weir_machine::{Refusal, Reply, ShardEvent};
use weir_shard::Shard;
use weir_types::{LogId, Moment, Ticket};

use super::ShardMachine;
use super::commits::Waiting;
use super::leader::transactions::Write;

impl ShardMachine {
    pub(super) fn group(&mut self, now: Moment, ticket: Ticket, call: GroupCall) {
        let GroupCall { user, request } = call;
        if let Err(refusal) = request.check() {
            return self.around.out.reply(ticket, Reply::Group(Ok(GroupReply::Refused(refusal))));
        }
        match request {
            GroupRequest::Commit(commit) => match commit.transactor.clone() {
                Some(from) => {
                    let sent = commit.sent_since;
                    self.write_in_transaction(
                        now,
                        from,
                        Write::Offsets(ticket, commit.into()),
                        sent,
                    )
                }
                None => self.commit(now, ticket, commit),
            },
            GroupRequest::Forward(query) => self.forward(now, ticket, user, query),
            request => self.coordinate(now, ticket, GroupCall { user, request }),
        }
    }

    pub(super) fn commit(&mut self, now: Moment, ticket: Ticket, commit: Commit) {
        let catalog = &self.around.view.catalog;
        let ready = match self.placement.replica.as_ref().filter(|it| it.leading_since().is_some())
        {
            Some(replica) => self.commits.arrive(now, ticket, commit, catalog, replica.shard()),
            None => Some(commit),
        };
        if let Some(commit) = ready {
            self.coordinate(now, ticket, GroupRequest::Commit(commit).into());
        }
    }

    pub(super) fn poll_commits(&mut self, now: Moment) {
        if now < self.commits.next_wake() {
            return;
        }
        let own = self.placement.replica.as_ref().map(|replica| replica.shard());
        let (ready, requests) = self.commits.poll(now, &self.around.view.catalog, own);
        for Waiting { ticket, commit, .. } in ready {
            self.coordinate(now, ticket, GroupRequest::Commit(commit).into());
        }
        requests.into_iter().for_each(|request| self.ask_for_ends(now, request));
    }

    /// A request that finds no leader is dropped, and made again later. A replica on this broker is
    /// asked too, since what it has applied is often enough, also while its shard has no leader.
    fn ask_for_ends(&mut self, now: Moment, request: EndsRequest) {
        let (view, out, shard) = (&self.around.view, &mut self.around.out, request.id.shard);
        let Some(info) = view.catalog.shards().get(&shard) else { return };
        if shard != self.id && info.replicas.contains(&self.around.config.me) {
            out.tell_shard(shard, ShardEvent::AskApplied(request.clone()));
        }
        let question = Body::AskEnds(LogId::Shard(shard, info.incarnation), request);
        self.around.turn(now).send_to_leader(shard, self.commits.is_overdue(now, shard), question);
    }

    fn coordinate(&mut self, now: Moment, ticket: Ticket, call: GroupCall) {
        let turn = &mut self.around.turn(now);
        match &mut self.placement.replica {
            Some(replica)
                if replica.leading_since().is_some()
                    && commits_to_a_deleted_topic(&call.request, turn.catalog, replica.shard()) =>
            {
                turn.out.reply(ticket, Reply::Group(Err(Refusal::CatchingUp)));
            }
            Some(replica)
                if replica.leading_since().is_some()
                    && changes_offsets(&call.request)
                    && !replica.has_enough_voters(turn) =>
            {
                turn.out.reply(ticket, Reply::Group(Err(Refusal::TooFewVoters)));
            }
            Some(replica)
                if replica.leading_since().is_some()
                    && changes_offsets(&call.request)
                    && replica.would_lose_writes(turn) =>
            {
                turn.out.reply(ticket, Reply::Group(Err(Refusal::ReadOnly)));
            }
            Some(replica) => replica.group(turn, ticket, call),
            None => turn.out.reply(ticket, Reply::Group(Err(Refusal::NotLeader))),
        }
    }
}

/// To join or leave is no client's write. A group must do that in order to read, and can do it again.
fn changes_offsets(request: &GroupRequest) -> bool {
    use GroupRequest::{Commit, Delete, DeleteOffsets, Purge, Undelete};
    matches!(
        request,
        Commit(_) | Delete { .. } | DeleteOffsets { .. } | Undelete { .. } | Purge { .. }
    )
}

/// The log knows of a deletion that this copy of the catalog lacks. The client may mean a later topic
/// of that name, and its commit would be lost.
fn commits_to_a_deleted_topic(request: &GroupRequest, catalog: &Catalog, shard: &Shard) -> bool {
    let GroupRequest::Commit(commit) = request else { return false };
    let offsets = commit.offsets.iter().map(|(partition, _)| partition);
    let mut partitions = offsets.chain(commit.resets.iter().map(|(partition, _)| partition));
    catalog.version() < shard.adopted()
        && (shard.may_have_renamed_since(catalog.version())
            || partitions.any(|it| shard.topics().binary_search(&it.topic).is_err()))
}
