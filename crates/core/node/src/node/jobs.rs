//! Routes the result of each job to the part that started it.

use weir_machine::interface::job::{Checked, Finished, ForRevival};
use weir_types::{LogId, Moment};

use super::Node;
use crate::{Done, ShardEvent};

impl Node {
    pub(super) fn finished(&mut self, now: Moment, Done(log, finished): Done) {
        match finished {
            Finished::Freed => {}
            Finished::CatalogEncoded(at, state) => {
                self.copy.encoded(at, state, &mut self.out);
                // Its limit counted what has just been dropped, which would be room beyond its share.
                self.quotas.share_with_catalog(&mut self.copy.replica);
            }
            Finished::CatalogDecoded(at, catalog) => self.copy.decoded(at, catalog),
            Finished::ProposalEncoded(id, entry) => self.copy.proposals.encoded(id, entry),
            Finished::ProposalRead(read) => self.copy.take_decoded(read.0, read.1),
            Finished::CommandApplied(applied) => self.copy.large_commands.applied(applied),
            Finished::CleanStopClaimed(claimed) => self.clean_stop_claimed(now, claimed),
            Finished::Checked(checked) => {
                if let Checked::RollCall(Ok(Some(passed))) = checked {
                    self.clocks.hear_the_bucket(now, passed);
                }
                self.bucket_check.finished(now, checked, &self.copy.catalog, &self.peer_table);
            }
            Finished::ArchiveEnd(newest) => {
                self.copy.witness.heard(now, newest);
                self.copy.has_news = true;
            }
            Finished::SealedEnds(archived) => {
                self.copy.sealed_ends.heard(now, &self.copy.catalog, archived);
            }
            Finished::Entries(id, entries) => self.copy.replica.read_done(now, id, entries),
            Finished::Scrubbed(step) => {
                self.scrubber.finished(now, log, &step, &mut self.out);
                match log {
                    _ if step.damage.is_empty() => {}
                    LogId::Catalog => self.copy.replica.report_damage(now, step.damage),
                    LogId::Shard(id, _) => {
                        self.out.tell_shard(id, ShardEvent::Damage(log, step.damage))
                    }
                }
            }
            Finished::ForRevival(ForRevival::Archived(archived)) => {
                let own = self.provenance.lineage.expect("a disk never forgets its lineage");
                let logs = self.shards.values().filter_map(|status| status.replica.as_ref());
                self.copy.borrow(now, archived, own, logs, &self.peer_table);
            }
            Finished::ForRevival(ForRevival::Uncertain(entries)) => {
                self.housekeeping_at = now;
                self.revival.read(now, entries);
            }
            Finished::ForRevival(ForRevival::Catalog(revived)) => {
                self.housekeeping_at = now;
                if let Some(revived) =
                    self.revival.finished(now, revived, &self.copy, &self.peer_table)
                    && revived.incarnation() > self.copy.incarnation()
                    && self.hear_of_version(revived.cluster_version())
                {
                    self.copy.begin(now, &self.config, &revived, &mut self.out);
                    self.copy.replica.set_contacts(self.peers.clone());
                    self.poll_catalog(now);
                }
            }
            _ => unreachable!("that job is a shard's"),
        }
    }
}
