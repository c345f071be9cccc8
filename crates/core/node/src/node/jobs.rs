//! Routes the result of each job to the part that started it.

use weir_types::Moment;

use super::Node;
use crate::Done;
use crate::interface::job::Finished;

impl Node {
    pub(super) fn finished(&mut self, now: Moment, Done(log, finished): Done) {
        match finished {
            Finished::Freed => {}
            Finished::CheckpointEncoded(at, state) => {
                if let Some(replica) = self.replica_manager.replica_of(log) {
                    replica.checkpoint_encoded(at, state);
                }
            }
            Finished::CatalogEncoded(at, state) => self.copy.encoded(at, state, &mut self.out),
            Finished::CatalogDecoded(at, catalog) => self.copy.decoded(at, catalog),
            Finished::CleanStopClaimed(claimed) => self.clean_stop_claimed(now, claimed),
            Finished::SeedDownloaded(state) => {
                self.replica_manager.seeds.downloaded(now, log, state)
            }
            Finished::Checked(checked) => {
                self.bucket_check.finished(now, checked, &self.copy.catalog, &self.peer_table);
            }
            Finished::Entries(id, entries) => {
                if let Some(replica) = self.replica(log) {
                    replica.read_done(now, id, entries);
                }
            }
            Finished::Scrubbed(step) => {
                self.scrubber.finished(now, log, &step, &mut self.out);
                if let Some(replica) = self.replica(log).filter(|_| !step.damage.is_empty()) {
                    replica.report_damage(now, step.damage);
                }
            }
            Finished::CheckpointDownloaded(source, state) => {
                if let Some(replica) = self.replica_manager.replica_of(log) {
                    replica.checkpoint_downloaded(now, source, state);
                }
            }
            Finished::ForRevival(finished) => {
                self.housekeeping_at = now;
                if let Some(revived) = self.revivals.finished(now, log, finished)
                    && revived.incarnation() > self.copy.incarnation()
                    && self.hear_of_version(revived.cluster_version())
                {
                    self.copy.begin(now, &self.config, &revived, &mut self.out);
                    self.copy.replica.set_contacts(self.peers.clone());
                }
            }
            Finished::ForLeader(term, finished) => {
                if let Some(replica) = self.replica_manager.replica_of(log) {
                    replica.finished(now, term, finished);
                }
            }
        }
    }
}
